package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ArchiveSyncIT {
    @Test
    void restartSyncsTheArchivedManifest(@TempDir Path directory) throws IOException {
        Path output = directory.resolve("output");
        Object[] command = {
            "run", "--target-command", Examples.CHECKOUT_COMMAND, "--max-faults=1", "--workers=2", "-o", output
        };
        runLdfi(command).assertExitCode(ExitCode.FINDINGS);
        Path eventsFile = directory.resolve("syncs.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            runLdfi(command).assertExitCode(ExitCode.FINDINGS);
            recording.dump(eventsFile);
        }

        assertThat(RecordingFile.readAllEvents(eventsFile))
                .extracting(event -> String.valueOf(event.getString("path")))
                .anyMatch(path -> path.matches(Pattern.quote(output.toString()) + "/[^/]+/campaign\\.json.*"));
    }
}
