package org.ldfi.targets.external;

import static org.ldfi.targets.external.JsonValues.expectToken;
import static org.ldfi.targets.external.JsonValues.readBoolean;
import static org.ldfi.targets.external.JsonValues.readFieldName;
import static org.ldfi.targets.external.JsonValues.readLong;
import static org.ldfi.targets.external.JsonValues.readString;
import static org.ldfi.targets.external.JsonValues.readStrings;
import static org.ldfi.targets.external.JsonValues.requireField;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Promises;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Span;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** Decodes an answer of the target protocol. It checks syntax and field types; {@code lineage} checks the meaning. */
public final class EvidenceReader {
    public static final int MAX_ANSWER_BYTES = 64 << 20;
    public static final int MAX_STRING_LENGTH = 1 << 20;
    public static final int MAX_JSON_DEPTH = 64;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_JSON_DEPTH)
                    .maxStringLength(MAX_STRING_LENGTH)
                    .build())
            .build();

    private EvidenceReader() {}

    public static Answer parseAnswer(String line) throws MalformedAnswerException {
        return parseAnswer(ByteBuffer.wrap(line.getBytes(StandardCharsets.UTF_8)));
    }

    /** Parses the remaining bytes of {@code line}, which must be backed by an array. */
    public static Answer parseAnswer(ByteBuffer line) throws MalformedAnswerException {
        try (JsonParser json = createParser(line)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw new MalformedAnswerException("the line is not a JSON object");
            }
            Answer answer = readAnswer(json, null);
            if (json.nextToken() != null) {
                throw new MalformedAnswerException("the line continues after the JSON object");
            }
            return answer;
        } catch (StreamConstraintsException e) {
            throw new LimitExceededException("the target's answer exceeds a limit: " + e.getOriginalMessage());
        } catch (JacksonException e) {
            // The first line becomes a reason, which must repeat. The parser quotes text that may hold a time or a
            // process id.
            throw new MalformedAnswerException("the line is not valid JSON\n" + e.getOriginalMessage());
        }
    }

    /** Returns the answers with which {@code text} starts, up to the first bytes that are no complete answer. */
    static List<Answer> parseLeadingAnswers(ByteBuffer text) {
        List<Answer> answers = new ArrayList<>();
        try (JsonParser json = createParser(text)) {
            while (json.nextToken() == JsonToken.START_OBJECT) {
                answers.add(readAnswer(json, null));
            }
        } catch (MalformedAnswerException | JacksonException e) {
            // The rest is a log message, or is not written yet.
        }
        return answers;
    }

    private static JsonParser createParser(ByteBuffer text) {
        return FACTORY.createParser(
                ObjectReadContext.empty(), text.array(), text.arrayOffset() + text.position(), text.remaining());
    }

    /** A trace of a probe is an answer too, but needs no id of its own: it has {@code defaultId}. */
    private static Answer readAnswer(JsonParser json, @Nullable Long defaultId) throws MalformedAnswerException {
        Long id = defaultId;
        boolean offersProbes = false;
        boolean offersStructuredProbes = false;
        Promises promises = Promises.NONE;
        Map<String, String> digests = Map.of();
        List<Evidence> traces = List.of();
        List<String> missingFields = new ArrayList<>();
        Boolean passed = null;
        String reason = null;
        String version = null;
        String sourceDigest = null;
        List<String> readFiles = List.of();
        List<String> faultKinds = List.of();
        List<String> assertedCounters = List.of();
        List<String> incrementedCounters = List.of();
        String nondeterminism = null;
        boolean structured = false;
        boolean attributesTraced = false;
        List<Span> spans = List.of();
        for (String field = readFieldName(json); field != null; field = readFieldName(json)) {
            switch (field) {
                case "id" -> id = readLong(json, field);
                case "outcome" -> passed = parseOutcome(readString(json, field));
                case "reason" -> reason = readString(json, field);
                case "version" -> version = readString(json, field);
                case "source_digest" -> sourceDigest = readString(json, field);
                case "read_files" -> readFiles = readStrings(json, field);
                case "fault_kinds" -> faultKinds = readStrings(json, field);
                case "asserted_counters" -> assertedCounters = readStrings(json, field);
                case "incremented_counters" -> incrementedCounters = readStrings(json, field);
                case "nondeterminism" -> nondeterminism = readString(json, field);
                case "structured" -> structured = readBoolean(json, field);
                case "attributes_traced" -> attributesTraced = readBoolean(json, field);
                case "spans" -> spans = readSpans(json, missingFields);
                case "structured_probes" -> offersStructuredProbes = readBoolean(json, field);
                case "probes" -> offersProbes = readBoolean(json, field);
                case "promises" -> promises = readPromises(json);
                case "digests" -> digests = readDigests(json);
                case "traces" -> traces = readTraces(json);
                default -> json.skipChildren();
            }
        }
        if (structured && !missingFields.isEmpty()) {
            throw new MalformedAnswerException(missingFields.get(0));
        }
        return new Answer(
                requireField(id, "id"),
                new Evidence(
                        passed,
                        reason,
                        version,
                        structured,
                        attributesTraced,
                        spans,
                        nondeterminism,
                        null,
                        promises.withServiceDigests(digests)),
                structured ? offersStructuredProbes : offersProbes,
                traces,
                sourceDigest,
                readFiles,
                faultKinds,
                assertedCounters,
                incrementedCounters);
    }

    private static Promises readPromises(JsonParser json) throws MalformedAnswerException {
        expectToken(json, JsonToken.START_OBJECT, "promises", "an object");
        boolean equalInputs = false;
        boolean fixedTiming = false;
        boolean endpointBehavior = false;
        boolean independentAttempts = false;
        List<String> stateKeys = null;
        List<String> checkKeys = null;
        for (String field = readFieldName(json); field != null; field = readFieldName(json)) {
            switch (field) {
                case "equal_inputs" -> equalInputs = readBoolean(json, field);
                case "fixed_timing" -> fixedTiming = readBoolean(json, field);
                case RulePromises.ENDPOINT_BEHAVIOR -> endpointBehavior = readBoolean(json, field);
                case RulePromises.INDEPENDENT_ATTEMPTS -> independentAttempts = readBoolean(json, field);
                case "state" -> stateKeys = JsonValues.readStrings(json, field);
                case "check" -> checkKeys = JsonValues.readStrings(json, field);
                default -> json.skipChildren();
            }
        }
        return new Promises(
                equalInputs,
                fixedTiming,
                stateKeys,
                checkKeys,
                new RulePromises(endpointBehavior, independentAttempts),
                Map.of(),
                null);
    }

    private static Map<String, String> readDigests(JsonParser json) throws MalformedAnswerException {
        expectToken(json, JsonToken.START_OBJECT, "digests", "an object");
        Map<String, String> digests = new HashMap<>();
        for (String field = readFieldName(json); field != null; field = readFieldName(json)) {
            switch (field) {
                case "client" -> digests.put(Promises.CLIENT, readString(json, field));
                case "services" -> {
                    expectToken(json, JsonToken.START_OBJECT, field, "an object");
                    for (String name = readFieldName(json); name != null; name = readFieldName(json)) {
                        if (name.equals(Promises.CLIENT)) {
                            throw new MalformedAnswerException("'digests' has a service with an empty name");
                        }
                        digests.put(name, readString(json, name));
                    }
                }
                default -> json.skipChildren();
            }
        }
        return digests;
    }

    private static List<Evidence> readTraces(JsonParser json) throws MalformedAnswerException {
        expectToken(json, JsonToken.START_ARRAY, "traces", "an array");
        List<Evidence> traces = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            expectToken(json, JsonToken.START_OBJECT, "traces", "an array of objects");
            traces.add(readAnswer(json, 0L).evidence());
        }
        return traces;
    }

    private static boolean parseOutcome(String outcome) throws MalformedAnswerException {
        return switch (outcome) {
            case "pass" -> true;
            case "fail" -> false;
            default -> throw new MalformedAnswerException("'outcome' must be \"pass\", \"fail\" or null");
        };
    }

    private static List<Span> readSpans(JsonParser json, List<String> missingFields) throws MalformedAnswerException {
        expectToken(json, JsonToken.START_ARRAY, "spans", "an array");
        List<Span> spans = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            expectToken(json, JsonToken.START_OBJECT, "spans", "an array of objects");
            try {
                spans.add(SpanReader.readSpan(
                        json, field -> missingFields.add("spans[" + spans.size() + "]: '" + field + "' is missing")));
            } catch (MalformedAnswerException e) {
                throw new MalformedAnswerException("spans[" + spans.size() + "]: " + e.getMessage());
            }
        }
        return spans;
    }
}
