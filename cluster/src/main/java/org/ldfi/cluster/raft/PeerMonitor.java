package org.ldfi.cluster.raft;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.NodeStateRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An active coordinator's view of one other coordinator. */
final class PeerMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String name;
    private final CoordinatorChannels channels;
    private @Nullable NodeState state;
    private long answerNanos;
    private boolean hasReturned;
    private boolean isProbing;
    /** It outlives {@link #state}, because a peer whose heap is full stops answering. */
    private volatile long maxHeapBytes = Long.MAX_VALUE;

    /** A commit index of this coordinator that the peer has not been seen to acknowledge, and when it was sampled. */
    private long awaitedIndex;

    private long awaitedSinceNanos = System.nanoTime() - MAX_LAG_NANOS;

    PeerMonitor(String name, CoordinatorChannels channels) {
        this.name = name;
        this.channels = channels;
    }

    String getName() {
        return name;
    }

    /** Returns the heap that the peer has last reported, or {@link Long#MAX_VALUE}. */
    long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    /** Starts a probe, unless one is outstanding. */
    void startProbe(long ownCommitIndex) {
        synchronized (this) {
            if (isProbing) {
                return;
            }
            isProbing = true;
        }
        Futures.observeOutcome(
                channels.fetchState(name, NodeStateRequest.getDefaultInstance(), PROBE_TIMEOUT),
                (answer, failure) -> recordAnswer(answer, ownCommitIndex));
    }

    synchronized void recordAnswer(@Nullable NodeState answer, long ownCommitIndex) {
        isProbing = false;
        if ((answer == null) != (state == null)) {
            LOGGER.info(answer == null ? "{} does not answer" : "{} answers", name);
        }
        if (answer == null) {
            state = null;
            return;
        }
        hasReturned |= state == null || state.getPhase() != answer.getPhase();
        state = answer;
        // An earlier release reports no heap.
        maxHeapBytes = answer.getMaxHeapBytes() > 0 ? answer.getMaxHeapBytes() : Long.MAX_VALUE;
        answerNanos = System.nanoTime();
        if (answer.getAcknowledgedIndex() >= awaitedIndex) {
            awaitedIndex = ownCommitIndex;
            awaitedSinceNanos = answerNanos;
        }
    }

    /** Returns whether the peer has begun to answer, or has changed its phase, since the previous call. */
    synchronized boolean pollReturn() {
        boolean result = hasReturned;
        hasReturned = false;
        return result;
    }

    /** Returns the peer's state, if it has answered recently. */
    synchronized Optional<NodeState> getState() {
        return Optional.ofNullable(state).filter(unused -> System.nanoTime() - answerNanos < MAX_SILENCE_NANOS);
    }

    /** Returns why the peer is not an up-to-date follower of {@code leader}. */
    synchronized Optional<Blocker> findBlocker(NodeState leader) {
        Optional<NodeState> peer = getState();
        if (peer.isEmpty()) {
            return Optional.of(Blockers.forUnreachable(name));
        }
        boolean isCurrent =
                RatisLog.isInSameTerm(peer.get(), leader) && answerNanos - awaitedSinceNanos < MAX_LAG_NANOS;
        return Blockers.findBlocker(peer.get(), leader.getMembership())
                .or(() -> isCurrent ? Optional.empty() : Optional.of(Blockers.forCatchingUp(name)));
    }
}
