package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.UnfinishedRun;

class InterruptedRunsTest {
    @TempDir
    Path output;

    @Test
    void reportOfARunWithoutAResultShowsItsFindings() throws IOException {
        CampaignResult expected = runCampaign(10_000);
        Files.delete(output.resolve("result.json"));
        byte[] log = Files.readAllBytes(output.resolve("state/log"));

        runLdfi("report", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(CampaignDirectory.open(output).readResult().findings()).isEqualTo(expected.findings());
        assertThat(output.resolve("state/log")).hasBinaryContent(log);
    }

    @Test
    void reportOfAnInterruptedResumeDoesNotRepeatTheEarlierResult() {
        CampaignResult earlier = runCampaign(1);
        runCampaign(5);
        CampaignDirectory directory = CampaignDirectory.open(output);
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(output, directory.readManifest())) {
            writer.replaceResult(earlier);
            writer.recordRun(new UnfinishedRun(UnfinishedRun.ResultLocation.EMBEDDED_LOG));
        }

        runLdfi("report", output).assertExitCode(ExitCode.INCOMPLETE);

        assertThat(directory.readResult().experimentCount()).isEqualTo(5);
    }

    private CampaignResult runCampaign(int maxExperiments) {
        runLdfi(
                "run",
                "../examples/example.yaml",
                "--max-faults",
                2,
                "--max-experiments",
                maxExperiments,
                "-o",
                output);
        return CampaignDirectory.open(output).readResult();
    }
}
