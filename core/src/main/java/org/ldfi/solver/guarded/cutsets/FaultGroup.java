package org.ldfi.solver.guarded.cutsets;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;

/** A set of shared faults that is not empty. It is immutable. */
final class FaultGroup {
    /** A bit set of variables. */
    final long[] variables;

    final int size;

    /** The union of the words of {@link #variables}, which decides most comparisons of small groups. */
    private final long filter;

    private FaultGroup(long[] variables, int size, long filter) {
        this.variables = variables;
        this.size = size;
        this.filter = filter;
    }

    /** Returns null if no bit of {@code variables} is set. */
    static @Nullable FaultGroup of(long[] variables) {
        int size = 0;
        long filter = 0;
        for (long word : variables) {
            size += Long.bitCount(word);
            filter |= word;
        }
        return size == 0 ? null : new FaultGroup(variables, size, filter);
    }

    boolean containsAll(FaultGroup other) {
        return size >= other.size && (other.filter & ~filter) == 0 && Bits.containsAll(variables, other.variables);
    }

    boolean hasSameFaults(FaultGroup other) {
        return size == other.size && containsAll(other);
    }

    FaultGroup union(FaultGroup other) {
        if (containsAll(other) || other.containsAll(this)) {
            return size >= other.size ? this : other;
        }
        long[] union = Bits.union(variables, other.variables);
        return new FaultGroup(union, Bits.countCommon(union, union), filter | other.filter);
    }

    @Nullable
    FaultGroup intersect(FaultGroup other) {
        int commonCount = countCommon(other);
        if (commonCount == size || commonCount == other.size) {
            return commonCount == size ? this : other;
        }
        return commonCount == 0 ? null : of(Bits.intersect(variables, other.variables));
    }

    @Nullable
    FaultGroup subtract(FaultGroup other) {
        int commonCount = countCommon(other);
        if (commonCount == 0 || commonCount == size) {
            return commonCount == 0 ? this : null;
        }
        long[] remaining = new long[variables.length];
        Arrays.setAll(remaining, word -> variables[word] & ~other.variables[word]);
        return of(remaining);
    }

    private int countCommon(FaultGroup other) {
        return this == other ? size : (filter & other.filter) == 0 ? 0 : Bits.countCommon(variables, other.variables);
    }
}
