package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class UnreachableClusterTest {
    @Test
    void clientWithoutTheRegistrationWritesAnIncompleteResult(@TempDir Path directory) {
        Path cluster = directory.resolve("cluster");
        Path output = directory.resolve("output");
        runLdfi("cluster", "init", "--dir", cluster, "--coordinators", 1, "--workers", 1)
                .assertExitCode(ExitCode.OK);

        runLdfi("run", "--cluster", cluster, "--target", "checkout", "--max-duration", "1s", "-o", output)
                .assertExitCode(ExitCode.INCOMPLETE);

        assertThat(output.resolve("junit.xml")).content().contains("<error", "cluster-unavailable");
    }
}
