package org.ldfi.targets.services.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.targets.external.Watchdogs;
import org.ldfi.targets.services.config.ServicesFile;

/**
 * A watchdog that runs the {@code stop} command if this process is killed, since only that ends services such as containers. Its marker
 * file is named after the watchdog's process id, and is locked while this process lives. An unlocked marker thus shows a command in progress.
 */
final class PendingStop implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 20;

    /** A process loses its lock on a file when it closes any channel of that file, so it never opens its own markers again. */
    private static final Set<Path> OWN_MARKER_FILES = ConcurrentHashMap.newKeySet();

    private final Process watchdog;
    private final Path markerFile;
    private final FileChannel channel;

    PendingStop(ServicesFile file, ProcessBuilder stopCommand) throws IOException {
        Path prefix = resolvePrefix(file);
        this.watchdog = Watchdogs.runAfterKill(
                stopCommand, prefix.toString(), file.timing().startTimeout());
        this.markerFile = Path.of(prefix.toString() + watchdog.pid());
        try {
            Path unlockedFile = Files.createTempFile("ldfi-marker-", "");
            this.channel = FileChannel.open(unlockedFile, StandardOpenOption.WRITE);
            channel.tryLock();
            OWN_MARKER_FILES.add(markerFile);
            Files.move(unlockedFile, markerFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            Watchdogs.stopWatchdog(watchdog);
            throw e;
        }
    }

    /** Makes the {@linkplain Watchdogs#deleteAfterKill deletion} of {@code directory} wait for the command, which may read it. */
    void deferDeletion(Path directory) throws IOException {
        Path link = directory.resolve(Watchdogs.IN_USE_LINK_NAME);
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, markerFile);
    }

    private static Path resolvePrefix(ServicesFile file) {
        return Path.of(MachineLock.resolveLockFile(file, "stop").toAbsolutePath() + ".");
    }

    /** Waits for the {@code stop} commands of killed processes, which would end the services of a new start. Each gets {@code start_timeout_ms}. */
    static void awaitEarlierStops(ServicesFile file) throws IOException, InterruptedException {
        if (file.commands().stop() == null) {
            return;
        }
        Path prefix = resolvePrefix(file);
        try (DirectoryStream<Path> markerFiles = Files.newDirectoryStream(
                prefix.resolveSibling(""), prefix.toFile().getName() + "[0-9]*")) {
            for (Path markerFile : markerFiles) {
                if (isAbandoned(markerFile)) {
                    awaitWatchdog(
                            markerFile,
                            Long.parseLong(markerFile
                                    .toString()
                                    .substring(prefix.toString().length())),
                            System.nanoTime() + file.timing().startTimeout().toNanos());
                }
            }
        }
    }

    private static void awaitWatchdog(Path markerFile, long pid, long deadlineNanos)
            throws IOException, InterruptedException {
        while (Files.exists(markerFile) && ProcessHandle.of(pid).isPresent() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        Files.deleteIfExists(markerFile);
    }

    /** The lock is shared, so that the tests of two processes do not hide a marker from each other. */
    private static synchronized boolean isAbandoned(Path markerFile) throws IOException {
        if (OWN_MARKER_FILES.contains(markerFile)) {
            return false;
        }
        try (FileChannel marker = FileChannel.open(markerFile, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
            return marker.tryLock(0, Long.MAX_VALUE, true) != null;
        } catch (NoSuchFileException | AccessDeniedException e) {
            return false;
        }
    }

    /** Ends the watchdog without the command. */
    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(markerFile);
            OWN_MARKER_FILES.remove(markerFile);
        } finally {
            Watchdogs.stopWatchdog(watchdog);
        }
    }
}
