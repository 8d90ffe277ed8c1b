package org.ldfi.solver.finder;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Invocation;
import org.ldfi.model.Results;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.proto.FinderObservation;

/** The worker's half of the {@link Finder}, which reduces a trace to proposals. It is thread-safe. */
public final class TraceAnalyzer {
    /** The points of the retries and fallbacks that one subset of the faults caused, and of the attempts below those. */
    private record RecoveryPoints(BitSet faults, Set<Fault> direct, Set<Fault> nested) {}

    /** A crash can end hundreds of calls, and a sample of them keeps a result at a few kilobytes. */
    private static final int MAX_EFFECT_COUNT = 48;

    private final int maxFaults;
    private final List<FaultKind> kinds;
    private final Predicate<Fault> isInScope;
    /** The attempts of the runs without faults. Any other attempt is part of a retry or a fallback. */
    private final Set<Long> faultFreeKeys = ConcurrentHashMap.newKeySet();

    public TraceAnalyzer(SearchOptions options) {
        maxFaults = options.maxFaults();
        kinds = options.filter().kinds();
        isInScope = options.filter().toPredicate();
    }

    public void addFaultFreeKeys(Collection<Long> keys) {
        faultFreeKeys.addAll(keys);
    }

    /** {@code root} may be incomplete, with {@code isComplete} false. */
    public FinderObservation analyzeTrace(Experiment experiment, TraceNode root, boolean isComplete) {
        boolean hasPassed = isComplete && root.getResult().equals(Results.PASS);
        int faultCount = experiment.faults().size();
        FinderObservation.Builder observation = FinderObservation.newBuilder();
        if (hasPassed ? faultCount == maxFaults : faultCount <= maxFaults) {
            // Nearly all runs of the whole-run search end here: such a set is neither extended nor ranked.
            return observation.build();
        }
        List<AttemptNode> attempts = AttemptNode.listAttempts(root, experiment.faults(), kinds, isInScope);
        if (!hasPassed) {
            FaultRanking ranking = new FaultRanking(attempts);
            observation.addAllRankedFaults(ranking.rankFaults());
            observation.setOriginFaultCount(countOriginFaults(ranking.getOrigin(), attempts));
        } else if (faultCount == 0) {
            attempts.stream()
                    .map(attempt -> attempt.key)
                    .filter(key -> !faultFreeKeys.contains(key))
                    .forEach(observation::addNewAttemptKeys);
        } else {
            BitSet firedFaults = new BitSet();
            attempts.forEach(attempt -> firedFaults.or(attempt.directFaults));
            firedFaults.stream().forEach(observation::addRankedFaults);
            Random random = new Random(experiment.faults().hashCode());
            addRecoveries(observation, attempts, random);
            addEffects(observation, attempts, random);
        }
        return observation.build();
    }

    private void addRecoveries(FinderObservation.Builder observation, List<AttemptNode> attempts, Random random) {
        Map<Object, RecoveryPoints> recoveries = new LinkedHashMap<>();
        Map<AttemptNode, BitSet> faultsByAttempt = findRecoveries(attempts);
        for (AttemptNode attempt : attempts) {
            BitSet faults = faultsByAttempt.get(attempt);
            if (faults != null && faults.cardinality() < maxFaults && attempt.directFaults.isEmpty()) {
                boolean isDirect = !faults.equals(faultsByAttempt.get(attempt.parent));
                RecoveryPoints points = recoveries.computeIfAbsent(
                        faults.isEmpty() && isDirect ? attempt.callName : faults,
                        unused -> new RecoveryPoints(faults, new LinkedHashSet<>(), new LinkedHashSet<>()));
                (isDirect ? points.direct() : points.nested()).addAll(attempt.points);
            }
        }
        recoveries.values().forEach(points -> {
            FinderObservation.Recovery.Builder recovery = observation.addRecoveriesBuilder();
            points.faults().stream().forEach(recovery::addFaults);
            Set<FaultKind> sampledKinds = EnumSet.noneOf(FaultKind.class);
            shuffleElements(points.direct(), random).stream()
                    .filter(point -> sampledKinds.add(point.kind()))
                    .forEach(point -> recovery.addPoints(point.getId()));
            shuffleElements(points.nested(), random).stream()
                    .findFirst()
                    .ifPresent(point -> recovery.setNestedPoint(point.getId()));
        });
    }

    /** Returns the attempts that only faults cause, with those faults if the trace shows them. */
    private Map<AttemptNode, BitSet> findRecoveries(List<AttemptNode> attempts) {
        Map<AttemptNode, BitSet> faultsByAttempt = new HashMap<>();
        for (AttemptNode attempt : attempts.subList(1, attempts.size())) {
            boolean isNew = !faultFreeKeys.contains(attempt.key);
            BitSet enclosingFaults = faultsByAttempt.get(attempt.parent);
            if (isNew || enclosingFaults != null) {
                BitSet faults = isNew ? findTrigger(attempt, faultsByAttempt) : new BitSet(0);
                faults.or(Objects.requireNonNullElse(enclosingFaults, faults));
                faultsByAttempt.put(attempt, faults);
            }
        }
        return faultsByAttempt;
    }

    private int countOriginFaults(AttemptNode origin, List<AttemptNode> attempts) {
        if (origin.directFaults.isEmpty()) {
            return 0;
        }
        Map<AttemptNode, BitSet> faultsByAttempt = findRecoveries(attempts);
        BitSet faults = new BitSet();
        for (AttemptNode attempt : Objects.requireNonNull(origin.parent).children) {
            if (attempt.callName.equals(origin.callName)) {
                faults.or(attempt.directFaults);
                faults.or(faultsByAttempt.getOrDefault(attempt, faults));
            }
        }
        return faults.cardinality();
    }

    /**
     * Returns the faults that made the caller start {@code attempt}: those of the previous attempt of its call, or else of the
     * abnormal attempt that ended last before it, with the faults that led to that attempt in turn.
     */
    private static BitSet findTrigger(AttemptNode attempt, Map<AttemptNode, BitSet> faultsByAttempt) {
        AttemptNode trigger = null;
        for (AttemptNode other : Objects.requireNonNull(attempt.parent).children) {
            boolean isRetried = other.callName.equals(attempt.callName);
            long readyMs = isRetried ? other.span.getStartMs() : other.span.getEndMs();
            if (!other.equals(attempt) && !other.causingFaults.isEmpty() && readyMs <= attempt.span.getStartMs()) {
                boolean isLater = trigger == null
                        || (!trigger.callName.equals(attempt.callName)
                                && other.span.getEndMs() >= trigger.span.getEndMs());
                trigger = isRetried || isLater ? other : trigger;
            }
        }
        BitSet faults = new BitSet(0);
        if (trigger != null) {
            faults.or(trigger.causingFaults);
            faults.or(faultsByAttempt.getOrDefault(trigger, faults));
        }
        return faults;
    }

    private void addEffects(FinderObservation.Builder observation, List<AttemptNode> attempts, Random random) {
        List<FinderObservation.Effect> effects = new ArrayList<>();
        Set<List<Object>> listedEffects = new HashSet<>();
        for (AttemptNode caller : attempts) {
            Map<String, List<AttemptNode>> attemptsByCall = new LinkedHashMap<>();
            caller.children.stream()
                    .filter(AttemptNode::isUnrecovered)
                    .forEach(attempt -> attemptsByCall
                            .computeIfAbsent(attempt.callName, unused -> new ArrayList<>())
                            .add(attempt));
            for (List<AttemptNode> call : attemptsByCall.values()) {
                BitSet faults = new BitSet();
                call.forEach(attempt -> faults.or(attempt.causingFaults));
                AttemptNode last = call.get(call.size() - 1);
                if (!faults.isEmpty()
                        && faults.cardinality() < maxFaults
                        && listedEffects.add(List.of(faults, caller.getService(), last.callName))) {
                    effects.add(FinderObservation.Effect.newBuilder()
                            .addAllFaults(faults.stream().boxed().toList())
                            .setCallPath(Invocation.getCallPath(last.path))
                            .setResult(last.span.getResult())
                            .build());
                }
            }
        }
        shuffleElements(effects, random).stream().limit(MAX_EFFECT_COUNT).forEach(observation::addEffects);
    }

    private static <T> List<T> shuffleElements(Collection<T> elements, Random random) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
