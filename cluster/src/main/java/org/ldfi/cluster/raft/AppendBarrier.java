package org.ldfi.cluster.raft;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import org.ldfi.campaign.Futures;

/**
 * Keeps a follower from acknowledging an entry that it has not synced.
 *
 * <p>Ratis 3.3.0 waits only for the entries that a request adds to its cache ({@code SegmentedRaftLog.appendImpl}). It
 * answers a repeated request at once, although the first write may be in progress or may have failed.
 *
 * <p>When it installs a snapshot, it drops the queued writes and never completes their futures
 * ({@code SegmentedRaftLogWorker.syncWithSnapshot}). Their replies fail here, since every later reply would wait for them.
 */
@SuppressWarnings("CollectionUndefinedEquality") // A CompletableFuture equals only itself.
final class AppendBarrier implements InvocationHandler {
    private final RaftServer server;
    private final Set<CompletableFuture<?>> pendingReplies = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> previousReply = CompletableFuture.completedFuture(null);

    private AppendBarrier(RaftServer server) {
        this.server = server;
    }

    /** Returns the server that the transport calls in place of {@code server}. */
    static RaftServer wrapServer(RaftServer server) {
        return (RaftServer) Proxy.newProxyInstance(
                RaftServer.class.getClassLoader(), new Class<?>[] {RaftServer.class}, new AppendBarrier(server));
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        // A heartbeat acknowledges no entry, and must not wait for the disk.
        if (method.getName().equals("appendEntriesAsync")
                && arguments[0] instanceof AppendEntriesRequestProto request
                && request.getEntriesCount() > 0) {
            return appendEntries(request);
        }
        if (method.getName().equals("installSnapshot")
                && arguments[0] instanceof InstallSnapshotRequestProto request
                && request.getSnapshotChunk().getDone()) {
            return finishSnapshot(request);
        }
        try {
            return method.invoke(server, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }

    private synchronized CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request)
            throws IOException {
        RaftServer.Division division = getDivision(request.getServerRequest());
        CompletableFuture<AppendEntriesReplyProto> reply = server.appendEntriesAsync(request);
        // The flush index alone is too high while the truncation of an earlier request is queued.
        if (!previousReply.isDone()) {
            reply = reply.thenCombine(previousReply, (own, unused) -> own);
        }
        previousReply = reply;
        CompletableFuture<AppendEntriesReplyProto> checkedReply =
                reply.thenApply(value -> checkSynced(value, division.getRaftLog()));
        pendingReplies.add(checkedReply);
        Futures.observeOutcome(checkedReply, (value, failure) -> pendingReplies.remove(checkedReply));
        if (division.getStateMachine() instanceof Acknowledgements.Owner owner) {
            owner.getAcknowledgements().addAppend(request.getEntries(0).getIndex(), checkedReply);
        }
        return checkedReply;
    }

    /** Holds the lock of {@link #appendEntries}, so that every pending reply belongs to an append before the snapshot. */
    private synchronized InstallSnapshotReplyProto finishSnapshot(InstallSnapshotRequestProto request)
            throws IOException {
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (reply.getResult() == InstallSnapshotResult.SUCCESS && !pendingReplies.isEmpty()) {
            // Ratis has set the flush index to that of the snapshot, so checkSynced refuses the dropped entries after
            // it.
            previousReply = CompletableFuture.completedFuture(null);
            IOException failure = new IOException("a snapshot was installed before the entries were synced");
            pendingReplies.forEach(pending -> pending.completeExceptionally(failure));
            if (getDivision(request.getServerRequest()).getStateMachine() instanceof Acknowledgements.Owner owner) {
                owner.getAcknowledgements().recordDroppedWrites();
            }
        }
        return reply;
    }

    private RaftServer.Division getDivision(RaftRpcRequestProto request) throws IOException {
        return server.getDivision(ProtoUtils.toRaftGroupId(request.getRaftGroupId()));
    }

    private static AppendEntriesReplyProto checkSynced(AppendEntriesReplyProto reply, RaftLog log) {
        if (reply.getMatchIndex() > log.getFlushIndex()) {
            throw new IllegalStateException("entry " + reply.getMatchIndex() + " is not synced");
        }
        return reply;
    }
}
