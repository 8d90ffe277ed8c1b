package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.solver.guarded.bounds.Bound;

/** A guess at how to reach a point of the call tree. It is immutable. */
final class WitnessPath {
    /** A witness path to the start of a handler. */
    record HandlerWitnessPath(Child.Rpc rpc, WitnessPath witnessPath) {}

    /**
     * The runs of one span on the witness path.
     *
     * @param testOwner if set, the witness path needs only this rule's own counter tests to be false, as the bound assumes
     */
    record Segment(
            @Nullable Segment previous,
            Bound bound,
            Site site,
            @Nullable Rule testOwner) {}

    /** An assumed counter threshold takes further faults that the witness does not name. */
    private static final int ASSUMPTION_COST = 16;

    /** The target's time is part of an experiment's price, so a crash is better than waiting for a long timeout. */
    private static final long MS_PER_COST = 2000;

    private static final long MAX_TIME_COST = 4;

    final Site site;

    /** Ranks witness paths; lower is more likely to be real. */
    final int cost;

    final long timeMs;

    /** The witness path to the start of the enclosing handler, or null in the client. */
    final @Nullable HandlerWitnessPath caller;

    final @Nullable Segment lastSegment;

    private WitnessPath(
            Site site, int cost, long timeMs, @Nullable HandlerWitnessPath caller, @Nullable Segment lastSegment) {
        this.site = site;
        this.cost = cost;
        this.timeMs = timeMs;
        this.caller = caller;
        this.lastSegment = lastSegment;
    }

    static WitnessPath createRoot(Site root) {
        return new WitnessPath(root, 0, 0, null, null);
    }

    /** A path fault acts in one span, so it disturbs the other witnesses of a pack less than a crash does. */
    static int getCost(Bound bound) {
        return 4 * bound.getPathFaultCount()
                + 5 * bound.getSharedCount()
                + ASSUMPTION_COST * bound.getAssumedCount()
                + (int) Math.min(MAX_TIME_COST, bound.getMinMs() / MS_PER_COST);
    }

    /** Returns whether the witness path assumes no true counter test, and takes few faults. */
    boolean isCheap() {
        return cost < ASSUMPTION_COST;
    }

    /** Returns the sum of {@code getCount} over the bounds on the witness path. */
    int sumCounts(ToIntFunction<Bound> getCount) {
        int sum = 0;
        for (Segment segment = lastSegment; segment != null; segment = segment.previous()) {
            sum += getCount.applyAsInt(segment.bound());
        }
        return sum;
    }

    /** Continues with the runs of {@code bound}. See {@link Segment} for {@code testOwner}. */
    WitnessPath extend(Bound bound, @Nullable Rule testOwner) {
        Segment segment = bound.getWitness() == null ? lastSegment : new Segment(lastSegment, bound, site, testOwner);
        return new WitnessPath(site, cost + getCost(bound), timeMs + bound.getMinMs(), caller, segment);
    }

    /** Continues to the start of a child or handler that runs at {@code newSite}. */
    WitnessPath enter(Site newSite, long delayMs, @Nullable HandlerWitnessPath newCaller) {
        return new WitnessPath(newSite, cost, timeMs + delayMs, newCaller, lastSegment);
    }

    static IntList unionFaults(IntList first, IntList second) {
        if (second.isEmpty()) {
            return first;
        }
        IntList union = new IntArrayList(first);
        for (int index = 0; index < second.size(); index++) {
            if (!union.contains(second.getInt(index))) {
                union.add(second.getInt(index));
            }
        }
        return union;
    }
}
