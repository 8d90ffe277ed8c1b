package org.ldfi.solver.finder;

/** How many faults a trial starts with. It grows while runs pass, and shrinks when they fail. */
final class Density {
    private static final double INITIAL_FAULT_COUNT = 8;
    private static final double MIN_FAULT_COUNT = 2;
    /** Bounds the size of a task, on a target that tolerates everything. */
    private static final double MAX_FAULT_COUNT = 200;

    /** The share of failing runs at which the count is stable. Fewer find less, and more end too many trials early. */
    private static final double FAILING_SHARE = 0.3;
    /** Lets the count double within about 25 passing runs. */
    private static final double STEP = 0.1;

    private double faultCount = INITIAL_FAULT_COUNT;

    int getFaultCount() {
        return (int) Math.round(faultCount);
    }

    void acceptOutcome(boolean hasPassed) {
        faultCount *= StrictMath.exp(STEP * (hasPassed ? FAILING_SHARE : FAILING_SHARE - 1));
        faultCount = Math.max(MIN_FAULT_COUNT, Math.min(MAX_FAULT_COUNT, faultCount));
    }
}
