package org.ldfi.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.fuzz.Fuzzer.checkMutations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.store.CampaignDirectory;

/** The commands that read an output directory, after one of its files is damaged. */
class OutputDirectoryFuzzTest {
    @TempDir
    Path temporaryDirectory;

    private Path output;
    private String findingId;

    @BeforeEach
    void createCampaign() {
        output = temporaryDirectory.resolve("output");
        runCampaign().assertExitCode(ExitCode.FINDINGS);
        findingId =
                CampaignDirectory.open(output).readResult().findings().get(0).id();
    }

    @ParameterizedTest
    @ValueSource(strings = {"campaign.json", "experiments.jsonl", "failing-sets.bin", "lineage.bin", "checksums.json"})
    void damagedDataFileIsRefusedOrChangesNoAnswer(String name) throws Exception {
        List<Object[]> commands = List.of(
                new Object[] {"fault-sets", output},
                new Object[] {"experiments", output},
                new Object[] {"formula", output},
                new Object[] {"replay", output, findingId});
        List<CommandResult> expected =
                commands.stream().map(CommandResult::runLdfi).toList();

        checkFileMutations(name, 15, () -> {
            for (int index = 0; index < commands.size(); index++) {
                assertRefusedOrEqual(
                        runLdfi(commands.get(index)), expected.get(index).out());
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"result.json", "diagnoses.json", "problems.json"})
    void editedDocumentCausesNoInternalError(String name) throws Exception {
        checkFileMutations(name, 40, () -> {
            assertNoInternalError(runLdfi("fault-sets", output));
            assertNoInternalError(runLdfi("formula", output));
            assertNoInternalError(runLdfi("show", output));
            assertNoInternalError(runLdfi("show", output, "p-"));
            assertNoInternalError(runLdfi("show", output, findingId));
            assertNoInternalError(runLdfi("replay", output, findingId));
            assertNoInternalError(runLdfi("compare", output, output));
            assertNoInternalError(runLdfi("report", output));
        });
    }

    @ParameterizedTest
    @CsvSource({
        "result.json, formula, '\"complete_up_to\": 2', '\"complete_up_to\": -1'",
        "result.json, report, '\"request_index\": 0', '\"request_index\": -1'"
    })
    void valueOutOfRangeIsRefused(String name, String command, String original, String replacement) throws IOException {
        Path file = output.resolve(name);
        assertThat(file).content().contains(original);
        Files.writeString(file, Files.readString(file).replace(original, replacement));

        runLdfi(command, output).assertRefused("ldfi: ");
    }

    @Test
    void reportRebuildsTheDamagedDiagnosesOfAMesh() throws IOException {
        Path file = output.resolve("diagnoses.json");
        String original = Files.readString(file);
        assertThat(original).contains("\"crash:");
        Files.writeString(file, original.replace("\"crash:", "\"crash"));

        runLdfi("report", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(file).hasContent(original);
    }

    @Test
    void damagedLogIsRefusedOrResumesToTheSameAnswer() throws Exception {
        String expectedSets = runLdfi("fault-sets", output).out();

        checkFileMutations("state/log", 15, () -> {
            output.resolve("result.json").toFile().delete();
            CommandResult resumed = runCampaign();
            if (resumed.exitCode() != ExitCode.BAD_INPUT) {
                resumed.assertExitCode(ExitCode.FINDINGS);
                assertThat(runLdfi("fault-sets", output).out()).isEqualTo(expectedSets);
            }
        });
    }

    @Test
    void mutatedAcceptedFindingsCauseNoInternalError() throws Exception {
        Path file = temporaryDirectory.resolve("accepted.yaml");
        String sample = """
                version: 1
                accepted:
                  - id: %s
                    reason: "known <retry> defect"
                    owner: payments
                    expires: 2999-12-31
                """.formatted(findingId);

        checkMutations(sample.getBytes(UTF_8), 60, input -> {
            Files.write(file, input);
            assertNoInternalError(runLdfi("report", output, "--accepted", file));
        });
    }

    private CommandResult runCampaign() {
        return runLdfi("run", "examples/example.yaml", "--max-faults", 2, "--workers", 1, "--output", output);
    }

    private void checkFileMutations(String name, int caseCount, Runnable check) throws Exception {
        Path file = output.resolve(name);
        checkMutations(Files.readAllBytes(file), caseCount, input -> {
            Files.write(file, input);
            check.run();
        });
    }

    private static void assertRefusedOrEqual(CommandResult result, String expectedOutput) {
        if (result.exitCode() == ExitCode.BAD_INPUT) {
            result.assertRefused("ldfi: ");
        } else {
            assertThat(result.assertExitCode(ExitCode.OK).out()).isEqualTo(expectedOutput);
        }
    }

    private static void assertNoInternalError(CommandResult result) {
        assertThat(result.exitCode()).as(result.err()).isNotEqualTo(ExitCode.INTERNAL_ERROR);
    }
}
