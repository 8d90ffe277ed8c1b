package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.TestCluster;

/** A worker process is paused during its turn on services of which only one copy may run. */
@Timeout(600)
class PausedWorkerIT extends CampaignTestBase {
    /** The first reset pauses its worker. Each reset and stop logs the worker's pid, and each reset counts the running stores. */
    @Test
    void anotherWorkerTakesTheTurnAndThePausedOneRunsNoFurtherCommand() throws Exception {
        Path logFile = directory.resolve("commands");
        Path portDirectory = Files.createDirectory(directory.resolve("ports"));
        Path file = writeServices(formatVerdictService("front", "untraced_fallback --fixed")
                + formatService("store", "leaf", 1).replace("start: '", "start: 'touch " + portDirectory + "/$PORT; ")
                + formatService("backup", "leaf", 1)
                + """
                repeats: 1
                stop: 'cd %s; echo $PPID >> commands'
                reset: >-
                  cd %1$s; echo $PPID >> commands;
                  test $(for port in $(ls %2$s); do python3 -Sc "import socket; socket.create_connection((None, $port))" 2>/dev/null && echo; done | wc -l) = 1 || touch %2$s.overlaps;
                  ! mkdir paused || kill -STOP $PPID
                """.formatted(directory, portDirectory));
        Files.writeString(file, Files.readString(file).replace("late_window_ms: 2000", "late_window_ms: 0"));
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.startAll("--coordinators", 1, "--workers", 2, "--min-workers", 1);
            cluster.runClusterCommand("register-target", "--name", "shop", "--services", file)
                    .assertExitCode(ExitCode.OK);
            try {
                runLdfi(
                                "run",
                                "--cluster",
                                cluster.getRoot(),
                                "--target=shop",
                                "--max-faults=1",
                                "--fault-kinds=error",
                                "--max-duration=150s",
                                "--output",
                                directory.resolve("out"))
                        .assertExitCode(ExitCode.OK);
            } finally {
                cluster.signalNode("worker-0", "CONT");
                cluster.signalNode("worker-1", "CONT");
            }
        }
        assertThat(directory.resolve("ports.overlaps")).doesNotExist();
        assertThat(Files.readAllLines(logFile))
                .containsOnlyOnce(Files.readAllLines(logFile).get(0));
    }
}
