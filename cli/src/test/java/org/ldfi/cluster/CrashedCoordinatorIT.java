package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.cluster.client.RemoteCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Upgrades a coordinator of 0.6.0 that runs out of memory at every start. See scripts/write-crashed-coordinator-fixture. */
class CrashedCoordinatorIT {
    @TempDir
    Path directory;

    @Test
    void anUpgradeRestoresEveryCampaignAndEndsTheOneThatExhaustedTheHeap() throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"));
                FileSystem fixture = FileSystems.newFileSystem(
                        Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-crashed-v6.zip"))) {
            StoredCoordinatorIT.installFixture(cluster, fixture, "crashed");
            cluster.startNode("coordinator", "coordinator-0", "--memory-mib", "1464");
            cluster.awaitLeader();

            try (RemoteCluster remote = RemoteCluster.connect(cluster.getRoot())) {
                CampaignClient client = new CampaignClient(remote.getClient());
                for (int id = 1; id <= 2; id++) {
                    JsonNode expected =
                            JsonMapper.shared().readTree(Files.readString(fixture.getPath("status-" + id + ".json")));
                    CampaignSummary summary = client.getStatus(id).getSummary();
                    assertThat(summary.getExperimentCount())
                            .isGreaterThanOrEqualTo(
                                    expected.get("experiment_count").asLong())
                            .isPositive();
                    assertThat(summary.getConfirmedFindingCount())
                            .isGreaterThanOrEqualTo(
                                    expected.get("finding_count").asInt());
                }
                assertThat(client.getStatus(1).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
                assertThat(client.exportFailingSets(1).countSets()).isPositive();

                cluster.startNode("worker", "worker-0", "--slots", "2");
                CampaignSummary ended =
                        client.awaitEnd(2, Duration.ofSeconds(1), status -> {}).getSummary();

                assertThat(ended.getStopReason()).isEqualTo(StopReason.STOP_REASON_MAX_EXPERIMENTS);
                assertThat(ended.getExperimentCount()).isEqualTo(400);
                assertThat(client.exportFailingSets(2).countSets()).isPositive();
            }
        }
    }
}
