package org.ldfi.mesh.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.model.Span;

/** The spans of one run, indexed by id, each with the service that recorded it. */
final class SpanCollector {
    private static final int INITIAL_CAPACITY = 128;

    private final BitSet unhandledAttempts = new BitSet();
    private @Nullable Span[] spans = new Span[INITIAL_CAPACITY];
    private int[] serviceIndexes = new int[INITIAL_CAPACITY];
    private int spanCount;

    void addSpan(int serviceIndex, Span span) {
        int id = (int) span.id();
        if (id >= spans.length) {
            spans = Arrays.copyOf(spans, 2 * id);
            serviceIndexes = Arrays.copyOf(serviceIndexes, 2 * id);
        }
        spans[id] = span;
        serviceIndexes[id] = serviceIndex;
        spanCount++;
    }

    /** Notes that the attempt's request started no handler. */
    void markUnhandled(int attemptId) {
        unhandledAttempts.set(attemptId);
    }

    /** Returns the spans in the order of their ids, without those that {@code lostServices} recorded. */
    List<Span> exportSpans(BitSet lostServices) {
        List<Span> exported = new ArrayList<>(spanCount);
        for (int id = 0; id < spans.length; id++) {
            Span span = spans[id];
            if (span != null && (serviceIndexes[id] == CompiledMesh.CLIENT || !lostServices.get(serviceIndexes[id]))) {
                exported.add(unhandledAttempts.get(id) ? clearChildCount(span) : span);
            }
        }
        return exported;
    }

    private static Span clearChildCount(Span span) {
        return new Span(
                span.id(),
                span.parent(),
                span.name(),
                span.startMs(),
                span.endMs(),
                span.result(),
                0,
                span.stage(),
                span.group(),
                span.kind());
    }
}
