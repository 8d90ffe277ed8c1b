package org.ldfi.targets.external;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Encodes the two messages of the target protocol. Fields with default values are omitted. */
public final class EvidenceWriter {
    private static final JsonFactory FACTORY = new JsonFactory();

    private EvidenceWriter() {}

    /** Returns an answer as one line of JSON, without a line feed. */
    public static String toJson(long id, Evidence evidence) {
        return encodeJson(json -> writeAnswer(json, id, evidence)).toString(StandardCharsets.UTF_8);
    }

    /** Returns the line that asks a target for one experiment, with its line feed. */
    static byte[] encodeExperiment(long id, Experiment experiment) {
        return encodeLine(json -> {
            json.writeStartObject().writeNumberProperty("id", id).writeNumberProperty("seed", experiment.seed());
            writeRequestAndFaults(json, experiment.request(), experiment.faults());
            json.writeEndObject();
        });
    }

    static void writeRequestAndFaults(JsonGenerator json, Request request, FaultSet faults) {
        json.writeObjectPropertyStart("request");
        request.attributes().forEach(json::writeStringProperty);
        json.writeEndObject();
        writeStrings(json, "faults", faults.getIds());
    }

    static byte[] encodeLine(Consumer<JsonGenerator> writer) {
        ByteArrayOutputStream line = encodeJson(writer);
        line.write('\n');
        return line.toByteArray();
    }

    /** Writes an answer as one JSON object. */
    public static void writeAnswer(JsonGenerator json, long id, Evidence evidence) {
        json.writeStartObject().writeNumberProperty("id", id);
        Boolean passed = evidence.passed();
        if (passed == null) {
            json.writeNullProperty("outcome");
        } else {
            json.writeStringProperty("outcome", passed ? "pass" : "fail");
        }
        writeOptional(json, "reason", evidence.reason());
        writeOptional(json, "version", evidence.version());
        writeOptional(json, "nondeterminism", evidence.nondeterminism());
        json.writeBooleanProperty("structured", evidence.structured());
        json.writeBooleanProperty("attributes_traced", evidence.attributesTraced());
        List<String> rulePromises = evidence.promises().rules().listNames();
        if (!rulePromises.isEmpty()) {
            json.writeObjectPropertyStart("promises");
            rulePromises.forEach(name -> json.writeBooleanProperty(name, true));
            json.writeEndObject();
        }
        json.writeArrayPropertyStart("spans");
        evidence.spans().forEach(span -> writeSpan(json, span, evidence.structured()));
        json.writeEndArray().writeEndObject();
    }

    private static void writeSpan(JsonGenerator json, Span span, boolean isStructured) {
        json.writeStartObject().writeNumberProperty("id", span.id());
        if (span.parent() != Span.NO_PARENT) {
            json.writeNumberProperty("parent", span.parent());
        }
        json.writeStringProperty("name", span.name());
        writeKind(json, span.kind(), isStructured);
        json.writeNumberProperty("start_ms", span.startMs()).writeNumberProperty("end_ms", span.endMs());
        json.writeStringProperty("result", span.result());
        if (span.childCount() != 0) {
            json.writeNumberProperty("child_count", span.childCount());
        }
        if (span.stage() != 0) {
            json.writeNumberProperty("stage", span.stage());
        }
        writeOptional(json, "group", span.group());
        json.writeEndObject();
    }

    private static void writeKind(JsonGenerator json, SpanKind kind, boolean isStructured) {
        if (kind instanceof SpanKind.Internal internal) {
            json.writeStringProperty("kind", "internal");
            writeOptional(json, "input", internal.input());
            writeFlag(json, "opaque", internal.opaque());
        } else if (kind instanceof SpanKind.Rpc rpc) {
            json.writeStringProperty("kind", "rpc").writeStringProperty("instance", rpc.instance());
            if (isStructured || !rpc.withEndpoint(null).equals(SpanKind.Rpc.ofPlain(rpc.instance(), rpc.input()))) {
                json.writeNumberProperty("timeout_ms", rpc.timeoutMs())
                        .writeNumberProperty("latency_ms", rpc.latencyMs());
            }
            writeOptional(json, "input", rpc.input());
            writeOptional(json, "endpoint", rpc.endpoint());
            writeOptional(json, "payload", rpc.payload());
            writeOptional(json, "zone", rpc.destination().zone());
            writeOptional(json, "host", rpc.destination().host());
            if (rpc.destination().serviceDelayMs() != 0) {
                json.writeNumberProperty("service_delay_ms", rpc.destination().serviceDelayMs());
            }
        } else if (kind instanceof SpanKind.Bulkhead bulkhead) {
            json.writeStringProperty("kind", "bulkhead").writeStringProperty("key", bulkhead.key());
            json.writeNumberProperty("max_concurrent_calls", bulkhead.maxConcurrentCalls());
        } else if (kind instanceof SpanKind.RunTest test) {
            json.writeStringProperty("kind", "run_test")
                    .writeStringProperty("measure", test.measure().getLabel());
            writeStrings(json, "services", test.services());
            json.writeNumberProperty("at_least", test.atLeast());
        } else if (kind instanceof SpanKind.Deadline deadline) {
            json.writeStringProperty("kind", "deadline").writeNumberProperty("timeout_ms", deadline.timeoutMs());
        } else if (kind instanceof SpanKind.Race race) {
            json.writeStringProperty("kind", "race").writeArrayPropertyStart("branches");
            for (SpanKind.Race.Branch branch : race.branches()) {
                json.writeStartObject().writeStringProperty("name", branch.name());
                json.writeNumberProperty("offset_ms", branch.offsetMs()).writeEndObject();
            }
            json.writeEndArray().writeNumberProperty("min_success", race.minSuccess());
            writeStrings(json, "successes", race.successes());
            writeOptional(json, "failure_result", race.failureResult());
        } else if (kind instanceof SpanKind.CounterAdd add) {
            json.writeStringProperty("kind", "counter_add").writeStringProperty("key", add.key());
        } else if (kind instanceof SpanKind.CounterTest test) {
            json.writeStringProperty("kind", "counter_test").writeStringProperty("key", test.key());
            json.writeNumberProperty("at_least", test.atLeast());
            writeFlag(json, "final", test.isFinal());
        } else if (kind instanceof SpanKind.AttributeTest test) {
            json.writeStringProperty("kind", "attribute_test").writeStringProperty("key", test.key());
            writeStrings(json, "values", test.values());
        } else {
            throw new IllegalArgumentException("span kind " + kind + " has no JSON encoding");
        }
    }

    private static void writeOptional(JsonGenerator json, String name, @Nullable String value) {
        if (value != null) {
            json.writeStringProperty(name, value);
        }
    }

    private static void writeFlag(JsonGenerator json, String name, boolean value) {
        if (value) {
            json.writeBooleanProperty(name, true);
        }
    }

    private static void writeStrings(JsonGenerator json, String name, List<String> values) {
        json.writeArrayPropertyStart(name);
        values.forEach(json::writeString);
        json.writeEndArray();
    }

    private static ByteArrayOutputStream encodeJson(Consumer<JsonGenerator> writer) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            writer.accept(json);
        }
        return output;
    }
}
