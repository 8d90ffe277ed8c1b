package org.ldfi.targets.services.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoggedProcessTest {
    @ParameterizedTest
    @ValueSource(strings = {"echo text", "echo text >&2", "echo text >/dev/stderr"})
    void outputIsInNoFileThatAPowerLossCouldLeave(String command, @TempDir Path directory)
            throws IOException, InterruptedException {
        // The command writes after the log has lost its name.
        String script = "while ls \"$0\" | grep -q .; do sleep 0.1; done; " + command;
        try (LoggedProcess process = LoggedProcess.start(
                "service", new ProcessBuilder("sh", "-c", script, directory.toString()), directory)) {
            assertThat(directory).isEmptyDirectory();
            assertThat(process.awaitExit(Duration.ofMinutes(2))).hasValue(0);
            assertThat(process.readLogEnd()).isEqualTo("text");
        }
    }
}
