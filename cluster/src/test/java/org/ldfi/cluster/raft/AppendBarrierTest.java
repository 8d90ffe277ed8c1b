package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeats an append to a real follower whose sync waits for the test. */
class AppendBarrierTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final RaftGroupId groupId = RaftGroupId.randomId();
    private final CompletableFuture<Void> sync = new CompletableFuture<>();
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
                .setStateMachine(new BaseStateMachine() {
                    @Override
                    public CompletableFuture<Void> flush(long logIndex) {
                        return sync;
                    }
                })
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
}
