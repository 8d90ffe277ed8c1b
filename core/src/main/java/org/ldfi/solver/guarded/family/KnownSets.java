package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.model.Fault;

/**
 * The sets whose supersets a search must not list, as products: the minimal failing sets of the smaller sizes, and those that have run and
 * given incomplete evidence. Any number of threads may read an instance.
 */
public final class KnownSets {
    /** The sets with one fault of each of some disjoint factors. Each factor has only shared faults, only mid-run crashes, or only other path faults. */
    record Product(List<FaultTrie> factors, BitSet classes) {}

    /** Collects the sets, in any order and any factors. */
    public static final class Builder {
        private final Program program;
        private List<Product> products = new ArrayList<>();

        public Builder(Program program) {
            this.program = program;
        }

        /** Requires disjoint {@code factors}. */
        public void addProduct(List<List<Fault>> factors, BitSet classes) {
            if (!classes.isEmpty()) {
                addGroups(
                        factors.stream().map(this::groupFaults).toList(),
                        new ArrayList<>(),
                        program.getAllClasses(),
                        classes);
            }
        }

        /** Groups faults by the classes that can reach them. Shared faults are a group of their own, and so are mid-run crashes. */
        private List<Map.Entry<BitSet, FaultTrie>> groupFaults(List<Fault> faults) {
            List<FaultTrie> shared = new ArrayList<>();
            List<FaultTrie> paths = new ArrayList<>();
            List<FaultTrie> points = new ArrayList<>();
            for (Fault fault : faults) {
                if (fault.kind().isMidRunCrash()) {
                    points.add(program.crashPoints.toTrie(fault));
                } else if (fault.kind().isOnAttempt()) {
                    paths.add(program.pathFaults.toTrie(fault));
                } else {
                    shared.add(program.sharedFaults.toTrie(fault));
                }
            }
            List<Map.Entry<BitSet, FaultTrie>> groups = new ArrayList<>(program.pathFaults
                    .groupByClasses(uniteTries(paths), program.getAllClasses())
                    .entrySet());
            groups.add(Map.entry(program.getAllClasses(), uniteTries(shared)));
            groups.add(Map.entry(program.getAllClasses(), uniteTries(points)));
            groups.removeIf(group -> group.getValue().isEmpty());
            return groups;
        }

        /** A set is never minimal for a class that cannot reach one of its faults. With those classes added, most products merge. */
        private void addGroups(
                List<List<Map.Entry<BitSet, FaultTrie>>> groups,
                List<FaultTrie> chosen,
                BitSet reaching,
                BitSet classes) {
            if (chosen.size() == groups.size()) {
                BitSet unreaching = ClassSets.subtract(program.getAllClasses(), reaching);
                products.add(new Product(List.copyOf(chosen), ClassSets.unite(classes, unreaching)));
                return;
            }
            for (Map.Entry<BitSet, FaultTrie> group : groups.get(chosen.size())) {
                chosen.add(group.getValue());
                addGroups(groups, chosen, ClassSets.intersect(reaching, group.getKey()), classes);
                chosen.remove(chosen.size() - 1);
            }
        }

        public KnownSets build() {
            int previousCount;
            do {
                previousCount = products.size();
                mergeProducts();
            } while (products.size() < previousCount);
            return new KnownSets(program, List.copyOf(products));
        }

        /** Merges products that differ in one factor, the largest groups first. Each product is in at most one merge. */
        private void mergeProducts() {
            record Member(int productIndex, int factorIndex) {}
            Long2ObjectLinkedOpenHashMap<List<Member>> groupsByRest = new Long2ObjectLinkedOpenHashMap<>();
            for (int index = 0; index < products.size(); index++) {
                List<FaultTrie> factors = products.get(index).factors;
                long hash = ClassSets.hashClasses(products.get(index).classes)
                        + factors.stream()
                                .mapToLong(factor -> Keys.combine(factor.hash, 0))
                                .sum();
                for (int factor = 0; factor < factors.size(); factor++) {
                    FaultTrie faults = factors.get(factor);
                    groupsByRest
                            .computeIfAbsent(
                                    hash
                                            - Keys.combine(faults.hash, 0)
                                            + (faults.holdsSharedFaults()
                                                    ? 1
                                                    : program.crashPoints.holdsPoints(faults) ? 2 : 0),
                                    absent -> new ArrayList<>(1))
                            .add(new Member(index, factor));
                }
            }
            List<List<Member>> groups = new ArrayList<>(groupsByRest.values());
            groups.removeIf(group -> group.size() == 1);
            groups.sort((left, right) -> right.size() - left.size());
            BitSet isMerged = new BitSet();
            List<Product> merged = new ArrayList<>();
            for (List<Member> group : groups) {
                group.removeIf(member -> isMerged.get(member.productIndex));
                if (group.size() > 1) {
                    group.forEach(member -> isMerged.set(member.productIndex));
                    Product first = products.get(group.get(0).productIndex);
                    List<FaultTrie> factors = new ArrayList<>(first.factors);
                    factors.set(
                            group.get(0).factorIndex,
                            uniteTries(group.stream()
                                    .map(member -> products.get(member.productIndex)
                                            .factors
                                            .get(member.factorIndex))
                                    .toList()));
                    merged.add(new Product(factors, first.classes));
                }
            }
            for (int index = isMerged.nextClearBit(0);
                    index < products.size();
                    index = isMerged.nextClearBit(index + 1)) {
                merged.add(products.get(index));
            }
            products = merged;
        }

        private static FaultTrie uniteTries(List<FaultTrie> tries) {
            if (tries.size() <= 1) {
                return tries.isEmpty() ? FaultTrie.EMPTY : tries.get(0);
            }
            int middle = tries.size() / 2;
            return uniteTries(tries.subList(0, middle)).unite(uniteTries(tries.subList(middle, tries.size())));
        }
    }

    final Program program;
    final List<Product> products;
    final List<Product> productsWithPoints;
    private final DivisionMemo failureDivisions = new DivisionMemo();
    private final DivisionMemo hypothesisDivisions = new DivisionMemo();

    private KnownSets(Program program, List<Product> products) {
        this.program = program;
        this.products = products;
        productsWithPoints = products.stream()
                .filter(product -> product.factors.stream().anyMatch(program.crashPoints::holdsPoints))
                .toList();
    }

    /** Returns the memo of the search for {@code sought}, or else for failures. The divisions for one goal would multiply those for another. */
    DivisionMemo getDivisions(@Nullable SoughtHypotheses sought) {
        return sought == null ? failureDivisions : hypothesisDivisions;
    }

    public Program getProgram() {
        return program;
    }
}
