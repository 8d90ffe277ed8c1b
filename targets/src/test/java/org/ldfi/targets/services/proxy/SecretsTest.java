package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import tools.jackson.databind.json.JsonMapper;

class SecretsTest {
    @Test
    void credentialsThatNoVariableNamesAreMaskedInMessages() {
        assertThat(Secrets.maskCredentials("{\"accessToken\": \"a\\\"b\", \"order\": \"17\", \"password\":\"cut of"))
                .isEqualTo("{\"accessToken\": \"***\", \"order\": \"17\", \"password\":\"***");
        assertThat(Secrets.maskCredentials("/pay?api_key=k1&amount=3 eyJhbGci.eyJzdWIi.c2ln"))
                .isEqualTo("/pay?api_key=***&amount=3 ***");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a:", "ab:", "abc:", "billing:"})
    void valueIsMaskedInBase64AndHexadecimalAfterAnyPrefix(String prefix) {
        Secrets.addSecret("BASIC", "k?>w~9é-orchard");
        for (String suffix : List.of("", "\n", ":1")) {
            byte[] bytes = (prefix + "k?>w~9é-orchard" + suffix).getBytes(StandardCharsets.UTF_8);
            for (String form : List.of(
                    Base64.getEncoder().encodeToString(bytes),
                    URLEncoder.encode(Base64.getEncoder().encodeToString(bytes), StandardCharsets.UTF_8),
                    Base64.getUrlEncoder().withoutPadding().encodeToString(bytes),
                    HexFormat.of().formatHex(bytes))) {
                String masked = Secrets.maskSecrets(form);

                assertThat(masked).contains("${encoded.env.BASIC}");
                assertThat(masked.replace("${encoded.env.BASIC}", "").replaceAll("=|%3D", ""))
                        .hasSizeLessThanOrEqualTo(2 * (prefix + suffix).length() + 3);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\n    ", "\\n", "\\r\\n", "%0D%0A"})
    void encodedValueIsMaskedAcrossLineBreaks(String lineBreak) {
        String value = "wrapped?key>".repeat(20);
        Secrets.addSecret("WRAPPED", value);
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        for (String form : List.of(
                Base64.getEncoder().encodeToString(bytes), HexFormat.of().formatHex(bytes))) {
            for (int lineLength : List.of(32, 60, 64, 76)) {
                String wrapped =
                        form.replaceAll(".{" + lineLength + "}(?=.)", "$0" + Matcher.quoteReplacement(lineBreak));

                assertThat(Secrets.maskSecrets("<" + wrapped + "\n>")).isEqualTo("<${encoded.env.WRAPPED}\n>");
                assertThat(EncodedValuePattern.getMaxEncodedLength(form)).isGreaterThanOrEqualTo(wrapped.length());
            }
        }
    }

    @Test
    void encodedValueIsMaskedIfEachLineHasATimestamp() {
        String value = "prefixed?key>".repeat(6);
        Secrets.addSecret("PREFIXED", value);
        String encoded = Base64.getMimeEncoder().encodeToString(value.getBytes(StandardCharsets.UTF_8));

        assertThat(Secrets.maskSecrets(encoded.replace("\r\n", "\n12:00:00 ")))
                .doesNotContain(encoded.substring(0, 76));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n[12:00:00] ", "\"}\n{\"level\": 30, \"msg\": \"", "\nother line\nweb-1 | \033[0m"})
    void encodedValueLeavesAtMostThreeCharactersAtEachEndWhereverItsLinesBreak(String separator) {
        Random random = new Random(separator.hashCode());
        for (int length : List.of(8, 9, 14, 20, 70)) {
            String value =
                    random.ints(length, 'A', 'Z').mapToObj(Character::toString).collect(Collectors.joining());
            Secrets.addSecret("LINES", value);
            byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
            for (String form : List.of(
                    Base64.getEncoder().encodeToString(bytes).substring(0, 4 * length / 3),
                    HexFormat.of().formatHex(bytes))) {
                for (int firstLength = 1; firstLength < Math.min(32, form.length()); firstLength++) {
                    String rest = form.substring(firstLength).replaceAll(".{32}(?=.)", "$0" + separator);

                    String masked = Secrets.maskSecrets(form.substring(0, firstLength) + separator + rest);

                    assertThat(masked.replace(separator, "")).matches(".{0,3}(\\$\\{encoded.env.LINES})+.{0,3}");
                }
            }
        }
    }

    @Test
    void encodedValueThatIsCutOffIsMaskedAndRandomIdsAreNot() {
        String value = "a-key-that-a-logger-truncates";
        Secrets.addSecret("CUT", value);
        String form = Base64.getEncoder().encodeToString(value.getBytes(StandardCharsets.UTF_8));
        byte[] ids = new byte[30_000];
        new Random(3).nextBytes(ids);
        String otherText = HexFormat.of().formatHex(ids) + Base64.getEncoder().encodeToString(ids);

        assertThat(Secrets.maskSecrets(form.substring(0, 20) + "...")).isEqualTo("${encoded.env.CUT}...");
        assertThat(Secrets.maskSecretsFrom(form.substring(0, 20) + "...", 12)).isEqualTo("...");
        assertThat(Secrets.maskSecrets(otherText)).isEqualTo(otherText);
    }

    @Test
    @ExpectedFailure
    void valueIsMaskedAfterAnyReversibleTransformation() {
        Secrets.addSecret("REVERSED", "zq-harbour-key");

        assertThat(Secrets.maskSecrets("yek-ruobrah-qz")).doesNotContain("yek-ruobrah-qz");
    }

    @Test
    void valueIsMaskedPlainEscapedAndWhereverAnExcerptStarts() {
        Random random = new Random(1);
        for (int index = 0; index < 20; index++) {
            String value = random.ints(12, 0, 12)
                    .mapToObj(position -> "qZ7/+= \"\\%é€".substring(position, position + 1))
                    .collect(Collectors.joining("", "Q" + index + "q", "Z"));
            Secrets.addSecret("TOKEN", value);
            String json = JsonMapper.shared().writeValueAsString(value);
            for (String form : List.of(
                    value,
                    URLEncoder.encode(value, StandardCharsets.UTF_8),
                    json.substring(1, json.length() - 1).replace("/", "\\/").replace("é", "\\u00E9"),
                    new String(value.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1))) {
                assertThat(Secrets.maskSecrets("<" + form + ">")).isEqualTo("<${env.TOKEN}>");
                assertThat(Secrets.maskSecretsFrom("<" + form + ">", 2 + random.nextInt(form.length() - 1)))
                        .isEqualTo(">");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"tokens": ["a]", {"b": "}"}], "n": 1}        | {"tokens": ***, "n": 1}
            {"session": {"id": "cut of                    | {"session": ***
            {"password": 1234, "token": null}             | {"password": ***, "token": null}
            "{\\"password\\": \\"a\\\\\\"b\\", \\"n\\": 1}" | "{\\"password\\": \\"***\\", \\"n\\": 1}"
            {'secret_key': 'a b'} { token: 'c' }          | {'secret_key': '***'} { token: '***' }
            password="a b" n=1                            | password="***" n=1
            /a?next=%2Fb%3Ftoken%3Dc%26n%3D1              | /a?next=%2Fb%3Ftoken%3D***%26n%3D1
            user[password]=a&user[name]=b&session.id=c    | user[password]=***&user[name]=b&session.id=***
            user%5Bpassword%5D=a&session%5Bid%5D=b        | user%5Bpassword%5D=***&session%5Bid%5D=***
            Authorization: Bearer abc                     | Authorization: Bearer ***
            invalid token: expired; token=${env.NAME}     | invalid token: expired; token=${env.NAME}
            """)
    void credentialIsMaskedWholeInEachSyntax(String text, String expectedText) {
        assertThat(Secrets.maskCredentials(text)).isEqualTo(expectedText);
        assertThat(Secrets.maskCredentials(expectedText)).isEqualTo(expectedText);
    }

    @Test
    void valueIsMaskedAfterUpToThreeLevelsOfEscaping() {
        String value = "nested+ \"é\\%value==";
        Secrets.addSecret("NESTED", value);
        List<String> forms = List.of(value);
        for (int level = 0; level < 3; level++) {
            forms = forms.stream()
                    .flatMap(form -> Stream.of(
                            URLEncoder.encode(form, StandardCharsets.UTF_8),
                            JsonMapper.shared().writeValueAsString(form).replaceAll("^\"|\"$", "")))
                    .toList();
            assertThat(forms).map(Secrets::maskCredentials).containsOnly("${env.NESTED}");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Marmot&#x27;Quokka&amp;Lemur&quot;Okapi/é
            Marmot&#39;Quokka&amp;amp;Lemur&#34;Okapi&#x2F;&eacute;
            Marmot\\u0026#39;Quokka\\u0026amp;Lemur\\u0026#34;Okapi/\\u00e9
            Marmot''Quokka&Lemur"Okapi/é
            Marmot'Quokka&Lemur""Okapi/é
            Marmot%27%27Quokka%26Lemur%22Okapi%2F%C3%A9
            Marmot'\\''Quokka&Lemur"Okapi/é
            Marmot'"'"'Quokka&Lemur"Okapi/é
            Marmot\\'Quokka&Lemur"Okapi/\\xc3\\xa9
            Marmot\\'Quokka&Lemur\\"Okapi/\\303\\251
            """)
    void valueIsMaskedWithTheEscapesOfHtmlSqlAShellAndC(String form) {
        Secrets.addSecret("ESCAPED", "Marmot'Quokka&Lemur\"Okapi/é");

        assertThat(Secrets.maskSecrets("'" + form + "'")).isEqualTo("'${env.ESCAPED}'");
    }

    @Test
    void textThatAValueEncodesInBase64IsMasked() {
        Secrets.addSecret(
                "LOGIN",
                "Basic " + Base64.getEncoder().encodeToString("zq-user:zq-key".getBytes(StandardCharsets.UTF_8)));

        assertThat(Secrets.maskCredentials("<zq-user:zq-key>")).isEqualTo("<${decoded.env.LOGIN}>");
    }

    @Test
    void savedValueIsMaskedOnlyIfItIsNamedLikeACredential() {
        Secrets.addSavedValue("first", "/access_token", "saved+first=");
        Secrets.addSavedValue("session_id", "/id", "savedSecond");
        Secrets.addSavedValue("order", "/id", "savedThird");

        assertThat(Secrets.maskCredentials("/saved%2Bfirst%3D/savedSecond/savedThird"))
                .isEqualTo("/***/***/savedThird");
    }

    @Test
    void shortValueIsMaskedOnlyAsAWordAndATokenAlsoWithoutItsScheme() {
        Secrets.addSecret("REGION", "zq");
        Secrets.addSecret("HEADER", "Bearer zzTokenzz");
        assertThat(Secrets.maskSecrets("/zq/zqueue Bearer? zzTokenzz"))
                .isEqualTo("/${env.REGION}/zqueue Bearer? ${env.HEADER}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%22", "%253D", "\\n", "%5Ct", "\\u003d"})
    void shortValueIsMaskedAfterAnEscape(String escape) {
        Secrets.addSecret("SHORT_PASSWORD", "zq8xw7v");

        assertThat(Secrets.maskSecrets(escape + "zq8xw7v 22zq8xw7v"))
                .isEqualTo(escape + "${env.SHORT_PASSWORD} 22zq8xw7v");
    }

    @ParameterizedTest
    @ValueSource(strings = {"qv7\nxk2", "qv8\txk2", "qv9\r\nxk2"})
    void valueWithAControlCharacterIsMaskedInJson(String value) {
        Secrets.addSecret("MULTILINE_KEY", value);

        assertThat(Secrets.maskSecrets(JsonMapper.shared().writeValueAsString(value)))
                .isEqualTo("\"${env.MULTILINE_KEY}\"");
    }

    @Test
    void valueOfManyKilobytesIsMaskedOnlyWhereItIsWhole() {
        String alphabet = "{}[]:,\"\\%25a";
        String value = new Random(2)
                .ints(30_000, 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining("", "L", "Z"));
        EncodedValuePattern pattern = new EncodedValuePattern(value);
        String otherText = value.replace('Z', 'Y');

        assertThat(pattern.replaceAll(otherText + value, "*")).isEqualTo(otherText + "*");
        assertThat(pattern.replaceAll(URLEncoder.encode(value, StandardCharsets.UTF_8), "*"))
                .isEqualTo("*");
        assertThat(pattern.replaceAll(JsonMapper.shared().writeValueAsString(value), "*"))
                .isEqualTo("\"*\"");
    }
}
