package org.ldfi.cluster.raft;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.ReplicatedLog;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.NodeStateRequest;
import org.ldfi.cluster.proto.Phase;

/** The log as the leader uses it. It exists before its {@link Replica}, because the state machine needs it first. */
public final class RatisLog implements ReplicatedLog {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);
    private static final NodeStateRequest BARRIER_REQUEST =
            NodeStateRequest.newBuilder().setProbePeers(true).build();
    private static final int MAX_BARRIER_ROUND_COUNT = 100;
    private static final Executor BARRIER_RETRY_EXECUTOR =
            CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);

    private final CoordinatorChannels peers;
    private final LongConsumer trafficListener;
    private volatile @Nullable Replica replica;

    /** {@code trafficListener} receives the bytes of each appended entry, times the number of followers. */
    public RatisLog(CoordinatorChannels peers, LongConsumer trafficListener) {
        this.trafficListener = trafficListener;
        this.peers = peers;
    }

    void attachReplica(Replica attached) {
        replica = attached;
    }

    static boolean isInSameTerm(NodeState peer, NodeState leader) {
        return peer.getPhase() == Phase.PHASE_ACTIVE
                && peer.getMembership().equals(leader.getMembership())
                && peer.getVoters().equals(leader.getVoters())
                && peer.getEpoch().equals(leader.getEpoch())
                && peer.getTerm() == leader.getTerm();
    }

    @Override
    public CompletableFuture<Void> appendEntry(ByteString entry) {
        trafficListener.accept((long) entry.size() * peers.getNames().size());
        return getReplica().appendEntry(entry);
    }

    /**
     * The linearizable read of Ratis 3.3.0 skips the confirmation if one has succeeded at the same commit index before
     * ({@code ReadIndexHeartbeats}), so a deposed leader would answer. This asks the peers on every call.
     */
    @Override
    public CompletableFuture<Void> awaitReadIndex() {
        NodeState leader = getReplica().getState();
        if (!leader.getLeader()) {
            return CompletableFuture.failedFuture(new NotLeaderException());
        }
        CompletableFuture<Void> confirmation = new CompletableFuture<>();
        int peerCount = peers.getNames().size();
        AtomicInteger confirmationCount = new AtomicInteger();
        AtomicInteger refusalCount = new AtomicInteger();
        if (peerCount == 0) {
            confirmation.complete(null);
        }
        for (String name : peers.getNames()) {
            Futures.observeOutcome(
                    peers.fetchState(name, NodeStateRequest.getDefaultInstance(), CONFIRMATION_TIMEOUT),
                    (peer, failure) -> {
                        if (failure == null && isInSameTerm(peer, leader)) {
                            if (confirmationCount.incrementAndGet() == peerCount / 2) {
                                confirmation.complete(null);
                            }
                        } else if (refusalCount.incrementAndGet() > peerCount / 2) {
                            confirmation.completeExceptionally(
                                    new UnavailableException("the leader cannot reach a majority of the coordinators"));
                        }
                    });
        }
        return confirmation.thenCompose(unused -> getReplica().awaitApplied(leader.getCommitIndex()));
    }

    /** Every peer confirms in the same round, and contacts all the others first, so any partition fails the barrier. */
    @Override
    public CompletableFuture<Void> awaitBarrier(long term, long index) {
        return runBarrierRound(term, index, MAX_BARRIER_ROUND_COUNT);
    }

    private CompletableFuture<Void> runBarrierRound(long term, long index, int remainingRoundCount) {
        return peers.fetchStates(BARRIER_REQUEST, CONFIRMATION_TIMEOUT).thenCompose(states -> {
            NodeState leader = getReplica().getState();
            if (!leader.getLeader() || leader.getTerm() != term) {
                throw new NotLeaderException();
            }
            boolean isConnected = states.size() == peers.getNames().size()
                    && states.stream()
                            .allMatch(peer -> isInSameTerm(peer, leader) && peer.getUnreachablePeersCount() == 0);
            if (!isConnected || getReplica().findNextVoters().isPresent() || remainingRoundCount == 0) {
                throw new UnavailableException("a coordinator did not confirm entry " + index + " in term " + term);
            }
            if (leader.getCommitIndex() >= index && states.stream().allMatch(peer -> peer.getCommitIndex() >= index)) {
                return CompletableFuture.completedFuture(null);
            }
            return CompletableFuture.runAsync(() -> {}, BARRIER_RETRY_EXECUTOR)
                    .thenCompose(unused -> runBarrierRound(term, index, remainingRoundCount - 1));
        });
    }

    @Override
    public double getMinHeapRatio() {
        return getReplica().getMinHeapRatio();
    }

    @Override
    public List<Blocker> getBlockers() {
        return getReplica().getBlockers();
    }

    private Replica getReplica() {
        return Objects.requireNonNull(replica);
    }
}
