package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.guarded.family.Family.Factor;

/**
 * The families whose sets have mid-run crashes. These start as a pool of instances, each of which stands for all its {@linkplain CrashPoints
 * points}. Once a division has decided an instance, a region of those points replaces it.
 *
 * <p>A minimal set can have several points of one instance, if they fire at the same time. A pool counts only the instances, so the counts of
 * such a family are less than the size of its sets, and the regions take the rest.
 */
final class CrashFamilies {
    private CrashFamilies() {}

    /** Returns the parts in which the points of one instance replace it, or null if each pool of instances leaves a choice. */
    static @Nullable List<Family> replaceInstance(Program program, Family family, int size, KnownSets known) {
        List<Factor> pools = family.factors().stream()
                .filter(factor -> program.sharedFaults.holdsInstances(factor.faults()))
                .toList();
        Factor fixed = pools.stream().filter(Factor::isFixed).findFirst().orElse(null);
        if (fixed == null) {
            return null;
        }
        int name = fixed.faults().names[0];
        List<Factor> others = new ArrayList<>(family.factors());
        others.remove(fixed);
        if (fixed.count() > 1) {
            others.add(new Factor(fixed.faults().selectChildren(1, fixed.count()), fixed.count() - 1));
        }
        CrashPoints.Instance instance = program.crashPoints.getInstance(program.sharedFaults.getVariable(name));
        Windows windows = family.windows().withUnboundedWindow(instance.test().shape().subject);
        int tiedCount = size - family.countFaults();
        boolean isLastInstance = pools.size() == 1 && fixed.count() == 1;
        List<Family> parts = new ArrayList<>();
        for (int extraCount = isLastInstance ? tiedCount : 0; extraCount <= tiedCount; extraCount++) {
            List<Factor> factors = new ArrayList<>(others);
            factors.add(new Factor(program.crashPoints.getPoints(name), 1 + extraCount));
            parts.add(new Family(
                    factors,
                    family.classes(),
                    windows,
                    true,
                    family.sampleClass(),
                    false,
                    known.productsWithPoints,
                    family.share()));
        }
        return family.divideShare(parts);
    }
}
