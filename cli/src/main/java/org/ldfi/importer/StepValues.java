package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads and removes the values of a drafted step. */
final class StepValues {
    static final List<String> BACKOFF_KEYS = List.of("backoff_ms", "backoff_multiplier", "max_backoff_ms");
    /** The keys that only a step with several attempts has. */
    static final List<String> RETRY_KEYS = Stream.concat(
                    BACKOFF_KEYS.stream(), Stream.of("retry_on", "failover", "hedge_delay_ms", "retry_budget"))
            .toList();

    /** A traced timeout includes the scheduling delay of its caller. */
    private static final double MAX_TIMEOUT_RATIO = 1.25;

    private static final long TIMEOUT_TOLERANCE_MS = 5;

    private StepValues() {}

    static Optional<SourcedValue> findValue(Map<String, Object> step, String key) {
        return step.get(key) instanceof SourcedValue sourced ? Optional.of(sourced) : Optional.empty();
    }

    /** Returns 0 for an absent key. */
    static long getNumber(Map<String, Object> step, String key) {
        return step.get(key) instanceof SourcedValue sourced && sourced.value() instanceof Number number
                ? number.longValue()
                : 0;
    }

    static boolean isObserved(Map<String, Object> step, String key) {
        return findValue(step, key).filter(SourcedValue::isObserved).isPresent();
    }

    static boolean isConfigured(Map<String, Object> step, String key) {
        return findValue(step, key).filter(SourcedValue::isConfigured).isPresent();
    }

    static List<String> listTexts(Map<String, Object> step, String key) {
        return step.get(key) instanceof SourcedValue sourced && sourced.value() instanceof List<?> items
                ? items.stream().map(Object::toString).toList()
                : List.of();
    }

    /** Returns whether two times differ by more than one timeout does in traces. */
    static boolean differsAsTimeout(long firstMs, long secondMs) {
        return Math.max(firstMs, secondMs) > MAX_TIMEOUT_RATIO * Math.min(firstMs, secondMs) + TIMEOUT_TOLERANCE_MS;
    }
}
