package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.solver.SearchOptions;

class VerdictGatingTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(3, CoordinatorOptions.DEFAULT.withMinWorkers(3));
    private final CampaignDefinition.Builder definition =
            cluster.defineCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED);

    @Test
    void aMissingCoordinatorWithholdsEveryVerdictButNotTheFindings() {
        SimulatedCoordinator follower = cluster.getFollower();
        follower.getProcess().kill();
        long id = cluster.submit(definition);

        CampaignStatus status = assertWithheld(id, follower.host + " is missing");
        assertThat(status.getFindingsList()).isNotEmpty();

        follower.restart();
        assertThat(cluster.awaitEnd(id, 3_000).getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
    }

    @Test
    void theBarrierAloneWithholdsTheVerdictFromACoordinatorThatSeemsHealthy() {
        cluster.consensus.reportsBlockers = false;
        cluster.network.cutLink(cluster.getFollower().host, cluster.getLeader().host);
        long id = cluster.submit(definition);

        assertWithheld(id, "answered the barrier");

        cluster.network.healLinks();
        assertThat(cluster.awaitEnd(id, 5_000).getCompleteUpTo()).isEqualTo(2);
    }

    @Test
    void tooFewWorkersWithholdTheVerdictUntilTheMissingOneIsRetired() {
        cluster.workers.get(0).getProcess().kill();
        long id = cluster.submit(definition);

        assertWithheld(id, "live workers is 2, and min_workers is 3");

        assertThat(changeMembership(MembershipRequest.newBuilder().setRetireWorkerId("worker-0"))
                        .getMinWorkers())
                .isEqualTo(2);
        assertThat(cluster.awaitEnd(id, 1_000).getCompleteUpTo()).isEqualTo(2);
        cluster.workers.get(0).restart();
        cluster.simulator.runUntil(cluster.workers.get(0).getTermination()::isDone, 1_000);
    }

    @Test
    void aWorkerThatOnceCameAndWentDoesNotKeepRetireFromLoweringMinWorkers() {
        SimulatedWorker temporary = cluster.addWorker(1);
        cluster.simulator.runFor(2_000);
        temporary.shutdown();
        cluster.workers.get(2).getProcess().kill();
        cluster.simulator.runFor(12_000);

        assertThat(changeMembership(MembershipRequest.newBuilder().setRetireWorkerId("worker-2"))
                        .getMinWorkers())
                .isEqualTo(2);
        assertThat(cluster.awaitEnd(cluster.submit(definition), 5_000).getCompleteUpTo())
                .isEqualTo(2);
    }

    @Test
    void retiringASpareWorkerKeepsMinWorkers() {
        SimulatedWorker spare = cluster.addWorker(1);
        cluster.simulator.runFor(2_000);

        assertThat(changeMembership(MembershipRequest.newBuilder().setRetireWorkerId(spare.host))
                        .getMinWorkers())
                .isEqualTo(3);
    }

    /** The silent worker keeps the full eviction timeout, because it may have to confirm a failure. */
    @Test
    void aSilentWorkerWithholdsTheVerdictUntilItIsEvicted() {
        changeMembership(MembershipRequest.newBuilder().setSetMinWorkers(1));
        cluster.workers.get(2).shutdown();
        definition.getTargetBuilder().clearIsSelfContained();
        cluster.workers.get(0).getProcess().pause(1_000_000);
        long id = cluster.submit(definition);

        cluster.simulator.runFor(6_000);
        assertThat(cluster.getStatus(id).getVerdictBlockers(0).getReason()).contains("silent", "worker-0");
        assertThat(cluster.getStatus(id).getSummary().hasCompleteUpTo()).isFalse();

        cluster.awaitEnd(id, cluster.options.evictionTimeoutMs());
        assertThat(cluster.checker.getState().getMembership().getState("worker-0"))
                .isEqualTo(WorkerState.WORKER_STATE_EVICTED);
    }

    @Test
    void theFailedBarrierOfAnEndedCampaignDoesNotCostALaterOneItsCompleteSize() {
        cluster.consensus.reportsBlockers = false;
        cluster.network.cutLink(cluster.getFollower().host, cluster.getLeader().host);
        assertThat(cluster.awaitEnd(cluster.submit(definition.setMaxDurationMs(5_000)), 10_000)
                        .getStopMessage())
                .contains("answered the barrier");
        cluster.simulator.runFor(5_000);
        cluster.network.healLinks();
        cluster.simulator.runFor(5_000);
        CampaignDefinition.Builder later = cluster.defineCampaign(
                        "later", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN)
                .setMaxExperiments(Meshes.EXAMPLE.requests().size());

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(later), 10_000);

        assertThat(summary.hasCompleteUpTo()).isTrue();
        assertThat(summary.getStopMessage()).isEmpty();
    }

    @Test
    void aSilentWorkerIsNotEvictedEarlyWhileNoVerdictWaits() {
        changeMembership(MembershipRequest.newBuilder().setSetMinWorkers(2));
        cluster.workers.get(0).getProcess().pause(1_000_000);
        long id = cluster.submit(definition.setExperimentDelayMs(10_000));

        cluster.simulator.runFor(6_000);

        assertThat(cluster.getStatus(id).getVerdictBlockers(0).getReason()).contains("silent", "worker-0");
    }

    @Test
    void aRedundantWorkerIsEvictedAfterTheSilenceTimeoutAndBeforeAnyVerdict() {
        changeMembership(MembershipRequest.newBuilder().setSetMinWorkers(2));
        cluster.workers.get(0).getProcess().pause(1_000_000);
        long id = cluster.submit(definition);

        cluster.simulator.runFor(cluster.options.silenceTimeoutMs() - cluster.options.heartbeatIntervalMs() / 2);
        assertThat(cluster.checker.getState().getMembership().getState("worker-0"))
                .isEqualTo(WorkerState.WORKER_STATE_LIVE);
        cluster.simulator.runUntil(
                () -> cluster.checker.getState().getMembership().getState("worker-0") != WorkerState.WORKER_STATE_LIVE
                        || cluster.getCampaign(id).getStatus(0).getSummary().hasCompleteUpTo(),
                cluster.options.silenceTimeoutMs());
        assertThat(cluster.getCampaign(id).getStatus(0).getSummary().hasCompleteUpTo())
                .isFalse();

        cluster.awaitEnd(id, cluster.options.evictionTimeoutMs());
        assertThat(cluster.checker.getState().getMembership().getState("worker-0"))
                .isEqualTo(WorkerState.WORKER_STATE_EVICTED);
    }

    @Test
    void aSilentWorkerIsNotEvictedEarlyIfTheRestAreTooFew() {
        cluster.workers.get(0).getProcess().pause(1_000_000);
        long id = cluster.submit(definition);

        cluster.simulator.runFor(6_000);

        assertThat(cluster.getStatus(id).getVerdictBlockers(0).getReason()).contains("silent", "worker-0");
    }

    @Test
    void theClusterStatusTellsAWaitForAVerdictFromAWaitForAWorker() {
        cluster.getFollower().getProcess().kill();
        cluster.submit(definition);
        cluster.simulator.runFor(5_000);
        cluster.workers.forEach(SimulatedWorker::shutdown);
        cluster.submit(definition.setSubmissionKey("second"));
        cluster.simulator.runFor(20_000);

        assertThat(cluster.call(coordinator -> coordinator.getClusterStatus(ClusterStatusRequest.getDefaultInstance()))
                        .getWaitsList())
                .satisfiesExactly(
                        concluded -> {
                            assertThat(concluded.getVerdictWaitMs()).isBetween(20_000L, 26_000L);
                            assertThat(concluded.getWorkerWaitMs()).isZero();
                        },
                        unserved -> {
                            assertThat(unserved.getVerdictWaitMs()).isZero();
                            assertThat(unserved.getWorkerWaitMs()).isBetween(19_000L, 21_000L);
                        });
    }

    @Test
    void aWorkerThatShutsDownCleanlyNeedsNoEviction() {
        changeMembership(MembershipRequest.newBuilder().setSetMinWorkers(2));
        cluster.workers.get(0).shutdown();

        assertThat(cluster.awaitEnd(cluster.submit(definition), 1_500).getCompleteUpTo())
                .isEqualTo(2);
    }

    @Test
    void aBudgetThatEndsWhileDegradedGivesIncomplete() {
        cluster.getFollower().getProcess().kill();

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(definition.setMaxDurationMs(10_000)), 11_000);

        assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_MAX_DURATION);
        assertThat(summary.hasCompleteUpTo()).isFalse();
        assertThat(summary.getStopMessage())
                .contains("withheld", cluster.getFollower().host + " is missing", "restart it");
    }

    @Test
    void aBudgetThatEndsOnAHealthyClusterKeepsTheSizesThatAreComplete() {
        CampaignDefinition.Builder limited = cluster.defineCampaign(
                        "limited", Meshes.EXAMPLE, 3, SearchOptions.Mode.WHOLE_RUN)
                .setMaxExperiments(30);

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(limited), 5_000);

        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_MAX_EXPERIMENTS);
        assertThat(summary.getExperimentCount()).isEqualTo(30);
        assertThat(summary.getStopMessage()).isEmpty();
        assertThat(summary.getCompleteUpTo()).isEqualTo(1);
    }

    private CampaignStatus assertWithheld(long id, String reason) {
        cluster.simulator.runFor(60_000);
        CampaignStatus status = cluster.getStatus(id);
        assertThat(cluster.getCampaign(id).getUnpublishedSize()).isEqualTo(2);
        assertThat(status.getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_NONE);
        assertThat(status.getSummary().hasCompleteUpTo()).isFalse();
        assertThat(status.getVerdictBlockersList()).singleElement().satisfies(blocker -> {
            assertThat(blocker.getReason()).contains(reason);
            assertThat(blocker.getRemedy()).isNotEmpty();
        });
        return status;
    }

    private ClusterStatus changeMembership(MembershipRequest.Builder request) {
        return cluster.call(coordinator -> coordinator.changeMembership(request.build()));
    }
}
