package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.guarded.family.LaneTimes.Expression;

/**
 * Computes and compares the lanes of {@link LaneTimes}. It has a fixed number of arrays, which it reuses by the clock algorithm, and computes
 * an evicted expression again. One thread uses an instance.
 */
final class LaneArrays {
    private static final int MIN_ENTRY_COUNT = 256;

    private static final class Entry {
        final int[] values;

        /** That of the expression whose values these are. */
        long hash;

        boolean isReferenced;

        /** An entry is pinned while it is the left operand of an expression whose right one is being computed. */
        int pinCount;

        Entry(int laneCount) {
            values = new int[laneCount];
        }
    }

    /** The number of classes, rounded up to a multiple of 64. */
    final int laneCount;

    final LaneKernels kernels;

    /** The number of loops over all lanes so far. */
    long loopCount;

    private final int maxEntryCount;
    private final Entry zeros;
    private final List<Entry> entries = new ArrayList<>();
    private final LaneCache<Entry> entriesByExpression;
    private final LaneCache<LaneMask> masksByComparison;
    private int clockIndex;
    private int pinCount;

    /** @param maxSize the memory for arrays, in ints */
    LaneArrays(int classCount, int maxSize) {
        laneCount = (classCount + Long.SIZE - 1) / Long.SIZE * Long.SIZE;
        kernels = LaneKernels.selectKernels(laneCount);
        maxEntryCount = Math.max(MIN_ENTRY_COUNT, maxSize / laneCount);
        zeros = new Entry(laneCount);
        entriesByExpression = new LaneCache<>(4 * maxEntryCount);
        masksByComparison = new LaneCache<>(maxEntryCount);
    }

    /** Returns the lanes in which {@code left} is earlier than {@code right}. */
    LaneMask findEarlier(LaneTimes left, LaneTimes right) {
        if (right.precedes(left)) {
            return LaneMask.NONE;
        } else if (left.maxMs() < right.minMs() || left.expression().hash == right.expression().hash) {
            return LaneMask.ALL;
        }
        long key = Keys.combine(left.getHash(), right.getHash());
        LaneMask mask = masksByComparison.get(key);
        if (mask == null) {
            Entry entry = findEntry(left.expression());
            int[] rightValues = findEntryBeside(entry, right.expression()).values;
            mask = compareValues(key, entry.values, rightValues, right.shiftMs() - left.shiftMs());
        }
        return mask;
    }

    /** Returns the lanes in which {@code timesMs}, which {@code hash} covers, are earlier than {@code right}. */
    LaneMask findEarlier(int[] timesMs, long hash, LaneTimes right) {
        long key = Keys.combine(hash, right.getHash());
        LaneMask mask = masksByComparison.get(key);
        return mask == null ? compareValues(key, timesMs, getValues(right.expression()), right.shiftMs()) : mask;
    }

    private LaneMask compareValues(long key, int[] left, int[] right, int distanceMs) {
        loopCount++;
        LaneMask mask = LaneMask.ofWords(kernels.compare(left, right, distanceMs));
        masksByComparison.put(key, mask);
        return mask;
    }

    /** The array is valid until the next call of any method. */
    int[] getValues(Expression expression) {
        return findEntry(expression).values;
    }

    private Entry findEntry(Expression expression) {
        Entry entry = expression == Expression.ZERO ? zeros : entriesByExpression.get(expression.hash);
        if (entry == null || entry.hash != expression.hash) {
            Entry leftEntry = findEntry(expression.left);
            int[] left = leftEntry.values;
            int[] right = findEntryBeside(leftEntry, expression.right).values;
            // It may be that of an operand, which the kernels allow.
            entry = allocateEntry();
            switch (expression.operator) {
                case SUM -> kernels.add(left, right, entry.values);
                case MAX -> kernels.selectMax(left, right, expression.distanceMs, entry.values);
                case MIN -> kernels.selectMin(left, right, expression.distanceMs, entry.values);
                default ->
                    kernels.replaceLanes(left, right, expression.distanceMs, expression.mask.words, entry.values);
            }
            loopCount++;
            entry.hash = expression.hash;
            entriesByExpression.put(expression.hash, entry);
        }
        entry.isReferenced = true;
        return entry;
    }

    private Entry findEntryBeside(Entry pinned, Expression expression) {
        pinned.pinCount++;
        pinCount++;
        Entry entry = findEntry(expression);
        pinned.pinCount--;
        pinCount--;
        return entry;
    }

    private Entry allocateEntry() {
        if (entries.size() < maxEntryCount + pinCount) {
            entries.add(new Entry(laneCount));
            return entries.get(entries.size() - 1);
        }
        while (true) {
            clockIndex = clockIndex + 1 == entries.size() ? 0 : clockIndex + 1;
            Entry entry = entries.get(clockIndex);
            if (!entry.isReferenced && entry.pinCount == 0) {
                return entry;
            }
            entry.isReferenced = false;
        }
    }
}
