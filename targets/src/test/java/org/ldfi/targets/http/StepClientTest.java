package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonPointer;

class StepClientTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"a": 1536360476.123456}        | /a     | 1536360476.123456
            {"a": [1, 12.50], "b": 2}       | /a/1   | 12.50
            {"a": {"b": [1e3, "x"]}, "c": 1} | /a    | {"b":[1e3,"x"]}
            {"a": 25000000.75, "b": true}   | ''     | {"a":25000000.75,"b":true}
            {"a": "text"}                   | /a     | text
            {"a": null}                     | /a     |
            {"a": 1}                        | /b     |
            """)
    void savedNumberKeepsItsDigits(String json, String pointer, String expectedText) {
        assertThat(StepClient.readField(json.getBytes(StandardCharsets.UTF_8), JsonPointer.compile(pointer)))
                .isEqualTo(expectedText);
    }
}
