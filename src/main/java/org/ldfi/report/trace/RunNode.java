package org.ldfi.report.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * A span with its children and the faults injected at it.
 *
 * @param path the attempt path of this span or, if it is not an {@code rpc}, of the nearest one above it
 * @param callCount the {@code rpc} spans in this subtree
 */
public record RunNode(TraceNode span, String path, List<Fault> faults, List<RunNode> children, int callCount) {
    /** Deeper spans are omitted. This bounds the recursion here and the nesting of the JSON that holds a story. */
    private static final int MAX_DEPTH = 200;

    /** Indexes the trace that a run of {@code faults} gave. */
    public static RunNode build(TraceNode root, FaultSet faults) {
        return buildSubtree(root, "", faults, 0);
    }

    private static RunNode buildSubtree(TraceNode span, String parentPath, FaultSet faults, int depth) {
        String path = parentPath;
        List<Fault> injectedFaults = new ArrayList<>(0);
        int callCount = 0;
        if (span.getKind() instanceof SpanKind.Rpc rpc) {
            path = parentPath.isEmpty() ? span.getName() : parentPath + "/" + span.getName();
            callCount++;
            for (Fault fault : faults.faults()) {
                if (fault.subject().equals(fault.kind() == FaultKind.CRASH ? rpc.instance() : path)) {
                    injectedFaults.add(fault);
                }
            }
        }
        List<RunNode> children = new ArrayList<>();
        if (depth < MAX_DEPTH) {
            for (TraceNode childSpan : span.getChildren()) {
                RunNode child = buildSubtree(childSpan, path, faults, depth + 1);
                children.add(child);
                callCount += child.callCount();
            }
        }
        return new RunNode(span, path, injectedFaults, children, callCount);
    }

    public boolean isCall() {
        return span.getKind() instanceof SpanKind.Rpc;
    }

    public long getDurationMs() {
        return span.getEndMs() - span.getStartMs();
    }

    /** Returns the faults injected anywhere in this subtree. */
    public FaultSet collectFaults() {
        List<Fault> injectedFaults = new ArrayList<>();
        visitSubtree(node -> injectedFaults.addAll(node.faults()));
        return new FaultSet(injectedFaults);
    }

    public void visitSubtree(Consumer<RunNode> visitor) {
        visitor.accept(this);
        children.forEach(child -> child.visitSubtree(visitor));
    }
}
