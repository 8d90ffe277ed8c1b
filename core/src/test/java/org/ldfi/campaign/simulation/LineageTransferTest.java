package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.BlobKind;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignUpdate;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.simulation.SimulatedChunkPath.Delivery;
import org.ldfi.solver.SearchOptions;

/** How blobs reach the workers. The checker compares every verdict with the oracle. */
class LineageTransferTest {
    private static final int WORKER_COUNT = 100;

    private final SimulatedCluster cluster =
            SimulatedCluster.start(WORKER_COUNT, CoordinatorOptions.DEFAULT.withMaxInlineBytes(0));
    private final CampaignDefinition.Builder definition =
            cluster.defineCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED);
    private final List<Delivery> deliveries = cluster.chunkPath.deliveries;

    @Test
    void followersServeEveryBlobAndOnlyWorkersWithATaskGetLineage() {
        Set<String> leasingHosts = new HashSet<>();
        for (SimulatedWorker worker : cluster.workers) {
            worker.pollListener = reply -> reply.getCampaignsList().stream()
                    .map(CampaignUpdate::getLeasesCount)
                    .filter(count -> count > 0)
                    .forEach(count -> leasingHosts.add(worker.host));
        }

        runCampaign();

        assertThat(deliveries).noneMatch(Delivery::isFromLeader);
        assertThat(listHosts(BlobKind.BLOB_KIND_DELTAS)).isNotEmpty().isSubsetOf(leasingHosts);
        assertThat(leasingHosts).hasSizeLessThan(WORKER_COUNT);
    }

    @Test
    void aScriptGoesOnlyToTheWorkerThatRunsItsProbe() {
        cluster.getTarget("example").probeBehaviour = (host, trace) -> trace;
        definition.getSearchOptionsBuilder().setPacking(SearchOptions.Packing.ON.name());

        runCampaign();

        assertThat(deliveries.stream()
                        .map(Delivery::request)
                        .filter(request -> request.getKind() == BlobKind.BLOB_KIND_SCRIPT)
                        .map(ChunkRequest::getItemIndex))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void theLeaderServesWhatBothFollowersDamage() {
        cluster.chunkPath.faultProbability = 1;
        cluster.chunkPath.isFaulty = node -> node.getLeadingTerm() == 0;

        runCampaign();

        assertThat(deliveries).anyMatch(Delivery::isFromLeader);
    }

    @Test
    void noWorkerFallsSilentWhileNoChunkArrivesIntact() {
        cluster.chunkPath.faultProbability = 1;
        long id = cluster.submit(definition);
        for (int second = 0; second < 20; second++) {
            cluster.simulator.runFor(1_000);
            assertThat(cluster.getStatus(id).getLiveWorkerCount()).isEqualTo(WORKER_COUNT);
        }
        assertThat(cluster.getTarget("example").runs).isEmpty();

        cluster.chunkPath.faultProbability = 0;

        assertThat(cluster.awaitEnd(id, 60_000).getCompleteUpTo()).isEqualTo(2);
    }

    @Test
    void aLargeBlobArrivesInSeveralRepliesAtALimitedRate() {
        String padding = new Random(1)
                .ints(1_500_000, '0', '2')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
        definition.putLabels("padding", padding);

        runCampaign();

        assertThat(deliveries).anyMatch(delivery -> delivery.request().getChunkIndex() > 0);
        long firstMs = deliveries.get(0).timeMs();
        long byteCount = 0;
        for (Delivery delivery : deliveries) {
            // Two followers send 40,000 bytes a millisecond, and each may have begun one reply.
            assertThat(byteCount).isLessThan(2 * (40_000 * (delivery.timeMs() - firstMs + 100) + 500_000));
            byteCount += delivery.byteCount();
        }
        assertThat(byteCount).isGreaterThan(20_000_000);
    }

    private void runCampaign() {
        assertThat(cluster.awaitEnd(cluster.submit(definition), 60_000).getCompleteUpTo())
                .isEqualTo(2);
    }

    private Set<String> listHosts(BlobKind kind) {
        return deliveries.stream()
                .filter(delivery -> delivery.request().getKind() == kind)
                .map(Delivery::workerHost)
                .collect(Collectors.toSet());
    }
}
