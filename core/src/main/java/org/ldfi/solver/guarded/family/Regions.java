package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * The factors of a family that hold path faults. The <em>usage</em> of a run is the number of faults that it reaches in each of these
 * regions, packed into one int so that usages add. A <em>capacity</em> is the largest usage that a span may have.
 */
final class Regions {
    /** The usage of this many faults fits into {@link RunGraph#USAGE_MASK}, with a carry bit for each region. */
    static final int MAX_FAULT_COUNT = 7;

    final int count;
    final FaultTrie[] faults;

    /** The usage of a run that reaches all faults of its set. */
    final int fullUsage;

    private final int[] units;
    private final int[] fieldMasks;
    private final boolean[] certain;
    private final long[] salts;
    private final int allFields;
    private final int carryBits;

    Regions(List<Family.Factor> factors) {
        count = factors.size();
        faults = new FaultTrie[count];
        units = new int[count];
        fieldMasks = new int[count];
        certain = new boolean[count];
        salts = new long[count];
        int shift = 0;
        int usage = 0;
        int fields = 0;
        int carries = 0;
        for (int region = 0; region < count; region++) {
            Family.Factor factor = factors.get(region);
            int width = Integer.SIZE - Integer.numberOfLeadingZeros(factor.count());
            faults[region] = factor.faults();
            units[region] = 1 << shift;
            fieldMasks[region] = ((1 << width) - 1) << shift;
            certain[region] = factor.count() == 1 && factor.faults().hasOneAttempt;
            salts[region] =
                    HashCommon.murmurHash3(((long) fieldMasks[region] << 4 | region << 1) + (certain[region] ? 1 : 0));
            usage += factor.count() << shift;
            fields |= fieldMasks[region];
            carries |= 1 << (shift + width);
            shift += width + 1;
        }
        fullUsage = usage;
        allFields = fields;
        carryBits = carries;
    }

    int getUnit(int region) {
        return units[region];
    }

    /** Returns whether {@code usage} has a fault of {@code region}. */
    boolean usesRegion(int usage, int region) {
        return (usage & fieldMasks[region]) != 0;
    }

    /** Returns whether every set has a fault at one known attempt of {@code region}. */
    boolean isCertain(int region) {
        return certain[region];
    }

    /** Takes the sum of two usages that fit. */
    boolean fitsCapacity(int usage, int capacity) {
        return ((usage + allFields - capacity) & carryBits) == 0;
    }

    /** Returns the smaller count of each region. */
    int findCommonUsage(int left, int right) {
        int common = 0;
        for (int region = 0; region < count; region++) {
            common |= Math.min(left & fieldMasks[region], right & fieldMasks[region]);
        }
        return common;
    }

    /** Returns a hash of what a span with {@code nameMask} and {@code capacity} can reach of {@code tries}, or 0 if that is nothing. */
    long hashFaults(FaultTrie[] tries, long nameMask, int capacity) {
        long hash = 0;
        for (int region = 0; region < count; region++) {
            int remaining = capacity & fieldMasks[region];
            long faultsHash = remaining == 0 ? 0 : tries[region].hashChildren(nameMask);
            if (faultsHash != 0) {
                hash += HashCommon.murmurHash3(faultsHash + salts[region] + remaining);
            }
        }
        return hash;
    }
}
