package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.lang3.StringUtils;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A span with those below it. Times are in milliseconds from the start of its trace, and -1 is an unknown end. */
record TestSpan(
        String service,
        String kind,
        String name,
        int startMs,
        int endMs,
        Map<String, String> tags,
        List<TestSpan> children) {
    /** {@code request} is an HTTP method and a route, such as {@code GET /buy}. */
    static TestSpan createHandler(
            String service, String request, int startMs, int endMs, int status, TestSpan... children) {
        String[] parts = request.split(" ", 2);
        return new TestSpan(service, "SERVER", request, startMs, endMs, Map.of(), List.of(children))
                .withTags("http.request.method=" + parts[0] + " http.route=" + parts[1] + " url.path=" + parts[1]
                        + " http.response.status_code=" + status);
    }

    /** Returns the handler of {@code GET /buy} of shop. */
    static TestSpan createRequest(int status, TestSpan... calls) {
        return createHandler("shop", "GET /buy", 0, 2000, status, calls);
    }

    /** Returns a call of shop that takes 10 ms, with the span of its callee. */
    static TestSpan createCall(String callee, String request, int startMs, int status, TestSpan... children) {
        String[] parts = request.split(" ", 2);
        return createClient(
                startMs,
                startMs + 10,
                "http.request.method=" + parts[0] + " url.full=http://" + callee + parts[1]
                        + " http.response.status_code=" + status,
                createHandler(callee, request, startMs + 1, startMs + 9, status, children));
    }

    static TestSpan createClient(int startMs, int endMs, String tags, TestSpan... children) {
        return new TestSpan("shop", "CLIENT", "call", startMs, endMs, Map.of(), List.of(children)).withTags(tags);
    }

    static TestSpan createPurchase() {
        return createRequest(200, createCall("bank", "POST /pay", 2, 200));
    }

    static TestSpan createGrpcPurchase() {
        return createRequest(
                200,
                createClient(2, 12, "rpc.system=grpc rpc.service=bank.Payments rpc.method=Pay server.address=bank"));
    }

    /** {@code changes} are pairs such as {@code key=value}, separated by spaces. A key alone is removed, and {@code +} stands for a space. */
    TestSpan withTags(String changes) {
        Map<String, String> newTags = new TreeMap<>(tags);
        for (String change : StringUtils.split(changes)) {
            String[] pair = change.split("=", 2);
            newTags.compute(pair[0], (key, value) -> pair.length == 1 ? null : pair[1].replace('+', ' '));
        }
        return new TestSpan(service, kind, name, startMs, endMs, newTags, children);
    }

    TestSpan withEnd(int newEndMs) {
        return new TestSpan(service, kind, name, startMs, newEndMs, tags, children);
    }

    TestSpan withService(String newService) {
        return new TestSpan(newService, kind, name, startMs, endMs, tags, children);
    }

    /** Adds this span and those below it to {@code records}, in the format of Zipkin. The tag {@code instance} is the last byte of its address. */
    void encodeSpans(int traceIndex, String parentId, List<ObjectNode> records) {
        String id = "%016x".formatted(records.size() + 1);
        ObjectNode record = JsonMapper.shared()
                .createObjectNode()
                .put("traceId", "%016x%016x".formatted(0xAB, traceIndex + 1))
                .put("id", id)
                .put("kind", kind)
                .put("name", name)
                .put("timestamp", 1_700_000_000_000_000L + 10_000_000L * traceIndex + 1000L * startMs);
        if (!parentId.isEmpty()) {
            record.put("parentId", parentId);
        }
        if (endMs >= 0) {
            record.put("duration", 1000L * (endMs - startMs));
        }
        record.putObject("localEndpoint")
                .put("serviceName", service)
                .put("ipv4", "192.0.2." + tags.getOrDefault("instance", "1"));
        tags.forEach(record.putObject("tags")::put);
        record.withObjectProperty("tags").remove("instance");
        records.add(record);
        children.forEach(child -> child.encodeSpans(traceIndex, id, records));
    }
}
