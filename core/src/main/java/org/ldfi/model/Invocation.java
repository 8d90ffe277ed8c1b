package org.ldfi.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a handler, or of the client, in a {@link Probe}. Paths in {@code stubs} and {@code faults} start at
 * the attempts of the invoked handler. An attempt without a stub reaches its callee as usual.
 *
 * @param callee the handler, or null for the client
 * @param stubs by attempt path, such as {@code pay@2}
 * @param callStubs by call name, such as {@code pay}: for the handler's own attempts that {@code stubs} does not name
 */
public record Invocation(
        Request request,
        @Nullable Callee callee,
        Map<String, Stub> stubs,
        Map<String, Stub> callStubs,
        FaultSet faults,
        Mode mode) {
    private static final Pattern ATTEMPT_NUMBER = Pattern.compile("@[0-9]+");
    private static final Pattern NUMBERED_ATTEMPT_END = Pattern.compile("@[0-9]{1,9}/");

    /** The handler that served the attempt {@code path} on {@code instance}, whose span had {@code input}. */
    public record Callee(String path, String instance, String input) {}

    /** What the target reports of an invocation. */
    public enum Mode {
        /** Its spans, with the handler or the client as the root. The client does not check the system's final state. */
        TRACED,
        /** For the client only: the evidence of a whole run, with its checks of the final state and any loss of spans. */
        WHOLE_RUN
    }

    /** Returns the stub of the attempt {@code path}, or null if it reaches its callee. */
    public @Nullable Stub findStub(String path) {
        Stub stub = stubs.get(path);
        // A call's name may hold a slash. The path of a nested attempt starts with another attempt, so it matches no
        // call.
        return stub != null ? stub : callStubs.get(getCallName(path));
    }

    public Invocation withMode(Mode newMode) {
        return new Invocation(request, callee, stubs, callStubs, faults, newMode);
    }

    public Invocation withCallee(Callee newCallee) {
        return new Invocation(request, newCallee, stubs, callStubs, faults, mode);
    }

    public Invocation withRequest(Request newRequest) {
        return new Invocation(newRequest, callee, stubs, callStubs, faults, mode);
    }

    public Invocation withStubs(Map<String, Stub> newStubs) {
        return new Invocation(request, callee, newStubs, callStubs, faults, mode);
    }

    /** Returns the invocation of the client that runs the whole system, and checks its outcome. */
    public static Invocation ofWholeRun(Request request, FaultSet faults, Map<String, Stub> stubs) {
        return new Invocation(request, null, stubs, Map.of(), faults, Mode.WHOLE_RUN);
    }

    /** Returns {@code attemptPath} without any {@code @NUMBER}. */
    public static String getCallPath(String attemptPath) {
        return ATTEMPT_NUMBER.matcher(attemptPath).replaceAll("");
    }

    /** Returns the names of the attempts of {@code attemptPath}. If they are numbered, a slash inside a name does not divide it. */
    public static List<String> splitPath(String attemptPath) {
        if (!ATTEMPT_NUMBER.matcher(attemptPath).find()) {
            return List.of(attemptPath.split("/", -1));
        }
        // A pattern that looks behind each character takes ten times as long.
        List<String> names = new ArrayList<>();
        int start = 0;
        for (Matcher end = NUMBERED_ATTEMPT_END.matcher(attemptPath); end.find(); start = end.end()) {
            names.add(attemptPath.substring(start, end.end() - 1));
        }
        names.add(attemptPath.substring(start));
        return List.copyOf(names);
    }

    /** Returns the name of the last attempt of {@code attemptPath}. */
    public static String getAttemptName(String attemptPath) {
        List<String> names = splitPath(attemptPath);
        return names.get(names.size() - 1);
    }

    /** Returns {@code attemptName} without its {@code @NUMBER}. */
    public static String getCallName(String attemptName) {
        int separator = attemptName.lastIndexOf('@');
        return separator < 0 ? attemptName : attemptName.substring(0, separator);
    }
}
