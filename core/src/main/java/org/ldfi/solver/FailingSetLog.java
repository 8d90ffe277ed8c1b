package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.ldfi.model.Experiment;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.proto.FailingSetEvent;
import org.ldfi.solver.proto.FailingSetMessage;

/** The append-only items from which {@link FailingSetCodec#decodeItems} builds a search's answer. No coordinator builds it. */
final class FailingSetLog {
    private final List<ByteString> items = new ArrayList<>();
    private final Set<ByteString> derivedDiagrams = new HashSet<>();
    private Set<String> confirmedIds = new LinkedHashSet<>();
    private long nodeCount;

    List<ByteString> getItems() {
        return items;
    }

    /** Returns the nodes of the diagrams that have not been withdrawn. */
    long getNodeCount() {
        return nodeCount;
    }

    /** Returns false if {@code diagram} has been added before, as in a later round that lists the same sets. */
    boolean addDerivedSets(DerivedDiagram diagram) {
        boolean isNew = derivedDiagrams.add(diagram.bytes());
        if (isNew) {
            nodeCount += diagram.nodeCount();
            addEvent(FailingSetEvent.newBuilder().setDerivedSets(diagram.bytes()));
        }
        return isNew;
    }

    void addListedSets(FailingSetDiagram sets) {
        nodeCount += sets.getNodeCount();
        addEvent(FailingSetEvent.newBuilder().setListedSets(DiagramCodec.compressDiagram(sets)));
    }

    void addCorrectedSets(FailingSetDiagram sets) {
        addEvent(FailingSetEvent.newBuilder().setCorrectedSets(DiagramCodec.compressDiagram(sets)));
    }

    void clearSets() {
        if (!items.isEmpty()) {
            addEvent(FailingSetEvent.newBuilder().setClearsSets(true));
        }
        derivedDiagrams.clear();
        nodeCount = 0;
    }

    void addFailedRun(Experiment run, int requestIndex) {
        addEvent(FailingSetEvent.newBuilder()
                .setFailedRun(FailingSetEvent.FailedRun.newBuilder()
                        .setSeed(run.seed())
                        .setRequestIndex(requestIndex)
                        .addAllFaultIds(run.faults().getIds())));
    }

    /** Records how {@code findingIds} differ from those of the last call. */
    void setConfirmedIds(Set<String> findingIds) {
        confirmedIds.stream()
                .filter(id -> !findingIds.contains(id))
                .forEach(id -> addEvent(FailingSetEvent.newBuilder().setUnconfirmedFindingId(id)));
        findingIds.stream()
                .filter(id -> !confirmedIds.contains(id))
                .forEach(id -> addEvent(FailingSetEvent.newBuilder().setConfirmedFindingId(id)));
        confirmedIds = findingIds;
    }

    private void addEvent(FailingSetEvent.Builder event) {
        items.add(FailingSetMessage.newBuilder().setEvent(event).build().toByteString());
    }
}
