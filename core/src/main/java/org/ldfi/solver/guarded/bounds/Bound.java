package org.ldfi.solver.guarded.bounds;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Counter;

/**
 * An abstract value: a set of runs of one span that have the same result, a duration within one interval, and at least
 * a given number of undecided faults.
 *
 * <p>Path faults in different spans are different faults, so their counts add. A crash can act in many spans, so the bound
 * keeps the set that its shared faults come from, and two bounds can share only what is in both sets. A bound is
 * changed only by the {@link BoundSet} that is building it.
 */
public final class Bound {
    /** The tag of runs that wait for a hypothesis. */
    public static final long UNKNOWN = -1;

    static final long[] NO_FAULTS = {};

    /** A result id or {@link #UNKNOWN}; within a stage, the guard so far. */
    long tag;
    /** Whether the runs reach a hypothesis or a violation that the search is looking for, possibly in abandoned work. */
    boolean reachesGoal;

    int pathFaultCount;
    int sharedCount;
    /** Each covered run uses at least {@link #sharedCount} of these variables. */
    long[] sharedFaults = NO_FAULTS;
    /**
     * How many of those are mid-run crashes that cause a timeout before the span ends. A mid-run crash happens at one time, so spans
     * that follow each other cannot share it.
     */
    int midRunCrashCount;

    /** Whether a shared fault may block an attempt. Such a fault costs a whole timeout at each site that it hits. */
    boolean hasBlockedAttempt;

    /** A bit set of the indexes of the requests that can have these runs, as far as their true attribute tests show. Null stands for all. */
    long @Nullable [] requests;

    /** The range of the duration, or of the time until the hypothesis. */
    long minMs;

    long maxMs;

    @Nullable
    CounterEvents events;

    CounterPressure pressure = CounterPressure.NONE;

    /** The witness with the fewest counters assumed to have reached a threshold, and then the fewest faults. */
    @Nullable
    Witness plainWitness;

    int assumedCount;
    int witnessSize;

    @Nullable
    Witness fastestWitness;

    @Nullable
    Witness slowestWitness;
    /** The next bound with the same tag and event signature in the set that is being built. */
    @Nullable
    Bound next;

    public long getTag() {
        return tag;
    }

    public boolean reachesGoal() {
        return reachesGoal;
    }

    public int getPathFaultCount() {
        return pathFaultCount;
    }

    public int getSharedCount() {
        return sharedCount;
    }

    public int getCost() {
        return pathFaultCount + sharedCount;
    }

    public long getMinMs() {
        return minMs;
    }

    public long[] getSharedFaults() {
        return sharedFaults;
    }

    public @Nullable Witness getWitness() {
        return plainWitness;
    }

    public int getAssumedCount() {
        return assumedCount;
    }

    /** Returns whether some counter test is assumed true without enough additions in the span. */
    public boolean needsAdditions() {
        return events != null && events.needsAdditions();
    }

    /** Returns whether the runs may add to the tracked {@code counter}. */
    public boolean hasAddition(Counter counter) {
        return events != null && events.hasAddition(counter);
    }

    boolean isUndetermined() {
        return tag == UNKNOWN;
    }

    static Bound create(long tag, long durationMs, @Nullable Witness witness) {
        Bound bound = new Bound();
        bound.tag = tag;
        bound.minMs = durationMs;
        bound.maxMs = durationMs;
        bound.setWitness(witness);
        return bound;
    }

    void setWitness(@Nullable Witness witness) {
        plainWitness = witness;

        fastestWitness = witness;
        slowestWitness = witness;
    }

    /** Returns a copy with another tag and duration. */
    Bound copy(long newTag, long newMinMs, long newMaxMs) {
        Bound bound = new Bound();
        bound.tag = newTag;
        bound.reachesGoal = reachesGoal;
        bound.pathFaultCount = pathFaultCount;
        bound.sharedCount = sharedCount;
        bound.sharedFaults = sharedFaults;
        bound.midRunCrashCount = midRunCrashCount;
        bound.hasBlockedAttempt = hasBlockedAttempt;
        bound.requests = requests;
        bound.minMs = newMinMs;
        bound.maxMs = newMaxMs;
        bound.events = events;
        bound.pressure = pressure;
        bound.plainWitness = plainWitness;
        bound.assumedCount = assumedCount;
        bound.witnessSize = witnessSize;

        bound.fastestWitness = fastestWitness;
        bound.slowestWitness = slowestWitness;
        return bound;
    }

    /** Returns a copy whose span starts {@code leadMs} earlier and ends {@code tailMs} later. */
    Bound pad(long newTag, long leadMs, long tailMs) {
        long addedMs = isUndetermined() ? leadMs : leadMs + tailMs;
        Bound bound = copy(newTag, minMs + addedMs, maxMs + addedMs);
        bound.events = events == null ? null : events.shift(leadMs, leadMs, tailMs);
        bound.pressure = pressure.shift(leadMs, leadMs, tailMs);
        return bound;
    }

    /** Returns a copy for a span that does not wait for these runs. */
    Bound abandon() {
        Bound bound = cutOff(0, 0, 0);
        bound.midRunCrashCount = 0;
        return bound;
    }

    /** Returns the same as {@link #abandon}, with a witness that ends after {@code endMs} if the runs can. */
    Bound abandonAfter(long endMs) {
        Bound bound = abandon();
        bound.setWitness(minMs > endMs ? plainWitness : slowestWitness);
        return bound;
    }

    /** Returns a copy for a span that ends within the given range, whatever its children do. */
    Bound cutOff(long newTag, long newMinMs, long newMaxMs) {
        Bound bound = copy(newTag, newMinMs, newMaxMs);
        bound.events = events == null ? null : events.endAt(newMinMs);
        bound.pressure = pressure.endAt(newMinMs);
        return bound;
    }

    /** Returns a bound whose additions may never happen. */
    Bound makeUncertain() {
        if (events == null) {
            return this;
        }
        Bound bound = copy(tag, minMs, maxMs);
        bound.events = events.makeUncertain();
        return bound;
    }

    Bound markGoal() {
        Bound bound = copy(tag, minMs, maxMs);
        bound.reachesGoal = true;
        return bound;
    }

    int countEvents() {
        return events == null ? 0 : events.size();
    }

    int countRequests() {
        return requests == null ? Integer.MAX_VALUE : Bits.countCommon(requests, requests);
    }

    /** Returns whether this bound covers every run of {@code other}, which is in the same chain. */
    boolean covers(Bound other) {
        return pathFaultCount <= other.pathFaultCount
                && sharedCount <= other.sharedCount
                && midRunCrashCount <= other.midRunCrashCount
                && (minMs <= other.minMs || isUndetermined())
                && maxMs >= other.maxMs
                && (sharedCount == 0 || Bits.containsAll(sharedFaults, other.sharedFaults))
                && (requests == null || (other.requests != null && Bits.containsAll(requests, other.requests)))
                && pressure.covers(other.pressure)
                && (events == null || events.covers(Objects.requireNonNull(other.events)));
    }
}
