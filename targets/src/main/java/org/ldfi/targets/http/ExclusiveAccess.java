package org.ldfi.targets.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.ldfi.model.TargetException;
import org.ldfi.targets.external.ProcessTree;

/** Makes the processes of one machine take turns on services whose copies may share state. Thread-safe. */
final class ExclusiveAccess {
    private static final long POLL_INTERVAL_MS = 20;

    /** Far longer than a busy machine delays a heartbeat. */
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(10);

    private final TestBed bed;
    private final MachineLock lock;

    /** Work that may start and use copies. */
    interface Action<T> {
        T perform() throws TargetException, IOException, InterruptedException;
    }

    ExclusiveAccess(TestBed bed, ServicesFile file) {
        this.bed = bed;
        this.lock = new MachineLock(file, "run");
    }

    /** Performs {@code action} while no other process uses the services. Calls may nest. */
    <T> T performAction(Action<T> action) throws TargetException, IOException, InterruptedException {
        if (bed.discoveries.isOnCluster()) {
            // A worker replaces a target that has failed, and its tasks run elsewhere.
            lock.allowRevocation();
        }
        bed.pool.checkOpen();
        if (!awaitLock()) {
            if (bed.pool.allowsOnlyOneCopy()) {
                throw TargetException.ofInfrastructure(
                        bed.file.sourceName()
                                + ": a paused ldfi process on this machine is running the only allowed copy of the services; continue or kill it");
            }
            // Nothing has shown yet that copies share state.
            return action.perform();
        }
        try {
            return action.perform();
        } finally {
            lock.releaseLock(this::stopServices);
        }
    }

    /** Returns false if the holder of the lock has stopped its heartbeats, and is no worker. */
    private boolean awaitLock() throws TargetException, IOException, InterruptedException {
        FileTime lastHeartbeatTime = null;
        long lastCheckNanos = bed.clock.getNanos();
        while (!lock.tryLock()) {
            Thread.sleep(POLL_INTERVAL_MS);
            bed.pool.checkOpen();
            if (bed.clock.getNanos() - lastCheckNanos > HEARTBEAT_TIMEOUT.toNanos()) {
                FileTime heartbeatTime = lock.readHeartbeatTime();
                if (heartbeatTime.equals(lastHeartbeatTime) && !revokeTurn()) {
                    return false;
                }
                lastHeartbeatTime = heartbeatTime;
                lastCheckNanos = bed.clock.getNanos();
            }
        }
        return true;
    }

    /** Ends the turn and the services of a paused worker. Returns false if the holder of the lock is no worker. */
    private boolean revokeTurn() throws IOException, InterruptedException {
        Path revocationFile = lock.revokeLock();
        if (revocationFile != null) {
            ProcessTree.killTrees(revocationFile);
            // What only the stop command can end now counts as left by a killed process.
            new MachineLock(bed.file, "start").deleteLockFile();
        }
        return revocationFile != null;
    }

    /** Returns the file that exists once another process has ended a turn of this one. No command may run from then on. */
    Path getRevocationFile() {
        return lock.getRevocationFile();
    }

    /** Returns whether other workers take turns with this one. The background work of its idle services would then change their outcomes. */
    boolean mustStopIdleServices() {
        return bed.discoveries.isOnCluster() && bed.pool.allowsOnlyOneCopy();
    }

    private void stopServices() {
        boolean wasInterrupted = Thread.interrupted();
        try {
            // A first copy that has served no request yet may also share state.
            if (bed.discoveries.isOnCluster() && bed.pool.countUsableCopies() <= 1) {
                bed.pool.stopIdleServices();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            wasInterrupted = true;
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
