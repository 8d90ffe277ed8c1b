package org.ldfi.targets.http.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class SecretsTest {
    @Test
    void credentialsThatNoVariableNamesAreMaskedInMessages() {
        assertThat(Secrets.maskCredentials("{\"accessToken\": \"a\\\"b\", \"order\": \"17\", \"password\":\"cut of"))
                .isEqualTo("{\"accessToken\": \"***\", \"order\": \"17\", \"password\":\"***");
        assertThat(Secrets.maskCredentials("/pay?api_key=k1&amount=3 eyJhbGci.eyJzdWIi.c2ln"))
                .isEqualTo("/pay?api_key=***&amount=3 ***");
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

    @Test
    void shortValueIsMaskedOnlyAsAWordAndATokenAlsoWithoutItsScheme() {
        Secrets.addSecret("REGION", "zq");
        Secrets.addSecret("HEADER", "Bearer zzTokenzz");
        assertThat(Secrets.maskSecrets("/zq/zqueue Bearer? zzTokenzz"))
                .isEqualTo("/${env.REGION}/zqueue Bearer? ${env.HEADER}");
    }
}
