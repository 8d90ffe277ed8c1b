package org.ldfi.campaign.scheduler;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.ToLongFunction;
import org.ldfi.campaign.state.Campaign;

/** The memory that the running campaigns hold on each coordinator. */
final class RunningSizes {
    /** A search may always grow by this part of the limit, so that one whose growth is small does not end in place of the largest. */
    private static final int MIN_GROWTH_DIVISOR = 16;

    private final Term term;
    private final Map<Campaign, Long> definitionBytesByCampaign = new WeakHashMap<>();

    RunningSizes(Term term) {
        this.term = term;
    }

    /** Returns the {@link HeapEstimate} of the definition plus the stored bytes, with which both the search and the files grow. */
    long estimateRunningBytes(Campaign campaign) {
        return campaign.getStoredBytes()
                + definitionBytesByCampaign.computeIfAbsent(
                        campaign, absent -> HeapEstimate.estimateBytes(absent.getDefinition()));
    }

    long estimateHeapBytes(Campaign campaign) {
        return estimateRunningBytes(campaign) + campaign.getSearch().estimatePendingBytes();
    }

    long sumBytes(ToLongFunction<Campaign> estimator) {
        return term.state.getRunningCampaigns().stream().mapToLong(estimator).sum();
    }

    /** Every coordinator runs each search, so the limits follow the smallest heap. */
    long getMaxRunningBytes() {
        return (long) (term.options.maxRunningBytes() * term.log.getMinHeapRatio());
    }

    long getMaxHeapBytes() {
        return (long) (term.options.maxHeapBytes() * term.log.getMinHeapRatio());
    }

    /** Returns the {@code free_heap_bytes} of the next entry. It is logged, so coordinators with different heaps end the same campaigns. */
    long computeFreeHeapBytes() {
        long maxBytes = getMaxHeapBytes();
        return Math.max(maxBytes / MIN_GROWTH_DIVISOR, maxBytes - sumBytes(this::estimateHeapBytes));
    }
}
