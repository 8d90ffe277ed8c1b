package org.ldfi.differential;

import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.guarded.proto.Job;

/** Makes the solver treat a small target as it treats a large one. The answer must not change. */
public enum JobLimits {
    DEFAULT,
    /** The bounds may cost many times as much as deriving every set, and no family is derived in lanes. */
    ALWAYS_BOUNDS,
    /** The same with a tiny work limit, so that jobs return most of their trees as subproblems. */
    EARLY_SPLITS,
    /** No search uses the bounds, and the work limit is tiny. */
    ENUMERATION,
    /** The bounds fail their trial, no family is derived in lanes, and the work limit is tiny. */
    DIVIDED_LISTINGS,
    /** The bounds fail their trial, so that listings gather the witnesses. Rechecks split early. */
    LISTINGS;

    private static final int WORK_LIMIT_DIVISOR = 100;
    private static final int WORK_PER_SET_FACTOR = 10;

    /** With over 2 faults, the bounds of a small target with mid-run crashes are slow, so it keeps the default. */
    public static JobLimits pickLimits(long seed, SearchOptions options) {
        return options.maxFaults() > 2 && options.filter().hasMidRunCrash()
                ? DEFAULT
                : values()[Math.floorMod(seed, values().length)];
    }

    Task editTask(Task task) {
        if (this == DEFAULT || !(task instanceof Task.Solve solve)) {
            return task;
        }
        Job.Builder job = SolverCodec.parseMessage(Job.parser(), solve.job()).toBuilder();
        job.setWorkPerSet(WORK_PER_SET_FACTOR * job.getWorkPerSet());
        job.setEnumerates(job.getEnumerates() || this == ENUMERATION);
        job.setAvoidsLanes(this == ALWAYS_BOUNDS || this == EARLY_SPLITS || this == DIVIDED_LISTINGS);
        if (this == LISTINGS || this == DIVIDED_LISTINGS) {
            job.setMaxTrialWork(Math.min(1, job.getMaxTrialWork()));
        }
        if (this == LISTINGS ? job.getRechecks() : this != ALWAYS_BOUNDS) {
            job.setWorkLimit(job.getWorkLimit() / WORK_LIMIT_DIVISOR);
        }
        return new Task.Solve(
                solve.id(),
                solve.priority(),
                solve.lineageVersion(),
                job.build().toByteString());
    }
}
