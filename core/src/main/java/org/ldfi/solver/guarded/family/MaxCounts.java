package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.START;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import org.ldfi.solver.guarded.family.Program.Threshold;

/**
 * Bounds the additions to all counters in one traversal, to close the windows of the thresholds that they cannot reach. That is far
 * quicker than a {@link CounterBounds} summary for each of hundreds of thresholds. One thread uses an instance.
 *
 * <p>A <em>vector</em> is stored in the {@link RunGraph} as its length and its sorted entries. An entry packs a counter's index and a count.
 */
final class MaxCounts {
    private static final int COUNT_BITS = 10;

    /** This count stands for any greater one too. */
    private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;

    /** The vector without entries. The fields of {@link RunGraph#START} are zero, so its length is too. */
    private static final int ZERO = START;

    /** No threshold has this key. */
    private static final int VALUE_KEY = -1;

    private final Program program;
    private final RunGraph graph;
    private final IntArrayList operandVectors = new IntArrayList();
    private final int[] sum;
    private int[] maximum;
    private int[] spare;

    MaxCounts(Program program, RunGraph graph) {
        this.program = program;
        this.graph = graph;
        sum = new int[program.shapesByCounter.length];
        maximum = new int[sum.length];
        spare = new int[sum.length];
    }

    /**
     * Returns whether some run of {@code roots} may reach a threshold.
     *
     * @param areTestsFalse whether the threshold's tests were false in the evaluation, so that it needs its {@linkplain OpeningCounts opening count}
     */
    IntPredicate findReachableThresholds(IntList roots, boolean areTestsFalse) {
        operandVectors.clear();
        int[] counts = new int[sum.length];
        for (int root : roots) {
            int vector = findVector(root, Shape.NO_ID);
            for (int index = 1; index <= graph.read(vector); index++) {
                int entry = graph.read(vector + index);
                counts[entry >>> COUNT_BITS] = Math.max(counts[entry >>> COUNT_BITS], entry & MAX_COUNT);
            }
        }
        return index -> {
            Threshold threshold = program.thresholds.get(index);
            return counts[threshold.counterIndex()]
                    >= Math.min(areTestsFalse ? program.openingCounts[index] : threshold.atLeast(), MAX_COUNT);
        };
    }

    private int findVector(int slot, int shapeId) {
        if (graph.getCounterFilter(slot) == 0) {
            return ZERO;
        }
        int vector = graph.findValue(slot, VALUE_KEY);
        if (vector == MemoTable.ABSENT) {
            vector = graph.getFirstOperation(slot) == START
                    ? createLeafVector(program.shapes[shapeId])
                    : computeVector(slot);
            graph.storeValue(slot, VALUE_KEY, vector);
        }
        return vector;
    }

    private int createLeafVector(Shape shape) {
        maximum[0] = shape.counterIndex << COUNT_BITS | 1;
        return shape.kind == Shape.Kind.COUNTER_ADD ? storeVector(1) : ZERO;
    }

    private int computeVector(int slot) {
        int start = operandVectors.size();
        int sole = ZERO;
        boolean isSole = true;
        for (int operation = graph.getFirstOperation(slot);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            int left = findVector(graph.getLeft(operation), Shape.NO_ID);
            int right = findVector(graph.getRight(operation), graph.getShapeId(operation));
            if ((left | right) != ZERO) {
                isSole &= (left == ZERO || right == ZERO) && (sole == ZERO || sole == (left | right));
                sole = left | right;
                operandVectors.add(left);
                operandVectors.add(right);
            }
        }
        int length = 0;
        for (int index = start; !isSole && index < operandVectors.size(); index += 2) {
            length = raiseMaximum(length, addVectors(operandVectors.getInt(index), operandVectors.getInt(index + 1)));
        }
        operandVectors.size(start);
        return isSole ? sole : storeVector(length);
    }

    /** Fills {@link #sum}, and returns its length. */
    private int addVectors(int left, int right) {
        int leftIndex = left + 1;
        int rightIndex = right + 1;
        int leftEnd = leftIndex + graph.read(left);
        int rightEnd = rightIndex + graph.read(right);
        int length = 0;
        while (leftIndex < leftEnd && rightIndex < rightEnd) {
            int first = graph.read(leftIndex);
            int second = graph.read(rightIndex);
            int order = (first >>> COUNT_BITS) - (second >>> COUNT_BITS);
            sum[length++] = order == 0
                    ? (first & ~MAX_COUNT) | Math.min(MAX_COUNT, (first & MAX_COUNT) + (second & MAX_COUNT))
                    : Math.min(first, second);
            leftIndex += order <= 0 ? 1 : 0;
            rightIndex += order >= 0 ? 1 : 0;
        }
        graph.readRange(leftIndex, sum, length, leftEnd - leftIndex);
        length += leftEnd - leftIndex;
        graph.readRange(rightIndex, sum, length, rightEnd - rightIndex);
        return length + rightEnd - rightIndex;
    }

    /** Raises {@link #maximum} to {@link #sum}, and returns its new length. */
    private int raiseMaximum(int maximumLength, int sumLength) {
        int maximumIndex = 0;
        int sumIndex = 0;
        int length = 0;
        while (maximumIndex < maximumLength && sumIndex < sumLength) {
            int first = maximum[maximumIndex];
            int second = sum[sumIndex];
            int order = (first >>> COUNT_BITS) - (second >>> COUNT_BITS);
            spare[length++] = order == 0 ? Math.max(first, second) : Math.min(first, second);
            maximumIndex += order <= 0 ? 1 : 0;
            sumIndex += order >= 0 ? 1 : 0;
        }
        System.arraycopy(maximum, maximumIndex, spare, length, maximumLength - maximumIndex);
        length += maximumLength - maximumIndex;
        System.arraycopy(sum, sumIndex, spare, length, sumLength - sumIndex);
        int[] raised = spare;
        spare = maximum;
        maximum = raised;
        return length + sumLength - sumIndex;
    }

    private int storeVector(int length) {
        int vector = graph.allocate(1 + length);
        graph.write(vector, length);
        graph.writeRange(vector + 1, maximum, length);
        return vector;
    }
}
