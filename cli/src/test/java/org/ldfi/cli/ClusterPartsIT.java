package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClusterPartsIT {
    private static final String VERDICT = "BUGS FOUND: 1 problem, complete in 5 parts";

    @TempDir
    Path directory;

    @Test
    void oneIdStandsForEveryPart() throws Exception {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), CampaignPartsTest.MESH);
        Path nodes = directory.resolve("nodes");
        Shell shell = Shell.createInCheckout(directory);
        try {
            shell.runCommand("ldfi cluster up --dir nodes --coordinators 1 --workers 1")
                    .assertExitCode(ExitCode.OK);

            String id = runLdfi("submit", mesh, "--cluster", nodes, "--key", "night", "--max-experiments", 2)
                    .assertExitCode(ExitCode.OK)
                    .out()
                    .strip();
            assertThat(runLdfi("wait", id, "--cluster", nodes).out()).startsWith("5 parts of " + mesh + ": incomplete");
            assertThat(runLdfi("submit", mesh, "--cluster", nodes, "--key", "night", "--scope", "instances")
                            .assertExitCode(ExitCode.BAD_INPUT)
                            .err())
                    .contains("flows, scopes or options differ");
            assertThat(runLdfi("submit", mesh, "--cluster", nodes, "--key", "night", "--resume")
                            .out()
                            .strip())
                    .isEqualTo(id);
            runLdfi("wait", id, "--cluster", nodes).assertExitCode(ExitCode.FINDINGS);
            assertThat(runLdfi("status", id, "--cluster", nodes, "--json").out())
                    .contains("\"verdict\":\"bugs-found\",\"parts\":[");
            assertThat(runLdfi("export", id, "--cluster", nodes, "--output", directory.resolve("exported"))
                            .assertExitCode(ExitCode.FINDINGS)
                            .out())
                    .contains(VERDICT);

            assertThat(runLdfi("run", mesh, "--cluster", nodes, "--output", directory.resolve("run"))
                            .assertExitCode(ExitCode.FINDINGS)
                            .out())
                    .contains(VERDICT);

            String slowId = runLdfi("submit", mesh, "--cluster", nodes, "--experiment-delay", "1h")
                    .out()
                    .strip();
            runLdfi("export", slowId, "--cluster", nodes, "--output", directory.resolve("early"))
                    .assertExitCode(ExitCode.INCOMPLETE);
            assertThat(runLdfi("cancel", slowId, "--cluster", nodes)
                            .out()
                            .lines()
                            .filter(line -> line.contains("(cancelled)")))
                    .hasSize(5);
        } finally {
            shell.runCommand("ldfi cluster down --dir nodes").assertExitCode(ExitCode.OK);
        }
    }
}
