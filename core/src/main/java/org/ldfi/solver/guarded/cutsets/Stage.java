package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.State;

/** The states of one rule that have the same future. Their tree becomes a much smaller acyclic graph. */
final class Stage {
    /** Where a rule goes under a guard that nobody has observed. */
    static final Stage HYPOTHESIS = createEnd(Derivation.UNKNOWN, 0);

    /** The position in its rule's list of stages, or -1 if the rule ends here with {@link #result} after {@link #tailMs}. */
    final int index;

    final int result;
    final long tailMs;
    final List<Child> children;
    private final Long2ObjectMap<Stage> successors;

    private record Future(List<Child> children, Long2ObjectMap<Stage> successors) {}

    private Stage(int index, int result, long tailMs, Future future) {
        this.index = index;
        this.result = result;
        this.tailMs = tailMs;
        children = future.children;
        successors = future.successors;
    }

    static Stage createEnd(int result, long tailMs) {
        return new Stage(-1, result, tailMs, new Future(List.of(), Long2ObjectMaps.emptyMap()));
    }

    /**
     * Returns the stages from {@code first} on, each after those that can follow it. If the rule starts no child, the list holds only
     * its end. Requires a rule that is neither a race nor opaque.
     */
    static List<Stage> listStages(@Nullable State first) {
        List<Stage> stages = new ArrayList<>();
        Stage entry = addState(first, new HashMap<>(), stages);
        return entry.isEnd() ? List.of(entry) : stages;
    }

    boolean isEnd() {
        return index < 0;
    }

    Stage getSuccessor(long guard) {
        return successors.getOrDefault(guard, HYPOTHESIS);
    }

    private static Stage addState(@Nullable State state, Map<Object, Stage> stagesByFuture, List<Stage> stages) {
        if (state == null) {
            return HYPOTHESIS;
        } else if (state.action instanceof Action.End end) {
            return stagesByFuture.computeIfAbsent(end, absent -> createEnd(state.result, end.tailMs()));
        }
        Long2ObjectMap<Stage> successors = new Long2ObjectOpenHashMap<>(state.getSuccessors().size());
        for (Long2ObjectMap.Entry<State> successor : state.getSuccessors().long2ObjectEntrySet()) {
            successors.put(successor.getLongKey(), addState(successor.getValue(), stagesByFuture, stages));
        }
        Future future = new Future(List.of(state.children), successors);
        return stagesByFuture.computeIfAbsent(future, absent -> {
            stages.add(new Stage(stages.size(), Derivation.UNKNOWN, 0, future));
            return stages.get(stages.size() - 1);
        });
    }
}
