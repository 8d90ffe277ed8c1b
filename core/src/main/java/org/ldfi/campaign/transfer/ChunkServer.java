package org.ldfi.campaign.transfer;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Chunk;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;

/**
 * Serves chunks on any coordinator. It paces its replies, so that they never fill the link that the coordinator's Raft
 * messages and poll replies need. It is thread-safe, and does its work on its own event loop.
 */
public final class ChunkServer {
    /** 320 Mbit/s, which leaves two thirds of a gigabit link to the log and the polls. */
    private static final double BYTES_PER_MS = 40_000;
    /** A request that would wait longer is refused, well before the worker's timeout would blame this coordinator. */
    private static final long MAX_QUEUE_DELAY_MS = 1_000;

    private static final long MAX_PREFETCH_QUEUE_DELAY_MS = 50;
    /** A follower normally applies an entry a few milliseconds after the leader. */
    private static final long CATCH_UP_INTERVAL_MS = 5;

    private static final long CATCH_UP_TIMEOUT_MS = 500;

    private final Source source;
    private final EventLoop loop;
    /** When the replies that have been scheduled so far will have been sent. */
    private double idleAtMs = Double.NEGATIVE_INFINITY;

    /** The state machine, as this server reads it. */
    @FunctionalInterface
    public interface Source {
        /** Returns what {@link CampaignBlobs#selectChunks} does, or nothing if the request's position is not applied. */
        Optional<List<Supplier<Chunk>>> selectChunks(ChunkRequest request);
    }

    public ChunkServer(Source source, EventLoop loop) {
        this.source = source;
        this.loop = loop;
    }

    public CompletableFuture<ChunkReply> fetchChunks(ChunkRequest request) {
        CompletableFuture<ChunkReply> reply = new CompletableFuture<>();
        long deadlineMs = loop.getTimeMs() + CATCH_UP_TIMEOUT_MS;
        loop.execute(() -> serveRequest(request, deadlineMs, reply));
        return reply;
    }

    private void serveRequest(ChunkRequest request, long deadlineMs, CompletableFuture<ChunkReply> reply) {
        long nowMs = loop.getTimeMs();
        double startMs = Math.max(idleAtMs, (double) nowMs);
        if (startMs - nowMs > (request.getIsPrefetch() ? MAX_PREFETCH_QUEUE_DELAY_MS : MAX_QUEUE_DELAY_MS)) {
            reply.complete(ChunkReply.getDefaultInstance());
            return;
        }
        Optional<List<Supplier<Chunk>>> chunks = source.selectChunks(request);
        if (chunks.isPresent()) {
            ChunkReply answer = ChunkReply.newBuilder()
                    .addAllChunks(chunks.get().stream().map(Supplier::get).toList())
                    .build();
            idleAtMs = startMs + answer.getSerializedSize() / BYTES_PER_MS;
            loop.schedule(Math.max(0, (long) startMs - loop.getTimeMs()), () -> reply.complete(answer));
        } else if (nowMs < deadlineMs) {
            loop.schedule(CATCH_UP_INTERVAL_MS, () -> serveRequest(request, deadlineMs, reply));
        } else {
            reply.completeExceptionally(new UnavailableException("this coordinator has not applied entry "
                    + request.getPosition().getIndex()));
        }
    }
}
