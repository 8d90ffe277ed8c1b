package org.ldfi.mesh.emulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.ldfi.model.Evidence;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/**
 * Reduces the emulator's evidence to plain evidence. Siblings are numbered by start time and name, so that ids do not show
 * the order of the mesh's steps. Noise accumulates along each causal chain; timeouts, deadlines and the delays of stubs
 * keep their length.
 */
final class PlainTrace {
    private static final long LOST_PARENT = -1;
    private static final Comparator<Node> SIBLING_ORDER =
            Comparator.<Node>comparingLong(node -> node.startMs).thenComparing(node -> node.name);

    private final RequestDigests digests;
    private final Request request;
    private final double noise;
    private final SplittableRandom random;
    private final List<Span> spans = new ArrayList<>();
    private List<Span> source = List.of();
    private int cursor;

    /** A visible span with its reported times. */
    private static final class Node {
        private final Span span;
        private final String name;
        private final List<Node> children = new ArrayList<>();
        private long startMs;
        private long endMs;

        Node(Span span, String name) {
            this.span = span;
            this.name = name;
        }
    }

    PlainTrace(RequestDigests digests, Request request, int noisePercent, SplittableRandom random) {
        this.digests = digests;
        this.request = request;
        this.noise = noisePercent / 100.0;
        this.random = random;
    }

    /** The spans of {@code evidence} are in preorder. A span after the root's tree has lost an ancestor. */
    Evidence convert(Evidence evidence) {
        source = evidence.spans();
        List<Node> roots = new ArrayList<>();
        while (cursor < source.size()) {
            visitTree(roots);
        }
        String result = roots.get(0).span.result();
        if (result.startsWith(Results.ENTRY_PREFIX)
                && ExceededMaximum.findCounter(result).isEmpty()) {
            // The tests of the maxima were all false, and the client's result stands.
            roots.get(0)
                    .children
                    .removeIf(child -> child.span.kind() instanceof SpanKind.CounterTest test && test.isFinal());
        }
        removeLaterChecks(roots.get(0));
        roots.subList(1, roots.size()).sort(SIBLING_ORDER);
        addSpans(roots.get(0), Span.NO_PARENT);
        roots.subList(1, roots.size()).forEach(orphan -> addSpans(orphan, LOST_PARENT));
        // Unlike the root's reported result, the reason names every counter that is out of its bounds.
        String reason = evidence.reason() == null ? null : result;
        return new Evidence(evidence.passed(), reason, null, false, false, spans);
    }

    private void visitTree(List<Node> roots) {
        Span span = source.get(cursor);
        visitSpan((double) span.startMs(), true, "", roots, roots);
    }

    /** Consumes the span at the cursor with its subtree, adds its visible part to {@code siblings}, and returns its end. */
    private double visitSpan(
            double startMs, boolean isVisible, String pathPrefix, List<Node> siblings, List<Node> roots) {
        Span span = source.get(cursor++);
        // An access is named by its path below the handler, as a probe names it.
        Node node = isVisible ? new Node(span, isAccess(span) ? pathPrefix + span.name() : span.name()) : null;
        if (node != null) {
            siblings.add(node);
        }
        boolean isRpc = span.kind() instanceof SpanKind.Rpc;
        // The start of the current stage, and the last end that the span has waited for: exact and reported.
        long exactStageMs = span.startMs();
        long exactEndMs = span.startMs();
        double stageMs = startMs;
        double endMs = startMs;
        int stage = 0;
        while (cursor < source.size() && source.get(cursor).parent() >= span.id()) {
            Span child = source.get(cursor);
            if (child.parent() != span.id()) {
                visitTree(roots);
                continue;
            }
            if (child.stage() != stage) {
                stage = child.stage();
                stageMs = endMs;
                exactStageMs = exactEndMs;
            }
            double childEndMs = visitSpan(
                    stageMs + addNoise(child.startMs() - exactStageMs),
                    isRpc || child.kind() instanceof SpanKind.Rpc || (noise == 0 && isAccess(child)),
                    isVisible ? "" : pathPrefix + span.name() + "/",
                    node == null ? siblings : node.children,
                    roots);
            if (child.endMs() <= span.endMs()) {
                endMs = Math.max(endMs, childEndMs);
                exactEndMs = Math.max(exactEndMs, child.endMs());
            }
        }
        endMs = computeEnd(span, startMs, endMs, span.endMs() - exactEndMs);
        if (node != null) {
            node.startMs = Math.round(startMs);
            node.endMs = Math.round(endMs);
        }
        return endMs;
    }

    private double computeEnd(Span span, double startMs, double lastEndMs, long restMs) {
        if (span.kind() instanceof SpanKind.Rpc rpc) {
            if (span.result().equals(Results.TIMEOUT)) {
                return startMs + span.endMs() - span.startMs();
            }
            long networkMs = Math.min(restMs, (span.childCount() == 0 ? 2 : 1) * rpc.latencyMs());
            return lastEndMs + addNoise(networkMs) + restMs - networkMs;
        }
        return lastEndMs + (span.kind() instanceof SpanKind.Deadline ? restMs : addNoise(restMs));
    }

    private double addNoise(long delayMs) {
        return noise == 0 || delayMs == 0 ? delayMs : delayMs * (1 + noise * random.nextDouble(-1, 1));
    }

    private void addSpans(Node node, long parent) {
        Span span = node.span;
        SpanKind kind = isAccess(span) ? span.kind() : SpanKind.Internal.PLAIN;
        int childCount = node.children.size();
        if (span.kind() instanceof SpanKind.Rpc rpc) {
            kind = SpanKind.Rpc.ofPlain(rpc.instance(), digests.getDigest(Objects.requireNonNull(rpc.input()), request))
                    .withEndpoint(rpc.endpoint());
            childCount = span.childCount();
        }
        int id = spans.size();
        spans.add(
                new Span(id, parent, node.name, node.startMs, node.endMs, maskResult(span), childCount, 0, null, kind));
        node.children.sort(SIBLING_ORDER);
        node.children.forEach(child -> addSpans(child, id));
    }

    /** The inferred search runs every path through the final check, so that check ends at the first bound that is broken. */
    private static void removeLaterChecks(Node root) {
        root.children.stream()
                .map(child -> child.span)
                .filter(span -> span.kind() instanceof SpanKind.CounterTest test
                        && test.isFinal()
                        && span.result().equals(Results.TRUE)
                                == span.name().startsWith(SpanKind.CounterTest.MAXIMUM_PREFIX))
                .mapToInt(Span::stage)
                .min()
                .ifPresent(stage ->
                        root.children.removeIf(child -> child.span.kind() instanceof SpanKind.CounterTest test
                                && test.isFinal()
                                && child.span.stage() > stage));
    }

    /** The root names only the first failed check. With noise, no counter is declared, so it names none. */
    private String maskResult(Span span) {
        String result = span.result();
        boolean isCheck = result.startsWith(ExceededMaximum.COUNTER_PREFIX);
        if (span.parent() != Span.NO_PARENT
                || !(isCheck || ExceededMaximum.findCounter(result).isPresent())) {
            return result;
        }
        if (noise != 0) {
            return Results.FINAL_CHECK_FAILED;
        }
        return isCheck ? ExceededMaximum.removeCounters(result) : result.split(", ", 2)[0];
    }

    /** A test with a threshold of 0 is always true, so it reads nothing. */
    private static boolean isAccess(Span span) {
        return span.kind() instanceof SpanKind.CounterAdd
                || (span.kind() instanceof SpanKind.CounterTest test && test.atLeast() > 0);
    }
}
