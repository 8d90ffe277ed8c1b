package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayReasonTest {
    @ParameterizedTest
    @CsvSource({
        "the response has status 502; only one replica of license was tried, true",
        "shop.0 exited; the check then failed: charged twice (the response has status 502), true",
        "the response has status 500; only one replica of license was tried, false",
        "a later request without faults fails: the response has status 502, false"
    })
    void storedFailureIsReproducedAlsoWithFurtherDetails(String reason, boolean isReproduced) {
        assertThat(ReplayCommand.containsFailure(reason, "the response has status 502"))
                .isEqualTo(isReproduced);
    }
}
