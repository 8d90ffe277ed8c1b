package org.ldfi.cluster.raft;

import java.lang.reflect.Field;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.DataQueue;
import org.jspecify.annotations.Nullable;

/** The gRPC transport of Ratis, with fixes for appends on both sides. Ratis instantiates this class by its name. */
public final class RatisRpcType implements RpcType {
    @Override
    public String name() {
        return RatisRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return new GrpcFactory(parameters) {
            @Override
            public GrpcServices newRaftServerRpc(RaftServer server) {
                return super.newRaftServerRpc(AppendBarrier.wrapServer(server));
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
                return new Appender(server, state, follower);
            }
        };
    }

    private static final class Appender extends GrpcLogAppender {
        Appender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
            super(server, state, follower);
        }

        /**
         * Ratis reads the follower's next index twice, and fails an assertion if a reply has changed it in between. It
         * would then replace the appender by one whose acknowledgements do not count for the rest of the term. It
         * does the same if compaction purges an entry while the request is built; the follower then needs a snapshot.
         */
        @Override
        public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
                throws RaftLogIOException {
            long nextIndex = getFollower().getNextIndex();
            try {
                return super.newAppendEntriesRequest(callId, heartbeat);
            } catch (IllegalStateException e) {
                if (getFollower().getNextIndex() == nextIndex) {
                    throw e;
                }
                return null;
            } catch (RaftLogIOException e) {
                long startIndex = getRaftLog().getStartIndex();
                if (startIndex != RaftLog.INVALID_LOG_INDEX && startIndex <= nextIndex) {
                    throw e;
                }
                clearBuffer();
                return null;
            }
        }

        /** Ratis keeps the entries that it read before the purge, and asserts at the next request that it has none. */
        private void clearBuffer() {
            try {
                Field buffer = LogAppenderBase.class.getDeclaredField("buffer");
                buffer.setAccessible(true);
                ((DataQueue<?>) buffer.get(this)).clear();
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("this version of Ratis has no field LogAppenderBase.buffer", e);
            }
        }
    }
}
