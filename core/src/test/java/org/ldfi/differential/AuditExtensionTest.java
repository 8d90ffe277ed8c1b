package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchOptions.Mode;

/** The audit of a target with cheap experiments runs every set, or as many as its time allows. */
class AuditExtensionTest {
    private static final long BUDGET_MS = 60_000;

    private static final Mesh MESH = MeshFile.parse("""
            version: 1
            entry: {call: front.get, attempts: 4, timeout_ms: 1000}
            services:
              front:
                replicas: 4
                endpoints:
                  get:
                    steps:
                      - {call: store.get, name: first, attempts: 4, timeout_ms: 9}
                      - {call: store.get, name: second, attempts: 4, timeout_ms: 9}
                      - {call: store.get, name: third, attempts: 4, timeout_ms: 9}
              store: {replicas: 4, endpoints: {get: {steps: []}}}
            """, "mesh");

    /** It fails although no span shows why. */
    private static final FaultSet HIDDEN_SET = FaultSet.parse(List.of(
            "drop-request:front.get@1/first@1",
            "drop-response:front.get@1/first@2",
            "drop-response:front.get@1/third@1"));

    @ParameterizedTest
    @EnumSource(names = {"GUARDED", "INFERRED"})
    void failureThatTheSampleMissesIsFoundByRunningEverySet(Mode mode) throws InterruptedException {
        Target target = hideFailure(createTarget(mode));

        assertThat(runSearch(mode, target, 0, 0, Search.UNLIMITED_EXPERIMENTS).getFindings())
                .isEmpty();

        Search search = runSearch(mode, target, BUDGET_MS, 0, Search.UNLIMITED_EXPERIMENTS);
        assertThat(search.streamFailingSets().map(FailingSet::faults)).containsExactly(HIDDEN_SET);
    }

    @ParameterizedTest
    @EnumSource(names = {"GUARDED", "INFERRED"})
    void targetThatKeepsItsPromisesKeepsItsSearchWhetherTheAuditIsListedOrSampled(Mode mode)
            throws InterruptedException {
        long baseCount = runSearch(mode, createTarget(mode), 0, 0, Search.UNLIMITED_EXPERIMENTS)
                .getExperimentCount();
        for (long budgetMs : new long[] {300, BUDGET_MS}) {
            Search search = runSearch(mode, createTarget(mode), budgetMs, 0, Search.UNLIMITED_EXPERIMENTS);

            assertThat(search.getMode()).isEqualTo(mode);
            assertThat(search.getNotices()).isEmpty();
            assertThat(search.getExperimentCount()).isBetween(baseCount + 30, baseCount + budgetMs);
        }
    }

    @Test
    void slowTargetGetsOnlyTheAuditCount() throws InterruptedException {
        Search search =
                runSearch(Mode.GUARDED, createTarget(Mode.GUARDED), BUDGET_MS, 1500, Search.UNLIMITED_EXPERIMENTS);

        assertThat(search.streamExperiments(0).filter(run -> run.purpose() == Purpose.AUDIT))
                .hasSizeLessThanOrEqualTo(7);
    }

    @Test
    void extensionStaysWithinMaxExperiments() throws InterruptedException {
        assertThat(runSearch(Mode.GUARDED, createTarget(Mode.GUARDED), BUDGET_MS, 0, 300)
                        .getExperimentCount())
                .isBetween(150L, 300L);
    }

    private static Target createTarget(Mode mode) {
        return mode == Mode.GUARDED ? new Emulator(MESH) : new PlainEmulator(MESH, 0);
    }

    private static Target hideFailure(Target target) {
        return new Target() {
            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                Evidence evidence = target.run(experiment);
                return experiment.faults().equals(HIDDEN_SET)
                        ? EvidenceEdits.withOutcome(
                                EvidenceEdits.editSpans(
                                        evidence,
                                        span -> span.parent() == Span.NO_PARENT
                                                ? EvidenceEdits.withResult(span, "overloaded")
                                                : span),
                                false)
                        : evidence;
            }

            @Override
            public boolean offersProbes() {
                return true;
            }

            @Override
            public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
                return target.runProbe(probe);
            }
        };
    }

    private static Search runSearch(Mode mode, Target target, long budgetMs, long delayMs, long maxExperiments)
            throws InterruptedException {
        SearchOptions options = new OptionsBuilder(List.of(Request.EMPTY), 3)
                .setMode(mode)
                .setWorkerCount(2)
                .setAuditCount(5)
                .build();
        Search search = new Search(options.withAuditBudget(budgetMs), maxExperiments);
        new ParallelCampaign(search, () -> target, delayMs)
                .runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 2, unused -> {});
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        return search;
    }
}
