package org.ldfi.solver;

import com.google.protobuf.ByteString;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.TraceNode;

/**
 * The worker's half of a {@link Strategy}. It is thread-safe, so that the workers of one process share one lineage;
 * {@link #mergeDelta} may wait for running jobs.
 */
public interface StrategyWorker {
    void mergeDelta(ByteString delta);

    /** Reduces complete, consistent evidence. Incomplete evidence has an empty observation and is not passed here. */
    ByteString reduceTrace(Experiment experiment, Evidence evidence, TraceNode root);

    ByteString solveJob(ByteString job);
}
