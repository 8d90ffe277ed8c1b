package org.ldfi.report.diagnosis;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Cause;
import org.ldfi.model.Exchange;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;
import org.ldfi.report.diagnosis.Diagnosis.Kind;
import org.ldfi.report.diagnosis.Diagnosis.Node;
import org.ldfi.report.diagnosis.Diagnosis.Observation;
import org.ldfi.report.trace.RunNode;

/** Turns a causal slice into a diagnosis's tree, omitting the spans that only repeat their parent or child. */
final class DiagnosisBuilder {
    private final Set<AlignedNode> selectedNodes;
    private final AlignedNode origin;
    private final Map<String, Exchange> exchangesByPath;

    private DiagnosisBuilder(
            Set<AlignedNode> selectedNodes, AlignedNode origin, Map<String, Exchange> exchangesByPath) {
        this.exchangesByPath = exchangesByPath;
        this.selectedNodes = selectedNodes;
        this.origin = origin;
    }

    static Node buildTree(
            RunNode failingRoot,
            @Nullable RunNode passingRoot,
            FaultSet faults,
            Cause cause,
            Map<String, Exchange> exchangesByPath) {
        AlignedNode root = AlignedNode.alignNodes(failingRoot, passingRoot);
        AlignedNode origin = root;
        FailurePath path = FailurePath.traceFailure(failingRoot.span());
        // Structured evidence and earlier releases give the cause that disregards the faults.
        if (!path.cause().service().equals(cause.service())
                || !path.cause().subject().equals(cause.subject())) {
            path = FailurePath.traceFailure(failingRoot.span(), faults);
        }
        for (TraceNode span : path.nodes()) {
            origin = origin.children.stream()
                    .filter(child -> child.getSpan().equals(span))
                    .findFirst()
                    .orElse(origin);
        }
        Set<AlignedNode> selectedNodes = CausalSlice.selectNodes(root, origin, faults);
        // If every attempt of a call failed, the cause is the step that made them, and not its last attempt.
        AlignedNode step = origin.parent;
        boolean isStepOrigin = origin.getSpan().getKind() instanceof SpanKind.Rpc
                && step != null
                && step.parent != null
                && !step.isHandler();
        DiagnosisBuilder builder =
                new DiagnosisBuilder(selectedNodes, isStepOrigin && step != null ? step : origin, exchangesByPath);
        return builder.buildNode(root, List.of(root));
    }

    /** @param mergedNodes {@code node} and the omitted spans that it stands for; omitted descendants are added */
    private Node buildNode(AlignedNode node, List<AlignedNode> mergedNodes) {
        List<AlignedNode> merged = new ArrayList<>(mergedNodes);
        List<AlignedNode> visibleChildren = new ArrayList<>();
        collectVisibleChildren(node, visibleChildren, merged);
        if (node.parent != null && visibleChildren.size() == 1 && isWrapper(node, visibleChildren.get(0))) {
            merged.add(visibleChildren.get(0));
            return buildNode(visibleChildren.get(0), merged);
        }
        int foldedCallCount = merged.stream()
                .flatMap(member -> member.children.stream())
                .filter(child -> !selectedNodes.contains(child))
                .mapToInt(child -> child.failing == null ? 0 : child.failing.callCount())
                .sum();
        TraceNode span = node.getSpan();
        RunNode run = Objects.requireNonNullElse(node.failing, node.passing);
        Exchange exchange = run.isCall() ? exchangesByPath.get(run.site().path()) : null;
        String entryService = node.parent == null && span.getName().startsWith(FailurePath.ENTRY_PREFIX)
                ? span.getName().substring(FailurePath.ENTRY_PREFIX.length())
                : "";
        return new Node(
                getKind(span.getKind()),
                node.parent == null ? "request" : describeSpan(span),
                span.getKind() instanceof SpanKind.Rpc rpc ? rpc.instance() : "",
                exchange == null ? entryService : exchange.caller(),
                exchange == null ? "" : ExchangeText.describeRequest(exchange),
                toObservation(node.failing),
                toObservation(node.passing),
                node.failing == null
                        ? List.of()
                        : node.failing.faults().stream().map(Fault::getId).toList(),
                SpanNotes.describeNode(node, merged.contains(origin) ? origin : null, selectedNodes),
                node.parent != null && merged.contains(origin),
                foldedCallCount,
                mergeRetries(visibleChildren.stream()
                        .map(child -> buildNode(child, List.of(child)))
                        .toList()));
    }

    /** Replaces each run of retries that have the same result, and nothing to show, with one node. */
    private static List<Node> mergeRetries(List<Node> nodes) {
        List<Node> merged = new ArrayList<>();
        for (int start = 0, end = 1; start < nodes.size(); start = end++) {
            while (end < nodes.size() && isSameRetry(nodes.get(start), nodes.get(end))) {
                end++;
            }
            merged.add(end - start == 1 ? nodes.get(start) : combineRetries(nodes.subList(start, end)));
        }
        return merged;
    }

    private static boolean isSameRetry(Node first, Node next) {
        return isPlainRetry(first)
                && isPlainRetry(next)
                && SpanNames.getCallName(first.label()).equals(SpanNames.getCallName(next.label()))
                && Objects.requireNonNull(first.failing())
                        .result()
                        .equals(Objects.requireNonNull(next.failing()).result());
    }

    private static boolean isPlainRetry(Node node) {
        return node.kind() == Kind.CALL
                && node.passing() == null
                && node.faults().isEmpty()
                && node.children().isEmpty()
                && !node.origin();
    }

    private static Node combineRetries(List<Node> retries) {
        Node first = retries.get(0);
        Node last = retries.get(retries.size() - 1);
        Observation start = Objects.requireNonNull(first.failing());
        return new Node(
                Kind.CALL,
                first.label() + " to "
                        + last.label()
                                .substring(SpanNames.getCallName(last.label()).length()),
                "",
                first.caller(),
                first.request(),
                new Observation(
                        start.result(),
                        start.startMs(),
                        Objects.requireNonNull(last.failing()).endMs()),
                null,
                List.of(),
                retries.size() + " retries",
                false,
                retries.stream().mapToInt(Node::foldedCallCount).sum(),
                List.of());
    }

    private void collectVisibleChildren(AlignedNode node, List<AlignedNode> visible, List<AlignedNode> merged) {
        for (AlignedNode child : node.children) {
            if (!selectedNodes.contains(child)) {
                continue;
            }
            if (isTransparent(child, node)) {
                merged.add(child);
                collectVisibleChildren(child, visible, merged);
            } else {
                visible.add(child);
            }
        }
    }

    /** Returns whether {@code node} is a handler, or a span with a generated name that passes a result through. */
    private boolean isTransparent(AlignedNode node, AlignedNode parent) {
        TraceNode span = node.getSpan();
        if (node.isHandler()) {
            return true;
        }
        return span.getKind() instanceof SpanKind.Internal
                && SpanNames.isGeneratedName(span.getName())
                && (span.getResult().equals(parent.getSpan().getResult())
                        || node.children.stream()
                                .anyMatch(child -> selectedNodes.contains(child)
                                        && child.getSpan().getResult().equals(span.getResult())));
    }

    /** Returns whether {@code node} is a step that adds nothing to its only attempt or counter addition. */
    private static boolean isWrapper(AlignedNode node, AlignedNode child) {
        TraceNode span = node.getSpan();
        TraceNode childSpan = child.getSpan();
        return span.getKind() instanceof SpanKind.Internal
                && span.getResult().equals(childSpan.getResult())
                && (childSpan.getKind() instanceof SpanKind.CounterAdd
                        || childSpan.getName().startsWith(span.getName() + "@"));
    }

    private static Kind getKind(SpanKind kind) {
        if (kind instanceof SpanKind.Rpc) {
            return Kind.CALL;
        }
        if (kind instanceof SpanKind.CounterAdd) {
            return Kind.COUNTER;
        }
        return kind instanceof SpanKind.CounterTest || kind instanceof SpanKind.AttributeTest
                ? Kind.CONDITION
                : Kind.STEP;
    }

    static String describeSpan(TraceNode span) {
        if (span.getKind() instanceof SpanKind.CounterAdd add) {
            return add.key() + " += 1";
        }
        if (span.getKind() instanceof SpanKind.CounterTest test) {
            return test.key() + " >= " + test.atLeast() + (test.isFinal() ? " at the end" : "");
        }
        if (span.getKind() instanceof SpanKind.AttributeTest test) {
            return test.key() + " in " + test.values();
        }
        if (span.getKind() instanceof SpanKind.Deadline deadline) {
            return "deadline of " + deadline.timeoutMs() + " ms";
        }
        return span.getName();
    }

    private static @Nullable Observation toObservation(@Nullable RunNode run) {
        return run == null
                ? null
                : new Observation(
                        run.span().getResult(),
                        run.span().getStartMs(),
                        run.span().getEndMs());
    }
}
