package org.ldfi.model;

import org.jspecify.annotations.Nullable;

/**
 * What every run of one experiment must agree on.
 *
 * @param reason empty for a pass
 * @param evidenceDigest independent of span ids and span order
 * @param cause null for a pass
 * @param targetVersion the version that the target reported, if any
 * @param nondeterminism the target's own report that its runs differ; the run then neither passes nor gives a finding
 * @param notes set if and only if the target runs in real time; without its other points
 * @param unreachedFaults the faults of a search's passing run in virtual time that met no attempt; null for other runs, and if a
 *     release before 0.7.0 stored the judgement
 */
public record Judgement(
        Outcome outcome,
        String reason,
        long evidenceDigest,
        @Nullable Cause cause,
        @Nullable String targetVersion,
        @Nullable String nondeterminism,
        @Nullable RunNotes notes,
        @Nullable FaultSet unreachedFaults) {
    public Judgement(
            Outcome outcome,
            String reason,
            long evidenceDigest,
            @Nullable Cause cause,
            @Nullable String targetVersion,
            @Nullable String nondeterminism,
            @Nullable RunNotes notes) {
        this(outcome, reason, evidenceDigest, cause, targetVersion, nondeterminism, notes, null);
    }

    public Judgement(
            Outcome outcome,
            String reason,
            long evidenceDigest,
            @Nullable Cause cause,
            @Nullable String targetVersion) {
        this(outcome, reason, evidenceDigest, cause, targetVersion, null, null);
    }

    public Judgement withCause(Cause newCause) {
        return new Judgement(
                outcome, reason, evidenceDigest, newCause, targetVersion, nondeterminism, notes, unreachedFaults);
    }

    public Judgement withUnreachedFaults(FaultSet faults) {
        return new Judgement(outcome, reason, evidenceDigest, cause, targetVersion, nondeterminism, notes, faults);
    }

    /**
     * Returns whether {@code other} has the same outcome, reason and evidence digest, as a repeated run must. In real
     * time, only the outcome must repeat.
     */
    public boolean agreesWith(Judgement other) {
        return outcome == other.outcome
                && hasUnreachedFault() == other.hasUnreachedFault()
                && (notes != null
                        || other.notes != null
                        || (evidenceDigest == other.evidenceDigest && reason.equals(other.reason)));
    }

    /** Returns whether this is no pass only because the runs did not reach one of the faults. */
    public boolean hasUnreachedFault() {
        return notes != null && notes.hasUnreachedFault();
    }

    /** Returns whether the target runs real processes, whose times and routing vary between runs. */
    public boolean isRealTime() {
        return notes != null;
    }
}
