package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.importer.TestSpan.createCall;
import static org.ldfi.importer.TestSpan.createClient;
import static org.ldfi.importer.TestSpan.createHandler;
import static org.ldfi.importer.TestSpan.createPurchase;
import static org.ldfi.importer.TestSpan.createRequest;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A mesh tolerates a failure only if the spans show that. */
class TraceEvidenceTest {
    private static final String NO_STATUS = "http.request.method http.response.status_code ";
    private static final String BANK_URL = "http.request.method=POST url.full=http://bank/pay ";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status=200 outcome=SUCCESS      | status=500 outcome=SERVER_ERROR error=500 | map: {error: degraded}
            status=502 outcome=SERVER_ERROR | status=500 outcome=SERVER_ERROR error=500 | map: {}
            status=200 outcome=SUCCESS      | status=404 outcome=CLIENT_ERROR error=404 | map: {}
            outcome=SERVER_ERROR            | http.status_code=500                      | map: {}
            grpc.status=internal            | http.status_code=500                      | map: {}
            code=502                        | http.status_code=500                      | map: {}; are left out
            http.status_code=0              | http.status_code=500                      | map: {}
            http.status_code=200            | rpc.grpc.status_code=1                    | map: {}
            """)
    void aCallIsOptionalOnlyIfItFailedInAHandlerWithTheStatusOfASuccess(
            String handlerTags, String callTags, String expectedParts) {
        TestSpan call = createClient(2, 12, "url.full=http://bank/pay");

        createSources()
                .addTraces(
                        createRequest(200, call),
                        createRequest(200, call.withTags(callTags))
                                .withTags(NO_STATUS + "http.method=GET " + handlerTags))
                .assertMesh(expectedParts);
    }

    @Test
    void aHandlerWithoutAStatusHasTheFailureThatItsCallerGot() {
        Function<Integer, TestSpan> creator = status -> createRequest(
                status,
                createClient(
                        2,
                        20,
                        BANK_URL + "http.response.status_code=" + status,
                        createHandler(
                                        "bank",
                                        "POST /pay",
                                        3,
                                        19,
                                        0,
                                        createCall("ledger", "GET /sum", 4, status)
                                                .withService("bank"))
                                .withTags(NO_STATUS)));

        createSources().addTraces(creator.apply(200), creator.apply(500)).assertMesh("!degraded");
    }

    @Test
    void micrometerTagsNameTheEndpointAndThePeer() {
        TestSpan call = createClient(2, 12, "method=POST uri=/accounts/ann outcome=SUCCESS client.name=bank");

        createSources()
                .addTraces(createRequest(200, call)
                        .withTags(NO_STATUS + "http.route method=GET uri=/orders/{id}/items outcome=SUCCESS"))
                .assertMesh("get-orders-id-items:; call: bank.post; !ann");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandlerWithoutAnEndAwaitsItsCalls(boolean isZipkin) {
        List<ObjectNode> records =
                ImportSources.encodeTraces(List.of(createPurchase().withEnd(-1)));

        createSources()
                .addRecords(
                        isZipkin
                                ? records
                                : records.stream()
                                        .map(ImportSources::convertToOtlp)
                                        .toList())
                .assertMesh("map: {}; !deadline_ms");
    }

    @Test
    void aCallThatEndsWithinTheErrorOfAMillisecondClockIsAwaited() {
        createSources().addTraces(createPurchase().withEnd(11)).assertMesh("map: {}; !deadline_ms");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            exception.type=java.net.SocketTimeoutException | 1002 | false | map: {timeout: degraded}; timeout_ms: 1000
            error.type=Tasks.TaskCanceledException         | 1002 | false | map: {timeout: degraded}
            error.type=_OTHER                              | 1002 | true  | map: {timeout: degraded}
            error.type=_OTHER                              | 1002 | false | map: {}; are left out
            error.type=_OTHER                              | 4    | false | map: {unavailable: degraded}
            exception.message=Connection+refused           | 1002 | false | map: {unavailable: degraded}
            error.type=context+canceled                    | 4    | false | map: {}
            """)
    void aCallWithoutAResponseGetsOnlyTheFailureThatItsSpansShow(
            String tags, int endMs, boolean hasCallee, String expectedParts) {
        TestSpan[] callees =
                hasCallee ? new TestSpan[] {createHandler("bank", "POST /pay", 3, 3000, 200)} : new TestSpan[0];

        createSources()
                .addTraces(
                        createPurchase(),
                        createRequest(200, createClient(2, endMs, BANK_URL + "error=true " + tags, callees)))
                .assertMesh(expectedParts);
    }

    @Test
    void theLogsOfJaegerNameATimeout() {
        JsonNode trace = JsonMapper.shared().readTree("""
                {"processes": {"p": {"serviceName": "shop"}}, "spans": [
                  {"traceID": "1", "spanID": "1", "processID": "p", "startTime": 1000, "duration": 90000},
                  {"traceID": "1", "spanID": "2", "processID": "p", "startTime": 2000, "duration": 50000, "references": [{"spanID": "1"}],
                   "tags": [{"key": "span.kind", "value": "client"}, {"key": "http.method", "value": "GET"}, {"key": "error", "value": true}],
                   "logs": [{"fields": [{"key": "event", "value": "error"}, {"key": "message", "value": "Read timed out"}]}]}]}
                """);

        createSources().addRecords(List.of(trace)).assertMesh("map: {timeout: degraded}; its spans have no status");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            url.full=http://bank/charges    | url.full=http://bank/cancellations | 500 | attempts: 1; !retry_on
            db.query.text=UPDATE+stock      | db.query.text=UPDATE+orders        | 500 | attempts: 1; !retry_on
            url.full=http://bank/graphql    | url.full=http://bank/graphql       | 500 | attempts: 1; !retry_on
            url.full=http://bank/graphql    | url.full=http://bank/graphql       | 409 | attempts: 1; !retry_on
            db.system=redis                 | db.system=redis                    | 500 | attempts: 1; !retry_on
            url.full=http://bank/charges    | url.full=http://bank/charges       | 200 | attempts: 2; retry_on: [error]
            db.query.text=UPDATE+stock      | db.query.text=UPDATE+stock         | 200 | attempts: 2; retry_on: [error]
            """)
    void onlyTheSameRequestInAHandlerThatItHelpedIsARetry(
            String firstTags, String secondTags, int status, String expectedParts) {
        createSources()
                .addTraces(
                        createRequest(200, createClient(2, 12, firstTags)),
                        createRequest(
                                status,
                                createClient(2, 12, firstTags + " error=true"),
                                createClient(14, 24, secondTags)))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({
        "db.response.status_code=23505, map: {}",
        "error.type=DuplicateKeyException, map: {}",
        "error.type=53100, map: {error: degraded}"
    })
    void aViolatedConstraintIsNoFailureOfTheDatabase(String tags, String expectedParts) {
        TestSpan query = createClient(2, 12, "db.system=postgresql");

        createSources()
                .addTraces(createRequest(200, query), createRequest(200, query.withTags("error=true " + tags)))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"http.getconn, true", "http.getconn, false", "acquire, true"})
    void thePhasesOfACallAreNoCalls(String name, boolean isNested) {
        TestSpan phase = new TestSpan("shop", "CLIENT", name, 3, 4, Map.of(), List.of());

        createSources()
                .addTraces(
                        isNested
                                ? createRequest(200, createClient(2, 12, BANK_URL, phase))
                                : createRequest(200, createClient(2, 12, BANK_URL), phase))
                .assertMesh("call: bank.post; !shop-peer");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                             | 20   | map: {}; get-buy: calls whose parent span is missing
            00000000000000ff | 20   | map: {}; get-buy: calls whose parent span is missing
            00000000000000ff | 3000 | map: {error: degraded}; !get-buy: calls whose; some calls of shop have lost
            """)
    void aRetryWithoutItsParentSpanMakesNoCallOptional(String parentId, int startMs, String expectedParts) {
        List<ObjectNode> records = ImportSources.encodeTraces(List.of(
                createRequest(200, createCall("bank", "POST /pay", 2, 200)),
                createRequest(
                        200,
                        createCall("bank", "POST /pay", 2, 500),
                        createClient(startMs, startMs + 10, BANK_URL + "http.response.status_code=200"))));
        records.get(records.size() - 1).put("parentId", parentId);

        createSources().addRecords(records).assertMesh(expectedParts);
    }

    /** Two delays of 10 s in a row exceed the client's timeout, and two in parallel do not. */
    @Test
    @ExpectedFailure
    void theDelaysOfASequenceInAParallelBranchAddUp() throws TargetException {
        String text = createSources()
                .addTraces(createRequest(
                        200,
                        createClient(2, 50, BANK_URL),
                        createCall("stock", "GET /count", 2, 200),
                        createCall("tax", "GET /rate", 20, 200)))
                .importText("flows: {shop_get-buy: {entry: {timeout_ms: 15000}}}");
        Mesh mesh = MeshFile.parse(text, "mesh");
        Experiment experiment = new Experiment(
                0, mesh.requests().get(0), FaultSet.parse(List.of("service-delay:stock", "service-delay:tax")));

        assertThat(EvidenceChecker.judgeRun(experiment, new Emulator(mesh).run(experiment))
                        .passed())
                .isFalse();
    }

    @Test
    void aSequenceInAParallelBranchIsListed() {
        createSources()
                .addTraces(createRequest(
                        200,
                        createClient(2, 50, BANK_URL),
                        createCall("stock", "GET /count", 2, 200),
                        createCall("tax", "GET /rate", 20, 200)))
                .assertMesh("within a parallel branch");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PRODUCER | messaging.destination.name | 1  | 1 | call: broker.send; !value-
            PRODUCER | messaging.destination.name | 17 | 5 | call: broker.send; !value-
            PRODUCER | messaging.destination.name | 2  | 5 | call: broker.send-value-b
            CLIENT   | db.operation               | 1  | 4 | .query; !value-
            CLIENT   | db.operation               | 1  | 5 | .value-a
            """)
    void anAttributeNamesAnEndpointOnlyIfItHasFewFrequentValues(
            String kind, String key, int valueCount, int traceCount, String expectedParts) {
        List<TestSpan> traces = IntStream.range(0, valueCount * traceCount)
                .mapToObj(index -> createRequest(
                        200,
                        new TestSpan(
                                        "shop",
                                        kind,
                                        "publish",
                                        2,
                                        8,
                                        Map.of(key, "value-" + (char) ('a' + index % valueCount)),
                                        List.of())
                                .withTags(kind.equals("CLIENT") ? "db.system=redis" : "")))
                .toList();

        createSources().addRecords(ImportSources.encodeTraces(traces)).assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            istio.namespace=prod                                           | bank.prod | call: bank.post-pay; timeout_ms: 1000
            node_id=sidecar~192.0.2.1~pod-1.prod~prod.svc.cluster.local    | bank.prod | call: bank.post-pay; timeout_ms: 1000
            component=proxy                                                | bank.prod | call: bank-prod.post-pay
            """)
    void theNamespaceInTheNameOfASidecarIsIgnored(String tags, String callee, String expectedParts) {
        TestSpan call = createClient(
                2,
                12,
                BANK_URL + tags,
                createHandler(callee, "POST /pay", 3, 11, 200).withTags(tags));

        createSources()
                .addTraces(createRequest(200, call.withService("shop.prod"))
                        .withTags(tags)
                        .withService("shop.prod"))
                .addConfig("istio.yaml", "{kind: VirtualService, spec: {hosts: [bank], http: [{timeout: 1s}]}}")
                .assertMesh(expectedParts);
    }

    @Test
    void aGatewayGetsNoDefaultsOfASidecar() {
        String tags = "node_id=router~192.0.2.1~pod-1.prod~prod.svc.cluster.local";

        createSources()
                .addTraces(
                        createRequest(200, createClient(2, 12, BANK_URL + tags)).withTags(tags))
                .addConfig("istio.yaml", "{kind: DestinationRule, spec: {host: bank}}")
                .assertMesh("!retry_on");
    }

    @Test
    void aDestinationInTheNameOfAClientSpanIsNotCopied() {
        createSources()
                .addTraces(
                        createPurchase(),
                        createRequest(
                                200,
                                new TestSpan(
                                        "shop",
                                        "CLIENT",
                                        "receive inbox.erin",
                                        2,
                                        8,
                                        Map.of("messaging.destination.name", "inbox.erin"),
                                        List.of())))
                .assertMesh(".message; !erin");
    }

    @Test
    void oneAppInTwoNamespacesStaysTwoServices() {
        TestSpan call = createClient(
                2, 12, BANK_URL, createHandler("api.b", "POST /pay", 3, 11, 200).withTags("istio.namespace=b"));

        createSources()
                .addTraces(createRequest(200, call.withService("api.a"))
                        .withTags("istio.namespace=a")
                        .withService("api.a"))
                .assertMesh("api-a:; call: api-b.post-pay");
    }

    @Test
    void bothUnicodeFormsOfANameGiveOneService() {
        createSources()
                .addTraces(
                        createRequest(200, createCall("caf\u00E9", "GET /menu", 2, 200)),
                        createRequest(200, createCall("cafe\u0301", "GET /menu", 2, 200)))
                .assertMesh("call: cafe.get-menu; !cafe_");
    }

    private ImportSources createSources() {
        return new ImportSources(directory);
    }
}
