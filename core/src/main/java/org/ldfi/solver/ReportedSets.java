package org.ldfi.solver;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Interner;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

/**
 * The failing sets that one strategy has reported. The <em>listed</em> ones were reported or corrected one by one, so they grow with
 * the experiments. The <em>derived</em> ones may be billions, and stay compressed in the diagrams of their solver jobs. A listed set
 * takes precedence over a derived one, because its cause comes from a run.
 */
final class ReportedSets {
    /** The finding id of a listed set that has been removed. */
    private static final String NO_FINDING_ID = "";

    private final SearchOptions options;
    private final ExperimentTable experiments;
    private final ToIntFunction<Request> requestIndexes;
    private final FailingSetLog log;
    private final DiagramBuilder listedSets = new DiagramBuilder();
    private final List<DerivedDiagram> derivedDiagrams = new ArrayList<>();

    /** The compressed requests that a run stands for, if its set was reported by itself. A label may unite several such reports. */
    private final Map<Experiment, ByteString> requestsByRun = new HashMap<>();

    private final Interner<ByteString> encodedRequests = new Interner<>();
    private final BitSet relabeledRows = new BitSet();
    private final BitSet removedRows = new BitSet();

    /** The experiments that are known to contain a derived set. */
    private final BitSet explainedRows = new BitSet();

    /** The other experiments before {@link #scannedRowCount} that have failed or still may, and that a set has to explain then. */
    private final Int2ObjectMap<Experiment> unexplainedRunsByRow = new Int2ObjectLinkedOpenHashMap<>();

    private int scannedRowCount;
    private @Nullable FailingSetDiagram listedDiagram;

    ReportedSets(
            SearchOptions options,
            ExperimentTable experiments,
            ToIntFunction<Request> requestIndexes,
            FailingSetLog log) {
        this.options = options;
        this.experiments = experiments;
        this.requestIndexes = requestIndexes;
        this.log = log;
    }

    void recordRequests(Experiment run, BitSet requests) {
        if (experiments.isCounted(experiments.findRow(run))) {
            requestsByRun.computeIfAbsent(
                    run,
                    absent -> encodedRequests.getValue(encodedRequests.internValue(
                            Compression.compressBytes(SolverCodec.encodeBitSet(requests)))));
        }
    }

    /** Adds {@code sets}, and returns them for the seeds and requests for which they were not listed before. */
    FailingSetDiagram addListedSets(FailingSetDiagram sets) {
        FailingSetDiagram added = listedSets.addDiagram(sets);
        if (added.countSets() > 0) {
            listedDiagram = null;
            log.addListedSets(added);
        }
        return added;
    }

    /** Returns the listed sets that have not been removed. */
    FailingSetDiagram getListedSets() {
        return getListedDiagram().filterLabels(label -> !label.findingId().equals(NO_FINDING_ID));
    }

    List<DerivedDiagram> getDerivedDiagrams() {
        return derivedDiagrams;
    }

    /** Adds the compressed diagram {@code bytes} to {@code summary}, with up to {@code sampleCount} sets of each finding. */
    void readDerivedSets(ByteString bytes, SetSummary summary, int sampleCount, SelectionBudget budget) {
        FailingSetDiagram sets = decodeDerivedSets(bytes);
        int minSize = summary.addSets(sets, options, sampleCount, budget);
        summary.diagrams.add(new DerivedDiagram(bytes, sets.getNodeCount(), minSize));

        updateUnexplainedRuns();
        BiPredicate<FaultSet, Predicate<SetLabel>> subsetTest = sets.createSubsetTest(minSize);
        for (Int2ObjectMap.Entry<Experiment> entry : unexplainedRunsByRow.int2ObjectEntrySet()) {
            if (!summary.explainedRows.get(entry.getIntKey()) && isExplained(entry.getValue(), subsetTest)) {
                summary.explainedRows.set(entry.getIntKey());
            }
        }
    }

    /** Adds the diagrams of {@code summary}, and returns those that are new. */
    List<DerivedDiagram> addDerivedSets(SetSummary summary) {
        explainedRows.or(summary.explainedRows);
        List<DerivedDiagram> added =
                summary.diagrams.stream().filter(log::addDerivedSets).toList();
        derivedDiagrams.addAll(added);
        return added;
    }

    /** Reads all derived sets again, after a correction. */
    SetSummary summarizeDerivedSets(int sampleCount) {
        explainedRows.clear();
        unexplainedRunsByRow.clear();
        scannedRowCount = 0;
        SetSummary summary = new SetSummary();
        // The selection replaces one of the same size.
        SelectionBudget unlimited = new SelectionBudget();
        derivedDiagrams.forEach(diagram -> readDerivedSets(diagram.bytes(), summary, sampleCount, unlimited));
        explainedRows.or(summary.explainedRows);
        return summary;
    }

    /** Returns the sets of the compressed diagram {@code bytes} that are not listed. */
    FailingSetDiagram decodeDerivedSets(ByteString bytes) {
        FailingSetDiagram sets = DiagramCodec.decompressDiagram(bytes);
        // The difference costs several times as much as the decoding, and most diagrams have no listed set.
        BiPredicate<FaultSet, Predicate<SetLabel>> subsetTest = sets.createSubsetTest(1);
        if (getListedDiagram()
                .streamSets()
                .noneMatch(listed -> listed.faults().size() == 0
                        || subsetTest.test(listed.faults(), label -> label.seed() == listed.seed()))) {
            return sets;
        }
        DiagramBuilder difference = new DiagramBuilder();
        difference.addDiagram(sets);
        difference.removeDiagram(getListedDiagram());
        return difference.build();
    }

    /** Records that the experiment {@code row} runs a reported set. */
    void markExplained(int row) {
        explainedRows.set(row);
    }

    /** Returns those of {@code runs} that contain no set for their seed and request. */
    List<Experiment> selectUnexplainedRuns(Collection<Experiment> runs) {
        Set<Experiment> unexplained = new LinkedHashSet<>(runs);
        unexplained.removeIf(
                run -> explainedRows.get(experiments.findRow(run)) || isExplained(run, listedSets::containsSubset));

        // A run that was requested after the last report of its set usually has more faults, and the diagrams of few
        // faults are small.
        Iterator<DerivedDiagram> diagrams = unexplained.isEmpty()
                ? List.<DerivedDiagram>of().iterator()
                : derivedDiagrams.stream()
                        .sorted(Comparator.comparingInt(DerivedDiagram::minSize))
                        .iterator();
        while (!unexplained.isEmpty() && diagrams.hasNext()) {
            DerivedDiagram diagram = diagrams.next();
            BiPredicate<FaultSet, Predicate<SetLabel>> subsetTest =
                    decodeDerivedSets(diagram.bytes()).createSubsetTest(diagram.minSize());
            unexplained.removeIf(run -> isExplained(run, subsetTest));
        }
        return List.copyOf(unexplained);
    }

    /**
     * Gives each set that ran with missing evidence the cause of its run, and removes the sets that {@code isFlaky} accepts. Other
     * {@code requestClasses} than the run's may lose other spans, so they keep the prediction.
     */
    void applyCorrections(Predicate<Experiment> isFlaky, List<IntList> requestClasses) {
        List<Experiment> incompleteRuns = new ArrayList<>();
        List<Experiment> flakyRuns = new ArrayList<>();
        DiagramBuilder runSets = new DiagramBuilder();
        for (int row = 0; row < experiments.getRowCount(); row++) {
            Experiment run = experiments.getExperiment(row);
            if (!experiments.isCounted(row) || removedRows.get(row)) {
                continue;
            }
            boolean isIncomplete =
                    experiments.hasResult(row) && experiments.getOutcome(row) == Outcome.MISSING_EVIDENCE;
            if (isFlaky.test(run) || (isIncomplete && !relabeledRows.get(row))) {
                (isFlaky.test(run) ? flakyRuns : incompleteRuns).add(run);
                runSets.addSet(new SetLabel(0, BitSet.valueOf(new long[] {1}), NO_FINDING_ID, true), run.faults());
            }
        }
        FailingSetDiagram reported = selectSets(runSets.build());

        DiagramBuilder corrected = new DiagramBuilder();
        for (Experiment run : flakyRuns) {
            findRecordedRequests(run)
                    .or(() -> findLabelRequests(reported, run)
                            .filter(requests -> requests.nextSetBit(0) == getRequestIndex(run)))
                    .ifPresent(requests -> {
                        removedRows.set(experiments.findRow(run));
                        corrected.addSet(new SetLabel(run.seed(), requests, NO_FINDING_ID, true), run.faults());
                    });
        }
        for (Experiment run : incompleteRuns) {
            int row = experiments.findRow(run);
            Cause cause = experiments.getJudgement(row).cause();
            Optional<BitSet> requests = findRecordedRequests(run)
                    .or(() -> findLabelRequests(reported, run)
                            .map(all -> retainClass(all, getRequestIndex(run), requestClasses)));
            if (cause != null && requests.isPresent()) {
                relabeledRows.set(row);
                corrected.addSet(run.seed(), requests.get(), run.faults(), cause);
            }
        }

        if (corrected.countSets() > 0) {
            FailingSetDiagram corrections = corrected.build();
            listedSets.replaceDiagram(corrections);
            listedDiagram = null;
            log.addCorrectedSets(corrections);
        }
    }

    /** Returns the reported sets whose faults are those of a set of {@code keys}. */
    private FailingSetDiagram selectSets(FailingSetDiagram keys) {
        DiagramBuilder selected = new DiagramBuilder();
        if (keys.countSets() > 0) {
            selected.addDiagram(intersectSets(keys, getListedSets()));
            derivedDiagrams.forEach(
                    diagram -> selected.addDiagram(intersectSets(keys, decodeDerivedSets(diagram.bytes()))));
        }
        return selected.build();
    }

    private static FailingSetDiagram intersectSets(FailingSetDiagram keys, FailingSetDiagram sets) {
        DiagramBuilder intersection = new DiagramBuilder();
        intersection.addDiagram(keys);
        intersection.retainDiagram(sets, (keyLabels, labels) -> labels);
        return intersection.build();
    }

    private Optional<BitSet> findRecordedRequests(Experiment run) {
        return Optional.ofNullable(requestsByRun.get(run))
                .map(bytes -> SolverCodec.decodeBitSet(Compression.decompressTrustedBytes(bytes)));
    }

    /** Returns the requests of the label under which {@code reported} has the set of {@code run} for its request. */
    private Optional<BitSet> findLabelRequests(FailingSetDiagram reported, Experiment run) {
        int requestIndex = getRequestIndex(run);
        return reported.findSubsets(run.faults()).stream()
                .filter(set -> set.faults().equals(run.faults())
                        && requestIndex >= 0
                        && set.matchesRequest(run.seed(), requestIndex))
                .map(FailingSet::requests)
                .findFirst();
    }

    private static BitSet retainClass(BitSet requests, int requestIndex, List<IntList> requestClasses) {
        BitSet retained = (BitSet) requests.clone();
        requestClasses.stream()
                .filter(members -> members.contains(requestIndex))
                .map(RequestGroups::toBitSet)
                .forEach(retained::and);
        return retained;
    }

    private boolean isExplained(Experiment run, BiPredicate<FaultSet, Predicate<SetLabel>> subsetTest) {
        int requestIndex = getRequestIndex(run);
        return requestIndex >= 0
                && subsetTest.test(
                        run.faults(),
                        label -> label.matchesRequest(run.seed(), requestIndex)
                                && !label.findingId().equals(NO_FINDING_ID));
    }

    private void updateUnexplainedRuns() {
        for (; scannedRowCount < experiments.getRowCount(); scannedRowCount++) {
            Experiment run = experiments.getExperiment(scannedRowCount);
            if (!run.isProbe() && run.faults().size() <= options.maxFaults()) {
                unexplainedRunsByRow.put(scannedRowCount, run);
            }
        }
        unexplainedRunsByRow
                .keySet()
                .removeIf((int row) -> explainedRows.get(row)
                        || (experiments.isCounted(row) && experiments.getOutcome(row) == Outcome.PASS));
    }

    private FailingSetDiagram getListedDiagram() {
        if (listedDiagram == null) {
            listedDiagram = listedSets.build();
        }
        return listedDiagram;
    }

    private int getRequestIndex(Experiment run) {
        return requestIndexes.applyAsInt(run.request());
    }
}
