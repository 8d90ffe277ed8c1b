package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The times of the additions to each counter in one derivation, from which every counter test follows. */
public final class CounterHistory {
    /** A counter that reaches its least threshold at {@code timeMs}. */
    private record ReachedCounter(
            int variable, long timeMs, @Nullable ReachedCounter next) {}

    private final List<Counter> counters;
    private final List<Counter> usedCounters = new ArrayList<>();
    private final LongArrayList[] additionTimes;

    /** For each bit of {@link #reachedFilter}, a linked list of its counters. */
    private final @Nullable ReachedCounter[] reachedCounters = new ReachedCounter[Long.SIZE];

    /** The filter of the counters that reach a threshold. */
    private long reachedFilter;

    /** A hash of the times at which they reach each threshold. */
    private long reachedHash;

    /** The additions that have been read, and the steps and counters that have been checked, since {@link #drainStepCount}. */
    private long stepCount;

    /** The earliest time of those in {@link #reachedCounters}. */
    private long firstReachedMs = Derivation.NEVER_MS;

    /** The run whose additions these are, unless some are deferred. */
    private @Nullable Derivation source;

    CounterHistory(List<Counter> counters) {
        this.counters = counters;
        additionTimes = new LongArrayList[counters.size()];
        Arrays.setAll(additionTimes, index -> new LongArrayList());
    }

    /** Replaces the history with that of {@code root}, and returns whether some test may now give another result. */
    boolean loadAdditions(Derivation root) {
        usedCounters.forEach(counter -> additionTimes[counter.index].clear());
        usedCounters.clear();
        Additions.visitRun(root, 0, this::addAddition);
        source = root;
        return indexReachedCounters();
    }

    /**
     * Moves to the end of time the additions to each counter whose tests were false until the final checks. As a guess for the next
     * run, their old times would make every such test true that a fault has delayed.
     */
    void deferUntestedAdditions() {
        Derivation root = source;
        source = null;
        if (root == null || firstReachedMs == Derivation.NEVER_MS) {
            return;
        }
        long trueFilter = 0;
        for (Derivation.Step step : root.steps) {
            for (Counter counter : step.run().trueCounters) {
                trueFilter |= counter.getFilterBit();
            }
        }
        for (Counter counter : usedCounters) {
            LongArrayList times = additionTimes[counter.index];
            if ((trueFilter & counter.getFilterBit()) == 0) {
                Arrays.fill(times.elements(), 0, times.size(), Derivation.NEVER_MS - 1);
            }
        }
        indexReachedCounters();
    }

    /** Returns whether the times at which the thresholds are reached have changed. */
    private boolean indexReachedCounters() {
        long previousHash = reachedHash;
        firstReachedMs = Derivation.NEVER_MS;
        reachedFilter = 0;
        reachedHash = 0;
        for (Counter counter : usedCounters) {
            LongArrayList times = additionTimes[counter.index];
            if (times.size() >= counter.minThreshold) {
                Arrays.sort(times.elements(), 0, times.size());
                int bit = counter.index % Long.SIZE;
                long reachedMs = times.getLong(Math.max(1, counter.minThreshold) - 1);
                reachedCounters[bit] = new ReachedCounter(
                        counter.variable,
                        reachedMs,
                        (reachedFilter & counter.getFilterBit()) == 0 ? null : reachedCounters[bit]);
                reachedFilter |= counter.getFilterBit();
                firstReachedMs = Math.min(firstReachedMs, reachedMs);
                for (int index = 0; index < Math.min(times.size(), counter.maxThreshold); index++) {
                    reachedHash += Keys.combine(times.getLong(index), counter.index);
                }
            }
        }
        return reachedHash != previousHash;
    }

    long drainStepCount() {
        long count = stepCount;
        stepCount = 0;
        return count;
    }

    public int getCount(Counter counter) {
        return additionTimes[counter.index].size();
    }

    public int evaluateTest(Child.CounterTest test, long timeMs) {
        LongArrayList times = additionTimes[test.counter.index];
        boolean reached = test.atLeast <= 0
                || (times.size() >= test.atLeast && (test.isFinal || times.getLong(test.atLeast - 1) < timeMs));
        return reached ? ResultTable.TRUE : ResultTable.FALSE;
    }

    /** Returns whether each counter test in {@code run}, which lies within {@code rule}, has the result that this history gives it. */
    boolean agreesWith(Rule rule, Derivation run, long startMs) {
        if (isClearOfThresholds(rule, run, startMs)) {
            return true;
        }
        stepCount += run.steps.length;
        for (Derivation.Step step : run.steps) {
            boolean agrees = step.child() instanceof Child.CounterTest test
                    ? step.run().result == evaluateTest(test, startMs + step.startMs())
                    : agreesWith(
                            step.child() instanceof Child.Internal internal ? internal.rule : rule,
                            step.run(),
                            startMs + step.startMs());
            if (!agrees) {
                return false;
            }
        }
        return true;
    }

    /** Returns a hash of the counters of {@code rule} that have reached a threshold before {@code timeMs}. */
    public long hashReachedCounters(Rule rule, long timeMs) {
        return hashReachedCounters(rule, rule.testFilter, timeMs);
    }

    private long hashReachedCounters(Rule rule, long filter, long timeMs) {
        long hash = 0;
        for (long bits = timeMs > firstReachedMs ? filter & reachedFilter : 0; bits != 0; bits &= bits - 1) {
            for (ReachedCounter counter = reachedCounters[Long.numberOfTrailingZeros(bits)];
                    counter != null;
                    counter = counter.next) {
                stepCount++;
                if (counter.timeMs < timeMs && rule.hasVariable(counter.variable)) {
                    hash += Keys.combine(counter.variable, -7);
                }
            }
        }
        return hash;
    }

    /** Returns whether the false tests of {@code run} all precede their thresholds, and the true ones all follow them. */
    private boolean isClearOfThresholds(Rule rule, Derivation run, long startMs) {
        if (hashReachedCounters(rule, run.falseFilter, startMs + run.lastVisibleMs + 1) != 0) {
            return false;
        }
        for (Counter counter : run.trueCounters) {
            LongArrayList times = additionTimes[counter.index];
            int threshold = counter.maxThreshold;
            if (threshold > 0 && (times.size() < threshold || times.getLong(threshold - 1) >= startMs)) {
                return false;
            }
        }
        return true;
    }

    private void addAddition(int counterIndex, long timeMs) {
        stepCount++;
        if (additionTimes[counterIndex].isEmpty()) {
            usedCounters.add(counters.get(counterIndex));
        }
        additionTimes[counterIndex].add(timeMs);
    }
}
