package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.launch.ClusterReport;

class RejoinIT {
    private static final String CURRENT = "coordinator-0";
    private static final String OLD = "coordinator-1";
    private static final String LAGGING = "coordinator-2";

    /** Long enough for several elections. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

    @TempDir
    Path directory;

    private TestCluster cluster;
    private List<String> earlyKeys;

    @BeforeEach
    void startCluster() {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.startAll("--workers", 0, "--standbys", 0, "--snapshot-threshold", 8192);
        earlyKeys = Submissions.submitAll(cluster, "early", 3);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void anOldDiskAndALaggingPeerElectNoLeaderAndLoseNoWrite() throws Exception {
        List<String> lateKeys = loseWritesFromAllButOneDisk();

        cluster.awaitReport(OBSERVATION_TIME, RejoinIT::isWaitingForCurrent);

        cluster.startAll();
        assertThat(Submissions.listKeys(cluster)).containsAll(earlyKeys).containsAll(lateKeys);
        // The two that had lost the writes now hold them by themselves.
        cluster.killNodes(CURRENT);
        assertThat(Submissions.listKeys(cluster)).containsAll(earlyKeys).containsAll(lateKeys);
    }

    @Test
    void recoveryEndsTheWaitAndTheReturningCoordinatorKeepsItsSupersededLog() throws Exception {
        loseWritesFromAllButOneDisk();
        ClusterReport initialReport = cluster.awaitReport(RejoinIT::isWaitingForCurrent);

        assertThat(cluster.runClusterCommand("replace", OLD).assertExitCode(2).err())
                .contains("may hold the only copy");
        assertThat(cluster.runClusterCommand("recover").assertExitCode(2).out()).contains("What may be lost", CURRENT);
        // One probe between OLD and LAGGING may time out, which adds that peer to the reason until the next probe.
        assertThat(cluster.getReport()).matches(RejoinIT::areBothBlockedByCurrent);
        assertThat(cluster.awaitReport(OBSERVATION_TIME, RejoinIT::isWaitingForCurrent)
                        .nodes())
                .isEqualTo(initialReport.nodes());
        cluster.runClusterCommand("recover", "--accept-data-loss").assertExitCode(0);
        Submissions.submitAll(cluster, "recovered", 1);
        assertThat(countReasons(cluster.getReport(), CURRENT + " does not answer"))
                .isOne();

        cluster.startAll();
        assertThat(Submissions.listKeys(cluster)).containsExactly("early0", "early1", "early2", "recovered0");
        assertThat(cluster.getDirectory().getDataDirectory(CURRENT)).isDirectoryContaining("glob:**/superseded-*");
    }

    @Test
    void oneEmptyDiskIsRefilledAndTwoWaitForTheOperator() throws IOException {
        String leader = cluster.awaitLeader();
        String follower = leader.equals(OLD) ? LAGGING : OLD;
        cluster.killNodes(follower);
        cluster.wipeDisk(follower);
        List<String> lateKeys = Submissions.submitAll(cluster, "late", 30);
        cluster.startAll();

        String[] others = cluster.getDirectory().readConfig().listCoordinatorNames().stream()
                .filter(name -> !name.equals(follower))
                .toArray(String[]::new);
        cluster.killNodes(others);
        for (String name : others) {
            cluster.wipeDisk(name);
            cluster.startNode("coordinator", name);
        }
        cluster.awaitReport(
                OBSERVATION_TIME, report -> report.term() == null && countReasons(report, "have lost their logs") == 2);

        cluster.runClusterCommand("recover", "--accept-data-loss").assertExitCode(0);
        cluster.awaitReport(ClusterReport::areCoordinatorsActive);
        assertThat(Submissions.listKeys(cluster)).containsAll(earlyKeys).containsAll(lateKeys);
    }

    /** Leaves acknowledged writes on the stopped {@link #CURRENT} alone, starts the others, and returns the keys. */
    private List<String> loseWritesFromAllButOneDisk() throws IOException, InterruptedException {
        Path dataDirectory = cluster.getDirectory().getDataDirectory(OLD);
        cluster.signalNode(OLD, "STOP");
        TestCluster.copyTree(dataDirectory, directory.resolve("old"));
        cluster.signalNode(OLD, "CONT");
        cluster.awaitReport(report -> report.areCoordinatorsActive()
                && report.nodes().stream()
                                .map(ClusterReport.Node::commitIndex)
                                .distinct()
                                .count()
                        == 1);
        cluster.killNodes(LAGGING);
        List<String> keys = Submissions.submitAll(cluster, "late", 100);
        cluster.killNodes(CURRENT, OLD);
        cluster.wipeDisk(OLD);
        TestCluster.copyTree(directory.resolve("old"), dataDirectory);
        cluster.startNode("coordinator", OLD);
        cluster.startNode("coordinator", LAGGING);
        return keys;
    }

    /** Fails at once if a coordinator takes part in Raft without the acknowledged writes. */
    private static boolean areBothBlockedByCurrent(ClusterReport report) {
        assertThat(report.nodes()).noneMatch(node -> node.state().equals("active"));
        return report.term() == null && countReasons(report, "answer from " + CURRENT) == 2;
    }

    private static boolean isWaitingForCurrent(ClusterReport report) {
        return areBothBlockedByCurrent(report)
                && report.blockers().stream()
                        .noneMatch(problem -> problem.reason().contains(CURRENT + ", "));
    }

    private static long countReasons(ClusterReport report, String text) {
        return report.blockers().stream()
                .filter(problem -> problem.reason().contains(text))
                .count();
    }
}
