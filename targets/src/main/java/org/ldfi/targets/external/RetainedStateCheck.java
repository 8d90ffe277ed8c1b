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
 * Chooses the experiments that get a new process, because a pass may rest on state that an earlier experiment has left, such as a filled cache. Thread-safe.
 *
 * <p>Quick passes are repeated: all within an initial budget of time, and then the first with each fault. An experiment is slow if it takes over a second, and
 * longer than the start of a process. A slow pass is always repeated. That doubles its round, so the next experiments run in new processes at once.
 */
final class RetainedStateCheck {
    static final long READ_TIMEOUT_MS = 10_000;

    private static final long MAX_QUICK_EXPERIMENT_MS = 1000;

    /** The first answer of a process includes its start. One that takes longer than this is a slow experiment, unless the process read it late. */
    private static final long MAX_ASSUMED_START_MS = 30_000;

    /** No process is reused for this many times the duration of a slow experiment. Only a used process shows whether they are still slow. */
    private static final long ISOLATION_FACTOR = 10;

    /** Every pass is repeated until the repeats have taken this long. */
    private static final long INITIAL_BUDGET_MS = 2000;

    /** The first passes with a fault get this long beyond that, plus the age of this check divided by {@link #AGE_DIVISOR}. */
    private static final long FIRST_PASS_BUDGET_MS = 2000;

    private static final long AGE_DIVISOR = 10;

    private final LongSupplier clockMs;
    private final long startMs;
    private final Set<Fault> checkedFaults = new HashSet<>();
    private long spentMs;
    private long processStartMs;
    private long isolationEndMs = Long.MIN_VALUE;
    private long quickestFirstAnswerMs = Long.MAX_VALUE;
    private boolean hasSlowStart;
    private boolean hasRepeat;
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

    /** Returns whether the next experiment must run in a new process. */
    synchronized boolean needsNewProcess() {
        return isInCampaign && getTimeMs() < isolationEndMs;
    }

    /** Records that a process has answered its first experiment {@code elapsedMs} after its start. */
    synchronized void recordFirstAnswer(long elapsedMs) {
        if (quickestFirstAnswerMs == Long.MAX_VALUE && !hasSlowStart && elapsedMs > MAX_ASSUMED_START_MS) {
            isolationEndMs = getTimeMs() + ISOLATION_FACTOR * elapsedMs;
        } else if (!isSlow(elapsedMs - processStartMs)) {
            isolationEndMs = Long.MIN_VALUE;
        }
        quickestFirstAnswerMs = Math.min(quickestFirstAnswerMs, elapsedMs);
    }

    /** Records that a process has not read its first experiment within {@link #READ_TIMEOUT_MS}. */
    synchronized void recordSlowStart() {
        hasSlowStart = true;
    }

    /** Returns the time that the first experiment of a process gets beyond its timeout. A repeat has met that timeout already, so it gets an upper bound. */
    synchronized long getStartAllowanceMs(boolean isRepeat) {
        if (isRepeat) {
            return quickestFirstAnswerMs == Long.MAX_VALUE ? 0 : quickestFirstAnswerMs;
        }
        return hasRepeat ? processStartMs : READ_TIMEOUT_MS;
    }

    /** Returns whether a new process must repeat the pass of {@code faults}, which took {@code elapsedMs} in a used one. */
    synchronized boolean claimRepeat(FaultSet faults, long elapsedMs) {
        return isInCampaign && (isSlow(elapsedMs) || claimBudget(faults));
    }

    private boolean claimBudget(FaultSet faults) {
        return spentMs < INITIAL_BUDGET_MS + FIRST_PASS_BUDGET_MS + (getTimeMs() - startMs) / AGE_DIVISOR
                && (checkedFaults.addAll(faults.faults()) || (faults.size() > 0 && spentMs < INITIAL_BUDGET_MS));
    }

    /** Records that an experiment took {@code elapsedMs} in a used process, and {@code repeatMs} with the start of a new one. */
    synchronized void recordRepeat(long elapsedMs, long repeatMs) {
        hasRepeat = true;
        processStartMs = Math.max(0, repeatMs - elapsedMs);
        if (isSlow(Math.min(elapsedMs, repeatMs))) {
            isolationEndMs = getTimeMs() + ISOLATION_FACTOR * Math.min(elapsedMs, repeatMs);
        } else {
            spentMs += repeatMs;
        }
    }

    private boolean isSlow(long experimentMs) {
        return experimentMs > Math.max(MAX_QUICK_EXPERIMENT_MS, processStartMs);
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
