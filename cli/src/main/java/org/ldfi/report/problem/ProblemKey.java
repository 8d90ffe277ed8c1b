package org.ldfi.report.problem;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.lineage.FailurePath;
import org.ldfi.model.Cause;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Outcome;
import org.ldfi.model.Results;
import org.ldfi.report.diagnosis.Diagnosis;

/**
 * The place of a problem. It depends only on a finding's cause, so it is the same in every campaign.
 *
 * @param service empty for the client or, on real services, for the service that receives the request
 * @param subject a step, call or counter; empty if the problem is about any call of {@code service}
 * @param detail what separates two problems of one subject; often empty
 * @param result that of the {@link Cause}, so that accepting a clean failure does not accept a wrong answer; for an
 *     exit of the target, the calls under whose faults it exits
 */
record ProblemKey(ProblemKind kind, String service, String subject, String detail, String result) {
    /** As many digits as give a problem's id the length of a finding's. */
    private static final int ID_DIGIT_COUNT = 10;

    /** Matches the reasons that say no more than that the request ended with an error. */
    private static final Pattern CLEAN_FAILURE = Pattern.compile(
            "the response has status (?![123])|the connection closed|entry (result is )?(error|timeout|unavailable)(?!, and counter)");

    private ProblemKey(ProblemKind kind, String service, String subject, String detail) {
        this(kind, service, subject, detail, "");
    }

    static ProblemKey of(Cause cause) {
        String calls = ExitCauses.isExit(cause) ? Objects.toString(cause.endpoint(), "") : "";
        return ofOrigin(cause)
                .withResult(calls + (calls.isEmpty() || cause.result().isEmpty() ? "" : "; ") + cause.result());
    }

    ProblemKey withResult(String newResult) {
        return new ProblemKey(kind, service, subject, detail, newResult);
    }

    private static ProblemKey ofOrigin(Cause cause) {
        String service = cause.service();
        String subject = cause.subject();
        String mechanism = cause.mechanism();
        int effectIndex = mechanism.indexOf(FailurePath.EFFECT_SEPARATOR);
        Optional<String> counter = ExceededMaximum.findCounter(mechanism);
        if (cause.kind() == Outcome.MISSING_EVIDENCE) {
            return new ProblemKey(ProblemKind.MISSING_EVIDENCE, service, subject, "");
        } else if (counter.isPresent()) {
            return new ProblemKey(
                    ProblemKind.WRONG_COUNT,
                    "",
                    counter.get(),
                    of(ExceededMaximum.removeCounter(cause)).computeId());
        } else if (subject.equals(Results.PROCESS_EXITED)) {
            return new ProblemKey(ProblemKind.PROCESS_EXIT, "", "", mechanism);
        } else if (effectIndex >= 0) {
            return ofEffect(service, subject, mechanism.substring(effectIndex + FailurePath.EFFECT_SEPARATOR.length()));
        } else if (mechanism.equals(FailurePath.NO_ATTEMPT_SUCCEEDED) || mechanism.startsWith(FailurePath.WAITED_FOR)) {
            return ofCalls(service);
        } else if (mechanism.startsWith(FailurePath.COUNT_AT_LEAST) || mechanism.startsWith(FailurePath.COUNT_BELOW)) {
            String relation = mechanism.startsWith(FailurePath.COUNT_BELOW)
                    ? FailurePath.COUNT_BELOW
                    : FailurePath.COUNT_AT_LEAST;
            return new ProblemKey(ProblemKind.WRONG_COUNT, "", subject, relation);
        } else if (mechanism.equals(FailurePath.LIMIT_REACHED)) {
            return new ProblemKey(ProblemKind.COUNTER_LIMIT, "", subject, "");
        } else if (mechanism.equals(FailurePath.TOO_MANY_ATTEMPTS)) {
            return new ProblemKey(ProblemKind.TOO_MANY_ATTEMPTS, "", subject, "");
        } else if (mechanism.equals(FailurePath.TOO_SLOW)) {
            return new ProblemKey(ProblemKind.SLOW_RESPONSE, "", subject, "");
        } else if (mechanism.equals(FailurePath.BULKHEAD_FULL)) {
            return new ProblemKey(ProblemKind.FULL_BULKHEAD, service, subject, "");
        } else if (mechanism.equals(FailurePath.DEADLINE_EXCEEDED)) {
            return new ProblemKey(ProblemKind.MISSED_DEADLINE, service, subject, "");
        } else if (mechanism.startsWith(FailurePath.RETURNED)) {
            String result = mechanism.substring(FailurePath.RETURNED.length());
            return new ProblemKey(
                    result.equals("invalid") ? ProblemKind.WRONG_ANSWER : ProblemKind.FAILING_STEP,
                    service,
                    subject,
                    result);
        }
        boolean isClean = CLEAN_FAILURE.matcher(mechanism).lookingAt() || isHang(mechanism);
        return new ProblemKey(
                isClean ? ProblemKind.UNTRACED_FAILURE : ProblemKind.FAILED_CHECK, service, "", mechanism);
    }

    static ProblemKey ofMaximum(String counter) {
        return new ProblemKey(ProblemKind.WRONG_COUNT, "", counter, FailurePath.COUNT_AT_LEAST);
    }

    static ProblemKey ofCalls(String service) {
        return new ProblemKey(ProblemKind.UNHANDLED_CALLS, service, "", "");
    }

    /** An effect that is not known to be harmless is a failed check, so that accepting a service's errors never hides it. */
    private static ProblemKey ofEffect(String service, String call, String effect) {
        if (isHang(effect)) {
            return new ProblemKey(ProblemKind.MISSING_TIMEOUT, service, "", "");
        }
        if (!CLEAN_FAILURE.matcher(effect).lookingAt()) {
            return new ProblemKey(ProblemKind.FAILED_CHECK, service, call, effect);
        }
        return effect.contains("; only one replica of ")
                ? new ProblemKey(ProblemKind.NO_FAILOVER, service, "", "")
                : ofCalls(service);
    }

    private static boolean isHang(String effect) {
        return effect.startsWith("no response within");
    }

    /** Returns the service that has sent or received the message of a failed check, which a cause does not name. */
    Optional<String> findMessageCaller(Diagnosis diagnosis) {
        return kind == ProblemKind.FAILED_CHECK && service.isEmpty() && subject.contains("._.")
                ? diagnosis.findMessageCaller()
                : Optional.empty();
    }

    /** A failed check is a broken invariant also beside another failure, which gives the problem its kind. */
    boolean isBrokenInvariant() {
        return kind.isBrokenInvariant() || ("; " + result).contains(Results.LATER_CHECK_SEPARATOR);
    }

    String computeId() {
        String digest = new Cause(Outcome.VIOLATION, service, subject, kind.name() + " " + detail)
                .refineResult(result)
                .computeId();
        return Problem.ID_PREFIX + digest.substring(0, ID_DIGIT_COUNT);
    }
}
