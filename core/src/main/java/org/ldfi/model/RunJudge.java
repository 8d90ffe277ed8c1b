package org.ldfi.model;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** The evidence checks, for a search that needs only outcomes and reached points. Implementations are thread-safe. */
public interface RunJudge {
    /** Explains two runs that disagree on whether they reach a fault. */
    String CONTRADICTION_CAUSES =
            "Either a trace has lost spans that child_count does not count, or the target keeps state between experiments";

    /**
     * A checked run.
     *
     * @param reachedPoints computes, for a passing run, the faults of the given kinds outside of which none can change the run
     */
    record JudgedRun(boolean passed, Function<List<FaultKind>, Collection<Fault>> reachedPoints) {}

    JudgedRun judgeRun(Experiment experiment, Evidence evidence);

    /** Describes a passing run that lacks {@code fault}, one of its faults. Until a fault fires it changes nothing, so that is a contradiction. */
    static String describeUnreachedFault(Fault fault) {
        return "the trace has no attempt for its fault " + fault.getId()
                + ", although a run without that fault has one. " + CONTRADICTION_CAUSES;
    }
}
