package org.ldfi.solver.guarded.bounds;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.WorkMeter;

/** Builds a set of bounds: it merges those of equal tag and cost, and leaves out those that another one covers. */
final class BoundSet {
    private static final int LINEAR_SEARCH_LIMIT = 12;
    /** Several tracked counters multiply the number of event signatures; past this size, new bounds lose their events. */
    private static final int MAX_EXACT_CHAINS = 256;

    private static final long GOAL_KEY = 1L << 40;

    /** Shared faults that block attempts stay apart if their durations differ by more than this fraction. */
    private static final int DURATION_DIVISOR = 8;

    /** Past this many bounds of one tag and cost, a bound joins the one with the nearest {@link CounterPressure}; journal/work-meter.md. */
    private static final int MAX_PRESSURE_COUNT = 8;

    /** A step compares two bounds of a chain, or reads one time of a counter. This many take as long as one combination. */
    private static final int STEPS_PER_WORK_UNIT = 8;

    private static final int STEPS_PER_CHARGE = 16 * STEPS_PER_WORK_UNIT;

    private final int budget;
    private final WorkMeter meter;
    private final Bound candidate = new Bound();
    private long[] keys = new long[4];
    private Bound[] chains = new Bound[4];
    private int chainCount;
    private int boundCount;
    private long unchargedStepCount;
    private @Nullable Long2IntOpenHashMap chainsByKey;

    /** Creates a set for bounds without counter values, whose chains are short. */
    BoundSet(int budget) {
        this(budget, new WorkMeter());
    }

    /** @param meter gets the work that depends on the lengths of the chains and of the counter values. The caller counts the combinations. */
    BoundSet(int budget, WorkMeter meter) {
        this.budget = budget;
        this.meter = meter;
    }

    /** Adds a copy of {@code bound}. */
    void add(Bound bound) {
        if (bound.getCost() <= budget) {
            insert(bound, bound, null, false);
        }
    }

    /** Adds the runs in which {@code second} starts when {@code first} ends. */
    void addSequential(long tag, Bound first, Bound second) {
        if (exceedsBudget(first, second)) {
            return;
        }
        candidate.minMs = first.minMs + second.minMs;
        candidate.maxMs = first.maxMs + second.maxMs;
        candidate.midRunCrashCount = first.midRunCrashCount + second.midRunCrashCount;
        candidate.pressure = CounterPressure.combineSequential(first, second);
        addCombination(tag, first, second, CounterEvents.combineSequential(first, second), false);
    }

    /** Adds the runs in which both start together and the span ends with the later one. */
    void addParallel(long tag, Bound first, Bound second) {
        if (exceedsBudget(first, second)) {
            return;
        }
        if (first.isUndetermined() || second.isUndetermined()) {
            candidate.minMs = 0;
            candidate.maxMs = Math.min(
                    first.isUndetermined() ? first.maxMs : Long.MAX_VALUE,
                    second.isUndetermined() ? second.maxMs : Long.MAX_VALUE);
        } else {
            candidate.minMs = Math.max(first.minMs, second.minMs);
            candidate.maxMs = Math.max(first.maxMs, second.maxMs);
        }
        candidate.midRunCrashCount = Math.max(first.midRunCrashCount, second.midRunCrashCount);
        candidate.pressure = CounterPressure.combineParallel(first, second);
        addCombination(tag, first, second, CounterEvents.combineParallel(first, second), true);
    }

    /** Returns the bounds, in which those of one tag and event signature are adjacent. The set is then unusable. */
    Bound[] toArray() {
        Bound[] bounds = new Bound[boundCount];
        int count = 0;
        for (int index = 0; index < chainCount; index++) {
            Bound previous = null;
            for (Bound bound = chains[index]; bound != null; bound = bound.next) {
                // Merging can make two bounds equal. A covered bound is unlinked, so that it cannot remove its own
                // cover.
                if (!isCovered(chains[index], bound)) {
                    bounds[count++] = bound;
                    previous = bound;
                } else if (previous == null) {
                    chains[index] = Objects.requireNonNull(bound.next);
                } else {
                    previous.next = bound.next;
                }
            }
        }
        // The links would keep the covered bounds in memory.
        for (int index = 0; index < count; index++) {
            bounds[index].next = null;
        }
        return count == boundCount ? bounds : Arrays.copyOf(bounds, count);
    }

    private boolean exceedsBudget(Bound first, Bound second) {
        return first.pathFaultCount + second.pathFaultCount + Math.max(first.sharedCount, second.sharedCount) > budget;
    }

    private void addCombination(long tag, Bound first, Bound second, @Nullable CounterEvents events, boolean parallel) {
        long eventCount = (long) first.countEvents() + second.countEvents();
        addSteps((long) first.countEvents() * second.countEvents()
                + STEPS_PER_WORK_UNIT * eventCount / 2
                + candidate.pressure.additionTimesMs().length / 2);
        if (events == CounterEvents.INFEASIBLE || !intersectRequests(first.requests, second.requests)) {
            return;
        }
        candidate.tag = tag;
        candidate.reachesGoal = first.reachesGoal || second.reachesGoal || candidate.pressure.isViolated();
        if (candidate.reachesGoal) {
            candidate.pressure = CounterPressure.NONE;
        }
        candidate.events = events != null && chainCount > MAX_EXACT_CHAINS ? events.weaken() : events;
        candidate.hasBlockedAttempt = first.hasBlockedAttempt || second.hasBlockedAttempt;
        candidate.pathFaultCount = first.pathFaultCount + second.pathFaultCount;
        candidate.assumedCount = first.assumedCount + second.assumedCount;
        candidate.witnessSize = first.witnessSize + second.witnessSize;
        int fewer = Math.min(first.sharedCount, second.sharedCount);
        int commonCount = fewer == 0 ? 0 : Bits.countCommon(first.sharedFaults, second.sharedFaults);
        int maxOverlap = Math.min(
                Math.min(fewer, commonCount), first.sharedCount + second.sharedCount - candidate.midRunCrashCount);
        for (int overlap = maxOverlap; overlap >= 0; overlap--) {
            candidate.sharedCount = first.sharedCount + second.sharedCount - overlap;
            if (candidate.getCost() > budget) {
                return;
            }
            if (overlap == fewer) {
                candidate.sharedFaults = first.sharedCount == second.sharedCount && fewer > 0
                        ? Bits.intersect(first.sharedFaults, second.sharedFaults)
                        : first.sharedCount > second.sharedCount ? first.sharedFaults : second.sharedFaults;
            } else {
                candidate.sharedFaults = Bits.union(first.sharedFaults, second.sharedFaults);
                if (Bits.countCommon(candidate.sharedFaults, candidate.sharedFaults) < candidate.sharedCount) {
                    return;
                }
            }
            insert(candidate, first, second, parallel);
        }
    }

    /** Gives the candidate the requests that are in both sets, and returns false if there is none. */
    private boolean intersectRequests(long @Nullable [] first, long @Nullable [] second) {
        if (first == null || second == null) {
            candidate.requests = first == null ? second : first;
            return true;
        }
        candidate.requests = Bits.intersect(first, second);
        return Bits.findFirst(candidate.requests) >= 0;
    }

    /** Inserts the values of {@code bound}, with the witnesses of {@code first} and {@code second}. */
    private void insert(Bound bound, Bound first, @Nullable Bound second, boolean parallel) {
        long key = bound.events == null ? bound.tag : Keys.combine(bound.tag, bound.events.signature);
        int chain = findChain(bound.reachesGoal ? key + GOAL_KEY : key);
        Bound sameCost = null;
        Bound nearest = null;
        int pressureCount = 0;
        for (Bound other = chains[chain]; other != null; other = other.next) {
            addSteps(1);
            boolean hasSameCost = hasSameCost(bound, other);
            if (hasSameCost && hasMergeablePressure(bound, other)) {
                sameCost = other;
            } else if (isRedundant(bound, other)) {
                return;
            } else if (hasSameCost) {
                pressureCount++;
                nearest = nearest == null
                                || bound.pressure.measureDistance(other.pressure)
                                        < bound.pressure.measureDistance(nearest.pressure)
                        ? other
                        : nearest;
            }
        }
        sameCost = sameCost == null && pressureCount >= MAX_PRESSURE_COUNT ? nearest : sameCost;
        boolean isNew = sameCost == null;
        Bound target = sameCost == null ? bound.copy(bound.tag, bound.minMs, bound.maxMs) : sameCost;
        if (isNew) {
            target.next = chains[chain];
            chains[chain] = target;
            boundCount++;
        } else if (bound.sharedCount > 0) {
            target.sharedFaults = Bits.union(target.sharedFaults, bound.sharedFaults);
        }
        if (!isNew && target.events != null && !target.events.covers(Objects.requireNonNull(bound.events))) {
            target.events = target.events.widen(Objects.requireNonNull(bound.events));
        }
        // The branches of a group stand for each other. Those that most requests start are likeliest to run with the
        // rest.
        int requestOrder = parallel && bound.assumedCount == target.assumedCount
                ? Integer.compare(bound.countRequests(), target.countRequests())
                : 0;
        boolean replacesWitness = isNew || requestOrder > 0 || (requestOrder == 0 && hasBetterWitness(bound, target));
        target.requests =
                target.requests == null || bound.requests == null ? null : Bits.union(target.requests, bound.requests);
        target.hasBlockedAttempt |= bound.hasBlockedAttempt;
        target.pressure = target.pressure.widen(bound.pressure);
        if (replacesWitness) {
            target.witnessSize = bound.witnessSize;
            target.assumedCount = bound.assumedCount;
            target.plainWitness = Witness.combine(first.plainWitness, second == null ? null : second.plainWitness);
        }
        if (isNew || bound.minMs < target.minMs) {
            target.minMs = bound.minMs;
            target.fastestWitness =
                    Witness.combine(first.fastestWitness, second == null ? null : second.fastestWitness);
        }
        if (isNew || bound.maxMs > target.maxMs) {
            target.maxMs = bound.maxMs;
            target.slowestWitness = combineSlowest(first, second, parallel);
        }
    }

    private void addSteps(long stepCount) {
        unchargedStepCount += stepCount;
        if (unchargedStepCount >= STEPS_PER_CHARGE) {
            meter.addWork(unchargedStepCount / STEPS_PER_WORK_UNIT);
            unchargedStepCount = 0;
        }
    }

    private static boolean hasSameCost(Bound bound, Bound other) {
        if (other.pathFaultCount != bound.pathFaultCount
                || other.sharedCount != bound.sharedCount
                || other.midRunCrashCount != bound.midRunCrashCount) {
            return false;
        }
        return !(bound.hasBlockedAttempt || other.hasBlockedAttempt)
                || bound.sharedCount != 1
                || bound.pathFaultCount != 0
                || bound.isUndetermined()
                || Math.abs(bound.maxMs - other.maxMs) * DURATION_DIVISOR <= Math.max(bound.maxMs, other.maxMs);
    }

    /** Shared faults with different counts stay apart, so that intersecting their sets shows which ones add up. */
    private static boolean hasMergeablePressure(Bound bound, Bound other) {
        boolean covers = bound.pressure.coversCounts(other.pressure);
        boolean isCovered = other.pressure.coversCounts(bound.pressure);

        return bound.sharedCount == 0 ? covers || isCovered : covers && isCovered;
    }

    /** The best witness comes nearest to a violation, then assumes the fewest true tests, then has the fewest faults. */
    private static boolean hasBetterWitness(Bound bound, Bound other) {
        if (!bound.pressure.coversCounts(other.pressure) || !other.pressure.coversCounts(bound.pressure)) {
            return bound.pressure.coversCounts(other.pressure);
        } else if (bound.pressure.testMs() != other.pressure.testMs()) {
            return bound.pressure.testMs() > other.pressure.testMs();
        }
        return bound.assumedCount == other.assumedCount
                ? bound.witnessSize < other.witnessSize
                : bound.assumedCount < other.assumedCount;
    }

    /** Of two parallel spans, only the later one needs to be slow. */
    private static @Nullable Witness combineSlowest(Bound first, @Nullable Bound second, boolean parallel) {
        if (second == null) {
            return first.slowestWitness;
        }
        return Witness.combine(
                parallel && first.maxMs < second.maxMs ? first.plainWitness : first.slowestWitness,
                parallel && first.maxMs >= second.maxMs ? second.plainWitness : second.slowestWitness);
    }

    /** A covered bound stays if it assumes less, because its witness is then more likely to be real. */
    private static boolean isRedundant(Bound bound, Bound other) {
        return other.assumedCount <= bound.assumedCount && other.covers(bound);
    }

    private boolean isCovered(Bound chain, Bound bound) {
        for (Bound other = chain; other != null; other = other.next) {
            addSteps(1);
            if (other != bound && isRedundant(bound, other)) {
                return true;
            }
        }
        return false;
    }

    private int findChain(long key) {
        if (chainsByKey == null) {
            for (int index = 0; index < chainCount; index++) {
                if (keys[index] == key) {
                    return index;
                }
            }
        } else {
            int index = chainsByKey.getOrDefault(key, -1);
            if (index >= 0) {
                return index;
            }
            chainsByKey.put(key, chainCount);
        }
        if (chainCount == keys.length) {
            keys = Arrays.copyOf(keys, 2 * chainCount);
            chains = Arrays.copyOf(chains, 2 * chainCount);
        }
        keys[chainCount++] = key;
        if (chainsByKey == null && chainCount > LINEAR_SEARCH_LIMIT) {
            chainsByKey = new Long2IntOpenHashMap();
            for (int index = 0; index < chainCount; index++) {
                chainsByKey.put(keys[index], index);
            }
        }
        return chainCount - 1;
    }
}
