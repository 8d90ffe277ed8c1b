package org.ldfi.solver.guarded.family;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** A span that starts at time 0, and whose children are computed once, when they are first read. */
final class LazyTraceNode implements TraceNode {
    private final String name;
    private final SpanKind kind;
    private final String result;
    private final int stage;
    private final long endMs;
    private final Supplier<List<TraceNode>> childSupplier;
    private @Nullable List<TraceNode> children;

    LazyTraceNode(
            String name, SpanKind kind, String result, int stage, long endMs, Supplier<List<TraceNode>> childSupplier) {
        this.name = name;
        this.kind = kind;
        this.result = result;
        this.stage = stage;
        this.endMs = endMs;
        this.childSupplier = childSupplier;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public SpanKind getKind() {
        return kind;
    }

    @Override
    public String getResult() {
        return result;
    }

    @Override
    public long getStartMs() {
        return 0;
    }

    @Override
    public long getEndMs() {
        return endMs;
    }

    @Override
    public int getStage() {
        return stage;
    }

    @Override
    public @Nullable String getGroup() {
        return null;
    }

    @Override
    public List<TraceNode> getChildren() {
        if (children == null) {
            children = childSupplier.get();
        }
        return children;
    }
}
