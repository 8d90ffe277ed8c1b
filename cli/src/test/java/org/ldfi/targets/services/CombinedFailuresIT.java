package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.FindingRecord;

/** A run that also violates the check must have another finding id, or the acceptance of its first failure hides the violation. */
@Execution(ExecutionMode.CONCURRENT)
class CombinedFailuresIT extends CampaignTestBase {
    private static final Path PROGRAM = Path.of("cli/src/test/resources/org/ldfi/targets/services/combined_failures.py")
            .toAbsolutePath();
    private static final String VIOLATION = "order _ was charged twice";

    @Test
    void aViolationBesideALostTraceContextHasItsOwnId() throws IOException {
        assertThat(findId("untraced_fallback", true)).isNotEqualTo(findId("untraced_fallback", false));
    }

    @Test
    void aViolationBesideAnExitHasItsOwnId() throws IOException {
        assertThat(findId("late_exit", true)).isNotEqualTo(findId("late_exit", false));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"violation exit", "late violation exit", "late untraced violation", "outage late violation"})
    void anAcceptedFailureDoesNotCoverAViolationUnderTheSameFaults(String effects) throws IOException {
        runEffects("monday", effects.replace("violation", "")).assertExitCode(ExitCode.FINDINGS);
        FindingRecord finding = readResult("monday").findings().get(0);
        assertThat(finding.reason()).doesNotContain("check");

        FindingRecord combined = runWithAcceptance(finding, effects);

        assertThat(combined.reason()).isEqualTo(finding.reason() + "; the check then failed: " + VIOLATION);
        if (effects.equals("violation exit")) {
            assertBothReplay(finding, combined);
        }
    }

    @ParameterizedTest
    @CsvSource({"late exit, exited", "late untraced, trace context", "outage, a later request without faults fails"})
    void anAcceptedViolationDoesNotCoverALaterFailure(String effects, String expectedReason) throws IOException {
        runEffects("monday", "violation").assertExitCode(ExitCode.FINDINGS);
        FindingRecord finding = readResult("monday").findings().get(0);
        assertThat(finding.reason()).isEqualTo(VIOLATION);

        FindingRecord combined = runWithAcceptance(finding, "violation " + effects);

        assertThat(combined.reason()).contains(expectedReason).endsWith("; the check then failed: " + VIOLATION);
        if (effects.equals("late exit")) {
            assertBothReplay(finding, combined);
        }
    }

    @Test
    void anotherFailedCheckOfALaterRequestIsReported() throws IOException {
        runEffects("out", "violation wrong-total");

        assertThat(readResult("out").findings().get(0).reason()).contains("the total is wrong");
    }

    @Test
    void aCheckThatEndsASessionAlsoFollowsTheRequestsAfterAViolation() throws IOException {
        Path requests = Files.writeString(
                directory.resolve("requests.jsonl"), "{\"device\": \"tv\"}\n{\"device\": \"phone\"}\n");

        runEffects("out", "violation session", "--requests=" + requests).assertExitCode(ExitCode.FINDINGS);

        assertThat(readResult("out").findings())
                .extracting(FindingRecord::reason)
                .containsExactly(VIOLATION);
    }

    @Test
    void aViolationThatTheChecksOfLaterRequestsSeeIsOneFailure() throws IOException {
        runEffects("out", "wrong-total").assertExitCode(ExitCode.FINDINGS);

        assertThat(readResult("out").findings())
                .extracting(FindingRecord::reason)
                .containsExactly("the total is wrong");
    }

    /** Returns the broken invariant that {@code effects} give in the night after {@code finding}, which is accepted with its problem. */
    private FindingRecord runWithAcceptance(FindingRecord finding, String effects) throws IOException {
        String entry = "{id: '%s', reason: Known., owner: shop, expires: 2999-01-01}";
        Path accepted = Files.writeString(
                directory.resolve("accepted.yaml"),
                "{version: 1, accepted: "
                        + List.of(
                                entry.formatted(finding.id()),
                                entry.formatted(ProblemGroups.computeOwnProblemId(finding)))
                        + "}");

        CommandResult result =
                runEffects("tuesday", effects, "--baseline=" + directory.resolve("monday"), "--accepted=" + accepted);
        result.assertExitCode(ExitCode.FINDINGS);
        assertThat(result.out()).contains("Broken invariant.");
        return readResult("tuesday").findings().get(0);
    }

    private void assertBothReplay(FindingRecord finding, FindingRecord combined) {
        CommandResult.runLdfi("replay", directory.resolve("tuesday"), combined.id())
                .assertExitCode(ExitCode.OK);
        CommandResult.runLdfi(
                        "replay",
                        directory.resolve("monday"),
                        finding.id(),
                        "--services",
                        directory.resolve("system/services.yaml"))
                .assertExitCode(ExitCode.OK);
    }

    /** The check reads the state through the service that has the {@code effects}. If it used a proxy, a concurrent untraced call would count as its own. */
    private CommandResult runEffects(String outputName, String effects, String... options) throws IOException {
        String services =
                """
                  front: {start: 'exec python3 -S %s %s'}
                  store: {start: 'exec python3 -S %1$s'}
                copies: 1
                expect: {command: '! (curl -sS "$%3$s/violation?id=$LDFI_RUN_ID" 2>&1; echo) | grep -v "^ok"'}
                """.formatted(PROGRAM, effects, effects.contains("untraced") ? "FRONT_UPSTREAM_URL" : "FRONT_URL");
        return runCampaign(
                outputName,
                services,
                Stream.concat(Stream.of("--fault-kinds=error"), Stream.of(options))
                        .toArray(String[]::new));
    }

    private String findId(String role, boolean hasViolation) throws IOException {
        boolean isExit = role.equals("late_exit");
        String outputName = "out-" + hasViolation;
        runCampaign(
                        outputName,
                        (isExit ? formatService("front", role, 1) : formatVerdictService("front", role))
                                + formatService("store", "leaf", 1)
                                + formatService("backup", "leaf", 1)
                                + (isExit ? "settle_ms: 2000\n" : "")
                                + "stateless: true\nrepeats: 1\ncopies: 1\nexpect: {command: 'echo charged twice; test -z \"$LDFI_FAULTS\" || "
                                + !hasViolation + "'}",
                        isExit ? "--fault-kinds=crash" : "--fault-kinds=error")
                .assertExitCode(ExitCode.FINDINGS);
        return readResult(outputName).findings().get(0).id();
    }
}
