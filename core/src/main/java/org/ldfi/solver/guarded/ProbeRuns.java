package org.ldfi.solver.guarded;

import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.lineage.graph.proto.ProbePlan;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.RoundRuns.Run;
import org.ldfi.solver.guarded.proto.JobAnswer;

/** Numbers the probes that jobs plan, publishes their scripts and requests their runs. */
final class ProbeRuns {
    private final SearchOptions options;
    private final StrategyContext context;
    private int probeCount;
    private int roundStartCount;

    ProbeRuns(SearchOptions options, StrategyContext context) {
        this.options = options;
        this.context = context;
    }

    /** The ids of inherited probes are in use. */
    void reserveId(int probeId) {
        probeCount = Math.max(probeCount, probeId);
    }

    /** Returns whether the round that has ended had a probe, or none has been planned yet. */
    boolean startRound() {
        boolean expectsProbes = probeCount == 0 || hasProbeInRound();
        roundStartCount = probeCount;
        return expectsProbes;
    }

    boolean hasProbeInRound() {
        return probeCount > roundStartCount;
    }

    void requestProbes(JobAnswer answer, RoundRuns runs) {
        for (ProbePlan plan : answer.getProbesList()) {
            ProbePlan numbered = plan.toBuilder().setProbeId(++probeCount).build();
            context.publishScript(
                    probeCount,
                    LineageDelta.newBuilder().setProbe(numbered).build().toByteString());
            Request request =
                    options.requests().get(plan.getHandlers(0).getScripts(0).getRequestIndex());
            runs.requestRun(
                    new Run(new Experiment(plan.getSeed(), request, FaultSet.EMPTY, probeCount), Purpose.PROBE, 0));
        }
    }
}
