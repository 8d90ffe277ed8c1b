package org.ldfi.solver;

import java.util.List;
import org.ldfi.model.Evidence;
import org.ldfi.model.Probe;

/** What a target returned for one experiment, before any check. */
public sealed interface TargetAnswer {
    /** The answer to a run of the whole system. */
    record WholeRun(Evidence evidence, boolean offersProbes) implements TargetAnswer {}

    /** The answer to {@code probe}, which was built from the plan with {@code planDigest}. It has no traces if the target did not run it. */
    record Probed(Probe probe, long planDigest, List<Evidence> traces) implements TargetAnswer {}
}
