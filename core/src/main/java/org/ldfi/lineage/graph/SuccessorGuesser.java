package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;

/**
 * Guesses the state that follows a hypothesis, for one revision of a graph. It is thread-safe.
 *
 * <p>A service runs the same code under many inputs, and each input has its own rules. States of the same service with the
 * same span names and the same history of results are <em>analogous</em>, and usually have the same action. Guesses only
 * guide the planning of experiments; no conclusion rests on one.
 */
final class SuccessorGuesser {
    /** The results that handlers commonly treat alike. The last is a convention of targets, not of the protocol. */
    private static final List<String> FAILURE_NAMES = List.of(Results.TIMEOUT, Results.UNAVAILABLE, "error");

    private static final Child[] NO_CHILDREN = {};

    /** {@code analogyKey} is equal for analogous states. */
    private record Guess(State state, long analogyKey) {}

    private final ResultTable results;
    private final int[] failures;
    private final Long2LongMap analogyKeysByState = new Long2LongOpenHashMap();
    private final Long2ObjectMap<State> examplesByAnalogyKey = new Long2ObjectOpenHashMap<>();
    private final Map<Long, Guess> guessesByState = new ConcurrentHashMap<>();
    private boolean hasBranch;

    SuccessorGuesser(LineageGraph graph) {
        results = graph.getResults();
        failures = FAILURE_NAMES.stream()
                .mapToInt(results::getId)
                .filter(id -> id >= 0)
                .toArray();
        for (Rule rule : graph.getRules()) {
            if (rule.initialState != null && !rule.isOpaque()) {
                indexState(
                        rule.initialState,
                        Keys.combine(Keys.hashText(rule.getService()), Keys.hashText(rule.pathPrefix)));
            }
        }
    }

    private void indexState(State state, long analogyKey) {
        analogyKeysByState.put(state.key, analogyKey);
        examplesByAnalogyKey.putIfAbsent(analogyKey, state);
        hasBranch |=
                state.getSuccessors().size() > 1 && state.children.length > 0 && state.children[0] instanceof Child.Rpc;
        for (Long2ObjectMap.Entry<State> successor : state.getSuccessors().long2ObjectEntrySet()) {
            indexState(successor.getValue(), Keys.combine(analogyKey, successor.getLongKey()));
        }
    }

    /**
     * Returns a state that probably follows {@code state} under the unobserved {@code guard}, or null.
     *
     * @param steps ends with the runs of the children of {@code state}
     */
    @Nullable
    State guessSuccessor(State state, long guard, List<Derivation.Step> steps) {
        if (state.isTimed() || state.children.length == 0) {
            return state.getFirstSuccessor();
        }
        long key = Keys.getStateKey(state.key, guard);
        Guess guess = guessesByState.get(key);
        if (guess == null) {
            int[] childResults = steps.subList(steps.size() - state.children.length, steps.size()).stream()
                    .mapToInt(step -> step.run().result)
                    .toArray();
            guess = guessesByState.computeIfAbsent(key, absent -> createGuess(state, key, childResults));
        }
        return guess.state();
    }

    private Guess createGuess(State state, long key, int[] childResults) {
        Guess source = analogyKeysByState.containsKey(state.key) ? null : findGuess(state);
        long sourceKey = source == null ? analogyKeysByState.get(state.key) : source.analogyKey();
        for (boolean keepsSuccesses : new boolean[] {true, false}) {
            for (int index = -1; index < failures.length; index++) {
                int failure = index < 0 ? -1 : failures[index];
                long guard = computeGuard(
                        state,
                        childResults,
                        result -> isFailure(result)
                                ? (failure < 0 ? result : failure)
                                : (keepsSuccesses || result <= ResultTable.CRASHED ? result : ResultTable.OK));
                long analogyKey = Keys.combine(sourceKey, guard);
                State example = examplesByAnalogyKey.get(analogyKey);
                if (example != null) {
                    return new Guess(copyState(example, state.rule, key), analogyKey);
                }
            }
        }
        int failure =
                Arrays.stream(childResults).filter(this::isFailure).findFirst().orElse(-1);
        State usual = examplesByAnalogyKey.getOrDefault(sourceKey, state).getFirstSuccessor();
        if (usual == null || (failure >= 0 && hasBranch)) {
            int result = failure < 0 ? ResultTable.OK : failure;
            return new Guess(
                    new State(key, state.rule, new Action.End(results.getName(result), 0), NO_CHILDREN, result), key);
        }
        return new Guess(copyState(usual, state.rule, key), analogyKeysByState.get(usual.key));
    }

    private @Nullable Guess findGuess(State state) {
        return guessesByState.get(state.key);
    }

    private long computeGuard(State state, int[] childResults, IntUnaryOperator substitution) {
        long guard = 0;
        for (int index = 0; index < childResults.length; index++) {
            guard += results.getGuardTerm(state.children[index], substitution.applyAsInt(childResults[index]));
        }
        return guard;
    }

    private boolean isFailure(int result) {
        return Arrays.stream(failures).anyMatch(failure -> failure == result);
    }

    /** Returns the action of {@code example} as a state of {@code rule}. Children that the rule has never started are skipped. */
    private static State copyState(State example, Rule rule, long key) {
        State state = example;
        while (true) {
            Child[] children = Arrays.stream(state.children)
                    .map(child -> findChild(rule, child.spec.name()))
                    .filter(Objects::nonNull)
                    .toArray(Child[]::new);
            State next = state.getFirstSuccessor();
            if (children.length == state.children.length || next == null) {
                return new State(key, rule, state.action, children, state.result);
            }
            state = next;
        }
    }

    private static @Nullable Child findChild(Rule rule, String name) {
        return rule.children.stream()
                .filter(child -> child.spec.name().equals(name))
                .findFirst()
                .orElse(null);
    }
}
