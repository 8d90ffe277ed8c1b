package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Outcome;
import org.ldfi.model.Span;
import org.ldfi.model.Target;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** A run that loses its spans stands for the request classes in which its last stages read the same inputs. */
class SharedRunsTest {
    private static final int FLAG_COUNT = 5;

    /** Each flag selects a call, and the first one degrades the answer. Nine sets of two faults fail the export. */
    private static final Mesh MESH = MeshFile.parse(
            """
            version: 1
            entry: {name: entry, call: front.get, attempts: 3}
            requests: [%s]
            telemetry: {exports: [{services: [front, tracer], step: {name: export, call: tracer.put, attempts: 2}}]}
            services:
              front: {replicas: 3, endpoints: {get: {steps: [%s]}}}
              widget: {replicas: 3, endpoints: {get: {}}}
              tracer: {replicas: 2, endpoints: {put: {}}}
            """.formatted(
                            IntStream.range(0, 1 << FLAG_COUNT)
                                    .mapToObj(SharedRunsTest::formatRequest)
                                    .collect(Collectors.joining(", ")),
                            IntStream.range(0, FLAG_COUNT)
                                    .mapToObj(SharedRunsTest::formatStep)
                                    .collect(Collectors.joining(", "))),
            "mesh");

    private static final SearchOptions OPTIONS =
            new OptionsBuilder(MESH.requests(), 2).setAuditCount(0).build();

    @Test
    void searchEqualsTheOracleWhenExportsReadAttributesAndCounters() {
        LongStream.range(0, 100)
                .parallel()
                .forEach(seed ->
                        DifferentialCase.generateTelemetryCase(seed).checkAndDescribe(DifferentialCase::checkCase));
    }

    @Test
    void setRunsOnlyAFewTimesForEachResultOfTheEntry() {
        Search search = checkCampaign((experiment, evidence) -> evidence);

        assertThat(search.getNotices()).isEmpty();
        assertThat(search.streamExperiments(0)
                        .filter(run -> run.judgement().outcome() == Outcome.MISSING_EVIDENCE)
                        .collect(Collectors.groupingBy(run -> run.experiment().faults(), Collectors.counting()))
                        .values())
                .hasSize(9)
                .allMatch(runCount -> runCount <= 6);
    }

    @Test
    void runStandsForNoClassWithAnotherResultOfTheEntry() {
        Search search = checkCampaign((experiment, evidence) -> editFailedExport(
                evidence,
                evidence.spans().stream()
                        .anyMatch(span -> span.name().equals("entry") && span.result().equals("degraded"))));

        assertThat(search.getNotices()).isEmpty();
        assertThat(search.getFindings()).hasSize(2);
    }

    @Test
    void auditDetectsAnExportThatReadsAnAttributeWithoutASpan() {
        Search search = checkCampaign((experiment, evidence) -> editFailedExport(
                evidence, "1".equals(experiment.request().attributes().get("flag1"))));

        assertThat(search.getNotices()).anyMatch(notice -> notice.contains("failed differently"));
    }

    /** The root's result {@code invalid} gives a failed export another cause. */
    private static Evidence editFailedExport(Evidence evidence, boolean isInvalid) {
        return EvidenceEdits.editSpans(
                evidence,
                span -> isInvalid && span.parent() == Span.NO_PARENT && span.result().startsWith("export")
                        ? EvidenceEdits.withResult(span, "invalid")
                        : span);
    }

    private static Search checkCampaign(BiFunction<Experiment, Evidence, Evidence> edit) {
        Emulator emulator = new Emulator(MESH);
        Target target = experiment -> edit.apply(experiment, emulator.run(experiment));
        Search search = new Search(OPTIONS, Search.UNLIMITED_EXPERIMENTS);

        new SimulatedCampaign(search, () -> target, 1).runToEnd(unused -> {});

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        new OracleAnswers(target, OPTIONS).assertEqualSets(search);
        SearchAssertions.assertCausesMatchRuns(search, target);
        return search;
    }

    private static String formatRequest(int bits) {
        return IntStream.range(0, FLAG_COUNT)
                .mapToObj(index -> "flag%d: %d".formatted(index, bits >> index & 1))
                .collect(Collectors.joining(", ", "{", "}"));
    }

    private static String formatStep(int index) {
        return "{name: s%d, call: widget.get, attempts: 3, timeout_ms: 10, when: {attribute: flag%d, in: [1]}, map: {ok: %s}}"
                .formatted(index, index, index == 0 ? "degraded" : "ok");
    }
}
