package org.ldfi.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Selects the replicas for the attempts of one handler or branch. The choice depends only on what the handler has seen, because the
 * search predicts it from that. So of a branch's attempts only the initial ones count, which it makes before it sees any result. A failed stage
 * counts as one attempt on each other service, whatever its branches have called.
 */
final class ReplicaRotation {
    private final Map<String, Integer> nextNumbersByService = new HashMap<>();
    /** The services whose last attempt, by this handler itself, has failed. */
    private final Set<String> failedServices = new HashSet<>();
    /** For each service whose last counted attempt was in a failed branch, the number of that attempt. */
    private final Map<String, Integer> failedNumbersByService = new HashMap<>();
    /** The initial attempts of earlier branches that do not count yet. */
    private final List<InitialAttempt> pendingAttempts = new ArrayList<>();

    private int failedStageCount;

    record InitialAttempt(String service, int number, long startMs) {}

    record Branch(List<InitialAttempt> attempts, boolean hasFailed) {}

    /** Returns the rotation of a branch, which continues this one after the {@code earlierAttempts} of its stage. */
    ReplicaRotation createCopy(List<InitialAttempt> earlierAttempts) {
        ReplicaRotation copy = new ReplicaRotation();
        copy.nextNumbersByService.putAll(nextNumbersByService);
        copy.failedStageCount = failedStageCount;
        copy.pendingAttempts.addAll(pendingAttempts);
        copy.pendingAttempts.addAll(earlierAttempts);
        return copy;
    }

    /** Counts the attempts of earlier branches that have started by {@code timeMs}. A crash that prevents one of those prevents this branch's too. */
    void countEarlierAttempts(long timeMs) {
        pendingAttempts.stream()
                .filter(attempt -> attempt.startMs() <= timeMs)
                .forEach(attempt -> nextNumbersByService.put(attempt.service(), getNextNumber(attempt.service()) + 1));
        pendingAttempts.removeIf(attempt -> attempt.startMs() <= timeMs);
    }

    /** After a result, the branch's time no longer follows from what it has seen. */
    void discardPendingAttempts() {
        pendingAttempts.clear();
    }

    /** The replica's index is this number modulo the count of replicas. */
    int getNextNumber(String service) {
        return nextNumbersByService.getOrDefault(service, failedStageCount);
    }

    void recordAttempt(String service, int number, boolean hasFailed) {
        nextNumbersByService.put(service, number + 1);
        failedNumbersByService.remove(service);
        if (hasFailed) {
            failedServices.add(service);
        } else {
            failedServices.remove(service);
        }
    }

    /** Neither a later branch nor an unrelated stage may move a retry back to the replica that has just failed. */
    void recordStage(List<Branch> branches, ToIntFunction<String> replicaCounter) {
        Map<String, Integer> lastNumbersByService = new HashMap<>();
        Map<String, Integer> firstFailedNumbersByService = new HashMap<>();
        for (Branch branch : branches) {
            for (InitialAttempt attempt : branch.attempts()) {
                lastNumbersByService.merge(attempt.service(), attempt.number(), Math::max);
                if (branch.hasFailed()) {
                    firstFailedNumbersByService.putIfAbsent(attempt.service(), attempt.number());
                }
            }
        }
        if (branches.stream().anyMatch(Branch::hasFailed)) {
            failedStageCount++;
            nextNumbersByService.replaceAll((service, number) -> {
                Integer failedNumber = failedNumbersByService.get(service);
                boolean returnsToFailure =
                        failedNumber != null && (number + 1 - failedNumber) % replicaCounter.applyAsInt(service) == 0;
                return failedServices.contains(service) ? number : number + (returnsToFailure ? 2 : 1);
            });
        }
        lastNumbersByService.putAll(firstFailedNumbersByService);
        lastNumbersByService.forEach((service, number) -> recordAttempt(service, number, false));
        failedNumbersByService.putAll(firstFailedNumbersByService);
    }
}
