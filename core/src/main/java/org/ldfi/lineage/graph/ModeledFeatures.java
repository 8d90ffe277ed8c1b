package org.ldfi.lineage.graph;

import java.util.List;
import java.util.Optional;
import org.ldfi.model.Evidence;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/** The kinds of fault and span that the lineage graph models. A campaign with any other needs the whole-run search. */
public final class ModeledFeatures {

    private ModeledFeatures() {}

    public static boolean includesKinds(List<FaultKind> kinds) {
        return FaultKind.EMULATED.containsAll(kinds);
    }

    /** Describes the first span of {@code evidence} whose kind is not modeled. */
    public static Optional<String> findUnmodeledSpan(Evidence evidence) {
        for (Span span : evidence.spans()) {
            if (span.kind() instanceof SpanKind.Bulkhead || span.kind() instanceof SpanKind.RunTest) {
                return Optional.of(
                        "the guarded search does not derive bulkheads, critical services, max_attempts or max_latency_ms");
            }
        }
        return Optional.empty();
    }
}
