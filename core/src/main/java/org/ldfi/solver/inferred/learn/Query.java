package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;
import org.ldfi.solver.inferred.model.Execution;
import org.ldfi.solver.inferred.model.Mismatch;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;
import org.ldfi.solver.inferred.model.Trace;

/**
 * One session of a probe.
 *
 * @param check runs on the worker that ran the probe. It returns only what the learner must see of the trace, so that millions of
 *     expected traces never reach the log
 */
record Query(Script script, Function<Trace, @Nullable Report> check) {
    /** {@code trace} is the execution under {@code pathPrefix}, which is empty for that of the script itself. */
    record Report(String pathPrefix, Trace trace) {}

    /** Returns a query that reports its trace, with the first execution of each callee that it reached. */
    static Query createRecording(Script script) {
        return new Query(script, trace -> new Report("", pruneTrace(trace, new HashSet<>())));
    }

    /** Returns a query that reports the first execution which differs from its prediction. */
    static Query createTest(Script script) {
        return new Query(script, trace -> {
            Execution predicted = Simulation.predictScript(script);
            // A whole run that is predicted to fail may fail by losing its spans.
            if (!trace.isComplete()
                    && (script.forcesTests() || predicted.getValue().equals(Results.PASS))) {
                return new Report("", trace.withoutCallees());
            }
            Mismatch mismatch = Mismatch.findFirst(predicted, trace);
            return mismatch == null ? null : new Report(mismatch.pathPrefix(), mismatch.trace());
        });
    }

    private static Trace pruneTrace(Trace trace, Set<String> seenInputs) {
        List<Trace.Attempt> attempts = new ArrayList<>();
        for (Trace.Attempt attempt : trace.attempts()) {
            Trace callee = attempt.callee();
            attempts.add(attempt.withCallee(
                    callee != null && seenInputs.add(attempt.input()) ? pruneTrace(callee, seenInputs) : null));
        }
        return trace.withAttempts(attempts);
    }
}
