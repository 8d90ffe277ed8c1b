package org.ldfi.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the replicas for the attempts of one handler or branch. The choice depends only on what the handler has seen, because the
 * search predicts it from that. So of a branch's attempts only the initial ones count, which it makes before it sees any result. A failed stage
 * counts as one attempt on each other service, whatever its branches have called.
 */
final class ReplicaRotation {
    private final Map<String, Integer> nextNumbersByService = new HashMap<>();
    /** The services whose last counted attempt has failed, or was in a branch that has. */
    private final Set<String> failedServices = new HashSet<>();

    private int failedStageCount;

    record InitialAttempt(String service, long startMs) {}

    record Branch(List<InitialAttempt> attempts, boolean hasFailed) {}

    /** Returns the rotation of a branch, which continues this one after the {@code earlierServices} of its stage. */
    ReplicaRotation createCopy(List<String> earlierServices) {
        ReplicaRotation copy = new ReplicaRotation();
        copy.nextNumbersByService.putAll(nextNumbersByService);
        copy.failedStageCount = failedStageCount;
        earlierServices.forEach(service -> copy.recordAttempt(service, false));
        return copy;
    }

    /** The replica's index is this number modulo the count of replicas. */
    int getNextNumber(String service) {
        return nextNumbersByService.getOrDefault(service, failedStageCount);
    }

    void recordAttempt(String service, boolean hasFailed) {
        nextNumbersByService.put(service, getNextNumber(service) + 1);
        if (hasFailed) {
            failedServices.add(service);
        } else {
            failedServices.remove(service);
        }
    }

    /** Neither a later branch nor an unrelated stage may move a retry back to the replica that has just failed. */
    void recordStage(List<Branch> branches) {
        Map<String, Boolean> failuresByService = new HashMap<>();
        for (Branch branch : branches) {
            for (InitialAttempt attempt : branch.attempts()) {
                String service = attempt.service();
                if (!failuresByService.getOrDefault(service, false)) {
                    recordAttempt(service, branch.hasFailed());
                    failuresByService.put(service, branch.hasFailed());
                }
            }
        }
        if (branches.stream().anyMatch(Branch::hasFailed)) {
            failedStageCount++;
            nextNumbersByService.replaceAll((service, number) ->
                    failedServices.contains(service) || failuresByService.containsKey(service) ? number : number + 1);
        }
    }
}
