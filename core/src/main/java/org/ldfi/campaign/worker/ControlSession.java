package org.ldfi.campaign.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/**
 * Wraps a target for one call, and appends the control run to a probe as its last session. The control run then follows
 * the probe's invocations without costing a second experiment.
 */
final class ControlSession implements Target {
    private final Target target;
    private final @Nullable Experiment control;
    private @Nullable Evidence evidence;

    /** With a null {@code control}, every call is forwarded unchanged. */
    ControlSession(Target target, @Nullable Experiment control) {
        this.target = target;
        this.control = control;
    }

    /** Returns the evidence of the control run, or null if no probe has carried it. */
    @Nullable
    Evidence getEvidence() {
        return evidence;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        return target.run(experiment);
    }

    @Override
    public Evidence runExploratory(Experiment experiment) throws TargetException {
        return target.runExploratory(experiment);
    }

    @Override
    public Evidence runTentative(Experiment experiment) throws TargetException {
        return target.runTentative(experiment);
    }

    @Override
    public void checkFaultKinds(List<FaultKind> kinds) {
        target.checkFaultKinds(kinds);
    }

    @Override
    public boolean offersProbes() {
        return target.offersProbes();
    }

    @Override
    public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
        if (control == null || !target.runsSessionsInOrder()) {
            return target.runProbe(probe);
        }
        List<Probe.Session> sessions = new ArrayList<>(probe.sessions());
        sessions.add(new Probe.Session(Invocation.ofWholeRun(control.request(), control.faults(), Map.of()), null));
        int traceCount = probe.sessions().size();
        return target.runProbe(new Probe(probe.seed(), sessions))
                .filter(traces -> traces.size() == traceCount + 1)
                .map(traces -> {
                    evidence = traces.get(traceCount);
                    return traces.subList(0, traceCount);
                });
    }
}
