package org.ldfi.solver.guarded;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.AuditExtension;

/** What one {@link JobBatch} answers, about the sets of at most {@link #size} faults, at one lineage version. */
sealed interface Question {
    int size();

    /** Which runs observe the hypotheses that the bounds allow, those of {@code witnesses} first? If it finds none and leaves out no {@code witnessedKeys}, the size is determined. */
    record Gather(int size, ListedWitnesses witnesses, List<Long> witnessedKeys) implements Question {}

    /**
     * Which sets reach a hypothesis, apart from {@code witnessedKeys}? If it finds none and leaves out none, the size is determined. Where the
     * family search does not apply, it derives every set, and also lists those of exactly this size that fail.
     *
     * @param isNextSize whether all smaller sizes are complete
     * @param previous the answer at an earlier version, outside of which no set needs another derivation
     */
    record Listing(int size, boolean isNextSize, @Nullable UndeterminedSets previous, List<Long> witnessedKeys)
            implements Question {}

    /** Which packs run {@code witnesses}, and as many further hypotheses as fit? It proves nothing. */
    record Plan(int size, ListedWitnesses witnesses, List<Long> witnessedKeys) implements Question {}

    /** Which packs run {@code witnesses}? */
    record Pack(int size, ListedWitnesses witnesses) implements Question {}

    /** Does any set reach a hypothesis? If none does, the size is determined. */
    record Prove(int size) implements Question {}

    /**
     * Which sets of exactly this size are minimal and derive failure?
     *
     * @param isNextSize whether all smaller sizes are complete
     * @param isFinal whether the size is determined, so that the answer is complete
     * @param listing as in {@link Listing#previous}
     */
    record Enumerate(
            int size,
            boolean isNextSize,
            boolean isFinal,
            @Nullable UndeterminedSets listing) implements Question {}

    /**
     * Which sets of exactly this size derive failure and hold no reported set? The size before is not complete, so they may not be minimal. They
     * are not reported, but the runs that would confirm them can start.
     */
    record Forecast(int size) implements Question {}

    /** Which sets that derive success shall run, to check the target's promises?
     *
     * @param isEarly whether some sets of this size may still reach a hypothesis
     * @param extension what replaces the sample of {@code --audit}, if it is larger
     * @param isProvisional whether it runs beside slow runs, and is repeated if their results reveal a rule or add a copied state
     * @param auditedDigest that of the provisional audit which this one repeats
     * @param auditedVersion the lineage version of the early audit which this one completes, or 0
     */
    record Audit(
            int size,
            boolean isEarly,
            AuditExtension extension,
            boolean isProvisional,
            @Nullable Long auditedDigest,
            int auditedVersion)
            implements Question {}
}
