package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * When some runs add to one counter. Each array is sorted, and at most as long as the counter's greatest threshold.
 *
 * @param earliestMs no run makes its i-th addition before element i, or more additions than there are elements
 * @param latestMs every run has made i + 1 additions by element i
 * @param latestFromEndMs the same, counted from the end of the run
 */
record AdditionTimes(int counterIndex, long[] earliestMs, long[] latestMs, long[] latestFromEndMs) {
    static final long[] NO_TIMES = {};

    static final AdditionTimes NONE = new AdditionTimes(-1, NO_TIMES, NO_TIMES, NO_TIMES);

    /** The runs near the root add to hundreds of counters, of which a family blames a few. */
    private static final int MAX_MEMO_SIZE = 32;

    private static final long[] AT_START = {0};

    boolean isEmpty() {
        return earliestMs.length == 0 && latestMs.length == 0;
    }

    static AdditionTimes getTimes(Runs runs, Counter counter) {
        long bit = counter.getFilterBit();
        if (((runs.addFilter | runs.trueFilter) & bit) == 0 || (runs instanceof Span span && span.isWithout(counter))) {
            return NONE;
        }
        AdditionTimes[] memo = runs.additionTimes;
        AdditionTimes times = memo == null ? null : memo[counter.index & (memo.length - 1)];
        if (times != null && times.counterIndex == counter.index) {
            return times;
        } else if ((runs.trueFilter & bit) == 0 && Counts.getMax(Counts.getRange(runs.counts, counter.index)) == 0) {
            return NONE;
        }
        times = runs instanceof Span span ? computeSpanTimes(span, counter) : computePairTimes((Pair) runs, counter);
        if (memo == null) {
            // A direct-mapped table with room for the few counters that are narrowed together.
            memo = new AdditionTimes[Math.min(MAX_MEMO_SIZE, Integer.highestOneBit(2 * runs.counts.length + 1))];
            runs.additionTimes = memo;
        }
        memo[counter.index & (memo.length - 1)] = times;
        return times;
    }

    private static AdditionTimes computeSpanTimes(Span span, Counter counter) {
        if (span.operand != null) {
            AdditionTimes inner = getTimes(span.operand, counter);
            long[] latest = span.operandMaxMs >= Derivation.NEVER_MS
                    ? inner.latestMs
                    : takeEarlier(inner.latestMs, shiftTimes(inner.latestFromEndMs, span.operandMaxMs));
            latest = shiftTimes(latest, span.offsetMs);
            return new AdditionTimes(
                    counter.index,
                    shiftTimes(inner.earliestMs, span.offsetMs),
                    latest,
                    span.isDetached
                            ? shiftTimes(latest, -span.minMs)
                            : shiftTimes(inner.latestFromEndMs, -span.getTailMs()));
        }
        long[] times = span.child instanceof Child.CounterAdd add && add.counter == counter ? AT_START : NO_TIMES;
        long[] certain = times;
        if (span.child instanceof Child.CounterTest test
                && test.counter == counter
                && span.result == ResultTable.TRUE
                && !test.isFinal
                && test.atLeast == getLimit(counter)) {
            // A true test shows that the counter has reached its greatest threshold, wherever those additions were
            // made.
            certain = new long[test.atLeast];
            Arrays.fill(certain, -1);
        }
        return new AdditionTimes(counter.index, times, certain, certain);
    }

    private static AdditionTimes computePairTimes(Pair pair, Counter counter) {
        AdditionTimes left = getTimes(pair.left, counter);
        AdditionTimes right = getTimes(pair.right, counter);
        int limit = getLimit(counter);
        return switch (pair.operator) {
            case UNION ->
                new AdditionTimes(
                        counter.index,
                        takeEarlier(left.earliestMs, right.earliestMs),
                        takeLater(left.latestMs, right.latestMs),
                        takeLater(left.latestFromEndMs, right.latestFromEndMs));
            case SEQUENCE ->
                new AdditionTimes(
                        counter.index,
                        mergeTimes(left.earliestMs, shiftTimes(right.earliestMs, pair.left.minMs), limit),
                        mergeTimes(left.latestMs, shiftTimes(right.latestMs, pair.left.maxMs), limit),
                        mergeTimes(shiftTimes(left.latestFromEndMs, -pair.right.minMs), right.latestFromEndMs, limit));
            case PARALLEL ->
                new AdditionTimes(
                        counter.index,
                        mergeTimes(left.earliestMs, right.earliestMs, limit),
                        mergeTimes(left.latestMs, right.latestMs, limit),
                        mergeTimes(
                                takeEarlier(left.latestFromEndMs, shiftTimes(left.latestMs, -pair.minMs)),
                                takeEarlier(right.latestFromEndMs, shiftTimes(right.latestMs, -pair.minMs)),
                                limit));
        };
    }

    static int getLimit(Counter counter) {
        return Math.min(Counts.SATURATED, counter.getMaxThreshold());
    }

    static long[] shiftTimes(long[] timesMs, long offsetMs) {
        if (timesMs.length == 0 || offsetMs == 0) {
            return timesMs;
        }
        long[] shifted = new long[timesMs.length];
        for (int index = 0; index < shifted.length; index++) {
            shifted[index] = Math.max(-Derivation.NEVER_MS, Runs.addTimes(timesMs[index], offsetMs));
        }
        return shifted;
    }

    /** Returns the first {@code limit} times of both. */
    static long[] mergeTimes(long[] left, long[] right, int limit) {
        if (left.length == 0 || right.length == 0) {
            return left.length == 0 ? right : left;
        }
        long[] merged = new long[Math.min(limit, left.length + right.length)];
        int leftIndex = 0;
        int rightIndex = 0;
        for (int index = 0; index < merged.length; index++) {
            boolean takesLeft =
                    rightIndex == right.length || (leftIndex < left.length && left[leftIndex] <= right[rightIndex]);
            merged[index] = takesLeft ? left[leftIndex++] : right[rightIndex++];
        }
        return merged;
    }

    /** Returns the elementwise minimum, in which an absent element is infinite. */
    static long[] takeEarlier(long[] left, long[] right) {
        if (left == right || left.length == 0 || right.length == 0) {
            return left.length == 0 ? right : left;
        }
        long[] earlier = (left.length >= right.length ? left : right).clone();
        for (int index = 0; index < Math.min(left.length, right.length); index++) {
            earlier[index] = Math.min(left[index], right[index]);
        }
        return earlier;
    }

    /** Returns the elementwise maximum, in which an absent element is infinite. */
    static long[] takeLater(long[] left, long[] right) {
        if (left == right || left.length == 0 || right.length == 0) {
            return left.length == 0 ? left : right;
        }
        long[] later = new long[Math.min(left.length, right.length)];
        for (int index = 0; index < later.length; index++) {
            later[index] = Math.max(left[index], right[index]);
        }
        return later;
    }
}
