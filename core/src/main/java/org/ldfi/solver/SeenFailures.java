package org.ldfi.solver;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;

/**
 * Checks the answer against every run in scope that has failed, whichever strategy or search version asked for it. Such a run
 * has a minimal failing subset, so a size is not complete while no reported set explains one.
 */
final class SeenFailures {
    private final SearchOptions options;
    private final ExperimentTable experiments;
    private final Predicate<Fault> isInScope;
    private final Set<Request> requests;
    private final NavigableMap<Integer, List<Experiment>> uncheckedBySize = new TreeMap<>();
    private int scannedCount;

    SeenFailures(SearchOptions options, ExperimentTable experiments) {
        this.options = options;
        this.experiments = experiments;
        this.isInScope = options.filter().toPredicate();
        this.requests = Set.copyOf(options.requests());
    }

    /** Returns the failed runs of up to {@code completeSize} faults that contain no set of {@code findings}, each once. */
    List<Experiment> takeUnexplained(FindingTable findings, int completeSize) {
        for (; scannedCount < experiments.getExperimentCount(); scannedCount++) {
            if (experiments.getCountedOutcome(scannedCount) != Outcome.PASS) {
                addFailure(experiments.getCountedExperiment(scannedCount).experiment());
            }
        }
        Map<Integer, List<Experiment>> due = uncheckedBySize.headMap(completeSize, true);
        if (due.isEmpty()) {
            return List.of();
        }
        List<Experiment> unexplained = due.values().stream()
                .flatMap(List::stream)
                .filter(run -> !findings.coversExperiment(run))
                .toList();
        due.clear();
        return unexplained;
    }

    private void addFailure(Experiment run) {
        if (!run.isProbe()
                && run.faults().size() <= options.maxFaults()
                && run.faults().countCrashes() <= options.maxCrashes()
                && run.faults().faults().stream().allMatch(isInScope)
                && options.seeds().contains(run.seed())
                && requests.contains(run.request())) {
            uncheckedBySize
                    .computeIfAbsent(run.faults().size(), size -> new ArrayList<>())
                    .add(run);
        }
    }
}
