package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.ResultTable;

/**
 * Decides whether a run can add twice to a counter that handlers test for zero first, as an idempotent write does. No addition precedes a
 * false test of that kind, so two such writes must tie. Windows cannot show that, since they mix the times of all runs.
 */
final class GuardedWrites {
    /** Stands for a time that has no bound, with either sign. */
    private static final long UNBOUNDED = MAX_MS;

    private static final int WORD_COUNT = 6;

    /**
     * The runs of a slot that have an addition. The bounds hold for those with exactly one. Each counts from the slot's start or its end.
     *
     * @param additionMs an upper bound on the time of the addition
     * @param testMs a lower bound on the time of the last false test
     */
    private record Writes(
            boolean mayAdd,
            boolean mayAddTwice,
            long additionMs,
            long additionFromEndMs,
            long testMs,
            long testFromEndMs) {
        static final Writes NONE = new Writes(false, false, -UNBOUNDED, -UNBOUNDED, UNBOUNDED, UNBOUNDED);
        static final Writes ANY = new Writes(true, true, UNBOUNDED, UNBOUNDED, -UNBOUNDED, -UNBOUNDED);

        Writes unite(Writes other) {
            return new Writes(
                    mayAdd || other.mayAdd,
                    mayAddTwice || other.mayAddTwice,
                    Math.max(additionMs, other.additionMs),
                    Math.max(additionFromEndMs, other.additionFromEndMs),
                    Math.min(testMs, other.testMs),
                    Math.min(testFromEndMs, other.testFromEndMs));
        }
    }

    private final Program program;
    private final RunGraph graph;
    private int counterIndex;

    GuardedWrites(Program program, RunGraph graph) {
        this.program = program;
        this.graph = graph;
    }

    /** Requires a slot that is no addition or test. */
    boolean mayAddTwice(int slot, int counter) {
        counterIndex = counter;
        return findWrites(slot).mayAddTwice;
    }

    private Writes findWrites(int slot) {
        if ((graph.getCounterFilter(slot) >> counterIndex & 1) == 0) {
            return Writes.NONE;
        }
        // The keys from -1 up belong to the other values of a slot.
        int key = -2 - counterIndex;
        int stored = graph.findValue(slot, key);
        if (stored != MemoTable.ABSENT) {
            return new Writes(
                    graph.read(stored) != 0,
                    graph.read(stored + 1) != 0,
                    graph.read(stored + 2),
                    graph.read(stored + 3),
                    graph.read(stored + 4),
                    graph.read(stored + 5));
        }
        Writes writes = Writes.NONE;
        for (int operation = graph.getFirstOperation(slot);
                operation != START && !writes.mayAddTwice;
                operation = graph.getNextOperation(operation)) {
            writes = writes.unite(composeWrites(operation));
        }
        stored = graph.allocate(WORD_COUNT);
        int[] words = {
            writes.mayAdd ? 1 : 0,
            writes.mayAddTwice ? 1 : 0,
            (int) writes.additionMs,
            (int) writes.additionFromEndMs,
            (int) writes.testMs,
            (int) writes.testFromEndMs
        };
        graph.writeRange(stored, words, WORD_COUNT);
        graph.storeValue(slot, key, stored);
        return writes;
    }

    private Writes composeWrites(int operation) {
        Writes left = findWrites(graph.getLeft(operation));
        Writes right = findRightWrites(operation);
        if (!left.mayAdd && !right.mayAdd) {
            return Writes.NONE;
        } else if (left.mayAddTwice
                || right.mayAddTwice
                || (left.mayAdd && right.mayAdd && mayTie(operation, left, right))) {
            return Writes.ANY;
        }
        long minMs = graph.getOperationMinMs(operation);
        long maxMs = graph.getOperationMaxMs(operation);
        boolean isSequence = graph.getOperator(operation) == RunGraph.SEQUENCE;
        Writes composed = Writes.NONE;
        if (left.mayAdd) {
            long gapMs = (long) graph.getDelayMs(operation) + graph.getTailMs(operation);
            int second = graph.getRight(operation);
            composed = new Writes(
                    true,
                    false,
                    left.additionMs,
                    raiseBound(left.additionFromEndMs, isSequence ? -gapMs - graph.getMinMs(second) : 0),
                    left.testMs,
                    isSequence
                            ? lowerBound(left.testFromEndMs, gapMs + graph.getMaxMs(second))
                            : lowerBound(left.testMs, maxMs));
        }
        if (right.mayAdd) {
            long additionMs = graph.getMaxStartMs(operation) == MAX_MS
                    ? UNBOUNDED
                    : raiseBound(right.additionMs, graph.getMaxStartMs(operation));
            long testMs = lowerBound(right.testMs, -graph.getMinStartMs(operation));
            composed = composed.unite(new Writes(
                    true,
                    false,
                    additionMs,
                    isSequence
                            ? raiseBound(right.additionFromEndMs, -graph.getTailMs(operation))
                            : raiseBound(additionMs, -minMs),
                    testMs,
                    isSequence
                            ? lowerBound(right.testFromEndMs, graph.getTailMs(operation))
                            : lowerBound(testMs, maxMs)));
        }
        return composed;
    }

    /** Returns whether the addition of each operand may be no earlier than the false test of the other. */
    private boolean mayTie(int operation, Writes left, Writes right) {
        boolean isSequence = graph.getOperator(operation) == RunGraph.SEQUENCE;
        long delayMs = graph.getDelayMs(operation);
        return delayMs == MAX_MS
                || (lowerBound(right.testMs, -delayMs) <= (isSequence ? left.additionFromEndMs : left.additionMs)
                        && (isSequence ? left.testFromEndMs : left.testMs) <= raiseBound(right.additionMs, delayMs));
    }

    private Writes findRightWrites(int operation) {
        int shapeId = graph.getShapeId(operation);
        if (shapeId != Shape.NO_ID && !Bits.get(program.shapesByCounter[counterIndex], shapeId)) {
            return Writes.NONE;
        }
        Writes writes;
        if (shapeId == Shape.NO_ID || !program.shapes[shapeId].isLeaf()) {
            writes = findWrites(graph.getRight(operation));
        } else {
            writes = program.shapes[shapeId].kind == Shape.Kind.COUNTER_ADD
                    ? new Writes(true, false, 0, 0, -UNBOUNDED, -UNBOUNDED)
                    : Writes.NONE;
        }
        if (!writes.mayAdd
                || graph.getOperator(operation) != RunGraph.SEQUENCE
                || !endsWithFalseTest(graph.getLeft(operation))) {
            return writes;
        }
        long testMs = Math.max(writes.testMs, -graph.getDelayMs(operation));
        long testFromEndMs =
                Math.max(writes.testFromEndMs, lowerBound(testMs, graph.getMaxMs(graph.getRight(operation))));
        return new Writes(true, writes.mayAddTwice, writes.additionMs, writes.additionFromEndMs, testMs, testFromEndMs);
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

    /** Adds {@code changeMs} to an upper bound. */
    private static long raiseBound(long boundMs, long changeMs) {
        return boundMs == UNBOUNDED ? UNBOUNDED : Math.max(1 - UNBOUNDED, Math.min(UNBOUNDED, boundMs + changeMs));
    }

    /** Subtracts {@code changeMs}, which may be saturated, from a lower bound. */
    private static long lowerBound(long boundMs, long changeMs) {
        return boundMs == -UNBOUNDED || changeMs >= MAX_MS ? -UNBOUNDED : -raiseBound(-boundMs, changeMs);
    }
}
