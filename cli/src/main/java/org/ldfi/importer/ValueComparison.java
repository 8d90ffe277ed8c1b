package org.ldfi.importer;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.ldfi.mesh.Action;
import tools.jackson.databind.JsonNode;

/** Compares each value of a mesh with the one that a new import would take from the configuration or the traces. It skips those that it would assume. */
final class ValueComparison {
    /** The keys that hold steps or name them, and those that {@link EndpointReplay} compares. */
    private static final Set<String> STRUCTURE_KEYS = Set.of(
            "endpoints", "call", "name", "parallel", "fallback", "fallback_on", "map", "when", "rules", "min_success");
    /** A traced delay is a mean of random ones. */
    private static final int MAX_DELAY_RATIO = 2;

    private static final long DELAY_TOLERANCE_MS = 25;
    /** The highest probability that a sample of traces misses replicas by chance, at which they count as gone. */
    private static final double MAX_MISS_PROBABILITY = 0.05;

    /**
     * A service or step.
     *
     * @param values its keys in the mesh, without those that have their default
     * @param newValues the same in the new import
     * @param sources the keys of the new import with their comments
     */
    record Subject(String name, JsonNode values, JsonNode newValues, Map<String, Object> sources) {}

    private final boolean hasConfiguration;
    private final MeshComments comments;
    private final Collection<String> differences;

    ValueComparison(String meshText, boolean hasConfiguration, Collection<String> differences) {
        this.comments = new MeshComments(meshText);
        this.hasConfiguration = hasConfiguration;
        this.differences = differences;
    }

    /** {@code zones} and {@code newZones} are those of each replica. */
    void compareService(Subject service, List<String> zones, List<String> newZones, long invocationCount) {
        compareConfiguredValues(service, zones.equals(newZones) ? Set.of("zones") : Set.of());
        int count = service.values().path("replicas").asInt(1);
        int newCount = service.newValues().path("replicas").asInt(1);
        if (isTraced(service, "replicas")
                && (newCount > count
                        || count * Math.pow((double) newCount / count, (double) invocationCount)
                                < MAX_MISS_PROBABILITY)) {
            addTracedDifference(service, "replicas");
        }
        if (isTraced(service, "zones")
                && count == newCount
                && !zones.stream()
                        .sorted()
                        .toList()
                        .equals(newZones.stream().sorted().toList())) {
            addTracedDifference(service, "zones");
        }
    }

    /**
     * Where the mesh combines configured values with traced ones that these traces lack, its omissions show whether the former have changed.
     *
     * @param hasUntracedRetries whether it does so with retries
     * @param hasCombinedTimeout whether it combines a traced timeout, which these traces may have or lack
     */
    void compareCall(
            Subject step, boolean hasUntracedRetries, boolean hasCombinedTimeout, EndpointProfile.CallProfile traced) {
        long timeoutMs = step.values().path("timeout_ms").asLong(Action.Call.DEFAULT_TIMEOUT_MS);
        boolean hasUntracedTimeout = hasCombinedTimeout && !StepDrafter.hasOwnTimeout(traced);
        Set<String> skippedKeys = new HashSet<>();
        if (hasUntracedRetries || hasUntracedTimeout) {
            skippedKeys.addAll(StepValues.RETRY_KEYS);
            skippedKeys.addAll(List.of("attempts", "deadline_ms"));
        }
        // A traced timeout may be a little above or below the configured one that causes it.
        boolean hasSameTimeout =
                !StepValues.differsAsTimeout(timeoutMs, StepValues.getNumber(step.sources(), "timeout_ms"));
        if (hasUntracedTimeout
                || (hasSameTimeout && (hasCombinedTimeout || StepValues.isObserved(step.sources(), "timeout_ms")))) {
            skippedKeys.addAll(List.of("timeout_ms", "deadline_ms"));
        }
        compareConfiguredValues(step, skippedKeys);
        if (isTraced(step, "timeout_ms")
                && StepValues.differsAsTimeout(timeoutMs, StepValues.getNumber(step.sources(), "timeout_ms"))) {
            addTracedDifference(step, "timeout_ms");
        }
        long successMs = StepDrafter.computeMeanMs(traced.successTimesUs);
        if (successMs > timeoutMs
                && StepValues.differsAsTimeout(timeoutMs, successMs)
                && (hasUntracedTimeout || !StepValues.isConfigured(step.sources(), "timeout_ms"))
                && isFromTraces(step, "timeout_ms")) {
            differences.add(
                    formatPrefix(step, "timeout_ms") + "the traced successes take " + successMs + " ms on average");
        }
        if (isTraced(step, "failover") && !step.values().path("failover").asBoolean(true)) {
            addTracedDifference(step, "failover");
        }
        for (String key : List.of("backoff_ms", "hedge_delay_ms")) {
            long delayMs = step.values().path(key).asLong(0);
            long newDelayMs = StepValues.getNumber(step.sources(), key);
            if (isTraced(step, key)
                    && step.values().path("attempts").asInt(1) > 1
                    && (Math.max(delayMs, newDelayMs)
                                    > MAX_DELAY_RATIO * Math.min(delayMs, newDelayMs) + DELAY_TOLERANCE_MS
                            || step.values().has("hedge_delay_ms")
                                    != step.newValues().has("hedge_delay_ms"))) {
                addTracedDifference(step, key);
            }
        }
        compareAwaiting(step);
    }

    /** Only an import shows that the traces had the call awaited or not. It gives no {@code map} to a member of a quorum, which may be either. */
    private void compareAwaiting(Subject step) {
        boolean isAwaited = step.values().path("deadline_ms").asLong(1) > 0;
        if (isAwaited != (step.newValues().path("deadline_ms").asLong(1) > 0)
                && !List.of("", SourcedValue.OVERRIDE).contains(comments.getComment(step.name(), "map"))
                && isFromTraces(step, "deadline_ms")
                && step.sources().containsKey("map")) {
            differences.add(step.name()
                    + (isAwaited
                            ? ": the handler awaits it in the mesh, and not in the traces"
                            : ": the handler awaits it in the traces, and not in the mesh"));
        }
    }

    private void compareConfiguredValues(Subject subject, Set<String> skippedKeys) {
        Set<String> keys = new TreeSet<>(subject.sources().keySet());
        keys.addAll(comments.listKeys(subject.name()));
        keys.removeAll(STRUCTURE_KEYS);
        keys.removeAll(skippedKeys);
        for (String key : keys) {
            String comment = comments.getComment(subject.name(), key);
            SourcedValue newValue = StepValues.findValue(subject.sources(), key)
                    .filter(SourcedValue::isConfigured)
                    .orElse(null);
            if (newValue != null) {
                if (!formatValue(subject.values(), key).equals(formatValue(subject.newValues(), key))
                        && !comment.equals(SourcedValue.OVERRIDE)) {
                    differences.add(
                            formatPrefix(subject, key) + formatNewValue(subject, key) + " as " + newValue.source());
                }
            } else if (hasConfiguration && SourcedValue.isConfigured(comment)) {
                differences.add(formatPrefix(subject, key) + "no longer " + comment);
            }
        }
    }

    private boolean isTraced(Subject subject, String key) {
        return StepValues.isObserved(subject.sources(), key) && isFromTraces(subject, key);
    }

    private boolean isFromTraces(Subject subject, String key) {
        String comment = comments.getComment(subject.name(), key);
        return !comment.equals(SourcedValue.OVERRIDE)
                && (key.equals("timeout_ms") || !SourcedValue.isConfigured(comment));
    }

    private void addTracedDifference(Subject subject, String key) {
        differences.add(formatPrefix(subject, key) + formatNewValue(subject, key) + " in the traces");
    }

    private static String formatPrefix(Subject subject, String key) {
        return subject.name() + ": '" + key + "' is " + formatValue(subject.values(), key) + " in the mesh, and ";
    }

    private static String formatNewValue(Subject subject, String key) {
        return subject.newValues().has(key)
                ? formatValue(subject.newValues(), key)
                : MeshText.formatInline(subject.sources().getOrDefault(key, "absent"));
    }

    /** The name of a limit's counter does not matter. */
    private static String formatValue(JsonNode values, String key) {
        JsonNode value = values.path(key);
        for (CallLimit limit : CallLimit.values()) {
            value = key.equals(limit.stepKey) ? value.path(limit.countKey) : value;
        }
        return value.isMissingNode()
                ? "the default"
                : value.toString().replace("\"", "").replace(",", ", ");
    }
}
