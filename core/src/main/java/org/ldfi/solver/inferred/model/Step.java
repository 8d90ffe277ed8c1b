package org.ldfi.solver.inferred.model;

import java.util.List;

/**
 * An attempt that a handler may make.
 *
 * @param feature the feature that holds its result
 * @param decision whether it starts, after which delay, and with which request
 * @param latencyMs the one-way network latency
 * @param accesses those that may follow it, before the call's next attempt is decided
 */
public record Step(
        String name,
        String callName,
        int feature,
        Decision decision,
        long timeoutMs,
        long latencyMs,
        List<Access> accesses) {
    /** Returns the greatest delay of a stub whose answer is still in time. */
    public long getMaxDelayMs() {
        return Math.max(0, timeoutMs - 2 * latencyMs);
    }

    /** Returns the feature after those of the attempt and its accesses. */
    public int getEndFeature() {
        return feature + 1 + accesses.size();
    }

    Step withInput(String input) {
        return new Step(name, callName, feature, decision.withSubject(input), timeoutMs, latencyMs, accesses);
    }
}
