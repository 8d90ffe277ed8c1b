package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.FakeServices.LONG_TIMEOUT;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.lineage.NameDigests;
import org.ldfi.model.Evidence;
import org.ldfi.model.Outcome;
import org.ldfi.model.RunNotes;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.services.FakeServices.Call;

/** A fault meets its call in any process. A new factory stands for another worker, a resume or a replay. */
class CallNamesIT extends HttpTargetTestBase {
    private static final String REPLICATED_CACHE =
            "  cache: {start: 'printf %s $CACHE_URLS > urls; exec python3 -m http.server --bind 127.0.0.1 $PORT', replicas: 2}\n";

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicInteger callCount = new AtomicInteger();
    private final AtomicBoolean swapsCalls = new AtomicBoolean(true);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a/quote?client=node-b | a.post.quote.client=node-a
            a/quote?client=4711   | a.post.quote.client=_
            a/days/20010204       | a.post.days.20010203
            """)
    void aFaultMeetsTheCallThatHasAnotherValueInThisProcess(String target, String name) throws Exception {
        services.addService("entry", "", call -> services.forwardCall(call, target));
        services.addService("a", "", call -> services.forwardCall(call, "b/y?port=2"));
        services.addService("b", "", call -> 200);
        String fault = "status:" + name + "@1/b.post.y.port=1@1#429";

        Evidence evidence = runExperiment(createFactory(), fault);

        assertThat(judgeEvidence(evidence, fault)).isEqualTo(Outcome.VIOLATION);
        assertThat(listAttempts(evidence)).containsExactly(name + "@1=502", "b.post.y.port=1@1=429");
    }

    @ParameterizedTest
    @CsvSource({"a.post.items.3", "a.post.refunds", "a.post.orders.0"})
    void aFaultMeetsNoOtherEndpointAndNoneOfSeveralSimilarCalls(String name) throws Exception {
        services.addService("entry", "", call -> {
            for (String path :
                    List.of("items/1", "items/2", "charges", "orders/0", "orders/" + callCount.incrementAndGet())) {
                services.forwardCall(call, "a/" + path);
            }
            return 200;
        });
        services.addService("a", "", call -> 200);

        assertThat(runExperiment(createFactory(), "error:" + name + "@1")
                        .notes()
                        .flakiness())
                .contains("did not fire");
    }

    @Test
    void aLoggedFailureDoesNotMakeAFaultFlakyWhoseCallHasAnotherValueNow() throws Exception {
        AtomicInteger port = new AtomicInteger(1);
        services.addService("entry", "", call -> services.forwardCall(call, "a/y?port=" + port.get()));
        services.addService("a", "", call -> 200);
        String fault = "error:a.post.y.port=1@1";
        FakeCampaignLog log = new FakeCampaignLog();

        for (; port.get() <= 2; port.incrementAndGet()) {
            TargetFactory factory = createFactory();
            factory.joinCampaign(log);

            assertThat(judgeEvidence(runExperiment(factory, fault), fault)).isEqualTo(Outcome.VIOLATION);
        }
    }

    @Test
    void theFaultOfAFallbackDoesNotMeetTheSimilarCallBeforeIt() throws Exception {
        services.addService(
                "entry",
                "",
                call -> services.forwardCall(call, "a/shards/2?client=b") == 200
                        ? 200
                        : services.forwardCall(call, "a/shards/1?client=b"));
        services.addService("a", "", call -> 200);

        assertThat(judgeFaults(createFactory(), "error:a.post.shards.1.client=a@1", "error:a.post.shards.2.client=a@1"))
                .isEqualTo(Outcome.VIOLATION);
    }

    @Test
    void aValueThatChangesAfterAnAnswerLeavesNoGapOnAWorker() throws Exception {
        AtomicInteger leaseNumber = new AtomicInteger(1);
        services.addService("entry", "", call -> {
            services.forwardCall(call, "a/quote?lease=" + leaseNumber);
            return 200;
        });
        services.addService("a", "", call -> 200);
        TargetFactory factory = createFactory();
        String fault = listErrorFaults(runExperiment(factory)).get(0);
        leaseNumber.set(2);

        Evidence evidence = runExperiment(factory, fault);

        assertThat(judgeEvidence(evidence, fault)).isEqualTo(Outcome.PASS);
        assertThat(listAttempts(evidence)).containsExactly("a.post.quote.lease=1@1=503");
        assertThat(evidence.notes().remarks()).noneMatch(CallNamesIT::isGap);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a/x/0000000INDEX-1111-4111-8111-111111111111 | all         | none
            a/x                                          | bytes=INDEX | none
            a/x                                          | all         | id=COUNT method=getINDEX
            a/x                                          | all         | method=getINDEX
            """)
    void callsThatSwapGetNamesThatAnotherProcessCanUse(String target, String range, String body) throws Exception {
        addSwappingCalls(target, range, body);
        List<String> faults = listErrorFaults(runExperiment(createFactory()));
        assertThat(faults).hasSize(2).allMatch(fault -> fault.endsWith("@1"));
        swapsCalls.set(false);

        TargetFactory factory = createFactory();

        assertThat(List.of(judgeFaults(factory, faults.get(0)), judgeFaults(factory, faults.get(1))))
                .containsExactlyInAnyOrder(Outcome.PASS, Outcome.VIOLATION);
    }

    @Test
    void sequentialCallsKeepTheirNumbersIfOnlyAHeaderSwapsItsValues() throws Exception {
        addCallsWithSwappingKeys(false);
        TargetFactory factory = createFactory();

        assertThat(listErrorFaults(runExperiment(factory))).contains("error:a.post.x@1");
        assertThat(judgeFaults(factory, "error:a.post.x@1")).isEqualTo(Outcome.VIOLATION);
        assertThat(judgeFaults(factory, "error:a.post.x@2")).isEqualTo(Outcome.PASS);
    }

    @Test
    void aSwappedHeaderEntersTheNamesOnceTheOutcomeDependsOnIt() throws Exception {
        addCallsWithSwappingKeys(true);
        TargetFactory factory = services.createFactory("path: /", "");
        runExperiment(factory, "error:a.post.x@1");

        List<String> faults = listErrorFaults(runExperiment(factory));

        assertThat(faults).hasSize(2).allMatch(fault -> fault.contains(".-header-x-key="));
        assertThat(List.of(judgeFaults(factory, faults.get(0)), judgeFaults(factory, faults.get(1))))
                .containsExactlyInAnyOrder(Outcome.PASS, Outcome.VIOLATION);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFindingReplaysIfSeveralCallsDifferOnlyInAChangedValue(int requiredIndex) throws Exception {
        services.addService(
                "entry",
                "",
                call -> List.of(
                                services.forwardCall(call, "a/days/20010210"),
                                services.forwardCall(call, "a/days/20010211"))
                        .get(requiredIndex));
        services.addService("a", "", call -> 200);

        assertThat(judgeFaults(createFactory(), "error:a.post.days.20010203@1")).isEqualTo(Outcome.VIOLATION);
    }

    @Test
    void twoFaultsWithChangedValuesMeetTwoCalls() throws Exception {
        services.addService(
                "entry",
                "",
                call -> Math.min(
                        services.forwardCall(call, "a/days/20010210"), services.forwardCall(call, "a/days/20010211")));
        services.addService("a", "", call -> 200);

        assertThat(judgeFaults(createFactory(), "error:a.post.days.20010203@1", "error:a.post.days.20010204@1"))
                .isEqualTo(Outcome.VIOLATION);
    }

    @Test
    void callsThatDifferInACredentialKeepTwoNamesAndTheirFormerOnes() throws Exception {
        services.addService("entry", "", call -> {
            services.forwardCall(call, "a/x?token=Leaked1");
            return services.forwardCall(call, "a/x?token=Leaked2");
        });
        services.addService("a", "", call -> 200);
        List<String> faults = listErrorFaults(runExperiment(createFactory()));
        TargetFactory factory = createFactory();

        assertThat(faults).hasSize(2).allMatch(fault -> fault.endsWith("@1") && !fault.contains("Leaked"));
        assertThat(List.of(judgeFaults(factory, faults.get(0)), judgeFaults(factory, faults.get(1))))
                .containsExactlyInAnyOrder(Outcome.PASS, Outcome.VIOLATION);
        assertThat(judgeFaults(factory, "error:a.post.x.token=Leaked1@1")).isEqualTo(Outcome.PASS);
        assertThat(judgeFaults(factory, "error:a.post.x.token=Leaked2@1")).isEqualTo(Outcome.VIOLATION);
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 96})
    void aQueryValueWithAVaryingNumberOfSlashesIsMasked(int byteCount) throws Exception {
        Random random = new Random(1);
        services.addService("entry", "", call -> {
            byte[] checksum = new byte[byteCount];
            random.nextBytes(checksum);
            return services.forwardCall(
                    call, "a/x?path=b/c&checksum=" + Base64.getEncoder().encodeToString(checksum));
        });
        services.addService("a", "", call -> 200);
        TargetFactory factory = createFactory();

        List<String> faults = listErrorFaults(runExperiment(factory));

        assertThat(faults)
                .singleElement()
                .asString()
                .startsWith("error:a.post.x.path=b.c.")
                .endsWith("_@1");
        for (int index = 0; index < 20; index++) {
            Evidence evidence = runExperiment(factory);
            assertThat(listErrorFaults(evidence)).isEqualTo(faults);
            assertThat(evidence.notes().remarks()).noneMatch(CallNamesIT::isGap);
        }
        assertThat(judgeFaults(factory, faults.get(0))).isEqualTo(Outcome.VIOLATION);
    }

    @Test
    void aMaskOfValuesWithoutSlashesSparesConstantsWithThem() throws Exception {
        AtomicInteger callCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            services.forwardCall(call, "a/x?name=" + callCount.incrementAndGet());
            return services.forwardCall(call, "a/x?name=config/prices");
        });
        services.addService("a", "", call -> 200);

        assertThat(listErrorFaults(runExperiment(createFactory())))
                .containsExactlyInAnyOrder("error:a.post.x.name=_@1", "error:a.post.x.name=config.prices@1");
    }

    @Test
    void aMaskOfAPaddedQueryValueSparesAConstantPath() throws Exception {
        assertConstantPathKeepsItsName("a/items?cursor=b2Zm%d==");
    }

    @Test
    @ExpectedFailure
    void aMaskOfAPathSegmentSparesAConstantPath() throws Exception {
        assertConstantPathKeepsItsName("a/items/%d");
    }

    @Test
    void aFaultWithTheFormerMaskOfAPaddedQueryValueReplays() throws Exception {
        AtomicInteger callCount = new AtomicInteger();
        services.addService(
                "entry",
                "",
                call -> services.forwardCall(call, "a/items?cursor=b2Zm" + callCount.incrementAndGet() + "==&limit=5"));
        services.addService("a", "", call -> 200);

        assertThat(judgeFaults(createFactory(), "error:a.post.items._.limit=5@1"))
                .isEqualTo(Outcome.VIOLATION);
    }

    private void assertConstantPathKeepsItsName(String targetFormat) throws Exception {
        AtomicInteger callCount = new AtomicInteger(10);
        services.addService("entry", "", call -> {
            services.forwardCall(call, targetFormat.formatted(callCount.incrementAndGet()));
            return services.forwardCall(call, "a/items/featured");
        });
        services.addService("a", "", call -> 200);

        assertThat(listErrorFaults(runExperiment(createFactory())))
                .hasSize(2)
                .contains("error:a.post.items.featured@1");
    }

    @Test
    void aQueryValueWithVaryingPaddingIsMasked() throws Exception {
        AtomicInteger callCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            int callNumber = callCount.incrementAndGet();
            return services.forwardCall(call, "a/items?cursor=b2Zm" + callNumber + "=".repeat(callNumber % 2));
        });
        services.addService("a", "", call -> 200);
        TargetFactory factory = createFactory();

        List<String> faults = listErrorFaults(runExperiment(factory));

        assertThat(faults).containsExactly("error:a.post.items.cursor=_@1");
        for (int index = 0; index < 4; index++) {
            assertThat(judgeFaults(factory, faults.get(0))).isEqualTo(Outcome.VIOLATION);
        }
    }

    @Test
    void theNameOfACallDoesNotConfirmAGuessOfItsCredential() throws Exception {
        services.addService("entry", "", call -> services.forwardCall(call, "a/x?cvv=123"));
        services.addService("a", "", call -> 200);

        TargetFactory factory = createFactory();

        assertThat(listErrorFaults(runExperiment(factory))).containsExactly("error:a.post.x.cvv=digest-0000000000@1");
        assertThat(judgeFaults(factory, "error:a.post.x.cvv=digest-0000000000@1"))
                .isEqualTo(Outcome.VIOLATION);
        assertThat(judgeFaults(createFactory(), "error:a.post.x.cvv=" + NameDigests.computeDigest("123") + "@1"))
                .as("the name that release 0.4.0 stored")
                .isEqualTo(Outcome.VIOLATION);
    }

    @Test
    void aShortTokenHasAConstantDigestAndItsFormerName() throws Exception {
        services.addService("entry", "", call -> services.forwardCall(call, "a/x?token=abc"));
        services.addService("a", "", call -> 200);

        assertThat(listErrorFaults(runExperiment(createFactory())))
                .containsExactly("error:a.post.x.token=digest-aaaaaaaaaa@1");
        assertThat(judgeFaults(createFactory(), "error:a.post.x.token=" + NameDigests.computeDigest("abc") + "@1"))
                .as("the name that release 0.5.0 stored")
                .isEqualTo(Outcome.VIOLATION);
    }

    @Test
    void theVerdictNamesEachCallWhoseDigestConfirmsAGuess() throws Exception {
        services.addService("entry", "", call -> {
            services.forwardCall(call, "a/long?token=kwJxRzpQvTnYmLbGhDsW");
            services.forwardCall(call, "a/constant?cvv=123");
            services.forwardCall(call, "a/single?token=abc");
            services.forwardCall(call, "a/short?token=abc");
            return services.forwardCall(call, "a/short?token=xyz");
        });
        services.addService("a", "", call -> 200);

        assertThat(runExperiment(createFactory()).notes().remarks())
                .map(RunNotes.Remark::text)
                .filteredOn(text -> text.contains("LDFI_DIGEST_KEY"))
                .singleElement()
                .asString()
                .contains(
                        "a.post.short.token=" + NameDigests.computeDigest("abc"),
                        "a.post.short.token=" + NameDigests.computeDigest("xyz"))
                .doesNotContain("long", "constant", "single");
    }

    @Test
    void aFaultWithTheCommonNameOfRacingCallsFiresAndLeavesAGap() throws Exception {
        addSwappingCalls("a/x", "bytes=INDEX", "");

        Evidence evidence = runExperiment(createFactory(), "error:a.post.x@2");

        assertThat(listAttempts(evidence)).contains("a.post.x@2=503");
        assertThat(evidence.notes().remarks()).anyMatch(CallNamesIT::isGap);
    }

    @Test
    void aFaultWithTheCommonNameOfRacingCallsFiresAndRestartsTheSearch() throws Exception {
        addSwappingCalls("a/x", "bytes=INDEX", "");
        FakeCampaignLog log = new FakeCampaignLog();

        Evidence evidence = runExperiment(createFactory(log), "error:a.post.x@2");

        assertThat(listAttempts(evidence)).contains("a.post.x@2=503");
        assertThat(log.restartReasons).anyMatch(reason -> reason.contains("the name a.post.x "));
    }

    @Test
    void aWorkerThatSawNoRaceGivesTheNamesOfOneThatDid() throws Exception {
        addSwappingCalls("a/x", "bytes=INDEX", "");
        FakeCampaignLog log = new FakeCampaignLog();
        List<String> faults = listErrorFaults(runExperiment(createFactory(log)));
        swapsCalls.set(false);

        assertThat(listErrorFaults(runExperiment(createFactory(log)))).isEqualTo(faults);
        assertThat(log.restartReasons).isEmpty();
    }

    @Test
    void aFaultThatNamesAReplicaFiresInAProcessThatSawNoRace() throws Exception {
        services.addService("entry", "", call -> services.forwardCall(call, "a/x"));
        services.addService("a", "", call -> 200);

        assertThat(judgeFaults(createFactory(), "error:a.post.x.-replica0@1")).isEqualTo(Outcome.VIOLATION);
    }

    @Test
    void replicasHaveTheSameAddressesInAReplay() throws Exception {
        services.addService("entry", "", call -> 200);
        Set<Integer> ports = new HashSet<>();
        int campaignCount = 4;
        for (int index = 0; index < campaignCount; index++) {
            try (TargetFactory factory = services.createFactory("path: /", REPLICATED_CACHE)) {
                runExperiment(factory);
                ports.add(services.resolveTarget("cache/").getPort());
            }
        }

        // Another process of this machine may take or release the port between two campaigns.
        assertThat(ports).hasSizeLessThan(campaignCount);
    }

    @Test
    void aCrashThatMeetsNoCallDoesNotContradictItsEarlierFailure() throws Exception {
        AtomicInteger replicaIndex = new AtomicInteger();
        services.addService("entry", "", call -> {
            String url = Files.readString(directory.resolve("urls")).split(",", -1)[replicaIndex.get()];
            try {
                sendCall(call, URI.create(url + "/"), "all", "");
                return 200;
            } catch (IOException e) {
                return 500;
            }
        });
        TargetFactory factory = services.createFactory("path: /", REPLICATED_CACHE + "stateless: true");
        assertThat(judgeFaults(factory, "crash:cache.0")).isEqualTo(Outcome.VIOLATION);
        replicaIndex.set(1);

        assertThat(runExperiment(factory, "crash:cache.0").notes().flakiness()).contains("did not fire");
    }

    /** The entry service makes the calls 0 and 1, in alternating order if {@link #swapsCalls}, and needs only call 0. */
    private void addSwappingCalls(String target, String range, String body) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            int[] statuses = new int[2];
            int firstIndex = swapsCalls.get() ? requestCount.getAndIncrement() % 2 : 0;
            for (int index : List.of(firstIndex, 1 - firstIndex)) {
                statuses[index] = sendCall(
                        call,
                        services.resolveTarget(fillTemplate(target, index)),
                        fillTemplate(range, index),
                        fillTemplate(body, index));
            }
            return statuses[0];
        });
        services.addService("a", "", call -> 200);
    }

    /** The entry service makes two calls with the keys 0 and 1 in a random order. It needs that with key 0, or else the first. */
    private void addCallsWithSwappingKeys(boolean needsKey) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        Random random = new Random(1);
        services.addService("entry", "", call -> {
            int requestIndex = requestCount.getAndIncrement();
            int firstKey = requestIndex < 4 ? requestIndex % 2 : random.nextInt(2);
            int firstStatus = sendCall(call, services.resolveTarget("a/x"), "X-Key", "key" + firstKey, "");
            int secondStatus = sendCall(call, services.resolveTarget("a/x"), "X-Key", "key" + (1 - firstKey), "");
            return needsKey && firstKey == 1 ? secondStatus : firstStatus;
        });
        services.addService("a", "", call -> 200);
    }

    private String fillTemplate(String template, int index) {
        return template.replace("INDEX", Integer.toString(index))
                .replace("COUNT", Integer.toString(callCount.incrementAndGet()));
    }

    private int sendCall(Call parent, URI uri, String range, String body) throws Exception {
        return sendCall(parent, uri, "Range", range, body);
    }

    private int sendCall(Call parent, URI uri, String headerName, String headerValue, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(uri)
                .timeout(LONG_TIMEOUT)
                .header(headerName, headerValue)
                .header("Traceparent", parent.headers().get("Traceparent").get(0))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }

    private TargetFactory createFactory() {
        return services.createFactory("path: /", "repeats: 1");
    }

    private TargetFactory createFactory(FakeCampaignLog log) {
        TargetFactory factory = createFactory();
        factory.joinCampaign(log);
        return factory;
    }

    private static Outcome judgeFaults(TargetFactory factory, String... faults) throws Exception {
        return judgeEvidence(runExperiment(factory, faults), faults);
    }

    private static List<String> listErrorFaults(Evidence evidence) {
        return listAttempts(evidence).stream()
                .map(attempt -> "error:" + attempt.substring(0, attempt.lastIndexOf('=')))
                .toList();
    }

    private static boolean isGap(RunNotes.Remark remark) {
        return remark.kind() == RunNotes.Remark.Kind.GAP;
    }
}
