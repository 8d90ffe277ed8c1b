package org.ldfi.lineage;

import java.util.Set;
import java.util.regex.Pattern;
import org.ldfi.model.Cause;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Results;

/**
 * The part of a cause that says what a target command's client made of a failure. Only that text tells a clean refusal from a wrong
 * answer after the same failed call.
 */
public final class ClientResult {
    /** Separates the result of a failed client from the verdict of the final check. */
    public static final String CHECK_SEPARATOR = "; final check: ";

    /** The root results of real services, whose causes have their own effects, and a call's failure that is only passed on. */
    private static final Set<String> GENERIC_RESULTS =
            Set.of(Results.FAIL, Results.PROCESS_EXITED, Results.CHECK_FAILED, Results.FINAL_CHECK_FAILED, "_");

    private static final Pattern TOKEN = Pattern.compile("\\w++(?:[.:+-]\\w++)*+");

    /** A number, id or time, or the failure of a call, which varies with the kind of fault. */
    private static final Pattern VARYING_TOKEN = Pattern.compile("\\D*+\\d.*|[a-f]{6,}|timeout|unavailable|error"
            + "|Mon|Tue|Wed|Thu|Fri|Sat|Sun|Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec");

    private ClientResult() {}

    /** Returns {@code cause} with {@code result}, unless that is generic or the entry result of a mesh. */
    public static Cause addResult(Cause cause, String result) {
        String masked = maskResult(result);
        return result.startsWith(Results.ENTRY_PREFIX)
                        || GENERIC_RESULTS.contains(masked)
                        || cause.mechanism().endsWith(" " + masked)
                ? cause
                : cause.refineResult(masked);
    }

    /** Adds the {@code reason} of a run without structure. Lineage cannot predict a reason, so that of a structured run stays out. */
    static Cause addReason(Cause cause, FailurePath path, boolean isStructured, String reason) {
        if (isStructured) {
            return cause;
        }
        if (path.nodes().size() == 1) {
            // The subject is the root's result. Without a digit it holds no time or id, and keeps its finding id.
            return (cause.subject() + reason).chars().anyMatch(Character::isDigit)
                    ? cause.refine("", maskResult(cause.subject()), maskResult(reason))
                    : cause;
        }
        String rootResult = path.nodes().get(0).getResult();
        if (reason.equals(rootResult)) {
            return cause;
        }
        String firstFailure = ExceededMaximum.removeCounters(reason);
        return ExceededMaximum.addCounter(
                firstFailure.equals(ExceededMaximum.removeCounters(rootResult))
                        ? cause
                        : addResult(cause, firstFailure),
                reason);
    }

    /** Replaces each token that may vary between the runs of one defect by an underscore. */
    public static String maskResult(String result) {
        return TOKEN.matcher(result)
                .replaceAll(token -> VARYING_TOKEN.matcher(token.group()).matches()
                                && !EvidenceChecker.ZERO_COUNT
                                        .matcher(result)
                                        .useTransparentBounds(true)
                                        .region(token.start(), result.length())
                                        .lookingAt()
                        ? "_"
                        : "$0")
                .replaceAll("\\s+", " ");
    }
}
