package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * The slots of the root for some factors and classes.
 *
 * @param windows those of the evaluation
 * @param isCover whether {@code windows} hold, so that the slots cover every run. Otherwise the family is undecided.
 * @param metThresholds those of the true tests that a goal needs, and that enough additions may precede
 * @param goalSlots the slots with the full usage that the search looks for: failures, or else hypotheses
 * @param otherSlots the other slots with the full usage
 * @param partialSlots those with less than the full usage
 */
record Analysis(
        List<Family.Factor> factors,
        Regions regions,
        Windows windows,
        boolean isCover,
        IntList metThresholds,
        IntList goalSlots,
        IntList otherSlots,
        IntList partialSlots) {
    boolean mayReachGoal() {
        return !goalSlots.isEmpty();
    }

    Analysis withoutCover() {
        return new Analysis(factors, regions, windows, false, metThresholds, goalSlots, otherSlots, partialSlots);
    }

    /** Returns the index of the region of a factor with path faults. */
    int getRegion(Family.Factor factor) {
        int region = 0;
        for (int index = 0; !factors.get(index).equals(factor); index++) {
            region += factors.get(index).isPool() ? 0 : 1;
        }
        return region;
    }
}
