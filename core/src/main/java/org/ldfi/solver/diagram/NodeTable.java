package org.ldfi.solver.diagram;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.ldfi.model.Interner;
import org.ldfi.model.LimitExceededException;

/**
 * The nodes and leaves of multi-terminal zero-suppressed decision diagrams, each stored once.
 *
 * <p>A <em>reference</em> is the index of a node, or the complement of the index of a leaf. A leaf stands for the empty
 * fault set with its labels. A node stands for the sets of its low child, and those of its high child with the node's
 * fault added. A node's index is larger than those of its children. The nodes that low children link form a
 * <em>chain</em>, which can hold every fault, so algorithms loop over chains and recurse only into high children.
 */
final class NodeTable {
    /** The leaf without labels, which stands for no set. */
    static final int EMPTY = ~0;

    private static final int INITIAL_SLOT_COUNT = 16;

    private static final int FIELD_COUNT = 3;
    private static final int NODE_BYTE_COUNT = 40;

    /** Each node's fault index, high child and low child, side by side so that reading a node costs one cache miss. */
    private final IntArrayList fields = new IntArrayList();

    private final LongArrayList setCounts = new LongArrayList();
    private final Interner<List<SetLabel>> leaves = new Interner<>();
    /**
     * An open-addressing table, at most half full. A slot has a node's hash in its upper 32 bits, and its index plus one in the lower.
     * So a probe reads no other node, and a resize none at all, each of which would miss the processor's cache.
     */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private long requestByteCount;

    NodeTable() {
        leaves.internValue(List.of());
    }

    static boolean isLeaf(int reference) {
        return reference < 0;
    }

    int internLeaf(List<SetLabel> labels) {
        int formerCount = leaves.size();
        int leaf = ~leaves.internValue(SetLabel.normalizeLabels(labels));
        if (leaves.size() > formerCount) {
            getLabels(leaf)
                    .forEach(label -> requestByteCount += label.requests().length() / Byte.SIZE);
        }
        return leaf;
    }

    int internNode(int faultIndex, int high, int low) {
        if (high == EMPTY) {
            return low;
        }
        int hash = HashCommon.mix(HashCommon.mix(HashCommon.mix(faultIndex) + high) + low);
        int mask = slots.length - 1;
        int slot = hash & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int node = (int) slots[slot] - 1;
            if ((int) (slots[slot] >> Integer.SIZE) == hash
                    && getLow(node) == low
                    && getHigh(node) == high
                    && getFaultIndex(node) == faultIndex) {
                return node;
            }
        }

        int node = appendNode(faultIndex, high, low);
        slots[slot] = (long) hash << Integer.SIZE | (node + 1);
        if (2 * getNodeCount() > slots.length) {
            growSlots();
        }
        return node;
    }

    /** Adds a node that the table lacks, without the cost of indexing it. {@link #internNode} does not find such a node. */
    int appendNode(int faultIndex, int high, int low) {
        long setCount = countSets(high) + countSets(low);
        if (setCount < 0) {
            throw new LimitExceededException(
                    "the failing sets number more than " + Long.MAX_VALUE + "; lower --max-faults");
        }
        fields.add(faultIndex);
        fields.add(high);
        fields.add(low);
        setCounts.add(setCount);
        return getNodeCount() - 1;
    }

    /** Returns the table's size in nodes, where the requests of the labels count by their bytes. */
    long estimateSize() {
        return getNodeCount() + getLeafCount() + requestByteCount / NODE_BYTE_COUNT;
    }

    /** Returns whether {@code reference} has a set within {@code faultIndexes}, with a label that {@code filter} accepts. */
    boolean containsSubset(int reference, int[] faultIndexes, Predicate<SetLabel> filter) {
        int node = reference;
        for (; !isLeaf(node); node = getLow(node)) {
            for (int faultIndex : faultIndexes) {
                if (faultIndex == getFaultIndex(node) && containsSubset(getHigh(node), faultIndexes, filter)) {
                    return true;
                }
            }
        }
        return getLabels(node).stream().anyMatch(filter);
    }

    private void growSlots() {
        long[] entries = slots;
        slots = new long[2 * entries.length];
        int mask = slots.length - 1;
        for (long entry : entries) {
            if (entry != 0) {
                int slot = (int) (entry >> Integer.SIZE) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = entry;
            }
        }
    }

    int getNodeCount() {
        return setCounts.size();
    }

    int getLeafCount() {
        return leaves.size();
    }

    int getFaultIndex(int node) {
        return fields.getInt(FIELD_COUNT * node);
    }

    int getHigh(int node) {
        return fields.getInt(FIELD_COUNT * node + 1);
    }

    int getLow(int node) {
        return fields.getInt(FIELD_COUNT * node + 2);
    }

    List<SetLabel> getLabels(int leaf) {
        return leaves.getValue(~leaf);
    }

    /** Returns, by the index of each leaf, the number of paths to it from {@code root} that have no excluded fault. */
    long[] countPaths(int root, boolean[] isExcludedByFaultIndex) {
        int offset = getLeafCount();
        long[] counts = new long[offset + getNodeCount()];
        counts[root + offset] = 1;
        // A report runs this loop once for each service, so it reads the array directly.
        int[] array = fields.elements();
        for (int node = getNodeCount() - 1; node >= 0; node--) {
            long count = counts[node + offset];
            int start = FIELD_COUNT * node;
            counts[array[start + 1] + offset] += isExcludedByFaultIndex[array[start]] ? 0 : count;
            counts[array[start + 2] + offset] += count;
        }
        long[] leafCounts = new long[offset];
        Arrays.setAll(leafCounts, index -> counts[~index + offset]);
        return leafCounts;
    }

    /** Returns the number of sets of {@code reference}, each counted once for each of its labels. */
    long countSets(int reference) {
        return isLeaf(reference) ? getLabels(reference).size() : setCounts.getLong(reference);
    }
}
