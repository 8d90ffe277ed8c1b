package org.ldfi.differential;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Probe;
import org.ldfi.model.Promises;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/** Ways to promise less than the emulator does. A wrapped target stays honest, so the answer must not change. */
public enum Opacity {
    TRANSPARENT,
    /** A quarter of the internal spans, chosen by name, are opaque. */
    OPAQUE_SPANS,
    /** The same spans are opaque in some runs only. */
    SOMETIMES_OPAQUE_SPANS,
    /** A third of the rpc spans have no input, which makes their handlers opaque. */
    NO_INPUT,
    NO_GROUPS,
    /** Span ids are not indexes, and the spans are in reverse order. */
    REORDERED_SPANS,
    UNSTRUCTURED,
    ATTRIBUTES_UNTRACED;

    /** Returns {@code target} with this opacity. {@code seed} chooses the spans, and an odd one keeps the probes. */
    public Target wrapTarget(Target target, long seed) {
        return editTarget(target, evidence -> editEvidence(evidence, seed), seed % 2 != 0 && this != UNSTRUCTURED);
    }

    /** Returns {@code target} with opaque handlers in {@code service}. */
    public static Target makeServiceOpaque(Target target, String service) {
        UnaryOperator<Span> edit = span ->
                span.kind() instanceof SpanKind.Rpc rpc && rpc.instance().startsWith(service + ".")
                        ? EvidenceEdits.withInput(span, null)
                        : span;
        return editTarget(target, evidence -> EvidenceEdits.editSpans(evidence, edit), true);
    }

    /** Returns {@code target} with only {@code promises}, and if {@code isFlat} with all attempts of a call in one span. */
    public static Target limitPromises(Target target, RulePromises promises, boolean isFlat) {
        return editTarget(
                target,
                evidence -> (isFlat ? EvidenceEdits.flattenAttempts(evidence) : evidence)
                        .withPromises(Promises.ofRules(promises)
                                .withServiceDigests(evidence.promises().serviceDigests())
                                .withExports(evidence.promises().exports())),
                true);
    }

    /** Returns {@code target} without its {@link Promises#exports}, which no target command reports. */
    public static Target hideExports(Target target) {
        return editTarget(
                target, evidence -> evidence.withPromises(evidence.promises().withExports(null)), true);
    }

    private static Target editTarget(Target target, UnaryOperator<Evidence> edit, boolean keepsProbes) {
        return new Target() {
            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                return edit.apply(target.run(experiment));
            }

            @Override
            public boolean offersProbes() {
                return target.offersProbes() && keepsProbes;
            }

            @Override
            public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
                return target.runProbe(probe)
                        .map(traces -> traces.stream().map(edit).toList());
            }
        };
    }

    private Evidence editEvidence(Evidence evidence, long seed) {
        return switch (this) {
            case TRANSPARENT -> evidence;
            case OPAQUE_SPANS -> EvidenceEdits.editSpans(evidence, span -> makeOpaque(span, seed));
            case SOMETIMES_OPAQUE_SPANS ->
                EvidenceEdits.editSpans(evidence, span -> span.result().equals("ok") ? span : makeOpaque(span, seed));
            case NO_INPUT -> EvidenceEdits.editSpans(evidence, span -> removeInput(span, seed));
            case NO_GROUPS -> EvidenceEdits.editSpans(evidence, span -> EvidenceEdits.withGroup(span, null));
            case REORDERED_SPANS -> EvidenceEdits.reorderSpans(evidence);
            case UNSTRUCTURED -> EvidenceEdits.withPromises(evidence, false, evidence.attributesTraced());
            case ATTRIBUTES_UNTRACED -> EvidenceEdits.withPromises(evidence, evidence.structured(), false);
        };
    }

    private static Span makeOpaque(Span span, long seed) {
        return span.kind() instanceof SpanKind.Internal internal && EvidenceEdits.isChosen(span.name(), seed, 4)
                ? EvidenceEdits.withKind(span, new SpanKind.Internal(internal.input(), true))
                : span;
    }

    private static Span removeInput(Span span, long seed) {
        return span.kind() instanceof SpanKind.Rpc && EvidenceEdits.isChosen(span.name(), seed, 3)
                ? EvidenceEdits.withInput(span, null)
                : span;
    }
}
