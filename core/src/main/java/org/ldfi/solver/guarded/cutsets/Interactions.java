package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import org.ldfi.lineage.graph.Keys;

/**
 * The cuts of several shared faults that act together in one span: on the attempts of one call, on one counter, or on one timeout.
 * A search must visit their sets whether they fail or not, so the rest of the analysis may assume that no run has one. That keeps its
 * conditions small, and its delays linear.
 */
final class Interactions {
    private final Long2ObjectMap<Cut> cutsByKey = new Long2ObjectLinkedOpenHashMap<>();

    /** Adds {@code cut} if it needs several shared faults, and returns whether it has. */
    boolean acceptCut(Cut cut) {
        if (cut.groups().length < 2) {
            return false;
        }
        long key = 0;
        for (FaultGroup group : cut.groups()) {
            long hash = 0;
            for (long word : group.variables) {
                hash = Keys.combine(hash, word);
            }
            key += hash;
        }
        cutsByKey.putIfAbsent(key, cut);
        return true;
    }

    /** Returns {@code condition} without the cuts that this accepts. */
    Cuts removeFrom(Cuts condition) {
        return condition.filter(cut -> !acceptCut(cut));
    }

    Collection<Cut> getCuts() {
        return cutsByKey.values();
    }
}
