package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cluster.TestCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.launch.Addresses;
import org.ldfi.cluster.launch.ClusterReport;

class StandbyIT {
    private static final String STANDBY = "standby-0";

    @TempDir
    Path directory;

    @Test
    void aMissingLeaderIsReplacedAndRefusedAndVerdictsWaitForTheStandby() throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        cluster.runClusterCommand(
                        "init", "--workers", 1, "--snapshot-threshold", 8192, "--replace-after", "1s", "--standbys", 0)
                .assertExitCode(0);
        // A new cluster waits for its standbys, and this one must not run before the leader has stopped.
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            cluster.getDirectory().readConfig().listCoordinatorNames().forEach(nodes::startNode);
            cluster.awaitLeader();
        }
        cluster.runClusterCommand(
                        "add-standby",
                        "127.0.0.1:" + Addresses.chooseLocal(1, 0).get(0).port())
                .assertExitCode(0);
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            List.of("coordinator-0", "coordinator-1", "coordinator-2", "worker-0")
                    .forEach(nodes::startNode);
            cluster.awaitReport(ClusterReport::isHealthy);
            List<String> keys = Submissions.submitAll(cluster, "key", 10);
            String replaced = cluster.awaitLeader();
            nodes.stopNode(replaced);
            nodes.startNode(STANDBY);

            // The standby fails as soon as it is a voter, and the replaced node returns.
            cluster.awaitReport(report -> listVoters(report).contains(STANDBY));
            nodes.stopNode(STANDBY);
            nodes.startNode(replaced);
            cluster.awaitReport(report -> hasState(report, replaced, "replaced") && report.term() != null);
            String id = runLdfi("submit", "examples/example.yaml", "--cluster", cluster.getRoot())
                    .assertExitCode(0)
                    .out()
                    .strip();
            awaitWithheldVerdict(cluster, Long.parseLong(id));

            nodes.startNode(STANDBY);
            Path output = directory.resolve("output");
            runLdfi("wait", id, "--cluster", cluster.getRoot()).assertExitCode(1);
            runLdfi("export", id, "--cluster", cluster.getRoot(), "--output", output)
                    .assertExitCode(1);
            assertThat(runLdfi("fault-sets", output).out())
                    .isEqualTo(Files.readString(Path.of("examples/expected/example.seed1.request0.k3.txt")));

            // With an empty disk, the replaced node is the next standby.
            nodes.stopNode(replaced);
            cluster.wipeDisk(replaced);
            String nextReplaced = listVoters(cluster.getReport()).get(0);
            nodes.stopNode(nextReplaced);
            nodes.startNode(replaced);
            cluster.awaitReport(
                    report -> report.isHealthy() && listVoters(report).contains(replaced));
            assertThat(Submissions.listKeys(cluster)).containsAll(keys);

            // Damage neither costs a former standby its vote, nor returns one to the node that it replaced.
            List<String> voters = listVoters(cluster.getReport());
            nodes.startNode(nextReplaced);
            for (int seed : BitFlips.listSeeds(1)) {
                restartWithBitFlip(cluster, nodes, nextReplaced, seed);
                restartWithBitFlip(cluster, nodes, replaced, seed);
                cluster.awaitReport(report -> report.isHealthy()
                        && (hasState(report, nextReplaced, "replaced") || hasState(report, nextReplaced, "standby")));
                assertThat(listVoters(cluster.getReport())).as("seed %d", seed).isEqualTo(voters);
                assertThat(Submissions.listKeys(cluster)).as("seed %d", seed).containsAll(keys);
            }
        }
    }

    @Test
    void aRecoveryContinuesFromAReplacedCoordinatorIfNoVoterHasALog() throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        cluster.runClusterCommand("init", "--snapshot-threshold", 8192, "--replace-after", "5s")
                .assertExitCode(0);
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            List<String> names = cluster.getDirectory().readConfig().listCoordinatorNames();
            names.forEach(nodes::startNode);
            List<String> keys = Submissions.submitAll(cluster, "key", 10);
            String replaced = cluster.awaitLeader();
            nodes.stopNode(replaced);
            cluster.awaitReport(report -> !listVoters(report).contains(replaced) && report.term() != null);
            nodes.startNode(replaced);
            List<String> voters = listVoters(cluster.awaitReport(report -> hasState(report, replaced, "replaced")));
            for (String voter : voters) {
                nodes.stopNode(voter);
                cluster.wipeDisk(voter);
            }
            voters.forEach(nodes::startNode);
            await().atMost(TIMEOUT)
                    .until(() -> cluster.runClusterCommand("recover").out().contains("the log of " + replaced));

            cluster.runClusterCommand("recover", "--accept-data-loss").assertExitCode(0);

            assertThat(Submissions.listKeys(cluster)).containsAll(keys);
        }
    }

    private static void restartWithBitFlip(TestCluster cluster, InProcessNodes nodes, String name, int seed)
            throws IOException {
        nodes.stopNode(name);
        try (Stream<Path> paths =
                Files.walk(cluster.getDirectory().getDataDirectory(name).resolve("log"))) {
            List<Path> files = paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    // The header names the voters, so every second seed damages it.
                    .filter(path -> seed % 2 == 1 || path.endsWith("header"))
                    .sorted()
                    .toList();
            SplittableRandom random = new SplittableRandom(seed);
            BitFlips.flipBit(files.get(random.nextInt(files.size())), random);
        }
        nodes.startNode(name);
    }

    /** Waits until the campaign has run its experiments and still has no verdict. */
    private static void awaitWithheldVerdict(TestCluster cluster, long campaignId) {
        try (RemoteCluster remote = RemoteCluster.connect(cluster.getRoot())) {
            CampaignClient client = new CampaignClient(remote.getClient(), TIMEOUT);
            AtomicLong previousCount = new AtomicLong();
            await().during(Duration.ofSeconds(2)).atMost(TIMEOUT).until(() -> {
                long experimentCount = client.getStatus(campaignId).getSummary().getExperimentCount();
                return previousCount.getAndSet(experimentCount) == experimentCount && experimentCount > 0;
            });
            assertThat(client.getClusterStatus().getRunningCampaignCount()).isOne();
        }
    }

    static boolean hasState(ClusterReport report, String name, String state) {
        return report.nodes().stream()
                .anyMatch(node -> node.name().equals(name) && node.state().equals(state));
    }

    static List<String> listVoters(ClusterReport report) {
        return report.nodes().stream()
                .filter(node -> node.role().equals("coordinator"))
                .map(ClusterReport.Node::name)
                .toList();
    }
}
