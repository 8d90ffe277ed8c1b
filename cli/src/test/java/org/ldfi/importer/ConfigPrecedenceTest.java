package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.importer.TestSpan.createCall;
import static org.ldfi.importer.TestSpan.createClient;
import static org.ldfi.importer.TestSpan.createGrpcPurchase;
import static org.ldfi.importer.TestSpan.createPurchase;
import static org.ldfi.importer.TestSpan.createRequest;

import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call gets the settings that its tool selects, or else the pessimistic ones. */
class ConfigPrecedenceTest {
    private static final String ROUTE = "{kind: VirtualService, spec: {hosts: [bank], http: [%s]}}";
    private static final String RULE = "{kind: DestinationRule, spec: {host: bank, %s}}";
    private static final String ENVOY = """
            {node: {cluster: shop}, static_resources: {clusters: [{name: bank}], listeners: [{filter_chains: [{filters: [{typed_config:
              {route_config: {virtual_hosts: [{domains: [bank], routes: [%s]}]}}}]}]}]}}""";
    private static final String SPRING = "spring.application.name: shop\n";
    private static final String NODES = """
            {kind: List, items: [{kind: Node, metadata: {labels: {topology.kubernetes.io/zone: a}}}, {kind: Node, metadata: {labels: {topology.kubernetes.io/zone: b, pool: pci}}}]}""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST /accounts   | uri: {prefix: /accounts/}                                     | attempts: 1
            POST /accounts/7 | uri: {prefix: /accounts/}                                     | attempts: 3  # configured
            POST /pay-later  | uri: {prefix: /pay/}                                          | attempts: 1
            POST /pay-later  | uri: {prefix: /pay}                                           | attempts: 3  # configured
            POST /pay        | uri: {exact: /PAY}                                            | attempts: 1
            POST /pay        | uri: {exact: /PAY}, ignoreUriCase: true                       | attempts: 3  # configured
            POST /pay        | uri: {regex: '/p[a-z]+'}                                      | attempts: 3  # configured
            POST /accounts/7 | uri: {regex: '/accounts/.*'}                                  | attempts: 3  # configured
            POST /accounts/7 | uri: {regex: '/accounts/[0-3]'}                               | attempts: 1  # assumed from
            POST /pay        | method: {exact: GET}                                          | attempts: 1
            POST /pay        | method: {exact: POST}                                         | attempts: 3  # configured
            POST /pay        | uri: {prefix: /pay}, sourceLabels: {app: shop, version: beta} | attempts: 1  # assumed from
            POST /pay        | headers: {tier: {exact: gold}}                                | attempts: 1  # assumed from
            POST /pay        | gateways: [ingress]                                           | attempts: 1
            """)
    void aCallGetsTheRetriesOfAnIstioRouteOnlyIfItsRequestsMatch(String request, String match, String expectedParts) {
        new ImportSources(directory)
                .addTraces(createRequest(200, createCall("bank", request, 2, 200)))
                .addConfig(
                        "istio.yaml",
                        ROUTE.formatted("{match: [{" + match
                                + "}], retries: {attempts: 2, retryOn: 5xx}}, {retries: {attempts: 0}}"))
                .assertMesh(expectedParts + (expectedParts.startsWith("attempts: 1") ? "; !retry_on:" : ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {match: {prefix: /pay}, route: {cluster: bank, timeout: 1s}}                     | timeout_ms: 1000  # configured
            {match: {path_separated_prefix: /pa}, route: {cluster: bank, timeout: 1s}}       | timeout_ms: 15000  # configured; no traced call takes
            {match: {prefix: /, headers: [{name: a}]}, route: {cluster: bank, timeout: 1s}}  | timeout_ms: 1000  # assumed from
            {route: {cluster: bank, timeout: 0s, max_stream_duration: {max_stream_duration: 2s}}} | timeout_ms: 2000  # configured
            {match: {prefix: /pay}, route: {cluster: writes, timeout: 1s}}                   | timeout_ms: 1000  # configured
            {route: {cluster: bank, idle_timeout: 1s, retry_policy: {future_key: 1}}}        | 'route.idle_timeout' is not imported; 'route.retry_policy.future_key' is not
            """)
    void anEnvoyRouteIsSelectedByItsMatchAndItsUnreadKeysAreListed(String route, String expectedParts) {
        createSources()
                .addConfig("envoy.yaml", ENVOY.formatted(route + ", {match: {prefix: /}, route: {cluster: bank}}"))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            500                | 500 | retry_on: [error]
            500                | 503 | retry_on: []; retry no failure
            503                | 503 | retry_on: []; retry no failure
            500,gateway-error  | 503 | retry_on: [error, unavailable]
            internal           | 500 | retry_on: []
            500                | 504 | retry_on: []
            """)
    void anErrorIsRetriedOnlyIfEachOfItsStatusesIs(String conditions, int tracedStatus, String expectedParts) {
        new ImportSources(directory)
                .addTraces(createPurchase(), createRequest(500, createCall("bank", "POST /pay", 2, tracedStatus)))
                .addConfig("istio.yaml", ROUTE.formatted("{retries: {attempts: 1, retryOn: '" + conditions + "'}}"))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            labels: {sidecar.istio.io/inject: 'false'}      |                           | attempts: 1; shop has no Istio sidecar
            annotations: {sidecar.istio.io/inject: 'false'} | istio-injection: enabled  | attempts: 1; !retry_on
            labels: {app: shop}                             | istio-injection: disabled | attempts: 1; !retry_on
            labels: {app: shop}                             | team: a                   | attempts: 1  # assumed from
            labels: {app: shop}                             | istio-injection: enabled  | attempts: 3; failover: true; !assumed to have an Istio
            labels: {app: shop}                             |                           | attempts: 3; failover: true; assumed to have an Istio sidecar
            """)
    void aCallerWithASidecarHasItsDefaultRetries(String podMetadata, String namespaceLabels, String expectedParts) {
        createSources()
                .addConfig(
                        "istio.yaml",
                        "{kind: Deployment, metadata: {name: shop, namespace: prod}, spec: {template: {metadata: {"
                                + podMetadata + "}}}}",
                        namespaceLabels == null
                                ? ""
                                : "{kind: Namespace, metadata: {name: prod, labels: {" + namespaceLabels + "}}}",
                        RULE.formatted(""))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @ValueSource(strings = {"db.system=redis server.address=bank", "http.request.method=GET url.full=https://bank/pay"})
    void aSidecarRetriesOnlyPlainHttp(String tags) {
        new ImportSources(directory)
                .addTraces(createRequest(200, createClient(2, 12, tags)))
                .addConfig("istio.yaml", RULE.formatted(""), ROUTE.formatted("{}"))
                .assertMesh("!retry_on");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{kind: IstioOperator, spec: {meshConfig: {defaultHttpRetryPolicy: {attempts: 0}}}}",
                "{kind: ConfigMap, metadata: {name: istio}, data: {mesh: 'defaultHttpRetryPolicy: {attempts: 0}'}}"
            })
    void theMeshConfigurationReplacesTheDefaultRetries(String document) {
        createSources()
                .addConfig("istio.yaml", document, ROUTE.formatted("{}"))
                .assertMesh("!retry_on; !are not imported");
    }

    @Test
    void tracedRetriesRemainBesideThoseOfASidecar() {
        new ImportSources(directory)
                .addTraces(
                        createPurchase(),
                        createRequest(
                                200, createCall("bank", "POST /pay", 2, 500), createCall("bank", "POST /pay", 14, 200)))
                .addConfig("istio.yaml", ROUTE.formatted("{}"))
                .assertMesh("attempts: 2  # assumed from; retry_on: [error, unavailable]  #");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            retryOn: 5xx                       | attempts: 2  #; timeout_ms: 1000  #
            retryOn: 5xx, perTryTimeout: 2s    | attempts: 2  #; timeout_ms: 1000  #
            retryOn: 5xx, perTryTimeout: 300ms | attempts: 3  #; timeout_ms: 300  #
            """)
    void aSidecarRetriesOnlyTheTimeoutsThatEndBeforeThatOfItsCaller(String retries, String expectedParts) {
        createSources()
                .addConfig(
                        "application.yml",
                        SPRING
                                + "resilience4j: {retry.instances.bank.maxAttempts: 2, timelimiter.instances.bank.timeoutDuration: 1s}")
                .addConfig("istio.yaml", ROUTE.formatted("{retries: {attempts: 3, " + retries + "}}"))
                .assertMesh(expectedParts);
    }

    @Test
    void aCircuitBreakerBoundsTheRetries() {
        createSources()
                .addConfig(
                        "application.yml",
                        SPRING
                                + "resilience4j: {retry.instances.bank.maxAttempts: 3, circuitbreaker.instances.bank: {slidingWindowSize: 2, failureRateThreshold: 100}}")
                .assertMesh("attempts: 2  #; threshold: 2}; limit: 1}");
        createSources()
                .addConfig(
                        "istio.yaml",
                        RULE.formatted("trafficPolicy: {outlierDetection: {consecutive5xxErrors: 1}}"),
                        ROUTE.formatted("{}"))
                .assertMesh("attempts: 1  #; threshold: 1}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {destination: {host: bank, subset: v1}}                                                                  | replicas: 1  # configured
            {destination: {host: bank, subset: v2}}                                                                  | replicas: 2  # configured; max_concurrent_calls: 4
            {destination: {host: bank}}                                                                              | replicas: 3  # configured; !max_concurrent_calls
            {destination: {host: bank, subset: v1}, weight: 10}, {destination: {host: bank, subset: v2}, weight: 90} | replicas: 1  # assumed from
            {destination: {host: bank, subset: v1}, weight: 0}, {destination: {host: bank, subset: v2}, weight: 100} | replicas: 2  # configured
            {destination: {host: bank-old}}                                                                          | replicas: 1  # configured
            {destination: {host: bank, subset: v3}}                                                                  | failover: false
            """)
    void aCallReachesOnlyTheReplicasOfItsSubset(String destinations, String expectedParts) {
        createSources()
                .addConfig(
                        "bank.yaml",
                        formatDeployment("name: bank-v1", "app: bank, version: v1", "replicas: 1", ""),
                        formatDeployment("name: bank-v2", "app: bank, version: v2", "replicas: 2", ""),
                        "{kind: Service, metadata: {name: bank}, spec: {selector: {app: bank}}}",
                        "{kind: Service, metadata: {name: bank-old}, spec: {selector: {app: bank, version: v1}}}",
                        RULE.formatted(
                                "subsets: [{name: v1, labels: {version: v1}}, {name: v2, labels: {version: v2}, trafficPolicy: {connectionPool: {http: {http2MaxRequests: 4}}}}]"),
                        ROUTE.formatted("{route: [" + destinations + "]}"))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                              | host: '*.prod.svc.cluster.local' | false | max_concurrent_calls: 2
            {}                              | host: '*.test.svc.cluster.local' | false | !max_concurrent_calls; applies to no traced call
            {}                              | host: '*.local'                  | true  | max_concurrent_calls: 9
            {}                              | host: bank                       | true  | max_concurrent_calls: 2, name: shop_bank_bulkhead}  # assumed from
            {creationTimestamp: 2024-01-02} | host: bank                       | true  | max_concurrent_calls: 9
            {creationTimestamp: 2023-01-02} | host: bank                       | true  | max_concurrent_calls: 2, name: shop_bank_bulkhead}  # configured
            {}                              | host: bank, exportTo: [test]     | true  | max_concurrent_calls: 9
            """)
    void theMostSpecificAndThenTheOldestDestinationRuleApplies(
            String metadata, String host, boolean hasOtherRule, String expectedParts) {
        String rule =
                "{kind: DestinationRule, metadata: %s, spec: {%s, trafficPolicy: {connectionPool: {http: {http2MaxRequests: %d}}}}}";

        createSources()
                .addConfig(
                        "istio.yaml",
                        formatDeployment("name: bank, namespace: prod", "app: bank", "", ""),
                        formatDeployment("name: shop, namespace: prod", "app: shop", "", ""),
                        rule.formatted(metadata, host, 2),
                        hasOtherRule ? rule.formatted("{creationTimestamp: 2024-01-01}", "host: bank", 9) : "")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name: bank, namespace: prod          | app: bank                    |          | replicas: 2  # configured
            name: bank, namespace: staging       | app: bank                    |          | replicas: 2  # configured
            name: bank-test, namespace: staging  | app: bank                    |          | replicas: 2  # configured
            name: bank-worker, namespace: prod   | app: bank, component: worker |          | replicas: 2  # configured
            name: bank-worker, namespace: prod   | app: bank, tier: web         |          | replicas: 2  # configured
            name: bank-worker, namespace: prod   | app: bank, tier: worker      | tier: web | replicas: 2  # configured
            name: bank-extra, namespace: prod    | app: bank, tier: extra       | app: bank | replicas: 4  # configured
            name: bank-v2, namespace: prod       | app: bank, tier: web, version: v2 |     | replicas: 4  # configured
            """)
    void onlyTheWorkloadsThatServeTogetherAddUp(String metadata, String labels, String selector, String expectedParts) {
        createSources()
                .addConfig(
                        "bank.yaml",
                        formatDeployment("name: bank, namespace: prod", "app: bank, tier: web", "replicas: 2", ""))
                .addConfig(
                        "other.yaml",
                        formatDeployment(metadata, labels, "replicas: 2", ""),
                        selector == null
                                ? ""
                                : "{kind: Service, metadata: {name: bank}, spec: {selector: {" + selector + "}}}")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {kind: Deployment, metadata: {name: bank}, spec: {minReadySeconds: 1}}                                        | replicas: 2  # configured
            {kind: Deployment, metadata: {name: bank}, spec: {replicas: 5}}                                               | replicas: 2  # assumed from
            {kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: bank, kind: Deployment}, minReplicas: 5}}       | replicas: 5  # configured
            {kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: bank, kind: StatefulSet}, minReplicas: 5}}      | replicas: 2  # configured
            {kind: HorizontalPodAutoscaler, metadata: {namespace: test}, spec: {scaleTargetRef: {name: bank}, minReplicas: 5}} | replicas: 2  # configured
            """)
    void aPatchOrAnAutoscalerChangesOnlyItsOwnWorkload(String document, String expectedParts) {
        String deployment = formatDeployment("name: bank, namespace: prod", "app: bank", "replicas: 2", "");

        createSources()
                .addConfig("bank.yaml", deployment, document)
                .addConfig("./bank.yaml", deployment, document)
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            affinity: {podAntiAffinity: {REQUIRED: [{ZONE, labelSelector: {matchLabels: {app: bank}}}]}}                              | zones: [a, b]; !is not imported
            affinity: {podAntiAffinity: {REQUIRED: [{ZONE, labelSelector: {matchLabels: {app: batch}}}]}}                             | !zones:; is not imported
            affinity: {podAntiAffinity: {REQUIRED: [{ZONE, namespaces: [test], labelSelector: {matchLabels: {app: bank}}}]}}          | !zones:
            topologySpreadConstraints: [{ZONE, labelSelector: {matchExpressions: [{key: app, operator: In, values: [bank]}]}}]        | zones: [a, b]
            topologySpreadConstraints: [{ZONE, labelSelector: {matchExpressions: [{key: app, operator: Exists}]}}]                    | !zones:
            nodeSelector: {pool: pci}, topologySpreadConstraints: [{ZONE, labelSelector: {matchLabels: {app: bank}}}]                 | zones: [b, b]
            nodeSelector: {pool: gpu}, topologySpreadConstraints: [{ZONE, labelSelector: {matchLabels: {app: bank}}}]                 | !zones:
            nodeSelector: {kubernetes.io/os: linux}, topologySpreadConstraints: [{ZONE, labelSelector: {matchLabels: {app: bank}}}]   | zones: [a, b]
            topologySpreadConstraints: [{ZONE}]                                                                                       | !zones:
            """)
    void aConstraintSpreadsOnlyThePodsThatItSelects(String constraints, String expectedParts) {
        String podSpec = constraints
                .replace("ZONE", "topologyKey: topology.kubernetes.io/zone")
                .replace("REQUIRED", "requiredDuringSchedulingIgnoredDuringExecution");

        createSources()
                .addConfig(
                        "cluster.yaml",
                        NODES,
                        formatDeployment("name: bank", "app: bank", "replicas: 2", podSpec),
                        formatDeployment("name: shop", "app: shop", "", ""))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank-pods      | clusterIP: None                                               | failover: false
            bank-pods      | ports: [{name: tcp-api, port: 80}, {name: http, port: 90}]    | !retry_on
            bank-pods:90   | ports: [{name: tcp-api, port: 80}, {name: http, port: 90}]    | attempts: 3  # configured; failover: true
            bank-pods:70   | ports: [{name: tcp-api, port: 80}, {name: http, port: 90}]    | attempts: 1  # assumed from
            bank           | clusterIP: None                                               | failover: true
            """)
    void theServiceAndPortThatACallNamesDecideItsRetries(String host, String spec, String expectedParts) {
        new ImportSources(directory)
                .addTraces(createRequest(
                        200, createCall("bank", "POST /pay", 2, 200).withTags("url.full=http://" + host + "/pay")))
                .addConfig(
                        "bank.yaml",
                        formatDeployment("name: bank", "app: bank", "replicas: 2", ""),
                        RULE.formatted(""),
                        "{kind: Service, metadata: {name: bank}, spec: {selector: {app: bank}}}",
                        "{kind: Service, metadata: {name: bank-pods}, spec: {selector: {app: bank}, " + spec + "}}")
                .assertMesh(expectedParts);
    }

    @Test
    void theOnlyServiceOfAWorkloadSelectsItsReplicasUnderAnyName() {
        createSources()
                .addConfig(
                        "bank.yaml",
                        formatDeployment("name: bank-v1", "app: bank, version: v1", "replicas: 1", ""),
                        formatDeployment("name: bank-v2", "app: bank, version: v2", "replicas: 2", ""),
                        "{kind: Service, metadata: {name: release-bank}, spec: {selector: {app: bank, version: v1}}}")
                .assertMesh("replicas: 1  # configured");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name: bank", "name: bank, namespace: prod"})
    void anAutoscalerBelongsToTheWorkloadOfItsOwnEnvironment(String metadata) {
        createSources()
                .addConfig(
                        "base/bank.yaml",
                        formatDeployment("name: bank", "app: bank", "", ""),
                        "{kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: bank}, minReplicas: 2}}")
                .addConfig("prod/bank.yaml", formatDeployment(metadata, "app: bank", "replicas: 1", ""))
                .assertMesh("replicas: 1  # assumed from");
    }

    @Test
    void tracedZonesRepeatOverTheConfiguredReplicas() {
        TestSpan trace = createPurchase().withTags("cloud.availability_zone=a");
        new ImportSources(directory)
                .addTraces(trace, createPurchase().withTags("cloud.availability_zone=b instance=2"), trace)
                .addConfig(
                        "shop.yaml",
                        formatDeployment(
                                "name: shop",
                                "app: shop",
                                "replicas: 3",
                                "containers: [{env: [{name: SPRING_PROFILES_ACTIVE}]}]"))
                .assertMesh("replicas: 3; zones: [a, b]  # observed; 'SPRING_PROFILES_ACTIVE' is not imported");
    }

    @ParameterizedTest
    @CsvSource({"STRICT_DNS, true", "LOGICAL_DNS, false"})
    void anEnvoyClusterWithOneHostHasNoFailover(String type, boolean expectedFailover) {
        String route =
                "{route: {cluster: bank, retry_policy: {retry_on: 5xx, retry_host_predicate: [{name: previous_hosts}]}}}";

        createSources()
                .addConfig("envoy.yaml", ENVOY.formatted(route).replace("name: bank", "name: bank, type: " + type))
                .assertMesh("failover: " + expectedFailover);
    }

    @Test
    void aGrpcCallerWithItsOwnConfigGetsNoneOfAThirdService() {
        new ImportSources(directory)
                .addTraces(createGrpcPurchase(), createRequest(200, createCall("cart", "GET /items", 2, 200)))
                .addConfig("shop/grpc.json", "{methodConfig: []}")
                .addConfig(
                        "cart/grpc.json",
                        "{methodConfig: [{name: [{service: bank.Payments}], retryPolicy: {maxAttempts: 2, retryableStatusCodes: [14]}}]}")
                .assertMesh("!attempts: 2");
    }

    @Test
    void theDefaultGrpcConfigOfTheCalleeAppliesAndThatOfAThirdServiceMay() {
        String config = "{methodConfig: [{name: [{}], retryPolicy: {maxAttempts: 2, retryableStatusCodes: [14]}}]}";
        TestSpan otherTrace = createRequest(200, createCall("cart", "GET /items", 2, 200));

        new ImportSources(directory)
                .addTraces(createGrpcPurchase(), otherTrace)
                .addConfig("bank/grpc.json", config)
                .assertMesh("attempts: 2");
        new ImportSources(directory)
                .addTraces(createGrpcPurchase(), otherTrace)
                .addConfig("cart/grpc.json", config)
                .assertMesh("!attempts: 2");
    }

    @Test
    void zonesFromOverridesGiveTheOtherServicesTheFirstZone() {
        assertThat(createSources()
                        .importText("{services: {shop: {zones: [b, a]}}, scopes: {zone-loss: {max_faults: 2}}}"))
                .contains("zones: [a]  # assumed")
                .containsSubsequence("zone-loss:", "zone-outage:*", "max_faults: 2  # override");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {name: [{}], timeout: 1s}                                                      | timeout_ms: 1000
            {name: [{service: bank.Payments}], timeout: 2s}, {name: [{}], timeout: 1s}     | timeout_ms: 2000
            {name: [{service: bank}], timeout: 1s}                                         | timeout_ms: 600000; applies to no traced gRPC call
            {Name: [{}], RetryPolicy: {MaxAttempts: 4, InitialBackoff: .01s, RetryableStatusCodes: [UNAVAILABLE]}} | attempts: 4; backoff_ms: 10
            {name: [{}], waitForReady: true}                                               | 'waitForReady' is not imported
            """)
    void theMostSpecificGrpcMethodConfigApplies(String methods, String expectedParts) {
        new ImportSources(directory)
                .addTraces(createGrpcPurchase())
                .addConfig("grpc.json", "{methodConfig: [" + methods + "]}")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"shop/grpc.json, attempts: 4  # configured", "first.json, attempts: 2  # assumed from"})
    void ofTwoGrpcConfigsTheCallerHasItsOwnOrTheLessTolerant(String fileName, String expectedParts) {
        String config = "{methodConfig: [{name: [{}], retryPolicy: {maxAttempts: %d, retryableStatusCodes: [14]}}]}";

        new ImportSources(directory)
                .addTraces(createGrpcPurchase())
                .addConfig(fileName, config.formatted(4))
                .addConfig("second.json", config.formatted(2))
                .assertMesh(expectedParts);
        createSources().addConfig(fileName, config.formatted(4)).assertMesh("!retry_on");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            application.yml               | ---\\nBANK.maxAttempts: 2                                        | attempts: 2  # configured
            application.yml               | ---\\nBANK.waitDuration: 10                                      | attempts: 4  # configured; backoff_ms: 10
            application.yml               | ---\\nspring.profiles: dev\\nBANK.maxAttempts: 9                 | attempts: 4  # configured; Spring profile
            application.yml               | spring.profiles.active: dev\\n---\\nspring.profiles: dev\\nBANK.maxAttempts: 2 | attempts: 2  # assumed from
            application.yml               | spring.profiles.active: a,b\\n---\\nspring.profiles: b\\nBANK.maxAttempts: 2\\n---\\nspring.profiles: '!c'\\nBANK.maxAttempts: 9 | attempts: 2  # assumed from
            application.yml               | spring.profiles.active: a\\n---\\nspring.profiles: '!a'\\nBANK.maxAttempts: 2 | attempts: 4  # configured
            application.properties        | BANK.max-attempts=2                                              | attempts: 2  # configured
            application.properties        | BANK.max-attempts=2\\n#---\\nspring.config.activate.on-profile=dev\\nBANK.max-attempts=9 | attempts: 2  # configured
            config/application.yml        | BANK.maxAttempts: 5                                              | attempts: 5  # configured
            shop/test/application.yml     | BANK.maxAttempts: 2                                              | attempts: 2  # assumed from
            application-dev.yml           | BANK.maxAttempts: 2                                              | attempts: 4  # configured
            """)
    void springDocumentsOverrideOneAnotherInSpringsOrder(String fileName, String text, String expectedParts) {
        String base = SPRING + "resilience4j.retry.instances.bank.maxAttempts: 4\n";
        String addition = text.replace("\\n", "\n").replace("BANK", "resilience4j.retry.instances.bank");

        createSources()
                .addConfig("application.yml", base)
                .addConfig(fileName, (fileName.equals("application.yml") ? base : "") + addition)
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            retry.instances.bank.maxRetryAttempts: 2                                                   | attempts: 2
            circuitbreaker.instances.bank.ringBufferSizeInClosedState: 2                               | threshold: 1}
            circuitbreaker.instances.bank.slowCallRateThreshold: 50                                    | bank.slowCallRateThreshold' is not imported
            timelimiter.configs.default.timeoutDuration: 1s                                            | timeout_ms: 1000  # assumed from
            retry: {retryAspectOrder: 2, instances.bank: {}}, timelimiter: {timeLimiterAspectOrder: 1, instances.bank: {}} | deadline_ms: 1000
            retry.instances.bank: {waitDuration: 2S, maxAttempts: "${count}"}                          | attempts: 2; backoff_ms: 2000
            retry.instances.bank.maxAttempts: "${ATTEMPTS}"                                            | attempts: 1; no property defines this variable
            retry.instances.bank.ignoreExceptions: [WEB.HttpStatusCodeException]                       | retry_on: [timeout, unavailable]
            retry.instances.bank.ignoreExceptions: [feign.FeignException$FeignServerException]         | retry_on: [timeout, unavailable]
            retry.instances.bank.ignoreExceptions: [java.lang.RuntimeException]                        | retry_on: []
            retry.instances.bank.ignoreExceptions: [java.io.IOException]                               | retry_on: [error]
            retry.instances.bank.ignoreExceptions: [WEB.HttpClientErrorException$NotFound]             | retry_on: [error, timeout, unavailable]  # configured
            retry.instances.bank.ignoreExceptions: [com.example.BankException]                         | retry_on: []  # assumed from; com.example.BankException
            retry.instances.bank: {retryExceptions: [WEB.HttpServerErrorException], ignoreExceptions: [com.example.BusinessException]} | retry_on: [error]
            retry.instances.bank.retryExceptions: [WEB.HttpServerErrorException, java.io.IOException]  | retry_on: [error]
            retry.instances.bank.retryExceptions: [WEB.RestClientException], timelimiter.instances.bank: {} | retry_on: [error, unavailable]
            """)
    void resilience4jPropertiesAreReadOrListed(String properties, String expectedParts) {
        createSources()
                .addConfig(
                        "application.yml",
                        SPRING + "count: 2\nversion: @project.version@\nresilience4j: {"
                                + properties.replace("WEB", "org.springframework.web.client") + "}")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            app: bank, app: bank | replicas: 2 |                           | replicas: 2  # configured
            app: bank            | replicas:   |                           | replicas: 1  # configured
            app: bank            | replicas: 2 | containers: [{env: ~}]    | replicas: 2  # configured
            """)
    void aManifestThatKubernetesAcceptsIsRead(String labels, String replicas, String podSpec, String expectedParts) {
        createSources()
                .addConfig(
                        "bank.yaml",
                        formatDeployment("name: bank", labels, replicas + " ", Objects.toString(podSpec, "")))
                .assertMesh(expectedParts);
    }

    private static String formatDeployment(String metadata, String labels, String replicas, String podSpec) {
        return "{kind: Deployment, metadata: {%s}, spec: {selector: {}, template: {metadata: {labels: {%s}}, spec: {%s}}, %s}}"
                .formatted(metadata, labels, podSpec, replicas);
    }

    private ImportSources createSources() {
        return new ImportSources(directory).addTraces(createPurchase());
    }
}
