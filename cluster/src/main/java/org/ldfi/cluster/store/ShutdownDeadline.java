package org.ldfi.cluster.store;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.ldfi.files.SyncedFiles;

/**
 * The time by which stopping nodes must have exited. A coordinator's last snapshot may have any size, so the timeout starts again
 * whenever an unfinished snapshot changes, and includes the time to sync it.
 */
public final class ShutdownDeadline {
    private static final long POLL_INTERVAL_MS = 20;
    /** A sync shows no progress. It may run at 10 MB/s. */
    private static final long SYNC_NANOS_PER_BYTE = 100;

    private final List<Path> dataDirectories;
    private final Duration timeout;
    private final LongSupplier nanoClock;
    private long snapshotBytes;
    private long deadlineNanos;

    public ShutdownDeadline(List<Path> dataDirectories, Duration timeout, LongSupplier nanoClock) {
        this.dataDirectories = dataDirectories;
        this.timeout = timeout;
        this.nanoClock = nanoClock;
        this.deadlineNanos = nanoClock.getAsLong() + timeout.toNanos();
    }

    public void waitUntil(BooleanSupplier isStopped) throws InterruptedException {
        while (!isStopped.getAsBoolean() && !isExpired()) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    boolean isExpired() {
        long byteCount = dataDirectories.stream()
                .mapToLong(ShutdownDeadline::sumUnfinishedBytes)
                .sum();
        if (byteCount != snapshotBytes) {
            snapshotBytes = byteCount;
            deadlineNanos = nanoClock.getAsLong() + timeout.toNanos() + byteCount * SYNC_NANOS_PER_BYTE;
        }
        return nanoClock.getAsLong() - deadlineNanos > 0;
    }

    private static long sumUnfinishedBytes(Path dataDirectory) {
        try {
            File directory = LogStore.locateRaftFiles(dataDirectory)
                    .getSnapshots()
                    .directory()
                    .toFile();
            return Stream.ofNullable(directory.listFiles())
                    .flatMap(Stream::of)
                    .filter(file -> file.getName().endsWith(SyncedFiles.TEMPORARY_SUFFIX))
                    .mapToLong(File::length)
                    .sum();
        } catch (IOException e) {
            // A worker or a standby has no log.
            return 0;
        }
    }
}
