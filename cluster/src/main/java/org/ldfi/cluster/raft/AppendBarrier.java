package org.ldfi.cluster.raft;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;

/**
 * Keeps a follower from acknowledging an entry that it has not synced.
 *
 * <p>Ratis 3.3.0 waits only for the entries that a request adds to its cache ({@code SegmentedRaftLog.appendImpl}). It
 * answers a repeated request at once, although the first write may be in progress or may have failed.
 *
 * <p>When it installs a snapshot, it drops the queued writes, including those that close and start a segment
 * ({@code SegmentedRaftLogWorker.syncWithSnapshot}). Its log writer may then fail, and the dropped writes count as in progress
 * for ever. So the last chunk of a snapshot waits here until the queue is empty.
 */
final class AppendBarrier implements InvocationHandler {
    /** After this long the snapshot is refused, and the leader sends it again. */
    private static final long DRAIN_TIMEOUT_S = 20;

    private final RaftServer server;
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
        if (division.getStateMachine() instanceof Acknowledgements.Owner owner) {
            owner.getAcknowledgements().addAppend(request.getEntries(0).getIndex(), checkedReply);
        }
        return checkedReply;
    }

    /** Holds the lock of {@link #appendEntries}, so that no write is queued meanwhile. */
    private synchronized InstallSnapshotReplyProto finishSnapshot(InstallSnapshotRequestProto request)
            throws IOException {
        boolean isDrained = previousReply
                .handle((value, failure) -> true)
                .completeOnTimeout(false, DRAIN_TIMEOUT_S, TimeUnit.SECONDS)
                .join();
        if (!isDrained) {
            throw new IOException("the entries before the snapshot were not synced within " + DRAIN_TIMEOUT_S + " s");
        }
        return server.installSnapshot(request);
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
