package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.MachineIds;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.solver.SearchOptions;

/** Where a failure is repeated, on a target that is deployed on the workers' machines. */
class ConfirmationTest {
    @ParameterizedTest
    @EnumSource(
            value = SearchOptions.Mode.class,
            names = {"GUARDED", "WHOLE_RUN"})
    void everyFindingHasRunOnTwoWorkers(SearchOptions.Mode mode) {
        SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);

        assertFindingsRanOnTwo(cluster, defineCampaign(cluster, mode), host -> host);
    }

    @ParameterizedTest
    @EnumSource(
            value = SearchOptions.Mode.class,
            names = {"GUARDED", "WHOLE_RUN"})
    void everyFindingHasRunOnTwoMachinesEvenIfOneHasMostWorkers(SearchOptions.Mode mode) {
        SimulatedCluster cluster = SimulatedCluster.start(8, CoordinatorOptions.DEFAULT);
        cluster.workers.get(5).machine = "other";
        cluster.workers.get(5).restart();
        cluster.simulator.runFor(1_000);

        assertFindingsRanOnTwo(cluster, defineCampaign(cluster, mode), host -> cluster.getWorker(host).machine);
    }

    /** Another boot id may be the same machine after a reboot, so another host name is preferred. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void machinesAreToldApartByHostNameAndThenByBootId(boolean hasOtherHostName) {
        SimulatedCluster cluster = SimulatedCluster.start(8, CoordinatorOptions.DEFAULT);
        SimulatedWorker remote = cluster.workers.get(5);
        cluster.workers.forEach(
                worker -> worker.machine = MachineIds.formatId("host", hasOtherHostName ? worker.host : "boot"));
        remote.machine = MachineIds.formatId(hasOtherHostName ? "other-host" : "host", "other-boot");
        cluster.workers.forEach(SimulatedWorker::restart);
        cluster.simulator.runFor(1_000);

        assertFindingsRanOnTwo(
                cluster,
                defineCampaign(cluster, SearchOptions.Mode.WHOLE_RUN),
                host -> String.valueOf(host.equals(remote.host)));
    }

    @Test
    void brokenMachineWithTheHostNameOfAHealthyOneGivesNoFinding() {
        SimulatedCluster cluster = SimulatedCluster.start(3, CoordinatorOptions.DEFAULT);
        SimulatedWorker healthyWorker = cluster.getWorker("worker-2");
        cluster.workers.forEach(worker -> worker.machine = MachineIds.formatId("host", "boot"));
        healthyWorker.machine = MachineIds.formatId("host", "other-boot");
        cluster.workers.forEach(SimulatedWorker::restart);
        cluster.simulator.runFor(1_000);
        healthyWorker.getProcess().pause(3_000);
        cluster.checker.comparesWithOracle = false;
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN);
        definition.getSearchOptionsBuilder().addInclude("crash:ratings.0");
        cluster.getTarget("example").behaviour = (run, evidence) ->
                run.experiment().faults().size() > 0 && !run.host().equals(healthyWorker.host)
                        ? Breakage.VIOLATION.answer(evidence)
                        : evidence;

        long id = cluster.submit(definition);
        cluster.awaitEnd(id, 600_000);

        assertThat(CampaignClient.decodeFindings(cluster.getStatus(id))).isEmpty();
    }

    @Test
    void aNewLeaderKnowsTheWitnessesFromASnapshot() {
        SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);
        for (int timeMs = 700; timeMs < 60_000; timeMs += 1_500) {
            cluster.simulator.schedule(
                    timeMs,
                    () -> cluster.consensus.nodes.forEach(node -> {
                        node.saveSnapshot();
                        node.restart();
                    }));
        }

        assertFindingsRanOnTwo(
                cluster, defineCampaign(cluster, SearchOptions.Mode.WHOLE_RUN).setExperimentDelayMs(400), host -> host);
    }

    /** The control run has no fault, so it does not show this breakage. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFailureThatOnlyOneWorkerShowsIsNeverAFinding(int brokenIndex) {
        SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);
        cluster.checker.comparesWithOracle = false;
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.createFanOut(4), 1, SearchOptions.Mode.WHOLE_RUN);
        SimulatedTarget target = cluster.getTarget("example");
        target.behaviour = (run, evidence) -> run.host().equals("worker-" + brokenIndex)
                        && run.experiment().faults().size() > 0
                        && target.runs.size() > 3
                ? Breakage.VIOLATION.answer(evidence)
                : evidence;

        long id = cluster.submit(definition);

        assertThat(cluster.awaitEnd(id, 60_000).getStopReason()).isEqualTo(StopReason.STOP_REASON_NONDETERMINISTIC);
        assertThat(CampaignClient.decodeFindings(cluster.getStatus(id)))
                .noneMatch(finding -> finding.judgement().reason().contains("no database"));
    }

    @Test
    void aWorkerConfirmsItsOwnFailuresIfNoOtherCanRunTheTarget() {
        SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);
        CampaignDefinition.Builder definition = defineCampaign(cluster, SearchOptions.Mode.WHOLE_RUN);
        cluster.getTarget("example").behaviour =
                (run, evidence) -> run.host().equals("worker-1") ? Breakage.NO_ANSWER.answer(evidence) : evidence;

        assertThat(cluster.awaitEnd(cluster.submit(definition), 60_000).getCompleteUpTo())
                .isEqualTo(2);
    }

    private static CampaignDefinition.Builder defineCampaign(SimulatedCluster cluster, SearchOptions.Mode mode) {
        return cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 2, mode);
    }

    private static void assertFindingsRanOnTwo(
            SimulatedCluster cluster, CampaignDefinition.Builder definition, Function<String, String> locator) {
        long id = cluster.submit(definition);

        assertThat(cluster.awaitEnd(id, 600_000).getCompleteUpTo()).isEqualTo(2);
        assertThat(CampaignClient.decodeFindings(cluster.getStatus(id)))
                .isNotEmpty()
                .allSatisfy(finding -> {
                    List<SimulatedTarget.Run> runs =
                            cluster.getTarget("example").findRuns(finding.experiment());
                    assertThat(runs.stream()
                                    .map(run -> locator.apply(run.host()))
                                    .distinct())
                            .hasSize(2);
                });
    }
}
