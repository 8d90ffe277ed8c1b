package org.ldfi.solver;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.FindingGroup.Sample;

/** Groups the reported failing sets by cause, and tracks the runs that confirm each group. */
final class FindingTable {
    /** Requests the runs that a selected set still needs. */
    interface ConfirmationRequester {
        void requestConfirmation(int row, Experiment experiment, int round, boolean needsFreshRun);
    }

    private record Selection(FindingGroup group, Sample sample) {}

    private final SearchOptions options;
    private final ExperimentTable experiments;
    private final FailingSetTable sets;
    private final Interner<Cause> causes = new Interner<>();
    private final List<FindingGroup> groups = new ArrayList<>();
    private final List<Selection> newSelections = new ArrayList<>();
    private final Int2ObjectOpenHashMap<Selection> awaitedSelectionsByRow = new Int2ObjectOpenHashMap<>();
    private @Nullable Experiment refutedExperiment;

    FindingTable(SearchOptions options, FaultSetTable faultSets, ExperimentTable experiments) {
        this.options = options;
        this.experiments = experiments;
        this.sets = new FailingSetTable(faultSets);
    }

    void addSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round) {
        int groupId = causes.internValue(cause);
        if (groupId == groups.size()) {
            groups.add(new FindingGroup(cause, options.confirmCount()));
        }
        FindingGroup group = groups.get(groupId);
        int requestIndex = requests.nextSetBit(0);
        Sample sample =
                new Sample(new Experiment(seed, options.requests().get(requestIndex), faults), requestIndex, round);
        if (group.addSet(sets.addSet(seed, requests, faults, groupId), sample)) {
            newSelections.add(new Selection(group, sample));
        }
    }

    /** Requests runs for the sets that were selected since the last call and have not been displaced. */
    void requestConfirmations(ConfirmationRequester requester) {
        for (Selection selection : newSelections) {
            Sample sample = selection.sample();
            if (selection.group().isUnchecked(sample)) {
                int round = sample.round() + 1;
                int row = experiments.internExperiment(sample.experiment(), Purpose.CONFIRMATION, round);
                awaitedSelectionsByRow.put(row, selection);
                checkResult(row);
                if (selection.group().isUnchecked(sample)) {
                    requester.requestConfirmation(
                            row, sample.experiment(), round, selection.group().isRepresentative(sample));
                }
            }
        }
        newSelections.clear();
    }

    /** Compares the result of {@code row}, if it is a selected set and has one, with the reported cause. */
    void checkResult(int row) {
        Selection selection = awaitedSelectionsByRow.get(row);
        if (selection == null || !experiments.hasResult(row)) {
            return;
        }
        if (!selection.group().getCause().equals(experiments.getJudgement(row).cause())) {
            refutedExperiment = selection.sample().experiment();
            return;
        }
        boolean isReproduced = experiments.isReproduced(row);
        selection.group().acceptFailure(selection.sample(), isReproduced);
        if (isReproduced) {
            awaitedSelectionsByRow.remove(row);
        }
    }

    /** Returns a reported set that ran and did not fail with its reported cause, or null. */
    @Nullable
    Experiment getRefutedExperiment() {
        return refutedExperiment;
    }

    /** Returns the largest size up to which no selected set still needs a result. */
    int getConfirmedSize() {
        int uncheckedSize = Integer.MAX_VALUE;
        for (FindingGroup group : groups) {
            uncheckedSize = Math.min(uncheckedSize, group.getUncheckedSize());
        }
        return uncheckedSize - 1;
    }

    List<Finding> getConfirmedFindings() {
        List<Finding> findings = new ArrayList<>();
        for (FindingGroup group : groups) {
            Sample sample = group.getConfirmedSample();
            if (sample != null) {
                int row = experiments.findRow(sample.experiment());
                findings.add(group.createFinding(sample, experiments.getJudgement(row), sets));
            }
        }
        return findings;
    }

    int getSetCount() {
        return sets.size();
    }

    /** Returns the sets of confirmed findings whose scope is accepted, in the order of their printed lines. */
    Stream<FailingSet> streamSets(Predicate<FailingSetTable.Scope> isAccepted) {
        IntStream rows = IntStream.range(0, sets.size())
                .filter(row -> groups.get(sets.getGroupId(row)).getConfirmedSample() != null
                        && isAccepted.test(sets.getScopeOfRow(row)));
        return sets.sortRows(rows).mapToObj(this::createFailingSet);
    }

    private FailingSet createFailingSet(int row) {
        FailingSetTable.Scope scope = sets.getScopeOfRow(row);
        FaultSet faults = sets.getFaults(row);
        Experiment experiment = new Experiment(
                scope.seed(), options.requests().get(scope.requests().nextSetBit(0)), faults);
        boolean predicted = !experiments.hasResult(experiments.findRow(experiment));
        return new FailingSet(
                scope.seed(),
                scope.requests(),
                faults,
                groups.get(sets.getGroupId(row)).getId(),
                predicted);
    }
}
