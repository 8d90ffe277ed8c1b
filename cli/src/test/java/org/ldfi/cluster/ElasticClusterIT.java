package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;

class ElasticClusterIT {
    @Test
    void anInterruptedClusterDownDoesNotAffectALaterStartOfAWorker(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.startAll("--coordinators", 1, "--workers", 2, "--elastic");
            // The paused worker keeps the command waiting.
            cluster.signalNode("worker-0", "STOP");
            ProcessHandle stoppedWorker =
                    ProcessHandle.of(cluster.getPid("worker-1")).orElseThrow();
            Process down = new ProcessBuilder(cluster.createJavaCommand(
                            "cluster", "down", "--dir", cluster.getRoot().toString()))
                    .start();
            await().atMost(TestCluster.TIMEOUT).until(() -> !stoppedWorker.isAlive());
            down.destroyForcibly().waitFor();
            cluster.signalNode("worker-0", "CONT");
            cluster.awaitReport(report -> report.liveWorkerCount() != null && report.liveWorkerCount() == 0);
            cluster.startNode("worker", "worker-1");
            assertThat(cluster.awaitReport(report -> Integer.valueOf(1).equals(report.liveWorkerCount()))
                            .minWorkers())
                    .isEqualTo(2);

            cluster.signalNode("worker-1", "TERM");

            cluster.awaitReport(report -> Integer.valueOf(1).equals(report.minWorkers()));
        }
    }

    @Test
    void sigtermLowersMinWorkersAndClusterDownDoesNot(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.startAll("--coordinators", 1, "--workers", 2, "--min-workers", 4, "--elastic");

            cluster.signalNode("worker-1", "TERM");
            cluster.awaitReport(report -> Integer.valueOf(3).equals(report.minWorkers()));

            cluster.runClusterCommand("down").assertExitCode(ExitCode.OK);
            cluster.startNode("coordinator", "coordinator-0");
            assertThat(cluster.awaitReport(report -> report.term() != null).minWorkers())
                    .isEqualTo(3);
        }
    }
}
