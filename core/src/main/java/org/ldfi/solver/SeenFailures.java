package org.ldfi.solver;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.ldfi.model.Experiment;
import org.ldfi.model.Outcome;

/**
 * Checks the answer against every run in scope that has failed, whichever strategy or search version asked for it. Such a run
 * has a minimal failing subset, so a size is not complete while no reported set explains one.
 */
final class SeenFailures {
    private final ExperimentTable experiments;
    private final Predicate<Experiment> isInScope;
    private final NavigableMap<Integer, List<Experiment>> uncheckedBySize = new TreeMap<>();
    private int scannedCount;

    SeenFailures(SearchOptions options, ExperimentTable experiments) {
        this.experiments = experiments;
        this.isInScope = options.createScopePredicate();
    }

    /** Returns the failed runs of up to {@code completeSize} faults that contain no set of {@code findings}, each once. */
    List<Experiment> takeUnexplained(FindingTable findings, int completeSize) {
        for (; scannedCount < experiments.getExperimentCount(); scannedCount++) {
            if (experiments.getCountedOutcome(scannedCount) != Outcome.PASS) {
                addFailure(experiments.getCountedExperiment(scannedCount));
            }
        }
        Map<Integer, List<Experiment>> due = uncheckedBySize.headMap(completeSize, true);
        if (due.isEmpty()) {
            return List.of();
        }
        List<Experiment> unexplained = findings.selectUnexplainedRuns(
                due.values().stream().flatMap(List::stream).toList());
        due.clear();
        return unexplained;
    }

    private void addFailure(CountedExperiment counted) {
        Experiment run = counted.experiment();
        if (isInScope.test(run) && !counted.judgement().hasUnreachedFault()) {
            uncheckedBySize
                    .computeIfAbsent(run.faults().size(), size -> new ArrayList<>())
                    .add(run);
        }
    }
}
