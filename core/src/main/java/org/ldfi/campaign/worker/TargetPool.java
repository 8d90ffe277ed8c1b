package org.ldfi.campaign.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/** The target instances of one campaign on one worker, which are reused between experiments. It is thread-safe. */
final class TargetPool {
    final WorkerDiscoveries discoveries;

    private final TargetProvider provider;
    private final PinnedTarget pinnedTarget;
    private final Deque<Target> idleTargets = new ArrayDeque<>();
    private TargetProvider.@Nullable Factory factory;
    private int acquiredCount;
    private boolean closed;
    /** Whether the factory is discarded as soon as no target is acquired. */
    private boolean hasFailed;

    /** A target that one thread has acquired. */
    record AcquiredTarget(TargetProvider.Factory factory, Target target, boolean isFresh) {}

    TargetPool(TargetProvider provider, PinnedTarget pinnedTarget, WorkerDiscoveries discoveries) {
        this.discoveries = discoveries;
        this.provider = provider;
        this.pinnedTarget = pinnedTarget;
    }

    /** Loads the target if it is not loaded yet. A failure is not remembered, so the next call tries again. */
    synchronized TargetProvider.Factory loadFactory() throws TargetException {
        if (closed) {
            throw TargetException.ofInfrastructure("the campaign has ended");
        }
        if (factory == null) {
            factory = provider.loadTarget(pinnedTarget);
            factory.joinCampaign(discoveries);
        }
        return factory;
    }

    AcquiredTarget acquireTarget(boolean needsFresh) throws TargetException {
        TargetProvider.Factory loadedFactory;
        Target idleTarget;
        synchronized (this) {
            loadedFactory = loadFactory();
            idleTarget = idleTargets.pollLast();
            acquiredCount++;
        }
        if (idleTarget != null && !needsFresh) {
            return new AcquiredTarget(loadedFactory, idleTarget, false);
        }
        try {
            if (idleTarget != null) {
                // The new instance replaces this one, so that there are never more instances than slots.
                idleTarget.close();
            }
            return new AcquiredTarget(loadedFactory, loadedFactory.openTarget(), true);
        } catch (TargetException | RuntimeException | Error exception) {
            finishRelease(null);
            throw exception;
        }
    }

    /** Acquires {@code target} again or, if it is closed or in use, a fresh one. */
    AcquiredTarget acquireSameTarget(Target target) throws TargetException {
        synchronized (this) {
            TargetProvider.Factory loadedFactory = loadFactory();
            if (idleTargets.removeLastOccurrence(target)) {
                acquiredCount++;
                return new AcquiredTarget(loadedFactory, target, false);
            }
        }
        return acquireTarget(true);
    }

    void releaseTarget(AcquiredTarget acquired, boolean isReusable) {
        try {
            if (!isReusable) {
                acquired.target().close();
            }
        } finally {
            finishRelease(isReusable ? acquired.target() : null);
        }
    }

    /**
     * Discards the factory and its targets after the last acquired one is released, unless one has worked by then. A
     * factory may remember that its system did not start, and the cause may have passed.
     */
    synchronized void discardFactory() {
        hasFailed = true;
        unloadIfDue();
    }

    /** Closes the targets, after the last acquired one is released. */
    synchronized void close() {
        closed = true;
        unloadIfDue();
    }

    private void unloadIfDue() {
        if ((closed || hasFailed) && acquiredCount == 0) {
            hasFailed = false;
            while (!idleTargets.isEmpty()) {
                idleTargets.remove().close();
            }
            if (factory != null) {
                factory.close();
                factory = null;
            }
        }
    }

    private synchronized void finishRelease(@Nullable Target reusableTarget) {
        acquiredCount--;
        if (reusableTarget != null) {
            idleTargets.add(reusableTarget);
            hasFailed = false;
        }
        unloadIfDue();
    }
}
