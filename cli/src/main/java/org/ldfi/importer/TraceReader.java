package org.ldfi.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.importer.TraceSpan.Kind;
import org.ldfi.model.InputException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import zipkin2.Endpoint;
import zipkin2.Span;
import zipkin2.codec.SpanBytesDecoder;

/** Decodes one JSON object of a trace file. OTLP and Zipkin have libraries; the JSON of Jaeger's query API has none. */
final class TraceReader {
    private static final int MAX_MESSAGE_LENGTH = 200;
    private static final String[] INSTANCE_KEYS = {"service.instance.id", "k8s.pod.name", "host.name", "hostname", "ip"
    };

    private TraceReader() {}

    /** @param location the file and line, for error messages */
    static List<TraceSpan> readSpans(JsonNode value, String location) {
        // Jaeger's v3 API and Tempo wrap OTLP in these keys.
        for (String pointer : List.of(
                "/resourceSpans", "/resource_spans", "/result/resourceSpans", "/trace/resourceSpans", "/batches")) {
            if (value.at(pointer).isArray()) {
                return value.at(pointer)
                        .valueStream()
                        .flatMap(resource -> readOtlp(resource, location).stream())
                        .toList();
            }
        }
        if (value.path("data").isArray()) {
            return value.path("data")
                    .valueStream()
                    .flatMap(trace -> readJaeger(trace, location).stream())
                    .toList();
        }
        if (value.has("spans") || value.path("data").has("spans")) {
            return readJaeger(value.has("spans") ? value : value.path("data"), location);
        }
        if (value.has("traceId")) {
            return readZipkin(value, location);
        }
        if (value.has("resourceMetrics") || value.has("resourceLogs")) {
            // The collector's file exporter can write all three signals to one file.
            return List.of();
        }
        throw new InputException(location + ": unknown format; " + Importer.EXPECTED_FORMATS);
    }

    private static List<TraceSpan> readOtlp(JsonNode json, String location) {
        ResourceSpans.Builder resourceSpans = ResourceSpans.newBuilder();
        try {
            JsonFormat.parser()
                    .ignoringUnknownFields()
                    .merge(renameScopeSpans(json).toString(), resourceSpans);
        } catch (InvalidProtocolBufferException e) {
            throw createError(location, "OTLP", e);
        }
        Map<String, String> resource =
                convertAttributes(resourceSpans.getResource().getAttributesList());
        return resourceSpans.getScopeSpansList().stream()
                .flatMap(scope -> scope.getSpansList().stream())
                .map(span -> new TraceSpan(
                        formatOtlpId(span.getTraceId()),
                        formatOtlpId(span.getSpanId()),
                        formatOtlpId(span.getParentSpanId()),
                        Kind.fromName(span.getKind().name().replace("SPAN_KIND_", "")),
                        TraceSpan.findValue(resource, "service.name"),
                        TraceSpan.findValue(resource, INSTANCE_KEYS),
                        convertAttributes(span.getAttributesList())))
                .toList();
    }

    /** Before OTLP 0.15, and so in the responses of Tempo 1, {@code scopeSpans} had another name. */
    private static JsonNode renameScopeSpans(JsonNode resourceSpans) {
        for (String oldName : List.of("instrumentationLibrarySpans", "instrumentation_library_spans")) {
            if (resourceSpans instanceof ObjectNode object
                    && object.has(oldName)
                    && !object.has("scopeSpans")
                    && !object.has("scope_spans")) {
                object.set("scopeSpans", object.remove(oldName));
            }
        }
        return resourceSpans;
    }

    /** OTLP writes ids as case-insensitive hexadecimal, which Protobuf's parser takes for Base64. This undoes that. */
    private static String formatOtlpId(ByteString id) {
        return Base64.getEncoder().encodeToString(id.toByteArray()).toLowerCase(Locale.ROOT);
    }

    private static Map<String, String> convertAttributes(List<KeyValue> attributes) {
        Map<String, String> tags = new HashMap<>();
        attributes.forEach(
                attribute -> tags.put(attribute.getKey(), attribute.getValue().getStringValue()));
        return tags;
    }

    private static List<TraceSpan> readJaeger(JsonNode trace, String location) {
        IdentityHashMap<JsonNode, String> instancesByProcess = new IdentityHashMap<>();
        List<TraceSpan> spans = new ArrayList<>();
        for (JsonNode span : trace.path("spans")) {
            if (!span.has("spanID")) {
                throw new InputException(
                        location + ": a Jaeger span lacks the key 'spanID'; " + Importer.EXPECTED_FORMATS);
            }
            String processId = span.path("processID").asString("");
            JsonNode process = span.path("process").isObject()
                    ? span.path("process")
                    : trace.path("processes").path(processId);
            Map<String, String> tags = convertJaegerTags(span);
            spans.add(new TraceSpan(
                    span.path("traceID").asString(""),
                    span.path("spanID").asString(""),
                    findJaegerParentId(span),
                    Kind.fromName(TraceSpan.findValue(tags, "span.kind")),
                    process.path("serviceName").asString(""),
                    instancesByProcess.computeIfAbsent(
                            process, key -> TraceSpan.findValue(convertJaegerTags(process), INSTANCE_KEYS)),
                    tags));
        }
        return spans;
    }

    /** References also hold links, which follow from another span or lead to another trace. */
    private static String findJaegerParentId(JsonNode span) {
        return span.path("references")
                .valueStream()
                .filter(reference ->
                        !reference.has("traceID") || reference.get("traceID").equals(span.get("traceID")))
                .max(Comparator.comparing(
                        reference -> reference.path("refType").asString("").equals("CHILD_OF")))
                .map(reference -> reference.path("spanID").asString(""))
                .orElse("");
    }

    private static Map<String, String> convertJaegerTags(JsonNode owner) {
        Map<String, String> tags = new HashMap<>();
        owner.path("tags")
                .forEach(tag ->
                        tags.put(tag.path("key").asString(""), tag.path("value").asString("")));
        return tags;
    }

    private static List<TraceSpan> readZipkin(JsonNode json, String location) {
        boolean isVersionOne = json.has("binaryAnnotations")
                || !json.at("/annotations/0/endpoint").isMissingNode();
        SpanBytesDecoder decoder = isVersionOne ? SpanBytesDecoder.JSON_V1 : SpanBytesDecoder.JSON_V2;
        try {
            // Only the decoder of lists returns both halves of a version 1 span.
            return decoder.decodeList(("[" + json + "]").getBytes(UTF_8)).stream()
                    .map(TraceReader::convertZipkinSpan)
                    .toList();
        } catch (IllegalArgumentException e) {
            throw createError(location, "Zipkin", e);
        }
    }

    private static TraceSpan convertZipkinSpan(Span span) {
        Map<String, String> tags = new HashMap<>(span.tags());
        if (span.remoteServiceName() != null) {
            tags.put("peer.service", span.remoteServiceName());
        }
        Endpoint endpoint = span.localEndpoint();
        return new TraceSpan(
                // Services that shorten a trace id keep its last 64 bits.
                StringUtils.right(span.traceId(), 16),
                span.id(),
                Objects.toString(span.parentId(), ""),
                Kind.fromName(String.valueOf(span.kind())),
                Objects.toString(span.localServiceName(), ""),
                endpoint == null ? "" : Objects.toString(endpoint.ipv4(), ""),
                tags);
    }

    private static InputException createError(String location, String format, Exception cause) {
        return new InputException(
                location + ": malformed " + format + " JSON: "
                        + StringUtils.abbreviate(cause.getMessage(), MAX_MESSAGE_LENGTH),
                cause);
    }
}
