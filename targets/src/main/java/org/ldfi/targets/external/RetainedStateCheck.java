package org.ldfi.targets.external;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.RecentRuns;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;

/**
 * Chooses the passes that a new process repeats: all within an initial budget of time, and then the first with each fault. A pass may rest on state that an earlier
 * experiment has left in its process, such as a filled cache. Thread-safe.
 */
final class RetainedStateCheck {
    /** The repeat of a slower experiment would delay its whole round. */
    private static final long MAX_EXPERIMENT_MS = 1000;

    /** The repeats may take this long in all, plus the age of this check divided by {@link #AGE_DIVISOR}. */
    private static final long INITIAL_BUDGET_MS = 2000;

    private static final long AGE_DIVISOR = 10;

    private final LongSupplier clockMs;
    private final long startMs;
    private final Set<Fault> checkedFaults = new HashSet<>();
    private long spentMs;
    private boolean isInCampaign;

    RetainedStateCheck(LongSupplier clockMs) {
        this.clockMs = clockMs;
        startMs = clockMs.getAsLong();
    }

    /** No pass is repeated before this call. */
    synchronized void joinCampaign() {
        isInCampaign = true;
    }

    long getTimeMs() {
        return clockMs.getAsLong();
    }

    /** Returns whether a new process must repeat the pass of {@code faults}, which took {@code elapsedMs} in a used one. */
    synchronized boolean claimRepeat(FaultSet faults, long elapsedMs) {
        return isInCampaign
                && elapsedMs <= MAX_EXPERIMENT_MS
                && spentMs < INITIAL_BUDGET_MS + (getTimeMs() - startMs) / AGE_DIVISOR
                && (checkedFaults.addAll(faults.faults()) || (faults.size() > 0 && spentMs < INITIAL_BUDGET_MS));
    }

    synchronized void recordRepeat(long elapsedMs) {
        spentMs += elapsedMs;
    }

    /** Returns {@code repeated}, marked as nondeterministic if it differs from {@code first}. Another version is a change of the build instead. */
    static Evidence compareRuns(Experiment experiment, Evidence first, Evidence repeated) {
        Judgement firstJudgement =
                EvidenceChecker.checkEvidence(experiment, first).judgement();
        Judgement judgement =
                EvidenceChecker.checkEvidence(experiment, repeated).judgement();
        if (firstJudgement.agreesWith(judgement) || !Objects.equals(first.version(), repeated.version())) {
            return repeated;
        }
        return repeated.withDefaults(
                null,
                "it gave " + firstJudgement.outcome().getLabel() + " after other experiments, and "
                        + judgement.outcome().getLabel() + " in a new process"
                        + RecentRuns.findDifference(experiment, first, repeated)
                                .map(difference -> ": " + difference)
                                .orElse("")
                        + ". Reset all state before each experiment, such as caches and idempotency keys");
    }
}
