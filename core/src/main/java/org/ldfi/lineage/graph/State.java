package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A rule after one history of child results. */
public final class State {
    public final long key;
    public final Rule rule;
    public final Action action;
    /** The children of an {@link Action.Stage}; otherwise empty. */
    public final Child[] children;
    /** The result id of an {@link Action.End}. */
    public final int result;
    /** The first version of the lineage that holds this state. */
    public final int lineageVersion;

    /** Equal for the states that have the same successors, by the target's promises. */
    long sharedKey;

    /** The key of the state that a run has shown: this one, or the one that {@link RuleSharing} has copied, or {@link FactSource#REUSED}. */
    long observedKey;

    /** For the guards whose alternatives are known, and could not be copied here. */
    private @Nullable Long2LongMap hypothesisKeysByGuard;

    private @Nullable Long2ObjectMap<State> successors;
    private @Nullable State predecessor;
    private @Nullable State firstSuccessor;
    private long firstGuard;

    State(long key, Rule rule, Action action, Child[] children, int result, int lineageVersion) {
        this.lineageVersion = lineageVersion;
        this.key = key;
        this.sharedKey = key;
        this.observedKey = key;
        this.rule = rule;
        this.action = action;
        this.children = children;
        this.result = result;
    }

    /** Returns the state that follows under {@code guard}, or null if nobody has observed that guard. */
    public @Nullable State getSuccessor(long guard) {
        // The first alternative is usually that of the fault-free run, which most derivations follow.
        return guard == firstGuard || successors == null ? firstSuccessor : successors.get(guard);
    }

    /** Returns the key of the hypothesis that an unobserved {@code guard} is. One run settles all hypotheses with the same key. */
    public long getHypothesisKey(long guard) {
        long key = Keys.getStateKey(sharedKey, guard);
        return hypothesisKeysByGuard == null ? key : hypothesisKeysByGuard.getOrDefault(guard, key);
    }

    void setHypothesisKey(long guard, long hypothesisKey) {
        if (hypothesisKeysByGuard == null) {
            hypothesisKeysByGuard = new Long2LongArrayMap(2);
        }
        hypothesisKeysByGuard.put(guard, hypothesisKey);
    }

    public long getObservedKey() {
        return observedKey;
    }

    @Nullable
    State getPredecessor() {
        return predecessor;
    }

    public Long2ObjectMap<State> getSuccessors() {
        return successors == null ? Long2ObjectMaps.emptyMap() : successors;
    }

    @Nullable
    State getFirstSuccessor() {
        return firstSuccessor;
    }

    /** Returns whether an earlier state of the same run has started {@code child}. */
    public boolean followsChild(Child child) {
        return predecessor != null
                && (Arrays.asList(predecessor.children).contains(child) || predecessor.followsChild(child));
    }

    public boolean isTimed() {
        return action instanceof Action.Stage stage && stage.timing() != null;
    }

    /** Returns the context of this state's children, given that of its rule. It holds only what precedes them. */
    public long extendContext(long context) {
        return extendContext(context, key, action);
    }

    static long extendContext(long context, long stateKey, Action action) {
        Action.Timing timing = action instanceof Action.Stage stage ? stage.timing() : null;
        return context * 0x9E3779B97F4A7C15L + (timing == null ? stateKey : timing.pastKey());
    }

    /** Returns the successor of a timed state that starts a further child and in which this child ended last. */
    @Nullable
    State findLatestSuccessor() {
        return getSuccessors().values().stream()
                .filter(State::isTimed)
                .max(Comparator.comparingLong(State::getPreviousEndMs))
                .orElse(null);
    }

    /** Requires a timed state. */
    long getPreviousEndMs() {
        return Objects.requireNonNull(((Action.Stage) action).timing()).previousEndMs();
    }

    void addSuccessor(long guard, State successor) {
        if (successors == null) {
            successors = new Long2ObjectOpenHashMap<>(2);
            firstSuccessor = successor;
            firstGuard = guard;
        }
        successors.put(guard, successor);
        successor.predecessor = this;
    }
}
