package org.ldfi.report.compare;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.ExperimentRecord;
import org.ldfi.report.trace.RequestDistance;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;

/** Selects a baseline's experiments as first guesses for a new campaign. Their old results are not used. */
public final class WarmStart {
    /** The experiments are part of the logged campaign definition, so their faults are bounded: about 20 MB. */
    private static final int MAX_FAULT_COUNT = 200_000;
    /** Each night inherits the experiments of the one before, obsolete ones too. A cold start ends that growth. */
    private static final double MAX_GROWTH_FACTOR = 1.25;

    private WarmStart() {}

    /** Returns {@code options} with the baseline's guesses that are in scope, each for the nearest sampled request. */
    public static SearchOptions addGuesses(CampaignDirectory baseline, SearchOptions options) {
        // A baseline of a larger size has several times the experiments that this campaign needs.
        if (options.mode() != SearchOptions.Mode.GUARDED
                || !options.filter().given().isEmpty()
                || baseline.readResult().maxFaults() > options.maxFaults()
                || baseline.readResult().experimentCount() > MAX_GROWTH_FACTOR * readColdExperimentCount(baseline)) {
            return options;
        }
        AtomicLong faultCount = new AtomicLong();
        Predicate<Fault> isInScope = options.filter().toPredicate();
        Set<Request> sampledRequests = new HashSet<>(options.requests());
        Map<Request, Integer> nearestIndexes = new HashMap<>();
        ToIntFunction<Request> findIndex = request -> nearestIndexes.computeIfAbsent(
                request,
                old -> options.requests().indexOf(sampledRequests.contains(old) ? old : findNearest(old, options)));
        Set<Experiment> experiments = new LinkedHashSet<>();
        Set<Experiment> failingOrFaultFree = new LinkedHashSet<>();
        AtomicBoolean hasProbe = new AtomicBoolean();
        baseline.forEachExperiment(record -> {
            hasProbe.compareAndSet(false, record.purpose() == Purpose.PROBE);
            if (isUseful(record, options)
                    && options.seeds().contains(record.seed())
                    && record.faults().faults().stream().allMatch(isInScope)
                    && faultCount.addAndGet(record.faults().size()) <= MAX_FAULT_COUNT) {
                Experiment experiment = new Experiment(
                        record.seed(), options.requests().get(findIndex.applyAsInt(record.request())), record.faults());
                experiments.add(experiment);
                if (record.faults().size() == 0
                        || (record.purpose() != Purpose.PACK && record.outcome() != Outcome.PASS)) {
                    failingOrFaultFree.add(experiment);
                }
            }
        });
        if (!hasProbe.get()) {
            return options.withWarmStart(List.copyOf(experiments), List.of());
        }
        // With the probes the search needs none of the other experiments. The packs of a baseline that had idle workers
        // show the handlers that run only under faults, which can then be probed a round sooner.
        List<Experiment> packs = experiments.stream()
                .filter(each -> each.faults().size() > options.maxFaults())
                .toList();
        SearchOptions earlier = baseline.readManifest().options();
        List<ByteString> plans = SearchWorker.extractProbePlans(
                earlier,
                baseline.readLineageDeltas(),
                index -> findIndex.applyAsInt(earlier.requests().get(index)));
        return options.withWarmStart(
                Stream.concat(failingOrFaultFree.stream(), packs.stream()).toList(), plans);
    }

    /** Returns the experiments of the last cold start in the chain of baselines that ends here, or 0 if it is unknown. */
    static long readColdExperimentCount(CampaignDirectory directory) {
        return directory.readManifest().options().warmStart().isEmpty()
                ? directory.readResult().experimentCount()
                : Comparison.read(directory)
                        .map(Comparison::coldExperimentCount)
                        .orElse(0L);
    }

    private static boolean isUseful(ExperimentRecord record, SearchOptions options) {
        if (record.faults().size() > options.maxFaults()) {
            return record.purpose() == Purpose.PACK && options.packing() != SearchOptions.Packing.OFF;
        }
        return record.purpose() != Purpose.AUDIT
                && record.purpose() != Purpose.PROBE
                && record.faults().countCrashes() <= options.maxCrashes();
    }

    static Request findNearest(Request request, SearchOptions options) {
        return options.requests().stream()
                .min(Comparator.comparingInt(sampled -> RequestDistance.countDifferences(request, sampled)))
                .orElseThrow();
    }
}
