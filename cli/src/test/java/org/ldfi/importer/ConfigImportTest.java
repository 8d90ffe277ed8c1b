package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.InputException;

class ConfigImportTest {
    private static final String ENVOY_FILE = """
            node: {cluster: shop}
            static_resources:
              clusters: [{name: bank, CLUSTER}]
              listeners:
                - filter_chains: [{filters: [{typed_config: {route_config: {virtual_hosts: [{HOST routes: [{route: {cluster: bank, ROUTE}}]}]}}}]}]
            """;
    private static final String SPRING_FILE = "spring.application.name: shop\n";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            | | | attempts: 1; timeout_ms: 15000
            | timeout: 0s | | timeout_ms: 600000
            | timeout: {seconds: 1, nanos: 500000000}, retry_policy: {num_retries: 3} | | attempts: 1; timeout_ms: 1500
            retry_policy: {retry_on: 5xx}, | | | attempts: 2; backoff_ms: 25; max_backoff_ms: 250; deadline_ms: 15000; failover: false; limit: 3}
            retry_policy: {retry_on: 5xx}, | retryPolicy: {retryOn: connect-failure, numRetries: 4} | | attempts: 5; retry_on: [unavailable]
            | retry_policy: {retry_on: 5xx, retry_host_predicate: [{name: envoy.retry_host_predicates.previous_hosts}]} | | failover: true
            | retry_policy: {retry_on: 5xx, per_try_timeout: 0.2s}, hedge_policy: {hedge_on_per_try_timeout: true} | | hedge_delay_ms: 200; timeout_ms: 15000
            | retry_policy: {retry_on: 5xx} | circuit_breakers: {thresholds: [{max_retries: 7, max_requests: 9}]} | limit: 7}; max_concurrent_calls: 9
            | retry_policy: {retry_on: 5xx} | circuit_breakers: {thresholds: [{max_retries: 7, retry_budget: {}}]} | limit: 3}
            | | outlier_detection: {} | 'outlier_detection' is not imported
            """)
    void envoyRoutesApplyWithTheirDefaults(String host, String route, String cluster, String expectedParts)
            throws IOException {
        String config = ENVOY_FILE
                .replace("HOST", Objects.toString(host, ""))
                .replace("ROUTE", Objects.toString(route, ""))
                .replace("CLUSTER", Objects.toString(cluster, ""));

        assertThat(importConfig("envoy.yaml", config)).contains(expectedParts.split("; "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            timeout: 2s, retryPolicy: {maxAttempts: 9, initialBackoff: 0.1s, maxBackoff: 1s, backoffMultiplier: 1.3, retryableStatusCodes: [14, deadline_exceeded]} \
                | | attempts: 5; retry_on: [unavailable]; deadline_ms: 2000; backoff_ms: 100; backoff_multiplier: 1.3; max_backoff_ms: 1000; failover: false
            hedgingPolicy: {maxAttempts: 3, hedgingDelay: 1s} | retryThrottling: {maxTokens: 10} | hedge_delay_ms: 1000; cannot have its 'retry_budget'
            hedgingPolicy: {maxAttempts: 2} | loadBalancingConfig: [{round_robin: {}}] | hedge_delay_ms: 0; failover: true
            retryPolicy: null, timeout: 3s | retryThrottling: null | attempts: 1; timeout_ms: 3000
            retryPolicy: {maxAttempts: 2} | retryThrottling: {maxTokens: 10} | limit: 4}
            """)
    void theGrpcConfigOfAMethodReplacesThatOfItsService(String method, String topLevel, String expectedParts)
            throws IOException {
        String config =
                "{methodConfig: [{name: [{service: x.Bank, method: Pay}], %s}, {name: [{service: x.Bank}], timeout: 7s}], %s}"
                        .formatted(method, Objects.toString(topLevel, ""));

        assertThat(importConfig("grpc.json", config))
                .contains(expectedParts.split("; "))
                .doesNotContain("7000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            resilience4j.retry.instances.bank: {} | attempts: 3; backoff_ms: 500; retry_on: [error, timeout, unavailable]
            resilience4j.timelimiter.instances.Bank: {} | timeout_ms: 1000
            resilience4j.bulkhead.instances.bank: {} | max_concurrent_calls: 25
            resilience4j.circuitbreaker.instances.bank: {} | threshold: 50}
            resilience4j.circuitbreaker.instances.bank: {sliding-window-size: 10, failure-rate-threshold: 25} | threshold: 3}
            resilience4j.retry: {configs: {default: {maxAttempts: 4}, slow: {waitDuration: PT2S}}, instances.bank.baseConfig: slow} | attempts: 4; backoff_ms: 2000
            resilience4j.retry.instances.bank: {waitDuration: 10, enableExponentialBackoff: true} | backoff_ms: 10; backoff_multiplier: 1.5
            resilience4j.retry.instances.bank: {retryExceptions: [java.net.ConnectException], maxAttempts: "${N:6}"} | retry_on: [unavailable]; attempts: 6
            resilience4j.retry.instances.backendA: {} | attempts: 1; application.yml:2: no traced service has the name
            resilience4j.ratelimiter.instances.bank: {} | application.yml:2: this module of Resilience4j is not imported
            """)
    void resilience4jInstancesApplyWithTheirDefaults(String properties, String expectedParts) throws IOException {
        assertThat(importConfig("application.yml", SPRING_FILE + properties)).contains(expectedParts.split("; "));
    }

    @Test
    void aFileAppliesOnlyToTheServiceThatItsDirectoryNames() throws IOException {
        String properties = "# Retries\r\nresilience4j.retry.instances.bank.max-attempts = 4\r\n";

        assertThat(importConfig("bank/application.properties", properties)).doesNotContain("attempts: 4");
        assertThat(importConfig("application.properties", properties)).contains("nor its path names a traced service");
        assertThat(importConfig("shop/src/application.properties", properties))
                .contains("attempts: 4  # configured in application.properties:2");
    }

    @Test
    void aConfiguredRetryThatTheTracesContradictIsNotImported() throws IOException {
        Path config = Files.writeString(directory.resolve("shop.yml"), "resilience4j.retry.instances.bank: {}");

        assertThat(MeshImporter.importMesh(List.of(writeTraces(", \"error\": \"refused\"")), List.of(config), null)
                        .text())
                .contains("attempts: 1  # observed", "3 attempts, but the traces show 1");
    }

    @Test
    void istioRoutesSelectTheirCallerAndDestinationRulesGiveLimits() throws IOException {
        String config = """
                kind: VirtualService
                spec:
                  hosts: [bank]
                  http:
                    - {match: [{sourceLabels: {app: bank}}], retries: {attempts: 1}}
                    - {match: [{sourceLabels: {app: shop}}], retries: {attempts: 3}}
                    - {retries: {attempts: 0}}
                ---
                {kind: DestinationRule, spec: {host: bank, trafficPolicy: {connectionPool: {http: {maxRetries: 2, http2MaxRequests: 8}}}}}
                """;

        assertThat(importConfig("istio.yaml", config))
                .contains("attempts: 4  # configured in istio.yaml:6", "limit: 2}", "max_concurrent_calls: 8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | | outlierDetection: {} | threshold: 5}
            3 | | outlierDetection: {consecutiveGatewayErrors: 2, maxEjectionPercent: 100} | threshold: 6}
            3 | | outlierDetection: {consecutive5xxErrors: 2, maxEjectionPercent: 50} |
            1 | | outlierDetection: {maxEjectionPercent: 100, minHealthPercent: 50} |
            1 | | outlierDetection: {consecutive5xxErrors: 0} |
            1 | | connectionPool: {tcp: {maxConnections: 2}, http: {http1MaxPendingRequests: 3, http2MaxRequests: 9}} | max_concurrent_calls: 5
            1 | | connectionPool: {tcp: {maxConnections: 2}} |
            1 | workloadSelector: {matchLabels: {app: shop}} | connectionPool: {http: {http2MaxRequests: 9}} | max_concurrent_calls: 9
            1 | workloadSelector: {matchLabels: {app: bank}} | connectionPool: {http: {http2MaxRequests: 9}} |
            """)
    void aDestinationRuleGivesALimitOnlyIfItCanRefuseTheCall(
            int replicaCount, String selector, String policy, String expectedLimit) throws IOException {
        String text = importConfig("istio.yaml", """
                {kind: Deployment, metadata: {name: bank}, spec: {replicas: %d}}
                ---
                {kind: DestinationRule, spec: {host: bank, trafficPolicy: {%s}, %s}}
                """.formatted(replicaCount, policy, Objects.toString(selector, "")));

        if (expectedLimit == null) {
            assertThat(text).doesNotContain("threshold:", "max_concurrent_calls:");
        } else {
            assertThat(text).contains(expectedLimit);
        }
    }

    @Test
    void noConfigurationIsIgnoredSilently() throws IOException {
        assertThat(importConfig("filter.yaml", "{kind: EnvoyFilter}\n---\n{kind: Service}"))
                .contains("the kind 'EnvoyFilter' are not imported")
                .doesNotContain("'Service'");
        assertThat(importConfig("shop.PROPERTIES", "resilience4j.retry.instances.bank.maxAttempts=4"))
                .contains("attempts: 4");
        assertThatThrownBy(() -> importConfig("chart.yaml", "metadata:\n  name: {{ .Release.Name }}\n"))
                .hasMessageContainingAll("chart.yaml:2: ", "helm template");
        assertThatThrownBy(() -> importConfig("empty.yaml", ""))
                .hasMessageContaining("empty.yaml: it holds no configuration");
    }

    @Test
    void theCheckReportsAChangeToTheLargerOfTwoMergedRoutes() throws IOException {
        String route = "{match: [{sourceLabels: {app: shop}, port: %d}], retries: {attempts: %d}}";
        String config = "{kind: VirtualService, spec: {hosts: [bank], http: [" + route.formatted(1, 1) + ", "
                + route.formatted(2, 5) + "]}}";
        Path meshFile = Files.writeString(directory.resolve("mesh.yaml"), importConfig("istio.yaml", config));
        Path configFile =
                Files.writeString(directory.resolve("istio.yaml"), config.replace("attempts: 5", "attempts: 6"));

        assertThat(MeshChecker.checkMesh(meshFile, List.of(writeTraces("")), List.of(configFile))
                        .differences())
                .singleElement()
                .asString()
                .contains("its route to bank", "7 attempts", "6 attempts");
    }

    @Test
    void theCheckReportsAChangedRouteOfAnUntracedFallback() throws IOException {
        String config =
                "{kind: VirtualService, spec: {hosts: [standby], http: [{match: [{sourceLabels: {app: shop}}], retries: {attempts: 1}}]}}";
        Path meshFile = Files.writeString(directory.resolve("mesh.yaml"), importConfig("istio.yaml", config));
        List<Path> traces = List.of(writeTraces(""));
        List<Path> configFiles = List.of(directory.resolve("istio.yaml"));
        assertThat(MeshChecker.checkMesh(meshFile, traces, configFiles).differences())
                .isEmpty();

        Files.writeString(configFiles.get(0), config.replace("attempts: 1", "attempts: 2"));

        assertThat(MeshChecker.checkMesh(meshFile, traces, configFiles).differences())
                .singleElement()
                .asString()
                .contains("shop: no step has exactly its route to standby, which has 3 attempts", "had 2 attempts");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {match: [{uri: {prefix: /x.Bank/List}}], retries: {}}, {match: [{uri: {prefix: /x.Bank/}}], retries: {attempts: 4}}, {} | attempts: 5
            {match: [{port: 1}], retries: {attempts: 4, retryIgnorePreviousHosts: false}}, {retries: {attempts: 1, retryOn: 5xx}} \
                | attempts: 2; failover: false; retry_on: [unavailable]
            """)
    void aCallGetsTheRouteOfItsUriOrWhatAllRoutesHave(String routes, String expectedParts) throws IOException {
        assertThat(importConfig("istio.yaml", "{kind: VirtualService, spec: {hosts: [bank], http: [" + routes + "]}}"))
                .contains(expectedParts.split("; "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            nodeSelector: {ZONE: b} | b b b b
            topologySpreadConstraints: [{topologyKey: ZONE, maxSkew: 1}] | a b c a
            topologySpreadConstraints: [{topologyKey: ZONE, maxSkew: 2}] | a a b b
            topologySpreadConstraints: [{topologyKey: ZONE, whenUnsatisfiable: ScheduleAnyway}] |
            affinity: {podAntiAffinity: {REQUIRED: [{topologyKey: ZONE}]}} | a b c
            affinity: {nodeAffinity: {REQUIRED: {nodeSelectorTerms: [{matchExpressions: [{key: ZONE, operator: In, values: [c, b]}]}]}}} | b b b b
            """)
    void aWorkloadGetsTheMostUnevenPlacementThatItsConstraintsAllow(String constraints, String expectedZones)
            throws IOException {
        String config = Stream.of("a", "b", "c")
                        .map(zone -> "{kind: Node, metadata: {labels: {ZONE: " + zone + "}}}\n---\n")
                        .collect(Collectors.joining())
                + "{kind: Deployment, metadata: {name: bank}, spec: {replicas: 4, template: {spec: {" + constraints
                + "}}}}";

        String text = importConfig(
                "cluster.yaml",
                config.replace("ZONE", "topology.kubernetes.io/zone")
                        .replace("REQUIRED", "requiredDuringSchedulingIgnoredDuringExecution"));

        if (expectedZones == null) {
            assertThat(text).doesNotContain("zone");
        } else {
            Mesh mesh = MeshFile.parseDocument(text, "mesh").flows().get(0);
            assertThat(String.join(" ", mesh.services().get(0).zones())).isEqualTo(expectedZones);
            assertThat(text).contains("zone-loss:", "zones: [" + expectedZones.charAt(0) + "]  # assumed");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            resilience4j.retry.instances.bank.waitDuration: soon | 'resilience4j.retry.instances.bank.waitDuration' must be a duration
            resilience4j.retry.instances.bank.baseConfig: absent | 'baseConfig' names no entry
            methodConfig: [{retryPolicy: {}, hedgingPolicy: {}}] | a 'methodConfig' cannot have both
            methodConfig: [{retryPolicy: {maxAttempts: many}}]   | 'maxAttempts' must be a decimal integer
            static_resources: {listeners: 3}                     | 'listeners' must be a list
            """)
    void aMalformedValueIsNamedWithItsLine(String line, String expectedMessage) {
        assertThatThrownBy(() -> importConfig("config.yaml", SPRING_FILE + line))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("config.yaml:2: " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            waitDuration: 10 | waitDuration: 20 | 'backoff_ms' is 10 in the mesh, and 20 as configured
            Calls: 5         | Calls: 6         | 'bulkhead' is 5 in the mesh, and 6 as configured
            maxAttempts: 2   | maxAttempts: 1   | 'attempts' is 2 in the mesh, and no longer configured in shop.yml:1
            """)
    void theCheckNamesAChangedOrRemovedSetting(String text, String changedText, String expectedDifference)
            throws IOException {
        String config =
                "resilience4j: {retry.instances.bank: {maxAttempts: 2, waitDuration: 10}, bulkhead.instances.bank.maxConcurrentCalls: 5}";
        Path meshFile = Files.writeString(directory.resolve("mesh.yaml"), importConfig("shop.yml", config));
        List<Path> traces = List.of(writeTraces(""));
        List<Path> configFiles = List.of(directory.resolve("shop.yml"));
        assertThat(MeshChecker.checkMesh(meshFile, traces, configFiles).differences())
                .isEmpty();

        Files.writeString(configFiles.get(0), config.replace(text, changedText));

        assertThat(MeshChecker.checkMesh(meshFile, traces, configFiles).differences())
                .anyMatch(difference -> difference.contains(expectedDifference));
    }

    @Test
    void anyValueInAnyPositionGivesAMeshOrAnErrorWithItsLine() throws IOException {
        String config = ENVOY_FILE
                        .replace("HOST", "")
                        .replace(
                                "ROUTE",
                                "retry_policy: {retry_on: 5xx, num_retries: 2, retry_back_off: {base_interval: 1s}}")
                        .replace("CLUSTER", "circuit_breakers: {thresholds: [{max_retries: 7, max_requests: 9}]}")
                + """
                ---
                spring.application.name: shop
                resilience4j:
                  retry.instances.bank: {maxAttempts: 2, waitDuration: 5, enableExponentialBackoff: true, exponentialBackoffMultiplier: 2}
                  circuitbreaker: {configs.a.baseConfig: a, instances.bank: {baseConfig: a, failureRateThreshold: 9, slidingWindowSize: 5}}
                ---
                methodConfig: [{name: [{service: x.Bank}], timeout: 1s, retryPolicy: {maxAttempts: 3, initialBackoff: 1s, backoffMultiplier: 2}}]
                retryThrottling: {maxTokens: 4}
                """;
        List<MatchResult> scalars =
                Pattern.compile("(?<=: )[\\w.]+").matcher(config).results().toList();
        List<String> replacements =
                List.of("0", "-1", "0.5", "99999999999", "9999999h", "null", "''", "[]", "{}", "[[1]]", "P1");
        Random random = new Random(1);
        int errorCount = 0;
        for (int index = 0; index < 200; index++) {
            MatchResult scalar = scalars.get(random.nextInt(scalars.size()));
            try {
                importConfig(
                        "config.yaml",
                        config.substring(0, scalar.start())
                                + replacements.get(random.nextInt(replacements.size()))
                                + config.substring(scalar.end()));
            } catch (InputException e) {
                assertThat(e).hasMessageMatching(".*config.yaml:\\d+: .*");
                errorCount++;
            }
        }
        assertThat(errorCount).isBetween(20, 180);
    }

    private String importConfig(String fileName, String text) throws IOException {
        Path file = directory.resolve(fileName);
        Files.createDirectories(file.getParent());
        return MeshImporter.importMesh(List.of(writeTraces("")), List.of(Files.writeString(file, text)), null)
                .text();
    }

    /** Writes one trace, in which shop calls the gRPC method {@code x.Bank/Pay} of bank. */
    private Path writeTraces(String callTags) throws IOException {
        return Files.writeString(directory.resolve("traces.json"), """
                {"traceId": "a", "id": "1", "kind": "SERVER", "name": "buy", "localEndpoint": {"serviceName": "shop"}, "timestamp": 1000, "duration": 9000}
                {"traceId": "a", "id": "2", "parentId": "1", "kind": "CLIENT", "localEndpoint": {"serviceName": "shop"},
                 "remoteEndpoint": {"serviceName": "bank"}, "timestamp": 2000, "duration": 500, "tags": {"rpc.method": "x.Bank/Pay" %s}}
                """.formatted(callTags));
    }
}
