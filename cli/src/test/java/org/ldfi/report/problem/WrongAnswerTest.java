package org.ldfi.report.problem;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Cause;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.RunNotes;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/** The effects of one failed call of real services. */
class WrongAnswerTest {
    private static final Cause CLEAN_FAILURE = findCause("the response has status 503");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "the response does not contain 'total'",
                "the response has status 200",
                "entry result is error, and counter charges is 2, expected at most 1",
                "the response has no JSON value at order.id in step 1 of 2",
                "after it, requests without faults keep failing: the response has status 503"
            })
    void effectOtherThanAnErrorStatusIsABrokenInvariantWithItsOwnId(String reason) {
        Cause cause = findCause(reason);

        assertThat(cause.computeId()).isNotEqualTo(CLEAN_FAILURE.computeId());
        assertThat(ProblemKey.of(cause).kind()).isEqualTo(ProblemKind.FAILED_CHECK);
    }

    @Test
    void errorStatusesShareACause() {
        assertThat(findCause("the response has status 504")).isEqualTo(CLEAN_FAILURE);
        assertThat(ProblemKey.of(CLEAN_FAILURE).kind()).isEqualTo(ProblemKind.UNHANDLED_CALLS);
    }

    @Test
    void eachStepOfTheRequestHasItsOwnId() {
        assertThat(Stream.of(1, 2, 3)
                        .map(step -> findCause("the response has status 503 in step " + step + " of 3")
                                .computeId()))
                .doesNotHaveDuplicates()
                .contains(CLEAN_FAILURE.computeId());
    }

    private static Cause findCause(String reason) {
        List<Span> spans = List.of(
                new Span(
                        0,
                        Span.NO_PARENT,
                        "request",
                        0,
                        9,
                        Results.FAIL,
                        1,
                        0,
                        null,
                        new SpanKind.Internal(null, true)),
                new Span(
                        1,
                        0,
                        "prices.get@1",
                        0,
                        9,
                        Results.TIMEOUT,
                        0,
                        0,
                        null,
                        SpanKind.Rpc.ofPlain("prices.0", null)));
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("drop-request:prices.get@1")));
        return EvidenceChecker.checkEvidence(
                        experiment, new Evidence(false, reason, null, false, false, spans, null, RunNotes.NONE))
                .judgement()
                .cause();
    }
}
