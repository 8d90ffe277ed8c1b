package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

/**
 * Bounds the times of the crashes that the labels of slots count.
 *
 * <p>A mid-run crash loses only the attempts that are open at its time, so it cannot lose two that follow each other. The <em>loss count</em>
 * of a label is a number of instances that crash between the start and the end of each of its runs. Counts add in a sequence, and the larger
 * one holds for spans in parallel. A span that ends before its operand keeps only the crashes that precede its own end.
 */
final class LossCounts {
    private LossCounts() {}

    /** Returns {@code label} with the count of those crashes of {@code operand} that certainly precede {@code endMs}. */
    static int keepEarlyLosses(RunGraph graph, int label, int operand, int endMs) {
        int count = graph.getLossCount(operand);
        while (count > 0 && findLossMs(graph, operand, count) >= endMs) {
            count--;
        }
        return (label & ~RunGraph.LOSS_MASK) | count * RunGraph.LOSS_UNIT;
    }

    /** Returns a time by which each run of {@code slot} has had {@code count} crashes. Requires a count from 1 to that of the slot. */
    private static int findLossMs(RunGraph graph, int slot, int count) {
        // The other values of a slot have keys near 0.
        int key = Integer.MIN_VALUE + count;
        int latestMs = graph.findValue(slot, key);
        if (latestMs == MemoTable.ABSENT) {
            latestMs = 0;
            for (int operation = graph.getFirstOperation(slot);
                    operation != START;
                    operation = graph.getNextOperation(operation)) {
                latestMs = Math.max(latestMs, findInOperation(graph, operation, count));
            }
            graph.storeValue(slot, key, latestMs);
        }
        return latestMs;
    }

    private static int findInOperation(RunGraph graph, int operation, int count) {
        int left = graph.getLeft(operation);
        int right = graph.getRight(operation);
        int timeMs = graph.getOperationMaxMs(operation);
        if (count <= graph.getLossCount(left)) {
            timeMs = Math.min(timeMs, findLossMs(graph, left, count));
        }
        int rightCount = graph.getOperator(operation) == RunGraph.SEQUENCE ? count - graph.getLossCount(left) : count;
        if (rightCount > 0 && rightCount <= graph.getLossCount(right)) {
            timeMs = Math.min(timeMs, graph.getMaxStartMs(operation) + findLossMs(graph, right, rightCount));
        }
        return Math.min(timeMs, MAX_MS);
    }
}
