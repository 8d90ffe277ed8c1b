package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.guarded.family.LaneRun.Step;
import org.ldfi.solver.guarded.family.Program.Threshold;

/** For each threshold, the time at which each lane reaches it in the last run. Every counter test follows from those. One thread uses an instance. */
final class LaneCounters {
    private static final int MIN_CACHE_CAPACITY = 128;

    /** Follows every time. It has one bit, which no time has. */
    private static final int NEVER = RunGraph.MAX_MS + 1;

    /**
     * When one threshold is reached. A final test finds it reached at any time.
     *
     * @param lanes those that reach it, from {@code minMs} to {@code maxMs}
     * @param lanesHash covers the threshold and {@code lanes}
     * @param hash covers the times too
     */
    record Crossing(LaneMask lanes, int[] timesMs, int minMs, int maxMs, long lanesHash, long hash) {
        static final Crossing NONE = new Crossing(LaneMask.NONE, new int[0], NEVER, NEVER, 0, 0);
    }

    private record Addition(LaneMask lanes, LaneTimes time) {}

    /** The number of spans that have been searched for their additions. */
    long visitCount;

    private final Program program;
    private final LaneArrays arrays;
    private final int[][] thresholdsByCounter;
    private final Crossing[] crossings;

    /** A bit set of the thresholds that some lane reaches. */
    private final long[] reachedThresholds;

    private final LaneCache<Crossing> crossingsByAdditions;
    private final List<Addition> additions = new ArrayList<>();
    private final List<int[]> sortedTimes = new ArrayList<>();
    private final int[] neverTimes;
    private final long[] laneKeys;

    /** @param maxSize the memory for cached crossings, in ints */
    LaneCounters(Program program, LaneArrays arrays, int maxSize) {
        crossingsByAdditions = new LaneCache<>(Math.max(MIN_CACHE_CAPACITY, maxSize / arrays.laneCount));
        this.program = program;
        this.arrays = arrays;
        List<Threshold> thresholds = program.thresholds;
        thresholdsByCounter = new int[program.shapesByCounter.length][];
        Arrays.setAll(
                thresholdsByCounter,
                counter -> IntStream.range(0, thresholds.size())
                        .filter(index -> thresholds.get(index).counterIndex() == counter)
                        .toArray());
        crossings = new Crossing[thresholds.size()];
        Arrays.fill(crossings, Crossing.NONE);
        reachedThresholds = new long[(crossings.length + Long.SIZE - 1) / Long.SIZE];
        neverTimes = new int[arrays.laneCount];
        Arrays.fill(neverTimes, NEVER);
        laneKeys = new long[arrays.laneCount];
        Arrays.setAll(laneKeys, lane -> Keys.combine(lane, 0));
    }

    Crossing[] copyCrossings() {
        return crossings.clone();
    }

    /** Makes {@code guess} the start of the next iteration. Any guess gives the same fixed point. */
    void setCrossings(Crossing[] guess) {
        for (int threshold = 0; threshold < guess.length; threshold++) {
            if (guess[threshold].hash != crossings[threshold].hash) {
                setCrossing(threshold, guess[threshold]);
            }
        }
    }

    private void setCrossing(int threshold, Crossing crossing) {
        crossings[threshold] = crossing;
        Bits.set(reachedThresholds, threshold, !crossing.lanes.isEmpty());
    }

    /** Returns whether some lane reaches a threshold of the target that is not that of a final test or of a test for zero. */
    boolean reachesHandlerThreshold() {
        return BitSet.valueOf(reachedThresholds).stream()
                .filter(index -> index < program.targetThresholdCount)
                .mapToObj(program.thresholds::get)
                .anyMatch(threshold -> !threshold.isFinal() && threshold.atLeast() > 1);
    }

    /** Returns a bit set with {@code threshold} alone. */
    long[] createThresholdSet(int threshold) {
        long[] words = new long[reachedThresholds.length];
        Bits.set(words, threshold, true);
        return words;
    }

    /** Returns whether the time of its start can matter to a span with {@code shape}. */
    boolean mayDependOnTime(Shape shape) {
        for (int index = 0; index < shape.thresholds.length; index++) {
            if ((shape.thresholds[index] & reachedThresholds[index]) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the lanes in which a test of {@code threshold} at {@code time} is true. */
    LaneMask findTrueLanes(int threshold, LaneTimes time) {
        Crossing crossing = crossings[threshold];
        if (time.maxMs() <= crossing.minMs) {
            return LaneMask.NONE;
        }
        return time.minMs() > crossing.maxMs
                ? crossing.lanes
                : arrays.findEarlier(crossing.timesMs, crossing.hash, time);
    }

    /** Returns a hash of what decides the tests of {@code run} if it starts at {@code start}. It is 0 if they are all false. */
    long hashTests(LaneRun run, LaneTimes start) {
        long hash = 0;
        boolean isTimed = false;
        for (int index = 0; index < run.thresholds.length; index++) {
            for (long bits = run.thresholds[index] & reachedThresholds[index]; bits != 0; bits &= bits - 1) {
                Crossing crossing = crossings[index * Long.SIZE + Long.numberOfTrailingZeros(bits)];
                if (start.minMs() > crossing.maxMs) {
                    hash += crossing.lanesHash;
                } else if (start.maxMs() + run.lastTestMs > crossing.minMs) {
                    hash += crossing.hash;
                    isTimed = true;
                }
            }
        }
        return isTimed ? HashCommon.murmurHash3(hash + start.getHash()) : hash;
    }

    /** Takes the crossings that {@code root} gives the thresholds which it tests. Only {@code lanes} reach any. */
    void loadAdditions(LaneRun root, LaneMask lanes) {
        long[] remaining = reachedThresholds.clone();
        long[] counters = root.additions.counters();
        long[] fields = root.additions.fields();
        int field = 0;
        for (int index = 0; index < counters.length && root.thresholds.length > 0; index++) {
            for (long bits = counters[index]; bits != 0; bits &= bits - 1, field += 2) {
                int counter = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
                for (int threshold : thresholdsByCounter[counter]) {
                    if (fields[field] >= program.thresholds.get(threshold).atLeast()
                            && Bits.get(root.thresholds, threshold)) {
                        long key = Keys.combine(fields[field + 1] + root.additionsSalt + lanes.hash, threshold);
                        setCrossing(threshold, findCrossing(key, root, threshold, lanes));
                        Bits.set(remaining, threshold, false);
                    }
                }
            }
        }
        for (int index = 0; index < remaining.length; index++) {
            for (long bits = remaining[index]; bits != 0; bits &= bits - 1) {
                setCrossing(index * Long.SIZE + Long.numberOfTrailingZeros(bits), Crossing.NONE);
            }
        }
    }

    private Crossing findCrossing(long key, LaneRun root, int threshold, LaneMask lanes) {
        Crossing crossing = crossingsByAdditions.get(key);
        if (crossing == null) {
            additions.clear();
            collectAdditions(root, program.thresholds.get(threshold).counterIndex(), lanes, LaneTimes.ZERO);
            crossing = computeCrossing(threshold);
            crossingsByAdditions.put(key, crossing);
        }
        return crossing;
    }

    private void collectAdditions(LaneRun run, int counterIndex, LaneMask lanes, LaneTimes start) {
        visitCount++;
        if (run.steps == null) {
            additions.add(new Addition(lanes, start));
        }
        for (@Nullable Step step = run.steps; step != null; step = step.previous()) {
            long[] counters = step.run().additions.counters();
            if (counters.length > 0 && Bits.get(counters, counterIndex)) {
                LaneMask starting = lanes.intersect(step.lanes());
                if (!starting.isEmpty()) {
                    collectAdditions(step.run(), counterIndex, starting, start.add(step.start()));
                }
            }
        }
    }

    private Crossing computeCrossing(int thresholdIndex) {
        Threshold threshold = program.thresholds.get(thresholdIndex);
        if (additions.size() < threshold.atLeast()) {
            return Crossing.NONE;
        }
        additions.sort(Comparator.comparingInt(addition -> addition.time.minMs()));
        // Each lane has a binary counter, which overflows at the threshold.
        int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(threshold.atLeast());
        long initialCount = (1L << bitCount) - threshold.atLeast();
        long[] counts = new long[bitCount];
        long[] reached = new long[arrays.laneCount / Long.SIZE];
        int neededCount = 0;
        for (int word = 0; word < reached.length; word++) {
            Arrays.setAll(counts, bit -> -(initialCount >> bit & 1));
            for (int index = 0; index < additions.size() && reached[word] != -1; index++) {
                long carry = additions.get(index).lanes.getWord(word) & ~reached[word];
                for (int bit = 0; bit < bitCount; bit++) {
                    counts[bit] ^= carry;
                    carry &= ~counts[bit];
                }
                reached[word] |= carry;
                neededCount = carry == 0 ? neededCount : Math.max(neededCount, index + 1);
            }
        }
        LaneMask lanes = LaneMask.ofWords(reached);
        long lanesHash = Keys.combine(lanes.hash, thresholdIndex);
        if (lanes.isEmpty() || threshold.isFinal()) {
            return lanes.isEmpty() ? Crossing.NONE : new Crossing(lanes, neverTimes, -1, -1, lanesHash, lanesHash);
        }
        return createCrossing(lanes, lanesHash, selectTimes(threshold.atLeast(), neededCount));
    }

    /** Returns the time of each lane's addition with {@code rank}. The first {@code neededCount} additions have that many, if any do. */
    private int[] selectTimes(int rank, int neededCount) {
        while (sortedTimes.size() <= rank) {
            sortedTimes.add(new int[arrays.laneCount]);
        }
        int[] inserted = sortedTimes.get(rank);
        int maxMs = 0;
        for (int index = 0; index < additions.size(); index++) {
            Addition addition = additions.get(index);
            if (index >= neededCount && addition.time.minMs() >= maxMs) {
                break;
            }
            maxMs = index < neededCount ? Math.max(maxMs, addition.time.maxMs()) : maxMs;
            int[] values = arrays.getValues(addition.time.expression());
            if (addition.lanes == LaneMask.ALL) {
                arrays.kernels.selectMin(neverTimes, values, addition.time.shiftMs(), inserted);
            } else {
                arrays.kernels.replaceLanes(
                        neverTimes, values, addition.time.shiftMs(), addition.lanes.words, inserted);
            }
            if (index < rank) {
                Arrays.fill(sortedTimes.get(index), NEVER);
            }
            for (int position = Math.min(index, rank - 1); position > 0; position--) {
                arrays.kernels.selectMedian(sortedTimes.get(position - 1), inserted, sortedTimes.get(position));
            }
            arrays.kernels.selectMin(sortedTimes.get(0), inserted, 0, sortedTimes.get(0));
            arrays.loopCount += 1 + Math.min(index, rank);
        }
        return sortedTimes.get(rank - 1).clone();
    }

    private Crossing createCrossing(LaneMask lanes, long lanesHash, int[] timesMs) {
        int minMs = NEVER;
        int maxMs = 0;
        long hash = 0;
        for (int lane = 0; lane < timesMs.length; lane++) {
            minMs = Math.min(minMs, timesMs[lane]);
            maxMs = Math.max(maxMs, timesMs[lane] & (NEVER - 1));
            hash += timesMs[lane] * laneKeys[lane];
        }
        return new Crossing(lanes, timesMs, minMs, maxMs, lanesHash, Keys.combine(hash, lanesHash));
    }
}
