package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.InProcessNodes;
import org.ldfi.cluster.TestCluster;

class DashboardReportsIT {
    private static final String NAME = "coordinator-0";

    @Test
    void aCampaignThatEndsDifferentlyAfterARestoreGetsANewReport(@TempDir Path directory) throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        cluster.runClusterCommand("init", "--coordinators", 1, "--workers", 1).assertExitCode(ExitCode.OK);
        DashboardReports reports = new DashboardReports(() -> new ClusterConnection(cluster.getRoot()));
        Path backup = directory.resolve("backup");
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            nodes.startNode(NAME);
            cluster.awaitLeader();
            runLdfi("submit", "examples/example.yaml", "--max-faults=1", "--cluster", cluster.getRoot())
                    .assertExitCode(ExitCode.OK);
            cluster.runClusterCommand("backup", backup).assertExitCode(ExitCode.OK);
            nodes.startNode("worker-0");
            runLdfi("wait", 1, "--cluster", cluster.getRoot()).assertExitCode(ExitCode.FINDINGS);
            assertThat(reports.renderReport(1)).doesNotContain("INCOMPLETE");
            nodes.stopNode("worker-0");
            nodes.stopNode(NAME);

            cluster.runClusterCommand("restore", backup).assertExitCode(ExitCode.OK);
            nodes.startNode(NAME);
            cluster.awaitLeader();
            runLdfi("cancel", 1, "--cluster", cluster.getRoot()).assertExitCode(ExitCode.OK);

            assertThat(reports.renderReport(1)).contains("INCOMPLETE");
        }
    }
}
