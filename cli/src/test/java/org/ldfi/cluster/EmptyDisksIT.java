package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.CommandResult;
import org.ldfi.cluster.launch.Addresses;
import org.ldfi.cluster.launch.ClusterReport;

/** Empty data directories start a new log only in a cluster that has never had one. */
class EmptyDisksIT {
    private static final List<String> VOTER_NAMES = List.of("coordinator-0", "coordinator-1", "coordinator-2");

    @TempDir
    Path directory;

    @Test
    void emptyVotersWaitForTheStandbyThatMayHoldTheLog() {
        TestCluster cluster = new TestCluster(directory);
        cluster.runClusterCommand("init").assertExitCode(0);
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            VOTER_NAMES.forEach(nodes::startNode);
            awaitBlocker(cluster, "the log may be on standby-0");
            cluster.runClusterCommand("recover", "--accept-data-loss").assertExitCode(2);

            nodes.startNode("standby-0");
            cluster.awaitLeader();
        }
    }

    @Test
    void aClusterThatHadALogStartsAnEmptyOneOnlyByRecovery() throws IOException {
        TestCluster cluster = new TestCluster(directory);
        cluster.runClusterCommand("init", "--coordinators", 1).assertExitCode(0);
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            nodes.startNode("coordinator-0");
            Submissions.submitAll(cluster, "key", 1);
            nodes.stopNode("coordinator-0");
            cluster.wipeDisk("coordinator-0");

            nodes.startNode("coordinator-0");
            awaitBlocker(cluster, "the cluster has had a log");

            assertThat(cluster.runClusterCommand("recover", "--accept-data-loss")
                            .assertExitCode(0)
                            .out())
                    .contains("What is lost: every campaign");
            assertThat(Submissions.listKeys(cluster)).isEmpty();
        }
    }

    @Test
    void replaceRestartsEachCoordinatorWithItsDataDirectory() throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.runClusterCommand("init", "--standbys", 0, "--workers", 0).assertExitCode(0);
            for (String name : VOTER_NAMES) {
                cluster.startNode(
                        "coordinator",
                        name,
                        "--data-dir",
                        directory.resolve(name).toString());
            }
            List<String> keys = Submissions.submitAll(cluster, "key", 1);
            cluster.awaitReport(ClusterReport::areCoordinatorsActive);

            String address = "127.0.0.1:" + Addresses.chooseLocal(1, 0).get(0).port();
            cluster.runClusterCommand("replace", "coordinator-1", "--host", address)
                    .assertExitCode(0);

            assertThat(Submissions.listKeys(cluster)).isEqualTo(keys);
            assertThat(directory.resolve("coordinator-1")).isDirectoryContaining("glob:**/superseded-*");
            assertThat(cluster.getRoot().resolve("nodes")).doesNotExist();
        }
    }

    @Test
    void overlappingReplacementsDoNotEmptyAMajority() {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startAll("--standbys", 0, "--workers", 0);
            List<String> keys = Submissions.submitAll(cluster, "key", 1);

            CompletableFuture<CommandResult> first = CompletableFuture.supplyAsync(
                    () -> cluster.runClusterCommand("replace", "coordinator-1", "--timeout", "90s"),
                    task -> new Thread(task).start());
            CommandResult second = cluster.runClusterCommand("replace", "coordinator-2", "--timeout", "90s");

            assertThat(List.of(first.join().exitCode(), second.exitCode()))
                    .contains(0)
                    .isSubsetOf(0, 2);
            assertThat(Submissions.listKeys(cluster)).isEqualTo(keys);
        }
    }

    /** Fails at once if there is a leader. */
    private static void awaitBlocker(TestCluster cluster, String reason) {
        cluster.awaitReport(report -> {
            assertThat(report.term()).as("the term of a new log").isNull();
            return report.blockers().stream()
                    .anyMatch(problem -> problem.reason().contains(reason));
        });
    }
}
