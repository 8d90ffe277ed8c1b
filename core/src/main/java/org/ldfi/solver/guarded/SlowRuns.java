package org.ldfi.solver.guarded;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.ldfi.model.Experiment;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.guarded.proto.ProposedRun;

/** The open runs that take much longer than others, and so outlast their rounds. journal/slow-runs.md has the reasons. */
final class SlowRuns {
    /** A run that spends longer than this in the target takes more than two further rounds. */
    static final long MAX_QUICK_DURATION_MS = 2 * ExperimentPrice.FULL_DELAY_MS;

    /** The runs that their rounds have not waited for. Later rounds seek no other witness for their hypotheses. */
    private final Map<Experiment, ProposedRun> backgroundRuns = new LinkedHashMap<>();

    private final Set<Experiment> predictedRuns = new HashSet<>();
    private final Set<Experiment> delayedRuns = new HashSet<>();

    static boolean isPredictedSlow(ProposedRun proposal) {
        return proposal.getDurationMs() > MAX_QUICK_DURATION_MS;
    }

    void addPredictedRun(Experiment experiment) {
        predictedRuns.add(experiment);
    }

    void addDelayedRun(Experiment experiment) {
        delayedRuns.add(experiment);
    }

    void addBackgroundRuns(Map<Experiment, ProposedRun> runs) {
        backgroundRuns.putAll(runs);
    }

    void removeRun(Experiment experiment) {
        backgroundRuns.remove(experiment);
        predictedRuns.remove(experiment);
        delayedRuns.remove(experiment);
    }

    boolean isDelayed(Experiment experiment) {
        return delayedRuns.contains(experiment);
    }

    int getPredictedCount() {
        return predictedRuns.size();
    }

    /** Returns the number of runs that are predicted to be slow, or are late. */
    int countRuns() {
        return predictedRuns.size()
                + (int) delayedRuns.stream()
                        .filter(run -> !predictedRuns.contains(run))
                        .count();
    }

    Set<Experiment> getBackgroundRuns() {
        return backgroundRuns.keySet();
    }

    Collection<ProposedRun> getBackgroundProposals() {
        return backgroundRuns.values();
    }
}
