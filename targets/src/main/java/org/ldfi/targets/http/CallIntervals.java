package org.ldfi.targets.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Measures how long consecutive runs lack a call before one makes it. If a timer causes the call, that bounds its period. Not thread-safe. */
final class CallIntervals {
    private final long startNanos;
    private final Map<String, Long> lastNanosByKey = new HashMap<>();
    private long previousEndNanos;
    private long maxIntervalNanos;
    private Set<String> previousKeys = Set.of();

    /** {@code startNanos} precedes the start of the system. */
    CallIntervals(long startNanos) {
        this.startNanos = startNanos;
        this.previousEndNanos = startNanos;
    }

    /** Adds the run that made the calls with {@code callKeys}, at some time between the end of the previous run and {@code endNanos}. */
    void addRun(Set<String> callKeys, long endNanos) {
        boolean isFirstRun = previousEndNanos == startNanos;
        for (String key : callKeys) {
            if (!isFirstRun && !previousKeys.contains(key)) {
                maxIntervalNanos = Math.max(maxIntervalNanos, endNanos - lastNanosByKey.getOrDefault(key, startNanos));
            }
            lastNanosByKey.put(key, previousEndNanos);
        }
        previousKeys = callKeys;
        previousEndNanos = endNanos;
    }

    Duration getMaxInterval() {
        return Duration.ofNanos(maxIntervalNanos);
    }
}
