package org.ldfi.lineage;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.SpanExports;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** A derived trace without the spans that its failed exports lose, so that it gives the cause of the real run. */
public final class SurvivingTrace {
    /** Starts the names of {@link FailureTracer#TELEMETRY_SPAN}, and of the spans that nest ranges of its steps. */
    private static final String TELEMETRY_PREFIX = "(telemetry";

    private final TraceNode root;
    private final Set<String> lostServices = new HashSet<>();
    private boolean hasLateHandler;

    public SurvivingTrace(TraceNode root, SpanExports exports) {
        this.root = root;
        if (!exports.servicesByStep().isEmpty()) {
            collectLostServices(root, exports);
        }
    }

    private void collectLostServices(TraceNode span, SpanExports exports) {
        for (TraceNode child : span.getChildren()) {
            if (FailureTracer.isFailure(child.getResult())) {
                lostServices.addAll(exports.servicesByStep().getOrDefault(child.getName(), List.of()));
                if (child.getName().startsWith(TELEMETRY_PREFIX)) {
                    collectLostServices(child, exports);
                }
            }
        }
    }

    public TraceNode getRoot() {
        return lostServices.isEmpty() ? root : new Node(root);
    }

    /** Returns whether spans are lost, and a reader of {@link #getRoot} has reached a handler that succeeds after its attempt has ended. */
    public boolean hasLateHandler() {
        return hasLateHandler;
    }

    private final class Node implements TraceNode {
        private final TraceNode span;
        private @Nullable List<TraceNode> children;

        Node(TraceNode span) {
            this.span = span;
        }

        @Override
        public String getName() {
            return span.getName();
        }

        @Override
        public SpanKind getKind() {
            return span.getKind();
        }

        @Override
        public String getResult() {
            return span.getResult();
        }

        @Override
        public long getStartMs() {
            return span.getStartMs();
        }

        @Override
        public long getEndMs() {
            return span.getEndMs();
        }

        @Override
        public int getStage() {
            return span.getStage();
        }

        @Override
        public @Nullable String getGroup() {
            return span.getGroup();
        }

        @Override
        public List<TraceNode> getChildren() {
            if (children == null) {
                children = listChildren();
            }
            return children;
        }

        private List<TraceNode> listChildren() {
            if (span.getKind() instanceof SpanKind.Rpc rpc) {
                if (lostServices.contains(SpanNames.getServiceName(rpc.instance()))) {
                    return List.of();
                }
                hasLateHandler |= span.getChildren().stream()
                        .anyMatch(handler ->
                                handler.getEndMs() > span.getEndMs() && !FailureTracer.isFailure(handler.getResult()));
            }
            return span.getChildren().stream().<TraceNode>map(Node::new).toList();
        }
    }
}
