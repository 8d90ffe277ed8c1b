package org.ldfi.mesh.service;

import java.util.function.IntUnaryOperator;
import org.ldfi.model.FaultSelector;
import org.ldfi.model.FaultSet;

/**
 * What the network has counted in a run, after all work has ended.
 *
 * @param counterTotals the final value for each counter index
 * @param attemptCounts for each service index, the attempts that were sent to it, whether or not they arrived
 */
public record RunTotals(IntUnaryOperator counterTotals, IntUnaryOperator attemptCounts, FaultSet faults) {
    /** Returns the totals of a version 1 mesh, whose expectation tests only counters. */
    public static RunTotals ofCounters(IntUnaryOperator counterTotals) {
        return new RunTotals(
                counterTotals,
                serviceIndex -> {
                    throw new IllegalStateException("this network does not count attempts");
                },
                FaultSet.EMPTY);
    }

    int getCounterTotal(int counterIndex) {
        return counterTotals.applyAsInt(counterIndex);
    }

    int getAttemptCount(int serviceIndex) {
        return attemptCounts.applyAsInt(serviceIndex);
    }

    boolean hasServiceFault(String serviceName) {
        return faults.faults().stream()
                .anyMatch(fault -> fault.kind().getSelector() == FaultSelector.SERVICE
                        && fault.subject().equals(serviceName));
    }
}
