package org.ldfi.importer;

import static org.ldfi.importer.ConfigFiles.createValue;
import static org.ldfi.importer.ConfigFiles.formatLocation;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.report.text.Formats;

/** The timeouts, retries and limits that one tool applies to a call. The readers of configuration fill it. */
final class CallPolicy {
    static final long NO_TIMEOUT_MS = Long.MAX_VALUE;

    private static final List<String> BACKOFF_KEYS = List.of("backoff_ms", "backoff_multiplier", "max_backoff_ms");

    /** Finds the policy of a call. */
    interface Source {
        Optional<CallPolicy> findPolicy(String caller, EndpointId callee);
    }

    final YamlNode origin;
    /** Whether the caller records a span for each attempt. A proxy's retries are within one span. */
    boolean hasTracedAttempts;

    int attemptCount = 1;
    List<String> retriedResults = List.of();
    /** Null if the tool does not select the replica. */
    @Nullable
    Boolean hasFailover;

    long backoffMs;
    BigDecimal backoffMultiplier = BigDecimal.ONE;
    long maxBackoffMs = MeshLimits.MAX_NUMBER;

    @Nullable
    Long hedgeDelayMs;

    long attemptTimeoutMs = NO_TIMEOUT_MS;
    long totalTimeoutMs = NO_TIMEOUT_MS;

    private final Map<String, SourcedValue> limitsByKey = new TreeMap<>();

    CallPolicy(YamlNode origin) {
        this.origin = origin;
    }

    /** Returns the one of {@code policies} with the fewest attempts, reduced to the retries and the failover that all of them have. */
    static Optional<CallPolicy> mergeRoutes(List<CallPolicy> policies, String service, Collection<String> omissions) {
        long distinctCount = policies.stream()
                .map(policy -> Arrays.asList(
                        policy.attemptCount,
                        policy.retriedResults,
                        policy.hasFailover,
                        policy.attemptTimeoutMs,
                        policy.totalTimeoutMs))
                .distinct()
                .count();
        Optional<CallPolicy> selected =
                policies.stream().reduce((first, second) -> first.attemptCount < second.attemptCount ? first : second);
        if (distinctCount > 1) {
            CallPolicy merged = selected.orElseThrow();
            for (CallPolicy policy : policies) {
                merged.retriedResults = merged.retriedResults.stream()
                        .filter(policy.retriedResults::contains)
                        .toList();
                if (!Objects.equals(merged.hasFailover, policy.hasFailover)) {
                    merged.hasFailover = false;
                }
            }
            omissions.add("the routes of " + service
                    + " differ; its calls get the retries that all of them have, and the timeouts of "
                    + formatLocation(merged.origin));
        }
        return selected;
    }

    /** All calls from {@code caller} to {@code service} share each limit, which gets its name from them. */
    void addLimit(CallLimit limit, String caller, String service, int count, YamlNode limitOrigin) {
        limitsByKey.put(limit.stepKey, createValue(limit.createMapping(caller, service, count), limitOrigin));
    }

    String describeRetries() {
        long timeoutMs = Math.min(attemptTimeoutMs, totalTimeoutMs);
        return Formats.formatCount(attemptCount, "attempt") + " with "
                + (timeoutMs == NO_TIMEOUT_MS ? "no timeout" : "a timeout of " + timeoutMs + " ms");
    }

    /** Sets the keys of {@code step}, which has a {@code call}. */
    void applyPolicy(Map<String, Object> step, Collection<String> omissions) {
        long callerTimeoutMs = getNumber(step, "timeout_ms");
        boolean hasOwnRetries = step.containsKey("retry_on");
        long timeoutMs = Math.min(attemptTimeoutMs, totalTimeoutMs);
        if (timeoutMs <= callerTimeoutMs) {
            step.put("timeout_ms", createValue(timeoutMs, origin));
        }
        if (attemptCount > 1 && canReplaceRetries(step, omissions)) {
            applyRetries(step);
            // A caller's timeout that the policy does not explain covers all attempts within its span.
            long deadlineMs =
                    Math.min(totalTimeoutMs, hasOwnRetries || hasTracedAttempts ? NO_TIMEOUT_MS : callerTimeoutMs);
            if (deadlineMs < StepDrafter.UNKNOWN_TIMEOUT_MS) {
                step.putIfAbsent(
                        "deadline_ms",
                        deadlineMs == totalTimeoutMs
                                ? createValue(deadlineMs, origin)
                                : SourcedValue.ofObserved(deadlineMs));
            }
        }
        limitsByKey.forEach((key, limit) -> {
            if (step.putIfAbsent(key, limit) != null) {
                omissions.add("a call of " + step.get("call") + " has a second '" + key + "', " + limit.source());
            }
        });
        if (getNumber(step, "attempts") == 1) {
            step.remove(CallLimit.RETRY_BUDGET.stepKey);
        }
        for (CallLimit limit : List.of(CallLimit.RETRY_BUDGET, CallLimit.CIRCUIT_BREAKER)) {
            if (step.containsKey("hedge_delay_ms") && step.remove(limit.stepKey) != null) {
                omissions.add("the hedged call of " + step.get("call") + " cannot have its '" + limit.stepKey + "'");
            }
        }
    }

    private boolean canReplaceRetries(Map<String, Object> step, Collection<String> omissions) {
        long currentCount = getNumber(step, "attempts");
        if (hasTracedAttempts) {
            boolean hasGivenUp = step.get("attempts") instanceof SourcedValue attempts && attempts.isObserved();
            if (currentCount > attemptCount || (hasGivenUp && currentCount < attemptCount)) {
                omissions.add(formatLocation(origin) + " gives " + step.get("call") + " " + attemptCount
                        + " attempts, but the traces show " + currentCount + ", which the mesh has");
                return false;
            }
        } else if (currentCount > 1) {
            omissions.add("a caller of " + step.get("call") + " retries it, and so does " + formatLocation(origin)
                    + "; the mesh has only the larger number of attempts");
        }
        return attemptCount >= currentCount;
    }

    private void applyRetries(Map<String, Object> step) {
        step.put("attempts", createValue(attemptCount, origin));
        // Exception classes identify a result less precisely than the traces do.
        Set<String> results = new TreeSet<>(retriedResults);
        if (hasTracedAttempts
                && step.get("retry_on") instanceof SourcedValue sourced
                && sourced.value() instanceof List<?> observedResults) {
            observedResults.forEach(result -> results.add(result.toString()));
        }
        step.put("retry_on", createValue(List.copyOf(results), origin));
        if (hasFailover == null) {
            step.putIfAbsent("failover", SourcedValue.ofAssumed(false));
        } else {
            step.put("failover", createValue(hasFailover, origin));
        }
        step.keySet().removeAll(BACKOFF_KEYS);
        step.remove("hedge_delay_ms");
        if (hedgeDelayMs != null) {
            step.put("hedge_delay_ms", createValue(hedgeDelayMs, origin));
            return;
        }
        step.put("backoff_ms", createValue(backoffMs, origin));
        if (backoffMs > 0 && backoffMultiplier.compareTo(BigDecimal.ONE) > 0) {
            step.put("backoff_multiplier", createValue(backoffMultiplier.toPlainString(), origin));
            step.put("max_backoff_ms", createValue(Math.min(MeshLimits.MAX_NUMBER, maxBackoffMs), origin));
        }
    }

    static long getNumber(Map<String, Object> step, String key) {
        return step.get(key) instanceof SourcedValue sourced && sourced.value() instanceof Number number
                ? number.longValue()
                : 0;
    }
}
