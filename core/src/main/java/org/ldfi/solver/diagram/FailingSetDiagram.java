package org.ldfi.solver.diagram;

import static org.ldfi.solver.diagram.NodeTable.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.CodePointOrder;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Interner;
import org.ldfi.solver.FailingSet;

/**
 * An immutable collection of minimal failing sets with their {@linkplain SetLabel labels}. Only {@link #streamSets} takes
 * time in proportion to their number. journal/factored-answer.md has the alternatives.
 */
public final class FailingSetDiagram {
    public static final FailingSetDiagram NO_SETS = new DiagramBuilder().build();

    /** Receives the number of sets of one size that have {@code label}. It may get several counts for them, to be added. */
    public interface CountConsumer {
        void acceptCount(SetLabel label, int size, long count);
    }

    /** Holds only the nodes that {@link #root} reaches. From the root down, faults are in the order of their ids. */
    final NodeTable nodes;

    final int root;
    private final List<Fault> faults;

    FailingSetDiagram(List<Fault> faults, NodeTable nodes, int root) {
        this.faults = List.copyOf(faults);
        this.nodes = nodes;
        this.root = root;
    }

    static FailingSetDiagram copyDiagram(List<Fault> faults, NodeTable source, int root) {
        return copyDiagram(faults, root, (nodes, faultMapping) -> new NodeCopier(source, nodes, faultMapping));
    }

    private static FailingSetDiagram copyDiagram(
            List<Fault> faults, int root, BiFunction<NodeTable, IntUnaryOperator, NodeCopier> copierFactory) {
        Interner<Fault> usedFaults = new Interner<>();
        int[] usedIndexes = new int[faults.size()];
        Arrays.fill(usedIndexes, -1);
        NodeTable nodes = new NodeTable();
        int copy = copierFactory
                .apply(nodes, index -> {
                    if (usedIndexes[index] < 0) {
                        usedIndexes[index] = usedFaults.internValue(faults.get(index));
                    }
                    return usedIndexes[index];
                })
                .copyNodes(root);
        return new FailingSetDiagram(usedFaults.getValues(), nodes, copy);
    }

    /** Returns the faults that are in some set, in no particular order. */
    public List<Fault> getFaults() {
        return faults;
    }

    /** Returns the number of sets, each counted once for each seed and finding that it has. */
    public long countSets() {
        return nodes.countSets(root);
    }

    public int getNodeCount() {
        return nodes.getNodeCount();
    }

    /** Returns the sets with the labels that {@code filter} accepts. */
    public FailingSetDiagram filterLabels(Predicate<SetLabel> filter) {
        return mapLabels(label -> filter.test(label) ? label : label.withRequests(new BitSet()));
    }

    /** Returns the sets as if each had run for request 0 alone. That diagram is far smaller if there are many requests. */
    public FailingSetDiagram withoutRequests() {
        BitSet firstRequest = BitSet.valueOf(new long[] {1});
        return mapLabels(label -> new SetLabel(label.seed(), firstRequest, label.findingId(), false));
    }

    /** Returns the sets with each label replaced. A label without requests is dropped. */
    public FailingSetDiagram mapLabels(UnaryOperator<SetLabel> mapping) {
        return copyDiagram(
                faults,
                root,
                (copy, faultMapping) -> new NodeCopier(
                        nodes,
                        copy,
                        faultMapping,
                        labels -> labels.stream().map(mapping).toList()));
    }

    /** Returns the sets with {@code added} in each of them. No set may have it already. */
    public FailingSetDiagram withFault(Fault added) {
        NodeTable extended = new NodeTable();
        NodeCopier copier = new NodeCopier(nodes, extended, index -> index, UnaryOperator.identity());
        int offset = nodes.getLeafCount();
        int[] results = new int[offset + nodes.getNodeCount()];
        // A node's children have smaller references than it has.
        for (int node = -offset; node < nodes.getNodeCount(); node++) {
            results[node + offset] = NodeTable.isLeaf(node)
                            || faults.get(nodes.getFaultIndex(node)).compareTo(added) > 0
                    ? extended.internNode(faults.size(), copier.copyNodes(node), EMPTY)
                    : extended.internNode(
                            nodes.getFaultIndex(node),
                            results[nodes.getHigh(node) + offset],
                            results[nodes.getLow(node) + offset]);
        }
        return copyDiagram(Stream.concat(faults.stream(), Stream.of(added)).toList(), extended, results[root + offset]);
    }

    /** Counts the sets by label and size, smallest first. */
    public void countSets(CountConsumer consumer) {
        // For each reference, the number of paths to it from the root that have `size` faults, and that have one more.
        int offset = nodes.getLeafCount();
        long[] counts = new long[offset + nodes.getNodeCount()];
        long[] nextCounts = new long[counts.length];
        counts[root + offset] = 1;
        boolean hasPaths = true;
        for (int size = 0; hasPaths; size++) {
            hasPaths = false;
            for (int node = nodes.getNodeCount() - 1; node >= 0; node--) {
                long count = counts[node + offset];
                if (count > 0) {
                    counts[nodes.getLow(node) + offset] += count;
                    nextCounts[nodes.getHigh(node) + offset] += count;
                    hasPaths = true;
                }
            }
            for (int leaf = EMPTY; leaf >= -offset; leaf--) {
                for (SetLabel label : counts[leaf + offset] > 0 ? nodes.getLabels(leaf) : List.<SetLabel>of()) {
                    consumer.acceptCount(label, size, counts[leaf + offset]);
                }
            }
            long[] reused = counts;
            Arrays.fill(reused, 0);
            counts = nextCounts;
            nextCounts = reused;
        }
    }

    /** Counts, for each finding that has any, the sets in which {@code isExcluded} accepts no fault. */
    public Map<String, Long> countSetsWithout(Predicate<Fault> isExcluded) {
        boolean[] isExcludedByIndex = new boolean[faults.size()];
        for (int index = 0; index < faults.size(); index++) {
            isExcludedByIndex[index] = isExcluded.test(faults.get(index));
        }
        long[] pathCounts = nodes.countPaths(root, isExcludedByIndex);
        Map<String, Long> countsByFindingId = new HashMap<>();
        for (int index = 0; index < nodes.getLeafCount(); index++) {
            for (SetLabel label : pathCounts[index] > 0 ? nodes.getLabels(~index) : List.<SetLabel>of()) {
                countsByFindingId.merge(label.findingId(), pathCounts[index], Long::sum);
            }
        }
        return countsByFindingId;
    }

    /** Returns, for each fault, the size of the smallest set that has it. */
    public Map<Fault, Integer> findSmallestSizes() {
        // For each reference, the fewest faults on a path from it to a label, and on one from the root to it.
        int offset = nodes.getLeafCount();
        int[] sizesBelow = new int[offset + nodes.getNodeCount()];
        int[] sizesAbove = new int[sizesBelow.length];
        sizesBelow[EMPTY + offset] = Integer.MAX_VALUE;
        for (int node = 0; node < nodes.getNodeCount(); node++) {
            sizesBelow[node + offset] =
                    Math.min(sizesBelow[nodes.getLow(node) + offset], 1 + sizesBelow[nodes.getHigh(node) + offset]);
        }
        Arrays.fill(sizesAbove, Integer.MAX_VALUE);
        sizesAbove[root + offset] = 0;
        Map<Fault, Integer> sizesByFault = new HashMap<>();
        for (int node = nodes.getNodeCount() - 1; node >= 0; node--) {
            int size = sizesAbove[node + offset];
            int low = nodes.getLow(node) + offset;
            int high = nodes.getHigh(node) + offset;
            sizesAbove[low] = Math.min(sizesAbove[low], size);
            sizesAbove[high] = Math.min(sizesAbove[high], size + 1);
            sizesByFault.merge(faults.get(nodes.getFaultIndex(node)), size + 1 + sizesBelow[high], Math::min);
        }
        return sizesByFault;
    }

    /**
     * Visits, for each label, at least its {@code limit} smallest sets in the order of {@link FaultSet}. It visits at most
     * that many for each leaf and size.
     */
    public void visitSmallestSets(int limit, Consumer<FailingSet> consumer) {
        new Traversal(fault -> true, limit, consumer).visitChain(root);
    }

    /** Visits the sets with the indexes from {@code fromIndex} to before {@code toIndex}, in a fixed order of all {@link #countSets} sets. */
    public void visitRange(long fromIndex, long toIndex, Consumer<FailingSet> consumer) {
        visitRange(root, fromIndex, toIndex, new ArrayList<>(), consumer);
    }

    private void visitRange(int start, long fromIndex, long toIndex, List<Fault> path, Consumer<FailingSet> consumer) {
        long index = 0;
        int node = start;
        for (; !NodeTable.isLeaf(node) && index < toIndex; node = nodes.getLow(node)) {
            long count = nodes.countSets(nodes.getHigh(node));
            if (index + count > fromIndex) {
                path.add(faults.get(nodes.getFaultIndex(node)));
                visitRange(nodes.getHigh(node), fromIndex - index, toIndex - index, path, consumer);
                path.remove(path.size() - 1);
            }
            index += count;
        }
        for (SetLabel label : NodeTable.isLeaf(node) ? nodes.getLabels(node) : List.<SetLabel>of()) {
            if (index >= fromIndex && index < toIndex) {
                consumer.accept(label.toFailingSet(new FaultSet(path)));
            }
            index++;
        }
    }

    /**
     * Returns a test of whether some set is a subset of a fault set, and has a label that a predicate accepts.
     *
     * @param minSize at most the size of the smallest set
     */
    public BiPredicate<FaultSet, Predicate<SetLabel>> createSubsetTest(int minSize) {
        Interner<Fault> indexes = new Interner<>();
        faults.forEach(indexes::internValue);
        return (superset, filter) -> {
            int[] faultIndexes = superset.faults().stream()
                    .mapToInt(indexes::findId)
                    .filter(index -> index >= 0)
                    .toArray();
            return faultIndexes.length >= minSize && nodes.containsSubset(root, faultIndexes, filter);
        };
    }

    /** Returns the sets that are subsets of {@code superset}, in the order of their printed lines. */
    public List<FailingSet> findSubsets(FaultSet superset) {
        List<FailingSet> subsets = new ArrayList<>();
        new Traversal(superset::contains, Traversal.UNLIMITED, subsets::add).visitChain(root);
        return subsets;
    }

    /** Streams every set once for each of its labels, in the order of their printed lines. It buffers nothing for {@code forEach}. */
    public Stream<FailingSet> streamSets() {
        Stream<FailingSet> sets = Stream.of(root)
                .mapMulti((start, sink) -> new Traversal(fault -> true, Traversal.UNLIMITED, sink).visitChain(start));
        // If one id is a prefix of another, the space after it takes part in the comparison of two lines.
        return faults.stream().allMatch(fault -> fault.subject().chars().allMatch(code -> code > ' '))
                ? sets
                : sets.sorted(Comparator.comparing(set -> set.faults().toString(), CodePointOrder::compare));
    }

    /**
     * Returns clauses that can be satisfied if and only if the faults that are on contain a set. The variables from 1 on are those of
     * {@link #getFaults}, followed by one for each node: if that is on, the faults contain a set of the node.
     */
    public List<int[]> toClauses() {
        List<int[]> clauses = new ArrayList<>();
        addClause(clauses, IntList.of(), root);
        for (int node = 0; node < nodes.getNodeCount(); node++) {
            int negation = -getVariable(node);
            addClause(clauses, IntList.of(negation, 1 + nodes.getFaultIndex(node)), nodes.getLow(node));
            addClause(clauses, IntList.of(negation), nodes.getHigh(node), nodes.getLow(node));
        }
        return clauses;
    }

    /** A leaf with labels is true, and {@link NodeTable#EMPTY} is false. */
    private void addClause(List<int[]> clauses, IntList literals, int... references) {
        if (Arrays.stream(references).noneMatch(reference -> reference < EMPTY)) {
            clauses.add(IntStream.concat(
                            literals.intStream(),
                            Arrays.stream(references)
                                    .filter(reference -> reference != EMPTY)
                                    .map(this::getVariable))
                    .toArray());
        }
    }

    private int getVariable(int node) {
        return 1 + faults.size() + node;
    }

    /** Visits disjoint products that together hold every set. The faults of one factor are followed by the same sets and labels. */
    public void visitProducts(BiConsumer<List<List<Fault>>, SetLabel> visitor) {
        visitProducts(root, new ArrayList<>(), visitor);
    }

    private void visitProducts(int start, List<List<Fault>> factors, BiConsumer<List<List<Fault>>, SetLabel> visitor) {
        Map<Integer, List<Fault>> faultsByHigh = new LinkedHashMap<>();
        int end = start;
        for (; !NodeTable.isLeaf(end); end = nodes.getLow(end)) {
            faultsByHigh
                    .computeIfAbsent(nodes.getHigh(end), absent -> new ArrayList<>())
                    .add(faults.get(nodes.getFaultIndex(end)));
        }
        nodes.getLabels(end).forEach(label -> visitor.accept(List.copyOf(factors), label));
        faultsByHigh.forEach((high, factor) -> {
            factors.add(factor);
            visitProducts(high, factors, visitor);
            factors.remove(factors.size() - 1);
        });
    }

    /** Visits sets in lexicographic order, and enters each node at most {@code limit} times with each number of faults. */
    private final class Traversal {
        static final int UNLIMITED = Integer.MAX_VALUE;

        private final Predicate<Fault> isAllowed;
        private final int limit;
        private final Consumer<FailingSet> consumer;
        private final List<Fault> path = new ArrayList<>();
        private final List<int[]> visitCountsBySize = new ArrayList<>();

        Traversal(Predicate<Fault> isAllowed, int limit, Consumer<FailingSet> consumer) {
            this.isAllowed = isAllowed;
            this.limit = limit;
            this.consumer = consumer;
        }

        void visitChain(int start) {
            IntArrayList chain = new IntArrayList();
            int end = start;
            while (countVisit(end)) {
                if (NodeTable.isLeaf(end)) {
                    for (SetLabel label : nodes.getLabels(end)) {
                        consumer.accept(label.toFailingSet(new FaultSet(path)));
                    }
                    break;
                }
                chain.add(end);
                end = nodes.getLow(end);
            }
            for (int index = 0; index < chain.size(); index++) {
                Fault fault = faults.get(nodes.getFaultIndex(chain.getInt(index)));
                if (isAllowed.test(fault)) {
                    path.add(fault);
                    visitChain(nodes.getHigh(chain.getInt(index)));
                    path.remove(path.size() - 1);
                }
            }
        }

        /** Counts a visit of {@code reference}, and returns whether it is within the limit. */
        private boolean countVisit(int reference) {
            if (limit == UNLIMITED) {
                return true;
            }
            if (visitCountsBySize.size() == path.size()) {
                visitCountsBySize.add(new int[nodes.getLeafCount() + nodes.getNodeCount()]);
            }
            return visitCountsBySize.get(path.size())[reference + nodes.getLeafCount()]++ < limit;
        }
    }
}
