package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * For each threshold of a counter that may be reached, when that can happen. A test is true only after {@code earliestMs}, and false only
 * until {@code latestMs}. The tests of the other thresholds are false.
 *
 * <p>A window counts from the start of the span at {@code depth}, above which each run has at most one span that uses the counter. So a
 * delay that precedes all its additions and tests does not widen it.
 *
 * @param fields {@link #FIELD_COUNT} for each window
 */
record Windows(int[] fields) {
    static final int THRESHOLD = 0;
    static final int EARLIEST_MS = 1;
    static final int LATEST_MS = 2;
    static final int DEPTH = 3;
    static final int FIELD_COUNT = 4;

    /** A time before all tests, and one after them. */
    static final int ALWAYS = -1;

    static final int NEVER = Integer.MAX_VALUE;

    /** Returns the windows with which every test can have both results. */
    static Windows createUnbounded(int thresholdCount) {
        int[] fields = new int[FIELD_COUNT * thresholdCount];
        for (int threshold = 0; threshold < thresholdCount; threshold++) {
            fields[FIELD_COUNT * threshold + THRESHOLD] = threshold;
            fields[FIELD_COUNT * threshold + EARLIEST_MS] = ALWAYS;
            fields[FIELD_COUNT * threshold + LATEST_MS] = NEVER;
        }
        return new Windows(fields);
    }

    /** Returns these windows and one in which the test of {@code threshold} can have both results. They stay sorted by threshold. */
    Windows withUnboundedWindow(int threshold) {
        int start = 0;
        while (start < fields.length && fields[start + THRESHOLD] < threshold) {
            start += FIELD_COUNT;
        }
        IntArrayList extended = new IntArrayList(fields);
        extended.addElements(start, new int[] {threshold, ALWAYS, NEVER, 0});
        return new Windows(extended.toIntArray());
    }

    int size() {
        return fields.length / FIELD_COUNT;
    }

    BitSet listThresholds() {
        BitSet thresholds = new BitSet();
        for (int index = 0; index < fields.length; index += FIELD_COUNT) {
            thresholds.set(fields[index + THRESHOLD]);
        }
        return thresholds;
    }

    /** Returns the windows of the thresholds that {@code isSelected} accepts. */
    Windows selectThresholds(IntPredicate isSelected) {
        int[] selected = new int[fields.length];
        int count = 0;
        for (int index = 0; index < fields.length; index += FIELD_COUNT) {
            if (isSelected.test(fields[index + THRESHOLD])) {
                System.arraycopy(fields, index, selected, count, FIELD_COUNT);
                count += FIELD_COUNT;
            }
        }
        return new Windows(Arrays.copyOf(selected, count));
    }

    boolean hasSameFields(Windows other) {
        return Arrays.equals(fields, other.fields);
    }
}
