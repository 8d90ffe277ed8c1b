package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.model.Experiment;
import org.ldfi.solver.FindingGroup.Sample;
import org.ldfi.solver.diagram.FailingSetDiagram;

/**
 * What a coordinator needs of some failing sets: for each finding its smallest sets and its requests, and the runs that the sets
 * explain. Each diagram is read once, when it arrives, so a report of many diagrams costs only their findings.
 */
public final class SetSummary {
    final List<DerivedDiagram> diagrams = new ArrayList<>();
    final Map<String, FindingGroup> groupsById = new LinkedHashMap<>();

    /** The experiments that contain a set. */
    final BitSet explainedRows = new BitSet();

    /** Returns the compressed diagrams that have been read. */
    public List<ByteString> listDiagrams() {
        return diagrams.stream().map(DerivedDiagram::bytes).toList();
    }

    /** Returns the number of selected sets beyond the first of each finding. */
    long countFurtherSamples() {
        return groupsById.values().stream()
                .mapToLong(FindingGroup::countFurtherSamples)
                .sum();
    }

    /** Adds up to {@code sampleCount} sets of each finding of {@code sets}, and returns the size of the smallest set. */
    int addSets(FailingSetDiagram sets, SearchOptions options, int sampleCount, SelectionBudget budget) {
        FindingGroup.SampleCounter counter = new FindingGroup.SampleCounter(groupsById.values());
        // The labels of a diagram share their bit sets. Findings with the same ones share the union.
        IdentityHashMap<BitSet, Integer> indexesByRequests = new IdentityHashMap<>();
        List<BitSet> requestSets = new ArrayList<>();
        Map<FindingGroup, BitSet> indexesByGroup = new LinkedHashMap<>();
        int[] minSize = {Integer.MAX_VALUE};

        sets.visitSmallestSets(sampleCount, set -> {
            FindingGroup group = groupsById.computeIfAbsent(set.findingId(), id -> new FindingGroup(id, sampleCount));
            int previousCount = group.countFurtherSamples();
            counter.offerSample(group, createSample(set, options, 0));
            budget.chargeSamples(group.countFurtherSamples() - previousCount);
            int index = indexesByRequests.computeIfAbsent(set.requests(), requests -> {
                requestSets.add(requests);
                return requestSets.size() - 1;
            });
            indexesByGroup.computeIfAbsent(group, absent -> new BitSet()).set(index);
            minSize[0] = Math.min(minSize[0], set.faults().size());
        });

        Map<BitSet, BitSet> unionsByIndexes = new HashMap<>();
        RequestUnions unions = new RequestUnions();
        indexesByGroup.forEach((group, indexes) -> group.addRequests(
                unionsByIndexes.computeIfAbsent(
                        indexes,
                        absent -> indexes.stream()
                                .mapToObj(requestSets::get)
                                .collect(BitSet::new, BitSet::or, BitSet::or)),
                unions));
        return minSize[0];
    }

    static Sample createSample(FailingSet set, SearchOptions options, int round) {
        int requestIndex = set.requests().nextSetBit(0);
        return new Sample(
                new Experiment(set.seed(), options.requests().get(requestIndex), set.faults()), requestIndex, round);
    }
}
