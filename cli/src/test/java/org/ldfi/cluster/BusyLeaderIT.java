package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.proto.DefinitionRequest;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.report.store.CampaignDirectory;

class BusyLeaderIT {
    private static final String MESH = "examples/example.yaml";

    @TempDir
    Path directory;

    @Test
    void aLeaderThatHoldsItsLockIsReportedAsBusyAndNoRecoveryIsAdvised() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.startAll("--coordinators", 1, "--workers", 1);
            runLdfi("submit", MESH, "--max-faults", 1, "--cluster", cluster.getRoot())
                    .assertExitCode(ExitCode.OK);
            runLdfi("wait", 1, "--cluster", cluster.getRoot()).assertExitCode(ExitCode.FINDINGS);
            // The leader reads its archive under its lock, and the open of a FIFO without a writer blocks.
            try (Stream<Path> blobs = Files.list(
                    cluster.getDirectory().getDataDirectory("coordinator-0").resolve("archive"))) {
                for (Path blob : blobs.toList()) {
                    Files.delete(blob);
                    assertThat(new ProcessBuilder("mkfifo", blob.toString())
                                    .start()
                                    .waitFor())
                            .isZero();
                }
            }

            try (RemoteCluster remote = RemoteCluster.connect(cluster.getRoot())) {
                remote.getFirstContact().join();
                assertThat(remote.getClient()
                                .getDefinition(DefinitionRequest.newBuilder()
                                        .setCampaignId(1)
                                        .build()))
                        .isNotDone();

                ClusterReport report = cluster.awaitReport(candidate -> candidate.term() == null);
                assertThat(report.blockers())
                        .extracting(ClusterReport.Problem::reason)
                        .singleElement()
                        .asString()
                        .contains("coordinator-0 leads, but is busy");

                Path output = directory.resolve("output");
                runLdfi("run", MESH, "--cluster", cluster.getRoot(), "--max-duration", "1ms", "--output", output)
                        .assertExitCode(ExitCode.INCOMPLETE);
                assertThat(CampaignDirectory.open(output).readResult().notices())
                        .singleElement()
                        .asString()
                        .contains("coordinator-0, did not answer in time")
                        .doesNotContain("recover");
            }
            cluster.killNodes("coordinator-0");
        }
    }
}
