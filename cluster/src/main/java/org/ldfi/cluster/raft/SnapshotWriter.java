package org.ldfi.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.SnapshotFiles;
import org.ldfi.cluster.thread.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshot storage of Ratis. Snapshots are written on a thread of their own, while entries are applied. */
final class SnapshotWriter extends SimpleStateMachineStorage implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWriter.class);

    private final ExecutorService executor = Executors.newSingleThreadExecutor(Threads.createFactory("snapshot"));
    private final AtomicBoolean hasNewSnapshot = new AtomicBoolean();
    private volatile long latestSnapshotBytes;
    private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;

    @Override
    public void init(RaftStorage storage) throws IOException {
        super.init(storage);
        loadLatestSnapshot();
    }

    /** Until there is a snapshot, Ratis would list the directory in each call, and throw if the first one were completed meanwhile. */
    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return latestSnapshot;
    }

    @Override
    public synchronized @Nullable SingleFileSnapshotInfo updateLatestSnapshot(
            @Nullable SingleFileSnapshotInfo snapshot) {
        if (snapshot != null) {
            latestSnapshot = super.updateLatestSnapshot(snapshot);
        }
        return latestSnapshot;
    }

    SnapshotFiles getFiles() {
        return new SnapshotFiles(getSnapshotFile(0, 0).getParentFile().toPath());
    }

    LogPosition getLatestPosition() {
        SingleFileSnapshotInfo latest = getLatestSnapshot();
        return latest == null ? LogPositions.EMPTY : LogPositions.of(latest.getTermIndex());
    }

    long getLatestSnapshotBytes() {
        return latestSnapshotBytes;
    }

    /** Returns whether a snapshot was completed since the previous call. */
    boolean pollNewSnapshot() {
        return hasNewSnapshot.getAndSet(false);
    }

    /** Writes and closes {@code snapshot}. The future completes when it is synced.
     * {@code isRewritten} says whether a damaged snapshot at the same position is written again. */
    CompletableFuture<LogPosition> write(LogPosition position, LogStateMachine.Snapshot snapshot, boolean isRewritten) {
        CompletableFuture<LogPosition> result = new CompletableFuture<>();
        executor.execute(() -> {
            try (snapshot) {
                if (position.getIndex() > getLatestPosition().getIndex()
                        || (isRewritten && position.getIndex() >= 0 && !isIntact(position))) {
                    writeFile(position, snapshot);
                }
            } catch (IOException | RuntimeException | Error e) {
                LOGGER.error(
                        "cannot write the snapshot of {}: {}", LogPositions.describePosition(position), e.toString());
                result.completeExceptionally(e);
                return;
            }
            result.complete(getLatestPosition());
        });
        return result;
    }

    /** A snapshot and its digest are two files, so a crash while an intact pair is replaced could leave them unequal. */
    private boolean isIntact(LogPosition position) {
        try {
            getFiles().verifySnapshot(position);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void writeFile(LogPosition position, LogStateMachine.Snapshot snapshot) throws IOException {
        SnapshotFiles files = getFiles();
        MD5Hash digest = files.write(position, snapshot::writeTo);
        latestSnapshotBytes = Files.size(files.getFile(position));
        updateLatestSnapshot(new SingleFileSnapshotInfo(
                new FileInfo(files.getFile(position), digest), position.getTerm(), position.getIndex()));
        hasNewSnapshot.set(true);
        files.deleteOldSnapshots();
        LOGGER.info("wrote a snapshot of {} bytes at {}", latestSnapshotBytes, LogPositions.describePosition(position));
    }

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {
        // Ratis calls this after every batch of entries; writeFile deletes the old snapshots instead.
    }

    @Override
    public void close() {
        Threads.interruptAndAwait(executor);
    }
}
