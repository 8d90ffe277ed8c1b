package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;

class ElasticClusterIT {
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
