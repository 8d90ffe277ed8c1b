package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ldfi.lineage.graph.Keys;

/**
 * The fault sets that have a given number of faults from each of some disjoint factors, for some request classes.
 *
 * @param windows hold for each of these sets, and for those that lack some faults of a factor which is not fixed
 * @param hasNewPools whether the windows are those of larger pools or of all sets, so that many of them may close
 * @param sampleClass a class for which an enclosing family was undecided, or -1
 * @param needsAllFactors whether an enclosing family passed for {@code sampleClass} without any one of its factors
 * @param conflicts the known products that some set may still contain
 * @param share of the whole search
 */
record Family(
        List<Factor> factors,
        BitSet classes,
        Windows windows,
        boolean hasNewPools,
        int sampleClass,
        boolean needsAllFactors,
        List<KnownSets.Product> conflicts,
        double share) {
    /** A factor with shared faults is a <em>pool</em>, and one with path faults is a <em>region</em>. */
    record Factor(FaultTrie faults, int count) {
        boolean isPool() {
            return faults.holdsSharedFaults();
        }

        /** Returns whether each set has all of the faults. A region with several faults is always divided. */
        boolean isFixed() {
            return faults.size == count && (count == 1 || isPool());
        }
    }

    boolean isEmpty() {
        return classes.isEmpty() || factors.stream().anyMatch(factor -> factor.faults.size < factor.count);
    }

    int countFaults() {
        return factors.stream().mapToInt(Factor::count).sum();
    }

    boolean isSingleSet() {
        return factors.stream().allMatch(Factor::isFixed);
    }

    boolean hasOpenPool() {
        return hasOpenPool(factors);
    }

    static boolean hasOpenPool(List<Factor> factors) {
        return factors.stream().anyMatch(factor -> factor.isPool() && !factor.isFixed());
    }

    /** Returns whether the sets differ in more than the kind of the fault on some attempts. */
    static boolean hasSeveralAttempts(List<Factor> factors) {
        return factors.stream().anyMatch(factor -> factor.isPool() ? !factor.isFixed() : !factor.faults.hasOneAttempt);
    }

    Family withClasses(BitSet newClasses) {
        return new Family(factors, newClasses, windows, hasNewPools, sampleClass, needsAllFactors, conflicts, share);
    }

    Family withFactors(List<Factor> newFactors) {
        return new Family(newFactors, classes, windows, hasNewPools, sampleClass, needsAllFactors, conflicts, share);
    }

    Family withFaults(int factorIndex, FaultTrie faults) {
        List<Factor> replaced = new ArrayList<>(factors);
        replaced.set(factorIndex, new Factor(faults, factors.get(factorIndex).count));
        return withFactors(replaced);
    }

    Family withWindows(Windows newWindows) {
        return new Family(factors, classes, newWindows, false, sampleClass, needsAllFactors, conflicts, share);
    }

    Family withSample(int newSampleClass, boolean newNeedsAllFactors) {
        return new Family(factors, classes, windows, hasNewPools, newSampleClass, newNeedsAllFactors, conflicts, share);
    }

    Family withConflicts(List<KnownSets.Product> newConflicts) {
        return new Family(factors, classes, windows, hasNewPools, sampleClass, needsAllFactors, newConflicts, share);
    }

    Family withShare(double newShare) {
        return new Family(factors, classes, windows, hasNewPools, sampleClass, needsAllFactors, conflicts, newShare);
    }

    /** Divides the sets by how many faults of one factor they have in {@code part}, which lies within that factor. */
    List<Family> splitFactor(int factorIndex, FaultTrie part) {
        Factor factor = factors.get(factorIndex);
        FaultTrie rest = factor.faults.subtract(part);
        List<Family> parts = new ArrayList<>();
        for (int count = 0; count <= factor.count; count++) {
            List<Factor> divided = new ArrayList<>(factors);
            divided.remove(factorIndex);
            if (count < factor.count) {
                divided.add(factorIndex, new Factor(rest, factor.count - count));
            }
            if (count > 0) {
                divided.add(factorIndex, new Factor(part, count));
            }
            parts.add(new Family(
                    divided,
                    classes,
                    windows,
                    hasNewPools || factor.isPool(),
                    sampleClass,
                    needsAllFactors && factor.count == 1,
                    conflicts,
                    share));
        }
        return divideShare(parts);
    }

    /** Returns those of {@code parts} that are not empty, with equal parts of this family's share. */
    List<Family> divideShare(List<Family> parts) {
        List<Family> kept = new ArrayList<>(parts);
        kept.removeIf(Family::isEmpty);
        kept.replaceAll(part -> part.withShare(share / kept.size()));
        return kept;
    }

    static long hashFactors(List<Factor> factors) {
        long hash = 0;
        for (Factor factor : factors) {
            hash += Keys.combine(factor.faults.hash, factor.count);
        }
        return hash;
    }
}
