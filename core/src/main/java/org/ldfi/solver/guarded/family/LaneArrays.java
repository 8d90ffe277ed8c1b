package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.guarded.family.LaneTimes.Expression;

/** Computes and compares the lanes of {@link LaneTimes}. Its arrays are valid until {@link #clear}. One thread uses an instance. */
final class LaneArrays {
    private static final int CACHE_CAPACITY = 1 << 14;

    /** The number of classes, rounded up to a multiple of 64. */
    final int laneCount;

    final LaneKernels kernels;

    /** The number of loops over all lanes so far. */
    long loopCount;

    private final int[] zeros;
    private final List<int[]> pool = new ArrayList<>();
    private final LaneCache<int[]> valuesByExpression = new LaneCache<>(CACHE_CAPACITY);
    private final LaneCache<LaneMask> masksByComparison = new LaneCache<>(CACHE_CAPACITY);
    private int usedCount;

    LaneArrays(int classCount) {
        laneCount = (classCount + Long.SIZE - 1) / Long.SIZE * Long.SIZE;
        kernels = LaneKernels.selectKernels(laneCount);
        zeros = new int[laneCount];
    }

    /** Returns the number of ints that have been allocated since the last {@link #clear}. */
    long getUsedSize() {
        return (long) usedCount * laneCount;
    }

    void clear() {
        usedCount = 0;
        valuesByExpression.clear();
    }

    /** Returns an array with any values. */
    int[] allocate() {
        if (usedCount == pool.size()) {
            pool.add(new int[laneCount]);
        }
        return pool.get(usedCount++);
    }

    /** Returns the lanes in which {@code left} is earlier than {@code right}. */
    LaneMask findEarlier(LaneTimes left, LaneTimes right) {
        if (right.precedes(left)) {
            return LaneMask.NONE;
        } else if (left.maxMs() < right.minMs() || left.expression().hash == right.expression().hash) {
            return LaneMask.ALL;
        }
        LaneMask mask = masksByComparison.get(Keys.combine(left.getHash(), right.getHash()));
        return mask != null ? mask : findEarlier(getValues(left.expression()), left.shiftMs(), left.getHash(), right);
    }

    /** Returns the lanes in which {@code values} plus {@code shiftMs}, which {@code hash} covers, are earlier than {@code right}. */
    LaneMask findEarlier(int[] values, int shiftMs, long hash, LaneTimes right) {
        long key = Keys.combine(hash, right.getHash());
        LaneMask mask = masksByComparison.get(key);
        if (mask == null) {
            loopCount++;
            mask = LaneMask.ofWords(kernels.compare(values, getValues(right.expression()), right.shiftMs() - shiftMs));
            masksByComparison.put(key, mask);
        }
        return mask;
    }

    int[] getValues(Expression expression) {
        if (expression == Expression.ZERO) {
            return zeros;
        }
        int[] values = expression.values == null ? valuesByExpression.get(expression.hash) : expression.values;
        if (values == null) {
            int[] left = getValues(expression.left);
            int[] right = getValues(expression.right);
            values = allocate();
            switch (expression.operator) {
                case SUM -> kernels.add(left, right, values);
                case MAX -> kernels.selectMax(left, right, expression.distanceMs, values);
                case MIN -> kernels.selectMin(left, right, expression.distanceMs, values);
                default -> kernels.replaceLanes(left, right, expression.distanceMs, expression.mask.words, values);
            }
            loopCount++;
            valuesByExpression.put(expression.hash, values);
        }
        expression.values = values;
        return values;
    }
}
