package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.guarded.family.LaneRun.History;
import org.ldfi.solver.guarded.family.LaneRun.Hypothesis;
import org.ldfi.solver.guarded.family.LaneRun.Outcome;
import org.ldfi.solver.guarded.family.LaneRun.Step;
import org.ldfi.solver.guarded.family.Program.Node;

/** Derives rules and races for the {@link LaneEvaluator}. A span that reaches a hypothesis never ends. */
final class LaneRules {
    /** The guard of a stage with a child that never ends. */
    private static final long NEVER_ENDS = Long.MIN_VALUE;

    /** A list of the states of a rule that some lanes are in, since {@code time}. */
    private record Position(
            Shape.State state,
            @Nullable History history,
            LaneMask lanes,
            LaneTimes time,
            @Nullable Position next) {}

    /** A list of the guards that the children of a stage have given so far. */
    private record Guard(
            long guard, LaneMask lanes, @Nullable Guard next) {}

    /** The run of a rule under construction. */
    private static final class Builder {
        @Nullable
        Outcome outcomes;

        @Nullable
        LaneTimes duration;

        @Nullable
        Step steps;

        /** The positions of the next stage. */
        @Nullable
        Position positions;

        @Nullable
        Hypothesis hypotheses;

        void enterState(Shape.@Nullable State state, @Nullable History history, LaneMask lanes, LaneTimes time) {
            if (state == null) {
                hypotheses = new Hypothesis(history, lanes, hypotheses);
                addEnd(Derivation.UNKNOWN, lanes, time);
            } else if (state.isEnd()) {
                addEnd(state.result(), lanes, time.addConstant(state.tailMs()));
            } else {
                positions = new Position(state, history, lanes, time, positions);
            }
        }

        void addEnd(int result, LaneMask lanes, LaneTimes time) {
            outcomes = Outcome.addLanes(outcomes, result, lanes);
            duration = duration == null ? time : duration.replaceLanes(lanes, time);
        }

        LaneRun build() {
            LaneRun run = new LaneRun(Objects.requireNonNull(outcomes), Objects.requireNonNull(duration), steps);
            run.ownHypotheses = hypotheses;
            for (Hypothesis hypothesis = hypotheses; hypothesis != null; hypothesis = hypothesis.next()) {
                run.hypotheses = run.hypotheses.unite(hypothesis.lanes());
            }
            return run;
        }
    }

    private final LaneEvaluator evaluator;

    LaneRules(LaneEvaluator evaluator) {
        this.evaluator = evaluator;
    }

    LaneRun deriveRule(Node node, FaultTrie faults, LaneTimes start) {
        Builder builder = new Builder();
        builder.enterState(node.shape().initialState, null, LaneMask.ALL, LaneTimes.ZERO);
        for (int stage = 0; builder.positions != null; stage++) {
            Position remaining = builder.positions;
            builder.positions = null;
            while (remaining != null) {
                remaining = deriveStage(builder, node, faults, start, stage, remaining);
            }
        }
        return builder.build();
    }

    /** Derives the children of the first of {@code positions} once for all that start them. Returns the other positions. */
    private @Nullable Position deriveStage(
            Builder builder, Node node, FaultTrie faults, LaneTimes start, int stage, Position positions) {
        Shape.State state = positions.state;
        LaneMask lanes = positions.lanes;
        LaneTimes time = positions.time;
        Position others = null;
        for (Position position = positions.next; position != null; position = position.next) {
            if (hasSameChildren(position.state, state)) {
                lanes = lanes.unite(position.lanes);
                time = time.replaceLanes(position.lanes, position.time);
            } else {
                others = new Position(position.state, position.history, position.lanes, position.time, others);
            }
        }
        Guard guards = null;
        long commonGuard = 0;
        LaneTimes length = LaneTimes.ZERO;
        for (int index = 0; index < state.childIndexes().length; index++) {
            Node child = node.children()[state.childIndexes()[index]];
            LaneTimes childStart = time.addConstant(state.offsetsMs()[index]);
            LaneRun run = child.shape().kind == Shape.Kind.LATENCY_TEST
                    ? deriveLatencyTest(child.shape(), builder.steps)
                    : evaluator.deriveChild(child, faults, start, childStart);
            builder.steps = new Step(
                    child.shape(), stage, lanes.subtract(findCrashedLanes(childStart)), childStart, run, builder.steps);
            length = length.selectLater(run.duration.addConstant(state.offsetsMs()[index]));
            if (run.outcomes.next() == null) {
                commonGuard = addGuards(commonGuard, getGuardTerm(state.slotKeys()[index], run.outcomes.result()));
            } else {
                guards = splitGuards(guards == null ? new Guard(0, lanes, null) : guards, state.slotKeys()[index], run);
            }
        }
        LaneTimes end = time.add(length);
        LaneMask stopped = findCrashedLanes(end).intersect(lanes);
        followGuard(builder, positions, NEVER_ENDS, stopped, end);
        for (Position position = positions; position != null; position = position.next) {
            if (positions.next == null || hasSameChildren(position.state, state)) {
                if (guards == null) {
                    followGuard(builder, position, commonGuard, position.lanes.subtract(stopped), end);
                }
                for (Guard guard = guards; guard != null; guard = guard.next) {
                    LaneMask selected = guard.lanes.intersect(positions.next == null ? LaneMask.ALL : position.lanes);
                    followGuard(
                            builder, position, addGuards(commonGuard, guard.guard), selected.subtract(stopped), end);
                }
            }
        }
        return others;
    }

    private LaneMask findCrashedLanes(LaneTimes time) {
        return evaluator.crashes == null ? LaneMask.NONE : evaluator.crashes.findCrashedLanes(time);
    }

    private static boolean hasSameChildren(Shape.State left, Shape.State right) {
        return Arrays.equals(left.childIndexes(), right.childIndexes())
                && Arrays.equals(left.offsetsMs(), right.offsetsMs())
                && Arrays.equals(left.slotKeys(), right.slotKeys());
    }

    private static void followGuard(Builder builder, Position position, long guard, LaneMask lanes, LaneTimes time) {
        if (!lanes.isEmpty() && guard == NEVER_ENDS) {
            builder.addEnd(Derivation.UNKNOWN, lanes, time);
        } else if (!lanes.isEmpty()) {
            builder.enterState(position.state.findSuccessor(guard), new History(guard, position.history), lanes, time);
        }
    }

    private @Nullable Guard splitGuards(Guard guards, long slotKey, LaneRun run) {
        Guard split = null;
        for (Outcome outcome = run.outcomes; outcome != null; outcome = outcome.next()) {
            long term = getGuardTerm(slotKey, outcome.result());
            for (Guard guard = guards; guard != null; guard = guard.next) {
                LaneMask lanes = guard.lanes.intersect(outcome.lanes());
                split = lanes.isEmpty() ? split : new Guard(addGuards(guard.guard, term), lanes, split);
            }
        }
        return split;
    }

    private long getGuardTerm(long slotKey, int result) {
        return result == Derivation.UNKNOWN ? NEVER_ENDS : evaluator.program.getGuardTerm(slotKey, result);
    }

    private static long addGuards(long left, long right) {
        return left == NEVER_ENDS || right == NEVER_ENDS ? NEVER_ENDS : left + right;
    }

    /** Only the root has such a test, so the first of {@code steps} is the entry. */
    private LaneRun deriveLatencyTest(Shape test, @Nullable Step steps) {
        Step entry = Objects.requireNonNull(steps);
        while (entry.previous() != null) {
            entry = entry.previous();
        }
        int atLeastMs = RunGraph.clampTime(((SpanKind.RunTest) test.spec.kind()).atLeast());
        return LaneRun.ofTest(evaluator.findLateLanes(entry.run().duration, atLeastMs - 1));
    }

    /** Applies the rule of {@link org.ldfi.lineage.graph.RaceTally}. */
    LaneRun deriveRace(Node node, FaultTrie faults, LaneTimes start) {
        Shape.Race race = Objects.requireNonNull(node.shape().race);
        Builder builder = new Builder();
        // The earliest ends of successes in order, and the lanes that have that many.
        LaneTimes[] ends = new LaneTimes[race.minSuccess()];
        LaneMask[] succeeded = new LaneMask[ends.length];
        Arrays.fill(ends, LaneTimes.NEVER);
        Arrays.fill(succeeded, LaneMask.NONE);
        LaneMask started = LaneMask.ALL;
        LaneMask crashed = LaneMask.NONE;
        LaneMask unknown = LaneMask.NONE;
        LaneTimes lastEnd = LaneTimes.ZERO;
        Outcome failures = new Outcome(race.failureResult(), LaneMask.ALL, null);
        int offsetMs = 0;
        for (Shape.Branch branch : race.branches()) {
            if (branch.offsetMs() > offsetMs) {
                offsetMs = branch.offsetMs();
                started = evaluator.findLateLanes(ends[ends.length - 1], Math.min(offsetMs, RunGraph.MAX_MS - 1));
                crashed = findCrashedLanes(LaneTimes.ofConstant(Math.min(offsetMs, RunGraph.MAX_MS - 1)));
            }
            if (started.isEmpty()) {
                break;
            } else if (branch.childIndex() < 0) {
                builder.hypotheses = new Hypothesis(
                        new History(branch.guard(), null), started.subtract(crashed), builder.hypotheses);
                unknown = unknown.unite(started);
                continue;
            }
            Node child = node.children()[branch.childIndex()];
            LaneTimes childStart = LaneTimes.ofConstant(offsetMs);
            LaneRun run = evaluator.deriveChild(child, faults, start, childStart);
            builder.steps = new Step(child.shape(), 0, started.subtract(crashed), childStart, run, builder.steps);
            LaneTimes end = run.duration.addConstant(offsetMs);
            lastEnd = lastEnd.selectLater(end);
            unknown = unknown.unite(run.getLanes(Derivation.UNKNOWN).intersect(started));
            failures = branch.isFailureSource() ? run.outcomes : failures;
            LaneMask successes = LaneMask.NONE;
            for (int result : race.successes()) {
                successes = successes.unite(run.getLanes(result));
            }
            insertSuccess(ends, succeeded, successes.intersect(started), end);
        }
        LaneMask failed = LaneMask.ALL.subtract(succeeded[ends.length - 1]);
        builder.duration = ends[ends.length - 1].selectEarlier(lastEnd);
        addSuccesses(builder, race, succeeded[ends.length - 1], builder.duration);
        builder.outcomes = Outcome.addLanes(builder.outcomes, Derivation.UNKNOWN, failed.intersect(unknown));
        for (Outcome failure = failures; failure != null; failure = failure.next()) {
            builder.outcomes = Outcome.addLanes(
                    builder.outcomes,
                    failure.result(),
                    failure.lanes().intersect(failed).subtract(unknown));
        }
        return builder.build();
    }

    private static void insertSuccess(LaneTimes[] ends, LaneMask[] succeeded, LaneMask lanes, LaneTimes end) {
        LaneTimes time = LaneTimes.NEVER.replaceLanes(lanes, end);
        for (int index = ends.length - 1; index >= 0; index--) {
            ends[index] = ends[index].selectEarlier(index == 0 ? time : ends[index - 1].selectLater(time));
            succeeded[index] = succeeded[index].unite(index == 0 ? lanes : succeeded[index - 1].intersect(lanes));
        }
    }

    /** Gives each of {@code lanes} the worst result among the successes that have ended at {@code end}. */
    private void addSuccesses(Builder builder, Shape.Race race, LaneMask lanes, LaneTimes end) {
        LaneMask remaining = lanes;
        for (int rank = race.successes().size() - 1; rank >= 0; rank--) {
            int result = race.successes().get(rank);
            LaneMask selected = rank == 0 ? remaining : LaneMask.NONE;
            for (Step step = builder.steps; step != null && rank > 0; step = step.previous()) {
                LaneMask ranked =
                        step.run().getLanes(result).intersect(step.lanes()).intersect(remaining);
                if (!ranked.isEmpty()) {
                    LaneTimes branchEnd = step.start().add(step.run().duration);
                    selected = selected.unite(ranked.subtract(evaluator.arrays.findEarlier(end, branchEnd)));
                }
            }
            builder.outcomes = Outcome.addLanes(builder.outcomes, result, selected);
            remaining = remaining.subtract(selected);
        }
    }
}
