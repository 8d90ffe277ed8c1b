package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds some runs of a slot: their durations and, if each has one guarded write, when that happens. A list of timings covers the runs of each.
 *
 * @param neededFaults the {@linkplain ActiveFaults bits} of the faults of pools that each of the runs needs
 * @param write from the last false test to the addition, counted from the slot's start
 * @param writeFromEnd the same, counted from its end
 */
record Timing(Range duration, long neededFaults, Range write, Range writeFromEnd) {
    private static final int WORD_COUNT = 8;

    /** Times that differ by less than this part of their magnitude are not kept apart. */
    private static final int RESOLUTION_DIVISOR = 128;

    /** Both ends are inclusive. A magnitude of {@link RunGraph#MAX_MS} on the outer side means that there is no bound. */
    record Range(int minMs, int maxMs) {
        static final Range ZERO = new Range(0, 0);

        Range add(Range other) {
            return new Range(
                    minMs == -MAX_MS || other.minMs == -MAX_MS ? -MAX_MS : clamp(minMs + other.minMs),
                    maxMs == MAX_MS || other.maxMs == MAX_MS ? MAX_MS : clamp(maxMs + other.maxMs));
        }

        Range addConstant(int delayMs) {
            return delayMs == 0 ? this : add(new Range(delayMs, delayMs));
        }

        Range subtract(Range other) {
            return add(new Range(-other.maxMs, -other.minMs));
        }

        Range intersect(Range other) {
            return new Range(Math.max(minMs, other.minMs), Math.min(maxMs, other.maxMs));
        }

        Range unite(Range other) {
            return new Range(Math.min(minMs, other.minMs), Math.max(maxMs, other.maxMs));
        }

        boolean isEmpty() {
            return minMs > maxMs;
        }

        /** Returns the time between the ranges, or 0 if they overlap. */
        int measureGapMs(Range other) {
            return Math.max(0, Math.max(minMs - other.maxMs, other.minMs - maxMs));
        }

        private static int clamp(int timeMs) {
            return Math.max(-MAX_MS, Math.min(MAX_MS, timeMs));
        }
    }

    static Timing ofDuration(Range duration, long neededFaults) {
        return new Timing(duration, neededFaults, Range.ZERO, Range.ZERO);
    }

    /** Makes {@code timings} cover the runs of {@code added} too, with at most {@code maxCount} elements. It unites the nearest ones. */
    static void addTiming(List<Timing> timings, Timing added, int maxCount) {
        for (int index = 0; index < timings.size(); index++) {
            if (timings.get(index).measureGapMs(added) <= added.getResolutionMs()) {
                timings.set(index, timings.get(index).unite(added));
                return;
            }
        }
        timings.add(added);
        if (timings.size() > maxCount) {
            uniteNearest(timings);
        }
    }

    private static void uniteNearest(List<Timing> timings) {
        int first = 0;
        int second = 1;
        int minGapMs = Integer.MAX_VALUE;
        for (int right = 1; right < timings.size(); right++) {
            for (int left = 0; left < right; left++) {
                int gapMs = timings.get(left).measureGapMs(timings.get(right));
                if (gapMs < minGapMs) {
                    minGapMs = gapMs;
                    first = left;
                    second = right;
                }
            }
        }
        timings.set(first, timings.get(first).unite(timings.remove(second)));
    }

    int getResolutionMs() {
        return Math.max(duration.minMs, write.minMs) / RESOLUTION_DIVISOR;
    }

    private int measureGapMs(Timing other) {
        return Math.max(
                duration.measureGapMs(other.duration),
                Math.max(write.measureGapMs(other.write), writeFromEnd.measureGapMs(other.writeFromEnd)));
    }

    private Timing unite(Timing other) {
        return new Timing(
                duration.unite(other.duration),
                neededFaults & other.neededFaults,
                write.unite(other.write),
                writeFromEnd.unite(other.writeFromEnd));
    }

    /** Returns a reference for {@link #readTimings}. */
    static int storeTimings(RunGraph graph, List<Timing> timings) {
        int stored = graph.allocate(1 + WORD_COUNT * timings.size());
        graph.write(stored, timings.size());
        int word = stored + 1;
        for (Timing timing : timings) {
            graph.writeMask(word, timing.neededFaults);
            writeRange(graph, word + 2, timing.duration);
            writeRange(graph, word + 4, timing.write);
            writeRange(graph, word + 6, timing.writeFromEnd);
            word += WORD_COUNT;
        }
        return stored;
    }

    static List<Timing> readTimings(RunGraph graph, int stored) {
        List<Timing> timings = new ArrayList<>(graph.read(stored));
        for (int word = stored + 1; timings.size() < graph.read(stored); word += WORD_COUNT) {
            timings.add(new Timing(
                    readRange(graph, word + 2),
                    graph.readMask(word),
                    readRange(graph, word + 4),
                    readRange(graph, word + 6)));
        }
        return timings;
    }

    private static void writeRange(RunGraph graph, int word, Range range) {
        graph.write(word, range.minMs);
        graph.write(word + 1, range.maxMs);
    }

    private static Range readRange(RunGraph graph, int word) {
        return new Range(graph.read(word), graph.read(word + 1));
    }
}
