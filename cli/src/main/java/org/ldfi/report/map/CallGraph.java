package org.ldfi.report.map;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.report.trace.CallSite;
import org.ldfi.report.trace.RunNode;
import org.ldfi.report.trace.Trace;

/** The calls seen in a report's traces, with one attempt for each call path. It is thread-safe. */
public final class CallGraph {
    private static final Pattern ATTEMPT_NUMBER = Pattern.compile("@\\d+(?=/|$)");
    private static final Comparator<CallSite> CALL_ORDER = Comparator.comparing(CallSite::path)
            .thenComparing(CallSite::instance)
            .thenComparing(CallSite::callerInstance);

    private final Map<String, CallSite> callsByCallPath = new ConcurrentHashMap<>();

    public CallGraph(Collection<CallSite> calls) {
        calls.forEach(call -> addCall(toCallPath(call.path()), call));
    }

    public void addTrace(Trace trace) {
        RunNode root = trace.root();
        if (root != null) {
            addSubtree(root, "");
        }
    }

    /** Returns the calls, sorted by path. */
    public List<CallSite> getCalls() {
        List<CallSite> calls = new ArrayList<>(callsByCallPath.values());
        calls.sort(CALL_ORDER);
        return calls;
    }

    /** Returns the service that {@code fault} makes unreachable, unless no trace has shown the fault's call. */
    public Optional<String> findService(Fault fault) {
        String subject = fault.subject();
        return switch (fault.kind().getSelector()) {
            case ZONE, HOST -> Optional.empty();
            case INSTANCE -> Optional.of(SpanNames.getServiceName(subject));
            case SERVICE -> Optional.of(subject);
            case LINK -> Optional.of(subject.substring(subject.indexOf(FaultKind.LINK_SEPARATOR) + 1));
            case PATH ->
                Optional.ofNullable(callsByCallPath.get(toCallPath(CallSite.getAttemptPath(fault))))
                        .map(CallSite::toService);
        };
    }

    private void addSubtree(RunNode node, String parentPrefix) {
        String prefix = parentPrefix;
        if (node.isCall()) {
            String callPath = parentPrefix + SpanNames.getCallName(node.span().getName());
            addCall(callPath, node.site());
            prefix = callPath + "/";
        }
        for (RunNode child : node.children()) {
            addSubtree(child, prefix);
        }
    }

    private void addCall(String callPath, CallSite call) {
        // Keeping the least makes the graph independent of the order in which threads add traces.
        callsByCallPath.merge(callPath, call, BinaryOperator.minBy(CALL_ORDER));
    }

    /** Maps {@code play@1/billing.charge@2} to {@code play/billing.charge}. */
    public static String toCallPath(String attemptPath) {
        return ATTEMPT_NUMBER.matcher(attemptPath).replaceAll("");
    }
}
