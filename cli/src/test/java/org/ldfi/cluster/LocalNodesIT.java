package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.MarkerFile;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.files.SyncedFiles;

/** {@code cluster up}, {@code down} and {@code status} do what they report. */
class LocalNodesIT {
    private static final String NAME = "coordinator-0";

    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory);
        cluster.runClusterCommand("init", "--coordinators", 1, "--workers", 2).assertExitCode(ExitCode.OK);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** A node has no pid file while its JVM starts, and in a read-only cluster directory. */
    @Test
    void downStopsANodeWithoutAPidFileAndNoNodeOfAnotherCluster(@TempDir Path otherRoot) throws IOException {
        cluster.startNode("worker", "worker-0");
        ProcessHandle worker = ProcessHandle.of(cluster.getPid("worker-0")).orElseThrow();
        try (TestCluster other = new TestCluster(otherRoot)) {
            SyncedFiles.deleteTree(cluster.getDirectory().getRunDirectory());
            other.runClusterCommand("init").assertExitCode(ExitCode.OK);

            assertThat(other.runClusterCommand("down").out()).contains("Stopped 0 nodes");
            assertThat(cluster.runClusterCommand("down").out()).contains("Stopped 1 nodes");
            assertThat(worker.isAlive()).isFalse();
        } finally {
            worker.destroyForcibly();
        }
    }

    @Test
    void downFailsIfNoCoordinatorWritesItsSnapshot() throws IOException {
        cluster.startNode("coordinator", NAME);
        Submissions.submitAll(cluster, "key", 1);
        try (Stream<Path> groups =
                Files.list(cluster.getDirectory().getDataDirectory(NAME).resolve("log/raft"))) {
            Files.delete(groups.findFirst().orElseThrow().resolve("sm"));
        }

        assertThat(cluster.runClusterCommand("down")
                        .assertExitCode(ExitCode.INCOMPLETE)
                        .err())
                .contains(NAME + " stopped without writing a snapshot");
    }

    @Test
    void aRepeatedUpSetsTheMinWorkersThatAnInterruptedOneDidNotSet() throws IOException {
        cluster.startNode("coordinator", NAME);
        cluster.awaitLeader();
        cluster.runClusterCommand("set-min-workers", 2).assertExitCode(ExitCode.OK);
        cluster.killNodes(NAME);
        // The coordinator's JVM refuses the option, so no leader receives the change.
        cluster.runClusterCommand("up", "--workers", 0, "--timeout", "1s", "--coordinator-jvm-option=-Xunknown")
                .assertExitCode(ExitCode.INCOMPLETE);

        cluster.startAll("--workers", 0);
        assertThat(cluster.getReport().minWorkers()).isEqualTo(1);

        cluster.runClusterCommand("set-min-workers", 3).assertExitCode(ExitCode.OK);
        cluster.startAll("--workers", 0);
        assertThat(cluster.getReport().minWorkers()).isEqualTo(3);
    }

    @Test
    void setMinWorkersReplacesTheDefaultThatAnInterruptedUpHasLeftPending() throws IOException {
        MarkerFile.DEFAULT_MIN_WORKERS_PENDING.create(cluster.getDirectory());
        cluster.startNode("coordinator", NAME);
        cluster.runClusterCommand("set-min-workers", 1).assertExitCode(ExitCode.OK);

        assertThat(MarkerFile.DEFAULT_MIN_WORKERS_PENDING.exists(cluster.getDirectory()))
                .isFalse();
    }

    @Test
    void theDefaultMinWorkersDoesNotCountARetiredWorker() {
        cluster.startAll();
        cluster.runClusterCommand("retire", "worker-1").assertExitCode(ExitCode.OK);

        cluster.startAll("--workers", 3);

        assertThat(cluster.getReport().minWorkers()).isEqualTo(2);
    }

    @Test
    void thePidFileOfAnEarlierProcessDoesNotDegradeTheCluster() throws IOException {
        Files.writeString(
                Files.createDirectories(cluster.getDirectory().getRunDirectory())
                        .resolve("worker-0.pid"),
                "0\n");
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            List.of(NAME, "worker-0", "worker-1").forEach(nodes::startNode);

            ClusterReport report =
                    cluster.awaitReport(next -> Integer.valueOf(2).equals(next.liveWorkerCount()));

            assertThat(report.blockers()).isEmpty();
        }
    }
}
