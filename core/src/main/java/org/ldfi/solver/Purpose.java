package org.ldfi.solver;

/** Why an experiment runs. */
public enum Purpose {
    /** A candidate of at most k faults, whose outcome counts. */
    CANDIDATE,
    /** A packed run, which only gathers lineage, or a run of the finder. It may not reach all its faults. */
    PACK,
    /** A derived set, run to compare its evidence with its derivation. */
    AUDIT,
    /** A run or repetition of a finding's fault set. */
    CONFIRMATION,
    /** Isolated runs of handlers, which only gather lineage. */
    PROBE
}
