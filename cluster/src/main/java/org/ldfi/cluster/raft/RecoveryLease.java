package org.ldfi.cluster.raft;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.model.InputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one recovery in which a coordinator takes part. It lasts while the command repeats its request, and while the
 * coordinator's log is the one from which the command computed the loss. It is thread-safe.
 */
public final class RecoveryLease {
    /** Longer than a round of the command in which two calls time out. Safety does not depend on it. */
    static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryLease.class);

    private final LongSupplier nanoClock;
    private @Nullable RecoverRequest current;
    private long renewalNanos;

    public RecoveryLease(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /**
     * Starts or renews the lease of {@code request} on the coordinator that has {@code state}.
     *
     * @throws UnavailableException if a later call may succeed
     * @throws InputException if the plan of {@code request} is out of date
     */
    public synchronized void acceptRequest(RecoverRequest request, NodeState state) {
        if (Histories.isSameEpoch(state.getEpoch(), request.getEpoch())) {
            return;
        }
        if (state.getPhase() == Phase.PHASE_STARTING) {
            throw new UnavailableException(state.getName() + " is reading its log");
        }
        if (!matchesPlan(request, state)) {
            throw new InputException(
                    state.getName() + " has restarted, or its log has changed, since this recovery was planned;"
                            + " see 'ldfi cluster status'");
        }
        Optional<RecoverRequest> held = findRequest(state);
        if (held.isEmpty()) {
            LOGGER.warn(
                    "the operator starts epoch {} from the log of {}",
                    request.getEpoch().getNumber(),
                    request.getSource());
        } else if (!held.get().equals(request)) {
            throw new UnavailableException(state.getName() + " takes part in another recovery");
        }
        current = request;
        renewalNanos = nanoClock.getAsLong();
    }

    /** Returns the request that the coordinator with {@code state} must follow. */
    public synchronized Optional<RecoverRequest> findRequest(NodeState state) {
        return Optional.ofNullable(current)
                .filter(request ->
                        nanoClock.getAsLong() - renewalNanos < DURATION_NANOS && matchesPlan(request, state));
    }

    private static boolean matchesPlan(RecoverRequest request, NodeState state) {
        return !state.getLeader()
                && request.getMembersList().stream()
                        .anyMatch(planned -> planned.getName().equals(state.getName())
                                && planned.getRunId() == state.getRunId()
                                && planned.getEpoch().equals(state.getEpoch())
                                && planned.getLastEntry().equals(state.getLastEntry()));
    }
}
