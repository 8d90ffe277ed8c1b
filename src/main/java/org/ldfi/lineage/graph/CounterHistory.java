package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** The times of the additions to each counter in one derivation, from which every counter test follows. */
final class CounterHistory {
    private final List<Counter> counters;
    private final LongArrayList[] additionTimes;
    /** The filter of the counters that reach a threshold. */
    private long reachedFilter;

    CounterHistory(List<Counter> counters) {
        this.counters = counters;
        additionTimes = new LongArrayList[counters.size()];
        Arrays.setAll(additionTimes, index -> new LongArrayList());
        loadAdditions(Derivation.createLeaf(ResultTable.OK, 0));
    }

    /** Replaces the history with that of {@code root}. */
    void loadAdditions(Derivation root) {
        for (LongArrayList times : additionTimes) {
            times.clear();
        }
        collectAdditions(root, 0);
        reachedFilter = 0;
        for (Counter counter : counters) {
            LongArrayList times = additionTimes[counter.index];
            if (times.size() >= counter.minThreshold) {
                Arrays.sort(times.elements(), 0, times.size());
                reachedFilter |= counter.getFilterBit();
            }
        }
    }

    int evaluateTest(Child.CounterTest test, long timeMs) {
        LongArrayList times = additionTimes[test.counter.index];
        boolean reached = test.atLeast <= 0
                || (times.size() >= test.atLeast && (test.isFinal || times.getLong(test.atLeast - 1) < timeMs));
        return reached ? ResultTable.TRUE : ResultTable.FALSE;
    }

    /** Returns whether each counter test in {@code run} has the result that this history gives it. */
    boolean agreesWith(Derivation run, long startMs) {
        if (((run.testFilter & reachedFilter) | run.trueFilter) == 0) {
            return true;
        }
        for (Derivation.Step step : run.steps) {
            boolean agrees = step.child() instanceof Child.CounterTest test
                    ? step.run().result == evaluateTest(test, startMs + step.startMs())
                    : agreesWith(step.run(), startMs + step.startMs());
            if (!agrees) {
                return false;
            }
        }
        return true;
    }

    private void collectAdditions(Derivation run, long startMs) {
        for (Derivation.Step step : run.steps) {
            if (step.child() instanceof Child.CounterAdd add) {
                additionTimes[add.counter.index].add(startMs + step.startMs());
            } else if (step.run().addFilter != 0) {
                collectAdditions(step.run(), startMs + step.startMs());
            }
        }
    }
}
