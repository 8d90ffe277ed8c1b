package org.ldfi.solver;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;

/** What a worker reports for a task, and what the log stores. */
public sealed interface TaskResult {
    long taskId();

    /**
     * The result of a {@link Task.Run}.
     *
     * @param observation the trace, reduced to what the worker's lineage did not yet hold
     * @param elapsedMs how long the experiment held its worker
     * @param profile set for the answer to {@link SearchOptions#createProfileRun}
     * @param planDigest for a probe, the {@link StrategyWorker#getPlanDigest} of the worker that built it
     * @param passesWithoutPoints whether a whole run passed and reached no injection point in scope
     * @param wholeRun set for a probe that the target ran as an ordinary experiment
     */
    record Ran(
            long taskId,
            Judgement judgement,
            ByteString observation,
            long elapsedMs,
            @Nullable TargetProfile profile,
            long planDigest,
            @Nullable WholeRun wholeRun,
            boolean passesWithoutPoints)
            implements TaskResult {
        public Ran(long taskId, Judgement judgement, ByteString observation, long elapsedMs) {
            this(taskId, judgement, observation, elapsedMs, null, 0, null);
        }

        public Ran(
                long taskId,
                Judgement judgement,
                ByteString observation,
                long elapsedMs,
                @Nullable TargetProfile profile,
                long planDigest,
                @Nullable WholeRun wholeRun) {
            this(taskId, judgement, observation, elapsedMs, profile, planDigest, wholeRun, false);
        }
    }

    /** An ordinary experiment that stood for a probe. It is not counted, but other runs of it must agree with it. */
    record WholeRun(Experiment experiment, Judgement judgement) {}

    /** The result of a {@link Task.Solve}. */
    record Solved(long taskId, ByteString answer) implements TaskResult {}
}
