package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.WorkMeter;

/**
 * A top-down pass over {@link Runs}. It visits a node once for each path, with the join of the contexts that its parents give it.
 *
 * @param <C> what is known about the rest of the run
 */
abstract class Descent<C> {
    private final WorkMeter meter;
    private final Long2ObjectMap<Visit<C>> visitsByKey = new Long2ObjectOpenHashMap<>();

    /** By height, a linked list of the pending visits. */
    private final ObjectArrayList<@Nullable Visit<C>> pending = new ObjectArrayList<>();

    private int visitCount;

    private static final class Visit<C> {
        final Runs runs;
        final AttemptPath path;
        final long key;
        final @Nullable Visit<C> next;
        C context;

        Visit(Runs runs, AttemptPath path, long key, C context, @Nullable Visit<C> next) {
            this.runs = runs;
            this.path = path;
            this.key = key;
            this.context = context;
            this.next = next;
        }
    }

    Descent(WorkMeter meter) {
        this.meter = meter;
    }

    abstract C joinContexts(C left, C right);

    /** @param path the path of the handler that the runs are in */
    abstract void visitRuns(Runs runs, AttemptPath path, C context);

    final void addVisit(Runs runs, AttemptPath path, C context) {
        long key = path.key() + System.identityHashCode(runs);
        Visit<C> known = visitsByKey.get(key);
        if (known != null && known.runs == runs && known.path.key() == path.key()) {
            known.context = joinContexts(known.context, context);
            return;
        }
        // If two nodes have the same key, one may be visited twice, which costs only time.
        pending.size(Math.max(pending.size(), runs.height + 1));
        Visit<C> visit = new Visit<>(runs, path, key, context, pending.get(runs.height));
        pending.set(runs.height, visit);
        visitsByKey.put(key, visit);
    }

    final int countVisits() {
        return visitCount;
    }

    final void runVisits() {
        while (!pending.isEmpty()) {
            for (Visit<C> visit = pending.pop(); visit != null; visit = visit.next) {
                meter.addWork(1);
                visitCount++;
                visitsByKey.remove(visit.key);
                visitRuns(visit.runs, visit.path, visit.context);
            }
        }
    }
}
