package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.List;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Probe;
import org.ldfi.model.TraceNode;

/**
 * The worker's half of a {@link Strategy}. It is thread-safe, so that the workers of one process share one lineage;
 * {@link #mergeDelta} may wait for running jobs.
 */
public interface StrategyWorker {
    void mergeDelta(ByteString delta);

    /** Reduces complete, consistent evidence. {@code offersProbes} is whether the target can run probes. */
    ByteString reduceTrace(Experiment experiment, Evidence evidence, TraceNode root, boolean offersProbes);

    /** Returns the probe that the strategy has requested as {@code experiment}, or an empty one if it does not know it. */
    default Probe createProbe(Experiment experiment) {
        return Probe.EMPTY;
    }

    /** Reduces the traces of {@code probe}, one for each of its traced invocations. */
    default ByteString reduceProbe(Experiment experiment, Probe probe, List<Evidence> traces) {
        return ByteString.EMPTY;
    }

    /** Returns the digest of the plan from which {@link #createProbe} now builds probes, or 0 if the deltas hold them in full. */
    default long getPlanDigest() {
        return 0;
    }

    /** Reduces incomplete evidence, whose spans may not form a tree and must teach no alternative. */
    default ByteString reduceIncompleteEvidence(Experiment experiment, Evidence evidence) {
        return ByteString.EMPTY;
    }

    ByteString solveJob(ByteString job);
}
