package org.ldfi.differential;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;

/** Generates small meshes whose exports carry the spans of the collectors, and whose collectors may answer late after a failed call. */
final class CollectorMeshGenerator {
    /** A service calls only later ones. */
    private static final List<String> SERVICES = List.of("collector", "queue", "store", "disk");

    private static final String TEMPLATE = """
            version: 2
            entry: {call: front.get}
            requests: [{a: 0}, {a: 1}]
            telemetry: {exports: [%s]}
            services:
              front: {endpoints: {get: {}}}
            %s
            """;

    private final SplittableRandom random;
    private int stepCount;

    private CollectorMeshGenerator(SplittableRandom random) {
        this.random = random;
    }

    static Mesh generateMesh(long seed) {
        return MeshFile.parse(new CollectorMeshGenerator(new SplittableRandom(seed)).formatMesh(), "collectors");
    }

    private String formatMesh() {
        return TEMPLATE.formatted(
                Stream.generate(this::formatExport).limit(random.nextInt(1, 4)).collect(Collectors.joining(", ")),
                IntStream.range(0, SERVICES.size())
                        .mapToObj(this::formatService)
                        .collect(Collectors.joining("\n")));
    }

    private String formatExport() {
        return "{services: [front%s], step: {%s}}"
                .formatted(
                        SERVICES.stream()
                                .filter(service -> random.nextInt(4) == 0)
                                .map(service -> ", " + service)
                                .collect(Collectors.joining()),
                        formatCall(random.nextInt(3) == 0 ? random.nextInt(SERVICES.size()) : 0));
    }

    private String formatService(int index) {
        return "  %s: {replicas: 2, hosts: [h%d, h%d], endpoints: {put: {steps: [%s]}}}"
                .formatted(
                        SERVICES.get(index),
                        random.nextInt(3),
                        random.nextInt(3),
                        Stream.generate(() -> formatStep(index))
                                .limit(index == SERVICES.size() - 1 ? 0 : random.nextInt(1, index == 0 ? 3 : 2))
                                .collect(Collectors.joining(", ")));
    }

    private String formatStep(int callerIndex) {
        return "{%s%s%s}"
                .formatted(
                        formatCall(random.nextInt(callerIndex + 1, Math.min(callerIndex + 3, SERVICES.size()))),
                        random.nextBoolean() ? ", map: {timeout: ok}" : "",
                        random.nextInt(4) == 0 ? ", when: {attribute: a, in: [1]}" : "");
    }

    private String formatCall(int calleeIndex) {
        return "call: %s.put, name: s%d, timeout_ms: %d, attempts: %d"
                .formatted(
                        SERVICES.get(calleeIndex),
                        stepCount++,
                        30 * random.nextInt(1, 4),
                        random.nextInt(3) == 0 ? 2 : 1);
    }
}
