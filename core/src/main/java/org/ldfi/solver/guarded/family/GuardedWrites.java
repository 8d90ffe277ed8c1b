package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.Timing.Range;

/**
 * Decides whether a run can add twice to a counter that handlers test for zero first, as an idempotent write does. No addition precedes a
 * false test of that kind, so two such writes must tie. Windows cannot show that, since they mix the times of all runs.
 *
 * <p>Timeouts and backoffs put the times of a write into a few narrow ranges, which are far apart. So a slot has several {@link Timing}s.
 */
final class GuardedWrites {
    private static final int MAX_TIMING_COUNT = 8;

    /** Past this many slots in one call, each further slot has a single range of durations. Most of a large graph may precede a write. */
    private static final int MAX_VISIT_COUNT = 2000;

    /** The key of a slot's durations. The lower keys are those of the counters, and the higher ones belong to other classes. */
    private static final int DURATIONS_KEY = -2;

    /** Stands for the timings of a slot with a run that may add twice. */
    private static final int MAY_ADD_TWICE = START;

    private static final Range UNTIL_ZERO = new Range(-MAX_MS, 0);
    private static final List<Timing> UNGUARDED_ADDITION = List.of(new Timing(Range.ZERO, 0, UNTIL_ZERO, UNTIL_ZERO));

    private final Program program;
    private final RunGraph graph;
    private final ActiveFaults sharedFaults;
    private int counterIndex;
    private int maxTimingCount;
    private int visitCount;

    GuardedWrites(Evaluator evaluator) {
        program = evaluator.program;
        graph = evaluator.graph;
        sharedFaults = evaluator.sharedFaults;
    }

    /** Requires a slot of the last evaluation that is no addition or test. */
    boolean mayAddTwice(int slot, int counter) {
        counterIndex = counter;
        visitCount = 0;
        // One timing for each slot is far quicker, and often enough.
        maxTimingCount = 1;
        if (findWrites(slot) != null) {
            return false;
        }
        maxTimingCount = MAX_TIMING_COUNT;
        return findWrites(slot) == null;
    }

    /** Returns the timings of the runs of {@code slot} with one addition, or null if a run may have two. */
    private @Nullable List<Timing> findWrites(int slot) {
        if ((graph.getCounterFilter(slot) >> counterIndex & 1) == 0) {
            return List.of();
        }
        int key = DURATIONS_KEY - 2 * counterIndex - (maxTimingCount == 1 ? 1 : 2);
        int stored = graph.findValue(slot, key);
        if (stored != MemoTable.ABSENT) {
            return stored == MAY_ADD_TWICE ? null : Timing.readTimings(graph, stored);
        }
        List<Timing> writes = new ArrayList<>();
        for (int operation = graph.getFirstOperation(slot);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            if (!addWrites(writes, operation)) {
                graph.storeValue(slot, key, MAY_ADD_TWICE);
                return null;
            }
        }
        graph.storeValue(slot, key, Timing.storeTimings(graph, writes));
        return writes;
    }

    /** Returns false if a run of {@code operation} may add twice. */
    private boolean addWrites(List<Timing> writes, int operation) {
        List<Timing> leftWrites = findWrites(graph.getLeft(operation));
        List<Timing> rightWrites = leftWrites == null ? null : findRightWrites(operation);
        if (leftWrites == null || rightWrites == null || mayTie(operation, leftWrites, rightWrites)) {
            return false;
        }
        if (!leftWrites.isEmpty()) {
            addRuns(writes, operation, leftWrites, findDurations(graph.getRight(operation)), true);
        }
        if (!rightWrites.isEmpty()) {
            addRuns(writes, operation, findDurations(graph.getLeft(operation)), rightWrites, false);
        }
        return true;
    }

    private void addRuns(List<Timing> writes, int operation, List<Timing> lefts, List<Timing> rights, boolean isLeft) {
        boolean isSequence = graph.getOperator(operation) == RunGraph.SEQUENCE;
        int delayMs = graph.getDelayMs(operation);
        Range tail = Range.ZERO.addConstant(graph.getTailMs(operation));
        for (Timing left : lefts) {
            for (Timing right : rights) {
                Range duration = composeDurations(operation, left, right);
                if (duration == null) {
                    continue;
                }
                Range write = isLeft
                        ? left.write()
                        : (isSequence ? right.write().add(left.duration()) : right.write()).addConstant(delayMs);
                Range writeFromEnd = write.subtract(duration);
                if (isSequence) {
                    Range fromRightEnd = isLeft
                            ? left.writeFromEnd().subtract(right.duration().addConstant(delayMs))
                            : right.writeFromEnd();
                    writeFromEnd = writeFromEnd.intersect(fromRightEnd.subtract(tail));
                } else if (isLeft) {
                    writeFromEnd = writeFromEnd.intersect(left.writeFromEnd().add(UNTIL_ZERO));
                }
                long neededFaults = left.neededFaults() | right.neededFaults();
                Timing.addTiming(writes, new Timing(duration, neededFaults, write, writeFromEnd), maxTimingCount);
            }
        }
    }

    /** Returns the durations of the runs of {@code operation} whose operands have these timings, or null if there is no such run. */
    private @Nullable Range composeDurations(int operation, Timing left, Timing right) {
        if (!sharedFaults.mayHaveFaults(left.neededFaults() | right.neededFaults())) {
            return null;
        }
        Range duration = new Range(graph.getOperationMinMs(operation), graph.getOperationMaxMs(operation));
        int operator = graph.getOperator(operation);
        Range end = right.duration().addConstant(graph.getDelayMs(operation));
        if (operator == RunGraph.SEQUENCE) {
            duration = duration.intersect(left.duration().add(end).addConstant(graph.getTailMs(operation)));
        } else if (operator == RunGraph.PARALLEL) {
            duration = duration.intersect(new Range(
                    Math.max(left.duration().minMs(), end.minMs()),
                    Math.max(left.duration().maxMs(), end.maxMs())));
        }
        boolean isInTime = operator == RunGraph.LATE
                && graph.getFirstOperation(graph.getRight(operation)) != START
                && right.duration().maxMs() < Math.min(MAX_MS, graph.getLimitMs(operation) + 1);
        return isInTime || duration.isEmpty() ? null : duration;
    }

    /** Returns timings that cover all runs of {@code slot}. */
    private List<Timing> findDurations(int slot) {
        Range range = new Range(graph.getMinMs(slot), graph.getMaxMs(slot));
        Timing whole = Timing.ofDuration(range, graph.getNeededFaults(slot));
        if (maxTimingCount == 1 || range.maxMs() - range.minMs() <= whole.getResolutionMs()) {
            return List.of(whole);
        }
        int stored = graph.findValue(slot, DURATIONS_KEY);
        if (stored != MemoTable.ABSENT) {
            return Timing.readTimings(graph, stored);
        } else if (++visitCount > MAX_VISIT_COUNT) {
            return List.of(whole);
        }
        List<Timing> durations = new ArrayList<>();
        for (int operation = graph.getFirstOperation(slot);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            List<Timing> rights = findDurations(graph.getRight(operation));
            for (Timing left : findDurations(graph.getLeft(operation))) {
                for (Timing right : rights) {
                    Range duration = composeDurations(operation, left, right);
                    if (duration != null) {
                        Timing.addTiming(
                                durations,
                                Timing.ofDuration(duration, left.neededFaults() | right.neededFaults()),
                                maxTimingCount);
                    }
                }
            }
        }
        graph.storeValue(slot, DURATIONS_KEY, Timing.storeTimings(graph, durations));
        return durations;
    }

    /** Returns whether the addition of each operand may be no earlier than the false test of the other. */
    private boolean mayTie(int operation, List<Timing> leftWrites, List<Timing> rightWrites) {
        boolean isSequence = graph.getOperator(operation) == RunGraph.SEQUENCE;
        for (Timing left : leftWrites) {
            for (Timing right : rightWrites) {
                Range rightWrite = right.write().addConstant(graph.getDelayMs(operation));
                if (rightWrite.measureGapMs(isSequence ? left.writeFromEnd() : left.write()) == 0
                        && composeDurations(operation, left, right) != null) {
                    return true;
                }
            }
        }
        return false;
    }

    private @Nullable List<Timing> findRightWrites(int operation) {
        int shapeId = graph.getShapeId(operation);
        if (shapeId != Shape.NO_ID && !Bits.get(program.shapesByCounter[counterIndex], shapeId)) {
            return List.of();
        }
        List<Timing> writes;
        if (shapeId == Shape.NO_ID || !program.shapes[shapeId].isLeaf()) {
            writes = findWrites(graph.getRight(operation));
        } else {
            writes = program.shapes[shapeId].kind == Shape.Kind.COUNTER_ADD ? UNGUARDED_ADDITION : List.of();
        }
        if (writes == null
                || writes.isEmpty()
                || graph.getOperator(operation) != RunGraph.SEQUENCE
                || !endsWithFalseTest(graph.getLeft(operation))) {
            return writes;
        }
        Range afterTest = new Range(-graph.getDelayMs(operation), MAX_MS);
        List<Timing> guarded = new ArrayList<>(writes.size());
        for (Timing timing : writes) {
            guarded.add(new Timing(
                    timing.duration(),
                    timing.neededFaults(),
                    timing.write().intersect(afterTest),
                    timing.writeFromEnd().intersect(afterTest.subtract(timing.duration()))));
        }
        return guarded;
    }

    /** Returns whether each run of {@code prefix} ends with a test that finds the counter at zero. */
    private boolean endsWithFalseTest(int prefix) {
        for (int operation = graph.getFirstOperation(prefix);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            int shapeId = graph.getShapeId(operation);
            if (shapeId == Shape.NO_ID
                    || graph.getOperator(operation) != RunGraph.SEQUENCE
                    || graph.getResult(graph.getRight(operation)) != ResultTable.FALSE
                    || !program.isZeroTest(program.shapes[shapeId], counterIndex)) {
                return false;
            }
        }
        return prefix != START;
    }
}
