package org.ldfi.solver.guarded.bounds;

import java.util.Arrays;
import java.util.Collections;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;

/**
 * The additions to tracked counters in a bound's runs, and the constraints that its assumed test results put on the
 * rest of the run. It is immutable.
 *
 * <p>Two events are compared where their spans are combined, at their lowest common ancestor. A delay before that
 * ancestor moves both alike, so it costs no precision.
 */
final class CounterEvents {
    private static final CounterEvent[] NONE = {};
    private static final long AFTER_FINAL_TESTS_MS = 2 * Derivation.NEVER_MS;

    /** A count of additions saturates here, and then allows every test to be true. It bounds the memory of one bound. */
    private static final int MAX_ADDITION_COUNT = 128;

    /** The result of a combination in which a false test certainly sees too many additions. */
    static final CounterEvents INFEASIBLE = new CounterEvents(NONE);

    /** Equal for events that differ only in their times. */
    final long signature;

    private final CounterEvent[] events;

    private CounterEvents(CounterEvent... events) {
        this.events = events;
        long hash = 0;
        for (CounterEvent event : events) {
            hash += event.hashSignature();
        }
        signature = hash;
    }

    private CounterEvents(CounterEvent[] events, long signature) {
        this.events = events;
        this.signature = signature;
    }

    static CounterEvents ofAddition(Counter counter) {
        return new CounterEvents(new CounterEvent(counter, CounterEvent.Type.ADDITION, 0, 0, 0, 0, 0));
    }

    /** Requires {@code threshold > 0}. */
    static CounterEvents ofTest(Counter counter, int threshold, long timeMs, boolean result) {
        if (!result) {
            return new CounterEvents(
                    new CounterEvent(counter, CounterEvent.Type.FALSE_TEST, threshold, threshold - 1, timeMs, 0, 0));
        }
        return new CounterEvents(
                new CounterEvent(
                        counter,
                        CounterEvent.Type.TRUE_TEST,
                        0,
                        Math.min(threshold, MAX_ADDITION_COUNT),
                        0,
                        timeMs,
                        timeMs),
                new CounterEvent(counter, CounterEvent.Type.REACHED, 0, threshold, 0, timeMs, timeMs));
    }

    int size() {
        return events.length;
    }

    boolean needsAdditions() {
        return Arrays.stream(events).anyMatch(event -> event.type() == CounterEvent.Type.TRUE_TEST);
    }

    boolean hasAddition(Counter counter) {
        return Arrays.stream(events)
                .anyMatch(event -> event.type() == CounterEvent.Type.ADDITION && event.counter() == counter);
    }

    /** Returns these events with additions that may never happen. */
    CounterEvents makeUncertain() {
        return mapEvents(
                event -> event.type() == CounterEvent.Type.ADDITION || event.type() == CounterEvent.Type.REACHED
                        ? event.with(event.count(), event.minMs(), AFTER_FINAL_TESTS_MS, AFTER_FINAL_TESTS_MS)
                        : event);
    }

    /** Returns the events of a span that starts earlier by a time in the given range and ends at least later. */
    CounterEvents shift(long minLeadMs, long maxLeadMs, long minTailMs) {
        if (maxLeadMs == 0 && minTailMs == 0) {
            return this;
        }
        return mapEvents(event -> event.with(
                event.count(), event.minMs() + minLeadMs, event.maxMs() + maxLeadMs, event.overhangMs() - minTailMs));
    }

    /** Returns the events of a span that ends at {@code endMs}, whatever its children do. */
    CounterEvents endAt(long endMs) {
        return mapEvents(event -> event.with(event.count(), event.minMs(), event.maxMs(), event.maxMs() - endMs));
    }

    /** Returns events that cover these and many others: no constraint, and additions that may happen at any time. */
    @Nullable
    CounterEvents weaken() {
        CounterEvent[] additions = Arrays.stream(events)
                .filter(event -> event.type() == CounterEvent.Type.ADDITION)
                .map(event -> event.with(0, 0, AFTER_FINAL_TESTS_MS, AFTER_FINAL_TESTS_MS))
                .distinct()
                .flatMap(event -> Collections.nCopies(getSaturatedCount(event.counter()), event).stream())
                .toArray(CounterEvent[]::new);
        return additions.length == 0 ? null : new CounterEvents(additions);
    }

    private static int getSaturatedCount(Counter counter) {
        return Math.min(counter.getMaxThreshold(), MAX_ADDITION_COUNT);
    }

    boolean covers(CounterEvents other) {
        for (int index = 0; index < events.length; index++) {
            CounterEvent own = events[index];
            CounterEvent covered = other.events[index];
            if (own.minMs() > covered.minMs()
                    || own.maxMs() < covered.maxMs()
                    || own.overhangMs() < covered.overhangMs()) {
                return false;
            }
        }
        return true;
    }

    /** Returns events that cover these and {@code other}, which has the same signature. */
    CounterEvents widen(CounterEvents other) {
        CounterEvent[] widened = new CounterEvent[events.length];
        for (int index = 0; index < events.length; index++) {
            CounterEvent own = events[index];
            CounterEvent added = other.events[index];
            widened[index] = own.with(
                    own.count(),
                    Math.min(own.minMs(), added.minMs()),
                    Math.max(own.maxMs(), added.maxMs()),
                    Math.max(own.overhangMs(), added.overhangMs()));
        }
        return new CounterEvents(widened, signature);
    }

    static @Nullable CounterEvents combineSequential(Bound first, Bound second) {
        if (first.events == null) {
            return second.events == null ? null : second.events.shift(first.minMs, first.maxMs, 0);
        } else if (second.events == null) {
            return first.events.shift(0, 0, second.minMs);
        }
        CounterEvent[] combined = new CounterEvent[first.events.events.length + second.events.events.length];
        int size = 0;
        for (CounterEvent event : first.events.events) {
            int count = event.count();
            for (CounterEvent later : second.events.events) {
                count -= event.countUse(
                        later, event.minMs() - first.maxMs - later.maxMs(), event.overhangMs() - later.minMs());
            }
            combined[size++] = event.with(count, event.minMs(), event.maxMs(), event.overhangMs() - second.minMs);
        }
        for (CounterEvent event : second.events.events) {
            int count = event.count();
            for (CounterEvent earlier : first.events.events) {
                count -= event.countUse(
                        earlier, event.minMs() - earlier.overhangMs(), event.maxMs() + first.maxMs - earlier.minMs());
            }
            combined[size++] =
                    event.with(count, event.minMs() + first.minMs, event.maxMs() + first.maxMs, event.overhangMs());
        }
        return normalizeEvents(combined);
    }

    static @Nullable CounterEvents combineParallel(Bound first, Bound second) {
        if (first.events == null) {
            return second.events == null ? null : second.events.placeBeside(first);
        } else if (second.events == null) {
            return first.events.placeBeside(second);
        }
        CounterEvent[] left = first.events.placeBeside(second).events;
        CounterEvent[] right = second.events.placeBeside(first).events;
        CounterEvent[] combined = Arrays.copyOf(left, left.length + right.length);
        System.arraycopy(right, 0, combined, left.length, right.length);
        return normalizeEvents(combined);
    }

    private CounterEvents placeBeside(Bound sibling) {
        CounterEvent[] others = sibling.events == null ? NONE : sibling.events.events;
        return mapEvents(event -> {
            int count = event.count();
            for (CounterEvent other : others) {
                count -= event.countUse(other, event.minMs() - other.maxMs(), event.maxMs() - other.minMs());
            }
            return event.with(
                    count, event.minMs(), event.maxMs(), Math.min(event.overhangMs(), event.maxMs() - sibling.minMs));
        });
    }

    /** The signature stays valid only if {@code mapper} keeps the counts. */
    private CounterEvents mapEvents(UnaryOperator<CounterEvent> mapper) {
        CounterEvent[] mapped = new CounterEvent[events.length];
        for (int index = 0; index < events.length; index++) {
            mapped[index] = mapper.apply(events[index]);
        }
        return new CounterEvents(mapped, signature);
    }

    /** Keeps one constraint of each counter and type. Leaving one out is sound, and keeps the signatures few. */
    private static @Nullable CounterEvents normalizeEvents(CounterEvent[] events) {
        Arrays.sort(events, CounterEvent.ORDER);
        int size = 0;
        int end;
        for (int start = 0; start < events.length; start = end) {
            CounterEvent first = events[start];
            end = start + 1;
            while (end < events.length
                    && events[end].counter() == first.counter()
                    && events[end].type() == first.type()) {
                end++;
            }
            if (first.type() == CounterEvent.Type.ADDITION) {
                size = keepEarliestAdditions(events, start, end, size);
            } else if (first.type() == CounterEvent.Type.FALSE_TEST && first.count() < 0) {
                return INFEASIBLE;
            } else if (first.type() == CounterEvent.Type.FALSE_TEST || first.count() > 0) {
                events[size++] = first;
            }
        }
        return size == 0 ? null : new CounterEvents(Arrays.copyOf(events, size));
    }

    /** Writes the order statistics of a range of additions from index {@code size} on, and returns the new size. */
    private static int keepEarliestAdditions(CounterEvent[] events, int start, int end, int size) {
        CounterEvent first = events[start];
        long[][] times = {new long[end - start], new long[end - start], new long[end - start]};
        for (int index = start; index < end; index++) {
            times[0][index - start] = events[index].minMs();
            times[1][index - start] = events[index].maxMs();
            times[2][index - start] = events[index].overhangMs();
        }
        for (long[] column : times) {
            Arrays.sort(column);
        }
        int keptCount = Math.min(end - start, getSaturatedCount(first.counter()));
        for (int index = 0; index < keptCount; index++) {
            events[size + index] = first.with(0, times[0][index], times[1][index], times[2][index]);
        }
        return size + keptCount;
    }
}
