package org.ldfi.solver.diagram;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** Copies the nodes that a reference reaches into another table, in an order that depends only on the sets. */
final class NodeCopier {
    private static final int NOT_COPIED = Integer.MIN_VALUE;

    private final NodeTable source;
    private final NodeTable destination;
    private final IntUnaryOperator faultMapping;
    private final UnaryOperator<List<SetLabel>> labelMapping;
    private final boolean isAppending;
    /** Indexed by the source's reference plus its number of leaves. */
    private final int[] copies;

    private final IntArrayList stack = new IntArrayList();

    /** @param faultMapping translates the indexes of faults, and keeps the order of the faults */
    NodeCopier(
            NodeTable source,
            NodeTable destination,
            IntUnaryOperator faultMapping,
            UnaryOperator<List<SetLabel>> labelMapping) {
        this(source, destination, faultMapping, labelMapping, false);
    }

    /** Copies into an empty table that will get no further node. Distinct nodes stay distinct, so none has to be looked up. */
    NodeCopier(NodeTable source, NodeTable destination, IntUnaryOperator faultMapping) {
        this(source, destination, faultMapping, UnaryOperator.identity(), true);
    }

    private NodeCopier(
            NodeTable source,
            NodeTable destination,
            IntUnaryOperator faultMapping,
            UnaryOperator<List<SetLabel>> labelMapping,
            boolean isAppending) {
        this.isAppending = isAppending;
        this.source = source;
        this.destination = destination;
        this.faultMapping = faultMapping;
        this.labelMapping = labelMapping;
        copies = new int[source.getLeafCount() + source.getNodeCount()];
        Arrays.fill(copies, NOT_COPIED);
    }

    int copyNodes(int reference) {
        int offset = source.getLeafCount();
        int stackSize = stack.size();
        int end = reference;
        while (!NodeTable.isLeaf(end) && copies[end + offset] == NOT_COPIED) {
            stack.add(end);
            end = source.getLow(end);
        }
        if (copies[end + offset] == NOT_COPIED) {
            copies[end + offset] = destination.internLeaf(labelMapping.apply(source.getLabels(end)));
        }
        int copy = copies[end + offset];
        while (stack.size() > stackSize) {
            int node = stack.popInt();
            int high = copyNodes(source.getHigh(node));
            if (high != NodeTable.EMPTY) {
                int faultIndex = faultMapping.applyAsInt(source.getFaultIndex(node));
                copy = isAppending
                        ? destination.appendNode(faultIndex, high, copy)
                        : destination.internNode(faultIndex, high, copy);
            }
            copies[node + offset] = copy;
        }
        return copy;
    }
}
