package org.ldfi.campaign;

import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.proto.LeaveReply;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;

/**
 * What workers call on the coordinators, in-process or over RPC. No method blocks, and every call is idempotent.
 *
 * <p>The worker applies its own timeouts and repeats failed calls. It cancels the future of a call that timed out. A
 * remote implementation makes one attempt for each call, and moves to another coordinator after a failure or a
 * cancellation.
 */
public interface WorkerService {
    /** The size of the largest request or reply that a transport must carry. */
    int MAX_MESSAGE_BYTES = 256 << 20;

    /** A long poll, answered within about a second. */
    CompletableFuture<PollReply> pollLeader(PollRequest request);

    /** Completes only after the reports are committed. */
    CompletableFuture<ReportReply> reportResults(ReportRequest request);

    /**
     * Asks the coordinator at {@code serverRank}, modulo their number, in an order that has the leader last and differs
     * between workers. A remote implementation does not use the connection of the polls.
     */
    CompletableFuture<ChunkReply> fetchChunks(ChunkRequest request, int serverRank);

    /** Removes a worker that is shutting down from the membership, so that nobody waits for its eviction. */
    CompletableFuture<LeaveReply> leaveCluster(LeaveRequest request);
}
