package org.ldfi.report.compare;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.Request;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.trace.RequestDistance;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;

/** Selects a baseline's experiments as first guesses for a new campaign. Their old results are not used. */
public final class WarmStart {
    /** The experiments are part of the logged campaign definition, so their number is bounded. */
    private static final int MAX_EXPERIMENT_COUNT = 50_000;

    private WarmStart() {}

    /** Returns the experiments that lie in the scope of {@code options}, each with the nearest sampled request. */
    public static List<Experiment> selectExperiments(CampaignDirectory baseline, SearchOptions options) {
        Predicate<Fault> isInScope = options.filter().toPredicate();
        Set<Request> sampledRequests = new HashSet<>(options.requests());
        Map<Request, Request> nearestRequests = new HashMap<>();
        Set<Experiment> experiments = new LinkedHashSet<>();
        baseline.forEachExperiment(record -> {
            boolean isUseful = record.purpose() == Purpose.PACK
                    ? options.packing() != SearchOptions.Packing.OFF && options.mode() == SearchOptions.Mode.GUARDED
                    : record.purpose() != Purpose.AUDIT && record.faults().size() <= options.maxFaults();
            if (isUseful
                    && experiments.size() < MAX_EXPERIMENT_COUNT
                    && options.seeds().contains(record.seed())
                    && record.faults().faults().stream().allMatch(isInScope)) {
                Request request = sampledRequests.contains(record.request())
                        ? record.request()
                        : nearestRequests.computeIfAbsent(record.request(), old -> findNearest(old, options));
                experiments.add(new Experiment(record.seed(), request, record.faults()));
            }
        });
        return List.copyOf(experiments);
    }

    private static Request findNearest(Request request, SearchOptions options) {
        return options.requests().stream()
                .min(Comparator.comparingInt(sampled -> RequestDistance.countDifferences(request, sampled)))
                .orElseThrow();
    }
}
