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
import org.ldfi.report.trace.CallSite;
import org.ldfi.report.trace.RunNode;
import org.ldfi.report.trace.Trace;

/** The calls seen in a report's traces, with one attempt for each call path. It is thread-safe. */
public final class CallGraph {
    private static final Pattern ATTEMPT_NUMBER = Pattern.compile("@\\d+(?=/|$)");

    private final Map<String, CallSite> callsByCallPath = new ConcurrentHashMap<>();

    public CallGraph(Collection<CallSite> calls) {
        calls.forEach(this::addCall);
    }

    public void addTrace(Trace trace) {
        RunNode root = trace.root();
        if (root != null) {
            root.visitSubtree(node -> {
                if (node.isCall()) {
                    addCall(node.site());
                }
            });
        }
    }

    /** Returns the calls, sorted by path. */
    public List<CallSite> getCalls() {
        List<CallSite> calls = new ArrayList<>(callsByCallPath.values());
        calls.sort(CallGraph::compareCalls);
        return calls;
    }

    /** Returns the service that {@code fault} makes unreachable, unless no trace has shown the fault's call. */
    public Optional<String> findService(Fault fault) {
        String subject = fault.subject();
        return switch (fault.kind()) {
            case CRASH -> Optional.of(SpanNames.getServiceName(subject));
            case OUTAGE -> Optional.of(subject);
            case PARTITION -> Optional.of(subject.substring(subject.indexOf(FaultKind.LINK_SEPARATOR) + 1));
            case DROP_REQUEST, DROP_RESPONSE, CRASH_DURING, CRASH_BEFORE ->
                Optional.ofNullable(callsByCallPath.get(toCallPath(CallSite.getAttemptPath(fault))))
                        .map(CallSite::toService);
        };
    }

    private void addCall(CallSite call) {
        // Keeping the least makes the graph independent of the order in which threads add traces.
        callsByCallPath.merge(toCallPath(call.path()), call, (old, next) -> compareCalls(old, next) <= 0 ? old : next);
    }

    private static int compareCalls(CallSite left, CallSite right) {
        int order = left.path().compareTo(right.path());
        return order != 0 ? order : left.toString().compareTo(right.toString());
    }

    private static String toCallPath(String attemptPath) {
        return ATTEMPT_NUMBER.matcher(attemptPath).replaceAll("");
    }
}
