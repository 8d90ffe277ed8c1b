package org.ldfi.importer;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The semantics and defaults of Envoy's retries, which Istio shares. */
final class EnvoyRetries {
    /** The default of both {@code max_retries} and a budget's {@code min_retry_concurrency}. */
    static final int DEFAULT_CONCURRENT_RETRY_COUNT = 3;

    private static final long DEFAULT_BACKOFF_MS = 25;
    private static final int MAX_BACKOFF_FACTOR = 10;

    private EnvoyRetries() {}

    /** Envoy waits a random time up to the backoff that this sets. */
    static void setBackoff(CallPolicy policy, Optional<Long> baseIntervalMs) {
        policy.backoffMs = baseIntervalMs.orElse(DEFAULT_BACKOFF_MS);
        policy.backoffMultiplier = BigDecimal.valueOf(2);
        policy.maxBackoffMs = MAX_BACKOFF_FACTOR * policy.backoffMs;
    }

    /** {@code conditions} are separated by commas, and include the retried HTTP statuses. A gRPC failure has the HTTP status 200. */
    static List<String> listRetriedResults(String conditions, TracedCall call) {
        Set<String> names = Stream.of(conditions.split(",")).map(String::strip).collect(Collectors.toSet());
        List<String> results = new ArrayList<>();
        if (call.listErrorStatuses()
                .allMatch(
                        status -> names.contains(status.toLowerCase(Locale.ROOT).replace('_', '-'))
                                || (names.contains("5xx") && status.startsWith("5"))
                                || (names.contains("gateway-error") && status.matches("50[234]")))) {
            results.add("error");
        }
        if (Stream.of("5xx", "gateway-error", "reset").anyMatch(names::contains)) {
            results.addAll(List.of("timeout", "unavailable"));
        } else if (names.contains("connect-failure") || names.contains("reset-before-request")) {
            results.add("unavailable");
        }
        return results;
    }

    /** Adds an omission if {@code policy} has retries that no failure of a mesh causes. */
    static void reportUnusedRetries(CallPolicy policy, Collection<String> omissions) {
        if (policy.attemptCount > 1 && policy.retriedResults.isEmpty()) {
            omissions.add(
                    policy.origin.formatLocation()
                            + ": its conditions retry no failure of a mesh, where 'error' stands for the status 500 or INTERNAL and each traced one");
        }
    }
}
