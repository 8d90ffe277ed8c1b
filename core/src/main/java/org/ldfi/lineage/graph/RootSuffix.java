package org.ldfi.lineage.graph;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.SpanNames;
import org.ldfi.lineage.graph.proto.RootSuffixMessage;
import org.ldfi.model.Cause;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * The root's last stages in a run that has lost spans, from the stage in which its failure originates. The earlier stages are the
 * <em>prefix</em>. Two runs of one fault set with equal {@linkplain #hashInputs inputs} have the same suffix, and so fail with the same
 * cause. journal/shared-incomplete-runs.md has the argument.
 */
public final class RootSuffix {
    private final int prefixSize;
    private final List<SpanKind.AttributeTest> attributeTests;
    private final Set<String> testedCounters;
    private final boolean usesCounters;

    private RootSuffix(RootSuffixMessage.Builder message) {
        prefixSize = message.getPrefixSize();
        attributeTests = message.getAttributeTestsList().stream()
                .map(ActionCodec::decodeTest)
                .toList();
        testedCounters = Set.copyOf(message.getTestedCountersList());
        usesCounters = message.getAddsToCounter() || !testedCounters.isEmpty();
    }

    /** Returns nothing unless the spans that remain show a failure, and all that its suffix has read. */
    static Optional<RootSuffixMessage> describeSuffix(CheckedEvidence checked, Set<String> lostAttempts) {
        TraceNode root = checked.root();
        Cause cause = checked.judgement().cause();
        if (root == null || cause == null || root.getResult().equals(Results.PASS)) {
            return Optional.empty();
        }
        FailurePath path = FailurePath.traceFailure(root);
        if (path.nodes().size() == 1 || !path.cause().computeId().equals(cause.computeId())) {
            return Optional.empty();
        }
        // The cause depends on all attempts of the failed call.
        String callName = SpanNames.getCallName(path.nodes().get(1).getName());
        int firstStage = root.getChildren().stream()
                .filter(child -> SpanNames.getCallName(child.getName()).equals(callName))
                .mapToInt(TraceNode::getStage)
                .min()
                .orElseThrow();
        List<TraceNode> suffix = root.getChildren().stream()
                .filter(child -> child.getStage() >= firstStage)
                .toList();
        RootSuffixMessage.Builder message = RootSuffixMessage.newBuilder()
                .setPrefixSize(root.getChildren().size() - suffix.size())
                .setFindingId(cause.computeId())
                .setHasLostSpans(suffix.stream().anyMatch(child -> containsAttempt(child, lostAttempts)));
        return addInput(root.getKind(), message) && suffix.stream().allMatch(child -> addInputs(child, message))
                ? Optional.of(message.build())
                : Optional.empty();
    }

    /** Returns nothing if a lost span reads more than attributes and counters. {@code root} must derive each attempt that lost spans in the suffix. */
    public static Optional<RootSuffix> decodeSuffix(RootSuffixMessage message, Derivation root) {
        RootSuffixMessage.Builder completed = message.toBuilder();
        boolean isSupported = !message.getHasLostSpans()
                || Arrays.stream(root.steps).skip(message.getPrefixSize()).allMatch(step -> addInputs(step, completed));
        return isSupported ? Optional.of(new RootSuffix(completed)) : Optional.empty();
    }

    /** Returns a hash of all that the suffix reads besides the faults, or nothing unless {@code root} derives the whole prefix. */
    public OptionalLong hashInputs(Derivation root, Request request) {
        if (root.steps.length < prefixSize) {
            return OptionalLong.empty();
        }
        long hash = prefixSize;
        long startMs = 0;
        for (int index = 0; index < prefixSize; index++) {
            Derivation.Step step = root.steps[index];
            if (step.run().undetermined || (step.child() instanceof Child.CounterTest test && test.isFinal)) {
                return OptionalLong.empty();
            }
            hash = Keys.combine(Keys.combine(hash, step.child().slotKey), step.run().result);
            startMs = Math.max(startMs, step.startMs() + step.run().durationMs);
        }
        for (int index = 0; usesCounters && index < prefixSize; index++) {
            Derivation.Step step = root.steps[index];
            if (step.run().hasCounterTestAfter(startMs - step.startMs())) {
                // That test may see an addition of the suffix, which root lacks.
                return OptionalLong.empty();
            }
            hash += hashAdditions(step, -startMs);
        }
        for (SpanKind.AttributeTest test : attributeTests) {
            hash = Keys.combine(hash, test.matches(request) ? 1 : 0);
        }
        return OptionalLong.of(hash);
    }

    /** @param parentStartMs counted from the start of the suffix. No test in it can tell the times of earlier additions apart. */
    private long hashAdditions(Derivation.Step step, long parentStartMs) {
        long startMs = parentStartMs + step.startMs();
        if (step.child().spec.kind() instanceof SpanKind.CounterAdd add && testedCounters.contains(add.key())) {
            return Keys.combine(Keys.hashText(add.key()), Math.max(-1, startMs));
        }
        return step.run().addFilter == 0
                ? 0
                : Arrays.stream(step.run().steps)
                        .mapToLong(child -> hashAdditions(child, startMs))
                        .sum();
    }

    private static boolean containsAttempt(TraceNode span, Set<String> names) {
        return span.getKind() instanceof SpanKind.Rpc
                ? names.contains(span.getName())
                : span.getChildren().stream().anyMatch(child -> containsAttempt(child, names));
    }

    private static boolean addInputs(TraceNode span, RootSuffixMessage.Builder message) {
        return addInput(span.getKind(), message)
                && span.getChildren().stream().allMatch(child -> addInputs(child, message));
    }

    private static boolean addInputs(Derivation.Step step, RootSuffixMessage.Builder message) {
        return !(step.child() instanceof Child.Internal internal && internal.rule.isOpaque())
                && addInput(step.child().spec.kind(), message)
                && Arrays.stream(step.run().steps).allMatch(child -> addInputs(child, message));
    }

    /** Returns false if a span of this {@code kind} may depend on the prefix in a way that {@link #hashInputs} does not cover. */
    private static boolean addInput(SpanKind kind, RootSuffixMessage.Builder message) {
        if (kind instanceof SpanKind.AttributeTest test) {
            if (!message.getAttributeTestsList().contains(ActionCodec.encodeTest(test))) {
                message.addAttributeTests(ActionCodec.encodeTest(test));
            }
        } else if (kind instanceof SpanKind.CounterTest test) {
            if (!message.getTestedCountersList().contains(test.key())) {
                message.addTestedCounters(test.key());
            }
        } else if (kind instanceof SpanKind.CounterAdd) {
            message.setAddsToCounter(true);
        } else if (kind instanceof SpanKind.Internal internal) {
            return !internal.opaque();
        } else if (kind instanceof SpanKind.Rpc rpc) {
            return rpc.input() != null;
        } else {
            return kind instanceof SpanKind.Deadline || kind instanceof SpanKind.Race;
        }
        return true;
    }
}
