package org.ldfi.solver.guarded.bounds;

import java.util.Arrays;
import java.util.stream.Stream;

/** The numbers of faults with which some runs can happen, without their results and times. It is immutable. */
public final class Costs {
    public static final Costs FREE = new Costs(new Bound[] {Bound.create(0, 0, null)});

    private final Bound[] bounds;

    private Costs(Bound[] bounds) {
        this.bounds = bounds;
    }

    public boolean isPossible() {
        return bounds.length > 0;
    }

    /** Returns the costs of these runs together with one of {@code runs}, within {@code budget} faults. */
    public Costs combine(Bound[] runs, int budget) {
        BoundSet combined = new BoundSet(budget);
        for (Bound run : runs) {
            if (run.getCost() == 0) {
                return this;
            }
            Bound cost = Bound.create(0, 0, null);
            cost.dropCount = run.dropCount;
            cost.sharedCount = run.sharedCount;
            cost.sharedFaults = run.sharedFaults;
            for (Bound bound : bounds) {
                combined.addSequential(0, bound, cost);
            }
        }
        return new Costs(combined.toArray());
    }

    /** Returns the costs of these runs or those of {@code other}. */
    public Costs union(Costs other, int budget) {
        if (other == this || !isPossible()) {
            return other;
        }
        BoundSet union = new BoundSet(budget);
        Stream.of(bounds, other.bounds).flatMap(Arrays::stream).forEach(union::add);
        return new Costs(union.toArray());
    }
}
