package org.ldfi.targets.services.history;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Measures how long consecutive runs lack a call before one makes it. If a timer causes the call, that bounds its period. Not thread-safe. */
public final class CallIntervals {
    private final long startNanos;
    private final Map<String, Long> lastNanosByKey = new HashMap<>();
    private long previousEndNanos;
    private long maxIntervalNanos;
    private long minRunIntervalNanos = Long.MAX_VALUE;
    private Set<String> previousKeys = Set.of();

    /** {@code startNanos} precedes the start of the system. */
    public CallIntervals(long startNanos) {
        this.startNanos = startNanos;
        this.previousEndNanos = startNanos;
    }

    /** Adds the run that made the calls with {@code callKeys}, at some time between the end of the previous run and {@code endNanos}. */
    public void addRun(Set<String> callKeys, long endNanos) {
        boolean isFirstRun = previousEndNanos == startNanos;
        for (String key : callKeys) {
            if (!isFirstRun && !previousKeys.contains(key)) {
                maxIntervalNanos = Math.max(maxIntervalNanos, endNanos - lastNanosByKey.getOrDefault(key, startNanos));
            }
            lastNanosByKey.put(key, previousEndNanos);
        }
        minRunIntervalNanos =
                isFirstRun ? minRunIntervalNanos : Math.min(minRunIntervalNanos, endNanos - previousEndNanos);
        previousKeys = callKeys;
        previousEndNanos = endNanos;
    }

    /** Returns the least time between the ends of two consecutive runs. Requires two runs. */
    public Duration getMinRunInterval() {
        return Duration.ofNanos(minRunIntervalNanos);
    }

    public Duration getMaxInterval() {
        return Duration.ofNanos(maxIntervalNanos);
    }
}
