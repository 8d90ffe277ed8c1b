package org.ldfi.mesh;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The criteria for a passing run.
 *
 * @param results the accepted results of the entry step
 * @param maxLatencyMs the longest duration of a successful entry, or null
 * @param maxAttempts for each service name, the most attempts that one run may send to it
 * @param criticalServices the services whose service-wide faults excuse a failure of the entry, or null for those marked as critical
 */
public record Expectation(
        Set<Result> results,
        List<CounterBound> counters,
        @Nullable Integer maxLatencyMs,
        Map<String, Integer> maxAttempts,
        @Nullable List<String> criticalServices) {
    public static final Expectation DEFAULT = new Expectation(Set.of(Result.OK, Result.DEGRADED), List.of());

    public Expectation {
        results = Result.copySet(results);
        counters = List.copyOf(counters);
        maxAttempts = Collections.unmodifiableMap(new TreeMap<>(maxAttempts));
        criticalServices = criticalServices == null ? null : List.copyOf(new TreeSet<>(criticalServices));
    }

    public Expectation(Set<Result> results, List<CounterBound> counters) {
        this(results, counters, null, Map.of(), null);
    }

    /** Inclusive bounds on a counter's value after all work has ended. */
    public record CounterBound(
            String counter, int min, @Nullable Integer max) {}
}
