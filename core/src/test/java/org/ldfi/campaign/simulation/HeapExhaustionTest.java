package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.campaign.state.StrategyInterceptor;
import org.ldfi.solver.Finding;
import org.ldfi.solver.SearchOptions;

/** A search that exhausts the heap of any of the coordinators ends at most its own campaign, and all coordinators agree. */
class HeapExhaustionTest {
    private static final long TIMEOUT_MS = 600_000;

    private final SimulatedCluster cluster = SimulatedCluster.start(4, CoordinatorOptions.DEFAULT);
    private final CampaignDefinition.Builder large = defineCampaign("large");
    private final Set<String> publishedIds = new HashSet<>();
    private final Set<SimulatedCoordinator> exhaustedNodes = new HashSet<>();

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.seedCount", 24));
    }

    @Test
    void onEveryCoordinatorItEndsTheCampaignWithItsResults() throws ReflectiveOperationException {
        long largeId = cluster.submit(large);
        long otherId = cluster.submit(defineCampaign("other"));
        cluster.simulator.runUntil(() -> !collectFindings(largeId).isEmpty(), TIMEOUT_MS);

        exhaustHeaps(cluster.consensus.nodes, largeId, 0);
        CampaignStatus status = awaitRecordedEnd(largeId);

        assertThat(status.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_LIMIT_EXCEEDED);
        assertThat(status.getSummary().getStopMessage()).contains("exhausted the heap");
        assertThat(cluster.consensus.nodes).allMatch(node -> node.getProcess().isAlive());
        assertCompletionAfterResume(largeId, otherId);
    }

    @Test
    void onAFollowerItChangesNoAnswer() throws ReflectiveOperationException {
        long largeId = cluster.submit(large);
        cluster.simulator.runFor(300);

        exhaustHeaps(List.of(cluster.getFollower()), largeId, 0);

        assertComplete(largeId);
        assertAgreement();
        assertThat(exhaustedNodes).hasSize(1);
    }

    @Test
    void statusSaysThatALeaderHasDiscardedTheSearchOfAnEndedCampaign() throws ReflectiveOperationException {
        long largeId = cluster.submit(large.setMaxExperiments(10));
        cluster.simulator.runFor(300);
        SimulatedCoordinator follower = cluster.getFollower();
        exhaustHeaps(List.of(follower), largeId, 0);
        CampaignStatus ended = awaitRecordedEnd(largeId);
        assertThat(exhaustedNodes).containsExactly(follower);
        assertThat(ended.getNoticesList()).noneMatch(notice -> notice.contains("discarded"));

        for (int attempt = 0; attempt < 100 && !cluster.getLeader().equals(follower); attempt++) {
            cluster.getLeader().restart();
            cluster.getStatus(largeId);
        }

        CampaignStatus status = cluster.getStatus(largeId);
        assertThat(status.getSummary()).isEqualTo(ended.getSummary());
        assertThat(status.getNoticesList()).last().asString().contains("discarded", "starts the search again");
        large.clearMaxExperiments();
        assertCompletionAfterResume(largeId, cluster.submit(defineCampaign("other")));
        assertThat(cluster.getStatus(largeId).getNoticesList()).noneMatch(notice -> notice.contains("discarded"));
    }

    /** The seed selects the coordinators and the call that fail, and when leaders die and the campaign is cancelled and resumed. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void noAcknowledgedResultOrPublishedFindingIsLost(int seed) throws ReflectiveOperationException {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        long largeId = cluster.submit(large);
        long otherId = cluster.submit(defineCampaign("other").setExperimentDelayMs(500));
        cluster.simulator.runFor(300);
        List<SimulatedCoordinator> nodes = new ArrayList<>(cluster.consensus.nodes);
        Collections.shuffle(nodes, random);
        exhaustHeaps(nodes.subList(0, 1 + random.nextInt(3)), largeId, random.nextInt(100));
        cluster.simulator.runUntil(() -> !exhaustedNodes.isEmpty(), TIMEOUT_MS);

        for (int round = 0; round < 3; round++) {
            cluster.simulator.runFor(random.nextInt(1 << random.nextInt(12)));
            if (random.nextInt(4) == 0) {
                cluster.call(coordinator -> coordinator.cancelCampaign(
                        CancelRequest.newBuilder().setCampaignId(largeId).build()));
                resumeCampaign();
            }
            SimulatedCoordinator leader = cluster.getLeader();
            collectFindings(largeId);
            if (random.nextBoolean()) {
                leader.saveSnapshot();
            }
            leader.restart();
            cluster.getStatus(otherId);
        }

        assertThat(awaitRecordedEnd(largeId).getSummary().getStopReason())
                .isIn(StopReason.STOP_REASON_LIMIT_EXCEEDED, StopReason.STOP_REASON_COMPLETE);
        assertCompletionAfterResume(largeId, otherId);
    }

    private CampaignDefinition.Builder defineCampaign(String name) {
        return cluster.defineCampaign(name, Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED)
                .setExperimentDelayMs(100);
    }

    /** On each of {@code nodes}, every call into the search from the call {@code callIndex} on fails. */
    private void exhaustHeaps(List<SimulatedCoordinator> nodes, long campaignId, int callIndex)
            throws ReflectiveOperationException {
        for (SimulatedCoordinator node : nodes) {
            Campaign campaign = ((CampaignStateMachine) StrategyInterceptor.findField(node.getCoordinator(), "state")
                            .get(node.getCoordinator()))
                    .getCampaign(campaignId);
            int[] callCount = {0};
            StrategyInterceptor.interceptStrategy(campaign, method -> {
                if (isApplyingEntry() && callCount[0]++ >= callIndex) {
                    exhaustedNodes.add(node);
                    throw new OutOfMemoryError("injected failure");
                }
            });
        }
    }

    private static boolean isApplyingEntry() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".HeapGuard")));
    }

    private Set<String> collectFindings(long campaignId) {
        publishedIds.addAll(
                listFindingIds(cluster.getCampaign(campaignId).getStatus(0).build()));
        return publishedIds;
    }

    private static List<String> listFindingIds(CampaignStatus status) {
        return CampaignClient.decodeFindings(status).stream().map(Finding::id).toList();
    }

    private CampaignStatus awaitRecordedEnd(long campaignId) {
        cluster.simulator.runUntil(
                () -> !cluster.getCampaign(campaignId).isRunning()
                        && !cluster.getCampaign(campaignId).isEndPending(),
                TIMEOUT_MS);
        CampaignStatus status = cluster.getStatus(campaignId);
        assertThat(listFindingIds(status)).containsAll(publishedIds);
        return status;
    }

    private void assertCompletionAfterResume(long largeId, long otherId) {
        assertComplete(otherId);
        assertAgreement();
        resumeCampaign();
        assertComplete(largeId);
        assertAgreement();
    }

    private void resumeCampaign() {
        // A new search uses the task ids again.
        cluster.checker.clearCountedTasks();
        cluster.resume(large);
    }

    private void assertAgreement() {
        cluster.simulator.runFor(2_000);
        cluster.checker.checkFinalState();
    }

    private void assertComplete(long campaignId) {
        assertThat(awaitRecordedEnd(campaignId).getSummary().getStopReason())
                .isEqualTo(StopReason.STOP_REASON_COMPLETE);
    }
}
