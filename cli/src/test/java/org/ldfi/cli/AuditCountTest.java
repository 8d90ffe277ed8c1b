package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.EXAMPLE;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AuditCountTest {
    @TempDir
    Path directory;

    @Test
    void theLargestCountAuditsSetsAndALargerOneIsRefused() {
        runLdfi("run", EXAMPLE, "--max-faults=2", "--audit", Integer.MAX_VALUE, "-o", directory)
                .assertRefused("--audit");

        runLdfi("run", EXAMPLE, "--max-faults=2", "--audit=1000000", "-o", directory)
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("experiments", directory).out()).contains("\"audit\"");
    }
}
