package org.ldfi.report.trace;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.lineage.RecentRuns;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Probe;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.DeterminismCheck;

/**
 * Keeps, while a campaign runs in this process, the evidence that its report will need, so that a slow target runs
 * nothing twice: fault-free runs, and failures in a fresh target, which is where findings are confirmed. It is thread-safe.
 */
public final class TraceRecorder {
    /** The limit for each of the two categories: about 50 MB. */
    private static final long MAX_SPAN_COUNT = 300_000;

    private final Map<Experiment, Evidence> evidenceByExperiment = new HashMap<>();
    private final RecentRuns recentRuns = new RecentRuns();
    private final Map<Experiment, String> differencesByExperiment = new ConcurrentHashMap<>();
    private long faultFreeSpanCount;
    private long failureSpanCount;

    /** Returns a target that delegates to {@code target}, which must be fresh. */
    public Target wrapTarget(Target target) {
        return new Target() {
            private boolean isFresh = true;

            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                return recordRun(experiment, target.run(experiment));
            }

            @Override
            public Evidence runTentative(Experiment experiment) throws TargetException {
                return recordRun(experiment, target.runTentative(experiment));
            }

            private Evidence recordRun(Experiment experiment, Evidence evidence) {
                if (experiment.faults().size() == 0 || (isFresh && !Boolean.TRUE.equals(evidence.passed()))) {
                    recordEvidence(experiment, evidence);
                }
                isFresh = false;
                if (!evidence.isRealTime()) {
                    recentRuns
                            .addRun(experiment, evidence)
                            .ifPresent(difference -> differencesByExperiment.putIfAbsent(experiment, difference));
                }
                return evidence;
            }

            @Override
            public Evidence runExploratory(Experiment experiment) throws TargetException {
                isFresh = false;
                return target.runExploratory(experiment);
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
            public boolean runsSessionsInOrder() {
                return target.runsSessionsInOrder();
            }

            @Override
            public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
                isFresh = false;
                return target.runProbe(probe);
            }

            @Override
            public void close() {
                target.close();
            }
        };
    }

    /** Returns the first span that differed between two runs of the experiment that {@code message} names. */
    public Optional<String> findDifference(String message) {
        return differencesByExperiment.entrySet().stream()
                .filter(entry -> message.contains(DeterminismCheck.describeExperiment(entry.getKey())))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    synchronized Optional<Evidence> findEvidence(Experiment experiment) {
        return Optional.ofNullable(evidenceByExperiment.get(experiment));
    }

    private synchronized void recordEvidence(Experiment experiment, Evidence evidence) {
        if (evidenceByExperiment.containsKey(experiment)) {
            return;
        }
        int spanCount = evidence.spans().size();
        if (experiment.faults().size() == 0 && faultFreeSpanCount < MAX_SPAN_COUNT) {
            faultFreeSpanCount += spanCount;
            evidenceByExperiment.put(experiment, evidence);
        } else if (experiment.faults().size() > 0 && failureSpanCount < MAX_SPAN_COUNT) {
            failureSpanCount += spanCount;
            evidenceByExperiment.put(experiment, evidence);
        }
    }
}
