package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.model.Evidence;
import org.ldfi.model.Request;
import org.ldfi.solver.RequestTable;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;

class SizeLimitTest {
    @Test
    void concurrentSubmissionsAreAdmittedOnlyWhileTheyFit() {
        SimulatedCluster cluster = SimulatedCluster.start(1, CoordinatorOptions.DEFAULT.withMaxRunningBytes(1_000_000));
        CampaignDefinition.Builder first = defineSampledCampaign(cluster, "first");
        CampaignDefinition.Builder second = defineSampledCampaign(cluster, "second");

        assertThatThrownBy(() -> cluster.call(coordinator -> CompletableFuture.allOf(
                                coordinator.submitCampaign(SubmitRequest.newBuilder()
                                        .setDefinition(first)
                                        .build()),
                                coordinator.submitCampaign(SubmitRequest.newBuilder()
                                        .setDefinition(second)
                                        .build()))
                        .thenApply(unused -> "admitted")))
                .hasMessageContaining("wait for a campaign to end");

        assertThat(streamCommands(cluster).filter(Command::hasSubmission)).hasSize(1);
        assertThat(cluster.submit(first)).isEqualTo(1);
        cluster.call(coordinator -> coordinator.cancelCampaign(
                CancelRequest.newBuilder().setCampaignId(1).build()));
        assertThat(cluster.submit(second)).isEqualTo(2);
        assertThatThrownBy(() -> cluster.resume(first)).hasMessageContaining("wait for a campaign to end");
        assertThat(cluster.getCampaign(2).isRunning()).isTrue();
    }

    @Test
    void aCampaignWhoseDecodedRequestsExceedTheLimitIsNotLogged() {
        SimulatedCluster cluster = SimulatedCluster.start(1, CoordinatorOptions.DEFAULT.withMaxRunningBytes(100_000));
        CampaignDefinition.Builder definition = defineSampledCampaign(cluster, "large");
        assertThat(definition.build().getSerializedSize()).isLessThan(10_000);

        assertThatThrownBy(() -> cluster.submit(definition)).hasMessageContaining("use fewer requests or seeds");

        assertThat(streamCommands(cluster)).noneMatch(Command::hasSubmission);
    }

    @Test
    void aCampaignThatIsTooLargeEndsWithItsFindingsWhileAnotherFinishes() {
        SimulatedCluster cluster = SimulatedCluster.start(4, CoordinatorOptions.DEFAULT.withMaxRunningBytes(60_000));
        long smallId =
                cluster.submit(cluster.defineCampaign("small", Meshes.createFanOut(2), 1, SearchOptions.Mode.WHOLE_RUN)
                        .setExperimentDelayMs(20_000));
        long largeId = cluster.submit(cluster.defineCampaign("large", Meshes.EXAMPLE, 3, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(60));

        CampaignSummary large = cluster.awaitEnd(largeId, 100_000);

        assertThat(large.getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(large.getStopReason()).isEqualTo(StopReason.STOP_REASON_LIMIT_EXCEEDED);
        assertThat(large.getStopMessage()).contains("the limit is 58 KiB", "raise that heap");
        assertThat(cluster.getStatus(largeId).getFindingsList()).isNotEmpty();
        assertThat(cluster.getCampaign(smallId).isRunning()).isTrue();
        assertThat(cluster.awaitEnd(smallId, 600_000).getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
    }

    /** Its 4,096 requested runs take 4 MB, and its stored bytes far less. */
    @Test
    void aCampaignWhoseRequestedRunsDoNotFitEndsWhileAnotherFinishes() {
        SimulatedCluster cluster =
                SimulatedCluster.start(4, CoordinatorOptions.DEFAULT.withMemoryLimits(1_500_000, 3_000_000));
        long smallId =
                cluster.submit(cluster.defineCampaign("small", Meshes.createFanOut(2), 1, SearchOptions.Mode.WHOLE_RUN)
                        .setExperimentDelayMs(20_000));
        CampaignDefinition.Builder definition = defineWideCampaign(cluster, "large");

        CampaignSummary large = cluster.awaitEnd(cluster.submit(definition), 100_000);

        assertThat(large.getStopReason()).isEqualTo(StopReason.STOP_REASON_LIMIT_EXCEEDED);
        assertThat(large.getStopMessage()).contains("the limit is 2929 KiB, half of the coordinator's heap");
        assertThat(large.getConfirmedFindingCount()).isPositive();
        assertThat(cluster.awaitEnd(smallId, 600_000).getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
    }

    @Test
    void theLimitsFollowAFollowerThatRestartsWithASmallerHeap() {
        SimulatedCluster cluster =
                SimulatedCluster.start(4, CoordinatorOptions.DEFAULT.withMemoryLimits(6_000_000, 12_000_000));
        long id = cluster.submit(defineWideCampaign(cluster, "large"));

        cluster.consensus.minHeapRatio = 0.25;

        assertThat(cluster.awaitEnd(id, 100_000).getStopMessage())
                .contains("the limit is 2929 KiB, half of the smallest coordinator's heap");
    }

    @Test
    void aSubmissionWaitsWhileTheRequestedRunsOfOthersLeaveLittleRoom() {
        SimulatedCluster cluster =
                SimulatedCluster.start(4, CoordinatorOptions.DEFAULT.withMemoryLimits(2_300_000, 4_600_000));
        long id = cluster.submit(defineWideCampaign(cluster, "first"));
        cluster.simulator.runUntil(
                () -> cluster.getCampaign(id).getSearch().getOpenTasks().size() >= 4_096, 100_000);

        assertThatThrownBy(() -> cluster.submit(defineWideCampaign(cluster, "second")))
                .hasMessageContaining("wait for a campaign to end");

        assertThat(cluster.getCampaign(id).isRunning()).isTrue();
    }

    private static CampaignDefinition.Builder defineWideCampaign(SimulatedCluster cluster, String name) {
        cluster.checker.comparesWithOracle = false;
        return cluster.defineCampaign(name, Meshes.createFanOut(35), 2, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(100);
    }

    @Test
    void aLongHistoryIsReplayedInSeveralEntriesAlsoAcrossARestart() {
        SimulatedCluster cluster = SimulatedCluster.start(20, CoordinatorOptions.DEFAULT);
        CampaignDefinition.Builder definition = runCampaignWithLongHistory(cluster);
        SimulatedCoordinator follower = cluster.getFollower();
        cluster.simulator.schedule(12, () -> {
            follower.saveSnapshot();
            follower.restart();
        });

        cluster.resume(definition.setMaxExperiments(1_100));

        assertThat(cluster.awaitEnd(1, 100_000).getExperimentCount()).isEqualTo(1_100);
        assertThat(streamCommands(cluster).filter(Command::hasReplayCampaignId)).hasSizeGreaterThan(1);
    }

    @Test
    void aSlowReplayIsAnsweredInSteps() {
        SimulatedCluster cluster = new SimulatedCluster(new Simulator(1), 1, CoordinatorOptions.DEFAULT);
        cluster.addWorker(20);
        CampaignDefinition.Builder definition = runCampaignWithLongHistory(cluster);
        SubmitRequest request = SubmitRequest.newBuilder()
                .setDefinition(definition.setMaxExperiments(1_100))
                .setResume(true)
                .build();
        CompletableFuture<SubmitReply> reply = cluster.client.call(coordinator -> coordinator.submitCampaign(request));
        cluster.simulator.runUntil(() -> streamCommands(cluster).anyMatch(Command::hasReplayCampaignId), 1_000);

        cluster.getLeader().getProcess().pause(6_000);
        cluster.simulator.runUntil(reply::isDone, 10_000);

        assertThat(reply.join().getIsReplaying()).isTrue();
        cluster.resume(definition);
        assertThat(cluster.awaitEnd(1, 100_000).getExperimentCount()).isEqualTo(1_100);
    }

    private static CampaignDefinition.Builder runCampaignWithLongHistory(SimulatedCluster cluster) {
        cluster.checker.comparesWithOracle = false;
        CampaignDefinition.Builder definition = cluster.defineCampaign(
                        "long", Meshes.createFanOut(20), 2, SearchOptions.Mode.WHOLE_RUN)
                .setMaxExperiments(1_000);
        // Each result then takes 3 KB.
        cluster.getTarget("long").behaviour = (run, evidence) ->
                new Evidence(evidence.passed(), evidence.reason(), "v".repeat(3_000), true, true, evidence.spans());
        cluster.awaitEnd(cluster.submit(definition), 100_000);
        return definition;
    }

    private static Stream<Command> streamCommands(SimulatedCluster cluster) {
        return cluster.consensus.committed.stream()
                .flatMap(entry -> SolverCodec.parseMessage(LogEntry.parser(), entry.data()).getCommandsList().stream());
    }

    private static CampaignDefinition.Builder defineSampledCampaign(SimulatedCluster cluster, String name) {
        cluster.checker.comparesWithOracle = false;
        CampaignDefinition.Builder definition =
                cluster.defineCampaign(name, Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN);
        definition
                .getSearchOptionsBuilder()
                .setRequestTable(RequestTable.encodeRequests(IntStream.range(0, 1000)
                        .mapToObj(index -> new Request(Map.of("session", "s" + index)))
                        .iterator()));
        return definition.setExperimentDelayMs(20_000);
    }
}
