package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.DiagramUnion;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.solver.proto.FailingSetEvent;

/** Builds the answer of a search from the events of its {@link FailingSetLog}. */
final class FailingSetFold {
    private record SeededSet(long seed, FaultSet faults) {}

    private final List<ByteString> derivedDiagrams = new ArrayList<>();
    private final Set<String> confirmedIds = new HashSet<>();
    private final Map<SeededSet, BitSet> failedRequestsBySet = new HashMap<>();
    private DiagramBuilder listedSets = new DiagramBuilder();

    void applyEvent(FailingSetEvent event) {
        switch (event.getKindCase()) {
            case DERIVED_SETS -> derivedDiagrams.add(event.getDerivedSets());
            case LISTED_SETS -> listedSets.addDiagram(DiagramCodec.decompressDiagram(event.getListedSets()));
            case CORRECTED_SETS -> listedSets.replaceDiagram(DiagramCodec.decompressDiagram(event.getCorrectedSets()));
            case CLEARS_SETS -> {
                derivedDiagrams.clear();
                listedSets = new DiagramBuilder();
            }
            case CONFIRMED_FINDING_ID -> confirmedIds.add(event.getConfirmedFindingId());
            case UNCONFIRMED_FINDING_ID -> confirmedIds.remove(event.getUnconfirmedFindingId());
            case FAILED_RUN -> {
                FailingSetEvent.FailedRun run = event.getFailedRun();
                failedRequestsBySet
                        .computeIfAbsent(
                                new SeededSet(run.getSeed(), FaultSet.parse(run.getFaultIdsList())),
                                absent -> new BitSet())
                        .set(run.getRequestIndex());
            }
            case KIND_NOT_SET ->
                throw new IllegalStateException("the failing sets have an event of a later version of ldfi");
        }
    }

    /** Returns the sets of the confirmed findings, of which those that have a result are not marked as predicted. */
    FailingSetDiagram buildDiagram() {
        DiagramBuilder failedRuns = new DiagramBuilder();
        failedRequestsBySet.forEach(
                (set, requests) -> failedRuns.addSet(new SetLabel(set.seed(), requests, "", false), set.faults()));

        List<FailingSetDiagram> diagrams = new ArrayList<>(List.of(failedRuns.build(), listedSets.build()));
        diagrams.addAll(derivedDiagrams.parallelStream()
                .map(DiagramCodec::decompressDiagram)
                .toList());
        return DiagramUnion.uniteDiagrams(diagrams, this::combineLeaves);
    }

    /** Every reported label is predicted, which distinguishes it from those of the failed runs. These are in the first leaf. */
    private List<SetLabel> combineLeaves(List<List<SetLabel>> leaves) {
        boolean hasRuns = !leaves.isEmpty() && !leaves.get(0).get(0).predicted();
        List<SetLabel> runs = hasRuns ? leaves.get(0) : List.of();
        return DiagramUnion.uniteLabels(leaves.subList(hasRuns ? 1 : 0, leaves.size())).stream()
                .filter(label -> confirmedIds.contains(label.findingId()))
                .map(label -> runs.stream()
                                .anyMatch(run -> run.matchesRequest(
                                        label.seed(), label.requests().nextSetBit(0)))
                        ? new SetLabel(label.seed(), label.requests(), label.findingId(), false)
                        : label)
                .toList();
    }
}
