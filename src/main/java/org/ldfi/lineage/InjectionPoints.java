package org.ldfi.lineage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * The faults that a run reached. Adding any other fault to the run's set must leave the run unchanged: the oracle and
 * the whole-run search rely on that alone, for every kind of fault.
 */
public final class InjectionPoints {
    private record Visit(TraceNode node, String pathPrefix) {}

    private InjectionPoints() {}

    /** Returns the points under {@code root} that {@code isInScope} accepts, in breadth-first order. */
    public static Set<Fault> collectPoints(TraceNode root, Predicate<Fault> isInScope) {
        Set<Fault> points = new LinkedHashSet<>();
        Deque<Visit> queue = new ArrayDeque<>();
        queue.add(new Visit(root, ""));
        while (!queue.isEmpty()) {
            Visit visit = queue.remove();
            String pathPrefix = visit.pathPrefix();
            if (visit.node().getKind() instanceof SpanKind.Rpc rpc) {
                String path = pathPrefix + visit.node().getName();
                points.add(new Fault(FaultKind.CRASH, rpc.instance()));
                points.add(new Fault(FaultKind.DROP_REQUEST, path));
                points.add(new Fault(FaultKind.DROP_RESPONSE, path));
                pathPrefix = path + "/";
            }
            for (TraceNode child : visit.node().getChildren()) {
                queue.add(new Visit(child, pathPrefix));
            }
        }
        points.removeIf(isInScope.negate());
        return points;
    }
}
