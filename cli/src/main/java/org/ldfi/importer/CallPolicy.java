package org.ldfi.importer;

import static org.ldfi.importer.SourcedValue.ofConfigured;
import static org.ldfi.importer.StepValues.getNumber;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.mesh.Result;
import org.ldfi.report.text.Formats;

/** The timeouts, retries and limits that one tool applies to a call. The readers of configuration fill it. A new one changes nothing. */
final class CallPolicy {
    static final long NO_TIMEOUT_MS = Long.MAX_VALUE;

    /** Finds the policies of one tool. */
    interface Source {
        /** Returns each policy that {@code call} may have, or none if the tool does not act on it. */
        List<CallPolicy> listPolicies(TracedCall call);

        /** Lists the settings that no call has used. Call it last. */
        void reportUnusedSettings();
    }

    private record Limit(int count, SourcedValue value) {}

    final ConfigNode origin;
    /** Whether the caller records a span for each attempt. A proxy's retries are within one span. */
    boolean hasTracedAttempts;

    int attemptCount = 1;
    List<String> retriedResults = List.of();
    /** Whether the configuration leaves open which results it retries. */
    boolean hasAssumedResults;
    /** Whether the status 500 is known not to be retried, so that a traced retry of another status does not stand for {@code error}. */
    boolean excludesInternalErrors;
    /** As {@link TracedCall#finalAttemptsByResult}. The failure of the last allowed attempt does not show whether it is retried. */
    Map<String, Integer> finalAttemptsByResult = Map.of();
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

    private final Map<CallLimit, Limit> limits = new EnumMap<>(CallLimit.class);

    CallPolicy(ConfigNode origin) {
        this.origin = origin;
    }

    /** All calls from the caller of {@code call} to its callee's service share each limit, which gets its name from them. */
    void addLimit(CallLimit limit, TracedCall call, int count, ConfigNode limitOrigin) {
        if (!limits.containsKey(limit) || count < limits.get(limit).count()) {
            limits.put(
                    limit,
                    new Limit(
                            count,
                            ofConfigured(
                                    limit.createMapping(
                                            call.caller(), call.callee().service(), count),
                                    limitOrigin)));
        }
        // A mesh tests a breaker only when a call starts. A real one also refuses each retry, which follows a failure.
        if (limit == CallLimit.CIRCUIT_BREAKER) {
            addLimit(CallLimit.RETRY_BUDGET, call, Math.max(0, count - 1), limitOrigin);
        }
    }

    String describeRetries() {
        long timeoutMs = Math.min(attemptTimeoutMs, totalTimeoutMs);
        return Formats.formatCount(attemptCount, "attempt") + " with "
                + (timeoutMs == NO_TIMEOUT_MS ? "no timeout" : "a timeout of " + timeoutMs + " ms");
    }

    /** Describes all values that concern retries, as a step without others has them. */
    String describeSettings() {
        Map<String, Object> step = new TreeMap<>(Map.of(
                "attempts",
                SourcedValue.ofAssumed(1),
                "timeout_ms",
                SourcedValue.ofAssumed(StepDrafter.UNKNOWN_TIMEOUT_MS)));
        applyPolicy(step, new ArrayList<>());
        return MeshText.formatInline(step);
    }

    /** Sets the keys of {@code step}, which has a {@code call} and the values of the tools that a request passes earlier. */
    void applyPolicy(Map<String, Object> step, Collection<String> omissions) {
        long callerTimeoutMs = getNumber(step, "timeout_ms");
        // If each traced attempt ends at this tool's timeout, the spans are those of its attempts.
        boolean explainsTimeout = getNumber(step, "attempts") > 1
                && StepValues.isObserved(step, "timeout_ms")
                && !StepValues.differsAsTimeout(callerTimeoutMs, attemptTimeoutMs);
        long timeoutMs = Math.min(attemptTimeoutMs, totalTimeoutMs);
        if (timeoutMs <= callerTimeoutMs) {
            step.put("timeout_ms", ofConfigured(timeoutMs, origin));
        }
        if (attemptCount > 1 && hasTracedAttempts) {
            replaceTracedRetries(step, omissions);
        } else if (attemptCount > 1) {
            addInnerRetries(step, explainsTimeout ? NO_TIMEOUT_MS : callerTimeoutMs, omissions);
        }
        applyLimits(step, omissions);
    }

    private void replaceTracedRetries(Map<String, Object> step, Collection<String> omissions) {
        long tracedCount = getNumber(step, "attempts");
        List<String> finalResults = listFinalResults(step);
        List<String> contradictedResults = retriedResults.stream()
                .filter(result ->
                        finalResults.contains(result) && finalAttemptsByResult.getOrDefault(result, 1) < attemptCount)
                .toList();
        List<String> tracedResults = StepValues.listTexts(step, "retry_on").stream()
                .filter(result -> !(excludesInternalErrors && result.equals(Result.ERROR.getLabel())))
                .toList();
        if (!tracedResults.equals(StepValues.listTexts(step, "retry_on"))) {
            step.put("retry_on", ofConfigured(tracedResults, origin, true));
        }
        // A single attempt contradicts the configuration only if it ended with a failure that is to be retried.
        boolean hasTracedLimit =
                StepValues.isObserved(step, "attempts") && (tracedCount > 1 || !contradictedResults.isEmpty());
        if (tracedCount > attemptCount || (hasTracedLimit && tracedCount < attemptCount)) {
            omissions.add(origin.formatLocation() + " gives " + step.get("call") + " " + attemptCount
                    + " attempts, but the traces show " + tracedCount + ", which the mesh has");
            return;
        }
        // Exception classes identify a result less precisely than the traces do.
        Set<String> results = new TreeSet<>(retriedResults);
        results.addAll(tracedResults);
        if (results.removeAll(contradictedResults)) {
            omissions.add(origin.formatLocation() + " retries " + step.get("call") + " after " + contradictedResults
                    + ", but the traces show no such retry, so the mesh has none");
        }
        setRetries(step, ofConfigured(attemptCount, origin), results);
        setBackoff(step);
        limitDeadline(step, NO_TIMEOUT_MS);
    }

    /** Returns the failures that the traces of {@code step} show, and never with a retry. */
    private static List<String> listFinalResults(Map<String, Object> step) {
        List<String> tracedResults = StepValues.listTexts(step, "retry_on");
        return StepValues.findValue(step, step.containsKey("retry_on") ? "retry_on" : "attempts")
                .filter(SourcedValue::isObserved)
                .stream()
                .flatMap(value -> Result.FAILURES.stream()
                        .map(Result::getLabel)
                        .filter(result ->
                                !SourcedValue.isAssumedFor(value.source(), result) && !tracedResults.contains(result)))
                .toList();
    }

    /** Each attempt of the caller, which ends after {@code callerTimeoutMs}, holds all attempts of this tool. */
    private void addInnerRetries(Map<String, Object> step, long callerTimeoutMs, Collection<String> omissions) {
        long outerCount = getNumber(step, "attempts");
        long availableMs = Math.min(callerTimeoutMs, totalTimeoutMs);
        boolean isOuterTraced = !StepValues.isConfigured(step, "attempts");
        boolean isOuterHedged = step.containsKey("hedge_delay_ms");
        if (outerCount == 1 || (hedgeDelayMs != null && isOuterTraced && attemptCount >= outerCount)) {
            setRetries(
                    step,
                    ofConfigured(attemptCount, origin),
                    retriedResults.stream()
                            .filter(result -> !result.equals("timeout") || attemptTimeoutMs < availableMs)
                            .toList());
            setBackoff(step);
            limitDeadline(step, outerCount == 1 ? callerTimeoutMs : NO_TIMEOUT_MS);
            return;
        }
        String notice = "a caller of " + step.get("call") + " retries it, and so does " + origin.formatLocation();
        if (isOuterHedged || hedgeDelayMs != null) {
            omissions.add(notice + "; one of them hedges, so the mesh has only the attempts of the caller");
            return;
        }
        omissions.add(notice + "; the mesh retries what either does, as often as the failure with the fewest attempts");
        List<String> outerResults = StepValues.listTexts(step, "retry_on");
        Map<String, Long> countsByResult = new TreeMap<>();
        outerResults.forEach(result -> countsByResult.put(result, outerCount));
        retriedResults.forEach(result -> countsByResult.merge(
                result,
                result.equals("timeout") ? Math.min(attemptCount, availableMs / attemptTimeoutMs) : attemptCount,
                Math::max));
        countsByResult.values().removeIf(count -> count <= 1);
        Set<Long> counts = new TreeSet<>(countsByResult.values());
        setRetries(
                step,
                ofConfigured(counts.stream().findFirst().orElse(outerCount), origin, counts.size() > 1),
                countsByResult.keySet());
        if (backoffMs >= getNumber(step, "backoff_ms")) {
            setBackoff(step);
        }
        // The traced attempts may be this tool's own, unless they go on after its total timeout.
        if (isOuterTraced && (callerTimeoutMs == NO_TIMEOUT_MS || !outerResults.contains("timeout"))) {
            limitDeadline(step, NO_TIMEOUT_MS);
        }
    }

    private void setRetries(Map<String, Object> step, SourcedValue attempts, Collection<String> results) {
        step.put("attempts", attempts);
        step.put("retry_on", ofConfigured(List.copyOf(results), origin, hasAssumedResults));
        if (hasFailover == null || (hasFailover && retriedResults.isEmpty() && hedgeDelayMs == null)) {
            step.putIfAbsent("failover", SourcedValue.ofAssumed(false));
        } else {
            step.put("failover", ofConfigured(hasFailover, origin));
        }
    }

    private void setBackoff(Map<String, Object> step) {
        step.keySet().removeAll(StepValues.BACKOFF_KEYS);
        step.remove("hedge_delay_ms");
        if (hedgeDelayMs != null) {
            step.put("hedge_delay_ms", ofConfigured(hedgeDelayMs, origin));
            return;
        }
        step.put("backoff_ms", ofConfigured(backoffMs, origin));
        if (backoffMs > 0 && backoffMultiplier.compareTo(BigDecimal.ONE) > 0) {
            step.put("backoff_multiplier", ofConfigured(backoffMultiplier.toPlainString(), origin));
            step.put("max_backoff_ms", ofConfigured(Math.min(MeshLimits.MAX_NUMBER, maxBackoffMs), origin));
        }
    }

    private void limitDeadline(Map<String, Object> step, long callerTimeoutMs) {
        long deadlineMs = Math.min(totalTimeoutMs, callerTimeoutMs);
        if (deadlineMs
                < (step.containsKey("deadline_ms") ? getNumber(step, "deadline_ms") : StepDrafter.UNKNOWN_TIMEOUT_MS)) {
            step.put(
                    "deadline_ms",
                    deadlineMs == totalTimeoutMs
                            ? ofConfigured(deadlineMs, origin)
                            : SourcedValue.ofObserved(deadlineMs));
        }
    }

    private void applyLimits(Map<String, Object> step, Collection<String> omissions) {
        limits.forEach((kind, limit) -> {
            if (step.containsKey(kind.stepKey)) {
                omissions.add("a call of " + step.get("call") + " has a second '" + kind.stepKey + "', "
                        + limit.value().source() + "; the lower one counts");
            }
            if (limit.count() < kind.findCount(step).orElse(Integer.MAX_VALUE)) {
                step.put(kind.stepKey, limit.value());
            }
        });
        Limit breaker = limits.get(CallLimit.CIRCUIT_BREAKER);
        if (breaker != null && Math.max(1, breaker.count()) < getNumber(step, "attempts")) {
            step.put(
                    "attempts",
                    new SourcedValue(
                            Math.max(1, breaker.count()), breaker.value().source()));
        }
        if (getNumber(step, "attempts") == 1) {
            step.keySet().removeAll(StepValues.RETRY_KEYS);
        }
        for (CallLimit limit : List.of(CallLimit.RETRY_BUDGET, CallLimit.CIRCUIT_BREAKER)) {
            if (step.containsKey("hedge_delay_ms") && step.remove(limit.stepKey) != null) {
                omissions.add("the hedged call of " + step.get("call") + " cannot have its '" + limit.stepKey + "'");
            }
        }
    }
}
