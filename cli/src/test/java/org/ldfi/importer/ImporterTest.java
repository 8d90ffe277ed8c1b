package org.ldfi.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.model.InputException;

class ImporterTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"otlp.jsonl", "jaeger.json", "zipkin.json"})
    void everyTraceFormatGivesTheSameServices(String sampleName) {
        Importer.Result result =
                Importer.importFile(Drafts.SAMPLES.resolve(sampleName), directory.resolve("services.yaml"), Map.of());

        assertThat(Drafts.removeComments(result.text())).isEqualTo("""
                version: 1
                services:
                  load:
                    proxy: false
                  order-service:
                    routes: [/orders/*/items]
                  postgresql:
                    protocol: tcp
                  tax:
                  web:
                request:
                  service: web
                  method: POST
                  path: /checkout
                """);
        assertThat(result.tasks())
                .anyMatch(task -> task.matches("web: .* \\$ORDER_SERVICE_URL, \\$TAX_URL\\."))
                .anyMatch(task -> task.matches("order-service: .*proxies: \\$POSTGRESQL_0_ADDRESS\\."));
        Drafts.assertValidOnceCompleted(result);
    }

    @Test
    void composeFileGivesProxiesAndAnOverrideWithoutCredentials() {
        Importer.Result result = Importer.importFile(
                Drafts.SAMPLES.resolve("compose.yaml"), Drafts.SAMPLES.resolve("services.yaml"), Map.of());

        assertThat(Drafts.removeComments(result.text())).isEqualTo("""
                version: 1
                prepare: docker compose -p ldfi-importer -f compose.yaml -f services.compose.yaml build
                start: docker compose -p ldfi-importer -f compose.yaml -f services.compose.yaml up
                stop: docker compose -p ldfi-importer -f compose.yaml -f services.compose.yaml down --timeout 1
                services:
                  web:
                    instances: [{listen: '172.17.0.1:9002', upstream: 8080}]
                  orders:
                    instances: [{listen: '172.17.0.1:9003', upstream: 7001}]
                    ready: /health
                  stock:
                    instances: [{listen: '172.17.0.1:9004', upstream: 9006}]
                  db:
                    instances: [{listen: '172.17.0.1:9005', upstream: 9007}]
                    protocol: tcp
                request:
                  service: web
                  method: GET
                  path: /
                """);
        assertThat(String.join("\n", result.tasks()))
                .contains(
                        "web: If it calls stock, send those calls to host.docker.internal:9004",
                        "set DATABASE_URL so that it reaches db at host.docker.internal:9005",
                        "2 replicas");
        assertThat(result.extraFiles().get(Drafts.SAMPLES.resolve("services.compose.yaml")))
                .endsWith("""
                services:
                  web:
                    extra_hosts:
                    - host.docker.internal:host-gateway
                    environment:
                      ORDERS_URL: http://host.docker.internal:9003/v1
                  orders:
                    extra_hosts:
                    - host.docker.internal:host-gateway
                  db:
                    ports:
                    - 127.0.0.1:9007:5432
                """);
        assertThat(result.text())
                .contains("jaeger gets no faults", "seed gets no faults")
                .doesNotContain("hunter2", "MODE");
        Drafts.assertValidOnceCompleted(result);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ${FROM_FILE}:80                  | 8001
            $OVERRIDDEN:80                   | 8003
            ${UNSET:-${FROM_FILE}}:80        | 8001
            ${EMPTY:-8004}:80                | 8004
            8005${EMPTY-9}:80                | 8005
            ${FROM_FILE:+8006}:80/tcp        | 8006
            8007-8009:80-82                  | 8007
            0.0.0.0:8008:80                  | 8008
            127.0.0.2:8009:80                | 127.0.0.2:8009
            """)
    void portTakesVariablesFromTheEnvironmentAndTheEnvFile(String port, String expectedUpstream) throws IOException {
        Files.writeString(
                directory.resolve(".env"),
                "export BASE='800'\r\nFROM_FILE=${BASE}1 # web\r\nOVERRIDDEN=8002\r\nEMPTY=\r\n");

        Importer.Result result = importText("services: {web: {ports: ['" + port + "']}}");

        assertThat(result.text()).containsPattern("upstream: '?" + expectedUpstream + "'?}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A=http://api/v1                   | A: http://host.docker.internal:9002/v1
            A=network-alias:81                | A: host.docker.internal:9002
            A=grpc://link-alias:81            | A: grpc://host.docker.internal:9002
            A_HOST=api, A_PORT=81             | A_PORT: '9002'
            A_HOST=api                        | set A_HOST so that it reaches api
            A=https://api:81                  | set A so that it reaches api
            A=http://api:81/?token=1          | set A so that it reaches api
            A=http://api:81, B=http://api:82  | B names port 82 of api, which has no proxy
            """)
    void addressIsRedirectedOrBecomesATask(String variables, String expectedText) throws IOException {
        Importer.Result result = importText("""
                services:
                  web: {ports: ['80:80'], links: ['api:link-alias'], environment: ['VARIABLES']}
                  api: {networks: {front: , back: {aliases: [network-alias]}}}
                """.replace("VARIABLES", variables.replace(", ", "', '")));

        assertThat(String.join("\n", result.extraFiles().values()) + result.tasks())
                .contains(expectedText);
    }

    @Test
    void startCommandKeepsTheOverrideFileThatComposeAppliesByDefault() throws IOException {
        Files.writeString(directory.resolve("input.override.yml"), "services: {}");

        assertThat(importText("services: {web: {ports: ['80:80']}}").text())
                .contains("-f input -f input.override.yml -f services.compose.yaml up");
    }

    @Test
    void overrideFileWithTheOtherDefaultNameIsMerged() throws IOException {
        Files.writeString(directory.resolve("docker-compose.override.yml"), """
                services:
                  web: {ports: ['8080:80'], environment: ['API_URL=http://api:81']}
                  cache: {image: redis}
                """);
        Path source = Files.writeString(directory.resolve("compose.yaml"), """
                services:
                  web: {image: shop/web, environment: {API_URL: 'http://api:82', CACHE_ADDR: 'cache:6379'}}
                  api: {image: shop/api}
                """);
        Importer.Result result = Importer.importFile(source, directory.resolve("services.yaml"), Map.of());

        assertThat(result.text())
                .contains("-f compose.yaml -f docker-compose.override.yml -f", "upstream: 8080", "protocol: tcp");
        assertThat(String.join("", result.extraFiles().values())).contains(":81\n", "CACHE_ADDR: host.docker.internal");
        assertThat(result.notes()).anyMatch(note -> note.contains("redirects the addresses in the variables of web,"));
    }

    @Test
    void builtDatabaseIsRecognizedAndAGuessedPortIsATask() throws IOException {
        Importer.Result result = importText("""
                services:
                  redis-reader: {build: ., ports: ['80:80'], depends_on: [store, mysql, registry]}
                  store: {build: ./store, image: 'shop/mongodb-server:1'}
                  mysql: {build: ./mysql}
                  registry: {image: shop/registry, ports: ['8300:8300', '8500:8500']}
                """);

        assertThat(result.text().split("protocol: tcp")).hasSize(3);
        assertThat(result.text()).contains("service: redis-reader");
        assertThat(result.tasks()).anyMatch(task -> task.matches("registry: .*ports \\[8300, 8500].*"));
    }

    @Test
    void healthCheckGivesThePortAndEveryServiceWithoutACallerIsATask() throws IOException {
        Importer.Result result = importText("""
                services:
                  gateway: {ports: ['80:80']}
                  basket: {healthcheck: {test: [CMD, curl, -f, 'http://localhost:7000/up']}}
                  quotes: {healthcheck: {test: [CMD, /bin/grpc_health_probe, '-addr=:7001']}}
                  mailer: {environment: {BASKET_URL: 'http://basket:7000'}, healthcheck: {test: 'curl http://basket:7000/up'}}
                """);

        assertThat(result.text()).contains("ready: /up", "ready: grpc");
        assertThat(String.join("", result.extraFiles().values()))
                .contains(":7000\n", ":7001\n", "BASKET_URL: http://host.docker.internal:9002");
        assertThat(String.join("\n", result.tasks()))
                .contains("mailer: It has no port", "quotes: The Compose file does not show who calls it");
        Drafts.assertValidOnceCompleted(result);
    }

    @Test
    void commandSaysThatNothingWasRedirectedAndWhatWasLeftOut() throws IOException {
        Path source = Files.writeString(directory.resolve("compose.yaml"), """
                services:
                  admin-ui: {image: shop/ui, ports: ['80:80']}
                  kafka-ui: {image: tools/kafka-ui, ports: ['81:80'], depends_on: [db]}
                  vouchers: {image: shop/vouchers, ports: ['82:80'], depends_on: [db]}
                  db: {image: mysql}
                  grafana: {image: grafana/grafana}
                """);
        Path output = directory.resolve("services.yaml");

        assertThat(runLdfi("init", "--from", source, output)
                        .assertExitCode(ExitCode.OK)
                        .out())
                .contains("redirects no call", "grafana gets no faults", "vouchers: The Compose file does not show");
        assertThat(output).content().contains("service: admin-ui");
    }

    @Test
    void tempoTraceGivesItsDatabasesAndItsGrpcEntry() throws IOException {
        Importer.Result result = importText("""
                {"batches": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "cart"}}]},
                  "instrumentationLibrarySpans": [{"spans": [
                    {"traceId": "AQ==", "spanId": "AQ==", "kind": "SPAN_KIND_SERVER", "attributes": [
                      {"key": "rpc.system", "value": {"stringValue": "grpc"}},
                      {"key": "rpc.service", "value": {"stringValue": "shop.Cart"}}, {"key": "rpc.method", "value": {"stringValue": "Add"}}]},
                    {"traceId": "AQ==", "spanId": "Ag==", "parentSpanId": "AQ==", "attributes": [{"key": "db.system", "value": {"stringValue": "mongodb"}}]},
                    {"traceId": "AQ==", "spanId": "Aw==", "parentSpanId": "AQ==", "attributes": [{"key": "db.statement", "value": {"stringValue": "SELECT 1"}}]},
                    {"traceId": "AQ==", "spanId": "BA==", "parentSpanId": "AQ==", "attributes": [{"key": "db.system", "value": {"stringValue": "sqlite"}}]}]}]},
                 {"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "redis"}}]},
                  "instrumentationLibrarySpans": [{"spans": [{"traceId": "AQ==", "spanId": "BQ==", "parentSpanId": "AQ==", "kind": "SPAN_KIND_CLIENT"}]}]}]}
                """);

        assertThat(Drafts.removeComments(result.text())).isEqualTo("""
                version: 1
                services:
                  cart:
                  database:
                    protocol: tcp
                  mongodb:
                    protocol: tcp
                  redis:
                    protocol: tcp
                request:
                  service: cart
                  method: POST
                  path: /shop.Cart/Add
                """);
    }

    @Test
    void jaegerLinkIsNotAParentAndDefaultServiceNameIsNotAService() throws IOException {
        Importer.Result result = importText("""
                {"spans": [
                  {"traceID": "1", "spanID": "1", "process": {"serviceName": "web"}},
                  {"traceID": "1", "spanID": "2", "process": {"serviceName": "api"}, "references": [
                    {"refType": "FOLLOWS_FROM", "traceID": "1", "spanID": "9"}, {"refType": "CHILD_OF", "traceID": "1", "spanID": "1"}]},
                  {"traceID": "1", "spanID": "3", "process": {"serviceName": "unknown_service:java"}}]}
                """);

        assertThat(String.join("\n", result.tasks())).contains("$API_URL", "no service name: 1 of 3 spans");
    }

    @Test
    void orphansCyclesAndHostileNamesStillGiveAValidFile() throws IOException {
        Importer.Result result = importText("""
                [[{"traceId": "1", "id": "1", "parentId": "2", "localEndpoint": {"serviceName": "a\\nstart: x"}},
                  {"traceId": "1", "id": "2", "parentId": "1", "localEndpoint": {"serviceName": "a-start-x"}}],
                 [{"traceId": "2", "id": "3", "parentId": "9", "localEndpoint": {"serviceName": "1\\u2028"}},
                  {"traceId": "2", "id": "4"}]]
                """);

        assertThat(Drafts.removeComments(result.text()))
                .contains("a-start-x:", "a-start-x-2:", "service-1-:")
                .doesNotContain("start:");
        assertThat(result.tasks().get(0)).contains("no service name: 1 of 4 spans");
        Drafts.assertValidOnceCompleted(result);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                        | the file is empty
            []                                        | the file has no span;
            [{"traceId": "1", "id": "1"}]             | no span with a service name
            {"name": "x"}                             | input:1: unknown format
            [{"traceId": "1",                         | input:1: malformed JSON
            [{"traceId": "zz", "id": "1"}]            | malformed Zipkin JSON
            {"resourceSpans": [{"scopeSpans": 1}]}    | malformed OTLP JSON
            {"data": [{"spans": [{}]}]}               | lacks the key 'spanID'
            version: 3                                | has no 'services' key
            services: {web: {ports: [99999]}}         | input:1: port '99999' must be
            {"services": {"db": {"image": "redis"}}}  | no service can take the client's HTTP request
            """)
    void badInputIsRefusedWithItsCause(String text, String expectedMessage) {
        assertThatThrownBy(() -> importText(text))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void smallFileThatWouldFillTheHeapIsRefused() {
        String aliases =
                IntStream.range(0, 500).mapToObj(index -> "s" + index + ": *a").collect(joining(", "));

        assertThatThrownBy(
                        () -> importText("x: &a {expose: [" + "80, ".repeat(500) + "]}\nservices: {" + aliases + "}"))
                .hasMessageContaining("limit of 200000 values");
        String arrays = "[" + "[],".repeat(2_000_000) + "[]]";
        assertThatThrownBy(() -> importText(arrays)).hasMessageContaining("exceeds a limit");
        assertThatThrownBy(() -> importText("{\"spans\": " + arrays + "}")).hasMessageContaining("exceeds a limit");
    }

    @Test
    void commandListsTheTasksAndOverwritesNothing() {
        Path output = directory.resolve("services.yaml");
        Object[] arguments = {"init", "--from", Drafts.SAMPLES.resolve("zipkin.json"), output};

        assertThat(runLdfi(arguments).assertExitCode(ExitCode.OK).out()).contains("5 services", "  - tax: Add 'start'");

        runLdfi(arguments).assertRefused("already exists");
        runLdfi("validate", "--services", output).assertRefused("needs a 'start' command or 'instances'");
    }

    @Test
    void commandWritesNeitherFileIfTheOverrideExists() throws IOException {
        Path output = directory.resolve("services.yaml");
        Object[] arguments = {"init", "--from", Drafts.SAMPLES.resolve("compose.yaml"), output};
        runLdfi(arguments).assertExitCode(ExitCode.OK);
        Files.delete(output);

        runLdfi(arguments).assertRefused("services.compose.yaml: the file already exists");

        assertThat(output).doesNotExist();
    }

    private Importer.Result importText(String text) throws IOException {
        return Importer.importFile(
                Files.writeString(directory.resolve("input"), text),
                directory.resolve("services.yaml"),
                Map.of("OVERRIDDEN", "8003"));
    }
}
