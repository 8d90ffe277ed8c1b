package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Span;
import org.ldfi.model.Target;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.guarded.LineageInspector;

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
        // The further seeds need the inputs of lost spans, and the times of additions.
        LongStream.concat(LongStream.range(0, 24), LongStream.of(33, 596, 1013))
                .parallel()
                .mapToObj(DifferentialCase::generateTelemetryCase)
                .forEach(each -> each.withOpacity(Opacity.TRANSPARENT)
                        .withMode(SearchOptions.Mode.GUARDED)
                        .checkAndDescribe(
                                checked -> checked.checkCase(JobLimits.pickLimits(each.seed() / 2, each.options()))));
    }

    /** Abandoned work of some requests decides how the export fails: after it has seen the export's addition, or behind a hypothesis. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{increment: seen, when: {counter: exported, at_least: 1}}",
                "{call: collector.put, fallback_on: [unavailable], fallback: {increment: seen}, map: {timeout: ok}}"
            })
    void runStandsForNoClassWhoseAbandonedWorkIsNotDerived(String workerStep) {
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get}
                requests: [{a: 0, b: 0}, {a: 0, b: 1}, {a: 1, b: 0}, {a: 1, b: 1}]
                telemetry:
                  exports:
                    - {services: [front], step: {call: collector.put, timeout_ms: 5, fallback: {call: standby.put}}}
                services:
                  front:
                    endpoints:
                      get:
                        steps:
                          - {increment: other, when: {attribute: b, in: [1]}}
                          - {call: worker.get, when: {attribute: a, in: [1]}, deadline_ms: 0, map: {timeout: ok}}
                  worker: {endpoints: {get: {latency_ms: 20, steps: [%s]}}}
                  collector: {endpoints: {put: {}}}
                  standby:
                    endpoints:
                      put:
                        steps:
                          - {increment: exported}
                          - {call: disk.put}
                          - {name: first, increment: other, when: {counter: seen, at_least: 1}, map: {ok: error}}
                          - {name: second, increment: other, map: {ok: error}}
                  disk: {endpoints: {put: {latency_ms: 50}}}
                """.formatted(workerStep), "mesh");
        SearchOptions options =
                new OptionsBuilder(mesh.requests(), 1).setAuditCount(0).build();

        new DifferentialCase(0, mesh, options, Opacity.TRANSPARENT).checkCase();
    }

    /** Only some requests reach the crash, after which the export is refused. */
    @Test
    void runWithACrashInMidRunStandsForNoOtherClass() {
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get}
                requests: [{a: 0, b: 0}, {a: 0, b: 1}, {a: 1, b: 0}, {a: 1, b: 1}]
                telemetry: {exports: [{services: [front], step: {call: collector.put}}]}
                services:
                  front:
                    endpoints:
                      get:
                        steps:
                          - {increment: other, when: {attribute: b, in: [1]}}
                          - {call: collector.put, timeout_ms: 10, when: {attribute: a, in: [1]}, map: {timeout: ok}}
                  collector: {endpoints: {put: {}}}
                """, "mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 1)
                .setFilter(
                        new FaultFilter(List.of(FaultKind.DROP_RESPONSE, FaultKind.CRASH_DURING), List.of(), List.of()))
                .setAuditCount(0)
                .build();

        new DifferentialCase(0, mesh, options, Opacity.TRANSPARENT).checkCase();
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
    void explanationNamesTheRunThatStandsForARequest() {
        Search search = checkCampaign((experiment, evidence) -> evidence);
        LineageInspector inspector = SearchWorker.inspectLineage(
                        OPTIONS, search.getDeltas(0, search.getLineageVersion()))
                .orElseThrow();
        FaultSet faults = FaultSet.parse(List.of("crash:tracer.0", "crash:tracer.1"));

        int index = inspector.explainFaults(1, 30, faults).sharedRunIndex();

        assertThat(search.streamExperiments(0).toList().get(index).experiment().faults())
                .isEqualTo(faults);
    }

    @Test
    void runStandsForNoClassWithAnotherResultOfTheEntry() {
        Search search = checkCampaign((experiment, evidence) -> editFailedExport(
                evidence,
                evidence.spans().stream()
                        .anyMatch(span ->
                                span.name().equals("entry") && span.result().equals("degraded"))));

        assertThat(search.getNotices()).isEmpty();
        assertThat(search.getFindings()).hasSize(2);
    }

    @Test
    void auditDetectsAnExportThatReadsAnAttributeWithoutASpan() {
        Search search = checkCampaign((experiment, evidence) -> editFailedExport(
                evidence, "1".equals(experiment.request().attributes().get("flag1"))));

        assertThat(search.getNotices()).anyMatch(notice -> notice.contains("failed differently"));
    }

    /** Only a run for each class exposes such a read, so a target that is no mesh shares no run. */
    @ParameterizedTest
    @ValueSource(ints = {6, 13, 26, 31})
    void targetCommandWhoseExportReadsOneRequestWithoutASpanGetsTheExactAnswer(int requestIndex) {
        Search search = checkCampaign((experiment, evidence) -> editFailedExport(
                        evidence, experiment.request().equals(MESH.requests().get(requestIndex)))
                .withPromises(evidence.promises().withExports(null)));

        assertThat(search.getFindings()).hasSize(2);
    }

    /** The root's result {@code invalid} gives a failed export another cause. */
    private static Evidence editFailedExport(Evidence evidence, boolean isInvalid) {
        return EvidenceEdits.editSpans(
                evidence,
                span -> isInvalid
                                && span.parent() == Span.NO_PARENT
                                && span.result().startsWith("export")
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
