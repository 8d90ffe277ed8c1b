package org.ldfi.solver.guarded.bounds;

import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.SortedTimes;

/**
 * How near the runs of one bound come to violating a watched test: the most additions that they make to the watched
 * counter, and the fewest further additions that one of their watched tests lacks. It is immutable.
 *
 * <p>More and earlier additions, and later tests, can only cause more violations. So one value covers any number of
 * runs, and unlike {@link CounterEvents} it does not multiply the number of bounds. A test is compared with an addition
 * where their spans are combined, so a delay that moves both alike costs no precision.
 *
 * <p>The additions that reach a threshold precede every true test of it. So the additions after a true test are left
 * out, which keeps an open breaker from justifying itself by the retries that it causes.
 *
 * @param additionTimesMs for each n, the earliest time of the n-th addition from the span's start
 * @param maxCount the number of additions past which no test can tell a difference
 * @param missingCount the fewest additions from outside the span that violate a test, or {@link #NO_TEST}
 * @param testMs the latest time of a watched test from the span's start
 * @param overhangMs the latest time of a watched test from the span's end, which is positive only in abandoned work
 * @param reachedMs a time from the span's start by which each run has had a true test, or {@link Derivation#NEVER_MS}
 * @param isReachedAtEnd whether each run has had a true test by the span's end
 */
@SuppressWarnings("ReferenceEquality") // NONE is a singleton.
record CounterPressure(
        long[] additionTimesMs,
        int maxCount,
        int missingCount,
        long testMs,
        long overhangMs,
        long reachedMs,
        boolean isReachedAtEnd) {
    private static final int NO_TEST = Integer.MAX_VALUE;
    private static final long NEVER_MS = Derivation.NEVER_MS;
    private static final long NO_TIME_MS = -NEVER_MS;
    static final CounterPressure NONE =
            new CounterPressure(new long[0], 0, NO_TEST, NO_TIME_MS, NO_TIME_MS, NEVER_MS, false);

    /** A true test of the watched counter's greatest threshold. */
    static final CounterPressure REACHED =
            new CounterPressure(NONE.additionTimesMs, 0, NO_TEST, NO_TIME_MS, NO_TIME_MS, 0, true);

    static CounterPressure ofAddition(Counter counter) {
        return new CounterPressure(
                new long[] {0}, counter.getMaxThreshold(), NO_TEST, NO_TIME_MS, NO_TIME_MS, NEVER_MS, false);
    }

    static CounterPressure ofTest(int threshold) {
        return new CounterPressure(NONE.additionTimesMs, 0, threshold, 0, 0, NEVER_MS, false);
    }

    boolean isViolated() {
        return missingCount <= 0;
    }

    /** Returns whether this has at least as many additions as {@code other}, and lacks at most as many. */
    boolean coversCounts(CounterPressure other) {
        return additionTimesMs.length >= other.additionTimesMs.length && missingCount <= other.missingCount;
    }

    /** Returns by how many additions the counts of the two differ. */
    long measureDistance(CounterPressure other) {
        return Math.abs(additionTimesMs.length - other.additionTimesMs.length)
                + Math.abs((long) missingCount - other.missingCount);
    }

    boolean covers(CounterPressure other) {
        if (this == other) {
            return true;
        } else if (!coversCounts(other)
                || testMs < other.testMs
                || overhangMs < other.overhangMs
                || reachedMs < other.reachedMs
                || (isReachedAtEnd && !other.isReachedAtEnd)) {
            return false;
        }
        for (int index = 0; index < other.additionTimesMs.length; index++) {
            if (additionTimesMs[index] > other.additionTimesMs[index]) {
                return false;
            }
        }
        return true;
    }

    /** Returns a value that covers this one and {@code other}. */
    CounterPressure widen(CounterPressure other) {
        if (covers(other)) {
            return this;
        } else if (other.additionTimesMs.length > additionTimesMs.length) {
            return other.widen(this);
        }
        return new CounterPressure(
                SortedTimes.selectEarliest(additionTimesMs, other.additionTimesMs),
                Math.max(maxCount, other.maxCount),
                Math.min(missingCount, other.missingCount),
                Math.max(testMs, other.testMs),
                Math.max(overhangMs, other.overhangMs),
                Math.max(reachedMs, other.reachedMs),
                isReachedAtEnd && other.isReachedAtEnd);
    }

    /** Returns the value for a span that starts earlier by a time in the given range, and ends at least later. */
    CounterPressure shift(long minLeadMs, long maxLeadMs, long minTailMs) {
        if (this == NONE || (maxLeadMs == 0 && minTailMs == 0)) {
            return this;
        }
        long[] timesMs = SortedTimes.mergeTimes(NONE.additionTimesMs, additionTimesMs, minLeadMs, maxCount);
        boolean hasTest = missingCount != NO_TEST;
        return new CounterPressure(
                timesMs,
                maxCount,
                missingCount,
                hasTest ? testMs + maxLeadMs : NO_TIME_MS,
                hasTest ? overhangMs - minTailMs : NO_TIME_MS,
                Math.min(NEVER_MS, reachedMs + maxLeadMs),
                isReachedAtEnd);
    }

    /** Returns the value for a span that ends at {@code endMs}, whatever its children do. */
    CounterPressure endAt(long endMs) {
        return this == NONE
                ? this
                : new CounterPressure(
                        additionTimesMs,
                        maxCount,
                        missingCount,
                        testMs,
                        missingCount == NO_TEST ? NO_TIME_MS : testMs - endMs,
                        reachedMs,
                        reachedMs <= endMs);
    }

    /** Returns the value for the runs in which {@code second} starts when {@code first} ends. */
    static CounterPressure combineSequential(Bound first, Bound second) {
        CounterPressure early = first.pressure;
        CounterPressure late = second.pressure;
        if (early == NONE || late == NONE) {
            return early == NONE ? late.shift(first.minMs, first.maxMs, 0) : early.shift(0, 0, second.minMs);
        }
        int maxCount = Math.max(early.maxCount, late.maxCount);
        return new CounterPressure(
                early.isReachedAtEnd
                        ? early.additionTimesMs
                        : SortedTimes.mergeTimes(early.additionTimesMs, late.additionTimesMs, first.minMs, maxCount),
                maxCount,
                Math.min(
                        early.countMissing(late, early.overhangMs),
                        late.countMissing(early, first.maxMs + late.testMs)),
                Math.max(early.testMs, late.missingCount == NO_TEST ? NO_TIME_MS : first.maxMs + late.testMs),
                Math.max(late.overhangMs, early.overhangMs - second.minMs),
                Math.min(early.reachedMs, first.maxMs + late.reachedMs),
                early.isReachedAtEnd || late.isReachedAtEnd);
    }

    /** Returns the value for the runs in which both start together and the span ends with the later one. */
    static CounterPressure combineParallel(Bound first, Bound second) {
        CounterPressure left = first.pressure;
        CounterPressure right = second.pressure;
        if (left == NONE || right == NONE) {
            return left == NONE ? right : left;
        }
        int maxCount = Math.max(left.maxCount, right.maxCount);
        return new CounterPressure(
                SortedTimes.mergeTimes(left.additionTimesMs, right.additionTimesMs, 0, maxCount),
                maxCount,
                Math.min(left.countMissing(right, left.testMs), right.countMissing(left, right.testMs)),
                Math.max(left.testMs, right.testMs),
                Math.max(left.overhangMs, right.overhangMs),
                Math.min(left.reachedMs, right.reachedMs),
                left.isReachedAtEnd || right.isReachedAtEnd);
    }

    /** Returns the additions that the test still lacks after those that {@code other} makes before {@code timeMs}. */
    private int countMissing(CounterPressure other, long timeMs) {
        return missingCount == NO_TEST
                ? NO_TEST
                : missingCount - SortedTimes.countBefore(other.additionTimesMs, timeMs);
    }
}
