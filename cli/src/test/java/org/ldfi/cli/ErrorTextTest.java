package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErrorTextTest {
    @Test
    void anErrorMessageHasNoControlCharacterOfAStoredCampaign(@TempDir Path directory) throws IOException {
        Path mesh = Files.copy(Path.of("examples/example.yaml"), directory.resolve("mesh\033[2J\r.yaml"));
        Path output = directory.resolve("output");
        runLdfi("run", mesh, "--max-faults=0", "--output", output).assertExitCode(ExitCode.OK);

        assertThat(runLdfi("run", "examples/example.yaml", "--max-faults=1", "--output", output)
                        .assertExitCode(ExitCode.BAD_INPUT)
                        .err())
                .contains("mesh [2J .yaml")
                .doesNotContain("\033", "\r");
    }
}
