package org.ldfi.campaign.scheduler;

/** The recent mean and the maximum of the time for which tasks of one kind held their slots. */
final class CostEstimate {
    private static final int WINDOW_SAMPLE_COUNT = 64;

    private double meanUs;
    private long maxUs;
    private int sampleCount;

    CostEstimate(long initialUs) {
        meanUs = (double) initialUs;
    }

    void addSample(long elapsedUs) {
        sampleCount = Math.min(sampleCount + 1, WINDOW_SAMPLE_COUNT);
        meanUs += (elapsedUs - meanUs) / sampleCount;
        maxUs = Math.max(maxUs, elapsedUs);
    }

    long getMeanUs() {
        return (long) meanUs;
    }

    long getMaxUs() {
        return maxUs;
    }
}
