package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.TestCluster;

/** The reruns of a baseline's findings, for a target that only the workers can start. */
@Timeout(600)
class ClusterRerunIT {
    @TempDir
    Path directory;

    @Test
    void workersRerunAnEarlierFinding() throws Exception {
        Shell shell = Shell.createInCheckout(directory);
        try {
            shell.runCommand("ldfi cluster up --dir nodes --coordinators 1 --workers 1")
                    .assertExitCode(ExitCode.OK);
            shell.runCommand("mkdir client && cp -r nodes/cluster.json nodes/tls client")
                    .assertExitCode(ExitCode.OK);
            for (String mode : List.of("error", "fixed", "moved")) {
                String command = "env PYTHONPATH='" + Examples.findFile("targets") + "' python3 -B '"
                        + Path.of("cli/src/test/resources/targets/two_replica_target.py")
                                .toAbsolutePath() + "' " + mode;
                runLdfi(
                                "cluster",
                                "register-target",
                                "--dir",
                                directory.resolve("nodes"),
                                "--name",
                                mode,
                                "--target-command",
                                command)
                        .assertExitCode(ExitCode.OK);
                // The worker names the command in its next poll.
                await().atMost(TestCluster.TIMEOUT)
                        .until(() -> runNight("first-" + mode, mode, "--max-faults=0")
                                        .exitCode()
                                != ExitCode.BAD_INPUT);
            }
            runNight("monday", "error", "--max-faults=2").assertExitCode(ExitCode.FINDINGS);

            CommandResult tuesday =
                    runNight("tuesday", "error", "--max-faults=1", "--baseline", directory.resolve("monday"));
            CommandResult wednesday =
                    runNight("wednesday", "fixed", "--max-faults=1", "--baseline", directory.resolve("tuesday"));

            assertThat(tuesday.assertExitCode(ExitCode.FINDINGS).out())
                    .startsWith("STILL FAILING")
                    .contains("0 new, 1 ongoing");
            assertThat(wednesday.assertExitCode(ExitCode.OK).out()).contains("0 unknown, 1 resolved");
            CommandResult moved =
                    runNight("moved", "moved", "--max-faults=1", "--baseline", directory.resolve("monday"));
            assertThat(moved.assertExitCode(ExitCode.FINDINGS).out())
                    .contains(
                            "0 new, 1 worse, 0 ongoing, 0 unknown, 0 resolved",
                            "it now also fails under crash:vault.0 crash:vault.1");
        } finally {
            shell.runCommand("ldfi cluster down --dir nodes").assertExitCode(ExitCode.OK);
        }
    }

    private CommandResult runNight(String name, String target, Object... options) {
        Stream<Object> command = Stream.of(
                "run",
                "--cluster",
                directory.resolve("client"),
                "--target",
                target,
                "--fault-kinds=crash",
                "--output",
                directory.resolve(name));
        return runLdfi(Stream.concat(command, Stream.of(options)).toArray());
    }
}
