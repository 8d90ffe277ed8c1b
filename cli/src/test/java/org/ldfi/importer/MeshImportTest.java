package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.report.store.CampaignDirectory;

class MeshImportTest {
    private static final String SHOP_MESH = """
            version: 2
            entry: {call: shop.buy, timeout_ms: 5000}
            requests: [{tier: gold, email: ann, api_key: one}, {tier: free, email: bob, api_key: two}]
            services:
              shop:
                endpoints:
                  buy:
                    steps:
                      - {call: bank.pay, attempts: 2, timeout_ms: 100, backoff_ms: 10}
                      - {call: cache.get, timeout_ms: 20, fallback: {call: store.get, timeout_ms: 50}}
                      - parallel:
                          - {call: stock.count, timeout_ms: 40}
                          - {call: offers.list, timeout_ms: 30, when: {attribute: tier, in: [gold]}, map: {unavailable: degraded}}
                      - parallel: [{call: log-a.add, timeout_ms: 20}, {call: log-b.add, timeout_ms: 20}]
                        min_success: 1
                      - {call: mail.send, deadline_ms: 0, map: {timeout: ok}}
              bank: {replicas: 2, endpoints: {pay: {latency_ms: 7}}}
              cache: {endpoints: {get: {}}}
              store: {endpoints: {get: {}}}
              stock: {endpoints: {count: {}}}
              offers: {endpoints: {list: {}}}
              log-a: {endpoints: {add: {}}}
              log-b: {endpoints: {add: {}}}
              mail: {endpoints: {send: {latency_ms: 20}}}
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void tracesWithFaultsGiveAMeshWithTheFailingSetsOfTheOriginal(int requestIndex) throws Exception {
        Path original = Files.writeString(directory.resolve("original.yaml"), SHOP_MESH);

        importMesh(exportShop(3)).assertExitCode(ExitCode.OK);

        // The imported requests are sorted.
        assertThat(listFailingSets(getMeshFile(), 1 - requestIndex))
                .hasSizeGreaterThan(20)
                .isEqualTo(listFailingSets(original, requestIndex));
        assertThat(getMeshFile())
                .content()
                .contains(
                        "timeout_ms: 100  # observed",
                        "backoff_ms: 10  # observed",
                        "latency_ms: 7  # observed",
                        "{tier: gold}")
                .doesNotContain("email", "api_key");
    }

    @Test
    void tracesWithoutFaultsGiveAPessimisticMeshAndAVerdictThatSaysSo() throws Exception {
        importMesh(exportShop(0)).assertExitCode(ExitCode.OK);

        assertThat(listFailingSets(getMeshFile(), 1))
                .contains("crash:bank.0", "crash:cache.0", "crash:offers.0", "crash:log-a.0")
                .doesNotContain("crash:mail.0");
        assertThat(getMeshFile()).content().contains("attempts: 1  # assumed", "map: {}  # assumed");
        assertThat(runLdfi("run", getMeshFile(), "--max-faults=1", "-o", directory.resolve("out"))
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("a model that was imported from traces");
    }

    @Test
    void aFindingListsOnlyTheAssumedValuesOfItsFailedCalls() throws IOException {
        String spans = formatSpan(1, 0, "SERVER", "web", "get /buy", 0, 90, "")
                + formatSpan(
                        2, 1, "CLIENT", "web", "get", 10, 5, "\"peer.service\": \"ads\", \"http.status_code\": \"500\"")
                + formatSpan(3, 1, "CLIENT", "web", "get", 20, 5, "\"peer.service\": \"bank\"");
        importMesh(Files.writeString(directory.resolve("zipkin.json"), spans)).assertExitCode(ExitCode.OK);
        Path output = directory.resolve("out");

        String summary = runLdfi("run", getMeshFile(), "--include=crash:ads.0", "--max-faults=1", "-o", output)
                .out();
        String findingId =
                CampaignDirectory.open(output).readResult().findings().get(0).id();

        assertThat(summary).containsPattern("assumed +line \\d+, ads: 'replicas: 1', and 3 more");
        assertThat(runLdfi("replay", output, findingId).out())
                .contains(
                        "web.get-buy: ads.get: 'map: {error: degraded}' (observed; assumed for timeout, unavailable)",
                        "the client: web.get-buy: 'attempts: 1'")
                .doesNotContain("bank.get: '", "timeout_ms");
        assertThat(runLdfi("run", getMeshFile(), "-o", directory.resolve("parts"))
                        .out())
                .contains("a model that was imported from traces")
                .containsPattern("assumed +line \\d+");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                      | the file is empty
            []                      | the file has no span
            {}                      | the file has no span
            {"resourceSpans": [{}]} | the file has no span
            {"data": []}            | the file has no span
            {"traceId": "a", "id": "1", "kind": "SERVER"} | no span has a service name
            {"traceId": "a", "id": "1", "kind": "CLIENT", "localEndpoint": {"serviceName": "web"}} | no span is that of a server
            """)
    void aFileWithoutUsableSpansGetsItsCause(String text, String expectedCause) throws IOException {
        importMesh(Files.writeString(directory.resolve("spans.json"), text))
                .assertRefused("spans.json: " + expectedCause);
    }

    @Test
    void aDirectoryNeedsOneFileWithSpans() throws Exception {
        Path traces = Files.createDirectory(directory.resolve("traces"));
        importMesh(traces).assertRefused("the directory has no file");
        Files.createFile(traces.resolve("idle.json"));
        importMesh(traces).assertRefused("the directory has 1 file and no span");
        Files.move(exportShop(0), traces.resolve("shop.json"));
        importMesh(traces).assertExitCode(ExitCode.OK);
    }

    @Test
    void tracesGiveTheZonesOfTheReplicas() throws Exception {
        String text = SHOP_MESH.replace("bank: {replicas: 2,", "bank: {replicas: 2, zones: [west, east],");

        importMesh(TraceExporter.exportRuns(MeshFile.parse(text, "shop"), 40, 0, directory.resolve("traces.jsonl")))
                .assertExitCode(ExitCode.OK);

        assertThat(getMeshFile())
                .content()
                .contains("zones: [east, west]  # observed", "zones: [east]  # assumed", "zone-loss:");
    }

    @Test
    void aFailureThatNoCallExplainsIsListed() throws IOException {
        String spans = formatSpan(1, 0, "SERVER", "web", "get /buy", 0, 90, "\"http.status_code\": \"500\"")
                + formatSpan(2, 1, "SERVER", "auth", "get /check", 10, 50, "");

        assertThat(importMesh(Files.writeString(directory.resolve("zipkin.json"), spans))
                        .assertExitCode(ExitCode.OK)
                        .out())
                .contains("web.get-buy: it has failed without a failed call");
    }

    @ParameterizedTest
    @CsvSource({"-, error, false", "UF, unavailable, true"})
    void aRetryAfterTheStatus503ShowsAFailoverOnlyIfAProxyWasRefused(
            String responseFlags, String expectedResult, boolean expectedFailover) throws IOException {
        String peer = "\"peer.service\": \"auth\"";
        String failure = ", \"http.status_code\": \"503\", \"response_flags\": \"" + responseFlags + "\"";
        String spans = formatSpan(1, 0, "SERVER", "web", "get /buy", 0, 90, "")
                + formatSpan(2, 1, "CLIENT", "web", "get", 10, 5, peer + failure)
                + formatSpan(3, 1, "CLIENT", "web", "get", 20, 5, peer);

        importMesh(Files.writeString(directory.resolve("zipkin.json"), spans)).assertExitCode(ExitCode.OK);

        assertThat(getMeshFile())
                .content()
                .contains("retry_on: [" + expectedResult + "]", "failover: " + expectedFailover);
    }

    @Test
    void callsToAddressesBehindAnUntracedProxyReachTheirServices() throws IOException {
        String client = "\"http.method\": \"GET\", \"http.url\": \"http://10.0.0.%d/poster/%d\"%s";
        String server = "\"http.method\": \"GET\", \"http.path\": \"/poster/7\"";
        String normalTrace = formatSpan(1, 0, "SERVER", "web", "get /buy", 0, 90, "")
                + formatSpan(2, 1, "CLIENT", "web", "get", 10, 9, client.formatted(1, 7, ""))
                + formatSpan(3, 99, "SERVER", "images", "get /poster", 11, 5, server);
        String fallbackTrace = formatSpan(1, 0, "SERVER", "web", "get /buy", 0, 90, "")
                + formatSpan(
                        2,
                        1,
                        "CLIENT",
                        "web",
                        "get",
                        10,
                        2,
                        client.formatted(1, 7, ", \"error.type\": \"java.io.IOException\""))
                + formatSpan(3, 1, "CLIENT", "web", "get", 20, 9, client.formatted(2, 7, ""))
                + formatSpan(4, 99, "SERVER", "origin", "get /poster", 21, 5, server);

        importMesh(Files.writeString(
                        directory.resolve("zipkin.json"), normalTrace + fallbackTrace.replace("\"a\"", "\"b\"")))
                .assertExitCode(ExitCode.OK);

        assertThat(getMeshFile())
                .content()
                .containsSubsequence("call: images.get-poster", "fallback_on: [unavailable]", "call: origin.get-poster")
                .doesNotContain("web-peer", "retry_on");
    }

    @ParameterizedTest
    @CsvSource({"99, 100  # observed", "60, 600000  # assumed"})
    void oneSlowSuccessDoesNotHideATimeoutThatRepeats(int secondTimeoutMs, String expectedTimeout) throws IOException {
        List<Integer> durationsMs = List.of(100, secondTimeoutMs, 120, 2, 2, 2);
        StringBuilder spans = new StringBuilder();
        for (int index = 0; index < durationsMs.size(); index++) {
            String tags = "\"peer.service\": \"auth\"" + (index < 2 ? ", \"error\": \"timeout\"" : "");
            spans.append(formatSpan(10 + index, 0, "SERVER", "web", "get /buy", 0, 200, ""))
                    .append(formatSpan(
                            20 + index, 10 + index, "CLIENT", "web", "get", 10, durationsMs.get(index), tags));
        }

        importMesh(Files.writeString(directory.resolve("zipkin.json"), spans)).assertExitCode(ExitCode.OK);

        assertThat(getMeshFile()).content().containsSubsequence("call: auth.get", "timeout_ms: " + expectedTimeout);
    }

    @Test
    void overridesSurviveAnImportAndAnEditedFileIsNotReplaced() throws Exception {
        Path traces = exportShop(0);
        Path overrides = Files.writeString(directory.resolve("overrides.yaml"), """
                services:
                  shop: {endpoints: {buy: {steps: {bank.pay: {attempts: 2}, offers.list: {when: null}}}}}
                """);
        importMesh(traces, "--overrides", overrides).assertExitCode(ExitCode.OK);
        String text = Files.readString(getMeshFile());

        importMesh(traces, "--overrides", overrides).assertExitCode(ExitCode.OK);

        assertThat(getMeshFile())
                .content()
                .isEqualTo(text)
                .contains("attempts: 2  # override")
                .doesNotContain("when:");
        assertThat(listFailingSets(getMeshFile(), 0)).doesNotContain("crash:bank.0");
        Files.writeString(getMeshFile(), text.replace("attempts: 2", "attempts: 3"));
        importMesh(traces).assertRefused("has been edited");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            services: {shop: {endpoints: {buy: {steps: {bank.pai: {attempts: 2}}}}}} | overrides.yaml:1: unknown step 'bank.pai'
            services: {bnak: {replicas: 3}}                                          | overrides.yaml:1: unknown name 'bnak'
            services: {bank: {replicas: many}}                                       | 'replicas' must be
            """)
    void aWrongOverrideIsRefused(String text, String expectedMessage) throws Exception {
        importMesh(exportShop(0), "--overrides", Files.writeString(directory.resolve("overrides.yaml"), text))
                .assertRefused(expectedMessage);

        assertThat(getMeshFile()).doesNotExist();
    }

    @Test
    void aCycleALoopAndPersonalValuesGiveAValidMeshWithoutThoseValues() throws IOException {
        Stream<String> calls = Stream.of(
                formatSpan(1, 0, "SERVER", "web", "get /users/alice?token=hunter2", 0, 900, ""),
                formatSpan(2, 1, "SERVER", "auth", "get /check/bob@example.com", 10, 50, ""),
                formatSpan(3, 2, "SERVER", "web", "get /users/carol", 20, 10, ""));
        Stream<String> queries = Stream.of(4, 5, 6, 7, 8)
                .map(id -> formatSpan(
                        id,
                        1,
                        "CLIENT",
                        "web",
                        "select dave",
                        100 * id,
                        10,
                        "\"db.system\": \"mysql\", \"db.statement\": \"SELECT 'erin'\""));
        Path traces = Files.writeString(
                directory.resolve("zipkin.json"),
                Stream.concat(calls, queries).collect(Collectors.joining(",", "[", "]")));

        String output = importMesh(traces).assertExitCode(ExitCode.OK).out();

        assertThat(output).contains("closes a cycle", "a loop is cut to 3 calls");
        assertThat(getMeshFile())
                .content()
                .contains("call: auth.get-check", "name: mysql.select.3")
                .doesNotContain("alice", "hunter2", "bob", "carol", "dave", "erin");
        assertThat(listFailingSets(getMeshFile(), 0)).contains("crash:mysql.0", "crash:auth.0");
    }

    @Test
    void kubernetesAndIstioGiveReplicasOwnersAndRetries() throws Exception {
        Path config = Files.writeString(
                Files.createDirectory(directory.resolve("config")).resolve("shop.yaml"), """
                ---
                {kind: Deployment, metadata: {name: stock-v1, labels: {team: depot}}, spec: {template: {metadata: {labels: {app: stock}}}}}
                ---
                {kind: Deployment, metadata: {name: stock-v2}, spec: {replicas: 9, template: {metadata: {labels: {app: stock}}}}}
                ---
                {kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: stock-v2}, minReplicas: 2}}
                ---
                {kind: VirtualService, spec: {hosts: [stock.prod.svc.cluster.local], http: [{route: []}]}}
                ---
                {kind: VirtualService, spec: {hosts: [cache], http: [{timeout: 1m0.5s, retries: {attempts: 1, perTryTimeout: 0.2s, retryOn: 5xx}}]}}
                ---
                {kind: VirtualService, spec: {hosts: [bank], http: [{retries: {attempts: 0}, fault: {}}]}}
                ---
                """);

        String output = importMesh(exportShop(0), "--config", config.getParent())
                .assertExitCode(ExitCode.OK)
                .out();

        assertThat(output).contains("shop.yaml:12: the route's 'fault' is not imported");
        assertThat(getMeshFile())
                .content()
                .contains(
                        "replicas: 3  # configured in shop.yaml:2",
                        "owner: depot",
                        "attempts: 3  # configured in shop.yaml:8",
                        "timeout_ms: 200  #",
                        "deadline_ms: 60500  #");
        assertThat(listFailingSets(getMeshFile(), 0))
                .contains("drop-request:shop.buy@1/stock.count@1", "crash:bank.0")
                .doesNotContain("drop-request:shop.buy@1/cache.get@1")
                .doesNotContain("crash:stock.0", "crash:stock.0 crash:stock.1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank.pay, attempts: 2          | bank.pay, attempts: 1          | the mesh retries bank.pay after
            bank.pay, attempts: 2          | bank.pay, attempts: 3          | the traces retry bank.pay after
            , fallback: {call: store.get,  | , fallback_on: [error], fallback: {call: store.get, | after cache.get unavailable, it fails in the traces
            stock.count, timeout_ms: 40    | store.get, name: recount       | the traces call store.get without any failure
            {call: mail.send,              | {increment: mails,             | the mesh has the step mail.send
            {unavailable: degraded}        | {timeout: degraded}            | after offers.list timeout, it succeeds in the traces
            min_success: 1                 | min_success: 2                 | after log-a.add unavailable, it fails in the traces
            """)
    void theCheckPassesOnTheImportedTracesAndNamesAChange(String text, String changedText, String expectedDifference)
            throws Exception {
        Path traces = exportShop(3);
        importMesh(traces).assertExitCode(ExitCode.OK);
        runLdfi("mesh", "check", getMeshFile(), "--traces", traces).assertExitCode(ExitCode.OK);

        TraceExporter.exportRuns(MeshFile.parse(SHOP_MESH.replace(text, changedText), "changed"), 800, 3, traces);

        assertThat(runLdfi("mesh", "check", getMeshFile(), "--traces", traces)
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("shop.buy: " + expectedDifference);
    }

    @Test
    void theCheckListsAnUnexercisedFallbackAndAChangedConfiguration() throws Exception {
        Path original = Files.writeString(directory.resolve("original.yaml"), SHOP_MESH);
        Path config = Files.writeString(
                directory.resolve("bank.yaml"), "{kind: Deployment, metadata: {name: bank}, spec: {replicas: 1}}");

        assertThat(runLdfi("mesh", "check", original, "--traces", exportShop(0), "--config", config)
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains(
                        "shop.buy: store.get",
                        "bank: 'replicas' is 2 in the mesh, and 1 as configured in bank.yaml:1",
                        "1 difference in");
    }

    @Test
    void tracesMayComeFromAPipe() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Process writer = new ProcessBuilder("cp", exportShop(0).toString(), pipe.toString()).start();
        try {
            assertThat(importMesh(pipe).assertExitCode(ExitCode.OK).out()).contains("from 40 traces");
        } finally {
            writer.destroyForcibly();
        }
    }

    @Test
    void aMalformedFileIsNamedWithItsLine() throws IOException {
        importMesh(Files.writeString(directory.resolve("spans.json"), "[\n{\"traceId\": ]"))
                .assertRefused("spans.json:2: malformed JSON");
    }

    private static String formatSpan(
            int id, int parentId, String kind, String service, String name, int startMs, int durationMs, String tags) {
        return """
                {"traceId": "a", "id": "%d", %s "kind": "%s", "localEndpoint": {"serviceName": "%s"}, "name": "%s", "timestamp": 1%06d, "duration": %d000, "tags": {%s}}
                """.formatted(
                        id,
                        parentId == 0 ? "" : "\"parentId\": \"" + parentId + "\",",
                        kind,
                        service,
                        name,
                        1000 * startMs,
                        durationMs,
                        tags);
    }

    private Path exportShop(int maxFaultCount) throws Exception {
        return TraceExporter.exportRuns(
                MeshFile.parse(SHOP_MESH, "shop"),
                maxFaultCount == 0 ? 40 : 800,
                maxFaultCount,
                directory.resolve("traces.jsonl"));
    }

    private CommandResult importMesh(Path traces, Object... options) {
        return runLdfi(
                Stream.concat(Stream.of("mesh", "import", "--traces", traces, "-o", getMeshFile()), Stream.of(options))
                        .toArray());
    }

    private static List<String> listFailingSets(Path meshFile, int requestIndex) {
        return runLdfi("exhaustive", meshFile, "--max-faults=2", "--request-index=" + requestIndex)
                .out()
                .lines()
                .toList();
    }

    private Path getMeshFile() {
        return directory.resolve("mesh.yaml");
    }
}
