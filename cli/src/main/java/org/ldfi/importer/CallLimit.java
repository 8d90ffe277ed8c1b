package org.ldfi.importer;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A limit that all calls from one service to another share. */
enum CallLimit {
    RETRY_BUDGET("retry_budget", "counter", "limit"),
    CIRCUIT_BREAKER("circuit_breaker", "counter", "threshold"),
    BULKHEAD("bulkhead", "name", "max_concurrent_calls");

    final String stepKey;
    private final String nameKey;
    final String countKey;

    CallLimit(String stepKey, String nameKey, String countKey) {
        this.stepKey = stepKey;
        this.nameKey = nameKey;
        this.countKey = countKey;
    }

    /** Returns the value of {@link #stepKey} in a mesh file. */
    Map<String, Object> createMapping(String caller, String service, int count) {
        return new TreeMap<>(Map.of(nameKey, caller + "_" + service + "_" + stepKey, countKey, count));
    }

    /** Returns the count in the value of {@link #stepKey} of a drafted step. */
    Optional<Integer> findCount(Map<String, Object> step) {
        return step.get(stepKey) instanceof SourcedValue sourced && sourced.value() instanceof Map<?, ?> mapping
                ? Optional.ofNullable((Integer) mapping.get(countKey))
                : Optional.empty();
    }

    /** Describes how a budget of concurrent retries differs from that of a mesh. */
    static String describeConcurrentBudget(ConfigNode origin) {
        return origin.formatLocation()
                + ": the limit on concurrent retries became a 'retry_budget', which counts all retries of one request";
    }
}
