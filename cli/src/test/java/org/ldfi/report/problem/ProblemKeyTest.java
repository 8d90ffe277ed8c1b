package org.ldfi.report.problem;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Cause;
import org.ldfi.model.Outcome;

class ProblemKeyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            no attempt succeeded                                                                | UNHANDLED_CALLS
            an attempt failed; then the response has status N                                   | UNHANDLED_CALLS
            no attempt succeeded; then no response within N ms                                  | MISSING_TIMEOUT
            no attempt succeeded; then the response has status N; only one replica of a was tried | NO_FAILOVER
            an attempt failed; then the order was charged N times                               | FAILED_CHECK
            no attempt succeeded; then the card was charged (no response within N ms)           | FAILED_CHECK
            an attempt failed; then the response does not contain 'total'                       | FAILED_CHECK
            the order was lost                                                                  | FAILED_CHECK
            the response has status N                                                           | UNTRACED_FAILURE
            returned invalid                                                                    | WRONG_ANSWER
            returned 500                                                                        | FAILING_STEP
            final count below 1                                                                 | WRONG_COUNT
            counter limit reached                                                               | COUNTER_LIMIT
            deadline exceeded                                                                   | MISSED_DEADLINE
            """)
    void theMechanismDecidesTheKind(String mechanism, ProblemKind expectedKind) {
        assertThat(ProblemKey.of(new Cause(Outcome.VIOLATION, "shop", "bank.pay", mechanism))
                        .kind())
                .isEqualTo(expectedKind);
    }

    /** Files of accepted findings hold these ids. */
    @Test
    void theIdOfAProblemNeverChanges() {
        assertThat(ProblemKey.ofCalls("drm").computeId()).isEqualTo("p-5f78459a12");
    }
}
