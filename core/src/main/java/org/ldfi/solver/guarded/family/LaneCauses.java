package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.ldfi.lineage.FailurePath;
import org.ldfi.model.Cause;
import org.ldfi.model.Results;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.guarded.family.LaneRun.Outcome;
import org.ldfi.solver.guarded.family.LaneRun.Step;

/**
 * Finds the cause of each failing lane of a run. It shows {@link FailurePath} the lazy trace of one lane, as the {@link CauseFinder} does,
 * and gives the cause to all lanes that agree on what the tracer has read.
 */
final class LaneCauses {
    private static final Comparator<Step> TRACE_ORDER = Comparator.comparingInt(Step::stage)
            .thenComparing(step -> step.shape().spec.name());

    /** Which children of a rule or a race the tracer reads. */
    private enum Reading {
        ALL,
        /** Those that may explain the span's result. */
        SOURCES,
        /** The span is in a handler that succeeds too late: only the longest child that has a failed attempt. */
        SLOWEST
    }

    private final LaneEvaluator evaluator;
    private final Program program;

    private int lane;
    private LaneMask agreeing = LaneMask.NONE;

    LaneCauses(LaneEvaluator evaluator) {
        this.evaluator = evaluator;
        program = evaluator.program;
    }

    /** Leaves out the lanes whose lazy trace does not show their cause. */
    Map<Cause, LaneMask> groupByCause(LaneRun root, LaneMask failing) {
        Map<Cause, LaneMask> lanesByCause = new LinkedHashMap<>();
        for (LaneMask remaining = failing; !remaining.isEmpty(); remaining = remaining.subtract(agreeing)) {
            lane = remaining.getFirstLane();
            agreeing = remaining;
            Cause cause = CauseFinder.traceCause(
                    program, createNode(program.root.shape(), root, 0, CauseFinder.ROOT_END_MS, Reading.ALL));
            if (cause != null) {
                lanesByCause.merge(cause, agreeing, LaneMask::unite);
            }
            evaluator.traceCount++;
        }
        return lanesByCause;
    }

    private TraceNode createNode(Shape shape, LaneRun run, int stage, long endMs, Reading reading) {
        int result = run.getResult(lane);
        boolean isOnSlowestPath =
                reading == Reading.SLOWEST && (shape.kind != Shape.Kind.RPC || !program.isFailure(result));
        if (!isOnSlowestPath) {
            agreeing = agreeing.intersect(run.getLanes(result));
        } else if (shape.kind == Shape.Kind.RPC) {
            agreeing = agreeing.subtract(findFailures(run));
        }
        return new LazyTraceNode(
                shape.spec.name(), shape.spec.kind(), program.results.getName(result), stage, endMs, () -> {
                    if (isOnSlowestPath) {
                        return listSlowestChild(run, endMs);
                    }
                    return switch (shape.kind) {
                        case RULE, RACE -> listChildren(shape, run, endMs, reading);
                        case RPC, DEADLINE -> listOperand(shape, run, endMs);
                        default -> List.of();
                    };
                });
    }

    private List<TraceNode> listChildren(Shape shape, LaneRun run, long endMs, Reading reading) {
        boolean isAttemptGroup = CauseFinder.isAttemptGroup(shape);
        IntPredicate isRead = reading == Reading.ALL || isAttemptGroup
                ? result -> true
                : CauseFinder.selectResults(program, shape, run.getResult(lane));
        List<Step> steps = new ArrayList<>();
        for (Step step = run.steps; step != null; step = step.previous()) {
            LaneMask read = selectLanes(step.run(), isRead).intersect(step.lanes());
            agreeing = agreeing.selectAgreeing(read, lane);
            if (read.hasLane(lane)) {
                steps.add(step);
            }
        }
        steps.sort(TRACE_ORDER);
        List<TraceNode> children = new ArrayList<>(steps.size());
        int failedStage = isAttemptGroup ? -1 : Integer.MAX_VALUE;
        for (Step step : steps) {
            // The tracer reads all results in a step that follows a failure, to see whether it only compensates.
            Reading childReading = failedStage < step.stage() ? Reading.ALL : Reading.SOURCES;
            children.add(createNode(step.shape(), step.run(), step.stage(), endMs, childReading));
            failedStage =
                    program.isFailure(step.run().getResult(lane)) ? Math.min(failedStage, step.stage()) : failedStage;
        }
        return children;
    }

    /** Returns the child of an attempt or a deadline, if it has one. */
    private List<TraceNode> listOperand(Shape shape, LaneRun run, long endMs) {
        Step step = run.steps;
        if (step == null || step.shape() != shape.children[0]) {
            return List.of();
        } else if (shape.kind == Shape.Kind.RPC && shape.timeoutMs == 0) {
            throw new LaneTimes.UnsupportedRunException(
                    "the tracer takes an attempt that ends at time 0 for one without times");
        }
        agreeing = agreeing.selectAgreeing(step.lanes(), lane).selectAgreeing(run.truncatedHandlers, lane);
        if (!step.lanes().hasLane(lane)) {
            return List.of();
        } else if (run.truncatedHandlers.hasLane(lane)) {
            // The tracer reads nothing in a truncated handler.
            return List.of(new LazyTraceNode(
                    step.shape().spec.name(), step.shape().spec.kind(), Results.CRASHED, 0, endMs, List::of));
        }
        LaneMask late = evaluator.findLateLanes(step.run().duration.addConstant(2 * shape.latencyMs), shape.timeoutMs);
        boolean isLate = late.hasLane(lane);
        boolean isLateSuccess = isLate
                && shape.kind == Shape.Kind.RPC
                && !program.isFailure(step.run().getResult(lane));
        agreeing = agreeing.selectAgreeing(late, lane).selectAgreeing(findFailures(step.run()), lane);
        return List.of(createNode(
                step.shape(),
                step.run(),
                0,
                endMs + (isLate ? CauseFinder.END_DISTANCE_MS : -CauseFinder.END_DISTANCE_MS),
                isLateSuccess ? Reading.SLOWEST : Reading.SOURCES));
    }

    private List<TraceNode> listSlowestChild(LaneRun run, long endMs) {
        Step slowest = null;
        for (Step step = run.steps; step != null; step = step.previous()) {
            if (findFailedAttempts(step).hasLane(lane)
                    && (slowest == null || findSlowerLanes(step, slowest).hasLane(lane))) {
                slowest = step;
            }
        }
        for (Step step = run.steps; step != null; step = step.previous()) {
            LaneMask failed = findFailedAttempts(step);
            if (!failed.intersect(agreeing).isEmpty()) {
                agreeing =
                        agreeing.subtract(slowest == null ? failed : failed.intersect(findSlowerLanes(step, slowest)));
            }
        }
        agreeing = slowest == null ? agreeing : agreeing.intersect(findFailedAttempts(slowest));
        return slowest == null
                ? List.of()
                : List.of(createNode(slowest.shape(), slowest.run(), 0, endMs, Reading.SLOWEST));
    }

    /** Returns the lanes in which the tracer prefers {@code step} to {@code other}. Of two with one duration, it takes the first. */
    private LaneMask findSlowerLanes(Step step, Step other) {
        return evaluator.arrays.findEarlier(
                other.run().duration, step.run().duration.addConstant(TRACE_ORDER.compare(step, other) < 0 ? 1 : 0));
    }

    private LaneMask findFailedAttempts(Step step) {
        LaneRun run = step.run();
        LaneMask failed = run.failedAttempts;
        if (failed == null) {
            failed = step.shape().kind == Shape.Kind.RPC ? findFailures(run) : LaneMask.NONE;
            for (Step inner = run.steps; inner != null; inner = inner.previous()) {
                failed = failed.unite(findFailedAttempts(inner));
            }
            run.failedAttempts = failed;
        }
        return failed.intersect(step.lanes());
    }

    private LaneMask findFailures(LaneRun run) {
        return selectLanes(run, program::isFailure);
    }

    private static LaneMask selectLanes(LaneRun run, IntPredicate isSelectedResult) {
        LaneMask lanes = LaneMask.NONE;
        for (Outcome outcome = run.outcomes; outcome != null; outcome = outcome.next()) {
            lanes = isSelectedResult.test(outcome.result()) ? lanes.unite(outcome.lanes()) : lanes;
        }
        return lanes;
    }
}
