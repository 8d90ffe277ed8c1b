package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.List;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.ProposedRun;

/** Counts the witnesses that one round has so far, so that its later questions need not find them again. */
final class RoundWitnesses {
    private final LongSet hypothesisKeys = new LongLinkedOpenHashSet();
    private final boolean hasBackgroundRuns;
    private long count;

    /** Those in the campaign's scope, apart from slow runs: the other work ends without them. */
    private long requiredCount;

    private int smallestSize = Integer.MAX_VALUE;

    /** @param backgroundRuns the unfinished runs of earlier rounds */
    RoundWitnesses(Collection<ProposedRun> backgroundRuns, int maxFaults) {
        hasBackgroundRuns = !backgroundRuns.isEmpty();
        for (ProposedRun run : backgroundRuns) {
            hypothesisKeys.addAll(run.getClaimedKeysList());
            hypothesisKeys.addAll(run.getHypothesisKeysList());
            count++;
            requiredCount += run.getSize() <= maxFaults && !SlowRuns.isPredictedSlow(run) ? 1 : 0;
            recordRun(run);
        }
    }

    /** @param isListing whether other jobs may find the same witnesses, so that {@link #addListedWitness} counts the required ones */
    void addAnswer(JobAnswer answer, boolean isListing) {
        answer.getWitnessedHypothesesList().forEach(hypothesis -> hypothesisKeys.add(hypothesis.getKey()));
        count += answer.getCandidateCount() + answer.getProbedKeysCount() / 2;
        requiredCount += isListing
                ? answer.getRunsList().stream()
                        .filter(run -> run.getHypothesisKeysCount() == 0)
                        .count()
                : answer.getRequiredCount() + answer.getProbedKeysCount() / 2;
    }

    void addListedWitness() {
        requiredCount++;
    }

    void recordRun(ProposedRun run) {
        smallestSize = Math.min(smallestSize, run.getSize());
    }

    /** Returns whether a run of the round has a witness with at most {@code size} faults. */
    boolean hasWitnessWithin(int size) {
        return smallestSize <= size;
    }

    /** Returns whether a run of an earlier round is among the witnesses. It may have ended since, with a result that adds nothing. */
    boolean hasBackgroundRuns() {
        return hasBackgroundRuns;
    }

    List<Long> listHypothesisKeys() {
        return List.copyOf(hypothesisKeys);
    }

    long getCount() {
        return count;
    }

    long getRequiredCount() {
        return requiredCount;
    }
}
