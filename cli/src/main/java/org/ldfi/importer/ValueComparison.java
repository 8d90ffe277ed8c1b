package org.ldfi.importer;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Step;

/** Compares the values of a mesh with those that a new import would take from the configuration, or from traced timeouts. */
final class ValueComparison {
    /** A traced timeout includes the scheduling delay of its caller. */
    private static final double MAX_TIMEOUT_RATIO = 1.25;

    private static final long TIMEOUT_TOLERANCE_MS = 5;

    private final boolean hasConfiguration;
    private final MeshComments comments;
    private final Collection<String> differences;

    ValueComparison(String meshText, boolean hasConfiguration, Collection<String> differences) {
        this.comments = new MeshComments(meshText);
        this.hasConfiguration = hasConfiguration;
        this.differences = differences;
    }

    void compareService(Mesh mesh, Mesh.Service service, Map<String, Object> draftedService) {
        List<String> zones = IntStream.range(0, service.replicas())
                .mapToObj(index -> mesh.getDestination(service, index).zone())
                .filter(Objects::nonNull)
                .toList();
        compareValue(service.name(), draftedService, "replicas", service.replicas());
        compareValue(service.name(), draftedService, "zones", zones);
    }

    void compareCall(String subject, Step step, Action.Call call, Map<String, Object> draftedStep) {
        compareValue(subject, draftedStep, "attempts", call.attempts());
        compareValue(subject, draftedStep, "timeout_ms", call.timeoutMs());
        compareValue(subject, draftedStep, "deadline_ms", step.deadlineMs());
        compareValue(subject, draftedStep, "backoff_ms", call.backoffMs());
        compareValue(subject, draftedStep, "hedge_delay_ms", call.hedgeDelayMs());
        compareValue(subject, draftedStep, "failover", call.failover());
        compareValue(
                subject,
                draftedStep,
                "retry_on",
                call.retryOn().stream().map(Result::getLabel).sorted().toList());
        for (CallLimit limit : CallLimit.values()) {
            compareValue(subject, draftedStep, limit.stepKey, limit.findCount(call));
        }
        if (draftedStep.get("timeout_ms") instanceof SourcedValue sourced
                && sourced.value() instanceof Long tracedMs
                && sourced.equals(SourcedValue.ofObserved(tracedMs))
                && Math.max(tracedMs, call.timeoutMs())
                        > MAX_TIMEOUT_RATIO * Math.min(tracedMs, call.timeoutMs()) + TIMEOUT_TOLERANCE_MS
                && !comments.getComment(subject, "timeout_ms").equals(SourcedValue.OVERRIDE)) {
            differences.add(subject + ": 'timeout_ms' is " + call.timeoutMs() + " in the mesh, and " + tracedMs
                    + " in the traces");
        }
    }

    private void compareValue(String subject, Map<String, Object> draftedKeys, String key, @Nullable Object meshValue) {
        String comment = comments.getComment(subject, key);
        String prefix = subject + ": '" + key + "' is " + Objects.toString(meshValue, "absent") + " in the mesh, and ";
        if (draftedKeys.get(key) instanceof SourcedValue sourced && sourced.isConfigured()) {
            Object value = sourced.value() instanceof Map<?, ?> limit ? CallLimit.getCount(limit) : sourced.value();
            if (!value.toString().equals(String.valueOf(meshValue)) && !comment.equals(SourcedValue.OVERRIDE)) {
                differences.add(prefix + value + " as " + sourced.source());
            }
        } else if (hasConfiguration && !draftedKeys.isEmpty() && comment.startsWith(SourcedValue.CONFIGURED_PREFIX)) {
            differences.add(prefix + "no longer " + comment);
        }
    }
}
