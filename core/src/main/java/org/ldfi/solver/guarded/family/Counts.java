package org.ldfi.solver.guarded.family;

import java.util.Arrays;

/**
 * Operations on immutable sparse vectors of ranges, which bound the additions to each counter. An element packs a counter's
 * index, the least count and the greatest. A vector is sorted, and an absent counter has no addition.
 */
final class Counts {
    static final long[] NONE = {};

    /** A greatest count of this value stands for any number. */
    static final int SATURATED = (1 << 20) - 1;

    private static final int MIN_SHIFT = 20;
    private static final int COUNTER_SHIFT = 40;

    private Counts() {}

    static long packRange(int counterIndex, int minCount, int maxCount) {
        return (long) counterIndex << COUNTER_SHIFT
                | (long) Math.min(SATURATED, minCount) << MIN_SHIFT
                | Math.min(SATURATED, maxCount);
    }

    static int getCounterIndex(long range) {
        return (int) (range >>> COUNTER_SHIFT);
    }

    static int getMin(long range) {
        return (int) (range >>> MIN_SHIFT) & SATURATED;
    }

    static int getMax(long range) {
        return (int) range & SATURATED;
    }

    static boolean mayReach(long range, int threshold) {
        return getMax(range) >= Math.min(SATURATED, threshold);
    }

    static long getRange(long[] counts, int counterIndex) {
        long empty = packRange(counterIndex, 0, 0);
        int index = counts.length == 0 ? -1 : Arrays.binarySearch(counts, empty);
        index = index < 0 ? ~index : index;
        return index < counts.length && getCounterIndex(counts[index]) == counterIndex ? counts[index] : empty;
    }

    /** Requires a vector that holds the counter of {@code range}. */
    static long[] replaceRange(long[] counts, long range) {
        long[] replaced = counts.clone();
        replaced[Arrays.binarySearch(counts, getRange(counts, getCounterIndex(range)))] = range;
        return replaced;
    }

    /** Returns the additions of two spans together. */
    static long[] add(long[] left, long[] right) {
        return left.length == 0 ? right : right.length == 0 ? left : merge(left, right, true);
    }

    /** Returns the additions of either of two alternatives. */
    static long[] unite(long[] left, long[] right) {
        return left == right ? left : merge(left, right, false);
    }

    private static long[] merge(long[] left, long[] right, boolean isSum) {
        long[] merged = new long[left.length + right.length];
        long keptBits = isSum ? -1 : ~((long) SATURATED << MIN_SHIFT);
        int count = 0;
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < left.length && rightIndex < right.length) {
            long first = left[leftIndex];
            long second = right[rightIndex];
            if ((first ^ second) >>> COUNTER_SHIFT == 0) {
                merged[count++] = isSum
                        ? packRange(
                                getCounterIndex(first), getMin(first) + getMin(second), getMax(first) + getMax(second))
                        : packRange(
                                getCounterIndex(first),
                                Math.min(getMin(first), getMin(second)),
                                Math.max(getMax(first), getMax(second)));
                leftIndex++;
                rightIndex++;
            } else if (first < second) {
                merged[count++] = left[leftIndex++] & keptBits;
            } else {
                merged[count++] = right[rightIndex++] & keptBits;
            }
        }
        while (leftIndex < left.length) {
            merged[count++] = left[leftIndex++] & keptBits;
        }
        while (rightIndex < right.length) {
            merged[count++] = right[rightIndex++] & keptBits;
        }
        return count == merged.length ? merged : Arrays.copyOf(merged, count);
    }
}
