package org.ldfi.report.compare;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.Interner;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.ExperimentRecord;
import org.ldfi.report.trace.RequestDistance;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.guarded.LineageInspector;

/** Selects a baseline's experiments as first guesses for a new campaign, and passes on its lineage if it has digests. */
public final class WarmStart {
    /** The experiments are part of the logged campaign definition, so their faults are bounded: about 20 MB. */
    private static final int MAX_FAULT_COUNT = 200_000;
    /** Each night inherits the experiments of the one before, obsolete ones too. A cold start ends that growth. */
    private static final double MAX_GROWTH_FACTOR = 1.25;

    private static final int MAX_LINEAGE_BYTES = 20_000_000;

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
        Function<Experiment, Optional<Experiment>> toGuess =
                old -> options.seeds().contains(old.seed())
                                && old.faults().faults().stream().allMatch(isInScope)
                                && faultCount.addAndGet(old.faults().size()) <= MAX_FAULT_COUNT
                        ? Optional.of(new Experiment(
                                old.seed(), options.requests().get(findIndex.applyAsInt(old.request())), old.faults()))
                        : Optional.empty();
        List<Optional<Experiment>> guessesByCountedIndex = new ArrayList<>();
        Set<Experiment> failingOrFaultFree = new LinkedHashSet<>();
        AtomicBoolean hasProbe = new AtomicBoolean();
        baseline.forEachExperiment(record -> {
            hasProbe.compareAndSet(false, record.purpose() == Purpose.PROBE);
            Optional<Experiment> guess =
                    isUseful(record, options) ? toGuess.apply(record.toExperiment()) : Optional.empty();
            guessesByCountedIndex.add(guess);
            if (record.faults().size() == 0 || (record.purpose() != Purpose.PACK && record.outcome() != Outcome.PASS)) {
                guess.ifPresent(failingOrFaultFree::add);
            }
        });
        // With the probes the search needs none of the other experiments. The packs of a baseline that had idle workers
        // show the handlers that run only under faults, which can then be probed a round sooner.
        Interner<Experiment> guesses = new Interner<>();
        guessesByCountedIndex.stream()
                .flatMap(Optional::stream)
                .filter(guess -> !hasProbe.get()
                        || failingOrFaultFree.contains(guess)
                        || guess.faults().size() > options.maxFaults())
                .forEach(guesses::internValue);
        SearchOptions earlier = baseline.readManifest().options();
        List<ByteString> deltas = baseline.readLineageDeltas();
        List<ByteString> plans = SearchWorker.extractProbePlans(
                earlier,
                deltas,
                index -> findIndex.applyAsInt(earlier.requests().get(index)));
        Map<Integer, Optional<Experiment>> inheritedGuesses = new HashMap<>();
        Optional<ByteString> lineage = exportLineage(
                baseline,
                deltas,
                index -> guessesByCountedIndex
                        .get(index)
                        .map(guesses::internValue)
                        .orElse(-1),
                index -> inheritedGuesses
                        .computeIfAbsent(
                                index,
                                // Release 0.6.0 could store the options of a resuming command, without the logged warm
                                // start.
                                absent -> index < earlier.warmStart().size()
                                        ? toGuess.apply(earlier.warmStart().get(index))
                                        : Optional.empty())
                        .map(guesses::internValue)
                        .orElse(-1));
        return options.withWarmStart(List.copyOf(guesses.getValues()), plans, lineage.orElse(null));
    }

    /** Returns {@code options} with the lineage of {@code sibling}, a part on the same mesh, unless they have a warm start. */
    public static SearchOptions addLineage(CampaignDirectory sibling, SearchOptions options) {
        return options.mode() != SearchOptions.Mode.GUARDED
                        || options.warmLineage() != null
                        || !options.warmStart().isEmpty()
                ? options
                : options.withWarmStart(
                        List.of(),
                        options.warmProbes(),
                        exportLineage(sibling, sibling.readLineageDeltas(), index -> -1, index -> -1)
                                .orElse(null));
    }

    /** Only a complete campaign has audited its lineage. The finders are those of {@link LineageInspector#exportLineage}. */
    private static Optional<ByteString> exportLineage(
            CampaignDirectory source,
            List<ByteString> deltas,
            IntUnaryOperator countedGuessFinder,
            IntUnaryOperator inheritedGuessFinder) {
        SearchOptions options = source.readManifest().options();
        return !Objects.equals(source.readResult().completeUpTo(), options.maxFaults())
                ? Optional.empty()
                : SearchWorker.inspectLineage(options, deltas)
                        .flatMap(inspector -> inspector.exportLineage(countedGuessFinder, inheritedGuessFinder))
                        .filter(bytes -> bytes.size() <= MAX_LINEAGE_BYTES);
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
