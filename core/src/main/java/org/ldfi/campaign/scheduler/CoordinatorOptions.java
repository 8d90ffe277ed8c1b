package org.ldfi.campaign.scheduler;

import java.time.Duration;
import java.util.List;
import org.ldfi.campaign.proto.Retention;

/**
 * The settings of a coordinator.
 *
 * @param minWorkers the live workers that a verdict needs, if the log does not hold that number yet
 * @param isElastic whether the departure of a worker lowers {@code min_workers}
 * @param restore the last restore of a backup that is not known to be this cluster's
 * @param heartbeatIntervalMs the longest time for which a poll is left unanswered
 * @param silenceTimeoutMs a worker that has not polled again this long after a reply loses its leases
 * @param evictionTimeoutMs a worker that has not polled for this long is removed from the membership
 * @param barrierTimeoutMs the longest time from the start of a barrier to the proposal of its verdicts
 * @param maxInlineBytes a blob that is smaller travels in the poll reply, and not as chunks
 * @param maxRunningBytes the most that all running campaigns may hold; beyond it, the largest one ends
 * @param maxHeapBytes as {@code maxRunningBytes}, but with the runs and the selected sets that await a result
 */
public record CoordinatorOptions(
        int minWorkers,
        boolean isElastic,
        Restore restore,
        long heartbeatIntervalMs,
        long silenceTimeoutMs,
        long evictionTimeoutMs,
        long barrierTimeoutMs,
        int maxInlineBytes,
        long maxRunningBytes,
        long maxHeapBytes,
        Retention retention) {
    /** A call for chunks costs a coordinator about as much as sending this many bytes. */
    private static final int MAX_INLINE_BYTES = 2048;
    /** A search holds up to about its stored bytes on the heap. The rest is for the log, for results in flight and for the collector. */
    private static final int HEAP_BYTES_PER_STORED_BYTE = 4;

    public static final CoordinatorOptions DEFAULT = new CoordinatorOptions(
            1,
            false,
            new Restore(0, false, List.of()),
            1_000,
            2_000,
            8_000,
            2_000,
            MAX_INLINE_BYTES,
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_STORED_BYTE,
            Runtime.getRuntime().maxMemory() / 2,
            Retention.newBuilder()
                    .setMaxCampaignCount(400)
                    .setMaxBytes(1L << 30)
                    .setMinAgeMs(Duration.ofDays(7).toMillis())
                    .build());

    /** The fields of a {@link org.ldfi.campaign.proto.LeaderStart}. An {@code id} of 0 stands for no restore. */
    public record Restore(long id, boolean mayBeOwnBackup, List<String> configuredWorkerIds) {}

    public CoordinatorOptions withMinWorkers(int count) {
        return withMinWorkers(count, isElastic);
    }

    public CoordinatorOptions withMinWorkers(int count, boolean isLoweredByDepartures) {
        return withMinWorkers(count, isLoweredByDepartures, restore);
    }

    public CoordinatorOptions withMinWorkers(int count, boolean isLoweredByDepartures, Restore newRestore) {
        return new CoordinatorOptions(
                count,
                isLoweredByDepartures,
                newRestore,
                heartbeatIntervalMs,
                silenceTimeoutMs,
                evictionTimeoutMs,
                barrierTimeoutMs,
                maxInlineBytes,
                maxRunningBytes,
                maxHeapBytes,
                retention);
    }

    public CoordinatorOptions withRetention(Retention limits) {
        return new CoordinatorOptions(
                minWorkers,
                isElastic,
                restore,
                heartbeatIntervalMs,
                silenceTimeoutMs,
                evictionTimeoutMs,
                barrierTimeoutMs,
                maxInlineBytes,
                maxRunningBytes,
                maxHeapBytes,
                limits);
    }

    public CoordinatorOptions withMaxInlineBytes(int byteCount) {
        return new CoordinatorOptions(
                minWorkers,
                isElastic,
                restore,
                heartbeatIntervalMs,
                silenceTimeoutMs,
                evictionTimeoutMs,
                barrierTimeoutMs,
                byteCount,
                maxRunningBytes,
                maxHeapBytes,
                retention);
    }

    public CoordinatorOptions withMaxRunningBytes(long byteCount) {
        return withMemoryLimits(byteCount, maxHeapBytes);
    }

    public CoordinatorOptions withMemoryLimits(long runningBytes, long heapBytes) {
        return new CoordinatorOptions(
                minWorkers,
                isElastic,
                restore,
                heartbeatIntervalMs,
                silenceTimeoutMs,
                evictionTimeoutMs,
                barrierTimeoutMs,
                maxInlineBytes,
                runningBytes,
                heapBytes,
                retention);
    }
}
