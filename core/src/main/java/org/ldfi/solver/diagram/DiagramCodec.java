package org.ldfi.solver.diagram;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ldfi.model.Fault;
import org.ldfi.model.InputException;
import org.ldfi.model.Interner;
import org.ldfi.solver.Compression;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.DiagramMessage;

/** Converts diagrams to and from the message that job answers, exports and output directories hold. */
public final class DiagramCodec {
    private DiagramCodec() {}

    public static ByteString compressDiagram(FailingSetDiagram diagram) {
        return Compression.compressBytes(encodeDiagram(diagram).toByteString());
    }

    public static FailingSetDiagram decompressDiagram(ByteString compressed) {
        return decodeDiagram(
                SolverCodec.parseMessage(DiagramMessage.parser(), Compression.decompressTrustedBytes(compressed)));
    }

    public static DiagramMessage encodeDiagram(FailingSetDiagram diagram) {
        NodeTable nodes = diagram.nodes;
        DiagramMessage.Builder message = DiagramMessage.newBuilder().setRoot(diagram.root);
        diagram.getFaults().forEach(fault -> message.addFaultIds(fault.getId()));
        Interner<BitSet> requestSets = new Interner<>();
        Interner<String> findingIds = new Interner<>();
        for (int index = 1; index < nodes.getLeafCount(); index++) {
            DiagramMessage.Leaf.Builder leaf = DiagramMessage.Leaf.newBuilder();
            for (SetLabel label : nodes.getLabels(~index)) {
                leaf.addLabels(DiagramMessage.Label.newBuilder()
                        .setSeed(label.seed())
                        .setRequestSetIndex(requestSets.internValue(label.requests()))
                        .setFindingIndex(findingIds.internValue(label.findingId()))
                        .setPredicted(label.predicted()));
            }
            message.addLeaves(leaf);
        }
        requestSets.getValues().forEach(requests -> message.addRequestSets(SolverCodec.encodeBitSet(requests)));
        for (int node = 0; node < nodes.getNodeCount(); node++) {
            message.addFaultIndexes(nodes.getFaultIndex(node))
                    .addHighChildren(convertChild(node, nodes.getHigh(node)))
                    .addLowChildren(convertChild(node, nodes.getLow(node)));
        }
        return message.addAllFindingIds(findingIds.getValues()).build();
    }

    /** @throws InputException if {@code message} is not a diagram that {@link #encodeDiagram} wrote */
    public static FailingSetDiagram decodeDiagram(DiagramMessage message) {
        List<Fault> faults =
                message.getFaultIdsList().stream().map(Fault::parse).toList();
        NodeTable nodes = new NodeTable();
        try {
            decodeLeaves(message, nodes);
            for (int node = 0; node < message.getFaultIndexesCount(); node++) {
                int faultIndex = message.getFaultIndexes(node);
                int high = convertChild(node, message.getHighChildren(node));
                int low = convertChild(node, message.getLowChildren(node));
                checkValidity(faultIndex < faults.size() && faultIndex >= 0, "a node has an unknown fault");
                checkValidity(high != NodeTable.EMPTY, "a node is redundant");
                // A duplicate node would change no set, and the search for one would take longer than all the rest.
                nodes.appendNode(faultIndex, high, low);
            }
            checkValidity(message.getRoot() >= 0 || message.getFaultIndexesCount() == 0, "its root is a leaf");
            nodes.countSets(message.getRoot());
        } catch (IndexOutOfBoundsException e) {
            throw new InputException("the diagram of failing sets is damaged: " + e.getMessage(), e);
        }
        return new FailingSetDiagram(faults, nodes, message.getRoot());
    }

    private static void decodeLeaves(DiagramMessage message, NodeTable nodes) {
        List<BitSet> requestSets = message.getRequestSetsList().stream()
                .map(SolverCodec::decodeBitSet)
                .toList();
        for (DiagramMessage.Leaf leaf : message.getLeavesList()) {
            List<SetLabel> labels = new ArrayList<>();
            for (DiagramMessage.Label label : leaf.getLabelsList()) {
                labels.add(new SetLabel(
                        label.getSeed(),
                        requestSets.get(label.getRequestSetIndex()),
                        message.getFindingIds(label.getFindingIndex()),
                        label.getPredicted()));
            }
            checkValidity(~nodes.getLeafCount() == nodes.internLeaf(labels), "a leaf is redundant");
        }
    }

    /** Converts between a child's reference and its stored form. The distance to a near node compresses well. */
    private static int convertChild(int node, int child) {
        if (NodeTable.isLeaf(child)) {
            return child;
        }
        checkValidity(child < node, "a node precedes its child");
        return node - 1 - child;
    }

    private static void checkValidity(boolean isValid, String reason) {
        if (!isValid) {
            throw new InputException("the diagram of failing sets is damaged: " + reason);
        }
    }
}
