package org.ldfi.lineage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CodePointOrder;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** A span of a run's evidence, linked to its children. */
final class SpanNode implements TraceNode {
    final Span span;
    List<SpanNode> children = List.of();
    /** A hash of the names from the root down to this span. */
    long positionHash;
    /** The nearest enclosing rpc span. */
    RpcScope scope;

    SpanNode(Span span, RpcScope scope) {
        this.span = span;
        this.scope = scope;
    }

    void addChild(SpanNode child) {
        if (children.isEmpty()) {
            children = List.of(child);
            return;
        }
        if (children.size() == 1) {
            children = new ArrayList<>(children);
        }
        children.add(child);
    }

    void sortChildren() {
        if (children.size() > 1) {
            children.sort(SpanNode::compareSiblings);
        }
    }

    private static int compareSiblings(SpanNode left, SpanNode right) {
        int order = Integer.compare(left.span.stage(), right.span.stage());
        return order != 0 ? order : CodePointOrder.compare(left.span.name(), right.span.name());
    }

    @Override
    public String getName() {
        return span.name();
    }

    @Override
    public SpanKind getKind() {
        return span.kind();
    }

    @Override
    public String getResult() {
        return span.result();
    }

    @Override
    public long getStartMs() {
        return span.startMs();
    }

    @Override
    public long getEndMs() {
        return span.endMs();
    }

    @Override
    public int getStage() {
        return span.stage();
    }

    @Override
    public @Nullable String getGroup() {
        return span.group();
    }

    @Override
    @SuppressWarnings("unchecked") // Callers only read the list.
    public List<TraceNode> getChildren() {
        return (List<TraceNode>) (List<? extends TraceNode>) children;
    }
}
