package org.ldfi.cluster.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.MarkerFile;
import org.ldfi.cluster.proto.CopyRequest;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.cluster.raft.Blockers;
import org.ldfi.cluster.raft.LogUpload;
import org.ldfi.cluster.raft.Member;
import org.ldfi.cluster.raft.RecoveryLease;
import org.ldfi.cluster.raft.Rejoin;
import org.ldfi.cluster.raft.Restart;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a coordinator through its phases: read the disk, rejoin, take part in Raft. Any failure, such as a full disk,
 * leads back to the first phase, so the process needs no supervisor.
 */
final class Lifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(Lifecycle.class);
    private static final long CHECK_INTERVAL_MS = 100;
    private static final long RESTART_DELAY_MS = 1000;
    private static final long CALL_TIMEOUT_MS = 1000;
    private static final long CLOSE_TIMEOUT_S = 60;

    private final Member member;
    private final LongConsumer logTrafficListener;
    private final ClusterDirectory directory;
    private final DiscoveryEndpoint discovery;
    private final RecoveryLease recovery = new RecoveryLease(System::nanoTime);
    private NodeState identity;
    private volatile NodeState inactiveState;
    private volatile @Nullable Rejoin rejoin;
    private volatile @Nullable ActiveCoordinator active;

    Lifecycle(ClusterDirectory directory, Member member, LongConsumer logTrafficListener) throws IOException {
        this.directory = directory;
        this.logTrafficListener = logTrafficListener;
        this.member = member;
        this.identity = NodeState.newBuilder()
                .setName(member.getName())
                .setMembership(member.config().describeMembership())
                .setSearchVersion(SearchVersion.CURRENT)
                .setHadLog(MarkerFile.LOG_CREATED.exists(directory)
                        || LogStore.hasAnyLog(member.store().getDataDirectory()))
                .setRunId(ThreadLocalRandom.current().nextLong())
                .setMaxHeapBytes(Runtime.getRuntime().maxMemory())
                .setPid(ProcessHandle.current().pid())
                .setDataDirectory(member.store().getDataDirectory().toString())
                .setBlocker(Blockers.create("it is reading its log", "wait"))
                .build();
        this.inactiveState = identity;
        this.discovery = new DiscoveryEndpoint(this::getState, member);
    }

    DiscoveryEndpoint getDiscovery() {
        return discovery;
    }

    NodeState getState() {
        Rejoin currentRejoin = rejoin;
        return findActive()
                .map(current -> current.replica().getState())
                .orElse(currentRejoin == null ? inactiveState : currentRejoin.getState());
    }

    Optional<ActiveCoordinator> findActive() {
        return Optional.ofNullable(active);
    }

    ActiveCoordinator getActive() {
        return findActive().orElseThrow(NotLeaderException::new);
    }

    /** Returns the coordinator, unless a call would wait for its snapshot; the caller then tries another node at once. */
    Optional<Coordinator> findCoordinator() {
        return findActive()
                .filter(current -> !current.replica().isLoadingSnapshot())
                .map(ActiveCoordinator::coordinator);
    }

    /** Returns the reply to {@code call}, unless it fails, as on a follower, or takes over a second. */
    <T> Optional<T> callCoordinator(Function<Coordinator, CompletableFuture<T>> call) {
        return findCoordinator()
                .map(coordinator -> call.apply(coordinator)
                        .orTimeout(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .exceptionally(failure -> null)
                        .join());
    }

    /** Passes a copy of the log to {@code sink}. A replaced coordinator reads it from its disk, for a recovery. */
    void uploadLog(CopyRequest request, Consumer<LogPart> sink) throws IOException {
        if (getState().getPhase() == Phase.PHASE_REPLACED && request.getIncarnation() == 0 && !request.getBackup()) {
            new LogUpload(sink).sendStoredLog(member.store());
        } else {
            getActive().replica().uploadLog(request, sink);
        }
    }

    void requestRecovery(RecoverRequest request) {
        recovery.acceptRequest(request, getState());
    }

    /** Returns after {@code stop} has been counted down. */
    void run(CountDownLatch stop) throws InterruptedException {
        Restart restart = null;
        do {
            try {
                Optional<Rejoin.Admission> admission = awaitRejoin(restart, stop);
                restart =
                        admission.isPresent() ? runActive(admission.get(), stop).orElse(null) : null;
            } catch (InputException e) {
                throw e;
            } catch (IOException | RuntimeException e) {
                restart = null;
                recordFailure(Futures.unwrapFailure(e));
            }
        } while (!stop.await(restart == null ? RESTART_DELAY_MS : 0, TimeUnit.MILLISECONDS));
    }

    private void recordFailure(Throwable failure) {
        if (failure instanceof IOException || failure instanceof UncheckedIOException) {
            LOGGER.error("leaving Raft until the disk has been checked again: {}", failure.toString());
        } else {
            LOGGER.error("leaving Raft until the disk has been checked again", failure);
        }
        inactiveState =
                identity.toBuilder().setBlocker(Blockers.forFailure(failure)).build();
    }

    private Optional<Rejoin.Admission> awaitRejoin(@Nullable Restart restart, CountDownLatch stop)
            throws IOException, InterruptedException {
        Rejoin attempts = new Rejoin(member, identity, restart);
        rejoin = attempts;
        try {
            Optional<Rejoin.Admission> admission;
            do {
                admission = attempts.attemptRejoin(
                        recovery.findRequest(attempts.getState()).orElse(null));
            } while (admission.isEmpty() && !stop.await(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS));
            return admission;
        } finally {
            // The state of the disk is out of date as soon as Ratis runs, and must not be reported any more.
            rejoin = null;
        }
    }

    private Optional<Restart> runActive(Rejoin.Admission admission, CountDownLatch stop)
            throws IOException, InterruptedException {
        Epoch epoch = admission.epoch();
        identity = identity.toBuilder()
                .setHadLog(true)
                .setRunId(ThreadLocalRandom.current().nextLong())
                .build();
        inactiveState = identity;
        MarkerFile.LOG_CREATED.create(directory);
        ActiveCoordinator started = ActiveCoordinator.create(member, identity, admission, logTrafficListener, term -> {
            LOGGER.info(term == 0 ? "no longer the leader" : "the leader of term " + term);
            discovery.announceLeadership(epoch, term);
        });
        try {
            started.replica().start();
            active = started;
            LOGGER.info("active in epoch {}", epoch.getNumber());
            do {
                Optional<Restart> restart = started.checkHealth();
                if (restart.isPresent()) {
                    return restart;
                }
            } while (recovery.findRequest(getState()).isEmpty()
                    && !stop.await(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS));
            if (stop.getCount() == 0) {
                // The next start may be an upgrade, and another search version finds a verdict only in a snapshot.
                started.replica().saveSnapshot();
            }
            return Optional.empty();
        } finally {
            active = null;
            closeOrHalt(started);
        }
    }

    /** The disk must not be touched while Ratis may still write to it. */
    private static void closeOrHalt(ActiveCoordinator coordinator) throws IOException {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        Futures.observeOutcome(closed.orTimeout(CLOSE_TIMEOUT_S, TimeUnit.SECONDS), (unused, timeout) -> {
            if (timeout != null) {
                LOGGER.error("Ratis did not stop within {} s; exiting", CLOSE_TIMEOUT_S);
                Runtime.getRuntime().halt(CoordinatorNode.FAILURE_EXIT_CODE);
            }
        });
        try {
            coordinator.close();
        } finally {
            closed.complete(null);
        }
    }
}
