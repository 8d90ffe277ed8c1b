package org.ldfi.importer;

import static org.ldfi.importer.TestSpan.createCall;
import static org.ldfi.importer.TestSpan.createClient;
import static org.ldfi.importer.TestSpan.createPurchase;
import static org.ldfi.importer.TestSpan.createRequest;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failure is retried or ignored only as far as the traces and the application's configuration show that together. */
class TracedRetriesTest {
    private static final String RETRY = "resilience4j.retry.instances.bank: {maxAttempts: 3, retryExceptions: [%s]}";
    private static final TestSpan FINAL_TIMEOUT = createRequest(
            502, createClient(2, 1002, "http.request.method=POST url.full=http://bank/pay error=timeout"));

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            HttpServerErrorException$ServiceUnavailable | 503 | !retry_on: [error
            HttpClientErrorException$TooManyRequests    | 429 | !retry_on: [error
            HttpServerErrorException                    | 503 | retry_on: [error]
            com.example.BankException                   | 503 | retry_on: [error]
            ResourceAccessException                     | 500 | retry_on: [error
            """)
    void aTracedRetryOfAnotherStatusDoesNotStandForEveryError(String className, int status, String expectedParts) {
        new ImportSources(directory)
                .addTraces(createPurchase(), createRetry(status))
                .addConfig("shop.yml", RETRY.formatted(className))
                .assertMesh(expectedParts);
    }

    @Test
    void aFailureThatNoTraceRetriesIsNotRetried() {
        new ImportSources(directory)
                .addTraces(createPurchase(), createRetry(500), FINAL_TIMEOUT)
                .addConfig("shop.yml", RETRY.formatted("Exception"))
                .assertMesh("attempts: 3; retry_on: [error, unavailable]; show no such retry");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            HttpServerErrorException | attempts: 3  # configured; retry_on: [error]
            Exception                | attempts: 1  # observed; the traces show 1
            """)
    void aSingleAttemptContradictsOnlyTheRetriesOfItsFailure(String className, String expectedParts) {
        new ImportSources(directory)
                .addTraces(createPurchase(), FINAL_TIMEOUT)
                .addConfig("shop.yml", RETRY.formatted(className))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"17, retry_on: [error]", "42, !retry_on"})
    void aRequestForAnotherIdIsNoRetry(int secondId, String expectedParts) {
        new ImportSources(directory)
                .addTraces(
                        createRequest(200, createLookup(17, 2, 200), createLookup(42, 20, 200)),
                        createRequest(200, createLookup(17, 2, 500), createLookup(secondId, 20, 200)))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {maxAttempts: 3}                                       | retry_on: [unavailable]
            {baseConfig: default}                                  | retry_on: [unavailable]
            {retryExceptions: [HttpServerErrorException]}          | retry_on: [error]
            """)
    void aServiceInheritsFromTheSharedFileOfItsConfigRepository(String instance, String expectedParts) {
        new ImportSources(directory)
                .addTraces(createPurchase())
                .addConfig(
                        "application.yml", "resilience4j.retry.configs.default: {retryExceptions: [ConnectException]}")
                .addConfig("shop.yml", "resilience4j.retry.instances.bank: " + instance)
                .assertMesh(expectedParts + "; !names a traced service");
    }

    @Test
    void aServiceWhoseFileHasNoKeyOfSpringInheritsFromTheSharedFile() {
        new ImportSources(directory)
                .addTraces(createPurchase())
                .addConfig("application.yml", RETRY.formatted("Exception"))
                .addConfig("shop.yml", "server: {port: 8080}")
                .assertMesh("attempts: 3");
    }

    @ParameterizedTest
    @CsvSource({"shop.yml, openapi: 3.0.0", "other/shop.yml, server.port: 8080", "values.yml, server.port: 8080"})
    void anUnrelatedFileDoesNotInheritFromTheSharedFile(String fileName, String text) {
        new ImportSources(directory)
                .addTraces(createPurchase())
                .addConfig("application.yml", RETRY.formatted("Exception"))
                .addConfig(fileName, text)
                .assertMesh("!attempts: 3; names a traced service; this is no configuration");
    }

    @Test
    void theFailureOfTheLastAllowedAttemptStaysRetried() {
        TestSpan exhausted = createRequest(
                502,
                createCall("bank", "POST /pay", 2, 500),
                createCall("bank", "POST /pay", 20, 500),
                createClient(40, 1040, "http.request.method=POST url.full=http://bank/pay error=timeout"));

        new ImportSources(directory)
                .addTraces(createPurchase(), createRetry(500), exhausted)
                .addConfig("shop.yml", RETRY.formatted("Exception"))
                .assertMesh("retry_on: [error, timeout, unavailable]  # assumed from; !show no such retry");
    }

    @Test
    void aRetryWithANewIdStaysARetryBesideAnotherRouteOfItsCallee() {
        TestSpan login = createCall("bank", "GET /login", 2, 200);

        new ImportSources(directory)
                .addTraces(
                        createRequest(200, login, createLookup(17, 20, 200)),
                        createRequest(200, login, createLookup(17, 20, 500), createLookup(42, 40, 200)))
                .assertMesh("retry_on: [error]; !fallback:");
    }

    @Test
    void anInstanceMayInheritFromTheConfigOfItsName() {
        new ImportSources(directory)
                .addTraces(createPurchase())
                .addConfig(
                        "shop.yml",
                        "resilience4j.circuitbreaker: {configs: {bank: {minimumNumberOfCalls: 2}}, instances: {bank: {}}}")
                .assertMesh("threshold: 1}  # assumed from");
    }

    @Test
    void theUnreadKeysOfAnInstanceAreListedWhateverItsName() {
        new ImportSources(directory)
                .addTraces(createRequest(200, createCall("health", "GET /records", 2, 200)))
                .addConfig(
                        "shop.yml",
                        "resilience4j.circuitbreaker.instances.health: {slowCallRateThreshold: 5, registerHealthIndicator: true}")
                .assertMesh("slowCallRateThreshold; !registerHealthIndicator");
    }

    @ParameterizedTest
    @CsvSource({"200, thread=main", "500, error=failed"})
    void aListenerThatOutlastsItsConsumerSpanAwaitsItsCalls(int status, String listenerTags) {
        new ImportSources(directory)
                .addTraces(createMessage(200, "thread=main"), createMessage(status, listenerTags))
                .assertMesh("map: {}; !deadline_ms");
    }

    private static TestSpan createMessage(int status, String listenerTags) {
        TestSpan listener = new TestSpan(
                "shop", "INTERNAL", "on-message", 1, 40, Map.of(), List.of(createCall("bank", "POST /pay", 5, status)));
        return new TestSpan("shop", "CONSUMER", "poll", 0, 1, Map.of(), List.of(listener.withTags(listenerTags)));
    }

    private static TestSpan createLookup(int id, int startMs, int status) {
        return createCall("bank", "GET /accounts/{id}", startMs, status)
                .withTags("url.full=http://bank/accounts/" + id);
    }

    private static TestSpan createRetry(int status) {
        return createRequest(200, createCall("bank", "POST /pay", 2, status), createCall("bank", "POST /pay", 20, 200));
    }
}
