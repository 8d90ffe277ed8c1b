package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessTableTest {
    @ParameterizedTest
    @CsvSource({"echo; exec sleep 600, true", "read -r line; echo; exec sleep 600, false"})
    void inputIsUnreadUntilTheProcessReadsIt(String script, boolean isUnread) throws IOException {
        try (ProcessTree tree = ProcessTree.start(new ProcessBuilder("sh", "-c", script))) {
            Process process = tree.getProcess();
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
            process.inputReader().readLine();

            assertThat(ProcessTable.hasUnreadInput(process)).isEqualTo(isUnread);
        }
    }

    @Test
    void descendantsThatStartedAfterAnEarlierScanAreListed(@TempDir Path directory) throws IOException {
        Path shell = Files.createSymbolicLink(directory.resolve("a) S 1 (b"), Path.of("/bin/sh"));
        String script = "echo ready; read -r line; \"$0\" -c 'sleep 600 & echo $$ $!; wait' & wait";
        try (ProcessTree tree = ProcessTree.start(new ProcessBuilder("sh", "-c", script, shell.toString()))) {
            Process process = tree.getProcess();
            assertThat(process.inputReader().readLine()).isEqualTo("ready");
            assertThat(ProcessTable.listDescendants(process)).isEmpty();

            process.getOutputStream().close();
            List<String> expectedPids = List.of(process.inputReader().readLine().split(" "));

            assertThat(ProcessTable.listDescendants(process))
                    .map(handle -> Long.toString(handle.pid()))
                    .isEqualTo(expectedPids);
        }
    }
}
