package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ldfi.campaign.proto.StopReason.STOP_REASON_CLUSTER_UNAVAILABLE;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.EXAMPLE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;
import org.ldfi.solver.diagram.FailingSetDiagram;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** An output directory is whole at every instant, is from one state of its campaign, and loses no result. */
@Timeout(300)
class OutputDirectoryTest {
    @TempDir
    Path output;

    @Test
    void resultOfAnotherLogMovesAside() throws IOException {
        runCampaign(150).assertExitCode(ExitCode.FINDINGS);
        CampaignResult first = CampaignDirectory.open(output).readResult();
        // A run on a cluster leaves no state either.
        SyncedFiles.deleteTree(output.resolve("state"));

        runCampaign(2).assertExitCode(ExitCode.INCOMPLETE);

        Path archive = output.resolve("earlier-1");
        assertThat(CampaignDirectory.open(archive).readResult()).isEqualTo(first);
        assertThat(runLdfi("experiments", archive).out().lines()).hasSize(150);
        assertThat(runCampaign(20).err()).contains("Resuming");
        assertThat(output.resolve("earlier-2")).doesNotExist();
    }

    @Test
    void resultOfAnOlderCopyOfTheLogMovesTheFinishedOneAside() {
        runCampaign(2).assertExitCode(ExitCode.INCOMPLETE);
        CampaignResult older = CampaignDirectory.open(output).readResult();
        runCampaign(10_000).assertExitCode(ExitCode.FINDINGS);
        CampaignResult finished = CampaignDirectory.open(output).readResult();

        try (CampaignDirectoryWriter writer = openWriter()) {
            writer.writeResult(Stream.empty(), FailingSetDiagram.NO_SETS, List.of(), () -> older);
        }

        assertThat(CampaignDirectory.open(output.resolve("earlier-1")).readResult())
                .isEqualTo(finished);
    }

    /** A search that starts again keeps its experiments and findings, but may stop at a smaller size. */
    @Test
    void resultWithASmallerCompleteSizeMovesTheStoredOneAside() {
        runCampaign(10_000).assertExitCode(ExitCode.FINDINGS);
        CampaignResult stored = CampaignDirectory.open(output).readResult();
        ObjectNode tree = JsonMapper.shared().valueToTree(stored);
        CampaignResult restarted = JsonMapper.shared().treeToValue(tree.put("completeUpTo", 0), CampaignResult.class);
        assertThat(restarted.completeUpTo()).isLessThan(stored.completeUpTo());

        try (CampaignDirectoryWriter writer = openWriter()) {
            writer.writeResult(Stream.empty(), FailingSetDiagram.NO_SETS, List.of(), () -> restarted);
        }

        assertThat(CampaignDirectory.open(output.resolve("earlier-1")).readResult())
                .isEqualTo(stored);
    }

    @Test
    void failedExportKeepsTheStoredResult() {
        runCampaign(20);
        String[] names = output.toFile().list();
        CampaignResult first = CampaignDirectory.open(output).readResult();

        try (CampaignDirectoryWriter writer = openWriter()) {
            assertThatThrownBy(() -> writer.writeResult(Stream.empty(), FailingSetDiagram.NO_SETS, List.of(), () -> {
                        throw new IncompleteException("no leader");
                    }))
                    .hasMessage("no leader");
        }

        assertThat(output.toFile().list()).containsExactlyInAnyOrder(names);
        assertThat(CampaignDirectory.open(output).readResult()).isEqualTo(first);
        assertThat(runLdfi("experiments", output).out().lines()).hasSize(20);
    }

    @Test
    void unwritableReportIsNoInputErrorAndLeavesNoReportOfTheEarlierResult() throws IOException {
        runCampaign(2).assertExitCode(ExitCode.INCOMPLETE);
        Files.delete(output.resolve("diagnoses.json"));
        Files.createDirectories(output.resolve("diagnoses.json/entry"));

        runCampaign(150).assertExitCode(ExitCode.INTERNAL_ERROR);

        assertThat(output.toFile().list())
                .contains("result.json")
                .doesNotContain("junit.xml", "summary.md", "report.html");
    }

    @Test
    void commandsThatWriteAreRefusedBesideARun() {
        runCampaign(2);

        CampaignDirectoryWriter writer = openWriter();
        try (writer) {
            runLdfi("report", output).assertRefused("in use by another ldfi process");
            runLdfi("fault-sets", output, "--write-jsonl").assertRefused("in use by another ldfi process");
        }
    }

    @Test
    void changedResultIsRefused() throws IOException {
        runLdfi("run", EXAMPLE, "--max-faults", 1, "--output", output);
        Path file = output.resolve("result.json");
        Files.writeString(file, Files.readString(file).replaceAll("(\"(max_faults|complete_up_to)\":) 1", "$1 3"));

        runLdfi("report", output).assertRefused("result.json: the file is damaged");
        runLdfi("run", EXAMPLE, "--max-faults", 1, "--output", output)
                .assertRefused("result.json: the file is damaged");
    }

    @Test
    void resultWithoutAChecksumMustHaveTheSizeOfItsCampaign() throws IOException {
        runLdfi("run", EXAMPLE, "--max-faults", 1, "--output", output);
        Path file = output.resolve("result.json");
        ObjectNode result = ((ObjectNode) JsonMapper.shared().readTree(file)).without("checksum");
        Files.writeString(
                file, result.put("max_faults", 3).put("complete_up_to", 3).toString());

        runLdfi("report", output).assertRefused("max_faults is 3, but campaign.json has 1");
    }

    @Test
    void outageAfterAResumeKeepsTheFindingsThatWereSeen(@TempDir Path finished) {
        runCampaign(1).assertExitCode(ExitCode.INCOMPLETE);
        runLdfi("run", EXAMPLE, "--output", finished).assertExitCode(ExitCode.FINDINGS);

        try (EmbeddedCluster cluster = EmbeddedCluster.open(
                        finished.resolve("state"),
                        1,
                        target -> () -> DirectoryTarget.open(CampaignDirectory.open(finished)));
                CampaignDirectoryWriter writer = openWriter()) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            OutageResult outage = new OutageResult(client.getDefinition(1), writer);
            outage.recordStatus(client.getStatus(1));
            outage.writeResult(STOP_REASON_CLUSTER_UNAVAILABLE, "no leader");
        }

        CampaignResult result = CampaignDirectory.open(output).readResult();
        assertThat(result.stopReason()).isEqualTo(StopReason.CLUSTER_UNAVAILABLE);
        assertThat(result.findings()).hasSize(5);
        assertThat(runLdfi("experiments", output.resolve("earlier-1")).out().lines())
                .hasSize(1);
    }

    @Test
    void restartMovesOnlyTheFilesThatLdfiWrote() throws IOException {
        runCommandCampaign();
        List<String> names = Stream.of(output.toFile().list())
                .filter(name -> !name.equals("lock"))
                .toList();
        Path accepted = Files.writeString(output.resolve("accepted.yaml"), "{version: 1, accepted: []}");

        runCommandCampaign();

        assertThat(accepted).exists();
        assertThat(output.resolve("earlier-1").toFile().list()).containsExactlyInAnyOrderElementsOf(names);
    }

    @ParameterizedTest
    @ValueSource(strings = {"junit.xml", "junit.xml result.json checksums.json", "result.json lineage.bin state"})
    void interruptedRestartIsFinishedByTheNextRun(String movedNames) throws IOException {
        runCommandCampaign();
        CampaignResult first = CampaignDirectory.open(output).readResult();
        String sets = runLdfi("fault-sets", output).out();
        Path staging = Files.createDirectory(output.resolve("moving-campaign.tmp"));
        for (String name : movedNames.split(" ", -1)) {
            Files.move(output.resolve(name), staging.resolve(name));
        }

        assertThat(runCommandCampaign().err()).doesNotContain("Resuming");

        Path archive = output.resolve("earlier-1");
        assertThat(CampaignDirectory.open(archive).readResult()).isEqualTo(first);
        assertThat(runLdfi("fault-sets", archive).out()).isEqualTo(sets);
        assertThat(archive.resolve("junit.xml")).exists();
        assertThat(staging).doesNotExist();
    }

    private CommandResult runCommandCampaign() {
        return runLdfi(
                        "run",
                        "--target-command",
                        Examples.CHECKOUT_COMMAND,
                        "--max-faults",
                        1,
                        "--workers",
                        2,
                        "--output",
                        output)
                .assertExitCode(ExitCode.FINDINGS);
    }

    private CommandResult runCampaign(int maxExperiments) {
        return runLdfi(
                "run",
                EXAMPLE,
                "--search",
                "whole-run",
                "--workers",
                1,
                "--max-experiments",
                maxExperiments,
                "--output",
                output);
    }

    private CampaignDirectoryWriter openWriter() {
        return CampaignDirectoryWriter.open(
                output, CampaignDirectory.open(output).readManifest());
    }
}
