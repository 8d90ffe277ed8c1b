package org.ldfi.lineage;

import java.util.Comparator;
import java.util.List;
import org.ldfi.model.Cause;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Outcome;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** Adds the root's result to a cause if it may be the verdict of a check, which the spans on the failure's path do not show. */
public final class RootVerdict {
    /** A test of a final check, with its result. */
    public record FinalTest(String key, int atLeast, String result) {
        static FinalTest of(TraceNode node) {
            SpanKind.CounterTest test = (SpanKind.CounterTest) node.getKind();
            return new FinalTest(test.key(), test.atLeast(), node.getResult());
        }

        Cause toCause() {
            String relation = result.equals(Results.TRUE) ? FailurePath.COUNT_AT_LEAST : FailurePath.COUNT_BELOW;
            return new Cause(Outcome.VIOLATION, "", key, relation + atLeast);
        }

        boolean isNamed(String verdict) {
            return (" " + ExceededMaximum.removeCounters(verdict) + " ").contains(" " + key + " ");
        }
    }

    private RootVerdict() {}

    /** @param path the spans through which {@code cause} was traced, from the root down */
    static Cause refineCause(Cause cause, List<TraceNode> path) {
        List<Cause> bounds = BoundCauses.listExceededBounds(path.get(0));
        if (!bounds.isEmpty() && path.get(0).getResult().equals(Results.BOUND_EXCEEDED)) {
            return BoundCauses.addBounds(bounds.get(0), bounds.subList(1, bounds.size()));
        }
        return BoundCauses.addBounds(
                addRootResult(BoundCauses.refineRejection(cause, path.get(path.size() - 1)), path), bounds);
    }

    private static Cause addRootResult(Cause cause, List<TraceNode> path) {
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
            if (unordered.size() > 1) {
                return refineCheck(
                        cause, result, unordered.stream().map(FinalTest::of).toList());
            }
            return ExceededMaximum.addCounter(addVerdict(cause, result), result);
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

    /** Returns the cause of a final check that ended with {@code verdict} after {@code tests}, which are in order and not empty. */
    public static Cause findCheckCause(String verdict, List<FinalTest> tests) {
        FinalTest last = tests.get(tests.size() - 1);
        boolean namesOnlyLast = tests.stream()
                .allMatch(test -> test.isNamed(verdict) == test.key().equals(last.key()));
        return tests.size() == 1 || namesOnlyLast
                ? addVerdict(last.toCause(), verdict)
                : refineCheck(last.toCause(), verdict, tests);
    }

    /** Any of the {@code tests} may have decided. If {@code result} names a counter, its highest threshold is taken as the last one tested. */
    private static Cause refineCheck(Cause cause, String result, List<FinalTest> tests) {
        return tests.stream()
                .filter(test -> test.isNamed(result))
                .max(Comparator.comparingInt(FinalTest::atLeast))
                .map(test -> addVerdict(cause.refine(test.toCause()), result))
                .orElseGet(() -> cause.refine("", "final check", EvidenceChecker.removeNumbers(result)));
    }

    /** Adds {@code verdict} to the {@code cause} of one test, since other tests may have decided it. The verdict of a mesh only names that test's counter. */
    private static Cause addVerdict(Cause cause, String verdict) {
        return ExceededMaximum.removeCounters(verdict).equals(ExceededMaximum.COUNTER_PREFIX + cause.subject())
                ? cause
                : ClientResult.addResult(cause, verdict);
    }
}
