package org.ldfi.solver.diagram;

import static org.ldfi.solver.diagram.NodeTable.EMPTY;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.ldfi.model.Fault;

/**
 * Unites many diagrams in one traversal of all of them. Unlike a sequence of {@link DiagramBuilder#addDiagram} calls, it creates
 * only the nodes of the result. A <em>head</em> is a reference of one input, with that input's index in its upper 32 bits.
 */
public final class DiagramUnion {
    private static final int UNKNOWN = Integer.MIN_VALUE;
    private static final int LEAF_RANK = Integer.MAX_VALUE;

    /** Identifies a set of heads by two sums of hashes, which a step along a chain updates in constant time. */
    private record Fingerprint(long first, long second) {}

    /** The {@code sharedNodes} have several parents, so only there can two chains join. */
    private record Input(NodeTable nodes, int[] ranks, BitSet sharedNodes, NodeCopier copier) {}

    private final NodeTable result = new NodeTable();
    private final List<Input> inputs = new ArrayList<>();
    private final Function<List<List<SetLabel>>, List<SetLabel>> leafFunction;
    private final Map<Fingerprint, Integer> resultsByFingerprint = new HashMap<>();

    private DiagramUnion(Function<List<List<SetLabel>>, List<SetLabel>> leafFunction) {
        this.leafFunction = leafFunction;
    }

    /** Returns the sets of all {@code diagrams}. If several have a set for one seed and request, the label of the first is kept. */
    public static FailingSetDiagram uniteDiagrams(List<FailingSetDiagram> diagrams) {
        return uniteDiagrams(diagrams, DiagramUnion::uniteLabels);
    }

    /** Returns the sets of all {@code diagrams}, with what {@code leafFunction} computes from the labels in those that have the set. */
    public static FailingSetDiagram uniteDiagrams(
            List<FailingSetDiagram> diagrams, Function<List<List<SetLabel>>, List<SetLabel>> leafFunction) {
        List<Fault> faults = diagrams.stream()
                .flatMap(diagram -> diagram.getFaults().stream())
                .distinct()
                .sorted()
                .toList();
        Map<Fault, Integer> ranksByFault = new HashMap<>();
        faults.forEach(fault -> ranksByFault.put(fault, ranksByFault.size()));

        DiagramUnion union = new DiagramUnion(leafFunction);
        LongArrayList roots = new LongArrayList();
        for (FailingSetDiagram diagram : diagrams) {
            if (diagram.root != EMPTY) {
                roots.add(createHead(union.inputs.size(), diagram.root));
                union.addInput(
                        diagram.nodes,
                        diagram.getFaults().stream().mapToInt(ranksByFault::get).toArray());
            }
        }
        return FailingSetDiagram.copyDiagram(faults, union.result, union.uniteHeads(roots.toLongArray()));
    }

    /** Returns the canonical labels of all {@code leaves}. For each seed and request, that of the first leaf is kept. */
    public static List<SetLabel> uniteLabels(List<List<SetLabel>> leaves) {
        return leaves.stream()
                .reduce((left, right) -> SetLabel.normalizeLabels(SetLabel.uniteLabels(left, right)))
                .orElse(List.of());
    }

    private void addInput(NodeTable nodes, int[] ranks) {
        BitSet children = new BitSet();
        BitSet sharedNodes = new BitSet();
        for (int node = 0; node < nodes.getNodeCount(); node++) {
            for (int child : new int[] {nodes.getHigh(node), nodes.getLow(node)}) {
                if (!NodeTable.isLeaf(child)) {
                    (children.get(child) ? sharedNodes : children).set(child);
                }
            }
        }
        UnaryOperator<List<SetLabel>> labelMapping =
                labels -> labels.isEmpty() ? labels : leafFunction.apply(List.of(labels));
        inputs.add(new Input(
                nodes, ranks, sharedNodes, new NodeCopier(nodes, result, index -> ranks[index], labelMapping)));
    }

    /** Returns the union of {@code heads}, which are in the order of their inputs. It merges their chains by the ranks of the faults. */
    private int uniteHeads(long[] heads) {
        if (heads.length <= 1) {
            return heads.length == 0 ? EMPTY : getInput(heads[0]).copier().copyNodes((int) heads[0]);
        }
        ChainMerge merge = new ChainMerge(heads);
        IntArrayList pendingFields = new IntArrayList();
        Map<Integer, Fingerprint> fingerprintsByOffset = new HashMap<>();
        int chain = UNKNOWN;
        while (true) {
            if (merge.mayHaveJoined) {
                Fingerprint fingerprint = new Fingerprint(merge.firstSum, merge.secondSum);
                chain = resultsByFingerprint.getOrDefault(fingerprint, UNKNOWN);
                if (chain != UNKNOWN) {
                    break;
                }
                fingerprintsByOffset.put(pendingFields.size(), fingerprint);
            }
            int rank = merge.getNextRank();
            if (rank == LEAF_RANK) {
                chain = result.internLeaf(leafFunction.apply(merge.listLeaves()));
                break;
            }
            int high = uniteHeads(merge.takeHighChildren(rank));
            pendingFields.add(rank);
            pendingFields.add(high);
        }

        while (true) {
            Fingerprint fingerprint = fingerprintsByOffset.get(pendingFields.size());
            if (fingerprint != null) {
                resultsByFingerprint.put(fingerprint, chain);
            }
            if (pendingFields.isEmpty()) {
                return chain;
            }
            int high = pendingFields.popInt();
            chain = result.internNode(pendingFields.popInt(), high, chain);
        }
    }

    private Input getInput(long head) {
        return inputs.get((int) (head >> Integer.SIZE));
    }

    private static long createHead(int inputIndex, int reference) {
        return (long) inputIndex << Integer.SIZE | Integer.toUnsignedLong(reference);
    }

    /** A position in each of several chains. */
    private final class ChainMerge {
        long firstSum;
        long secondSum;
        /** Whether another merge may have reached these positions. A wrong value costs only time. */
        boolean mayHaveJoined = true;

        private final long[] heads;
        /** For each head that is a node: the rank of its fault, and its index in the lower 32 bits. It is filled on first use. */
        private final LongHeapPriorityQueue queue;

        private final LongArrayList highChildren = new LongArrayList();
        private boolean isQueueFilled;

        ChainMerge(long[] heads) {
            this.heads = heads;
            this.queue = new LongHeapPriorityQueue(heads.length);
            for (long head : heads) {
                updateSums(head, 1);
            }
        }

        int getNextRank() {
            for (int index = 0; !isQueueFilled && index < heads.length; index++) {
                enqueueHead(index);
            }
            isQueueFilled = true;
            return queue.isEmpty() ? LEAF_RANK : (int) (queue.firstLong() >> Integer.SIZE);
        }

        /** Advances the chains whose next fault has {@code rank}, and returns the high children of their nodes. */
        long[] takeHighChildren(int rank) {
            highChildren.clear();
            mayHaveJoined = false;
            while (getNextRank() == rank) {
                int index = (int) queue.dequeueLong();
                long head = heads[index];
                Input input = getInput(head);
                int inputIndex = (int) (head >> Integer.SIZE);
                int low = input.nodes().getLow((int) head);
                highChildren.add(createHead(inputIndex, input.nodes().getHigh((int) head)));
                mayHaveJoined |= !NodeTable.isLeaf(low) && input.sharedNodes().get(low);

                heads[index] = createHead(inputIndex, low);
                updateSums(head, -1);
                updateSums(heads[index], 1);
                enqueueHead(index);
            }
            return highChildren.toLongArray();
        }

        /** Requires that every chain has reached its leaf. */
        List<List<SetLabel>> listLeaves() {
            return Arrays.stream(heads)
                    .filter(head -> (int) head != EMPTY)
                    .mapToObj(head -> getInput(head).nodes().getLabels((int) head))
                    .toList();
        }

        private void enqueueHead(int index) {
            int reference = (int) heads[index];
            if (!NodeTable.isLeaf(reference)) {
                Input input = getInput(heads[index]);
                queue.enqueue((long) input.ranks()[input.nodes().getFaultIndex(reference)] << Integer.SIZE | index);
            }
        }

        private void updateSums(long head, int sign) {
            if ((int) head != EMPTY) {
                // The hash of 0 is 0, so the value is inverted.
                long hash = HashCommon.murmurHash3(~head);
                firstSum += sign * hash;
                secondSum += sign * HashCommon.murmurHash3(hash);
            }
        }
    }
}
