package org.ldfi.targets.external;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Stub;
import tools.jackson.core.JsonGenerator;

/** Encodes the message of the target protocol that asks for a probe. */
final class ProbeWriter {
    private ProbeWriter() {}

    /** Returns the line that asks a target for {@code probe}, with its line feed. */
    static byte[] encodeProbe(long id, Probe probe) {
        return EvidenceWriter.encodeLine(json -> {
            json.writeStartObject().writeNumberProperty("id", id).writeNumberProperty("seed", probe.seed());
            json.writeArrayPropertyStart("sessions");
            for (Probe.Session session : probe.sessions()) {
                json.writeStartArray();
                writeInvocation(json, session.invocation(), session.trueTests());
                json.writeEndArray();
            }
            json.writeEndArray().writeEndObject();
        });
    }

    private static void writeInvocation(JsonGenerator json, Invocation invocation, @Nullable Set<String> trueTests) {
        json.writeStartObject().writeStringProperty("mode", formatLabel(invocation.mode()));
        EvidenceWriter.writeRequestAndFaults(json, invocation.request(), invocation.faults());
        Invocation.Callee callee = invocation.callee();
        if (callee != null) {
            json.writeObjectPropertyStart("callee").writeStringProperty("path", callee.path());
            json.writeStringProperty("instance", callee.instance()).writeStringProperty("input", callee.input());
            json.writeEndObject();
        }
        if (trueTests != null) {
            json.writeArrayPropertyStart("true_tests");
            new TreeSet<>(trueTests).forEach(json::writeString);
            json.writeEndArray();
        }
        Map<String, Stub> stubs = new TreeMap<>(invocation.callStubs());
        stubs.putAll(invocation.stubs());
        json.writeObjectPropertyStart("stubs");
        stubs.forEach((name, stub) -> {
            json.writeObjectPropertyStart(name).writeStringProperty("action", formatLabel(stub.action()));
            if (stub.result() != null) {
                json.writeStringProperty("result", stub.result());
            }
            json.writeNumberProperty("delay_ms", stub.delayMs()).writeEndObject();
        });
        json.writeEndObject().writeEndObject();
    }

    private static String formatLabel(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
