package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.RulePromises;

/** The observed alternatives of all seeds, keyed by only what they depend on under the target's {@link RulePromises}. */
final class SharedRules {
    /** The first state that showed an alternative, and the key of its action without routes. */
    record Example(State state, long actionKey) {}

    final RulePromises promises;

    private final Long2ObjectMap<Example> examplesByKey = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<LongList> guardsBySourceKey = new Long2ObjectOpenHashMap<>();

    SharedRules(RulePromises promises) {
        this.promises = promises;
    }

    /**
     * Adds an alternative, and returns whether it agrees with the earlier one.
     *
     * @param sourceKey the {@link State#sharedKey} of its predecessor, or 0 with the rule's shared key as {@code guard}
     */
    boolean addAlternative(long sourceKey, long guard, Example example) {
        Example earlier = examplesByKey.putIfAbsent(Keys.getStateKey(sourceKey, guard), example);
        if (earlier == null && sourceKey != 0) {
            guardsBySourceKey
                    .computeIfAbsent(sourceKey, absent -> new LongArrayList(2))
                    .add(guard);
        }
        return earlier == null || earlier.actionKey() == example.actionKey();
    }

    @Nullable
    Example findExample(long sourceKey, long guard) {
        return examplesByKey.get(Keys.getStateKey(sourceKey, guard));
    }

    /** Returns the observed guards of the states with this shared key, oldest first. */
    LongList getGuards(long sourceKey) {
        return guardsBySourceKey.getOrDefault(sourceKey, LongList.of());
    }
}
