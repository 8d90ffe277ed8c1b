package org.ldfi.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;

/**
 * Generates small layered architectures whose services share their callees. The calls have retries, hedges, breakers, budgets,
 * compensations and tests of request attributes. Their timeouts are of a few sizes, so that one fault often times out a caller.
 */
final class LayeredMeshGenerator {
    private static final int LAYER_COUNT = 3;
    private static final int SERVICES_PER_LAYER = 2;
    private static final String OPTIONAL = ", map: {error: degraded, timeout: degraded, unavailable: degraded}";

    private final SplittableRandom random;
    private final Shape shape;
    private boolean hasWrite;
    private int stepCount;

    /**
     * @param attributeCount the requests are all combinations of this many flags
     * @param guardedPercent the share of the steps that test a flag
     * @param retriedPercent the share of the calls with several attempts
     */
    record Shape(int minCallCount, int maxCallCount, int attributeCount, int guardedPercent, int retriedPercent) {}

    private LayeredMeshGenerator(SplittableRandom random, Shape shape) {
        this.random = random;
        this.shape = shape;
    }

    /** Returns a mesh whose last request, which has every flag, passes with a number of calls that fits {@code shape}. */
    static Mesh generateMesh(SplittableRandom random, Shape shape) {
        while (true) {
            Mesh mesh = MeshFile.parse(new LayeredMeshGenerator(random, shape).formatMesh(), "layered");
            try {
                Evidence evidence = new Emulator(mesh)
                        .run(new Experiment(
                                1, mesh.requests().get(mesh.requests().size() - 1), FaultSet.EMPTY));
                long callCount = evidence.spans().stream()
                        .filter(span -> span.kind() instanceof SpanKind.Rpc)
                        .count();
                if (Boolean.TRUE.equals(evidence.passed())
                        && callCount >= shape.minCallCount
                        && callCount <= shape.maxCallCount) {
                    return mesh;
                }
            } catch (TargetException exception) {
                throw new IllegalStateException(exception);
            }
        }
    }

    private String formatMesh() {
        StringBuilder services = new StringBuilder(formatService("front", -1));
        for (int layer = 0; layer < LAYER_COUNT; layer++) {
            for (int index = 0; index < SERVICES_PER_LAYER; index++) {
                services.append(formatService("s" + layer + index, layer));
            }
        }
        String requests = IntStream.range(0, 1 << shape.attributeCount)
                .mapToObj(flags -> IntStream.range(0, shape.attributeCount)
                        .mapToObj(flag -> "f" + flag + ": v" + (flags >> flag & 1))
                        .collect(Collectors.joining(", ", "{", "}")))
                .collect(Collectors.joining(", "));
        return "version: 1\nentry: {call: front.get, timeout_ms: %d, attempts: %d}\n%srequests: [%s]\nservices:\n%s"
                .formatted(
                        pickValue(100, 200, 1000),
                        pickValue(1, 2, 3),
                        hasWrite ? "expect: {counters: {writes: {max: %d}}}\n".formatted(pickValue(1, 2, 3)) : "",
                        requests,
                        services);
    }

    private String formatService(String name, int layer) {
        List<String> steps = new ArrayList<>();
        int count = layer < 0 ? pickValue(2, 3, 4) : layer == LAYER_COUNT - 1 ? 0 : pickValue(0, 1, 1, 2);
        while (steps.size() < count) {
            steps.add(random.nextInt(4) == 0 ? formatJoin(layer) : formatCall(layer));
        }
        if (layer >= 0 && random.nextInt(12) == 0) {
            hasWrite = true;
            steps.add("{increment: writes%s}".formatted(isChosen(50) ? ", when: {counter: writes, below: 1}" : ""));
        }
        for (int delay = 0; layer < 1 && delay < shape.attributeCount / 2; delay++) {
            // These steps give the classes different durations, and add no faults.
            steps.add(
                    random.nextInt(steps.size() + 1),
                    "{name: d%d, increment: delays%s}".formatted(delay, formatGuard()));
        }
        return "  %s: {replicas: %d, endpoints: {get: {latency_ms: %d, steps: [%s]}}}\n"
                .formatted(name, pickValue(1, 2, 2, 3), pickValue(1, 2, 5), String.join(", ", steps));
    }

    private String formatJoin(int layer) {
        String options = isChosen(30) ? ", min_success: 1" + (isChosen(50) ? ", race: true" : "") : "";
        return "{name: j%d, parallel: [%s, %s]%s}"
                .formatted(stepCount++, formatCall(layer), formatCall(layer), options);
    }

    private String formatCall(int layer) {
        int calleeLayer = random.nextInt(layer + 1, LAYER_COUNT);
        String callee = "s" + calleeLayer + random.nextInt(SERVICES_PER_LAYER);
        int timeoutMs = pickValue(10, 20, 40) * (calleeLayer == LAYER_COUNT - 1 ? 1 : 2);
        StringBuilder call =
                new StringBuilder("{name: c%d, call: %s.get, timeout_ms: %d".formatted(stepCount++, callee, timeoutMs));
        boolean isRetried = isChosen(shape.retriedPercent);
        if (isRetried) {
            call.append(", attempts: ").append(pickValue(2, 3));
        }
        switch (random.nextInt(8)) {
            case 0 -> call.append(isRetried ? ", hedge_delay_ms: " + timeoutMs / 2 : "");
            case 1 -> call.append(", retry_budget: {counter: budget, limit: %d}".formatted(pickValue(1, 2, 3)));
            case 2, 3 ->
                call.append(", circuit_breaker: {counter: %s, threshold: %d}".formatted(callee, 3 - calleeLayer / 2));
            case 4 -> call.append(", backoff_ms: 10");
            default -> {}
        }
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> call.append(OPTIONAL);
            case 3 ->
                call.append(", deadline_ms: ").append(pickValue(0, 15, 30)).append(OPTIONAL);
            case 4 ->
                call.append(", fallback: {name: c%d, call: s20.get, timeout_ms: 10%s}"
                        .formatted(stepCount++, isChosen(50) ? ", map: {ok: error}" : ""));
            default -> {}
        }
        return call + (isChosen(shape.guardedPercent) ? formatGuard() : "") + "}";
    }

    private String formatGuard() {
        return ", when: {attribute: f%d, in: [v1]}".formatted(random.nextInt(shape.attributeCount));
    }

    private boolean isChosen(int percent) {
        return random.nextInt(100) < percent;
    }

    private int pickValue(int... values) {
        return values[random.nextInt(values.length)];
    }
}
