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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            url.full=http://10.1.0.5:8080/pay                | null      | 1 | !attempts: 5; may be that of a pod
            url.full=http://[fd00::5]/pay                    | null      | 1 | !attempts: 5; may be that of a pod
            url.full=http://10.1.0.5/pay peer.service=bank   | null      | 1 | !attempts: 5; may be that of a pod
            url.full=http://10.1.0.5/pay client.name=bank    | null      | 1 | !attempts: 5; may be that of a pod
            server.address=10.1.0.5                          | null      | 1 | !attempts: 5; may be that of a pod
            server.address=10.96.0.8                         | 10.96.0.7 | 2 | !attempts: 5; may be that of a pod
            server.address=10.96.0.8                         | null      | 2 | attempts: 5  # configured; !of a pod
            url.full=http://10.96.0.7/pay                    | 10.96.0.7 | 1 | attempts: 5  # configured; !of a pod
            url.full=http://bank/pay server.address=10.1.0.5 | null      | 1 | attempts: 5  # configured; !of a pod
            url.full=http://127.0.0.1:9000/pay               | null      | 1 | attempts: 5  # configured; !of a pod
            url.full=http://[::1]:9000/pay                   | null      | 1 | attempts: 5  # configured; !of a pod
            """)
    void aCallToTheAddressOfAPodGetsNoRoute(
            String clientTags, String clusterIp, int secondInstance, String expectedParts) {
        createAddressedSources(
                        clusterIp,
                        createAddressedRequest(clientTags, 1),
                        createAddressedRequest(clientTags, secondInstance))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"10.1.0.5", "10.96.0.7", "bank"})
    void oneCallToAPodAmongOthersRemovesTheRoute(String otherHost) {
        createAddressedSources(
                        "10.96.0.7",
                        createAddressedRequest("url.full=http://" + otherHost + "/pay", 1),
                        createAddressedRequest("url.full=http://10.1.0.6/pay", 2))
                .assertMesh("!attempts: 5; may be that of a pod");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            replicas: 4, strategy: {canary: {stableService: bank}}                           | replicas: 4  # configured
            replicas: 2, strategy: {blueGreen: {activeService: bank}}                        | replicas: 2  # configured
            strategy: {blueGreen: {activeService: bank}}                                     | replicas: 1  # configured
            replicas: 4, strategy: {canary: {canaryService: bank}}                           | replicas: 1  # assumed from
            replicas: 4, strategy: {canary: {stableService: bank, dynamicStableScale: true}} | replicas: 1  # assumed from
            """)
    void theStableServiceOfARolloutHasItsReplicas(String rolloutKeys, String expectedParts) {
        createSources("bank")
                .addConfig(
                        "k8s.yaml",
                        BANK.formatted("").replace("StatefulSet", "Deployment"),
                        SERVICE.formatted("bank", "app: bank, rollouts-pod-template-hash: 5b8f"),
                        "{kind: Rollout, metadata: {name: bank}, spec: {workloadRef: {kind: Deployment, name: bank}, "
                                + rolloutKeys + "}}")
                .assertMesh(expectedParts);
    }

    private static TestSpan createAddressedRequest(String clientTags, int instance) {
        return createRequest(
                200,
                createClient(
                        2,
                        12,
                        "http.request.method=POST http.response.status_code=200 " + clientTags,
                        createHandler("bank", "POST /pay", 3, 11, 200).withTags("instance=" + instance)));
    }

    private ImportSources createAddressedSources(String clusterIp, TestSpan normalTrace, TestSpan otherTrace) {
        return new ImportSources(directory)
                .addTraces(normalTrace, otherTrace)
                .addConfig(
                        "k8s.yaml",
                        BANK.formatted(""),
                        "{kind: Service, metadata: {name: bank}, spec: {clusterIP: " + clusterIp
                                + ", selector: {app: bank}}}",
                        ROUTE.formatted("bank"));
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
