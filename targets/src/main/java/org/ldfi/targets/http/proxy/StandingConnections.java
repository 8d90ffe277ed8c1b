package org.ldfi.targets.http.proxy;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The connections that callers keep to one instance between requests, such as a WebSocket. A fault or a restart closes
 * them, and a run that began before the callers had opened them again would have a fault that it did not inject. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A listener handles the result.
final class StandingConnections {
    /** Longer than the first reconnection delay of common clients, which is 50 ms to 2 s. */
    private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(3);
    /** The time for a caller to finish its handshake on loopback, once it has connected. */
    private static final long HANDSHAKE_MS = 20;

    private int openCount;
    private int openedWhileIdleCount;
    private int expectedCount;
    /** The waits that ended with a reconnection, less those that timed out. Callers that reconnect on demand make it negative. */
    private int reconnectionBalance;

    /** Adds {@code caller}. One that opens while no request is served shows that its caller connects in advance. */
    synchronized void addConnection(Channel caller, boolean isIdle) {
        changeCounts(1, isIdle);
        caller.closeFuture().addListener(closed -> changeCounts(-1, isIdle));
    }

    private synchronized void changeCounts(int change, boolean wasOpenedWhileIdle) {
        openCount += change;
        openedWhileIdleCount += wasOpenedWhileIdle ? change : 0;
        notifyAll();
    }

    /** Waits until as many connections are open as callers had opened in advance of earlier runs. */
    void awaitReconnection() {
        try {
            if (awaitExpectedCount()) {
                Thread.sleep(HANDSHAKE_MS);
            }
        } catch (InterruptedException e) {
            // The run ends at its next wait.
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether a connection was awaited and has opened. */
    private synchronized boolean awaitExpectedCount() throws InterruptedException {
        boolean mustWait = openCount < expectedCount && reconnectionBalance >= 0;
        long deadlineNanos = System.nanoTime() + RECONNECTION_TIMEOUT.toNanos();
        while (mustWait && openCount < expectedCount && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        boolean isComplete = openCount >= expectedCount;
        if (mustWait) {
            reconnectionBalance += isComplete ? 1 : -1;
        }
        expectedCount = Math.max(isComplete ? expectedCount : 0, openedWhileIdleCount);
        return mustWait && isComplete;
    }
}
