package org.ldfi.solver;

/**
 * The counters of a search.
 *
 * @param completeSize the largest size up to which the answer is complete and confirmed, or -1
 * @param currentSize the size that is being searched
 * @param pendingCandidateCount candidates that are known and not yet settled
 * @param experimentCount distinct experiments that have a result
 * @param roundCount the longest chain of dependent experiments
 * @param findingCount confirmed findings
 * @param failingSetNodeCount the nodes of the reported diagrams, from which an export builds the answer
 */
public record SearchProgress(
        int completeSize,
        int currentSize,
        long pendingCandidateCount,
        long experimentCount,
        int roundCount,
        int requestClassCount,
        int findingCount,
        long failingSetNodeCount,
        int openTaskCount) {}
