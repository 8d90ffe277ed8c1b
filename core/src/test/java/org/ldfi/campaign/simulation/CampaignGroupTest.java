package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Retention;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.model.CapacityException;
import org.ldfi.solver.SearchOptions;

/** The cluster keeps, cancels and deletes a campaign with parts as a whole. Times here are virtual. */
class CampaignGroupTest {
    private static final long MIN_AGE_MS = 60_000;
    private static final long SLOW_DELAY_MS = 3_600_000;

    private final SimulatedCluster cluster = SimulatedCluster.start(
            3,
            CoordinatorOptions.DEFAULT.withRetention(Retention.newBuilder()
                    .setMaxCampaignCount(1)
                    .setMaxBytes(Long.MAX_VALUE)
                    .setMinAgeMs(MIN_AGE_MS)
                    .build()));
    private final CampaignClient client = SimulatedGroup.createClient(cluster);

    @Test
    void aCancellationRefusesLaterPartsUntilACommandResumesTheCampaign() {
        SimulatedGroup group = defineGroup("night", 3, SLOW_DELAY_MS);
        GroupSubmitter run = group.createSubmitter(true);
        long id = run.submitPart(1, group.parts().get(1)).getCampaignId();

        client.cancelGroup(id);

        assertThat(run.submitPart(0, group.parts().get(0)).getIsCancelled()).isTrue();
        assertThat(run.submitPart(1, group.parts().get(1)).getIsCancelled()).isTrue();
        assertThat(group.submitAllParts(false)).isEqualTo(id);
        assertThat(listStopReasons(id)).containsExactly(StopReason.STOP_REASON_CANCELLED);

        group.submitAllParts(true);

        assertThat(client.getGroup(id).listRunningIds()).hasSize(3);
        assertThat(client.getGroup(id).isCancelled()).isFalse();
    }

    @Test
    void aRetryRunsThePartsThatARefusalHasStopped() {
        long otherId = defineGroup("other", 98, SLOW_DELAY_MS).submitAllParts(false);
        SimulatedGroup group = defineGroup("night", 4, 0);

        assertThatThrownBy(() -> defineGroup("night", 4, SLOW_DELAY_MS).submitAllParts(false))
                .hasMessageContaining("part 3 of 4 was refused")
                .hasCauseInstanceOf(CapacityException.class);
        GroupStatus refused = client.findGroup("night").orElseThrow();
        assertThat(refused.isRunning()).isFalse();
        client.cancelGroup(otherId);

        assertThat(group.submitAllParts(false)).isEqualTo(refused.getId());
        assertThat(listStopReasons(refused.getId())).hasSize(4).doesNotContain(StopReason.STOP_REASON_CANCELLED);
    }

    @Test
    void aKeyNamesOneCampaignWithOrWithoutParts() {
        long dividedId = defineGroup("divided", 2, SLOW_DELAY_MS).submitAllParts(false);
        long undividedId = cluster.submit(definePart("undivided", 0).toBuilder());
        client.cancelGroup(dividedId);

        assertThatThrownBy(() -> client.submitCampaign(definePart("divided", 0)))
                .hasMessageContaining("belongs to campaign " + dividedId);
        assertThatThrownBy(() -> defineGroup("divided", 3, 0).submitAllParts(true))
                .hasMessageContaining("belongs to campaign " + dividedId);
        assertThatThrownBy(() -> defineGroup("undivided", 2, 0).submitAllParts(false))
                .hasMessageContaining("belongs to campaign " + undividedId);
        assertThatThrownBy(() -> defineGroup("", 2, 0).submitAllParts(false)).hasMessageContaining("has 0 characters");
        assertThat(client.listCampaigns()).hasSize(3);
        assertThat(client.getGroup(dividedId).isRunning()).isFalse();
    }

    @Test
    void aKeyIsRefusedForAnotherRegisteredTargetWithTheSameCommandLine() {
        CampaignDefinition.Builder definition =
                definePart("checkout", 0).toBuilder().setSubmissionKey("nightly");
        definition.getTargetBuilder().setDigest("digest of the command line");
        long id = cluster.submit(definition);

        definition.getTargetBuilder().setName("billing");

        assertThatThrownBy(() -> cluster.submit(definition)).hasMessageContaining("belongs to campaign " + id);
    }

    @Test
    void aKeyInTheFormOfAPartsKeyJoinsNoOtherCampaign() {
        long id = cluster.submit(definePart("night#part-1", SLOW_DELAY_MS).toBuilder());

        assertThatThrownBy(() -> defineGroup("night", 2, 0).submitAllParts(false))
                .hasMessageContaining("belongs to campaign " + id);

        assertThat(client.getGroup(id).isDivided()).isFalse();
        assertThat(client.getGroup(id).isRunning()).isTrue();
    }

    @Test
    void theKeyOfACancelledPartIsRefusedForAnotherTarget() {
        long id = defineGroup("night", 2, 0).submitAllParts(false);
        client.cancelGroup(id);
        CampaignDefinition.Builder other =
                cluster.defineCampaign("night#part-1", Meshes.createFanOut(2), 2, SearchOptions.Mode.GUARDED);

        assertThatThrownBy(() -> cluster.submit(other)).hasMessageContaining("belongs to campaign " + (id + 1));
    }

    @Test
    void retentionCountsFromTheEndOfTheLastPartAndDeletesAllParts() {
        SimulatedGroup group = SimulatedGroup.create(
                cluster, "night", List.of(definePart("quick", 0), definePart("slow", SLOW_DELAY_MS)));
        long id = group.submitAllParts(false);
        cluster.awaitEnd(id, 5_000);

        endCampaignAfter(2 * MIN_AGE_MS, "first");
        client.cancelCampaign(id + 1);
        endCampaignAfter(MIN_AGE_MS / 2, "second");
        assertThat(listStopReasons(id))
                .containsExactly(StopReason.STOP_REASON_COMPLETE, StopReason.STOP_REASON_CANCELLED);

        endCampaignAfter(MIN_AGE_MS, "third");
        assertThatThrownBy(() -> client.getGroup(id)).hasMessageContaining("no longer retained");
        assertThatThrownBy(() -> client.getGroup(id + 1)).hasMessageContaining("no longer retained");
        assertThat(client.findGroup("night")).isEmpty();
    }

    @Test
    void aWaitForAGroupEndsWithItsFirstAwaitedPart() {
        long id = SimulatedGroup.create(
                        cluster, "night", List.of(definePart("slow", SLOW_DELAY_MS), definePart("quick", 10)))
                .submitAllParts(false);

        GroupStatus status = client.awaitGroup(id, List.of(id, id + 1), Duration.ofSeconds(10));

        assertThat(status.listRunningIds()).containsExactly(id);
    }

    @Test
    void aGroupIsDrivenUntilItsClientFinishesOrFallsSilent() {
        long id = defineGroup("night", 2, 0).submitAllParts(false);

        client.sendHeartbeat("night", true);
        assertThat(client.getGroup(id).isDriven()).isTrue();
        client.sendHeartbeat("night", false);
        assertThat(client.getGroup(id).isDriven()).isFalse();

        client.sendHeartbeat("night", true);
        cluster.simulator.runFor(10_000);
        assertThat(client.getGroup(id).isDriven()).isFalse();
    }

    @Test
    void aNewLeaderAwaitsTheHeartbeatOfAGroupWithMissingParts() {
        SimulatedGroup group = defineGroup("night", 2, 0);
        long id =
                group.createSubmitter(true).submitPart(0, group.parts().get(0)).getCampaignId();
        long submittedId = defineGroup("submitted", 2, 0).submitAllParts(false);
        cluster.simulator.runUntil(
                () -> !cluster.getCampaign(submittedId).isRunning()
                        && !cluster.getCampaign(submittedId + 1).isRunning(),
                60_000);
        client.sendHeartbeat("night", true);

        cluster.getLeader().restart();

        assertThat(client.getGroup(id).isDriven()).isTrue();
        assertThat(client.getGroup(submittedId).isDriven()).isFalse();
        cluster.simulator.runFor(10_000);
        assertThat(client.getGroup(id).isDriven()).isFalse();
    }

    @Test
    void aNewLeaderAwaitsTheHeartbeatOfAGroupThatARunMayBeResuming() {
        CampaignDefinition limited =
                definePart("limited", 0).toBuilder().setMaxExperiments(1).build();
        long id = SimulatedGroup.create(cluster, "night", List.of(limited, limited))
                .submitAllParts(false);
        long undividedId = cluster.submit(limited.toBuilder());
        List.of(id, id + 1, undividedId).forEach(campaignId -> cluster.awaitEnd(campaignId, 60_000));

        cluster.getLeader().restart();

        assertThat(client.getGroup(id).isDriven()).isTrue();
        assertThat(client.getGroup(undividedId).isDriven()).isFalse();
    }

    private void endCampaignAfter(long delayMs, String key) {
        cluster.simulator.runFor(delayMs);
        client.cancelGroup(client.submitCampaign(definePart(key, 0)).getCampaignId());
    }

    private List<StopReason> listStopReasons(long campaignId) {
        return client.getGroup(campaignId).listSummaries().stream()
                .map(CampaignSummary::getStopReason)
                .toList();
    }

    private SimulatedGroup defineGroup(String key, int partCount, long delayMs) {
        return SimulatedGroup.create(
                cluster,
                key,
                IntStream.range(0, partCount)
                        .mapToObj(index -> definePart("flow-" + index, delayMs))
                        .toList());
    }

    private CampaignDefinition definePart(String name, long delayMs) {
        return cluster.defineCampaign(name, Meshes.EXAMPLE, 1, SearchOptions.Mode.GUARDED)
                .setExperimentDelayMs(delayMs)
                .build();
    }
}
