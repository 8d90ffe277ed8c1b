package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.CHECKOUT_COMMAND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;

/** Campaigns on an external command. */
@Timeout(300)
class TargetCommandTest {
    @TempDir
    Path directory;

    @Test
    void campaignAgreesWithTheOracleAndReplays() {
        runCampaign(CHECKOUT_COMMAND).assertExitCode(ExitCode.FINDINGS);

        CommandResult oracle =
                runLdfi("exhaustive", "--target-command", CHECKOUT_COMMAND, "--max-faults", 2, "--workers", 2);
        assertThat(runLdfi("fault-sets", getOutput()).out()).isNotEmpty().isEqualTo(oracle.out());
        assertThat(readResult().scope().targetVersion()).isEqualTo("checkout");
        runLdfi("replay", getOutput(), readResult().findings().get(0).id()).assertExitCode(ExitCode.OK);
        runCampaign(CHECKOUT_COMMAND).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void changedVersionIsRefusedByReplay() throws IOException {
        Path script = Files.writeString(directory.resolve("target.sh"), "exec " + CHECKOUT_COMMAND);
        String command = "sh '" + script + "'";
        runCampaign(command).assertExitCode(ExitCode.FINDINGS);
        String findingId = readResult().findings().get(0).id();

        Files.writeString(script, "exec " + CHECKOUT_COMMAND + " --idempotent");

        runLdfi("replay", getOutput(), findingId).assertRefused("now reports 'checkout-idempotent'");
        runLdfi("replay", getOutput(), findingId, "--target-command", command).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void interruptedCampaignDoesNotResumeOnAnotherVersion() throws IOException {
        Path script = Files.writeString(directory.resolve("target.sh"), "exec " + CHECKOUT_COMMAND);
        String command = "sh '" + script + "'";
        runLdfi("run", "--target-command", command, "--max-faults", 2, "--max-experiments", 1, "-o", getOutput())
                .assertExitCode(ExitCode.INCOMPLETE);
        // A killed run has its log and no result.
        Files.delete(getOutput().resolve("result.json"));

        Files.writeString(script, "exec " + CHECKOUT_COMMAND + " --idempotent");
        runCampaign(command).assertExitCode(ExitCode.OK);
        assertThat(readResult().scope().targetVersion()).isEqualTo("checkout-idempotent");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void changedCodeWithAConstantVersionIsSearchedAgain(int maxExperiments) throws IOException {
        String constantVersion = " | sed -u 's/checkout-idempotent/checkout/'";
        Path script =
                Files.writeString(directory.resolve("target.sh"), CHECKOUT_COMMAND + " --idempotent" + constantVersion);
        String command = "sh '" + script + "'";
        runLdfi(
                "run",
                "--target-command",
                command,
                "--max-faults",
                2,
                "--max-experiments",
                maxExperiments,
                "-o",
                getOutput());
        CampaignResult earlier = readResult();

        Files.writeString(script, CHECKOUT_COMMAND + constantVersion);
        CommandResult second = runCampaign(command);

        second.assertExitCode(ExitCode.FINDINGS);
        assertThat(second.err()).contains("Starting the search again");
        assertThat(CampaignDirectory.open(getOutput().resolve("earlier-1")).readResult())
                .isEqualTo(earlier);
    }

    @Test
    void storedVerdictOfATargetWithNoVersionIsNotRepeated() {
        String command = CHECKOUT_COMMAND + " --idempotent | sed -u 's/\"version\"/\"ignored\"/'";
        runCampaign(command).assertExitCode(ExitCode.OK);

        assertThat(runCampaign(command).err()).contains("Starting the search again");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sleep 600; ", "sed -u '/crash/d' | "})
    @Timeout(120)
    void maxDurationInterruptsAHungExperimentOfTheOracle(String prefix) {
        CommandResult oracle = runLdfi(
                "exhaustive",
                "--target-command",
                prefix + CHECKOUT_COMMAND,
                "--experiment-timeout",
                "10m",
                "--max-duration",
                "2s",
                "--workers",
                2);

        assertThat(oracle.assertExitCode(ExitCode.INCOMPLETE).err()).contains("--max-duration");
        assertThat(oracle.out()).isEmpty();
    }

    @Test
    void unstructuredTargetAnnouncesItsCost() {
        CommandResult run = runCampaign(CHECKOUT_COMMAND + " | sed -u 's/\"structured\"/\"ignored\"/'");

        assertThat(run.assertExitCode(ExitCode.FINDINGS).err())
                .contains("nearly every fault set must run. That needs about");
    }

    @Test
    void targetThatNeverAnswersWithNoFaultsIsRefusedAndIsNoFinding() {
        runLdfi("run", "--target-command", "cat >/dev/null", "--experiment-timeout", "100ms", "-o", getOutput())
                .assertRefused("with no faults, the target gave no answer within 100 ms");
    }

    @Test
    void targetVersionRefusesATargetThatReportsAnotherOne() {
        runLdfi("run", "--target-command", CHECKOUT_COMMAND, "--target-version", "build-7", "-o", getOutput())
                .assertRefused("reports version 'checkout'", "version 'build-7'");
    }

    @Test
    void maxDurationEndsACampaignWhoseTargetNeverAnswers() {
        runLdfi(
                        "run",
                        "--target-command",
                        "cat >/dev/null",
                        "--experiment-timeout",
                        "1d",
                        "--max-duration",
                        "200ms",
                        "-o",
                        getOutput())
                .assertExitCode(ExitCode.INCOMPLETE);

        assertThat(readResult().stopReason()).isEqualTo(StopReason.MAX_DURATION);
    }

    @Test
    void scopeWithNoPointsGivesNoVerdict() {
        runLdfi("run", "--target-command", CHECKOUT_COMMAND, "--include", "crash:paymnt*", "-o", getOutput())
                .assertRefused("no injection points", "--include 'crash:paymnt*'");

        assertThat(getOutput().resolve("result.json")).doesNotExist();
    }

    @Test
    void injectNamesAFaultThatTheRunDidNotReach() {
        CommandResult inject = runLdfi("inject", "--target-command", CHECKOUT_COMMAND, "--fault", "crash:paymnt.0");

        assertThat(inject.err()).contains("did not reach crash:paymnt.0", "did you mean 'crash:payment.0'?");
    }

    private CommandResult runCampaign(String command) {
        return runLdfi("run", "--target-command", command, "--max-faults", 2, "--workers", 2, "--output", getOutput());
    }

    private Path getOutput() {
        return directory.resolve("output");
    }

    private CampaignResult readResult() {
        return CampaignDirectory.open(getOutput()).readResult();
    }
}
