package org.ldfi.benchmarks.solvers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.ldfi.lineage.graph.Counter;

/** One way in which a span can end, with its uses of the tracked counters. Times count from the span's start. */
record Outcome(int result, Interval end, List<Event> events) {
    private static final Comparator<Event> EVENT_ORDER = Comparator.comparingInt((Event event) -> event.counter.index)
            .thenComparing(Event::kind)
            .thenComparingInt(Event::atLeast)
            .thenComparingLong(event -> event.time == null ? 0 : event.time.minMs);

    record Interval(long minMs, long maxMs) {
        static final Interval ZERO = of(0);

        static Interval of(long timeMs) {
            return new Interval(timeMs, timeMs);
        }

        Interval add(Interval other) {
            return new Interval(minMs + other.minMs, maxMs + other.maxMs);
        }

        Interval computeMax(Interval other) {
            return new Interval(Math.max(minMs, other.minMs), Math.max(maxMs, other.maxMs));
        }

        Interval computeHull(Interval other) {
            return new Interval(Math.min(minMs, other.minMs), Math.max(maxMs, other.maxMs));
        }
    }

    enum Kind {
        ADDITION,
        TRUE_TEST,
        FALSE_TEST
    }

    /**
     * @param atLeast a test's threshold, less the additions of its own outcome that precede it
     * @param time null for a final test, and for an addition that only final tests read
     */
    record Event(Counter counter, Kind kind, int atLeast, Interval time) {
        Event addOffset(Interval offset) {
            return time == null ? this : withTime(time.add(offset));
        }

        Event withTime(Interval newTime) {
            return new Event(counter, kind, atLeast, newTime);
        }

        /** Counts the additions that can precede a true test, or that must precede a false one. */
        Event subtractAdditions(List<Event> others) {
            int count = 0;
            for (Event other : others) {
                if (kind != Kind.ADDITION
                        && other.kind == Kind.ADDITION
                        && other.counter == counter
                        && (time == null
                                || (kind == Kind.TRUE_TEST
                                        ? other.time.minMs < time.maxMs
                                        : other.time.maxMs < time.minMs))) {
                    count++;
                }
            }
            return count == 0 ? this : new Event(counter, kind, atLeast - count, time);
        }
    }

    Outcome(int result, long durationMs) {
        this(result, Interval.of(durationMs), List.of());
    }

    /**
     * Returns these events and those of {@code child}, which starts at {@code offset}, without the true tests that they
     * confirm. Returns null if they refute a false test.
     */
    List<Event> mergeEvents(Outcome child, Interval offset) {
        if (child.events.isEmpty()) {
            return events;
        }
        List<Event> added =
                child.events.stream().map(event -> event.addOffset(offset)).toList();
        List<Event> merged = new ArrayList<>();
        events.forEach(event -> merged.add(event.subtractAdditions(added)));
        added.forEach(event -> merged.add(event.subtractAdditions(events)));
        merged.removeIf(event -> event.kind == Kind.TRUE_TEST && event.atLeast <= 0);
        merged.sort(EVENT_ORDER);
        return merged.stream().anyMatch(event -> event.kind == Kind.FALSE_TEST && event.atLeast <= 0) ? null : merged;
    }

    /**
     * Returns {@code events} without the tests that {@code isDecided} accepts, because no other addition can precede
     * them. Returns null if one of these is a true test, which then has too few additions.
     */
    static List<Event> resolveTests(List<Event> events, Predicate<Event> isDecided) {
        return events.stream().anyMatch(event -> event.kind == Kind.TRUE_TEST && isDecided.test(event))
                ? null
                : events.stream()
                        .filter(event -> event.kind == Kind.ADDITION || !isDecided.test(event))
                        .toList();
    }

    /** Requires the same result, and events that differ only in their times. */
    Outcome computeHull(Outcome other) {
        return new Outcome(
                result,
                end.computeHull(other.end),
                IntStream.range(0, events.size())
                        .mapToObj(index -> events.get(index).time == null
                                ? events.get(index)
                                : events.get(index)
                                        .withTime(events.get(index).time.computeHull(other.events.get(index).time)))
                        .toList());
    }
}
