package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;

/** Campaigns with inferred lineage on an external command. */
@Timeout(300)
class InferredTargetTest {
    private static final Path STOREFRONT = Examples.findFile("targets/storefront.py");
    private static final String COMMAND = "python3 '" + STOREFRONT + "' --fixed";

    @TempDir
    Path directory;

    @Test
    void targetWithoutADefectGetsTheVerdictNoBug() throws IOException {
        runCampaign("*").assertExitCode(ExitCode.OK);

        CampaignResult result = CampaignDirectory.open(directory).readResult();
        assertThat(result.scope().search()).isEqualTo("inferred");
        assertThat(result.promises())
                .containsExactly("determinism", "equal_inputs", "fixed_timing", "state: ", "check: ");
        assertThat(Files.readString(directory.resolve("report.html")))
                .contains("The call session has", "with a timeout of 20 ms");
    }

    @Test
    void scopeWithNoPointsGivesNoVerdict() {
        runCampaign("crash:none*").assertRefused("no injection points");
    }

    @ParameterizedTest
    @CsvSource({
        "any-channel, 3, whole-run, 8, crash:email.0 crash:push.0 crash:sms.0",
        "any-channel-declared, 3, inferred, 8, crash:email.0 crash:push.0 crash:sms.0",
        "breaker, 2, whole-run, 1, crash:price.0 crash:price.1",
        "breaker-declared, 2, inferred, 1, crash:price.0 crash:price.1",
        "unlisted-counter-declared, 2, whole-run, 1, crash:price.0 crash:price.1",
        "cache, 3, whole-run, 9, crash:bank.0 crash:bank.1",
        "cache-declared, 3, inferred, 9, crash:bank.0 crash:bank.1",
        "deadline, 3, whole-run, 0, ''"
    })
    void ordinaryCodeCompletesByPromisesOrByWholeRuns(
            String caseName, int maxFaults, String search, int setCount, String expectedSet) throws URISyntaxException {
        Path script =
                Path.of(getClass().getResource("/targets/ordinary_code.py").toURI());
        String command = "PYTHONPATH='" + STOREFRONT.getParent() + "' python3 '" + script + "' " + caseName;

        runLdfi(
                        "run",
                        "--target-command",
                        command,
                        "--search",
                        "inferred",
                        "--max-faults",
                        maxFaults,
                        "--workers",
                        2,
                        "-o",
                        directory)
                .assertExitCode(setCount == 0 ? ExitCode.OK : ExitCode.FINDINGS);

        CampaignResult result = CampaignDirectory.open(directory).readResult();
        assertThat(result.completeUpTo()).isEqualTo(maxFaults);
        assertThat(result.scope().search()).as("%s", result.notices()).isEqualTo(search);
        assertThat(runLdfi("fault-sets", directory).out())
                .hasLineCount(setCount)
                .contains(expectedSet);
    }

    @Test
    void warmStartKeepsTheSearchAndTheFindings() {
        Path monday = directory.resolve("monday");
        Path tuesday = directory.resolve("tuesday");
        String command = "python3 '" + STOREFRONT + "'";
        runLdfi("run", "--target-command", command, "--search", "inferred", "--audit=100", "--workers", 2, "-o", monday)
                .assertExitCode(ExitCode.FINDINGS);

        CommandResult second = runLdfi(
                "run",
                "--target-command",
                command,
                "--search",
                "inferred",
                "--workers",
                2,
                "--audit=100",
                "-o",
                tuesday,
                "--baseline",
                monday);

        assertThat(second.out()).contains("0 new, 1 ongoing");
        assertThat(CampaignDirectory.open(tuesday).readResult().scope().search())
                .isEqualTo("inferred");
    }

    private CommandResult runCampaign(String include) {
        return runLdfi(
                "run",
                "--target-command",
                COMMAND,
                "--search",
                "inferred",
                "--max-faults",
                1,
                "--include",
                include,
                "--workers",
                2,
                "-o",
                directory);
    }
}
