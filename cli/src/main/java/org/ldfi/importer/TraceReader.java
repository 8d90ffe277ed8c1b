package org.ldfi.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.ldfi.importer.TraceSpan.Kind;
import org.ldfi.model.InputException;
import tools.jackson.databind.JsonNode;
import zipkin2.Endpoint;
import zipkin2.Span;
import zipkin2.codec.SpanBytesDecoder;

/** Decodes one JSON object of a trace file of Jaeger or Zipkin. */
final class TraceReader {
    private static final int MAX_MESSAGE_LENGTH = 200;
    private static final int MAX_EXCEPTION_LENGTH = 500;
    private static final String[] INSTANCE_KEYS = {"service.instance.id", "k8s.pod.name", "host.name", "hostname", "ip"
    };

    /** OpenTelemetry's exporters write an event as a Zipkin annotation, with its attributes in JSON. */
    private static final Pattern ANNOTATED_ATTRIBUTE = Pattern.compile("\"(exception\\.\\w++)\" ?: ?\"([^\"]*+)");

    private TraceReader() {}

    /** @param location the file and line, for error messages */
    static List<TraceSpan> readSpans(JsonNode value, String location) {
        if (value.has("spans")) {
            return readJaeger(value, location);
        }
        if (value.has("traceId")) {
            return readZipkin(value, location);
        }
        if (value.isEmpty() || value.has("resourceMetrics") || value.has("resourceLogs")) {
            // An export request without spans has no key. The collector's file exporter can write all three signals to
            // one file.
            return List.of();
        }
        throw createUnknownFormatError(location);
    }

    static InputException createUnknownFormatError(String location) {
        return new InputException(location + ": unknown format; " + Importer.EXPECTED_FORMATS);
    }

    /** A tool that has only floating-point numbers writes a kind or a status as {@code 2.0}. */
    static String formatNumber(double value) {
        return Strings.CS.removeEnd(Double.toString(value), ".0");
    }

    static String findInstance(Map<String, String> resource) {
        return TraceSpan.findValue(resource, INSTANCE_KEYS);
    }

    static void copyZone(Map<String, String> resource, Map<String, String> tags) {
        String zone = resource.get(TraceSpan.ZONE_TAG);
        if (zone != null) {
            tags.put(TraceSpan.ZONE_TAG, zone);
        }
    }

    /** Copies the exception of an event or log entry with {@code attributes}, if it has one. */
    static void copyException(Map<String, String> attributes, Map<String, String> tags) {
        String exception = TraceSpan.findValue(attributes, "exception.type", "error.kind") + " "
                + TraceSpan.findValue(attributes, "exception.message", "error.object", "error");
        if (exception.isBlank() && "error".equals(attributes.get("event"))) {
            exception = TraceSpan.findValue(attributes, "message");
        }
        if (!exception.isBlank()) {
            tags.put(TraceSpan.EXCEPTION_TAG, StringUtils.left(exception, MAX_EXCEPTION_LENGTH));
        }
    }

    static List<TraceSpan> readJaeger(JsonNode trace, String location) {
        IdentityHashMap<JsonNode, Map<String, String>> tagsByProcess = new IdentityHashMap<>();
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
            Map<String, String> tags = convertJaegerTags(span.path("tags"));
            span.path("logs").forEach(log -> copyException(convertJaegerTags(log.path("fields")), tags));
            Map<String, String> processTags =
                    tagsByProcess.computeIfAbsent(process, key -> convertJaegerTags(key.path("tags")));
            copyZone(processTags, tags);
            long startUs = span.path("startTime").asLong(0);
            spans.add(new TraceSpan(
                    TraceIds.normalizeId(span.path("traceID").asString("")),
                    TraceIds.normalizeId(span.path("spanID").asString("")),
                    TraceIds.normalizeId(findJaegerParentId(span)),
                    Kind.fromName(TraceSpan.findValue(tags, "span.kind")),
                    process.path("serviceName").asString(""),
                    findInstance(processTags),
                    span.path("operationName").asString(""),
                    startUs,
                    span.hasNonNull("duration")
                            ? startUs + span.path("duration").asLong(0)
                            : 0,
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

    private static Map<String, String> convertJaegerTags(JsonNode keyValues) {
        Map<String, String> tags = new HashMap<>();
        keyValues.forEach(tag -> tags.put(
                tag.path("key").asString(""),
                tag.path("value").isFloatingPointNumber()
                        ? formatNumber(tag.path("value").asDouble(0))
                        : tag.path("value").asString("")));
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
        tags.put(TraceSpan.PART_TAG, "");
        span.annotations()
                .forEach(annotation -> copyException(
                        ANNOTATED_ATTRIBUTE
                                .matcher(annotation.value())
                                .results()
                                .collect(Collectors.toMap(
                                        match -> match.group(1), match -> match.group(2), (first, last) -> last)),
                        tags));
        Endpoint endpoint = span.localEndpoint();
        return new TraceSpan(
                TraceIds.normalizeId(span.traceId()),
                TraceIds.normalizeId(span.id()),
                TraceIds.normalizeId(Objects.toString(span.parentId(), "")),
                Kind.fromName(String.valueOf(span.kind())),
                Objects.toString(span.localServiceName(), ""),
                endpoint == null ? "" : Objects.toString(endpoint.ipv4(), ""),
                Objects.toString(span.name(), ""),
                span.timestampAsLong(),
                span.durationAsLong() == 0 ? 0 : span.timestampAsLong() + span.durationAsLong(),
                tags);
    }

    private static InputException createError(String location, String format, Exception cause) {
        return new InputException(
                location + ": malformed " + format + " JSON: "
                        + StringUtils.abbreviate(cause.getMessage(), MAX_MESSAGE_LENGTH),
                cause);
    }
}
