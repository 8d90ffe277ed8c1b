package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.ReplicatedLog;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.campaign.scheduler.CoordinatorOptions;

/** The real {@link Coordinator} on a simulated log and disk. */
final class SimulatedCoordinator implements ReplicatedLog {
    final String host;

    private final SimulatedConsensus consensus;
    private final Simulator simulator;
    private final CoordinatorOptions options;
    private final List<Append> appends = new ArrayList<>();
    private SimulatedProcess process;
    private SimulatedArchive archive;
    private Coordinator coordinator;
    private long leadingTerm;
    private int appliedCount;
    private long lastHeartbeatMs;

    // What survives a kill.
    private boolean isRejoining;
    private boolean isDestroyed;
    private int maxStoredCount;
    private int storedCount;
    private int snapshotCount;
    private byte[] snapshot = new byte[0];

    private record Append(CommittedEntry entry, CompletableFuture<Void> future) {}

    SimulatedCoordinator(SimulatedConsensus consensus, String host, CoordinatorOptions options) {
        this.consensus = consensus;
        this.simulator = consensus.simulator;
        this.host = host;
        this.options = options;
        startProcess();
    }

    SimulatedProcess getProcess() {
        return process;
    }

    Coordinator getCoordinator() {
        return coordinator;
    }

    /** Returns the term in which this node believes that it leads, or 0. */
    long getLeadingTerm() {
        return leadingTerm;
    }

    int getStoredCount() {
        return storedCount;
    }

    /** Returns the most entries that this node's disk has ever held. */
    int getMaxStoredCount() {
        return maxStoredCount;
    }

    /** Returns whether this node has lost its log, and has not yet copied the leader's. */
    boolean isRejoining() {
        return isRejoining;
    }

    boolean isDestroyed() {
        return isDestroyed;
    }

    SimulatedArchive getArchive() {
        return archive;
    }

    /** Removes this machine for good. Only an explicit {@link #restart} provides a new one, with an empty disk. */
    void destroy() {
        process.kill();
        eraseLog();
        isDestroyed = true;
    }

    /** Discards the log and the snapshot, as a node does that finds them damaged. */
    void eraseLog() {
        storedCount = 0;
        snapshotCount = 0;
        isRejoining = true;
    }

    int getAppliedCount() {
        return appliedCount;
    }

    void restart() {
        process.kill();
        isDestroyed = false;
        startProcess();
        leadingTerm = 0;
        appliedCount = 0;
        appends.clear();
        restoreSnapshot();
    }

    /** Restarts the node with only the first {@code entryCount} entries, as a restore from a backup does. */
    void restartFromBackup(int entryCount) {
        storedCount = entryCount;
        snapshotCount = 0;
        restart();
    }

    void saveSnapshot() {
        runOrRestart(() -> {
            snapshot = writeSnapshot();
            snapshotCount = appliedCount;
        });
    }

    byte[] writeSnapshot() {
        try (LogStateMachine.Snapshot state = coordinator.takeSnapshot()) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            state.writeTo(output);
            return output.toByteArray();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void storeEntries() {
        storedCount = consensus.committed.size();
        maxStoredCount = Math.max(maxStoredCount, storedCount);
    }

    void followLeader(SimulatedCoordinator leader) {
        lastHeartbeatMs = simulator.getTimeMs();
        if (!equals(leader) && leadingTerm != 0) {
            stopLeading();
        }
        if (leader.snapshotCount > storedCount) {
            snapshot = leader.snapshot;
            snapshotCount = leader.snapshotCount;
            restoreSnapshot();
        }
        storeEntries();
        isRejoining = false;
        applyEntries();
    }

    void startLeading(long term) {
        stopLeading();
        applyEntries();
        leadingTerm = term;
        coordinator.startLeading(term);
    }

    void scheduleStepDown(long delayMs) {
        long term = leadingTerm;
        process.schedule(delayMs, () -> {
            if (leadingTerm == term) {
                stopLeading();
            }
        });
    }

    /** Returns the entries that are appended and not committed. Their futures stay pending. */
    List<CommittedEntry> getUncommittedEntries() {
        return appends.stream().map(Append::entry).toList();
    }

    @Override
    public CompletableFuture<Void> appendEntry(ByteString entry) {
        assertThat(entry.size()).isLessThanOrEqualTo(MAX_ENTRY_BYTES);
        Append append = new Append(
                new CommittedEntry(leadingTerm, entry, host, simulator.getTimeMs(), consensus.voters.getVoters()),
                new CompletableFuture<>());
        appends.add(append);
        process.schedule(2 + simulator.random.nextInt(8), () -> commitAppend(append));
        return append.future();
    }

    @Override
    public CompletableFuture<Void> awaitReadIndex() {
        CompletableFuture<Void> future = new CompletableFuture<>();
        process.schedule(2, () -> {
            if (consensus.canCommit(this)) {
                applyEntries();
                future.complete(null);
            } else {
                future.completeExceptionally(new NotLeaderException());
            }
        });
        return future;
    }

    @Override
    public CompletableFuture<Void> awaitBarrier(long term, long index) {
        return CompletableFuture.allOf(consensus.voters.getVoters().stream()
                .filter(node -> !equals(node) && !consensus.skipsBarrier)
                .map(node ->
                        consensus.network.call(process, node.process, () -> node.confirmBarrier(term, index, this)))
                .toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public double getMinHeapRatio() {
        return consensus.minHeapRatio;
    }

    @Override
    public List<Blocker> getBlockers() {
        return consensus.voters.getVoters().stream()
                .filter(node -> consensus.reportsBlockers && simulator.getTimeMs() - node.lastHeartbeatMs > 1_000)
                .map(node -> Blocker.newBuilder()
                        .setReason(node.host + " is missing")
                        .setRemedy("restart it")
                        .build())
                .toList();
    }

    private CompletableFuture<Void> confirmBarrier(long term, long index, SimulatedCoordinator leader) {
        if (consensus.confirmsBarrierOnEmptyStandby && isRejoining && host.startsWith("standby")) {
            return CompletableFuture.completedFuture(null);
        }
        if (term == consensus.getTerm() && !isRejoining && consensus.network.isConnected(leader.process, process)) {
            followLeader(leader);
        }
        return term == consensus.getTerm() && !isRejoining && storedCount >= index
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new UnavailableException(host + " is behind"));
    }

    private void commitAppend(Append append) {
        if (!appends.contains(append)) {
            return;
        }
        if (!consensus.canCommit(this)) {
            if (consensus.appliesBeforeCommit) {
                coordinator.applyEntry(
                        appliedCount + 1, leadingTerm, append.entry().data());
            }
            process.schedule(50, () -> commitAppend(append));
            return;
        }
        appends.remove(append);
        if (simulator.drawBoolean(consensus.appendFaultProbability)) {
            append.future().completeExceptionally(new UnavailableException("the append timed out"));
            if (simulator.drawBoolean(0.5)) {
                return;
            }
        }
        consensus.commitEntry(this, append.entry());
        process.schedule(simulator.random.nextInt(2), () -> {
            applyEntries();
            append.future().complete(null);
        });
        if (simulator.drawBoolean(consensus.appendFaultProbability)) {
            simulator.probes.add(Probe.ENTRY_COMMITTED_TWICE);
            Append repetition = new Append(append.entry(), new CompletableFuture<>());
            appends.add(repetition);
            process.schedule(simulator.random.nextInt(500), () -> commitAppend(repetition));
        }
    }

    private void stopLeading() {
        leadingTerm = 0;
        coordinator.stopLeading();
        List<Append> failed = List.copyOf(appends);
        appends.clear();
        failed.forEach(append -> append.future().completeExceptionally(new NotLeaderException()));
    }

    private void applyEntries() {
        while (appliedCount < storedCount) {
            CommittedEntry entry = consensus.committed.get(appliedCount++);
            runOrRestart(() -> coordinator.applyEntry(appliedCount, entry.term(), entry.data()));
        }
    }

    /** A damaged archive is rebuilt from the log by a restart. */
    private void runOrRestart(Runnable action) {
        try {
            action.run();
        } catch (UncheckedIOException exception) {
            restart();
        }
    }

    private void startProcess() {
        SimulatedProcess started = new SimulatedProcess(simulator, host);
        process = started;
        archive = new SimulatedArchive(() -> {
            simulator.probes.add(Probe.DAMAGED_ARCHIVE_READ);
            started.schedule(simulator.random.nextInt(200), this::restart);
        });
        coordinator = new Coordinator(this, process, process, archive, options);
    }

    private void restoreSnapshot() {
        if (snapshotCount > 0) {
            simulator.probes.add(Probe.SNAPSHOT_RESTORED);
            try {
                coordinator.restoreSnapshot(new ByteArrayInputStream(snapshot));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            appliedCount = snapshotCount;
        }
    }
}
