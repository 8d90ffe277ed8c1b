package org.ldfi.report.map;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.SpanKind;
import org.ldfi.report.trace.RunNode;
import org.ldfi.report.trace.Trace;

/** The calls seen in a report's traces. It is thread-safe. */
public final class CallGraph {
    private static final Pattern ATTEMPT_NUMBER = Pattern.compile("@\\d+(?=/|$)");

    /** One attempt that stands for all those with its call path. */
    public record Call(String path, String instance) {
        public String toService() {
            return SpanNames.getServiceName(instance);
        }
    }

    private final Map<String, Call> callsByCallPath = new ConcurrentHashMap<>();

    public CallGraph(Collection<Call> calls) {
        calls.forEach(this::addCall);
    }

    public void addTrace(Trace trace) {
        RunNode root = trace.root();
        if (root != null) {
            root.visitSubtree(node -> {
                if (node.span().getKind() instanceof SpanKind.Rpc rpc) {
                    addCall(new Call(node.path(), rpc.instance()));
                }
            });
        }
    }

    /** Returns the calls, sorted by path. */
    public List<Call> getCalls() {
        List<Call> calls = new ArrayList<>(callsByCallPath.values());
        calls.sort(CallGraph::compareCalls);
        return calls;
    }

    /** Returns the service that {@code fault} makes unreachable, unless no trace has shown the fault's call. */
    public Optional<String> findService(Fault fault) {
        return fault.kind() == FaultKind.CRASH
                ? Optional.of(SpanNames.getServiceName(fault.subject()))
                : findCall(fault.subject()).map(Call::toService);
    }

    /** Returns the service that makes {@code call}, or nothing for a call of the client. */
    Optional<String> findCaller(Call call) {
        int separator = call.path().lastIndexOf('/');
        return separator < 0
                ? Optional.empty()
                : findCall(call.path().substring(0, separator)).map(Call::toService);
    }

    private Optional<Call> findCall(String attemptPath) {
        return Optional.ofNullable(callsByCallPath.get(toCallPath(attemptPath)));
    }

    private void addCall(Call call) {
        // Keeping the least makes the graph independent of the order in which threads add traces.
        callsByCallPath.merge(toCallPath(call.path()), call, (old, next) -> compareCalls(old, next) <= 0 ? old : next);
    }

    private static int compareCalls(Call left, Call right) {
        int order = left.path().compareTo(right.path());
        return order != 0 ? order : left.instance().compareTo(right.instance());
    }

    private static String toCallPath(String attemptPath) {
        return ATTEMPT_NUMBER.matcher(attemptPath).replaceAll("");
    }
}
