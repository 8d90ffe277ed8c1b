package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.VersionedJson;

/** The acceptance of a failed response covers no further effect of the same faults. */
@Timeout(600)
class FailedResponsesIT {
    private static final Path PROGRAM = Path.of("cli/src/test/resources/org/ldfi/targets/services/failed_responses.py")
            .toAbsolutePath();

    @TempDir
    Path root;

    @TempDir
    Path servicesDirectory;

    @ParameterizedTest
    @CsvSource({
        "outage, 1, a later request without faults fails",
        "late-exit, 1, exited with code 1 (the response has status 503)",
        "late-violation, 1, violated",
        "late-retry, 1, violated",
        "breaker, 0, 1 ongoing"
    })
    void accepted503CoversOnlyASystemThatRecovers(String effect, int exitCode, String expectedText) {
        Run monday = runCampaign("none");
        monday.invocation().assertExitCode(ExitCode.FINDINGS);
        Path accepted = new Campaigns(root)
                .writeFile(
                        "accepted.yaml",
                        "{version: 1, accepted: "
                                + Stream.of(
                                                monday.readResult()
                                                        .findings()
                                                        .get(0)
                                                        .id(),
                                                monday.readProblems().get(0).id())
                                        .map("{id: '%s', reason: Known., owner: shop, expires: 2999-01-01}"::formatted)
                                        .toList()
                                + "}");

        Run tuesday = runCampaign(effect, "--baseline", monday.path(), "--accepted", accepted);

        assertThat(tuesday.invocation().assertExitCode(exitCode).out()).containsIgnoringWhitespaces(expectedText);
        if (effect.equals("late-exit")) {
            Campaigns.execute(
                            "replay",
                            monday.path(),
                            monday.readResult().findings().get(0).id(),
                            "--services",
                            servicesDirectory.resolve("services.yaml"))
                    .assertExitCode(ExitCode.OK);
        }
    }

    @Test
    void acceptedCountOfZeroDoesNotCoverACountOfTwo() {
        assertThat(runCampaign("count-0").readProblems().get(0).id())
                .isNotEqualTo(runCampaign("count-2").readProblems().get(0).id());
    }

    @Test
    void exitsOfOneServiceUnderTheFaultsOfTwoCallsAreTwoProblems() {
        assertThat(runCampaign("exit-charge").readProblems().get(0).id())
                .isNotEqualTo(runCampaign("exit-refund").readProblems().get(0).id());
    }

    @Test
    @ExpectedFailure
    void twoBrokenFallbacksOfOneCallAreTwoFindings() {
        assertThat(runCampaign("fallback-pricing")
                        .readResult()
                        .findings()
                        .get(0)
                        .id())
                .isNotEqualTo(runCampaign("fallback-stock")
                        .readResult()
                        .findings()
                        .get(0)
                        .id());
    }

    @Test
    void acceptedBrokenFallbackDoesNotCoverAnother() {
        Run monday = runCampaign("fallback-pricing");
        Path accepted = new Campaigns(root)
                .writeFile(
                        "accepted.yaml",
                        "{version: 1, accepted: [{id: '%s', reason: Known., owner: shop, expires: 2999-01-01}]}"
                                .formatted(monday.readResult().findings().get(0).id()));

        Run tuesday = runCampaign("fallback-stock", "--baseline", monday.path(), "--accepted", accepted);

        assertThat(tuesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .contains("1 worse", "another call fails without a fault");
    }

    @Test
    void status404ThatNoFaultHasCausedIsNoOrigin() {
        Run run = runCampaign("miss-refund");

        assertThat(run.readResult().findings())
                .map(finding -> finding.cause().subject())
                .containsExactly("bank.get.refund");
    }

    @Test
    void status404AfterARecoveredFaultIsTheOrigin() {
        assertThat(runCampaign("late-miss").readResult().findings())
                .map(finding -> finding.cause().mechanism())
                .containsExactlyInAnyOrder("returned 404", "no attempt succeeded");
    }

    @Test
    void findingWhoseStoredReasonHasACredentialReplays() {
        Run run = runCampaign("count-2");
        // Releases before 0.4.0 stored the reason without a mask.
        String result = StoreJson.MAPPER.writeValueAsString(run.readResult());
        assertThat(result).contains("token=***");
        VersionedJson.writeDocument(
                run.path().resolve("result.json"),
                StoreJson.MAPPER.readValue(result.replace("token=***", "token=plaintext"), CampaignResult.class));

        Campaigns.execute(
                        "replay", run.path(), run.readResult().findings().get(0).id())
                .assertExitCode(ExitCode.OK);
    }

    private Run runCampaign(String effect, Object... options) {
        Path file = new Campaigns(servicesDirectory).writeFile("services.yaml", """
                version: 1
                late_window_ms: %3$d
                copies: 1
                request: {service: shop, path: /order}
                services:
                  shop: {start: 'exec python3 -S %s %s'}
                  bank: {start: 'exec python3 -S %1$s %2$s'}
                expect: {command: 'echo violated; ! grep -s . "$LDFI_SCRATCH_DIRECTORY/violation"'}
                """.formatted(
                        PROGRAM, effect, effect.matches("none|late-miss|(count|exit|miss|fallback)-.*") ? 0 : 4000));
        Stream<Object> arguments = Stream.of("--services", file, "--max-faults=1", "--fault-kinds=error");
        return new Campaigns(root)
                .run(effect, Stream.concat(arguments, Stream.of(options)).toArray());
    }
}
