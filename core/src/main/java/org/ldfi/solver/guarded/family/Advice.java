package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.jspecify.annotations.Nullable;

/**
 * What the division of a family has learned, and saves its parts from learning again. It affects only the time. A <em>part
 * bit</em> stands for all pools, or for one region.
 */
final class Advice {
    /** A search for modules costs as much as several families, so it is repeated after every third halving. */
    private static final int MODULE_TRIAL_DIVISOR = 8;

    /** By the part bits that they lack, the test results of subsets that may fail. */
    final Int2ObjectMap<Analysis.Hint> subsetHints = new Int2ObjectArrayMap<>();

    /** The part bits without which the sets cannot fail. */
    int neededParts;

    /** A further injected fault or region makes the advice obsolete. */
    private final int factorCount;

    private final long faultCount;
    private long moduleTrialFaultCount = Long.MAX_VALUE;

    Advice(Family family, @Nullable Advice inherited) {
        factorCount = family.injected().length + family.regions().size();
        faultCount = family.countCandidates()
                + family.regions().stream()
                        .mapToLong(region -> region.faults().size)
                        .sum();
        if (inherited != null && inherited.factorCount == factorCount) {
            subsetHints.putAll(inherited.subsetHints);
            neededParts = inherited.neededParts;
            moduleTrialFaultCount = inherited.moduleTrialFaultCount;
        }
    }

    /** @param part the index of a region, or -1 for the pools */
    static int getPartBit(int part) {
        return 1 << (part + 1);
    }

    /** Returns whether the family has shrunk enough since the last search for modules to repay another, and records it. */
    boolean startModuleTrial() {
        boolean isDue = faultCount >= PathTree.UNBOUNDED || faultCount < moduleTrialFaultCount / MODULE_TRIAL_DIVISOR;
        moduleTrialFaultCount = isDue ? faultCount : moduleTrialFaultCount;
        return isDue;
    }
}
