package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.report.store.CampaignDirectory;

/** Campaigns on valid targets with unusual names or shapes. */
@Timeout(300)
class UnusualTargetTest {
    @TempDir
    Path directory;

    @Test
    void callNameWithSlashesIsInferred() throws IOException {
        Path storefront = Examples.findFile("targets/storefront.py");
        String source = Files.readString(storefront).replace("f\"tile-{tile}\"", "f\"GET /tiles/{tile}\"");
        assertThat(source).contains("GET /tiles/");
        Path script = Files.writeString(directory.resolve("renamed.py"), source);
        String command = "PYTHONPATH='" + storefront.getParent() + "' python3 '" + script + "'";
        Path output = directory.resolve("output");

        runLdfi("run", "--audit=100", "--target-command", command, "--search", "inferred", "--workers", 2, "-o", output)
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(CampaignDirectory.open(output).readResult().scope().search()).isEqualTo("inferred");
    }
}
