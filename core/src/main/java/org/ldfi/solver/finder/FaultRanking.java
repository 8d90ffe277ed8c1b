package org.ldfi.solver.finder;

import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.ldfi.lineage.FailurePath;
import org.ldfi.model.TraceNode;

/** Orders the faults of a failing run by how close they came to the origin of the failure. */
final class FaultRanking {
    /**
     * How close one attempt is to the origin.
     *
     * @param sharedDepth the depth of the innermost attempt that encloses both
     * @param distance how far below that attempt it is
     * @param faultCount how many faults share the blame for its result
     */
    private record Proximity(int sharedDepth, int distance, boolean isUnrecovered, int faultCount, long durationMs) {}

    private static final Comparator<Proximity> CLOSEST_FIRST = Comparator.comparingInt(
                    (Proximity proximity) -> -proximity.sharedDepth())
            .thenComparingInt(Proximity::distance)
            .thenComparing(proximity -> !proximity.isUnrecovered())
            .thenComparingInt(Proximity::faultCount)
            .thenComparingLong(proximity -> -proximity.durationMs());

    private final List<AttemptNode> attempts;
    private final Set<TraceNode> failurePath = Collections.newSetFromMap(new IdentityHashMap<>());
    private final AttemptNode origin;

    FaultRanking(List<AttemptNode> attempts) {
        this.attempts = attempts;
        failurePath.addAll(FailurePath.traceFailure(attempts.get(0).span).nodes());
        origin = attempts.stream()
                .filter(attempt -> failurePath.contains(attempt.span))
                .max(Comparator.comparingInt(attempt -> attempt.depth))
                .orElseThrow();
    }

    /** Returns the innermost attempt through which the failure passed, or the root. */
    AttemptNode getOrigin() {
        return origin;
    }

    /** Returns the indexes of the faults that acted on any attempt, the likeliest cause first. */
    List<Integer> rankFaults() {
        Map<Integer, Proximity> proximities = new TreeMap<>();
        for (AttemptNode attempt : attempts.subList(1, attempts.size())) {
            if (!attempt.causingFaults.isEmpty()) {
                Proximity proximity = measureProximity(attempt);
                attempt.causingFaults.stream()
                        .forEach(index -> proximities.merge(index, proximity, BinaryOperator.minBy(CLOSEST_FIRST)));
            }
        }
        return proximities.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(CLOSEST_FIRST))
                .map(Map.Entry::getKey)
                .toList();
    }

    private Proximity measureProximity(AttemptNode attempt) {
        AttemptNode shared = attempt;
        while (shared.parent != null && !failurePath.contains(shared.span)) {
            shared = shared.parent;
        }
        int sharedDepth = shared.depth;
        // A result that an attempt only passes on points no closer to a fault than the results of its own calls do.
        int distance = attempt.directFaults.isEmpty() && attempt.equals(shared) ? 2 : attempt.depth - sharedDepth;
        // The handlers of one service share budgets and breakers, wherever in the trace they run.
        String caller = Objects.requireNonNull(attempt.parent).getService();
        if (sharedDepth < origin.depth - 1
                && caller.equals(Objects.requireNonNull(origin.parent).getService())) {
            sharedDepth = origin.depth - 1;
            distance = 2;
        }
        return new Proximity(
                sharedDepth,
                distance,
                attempt.isUnrecovered(),
                attempt.causingFaults.cardinality(),
                attempt.span.getEndMs() - attempt.span.getStartMs());
    }
}
