package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The fault sets that hold all of {@code injected}, and a given number of the faults of each pool and each region,
 * for some request classes.
 *
 * @param injected the variables of shared faults
 * @param pools disjoint sets of further shared faults, the <em>candidates</em>
 * @param regions disjoint sets of path faults
 * @param share the estimated part of the whole search, for the display of progress
 */
record Family(long[] classes, int[] injected, List<Pool> pools, List<Region> regions, double share) {
    /** A mask holds a count for each region in this many bits, of which the highest detects an overflow. */
    static final int BITS_PER_REGION = 4;

    static final int MAX_SIZE = (1 << (BITS_PER_REGION - 1)) - 1;

    /** Exactly {@code count} of the shared faults {@code variables}. */
    record Pool(int[] variables, int count) {}

    /** Exactly {@code count} of {@code faults}. */
    record Region(PathTree faults, int count) {
        boolean isCertain() {
            return count == 1 && faults.size == 1;
        }

        boolean isListed() {
            return count == 1 && faults.size != PathTree.UNBOUNDED;
        }
    }

    /** Returns the mask of one fault of a region. */
    static int getUnitMask(int regionIndex) {
        return 1 << (BITS_PER_REGION * regionIndex);
    }

    /** Returns how many faults of a region {@code mask} counts. */
    static int getCount(int mask, int regionIndex) {
        return (mask >> (BITS_PER_REGION * regionIndex)) & MAX_SIZE;
    }

    static int countFaults(int mask) {
        return mask == 0 ? 0 : (mask & MAX_SIZE) + countFaults(mask >>> BITS_PER_REGION);
    }

    /** Returns the mask of the runs that reach all path faults of their set. No other run can show a minimal failing set. */
    int getFullMask() {
        int mask = 0;
        for (int index = 0; index < regions.size(); index++) {
            mask += regions.get(index).count * getUnitMask(index);
        }
        return mask;
    }

    PathTree getFaults(int regionIndex) {
        return regions.get(regionIndex).faults;
    }

    boolean isEmpty() {
        boolean isEmpty = classes == ClassSets.NONE;
        for (Pool pool : pools) {
            isEmpty |= pool.variables.length < pool.count;
        }
        for (Region region : regions) {
            isEmpty |= region.faults.size < region.count;
        }
        return isEmpty;
    }

    /** Returns the mask of the regions that have only one fault. */
    int getCertainMask() {
        int mask = 0;
        for (int index = 0; index < regions.size(); index++) {
            mask += regions.get(index).isCertain() ? getUnitMask(index) : 0;
        }
        return mask;
    }

    /** Returns the fewest crashes that a set holds. */
    long countMinCrashes(IntPredicate isCrash) {
        long count = Arrays.stream(injected).filter(isCrash).count();
        for (Pool pool : pools) {
            count += Math.max(
                    0,
                    pool.count
                            - Arrays.stream(pool.variables)
                                    .filter(isCrash.negate())
                                    .count());
        }
        return count;
    }

    /** Returns a factor for each injected fault, and then for each listed region. */
    List<List<FaultRef>> listFactors() {
        List<List<FaultRef>> factors = new ArrayList<>();
        for (int variable : injected) {
            factors.add(List.of(FaultRef.ofShared(variable)));
        }
        for (Region region : regions) {
            if (region.isListed()) {
                factors.add(region.faults.listFaults());
            }
        }
        return factors;
    }

    Family withClasses(long[] newClasses) {
        return new Family(ClassSets.intersect(classes, newClasses), injected, pools, regions, share);
    }

    /** Returns the family with other pools. A pool whose faults are all needed is injected. */
    Family withPools(List<Pool> newPools) {
        IntArrayList extended = new IntArrayList(injected);
        List<Pool> kept = new ArrayList<>();
        for (Pool pool : newPools) {
            if (pool.count == pool.variables.length) {
                extended.addElements(extended.size(), pool.variables);
            } else if (pool.count > 0) {
                kept.add(pool);
            }
        }
        return new Family(classes, extended.toIntArray(), kept, regions, share);
    }

    int countCandidates() {
        return pools.stream().mapToInt(pool -> pool.variables.length).sum();
    }

    Family withShare(double newShare) {
        return new Family(classes, injected, pools, regions, newShare);
    }

    /** Returns the subsets that lack the faults of one region. The other regions keep their indexes. */
    Family withoutRegion(int regionIndex) {
        List<Region> replaced = new ArrayList<>(regions);
        replaced.set(regionIndex, new Region(PathTree.EMPTY, 0));
        return new Family(classes, injected, pools, replaced, share);
    }

    Family withFaults(int regionIndex, PathTree faults) {
        List<Region> replaced = new ArrayList<>(regions);
        replaced.set(regionIndex, new Region(faults, regions.get(regionIndex).count));
        return new Family(classes, injected, pools, replaced, share);
    }

    /** Returns a family for each number of the pool's faults that are selected, from the most down. */
    List<Family> splitPool(int poolIndex, IntPredicate isSelected) {
        Pool pool = pools.get(poolIndex);
        int[] inside = Arrays.stream(pool.variables).filter(isSelected).toArray();
        int[] outside =
                Arrays.stream(pool.variables).filter(isSelected.negate()).toArray();
        List<Family> parts = new ArrayList<>();
        for (int insideCount = pool.count; insideCount >= 0; insideCount--) {
            List<Pool> divided = new ArrayList<>(pools);
            divided.set(poolIndex, new Pool(outside, pool.count - insideCount));
            divided.add(new Pool(inside, insideCount));
            double fraction = countSubsets(inside.length, insideCount)
                    * countSubsets(outside.length, pool.count - insideCount)
                    / countSubsets(pool.variables.length, pool.count);
            if (fraction > 0) {
                parts.add(withPools(divided).withShare(share * fraction));
            }
        }
        return parts;
    }

    private static double countSubsets(int memberCount, int size) {
        return size == 0 ? 1 : countSubsets(memberCount - 1, size - 1) * memberCount / size;
    }

    List<Family> splitClasses(long[] selected) {
        return divideShare(List.of(
                withClasses(ClassSets.intersect(classes, selected)),
                withClasses(ClassSets.subtract(classes, selected))));
    }

    /** Returns a family for each number of the region's faults that are in {@code selected}, from the most down. */
    List<Family> splitRegion(int regionIndex, PathTree selected) {
        Region region = regions.get(regionIndex);
        PathTree inside = region.faults.intersect(selected);
        PathTree outside = region.faults.subtract(selected);
        List<Family> parts = new ArrayList<>();
        parts.add(withFaults(regionIndex, inside));
        for (int insideCount = region.count - 1; insideCount > 0; insideCount--) {
            List<Region> divided = new ArrayList<>(regions);
            divided.set(regionIndex, new Region(outside, region.count - insideCount));
            divided.add(new Region(inside, insideCount));
            parts.add(new Family(classes, injected, pools, divided, share));
        }
        parts.add(withFaults(regionIndex, outside));
        return divideShare(parts);
    }

    /** Drops the empty parts, and gives the others equal shares. */
    List<Family> divideShare(List<Family> parts) {
        List<Family> kept = new ArrayList<>(parts);
        kept.removeIf(Family::isEmpty);
        int partCount = kept.size();
        kept.replaceAll(part -> part.withShare(share / partCount));
        return kept;
    }
}
