package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;

/**
 * Guesses the state that follows a hypothesis, for one revision of a graph. It is thread-safe.
 *
 * <p>A service runs the same code under many inputs, and each input has its own rules. States of the same endpoint, or else service,
 * with the same span names and the same history of results are <em>analogous</em>, and usually have the same action. A guessed state
 * <em>borrows</em> the children that its own rule has never started from the analogous one. Guesses only guide the planning of experiments;
 * no conclusion rests on one.
 */
public final class SuccessorGuesser {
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
    private final Map<Rule, Long> usualDurationsMs = new ConcurrentHashMap<>();

    /** By {@link Rule#index}, the union of the {@link Rule#rpcNameMask}s of the analogous rules. */
    private final long[] rpcNameMasks;

    /** By two indexes into {@link #failures}: how many more attempts are retried after both than after only the second. */
    private final int[][] retryBalances;

    private boolean hasBranch;

    SuccessorGuesser(LineageGraph graph) {
        results = graph.getResults();
        failures = FAILURE_NAMES.stream()
                .mapToInt(results::getId)
                .filter(id -> id >= 0)
                .toArray();
        retryBalances = new int[failures.length][failures.length];
        long[] analogyKeys = graph.getRules().stream()
                .mapToLong(SuccessorGuesser::computeAnalogyKey)
                .toArray();
        Long2LongMap masksByAnalogyKey = new Long2LongOpenHashMap();
        for (Rule rule : graph.getRules()) {
            masksByAnalogyKey.mergeLong(analogyKeys[rule.index], rule.rpcNameMask, (left, right) -> left | right);
            if (rule.initialState != null && !rule.isOpaque()) {
                indexState(rule.initialState, analogyKeys[rule.index]);
            }
        }
        rpcNameMasks = Arrays.stream(analogyKeys).map(masksByAnalogyKey::get).toArray();
    }

    private static long computeAnalogyKey(Rule rule) {
        return rule.endpointKey != 0
                ? rule.endpointKey
                : Keys.combine(Keys.hashText(rule.getService()), Keys.hashText(rule.pathPrefix));
    }

    /** Returns the {@link Rule#rpcNameMask} of {@code rule} with the attempts that it may borrow. */
    long getRpcNameMask(Rule rule) {
        return rpcNameMasks[rule.index];
    }

    /** Returns an analogous rule that has run, or null. */
    @Nullable
    Rule findExample(Rule rule) {
        State example = examplesByAnalogyKey.get(computeAnalogyKey(rule));
        return example == null ? null : example.rule;
    }

    /** Returns the child of the branch {@code guard} in a race that is analogous to {@code race}, or null. */
    @Nullable
    Child findBranch(State race, long guard) {
        State example = examplesByAnalogyKey.get(Keys.combine(analogyKeysByState.get(race.key), guard));
        return example == null ? null : example.children[0];
    }

    /** Returns whether a run has shown what follows a timeout of the only child of a state that is analogous to {@code state}. */
    public boolean hasObservedTimeout(State state) {
        Guess guess = analogyKeysByState.containsKey(state.key) ? null : findGuess(state);
        long sourceKey = guess == null ? analogyKeysByState.get(state.key) : guess.analogyKey();
        return examplesByAnalogyKey.containsKey(
                Keys.combine(sourceKey, results.getGuardTerm(state.children[0], ResultTable.TIMEOUT)));
    }

    /** Estimates the duration of {@code child} from the first alternative of each state. */
    long estimateDurationMs(Child child) {
        if (child instanceof Child.Rpc rpc) {
            return Math.min(rpc.kind.timeoutMs(), 2L * rpc.kind.latencyMs() + estimateDurationMs(rpc.handler));
        } else if (child instanceof Child.Deadline deadline) {
            return Math.min(deadline.timeoutMs, estimateDurationMs(deadline.operand));
        }
        return child instanceof Child.Internal internal ? estimateDurationMs(internal.rule) : 0;
    }

    private long estimateDurationMs(Rule rule) {
        Long knownMs = usualDurationsMs.get(rule);
        if (knownMs != null) {
            return knownMs;
        }
        long durationMs = 0;
        for (State state = rule.initialState; state != null; state = state.getFirstSuccessor()) {
            long stageMs = state.action instanceof Action.End end ? end.tailMs() : 0;
            for (Child child : state.children) {
                stageMs = Math.max(stageMs, child.spec.offsetMs() + estimateDurationMs(child));
            }
            durationMs += stageMs;
        }
        usualDurationsMs.put(rule, durationMs);
        return durationMs;
    }

    private void indexState(State state, long analogyKey) {
        analogyKeysByState.put(state.key, analogyKey);
        if (examplesByAnalogyKey.putIfAbsent(analogyKey, state) == null && isAttempt(state)) {
            countRetries(state);
        }
        hasBranch |=
                state.getSuccessors().size() > 1 && state.children.length > 0 && state.children[0] instanceof Child.Rpc;
        for (Long2ObjectMap.Entry<State> successor : state.getSuccessors().long2ObjectEntrySet()) {
            indexState(successor.getValue(), Keys.combine(analogyKey, successor.getLongKey()));
        }
    }

    private static boolean isAttempt(State state) {
        return state.children.length == 1 && state.children[0] instanceof Child.Rpc;
    }

    private void countRetries(State attempt) {
        for (int first = 0; first < failures.length; first++) {
            State firstSuccessor = attempt.getSuccessor(results.getGuardTerm(attempt.children[0], failures[first]));
            for (int second = 0; firstSuccessor != null && second < failures.length; second++) {
                State retry = attempt.getSuccessor(results.getGuardTerm(attempt.children[0], failures[second]));
                if (retry != null && retry.children.length > 0) {
                    retryBalances[first][second] += firstSuccessor.children.length > 0 ? 1 : -1;
                }
            }
        }
    }

    /** Returns whether most attempts that are retried after {@code failures[failureIndex]} are not retried after {@code result}. */
    private boolean isUsuallyFinal(int result, int failureIndex) {
        return IntStream.range(0, failures.length)
                .anyMatch(index -> failures[index] == result && retryBalances[index][failureIndex] < 0);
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
                if (example != null
                        && index >= 0
                        && example.children.length > 0
                        && isAttempt(state)
                        && isUsuallyFinal(childResults[0], index)) {
                    return createEnd(state, key, childResults[0]);
                } else if (example != null) {
                    return new Guess(copyState(example, state.rule, key), analogyKey);
                }
            }
        }
        int failure =
                Arrays.stream(childResults).filter(this::isFailure).findFirst().orElse(-1);
        State usual = examplesByAnalogyKey.getOrDefault(sourceKey, state).getFirstSuccessor();
        // A state whose children have never succeeded follows a failure. Its first successor would start a further
        // retry.
        boolean recovers = failure < 0
                && Arrays.stream(childResults)
                        .noneMatch(result -> result == ResultTable.TRUE || result == ResultTable.FALSE);
        if (usual == null || recovers || (failure >= 0 && hasBranch)) {
            return createEnd(state, key, failure < 0 ? ResultTable.OK : failure);
        }
        return new Guess(copyState(usual, state.rule, key), analogyKeysByState.get(usual.key));
    }

    private Guess createEnd(State state, long key, int result) {
        return new Guess(
                new State(
                        key,
                        state.rule,
                        new Action.End(results.getName(result), 0),
                        NO_CHILDREN,
                        result,
                        state.lineageVersion),
                key);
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

    /** Returns the action of {@code example} as a state of {@code rule}. */
    private static State copyState(State example, Rule rule, long key) {
        Child[] children = Arrays.stream(example.children)
                .map(child -> rule.children.stream()
                        .filter(own -> own.spec.name().equals(child.spec.name()))
                        .findFirst()
                        .orElse(child))
                .toArray(Child[]::new);
        return new State(key, rule, example.action, children, example.result, example.lineageVersion);
    }
}
