package org.ldfi.campaign.worker;

import java.util.function.IntSupplier;
import org.ldfi.campaign.EventLoop;

/**
 * Chooses how many slots a worker uses and how many campaigns it holds. A nearly full heap halves both numbers, and
 * each quiet period adds one, as TCP does with its congestion window. While it holds more campaigns than it uses slots, it keeps
 * the slots. Only the event loop calls it.
 */
final class MemoryGovernor {
    /** Above this, G1 lacks the free space to collect concurrently, and stops the process for seconds. */
    private static final double MAX_LIVE_FRACTION = 0.7;

    /**
     * Above this, the survivors of the young generation no longer fit, so every collection is a full one and frees less
     * than the last. The worker could then not poll in time, long before a window of collection time shows it.
     */
    private static final double EXHAUSTED_LIVE_FRACTION = 0.97;

    private static final long QUIET_PERIOD_MS = 20_000;
    /** Loading a large campaign takes seconds, so it is tried less often than another slot. */
    private static final long CAMPAIGN_QUIET_PERIOD_MS = 60_000;

    private static final long THRASHING_WINDOW_MS = 10_000;
    private static final double THRASHING_TIME_FRACTION = 0.8;

    /** What the worker must do about its heap. */
    enum Pressure {
        NONE,
        /** Give up the tasks beyond the slot limit, and unload idle campaigns. */
        HIGH,
        /** Give up the last task too, because the collector leaves it almost no time. */
        THRASHING
    }

    private final HeapMonitor heap;
    private final EventLoop loop;
    private final int slotCount;
    private final IntSupplier campaignCount;
    private int slotLimit;
    private int loweredCampaignLimit = Integer.MAX_VALUE;
    private long loweredAtMs;
    private boolean isShort;
    private long lastChangeMs;
    private long windowStartMs;
    private long windowStartCollectionMs;

    MemoryGovernor(HeapMonitor heap, EventLoop loop, int slotCount, IntSupplier campaignCount) {
        this.campaignCount = campaignCount;
        this.loweredAtMs = loop.getTimeMs();
        this.heap = heap;
        this.loop = loop;
        this.slotCount = slotCount;
        this.slotLimit = slotCount;
        startWindow();
    }

    int getSlotLimit() {
        return slotLimit;
    }

    long getCampaignLimit() {
        return loweredCampaignLimit + (loop.getTimeMs() - loweredAtMs) / CAMPAIGN_QUIET_PERIOD_MS;
    }

    /** Returns whether the worker should load another campaign only in place of an idle one. */
    boolean isShortOfMemory() {
        return isShort || campaignCount.getAsInt() >= getCampaignLimit();
    }

    long getMaxHeapMib() {
        return heap.getMaxHeapMib();
    }

    /** Samples the heap, and adjusts the slot limit. */
    Pressure checkHeap() {
        long nowMs = loop.getTimeMs();
        double liveFraction = heap.pollLiveFraction().orElse(0);
        if (liveFraction > MAX_LIVE_FRACTION) {
            if (slotLimit > 1 && campaignCount.getAsInt() > slotLimit && liveFraction <= EXHAUSTED_LIVE_FRACTION) {
                lowerCampaignLimit();
                return Pressure.HIGH;
            }
            if (!isShort || slotLimit > 1) {
                startWindow();
            }
            lowerLimit();
            return isThrashing(nowMs) || liveFraction > EXHAUSTED_LIVE_FRACTION ? Pressure.THRASHING : Pressure.HIGH;
        }
        if (isShort && nowMs - lastChangeMs >= QUIET_PERIOD_MS) {
            isShort = slotLimit < slotCount;
            slotLimit = Math.min(slotCount, slotLimit + 1);
            lastChangeMs = nowMs;
        }
        return Pressure.NONE;
    }

    void lowerLimit() {
        slotLimit = Math.max(1, slotLimit / 2);
        lowerCampaignLimit();
        isShort = true;
        lastChangeMs = loop.getTimeMs();
    }

    private void lowerCampaignLimit() {
        loweredCampaignLimit = Math.max(1, campaignCount.getAsInt() / 2);
        loweredAtMs = loop.getTimeMs();
    }

    private boolean isThrashing(long nowMs) {
        long windowMs = nowMs - windowStartMs;
        if (windowMs < THRASHING_WINDOW_MS) {
            return false;
        }
        long collectionMs = heap.getCollectionTimeMs() - windowStartCollectionMs;
        startWindow();
        return collectionMs > THRASHING_TIME_FRACTION * windowMs;
    }

    private void startWindow() {
        windowStartMs = loop.getTimeMs();
        windowStartCollectionMs = heap.getCollectionTimeMs();
    }
}
