package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ldfi.cli.CommandResult.runLdfi;

import io.grpc.Channel;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.proto.CampaignsGrpc;

/** What keeps a client from writing a result that it has not understood, or has read in two states. */
class ClientChecksIT {
    private static TestCluster cluster;

    private static RemoteCluster remote;

    private static CampaignClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory);
        cluster.startAll("--coordinators", 1, "--workers", 0);
        remote = RemoteCluster.connect(directory);
        client = new CampaignClient(remote.getClient(), TestCluster.TIMEOUT);
        runLdfi("submit", "examples/example.yaml", "--cluster", directory).assertExitCode(ExitCode.OK);
    }

    @AfterAll
    static void stopCluster() {
        remote.close();
        cluster.close();
    }

    @Test
    void aClientWithoutAFormatVersionMayOnlyInspectTheCluster() {
        assertThat(client.listCampaigns()).hasSize(1);
        Channel channel = remote.getChannels().getChannel("coordinator-0");
        CampaignsGrpc.CampaignsBlockingStub earlierClient = CampaignsGrpc.newBlockingStub(channel);

        assertThatThrownBy(() -> earlierClient.listCampaigns(ListRequest.getDefaultInstance()))
                .hasMessageContainingAll("INVALID_ARGUMENT", "install the same release");
        assertThat(earlierClient
                        .getClusterStatus(ClusterStatusRequest.getDefaultInstance())
                        .getTerm())
                .isPositive();
    }

    @Test
    void anExportNoticesAResumeAlsoIfTheCampaignHasEndedAgain() {
        CampaignStatus exported = client.cancelCampaign(1);
        client.checkUnchanged(exported);

        client.submitOrResume(client.getDefinition(1));
        assertThatThrownBy(() -> client.checkUnchanged(exported)).hasMessageContaining("resumed during its export");

        client.cancelCampaign(1);
        assertThatThrownBy(() -> client.checkUnchanged(exported)).hasMessageContaining("resumed during its export");
    }
}
