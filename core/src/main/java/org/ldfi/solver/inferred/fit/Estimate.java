package org.ldfi.solver.inferred.fit;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The measurements of one delay. They differ only if the shape under which they were taken is wrong. */
final class Estimate {
    /** A measurement that is off by more counts as off by this much, so that a few cannot outweigh all the others. */
    private static final long MAX_ERROR_MS = 20;

    private final LongArrayList samplesMs = new LongArrayList();
    private boolean isSorted;

    void addSample(long sampleMs) {
        samplesMs.add(sampleMs);
        isSorted = false;
    }

    boolean isEmpty() {
        return samplesMs.isEmpty();
    }

    /** Returns the median, and at least 0. */
    long getValueMs() {
        if (!isSorted) {
            samplesMs.unstableSort(null);
            isSorted = true;
        }
        return Math.max(0, samplesMs.getLong(samplesMs.size() / 2));
    }

    /** Returns how badly one value explains the measurements. */
    double sumErrors() {
        long expectedMs = getValueMs();
        return (double) samplesMs
                .longStream()
                .map(sampleMs -> Math.min(MAX_ERROR_MS, Math.abs(sampleMs - expectedMs)))
                .sum();
    }
}
