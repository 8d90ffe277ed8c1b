package org.ldfi.mesh.emulator;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import org.jspecify.annotations.Nullable;

/** A virtual clock and its pending events. Events with equal times run in reverse order of scheduling. */
public final class EventQueue {
    /** The next time of an empty queue. */
    public static final long NEVER = Long.MAX_VALUE;

    private final Long2ObjectOpenHashMap<Event> futureEvents = new Long2ObjectOpenHashMap<>();
    private final LongHeapPriorityQueue futureTimes = new LongHeapPriorityQueue();
    private @Nullable Event currentEvents;
    private long timeMs;

    private static final class Event {
        final Runnable action;

        @Nullable
        Event next;

        Event(Runnable action) {
            this.action = action;
        }
    }

    public long getTimeMs() {
        return timeMs;
    }

    public void schedule(long delayMs, Runnable action) {
        Event event = new Event(action);
        if (delayMs == 0) {
            event.next = currentEvents;
            currentEvents = event;
        } else {
            event.next = futureEvents.put(timeMs + delayMs, event);
            if (event.next == null) {
                futureTimes.enqueue(timeMs + delayMs);
            }
        }
    }

    /** Returns the time of the earliest event after the current time, or {@link #NEVER}. */
    public long getNextTimeMs() {
        return futureTimes.isEmpty() ? NEVER : futureTimes.firstLong();
    }

    /** Sets the clock, after {@link #runCurrentEvents}, to a time that does not exceed {@link #getNextTimeMs}. */
    public void advanceTo(long newTimeMs) {
        timeMs = newTimeMs;
        if (getNextTimeMs() == newTimeMs) {
            currentEvents = futureEvents.remove(futureTimes.dequeueLong());
        }
    }

    /** Runs the events of the current time, including those that they schedule with no delay. */
    public void runCurrentEvents() {
        for (Event event = currentEvents; event != null; event = currentEvents) {
            currentEvents = event.next;
            event.action.run();
        }
    }
}
