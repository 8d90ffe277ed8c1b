package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Priority;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Tenant;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.solver.SearchOptions;

/** Teams and priorities divide the workers' time. Times here are virtual. */
class TenantShareTest {
    private static final long DELAY_MS = 10_000;

    private final SimulatedCluster cluster = SimulatedCluster.start(20, CoordinatorOptions.DEFAULT);

    @ParameterizedTest
    @CsvSource({
        "other, PRIORITY_NORMAL, 0.5",
        "other, PRIORITY_HIGH, 0.889",
        "night, PRIORITY_HIGH, 0.889",
        "night, PRIORITY_LOW, 0.111"
    })
    void aLaterTenantGetsItsShareBesideSeveralOlderCampaigns(String team, Priority priority, double expectedShare) {
        IntStream.range(0, 3)
                .forEach(index -> cluster.submit(defineCampaign("night-" + index, "night", Priority.PRIORITY_NORMAL)));
        cluster.simulator.runFor(25 * DELAY_MS);
        long id = cluster.submit(defineCampaign("later", team, priority));
        cluster.simulator.runFor(20 * DELAY_MS);

        assertThat(measureShare(id)).isCloseTo(expectedShare, withinPercentage(10));
    }

    /** The campaigns of the larger team stay below 20 minutes of worker time, so each has a reservation. */
    @Test
    void aTeamWithManyShortCampaignsGetsNoMoreThanAnother() {
        long id = cluster.submit(defineCampaign("single", "one", Priority.PRIORITY_NORMAL));
        IntStream.range(0, 9)
                .forEach(index -> cluster.submit(defineCampaign("many-" + index, "many", Priority.PRIORITY_NORMAL)));
        cluster.simulator.runFor(20 * DELAY_MS);

        assertThat(measureShare(id)).isCloseTo(0.5, withinPercentage(10));
    }

    /** The third campaign waits for its only experiment, so slots are reserved for its next round. */
    @ParameterizedTest
    @CsvSource({"PRIORITY_HIGH", "PRIORITY_NORMAL"})
    void aLowPriorityTakesNoSlotThatIsReservedFromANormalOne(Priority waitingPriority) {
        long normalId = cluster.submit(defineCampaign("normal", "a", Priority.PRIORITY_NORMAL));
        long lowId = cluster.submit(defineCampaign("low", "b", Priority.PRIORITY_LOW));
        cluster.simulator.runFor(20 * DELAY_MS);
        cluster.submit(defineCampaign("waiting", "c", waitingPriority).setExperimentDelayMs(100 * DELAY_MS));
        cluster.simulator.runFor(2 * DELAY_MS);
        long lowStartUs = cluster.getCampaign(lowId).getWorkerTimeUs();
        long normalStartUs = cluster.getCampaign(normalId).getWorkerTimeUs();

        cluster.simulator.runFor(15 * DELAY_MS);

        assertThat((double) (cluster.getCampaign(normalId).getWorkerTimeUs() - normalStartUs)
                        / (cluster.getCampaign(lowId).getWorkerTimeUs() - lowStartUs))
                .isCloseTo(8, withinPercentage(20));
    }

    /** All experiments of the night end together, just before the check has planned its next round. */
    @Test
    void aCheckOfAHigherPriorityFindsHalfOfTheWorkersIdleForItsSecondRound() {
        IntStream.range(0, 8)
                .forEach(index -> cluster.submit(defineCampaign("night-" + index, "night", Priority.PRIORITY_NORMAL)));
        cluster.simulator.runFor(55 * DELAY_MS);
        CampaignDefinition.Builder check = cluster.defineCampaign(
                        "check", Meshes.createFanOut(3), 1, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(DELAY_MS + 2_000)
                .setTenant(Tenant.newBuilder().setPriority(Priority.PRIORITY_HIGH));

        long id = cluster.submit(check);
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getWorkerTimeUs() > 0, 3 * DELAY_MS);
        cluster.simulator.runFor(500);

        // The night gets its ninth of the 10 reserved slots once the check has tasks.
        assertThat(cluster.getStatus(id).getLeasedTaskCount()).isGreaterThanOrEqualTo(8);
    }

    /** The larger campaign's batches are refilled before they are empty, so no slot becomes free. */
    @ParameterizedTest
    @CsvSource({"PRIORITY_HIGH", "PRIORITY_LOW"})
    void aFewCheapExperimentsRunBesideAnotherTeamsBatches(Priority priority) {
        SimulatedCluster smallCluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);
        smallCluster.checker.comparesWithOracle = false;
        long largeId = smallCluster.submit(smallCluster
                .defineCampaign("large", Meshes.createFanOut(50), 2, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(5)
                .setTenant(Tenant.newBuilder().setTeam("a").setPriority(Priority.PRIORITY_LOW)));
        smallCluster.simulator.runUntil(() -> smallCluster.getCampaign(largeId).getWorkerTimeUs() > 4_000_000, 60_000);

        long id = smallCluster.submit(smallCluster
                .defineCampaign("small", Meshes.createFanOut(2), 1, SearchOptions.Mode.WHOLE_RUN)
                .setTenant(Tenant.newBuilder().setTeam("b").setPriority(priority)));

        assertThat(smallCluster.awaitEnd(id, 5_000).getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
        assertThat(smallCluster.getCampaign(largeId).isRunning()).isTrue();
    }

    @Test
    void aResumeChangesThePriorityOfARunningCampaign() {
        cluster.submit(defineCampaign("first", "", Priority.PRIORITY_NORMAL));
        CampaignDefinition.Builder definition = defineCampaign("second", "", Priority.PRIORITY_LOW);
        long id = cluster.submit(definition);
        cluster.simulator.runFor(20 * DELAY_MS);

        definition.getTenantBuilder().setPriority(Priority.PRIORITY_HIGH);
        cluster.resume(definition);
        cluster.simulator.runFor(2 * DELAY_MS);

        assertThat(measureShare(id)).isCloseTo(0.889, withinPercentage(10));
    }

    @Test
    void aTeamNameWithASpaceIsRefused() {
        assertThatThrownBy(() -> cluster.submit(defineCampaign("first", "a b", Priority.PRIORITY_NORMAL)))
                .hasMessageContaining("the team 'a b' must be");
    }

    private double measureShare(long id) {
        long startUs = cluster.getCampaign(id).getWorkerTimeUs();
        cluster.simulator.runFor(10 * DELAY_MS);
        return (cluster.getCampaign(id).getWorkerTimeUs() - startUs)
                / (1000.0 * 10 * DELAY_MS * cluster.workers.size());
    }

    private CampaignDefinition.Builder defineCampaign(String name, String team, Priority priority) {
        cluster.checker.comparesWithOracle = false;
        return cluster.defineCampaign(name, Meshes.createFanOut(20), 2, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(DELAY_MS)
                .setTenant(Tenant.newBuilder().setTeam(team).setPriority(priority));
    }
}
