package org.ldfi.report.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ldfi.model.Exchange;

class ExchangeTextTest {
    @Test
    void credentialsAreHiddenInQueriesFormsAndJsonThatIsCutOff() {
        Exchange exchange = new Exchange(
                "",
                "",
                "POST",
                "/login?api_key=k1&lang=en",
                "user=ann&Password=p2",
                "200",
                "{\"id\": 7,\n \"access_token\": \"a\\\"b c\", \"sessionId\": 12, \"refreshToken\": \"cut off");

        assertThat(ExchangeText.describeClientStep(exchange))
                .isEqualTo(
                        new Diagnosis.ClientStep(
                                "POST /login?api_key=(hidden)&lang=en user=ann&Password=(hidden)",
                                "200 {\"id\": 7, \"access_token\": (hidden), \"sessionId\": (hidden), \"refreshToken\": (hidden)"));
    }
}
