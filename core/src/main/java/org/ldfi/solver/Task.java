package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import org.ldfi.model.Experiment;

/** A unit of work for one worker. Ids are a deterministic function of the results applied so far. */
public sealed interface Task {
    Comparator<Task> DISPATCH_ORDER = (left, right) -> left.priority() == right.priority()
            ? Long.compare(left.id(), right.id())
            : Integer.compare(left.priority(), right.priority());

    long id();

    /** Lower values are dispatched first; ties go by id. */
    int priority();

    /** The number of lineage deltas that the worker must have merged. It may have merged more. */
    int lineageVersion();

    /**
     * An experiment.
     *
     * @param freshTarget whether it runs in a target instance that has run nothing else
     * @param planDigest for a probe, the {@link StrategyWorker#getPlanDigest} of a worker that can build it
     */
    record Run(
            long id,
            int priority,
            int lineageVersion,
            Experiment experiment,
            Purpose purpose,
            boolean freshTarget,
            long planDigest)
            implements Task {
        public Run(
                long id,
                int priority,
                int lineageVersion,
                Experiment experiment,
                Purpose purpose,
                boolean freshTarget) {
            this(id, priority, lineageVersion, experiment, purpose, freshTarget, 0);
        }
    }

    /** A solver job, whose encoding only {@link SearchWorker} reads. */
    record Solve(long id, int priority, int lineageVersion, ByteString job) implements Task {}
}
