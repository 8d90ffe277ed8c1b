package org.ldfi.importer;

import static org.ldfi.importer.TestSpan.createCall;
import static org.ldfi.importer.TestSpan.createClient;
import static org.ldfi.importer.TestSpan.createHandler;
import static org.ldfi.importer.TestSpan.createRequest;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The host of a request selects its Service and its routes, regardless of its case and of {@code peer.service}. */
class RequestedHostTest {
    private static final String BANK =
            "{kind: StatefulSet, metadata: {name: bank}, spec: {replicas: 3, template: {metadata: {labels: {app: bank}}}}}";
    private static final String SERVICE = "{kind: Service, metadata: {name: %s}, spec: {selector: {app: bank}, %s}}";
    private static final String ROUTE =
            "{kind: VirtualService, spec: {hosts: ['%s'], http: [{retries: {attempts: 4, retryOn: 5xx}}]}}";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            peer.service=bank server.address=bank-lb                           | failover: false
            peer.service=bank peer.hostname=bank-lb                            | failover: false
            peer.service=bank server.address=192.0.2.9 net.peer.name=bank-lb   | failover: false
            server.address=BANK-LB                                             | failover: false
            peer.service=bank-lb server.address=bank                           | failover: true
            peer.service=bank server.address=bank-primary                      | replicas: 1  # assumed from
            """)
    void theHostSelectsTheServiceOfAGrpcCall(String tags, String expectedParts) {
        TestSpan call = createClient(
                2,
                12,
                "rpc.system=grpc rpc.service=bank.Payments rpc.method=Pay " + tags,
                createHandler("bank", "POST /pay", 3, 11, 200));

        new ImportSources(directory)
                .addTraces(createRequest(200, call))
                .addConfig(
                        "k8s.yaml",
                        BANK,
                        SERVICE.formatted("bank", "clusterIP: None"),
                        SERVICE.formatted("bank-lb", "clusterIP: 192.0.2.9"),
                        "{kind: Service, metadata: {name: bank-primary}, spec: {selector: {app: bank, role: primary}}}")
                .addConfig("grpc.yaml", """
                        {loadBalancingPolicy: round_robin, methodConfig: [{name: [{}], retryPolicy: {maxAttempts: 2, retryableStatusCodes: [UNAVAILABLE]}}]}""")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank-tcp        | bank            | bank-tcp        | !attempts: 5
            bank-headless   | bank            | bank-headless   | attempts: 5; failover: false
            bank            | bank-headless   | bank            | attempts: 5; failover: true
            api.example.com | bank            | api.example.com | attempts: 5
            api.example.com | bank            | *.example.com   | attempts: 5
            bank            | api.example.com | *.example.com   | !attempts: 5
            BANK            | BANK            | bank            | attempts: 5
            bank            | bank            | Bank            | attempts: 5
            API.Example.com | API.Example.com | *.example.COM   | attempts: 5
            """)
    void theHostSelectsTheRouteAndThePortOfIstio(String host, String peer, String routeHost, String expectedParts) {
        createSources(host, peer)
                .addConfig(
                        "k8s.yaml",
                        BANK,
                        SERVICE.formatted("bank", "ports: [{name: http, port: 80}]"),
                        SERVICE.formatted("bank-tcp", "ports: [{name: tcp, port: 80}]"),
                        SERVICE.formatted("bank-headless", "clusterIP: None"),
                        ROUTE.formatted(routeHost))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"http, attempts: 5; limit: 2}", "tcp, !attempts: 5"})
    void anUntracedCalleeWithALogicalNameHasTheRulesOfItsHost(String portName, String expectedParts) {
        TestSpan call = createClient(
                2,
                12,
                "http.request.method=POST http.response.status_code=200 url.full=http://bank/pay peer.service=payments");

        new ImportSources(directory)
                .addTraces(createRequest(200, call))
                .addConfig(
                        "k8s.yaml",
                        SERVICE.formatted("bank", "ports: [{name: " + portName + ", port: 80}]"),
                        ROUTE.formatted("bank"),
                        "{kind: DestinationRule, spec: {host: bank, trafficPolicy: {connectionPool: {http: {maxRetries: 2}}}}}")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({
        "bank-direct, bank, !attempts: 5",
        "bank, bank-direct, attempts: 5",
        "BANK, BANK, attempts: 5",
        "bank-retried, bank, attempts: 5"
    })
    void theHostSelectsTheVirtualHostOfEnvoy(String host, String peer, String expectedParts) {
        createSources(host, peer).addConfig("envoy.yaml", """
                {node: {cluster: shop}, static_resources: {listeners: [{filter_chains: [{filters: [{typed_config: {route_config: {virtual_hosts: [
                  {domains: [bank, Bank-Retried], routes: [{route: {cluster: bank, retry_policy: {retry_on: 5xx, num_retries: 4}}}]},
                  {domains: [bank-direct], routes: [{route: {cluster: bank}}]}]}}}]}]}]}}""").assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank.prod.svc.cluster.local   | bank.prod.svc.cluster.local   | attempts: 5  # configured; failover: true
            bank.prod                     | bank                          | attempts: 5  # configured; failover: true
            bank                          | bank.prod.svc.cluster.local   | attempts: 5  # configured; failover: true
            bank.legacy.svc.cluster.local | bank.prod.svc.cluster.local   | !attempts: 5; !failover: true
            bank.legacy                   | bank                          | !attempts: 5; !failover: true
            bank                          | bank.legacy.svc.cluster.local | !attempts: 5; !assumed from
            bank.staging                  | bank.prod.svc.cluster.local   | !attempts: 5; assumed from
            """)
    void theNamespaceOfTheHostSelectsTheRoute(String host, String routeHost, String expectedParts) {
        createSources(host, "bank")
                .addConfig(
                        "k8s.yaml",
                        """
                        {kind: Deployment, metadata: {name: shop, namespace: prod},
                         spec: {template: {metadata: {labels: {sidecar.istio.io/inject: 'true'}}}}}""",
                        BANK.replace("{name: bank}", "{name: bank, namespace: prod}"),
                        SERVICE.formatted("bank, namespace: prod", "type: ClusterIP"),
                        SERVICE.formatted("bank, namespace: legacy", "type: ClusterIP"),
                        ROUTE.formatted(routeHost).replace("spec:", "metadata: {namespace: prod}, spec:"))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank        | bank        | failover: true; !assumed from
            bank-sticky | bank-sticky | failover: false; !assumed from
            bank        | bank-sticky | failover: false
            bank-sticky | bank        | failover: true
            """)
    void theHostOfTheDestinationSelectsTheDestinationRule(String host, String destination, String expectedParts) {
        String rule = """
                {kind: DestinationRule, metadata: {creationTimestamp: '%s-01-01T00:00:00Z'},
                 spec: {host: %s, trafficPolicy: {loadBalancer: %s}}}""";

        createSources(host, "bank")
                .addConfig(
                        "k8s.yaml",
                        BANK,
                        SERVICE.formatted("bank", "type: ClusterIP"),
                        SERVICE.formatted("bank-sticky", "type: ClusterIP"),
                        "{kind: VirtualService, spec: {hosts: [%s], http: [{route: [{destination: {host: %s}}]}]}}"
                                .formatted(host, destination),
                        rule.formatted(2024, "bank", "{simple: LEAST_REQUEST}"),
                        rule.formatted(2025, "bank-sticky", "{consistentHash: {httpHeaderName: x-user}}"))
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bank.prod  | selector: {app: other}                                     | attempts: 5  # configured; failover: false; !assumed from
            bank       | type: ExternalName, externalName: bank.prod.svc.cluster.local | attempts: 5  # configured; failover: false
            bank.front | type: ExternalName, externalName: bank.prod.svc.cluster.local | attempts: 5  # configured; failover: false
            bank       | type: ExternalName, externalName: bank.legacy.svc.cluster.local | !attempts: 5
            bank       | type: ExternalName, externalName: bank.partner.example     | !attempts: 5
            bank       | selector: {app: other}                                     | !attempts: 5; !failover: true
            """)
    void aNamesakeBesideTheCallerHidesNoRule(String host, String namesakeSpec, String expectedParts) {
        createSources(host, "bank")
                .addConfig(
                        "k8s.yaml",
                        "{kind: Deployment, metadata: {name: shop, namespace: front}}",
                        BANK.replace("{name: bank}", "{name: bank, namespace: prod}"),
                        SERVICE.formatted("bank, namespace: prod", "type: ClusterIP"),
                        "{kind: Service, metadata: {name: bank, namespace: front}, spec: {" + namesakeSpec + "}}",
                        """
                        {kind: VirtualService, metadata: {namespace: prod}, spec: {hosts: [bank],
                         http: [{route: [{destination: {host: bank}}], retries: {attempts: 4}}]}}""",
                        """
                        {kind: DestinationRule, metadata: {namespace: prod},
                         spec: {host: bank, trafficPolicy: {loadBalancer: {consistentHash: {useSourceIp: true}}}}}""")
                .assertMesh(expectedParts);
    }

    @ParameterizedTest
    @CsvSource({"primary.prod", "primary.staging", "primary.staging.svc.cluster.local"})
    void tracesFromACopyOfTheManifestsKeepTheirService(String host) {
        createSources(host, "bank")
                .addConfig(
                        "k8s.yaml",
                        BANK,
                        SERVICE.formatted("bank, namespace: prod", "type: ClusterIP"),
                        "{kind: Service, metadata: {name: primary, namespace: prod}, spec: {selector: {app: bank, role: primary}}}",
                        ROUTE.formatted(host))
                .assertMesh("replicas: 1  # assumed from; !replicas: 3");
    }

    @ParameterizedTest
    @CsvSource({
        "api.example.com, attempts: 5",
        "api.test, attempts: 5",
        "api.prod, !attempts: 5",
        "api.staging, !attempts: 5",
        "api.staging.svc.cluster.local, !attempts: 5",
        "api.prod.svc.cluster.local, !attempts: 5"
    })
    void onlyAHostInTheClusterHasTheServiceOfItsFirstLabel(String host, String expectedParts) {
        TestSpan call = createClient(
                2,
                12,
                "http.request.method=POST http.response.status_code=200 peer.service=payments url.full=http://" + host);

        new ImportSources(directory)
                .addTraces(createRequest(200, call))
                .addConfig(
                        "k8s.yaml",
                        SERVICE.formatted("api, namespace: prod", "ports: [{name: https, port: 80}]"),
                        ROUTE.formatted(host),
                        ROUTE.formatted("api.staging.svc.cluster.local"))
                .assertMesh(expectedParts);
    }

    @Test
    void aServiceWithoutANamespaceIsNotExternal() {
        TestSpan call = createClient(
                2,
                12,
                "http.request.method=POST http.response.status_code=200 peer.service=payments url.full=http://api.prod");

        new ImportSources(directory)
                .addTraces(createRequest(200, call))
                .addConfig(
                        "k8s.yaml",
                        SERVICE.formatted("api", "ports: [{name: tcp, port: 80}]"),
                        ROUTE.formatted("api.prod"))
                .assertMesh("!attempts: 5");
    }

    private ImportSources createSources(String host, String peer) {
        TestSpan call = createCall("bank", "POST /pay", 2, 200)
                .withTags("peer.service=" + peer + " url.full=http://" + host + "/pay");
        return new ImportSources(directory).addTraces(createRequest(200, call));
    }
}
