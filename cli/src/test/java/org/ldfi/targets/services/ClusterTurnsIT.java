package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.TestCluster;

/** Only the process that has the turn has services running. */
@Timeout(600)
class ClusterTurnsIT extends CampaignTestBase {
    /** The first reset kills its worker. The file {@code running} stands for a container, and the client runs in this process. */
    @Test
    void aKilledWorkersServicesStopBeforeTheNextTurnAndTheClientStartsNone() throws Exception {
        Path file = writeServices(formatService("front", "stale_value", 1)
                + formatService("store", "leaf", 1)
                + """
                repeats: 1
                prepare: 'cd %s; echo $PPID >> pids; test ! -e running || touch overlap'
                start: 'touch %1$s/running'
                reset: 'cd %1$s; ! mkdir killed || { touch slow; kill -KILL $PPID; }'
                stop: 'cd %1$s; ! rm slow || sleep 3; rm -f running'
                """.formatted(directory));
        Files.writeString(file, Files.readString(file).replace("late_window_ms: 2000", "late_window_ms: 0"));
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.startAll("--coordinators", 1, "--workers", 3, "--min-workers", 1);
            cluster.runClusterCommand("register-target", "--name", "shop", "--services", file)
                    .assertExitCode(ExitCode.OK);

            runLdfi(
                            "run",
                            "--cluster",
                            cluster.getRoot(),
                            "--target=shop",
                            "--max-faults=1",
                            "--fault-kinds=error",
                            "--output",
                            directory.resolve("out"))
                    .assertExitCode(ExitCode.FINDINGS);
        }

        List<String> pids = Files.readAllLines(directory.resolve("pids"));
        assertThat(pids.stream().distinct())
                .hasSizeGreaterThan(1)
                .doesNotContain(Long.toString(ProcessHandle.current().pid()));
        assertThat(directory.resolve("overlap")).doesNotExist();
    }
}
