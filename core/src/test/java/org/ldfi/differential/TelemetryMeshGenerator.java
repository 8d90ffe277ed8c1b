package org.ldfi.differential;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;

/**
 * Generates small meshes with eight request classes and telemetry. The exports read attributes, and a counter to which the request adds, so
 * that one fault set may lose its spans for some classes and pass or fail in another way for others.
 */
final class TelemetryMeshGenerator {
    private static final String TEMPLATE = """
            version: 1
            entry: {call: front.get, timeout_ms: 200}
            requests: [%s]
            telemetry: {exports: [%s]%s}
            services:
              front: {endpoints: {get: {steps: [{increment: load}, %s]}}}
              widget: {endpoints: {get: {latency_ms: 3, steps: [%s]}}}
              collector: {replicas: 2, endpoints: {put: {steps: [%s]}}}
              standby: {endpoints: {put: {}}}
              disk: {endpoints: {put: {}}}
            """;

    private static final List<String> ATTRIBUTES = List.of("a", "b", "c");

    private final SplittableRandom random;
    private int stepCount;

    private TelemetryMeshGenerator(SplittableRandom random) {
        this.random = random;
    }

    static Mesh generateMesh(SplittableRandom random) {
        return MeshFile.parse(new TelemetryMeshGenerator(random).formatMesh(), "telemetry");
    }

    private String formatMesh() {
        return TEMPLATE.formatted(
                Stream.of("000", "001", "010", "011", "100", "101", "110", "111")
                        .map(bits -> "{a: %c, b: %c, c: %c}".formatted(bits.charAt(0), bits.charAt(1), bits.charAt(2)))
                        .collect(Collectors.joining(", ")),
                joinFields(formatExport(), formatSometimes(3, formatExport())),
                formatSometimes(6, ", report: " + formatTelemetryCall("standby")),
                ATTRIBUTES.stream().map(this::formatRequestStep).collect(Collectors.joining(", ")),
                formatSometimes(3, "{increment: load, %s}".formatted(formatCondition())),
                formatSometimes(2, formatTelemetryCall("disk")));
    }

    private String formatRequestStep(String attribute) {
        String condition = "when: {attribute: %s, in: [1]}".formatted(attribute);
        String call = "call: widget.get, name: s%d, timeout_ms: 10".formatted(stepCount++);
        return switch (random.nextInt(5)) {
            case 0 -> "{increment: load, %s}".formatted(condition);
            case 1 -> "{increment: load, %s, deadline_ms: 0, map: {timeout: ok}}".formatted(condition);
            case 2 -> "{%s, %s, deadline_ms: 0, map: {timeout: ok}}".formatted(call, condition);
            default -> "{%s, %s, map: {timeout: degraded, unavailable: degraded}}".formatted(call, condition);
        };
    }

    private String formatExport() {
        String services = joinFields(
                random.nextInt(4) == 0 ? "widget" : "front",
                formatSometimes(3, "collector"),
                formatSometimes(4, "disk"));
        return "{services: [%s], step: %s}".formatted(services, formatTelemetryCall("collector"));
    }

    private String formatTelemetryCall(String service) {
        String fallback = joinFields(
                "call: standby.put, name: s%d, timeout_ms: 5".formatted(stepCount++),
                formatSometimes(2, formatCondition()),
                formatSometimes(2, "map: {ok: error}"));
        boolean hasRetry = service.equals("collector") && random.nextBoolean();
        return "{%s}"
                .formatted(joinFields(
                        "call: %s.put, name: s%d".formatted(service, stepCount++),
                        "timeout_ms: " + (service.equals("collector") ? 30 : 5),
                        hasRetry ? "attempts: 2" : "",
                        hasRetry
                                ? formatSometimes(
                                        2, "retry_budget: {counter: load, limit: %d}".formatted(random.nextInt(2, 5)))
                                : "",
                        formatSometimes(6, formatCondition()),
                        formatSometimes(3, "fallback: {%s}".formatted(fallback))));
    }

    private String formatCondition() {
        return random.nextBoolean()
                ? "when: {counter: load, %s: %d}"
                        .formatted(random.nextBoolean() ? "below" : "at_least", random.nextInt(2, 5))
                : "when: {attribute: %s, in: [%d]}"
                        .formatted(ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size())), random.nextInt(2));
    }

    private String formatSometimes(int period, String text) {
        return random.nextInt(period) == 0 ? text : "";
    }

    private static String joinFields(String... fields) {
        return Stream.of(fields).filter(field -> !field.isEmpty()).collect(Collectors.joining(", "));
    }
}
