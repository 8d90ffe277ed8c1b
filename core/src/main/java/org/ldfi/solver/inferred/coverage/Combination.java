package org.ldfi.solver.inferred.coverage;

import org.jspecify.annotations.Nullable;
import org.ldfi.model.Stub;

/**
 * What happens to a handler's calls, as a list of the deviations from normal results. Combinations share their common
 * beginnings.
 *
 * @param previous the deviations at earlier features, or null
 * @param feature a step, a counter test or a deadline
 * @param stub what answers the step; null for a test that is true, or a deadline that expires
 * @param digest identifies the whole list
 * @param spanCount for a whole list, how many attempts and accesses the handler makes
 */
public record Combination(
        @Nullable Combination previous,
        int feature,
        @Nullable Stub stub,
        long digest,
        int spanCount) {
    /** The combination without a deviation, at the start of every list. */
    public static final Combination NORMAL = new Combination(null, -1, null, 0, 0);

    Combination withSpanCount(int count) {
        return new Combination(previous, feature, stub, digest, count);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Combination combination && digest == combination.digest;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(digest);
    }
}
