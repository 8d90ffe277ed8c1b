package org.ldfi.lineage;

import java.util.Objects;
import java.util.stream.Collectors;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Judgement;
import org.ldfi.model.Results;

/** Tells the exits of a target command or a real service apart. They leave no trace, so only the faults show where they happen. */
public final class ExitCauses {
    private static final Cause NO_ANSWER =
            Objects.requireNonNull(EvidenceChecker.judgeTargetFailure("").cause());

    private ExitCauses() {}

    /** If {@code cause} is that of a missing answer, returns it with the services and calls of {@code faults} as its endpoint. */
    public static Cause addFaults(Cause cause, FaultSet faults) {
        return cause.equals(NO_ANSWER) ? refineByFaults(cause, faults) : cause;
    }

    /** Returns whether {@code cause} is that of an exit, whose endpoint names faults. */
    public static boolean isExit(Cause cause) {
        return (cause.kind() == NO_ANSWER.kind() && cause.subject().equals(NO_ANSWER.subject()))
                || cause.subject().equals(Results.PROCESS_EXITED);
    }

    /** Returns whether the target repeatedly gave no answer, for a {@code judgement} as its worker reported it. */
    public static boolean isUnanswered(Judgement judgement) {
        return NO_ANSWER.equals(judgement.cause());
    }

    static Cause refineByFaults(Cause cause, FaultSet faults) {
        return cause.refineEndpoint(faults.faults().stream()
                .map(ExitCauses::getName)
                .distinct()
                .sorted()
                .collect(Collectors.joining(", ")));
    }

    /** Returns {@code judgement} as its worker reported it. The faults belong only to the cause of a finding. */
    public static Judgement removeFaults(Judgement judgement) {
        Cause cause = judgement.cause();
        return cause != null
                        && !cause.hasEarlierFormat()
                        && cause.mechanism().equals(NO_ANSWER.mechanism())
                        && cause.refineEndpoint("").withoutFormerIds().equals(NO_ANSWER)
                ? judgement.withCause(NO_ANSWER)
                : judgement;
    }

    private static String getName(Fault fault) {
        return fault.kind().isOnAttempt()
                ? SpanNames.maskUrlIds(Invocation.getAttemptName(fault.subject()))
                : SpanNames.getServiceName(fault.subject());
    }
}
