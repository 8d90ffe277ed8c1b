package org.ldfi.targets.time;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The time of this JVM. Each timer has a thread of its own, so that none delays another. */
public enum SystemTime implements TimeSource {
    INSTANCE;

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void sleep(Duration duration) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(duration.toNanos());
    }

    @Override
    public void awaitNotification(Object monitor, Duration timeout) throws InterruptedException {
        TimeUnit.NANOSECONDS.timedWait(monitor, timeout.toNanos());
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The shutdown cancels it.
    public Timer startTimer(String name, Duration interval, Runnable action) {
        ScheduledExecutorService executor =
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(name, true));
        executor.scheduleWithFixedDelay(action, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
        return executor::shutdownNow;
    }
}
