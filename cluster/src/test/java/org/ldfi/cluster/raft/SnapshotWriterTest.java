package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.store.LogPositions;

class SnapshotWriterTest {
    /** A read that lists the directory can meet the first snapshot while it is being written. */
    @Test
    void onlyALoadListsTheDirectory(@TempDir Path directory) throws IOException {
        try (RaftStorage storage = createStorage(directory);
                SnapshotWriter snapshots = new SnapshotWriter()) {
            snapshots.init(storage);
            LogPosition position = LogPositions.of(1, 10);
            snapshots.getFiles().write(position, output -> output.write(1));

            assertThat(snapshots.getLatestPosition()).isEqualTo(LogPositions.EMPTY);
            snapshots.loadLatestSnapshot();
            assertThat(snapshots.getLatestPosition()).isEqualTo(position);
            snapshots.updateLatestSnapshot(null);
            assertThat(snapshots.getLatestPosition()).isEqualTo(position);
        }
    }

    @Test
    void aRepairReplacesOnlyADamagedSnapshot(@TempDir Path directory) throws IOException {
        try (RaftStorage storage = createStorage(directory);
                SnapshotWriter snapshots = new SnapshotWriter()) {
            snapshots.init(storage);
            LogPosition position = LogPositions.of(1, 10);
            Path file = snapshots.getFiles().getFile(position);
            snapshots.write(position, createSnapshot(1), false).join();

            snapshots.write(position, createSnapshot(2), true).join();
            assertThat(file).hasBinaryContent(new byte[] {1});

            Files.write(file, new byte[] {3});
            snapshots.write(position, createSnapshot(2), true).join();
            assertThat(file).hasBinaryContent(new byte[] {2});
            snapshots.getFiles().verifySnapshot(position);
        }
    }

    private static LogStateMachine.Snapshot createSnapshot(int content) {
        return new LogStateMachine.Snapshot() {
            @Override
            public void writeTo(OutputStream output) throws IOException {
                output.write(content);
            }

            @Override
            public void close() {}
        };
    }

    private static RaftStorage createStorage(Path directory) throws IOException {
        RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(directory.toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build();
        storage.initialize();
        Files.createDirectories(storage.getStorageDir().getStateMachineDir().toPath());
        return storage;
    }
}
