package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.store.CampaignDirectory;

/** Whole campaigns on {@code commands.py} and Redis, whose commands resemble those of a pool, of a poll or each other. */
@Execution(ExecutionMode.CONCURRENT)
class CommandCampaignIT {
    private static final Path PROGRAM = Path.of("cli/src/test/resources/org/ldfi/targets/services/commands.py")
            .toAbsolutePath();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "ping, ping@1",
        "polled, get.polled@1",
        "pipeline, incr@1",
        "sequence, incr@2",
        "race, incr.-header-value"
    })
    void defectIsFoundAndReplays(String variant, String expectedName) throws IOException {
        runCampaign(variant).assertExitCode(ExitCode.FINDINGS);

        assertOneSetReplays("reset:cache.0.tcp." + expectedName);
    }

    @ParameterizedTest
    @CsvSource({"retry, ping", "fallback, get"})
    void pingOrPollThatOnlyAFaultCausesGetsItsOwnFault(String variant, String command) throws IOException {
        runCampaign(variant, 2).assertExitCode(ExitCode.FINDINGS);

        assertOneSetReplays("reset:cache.0.tcp.get");
        assertThat(runLdfi("fault-sets", directory.resolve("out")).out())
                .contains("reset:cache.0.tcp.get@1", "reset:cache.0.tcp." + command + ".extra-");
    }

    @Test
    void toleratedFailureOfAPingThatOnlyAFaultCausesPasses() throws IOException {
        runCampaign("tolerant-retry", 2).assertExitCode(ExitCode.OK);
    }

    private void assertOneSetReplays(String expectedPrefix) throws IOException {
        Path output = directory.resolve("out");
        assertThat(runLdfi("fault-sets", output).out().lines())
                .singleElement()
                .asString()
                .startsWith(expectedPrefix);
        String findingId =
                CampaignDirectory.open(output).readResult().findings().get(0).id();
        runLdfi("replay", output, findingId).assertExitCode(ExitCode.OK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"token", "cursor"})
    void pollWithAChangingValueLetsACorrectSystemPass(String variant) throws IOException {
        runCampaign(variant).assertExitCode(ExitCode.OK);
    }

    @Test
    void commandsOnDifferentTablesGiveDifferentFindings() throws IOException {
        runCampaign("tables").assertExitCode(ExitCode.FINDINGS);

        assertThat(CampaignDirectory.open(directory.resolve("out")).readResult().findings())
                .map(finding -> finding.cause().subject())
                .containsExactlyInAnyOrder(
                        "cache._.tcp.get on order",
                        "cache._.tcp.get on price",
                        "cache._.tcp.get on _:cart",
                        "cache._.tcp.get on session");
    }

    private CommandResult runCampaign(String variant) throws IOException {
        return runCampaign(variant, 1);
    }

    private CommandResult runCampaign(String variant, int maxFaultCount) throws IOException {
        Path file = Files.writeString(
                Files.createDirectories(directory.resolve("system")).resolve("services.yaml"),
                """
                version: 1
                late_window_ms: 1000
                copies: 1
                services:
                  front: {start: 'exec python3 -S %s %s %s/requests'}
                  cache: {start: 'exec redis-server --bind 127.0.0.1 --port $PORT --save "" --dir $LDFI_SCRATCH_DIRECTORY', protocol: tcp}
                request: {service: front, path: /page}
                requests: [{user: alice, mode: session}]
                """.formatted(PROGRAM, variant, directory));
        return runLdfi(
                "run",
                "--services",
                file,
                "--max-faults=" + maxFaultCount,
                "--fault-kinds=reset",
                "--max-duration=4m",
                "--output",
                directory.resolve("out"));
    }
}
