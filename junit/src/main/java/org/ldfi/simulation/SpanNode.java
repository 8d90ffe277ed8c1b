package org.ldfi.simulation;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/** A span that is being recorded. */
final class SpanNode {
    final String name;
    final long startMs;
    final int stage;
    final List<SpanNode> children = new ArrayList<>();
    final SpanKind kind;
    int stageCount;
    long endMs;
    String result = "ok";
    /** What the code of a branch has thrown. */
    @Nullable
    Throwable failure;

    SpanNode(String name, SpanKind kind, long startMs, int stage) {
        this.name = name;
        this.kind = kind;
        this.startMs = startMs;
        this.endMs = startMs;
        this.stage = stage;
    }

    /** Ends this deadline with {@code child}, or with {@code timeout} after {@code timeoutMs}. */
    void setDeadlineChild(SpanNode child, long timeoutMs) {
        children.add(child);
        long expiryMs = startMs + timeoutMs;
        boolean hasExpired = child.endMs - startMs > timeoutMs || (child.isTruncated() && child.endMs == expiryMs);
        endMs = hasExpired ? expiryMs : child.endMs;
        result = hasExpired ? "timeout" : child.result;
        failure = hasExpired ? null : child.failure;
    }

    boolean isTruncated() {
        return result.equals(Results.CRASHED);
    }

    /** Ends this span, and its attempts and deadlines that are still open, at the crash time of their instance. */
    void truncateSpan(long crashTimeMs) {
        result = Results.CRASHED;
        endMs = crashTimeMs;
        if (kind instanceof SpanKind.Internal) {
            children.stream()
                    .filter(child -> child.endMs > crashTimeMs)
                    .forEach(child -> child.truncateSpan(crashTimeMs));
        }
    }

    /** Adds this span and then its descendants to {@code spans}, with their indexes as ids. */
    void collectSpans(long parentId, List<Span> spans) {
        int id = spans.size();
        spans.add(new Span(id, parentId, name, startMs, endMs, result, children.size(), stage, null, kind));
        children.forEach(child -> child.collectSpans(id, spans));
    }
}
