package org.ldfi.solver.guarded.family;

import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Keys;

/**
 * The name ids of an attempt and of those that enclose it.
 *
 * @param key identifies the path in every process
 */
record AttemptPath(@Nullable AttemptPath parent, int nameId, long key) {
    static final AttemptPath ROOT = new AttemptPath(null, -1, 0);

    AttemptPath getChild(int childNameId) {
        return new AttemptPath(this, childNameId, Keys.combine(key, childNameId));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AttemptPath path && path.key == key;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(key);
    }
}
