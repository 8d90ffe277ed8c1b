package org.ldfi.solver;

import org.ldfi.model.LimitExceededException;

/** Limits the heap that one search may take for the sets that {@code --confirm N} selects from the answers of solver jobs. */
final class SelectionBudget {
    /** The heap of a selected or requested set until it has run. journal/heap-exhaustion.md has the measurements. */
    static final long SET_BYTES = 1_000;

    private long freeBytes = Long.MAX_VALUE;

    void setFreeBytes(long byteCount) {
        freeBytes = byteCount;
    }

    /** @throws LimitExceededException if {@code sampleCount} further sets do not fit */
    void chargeSamples(int sampleCount) {
        freeBytes -= sampleCount * SET_BYTES;
        if (freeBytes < 0) {
            throw new LimitExceededException(
                    "--confirm selects more fault sets than the coordinator's heap has room for;"
                            + " raise that heap and resume, or use a smaller number, or --confirm all");
        }
    }
}
