package org.ldfi.targets.services.naming;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.lineage.NameDigests;
import org.ldfi.targets.services.history.DigestKey;

class CredentialDigestsTest {
    @ParameterizedTest
    @CsvSource({
        "/pay?cvv=123&page=2, /pay?cvv=digest-0000000000&page=2",
        "/pay?CVV2=123, /pay?CVV2=digest-0000000000",
        "/pay?card_number=4111-1111, /pay?card_number=digest-0000000000",
        "/login?user[password]=.a.b/c, /login?user[password]=.digest-aaaaaaaaaa.digest-aaaaaaaaaa/digest-aaaaaaaaaa",
        "/login?user%5Bpasswd%5D=abc, /login?user%5Bpasswd%5D=digest-aaaaaaaaaa",
        "/go?next=login%3Fpassword%3Dabc, /go?next=login%3Fpassword%3Ddigest-aaaaaaaaaa",
        "/login?password=${env.PASSWORD}, /login?password=${env.PASSWORD}"
    })
    void aGuessableCredentialGetsAConstantDigest(String target, String expectedTarget) {
        assertThat(CredentialDigests.replaceCredentials(target)).isEqualTo(expectedTarget);
    }

    @ParameterizedTest
    @CsvSource({"123", "abc"})
    void theNamesOfEarlierReleasesMatchThatOfAGuessableCredential(String value) {
        String name = CredentialDigests.replaceCredentials("a.get.password=" + value);

        assertThat(List.of(value, NameDigests.computeDigest(value)))
                .allMatch(earlierValue -> CredentialDigests.matchesPlainName(name, "a.get.password=" + earlierValue));
    }

    @Test
    void theNameOfACallDoesNotConfirmAGuessOfAShortTokenWithoutAKey() {
        assertThat(CredentialDigests.replaceCredentials("/pay?token=abc"))
                .doesNotContain(NameDigests.computeDigest("abc"));
    }

    @Test
    @ExpectedFailure
    void aShortTokenThatTellsCallsApartIsNotConfirmedWithoutAKey() {
        assertThat(CredentialDigests.replaceCredentials("/price?token=BTC", true))
                .isNotEqualTo(CredentialDigests.replaceCredentials("/price?token=ETH", true))
                .doesNotContain(NameDigests.computeDigest("BTC"));
    }

    @ParameterizedTest
    @CsvSource({"123", "abc"})
    void theNamesOfEarlierReleasesMatchThatOfAShortToken(String value) {
        String name = CredentialDigests.replaceCredentials("a.get.token=" + value);

        assertThat(List.of(value, NameDigests.computeDigest(value)))
                .allMatch(earlierValue -> CredentialDigests.matchesPlainName(name, "a.get.token=" + earlierValue))
                .noneMatch(earlierValue -> CredentialDigests.matchesPlainName(name, "a.get.page=" + earlierValue));
    }

    @Test
    void aDigestDependsOnTheKeyAndOnTheValue() {
        assertThat(Stream.of("", "first key", "second key")
                        .flatMap(key -> Stream.of(computeDigest("BTC", key), computeDigest("ETH", key))))
                .doesNotHaveDuplicates();
        assertThat(computeDigest("BTC", "first key\n")).isEqualTo(computeDigest("BTC", "first key"));
        assertThat(computeDigest("BTC", "")).isEqualTo(NameDigests.computeDigest("BTC"));
    }

    private static String computeDigest(String value, String key) {
        return NameDigests.computeDigest(value, new DigestKey(key)::applyKey);
    }
}
