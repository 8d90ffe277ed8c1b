package org.ldfi.solver;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.solver.FindingGroup.Sample;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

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

    private static final int RUNS_PER_CONFIRMATION = 2;

    private final SearchOptions options;
    private final Map<Request, List<Integer>> indexesByRequest;
    private final ExperimentTable experiments;
    private final DiagramBuilder sets = new DiagramBuilder();
    /** The requests that a run stands for, if its set was reported by itself. A label may unite several such reports. */
    private final Map<Experiment, BitSet> requestsByRun = new HashMap<>();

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
    /** The sets that were reported one by one in round {@link #pendingRound}, and are not yet among {@link #sets}. */
    private @Nullable DiagramBuilder pendingSets;

    private int pendingRound;
    private @Nullable FailingSetDiagram confirmedSets;

    FindingTable(SearchOptions options, ExperimentTable experiments) {
        this.options = options;
        indexesByRequest = IntStream.range(0, options.requests().size())
                .boxed()
                .collect(Collectors.groupingBy(options.requests()::get));
        this.experiments = experiments;
    }

    void addSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round) {
        if (round != pendingRound) {
            addPendingSets();
        }
        pendingRound = round;
        pendingSets = pendingSets == null ? new DiagramBuilder() : pendingSets;
        pendingSets.addSet(seed, requests, faults, cause);
        Experiment experiment = createExperiment(seed, requests, faults);
        if (experiments.isCounted(experiments.findRow(experiment))) {
            requestsByRun.putIfAbsent(experiment, (BitSet) requests.clone());
        }
    }

    /** Adds {@code reported}, except for the seeds and requests for which a set was added before. */
    void addSets(FailingSetDiagram reported, int round) {
        addPendingSets();
        lastRound = Math.max(lastRound, round);
        confirmedSets = null;
        FailingSetDiagram added = sets.addDiagram(reported);
        added.countSets((label, size, count) -> getGroup(label.findingId())
                .countSets(label, count, options.requests().size()));
        added.visitSmallestSets(Math.max(1, options.confirmCount()), set -> {
            FindingGroup group = getGroup(set.findingId());
            Sample sample = createSample(set, round);
            if (group.offerSample(sample)) {
                newSelections.add(new Selection(group, sample));
            }
        });
    }

    /** Lets the representatives that {@code likely} would give be confirmed in advance. */
    void addLikelySets(FailingSetDiagram likely, int round) {
        likely.visitSmallestSets(
                1,
                set -> likelySamplesById.merge(
                        set.findingId(), createSample(set, round), BinaryOperator.minBy(FindingGroup.SAMPLE_ORDER)));
    }

    /** Returns at most how many runs {@link #requestConfirmations} has left for later. */
    int countWaitingRuns() {
        return RUNS_PER_CONFIRMATION * (waitingSelections.size() + likelySamplesById.size());
    }

    private Sample createSample(FailingSet set, int round) {
        return new Sample(
                createExperiment(set.seed(), set.requests(), set.faults()),
                set.requests().nextSetBit(0),
                round);
    }

    private void addPendingSets() {
        DiagramBuilder pending = pendingSets;
        if (pending != null) {
            pendingSets = null;
            addSets(pending.build(), pendingRound);
        }
    }

    /** Requests runs for the selected sets that have not been displaced and then for the likely ones, while {@code requester} has room. */
    void requestConfirmations(ConfirmationRequester requester) {
        addPendingSets();
        for (Selection selection : newSelections) {
            if (selection.isUnchecked()) {
                int row = internSample(selection.sample());
                awaitedSelectionsByRow.put(row, selection);
                checkResult(row);
                if (selection.isUnchecked()) {
                    waitingSelections.add(selection);
                }
            }
        }
        newSelections.clear();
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

    private void requestRuns(ConfirmationRequester requester, Sample sample, boolean needsFreshRun) {
        requester.requestConfirmation(internSample(sample), sample.experiment(), sample.round() + 1, needsFreshRun);
    }

    private int internSample(Sample sample) {
        return experiments.internExperiment(sample.experiment(), Purpose.CONFIRMATION, sample.round() + 1);
    }

    /** Compares the result of {@code row}, if it is a selected set and has one, with the reported cause. */
    void checkResult(int row) {
        confirmedSets = null;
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
        selection.group().acceptFailure(selection.sample(), isReproduced);
        if (isReproduced) {
            awaitedSelectionsByRow.remove(row);
        }
    }

    boolean hasMisgroupedSet() {
        return misgroupedSample != null;
    }

    /**
     * Returns a new table in which each set that ran with missing evidence has the cause of its run, and which lacks the
     * sets that {@code isFlaky} accepts. Other {@code requestClasses} than the run's may lose other spans, so they keep the prediction.
     */
    FindingTable regroupSets(Predicate<Experiment> isFlaky, List<IntList> requestClasses) {
        int round = misgroupedSample == null ? lastRound : misgroupedSample.round() + 1;
        addPendingSets();
        FailingSetDiagram reported = sets.build();
        DiagramBuilder regrouped = new DiagramBuilder();
        DiagramBuilder flaky = new DiagramBuilder();
        for (int index = 0; index < experiments.getExperimentCount(); index++) {
            Experiment run = experiments.getCountedExperiment(index).experiment();
            Judgement judgement = experiments.findJudgement(run);
            Cause cause = judgement == null ? null : judgement.cause();
            if (isFlaky.test(run)) {
                findRequests(reported, run)
                        .ifPresent(
                                requests -> flaky.addSet(new SetLabel(run.seed(), requests, "", true), run.faults()));
            } else if (cause != null && cause.kind() == Outcome.MISSING_EVIDENCE) {
                Optional.ofNullable(requestsByRun.get(run))
                        .or(() -> findEquivalentRequests(reported, run, requestClasses))
                        .ifPresent(requests -> regrouped.addSet(run.seed(), requests, run.faults(), cause));
            }
        }
        regrouped.addDiagram(reported);
        regrouped.removeDiagram(flaky.build());
        FindingTable table = new FindingTable(options, experiments);
        table.requestsByRun.putAll(requestsByRun);
        table.addSets(regrouped.build(), round);
        return table;
    }

    /** Returns the requests for which {@code run} stands, if it is the run of a set of {@code reported}. */
    private Optional<BitSet> findRequests(FailingSetDiagram reported, Experiment run) {
        return Optional.ofNullable(requestsByRun.get(run))
                .or(() -> findLabel(reported, run).map(SetLabel::requests));
    }

    /** Returns the requests in the class of {@code run} for which {@code reported} has its set. */
    private Optional<BitSet> findEquivalentRequests(
            FailingSetDiagram reported, Experiment run, List<IntList> requestClasses) {
        int requestIndex = options.requests().indexOf(run.request());
        return reported.findSubsets(run.faults()).stream()
                .filter(set -> set.seed() == run.seed()
                        && set.faults().equals(run.faults())
                        && requestIndex >= 0
                        && set.requests().get(requestIndex))
                .findFirst()
                .map(set -> {
                    BitSet requests = (BitSet) set.requests().clone();
                    requestClasses.stream()
                            .filter(members -> members.contains(requestIndex))
                            .map(RequestGroups::toBitSet)
                            .forEach(requests::and);
                    return requests;
                });
    }

    private Optional<SetLabel> findLabel(FailingSetDiagram reported, Experiment run) {
        return reported.findSubsets(run.faults()).stream()
                .filter(set -> createExperiment(set.seed(), set.requests(), set.faults())
                        .equals(run))
                .map(FailingSet::toLabel)
                .findFirst();
    }

    /** Returns a reported set that ran and did not fail with its reported cause, or null. */
    @Nullable
    Experiment getRefutedExperiment() {
        return refutedExperiment;
    }

    /** Returns the largest size up to which no selected set still needs a result. */
    int getConfirmedSize() {
        int uncheckedSize = Integer.MAX_VALUE;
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

    /** Returns whether a reported set for the seed and request of {@code experiment} is a subset of its faults. */
    boolean coversExperiment(Experiment experiment) {
        addPendingSets();
        List<Integer> requestIndexes = indexesByRequest.getOrDefault(experiment.request(), List.of());
        return sets.containsSubset(
                experiment.faults(),
                label -> label.seed() == experiment.seed()
                        && requestIndexes.stream().anyMatch(label.requests()::get));
    }

    long getSetCount() {
        addPendingSets();
        return sets.countSets();
    }

    /** Returns the sets of the confirmed findings, of which those that have a result are not marked as predicted. */
    FailingSetDiagram getConfirmedSets() {
        if (confirmedSets == null) {
            FailingSetDiagram predicted = sets.build()
                    .filterLabels(label -> getGroup(label.findingId()).getConfirmedSample() != null);
            DiagramBuilder marked = new DiagramBuilder();
            for (int index = 0; index < experiments.getExperimentCount(); index++) {
                CountedExperiment counted = experiments.getCountedExperiment(index);
                Experiment run = counted.experiment();
                if (counted.judgement().outcome() != Outcome.PASS && experiments.findJudgement(run) != null) {
                    findLabel(predicted, run)
                            .map(label -> new SetLabel(label.seed(), label.requests(), label.findingId(), false))
                            .ifPresent(label -> marked.addSet(label, run.faults()));
                }
            }
            marked.addDiagram(predicted);
            confirmedSets = marked.build();
        }
        return confirmedSets;
    }

    private FindingGroup getGroup(String findingId) {
        return groupsById.computeIfAbsent(findingId, id -> new FindingGroup(id, options.confirmCount()));
    }

    private Experiment createExperiment(long seed, BitSet requests, FaultSet faults) {
        return new Experiment(seed, options.requests().get(requests.nextSetBit(0)), faults);
    }
}
