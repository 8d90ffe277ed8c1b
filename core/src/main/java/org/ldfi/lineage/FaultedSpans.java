package org.ldfi.lineage;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** Finds the attempts that faults have hit, and their ancestors. */
final class FaultedSpans {
    /** {@code attemptPath} is that of the nearest enclosing attempt. */
    private record Visit(
            TraceNode node, String attemptPath, @Nullable Visit parent) {}

    private FaultedSpans() {}

    static Set<TraceNode> findSpans(TraceNode root, FaultSet faults) {
        Set<TraceNode> spans = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Visit> pending = new ArrayDeque<>();
        pending.push(new Visit(root, "", null));
        while (!pending.isEmpty()) {
            Visit visit = pending.pop();
            String path = visit.node().getKind() instanceof SpanKind.Rpc
                    ? visit.attemptPath()
                            + (visit.attemptPath().isEmpty() ? "" : "/")
                            + visit.node().getName()
                    : visit.attemptPath();
            Visit marked = faults.faults().stream().anyMatch(fault -> isHit(visit.node(), path, fault)) ? visit : null;
            while (marked != null && spans.add(marked.node())) {
                marked = marked.parent();
            }
            visit.node().getChildren().forEach(child -> pending.push(new Visit(child, path, visit)));
        }
        return spans;
    }

    private static boolean isHit(TraceNode node, String path, Fault fault) {
        return node.getKind() instanceof SpanKind.Rpc rpc
                && switch (fault.kind()) {
                    case CRASH, HANG -> fault.subject().equals(rpc.instance());
                    case OUTAGE -> fault.subject().equals(SpanNames.getServiceName(rpc.instance()));
                    case PARTITION ->
                        node.getResult().equals(Results.TIMEOUT)
                                && fault.subject()
                                        .endsWith(FaultKind.LINK_SEPARATOR + SpanNames.getServiceName(rpc.instance()));
                    default -> fault.getLocation().equals(path);
                };
    }
}
