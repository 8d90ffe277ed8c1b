package org.ldfi.targets.time;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Time that advances only while its one active thread waits. That thread also runs the tasks that become due. */
public final class VirtualTime implements TimeSource {
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private long nowNanos;
    private long taskCount;

    private record Task(long dueNanos, long number, Runnable action) {}

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void sleep(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
            Task task = tasks.remove();
            nowNanos = Math.max(nowNanos, task.dueNanos());
            task.action().run();
        }
        nowNanos = Math.max(nowNanos, endNanos);
    }

    /** Only a task can notify {@code monitor}, so this returns after the next one. */
    @Override
    public void awaitNotification(Object monitor, Duration timeout) {
        sleep(
                tasks.isEmpty()
                        ? timeout
                        : Duration.ofNanos(
                                Math.min(timeout.toNanos(), tasks.peek().dueNanos() - nowNanos)));
    }

    public void scheduleTask(Duration delay, Runnable action) {
        tasks.add(new Task(nowNanos + delay.toNanos(), taskCount++, action));
    }

    @Override
    public Timer startTimer(String name, Duration interval, Runnable action) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        scheduleTask(interval, new Runnable() {
            @Override
            public void run() {
                if (!isCancelled.get()) {
                    action.run();
                    scheduleTask(interval, this);
                }
            }
        });
        return () -> isCancelled.set(true);
    }
}
