package org.ldfi.solver.diagram;

import static org.ldfi.solver.diagram.NodeTable.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.BinaryOperator;

/** The operations on the diagrams of one table. An instance caches results, so it is dropped after a batch of them. */
final class NodeAlgebra {
    private static final int UNKNOWN = Integer.MIN_VALUE;

    private enum Operation {
        UNION,
        DIFFERENCE,
        INTERSECTION
    }

    private final NodeTable nodes;
    private final int[] ranks;
    private final Long2IntMap unions = createCache();
    /** For each node of the chains that are being walked: its cache key, and then its fault index and high child. */
    private final LongArrayList pendingKeys = new LongArrayList();

    private final IntArrayList pendingFields = new IntArrayList();

    /** @param ranks for each fault index, its position in the order in which faults appear from the root down */
    NodeAlgebra(NodeTable nodes, int[] ranks) {
        this.nodes = nodes;
        this.ranks = ranks;
    }

    /** Returns the sets of both. If both have a set for one seed and request, the label of {@code left} is kept. */
    int uniteSets(int left, int right) {
        return combineSets(Operation.UNION, SetLabel::uniteLabels, unions, left, right);
    }

    /** Returns the sets of {@code left}, for the seeds and requests for which {@code right} lacks them. */
    int subtractSets(int left, int right) {
        return combineSets(Operation.DIFFERENCE, SetLabel::subtractLabels, createCache(), left, right);
    }

    /** Returns the sets that both have, with the labels that {@code labelOperator} computes. */
    int intersectSets(int left, int right, BinaryOperator<List<SetLabel>> labelOperator) {
        return combineSets(Operation.INTERSECTION, labelOperator, createCache(), left, right);
    }

    /** Returns every set of {@code reference} extended by a fault of {@code factor} that it lacks. The factor is sorted by rank. */
    int multiplySets(int reference, int[] factor) {
        return multiplySets(reference, factor, 0, createCache());
    }

    private int multiplySets(int reference, int[] factor, int fromIndex, Long2IntMap cache) {
        int pendingCount = pendingKeys.size();
        int node = reference;
        int index = fromIndex;
        while (node != EMPTY && index < factor.length && !cache.containsKey(createKey(node, index))) {
            long key = createKey(node, index);
            int order = Integer.compare(ranks[factor[index]], getRank(node));
            if (order < 0) {
                pushNode(key, factor[index++], node);
                continue;
            }
            index += order == 0 ? 1 : 0;
            int high = multiplySets(nodes.getHigh(node), factor, index, cache);
            pushNode(key, nodes.getFaultIndex(node), order == 0 ? uniteSets(high, nodes.getLow(node)) : high);
            node = nodes.getLow(node);
        }
        return popChain(pendingCount, cache.getOrDefault(createKey(node, index), EMPTY), cache);
    }

    private int combineSets(
            Operation operation,
            BinaryOperator<List<SetLabel>> labelOperator,
            Long2IntMap cache,
            int first,
            int second) {
        int pendingCount = pendingKeys.size();
        int left = first;
        int right = second;
        while (true) {
            long key = createKey(left, right);
            int result = findTrivialResult(operation, left, right);
            result = result == UNKNOWN ? cache.get(key) : result;
            if (result == UNKNOWN && NodeTable.isLeaf(left) && NodeTable.isLeaf(right)) {
                result = nodes.internLeaf(labelOperator.apply(nodes.getLabels(left), nodes.getLabels(right)));
                cache.put(key, result);
            }
            if (result != UNKNOWN) {
                return popChain(pendingCount, result, cache);
            }
            int order = Integer.compare(getRank(left), getRank(right));
            int leftHigh = order <= 0 ? nodes.getHigh(left) : EMPTY;
            int rightHigh = order >= 0 ? nodes.getHigh(right) : EMPTY;
            int high = combineSets(operation, labelOperator, cache, leftHigh, rightHigh);
            pushNode(key, nodes.getFaultIndex(order <= 0 ? left : right), high);
            left = order <= 0 ? nodes.getLow(left) : left;
            right = order >= 0 ? nodes.getLow(right) : right;
        }
    }

    private static int findTrivialResult(Operation operation, int left, int right) {
        if (left == EMPTY) {
            return operation == Operation.UNION ? right : EMPTY;
        }
        if (right == EMPTY) {
            return operation == Operation.INTERSECTION ? EMPTY : left;
        }
        if (left != right || operation == Operation.INTERSECTION) {
            return UNKNOWN;
        }
        return operation == Operation.UNION ? left : EMPTY;
    }

    private void pushNode(long key, int faultIndex, int high) {
        pendingKeys.add(key);
        pendingFields.add(faultIndex);
        pendingFields.add(high);
    }

    /** Links the pending nodes after the first {@code pendingCount} into a chain that continues with {@code end}. */
    private int popChain(int pendingCount, int end, Long2IntMap cache) {
        int chain = end;
        while (pendingKeys.size() > pendingCount) {
            int high = pendingFields.popInt();
            chain = nodes.internNode(pendingFields.popInt(), high, chain);
            cache.put(pendingKeys.popLong(), chain);
        }
        return chain;
    }

    private int getRank(int reference) {
        return NodeTable.isLeaf(reference) ? Integer.MAX_VALUE : ranks[nodes.getFaultIndex(reference)];
    }

    private static long createKey(int first, int second) {
        return (long) first << Integer.SIZE | Integer.toUnsignedLong(second);
    }

    private static Long2IntMap createCache() {
        Long2IntMap cache = new Long2IntOpenHashMap(0);
        cache.defaultReturnValue(UNKNOWN);
        return cache;
    }
}
