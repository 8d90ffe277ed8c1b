package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.CHECKOUT_COMMAND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.model.Outcome;
import org.ldfi.model.ScopeLimit;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;

/** Embedded campaigns on a command whose build, answers or process change between its runs. */
@Timeout(300)
class ChangingTargetTest {
    private static final String CORRECT_COMMAND = CHECKOUT_COMMAND + " --idempotent";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"violation", "lost-span", "nondeterminism", "probe-nondeterminism"})
    void anAnswerThatDoesNotPassPreventsTheVerdictOfTheInferredSearch(String mode) {
        String storefront = "python3 '" + Examples.findFile("targets/storefront.py") + "' --fixed";

        runCampaign(wrapCommand(mode, storefront), "--search=inferred").assertExitCode(ExitCode.INCOMPLETE);

        assertThat(readResult().stopReason()).isEqualTo(StopReason.NONDETERMINISTIC);
    }

    @ParameterizedTest
    @CsvSource({"exit-after-failure, VIOLATION", "exit-127, MISSING_EVIDENCE"})
    void anExitUnderAFaultGivesAFinding(String mode, Outcome expectedKind) {
        runCampaign(wrapCommand(mode, CHECKOUT_COMMAND)).assertExitCode(ExitCode.FINDINGS);

        assertThat(readResult().findings()).extracting(FindingRecord::kind).containsOnly(expectedKind);
    }

    @Test
    void aNamedFileThatChangesDuringTheCampaignPreventsItsVerdict() throws IOException {
        Path file = Files.writeString(directory.resolve("topology.json"), "first");

        runCampaign("DEPLOYED=" + file + " " + wrapCommand("deploy", CORRECT_COMMAND))
                .assertRefused("topology.json has changed during the campaign");
    }

    @Test
    void aCampaignResumesOnlyOverAnUnchangedDataFile() throws IOException {
        Path file = Files.writeString(directory.resolve("my topology.json"), "1");

        assertResumesUntilChange("TOPOLOGY='" + file + "' " + CORRECT_COMMAND, file);
    }

    @Test
    void aCampaignResumesOnlyOverAnUnchangedLazyImport() throws IOException {
        Path library = Files.createDirectory(directory.resolve("library"));
        Path module = Files.writeString(library.resolve("policy.py"), "1");
        Path script = Files.writeString(
                Files.createDirectory(directory.resolve("target")).resolve("main.py"),
                """
                import sys
                sys.path += ["%s", "%s"]
                from ldfi_plain import serve_handlers
                def run_client(context):
                    import policy
                    context.call_instance("pay", "bank.0", 50)
                    return "pass"
                serve_handlers({"client": run_client, "bank": lambda context: "ok"}, "constant")
                """.formatted(library, Examples.findFile("targets")));

        assertResumesUntilChange("python3 -B " + script, module);
    }

    @ParameterizedTest
    @CsvSource({"library/calendar.py", "target/limits.json"})
    void aCampaignResumesOnlyOverAnUnchangedFileThatNoCommandNames(String name) throws IOException {
        Path library = Files.createDirectory(directory.resolve("library"));
        Path script = Files.writeString(
                Files.createDirectory(directory.resolve("target")).resolve("main.py"),
                """
                import sys
                sys.path[:0] = ["%s", "%s"]
                import calendar
                from ldfi_plain import serve_handlers
                serve_handlers({"client": lambda client: client.call_instance("pay", "bank.0", 50) and "pass", "bank": lambda _: "ok"}, "constant")
                """.formatted(library, Examples.findFile("targets")));

        assertResumesUntilChange("python3 -B " + script, Files.writeString(directory.resolve(name), "1"));
    }

    /** Each expression gives "pass" until {@code data/rule} is created, and only a run with a fault evaluates it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "'refused' if (data / 'rule').exists() else 'pass'",
                "''.join(path.read_text() for path in data.iterdir()) or 'pass'",
                "subprocess.getoutput(f'cat {data}/rule 2>/dev/null || echo pass')"
            })
    void aCampaignWithoutADeclaredVersionKeepsNoPassOfEarlierData(String expression) throws IOException {
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        Path script = Files.writeString(
                Files.createDirectory(directory.resolve("target")).resolve("main.py"),
                """
                import subprocess
                from pathlib import Path
                from ldfi_plain import serve_handlers

                data = Path("%s")

                def run_client(client):
                    return "pass" if client.call_instance("pay", "bank.0", 50) == "ok" else (%s)

                serve_handlers({"client": run_client, "bank": lambda _: "ok"})
                """.formatted(dataDirectory, expression));
        String command = "PYTHONPATH=examples/targets python3 -B " + script;
        runCampaign(command, "--max-experiments=2").assertExitCode(ExitCode.INCOMPLETE);

        Files.writeString(dataDirectory.resolve("rule"), "refused");

        assertThat(runCampaign(command).assertExitCode(ExitCode.FINDINGS).err())
                .contains("Starting the search again", "a target that reports a 'version' can resume");
    }

    @Test
    void aCampaignDoesNotResumeOverAnInputThatWasAddedWhileItRan() throws IOException {
        Path script = Files.writeString(
                Files.createDirectory(directory.resolve("target")).resolve("main.py"),
                """
                import subprocess
                from pathlib import Path
                from ldfi_plain import serve_handlers

                override = Path("%s")
                if override.exists():
                    override.read_text()

                def run_client(client):
                    if client.call_instance("pay", "bank.0", 50) != "ok":
                        subprocess.run(["touch", override])  # Stands for a deployment.
                    return "pass"

                serve_handlers({"client": run_client, "bank": lambda _: "ok"})
                """.formatted(directory.resolve("override")));
        String command = "PYTHONPATH=examples/targets python3 -B " + script;
        runCampaign(command, "--max-experiments=2");

        assertThat(runCampaign(command).err()).doesNotContain("Resuming");
    }

    @Test
    void aCampaignResumesOverAnExistingDatabaseThatRunsWithFaultsWrite() throws IOException {
        Path script = Files.writeString(
                Files.createDirectory(directory.resolve("target")).resolve("main.py"),
                """
                import sqlite3
                from ldfi_plain import serve_handlers

                def run_client(client):
                    database = sqlite3.connect("%s")
                    if client.call_instance("pay", "bank.0", 50) != "ok":
                        database.executescript("CREATE TABLE IF NOT EXISTS failures (name TEXT)")
                    return "pass"

                serve_handlers({"client": run_client, "bank": lambda _: "ok"}, "1")
                """.formatted(Files.createFile(directory.resolve("events.db"))));
        String command = "PYTHONPATH=examples/targets python3 -B " + script;
        runCampaign(command, "--max-experiments=2");

        assertThat(runCampaign(command).err()).contains("Resuming");
    }

    @Test
    void aCampaignResumesRepeatedlyOverACacheThatRunsWithFaultsWrite() throws IOException {
        Path script = Files.writeString(
                Files.createDirectory(directory.resolve("target")).resolve("main.py"),
                """
                from ldfi_plain import serve_handlers

                def run_client(client):
                    with open("%s", "a+") as cache:
                        if client.call_instance("pay", "bank.0", 50) != "ok":
                            cache.write("miss")
                    return "pass"

                serve_handlers({"client": run_client, "bank": lambda _: "ok"}, "1")
                """.formatted(directory.resolve("pages.cache")));
        String command = "PYTHONPATH=examples/targets python3 -B " + script;
        runCampaign(command, "--max-experiments=2").assertExitCode(ExitCode.INCOMPLETE);

        assertThat(runCampaign(command, "--max-experiments=3").err()).contains("Resuming");
        assertThat(runCampaign(command).assertExitCode(ExitCode.OK).err()).contains("Resuming");
        assertThat(readResult().limits()).extracting(ScopeLimit::kind).contains("unversioned-inputs");
    }

    @Test
    void aCampaignDoesNotResumeIfARunWithFaultsHasListedReadFiles() throws IOException {
        Path script = Files.writeString(
                Files.createDirectory(directory.resolve("target")).resolve("main.py"), """
                import ldfi_plain

                fields = {}
                write_answer = ldfi_plain.write_answer
                ldfi_plain.write_answer = lambda answer: write_answer(answer | fields)

                def run_client(client):
                    if client.call_instance("pay", "bank.0", 50) != "ok":
                        fields["read_files"] = ["/data/fallback.dat"]
                    return "pass"

                ldfi_plain.serve_handlers({"client": run_client, "bank": lambda _: "ok"}, "constant")
                """);
        String command = "PYTHONPATH=examples/targets python3 -B " + script;
        runCampaign(command, "--max-experiments=2").assertExitCode(ExitCode.INCOMPLETE);

        assertThat(runCampaign(command).assertExitCode(ExitCode.OK).err())
                .contains("Starting the search again", "does not cover /data/fallback.dat");
    }

    @ParameterizedTest
    @CsvSource({"true, is damaged", "false, another release"})
    void aCampaignDoesNotResumeWithADamagedOrMissingPin(boolean isDamaged, String expectedMessage) throws IOException {
        runCampaign(CORRECT_COMMAND, "--max-experiments=1").assertExitCode(ExitCode.INCOMPLETE);
        Path pinFile = directory.resolve("output/state/build-pin.json");
        Files.delete(pinFile);
        if (isDamaged) {
            Files.writeString(pinFile, "{");
        }

        assertThat(runCampaign(CORRECT_COMMAND).err()).contains("Starting the search again", expectedMessage);
    }

    @Test
    void aFirstRunWithoutAnAnswerLeavesTheCampaignResumable() throws IOException {
        Path outageMarker = directory.resolve("outage");
        String command = "test ! -d " + outageMarker + " && " + CORRECT_COMMAND;
        runCampaign(command, "--max-experiments=1").assertExitCode(ExitCode.INCOMPLETE);

        Files.createDirectory(outageMarker);
        CommandResult failedResume = runCampaign(command);
        Files.delete(outageMarker);

        assertThat(directory.resolve("output/earlier-1")).doesNotExist();
        assertThat(failedResume.assertExitCode(ExitCode.INCOMPLETE).err()).contains("no usable answer");
        assertThat(runCampaign(command).assertExitCode(ExitCode.OK).err()).contains("Resuming");
    }

    private void assertResumesUntilChange(String command, Path file) throws IOException {
        runCampaign(command, "--max-experiments=1").assertExitCode(ExitCode.INCOMPLETE);
        assertThat(runCampaign(command, "--max-experiments=2")
                        .assertExitCode(ExitCode.INCOMPLETE)
                        .err())
                .contains("Resuming");

        Files.writeString(file, "2");

        assertThat(runCampaign(command).assertExitCode(ExitCode.OK).err()).contains("Starting the search again");
        assertThat(directory.resolve("output/earlier-1/result.json")).exists();
    }

    private String wrapCommand(String mode, String command) {
        return "MODE=%s MARKER=%s/marker python3 cli/src/test/resources/targets/changing_target.py %s"
                .formatted(mode, directory, command);
    }

    private CommandResult runCampaign(String command, String... options) {
        return runLdfi(Stream.concat(
                        Stream.of(
                                "run",
                                "--target-command",
                                command,
                                "--max-faults=1",
                                "--workers=1",
                                "-o",
                                directory.resolve("output")),
                        Stream.of(options))
                .toArray());
    }

    private CampaignResult readResult() {
        return CampaignDirectory.open(directory.resolve("output")).readResult();
    }
}
