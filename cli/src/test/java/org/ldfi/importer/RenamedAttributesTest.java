package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each version of OpenTelemetry's semantic conventions must give the same draft. */
class RenamedAttributesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SERVER | rpc.system=grpc rpc.service=shop.Orders rpc.method=Place             | path: /shop.Orders/Place
            SERVER | rpc.system.name=grpc rpc.method=shop.Orders/Place                    | path: /shop.Orders/Place
            SERVER | rpc.system=grpc rpc.service=shop.Orders rpc.method=shop.Orders/Place | path: /shop.Orders/Place
            SERVER | rpc.system.name=grpc rpc.method=_OTHER rpc.method_original=a.B/C     | path: /a.B/C
            SERVER | http.method=PUT http.target=/a                                       | method: PUT
            SERVER | http.request.method=PUT url.path=/a                                  | path: /a
            CLIENT | db.system.name=mysql                                                 | mysql:
            CLIENT | db.name=orders                                                       | database:
            CLIENT | db.namespace=orders                                                  | database:
            CLIENT | service.peer.name=tax                                                | tax:
            CLIENT | net.peer.name=tax                                                    | tax:
            CLIENT | server.address=tax                                                   | tax:
            """)
    void oldAndNewNamesAreRead(String kind, String tags, String expectedLine, @TempDir Path directory)
            throws IOException {
        Path source = Files.writeString(directory.resolve("trace.json"), """
                {"traceId": "1", "id": "1", "kind": "%s", "localEndpoint": {"serviceName": "shop"}, "tags": {"%s"}}
                """.formatted(
                        kind, tags.replace(" ", "\",\"").replace("=", "\":\"")));

        Importer.Result result = Importer.importFile(source, directory.resolve("services.yaml"), Map.of());

        assertThat(result.text().lines().map(String::strip)).contains(expectedLine);
    }
}
