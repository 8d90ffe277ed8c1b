package org.ldfi.importer;

import static org.ldfi.importer.TestSpan.createClient;
import static org.ldfi.importer.TestSpan.createHandler;
import static org.ldfi.importer.TestSpan.createRequest;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call gets only the routes and the replicas that its request can reach. */
class TrafficSelectionTest {
    private static final String BANK = """
            {kind: StatefulSet, metadata: {name: bank}, spec: {replicas: 3, template: {metadata: {labels: {app: bank}}, spec: {%s}}}}""";
    private static final String SERVICE = "{kind: Service, metadata: {name: %s}, spec: {selector: {%s}}}";
    private static final String ROUTE =
            "{kind: VirtualService, spec: {hosts: [%s], http: [{retries: {attempts: 4, retryOn: 5xx}}]}}";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank                        | bank                        | attempts: 5  # configured
            bank.prod                   | bank.prod.svc.cluster.local | attempts: 5  # configured
            bank.prod.svc.cluster.local | bank                        | attempts: 5  # configured
            bank-internal               | bank-internal               | attempts: 5  # configured
            example.com                 | example.com                 | attempts: 5  # configured
            bank                        | bank-internal               | !attempts: 5; !assumed from
            bank-internal.prod          | bank                        | !attempts: 5; !assumed from
            api.example.com             | bank                        | !attempts: 5; assumed from
            """)
    void aRouteAppliesOnlyToItsHost(String calledHost, String routeHost, String expectedParts) {
        createSources(calledHost)
                .addConfig(
                        "k8s.yaml",
                        BANK.formatted(""),
                        SERVICE.formatted("bank", "app: bank"),
                        SERVICE.formatted("bank-internal", "app: bank"),
                        ROUTE.formatted(routeHost))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            includeOutboundIPRanges: '*' | attempts: 5  # configured
            excludeOutboundPorts: ''     | attempts: 5  # configured
            includeOutboundIPRanges: ''  | !attempts: 5; passes an Istio sidecar
            excludeOutboundIPRanges: '*' | !attempts: 5; passes an Istio sidecar
            """)
    void aCallThatMayBypassTheSidecarGetsNoRetries(String annotation, String expectedParts) {
        createSources("bank")
                .addConfig("k8s.yaml", """
                        {kind: Deployment, metadata: {name: shop}, spec: {template: {metadata: {
                          labels: {sidecar.istio.io/inject: 'true'}, annotations: {traffic.sidecar.istio.io/%s}}}}}""".formatted(annotation), ROUTE.formatted("bank"))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank    | bank    | app: bank                                  | replicas: 3  # configured
            bank    | primary | app: bank, role: primary                   | replicas: 3  # configured
            gateway | gateway | component: gateway                         | replicas: 3  # configured
            bank    | bank    | statefulset.kubernetes.io/pod-name: bank-0 | replicas: 1  # assumed from; !replicas: 3
            primary | primary | app: bank, role: primary                   | replicas: 1  # assumed from; !replicas: 3
            """)
    void aServiceThatSelectsSomePodsGivesOneReplica(
            String calledHost, String name, String selector, String expectedParts) {
        createSources(calledHost)
                .addConfig("k8s.yaml", BANK.formatted(""), SERVICE.formatted(name, selector))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            c | replicas: 3; zones: [a, b, c]; !pending
            b | replicas: 2; zones: [a, b]; pending
            """)
    void aPodThatAntiAffinityLeavesPendingIsNoReplica(String thirdZone, String expectedParts) {
        String node = "{kind: Node, metadata: {labels: {topology.kubernetes.io/zone: %s}}}";

        createSources("bank")
                .addConfig(
                        "k8s.yaml",
                        node.formatted("a"),
                        node.formatted("b"),
                        node.formatted(thirdZone),
                        BANK.formatted("""
                        affinity: {podAntiAffinity: {requiredDuringSchedulingIgnoredDuringExecution: [
                          {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: {app: bank}}}]}}"""))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"None, failover: true", "10.0.0.7, failover: false"})
    void grpcBalancesOnlyOverTheAddressesOfAHeadlessService(String clusterIp, String expectedParts) {
        new ImportSources(directory)
                .addTraces(TestSpan.createGrpcPurchase())
                .addConfig(
                        "k8s.yaml",
                        BANK.formatted(""),
                        "{kind: Service, metadata: {name: bank}, spec: {clusterIP: " + clusterIp + "}}")
                .addConfig("grpc.yaml", """
                        {loadBalancingPolicy: round_robin, methodConfig: [{name: [{}], retryPolicy: {maxAttempts: 2, retryableStatusCodes: [UNAVAILABLE]}}]}""")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"bank, attempts: 5  # configured", "bank-internal, !attempts: 5"})
    void theHostOfTheRequestSelectsTheRouteWhateverItsPeerService(String calledHost, String expectedParts) {
        TestSpan call = TestSpan.createCall("bank", "POST /pay", 2, 200)
                .withTags("peer.service=payments url.full=http://" + calledHost + "/pay");

        new ImportSources(directory)
                .addTraces(createRequest(200, call))
                .addConfig(
                        "k8s.yaml",
                        BANK.formatted(""),
                        SERVICE.formatted("bank-internal", "app: bank"),
                        ROUTE.formatted("bank"))
                .assertMesh(expectedParts);
    }

    private ImportSources createSources(String calledHost) {
        return new ImportSources(directory)
                .addTraces(createRequest(
                        200,
                        createClient(
                                2,
                                12,
                                "http.request.method=POST http.response.status_code=200 url.full=http://" + calledHost
                                        + "/pay",
                                createHandler("bank", "POST /pay", 3, 11, 200))));
    }
}
