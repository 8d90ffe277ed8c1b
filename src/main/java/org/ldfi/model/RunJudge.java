package org.ldfi.model;

import java.util.Collection;
import java.util.function.Supplier;

/** The evidence checks, for a search that needs only outcomes and reached points. Implementations are thread-safe. */
public interface RunJudge {
    /**
     * A checked run.
     *
     * @param reachedPoints computes, for a passing run, the faults outside of which none can change the run
     */
    record JudgedRun(boolean passed, Supplier<Collection<Fault>> reachedPoints) {}

    JudgedRun judgeRun(Experiment experiment, Evidence evidence);
}
