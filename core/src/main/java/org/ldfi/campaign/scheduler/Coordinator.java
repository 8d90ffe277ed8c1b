package org.ldfi.campaign.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.ClientService;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.ReplicatedLog;
import org.ldfi.campaign.Timeline;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.Chunk;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.DefinitionRequest;
import org.ldfi.campaign.proto.DriverHeartbeat;
import org.ldfi.campaign.proto.DriverHeartbeatReply;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportRequest;
import org.ldfi.campaign.proto.LeaveReply;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.proto.ListReply;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.StatusRequest;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.campaign.state.PreparedSearches;
import org.ldfi.campaign.transfer.ChunkServer;
import org.ldfi.solver.SolverCodec;

/**
 * One coordinator: the state machine that its log drives and, while it leads, the services for workers and clients.
 *
 * <p>It is thread-safe. Calls are queued on the event loop and never block. The event loop's actions and the log's
 * calls exclude each other with one lock, and the returned futures may complete while that lock is held, so their
 * callbacks must be quick.
 */
public final class Coordinator implements LogStateMachine, WorkerService, ClientService {
    private final Object lock = new Object();
    private final ReplicatedLog log;
    private final EventLoop loop;
    private final EventLoop chunkLoop;
    private final CoordinatorOptions options;
    private final CampaignStateMachine state;
    private final ChunkServer chunkServer;
    private final Set<CompletableFuture<?>> pendingCalls = new ReferenceLinkedOpenHashSet<>();
    private @Nullable Leader leader;

    /** {@code chunkLoop} compresses chunks and validates submissions. It may be {@code loop} if no poll has to be answered in time. */
    public Coordinator(
            ReplicatedLog log,
            EventLoop loop,
            EventLoop chunkLoop,
            ArchiveStore archiveStore,
            CoordinatorOptions options) {
        this.log = log;
        this.loop = loop;
        this.chunkLoop = chunkLoop;
        this.options = options;
        this.state = new CampaignStateMachine(archiveStore, log.needsEndRecords() ? this::releaseSearches : null);
        this.chunkServer = new ChunkServer(this::selectChunks, chunkLoop);
    }

    @Override
    public void applyEntry(long index, long term, ByteString entry) {
        LogEntry parsed = SolverCodec.parseMessage(LogEntry.parser(), entry);
        PreparedSearches searches = prepareSearches(term, parsed);
        synchronized (lock) {
            long startNanos = loop.getTimeNanos();
            List<Message> outcomes = state.applyEntry(index, term, parsed, searches);
            if (leader != null && outcomes != null) {
                Timeline.recordEvent("applied", () -> "elapsed_us=" + (loop.getTimeNanos() - startNanos) / 1000);
                leader.onEntryApplied(parsed, outcomes);
            }
        }
    }

    /** Runs under the lock, while an entry is applied. */
    private void releaseSearches() {
        if (leader != null) {
            leader.releaseSearches();
        }
    }

    private PreparedSearches prepareSearches(long term, LogEntry entry) {
        if (!entry.hasChunk()
                && entry.getCommandsList().stream()
                        .noneMatch(command -> command.hasSubmission() || command.hasReplayCampaignId())) {
            return PreparedSearches.NONE;
        }
        List<CampaignDefinition> definitions;
        synchronized (lock) {
            definitions = state.listNewDefinitions(term, entry);
        }
        return new PreparedSearches(definitions);
    }

    @Override
    public Snapshot takeSnapshot() {
        synchronized (lock) {
            return state.takeSnapshot();
        }
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
        synchronized (lock) {
            stopLeading();
            state.restoreSnapshot(input);
        }
    }

    @Override
    public void startLeading(long term) {
        synchronized (lock) {
            stopLeading();
            leader = new Leader(new Term(term, state, log, loop, lock, options), chunkLoop);
        }
    }

    @Override
    public void stopLeading() {
        synchronized (lock) {
            if (leader != null) {
                leader.stopLeading();
                leader = null;
            }
            List.copyOf(pendingCalls).forEach(call -> call.completeExceptionally(new NotLeaderException()));
            pendingCalls.clear();
        }
    }

    @Override
    public CompletableFuture<PollReply> pollLeader(PollRequest request) {
        return callLeader(current -> current.acceptPoll(request));
    }

    @Override
    public CompletableFuture<ReportReply> reportResults(ReportRequest request) {
        return callLeader(current -> current.acceptReports(request));
    }

    /** A follower answers this call too. */
    @Override
    public CompletableFuture<ChunkReply> fetchChunks(ChunkRequest request, int serverRank) {
        return chunkServer.fetchChunks(request);
    }

    @Override
    public CompletableFuture<LeaveReply> leaveCluster(LeaveRequest request) {
        return callLeader(current -> current.acceptLeave(request));
    }

    @Override
    public CompletableFuture<CampaignDefinition> getDefinition(DefinitionRequest request) {
        return callLeader(current -> current.getDefinition(request));
    }

    @Override
    public CompletableFuture<SubmitReply> submitCampaign(SubmitRequest request) {
        return callLeader(current -> current.submitCampaign(request));
    }

    @Override
    public CompletableFuture<CampaignStatus> getStatus(StatusRequest request) {
        return callLeader(current -> current.getStatus(request));
    }

    @Override
    public CompletableFuture<CampaignStatus> cancelCampaign(CancelRequest request) {
        return callLeader(current -> current.cancelCampaign(request));
    }

    @Override
    public CompletableFuture<ListReply> listCampaigns(ListRequest request) {
        return callLeader(current -> current.listCampaigns(request));
    }

    @Override
    public CompletableFuture<DriverHeartbeatReply> sendHeartbeat(DriverHeartbeat heartbeat) {
        return callLeader(current -> current.acceptHeartbeat(heartbeat));
    }

    @Override
    public CompletableFuture<ExportReply> exportPage(ExportRequest request) {
        return callLeader(current -> current.exportPage(request));
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus(ClusterStatusRequest request) {
        return callLeader(Leader::getClusterStatus);
    }

    @Override
    public CompletableFuture<ClusterStatus> changeMembership(MembershipRequest request) {
        return callLeader(current -> current.changeMembership(request));
    }

    private Optional<List<Supplier<Chunk>>> selectChunks(ChunkRequest request) {
        synchronized (lock) {
            Optional<Campaign> running = state.findRunningCampaign(request.getCampaignId());
            if (!state.containsPosition(request.getPosition())
                    || running.filter(Campaign::hasLostSearch).isPresent()) {
                return Optional.empty();
            }
            return Optional.of(running.map(campaign -> campaign.getBlobs().selectChunks(request))
                    .orElse(List.of()));
        }
    }

    private <T> CompletableFuture<T> callLeader(Function<Leader, CompletableFuture<T>> call) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        loop.execute(() -> {
            synchronized (lock) {
                Leader current = leader;
                if (current == null) {
                    reply.completeExceptionally(new NotLeaderException());
                    return;
                }
                pendingCalls.add(reply);
                CompletableFuture<T> result = current.getStart().thenCompose(ignored -> call.apply(current));
                Futures.forwardOutcome(result, reply);
                Futures.observeOutcome(result, (value, failure) -> removeCall(reply));
            }
        });
        return reply;
    }

    @SuppressWarnings("CollectionUndefinedEquality") // The set compares references.
    private void removeCall(CompletableFuture<?> reply) {
        synchronized (lock) {
            pendingCalls.remove(reply);
        }
    }
}
