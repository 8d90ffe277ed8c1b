package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * One time for each lane: the value of {@code expression} plus {@code shiftMs}, within the range from {@code minMs} to {@code maxMs}. The
 * ranges decide most comparisons, so {@link LaneArrays} computes the lanes of an expression only on demand.
 */
record LaneTimes(Expression expression, int shiftMs, int minMs, int maxMs) {
    static final LaneTimes ZERO = ofConstant(0);

    /** Follows every time. It is no valid operand of a sum. */
    static final LaneTimes NEVER = new LaneTimes(Expression.ZERO, MAX_MS, MAX_MS, MAX_MS);

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    enum Operator {
        ZERO,
        SUM,
        MAX,
        MIN,
        /** The right operand in the lanes of the mask, and the left one in the others. */
        SELECT
    }

    /** Applies an operator to {@code left}, and to {@code right} plus {@code distanceMs}. Equal hashes mean equal values. */
    static final class Expression {
        static final Expression ZERO = new Expression();

        final Operator operator;
        final Expression left;
        final Expression right;
        final int distanceMs;
        final LaneMask mask;
        final long hash;

        private Expression() {
            operator = Operator.ZERO;
            left = this;
            right = this;
            distanceMs = 0;
            mask = LaneMask.ALL;
            hash = 0;
        }

        private Expression(Operator operator, Expression left, Expression right, int distanceMs, LaneMask mask) {
            this.operator = operator;
            this.left = left;
            this.right = right;
            this.distanceMs = distanceMs;
            this.mask = mask;
            hash = operator == Operator.SUM
                    ? left.hash + right.hash
                    : HashCommon.murmurHash3(HashCommon.murmurHash3(left.hash + operator.ordinal())
                            + HashCommon.murmurHash3(right.hash + distanceMs * MULTIPLIER + 1) * MULTIPLIER
                            + mask.hash);
        }
    }

    /** The lanes cannot represent a run. */
    static final class UnsupportedRunException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        UnsupportedRunException(String message) {
            super(message, null, false, false);
        }
    }

    static LaneTimes ofConstant(int timeMs) {
        return new LaneTimes(Expression.ZERO, checkTime(timeMs), timeMs, timeMs);
    }

    private static int checkTime(int timeMs) {
        if (timeMs >= MAX_MS) {
            throw new UnsupportedRunException("a time of " + timeMs + " ms exceeds the range of a lane");
        }
        return timeMs;
    }

    long getHash() {
        return expression.hash + shiftMs * MULTIPLIER;
    }

    LaneTimes addConstant(int delayMs) {
        return delayMs == 0
                ? this
                : new LaneTimes(expression, shiftMs + delayMs, minMs + delayMs, checkTime(maxMs + delayMs));
    }

    LaneTimes add(LaneTimes other) {
        if (other.minMs == other.maxMs || minMs == maxMs) {
            return minMs == maxMs ? other.addConstant(minMs) : addConstant(other.minMs);
        }
        return new LaneTimes(
                new Expression(Operator.SUM, expression, other.expression, 0, LaneMask.ALL),
                shiftMs + other.shiftMs,
                minMs + other.minMs,
                checkTime(maxMs + other.maxMs));
    }

    LaneTimes selectLater(LaneTimes other) {
        if (precedes(other) || other.precedes(this)) {
            return precedes(other) ? other : this;
        }
        return combine(Operator.MAX, other, LaneMask.ALL, Math.max(minMs, other.minMs), Math.max(maxMs, other.maxMs));
    }

    LaneTimes selectEarlier(LaneTimes other) {
        if (precedes(other) || other.precedes(this)) {
            return precedes(other) ? this : other;
        }
        return combine(Operator.MIN, other, LaneMask.ALL, Math.min(minMs, other.minMs), Math.min(maxMs, other.maxMs));
    }

    /** Returns {@code other} in the lanes of {@code mask}, and these times in the other lanes. */
    LaneTimes replaceLanes(LaneMask mask, LaneTimes other) {
        if (mask.words.length == 0 || getHash() == other.getHash()) {
            return mask == LaneMask.ALL ? other : this;
        }
        return combine(Operator.SELECT, other, mask, Math.min(minMs, other.minMs), Math.max(maxMs, other.maxMs));
    }

    /** Requires that no lane exceeds {@code limitMs}. */
    LaneTimes limitRange(int limitMs) {
        return maxMs <= limitMs ? this : new LaneTimes(expression, shiftMs, minMs, limitMs);
    }

    /** Returns true only if no lane is later than that of {@code other}. It computes no lanes. */
    boolean precedes(LaneTimes other) {
        return maxMs <= other.minMs || (expression.hash == other.expression.hash && shiftMs <= other.shiftMs);
    }

    private LaneTimes combine(Operator operator, LaneTimes other, LaneMask mask, int newMinMs, int newMaxMs) {
        return new LaneTimes(
                new Expression(operator, expression, other.expression, other.shiftMs - shiftMs, mask),
                shiftMs,
                newMinMs,
                newMaxMs);
    }
}
