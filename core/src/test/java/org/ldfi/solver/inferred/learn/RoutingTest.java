package org.ldfi.solver.inferred.learn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Invocation;

class RoutingTest {
    @ParameterizedTest
    @CsvSource({
        "pay@1, pay@2, pay@2",
        "pay@1/pay@1, pay@2, pay@1/pay@2",
        "page@1/GET /tiles/1@1, GET /tiles/1@2, page@1/GET /tiles/1@2",
        "page@1/1@1, 1@2, page@1/1@2",
        "page/pay, pay, page/pay"
    })
    void pathOfAnotherAttemptKeepsItsCallers(String path, String attemptName, String expectedPath) {
        assertThat(Routing.replaceLastAttempt(path, attemptName)).isEqualTo(expectedPath);
        assertThat(Invocation.getAttemptName(expectedPath)).isEqualTo(attemptName);
    }
}
