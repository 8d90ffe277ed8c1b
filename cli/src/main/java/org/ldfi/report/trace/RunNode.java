package org.ldfi.report.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * A span with its children and the faults injected at it.
 *
 * @param site this span's attempt or, if it is not an {@code rpc}, the nearest one above it
 * @param callCount the {@code rpc} spans in this subtree
 */
public record RunNode(TraceNode span, CallSite site, List<Fault> faults, List<RunNode> children, int callCount) {
    /** Deeper spans are omitted. This bounds the recursion here and the nesting of the JSON that holds a diagnosis. */
    private static final int MAX_DEPTH = 200;

    /** Indexes the trace that a run of {@code faults} gave. */
    public static RunNode build(TraceNode root, FaultSet faults) {
        return buildSubtree(root, new CallSite("", "", ""), faults, 0);
    }

    private static RunNode buildSubtree(TraceNode span, CallSite parentSite, FaultSet faults, int depth) {
        CallSite site = parentSite;
        List<Fault> injectedFaults = new ArrayList<>(0);
        int callCount = 0;
        if (span.getKind() instanceof SpanKind.Rpc rpc) {
            String path = parentSite.path().isEmpty() ? span.getName() : parentSite.path() + "/" + span.getName();
            site = new CallSite(path, parentSite.instance(), rpc.instance());
            callCount++;
            for (Fault fault : faults.faults()) {
                if (site.isAffectedBy(fault, rpc.destination())) {
                    injectedFaults.add(fault);
                }
            }
        }
        List<RunNode> children = new ArrayList<>();
        if (depth < MAX_DEPTH) {
            for (TraceNode childSpan : SpanNames.listChildrenThroughAttempts(span)) {
                RunNode child = buildSubtree(childSpan, site, faults, depth + 1);
                children.add(child);
                callCount += child.callCount();
            }
        }
        return new RunNode(span, site, injectedFaults, children, callCount);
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
