package org.ldfi.model;

import org.jspecify.annotations.Nullable;

/**
 * One span of a run's evidence. Times are virtual milliseconds.
 *
 * @param parent the parent's id, or {@link #NO_PARENT} for the root
 * @param childCount how many children the span's owner started, which shows lost spans
 */
public record Span(
        long id,
        long parent,
        String name,
        long startMs,
        long endMs,
        String result,
        int childCount,
        int stage,
        @Nullable String group,
        SpanKind kind) {
    public static final long NO_PARENT = Long.MIN_VALUE;

    public Span withStage(int newStage) {
        return new Span(id, parent, name, startMs, endMs, result, childCount, newStage, group, kind);
    }

    /** Returns this span with other links to its tree. */
    public Span withPosition(long newId, long newParent, int newChildCount) {
        return new Span(newId, newParent, name, startMs, endMs, result, newChildCount, stage, group, kind);
    }
}
