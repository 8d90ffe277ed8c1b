package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.solver.guarded.family.KnownSets.Product;

/** Takes one step toward parts of a family in which no set contains a {@linkplain KnownSets known one}. It needs no evaluation. */
final class ConflictResolver {
    private static final byte DISJOINT = 0;
    private static final byte OVERLAPPING = 1;

    /** All faults of the family's factor are in that of the product. */
    private static final byte CONTAINED = 2;

    private static final int STRIDE = Regions.MAX_FAULT_COUNT;

    private final Long2DoubleOpenHashMap scoresBySplit = new Long2DoubleOpenHashMap();

    /** By a factor of the product and one of the family, how they relate. */
    private final byte[] relations = new byte[STRIDE * STRIDE];

    /** For each factor of the product, the factor of the family that supplies its fault. */
    private final int[] assignment = new int[STRIDE];

    private final int[] usedCounts = new int[STRIDE];

    private Family family;
    private boolean isReduced;
    private double bestScore;
    private int bestFactorIndex;
    private FaultTrie bestPart = FaultTrie.EMPTY;

    private ConflictResolver(Family family) {
        this.family = family;
    }

    /** Returns the parts of {@code family}, each with its remaining conflicts. A family with conflicts always shrinks or divides. */
    static List<Family> resolveConflicts(Family family) {
        return new ConflictResolver(family).divideFamily();
    }

    private List<Family> divideFamily() {
        List<Product> remaining = new ArrayList<>();
        for (Product product : family.conflicts()) {
            if (product.classes().intersects(family.classes())
                    && compareFactors(product)
                    && assignFactors(product, 0)) {
                remaining.add(product);
            }
            if (isReduced && family.isEmpty()) {
                return List.of();
            }
        }
        family = family.withConflicts(remaining);
        if (isReduced || remaining.isEmpty()) {
            return List.of(family);
        }
        return family.splitFactor(
                bestFactorIndex, family.factors().get(bestFactorIndex).faults().intersect(bestPart));
    }

    /** Returns false if some factor of {@code product} has no fault in the family. */
    private boolean compareFactors(Product product) {
        if (product.factors().size() > STRIDE) {
            return false;
        }
        for (int known = 0; known < product.factors().size(); known++) {
            FaultTrie knownFaults = product.factors().get(known);
            boolean overlaps = false;
            for (int own = 0; own < family.factors().size(); own++) {
                FaultTrie faults = family.factors().get(own).faults();
                byte relation = !knownFaults.intersects(faults)
                        ? DISJOINT
                        : knownFaults.containsAll(faults) ? CONTAINED : OVERLAPPING;
                relations[STRIDE * known + own] = relation;
                overlaps |= relation != DISJOINT;
            }
            if (!overlaps) {
                return false;
            }
        }
        return true;
    }

    /** Tries each way in which a set can hold a fault of every factor from {@code known} on. Returns whether one remains unresolved. */
    private boolean assignFactors(Product product, int known) {
        if (known == product.factors().size()) {
            return resolveAssignment(product);
        }
        boolean remains = false;
        for (int own = 0; own < family.factors().size(); own++) {
            if (relations[STRIDE * known + own] != DISJOINT
                    && usedCounts[own] < family.factors().get(own).count()) {
                assignment[known] = own;
                usedCounts[own]++;
                remains |= assignFactors(product, known + 1);
                usedCounts[own]--;
            }
        }
        return remains;
    }

    private boolean resolveAssignment(Product product) {
        int overlapCount = 0;
        int overlapping = -1;
        for (int known = 0; known < product.factors().size(); known++) {
            if (relations[STRIDE * known + assignment[known]] == OVERLAPPING) {
                overlapCount++;
                overlapping = known;
            }
        }
        if (overlapCount == 0) {
            family = family.withClasses(ClassSets.subtract(family.classes(), product.classes()));
        } else if (overlapCount == 1 && ClassSets.containsAll(product.classes(), family.classes())) {
            int own = assignment[overlapping];
            family = family.withFaults(
                    own,
                    family.factors()
                            .get(own)
                            .faults()
                            .subtract(product.factors().get(overlapping)));
        } else {
            scoreSplits(product, overlapCount);
            return true;
        }
        isReduced = true;
        return false;
    }

    /** The best split is that which the most conflicts need. Among equals, a small part leaves the largest family without them. */
    private void scoreSplits(Product product, int overlapCount) {
        for (int known = 0; known < product.factors().size(); known++) {
            if (relations[STRIDE * known + assignment[known]] == OVERLAPPING) {
                FaultTrie part = product.factors().get(known);
                double gain = (part.holdsSharedFaults() ? 2 : 1) * (1 + 0.01 / part.size) / overlapCount;
                double score = scoresBySplit.addTo(part.hash + assignment[known], gain) + gain;
                if (score > bestScore) {
                    bestScore = score;
                    bestFactorIndex = assignment[known];
                    bestPart = part;
                }
            }
        }
    }
}
