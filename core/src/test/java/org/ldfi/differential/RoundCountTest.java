package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Target;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** The rounds and experiments of playback-small.yaml at the full price, which decide the time on a slow target. */
class RoundCountTest {
    private static final String MESH_NAME = "playback-small";
    private static final int WORKER_COUNT = 200;
    private static final int AUDIT_COUNT = 100;

    private final Mesh mesh = ExampleFiles.readMesh(MESH_NAME);
    private final Emulator emulator = new Emulator(mesh);

    @Test
    void targetWithoutProbesTakesFewBatches() throws InterruptedException {
        assertThat(runCampaign(createSearch(3), emulator::run).batchCount()).isLessThanOrEqualTo(7);
    }

    @Test
    void probesOfALoneCampaignAreShort() throws InterruptedException {
        ParallelCampaign.Statistics statistics = runCampaign(createSearch(3), emulator);

        assertThat(statistics.batchCount()).isLessThanOrEqualTo(5);
        assertThat(statistics.batchMs()).isLessThan(statistics.batchCount() * (ExperimentPrice.FULL_DELAY_MS + 4000));
    }

    @Test
    void campaignUnderLoadRunsNoPackBesideItsProbes() throws InterruptedException {
        Search search = createSearch(3);
        search.setWorkerShare(WORKER_COUNT / 20);

        runCampaign(search, emulator);

        assertThat(countExperiments(search, Purpose.PACK)).isZero();
        assertThat(countExperiments(search, Purpose.PROBE)).isBetween(1L, 40L);
    }

    /** The sets that lose their evidence share a few hypotheses, and each of them must run. */
    @Test
    void listingsRunAllSetsThatLoseEvidenceInFewRounds() {
        Search search = createSearch(2);
        Target target = emulator::run;

        new SimulatedCampaign(search, () -> target, 1)
                .setJobLimits(JobLimits.LISTINGS)
                .runToEnd(unused -> {});

        assertExpectedAnswer(search);
        assertThat(search.getProgress().roundCount()).isLessThanOrEqualTo(8);
    }

    private Search createSearch(int maxFaults) {
        return new Search(
                new OptionsBuilder(mesh.requests(), maxFaults)
                        .setPacking(SearchOptions.Packing.AUTO)
                        .setWorkerCount(WORKER_COUNT)
                        .setAuditCount(AUDIT_COUNT)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS);
    }

    private static ParallelCampaign.Statistics runCampaign(Search search, Target target) throws InterruptedException {
        ParallelCampaign.Statistics statistics = new ParallelCampaign(
                        search, () -> target, ExperimentPrice.FULL_DELAY_MS)
                .runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 2, unused -> {});
        assertExpectedAnswer(search);
        return statistics;
    }

    private static void assertExpectedAnswer(Search search) {
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getNotices()).isEqualTo(List.of());
        assertThat(search.streamFailingSets(1, 0).map(FailingSet::faults).toList())
                .isEqualTo(ExampleFiles.readExpectedSets(MESH_NAME, 3).stream()
                        .filter(faults -> faults.size() <= search.getOptions().maxFaults())
                        .toList());
        assertThat(countExperiments(search, Purpose.AUDIT)).isGreaterThanOrEqualTo(AUDIT_COUNT);
    }

    private static long countExperiments(Search search, Purpose purpose) {
        return search.streamExperiments(0)
                .map(CountedExperiment::purpose)
                .filter(purpose::equals)
                .count();
    }
}
