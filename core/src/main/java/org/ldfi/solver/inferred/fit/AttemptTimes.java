package org.ldfi.solver.inferred.fit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Invocation;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.model.Trace;

/** Measures the round trips and timeouts of the attempts in some rows, once for all the shapes that are fitted to them. */
final class AttemptTimes {
    private final List<Row> rows;
    private final Map<Shape.Call, Estimate> roundTrips = new HashMap<>();
    private final Map<String, Long> timeoutsMs = new HashMap<>();

    AttemptTimes(List<Row> rows) {
        this.rows = rows;
    }

    List<Row> getRows() {
        return rows;
    }

    Estimate getRoundTrip(Shape.Call call) {
        return roundTrips.computeIfAbsent(call, this::measureRoundTrip);
    }

    private Estimate measureRoundTrip(Shape.Call call) {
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
        long timeoutMs = timeoutsMs.computeIfAbsent(name, key -> measureTimeout(trace -> trace.findAttempt(name), -1));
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
