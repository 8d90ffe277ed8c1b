package org.ldfi.solver.diagram;

import static org.ldfi.solver.diagram.NodeTable.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Interner;

/**
 * Collects failing sets, as products or one by one, and factors them. They may overlap and come in any order. If a set is
 * added twice for one seed and request, its first finding is kept. It is not thread-safe.
 */
public final class DiagramBuilder {
    /** Each merge of pending products copies the chains that it changes, so it should be shared by many products. */
    private static final int MAX_PENDING_FAULT_COUNT = 1 << 16;
    /** Unreachable nodes take about 40 bytes each, so fewer than this are not worth a copy of the others. */
    private static final int MIN_COMPACTED_NODE_COUNT = 1 << 18;

    private record Product(int leaf, int[][] factors) {}

    private final Interner<Fault> faults = new Interner<>();
    private final Map<Cause, String> findingIdsByCause = new HashMap<>();
    private final List<Product> pendingProducts = new ArrayList<>();
    /** The fault indexes in the order of the faults' ids. A new fault changes ranks, but not the order of the others. */
    private final IntArrayList sortedFaultIndexes = new IntArrayList();

    private int[] ranks = {};
    private NodeTable nodes = new NodeTable();
    private int root = EMPTY;
    private int pendingFaultCount;
    private long compactedSize;

    /**
     * Adds every set that has one fault from each of {@code factors}, with no fault taken twice. Factors may overlap: two
     * copies of one list give all its pairs. The cost is that of the factors. The caller may modify the arguments afterwards.
     */
    public void addProduct(long seed, BitSet requests, List<? extends Collection<Fault>> factors, Cause cause) {
        String findingId = findingIdsByCause.computeIfAbsent(cause, Cause::computeId);
        addProduct(new SetLabel(seed, (BitSet) requests.clone(), findingId, true), factors);
    }

    /** Adds one set. The caller may modify {@code requests} afterwards. */
    public void addSet(long seed, BitSet requests, FaultSet set, Cause cause) {
        addProduct(seed, requests, listFactors(set), cause);
    }

    public void addSet(SetLabel label, FaultSet set) {
        addProduct(label, listFactors(set));
    }

    private static List<List<Fault>> listFactors(FaultSet set) {
        return set.faults().stream().map(List::of).toList();
    }

    private void addProduct(SetLabel label, List<? extends Collection<Fault>> factors) {
        int[][] indexes = new int[factors.size()][];
        for (int factor = 0; factor < indexes.length; factor++) {
            indexes[factor] = new int[factors.get(factor).size()];
            int count = 0;
            for (Fault fault : factors.get(factor)) {
                indexes[factor][count++] = faults.internValue(fault);
            }
            pendingFaultCount += count;
        }
        pendingProducts.add(new Product(nodes.internLeaf(List.of(label)), indexes));
        if (pendingFaultCount > MAX_PENDING_FAULT_COUNT) {
            mergePendingProducts();
        }
    }

    /** Adds the sets of {@code diagram}, and returns them for the seeds and requests for which they are new. */
    public FailingSetDiagram addDiagram(FailingSetDiagram diagram) {
        int imported = importDiagram(diagram);
        NodeAlgebra algebra = createAlgebra();
        int added = algebra.subtractSets(imported, root);
        root = algebra.uniteSets(root, added);
        return added == imported ? diagram : exportDiagram(added);
    }

    /** Adds the sets of {@code diagram}. For its seeds and requests, its findings replace the earlier ones. */
    public void replaceDiagram(FailingSetDiagram diagram) {
        int imported = importDiagram(diagram);
        root = createAlgebra().uniteSets(imported, root);
    }

    /** Removes the sets of {@code diagram} for its seeds and requests, whatever their findings. */
    public void removeDiagram(FailingSetDiagram diagram) {
        int imported = importDiagram(diagram);
        root = createAlgebra().subtractSets(root, imported);
    }

    /** Keeps the sets that {@code diagram} has too, with what {@code labelOperator} computes from the labels of both. */
    public void retainDiagram(FailingSetDiagram diagram, BinaryOperator<List<SetLabel>> labelOperator) {
        int imported = importDiagram(diagram);
        root = createAlgebra().intersectSets(root, imported, labelOperator);
    }

    /** Returns {@link FailingSetDiagram#countSets} of the sets so far, without building their diagram. */
    public long countSets() {
        mergePendingProducts();
        return nodes.countSets(root);
    }

    /** Returns whether some set so far is a subset of {@code superset}, and has a label that {@code filter} accepts. */
    public boolean containsSubset(FaultSet superset, Predicate<SetLabel> filter) {
        mergePendingProducts();
        return nodes.containsSubset(
                root, superset.faults().stream().mapToInt(faults::findId).toArray(), filter);
    }

    /** Returns the sets so far. Equal sets give equal diagrams, in whatever order and factors they were added. */
    public FailingSetDiagram build() {
        mergePendingProducts();
        return exportDiagram(root);
    }

    private int importDiagram(FailingSetDiagram diagram) {
        mergePendingProducts();
        int[] indexes =
                diagram.getFaults().stream().mapToInt(faults::internValue).toArray();
        return new NodeCopier(diagram.nodes, nodes, index -> indexes[index], UnaryOperator.identity())
                .copyNodes(diagram.root);
    }

    private FailingSetDiagram exportDiagram(int reference) {
        return FailingSetDiagram.copyDiagram(faults.getValues(), nodes, reference);
    }

    private void mergePendingProducts() {
        if (!pendingProducts.isEmpty()) {
            NodeAlgebra algebra = createAlgebra();
            root = algebra.uniteSets(root, uniteProducts(algebra, 0, pendingProducts.size()));
            pendingProducts.clear();
            pendingFaultCount = 0;
        }
        if (nodes.estimateSize() > 2 * compactedSize + MIN_COMPACTED_NODE_COUNT) {
            NodeTable compacted = new NodeTable();
            root = new NodeCopier(nodes, compacted, index -> index, UnaryOperator.identity()).copyNodes(root);
            nodes = compacted;
            compactedSize = nodes.estimateSize();
        }
    }

    /** Unites by halves, so that a product's nodes are copied a logarithmic number of times. */
    private int uniteProducts(NodeAlgebra algebra, int fromIndex, int toIndex) {
        if (toIndex - fromIndex > 1) {
            int middle = (fromIndex + toIndex) >>> 1;
            return algebra.uniteSets(
                    uniteProducts(algebra, fromIndex, middle), uniteProducts(algebra, middle, toIndex));
        }
        Product product = pendingProducts.get(fromIndex);
        int sets = product.leaf();
        // If the factors are in the order of their faults, each of them adds one chain above the later ones.
        for (int index = product.factors().length - 1; index >= 0; index--) {
            sets = algebra.multiplySets(sets, sortFactor(product.factors()[index]));
        }
        return sets;
    }

    private int[] sortFactor(int[] factor) {
        IntArrays.quickSort(factor, (left, right) -> ranks[left] - ranks[right]);
        IntArrayList distinct = new IntArrayList(factor.length);
        for (int faultIndex : factor) {
            if (distinct.isEmpty() || distinct.topInt() != faultIndex) {
                distinct.add(faultIndex);
            }
        }
        return distinct.toIntArray();
    }

    private NodeAlgebra createAlgebra() {
        if (ranks.length < faults.size()) {
            for (int index = ranks.length; index < faults.size(); index++) {
                sortedFaultIndexes.add(index);
            }
            sortedFaultIndexes.sort((left, right) -> faults.getValue(left).compareTo(faults.getValue(right)));
            ranks = new int[faults.size()];
            for (int rank = 0; rank < ranks.length; rank++) {
                ranks[sortedFaultIndexes.getInt(rank)] = rank;
            }
        }
        return new NodeAlgebra(nodes, ranks);
    }
}
