package org.ldfi.solver;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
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
     */
    record Ran(
            long taskId,
            Judgement judgement,
            ByteString observation,
            long elapsedMs,
            @Nullable TargetProfile profile,
            long planDigest)
            implements TaskResult {
        public Ran(long taskId, Judgement judgement, ByteString observation, long elapsedMs) {
            this(taskId, judgement, observation, elapsedMs, null, 0);
        }
    }

    /** The result of a {@link Task.Solve}. */
    record Solved(long taskId, ByteString answer) implements TaskResult {}
}
