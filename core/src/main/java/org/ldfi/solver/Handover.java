package org.ldfi.solver;

/** Why a strategy cannot go on. {@link SearchPlanner} chooses its successor. */
public sealed interface Handover {
    /** The guarded search got evidence that is not structured. */
    record PlainEvidence() implements Handover {}

    /** The finder that ran before the inferred search has stopped giving findings. */
    record IdleFinder() implements Handover {}

    /** The evidence contradicts the target's promises, and does not show which of them is false. */
    record BrokenPromise(String reason) implements Handover {}

    /** The lineage or the learned model cannot express the target, or predicted a run wrongly. */
    record FailedModel(String reason) implements Handover {}
}
