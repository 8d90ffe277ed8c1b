package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.store.CampaignDirectory;

/** A cluster snapshot of format version 1, which every later release must restore. See scripts/write-fixtures. */
class StoredSnapshotIT {
    private static final Path RESOURCES = Path.of("src/test/resources/org/ldfi");

    @Test
    void versionOneSnapshotExportsItsCampaignWithoutWorkers(@TempDir Path directory) {
        Path output = directory.resolve("output");
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.administer("init", "--coordinators", 1, "--workers", 0).assertExitCode(ExitCode.OK);
            cluster.administer("restore", RESOURCES.resolve("cluster/backup-v1.bin"))
                    .assertExitCode(ExitCode.OK);
            cluster.startAll();

            runLdfi("export", 1, "--cluster", cluster.getRoot(), "--output", output)
                    .assertExitCode(ExitCode.FINDINGS);
        }

        assertThat(runLdfi("fault-sets", output).out())
                .isNotEmpty()
                .isEqualTo(runLdfi("fault-sets", RESOURCES.resolve("cli/campaign-v1"))
                        .out());
        assertThat(runLdfi("experiments", output).out().lines())
                .hasSize((int) CampaignDirectory.open(output).readResult().experimentCount());
        runLdfi("formula", output).assertExitCode(ExitCode.OK);
    }
}
