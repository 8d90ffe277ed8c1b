package org.ldfi.meshfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CurlyQuotesTest {
    @ParameterizedTest
    @ValueSource(strings = {"{\"device\": “tv”}", "{“device”:“tv”}", "{a: it's, device: ‘tv’}", "{device: „tv“}"})
    void curlyQuotesAsDelimitersAreRefused(String line) {
        assertThatThrownBy(() -> RequestsFile.parse("{}\n" + line, "r"))
                .hasMessageContaining("r:2: a key or value starts with a curly quote");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"a\": \"\\\", “tv”\"}", "{a: 'it''s: “tv”'}", "{a: my “tv”} # or: “phone”"})
    void curlyQuotesInsideAValueStay(String line) {
        assertThat(RequestsFile.parse(line, "r").get(0).attributes().get("a")).endsWith(" “tv”");
    }
}
