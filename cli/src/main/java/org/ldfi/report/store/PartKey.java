package org.ldfi.report.store;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a part across campaigns. An undivided campaign is one part.
 *
 * @param flow null unless the target is a mesh with named flows
 * @param scope empty if the command line defines the scope, or if an undivided campaign of a release before 0.7.0 has not stored it
 * @param given the ids of the faults that are in every run
 */
public record PartKey(@Nullable String flow, String scope, List<String> given) {
    /** Returns whether a fault set is the same experiment in both parts. */
    public boolean hasSameRuns(PartKey other) {
        return Objects.equals(flow, other.flow) && given.equals(other.given);
    }
}
