package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.solver.proto.DiagramMessage;
import org.ldfi.solver.proto.FailingSetBlock;
import org.ldfi.solver.proto.FailingSetMessage;

/** Converts failing sets to the items of an export, and the items that any release archived back to failing sets. */
public final class FailingSetCodec {
    /** Items are stored and sent in chunks of 1 MiB, which several items should fill evenly. */
    static final int MAX_ITEM_BYTE_COUNT = 128 << 10;

    private FailingSetCodec() {}

    /** Encodes sets that no search has reported. A search gives its own items. */
    public static Stream<ByteString> encodeItems(FailingSetDiagram sets) {
        ByteString bytes = sets.countSets() == 0
                ? ByteString.EMPTY
                : DiagramCodec.encodeDiagram(sets).toByteString();
        return IntStream.iterate(0, offset -> offset < bytes.size(), offset -> offset + MAX_ITEM_BYTE_COUNT)
                .mapToObj(offset -> bytes.substring(offset, Math.min(bytes.size(), offset + MAX_ITEM_BYTE_COUNT)))
                .map(part -> FailingSetMessage.newBuilder()
                        .setDiagramPart(part)
                        .build()
                        .toByteString());
    }

    /** Decodes all the items of one export. */
    public static FailingSetDiagram decodeItems(List<ByteString> items) {
        DiagramBuilder listedSets = new DiagramBuilder();
        ByteString diagram = ByteString.EMPTY;
        FailingSetFold fold = null;
        for (ByteString item : items) {
            FailingSetMessage message = SolverCodec.parseMessage(FailingSetMessage.parser(), item);
            if (message.hasEvent()) {
                fold = fold == null ? new FailingSetFold() : fold;
                fold.applyEvent(message.getEvent());
            } else if (message.hasDiagramPart()) {
                diagram = diagram.concat(message.getDiagramPart());
            } else if (message.hasBlock()) {
                decodeBlock(message.getBlock(), listedSets);
            } else {
                listedSets.addSet(decodeLabel(message), FaultSet.parse(message.getFaultIdsList()));
            }
        }
        if (fold != null) {
            return fold.buildDiagram();
        }
        return diagram.isEmpty()
                ? listedSets.build()
                : DiagramCodec.decodeDiagram(SolverCodec.parseMessage(DiagramMessage.parser(), diagram));
    }

    private static void decodeBlock(FailingSetBlock block, DiagramBuilder sets) {
        List<Fault> faults = block.getFaultIdsList().stream().map(Fault::parse).toList();
        List<SetLabel> labels = block.getHeadersList().stream()
                .map(FailingSetCodec::decodeLabel)
                .toList();
        int offset = 0;
        while (offset < block.getRowsCount()) {
            SetLabel label = labels.get(block.getRows(offset++));
            Fault[] members = new Fault[block.getRows(offset++)];
            for (int index = 0; index < members.length; index++) {
                members[index] = faults.get(block.getRows(offset++));
            }
            sets.addSet(label, FaultSet.of(members));
        }
    }

    private static SetLabel decodeLabel(FailingSetMessage message) {
        return new SetLabel(
                message.getSeed(),
                SolverCodec.decodeBitSet(message.getRequests()),
                message.getFindingId(),
                message.getPredicted());
    }
}
