package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.guarded.family.LaneRun.Outcome;
import org.ldfi.solver.guarded.family.Program.Node;

/**
 * Hashes path faults by their effect. An attempt that tests no counter and reaches no hypothesis affects the rest of the run only through its
 * results, durations and additions. So two sets of path faults with one hash pass alike, beside the same shared faults. One thread uses an instance.
 */
final class LaneEffects {
    private static final int MAX_EFFECT_COUNT = 1 << 15;

    /** @param isSelfContained whether the faults are in attempts that test no counter and reach no hypothesis */
    private record Effect(long hash, boolean isSelfContained) {}

    private final LaneEvaluator evaluator;

    /** By the id of a handler, its attempts by their names. */
    private final Int2ObjectMap<Int2ObjectMap<List<Node>>> attemptsByHandler = new Int2ObjectOpenHashMap<>();

    /** Each fault occurs in many sets. A run without a counter test does not depend on the crossings, so neither does an effect. */
    private final LaneCache<Effect> effectsByFault = new LaneCache<>(MAX_EFFECT_COUNT);

    LaneEffects(LaneEvaluator evaluator) {
        this.evaluator = evaluator;
    }

    /** Requires that the evaluator has the shared faults. */
    long hashFaults(FaultTrie pathFaults) {
        return findHandlerEffect(evaluator.program.root, pathFaults).hash;
    }

    private Effect findHandlerEffect(Node handler, FaultTrie faults) {
        long hash = 0;
        boolean isSelfContained = true;
        for (int index = 0; index < faults.names.length; index++) {
            Node attempt = findSoleAttempt(handler, faults.names[index]);
            Effect effect = attempt == null
                    ? new Effect(faults.children[index].hash, false)
                    : findAttemptEffect(attempt, faults.children[index]);
            hash += effect.hash == 0 ? 0 : Keys.combine(faults.names[index], effect.hash);
            isSelfContained &= effect.isSelfContained;
        }
        return new Effect(hash, isSelfContained);
    }

    /** The hash is 0 if {@code faults} change nothing. */
    private Effect findAttemptEffect(Node attempt, FaultTrie faults) {
        if (faults.size > 1) {
            return computeAttemptEffect(attempt, faults);
        }
        long key = Keys.combine(evaluator.hashSharedInputs(attempt), faults.hash);
        Effect effect = effectsByFault.get(key);
        if (effect == null) {
            effect = computeAttemptEffect(attempt, faults);
            effectsByFault.put(key, effect);
        }
        return effect;
    }

    private Effect computeAttemptEffect(Node attempt, FaultTrie faults) {
        Effect inner = findHandlerEffect(attempt.children()[0], faults);
        if (inner.hash == 0 && faults.bits == 0) {
            return inner;
        } else if (inner.isSelfContained) {
            LaneRun run = deriveAttempt(attempt, faults);
            if (isSelfContained(run)) {
                LaneRun plain = deriveAttempt(attempt, FaultTrie.EMPTY);
                long hash = hashRun(run);
                return new Effect(isSelfContained(plain) && hashRun(plain) == hash ? 0 : hash, true);
            }
        }
        return new Effect(Keys.combine(inner.hash, faults.bits), false);
    }

    private LaneRun deriveAttempt(Node attempt, FaultTrie faults) {
        return evaluator.deriveChild(
                attempt, FaultTrie.ofChild(attempt.shape().subject, faults), LaneTimes.ZERO, LaneTimes.ZERO);
    }

    private static boolean isSelfContained(LaneRun run) {
        return run.thresholds.length == 0 && run.hypotheses.isEmpty();
    }

    private static long hashRun(LaneRun run) {
        long hash = 0;
        for (Outcome outcome = run.outcomes; outcome != null; outcome = outcome.next()) {
            hash += Keys.combine(outcome.result(), outcome.lanes().hash);
        }
        hash = Keys.combine(hash, run.duration.getHash());
        for (long word : run.additions.counters()) {
            hash = Keys.combine(hash, word);
        }
        long[] fields = run.additions.fields();
        for (int field = 1; field < fields.length; field += 2) {
            hash = Keys.combine(hash, fields[field] + run.additionsSalt);
        }
        return hash;
    }

    /** Returns null unless {@code handler} has exactly one attempt with {@code name}. */
    private @Nullable Node findSoleAttempt(Node handler, int name) {
        Int2ObjectMap<List<Node>> attempts = attemptsByHandler.get(handler.id());
        if (attempts == null) {
            attempts = new Int2ObjectOpenHashMap<>(2);
            collectAttempts(handler, attempts);
            attemptsByHandler.put(handler.id(), attempts);
        }
        List<Node> named = attempts.getOrDefault(name, List.of());
        return named.size() == 1 ? named.get(0) : null;
    }

    private static void collectAttempts(Node span, Int2ObjectMap<List<Node>> attempts) {
        if (span.shape().kind != Shape.Kind.RPC) {
            Arrays.stream(span.children()).forEach(child -> collectAttempts(child, attempts));
            return;
        }
        List<Node> named = attempts.computeIfAbsent(span.shape().subject, absent -> new ArrayList<>(1));
        if (named.stream().noneMatch(other -> other.id() == span.id())) {
            named.add(span);
        }
    }
}
