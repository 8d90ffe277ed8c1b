package org.ldfi.mesh;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The body of a step. */
public sealed interface Action {
    /**
     * Calls an endpoint.
     *
     * @param attempts the total number of attempts, not the number of retries
     * @param replica the first attempt's replica index, or null to hash the seed and the call path
     * @param hedgeDelayMs the interval between overlapping attempts, or null if each retry follows a failure
     */
    record Call(
            String service,
            String endpoint,
            int attempts,
            int timeoutMs,
            int backoffMs,
            Set<Result> retryOn,
            boolean failover,
            @Nullable Integer replica,
            @Nullable CounterLimit retryBudget,
            @Nullable CounterLimit circuitBreaker,
            @Nullable Integer hedgeDelayMs,
            BackoffGrowth backoffGrowth,
            @Nullable Bulkhead bulkhead)
            implements Action {
        public static final int DEFAULT_TIMEOUT_MS = 1000;

        public Call {
            retryOn = Result.copySet(retryOn);
        }

        /** Creates a call with a constant backoff and no bulkhead. */
        public Call(
                String service,
                String endpoint,
                int attempts,
                int timeoutMs,
                int backoffMs,
                Set<Result> retryOn,
                boolean failover,
                @Nullable Integer replica,
                @Nullable CounterLimit retryBudget,
                @Nullable CounterLimit circuitBreaker,
                @Nullable Integer hedgeDelayMs) {
            this(
                    service,
                    endpoint,
                    attempts,
                    timeoutMs,
                    backoffMs,
                    retryOn,
                    failover,
                    replica,
                    retryBudget,
                    circuitBreaker,
                    hedgeDelayMs,
                    BackoffGrowth.NONE,
                    null);
        }

        /** Returns the delay before the retry with {@code retryIndex}, which is 0 for the second attempt. */
        public int computeBackoffMs(int retryIndex) {
            return backoffGrowth
                    .multiplier()
                    .pow(retryIndex)
                    .multiply(BigDecimal.valueOf(backoffMs))
                    .min(BigDecimal.valueOf(backoffGrowth.maxMs()))
                    .intValue();
        }

        /** Returns {@code SERVICE.ENDPOINT}. */
        public String getTarget() {
            return service + "." + endpoint;
        }
    }

    /** Starts all branches at once and waits for all or, if {@code isRace}, for {@code minSuccess} successes. */
    record Parallel(List<Step> branches, int minSuccess, List<Rule> rules, boolean isRace) implements Action {
        public Parallel {
            branches = List.copyOf(branches);
            rules = List.copyOf(rules);
        }
    }

    /** Adds 1 to a counter and takes 1 ms. */
    record Increment(String counter) implements Action {}

    /** The value of {@code counter} at which a retry budget is exhausted or a circuit breaker is open. */
    record CounterLimit(String counter, int limit) {}

    /** Each backoff is {@code multiplier} times the previous one, up to {@code maxMs}. */
    record BackoffGrowth(BigDecimal multiplier, int maxMs) {
        public static final BackoffGrowth NONE = new BackoffGrowth(BigDecimal.ONE, MeshLimits.MAX_NUMBER);

        public BackoffGrowth {
            multiplier = new BigDecimal(multiplier.stripTrailingZeros().toPlainString());
        }
    }

    /** Rejects a call while {@code maxConcurrentCalls} calls with a bulkhead of this name are open. */
    record Bulkhead(String name, int maxConcurrentCalls) {}
}
