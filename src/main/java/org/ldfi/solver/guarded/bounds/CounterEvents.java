package org.ldfi.solver.guarded.bounds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Keys;

/**
 * The additions to tracked counters in a bound's runs, and the constraints that its assumed test results put on the
 * rest of the run. It is immutable.
 *
 * <p>A test is compared with an addition where their spans are combined, at their lowest common ancestor. A delay
 * before that ancestor moves both alike, so it costs no precision.
 */
final class CounterEvents {
    /** The result of a combination in which a false test certainly sees too many additions. */
    static final CounterEvents INFEASIBLE = new CounterEvents(new Event[0]);

    private static final Comparator<Event> ORDER = (left, right) -> {
        int order = left.counter.index - right.counter.index;
        order = order != 0 ? order : left.type.compareTo(right.type);
        return order != 0 ? order : left.type == Type.TRUE_TEST ? right.count - left.count : left.count - right.count;
    };

    private enum Type {
        /** The additions of a counter are order statistics: each of the three times is sorted by itself. */
        ADDITION,
        /** At most {@code count} more additions may precede it. */
        FALSE_TEST,
        /** At least {@code count} more additions must precede it. */
        TRUE_TEST
    }

    /**
     * @param minMs the earliest time from the span's start
     * @param maxMs the latest time from the span's start
     * @param overhangMs the latest time from the span's end, which is positive only for abandoned work
     */
    private record Event(Counter counter, Type type, int count, long minMs, long maxMs, long overhangMs) {
        Event withCount(int newCount) {
            return new Event(counter, type, newCount, minMs, maxMs, overhangMs);
        }

        /** Keeps only the times that this type is compared by, so that more bounds cover each other. */
        Event withTimes(long newMinMs, long newMaxMs, long newOverhangMs) {
            return switch (type) {
                case ADDITION -> new Event(counter, type, count, newMinMs, newMaxMs, newOverhangMs);
                case FALSE_TEST -> new Event(counter, type, count, newMinMs, 0, 0);
                case TRUE_TEST -> new Event(counter, type, count, 0, newMaxMs, newOverhangMs);
            };
        }
    }

    /** Equal for events that differ only in their times. */
    final long signature;

    private final Event[] events;

    private CounterEvents(Event[] events) {
        this.events = events;
        long hash = 0;
        for (Event event : events) {
            hash = Keys.combine(
                    hash, (long) event.count << 32 | (long) event.counter.index << 2 | event.type.ordinal());
        }
        signature = hash;
    }

    private CounterEvents(Event[] events, long signature) {
        this.events = events;
        this.signature = signature;
    }

    static CounterEvents ofAddition(Counter counter) {
        return new CounterEvents(new Event[] {new Event(counter, Type.ADDITION, 0, 0, 0, 0)});
    }

    /** Requires {@code test.atLeast > 0}. */
    static CounterEvents ofTest(Child.CounterTest test, boolean result) {
        long timeMs = test.isFinal ? Derivation.NEVER_MS : 0;
        Event event = result
                ? new Event(test.counter, Type.TRUE_TEST, test.atLeast, 0, timeMs, timeMs)
                : new Event(test.counter, Type.FALSE_TEST, test.atLeast - 1, timeMs, 0, 0);
        return new CounterEvents(new Event[] {event});
    }

    boolean needsAdditions() {
        return Arrays.stream(events).anyMatch(event -> event.type == Type.TRUE_TEST);
    }

    /** Returns the events of a span that starts earlier by a time in the given range and ends at least later. */
    CounterEvents shift(long minLeadMs, long maxLeadMs, long minTailMs) {
        Event[] shifted = new Event[events.length];
        for (int index = 0; index < events.length; index++) {
            Event event = events[index];
            shifted[index] =
                    event.withTimes(event.minMs + minLeadMs, event.maxMs + maxLeadMs, event.overhangMs - minTailMs);
        }
        return new CounterEvents(shifted, signature);
    }

    /** Returns the events of a span that ends at {@code endMs}, whatever its children do. */
    CounterEvents endAt(long endMs) {
        Event[] moved = new Event[events.length];
        Arrays.setAll(
                moved,
                index ->
                        events[index].withTimes(events[index].minMs, events[index].maxMs, events[index].maxMs - endMs));
        return new CounterEvents(moved, signature);
    }

    boolean covers(CounterEvents other) {
        for (int index = 0; index < events.length; index++) {
            Event own = events[index];
            Event covered = other.events[index];
            if (own.minMs > covered.minMs || own.maxMs < covered.maxMs || own.overhangMs < covered.overhangMs) {
                return false;
            }
        }
        return true;
    }

    /** Returns events that cover these and {@code other}, which has the same signature. */
    CounterEvents widen(CounterEvents other) {
        Event[] widened = new Event[events.length];
        for (int index = 0; index < events.length; index++) {
            Event own = events[index];
            Event added = other.events[index];
            widened[index] = own.withTimes(
                    Math.min(own.minMs, added.minMs),
                    Math.max(own.maxMs, added.maxMs),
                    Math.max(own.overhangMs, added.overhangMs));
        }
        return new CounterEvents(widened, signature);
    }

    static @Nullable CounterEvents combineSequential(Bound first, Bound second) {
        if (first.events == null) {
            return second.events == null ? null : second.events.shift(first.minMs, first.maxMs, 0);
        }
        List<Event> combined = new ArrayList<>();
        for (Event event : first.events.events) {

            int seenCount = countAdditions(
                    second,
                    event,
                    addition -> event.type == Type.TRUE_TEST
                            ? addition.minMs < event.overhangMs
                            : first.maxMs + addition.maxMs < event.minMs);
            combined.add(event.withCount(event.count - seenCount)
                    .withTimes(event.minMs, event.maxMs, event.overhangMs - second.minMs));
        }
        for (Event event : listEvents(second)) {
            int seenCount = countAdditions(
                    first,
                    event,
                    addition -> event.type == Type.TRUE_TEST
                            ? addition.minMs - first.maxMs < event.maxMs
                            : addition.overhangMs < event.minMs);
            combined.add(event.withCount(event.count - seenCount)
                    .withTimes(event.minMs + first.minMs, event.maxMs + first.maxMs, event.overhangMs));
        }
        return normalizeEvents(combined);
    }

    static @Nullable CounterEvents combineParallel(Bound first, Bound second) {
        if (first.events == null && second.events == null) {
            return null;
        }
        List<Event> combined = new ArrayList<>();
        addBeside(first, second, combined);
        addBeside(second, first, combined);
        return normalizeEvents(combined);
    }

    private static void addBeside(Bound own, Bound sibling, List<Event> combined) {
        for (Event event : listEvents(own)) {
            int seenCount = countAdditions(
                    sibling,
                    event,
                    addition ->
                            event.type == Type.TRUE_TEST ? addition.minMs < event.maxMs : addition.maxMs < event.minMs);
            combined.add(event.withCount(event.count - seenCount)
                    .withTimes(event.minMs, event.maxMs, Math.min(event.overhangMs, event.maxMs - sibling.minMs)));
        }
    }

    private static Event[] listEvents(Bound bound) {
        return (bound.events == null ? INFEASIBLE : bound.events).events;
    }

    /** Counts the additions in {@code bound} that may precede a true test, or must precede a false one. */
    private static int countAdditions(Bound bound, Event test, Predicate<Event> precedes) {
        int count = 0;
        if (test.type != Type.ADDITION) {
            for (Event event : listEvents(bound)) {
                count += event.type == Type.ADDITION && event.counter == test.counter && precedes.test(event) ? 1 : 0;
            }
        }
        return count;
    }

    private static @Nullable CounterEvents normalizeEvents(List<Event> events) {
        events.sort(ORDER);
        List<Event> kept = new ArrayList<>(events.size());
        int end;
        for (int start = 0; start < events.size(); start = end) {
            Event first = events.get(start);
            end = start + 1;
            while (end < events.size()
                    && events.get(end).counter == first.counter
                    && events.get(end).type == first.type) {
                end++;
            }
            if (first.type == Type.FALSE_TEST && first.count < 0) {
                return INFEASIBLE;
            } else if (first.type == Type.ADDITION) {
                keepEarliestAdditions(events.subList(start, end), kept);
            } else {
                keepStrictestTest(events.subList(start, end), kept);
            }
        }
        return kept.isEmpty() ? null : new CounterEvents(kept.toArray(new Event[0]));
    }

    private static void keepEarliestAdditions(List<Event> additions, List<Event> kept) {
        if (additions.size() == 1) {
            kept.add(additions.get(0));
            return;
        }
        long[][] times = new long[3][additions.size()];
        for (int index = 0; index < additions.size(); index++) {
            times[0][index] = additions.get(index).minMs;
            times[1][index] = additions.get(index).maxMs;
            times[2][index] = additions.get(index).overhangMs;
        }
        for (long[] column : times) {
            Arrays.sort(column);
        }
        Event first = additions.get(0);
        for (int index = 0; index < Math.min(additions.size(), first.counter.getMaxThreshold()); index++) {
            kept.add(first.withTimes(times[0][index], times[1][index], times[2][index]));
        }
    }

    /** Leaving out a constraint is sound. One for each counter and result keeps the number of signatures small. */
    private static void keepStrictestTest(List<Event> tests, List<Event> kept) {
        Event strictest = tests.get(0);
        for (Event test : tests) {
            if (test.count == strictest.count && (test.minMs > strictest.minMs || test.maxMs < strictest.maxMs)) {
                strictest = test;
            }
        }
        if (strictest.type == Type.FALSE_TEST || strictest.count > 0) {
            kept.add(strictest);
        }
    }
}
