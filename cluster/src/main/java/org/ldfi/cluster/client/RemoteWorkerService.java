package org.ldfi.cluster.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.proto.LeaveReply;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.cluster.proto.WorkGrpc;
import org.ldfi.cluster.rpc.Rpc;

/** The coordinators' {@link WorkerService}, over gRPC. Bulk data has connections of its own, so no poll queues behind it. */
final class RemoteWorkerService implements WorkerService {
    /** A smaller report delays a poll by under 50 ms, even at 10 Mbit/s, and needs no second TLS handshake. */
    private static final int MIN_BULK_REPORT_BYTES = 64 << 10;
    /** The worker cancels a call long before. */
    private static final Duration CHUNK_TIMEOUT = Duration.ofMinutes(2);

    private final LeaderChannel channel;
    private final CoordinatorChannels bulkChannels;
    /** Each worker has its own order, which spreads the workers over the followers. */
    private final List<String> shuffledNames;

    RemoteWorkerService(LeaderChannel channel, CoordinatorChannels bulkChannels) {
        this.channel = channel;
        this.bulkChannels = bulkChannels;
        this.shuffledNames = new ArrayList<>(bulkChannels.getNames());
        Collections.shuffle(shuffledNames);
    }

    @Override
    public CompletableFuture<PollReply> pollLeader(PollRequest request) {
        return channel.callLeader(WorkGrpc.getPollMethod(), request);
    }

    @Override
    public CompletableFuture<ReportReply> reportResults(ReportRequest request) {
        return request.getSerializedSize() < MIN_BULK_REPORT_BYTES
                ? channel.callLeader(WorkGrpc.getReportMethod(), request)
                : channel.callLeader(WorkGrpc.getReportMethod(), request, bulkChannels::wakeChannel);
    }

    /** The request's position, and the digest of the blob, keep a coordinator of another epoch from doing harm. */
    @Override
    public CompletableFuture<ChunkReply> fetchChunks(ChunkRequest request, int serverRank) {
        List<String> names = channel.rankServers(shuffledNames);
        return Rpc.startCall(
                bulkChannels.wakeChannel(names.get(serverRank % names.size())),
                WorkGrpc.getFetchChunksMethod(),
                request,
                CHUNK_TIMEOUT);
    }

    @Override
    public CompletableFuture<LeaveReply> leaveCluster(LeaveRequest request) {
        return channel.callLeader(WorkGrpc.getLeaveMethod(), request);
    }
}
