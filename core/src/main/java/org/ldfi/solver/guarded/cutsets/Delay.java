package org.ldfi.solver.guarded.cutsets;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;

/**
 * A linear upper bound on a duration: {@code baseMs} plus the weight of each shared fault in the set. It is immutable.
 *
 * @param variables the sorted faults that have a weight
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared with equals.
record Delay(
        long baseMs,
        int[] variables,
        long[] weightsMs,
        @Nullable Blame blame) {
    static final Delay ZERO = new Delay(0, new int[0], new long[0], null);

    static Delay of(long durationMs, @Nullable Blame blame) {
        return new Delay(durationMs, ZERO.variables, ZERO.weightsMs, blame);
    }

    Delay addTime(long addedMs) {
        return addedMs == 0 ? this : new Delay(baseMs + addedMs, variables, weightsMs, blame);
    }

    Delay addBlame(@Nullable Blame added) {
        return added == null ? this : new Delay(baseMs, variables, weightsMs, Blame.union(blame, added));
    }

    /** Returns the bound for this span followed by {@code other}. */
    Delay add(Delay other) {
        return merge(baseMs + other.baseMs, 0, other, 0, true, Blame.union(blame, other.blame));
    }

    /** Returns a bound on both, for sets of at most {@code sharedCount} shared faults. Each of them uses up part of the slack. */
    Delay union(Delay other, int sharedCount) {
        if (this == other) {
            return this;
        }
        long maxMs = Math.max(baseMs, other.baseMs);
        int divisor = Math.max(1, sharedCount);
        Blame slowest = baseMs == other.baseMs ? Blame.union(blame, other.blame) : baseMs == maxMs ? blame : other.blame;
        return merge(maxMs, (maxMs - baseMs) / divisor, other, (maxMs - other.baseMs) / divisor, false, slowest);
    }

    /** Returns the bound for a span that ends by {@code limitMs}. */
    Delay limit(long limitMs) {
        if (baseMs >= limitMs) {
            return of(limitMs, blame);
        }
        long[] limited = weightsMs.clone();
        Arrays.setAll(limited, index -> Math.min(limited[index], limitMs - baseMs));
        return new Delay(baseMs, variables, limited, blame);
    }

    /** Returns the most by which {@code other} exceeds this bound for a set of {@code faultCount} faults. */
    long computeExcessMs(Delay other, int faultCount) {
        long[] largestMs = new long[Math.max(0, faultCount)];
        int ownIndex = 0;
        for (int index = 0; other.weightsMs != weightsMs && index < other.variables.length; index++) {
            while (ownIndex < variables.length && variables[ownIndex] < other.variables[index]) {
                ownIndex++;
            }
            boolean isCommon = ownIndex < variables.length && variables[ownIndex] == other.variables[index];
            long excessMs = other.weightsMs[index] - (isCommon ? weightsMs[ownIndex] : 0);
            for (int rank = 0; rank < largestMs.length && excessMs > 0; rank++) {
                long displacedMs = Math.min(largestMs[rank], excessMs);
                largestMs[rank] = Math.max(largestMs[rank], excessMs);
                excessMs = displacedMs;
            }
        }
        return other.baseMs - baseMs + Arrays.stream(largestMs).sum();
    }

    /** Returns a bound on these runs, and on those of {@code other}, each of which has one of {@code causes}. */
    Delay chargeFaults(Delay other, FaultGroup causes, int sharedCount) {
        long excessMs = computeExcessMs(other, sharedCount - 1);
        int[] charged = Bits.listIndexes(causes.variables);
        long[] chargesMs = new long[charged.length];
        Arrays.setAll(chargesMs, index -> excessMs + other.getWeightMs(charged[index]));
        return merge(baseMs, 0, new Delay(0, charged, chargesMs, null), 0, false, blame);
    }

    /** Returns the faults whose weight is above {@code minMs} and at most {@code maxMs}, or null if there are none. */
    @Nullable
    FaultGroup selectFaults(long minMs, long maxMs, long[] emptySet) {
        long[] selected = emptySet.clone();
        for (int index = 0; index < variables.length; index++) {
            if (weightsMs[index] > minMs && weightsMs[index] <= maxMs) {
                Bits.set(selected, variables[index], true);
            }
        }
        return FaultGroup.of(selected);
    }

    /** Returns the greatest weight that is at most {@code maxMs}, or 0. */
    long findWeightMs(long maxMs) {
        long foundMs = 0;
        for (long weightMs : weightsMs) {
            foundMs = weightMs <= maxMs ? Math.max(foundMs, weightMs) : foundMs;
        }
        return foundMs;
    }

    private long getWeightMs(int variable) {
        int index = Arrays.binarySearch(variables, variable);
        return index < 0 ? 0 : weightsMs[index];
    }

    /** Adds the weights, or takes their maximum after the discounts. */
    private Delay merge(
            long mergedMs, long discountMs, Delay other, long otherDiscountMs, boolean isSum, @Nullable Blame merged) {
        if (other.variables.length == 0 && discountMs == 0) {
            return new Delay(mergedMs, variables, weightsMs, merged);
        } else if (variables.length == 0 && otherDiscountMs == 0 && isSum) {
            return new Delay(mergedMs, other.variables, other.weightsMs, merged);
        }
        int[] keys = new int[variables.length + other.variables.length];
        long[] values = new long[keys.length];
        int size = 0;
        int left = 0;
        int right = 0;
        while (left < variables.length || right < other.variables.length) {
            int leftKey = left < variables.length ? variables[left] : Integer.MAX_VALUE;
            int rightKey = right < other.variables.length ? other.variables[right] : Integer.MAX_VALUE;
            long leftMs = leftKey <= rightKey ? weightsMs[left++] - discountMs : 0;
            long rightMs = rightKey <= leftKey ? other.weightsMs[right++] - otherDiscountMs : 0;
            keys[size] = Math.min(leftKey, rightKey);
            values[size] = isSum ? leftMs + rightMs : Math.max(leftMs, rightMs);
            size += values[size] > 0 ? 1 : 0;
        }
        return new Delay(mergedMs, Arrays.copyOf(keys, size), Arrays.copyOf(values, size), merged);
    }
}
