package org.ldfi.solver;

/**
 * The state of a proof that takes many solver jobs.
 *
 * @param decidedShare the share of the fault sets that is decided, from 0 to 1
 * @param finishedJobCount the jobs that have an answer
 * @param remainingJobCount the jobs that are known and have none. Each may divide into further jobs.
 * @param service the service that the oldest open job is about, or empty
 * @param counter the counter that the same job is about, or empty
 */
public record ProofProgress(
        double decidedShare, int finishedJobCount, int remainingJobCount, String service, String counter) {}
