package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.importer.TestSpan.createCall;
import static org.ldfi.importer.TestSpan.createPurchase;
import static org.ldfi.importer.TestSpan.createRequest;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MeshCheckTest {
    private static final TestSpan PAYMENT = createCall(
            "bank",
            "POST /pay",
            2,
            200,
            createCall("ledger", "POST /entries", 3, 200).withEnd(9).withService("bank"));
    private static final TestSpan FAILED_PAYMENT = createCall("bank", "POST /pay", 2, 500);
    private static final TestSpan NORMAL_TRACE = createRequest(200, PAYMENT);
    private static final TestSpan FALLBACK_TRACE =
            createRequest(200, FAILED_PAYMENT, createCall("queue", "POST /later", 20, 200));

    @TempDir
    Path directory;

    @Test
    void aFurtherCallOrFlowIsADifference() {
        String mesh = importTraces(NORMAL_TRACE, FALLBACK_TRACE);

        assertThat(checkTraces(mesh, NORMAL_TRACE)).isEmpty();
        assertThat(checkTraces(mesh, createRequest(200, PAYMENT, createCall("bank", "POST /pay", 20, 200))))
                .anyMatch(text -> text.contains("call bank.post-pay without any failure"));
        assertThat(checkTraces(mesh, NORMAL_TRACE, PAYMENT.children().get(0)))
                .containsExactly("bank.post-pay: traces start here, and the mesh has no such flow");
        assertThat(checkTraces(
                        mesh,
                        NORMAL_TRACE,
                        createRequest(200, FAILED_PAYMENT, createCall("partner", "POST /charge", 20, 200))))
                .containsExactly(
                        "shop.get-buy: the traces call partner.post-charge after bank.post-pay error, and the mesh does not");
    }

    @Test
    void aFlowThatAnOverrideRemovesIsNoDifference() {
        ImportSources sources = new ImportSources(directory)
                .addTraces(NORMAL_TRACE, PAYMENT.children().get(0));

        assertThat(sources.listDifferences(sources.importText("flows: {bank_post-pay: null}")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"404, 404", "200, 500"})
    void aFailureThatAHandlerNoLongerAlwaysSurvivesIsADifference(int firstStatus, int secondStatus) {
        String mesh = importTraces(createPurchase(), createRequest(200, FAILED_PAYMENT));

        assertThat(checkTraces(
                        mesh,
                        createPurchase(),
                        createRequest(firstStatus, FAILED_PAYMENT),
                        createRequest(secondStatus, FAILED_PAYMENT)))
                .containsExactly(
                        "shop.get-buy: after bank.post-pay error, it fails in the traces, and succeeds in the mesh");
    }

    @Test
    void fewerTracedReplicasAreADifferenceUnlessTheTracesAreTooFew() {
        TestSpan[] traces = IntStream.range(0, 9)
                .mapToObj(index -> createPurchase().withTags("instance=" + (1 + index % 3)))
                .toArray(TestSpan[]::new);
        String mesh = importTraces(createPurchase(), traces);

        assertThat(checkTraces(mesh, createPurchase()))
                .containsExactly("shop: 'replicas' is 3 in the mesh, and 1 in the traces");
        assertThat(new ImportSources(directory)
                        .addRecords(ImportSources.encodeTraces(List.of(createPurchase())))
                        .listDifferences(mesh))
                .isEmpty();
    }

    @Test
    void successesThatOutlastTheTimeoutAreADifference() {
        TestSpan call = createCall("bank", "POST /pay", 2, 200);
        String mesh = importTraces(
                createPurchase(),
                createRequest(500, call.withEnd(102).withTags("error.type=timeout http.response.status_code")));

        assertThat(checkTraces(mesh, createRequest(200, call.withEnd(502))))
                .singleElement()
                .asString()
                .contains("'timeout_ms' is 100", "take 500 ms");
    }

    @Test
    void aCallThatIsNowAwaitedIsADifference() {
        assertThat(checkTraces(importTraces(createPurchase().withEnd(5)), createPurchase()))
                .singleElement()
                .asString()
                .contains("awaits it in the traces");
    }

    @Test
    void aCallForAFurtherValueOfItsAttributeIsADifference() {
        TestSpan[] freeTraces =
                Collections.nCopies(6, createRequest(200).withTags("tier=free")).toArray(TestSpan[]::new);
        String mesh = importTraces(createPurchase().withTags("tier=gold"), freeTraces);

        assertThat(checkTraces(mesh, createPurchase().withTags("tier=free")))
                .singleElement()
                .asString()
                .contains("if tier is free");
        assertThat(checkTraces(mesh, createPurchase()))
                .singleElement()
                .asString()
                .contains("without the attribute tier");
    }

    @Test
    void tracesWithoutTheRetriesOfTheCallerShowOnlyAChangeOfItsSidecar() {
        String route = "{kind: VirtualService, spec: {hosts: [bank], http: [{retries: {attempts: %d}}]}}";
        String mesh = new ImportSources(directory)
                .addTraces(
                        createPurchase(), createRequest(200, FAILED_PAYMENT, createCall("bank", "POST /pay", 14, 200)))
                .addConfig("istio.yaml", route.formatted(2))
                .importMesh()
                .text();
        ImportSources sources = new ImportSources(directory).addTraces(createPurchase());

        assertThat(sources.addConfig("istio.yaml", route.formatted(2)).listDifferences(mesh))
                .isEmpty();
        assertThat(sources.addConfig("istio.yaml", route.formatted(0)).listDifferences(mesh))
                .singleElement()
                .asString()
                .contains("attempts: 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{kind: DestinationRule, spec: {host: bank}}",
                "{spring.application.name: shop, resilience4j: {retry.instances.bank: {}, circuitbreaker.instances.bank: {}}}"
            })
    void aCallerThatHasStoppedRetryingIsADifferenceBesideConfiguredRetries(String config) {
        String mesh = new ImportSources(directory)
                .addTraces(
                        createPurchase(), createRequest(200, FAILED_PAYMENT, createCall("bank", "POST /pay", 14, 200)))
                .addConfig("config.yaml", config)
                .importMesh()
                .text();

        assertThat(new ImportSources(directory)
                        .addTraces(createPurchase(), createRequest(500, FAILED_PAYMENT))
                        .addConfig("config.yaml", config)
                        .listDifferences(mesh))
                .anyMatch(text -> text.contains("the mesh retries bank.post-pay after error"));
    }

    @Test
    void tracesWithoutTheTimeoutOfTheCallerShowOnlyAChangeOfItsSidecar() {
        String route = "{kind: VirtualService, spec: {hosts: [bank], http: [{timeout: %s}]}}";
        TestSpan call = createCall("bank", "POST /pay", 2, 200)
                .withEnd(102)
                .withTags("error.type=timeout http.response.status_code");
        String mesh = new ImportSources(directory)
                .addTraces(createPurchase(), createRequest(500, call))
                .addConfig("istio.yaml", route.formatted("5s"))
                .importMesh()
                .text();
        ImportSources sources = new ImportSources(directory).addTraces(createPurchase());

        assertThat(sources.addConfig("istio.yaml", route.formatted("5s")).listDifferences(mesh))
                .isEmpty();
        assertThat(sources.addConfig("istio.yaml", route.formatted("50ms")).listDifferences(mesh))
                .singleElement()
                .asString()
                .contains("timeout_ms: 50}");
    }

    @Test
    void aRetryThatNoLongerSavesItsHandlerIsADifference() {
        TestSpan retry = createCall("bank", "POST /pay", 14, 200);
        TestSpan savedTrace = createRequest(200, FAILED_PAYMENT, retry);
        TestSpan failedTrace = createRequest(500, FAILED_PAYMENT, retry);
        String mesh = importTraces(createPurchase(), savedTrace);

        assertThat(checkTraces(mesh, createPurchase(), savedTrace, failedTrace)).isEmpty();
        assertThat(checkTraces(mesh, createPurchase(), failedTrace))
                .singleElement()
                .asString()
                .contains("after a retry of bank.post-pay");
    }

    @Test
    void aRenamedEntryGetsTheAdviceToImportAgain() {
        assertThat(checkTraces(importTraces(createPurchase()).replace("get-buy", "http-get-buy"), createPurchase()))
                .singleElement()
                .asString()
                .contains("import the mesh again");
    }

    @Test
    void aDestinationOfTheMeshNeedsNoFurtherTraces() {
        TestSpan trace = createRequest(
                200,
                new TestSpan(
                        "shop",
                        "PRODUCER",
                        "publish",
                        2,
                        8,
                        Map.of("messaging.destination.name", "orders"),
                        List.of()));

        assertThat(new ImportSources(directory)
                        .addRecords(ImportSources.encodeTraces(List.of(trace)))
                        .listDifferences(importTraces(trace)))
                .isEmpty();
    }

    private String importTraces(TestSpan normalTrace, TestSpan... otherTraces) {
        return new ImportSources(directory)
                .addTraces(normalTrace, otherTraces)
                .importMesh()
                .text();
    }

    private List<String> checkTraces(String meshText, TestSpan normalTrace, TestSpan... otherTraces) {
        return new ImportSources(directory).addTraces(normalTrace, otherTraces).listDifferences(meshText);
    }
}
