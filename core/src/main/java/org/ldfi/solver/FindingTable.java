package org.ldfi.solver;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.solver.FindingGroup.Sample;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Groups the reported failing sets by cause, and tracks the runs that confirm each group. */
final class FindingTable {
    /** Requests the runs that a selected set still needs. */
    interface ConfirmationRequester {
        /** Returns whether a further confirmation may start now. */
        boolean hasFreeRun();

        void requestConfirmation(int row, Experiment experiment, int round, boolean needsFreshRun);
    }

    private record Selection(FindingGroup group, Sample sample) {
        boolean isUnchecked() {
            return group.isUnchecked(sample);
        }
    }

    /** The sets of {@code diagram} from the index {@code offset} on. */
    private record UnselectedSets(DerivedDiagram diagram, long offset, int round) {}

    private static final int RUNS_PER_CONFIRMATION = 2;

    /** With {@code --confirm all}, further derived sets are selected while fewer than this many need a result. */
    private static final int MIN_WINDOW_SIZE = 4096;

    private static final int WINDOW_SIZE_PER_WORKER = 16;

    private final SearchOptions options;
    private final ExperimentTable experiments;
    private final ReportedSets sets;
    private final SelectionBudget budget;

    /** With {@code --confirm all}: the derived sets that are not selected yet, those of the smallest size first. */
    private final List<UnselectedSets> unselectedSets = new ArrayList<>();

    private final Map<String, FindingGroup> groupsById = new LinkedHashMap<>();
    private final List<Selection> newSelections = new ArrayList<>();

    /** The selections whose runs have not been requested yet, oldest first. */
    private final Queue<Selection> waitingSelections = new ArrayDeque<>();

    /** By finding id, the smallest set that will probably be reported, if its runs have not been requested yet. */
    private final Map<String, Sample> likelySamplesById = new LinkedHashMap<>();

    private final Int2ObjectOpenHashMap<Selection> awaitedSelectionsByRow = new Int2ObjectOpenHashMap<>();
    private @Nullable Experiment refutedExperiment;
    private @Nullable Sample misgroupedSample;
    private int lastRound;
    private int confirmedCount;
    /** The sets that were reported one by one in round {@link #pendingRound}, and are not yet among {@link #sets}. */
    private @Nullable DiagramBuilder pendingSets;

    private int pendingRound;

    /** The further samples of the summary that {@link #readSets} has last extended, until that is reported. */
    private long unreportedSampleCount;

    FindingTable(SearchOptions options, ExperimentTable experiments, ReportedSets sets, SelectionBudget budget) {
        this.budget = budget;
        this.options = options;
        this.experiments = experiments;
        this.sets = sets;
    }

    void addSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round) {
        if (round != pendingRound) {
            addPendingSets();
        }
        pendingRound = round;
        pendingSets = pendingSets == null ? new DiagramBuilder() : pendingSets;
        pendingSets.addSet(seed, requests, faults, cause);
        sets.recordRequests(new Experiment(seed, options.requests().get(requests.nextSetBit(0)), faults), requests);
    }

    /** Adds the compressed diagram {@code bytes} to {@code summary}. It does not report its sets yet. */
    void readSets(ByteString bytes, SetSummary summary) {
        sets.readDerivedSets(bytes, summary, getDerivedSampleCount(), budget);
        unreportedSampleCount = summary.countFurtherSamples();
    }

    /** Returns the number of selected sets that still need a result, or 0 if each finding has only one. */
    long countHeldSamples() {
        return options.confirmCount() <= 1 ? 0 : unreportedSampleCount + countUncheckedSamples();
    }

    private long countUncheckedSamples() {
        return groupsById.values().stream()
                .mapToLong(FindingGroup::countUncheckedSamples)
                .sum();
    }

    /** Adds the sets that {@link #readSets} has put into {@code summary}. */
    void addSets(SetSummary summary, int round) {
        unreportedSampleCount = 0;
        addPendingSets();
        selectDerivedSets(summary, sets.addDerivedSets(summary), round);
    }

    private void selectDerivedSets(SetSummary summary, List<DerivedDiagram> diagrams, int round) {
        selectSamples(summary, round);
        if (options.confirmCount() == Integer.MAX_VALUE) {
            diagrams.forEach(diagram -> unselectedSets.add(new UnselectedSets(diagram, 0, round)));
            unselectedSets.sort(
                    Comparator.comparingInt(unselected -> unselected.diagram().minSize()));
        }
    }

    private int getDerivedSampleCount() {
        return options.confirmCount() == Integer.MAX_VALUE ? 1 : Math.max(1, options.confirmCount());
    }

    private void selectListedSets(FailingSetDiagram listed, int round) {
        SetSummary summary = new SetSummary();
        summary.addSets(listed, options, Math.max(1, options.confirmCount()), new SelectionBudget());
        selectSamples(summary, round);
    }

    private void selectSamples(SetSummary summary, int round) {
        lastRound = Math.max(lastRound, round);
        FindingGroup.SampleCounter counter = new FindingGroup.SampleCounter(groupsById.values());
        RequestUnions unions = new RequestUnions();
        summary.groupsById.forEach((id, reported) -> {
            FindingGroup group = getGroup(id);
            group.addRequests(reported.getAffectedRequests(), unions);
            reported.getSamples()
                    .forEach(sample ->
                            offerSample(counter, group, new Sample(sample.experiment(), sample.requestIndex(), round)));
        });
    }

    private void offerSample(FindingGroup.SampleCounter counter, FindingGroup group, Sample sample) {
        if (counter.offerSample(group, sample)) {
            newSelections.add(new Selection(group, sample));
        }
    }

    /** Selects the next {@link #unselectedSets} if the window has room, and returns whether it had. */
    private boolean selectFurtherSets() {
        int windowSize = Math.max(MIN_WINDOW_SIZE, WINDOW_SIZE_PER_WORKER * options.workerCount());
        if (unselectedSets.isEmpty() || countUncheckedSamples() >= windowSize) {
            return false;
        }
        UnselectedSets next = unselectedSets.remove(0);
        FailingSetDiagram diagram = sets.decodeDerivedSets(next.diagram().bytes());
        long endOffset = next.offset() + windowSize;
        FindingGroup.SampleCounter counter = new FindingGroup.SampleCounter(groupsById.values());
        diagram.visitRange(
                next.offset(),
                endOffset,
                set -> offerSample(
                        counter, getGroup(set.findingId()), SetSummary.createSample(set, options, next.round())));
        if (endOffset < diagram.countSets()) {
            unselectedSets.add(0, new UnselectedSets(next.diagram(), endOffset, next.round()));
        }
        return true;
    }

    /** Lets the representatives that {@code likely} would give be confirmed in advance. */
    void addLikelySets(SetSummary likely, int round) {
        unreportedSampleCount = 0;
        likely.groupsById.forEach((id, group) -> {
            Sample first = group.getSamples().iterator().next();
            likelySamplesById.merge(
                    id,
                    new Sample(first.experiment(), first.requestIndex(), round),
                    BinaryOperator.minBy(FindingGroup.SAMPLE_ORDER));
        });
    }

    /** Returns at most how many runs {@link #requestConfirmations} has left for later. */
    int countWaitingRuns() {
        return RUNS_PER_CONFIRMATION * (waitingSelections.size() + likelySamplesById.size());
    }

    private void addPendingSets() {
        DiagramBuilder pending = pendingSets;
        if (pending != null) {
            pendingSets = null;
            selectListedSets(sets.addListedSets(pending.build()), pendingRound);
        }
    }

    /** Requests runs for the selected sets that have not been displaced and then for the likely ones, while {@code requester} has room. */
    void requestConfirmations(ConfirmationRequester requester) {
        addPendingSets();
        do {
            checkNewSelections();
        } while (selectFurtherSets());

        while (!waitingSelections.isEmpty() && requester.hasFreeRun()) {
            Selection selection = waitingSelections.remove();
            if (selection.isUnchecked()) {
                requestRuns(requester, selection.sample(), selection.group().isRepresentative(selection.sample()));
            }
        }
        Iterator<Map.Entry<String, Sample>> entries =
                likelySamplesById.entrySet().iterator();
        while (entries.hasNext()) {
            Map.Entry<String, Sample> entry = entries.next();
            FindingGroup group = groupsById.get(entry.getKey());
            if (group == null || group.isSmallerThanSamples(entry.getValue())) {
                if (!requester.hasFreeRun()) {
                    continue;
                }
                requestRuns(requester, entry.getValue(), true);
            }
            entries.remove();
        }
    }

    private void checkNewSelections() {
        for (Selection selection : newSelections) {
            if (selection.isUnchecked()) {
                int row = internSample(selection.sample());
                sets.markExplained(row);
                awaitedSelectionsByRow.put(row, selection);
                checkResult(row);
                if (selection.isUnchecked()) {
                    waitingSelections.add(selection);
                }
            }
        }
        newSelections.clear();
    }

    private void requestRuns(ConfirmationRequester requester, Sample sample, boolean needsFreshRun) {
        requester.requestConfirmation(internSample(sample), sample.experiment(), sample.round() + 1, needsFreshRun);
    }

    private int internSample(Sample sample) {
        return experiments.internExperiment(sample.experiment(), Purpose.CONFIRMATION, sample.round() + 1);
    }

    /** Compares the result of {@code row}, if it is a selected set and has one, with the reported cause. */
    void checkResult(int row) {
        Selection selection = awaitedSelectionsByRow.get(row);
        if (selection == null || !experiments.hasResult(row)) {
            return;
        }
        Cause cause = experiments.getJudgement(row).cause();
        if (cause == null || !selection.group().getId().equals(cause.computeId())) {
            if (cause != null && cause.kind() == Outcome.MISSING_EVIDENCE) {
                // Lineage predicts spans that a run may lose, so this set fails as predicted but shows another origin.
                misgroupedSample = selection.sample();
            } else {
                refutedExperiment = selection.sample().experiment();
            }
            return;
        }
        boolean isReproduced = experiments.isReproduced(row);
        confirmedCount += isReproduced && selection.group().getConfirmedSample() == null ? 1 : 0;
        selection.group().acceptFailure(selection.sample(), isReproduced);
        if (isReproduced) {
            awaitedSelectionsByRow.remove(row);
        }
    }

    boolean hasMisgroupedSet() {
        return misgroupedSample != null;
    }

    /** Returns a new table of the sets after {@link ReportedSets#applyCorrections}. It reads every derived diagram again. */
    FindingTable regroupSets(Predicate<Experiment> isFlaky, List<IntList> requestClasses) {
        int round = misgroupedSample == null ? lastRound : misgroupedSample.round() + 1;
        addPendingSets();
        sets.applyCorrections(isFlaky, requestClasses);

        FindingTable table = new FindingTable(options, experiments, sets, budget);
        table.selectListedSets(sets.getListedSets(), round);
        table.selectDerivedSets(sets.summarizeDerivedSets(getDerivedSampleCount()), sets.getDerivedDiagrams(), round);
        return table;
    }

    /** Returns a reported set that ran and did not fail with its reported cause, or null. */
    @Nullable
    Experiment getRefutedExperiment() {
        return refutedExperiment;
    }

    /** Returns the largest size up to which no selected set still needs a result. */
    int getConfirmedSize() {
        int uncheckedSize = unselectedSets.isEmpty()
                ? Integer.MAX_VALUE
                : unselectedSets.get(0).diagram().minSize();
        for (FindingGroup group : groupsById.values()) {
            uncheckedSize = Math.min(uncheckedSize, group.getUncheckedSize());
        }
        return uncheckedSize - 1;
    }

    List<Finding> getConfirmedFindings() {
        List<Finding> findings = new ArrayList<>();
        for (FindingGroup group : groupsById.values()) {
            Sample sample = group.getConfirmedSample();
            if (sample != null) {
                int row = experiments.findRow(sample.experiment());
                findings.add(group.createFinding(sample, experiments.getJudgement(row)));
            }
        }
        return findings;
    }

    /** Returns the ids of the confirmed findings, in the order of their first reports. */
    Set<String> collectConfirmedIds() {
        return groupsById.values().stream()
                .filter(group -> group.getConfirmedSample() != null)
                .map(FindingGroup::getId)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Returns the number of confirmed findings, which never decreases. */
    int getConfirmedCount() {
        return confirmedCount;
    }

    /** Returns those of {@code runs} that contain no reported set for their seed and request. */
    List<Experiment> selectUnexplainedRuns(List<Experiment> runs) {
        addPendingSets();
        return sets.selectUnexplainedRuns(runs);
    }

    private FindingGroup getGroup(String findingId) {
        return groupsById.computeIfAbsent(findingId, id -> new FindingGroup(id, options.confirmCount()));
    }
}
