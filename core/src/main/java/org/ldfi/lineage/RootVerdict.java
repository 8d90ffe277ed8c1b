package org.ldfi.lineage;

import java.util.Comparator;
import java.util.List;
import org.ldfi.model.Cause;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** Adds the root's result to a cause if it may be the verdict of a check, which the spans on the failure's path do not show. */
final class RootVerdict {
    private RootVerdict() {}

    /** @param path the spans through which {@code cause} was traced, from the root down */
    static Cause refineCause(Cause cause, List<TraceNode> path) {
        String result = path.get(0).getResult();
        if (path.size() == 1 || result.startsWith(Results.ENTRY_PREFIX)) {
            return ExceededMaximum.addCounter(cause, result);
        }
        TraceNode source = path.get(1);
        List<TraceNode> tests = path.get(0).getChildren().stream()
                .filter(FailureTracer::isFinalTest)
                .toList();
        if (FailureTracer.isFinalTest(source)) {
            List<TraceNode> unordered = tests.stream()
                    .filter(test -> test.getStage() == source.getStage())
                    .toList();
            return unordered.size() > 1
                    ? refineCheck(cause, result, unordered)
                    : ExceededMaximum.addCounter(cause, result);
        }
        // The client may have recovered from the failed call, so the result can be another defect than that call's.
        boolean isVerdict = !tests.isEmpty() || result.equals(Results.FINAL_CHECK_FAILED) || result.equals("invalid");
        if (isVerdict && !result.equals(source.getResult())) {
            return cause.refine(
                    cause.service(),
                    cause.subject(),
                    cause.mechanism() + FailurePath.EFFECT_SEPARATOR + ClientResult.maskResult(result));
        }
        // The endpoint of a failed export holds the result already.
        return source.getName().equals(FailureTracer.TELEMETRY_SPAN) ? cause : ClientResult.addResult(cause, result);
    }

    /** Tests of one stage have no order. If {@code result} names a counter, its highest threshold is taken as the last one tested. */
    private static Cause refineCheck(Cause cause, String result, List<TraceNode> tests) {
        return tests.stream()
                .filter(test -> FailureTracer.containsCounterKey(result, test))
                .max(Comparator.comparingInt(test -> ((SpanKind.CounterTest) test.getKind()).atLeast()))
                .map(test -> cause.refine(FailureTracer.createCheckCause(test)))
                .orElseGet(() -> cause.refine("", "final check", EvidenceChecker.removeNumbers(result)));
    }
}
