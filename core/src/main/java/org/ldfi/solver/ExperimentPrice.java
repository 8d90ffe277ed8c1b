package org.ldfi.solver;

import java.util.List;
import org.ldfi.model.Evidence;
import org.ldfi.model.Span;

/** How long a slow target would take for an experiment that an emulator answers at once. */
public final class ExperimentPrice {
    /** The fixed cost of an experiment in the benchmarks. A shorter delay stands for the same price on a faster clock. */
    public static final long FULL_DELAY_MS = 36_000;

    private ExperimentPrice() {}

    /** Returns {@code delayMs} plus the virtual time of {@code answer}. The sessions of a probe run one after another. */
    public static long computePriceMs(long delayMs, TargetAnswer answer) {
        if (delayMs == 0) {
            return 0;
        }
        List<Evidence> traces = answer instanceof TargetAnswer.WholeRun run
                ? List.of(run.evidence())
                : ((TargetAnswer.Probed) answer).traces();
        long virtualMs =
                traces.stream().mapToLong(ExperimentPrice::measureDurationMs).sum();
        return delayMs + Math.round(virtualMs * Math.min(1, (double) delayMs / FULL_DELAY_MS));
    }

    /** Work that its caller has abandoned counts too. */
    private static long measureDurationMs(Evidence trace) {
        long startMs = trace.spans().stream().mapToLong(Span::startMs).min().orElse(0);
        return trace.spans().stream().mapToLong(Span::endMs).max().orElse(0) - startMs;
    }
}
