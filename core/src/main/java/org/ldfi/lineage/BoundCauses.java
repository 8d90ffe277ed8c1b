package org.ldfi.lineage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.Cause;
import org.ldfi.model.Outcome;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** The causes of runs that exceed a bound on attempts or latency, or that fail at a full bulkhead. */
final class BoundCauses {
    private BoundCauses() {}

    /** Returns the cause of each bound that the run under {@code root} exceeds, in the order of their tests. */
    static List<Cause> listExceededBounds(TraceNode root) {
        List<Cause> causes = new ArrayList<>(0);
        for (TraceNode child : root.getChildren()) {
            if (child.getKind() instanceof SpanKind.RunTest test
                    && child.getResult().equals(Results.TRUE)) {
                switch (test.measure()) {
                    case ATTEMPTS ->
                        causes.add(new Cause(
                                Outcome.VIOLATION,
                                "",
                                String.join(", ", test.services()),
                                FailurePath.TOO_MANY_ATTEMPTS));
                    case ENTRY_LATENCY_MS ->
                        causes.add(new Cause(
                                Outcome.VIOLATION, "", root.getChildren().get(0).getName(), FailurePath.TOO_SLOW));
                    case SERVICE_FAULT_ATTEMPTS -> {
                        // This test excuses a failure, and is no bound.
                    }
                }
            }
        }
        return causes;
    }

    /** Returns {@code cause} with {@code bounds} in its result, so that accepting one defect does not accept the others. */
    static Cause addBounds(Cause cause, List<Cause> bounds) {
        if (bounds.isEmpty()) {
            return cause;
        }
        String result = Stream.concat(
                        Stream.of(cause.result()).filter(text -> !text.isEmpty()),
                        bounds.stream().map(bound -> bound.mechanism() + " for " + bound.subject()))
                .collect(Collectors.joining("; "));
        return cause.refineResult(result).withoutFormerIds();
    }

    /** Returns the cause that names the bulkhead if {@code origin} is a rejected call, and otherwise {@code cause}. */
    static Cause refineRejection(Cause cause, TraceNode origin) {
        return origin.getKind() instanceof SpanKind.Bulkhead bulkhead
                        && origin.getChildren().isEmpty()
                ? cause.refine(cause.service(), bulkhead.key(), FailurePath.BULKHEAD_FULL)
                        .withoutFormerIds()
                : cause;
    }
}
