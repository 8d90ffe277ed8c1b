package org.ldfi.solver.guarded.family;

import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.WorkMeter;

/**
 * A top-down pass over {@link Runs}. It visits a node once for each path, with the join of the contexts that its parents give it.
 *
 * @param <C> what is known about the rest of the run
 */
abstract class Descent<C> {
    private final WorkMeter meter;
    private final Map<Visit<C>, Visit<C>> visits = new HashMap<>();
    private final Queue<Visit<C>> pending = new PriorityQueue<>((left, right) -> right.height - left.height);

    private int visitCount;

    private static final class Visit<C> {
        final Runs runs;
        final AttemptPath path;
        final int height;
        C context;

        Visit(Runs runs, AttemptPath path, C context) {
            this.runs = runs;
            this.path = path;
            this.context = context;
            height = runs.height;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Visit<?> visit && visit.runs == runs && visit.path.key() == path.key();
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(runs) + path.hashCode();
        }
    }

    Descent(WorkMeter meter) {
        this.meter = meter;
    }

    abstract C joinContexts(C left, C right);

    /** @param path the path of the handler that the runs are in */
    abstract void visitRuns(Runs runs, AttemptPath path, C context);

    final void addVisit(Runs runs, AttemptPath path, C context) {
        Visit<C> visit = new Visit<>(runs, path, context);
        Visit<C> known = visits.putIfAbsent(visit, visit);
        if (known == null) {
            pending.add(visit);
        } else {
            known.context = joinContexts(known.context, context);
        }
    }

    final int countVisits() {
        return visitCount;
    }

    final void runVisits() {
        for (Visit<C> visit = pending.poll(); visit != null; visit = pending.poll()) {
            meter.addWork(1);
            visitCount++;
            visits.remove(visit);
            visitRuns(visit.runs, visit.path, visit.context);
        }
    }
}
