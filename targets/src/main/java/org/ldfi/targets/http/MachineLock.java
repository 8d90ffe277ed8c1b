package org.ldfi.targets.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the processes of one machine, such as the workers of a cluster, from using the same services at the same time. The leases of one
 * pool hold it together. Thread-safe.
 */
final class MachineLock {
    /** A process loses its lock on a file when it closes any channel of that file, so its own pools take turns first. */
    private static final Map<Path, Semaphore> PERMITS_BY_FILE = new ConcurrentHashMap<>();

    private final Path lockFile;
    private final Semaphore permit;
    private @Nullable FileChannel channel;
    private int holderCount;

    /** Locks with different {@code name}s are independent. */
    MachineLock(ServicesFile file, String name) {
        String key = System.getProperty("user.name") + " "
                + file.directory().toAbsolutePath().normalize() + " " + file.commands()
                + file.services().stream().map(ServicesFile.Service::start).toList();
        this.lockFile = Path.of(
                System.getProperty("java.io.tmpdir"),
                "ldfi-" + name + "-lock-" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)));
        this.permit = PERMITS_BY_FILE.computeIfAbsent(lockFile, path -> new Semaphore(1));
    }

    /** Returns false if another pool or process holds the lock. */
    synchronized boolean tryLock() throws IOException {
        if (holderCount > 0) {
            holderCount++;
        } else if (permit.tryAcquire()) {
            try {
                channel = FileChannel.open(
                        lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
                holderCount = channel.tryLock() == null ? 0 : 1;
            } finally {
                closeIfUnused();
            }
        }
        return holderCount > 0;
    }

    synchronized void releaseLock() {
        holderCount--;
        closeIfUnused();
    }

    private void closeIfUnused() {
        if (holderCount > 0) {
            return;
        }
        try {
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
