package org.ldfi.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ldfi.simulation.ReplicaRotation.InitialAttempt;

/**
 * The events on shared objects, in the order of virtual time. Handlers run depth first, so one may read before an earlier event has been
 * recorded. It then sees that event from the previous pass, and the passes repeat until every read was right. Each pass corrects at least the earliest wrong read.
 */
final class Timeline {
    private static final Comparator<Event> EVENT_ORDER = Comparator.comparing(Event::moment);

    private final Map<String, List<Event>> previousEventsByKey;
    private final Map<String, List<Event>> eventsByKey = new HashMap<>();
    private final List<Read> reads = new ArrayList<>();
    /** All passes share it. */
    private final Map<String, List<InitialAttempt>> extraValuesByKey;

    private boolean isExtraPass;

    /** A position in the depth-first order of a run: the index of each enclosing step, outermost first. */
    static final class Step implements Comparable<Step> {
        static final Step ROOT = new Step(new int[0]);

        private final int[] indexes;

        private Step(int[] indexes) {
            this.indexes = indexes;
        }

        Step createChild(int index) {
            int[] childIndexes = Arrays.copyOf(indexes, indexes.length + 1);
            childIndexes[indexes.length] = index;
            return new Step(childIndexes);
        }

        @Override
        public int compareTo(Step other) {
            return Arrays.compare(indexes, other.indexes);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Step step && compareTo(step) == 0;
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(indexes);
        }
    }

    /** @param isDelayed whether it was reached 1 ms before {@code timeMs}; it then precedes all other moments of {@code timeMs} */
    record Moment(long timeMs, boolean isDelayed, Step step) implements Comparable<Moment> {
        private static final Comparator<Moment> ORDER = Comparator.comparingLong(Moment::timeMs)
                .thenComparing(moment -> !moment.isDelayed())
                .thenComparing(Moment::step);

        /** Returns the moment from which exactly the strictly later times see an event. */
        Moment delayToNextMs() {
            return new Moment(timeMs + 1, true, step);
        }

        @Override
        public int compareTo(Moment other) {
            return ORDER.compare(this, other);
        }
    }

    /** @param value must be equal in each pass that has this event */
    record Event(Moment moment, Object value) {}

    private record Read(String key, Moment moment, List<Event> events) {}

    Timeline() {
        this(Map.of(), new HashMap<>());
    }

    private Timeline(Map<String, List<Event>> previousEventsByKey, Map<String, List<InitialAttempt>> extraValuesByKey) {
        this.extraValuesByKey = extraValuesByKey;
        this.previousEventsByKey = previousEventsByKey;
    }

    void recordEvent(String key, Moment moment, Object value) {
        eventsByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(new Event(moment, value));
    }

    /** Returns the events of {@code key} before {@code moment}, in order. */
    List<Event> readEvents(String key, Moment moment) {
        Stream<Event> unreachedEvents = previousEventsByKey.getOrDefault(key, List.of()).stream()
                .filter(event -> event.moment().step().compareTo(moment.step()) > 0);
        List<Event> events = selectEarlierEvents(Stream.concat(streamEvents(key), unreachedEvents), moment);
        reads.add(new Read(key, moment, events));
        return events;
    }

    /** Returns the value of {@code key}. The pass in which {@code computation} runs is repeated without it, so its effects do not count. */
    List<InitialAttempt> computeInExtraPass(String key, Supplier<List<InitialAttempt>> computation) {
        List<InitialAttempt> value = extraValuesByKey.get(key);
        if (value == null) {
            isExtraPass = true;
            value = computation.get();
            extraValuesByKey.put(key, value);
        }
        return value;
    }

    /** Returns whether every read of this pass, which has ended, saw exactly the earlier events of this pass. */
    boolean isConsistent() {
        return !isExtraPass
                && reads.stream()
                        .allMatch(read ->
                                read.events().equals(selectEarlierEvents(streamEvents(read.key()), read.moment())));
    }

    Timeline createNextPass() {
        return new Timeline(isExtraPass ? previousEventsByKey : eventsByKey, extraValuesByKey);
    }

    private Stream<Event> streamEvents(String key) {
        return eventsByKey.getOrDefault(key, List.of()).stream();
    }

    private static List<Event> selectEarlierEvents(Stream<Event> events, Moment moment) {
        return events.filter(event -> event.moment().compareTo(moment) < 0)
                .sorted(EVENT_ORDER)
                .toList();
    }
}
