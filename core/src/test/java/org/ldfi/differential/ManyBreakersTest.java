package org.ldfi.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;

/** The other generated meshes have so few thresholds that the family search times each window. These have a breaker on each of 21 calls. */
class ManyBreakersTest {
    private static final long CASE_COUNT = Long.getLong("ldfi.breakers.count", 4);
    private static final int MAX_FAULTS = 2;
    private static final int MIDDLE_COUNT = 3;
    private static final int STORE_COUNT = 6;
    private static final String OPTIONAL = ", map: {error: degraded, timeout: degraded, unavailable: degraded}";

    @Test
    void windowsWithoutTimesGiveTheAnswerOfTheOracle() {
        List<DifferentialCase.Summary> summaries = LongStream.range(0, CASE_COUNT)
                .parallel()
                .mapToObj(ManyBreakersTest::generateCase)
                .map(each -> each.checkAndDescribe(checked -> checked.checkCase(JobLimits.DIVIDED_LISTINGS)))
                .toList();

        assertThat(summaries).allMatch(summary -> summary.failingSetCount() > 0);
    }

    private static DifferentialCase generateCase(long index) {
        Mesh mesh = MeshFile.parse(formatMesh(new SplittableRandom(index)), "test mesh");
        // The target of an even seed offers no probes.
        return new DifferentialCase(
                2 * index,
                mesh,
                new OptionsBuilder(mesh.requests(), MAX_FAULTS).setAuditCount(0).build(),
                Opacity.TRANSPARENT);
    }

    /** The front service calls each middle service twice, so that the first call can open a breaker that the second one tests. */
    private static String formatMesh(SplittableRandom random) {
        StringBuilder text = new StringBuilder("version: 1\nentry: {call: front.get, timeout_ms: 5000}\nservices:\n");
        for (int store = 0; store < STORE_COUNT; store++) {
            text.append(formatService("store" + store, ""));
        }
        for (int middle = 0; middle < MIDDLE_COUNT; middle++) {
            String name = "middle" + middle;
            text.append(formatService(
                    name,
                    IntStream.range(0, STORE_COUNT)
                            .mapToObj(store -> formatCall(random, name, "store" + store, store, 10))
                            .collect(joining(", "))));
        }
        return text.append(formatService(
                        "front",
                        IntStream.range(0, 2 * MIDDLE_COUNT)
                                .mapToObj(
                                        step -> formatCall(random, "front", "middle" + step % MIDDLE_COUNT, step, 200))
                                .collect(joining(", "))))
                .toString();
    }

    private static String formatService(String name, String steps) {
        return "  %s: {replicas: 2, endpoints: {get: {steps: [%s]}}}\n".formatted(name, steps);
    }

    private static String formatCall(SplittableRandom random, String caller, String callee, int step, int timeoutMs) {
        return "{name: step%d, call: %s.get, attempts: %d, timeout_ms: %d, circuit_breaker: {counter: %s-%s, threshold: 2}%s}"
                .formatted(
                        step,
                        callee,
                        caller.equals("front") ? 1 : 2,
                        timeoutMs,
                        caller,
                        callee,
                        random.nextBoolean() ? OPTIONAL : "");
    }
}
