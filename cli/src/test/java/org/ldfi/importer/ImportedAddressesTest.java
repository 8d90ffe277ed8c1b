package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportedAddressesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            A: 'http://api:81/hooks/${TOKEN}'          | set A so that it reaches api
            A: 'http://api:81/hooks/hunter2hunter2'    | set A so that it reaches api
            A: 'http://${UNSET:-api}:81/v1'            | A: http://host.docker.internal:9002/v1
            A: 'app:hunter2@tcp(api:81)/app'           | set A so that it reaches api
            A: 'app:hunter2@tcp(api)/app'              | set A so that it reaches api
            A: '["mysql://api:81"]'                    | set A so that it reaches api
            A: 'jdbc:oracle:thin:@api:81:xe'           | set A so that it reaches api
            A: 'grpcs://api:81'                        | set A so that it reaches api
            A: 'HTTPS://api:81'                        | set A so that it reaches api
            BASIC_AUTH: 'api:12345'                    | 9002, if it is an address
            SERVER_LOGIN: 'api:12345'                  | 9002, if it is an address
            AUTH: 'api:81'                             | AUTH: host.docker.internal:9002
            A_URL: 'http://api', A_PORT: 81            | Its port may come from A_PORT
            DB_HOST: API, DB_PORT: 81                  | DB_PORT: '9002'
            """)
    void addressIsRedirectedOrBecomesATaskWithoutItsSecret(String variables, String expectedText) throws IOException {
        assertThat(importText(
                        "services: {web: {ports: ['80:80'], environment: {" + variables + "}}, api: {expose: [81]}}"))
                .contains(expectedText, "127.0.0.1:9003:81")
                .doesNotContain("hunter2", ":12345", " 12345");
    }

    @Test
    void tokenInThePathOfAHealthCheckIsNotCopied() throws IOException {
        assertThat(
                        importText(
                                "services: {web: {ports: ['80:80'], healthcheck: {test: 'curl http://localhost/up/${TOKEN}'}}}"))
                .contains("Add 'ready: PATH'")
                .doesNotContain("hunter2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            postgres://app:hunter2@store:5432/shop     | store
            https://store/v1?key=hunter2               | store
            app:a@hunter2@tcp(store:3306)/shop         | store
            hunter2@store:443                          | store
            scott/hunter2@store                        | store
            redis://:hunter2==@store:6379              | store
            dns:///store:50051                         | store
            Server=store;Password=a@hunter2            | store
            https://store/v1?password=a@hunter2        | unknown-peer
            """)
    void peerOfASpanIsNamedWithoutItsCredentials(String peer, String expectedName) throws IOException {
        assertThat(importText("""
                [{"traceId": "000000000000000a", "id": "000000000000000a", "kind": "SERVER", "localEndpoint": {"serviceName": "web"}},
                 {"traceId": "000000000000000a", "id": "000000000000000b", "parentId": "000000000000000a", "kind": "CLIENT",
                  "localEndpoint": {"serviceName": "web"}, "tags": {"peer.service": "%s"}}]
                """.formatted(peer)))
                .contains("\n  " + expectedName + ":\n")
                .doesNotContainIgnoringCase("hunter2");
    }

    @Test
    void tokenInATracedPathIsNotCopiedAndUnparsedPeersStayDifferent() throws IOException {
        assertThat(importText("""
                [{"traceId": "000000000000000a", "id": "000000000000000a", "kind": "SERVER", "localEndpoint": {"serviceName": "web"},
                  "tags": {"http.method": "GET", "http.path": "/play/eyJhbGci.eyJzdWIi.hunter2/list"}},
                 {"traceId": "000000000000000a", "id": "000000000000000b", "parentId": "000000000000000a", "kind": "CLIENT",
                  "localEndpoint": {"serviceName": "web"}, "tags": {"peer.service": "https://a/?password=a@hunter2"}},
                 {"traceId": "000000000000000a", "id": "000000000000000c", "parentId": "000000000000000a", "kind": "CLIENT",
                  "localEndpoint": {"serviceName": "web"}, "tags": {"peer.service": "https://b/?password=a@hunter2"}}]
                """))
                .contains("may hold a token", "\n  unknown-peer:\n", "\n  unknown-peer-2:\n")
                .doesNotContain("hunter2");
    }

    @ParameterizedTest
    @CsvSource({"http.url", "url.full"})
    void calleeThatOnlyAUrlNamesBecomesAService(String key) throws IOException {
        assertThat(importText("""
                [{"traceId": "000000000000000a", "id": "000000000000000a", "kind": "SERVER", "localEndpoint": {"serviceName": "web"}},
                 {"traceId": "000000000000000a", "id": "000000000000000b", "parentId": "000000000000000a", "kind": "CLIENT",
                  "localEndpoint": {"serviceName": "web"}, "tags": {"%s": "https://user:hunter2@payments:8443/logo@2x.png?key=hunter2"}}]
                """.formatted(key))).contains("\n  payments:\n").doesNotContain("hunter2");
    }

    /** Returns all that the import writes and prints. */
    private String importText(String text) throws IOException {
        Importer.Result result = Importer.importFile(
                Files.writeString(directory.resolve("input"), text),
                directory.resolve("services.yaml"),
                Map.of("TOKEN", "hunter2"));
        return result.text() + String.join("\n", result.extraFiles().values()) + result.tasks();
    }
}
