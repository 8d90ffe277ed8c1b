package org.ldfi.solver.inferred.model;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The earliest difference between a run and its prediction.
 *
 * @param pathPrefix the {@linkplain Execution#getPathPrefix prefix} of the execution that differs
 * @param trace what that execution did
 */
public record Mismatch(String pathPrefix, Trace trace, long timeMs) {
    private static final long NEVER = Long.MAX_VALUE;

    /** Returns the earliest difference, or null if {@code actual} is as predicted. Lost spans are not compared. */
    public static @Nullable Mismatch findFirst(Execution predicted, Trace actual) {
        Mismatch first = null;
        for (Execution.Attempt attempt : predicted.listAttempts()) {
            Trace.Attempt observed = actual.findAttempt(attempt.step.name());
            if (observed != null && observed.callee() != null && attempt.callee != null) {
                Mismatch nested = findFirst(attempt.callee, observed.callee());
                first = nested != null && (first == null || nested.timeMs < first.timeMs) ? nested : first;
            }
        }
        long timeMs = Math.min(compareAttempts(predicted, actual), compareAccesses(predicted, actual));
        if (!predicted.getValue().equals(actual.value())
                || predicted.endMs - predicted.startMs != actual.durationMs()) {
            timeMs = Math.min(timeMs, predicted.endMs);
        }
        return timeMs == NEVER || (first != null && first.timeMs <= timeMs)
                ? first
                : new Mismatch(predicted.pathPrefix, actual.withoutCallees(), timeMs);
    }

    /** Returns the time of the first difference, or {@link #NEVER}. */
    private static long compareAttempts(Execution predicted, Trace actual) {
        long timeMs = NEVER;
        int madeCount = 0;
        for (Execution.Attempt attempt : predicted.listAttempts()) {
            // A wrong rule can predict one attempt at two of its positions.
            boolean isRepeated = predicted.site.getModel().hasRepeatedName()
                    && !attempt.equals(predicted.findAttempt(attempt.step.name()));
            Trace.Attempt observed = isRepeated ? null : actual.findAttempt(attempt.step.name());
            madeCount += observed == null ? 0 : 1;
            timeMs = Math.min(timeMs, compareAttempt(predicted, attempt, observed));
        }
        if (madeCount < actual.attempts().size()) {
            for (Trace.Attempt observed : actual.attempts()) {
                if (predicted.findAttempt(observed.name()) == null) {
                    timeMs = Math.min(timeMs, predicted.startMs + observed.startMs());
                }
            }
        }
        return timeMs;
    }

    private static long compareAttempt(
            Execution execution, Execution.Attempt attempt, Trace.@Nullable Attempt observed) {
        if (observed == null
                || !observed.input().equals(attempt.action.subject())
                || (attempt.instance != null && !observed.instance().equals(attempt.instance))
                || observed.isForwarded() != (attempt.callee != null)
                || attempt.startMs - execution.startMs != observed.startMs()) {
            return attempt.startMs;
        }
        return observed.value().equals(attempt.value) && attempt.endMs - execution.startMs == observed.endMs()
                ? NEVER
                : attempt.endMs;
    }

    /** The tests of the final check are compared only by the result that they lead to. */
    private static long compareAccesses(Execution predicted, Trace actual) {
        Set<Trace.CounterAccess> unobserved = new HashSet<>(predicted.listAccesses());
        long timeMs = NEVER;
        for (Trace.CounterAccess observed : actual.accesses()) {
            boolean isChecked =
                    predicted.checkResult != null && observed.operation().kind() == Access.Kind.FINAL_TEST;
            long observedMs = predicted.startMs + observed.timeMs();
            if (!isChecked
                    && !unobserved.remove(new Trace.CounterAccess(
                            observed.name(), observed.operation(), observed.value(), observedMs))) {
                timeMs = Math.min(timeMs, observedMs);
            }
        }
        for (Trace.CounterAccess access : unobserved) {
            timeMs = Math.min(timeMs, access.timeMs());
        }
        return timeMs;
    }
}
