package org.ldfi.solver.inferred.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/** The virtual time and the counters of one simulated invocation. */
final class Timeline {
    private final PriorityQueue<Entry> entries = new PriorityQueue<>();
    private final Map<String, LongArrayList> additionTimesMs = new HashMap<>(0);
    private long timeMs;
    private long entryCount;

    private record Entry(long timeMs, long order, Runnable action) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return timeMs == other.timeMs ? Long.compare(order, other.order) : Long.compare(timeMs, other.timeMs);
        }
    }

    long getTimeMs() {
        return timeMs;
    }

    void schedule(long delayMs, Runnable action) {
        entries.add(new Entry(timeMs + delayMs, entryCount++, action));
    }

    /** A timeout fires after all other work of its time, and an inner timeout, which was set later, before an outer one. */
    void scheduleTimeout(long delayMs, Runnable action) {
        entries.add(new Entry(timeMs + delayMs, Long.MAX_VALUE - entryCount++, action));
    }

    void runToEnd() {
        for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
            timeMs = entry.timeMs();
            entry.action().run();
        }
    }

    void addToCounter(String key) {
        additionTimesMs.computeIfAbsent(key, unused -> new LongArrayList()).add(timeMs);
    }

    int countAdditionsBefore(String key, long limitMs) {
        LongArrayList timesMs = additionTimesMs.get(key);
        int count = 0;
        for (int index = 0; timesMs != null && index < timesMs.size(); index++) {
            count += timesMs.getLong(index) < limitMs ? 1 : 0;
        }
        return count;
    }
}
