package org.ldfi.targets.services.process;

/** What one copy has served since the latest execution of the {@code reset} command. That command requires a {@code concurrency} of 1. */
public final class ResetState {
    private volatile int resetCount;
    /** The requests since that execution. Those that failed after the first are left out, so that they never lead to a repair. */
    private volatile int requestCount = Integer.MAX_VALUE;

    private volatile boolean hasFaults;

    /** Records that instances have started, and so lack the state that the command creates. */
    void recordStart() {
        requestCount = Integer.MAX_VALUE;
    }

    /** Returns whether the next request needs the command, if {@code interval} requests may share one execution. */
    public boolean needsReset(int interval) {
        return requestCount >= interval;
    }

    public synchronized void recordReset() {
        resetCount++;
        requestCount = 1;
        hasFaults = false;
    }

    public synchronized void recordRun(boolean isFaulted, boolean hasPassedWithoutReset) {
        hasFaults |= isFaulted;
        requestCount += hasPassedWithoutReset ? 1 : 0;
    }

    public int getResetCount() {
        return resetCount;
    }

    /** Returns whether a run since the latest execution has had faults. */
    public boolean hasFaults() {
        return hasFaults;
    }
}
