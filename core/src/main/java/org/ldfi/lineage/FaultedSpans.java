package org.ldfi.lineage;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.AttemptAddress;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSelector;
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
        if (!(node.getKind() instanceof SpanKind.Rpc rpc)) {
            return false;
        }
        AttemptAddress address = InjectionPoints.createAddress(path, null, rpc);
        return fault.kind().getSelector() == FaultSelector.LINK
                ? node.getResult().equals(Results.TIMEOUT)
                        && fault.subject().endsWith(FaultKind.LINK_SEPARATOR + address.service())
                : fault.getLocation().equals(fault.kind().getSelector().findSubject(address));
    }
}
