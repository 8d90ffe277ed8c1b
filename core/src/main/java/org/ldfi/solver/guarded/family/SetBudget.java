package org.ldfi.solver.guarded.family;

/** Predicts the work of deriving the sets of one family after another, in the units of {@link LaneEvaluator#getWork}. It cannot change an answer. */
final class SetBudget {
    /** A family with at most this many sets is always enumerated. */
    static final int MIN_SET_COUNT = 4;

    /** The work of listing a set and looking up its effect. */
    private static final int WORK_PER_SET = 100;

    /** The weight of each set in {@link #setWork}. */
    private static final double SET_WEIGHT = 1.0 / 64;

    /** The first sets fill the caches, and giving up wastes their work. So a family that has started may cost this many times its limit. */
    private static final int OVERRUN_FACTOR = 3;

    /** The moving average of the work of one set. */
    private double setWork = 1000;

    private double maxWork;
    private double expectedSetCount;
    private int setCount;
    private long familyWork;
    private long totalSetCount;

    void startFamily(double newMaxWork) {
        maxWork = newMaxWork;
        setCount = 0;
        familyWork = 0;
    }

    double getMaxSetCount() {
        return Math.max(MIN_SET_COUNT, maxWork / setWork);
    }

    /** Takes {@code count} as the number of the family's sets, and returns whether they are within the limit. */
    boolean allowsSets(double count) {
        expectedSetCount = count;
        return count <= getMaxSetCount();
    }

    void addSet(long derivationWork) {
        setCount++;
        totalSetCount++;
        familyWork += WORK_PER_SET + derivationWork;
        setWork += SET_WEIGHT * (WORK_PER_SET + derivationWork - setWork);
    }

    /** Returns whether the family's sets so far predict that the others cost too much. */
    boolean isExceeded() {
        double remainingCount = Math.max(expectedSetCount - setCount, (double) setCount / OVERRUN_FACTOR);
        return setCount >= 2 * MIN_SET_COUNT && remainingCount * familyWork / setCount > OVERRUN_FACTOR * maxWork;
    }

    long getListingWork() {
        return WORK_PER_SET * totalSetCount;
    }
}
