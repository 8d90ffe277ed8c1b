package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;

/** What a {@link Strategy} may ask of the search. No method calls back into the strategy. */
public interface StrategyContext {
    /** Opens a task at the current lineage version, unless {@code experiment} is already open or has a result. */
    void requestExperiment(Experiment experiment, Purpose purpose, int priority, int round);

    /** Requests a probe that workers build from a plan of their own. Only a result for {@code planDigest} passes. */
    void requestProbe(Experiment probe, long planDigest, int round);

    /** Returns the counted result of {@code experiment}, or null if it has none yet. */
    @Nullable
    Judgement getJudgement(Experiment experiment);

    /** Hides the complete {@link InheritedRuns} from {@link #getJudgement}, and returns whether it showed any until now. */
    default boolean allowInheritedRunsAgain() {
        return false;
    }

    /** Returns the {@link Judgement#unreachedFaults} of each run so far that has them, of any strategy. */
    default Map<Experiment, FaultSet> collectUnreachedFaults() {
        return Map.of();
    }

    /** Returns the index of an experiment that has a result, in the order in which experiments were counted. */
    int getCountedIndex(Experiment experiment);

    /** Opens a solver job at the current lineage version and returns its id. */
    long requestJob(ByteString job, int priority);

    /** Closes a job whose answer is no longer needed. */
    void cancelJob(long jobId);

    /** Appends a delta that every worker merges, in order. The lineage version is the number of deltas. */
    void publishDelta(ByteString delta);

    /** Appends a delta that only the probe {@code probeId} needs, so that only the worker that runs it merges it. */
    default void publishScript(int probeId, ByteString delta) {
        publishDelta(delta);
    }

    /** Returns the workers that this search can count on now: all of them, divided by the running campaigns. */
    int getWorkerShare();

    /** Returns the further runs of the last audit. The first call chooses them, from the results so far. */
    default AuditExtension chooseAuditExtension() {
        return AuditExtension.NONE;
    }

    /** Returns the runs that have been requested and have no result yet, with the confirmations that may start. */
    default int countOpenRuns() {
        return 0;
    }

    /** Lets about {@code runCount} further confirmations start. The others wait for the next call, or until no task is open. */
    default void limitConfirmations(int runCount) {}

    /** Estimates the runs that wait because of {@link #limitConfirmations}. */
    default int countWaitingConfirmations() {
        return 0;
    }

    /** Names sets that will probably be reported, so that their confirmations can start. No conclusion rests on them. */
    default void reportLikelySets(SetSummary sets, int round) {}

    /**
     * Reports a set that is known to be minimal and that failed or is predicted to fail. For each request the first report counts.
     *
     * @param requests the indexes of the requests for which it is a minimal failing set
     * @param round the round of the last experiment that this conclusion needed
     */
    void reportFailingSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round);

    /** Adds the compressed {@code diagram} of a solver job to {@code summary}, at the cost of its nodes. */
    void readSets(ByteString diagram, SetSummary summary);

    /** Reports every set that has been read into {@code sets}. {@link #reportFailingSet} takes precedence, whichever is called first. */
    void reportFailingSets(SetSummary sets, int round);

    /** Withdraws every reported set, because the target contradicted a promise. The user sees {@code reason}. */
    void withdrawConclusions(String reason);

    /** Ends the search without a verdict, because no deterministic target with complete traces gives its results. */
    void reportNondeterminism(String description);

    /** Withdraws every reported set without a notice, because the strategy is about to report the final ones. */
    void clearFailingSets();

    /**
     * Replaces this strategy with the one that {@link SearchPlanner} chooses, which reuses the counted results that it
     * can. This strategy gets no further calls.
     */
    void requestHandover(Handover handover);
}
