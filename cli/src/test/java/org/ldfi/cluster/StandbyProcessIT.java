package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cluster.StandbyIT.hasState;
import static org.ldfi.cluster.StandbyIT.listVoters;
import static org.ldfi.cluster.TestCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.launch.ClusterReport;

/** Replacements of coordinators that are separate processes, which signals kill or pause. */
class StandbyProcessIT {
    private static final String STANDBY = "standby-0";

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.startAll("--workers", 1, "--snapshot-threshold", 8192, "--replace-after", "5s");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aDeadLeaderIsReplacedAndRefusedUntilItsDiskIsEmptied() throws IOException {
        String dead = cluster.awaitLeader();
        List<String> keys = Submissions.submitAll(cluster, "key", 20);
        cluster.killNodes(dead);

        assertExactVerdict("first");
        assertThat(listVoters(cluster.getReport())).contains(STANDBY).doesNotContain(dead);

        // The voters are stored, so the replaced node stays out after a restart of everything.
        cluster.close();
        cluster.startAll();
        ClusterReport report = cluster.awaitReport(state -> hasState(state, dead, "replaced"));
        assertThat(listVoters(report)).contains(STANDBY).doesNotContain(dead);

        cluster.runClusterCommand("replace", dead).assertExitCode(0);
        cluster.killNodes(listVoters(report).get(0));
        cluster.awaitReport(state -> state.isHealthy() && listVoters(state).contains(dead));
        assertThat(Submissions.listKeys(cluster)).containsAll(keys);
    }

    @Test
    void noVerdictAppearsWhileASecondFailureInterruptsTheReplacement() throws IOException, InterruptedException {
        String leader = cluster.awaitLeader();
        String paused = leader.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
        cluster.signalNode(paused, "STOP");
        // The standby is killed before it can have copied the log, which needs a restart of both other voters.
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> Files.readString(cluster.getDirectory().getLogFile(leader))
                        .contains("replacing " + paused));
        cluster.killNodes(STANDBY);
        cluster.signalNode(paused, "CONT");
        cluster.awaitReport(state -> hasState(state, paused, "replaced") && state.term() != null);
        runLdfi("submit", "examples/example.yaml", "--cluster", cluster.getRoot())
                .assertExitCode(0);

        await().during(Duration.ofSeconds(3))
                .atMost(TIMEOUT)
                .until(() -> Objects.equals(cluster.getReport().runningCampaignCount(), 1));
        cluster.startAll();
        runLdfi("wait", 1, "--cluster", cluster.getRoot()).assertExitCode(1);
        assertExactVerdict("after");
    }

    private void assertExactVerdict(String outputName) throws IOException {
        Path output = directory.resolve(outputName);
        runLdfi("run", "examples/example.yaml", "--cluster", cluster.getRoot(), "--output", output)
                .assertExitCode(1);
        assertThat(runLdfi("fault-sets", output).out())
                .isEqualTo(Files.readString(Path.of("examples/expected/example.seed1.request0.k3.txt")));
    }
}
