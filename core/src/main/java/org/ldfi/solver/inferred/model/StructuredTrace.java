package org.ldfi.solver.inferred.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.ldfi.model.Evidence;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.inferred.model.Execution.Attempt;

/**
 * Writes a predicted whole run as structured evidence, so that the guarded search can treat the model as a target. Each node
 * is an internal span. Its input is the {@link Influence} of the earlier features on its own decisions, and its result is the
 * influence of its own features on the later decisions.
 */
public final class StructuredTrace {
    private final SiteDigests digests;
    private final List<Span> spans = new ArrayList<>();

    /** A span whose children are being written. */
    private final class OpenSpan {
        private final int id = spans.size();
        private final long parentId;
        private final int stage;
        private int childCount;
        private int stageCount;

        OpenSpan(long parentId, int stage) {
            this.parentId = parentId;
            this.stage = stage;
            spans.add(PLACEHOLDER);
        }

        /** Opens a child in a stage of its own. */
        OpenSpan openNextChild() {
            stageCount++;
            return openConcurrentChild();
        }

        OpenSpan openConcurrentChild() {
            childCount++;
            return new OpenSpan(id, stageCount - 1);
        }

        void close(String name, long startMs, long endMs, String result, SpanKind kind) {
            spans.set(id, new Span(id, parentId, name, startMs, endMs, result, childCount, stage, null, kind));
        }
    }

    private static final Span PLACEHOLDER = new Span(0, 0, "", 0, 0, "", 0, 0, null, SpanKind.Internal.PLAIN);

    private StructuredTrace(SiteDigests digests) {
        this.digests = digests;
    }

    public static Evidence createEvidence(Execution client, SiteDigests digests) {
        StructuredTrace trace = new StructuredTrace(digests);
        OpenSpan root = trace.new OpenSpan(Span.NO_PARENT, 0);
        trace.writeHandler(client, root.openNextChild(), "client");
        client.finalTests.forEach(test -> writeAccess(test, root));
        String result = client.getValue();
        root.close("run", 0, client.endMs, result, SpanKind.Internal.PLAIN);
        return new Evidence(result.equals(Results.PASS), null, null, true, false, trace.spans);
    }

    /** Returns the evidence of a handler that ran in isolation. */
    public static Evidence createHandlerEvidence(Execution execution, SiteDigests digests) {
        StructuredTrace trace = new StructuredTrace(digests);
        trace.writeHandler(execution, trace.new OpenSpan(Span.NO_PARENT, 0), "handler");
        return new Evidence(true, null, null, true, false, trace.spans);
    }

    /** Returns the name of the span of the access {@code accessName}, which unlike that name cannot hold a slash. */
    public static String formatSpanName(String accessName) {
        return "access-" + formatDigest(Digests.mixString(0, accessName));
    }

    private void writeHandler(Execution execution, OpenSpan span, String name) {
        Node body = execution.site.getModel().getBody();
        if (body != null) {
            writeNode(execution, body, span.openNextChild());
        }
        span.close(name, execution.startMs, execution.endMs, execution.value, SpanKind.Internal.PLAIN);
    }

    private void writeNode(Execution execution, Node node, OpenSpan span) {
        Execution.NodeRun run = execution.getRun(node);
        if (node instanceof Node.Call call) {
            writeCall(execution, call, span);
        } else if (node instanceof Node.Accesses group) {
            writeAccesses(execution, group.accesses(), span);
        } else if (node instanceof Node.Pair pair) {
            writeNode(execution, pair.first(), span.openNextChild());
            writeNode(execution, pair.second(), pair.isParallel() ? span.openConcurrentChild() : span.openNextChild());
        } else if (node instanceof Node.Deadline deadline) {
            OpenSpan timer = span.openNextChild();
            OpenSpan child = timer.openNextChild();
            writeNode(execution, deadline.child(), child);
            boolean isExpired = Values.EXPIRED.equals(run.features()[node.getFeature()]);
            String result = isExpired ? Results.TIMEOUT : spans.get(child.id).result();
            timer.close("deadline", run.startMs(), run.endMs(), result, new SpanKind.Deadline(deadline.timeoutMs()));
        }
        long input = digestInfluence(execution, run, 0, node.from(), node.from(), node.to());
        long result = digestInfluence(execution, run, node.from(), node.to(), node.to(), Integer.MAX_VALUE);
        span.close(
                "node-" + node.getFeature(),
                run.startMs(),
                run.endMs(),
                formatDigest(result),
                createKind(execution, node.getFeature(), input));
    }

    /**
     * Each attempt that may be retried has a span that also holds its accesses and decides on the next one. That span's result
     * hides why the attempt is retried, so that the search needs the sum of the attempts' histories and not their product.
     */
    private void writeCall(Execution execution, Node.Call call, OpenSpan span) {
        Execution.NodeRun run = execution.getRun(call);
        Attempt attempt = execution.attemptsByFeature[call.from()];
        for (int index = 0; attempt != null; index++) {
            if (index + 1 == call.steps().size()) {
                writeAttempt(execution, attempt, span);
                return;
            }
            int feature = attempt.step.feature();
            int nextFeature = attempt.step.getEndFeature();
            Attempt next = execution.attemptsByFeature[nextFeature];
            OpenSpan unit = span.openNextChild();
            writeAttempt(execution, attempt, unit);
            long input = Digests.mixLong(
                    digestInfluence(execution, run, 0, feature, feature + 1, call.to()),
                    digestInfluence(execution, run, call.from(), feature, feature + 1, Integer.MAX_VALUE));
            String result = formatDigest(digestInfluence(
                            execution, run, call.from(), nextFeature, nextFeature + 1, Integer.MAX_VALUE))
                    + (next == null ? " end " + attempt.value : " retry " + digestCallee(execution, next));
            unit.close(
                    "unit-" + index,
                    attempt.startMs,
                    next == null ? run.endMs() : next.startMs,
                    result,
                    createKind(execution, -1 - feature, Digests.mixLong(input, digestCallee(execution, attempt))));
            attempt = next;
        }
    }

    private void writeAttempt(Execution execution, Attempt attempt, OpenSpan span) {
        Step step = attempt.step;
        OpenSpan rpc = span.openNextChild();
        if (attempt.callee != null) {
            writeHandler(attempt.callee, rpc.openNextChild(), "handler");
        }
        SpanKind kind = new SpanKind.Rpc(
                Objects.requireNonNull(attempt.instance),
                step.timeoutMs(),
                step.latencyMs(),
                formatDigest(digestCallee(execution, attempt)));
        rpc.close(step.name(), attempt.startMs, attempt.endMs, attempt.value, kind);
        writeAccesses(execution, step.accesses(), span);
    }

    private static void writeAccesses(Execution execution, List<Access> accesses, OpenSpan span) {
        for (Access access : accesses) {
            Trace.CounterAccess made = execution.accessesByFeature[access.feature()];
            if (made != null) {
                writeAccess(made, span);
            }
        }
    }

    private static void writeAccess(Trace.CounterAccess access, OpenSpan span) {
        span.openNextChild()
                .close(
                        formatSpanName(access.name()),
                        access.timeMs(),
                        access.timeMs(),
                        access.value(),
                        access.operation().toSpanKind());
    }

    private long digestCallee(Execution execution, Attempt attempt) {
        return digests.getDigest(execution.site.getChild(attempt.step.callName(), attempt.action.subject()));
    }

    private SpanKind createKind(Execution execution, int spanNumber, long input) {
        long digest = Digests.mixLong(Digests.mixLong(digests.getDigest(execution.site), spanNumber), input);
        return new SpanKind.Internal(formatDigest(digest), false);
    }

    private static long digestInfluence(
            Execution execution,
            Execution.NodeRun run,
            int featureFrom,
            int featureTo,
            int decisionFrom,
            int decisionTo) {
        return execution
                .site
                .getModel()
                .getInfluence(new Influence.Scope(featureFrom, featureTo, decisionFrom, decisionTo))
                .computeDigest(run.features());
    }

    /** The {@code input} of an attempt is the formatted digest of the site that it reaches. */
    public static String formatDigest(long digest) {
        return Long.toHexString(digest);
    }
}
