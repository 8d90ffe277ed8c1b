package org.ldfi.targets.external;

import static org.ldfi.targets.external.JsonValues.readBoolean;
import static org.ldfi.targets.external.JsonValues.readFieldName;
import static org.ldfi.targets.external.JsonValues.readInt;
import static org.ldfi.targets.external.JsonValues.readLong;
import static org.ldfi.targets.external.JsonValues.readString;
import static org.ldfi.targets.external.JsonValues.readStrings;
import static org.ldfi.targets.external.JsonValues.requireField;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Destination;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Collects the fields of one span, which may come in any order. */
final class SpanReader {
    private @Nullable Long id;
    private long parent = Span.NO_PARENT;
    private @Nullable String kind;
    private @Nullable String name;
    private @Nullable Long startMs;
    private @Nullable Long endMs;
    private @Nullable String result;
    private int childCount;
    private int stage;
    private @Nullable String group;
    private boolean opaque;
    private @Nullable String input;
    private @Nullable String instance;
    private @Nullable String endpoint;
    private @Nullable String payload;
    private @Nullable String zone;
    private @Nullable String host;
    private @Nullable Long serviceDelayMs;
    private @Nullable Long timeoutMs;
    private @Nullable Long latencyMs;
    private @Nullable String key;
    private @Nullable Integer atLeast;
    private boolean isFinal;
    private @Nullable List<String> values;
    private @Nullable List<SpanKind.Race.Branch> branches;
    private @Nullable List<String> successes;
    private @Nullable Integer minSuccess;
    private @Nullable String failureResult;
    private @Nullable Integer maxConcurrentCalls;
    private @Nullable String measure;
    private @Nullable List<String> services;

    private SpanReader() {}

    /**
     * Reads the object whose opening brace is the parser's current token.
     *
     * @param missingFields gets each absent field that only structured evidence requires
     */
    static Span readSpan(JsonParser json, Consumer<String> missingFields) throws MalformedAnswerException {
        SpanReader reader = new SpanReader();
        for (String field = readFieldName(json); field != null; field = readFieldName(json)) {
            reader.readField(json, field);
        }
        if ("rpc".equals(reader.kind) && (reader.timeoutMs == null || reader.latencyMs == null)) {
            missingFields.accept(reader.timeoutMs == null ? "timeout_ms" : "latency_ms");
        }
        return reader.buildSpan();
    }

    private void readField(JsonParser json, String field) throws MalformedAnswerException {
        switch (field) {
            case "id" -> id = readSpanId(json, field);
            case "parent" -> parent = readSpanId(json, field);
            case "kind" -> kind = readString(json, field);
            case "name" -> name = readString(json, field);
            case "start_ms" -> startMs = readLong(json, field);
            case "end_ms" -> endMs = readLong(json, field);
            case "result" -> result = readString(json, field);
            case "child_count" -> childCount = readInt(json, field);
            case "stage" -> stage = readInt(json, field);
            case "group" -> group = readString(json, field);
            case "opaque" -> opaque = readBoolean(json, field);
            case "input" -> input = readString(json, field);
            case "instance" -> instance = readString(json, field);
            case "endpoint" -> endpoint = readString(json, field);
            case "payload" -> payload = readIfString(json);
            case "zone" -> zone = readIfString(json);
            case "host" -> host = readIfString(json);
            case "service_delay_ms" -> serviceDelayMs = readLong(json, field);
            case "timeout_ms" -> timeoutMs = readLong(json, field);
            case "latency_ms" -> latencyMs = readLong(json, field);
            case "key" -> key = readString(json, field);
            case "at_least" -> atLeast = readInt(json, field);
            case "final" -> isFinal = readBoolean(json, field);
            case "values" -> values = readStrings(json, field);
            case "branches" -> branches = readBranches(json);
            case "successes" -> successes = readStrings(json, field);
            case "min_success" -> minSuccess = readInt(json, field);
            case "max_concurrent_calls" -> maxConcurrentCalls = readInt(json, field);
            case "measure" -> measure = readIfString(json);
            case "services" -> services = readStrings(json, field);
            case "failure_result" -> failureResult = readString(json, field);
            default -> json.skipChildren();
        }
    }

    /** A span without {@code service_delay_ms} may use {@code zone} and {@code host} for its own data, of any type. */
    private static @Nullable String readIfString(JsonParser json) {
        String value = json.currentToken() == JsonToken.VALUE_STRING ? json.getString() : null;
        json.skipChildren();
        return value;
    }

    /** A root whose id is {@link Span#NO_PARENT} would be its own child. */
    private static long readSpanId(JsonParser json, String field) throws MalformedAnswerException {
        long value = readLong(json, field);
        if (value == Span.NO_PARENT) {
            throw new MalformedAnswerException("'" + field + "' must be greater than " + Span.NO_PARENT);
        }
        return value;
    }

    private static List<SpanKind.Race.Branch> readBranches(JsonParser json) throws MalformedAnswerException {
        JsonValues.expectToken(json, JsonToken.START_ARRAY, "branches", "an array");
        List<SpanKind.Race.Branch> branches = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            JsonValues.expectToken(json, JsonToken.START_OBJECT, "branches", "an array of objects");
            String name = null;
            long offsetMs = 0;
            for (String field = readFieldName(json); field != null; field = readFieldName(json)) {
                switch (field) {
                    case "name" -> name = readString(json, field);
                    case "offset_ms" -> offsetMs = readLong(json, field);
                    default -> json.skipChildren();
                }
            }
            branches.add(new SpanKind.Race.Branch(requireField(name, "name"), offsetMs));
        }
        return List.copyOf(branches);
    }

    private Span buildSpan() throws MalformedAnswerException {
        return new Span(
                requireField(id, "id"),
                parent,
                requireField(name, "name"),
                requireField(startMs, "start_ms"),
                requireField(endMs, "end_ms"),
                requireField(result, "result"),
                childCount,
                stage,
                group,
                buildKind());
    }

    private SpanKind buildKind() throws MalformedAnswerException {
        return switch (requireField(kind, "kind")) {
            case "internal" ->
                input == null && !opaque ? SpanKind.Internal.PLAIN : new SpanKind.Internal(input, opaque);
            case "rpc" ->
                new SpanKind.Rpc(
                        requireField(instance, "instance"),
                        Objects.requireNonNullElse(timeoutMs, SpanKind.Rpc.NOT_REPORTED),
                        Objects.requireNonNullElse(latencyMs, SpanKind.Rpc.NOT_REPORTED),
                        input,
                        endpoint,
                        serviceDelayMs == null ? Destination.NONE : new Destination(zone, host, serviceDelayMs),
                        payload);
            case "deadline" -> new SpanKind.Deadline(requireField(timeoutMs, "timeout_ms"));
            case "race" ->
                new SpanKind.Race(
                        requireField(branches, "branches"),
                        requireField(successes, "successes"),
                        requireField(minSuccess, "min_success"),
                        failureResult);
            case "counter_add" -> new SpanKind.CounterAdd(requireField(key, "key"));
            case "counter_test" ->
                new SpanKind.CounterTest(requireField(key, "key"), requireField(atLeast, "at_least"), isFinal);
            case "attribute_test" ->
                new SpanKind.AttributeTest(requireField(key, "key"), requireField(values, "values"));
            case "bulkhead" ->
                new SpanKind.Bulkhead(
                        requireField(key, "key"), requireField(maxConcurrentCalls, "max_concurrent_calls"));
            case "run_test" ->
                new SpanKind.RunTest(
                        parseMeasure(requireField(measure, "measure")),
                        requireField(services, "services"),
                        requireField(atLeast, "at_least"));
            default -> throw new MalformedAnswerException("unknown span kind '" + kind + "'");
        };
    }

    private static SpanKind.RunTest.Measure parseMeasure(String label) throws MalformedAnswerException {
        return Arrays.stream(SpanKind.RunTest.Measure.values())
                .filter(each -> each.getLabel().equals(label))
                .findFirst()
                .orElseThrow(() -> new MalformedAnswerException("unknown measure '" + label + "'"));
    }
}
