package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.Rule;

/**
 * The hypotheses and the handlers that a derived run reaches. Runs share most subtrees, so moving to a similar run visits
 * only the others.
 */
final class ReachedHypotheses {
    private final Long2IntOpenHashMap countsByKey = new Long2IntOpenHashMap();
    private final int[] runCountsByHandler;
    private final LongList changedKeys = new LongArrayList();
    private @Nullable Derivation run;

    /** The run of {@link #runCountsByHandler}. It follows {@link #run} only on demand, because most runs are rejected for their hypotheses. */
    private @Nullable Derivation countedRun;

    ReachedHypotheses(LineageGraph graph) {
        runCountsByHandler = new int[graph.getRules().size()];
        runCountsByHandler[graph.getRoot().index] = 1;
    }

    /** Replaces the run, and returns the keys that it may have gained or lost. The list is valid until the next call. */
    LongList replaceRun(Derivation next) {
        changedKeys.clear();
        compareHypotheses(run, next);
        run = next;
        return changedKeys;
    }

    boolean contains(long key) {
        return countsByKey.containsKey(key);
    }

    boolean reachesHandler(Rule handler) {
        compareHandlers(countedRun, run);
        countedRun = run;
        return runCountsByHandler[handler.index] > 0;
    }

    LongList listKeys() {
        return new LongArrayList(countsByKey.keySet());
    }

    int size() {
        return countsByKey.size();
    }

    private void compareHypotheses(@Nullable Derivation previous, @Nullable Derivation next) {
        if (previous != next) {
            Derivation.Step[] removed =
                    previous == null || !previous.undetermined ? Derivation.NO_STEPS : previous.steps;
            Derivation.Step[] added = next == null || !next.undetermined ? Derivation.NO_STEPS : next.steps;
            addCount(next, 1);
            addCount(previous, -1);
            for (int index = 0; index < Math.max(removed.length, added.length); index++) {
                compareHypotheses(
                        index < removed.length ? removed[index].run() : null,
                        index < added.length ? added[index].run() : null);
            }
        }
    }

    private void compareHandlers(@Nullable Derivation previous, @Nullable Derivation next) {
        if (previous != next) {
            Derivation.Step[] removed = previous == null ? Derivation.NO_STEPS : previous.steps;
            Derivation.Step[] added = next == null ? Derivation.NO_STEPS : next.steps;
            for (int index = 0; index < Math.max(removed.length, added.length); index++) {
                compareHandlers(
                        index < removed.length ? countStep(removed[index], -1) : null,
                        index < added.length ? countStep(added[index], 1) : null);
            }
        }
    }

    private Derivation countStep(Derivation.Step step, int change) {
        if (step.state() == null && step.child() instanceof Child.Internal handler) {
            runCountsByHandler[handler.rule.index] += change;
        }
        return step.run();
    }

    private void addCount(@Nullable Derivation span, int change) {
        if (span != null && span.hypothesis != null) {
            long key = span.hypothesis.key();
            changedKeys.add(key);
            if (countsByKey.addTo(key, change) + change == 0) {
                countsByKey.remove(key);
            }
        }
    }
}
