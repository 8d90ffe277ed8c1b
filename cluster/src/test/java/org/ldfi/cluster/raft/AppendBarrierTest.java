package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends appends to a real follower whose sync waits for the test. */
class AppendBarrierTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final long SNAPSHOT_INDEX = 100;

    private final RaftGroupId groupId = RaftGroupId.randomId();
    private final CompletableFuture<Void> sync = new CompletableFuture<>();
    private final CompletableFuture<Void> syncStart = new CompletableFuture<>();
    private final Acknowledgements acknowledgements = new Acknowledgements();
    private RaftServer server;

    @BeforeEach
    void startFollower(@TempDir Path directory) throws IOException {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, TimeDuration.ONE_DAY);
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, TimeDuration.ONE_DAY.multiply(2));
        // As in RatisSettings.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
        RaftPeer follower = RaftPeer.newBuilder()
                .setId("follower")
                .setAddress("127.0.0.1:0")
                .build();
        server = AppendBarrier.wrapServer(RaftServer.newBuilder()
                .setServerId(follower.getId())
                .setGroup(RaftGroup.valueOf(groupId, follower))
                .setStateMachine(new StubStateMachine())
                .setProperties(properties)
                .build());
        server.start();
    }

    @AfterEach
    void stopFollower() throws IOException {
        sync.complete(null);
        server.close();
    }

    @Test
    void aRepeatedAppendWaitsForTheSyncAndAHeartbeatDoesNot() throws IOException {
        var first = server.appendEntriesAsync(createAppend());
        var repeated = server.appendEntriesAsync(createAppend());

        assertThat(server.appendEntriesAsync(
                        createAppend().toBuilder().clearEntries().build()))
                .succeedsWithin(TIMEOUT);
        assertThat(repeated).failsWithin(Duration.ofMillis(200));

        sync.complete(null);
        for (CompletableFuture<AppendEntriesReplyProto> reply : List.of(first, repeated)) {
            assertThat(reply).succeedsWithin(TIMEOUT).returns(0L, AppendEntriesReplyProto::getMatchIndex);
        }
    }

    @Test
    void aRepeatedAppendFailsIfTheSyncFails() throws IOException {
        var first = server.appendEntriesAsync(createAppend());
        var repeated = server.appendEntriesAsync(createAppend());

        sync.completeExceptionally(new IOException("the sync has failed"));

        assertThat(CompletableFuture.allOf(first, repeated)).failsWithin(TIMEOUT);
        assertThat(repeated).isCompletedExceptionally();
    }

    @Test
    void aSnapshotWaitsForTheQueuedWrites() throws IOException {
        var syncing = server.appendEntriesAsync(createAppend());
        assertThat(syncStart).succeedsWithin(TIMEOUT);
        var queued = server.appendEntriesAsync(createAppendAt(1));
        assertThat(acknowledgements.limitIndex(SNAPSHOT_INDEX)).isEqualTo(-1);
        var installation = new FutureTask<>(() -> server.installSnapshot(createSnapshot()));

        new Thread(installation).start();
        assertThat(installation).failsWithin(Duration.ofMillis(200));
        sync.complete(null);

        assertThat(installation)
                .succeedsWithin(TIMEOUT)
                .returns(InstallSnapshotResult.SUCCESS, InstallSnapshotReplyProto::getResult);
        assertThat(server.appendEntriesAsync(createAppendAt(SNAPSHOT_INDEX + 1)))
                .succeedsWithin(TIMEOUT)
                .returns(SNAPSHOT_INDEX + 1, AppendEntriesReplyProto::getMatchIndex);
        assertThat(syncing).succeedsWithin(TIMEOUT);
        assertThat(queued).succeedsWithin(TIMEOUT).returns(1L, AppendEntriesReplyProto::getMatchIndex);
        assertThat(acknowledgements.limitIndex(SNAPSHOT_INDEX + 1)).isEqualTo(SNAPSHOT_INDEX + 1);
    }

    private InstallSnapshotRequestProto createSnapshot() {
        byte[] data = {1};
        return InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createAppend().getServerRequest())
                .setLeaderTerm(1)
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setRequestId("snapshot")
                        .setTermIndex(TermIndex.valueOf(1, SNAPSHOT_INDEX).toProto())
                        .setDone(true)
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/snapshot.1_" + SNAPSHOT_INDEX)
                                .setTotalSize(data.length)
                                .setData(ByteString.copyFrom(data))
                                .setFileDigest(
                                        ByteString.copyFrom(MD5FileUtil.newMD5().digest(data)))
                                .setDone(true)))
                .build();
    }

    private AppendEntriesRequestProto createAppendAt(long index) {
        AppendEntriesRequestProto.Builder request = createAppend().toBuilder()
                .setPreviousLog(TermIndex.valueOf(1, index - 1).toProto());
        request.getEntriesBuilder(0).setIndex(index);
        return request.build();
    }

    private AppendEntriesRequestProto createAppend() {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId))
                        .setRequestorId(RaftPeerId.valueOf("leader").toByteString())
                        .setReplyId(server.getId().toByteString()))
                .setLeaderTerm(1)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance()))
                .build();
    }

    private final class StubStateMachine extends BaseStateMachine implements Acknowledgements.Owner {
        private volatile boolean isPaused;
        private volatile SnapshotInfo snapshot;

        @Override
        public Acknowledgements getAcknowledgements() {
            return acknowledgements;
        }

        @Override
        public CompletableFuture<Void> flush(long logIndex) {
            syncStart.complete(null);
            return sync;
        }

        @Override
        public void pause() {
            isPaused = true;
        }

        @Override
        public LifeCycle.State getLifeCycleState() {
            return isPaused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
        }

        @Override
        public void reinitialize() {
            isPaused = false;
            snapshot = new FileListSnapshotInfo(List.of(), 1, SNAPSHOT_INDEX);
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }

        @Override
        public SnapshotInfo getLatestSnapshot() {
            return snapshot;
        }
    }
}
