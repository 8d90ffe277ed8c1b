package org.ldfi.solver.guarded.family;

import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Keys;

/**
 * A fault, in the ids of one lineage version.
 *
 * @param path null for a shared fault
 * @param id the variable of a shared fault, or else {@link #REQUEST} or {@link #RESPONSE}
 * @param key a hash of both. The key of a set is the sum of its faults' keys.
 */
record FaultRef(@Nullable AttemptPath path, int id, long key) {
    /** The bit of {@code drop-request} in a {@link PathTree}. */
    static final int REQUEST = 1;

    /** The bit of {@code drop-response}. */
    static final int RESPONSE = 2;

    static FaultRef ofShared(int variable) {
        return new FaultRef(null, variable, Keys.combine(-1, variable));
    }

    static FaultRef ofPath(AttemptPath path, int kindBit) {
        return new FaultRef(path, kindBit, Keys.combine(path.key(), -kindBit));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FaultRef fault && fault.key == key;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(key);
    }
}
