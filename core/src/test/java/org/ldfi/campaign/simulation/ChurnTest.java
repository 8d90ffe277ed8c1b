package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.state.Membership;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.Task;

/** Verdicts are issued while workers fail, leave and join. */
class ChurnTest {
    private static final long EXPERIMENT_MS = 36_000;
    private static final long FAULT_INTERVAL_MS = 5_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVerdictFollowsTheSearchWhileOneWorkerIsAlwaysSilent(boolean isDeployed) {
        SimulatedCluster cluster = SimulatedCluster.start(200, CoordinatorOptions.DEFAULT.withMinWorkers(180));
        CampaignDefinition.Builder definition = defineCampaign(cluster).setExperimentDelayMs(EXPERIMENT_MS);
        definition.getTargetBuilder().setIsSelfContained(!isDeployed);
        long id = cluster.submit(definition);

        long waitMs = 0;
        for (long elapsedMs = 0; cluster.getCampaign(id).isRunning(); elapsedMs += 100) {
            assertThat(elapsedMs).isLessThan(30 * EXPERIMENT_MS);
            assertThat(waitMs).isLessThan(10_000);
            if (elapsedMs % FAULT_INTERVAL_MS == 0) {
                int index = (int) (elapsedMs / FAULT_INTERVAL_MS);
                SimulatedProcess process = cluster.workers.get(index).getProcess();
                if (index % 2 == 0) {
                    process.kill();
                } else {
                    process.pause(100 * EXPERIMENT_MS);
                }
                cluster.addWorker(1);
            }
            waitMs += cluster.getCampaign(id).getUnpublishedSize() == 2 ? 100 : 0;
            cluster.simulator.runFor(100);
        }

        assertThat(cluster.awaitEnd(id, 1_000).getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
    }

    @ParameterizedTest
    @CsvSource({"-1000, true", "1000, false"})
    void theVerdictAwaitsAWorkerThatJoinedBeforeTheLastExperimentStarted(long joinOffsetMs, boolean isAwaited) {
        SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);
        CampaignDefinition.Builder definition = cluster.defineDeployedCampaign(
                        "example", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(EXPERIMENT_MS);
        definition.getSearchOptionsBuilder().addInclude(DeployedTargetTestBase.TOLERATED_FAULT);
        cluster.checker.comparesWithOracle = false;
        long durationMs =
                cluster.awaitEnd(cluster.submit(definition), 30 * EXPERIMENT_MS).getElapsedMs();
        long id = cluster.submit(definition.setSubmissionKey("second"));
        cluster.simulator.runFor(durationMs - EXPERIMENT_MS + joinOffsetMs);
        SimulatedWorker late = cluster.addWorker(1);
        late.taskTimeMs = () -> 10 * EXPERIMENT_MS;

        cluster.simulator.runFor(EXPERIMENT_MS + FAULT_INTERVAL_MS);

        assertThat(getMembership(cluster).streamMembers())
                .filteredOn(member -> member.getWorkerId().equals(late.host))
                .singleElement()
                .matches(member -> !cluster.getCampaign(id).getTargetChecks().isChecked(member));
        assertThat(cluster.getStatus(id).getSummary().getVerdict())
                .isEqualTo(isAwaited ? Verdict.VERDICT_NONE : Verdict.VERDICT_NO_BUG);
        assertThat(cluster.getStatus(id).getVerdictBlockersList())
                .hasSize(isAwaited ? 1 : 0)
                .allMatch(blocker -> blocker.getReason().endsWith("(1): " + late.host));
    }

    @Test
    void theNextRoundStartsWithoutAnExperimentThatTakesUnusuallyLong() {
        SimulatedCluster cluster = SimulatedCluster.start(100, CoordinatorOptions.DEFAULT);
        CampaignDefinition.Builder definition = cluster.defineCampaign(
                        "wide", Meshes.createFanOut(35), 1, SearchOptions.Mode.GUARDED)
                .setExperimentDelayMs(EXPERIMENT_MS);
        definition.getSearchOptionsBuilder().setPacking(SearchOptions.Packing.OFF.name());
        Search search = cluster.getCampaign(cluster.submit(definition)).getSearch();
        cluster.simulator.runFor(EXPERIMENT_MS / 2);
        cluster.workers.stream()
                .filter(worker -> cluster.getTarget("wide").runs.stream()
                        .noneMatch(run -> run.host().equals(worker.host)))
                .limit(4)
                .forEach(worker -> worker.taskTimeMs = () -> 10 * EXPERIMENT_MS);
        cluster.simulator.runUntil(() -> countOpenCandidates(search) >= 50, 10 * EXPERIMENT_MS);
        int lineageVersion = search.getLineageVersion();
        cluster.simulator.runFor(EXPERIMENT_MS + 2_000);
        assertThat(search.getLineageVersion()).isEqualTo(lineageVersion);

        cluster.simulator.runFor(2_000);

        assertThat(search.getLineageVersion()).isGreaterThan(lineageVersion);
        assertThat(search.getOpenTasks())
                .anyMatch(task -> isCandidate(task) && task.lineageVersion() <= lineageVersion);
    }

    /** Each coordinator then restarts from a snapshot, and replays the delay from the campaign's history. */
    @Test
    void theNextRoundStartsWithoutTheExperimentOfALostWorker() {
        SimulatedCluster cluster = SimulatedCluster.start(100, CoordinatorOptions.DEFAULT);
        CampaignDefinition.Builder definition = defineCampaign(cluster).setExperimentDelayMs(EXPERIMENT_MS);
        definition.getSearchOptionsBuilder().setPacking(SearchOptions.Packing.OFF.name());
        long id = cluster.submit(definition);
        Search search = cluster.getCampaign(id).getSearch();
        cluster.simulator.runUntil(() -> countOpenCandidates(search) >= 8, 10 * EXPERIMENT_MS);
        cluster.simulator.runFor(EXPERIMENT_MS - FAULT_INTERVAL_MS);
        int lineageVersion = search.getLineageVersion();
        String lostHost = cluster
                .call(coordinator -> coordinator.getClusterStatus(ClusterStatusRequest.getDefaultInstance()))
                .getWorkersList()
                .stream()
                .filter(worker -> worker.getLeasedTaskCount() > 0)
                .findFirst()
                .orElseThrow()
                .getWorkerId();

        cluster.getWorker(lostHost).getProcess().kill();
        cluster.simulator.runFor(2 * FAULT_INTERVAL_MS);

        assertThat(search.getLineageVersion()).isGreaterThan(lineageVersion);
        assertThat(search.getOpenTasks())
                .anyMatch(task -> isCandidate(task) && task.lineageVersion() <= lineageVersion);
        for (SimulatedCoordinator node : cluster.consensus.nodes) {
            node.saveSnapshot();
            node.getProcess().kill();
            node.restart();
            cluster.simulator.runFor(FAULT_INTERVAL_MS);
        }
        assertThat(cluster.awaitEnd(id, 30 * EXPERIMENT_MS).getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
        cluster.checker.checkFinalState();
    }

    @Test
    void anEvictedWorkerDeliversTheResultThatItHadFinished() {
        SimulatedCluster cluster = SimulatedCluster.start(1, CoordinatorOptions.DEFAULT);
        SimulatedWorker worker = cluster.workers.get(0);
        long id = cluster.submit(defineCampaign(cluster).setExperimentDelayMs(EXPERIMENT_MS));
        cluster.simulator.runFor(1_000);

        cluster.consensus.nodes.forEach(node -> cluster.network.cutLink(worker.host, node.host));
        cluster.simulator.runFor(2 * EXPERIMENT_MS);
        assertThat(getMembership(cluster).getState(worker.host)).isEqualTo(WorkerState.WORKER_STATE_EVICTED);
        assertThat(cluster.getStatus(id).getSummary().getExperimentCount()).isZero();
        cluster.network.healLinks();

        cluster.simulator.runFor(EXPERIMENT_MS - 1_000);
        assertThat(cluster.getStatus(id).getSummary().getExperimentCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 3, 6, VERDICT_BUGS_FOUND", "true, 6, 5, VERDICT_NONE", "false, 3, 9, VERDICT_NONE"})
    void departuresLowerMinWorkersOfAnElasticClusterDownToHalf(
            boolean isElastic, int departureCount, int expectedMinWorkers, Verdict expectedVerdict) {
        SimulatedCluster cluster = SimulatedCluster.start(10, CoordinatorOptions.DEFAULT.withMinWorkers(9, isElastic));
        List<SimulatedWorker> departed = cluster.workers.subList(0, departureCount);

        departed.forEach(SimulatedWorker::shutdown);
        long id = cluster.submit(defineCampaign(cluster));
        cluster.simulator.runFor(20_000);

        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(expectedMinWorkers);
        assertThat(cluster.getStatus(id).getSummary().getVerdict()).isEqualTo(expectedVerdict);
        departed.forEach(SimulatedWorker::restart);
        cluster.simulator.runFor(2_000);
        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(9);
    }

    /** The killed worker still counts as a member at the departure. A new leader does not know when it last polled. */
    @ParameterizedTest
    @CsvSource({"4, 1000, false", "4, 1000, true", "4, 20, false", "4, 7000, false", "3, 1000, false", "3, 1000, true"})
    void replacingAKilledAndADepartedWorkerRestoresMinWorkers(
            int minWorkers, long departureDelayMs, boolean restartsCoordinators) {
        SimulatedCluster cluster =
                SimulatedCluster.start(4, CoordinatorOptions.DEFAULT.withMinWorkers(minWorkers, true));
        cluster.workers.get(0).getProcess().kill();
        cluster.addWorker(1);
        cluster.simulator.runFor(departureDelayMs);
        cluster.workers.get(1).shutdown();
        cluster.simulator.runFor(100);
        if (restartsCoordinators) {
            for (SimulatedCoordinator node : cluster.consensus.nodes) {
                node.saveSnapshot();
                node.getProcess().kill();
                node.restart();
            }
        }
        cluster.simulator.runFor(20_000);
        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(minWorkers - 1);
        cluster.addWorker(1);
        cluster.simulator.runFor(2_000);

        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(minWorkers);
    }

    @Test
    void workersThatDieWithTheLeaderAndAreReplacedDoNotRaiseMinWorkersAboveTheFleet() {
        SimulatedCluster cluster = SimulatedCluster.start(9, CoordinatorOptions.DEFAULT.withMinWorkers(10, true));
        cluster.addWorker(1);
        cluster.simulator.runFor(1_000);
        cluster.workers.subList(0, 3).forEach(SimulatedWorker::shutdown);
        cluster.simulator.runFor(1_000);
        cluster.workers.subList(3, 5).forEach(worker -> worker.getProcess().kill());
        cluster.getLeader().getProcess().kill();
        cluster.simulator.runFor(20_000);

        cluster.addWorker(1);
        cluster.addWorker(1);
        cluster.simulator.runFor(2_000);

        assertThat(getMembership(cluster).getMemberCount()).isEqualTo(7);
        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(7);
    }

    @Test
    void onlyAJoinThatOffsetsADepartureRaisesMinWorkers() {
        SimulatedCluster cluster = SimulatedCluster.start(10, CoordinatorOptions.DEFAULT.withMinWorkers(9, true));
        cluster.workers.subList(0, 3).forEach(SimulatedWorker::shutdown);
        cluster.workers.subList(3, 5).forEach(worker -> worker.getProcess().kill());
        cluster.simulator.runFor(20_000);
        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(6);

        cluster.workers.get(0).restart();
        cluster.simulator.runFor(2_000);
        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(7);

        cluster.workers.get(3).restart();
        cluster.addWorker(1);
        cluster.simulator.runFor(2_000);
        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(7);

        cluster.addWorker(1);
        cluster.simulator.runFor(2_000);
        assertThat(getMembership(cluster).getMinWorkers()).isEqualTo(8);
    }

    private static CampaignDefinition.Builder defineCampaign(SimulatedCluster cluster) {
        return cluster.defineCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED);
    }

    private static long countOpenCandidates(Search search) {
        return search.getOpenTasks().stream().filter(ChurnTest::isCandidate).count();
    }

    private static boolean isCandidate(Task task) {
        return task instanceof Task.Run run && run.purpose() == Purpose.CANDIDATE;
    }

    private static Membership getMembership(SimulatedCluster cluster) {
        return cluster.checker.getState().getMembership();
    }
}
