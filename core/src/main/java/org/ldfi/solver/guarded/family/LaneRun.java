package org.ldfi.solver.guarded.family;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ResultTable;

/** The exact run of one span in every lane, as if each lane started it. Nothing changes it once it is in a cache. */
final class LaneRun {
    static final long[] NO_WORDS = {};

    /** A list of the results, whose lanes partition all lanes. */
    record Outcome(int result, LaneMask lanes, @Nullable Outcome next) {
        /** Returns {@code list} with {@code lanes}, which it does not have yet, added to those of {@code result}. */
        static @Nullable Outcome addLanes(@Nullable Outcome list, int result, LaneMask lanes) {
            if (lanes.isEmpty()) {
                return list;
            } else if (list == null) {
                return new Outcome(result, lanes, null);
            }
            return list.result == result
                    ? new Outcome(result, list.lanes.unite(lanes), list.next)
                    : new Outcome(list.result, list.lanes, addLanes(list.next, result, lanes));
        }
    }

    /** A list of the children, from the last one on. {@code lanes} start the child at {@code start}, which counts from the span's start. */
    record Step(
            Shape shape,
            int stage,
            LaneMask lanes,
            LaneTimes start,
            LaneRun run,
            @Nullable Step previous) {}

    /** A list of the guards that lead from the start of a rule to a state, from the last one on. */
    record History(long guard, @Nullable History previous) {}

    /** A list of the histories that no run has shown, with the lanes that have each. The history of a rule that has never run is null. */
    record Hypothesis(
            @Nullable History history,
            LaneMask lanes,
            @Nullable Hypothesis next) {}

    final Outcome outcomes;

    /** It has any value in the lanes whose result is unknown. */
    final LaneTimes duration;

    final @Nullable Step steps;

    /** The lanes that reach a hypothesis in this span or below it. */
    LaneMask hypotheses = LaneMask.NONE;

    /** Those of the span's own rule. */
    @Nullable
    Hypothesis ownHypotheses;

    /** For an attempt, the lanes in which a mid-run crash truncates its handler. */
    LaneMask truncatedHandlers = LaneMask.NONE;

    /** The lanes in which a mid-run crash truncates abandoned work of a handler that ends. Their steps differ from the spans of the real trace. */
    LaneMask inexactTraces = LaneMask.NONE;

    /** A bit set of the thresholds that this span or one below it tests, and an upper bound on the times of those tests. */
    long[] thresholds = NO_WORDS;

    int lastTestMs;

    /** The {@link LaneCounters#hashTests} under which this run is valid. */
    long testsHash;

    LaneAdditions additions = LaneAdditions.NONE;

    /** It is added to each hash of {@link #additions}, which a span with one adding child shares with that child. */
    long additionsSalt;

    /** Caches the lanes with a failed attempt in this span or below it. */
    @Nullable
    LaneMask failedAttempts;

    LaneRun(Outcome outcomes, LaneTimes duration, @Nullable Step steps) {
        this.outcomes = outcomes;
        this.duration = duration;
        this.steps = steps;
    }

    static LaneRun ofTest(LaneMask trueLanes) {
        Outcome outcomes = Outcome.addLanes(null, ResultTable.TRUE, trueLanes);
        outcomes = Outcome.addLanes(outcomes, ResultTable.FALSE, LaneMask.ALL.subtract(trueLanes));
        return new LaneRun(Objects.requireNonNull(outcomes), LaneTimes.ZERO, null);
    }

    LaneMask getLanes(int result) {
        Outcome outcome = outcomes;
        while (outcome != null && outcome.result != result) {
            outcome = outcome.next;
        }
        return outcome == null ? LaneMask.NONE : outcome.lanes;
    }

    int getResult(int lane) {
        Outcome outcome = outcomes;
        while (outcome.next != null && !outcome.lanes.hasLane(lane)) {
            outcome = outcome.next;
        }
        return outcome.result;
    }

    /** Returns the union of two bit sets, which is one of them if it can be. Each is empty or has one length. */
    static long[] uniteWords(long[] left, long[] right) {
        if (left.length == 0 || right.length == 0 || left == right) {
            return left.length == 0 ? right : left;
        }
        long[] union = left;
        for (int index = 0; index < left.length; index++) {
            if ((right[index] & ~left[index]) != 0) {
                union = union == left ? left.clone() : union;
                union[index] |= right[index];
            }
        }
        return union;
    }
}
