package org.ldfi.solver;

import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Evidence;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.Outcome;
import org.ldfi.model.Promises;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.proto.TargetProfileMessage;

/**
 * What a target declares in its answer to the fault-free run of the first seed and request, with the size of that run.
 *
 * @param passes whether the run passed
 * @param hasDurations whether its root span took any time
 * @param pointCount the injection points in scope that it reached
 * @param attemptCount its {@code rpc} spans
 */
public record TargetProfile(
        EvidenceKind evidenceKind,
        boolean offersProbes,
        Promises promises,
        boolean passes,
        boolean hasDurations,
        int pointCount,
        int attemptCount) {
    /** The profile of a target that gave no evidence. */
    static final TargetProfile UNANSWERED =
            new TargetProfile(EvidenceKind.PLAIN, false, Promises.NONE, false, false, 0, 0);

    /** What a target's spans show. */
    public enum EvidenceKind {
        /** The decisions of each handler. */
        STRUCTURED,
        /** Only attempts and handlers, in virtual time. */
        PLAIN,
        /** Only attempts and handlers of real processes, whose times and routing vary between runs. */
        REAL_TIME
    }

    public static TargetProfile of(
            Evidence evidence, CheckedEvidence checked, boolean offersProbes, FaultFilter filter) {
        TraceNode root = checked.getCompleteRoot();
        EvidenceKind unstructuredKind = evidence.isRealTime() ? EvidenceKind.REAL_TIME : EvidenceKind.PLAIN;
        return new TargetProfile(
                evidence.structured() ? EvidenceKind.STRUCTURED : unstructuredKind,
                offersProbes,
                evidence.promises(),
                checked.judgement().outcome() == Outcome.PASS,
                root != null && root.getEndMs() > root.getStartMs(),
                root == null
                        ? 0
                        : InjectionPoints.collectPoints(root, filter.kinds(), filter.toPredicate())
                                .size(),
                (int) evidence.spans().stream()
                        .filter(span -> span.kind() instanceof SpanKind.Rpc)
                        .count());
    }

    static TargetProfile fromMessage(TargetProfileMessage message) {
        return new TargetProfile(
                EvidenceKind.valueOf(message.getEvidenceKind()),
                message.getOffersProbes(),
                new Promises(
                        message.getEqualInputs(),
                        message.getFixedTiming(),
                        message.hasStateKeys() ? message.getStateKeys().getKeysList() : null,
                        message.hasCheckKeys() ? message.getCheckKeys().getKeysList() : null),
                message.getPasses(),
                message.getHasDurations(),
                message.getPointCount(),
                message.getAttemptCount());
    }

    TargetProfileMessage toMessage() {
        TargetProfileMessage.Builder message = TargetProfileMessage.newBuilder()
                .setEvidenceKind(evidenceKind.name())
                .setOffersProbes(offersProbes)
                .setPasses(passes)
                .setHasDurations(hasDurations)
                .setPointCount(pointCount)
                .setAttemptCount(attemptCount)
                .setEqualInputs(promises.equalInputs())
                .setFixedTiming(promises.fixedTiming());
        if (promises.stateKeys() != null) {
            message.getStateKeysBuilder().addAllKeys(promises.stateKeys());
        }
        if (promises.checkKeys() != null) {
            message.getCheckKeysBuilder().addAllKeys(promises.checkKeys());
        }
        return message.build();
    }

    /** Returns the spans of the run as plain evidence: the root, and each attempt with its handler. */
    public int countPlainSpans() {
        return 1 + 2 * attemptCount;
    }
}
