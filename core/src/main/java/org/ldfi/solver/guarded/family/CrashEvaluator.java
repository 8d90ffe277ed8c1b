package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.START;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.CrashPoints.Instance;

/**
 * Evaluates what a mid-run crash does to the attempts of its instance, and to their handlers.
 *
 * <p>An instance of a pool may crash at any time: each attempt may be served, refused or lost. An instance with a region of {@linkplain
 * CrashPoints points} crashes when one of them fires, so its other attempts are refused or lost only after a true test of its counter. In both
 * cases a handler may <em>stop</em> at each event, which gives it the result {@link ResultTable#CRASHED} and a duration that covers the crash.
 * Only a point is ever certain to lose an attempt, so the limit on {@link LossCounts} never leaves an evaluation without a run.
 */
final class CrashEvaluator {
    /** The values of {@link Frame#crashMode} that are no variable of an instance with points. */
    static final int ALIVE = -1;

    static final int POOLED = -2;

    /** The state in which a rule stops. */
    static final Shape.State STOP = new Shape.State(
            new int[0], new int[0], new long[0], new long[0], new Shape.State[0], true, ResultTable.CRASHED, 0);

    private final Evaluator evaluator;
    private final RunGraph graph;

    CrashEvaluator(Evaluator evaluator) {
        this.evaluator = evaluator;
        graph = evaluator.graph;
    }

    /** Returns a hash of what a span in a handler with {@code crashMode} depends on, besides its attempts. */
    long hashMode(int crashMode, Regions regions, FaultTrie[] tries, int capacity) {
        return HashCommon.murmurHash3(((long) crashMode << Integer.SIZE) + evaluator.sharedFaults.getCrashCode())
                + (crashMode == POOLED ? 0 : HashCommon.murmurHash3(regions.hashFaults(tries, -1L, capacity)));
    }

    /** Returns {@code table} with the run that stops before its span starts. */
    int addStop(int table) {
        int[] slots = new int[graph.getSlotCount(table) + 1];
        for (int index = 1; index < slots.length; index++) {
            slots[index] = graph.getSlot(table, index - 1);
        }
        slots[0] = graph.createLeaf(ResultTable.CRASHED, 0, 0);
        return graph.createTable(slots, slots.length, graph.getLastTestMs(table));
    }

    /** Adds the runs in which the instance crashes before the step of {@code frame}. Returns whether the step may also run. */
    boolean evaluateStep(Frame frame) {
        Shape point = findPoint(frame, frame.node.shape().subject);
        int region = point == null ? -1 : findRegion(frame, frame.tries, point);
        if (region >= 0 || frame.crashMode == POOLED) {
            // In a region, a parallel step with the same name may have used the fault.
            frame.addEnd(
                    RunGraph.createLabel(ResultTable.CRASHED, 0),
                    RunGraph.SEQUENCE,
                    Shape.NO_ID,
                    START,
                    START,
                    0,
                    0,
                    0,
                    0);
        }
        if (point == null || region < 0) {
            return true;
        }
        int fired = firePoint(frame, point, region, 0, 0);
        int label = RunGraph.createLabel(ResultTable.CRASHED, graph.getUsage(fired));
        frame.addEnd(label, RunGraph.SEQUENCE, point.id, START, fired, 0, 0, 0, 0);
        return !isCertain(frame, region);
    }

    /**
     * Returns the slot that follows {@code additions} in the runs in which the instance has or has not crashed before the request arrives, or
     * {@link MemoTable#ABSENT} if there are none.
     */
    int testArrival(Frame frame, int additions, boolean hasCrashed) {
        Shape shape = frame.node.shape();
        if (frame.crashMode == POOLED) {
            return hasCrashed ? frame.requireFault(additions, ActiveFaults.CRASHES_IN_MID_RUN) : additions;
        }
        int leaf = findTestResult(frame, hasCrashed, shape.latencyMs, shape.latencyMs);
        if (leaf == MemoTable.ABSENT) {
            return leaf;
        }
        int slot = graph.createSlot(0);
        int operator = shape.latencyMs < shape.timeoutMs ? RunGraph.DETACHED : RunGraph.LATE;
        graph.addOperation(
                slot, operator, getInstance(frame).test().shape().id, additions, leaf, shape.latencyMs, 0, 0, 0);
        return slot;
    }

    /** Adds the runs in which the instance crashes during the runs of {@code handler}. Returns whether these may also send a response. */
    boolean addLostRuns(Frame frame, int additions, int handler) {
        Shape shape = frame.node.shape();
        boolean hasStopped = graph.getResult(handler) == ResultTable.CRASHED;
        int label = graph.getLabel(handler) & Frame.LABEL_BITS;
        int operand = graph.createSlot(label);
        int minMs = graph.getMinMs(handler);
        int maxMs = graph.getMaxMs(handler);
        graph.addOperation(operand, RunGraph.SEQUENCE, shape.children[0].id, START, handler, 0, 0, minMs, maxMs);
        if (frame.crashMode == POOLED) {
            addLoss(frame, frame.requireFault(additions, ActiveFaults.CRASHES_IN_MID_RUN), operand, Shape.NO_ID, START);
            return !hasStopped;
        } else if (hasStopped && hasFiredPoint(frame, handler)) {
            addLoss(frame, additions, operand, Shape.NO_ID, START);
            return false;
        }
        int minEndMs = RunGraph.clampTime(shape.latencyMs + minMs);
        int maxEndMs = RunGraph.clampTime(shape.latencyMs + maxMs);
        int crashed = findTestResult(frame, true, minEndMs, maxEndMs);
        if (crashed != MemoTable.ABSENT) {
            addLoss(frame, additions, operand, getInstance(frame).test().shape().id, crashed);
        }
        Shape point = hasStopped ? null : findPoint(frame, CrashPoints.HANDLER_END);
        int region = point == null ? -1 : findRegion(frame, frame.handlerTries, point);
        if (point == null || region < 0) {
            return !hasStopped;
        } else if (frame.regions.fitsCapacity(
                graph.getUsage(handler) + frame.regions.getUnit(region), frame.capacity)) {
            addLoss(frame, additions, operand, point.id, firePoint(frame, point, region, minEndMs, maxEndMs));
        }
        return !isCertain(frame, region);
    }

    /** Adds the runs in which {@code event} follows those of a handler, and the attempt times out. */
    private void addLoss(Frame frame, int additions, int operand, int eventShapeId, int event) {
        Shape shape = frame.node.shape();
        int label = graph.getLabel(operand) + graph.getUsage(event);
        if (graph.getLossCount(operand) == 0 && evaluator.sharedFaults.maxLossBits > 0) {
            label += RunGraph.LOSS_UNIT;
        }
        int lost = graph.createSlot(label);
        graph.addOperation(
                lost,
                RunGraph.SEQUENCE,
                eventShapeId,
                operand,
                event,
                0,
                0,
                graph.getMinMs(operand),
                graph.getMaxMs(operand));
        frame.addEnd(
                RunGraph.createLabel(ResultTable.TIMEOUT, label),
                RunGraph.DETACHED,
                Shape.NO_ID,
                additions,
                lost,
                shape.latencyMs,
                0,
                shape.timeoutMs,
                shape.timeoutMs);
    }

    /** Returns the slot of {@code point} in which it fires, at a time from {@code minMs} to {@code maxMs}. */
    private int firePoint(Frame frame, Shape point, int region, int minMs, int maxMs) {
        Program.Node addition = getInstance(frame).addition();
        int added = graph.getSlot(evaluator.evaluateChild(frame, addition, frame.tries, 0, minMs, maxMs), 0);
        int slot = graph.createSlot(RunGraph.createLabel(ResultTable.OK, frame.regions.getUnit(region)));
        int kind = RunGraph.withFault(RunGraph.SEQUENCE, FaultTrie.REQUEST, region);
        graph.addOperation(slot, kind, point.children[0].id, START, added, 0, 0, 0, 0);
        return slot;
    }

    /** Returns the leaf of the instance's test with {@code result}, or {@link MemoTable#ABSENT} if its window rules that out. */
    private int findTestResult(Frame frame, boolean result, int minMs, int maxMs) {
        int table = evaluator.evaluateChild(frame, getInstance(frame).test(), frame.tries, 0, minMs, maxMs);
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            if ((graph.getResult(graph.getSlot(table, index)) == ResultTable.TRUE) == result) {
                return graph.getSlot(table, index);
            }
        }
        return MemoTable.ABSENT;
    }

    private boolean hasFiredPoint(Frame frame, int handler) {
        for (int region = 0; region < frame.regions.count; region++) {
            if (frame.regions.usesRegion(graph.getUsage(handler), region)
                    && evaluator.program.crashPoints.holdsPoints(frame.handlerTries[region])
                    && evaluator
                                    .program
                                    .crashPoints
                                    .findInstance(frame.handlerTries[region])
                                    .variable()
                            == frame.crashMode) {
                return true;
            }
        }
        return false;
    }

    private @Nullable Shape findPoint(Frame frame, int stepId) {
        return frame.crashMode == POOLED
                ? null
                : getInstance(frame).pointsByStep().get(stepId);
    }

    /** Returns the region among {@code tries} that has {@code point} and capacity for it, or -1. */
    private static int findRegion(Frame frame, FaultTrie[] tries, Shape point) {
        int region = frame.regions.count - 1;
        while (region >= 0
                && (!frame.regions.usesRegion(frame.capacity, region)
                        || tries[region].getChild(point.subject).isEmpty())) {
            region--;
        }
        return region;
    }

    /** Of two points of one instance, only the first need fire. */
    private boolean isCertain(Frame frame, int region) {
        return frame.regions.isCertain(region) && !evaluator.sharedFaults.hasTiedPoints();
    }

    private Instance getInstance(Frame frame) {
        return evaluator.program.crashPoints.getInstance(frame.crashMode);
    }
}
