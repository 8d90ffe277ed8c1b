package org.ldfi.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Selects the replicas for the attempts of one handler or branch. The choice depends only on what the handler has seen, because the
 * search predicts it from that. So a failed stage of branches counts as one attempt, whatever those branches have called.
 */
final class ReplicaRotation {
    private final Map<String, Integer> nextNumbersByService = new HashMap<>();
    /** The services whose last attempt, by this handler itself, has failed. */
    private final Set<String> failedServices = new HashSet<>();

    private int failedStageCount;

    /** Returns the rotation of a branch, which continues this one. */
    ReplicaRotation createCopy() {
        ReplicaRotation copy = new ReplicaRotation();
        copy.nextNumbersByService.putAll(nextNumbersByService);
        copy.failedStageCount = failedStageCount;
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

    /**
     * An unrelated stage must not move a retry back to the replica that has just failed.
     *
     * @param initialServices those that the branches have called before they saw any result
     */
    void recordFailedStage(Set<String> initialServices) {
        failedStageCount++;
        failedServices.removeAll(initialServices);
        nextNumbersByService.replaceAll((service, number) -> failedServices.contains(service) ? number : number + 1);
    }
}
