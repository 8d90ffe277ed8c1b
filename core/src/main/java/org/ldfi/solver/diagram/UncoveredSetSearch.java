package org.ldfi.solver.diagram;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;

/**
 * Searches a diagram for a set that contains no set of a covering diagram. Faults are compared by keys, and sets as multisets of
 * keys. The search skips all extensions of a covered prefix, and enters a node once for each multiset.
 */
public final class UncoveredSetSearch {
    /** A diagram with the key of each fault, in the order of {@link FailingSetDiagram#getFaults}. */
    public record KeyedSets(FailingSetDiagram sets, List<String> keys) {
        public static KeyedSets of(FailingSetDiagram sets, Function<Fault, String> keyFunction) {
            return new KeyedSets(
                    sets, sets.getFaults().stream().map(keyFunction).toList());
        }
    }

    private record Chain(boolean hasEmptySet, Map<String, Set<Integer>> childrenByKey) {}

    private record Visit(int node, List<String> sortedKeys) {}

    private final KeyedSets searched;
    private final KeyedSets covering;
    private final Predicate<FaultSet> isInScope;
    private final Map<Integer, Chain> chainsByStart = new HashMap<>();
    private final Set<Visit> visits = new HashSet<>();
    private final List<Fault> prefix = new ArrayList<>();
    private final List<String> prefixKeys = new ArrayList<>();
    private @Nullable FaultSet smallestSet;

    private UncoveredSetSearch(KeyedSets searched, KeyedSets covering, Predicate<FaultSet> isInScope) {
        this.searched = searched;
        this.covering = covering;
        this.isInScope = isInScope;
    }

    /**
     * Returns a smallest set of {@code searched} that contains no set of {@code covering}. Labels are ignored.
     *
     * @param isInScope selects the sets to search; it must accept every subset of a set that it accepts
     */
    public static Optional<FaultSet> findSmallestSet(
            KeyedSets searched, KeyedSets covering, Predicate<FaultSet> isInScope) {
        UncoveredSetSearch search = new UncoveredSetSearch(searched, covering, isInScope);
        search.visitChain(searched.sets.root);
        return Optional.ofNullable(search.smallestSet);
    }

    private void visitChain(int start) {
        if ((smallestSet != null && prefix.size() >= smallestSet.size())
                || !isInScope.test(new FaultSet(prefix))
                || (!NodeTable.isLeaf(start)
                        && !visits.add(
                                new Visit(start, prefixKeys.stream().sorted().toList())))
                || containsSubset(covering.sets.root)) {
            return;
        }
        NodeTable nodes = searched.sets.nodes;
        int node = start;
        while (!NodeTable.isLeaf(node)) {
            prefix.add(searched.sets.getFaults().get(nodes.getFaultIndex(node)));
            prefixKeys.add(searched.keys.get(nodes.getFaultIndex(node)));
            visitChain(nodes.getHigh(node));
            prefix.remove(prefix.size() - 1);
            prefixKeys.remove(prefixKeys.size() - 1);
            node = nodes.getLow(node);
        }
        if (node != NodeTable.EMPTY) {
            smallestSet = new FaultSet(prefix);
        }
    }

    /** Returns whether the covering diagram has, below {@code start}, a set whose keys are all in {@link #prefixKeys}. */
    private boolean containsSubset(int start) {
        Chain chain = chainsByStart.computeIfAbsent(start, this::indexChain);
        boolean isFound = chain.hasEmptySet;
        for (int index = 0; index < prefixKeys.size() && !isFound; index++) {
            Set<Integer> children = chain.childrenByKey.get(prefixKeys.get(index));
            if (children != null) {
                String key = prefixKeys.remove(index);
                isFound = children.stream().anyMatch(this::containsSubset);
                prefixKeys.add(index, key);
            }
        }
        return isFound;
    }

    private Chain indexChain(int start) {
        NodeTable nodes = covering.sets.nodes;
        Map<String, Set<Integer>> childrenByKey = new HashMap<>();
        int node = start;
        while (!NodeTable.isLeaf(node)) {
            childrenByKey
                    .computeIfAbsent(covering.keys.get(nodes.getFaultIndex(node)), key -> new HashSet<>())
                    .add(nodes.getHigh(node));
            node = nodes.getLow(node);
        }
        return new Chain(node != NodeTable.EMPTY, childrenByKey);
    }
}
