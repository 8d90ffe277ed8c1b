package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.dependency.FlowDependencies;
import org.ldfi.report.dependency.FlowDependencies.Amplification;
import org.ldfi.report.dependency.FlowDependencies.Dependency;
import org.ldfi.report.dependency.FlowDependencies.Loss;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import tools.jackson.databind.JsonNode;

class DependenciesTest {
    private static final String MESH = """
            version: 2
            flows:
              buy:
                owner: checkout
                entry: {call: shop.buy, attempts: 2, timeout_ms: 5000}
                requests: [{plan: free}, {plan: paid, id: a}, {plan: paid, id: b}]
            services:
              shop:
                replicas: 2
                critical: true
                endpoints:
                  buy:
                    steps:
                      - {call: ads.get, timeout_ms: 20, map: {error: degraded, timeout: degraded, unavailable: degraded}}
                      - {call: art.get, timeout_ms: 20, map: {timeout: degraded, unavailable: degraded}}
                      - {call: cache.get, timeout_ms: 20, fallback: {call: db.get, timeout_ms: 20}}
                      - {call: bank.pay, attempts: 3, timeout_ms: 20, when: {attribute: plan, in: [paid]}}
              ads: {endpoints: {get: {}}}
              art: {endpoints: {get: {}}}
              cache: {endpoints: {get: {}}}
              db: {endpoints: {get: {}}}
              bank: {owner: payments, replicas: 3, endpoints: {pay: {}}}
            """;

    private Campaigns campaigns;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
    }

    /** The export calls the store too, and it alone meets the minimum of the counter. */
    @ParameterizedTest
    @CsvSource({"2, FAILS", "3, SPARES"})
    void telemetryCountsTowardsBoundsAndInvariants(int maxAttempts, Loss cacheLoss) {
        Run run = campaigns.runMesh("out", """
                version: 2
                entry: {call: shop.buy}
                expect: {max_attempts: {store: %d}, counters: {exports: {min: 1}}}
                telemetry: {exports: [{services: [shop], step: {call: collector.put}}]}
                services:
                  shop:
                    endpoints:
                      buy:
                        steps:
                          - {call: store.get, timeout_ms: 20, map: {error: ok, timeout: ok, unavailable: ok}}
                          - {call: cache.get, timeout_ms: 20, fallback: {name: miss, call: store.get, timeout_ms: 20}}
                  cache: {endpoints: {get: {}}}
                  store: {endpoints: {get: {}}}
                  collector: {endpoints: {put: {steps: [{increment: exports}, {call: store.get, timeout_ms: 20}]}}}
                """.formatted(maxAttempts), "--max-faults=0");

        assertThat(collectLosses(readFlow(run)))
                .isEqualTo(Map.of("shop", Loss.FAILS, "cache", cacheLoss, "store", Loss.SPARES));
    }

    @Test
    void lossAndAmplificationAreMeasuredBeyondTheScopeOfTheCampaign() {
        Run run = campaigns.runMesh("out", MESH, "--max-faults=0");

        FlowDependencies flow = readFlow(run);

        assertThat(List.of(flow.flow(), flow.owner(), flow.limitation())).containsExactly("buy", "checkout", "");
        assertThat(collectLosses(flow))
                .isEqualTo(Map.of(
                        "shop", Loss.FAILS,
                        "bank", Loss.FAILS,
                        "art", Loss.FAILS,
                        "ads", Loss.DEGRADES,
                        "cache", Loss.SPARES,
                        "db", Loss.SPARES));
        assertThat(flow.services().get(0))
                .isEqualTo(new Dependency(
                        "bank",
                        "payments",
                        false,
                        Loss.FAILS,
                        List.of("outage:bank", "service-delay:bank", "service-error:bank"),
                        2,
                        new Amplification(1, 6, "outage:bank")));
        assertThat(execute("dependencies", run.path()).out())
                .contains("Flow buy (owner checkout): 6 services, 3 sampled requests.")
                .containsPattern("bank +payments +fails 2 of 3 requests .* 6 instead of 1 under outage:bank")
                .containsPattern("art +fails +service-error  ")
                .containsPattern("shop +fails \\(critical\\)")
                .containsPattern("db +spares +1 instead of 0");
        assertThat(parseFlow(run.readPageData().get("dependencies"))).isEqualTo(flow);
    }

    @Test
    void sampleReachesEveryServiceAndNamesTheUntestedRequests() {
        String mesh = MESH.replace(
                        "{plan: free}, ", "{plan: free}, {plan: free, id: a}, {plan: free, id: b}, {plan: trial}, ")
                .replace("{call: art.get, ", "{call: art.get, when: {attribute: plan, in: [free, paid]}, ");
        Run run = campaigns.runMesh("out", mesh, "--max-faults=0");
        CampaignDirectory directory = CampaignDirectory.open(run.path());

        FlowDependencies sample = MeshDependencies.sampleDependencies(
                TargetModels.readSpec(directory).flatMap(TargetModels::findMesh).orElseThrow(),
                directory.readManifest().options(),
                1);

        assertThat(sample.requestCount()).isEqualTo(5);
        assertThat(sample.limitation()).contains("6 requests", "not tested", "--all-requests");
        assertThat(collectLosses(sample))
                .isEqualTo(collectLosses(readFlow(run)))
                .containsEntry("bank", Loss.FAILS);
    }

    @Test
    void sampleHasARequestForEachConditionOfAFallback() {
        assertThat(sampleCacheLoss("{plan: paid, device: tv}")).isEqualTo(Loss.FAILS);
    }

    /** Each condition already holds for a request of a larger group. */
    @Test
    void sampleHasARequestForEachCombinationOfConditions() {
        assertThat(
                        sampleCacheLoss(
                                "{plan: paid}, {plan: paid, id: a}, {device: tv}, {device: tv, id: a}, {plan: paid, device: tv}"))
                .isEqualTo(Loss.FAILS);
    }

    /** No step has both conditions. Their latencies pass the deadline only together, and only beside the cache's timeout. */
    @ParameterizedTest
    @CsvSource({
        "degraded, 'expect: {results: [ok, degraded]}', DEGRADES",
        "degraded, 'expect: {results: [ok]}', FAILS",
        "error, 'expect: {results: [ok, degraded]}', FAILS",
        "error, 'critical: [cache]', FAILS"
    })
    void sampleHasTheRequestWhoseConditionalLatenciesAddUp(String lateResult, String expectation, Loss expected) {
        assertThat(sampleLosses("""
                version: 2
                entry: {call: edge.buy, timeout_ms: 1000}
                %s
                requests: [{id: a}, {id: b}, {id: c}, {plan: paid}, {plan: paid, id: a}, {device: tv}, {device: tv, id: a}, {plan: paid, device: tv}]
                services:
                  edge: {endpoints: {buy: {steps: [{call: shop.buy, timeout_ms: 100, map: {timeout: %s}}]}}}
                  shop:
                    endpoints:
                      buy:
                        steps:
                          - {call: cache.get, timeout_ms: 45, map: {timeout: ok, error: ok, unavailable: ok}}
                          - {call: bank.get, timeout_ms: 50, when: {attribute: plan, in: [paid]}}
                          - {call: art.get, timeout_ms: 50, when: {attribute: device, in: [tv]}}
                  cache: {endpoints: {get: {}}}
                  bank: {endpoints: {get: {latency_ms: 35}}}
                  art: {endpoints: {get: {latency_ms: 35}}}
                """.formatted(expectation, lateResult))).containsEntry("cache", expected);
    }

    /** The fallback of the cache fails only for a paid plan on a TV. */
    private Loss sampleCacheLoss(String requests) {
        return sampleLosses("""
                version: 2
                entry: {call: shop.buy}
                requests: [{id: a}, {id: b}, {id: c}, %s]
                services:
                  shop:
                    endpoints:
                      buy:
                        steps:
                          - call: cache.get
                            timeout_ms: 20
                            fallback:
                              when: {attribute: plan, in: [paid]}
                              parallel: [{call: db.get, when: {attribute: device, in: [tv]}, map: {ok: error}}]
                  cache: {endpoints: {get: {}}}
                  db: {endpoints: {get: {}}}
                """.formatted(requests)).get("cache");
    }

    private Map<String, Loss> sampleLosses(String mesh) {
        CampaignDirectory directory = CampaignDirectory.open(
                campaigns.runMesh("out", mesh, "--max-faults=0").path());
        return collectLosses(MeshDependencies.sampleDependencies(
                TargetModels.readSpec(directory).flatMap(TargetModels::findMesh).orElseThrow(),
                directory.readManifest().options(),
                1));
    }

    @Test
    void requestThatFailsWithoutFaultsLeavesItsServicesUntested() {
        String mesh = MESH.replace("in: [paid]}", "in: [paid]}, map: {ok: error}");

        FlowDependencies flow = readFlow(campaigns.runMesh("out", mesh, "--max-faults=0"));

        assertThat(flow.limitation()).contains("No fault ran on 2 requests");
        assertThat(collectLosses(flow)).containsEntry("cache", Loss.NOT_TESTED).containsEntry("bank", Loss.NOT_TESTED);
    }

    @Test
    void reportOfAnIncompleteCampaignNamesTheCommandThatMeasures() {
        Run run = campaigns.runMesh("out", MESH, "--max-experiments=1");

        FlowDependencies flow = parseFlow(run.readPageData().get("dependencies"));

        assertThat(flow.limitation()).contains("--dependencies");
        assertThat(collectLosses(flow).values()).containsOnly(Loss.NOT_TESTED);
        assertThat(collectLosses(readFlow(run))).containsEntry("ads", Loss.DEGRADES);
        execute("report", run.path(), "--dependencies").assertExitCode(ExitCode.INCOMPLETE);
        assertThat(parseFlow(run.readPageData().get("dependencies"))).isEqualTo(readFlow(run));
    }

    @Test
    void meshAboveTheSpanLimitIsNotMeasured() {
        CampaignDirectory directory = CampaignDirectory.open(
                campaigns.runMesh("out", MESH, "--max-faults=0").path());

        assertThat(MeshDependencies.measureDependencies(
                        TargetModels.readSpec(directory)
                                .flatMap(TargetModels::findMesh)
                                .orElseThrow(),
                        directory.readManifest().options(),
                        100))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"outage, FAILS, PASSES", "drop-request, NOT_TESTED, NOT_TESTED"})
    void commandTargetHasOnlyTheLossesThatItsCampaignTested(String kind, Loss bankLoss, Loss logLoss) {
        Path program = campaigns.writeFile("target.py", """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    # The outage of mail is not injected, so its run cannot be judged.
                    object.__setattr__(context.invocation, "faults", context.invocation.faults - {"outage:mail"})
                    context.call_instance("mail", "mail.0", 50)
                    context.call_instance("log", "log.0", 50)
                    return "pass" if context.call_instance("pay", "bank.0", 50) == "ok" else "not paid"

                serve_handlers({"client": run_client, **{name: lambda _: "ok" for name in ("mail", "log", "bank")}})
                """);
        Run run = campaigns.run(
                "out",
                "--target-command=PYTHONPATH=examples/targets python3 " + Formats.quotePath(program),
                "--max-faults=1",
                "--fault-kinds",
                kind);

        assertThat(collectLosses(readFlow(run)))
                .isEqualTo(Map.of("bank", bankLoss, "log", logLoss, "mail", Loss.NOT_TESTED));
    }

    private static FlowDependencies readFlow(Run run) {
        String json = execute("dependencies", run.path(), "--json")
                .assertExitCode(ExitCode.OK)
                .out();
        return parseFlow(StoreJson.MAPPER.readTree(json).at("/flows/0"));
    }

    private static FlowDependencies parseFlow(JsonNode node) {
        return StoreJson.MAPPER.treeToValue(node, FlowDependencies.class);
    }

    private static Map<String, Loss> collectLosses(FlowDependencies flow) {
        return flow.services().stream().collect(Collectors.toMap(Dependency::service, Dependency::loss));
    }
}
