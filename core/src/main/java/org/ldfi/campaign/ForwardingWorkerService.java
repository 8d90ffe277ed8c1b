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

/** Passes every call to another service. A subclass overrides the calls that it observes. */
public abstract class ForwardingWorkerService implements WorkerService {
    private final WorkerService delegate;

    protected ForwardingWorkerService(WorkerService delegate) {
        this.delegate = delegate;
    }

    @Override
    public CompletableFuture<PollReply> pollLeader(PollRequest request) {
        return delegate.pollLeader(request);
    }

    @Override
    public CompletableFuture<ReportReply> reportResults(ReportRequest request) {
        return delegate.reportResults(request);
    }

    @Override
    public CompletableFuture<ChunkReply> fetchChunks(ChunkRequest request, int serverRank) {
        return delegate.fetchChunks(request, serverRank);
    }

    @Override
    public CompletableFuture<LeaveReply> leaveCluster(LeaveRequest request) {
        return delegate.leaveCluster(request);
    }
}
