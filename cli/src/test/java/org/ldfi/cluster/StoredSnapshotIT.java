package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.store.CampaignDirectory;

/** A cluster snapshot of each format version, which every later release must restore. See scripts/write-fixtures. */
class StoredSnapshotIT {
    private static final Path RESOURCES = Path.of("cli/src/test/resources/org/ldfi");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void snapshotExportsItsFinishedCampaignAndContinuesTheOthers(int formatVersion, @TempDir Path directory)
            throws IOException {
        Path output = directory.resolve("output");
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.runClusterCommand("init", "--coordinators", 1, "--workers", 0)
                    .assertExitCode(ExitCode.OK);
            cluster.runClusterCommand("restore", RESOURCES.resolve("cluster/backup-v" + formatVersion + ".bin"))
                    .assertExitCode(ExitCode.OK);
            cluster.startAll();

            runLdfi("export", 1, "--cluster", cluster.getRoot(), "--output", output)
                    .assertExitCode(ExitCode.FINDINGS);

            // Campaign 2 has spent its budget, and campaign 3 is running.
            cluster.startNode("worker", "worker-1");
            runLdfi(
                            "submit",
                            "examples/example.yaml",
                            "--max-faults",
                            2,
                            "--key",
                            "budget",
                            "--resume",
                            "--cluster",
                            cluster.getRoot())
                    .assertExitCode(ExitCode.OK);
            for (int id = 2; id <= 3; id++) {
                Path continued = directory.resolve("continued-" + id);
                runLdfi("wait", id, "--cluster", cluster.getRoot()).assertExitCode(ExitCode.FINDINGS);
                runLdfi("export", id, "--cluster", cluster.getRoot(), "--output", continued)
                        .assertExitCode(ExitCode.FINDINGS);
                assertThat(runLdfi("fault-sets", continued).out())
                        .isEqualTo(runLdfi("fault-sets", output).out());
            }
        }

        assertThat(runLdfi("fault-sets", output).out())
                .isNotEmpty()
                .isEqualTo(runLdfi("fault-sets", RESOURCES.resolve("cli/campaign-v" + formatVersion))
                        .out());
        assertThat(runLdfi("experiments", output).out().lines())
                .hasSize((int) CampaignDirectory.open(output).readResult().experimentCount());
        runLdfi("formula", output).assertExitCode(ExitCode.OK);
    }
}
