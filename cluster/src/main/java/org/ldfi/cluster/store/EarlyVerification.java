package org.ldfi.cluster.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.thread.Threads;

/** A check of the latest snapshot's digest that runs while a coordinator loads its classes. It only reads, and only a success counts. */
final class EarlyVerification {
    static final EarlyVerification NONE = new EarlyVerification(CompletableFuture.completedFuture(Optional.empty()));

    private final CompletableFuture<Optional<FileVersion>> verifiedFile;

    /** A replacement of the log that a crash has interrupted may put another file at the same path. */
    private record FileVersion(Path path, @Nullable Object fileKey, long byteCount, FileTime modificationTime) {
        static FileVersion readVersion(Path path) throws IOException {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            return new FileVersion(path, attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
        }
    }

    private EarlyVerification(CompletableFuture<Optional<FileVersion>> verifiedFile) {
        this.verifiedFile = verifiedFile;
    }

    static EarlyVerification start(Path dataDirectory) {
        return new EarlyVerification(CompletableFuture.supplyAsync(
                () -> verifyLatestSnapshot(dataDirectory),
                check -> Threads.createFactory("verify").newThread(check).start()));
    }

    /** Waits for the check, and returns whether {@code file} has passed it. */
    boolean hasVerified(Path file) throws IOException {
        return verifiedFile.join().equals(Optional.of(FileVersion.readVersion(file)));
    }

    private static Optional<FileVersion> verifyLatestSnapshot(Path dataDirectory) {
        try {
            SnapshotFiles snapshots = LogStore.locateRaftFiles(dataDirectory).getSnapshots();
            Optional<LogPosition> latest = snapshots.listPositions().stream().findFirst();
            if (latest.isEmpty()) {
                return Optional.empty();
            }
            FileVersion version = FileVersion.readVersion(snapshots.getFile(latest.get()));
            snapshots.verifySnapshot(latest.get());
            return Optional.of(version);
        } catch (IOException | RuntimeException exception) {
            // The scan repeats the check, and reports its failure.
            return Optional.empty();
        }
    }
}
