package org.ldfi.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.mesh.EmulatorTest.runSteps;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.targets.external.EvidenceReader;
import org.ldfi.targets.external.EvidenceWriter;

class RaceTest {
    @ParameterizedTest
    @CsvSource({"0, 3", "1, 3", "2, 2", "3, 1"})
    void hedgeStartsOnlyBeforeTheFirstResponse(int hedgeDelayMs, int expectedAttemptCount) {
        MeshRun run = runSteps("{call: b.get, attempts: 3, hedge_delay_ms: " + hedgeDelayMs + "}");

        assertThat(run.describeSpans("b.get")).containsExactly("ok 1-4");
        assertThat(run.countIncrements("hits")).isEqualTo(expectedAttemptCount);
    }

    @Test
    void failureDoesNotAdvanceTheNextHedge() {
        MeshRun run = runSteps("{call: b.get, replica: 0, attempts: 2, hedge_delay_ms: 10}", "crash:b.0");

        assertThat(run.describeSpans("b.get@2")).containsExactly("ok 11-14");
    }

    @Test
    void failedHedgedCallWaitsForAllAttemptsAndHasTheResultOfTheLast() {
        MeshRun run = runSteps(
                "{call: b.get, name: x, replica: 0, attempts: 2, timeout_ms: 20, hedge_delay_ms: 5}",
                "drop-request:a@1/x@1",
                "crash:b.1");

        assertThat(run.describeSpans("x")).containsExactly("unavailable 1-21");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | {call: b.get}, {call: b.slow, map: {ok: invalid}}                                 | ok 1-4
            2 | {call: b.get}, {call: b.slow, map: {ok: invalid}}                                 | invalid 1-11
            1 | {call: b.get}, {call: b.slow, deadline_ms: 3, map: {timeout: degraded}}           | degraded 1-4
            1 | {call: b.slow, deadline_ms: 3, map: {timeout: degraded}}, {call: b.get}           | degraded 1-4
            2 | {call: b.get, timeout_ms: 1}, {call: b.slow}                                      | error 1-11
            1 | {call: b.get}, {call: b.slow, when: {counter: c, at_least: 1}}                    | ok 1-1
            """)
    void quorumEndsAtItsLastNeededSuccessAndCountsTies(int minSuccess, String branches, String expected) {
        MeshRun run =
                runSteps("{name: x, race: true, min_success: %d, parallel: [%s]}".formatted(minSuccess, branches));

        assertThat(run.describeSpans("x")).containsExactly(expected);
    }

    @Test
    void raceWinsATieWithItsDeadline() {
        MeshRun run = runSteps(
                "{name: x, race: true, min_success: 1, deadline_ms: 3, parallel: [{call: b.get}, {call: b.slow}]}");

        assertThat(run.describeSpans("x")).containsExactly("ok 1-4");
    }

    @Test
    void raceSpansSurviveTheJsonEncoding() throws Exception {
        MeshRun run = runSteps("{race: true, parallel: [{call: b.get, attempts: 2, hedge_delay_ms: 1}]}");

        String json = EvidenceWriter.toJson(1, run.evidence());

        // The protocol has no field for the exports of a mesh.
        assertThat(EvidenceReader.parseAnswer(json).evidence())
                .isEqualTo(run.evidence().withPromises(run.evidence().promises().withExports(null)));
    }
}
