package org.ldfi.solver;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;

/**
 * The coordinator's half of a way to choose experiments. It is a deterministic function of the calls that it gets,
 * and does little work in each, because every coordinator runs it while applying the log.
 */
public interface Strategy {
    /** Requests the first experiments. */
    void start();

    /**
     * Receives the first result of each distinct experiment, whatever it ran for. The guarded search also gets the
     * {@link InheritedRuns}, before {@link #start}.
     *
     * @param round the length of the chain of dependent experiments that ends with this one
     */
    void acceptResult(Experiment experiment, Judgement judgement, ByteString observation, int round, long elapsedMs);

    /** Signals that a further run of {@code experiment}, which has a result, has ended. */
    default void acceptRepeatedResult(Experiment experiment) {}

    /** Signals that the result of the requested {@code experiment} will come much later than those requested with it. */
    default void acceptDelay(Experiment experiment) {}

    /** Receives the first answer of each job. */
    void acceptAnswer(long jobId, ByteString answer);

    /** Returns the cause of the failed {@code experiment}, if the strategy knows more of it than its trace shows; or else {@code traced}. */
    default Cause refineCause(Experiment experiment, Cause traced) {
        return traced;
    }

    /** Returns the largest size up to which every minimal failing set has been reported, or -1. */
    int getCompleteSize();

    /** Returns what the user must be told now, or with {@code hasStopped} as the reason for an incomplete answer. */
    default List<String> getNotices(boolean hasStopped) {
        return List.of();
    }

    /** Returns the classes of equivalent requests, as ascending indexes into {@link SearchOptions#requests}. */
    List<IntList> getRequestClasses();

    /** Returns the number of candidates that are known and not yet settled. */
    long getPendingCandidateCount();

    /** Returns the state of the long proof that the search is waiting for, if there is one. */
    default Optional<ProofProgress> getProofProgress() {
        return Optional.empty();
    }

    /** Returns the target's promises on which the conclusions rest, such as {@code structured}. */
    List<String> getPromises();
}
