package org.ldfi.importer;

import java.io.InputStream;
import java.util.Set;
import java.util.function.Consumer;
import org.ldfi.model.InputException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Splits a stream of JSON into records, and holds one in memory: an OTLP resource, a Jaeger trace or a Zipkin span. */
final class TraceParser extends JsonParserDelegate {
    /** Bounds the memory for one record. Real traces without whitespace reach it at about 40 MiB. */
    private static final long MAX_TOKEN_COUNT = 4_000_000;

    private static final Set<String> OTLP_KEYS = Set.of("resourceSpans", "resource_spans", "batches");
    /** The query APIs of Jaeger and Tempo wrap their responses in these keys. */
    private static final Set<String> WRAPPER_KEYS = Set.of("result", "trace", "data");

    private static final ObjectReader READER =
            JsonMapper.shared().reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final String sourceName;
    private final Consumer<TraceSpan> consumer;
    private long recordTokenCount;

    private TraceParser(InputStream input, String sourceName, Consumer<TraceSpan> consumer) {
        super(READER.createParser(input));
        this.sourceName = sourceName;
        this.consumer = consumer;
    }

    /** Passes each span to {@code consumer}. Returns false if {@code input} is a Compose file in JSON instead. */
    static boolean readSpans(InputStream input, String sourceName, Consumer<TraceSpan> consumer) {
        try (TraceParser parser = new TraceParser(input, sourceName, consumer)) {
            return parser.readDocuments();
        } catch (JacksonException e) {
            throw new InputException(sourceName + ":1: malformed JSON: " + e.getOriginalMessage(), e);
        }
    }

    @Override
    public JsonToken nextToken() {
        if (++recordTokenCount > MAX_TOKEN_COUNT) {
            throw new InputException(
                    formatLocation() + ": the JSON exceeds a limit: one resource, trace or span has over "
                            + MAX_TOKEN_COUNT + " values and brackets; export smaller batches");
        }
        return super.nextToken();
    }

    private boolean readDocuments() {
        try {
            // Stepping into arrays covers a list of spans and a list of traces.
            for (JsonToken token = nextToken(); token != null; token = nextToken()) {
                if (token == JsonToken.START_OBJECT) {
                    recordTokenCount = 0;
                }
                if (token.isScalarValue()) {
                    throw TraceReader.createUnknownFormatError(formatLocation());
                }
                if (token == JsonToken.START_OBJECT && !readObject()) {
                    return false;
                }
            }
            return true;
        } catch (JacksonException e) {
            String cause = e instanceof StreamConstraintsException ? "the JSON exceeds a limit" : "malformed JSON";
            int line = Math.max(1, (e.getLocation() == null ? currentLocation() : e.getLocation()).getLineNr());
            throw new InputException(sourceName + ":" + line + ": " + cause + ": " + e.getOriginalMessage(), e);
        }
    }

    private boolean readObject() {
        String location = formatLocation();
        ObjectNode remainder = JsonMapper.shared().createObjectNode();
        boolean isWrapper = false;
        while (nextToken() == JsonToken.PROPERTY_NAME) {
            String key = currentName();
            JsonToken token = nextToken();
            if (token == JsonToken.START_ARRAY && (OTLP_KEYS.contains(key) || key.equals("data"))) {
                readRecords(OTLP_KEYS.contains(key));
                isWrapper = true;
            } else if (token == JsonToken.START_OBJECT && WRAPPER_KEYS.contains(key)) {
                isWrapper |= readObject();
            } else {
                JsonNode value = READER.readTree(this);
                remainder.set(key, value);
            }
        }
        if (remainder.path("services").isObject()) {
            return false;
        }
        if (!isWrapper) {
            TraceReader.readSpans(remainder, location).forEach(consumer);
        }
        return true;
    }

    private void readRecords(boolean isOtlp) {
        while (nextToken() != JsonToken.END_ARRAY) {
            recordTokenCount = 0;
            String location = formatLocation();
            if (isOtlp) {
                OtlpReader.readResource(this, location, consumer);
            } else {
                TraceReader.readJaeger(READER.readTree(this), location).forEach(consumer);
            }
        }
    }

    private String formatLocation() {
        return sourceName + ":" + currentTokenLocation().getLineNr();
    }
}
