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
    private final TargetProvider provider;
    private final PinnedTarget pinnedTarget;
    private final Deque<Target> idleTargets = new ArrayDeque<>();
    private TargetProvider.@Nullable Factory factory;
    private int borrowedCount;
    private boolean closed;

    /** A target that one thread has borrowed. */
    record Loan(Target target, boolean isFresh) {}

    TargetPool(TargetProvider provider, PinnedTarget pinnedTarget) {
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
        }
        return factory;
    }

    Loan acquireTarget(boolean needsFresh) throws TargetException {
        TargetProvider.Factory loadedFactory;
        Target idleTarget;
        synchronized (this) {
            loadedFactory = loadFactory();
            idleTarget = idleTargets.pollLast();
            borrowedCount++;
        }
        if (idleTarget != null && !needsFresh) {
            return new Loan(idleTarget, false);
        }
        try {
            if (idleTarget != null) {
                // The new instance replaces this one, so that there are never more instances than slots.
                idleTarget.close();
            }
            return new Loan(loadedFactory.openTarget(), true);
        } catch (TargetException | RuntimeException | Error exception) {
            endLoan(null);
            throw exception;
        }
    }

    void releaseTarget(Loan loan, boolean isReusable) {
        try {
            if (!isReusable) {
                loan.target().close();
            }
        } finally {
            endLoan(isReusable ? loan.target() : null);
        }
    }

    /** Closes the targets, after the last borrowed one is returned. */
    synchronized void close() {
        closed = true;
        if (borrowedCount == 0) {
            while (!idleTargets.isEmpty()) {
                idleTargets.remove().close();
            }
            if (factory != null) {
                factory.close();
                factory = null;
            }
        }
    }

    private synchronized void endLoan(@Nullable Target reusableTarget) {
        borrowedCount--;
        if (reusableTarget != null) {
            idleTargets.add(reusableTarget);
        }
        if (closed) {
            close();
        }
    }
}
