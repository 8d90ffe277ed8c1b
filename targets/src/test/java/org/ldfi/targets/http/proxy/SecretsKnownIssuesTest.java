package org.ldfi.targets.http.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ldfi.ExpectedFailure;

class SecretsKnownIssuesTest {
    @Test
    @ExpectedFailure
    void aPasswordInBracketsIsMasked() {
        assertThat(Secrets.maskCredentials("user[password]=abc123")).doesNotContain("abc123");
    }

    @Test
    @ExpectedFailure
    void aShortValueAfterAnEscapeIsMasked() {
        Secrets.addSecret("SHORT_PASSWORD", "zq8xw7v");

        assertThat(Secrets.maskSecrets("%22zq8xw7v%22")).doesNotContain("zq8xw7v");
    }
}
