package org.ldfi.targets.services.process;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.targets.external.Watchdogs;
import org.ldfi.targets.services.config.ServicesFile;

/**
 * Keeps the processes of one machine, such as the workers of a cluster, from using the same services at the same time. The leases of one
 * pool hold it together. Thread-safe.
 */
public final class MachineLock {
    /** A process loses its lock on a file when it closes any channel of that file, so its own pools take turns first. */
    private static final Map<Path, Semaphore> PERMITS_BY_FILE = new ConcurrentHashMap<>();

    private static final long HEARTBEAT_INTERVAL_MS = 1000;
    /** The services of a paused worker must have ended before its eviction, after 8 s, gives another machine the turn. */
    private static final int REVOCATION_TIMEOUT_SECONDS = 4;

    private static final ScheduledExecutorService HEARTBEAT_TIMER =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("lock-heartbeat", true));

    private final Path lockFile;
    private final Path startLockFile;
    private final Semaphore permit;
    private final String holderId = UUID.randomUUID().toString();
    private volatile @Nullable FileChannel channel;
    private @Nullable Future<?> heartbeat;
    private @Nullable Process revocationWatchdog;
    private int holderCount;
    private boolean isRevocable;

    /** Locks with different {@code name}s are independent. */
    public MachineLock(ServicesFile file, String name) {
        this.lockFile = resolveLockFile(file, name);
        this.startLockFile = resolveLockFile(file, "start");
        this.permit = PERMITS_BY_FILE.computeIfAbsent(lockFile, path -> new Semaphore(1));
    }

    static Path resolveLockFile(ServicesFile file, String name) {
        String key = System.getProperty("user.name") + " "
                + file.directory().toAbsolutePath().normalize() + " " + file.commands()
                + file.services().stream().map(ServicesFile.Service::start).toList();
        return Path.of(
                System.getProperty("java.io.tmpdir"),
                "ldfi-" + name + "-lock-" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns false if another pool or process holds the lock. */
    public synchronized boolean tryLock() throws IOException {
        if (holderCount > 0) {
            holderCount++;
        } else if (permit.tryAcquire()) {
            try {
                channel = FileChannel.open(
                        lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
                if (channel.tryLock() != null) {
                    // The first byte is the heartbeat.
                    channel.truncate(0).write(StandardCharsets.US_ASCII.encode(isRevocable ? holderId : ""), 1);
                    if (isRevocable) {
                        revocationWatchdog = Watchdogs.revokeAfterPause(
                                lockFile, getRevocationFile(), startLockFile, REVOCATION_TIMEOUT_SECONDS);
                    }
                    holderCount = 1;
                }
                heartbeat = holderCount == 0
                        ? null
                        : HEARTBEAT_TIMER.scheduleWithFixedDelay(
                                this::writeHeartbeat, 0, HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS);
            } finally {
                closeIfUnused();
            }
        }
        return holderCount > 0;
    }

    /** Setting the modification time would open and close the file, and so release the lock. */
    private void writeHeartbeat() {
        try {
            Objects.requireNonNull(channel).write(ByteBuffer.allocate(1), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a time that advances while the holder's process runs. */
    public FileTime readHeartbeatTime() throws IOException {
        return Files.getLastModifiedTime(lockFile);
    }

    /** Lets a watchdog and other processes {@linkplain #revokeLock revoke} this lock during a pause. Its holder must watch {@link #getRevocationFile}. */
    public synchronized void allowRevocation() {
        isRevocable = true;
    }

    /** Returns the file that exists once another process has revoked this lock. */
    public Path getRevocationFile() {
        return resolveRevocationFile(holderId);
    }

    private Path resolveRevocationFile(String id) {
        return lockFile.resolveSibling("ldfi-revoked-lock-" + id).toAbsolutePath();
    }

    /** Frees the lock that another process holds, and returns that holder's revocation file; or null if it allows no revocation. */
    public @Nullable synchronized Path revokeLock() throws IOException {
        if (!permit.tryAcquire()) {
            // Reading the file would release the lock of this process.
            return null;
        }
        try {
            String id = Files.readString(lockFile).trim();
            return id.isEmpty() ? null : Files.move(lockFile, resolveRevocationFile(id));
        } finally {
            permit.release();
        }
    }

    /** Frees the lock without notice to its holder. */
    public void deleteLockFile() throws IOException {
        Files.deleteIfExists(lockFile);
    }

    public void releaseLock() {
        releaseLock(() -> {});
    }

    /** As {@link #releaseLock(Runnable)} if the caller is the only holder. Returns whether it was. */
    public synchronized boolean releaseIfOnlyHolder(Runnable cleanup) {
        boolean isOnlyHolder = holderCount == 1;
        if (isOnlyHolder) {
            releaseLock(cleanup);
        }
        return isOnlyHolder;
    }

    /** If the caller is the last holder, {@code cleanup} runs before anyone gets the lock. */
    public synchronized void releaseLock(Runnable cleanup) {
        try {
            if (--holderCount == 0) {
                cleanup.run();
            }
        } finally {
            closeIfUnused();
        }
    }

    private void closeIfUnused() {
        if (holderCount > 0) {
            return;
        }
        try {
            if (revocationWatchdog != null) {
                Watchdogs.stopWatchdog(revocationWatchdog);
                revocationWatchdog = null;
            }
            if (heartbeat != null) {
                heartbeat.cancel(false);
            }
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            permit.release();
        }
    }
}
