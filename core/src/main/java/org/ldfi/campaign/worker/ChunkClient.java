package org.ldfi.campaign.worker;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.proto.LogPosition;

/**
 * Chooses the coordinator from which a worker fetches chunks. It stays with one until that fails, and comes to the
 * leader only after all the others. Only the event loop calls it.
 */
final class ChunkClient {
    /** A busy coordinator answers within a second. */
    private static final long TIMEOUT_MS = 2_500;
    /** After this long the first choice gets another chance, so that a past outage does not burden the leader. */
    private static final long RANK_LIFETIME_MS = 30_000;
    /** 1,000 workers that a busy coordinator refuses cost it 5,000 calls a second. */
    private static final long BUSY_DELAY_MS = 200;

    private final WorkerService service;
    private final EventLoop loop;
    private final Supplier<LogPosition> position;
    private int serverRank;
    private long rankChangedAtMs;
    private int timeoutCount;

    /** {@code position} gives the position of the last poll reply. */
    ChunkClient(WorkerService service, EventLoop loop, Supplier<LogPosition> position) {
        this.service = service;
        this.loop = loop;
        this.position = position;
    }

    LogPosition getPosition() {
        return position.get();
    }

    /**
     * Makes one call, and then runs {@code next}.
     *
     * @param receiver gets a reply with chunks, and returns false if they are damaged
     */
    void fetchChunks(ChunkRequest request, Predicate<ChunkReply> receiver, Runnable next) {
        if (loop.getTimeMs() - rankChangedAtMs > RANK_LIFETIME_MS + Calls.scaleTimeout(TIMEOUT_MS, timeoutCount)) {
            serverRank = 0;
        }
        int rank = serverRank;
        CompletableFuture<ChunkReply> call = service.fetchChunks(request, rank);
        Calls.awaitReply(
                loop,
                call,
                Calls.scaleTimeout(TIMEOUT_MS, timeoutCount),
                reply -> {
                    timeoutCount = 0;
                    if (reply.getChunksCount() == 0) {
                        loop.schedule(BUSY_DELAY_MS, next);
                    } else if (receiver.test(reply)) {
                        next.run();
                    } else {
                        leaveServer(rank, next);
                    }
                },
                failure -> {
                    timeoutCount += call.isCancelled() && rank == serverRank ? 1 : 0;
                    leaveServer(rank, next);
                });
    }

    private void leaveServer(int rank, Runnable next) {
        if (rank == serverRank) {
            serverRank++;
            rankChangedAtMs = loop.getTimeMs();
        }
        loop.schedule(Calls.RETRY_DELAY_MS, next);
    }
}
