package org.ldfi.importer;

import static org.ldfi.importer.TestSpan.createCall;
import static org.ldfi.importer.TestSpan.createClient;
import static org.ldfi.importer.TestSpan.createRequest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The traces and configuration of a shop, with random values. Each document is a JSON tree, so that a test can change any field. */
record RandomSystem(List<ObjectNode> spans, List<ObjectNode> documents) {
    private static final List<String> DOCUMENTS =
            List.of("""
            {"kind": "Deployment", "metadata": {"name": "bank-v1", "namespace": "prod"}, "spec": {"replicas": COUNT, "selector": {}, "template": {
              "metadata": {"labels": {"app": "bank", "version": "v1"}}, "spec": {"topologySpreadConstraints": [
                {"maxSkew": COUNT, "topologyKey": "topology.kubernetes.io/zone", "labelSelector": {"matchLabels": {"app": "bank"}}}]}}}}""", """
            {"kind": "Deployment", "metadata": {"name": "bank-v2", "namespace": "NAMESPACE"}, "spec": {"replicas": COUNT, "selector": {}, "template": {
              "metadata": {"labels": {"app": "bank", "version": "v2"}}}}}""", """
            {"kind": "Deployment", "metadata": {"name": "stock"}, "spec": {"replicas": COUNT}}""", """
            {"kind": "Deployment", "metadata": {"name": "stock"}, "spec": {"replicas": COUNT}}""", """
            {"kind": "Node", "metadata": {"labels": {"topology.kubernetes.io/zone": "a"}}}""", """
            {"kind": "Node", "metadata": {"labels": {"topology.kubernetes.io/zone": "b"}}}""", """
            {"kind": "VirtualService", "spec": {"hosts": ["bank"], "http": [
              {"match": [{"uri": {"prefix": "/pay"}, "headers": {"tier": {"exact": "gold"}}}], "timeout": "DURATION", "retries": {"attempts": COUNT, "retryOn": "CONDITION"}},
              {"route": [{"destination": {"host": "bank", "subset": "v1"}}],
               "retries": {"attempts": COUNT, "retryOn": "CONDITION", "perTryTimeout": "DURATION", "backoff": "DURATION"}}]}}""", """
            {"kind": "VirtualService", "spec": {"hosts": ["bank"], "http": [{"timeout": "DURATION", "retries": {"attempts": COUNT, "retryOn": "CONDITION"}}]}}""", """
            {"kind": "DestinationRule", "spec": {"host": "bank", "subsets": [{"name": "v1", "labels": {"version": "v1"}}], "trafficPolicy": {
              "connectionPool": {"http": {"maxRetries": COUNT}}, "outlierDetection": {"consecutive5xxErrors": COUNT, "maxEjectionPercent": 100}}}}""", """
            {"kind": "DestinationRule", "spec": {"host": "*.local", "trafficPolicy": {"connectionPool": {"http": {"http2MaxRequests": COUNT}}}}}""", """
            {"methodConfig": [{"name": [{}], "timeout": "DURATION", "retryPolicy": {"maxAttempts": COUNT, "initialBackoff": "DURATION", "maxBackoff": "DURATION",
              "backoffMultiplier": COUNT, "retryableStatusCodes": ["UNAVAILABLE", "INTERNAL"]}}], "loadBalancingPolicy": "round_robin"}""", """
            {"methodConfig": [{"name": [{"service": "stock.Items"}], "hedgingPolicy": {"maxAttempts": COUNT, "hedgingDelay": "DURATION"}}]}""", """
            {"node": {"cluster": "shop"}, "static_resources": {"listeners": [{"filter_chains": [{"filters": [{"typed_config": {"route_config": {"virtual_hosts": [{"routes": [
              {"match": {"prefix": "/list"}, "route": {"cluster": "offers", "timeout": "DURATION", "retry_policy": {"retry_on": "CONDITION", "num_retries": COUNT}}},
              {"match": {"prefix": "/"}, "route": {"cluster": "offers"}}]}]}}}]}]}]}}""", """
            {"spring.application.name": "shop", "resilience4j": {"retry": {"instances": {"bank": {"maxAttempts": COUNT, "waitDuration": "DURATION"}}},
              "timelimiter": {"instances": {"bank": {"timeoutDuration": "DURATION"}}}}}""");

    static RandomSystem createSystem(Random random) {
        List<TestSpan> traces = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            traces.add(createTrace(random, index < 5 ? 0 : 0.4));
        }
        List<ObjectNode> documents = DOCUMENTS.stream()
                .filter(template -> random.nextInt(3) > 0)
                .map(template -> (ObjectNode) JsonMapper.shared()
                        .readTree(Pattern.compile("COUNT|DURATION|CONDITION|NAMESPACE")
                                .matcher(template)
                                .replaceAll(match -> chooseValue(match.group(), random))))
                .toList();
        return new RandomSystem(ImportSources.encodeTraces(traces), documents);
    }

    private static String chooseValue(String placeholder, Random random) {
        List<String> values = switch (placeholder) {
            case "COUNT" -> List.of("1", "2", "3", "4");
            case "DURATION" -> List.of("0.05s", "0.2s", "1s", "20s");
            case "CONDITION" -> List.of("5xx", "connect-failure", "gateway-error", "500");
            default -> List.of("prod", "test");
        };
        return values.get(random.nextInt(values.size()));
    }

    /** shop retries bank once, needs stock, and can do without offers. */
    private static TestSpan createTrace(Random random, double failureProbability) {
        List<TestSpan> calls = new ArrayList<>(
                List.of(createCall("bank", "POST /pay", 2, random.nextDouble() < failureProbability ? 500 : 200)));
        if (calls.get(0).tags().containsValue("500")) {
            calls.add(createCall("bank", "POST /pay", 20, random.nextBoolean() ? 500 : 200));
        }
        if (calls.get(calls.size() - 1).tags().containsValue("500")) {
            return createRequest(502, calls.toArray(TestSpan[]::new));
        }
        boolean hasStock = random.nextDouble() >= failureProbability;
        calls.add(createClient(
                40,
                50,
                "rpc.method=stock.Items/Count server.address=stock rpc.grpc.status_code=" + (hasStock ? 0 : 14)));
        if (hasStock) {
            calls.add(createCall("offers", "GET /list", 60, random.nextDouble() < failureProbability ? 500 : 200));
        }
        return createRequest(hasStock ? 200 : 502, calls.toArray(TestSpan[]::new));
    }

    RandomSystem copySystem() {
        return new RandomSystem(
                spans.stream().map(ObjectNode::deepCopy).toList(),
                documents.stream().map(ObjectNode::deepCopy).toList());
    }

    /** A field of a span or document. */
    record Field(ObjectNode parent, String key) {}

    static List<Field> listFields(List<? extends JsonNode> nodes) {
        List<Field> fields = new ArrayList<>();
        for (JsonNode node : nodes) {
            if (node instanceof ObjectNode object) {
                object.propertyNames().forEach(key -> fields.add(new Field(object, key)));
            }
            fields.addAll(listFields(node.valueStream().toList()));
        }
        return fields;
    }

    ImportSources writeSources(Path directory) {
        ImportSources sources = new ImportSources(directory).addRecords(spans);
        return sources.addConfig(
                "config.yaml",
                Stream.concat(Stream.of("kind: Secret"), documents.stream().map(JsonNode::toString))
                        .toArray(String[]::new));
    }
}
