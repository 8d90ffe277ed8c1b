package org.ldfi.solver.inferred.fit;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Invocation;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.model.Trace;

/** Measures the round trips and timeouts of the attempts in {@code rows}. */
record AttemptTimes(List<Row> rows) {
    Estimate measureRoundTrip(Shape.Call call) {
        Estimate roundTrip = new Estimate();
        for (Row row : rows) {
            for (String name : call.attemptNames()) {
                Trace.Attempt attempt = row.trace().findAttempt(name);
                Stub stub = row.invocation().findStub(CallSequence.removePosition(name));
                if (attempt != null && stub != null && !attempt.value().equals(Results.TIMEOUT)) {
                    roundTrip.addSample(attempt.endMs() - attempt.startMs() - stub.delayMs());
                }
            }
        }

        return roundTrip;
    }

    /** An attempt that has not timed out at its position in a {@link CallSequence} gets its timeout at the others. */
    long measureTimeout(String name, long defaultMs) {
        long timeoutMs = measureTimeout(trace -> trace.findAttempt(name), -1);
        String callName = Invocation.getCallName(name);
        return timeoutMs >= 0
                ? timeoutMs
                : name.equals(CallSequence.removePosition(name))
                        ? defaultMs
                        : measureTimeout(
                                trace -> trace.attempts().stream()
                                        .filter(other -> Invocation.getCallName(other.name())
                                                .equals(callName))
                                        .findFirst()
                                        .orElse(null),
                                defaultMs);
    }

    private long measureTimeout(Function<Trace, Trace.@Nullable Attempt> attemptFinder, long defaultMs) {
        Estimate timeout = new Estimate();
        for (Row row : rows) {
            Trace.Attempt attempt = attemptFinder.apply(row.trace());
            if (attempt != null
                    && Stub.DROP.equals(row.invocation().findStub(CallSequence.removePosition(attempt.name())))) {
                timeout.addSample(attempt.endMs() - attempt.startMs());
            }
        }
        return timeout.isEmpty() ? defaultMs : timeout.getValueMs();
    }
}
