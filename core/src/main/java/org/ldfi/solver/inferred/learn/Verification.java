package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Interner;
import org.ldfi.model.Request;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.inferred.model.Causes;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;
import org.ldfi.solver.inferred.proto.FailingSets;

/** The failing sets of a model, by cause. A sample of them runs on the whole system, each with all its subsets. */
final class Verification {
    /** A few sets of each cause give an early finding, and show a model that is wrong about that cause. */
    private static final int SETS_PER_CAUSE = 4;

    private final RequestClasses classes;
    private final ModelTarget model;
    private final Map<Cause, List<PredictedSet>> setsByCause = new LinkedHashMap<>();
    private boolean isPlanned;
    private boolean isContradicted;

    /** {@code faults} fails under the model's request {@code modelRequest}. */
    private record PredictedSet(FaultSet faults, int modelRequest) {}

    Verification(RequestClasses classes, ModelTarget model, FailingSets sets) {
        this.classes = classes;
        this.model = model;
        List<PredictedSet> predicted = new ArrayList<>();
        for (FailingSets.Entry entry : sets.getEntriesList()) {
            FaultSet faults = FaultSet.parse(entry.getFaultIdsList());
            SolverCodec.decodeBitSet(sets.getScopes(entry.getScope())).stream()
                    .forEach(request -> predicted.add(new PredictedSet(faults, request)));
        }
        predicted.sort(Comparator.comparing(PredictedSet::faults).thenComparingInt(PredictedSet::modelRequest));
        List<Cause> causes = predicted.parallelStream()
                .map(set ->
                        Causes.findCause(Simulation.predictScript(model.createRun(set.modelRequest(), set.faults()))))
                .toList();
        for (int index = 0; index < causes.size(); index++) {
            setsByCause
                    .computeIfAbsent(causes.get(index), key -> new ArrayList<>())
                    .add(predicted.get(index));
        }
    }

    /** Returns whether a run has differed from its prediction, so that the model must be corrected and searched again. */
    void markContradicted() {
        isContradicted = true;
    }

    boolean isContradicted() {
        return isContradicted;
    }

    /** Adds the runs of the sample, the first time that it is called. */
    void planQueries(Round round, Audit audit) {
        if (!isPlanned) {
            isPlanned = true;
            Set<Script> runs = new LinkedHashSet<>();
            setsByCause
                    .values()
                    .forEach(sets -> drawSample(sets)
                            .forEach(set -> addSubsets(classes.getRequest(getFirstGroup(set)), set.faults(), runs)));
            audit.addRuns(round, List.copyOf(runs), run -> markContradicted());
        }
    }

    /** Returns the smallest set, and random others. */
    private static List<PredictedSet> drawSample(List<PredictedSet> sets) {
        List<PredictedSet> shuffled = new ArrayList<>(sets);
        Collections.shuffle(shuffled.subList(1, sets.size()), new Random(sets.size()));
        return shuffled.subList(0, Math.min(shuffled.size(), SETS_PER_CAUSE));
    }

    private int getFirstGroup(PredictedSet set) {
        return model.getGroups(set.modelRequest()).nextSetBit(0);
    }

    private void addSubsets(Request request, FaultSet faults, Set<Script> runs) {
        if (faults.size() > 0 && runs.add(classes.createRun(request, faults))) {
            faults.faults().forEach(fault -> addSubsets(request, faults.without(fault), runs));
        }
    }

    /** Returns the sets that have run with all their subsets, each for the requests that are equal to the one that ran. */
    FailingSets encodeSample() {
        return encodeSets(Verification::drawSample, set -> {
            BitSet groups = new BitSet();
            groups.set(getFirstGroup(set));
            return groups;
        });
    }

    /** Returns all sets, each for all the requests under which it is predicted. */
    FailingSets encodeAllSets() {
        return encodeSets(UnaryOperator.identity(), set -> model.getGroups(set.modelRequest()));
    }

    private FailingSets encodeSets(
            UnaryOperator<List<PredictedSet>> selectSets, Function<PredictedSet, BitSet> getGroups) {
        FailingSets.Builder answer = FailingSets.newBuilder();
        Interner<BitSet> scopes = new Interner<>();
        setsByCause.forEach((cause, sets) -> {
            Map<FaultSet, BitSet> groupsBySet = new LinkedHashMap<>();
            selectSets
                    .apply(sets)
                    .forEach(set -> groupsBySet
                            .computeIfAbsent(set.faults(), key -> new BitSet())
                            .or(getGroups.apply(set)));
            groupsBySet.forEach((faults, groups) -> answer.addEntriesBuilder()
                    .addAllFaultIds(faults.getIds())
                    .setScope(scopes.internValue(groups))
                    .setCause(answer.getCausesCount()));
            answer.addCauses(SolverCodec.encodeCause(cause));
        });
        scopes.getValues().forEach(groups -> answer.addScopes(SolverCodec.encodeBitSet(classes.expandGroups(groups))));
        return answer.build();
    }
}
