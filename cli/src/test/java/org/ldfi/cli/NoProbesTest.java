package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.EXAMPLE;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NoProbesTest {
    private static final String PROBE_PURPOSE = "\"purpose\":\"probe\"";

    @TempDir
    Path directory;

    @Test
    void campaignWithoutProbesRunsNoneAndFindsTheSameSets() {
        Path probed = directory.resolve("probed");
        Path injected = directory.resolve("injected");

        runLdfi("run", EXAMPLE, "--max-faults=2", "--pack=on", "-o", probed).assertExitCode(ExitCode.FINDINGS);
        runLdfi("run", EXAMPLE, "--max-faults=2", "--pack=on", "--no-probes", "-o", injected)
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("experiments", probed).out()).contains(PROBE_PURPOSE);
        assertThat(runLdfi("experiments", injected).out()).doesNotContain(PROBE_PURPOSE);
        assertThat(runLdfi("fault-sets", injected).out())
                .isNotEmpty()
                .isEqualTo(runLdfi("fault-sets", probed).out());
    }

    @Test
    void inferredSearchIsRefusedWithoutProbes() {
        runLdfi("run", EXAMPLE, "--search=inferred", "--no-probes", "-o", directory)
                .assertRefused("--no-probes");
    }
}
