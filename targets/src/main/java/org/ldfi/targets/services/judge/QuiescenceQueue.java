package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.process.LeaseQueue.Priority;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.run.ServiceEnvironment;

/**
 * Groups the watches of concurrent experiments, so that they share a window. One waiting thread at a time acquires a copy, takes its
 * share of the watches that have gathered meanwhile, and performs them for all. Thread-safe.
 */
final class QuiescenceQueue {
    private final ServiceEnvironment environment;
    private final List<Entry> waitingEntries = new ArrayList<>();

    /** The entry whose thread is acquiring a copy. */
    private @Nullable Entry leader;

    /**
     * What a watch needs of its group.
     *
     * @param isFirst whether it must be the first run after the restart
     * @param isIsolated whether that restart must include the instances that are declared stateless
     */
    record Placement(int maxGroupSize, boolean isFirst, boolean isIsolated) {}

    private static final class Entry {
        final QuiescenceCheck watch;
        final Placement placement;

        @Nullable
        QuiescenceResult result;

        Entry(QuiescenceCheck watch, Placement placement) {
            this.watch = watch;
            this.placement = placement;
        }
    }

    QuiescenceQueue(ServiceEnvironment environment) {
        this.environment = environment;
    }

    /** Returns when one window has followed {@code watch}, or has been given up. */
    QuiescenceResult performWatch(QuiescenceCheck watch, Placement placement)
            throws TargetException, IOException, InterruptedException {
        Entry entry = new Entry(watch, placement);
        // The search can use no other answer before that of its request without faults, so that watch waits for no
        // leader.
        boolean isControl = watch.getFaults().size() == 0;
        QuiescenceResult result = isControl && placement.maxGroupSize() == 1 ? null : awaitResultOrLeadership(entry);
        if (result != null) {
            return result;
        }
        List<Entry> group = new ArrayList<>();
        List<QuiescenceResult> results = List.of();
        try {
            Priority priority = isControl ? Priority.CONTROL : watch.attempt().getPriority();
            results = environment.withLease(LeaseKind.WATCH, priority, lease -> {
                if (group.isEmpty()) {
                    group.addAll(takeGroup(entry, 1 + environment.pool.countAvailableCopies()));
                }
                return BatchRepeater.performWatches(
                        environment,
                        lease,
                        group.stream().map(member -> member.watch).toList(),
                        placement.isIsolated());
            });
            return results.get(0);
        } finally {
            publishResults(entry, group, results);
        }
    }

    private synchronized @Nullable QuiescenceResult awaitResultOrLeadership(Entry entry) throws InterruptedException {
        waitingEntries.add(entry);
        try {
            while (entry.result == null && (leader != null || !waitingEntries.contains(entry))) {
                wait();
            }
        } finally {
            waitingEntries.remove(entry);
        }
        leader = entry.result == null ? entry : leader;
        return entry.result;
    }

    private synchronized List<Entry> takeGroup(Entry first, int copyCount) {
        List<Entry> group = new ArrayList<>(List.of(first));
        int maxSize = Math.min(first.placement.maxGroupSize(), 1 + waitingEntries.size() / copyCount);
        for (Entry entry : waitingEntries) {
            if (!entry.placement.isFirst()
                    && group.size() < maxSize
                    && entry.placement.maxGroupSize() == first.placement.maxGroupSize()) {
                group.add(entry);
            }
        }
        waitingEntries.removeAll(group);
        leader = first.equals(leader) ? null : leader;
        notifyAll();
        return group;
    }

    /** {@code results} is empty if the thread of {@code first} has failed. */
    private synchronized void publishResults(Entry first, List<Entry> group, List<QuiescenceResult> results) {
        for (int index = 0; index < group.size(); index++) {
            group.get(index).result = results.isEmpty() ? new QuiescenceResult.Skipped() : results.get(index);
        }
        leader = first.equals(leader) ? null : leader;
        notifyAll();
    }
}
