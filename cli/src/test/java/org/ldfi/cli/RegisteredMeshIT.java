package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RegisteredMeshIT {
    @Test
    void registeredMeshHasAPartForEachGivenFault(@TempDir Path directory) throws Exception {
        Path mesh = Files.writeString(
                directory.resolve("mesh.yaml"), CampaignPartsTest.MESH.replace("attempts: 1", "attempts: 2"));
        Path nodes = directory.resolve("nodes");
        Shell shell = Shell.createInCheckout(directory);
        try {
            shell.runCommand("ldfi cluster up --dir nodes --coordinators 1 --workers 1")
                    .assertExitCode(ExitCode.OK);
            runLdfi("cluster", "register-target", "--dir", nodes, "--name=shop", mesh, "--flow=play")
                    .assertExitCode(ExitCode.OK);

            assertThat(runLdfi(
                                    "run",
                                    "--cluster",
                                    nodes,
                                    "--target=shop",
                                    "--scope=zone-loss",
                                    "-o",
                                    directory.resolve("output"))
                            .assertExitCode(ExitCode.FINDINGS)
                            .out())
                    .contains("complete in 3 parts", "zone-outage:a");
        } finally {
            shell.runCommand("ldfi cluster down --dir nodes").assertExitCode(ExitCode.OK);
        }
    }
}
