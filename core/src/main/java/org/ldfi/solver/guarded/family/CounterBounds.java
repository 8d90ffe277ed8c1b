package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;
import static org.ldfi.solver.guarded.family.Windows.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.Program.Threshold;

/**
 * Narrows {@link Windows} to what the additions of some slots allow. If the slots cover the real runs, so does an evaluation with the new
 * windows. One thread uses an instance.
 *
 * <p>The <em>summary</em> of a slot for one threshold has the range of the number of additions, lower bounds on the times of the first
 * additions that a run may make, and upper bounds on the times of those that each run makes. Summaries are stored in the {@link RunGraph}.
 */
final class CounterBounds {
    /** The summary of runs without an addition or a true test. */
    static final int NO_EVENTS = 0;

    /** The times of further additions are not kept, so a higher threshold has a wide window. */
    private static final int MAX_TIME_COUNT = 128;

    private static final int MAX_COUNT = 0;
    private static final int MIN_COUNT = 1;

    /** A time by which each run has reached the threshold. A true test shows one too. */
    private static final int REACHED_MS = 2;

    private static final int HEADER_SIZE = 3;

    private final Program program;
    private final RunGraph graph;
    private final GuardedWrites guardedWrites;

    /** Summaries under construction: the union of the operations so far, and one operation. */
    private final int[] union = new int[HEADER_SIZE + 2 * MAX_TIME_COUNT];

    private final int[] composed = new int[union.length];
    private final IntArrayList operandSummaries = new IntArrayList();
    private Int2IntMap userCountsBySlot = Int2IntMaps.EMPTY_MAP;

    private int memoKey;
    private int counterIndex;
    private long[] usingShapes = {};
    private int atLeast;
    private int timeCount;

    CounterBounds(Evaluator evaluator) {
        program = evaluator.program;
        graph = evaluator.graph;
        guardedWrites = new GuardedWrites(evaluator);
    }

    /** Returns the part of {@code windows} that the runs of {@code roots} leave. */
    Windows narrowWindows(Windows windows, IntList roots, IntPredicate isSelected) {
        int[] fields = windows.fields().clone();
        int count = 0;
        for (int index = 0; index < fields.length; index += Windows.FIELD_COUNT) {
            System.arraycopy(fields, index, fields, count, Windows.FIELD_COUNT);
            if (!isSelected.test(fields[count + Windows.THRESHOLD]) || narrowWindow(fields, count, roots)) {
                count += Windows.FIELD_COUNT;
            }
        }
        return new Windows(Arrays.copyOf(fields, count));
    }

    /** Returns {@code windows} with those of {@code bounds} that the runs of {@code roots} need. The windows that it changes never close. */
    Windows widenWindows(Windows windows, Windows bounds, IntList roots) {
        IntArrayList fields = new IntArrayList(windows.fields());
        int[] needed = bounds.fields().clone();
        int start = 0;
        for (int index = 0; index < needed.length; index += Windows.FIELD_COUNT) {
            while (start < fields.size() && fields.getInt(start) < needed[index]) {
                start += Windows.FIELD_COUNT;
            }
            boolean isOpen = start < fields.size() && fields.getInt(start) == needed[index];
            if (narrowWindow(needed, index, roots)) {
                needed[index + Windows.LATEST_MS] = NEVER;
                if (!isOpen) {
                    fields.addElements(start, needed, index, Windows.FIELD_COUNT);
                } else if (needed[index + Windows.DEPTH] != fields.getInt(start + Windows.DEPTH)
                        || needed[index + Windows.EARLIEST_MS] < fields.getInt(start + Windows.EARLIEST_MS)) {
                    fields.setElements(start, needed, index, Windows.FIELD_COUNT);
                }
            }
        }
        return new Windows(fields.toIntArray());
    }

    /** Returns false if no run reaches the threshold. */
    private boolean narrowWindow(int[] fields, int start, IntList roots) {
        selectThreshold(fields[start + Windows.THRESHOLD]);
        boolean mayReach = false;
        for (int index = 0; index < roots.size() && !mayReach; index++) {
            mayReach = mayReachThreshold(roots.getInt(index));
        }
        if (!mayReach) {
            return false;
        } else if (timeCount == 0) {
            uniteSummaries(roots);
            fields[start + Windows.LATEST_MS] =
                    union[REACHED_MS] == NEVER ? fields[start + Windows.LATEST_MS] : Windows.ALWAYS;
            return true;
        }
        IntList slots = roots;
        int depth = 0;
        for (IntList children = findSoleUsers(slots); !children.isEmpty(); children = findSoleUsers(slots)) {
            slots = children;
            depth++;
        }
        uniteSummaries(slots);
        if (union[MAX_COUNT] < atLeast) {
            return false;
        }
        int earliestMs = Math.min(MAX_MS - 1, union[HEADER_SIZE + timeCount - 1]);
        int latestMs = union[REACHED_MS] >= MAX_MS ? NEVER : union[REACHED_MS];
        boolean hasSameDepth = depth == fields[start + Windows.DEPTH];
        fields[start + Windows.EARLIEST_MS] =
                hasSameDepth ? Math.max(earliestMs, fields[start + Windows.EARLIEST_MS]) : earliestMs;
        fields[start + Windows.LATEST_MS] =
                hasSameDepth ? Math.min(latestMs, fields[start + Windows.LATEST_MS]) : latestMs;
        fields[start + Windows.DEPTH] = depth;
        return true;
    }

    /** Selects the threshold of the other methods. */
    void selectThreshold(int thresholdIndex) {
        Threshold threshold = program.thresholds.get(thresholdIndex);
        memoKey = thresholdIndex + 1;
        counterIndex = threshold.counterIndex();
        usingShapes = program.shapesByCounter[counterIndex];
        atLeast = threshold.atLeast();
        timeCount = threshold.isFinal() ? 0 : Math.min(atLeast, MAX_TIME_COUNT);
        operandSummaries.clear();
    }

    /** Returns the summary of the right operand of {@code operation}. */
    int summarizeRight(int operation) {
        int slot = graph.getRight(operation);
        int shapeId = graph.getShapeId(operation);
        if (shapeId == Shape.NO_ID) {
            return summarizeSlot(slot);
        } else if (!Bits.get(usingShapes, shapeId) || (graph.getCounterFilter(slot) >> counterIndex & 1) == 0) {
            return NO_EVENTS;
        }
        int summary = graph.findValue(slot, memoKey);
        if (summary == MemoTable.ABSENT) {
            summary = graph.getFirstOperation(slot) == START
                    ? summarizeLeaf(program.shapes[shapeId], slot)
                    : computeSummary(slot);
            graph.storeValue(slot, memoKey, summary);
        }
        return summary;
    }

    /** Requires a slot that is no test or addition. */
    int summarizeSlot(int slot) {
        if ((graph.getCounterFilter(slot) >> counterIndex & 1) == 0) {
            return NO_EVENTS;
        }
        int summary = graph.findValue(slot, memoKey);
        if (summary == MemoTable.ABSENT) {
            summary = computeSummary(slot);
            graph.storeValue(slot, memoKey, summary);
        }
        return summary;
    }

    int getMaxCount(int summary) {
        return summary == NO_EVENTS ? 0 : graph.read(summary + MAX_COUNT);
    }

    /** Returns whether handlers test the counter for zero. */
    boolean isGuarded() {
        return program.guardedCounters.get(counterIndex);
    }

    boolean mayReachThreshold(int slot) {
        return getMaxCount(summarizeSlot(slot)) >= atLeast
                && (atLeast == 1 || !isGuarded() || guardedWrites.mayAddTwice(slot, counterIndex));
    }

    /** Returns whether each run reaches the threshold. */
    boolean reachesThreshold(int summary) {
        return summary != NO_EVENTS && graph.read(summary + REACHED_MS) != NEVER;
    }

    int getMinCount(int summary) {
        return summary == NO_EVENTS ? 0 : graph.read(summary + MIN_COUNT);
    }

    /** Returns a lower bound on the time of the first addition, or 0 if times are not kept. Requires a possible addition. */
    int getFirstTimeMs(int summary) {
        return timeCount == 0 ? 0 : graph.read(summary + HEADER_SIZE);
    }

    /** Returns the most additions that may be strictly earlier than {@code timeMs}, which is no bound if it is saturated. */
    int countAdditionsBefore(int summary, int timeMs) {
        int maxCount = getMaxCount(summary);
        int count = 0;
        while (count < Math.min(maxCount, timeCount)
                && (timeMs == MAX_MS || graph.read(summary + HEADER_SIZE + count) < timeMs)) {
            count++;
        }
        return count == timeCount ? maxCount : count;
    }

    private int summarizeLeaf(Shape shape, int slot) {
        Arrays.fill(union, 0, HEADER_SIZE + 1, 0);
        if (shape.kind == Shape.Kind.COUNTER_ADD) {
            union[MAX_COUNT] = 1;
            union[MIN_COUNT] = 1;
            union[REACHED_MS] = atLeast == 1 ? 0 : NEVER;
            union[HEADER_SIZE + MAX_TIME_COUNT] = 0;
        } else if (graph.getResult(slot) == ResultTable.TRUE
                && program.thresholds.get(shape.subject).atLeast() >= atLeast) {
            union[REACHED_MS] = -1;
        } else {
            return NO_EVENTS;
        }
        return storeUnion();
    }

    private int computeSummary(int slot) {
        int start = operandSummaries.size();
        int first = graph.getFirstOperation(slot);
        boolean hasEvents = false;
        for (int operation = first; operation != START; operation = graph.getNextOperation(operation)) {
            int left = summarizeSlot(graph.getLeft(operation));
            int right = summarizeRight(operation);
            operandSummaries.add(left);
            operandSummaries.add(right);
            hasEvents |= (left | right) != NO_EVENTS;
        }
        int summary = NO_EVENTS;
        if (hasEvents) {
            summary = findUnchangedSummary(first, start);
        }
        if (hasEvents && summary == NO_EVENTS) {
            int index = start;
            for (int operation = first; operation != START; operation = graph.getNextOperation(operation)) {
                composeSummaries(
                        operandSummaries.getInt(index),
                        operandSummaries.getInt(index + 1),
                        graph.getMinStartMs(operation),
                        graph.getMaxStartMs(operation));
                addToUnion(index == start);
                index += 2;
            }
            summary = storeUnion();
        }
        operandSummaries.size(start);
        return summary;
    }

    /** Returns the summary of one operand if each operation has just that one, unshifted, and otherwise {@link #NO_EVENTS}. */
    private int findUnchangedSummary(int first, int start) {
        int common = operandSummaries.getInt(start) | operandSummaries.getInt(start + 1);
        int index = start;
        for (int operation = first; operation != START; operation = graph.getNextOperation(operation)) {
            int left = operandSummaries.getInt(index++);
            int right = operandSummaries.getInt(index++);
            boolean isUnchanged = right == NO_EVENTS
                    ? left == common
                    : left == NO_EVENTS && right == common && (timeCount == 0 || graph.getMaxStartMs(operation) == 0);
            if (!isUnchanged) {
                return NO_EVENTS;
            }
        }
        return common;
    }

    private void uniteSummaries(IntList slots) {
        for (int index = 0; index < slots.size(); index++) {
            operandSummaries.add(summarizeSlot(slots.getInt(index)));
        }
        union[MAX_COUNT] = 0;
        for (int index = 0; index < slots.size(); index++) {
            composeSummaries(operandSummaries.getInt(index), NO_EVENTS, 0, 0);
            addToUnion(index == 0);
        }
        operandSummaries.clear();
    }

    /** Fills {@link #composed} with the additions of both summaries, of which {@code right} starts in the given range. */
    private void composeSummaries(int left, int right, int minStartMs, int maxStartMs) {
        int leftMax = getMaxCount(left);
        int rightMax = getMaxCount(right);
        int leftMin = getMinCount(left);
        int rightMin = getMinCount(right);
        composed[MAX_COUNT] = (int) Math.min(Integer.MAX_VALUE, (long) leftMax + rightMax);
        composed[MIN_COUNT] = (int) Math.min(Integer.MAX_VALUE, (long) leftMin + rightMin);
        int reachedMs = left == NO_EVENTS ? NEVER : graph.read(left + REACHED_MS);
        if (right != NO_EVENTS && graph.read(right + REACHED_MS) != NEVER) {
            reachedMs = Math.min(
                    reachedMs,
                    maxStartMs == MAX_MS ? MAX_MS : Math.min(MAX_MS, maxStartMs + graph.read(right + REACHED_MS)));
        }
        int leftCount = Math.min(leftMax, timeCount);
        int rightCount = Math.min(rightMax, timeCount);
        mergeTimes(left + HEADER_SIZE, leftCount, right + HEADER_SIZE, rightCount, minStartMs, HEADER_SIZE);
        mergeTimes(
                left + HEADER_SIZE + leftCount,
                Math.min(leftMin, timeCount),
                right + HEADER_SIZE + rightCount,
                Math.min(rightMin, timeCount),
                maxStartMs,
                HEADER_SIZE + MAX_TIME_COUNT);
        if (composed[MIN_COUNT] >= atLeast) {
            reachedMs = Math.min(
                    reachedMs, timeCount == atLeast ? composed[HEADER_SIZE + MAX_TIME_COUNT + atLeast - 1] : MAX_MS);
        }
        composed[REACHED_MS] = reachedMs;
    }

    private void mergeTimes(int left, int leftCount, int right, int rightCount, int shiftMs, int destination) {
        int count = Math.min(timeCount, leftCount + rightCount);
        int leftIndex = 0;
        int rightIndex = 0;
        for (int index = 0; index < count; index++) {
            int leftMs = leftIndex < leftCount ? graph.read(left + leftIndex) : NEVER;
            int rightMs = rightIndex < rightCount ? Math.min(MAX_MS, graph.read(right + rightIndex) + shiftMs) : NEVER;
            composed[destination + index] = Math.min(leftMs, rightMs);
            leftIndex += leftMs <= rightMs ? 1 : 0;
            rightIndex += leftMs <= rightMs ? 0 : 1;
        }
    }

    private void addToUnion(boolean isFirst) {
        int earlyCount = Math.min(composed[MAX_COUNT], timeCount);
        int knownCount = isFirst ? 0 : Math.min(union[MAX_COUNT], timeCount);
        for (int index = 0; index < earlyCount; index++) {
            int timeMs = composed[HEADER_SIZE + index];
            union[HEADER_SIZE + index] = index < knownCount ? Math.min(timeMs, union[HEADER_SIZE + index]) : timeMs;
        }
        union[MAX_COUNT] = isFirst ? composed[MAX_COUNT] : Math.max(union[MAX_COUNT], composed[MAX_COUNT]);
        union[MIN_COUNT] = isFirst ? composed[MIN_COUNT] : Math.min(union[MIN_COUNT], composed[MIN_COUNT]);
        union[REACHED_MS] = isFirst ? composed[REACHED_MS] : Math.max(union[REACHED_MS], composed[REACHED_MS]);
        int lateStart = HEADER_SIZE + MAX_TIME_COUNT;
        for (int index = lateStart; index < lateStart + Math.min(union[MIN_COUNT], timeCount); index++) {
            union[index] = isFirst ? composed[index] : Math.max(union[index], composed[index]);
        }
    }

    private int storeUnion() {
        if (union[MAX_COUNT] == 0 && union[REACHED_MS] == NEVER) {
            return NO_EVENTS;
        }
        int earlyCount = Math.min(union[MAX_COUNT], timeCount);
        int lateCount = Math.min(union[MIN_COUNT], timeCount);
        int summary = graph.allocate(HEADER_SIZE + earlyCount + lateCount);
        for (int index = 0; index < HEADER_SIZE + earlyCount; index++) {
            graph.write(summary + index, union[index]);
        }
        for (int index = 0; index < lateCount; index++) {
            graph.write(summary + HEADER_SIZE + earlyCount + index, union[HEADER_SIZE + MAX_TIME_COUNT + index]);
        }
        return summary;
    }

    /** Returns the slots of the children that use the counter, if no run of {@code slots} has two and none is a test or an addition. */
    private IntList findSoleUsers(IntList slots) {
        IntArrayList children = new IntArrayList();
        userCountsBySlot = new Int2IntOpenHashMap();
        for (int index = 0; index < slots.size(); index++) {
            if (countUsers(slots.getInt(index), children) > 1) {
                return IntList.of();
            }
        }
        return children;
    }

    /** Returns the most children with the counter that a run of {@code slot} has. Each test and addition counts as two. */
    private int countUsers(int slot, IntArrayList children) {
        if (userCountsBySlot.containsKey(slot)) {
            return userCountsBySlot.get(slot);
        }
        int maxCount = 0;
        for (int operation = graph.getFirstOperation(slot);
                operation != START && maxCount < 2;
                operation = graph.getNextOperation(operation)) {
            int right = graph.getRight(operation);
            int shapeId = graph.getShapeId(operation);
            int count = countUsers(graph.getLeft(operation), children);
            if (shapeId == Shape.NO_ID) {
                count += countUsers(right, children);
            } else if (Bits.get(usingShapes, shapeId)) {
                count += program.shapes[shapeId].isLeaf() ? 2 : 1;
                if (!children.contains(right)) {
                    children.add(right);
                }
            }
            maxCount = Math.max(maxCount, count);
        }
        userCountsBySlot.put(slot, maxCount);
        return maxCount;
    }
}
