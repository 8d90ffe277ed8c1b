package org.ldfi.model;

import java.util.List;
import java.util.Optional;

/** Runs one request under one fault set. An instance is used by one thread at a time. */
public interface Target extends AutoCloseable {
    /**
     * Returns the evidence as the target reported it, unchecked.
     *
     * @throws TargetException if the target gave no usable answer; the instance must then be closed
     */
    Evidence run(Experiment experiment) throws TargetException;

    /**
     * As {@link #run}, for a fault set that is too large to be a finding or to complete a size. A target that repeats its
     * runs, or waits for their late work, need not do so.
     */
    default Evidence runExploratory(Experiment experiment) throws TargetException {
        return run(experiment);
    }

    /** As {@link #run}, for a fault set that may lack the faults that lead to one of its calls. The absence of that call then invalidates no answer. */
    default Evidence runTentative(Experiment experiment) throws TargetException {
        return run(experiment);
    }

    /**
     * Runs {@code probe}, if this target can.
     *
     * @return the evidence of each session, or nothing if the target only
     *     injects faults. Except for a whole run, only its spans and version count. A stubbed attempt has no handler span
     */
    default Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
        return Optional.empty();
    }

    /**
     * Checks that the target injects each of {@code kinds}. It is valid once {@link #run} has returned.
     *
     * @throws InputException if the target must declare one of them, and has not
     */
    default void checkFaultKinds(List<FaultKind> kinds) {}

    /** Gives a target in the worker's process its {@code campaign}, before its first run. */
    default void joinCampaign(CampaignContext campaign) {}

    /** Returns whether {@link #runProbe} runs probes. It is valid once {@link #run} has returned. */
    default boolean offersProbes() {
        return false;
    }

    /** Returns whether {@link #runProbe} starts each session only after the previous one has ended. */
    default boolean runsSessionsInOrder() {
        return false;
    }

    @Override
    default void close() {}
}
