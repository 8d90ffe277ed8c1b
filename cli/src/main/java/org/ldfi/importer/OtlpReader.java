package org.ldfi.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.importer.TraceSpan.Kind;
import org.ldfi.model.InputException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Decodes one item of OTLP's {@code resourceSpans} from its tokens. A tree would cost two maps for each attribute. */
final class OtlpReader {
    private final JsonParser json;
    private final String location;
    private final Map<String, String> resourceTags = new HashMap<>();
    /** The resource may follow its spans. */
    private final List<SpanFields> spans = new ArrayList<>();

    private static final class SpanFields {
        final Map<String, String> tags = new HashMap<>();
        String traceId = "";
        String id = "";
        String parentId = "";
        String name = "";
        Kind kind = Kind.INTERNAL;
        long startUs;
        long endUs;
        String statusCode = "";
        String statusMessage = "";
    }

    private OtlpReader(JsonParser json, String location) {
        this.json = json;
        this.location = location;
    }

    /** {@code json} is at the item's first token. {@code location} is its file and line, for error messages. */
    static void readResource(JsonParser json, String location, Consumer<TraceSpan> consumer) {
        OtlpReader reader = new OtlpReader(json, location);
        reader.checkToken(JsonToken.START_OBJECT, "resourceSpans");
        reader.readResourceFields();
        String service = TraceSpan.findValue(reader.resourceTags, "service.name");
        String instance = TraceReader.findInstance(reader.resourceTags);
        for (SpanFields span : reader.spans) {
            TraceReader.copyZone(reader.resourceTags, span.tags);
            if (span.statusCode.equals("2") || span.statusCode.equals("STATUS_CODE_ERROR")) {
                span.tags.put(TraceSpan.ERROR_TAG, span.statusMessage);
            } else if (span.statusCode.equals("1") || span.statusCode.equals("STATUS_CODE_OK")) {
                span.tags.put("otel.status_code", "OK");
            }
            consumer.accept(new TraceSpan(
                    span.traceId,
                    span.id,
                    span.parentId,
                    span.kind,
                    service,
                    instance,
                    span.name,
                    span.startUs,
                    span.endUs,
                    span.tags));
        }
    }

    private void readResourceFields() {
        for (String key = readFirstKey(); key != null; key = readNextKey()) {
            switch (key) {
                case "resource" -> readList("attributes", () -> readAttribute(resourceTags));
                // Before OTLP 0.15, and so in the responses of Tempo 1, the key had another name.
                case "scopeSpans", "scope_spans", "instrumentationLibrarySpans", "instrumentation_library_spans" ->
                    readItems(key, () -> readList("spans", this::readSpan));
                default -> {}
            }
        }
    }

    private void readSpan() {
        SpanFields span = new SpanFields();
        for (String key = readFirstKey(); key != null; key = readNextKey()) {
            switch (key) {
                case "traceId", "trace_id" -> span.traceId = readId();
                case "spanId", "span_id" -> span.id = readId();
                case "parentSpanId", "parent_span_id" -> span.parentId = readId();
                case "name" -> span.name = readText();
                case "kind" -> span.kind = convertKind(readText());
                case "startTimeUnixNano", "start_time_unix_nano" -> span.startUs = json.getValueAsLong(0) / 1000;
                case "endTimeUnixNano", "end_time_unix_nano" -> span.endUs = json.getValueAsLong(0) / 1000;
                case "attributes" -> readItems(key, () -> readAttribute(span.tags));
                case "events" -> readItems(key, () -> readEvent(span));
                case "status" -> readStatus(span);
                default -> {}
            }
        }
        spans.add(span);
    }

    private void readEvent(SpanFields span) {
        Map<String, String> attributes = new HashMap<>();
        readList("attributes", () -> readAttribute(attributes));
        TraceReader.copyException(attributes, span.tags);
    }

    private void readStatus(SpanFields span) {
        for (String key = readFirstKey(); key != null; key = readNextKey()) {
            if (key.equals("code")) {
                span.statusCode = readText();
            } else if (key.equals("message")) {
                span.statusMessage = readText();
            }
        }
    }

    private static Kind convertKind(String text) {
        return switch (text) {
            case "2", "SPAN_KIND_SERVER" -> Kind.SERVER;
            case "3", "SPAN_KIND_CLIENT" -> Kind.CLIENT;
            case "4", "SPAN_KIND_PRODUCER" -> Kind.PRODUCER;
            case "5", "SPAN_KIND_CONSUMER" -> Kind.CONSUMER;
            default -> Kind.INTERNAL;
        };
    }

    private void readAttribute(Map<String, String> tags) {
        String name = "";
        String value = "";
        for (String key = readFirstKey(); key != null; key = readNextKey()) {
            if (key.equals("key")) {
                name = readText();
            } else if (key.equals("value")) {
                // The only key of a value names its type.
                for (String type = readFirstKey(); type != null; type = readNextKey()) {
                    value = readText();
                }
            }
        }
        tags.put(name, value);
    }

    private String readId() {
        return TraceIds.normalizeId(readText());
    }

    private String readText() {
        if (json.currentToken() == JsonToken.VALUE_NUMBER_FLOAT) {
            return TraceReader.formatNumber(json.getDoubleValue());
        }
        return json.currentToken().isScalarValue() ? json.getValueAsString("") : "";
    }

    /** Returns null unless the current value is an object with a key. Otherwise the parser moves to that key's value. */
    private @Nullable String readFirstKey() {
        return json.currentToken() == JsonToken.START_OBJECT ? readKey() : null;
    }

    /** Skips the current value if it is left unread. */
    private @Nullable String readNextKey() {
        json.skipChildren();
        return readKey();
    }

    private @Nullable String readKey() {
        String key = json.nextName();
        if (key != null) {
            json.nextToken();
        }
        return key;
    }

    /** Reads the items of the list {@code listKey} in the current object. */
    private void readList(String listKey, Runnable itemReader) {
        for (String key = readFirstKey(); key != null; key = readNextKey()) {
            if (key.equals(listKey)) {
                readItems(key, itemReader);
            }
        }
    }

    private void readItems(String key, Runnable itemReader) {
        if (json.currentToken() != JsonToken.VALUE_NULL) {
            checkToken(JsonToken.START_ARRAY, key);
            while (json.nextToken() != JsonToken.END_ARRAY) {
                checkToken(JsonToken.START_OBJECT, key);
                itemReader.run();
            }
        }
    }

    private void checkToken(JsonToken expectedToken, String key) {
        if (json.currentToken() != expectedToken) {
            throw new InputException(location + ": malformed OTLP JSON: '" + key + "' must be a list of objects");
        }
    }
}
