package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.model.FaultSet;

/**
 * The sets whose supersets a search must not list: the minimal failing sets of the smaller sizes, and those that have run and
 * given incomplete evidence. Any number of threads may read it once it is filled.
 */
public final class KnownFailures {
    private final GraphIndex index;
    private final Long2ObjectMap<Entry> entriesByKey = new Long2ObjectOpenHashMap<>();
    private final Map<FaultRef, List<Entry>> entriesByFault = new HashMap<>();
    private final List<Entry> singles = new ArrayList<>();

    private static final class Entry {
        final List<FaultRef> faults;
        final long key;
        long[] classes = ClassSets.NONE;

        Entry(List<FaultRef> faults, long key) {
            this.faults = faults;
            this.key = key;
        }
    }

    public KnownFailures(GraphIndex index) {
        this.index = index;
    }

    public GraphIndex getIndex() {
        return index;
    }

    public void addSet(FaultSet set, BitSet classes) {
        if (classes.isEmpty()) {
            return;
        }
        List<FaultRef> faults = set.faults().stream().map(index::toReference).toList();
        long key = faults.stream().mapToLong(FaultRef::key).sum();
        Entry entry = entriesByKey.get(key);
        if (entry == null) {
            entry = new Entry(faults, key);
            entriesByKey.put(key, entry);
            for (FaultRef fault : faults) {
                entriesByFault
                        .computeIfAbsent(fault, absent -> new ArrayList<>(2))
                        .add(entry);
            }
            if (faults.size() == 1) {
                singles.add(entry);
            }
        }
        entry.classes = ClassSets.unite(entry.classes, index.toClassSet(classes));
    }

    private long[] getClasses(long key) {
        Entry entry = entriesByKey.get(key);
        return entry == null ? ClassSets.NONE : entry.classes;
    }

    /** Returns the family without the classes for which each of its sets holds a known one, as far as its lists show. */
    Family removeFailingClasses(Family family) {
        return family.isEmpty()
                ? family
                : family.withClasses(removeFailingClasses(family.listFactors(), family.classes()));
    }

    /**
     * Returns the family without the faults that complete a known set together with injected ones.
     *
     * @param checkedCount the number of injected faults for which this has been done, or -1 for a new search
     */
    Family removeCompletions(Family family, int checkedCount) {
        if (checkedCount == family.injected().length || family.isEmpty()) {
            return family;
        }
        List<FaultRef> injected = Arrays.stream(family.injected(), 0, checkedCount + 1)
                .mapToObj(FaultRef::ofShared)
                .toList();
        Set<FaultRef> completions = new HashSet<>(listCompletions(injected, family.classes()));
        Family reduced = family.withPools(family.pools().stream()
                .map(pool -> new Family.Pool(
                        Arrays.stream(pool.variables())
                                .filter(variable -> !completions.contains(FaultRef.ofShared(variable)))
                                .toArray(),
                        pool.count()))
                .toList());
        completions.removeIf(fault -> fault.path() == null || family.regions().isEmpty());
        PathTree removed = PathTree.ofFaults(completions);
        for (int region = 0; region < family.regions().size(); region++) {
            reduced = reduced.withFaults(region, family.getFaults(region).subtract(removed));
        }
        return removeCompletions(reduced, checkedCount + 1);
    }

    /** Returns those of {@code classes} for which no choice of factors gives only known sets. */
    private long[] removeFailingClasses(List<List<FaultRef>> factors, long[] classes) {
        long[] remaining = classes;
        for (int chosen = 0; chosen < 1 << factors.size() && remaining != ClassSets.NONE; chosen++) {
            remaining = ClassSets.subtract(remaining, intersectClasses(factors, chosen, 0, remaining));
        }
        return remaining;
    }

    private long[] intersectClasses(List<List<FaultRef>> factors, int chosen, long key, long[] classes) {
        if (chosen == 0) {
            return ClassSets.intersect(classes, getClasses(key));
        }
        long[] common = classes;
        List<FaultRef> factor = factors.get(Integer.numberOfTrailingZeros(chosen));
        for (int position = 0; position < factor.size() && common != ClassSets.NONE; position++) {
            common = intersectClasses(
                    factors, chosen & chosen - 1, key + factor.get(position).key(), common);
        }
        return common;
    }

    /**
     * Returns the further faults that complete a known set for all of {@code classes}, together with the last of {@code injected}
     * and any of the others.
     */
    private List<FaultRef> listCompletions(List<FaultRef> injected, long[] classes) {
        List<FaultRef> completions = new ArrayList<>();
        for (Entry entry : injected.isEmpty()
                ? singles
                : entriesByFault.getOrDefault(injected.get(injected.size() - 1), List.of())) {
            if (ClassSets.containsAll(entry.classes, classes)) {
                List<FaultRef> missing = new ArrayList<>(entry.faults);
                missing.removeAll(injected);
                if (missing.size() == 1) {
                    completions.add(missing.get(0));
                }
            }
        }
        return completions;
    }

    /** Divides the sets of a product that hold no known set into disjoint products. The factors must be disjoint. */
    void visitMinimalParts(
            List<List<FaultRef>> factors, long[] classes, BiConsumer<List<List<FaultRef>>, long[]> visitor) {
        long[] remaining = removeFailingClasses(factors, classes);
        if (remaining == ClassSets.NONE) {
            return;
        }
        Map<FaultRef, Integer> factorIndexes = new HashMap<>();
        for (int factor = 0; factor < factors.size(); factor++) {
            for (FaultRef fault : factors.get(factor)) {
                factorIndexes.put(fault, factor);
            }
        }
        for (int factor = 0; factor < factors.size(); factor++) {
            if (factors.get(factor).size() == 1) {
                continue;
            }
            Map<Long, List<FaultRef>> groups = new LinkedHashMap<>();
            for (FaultRef fault : factors.get(factor)) {
                groups.computeIfAbsent(hashConflicts(fault, factorIndexes, remaining), absent -> new ArrayList<>())
                        .add(fault);
            }
            if (groups.size() > 1) {
                for (List<FaultRef> group : groups.values()) {
                    List<List<FaultRef>> part = new ArrayList<>(factors);
                    part.set(factor, group);
                    visitMinimalParts(part, remaining, visitor);
                }
                return;
            }
        }
        // All faults of each factor are in the same known sets, so those sets are whole products and have been removed.
        visitor.accept(factors, remaining);
    }

    /** Returns a hash of the other faults and the classes of each known set in the product that holds {@code fault}. */
    private long hashConflicts(FaultRef fault, Map<FaultRef, Integer> factorIndexes, long[] classes) {
        long hash = 0;
        for (Entry entry : entriesByFault.getOrDefault(fault, List.of())) {
            int usedFactors = 0;
            for (FaultRef member : entry.faults) {
                Integer factor = factorIndexes.get(member);
                if (factor == null) {
                    break;
                }
                usedFactors |= 1 << factor;
            }
            long[] common = Integer.bitCount(usedFactors) == entry.faults.size()
                    ? ClassSets.intersect(classes, entry.classes)
                    : ClassSets.NONE;
            hash += common == ClassSets.NONE ? 0 : Keys.combine(entry.key - fault.key(), ClassSets.hashClasses(common));
        }
        return hash;
    }
}
