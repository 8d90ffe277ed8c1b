package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.State;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.guarded.family.Program.Node;

/** Evaluates a rule by following its states. The lists of slots that lead to a state are ranges of one stack. */
final class RuleEvaluator {
    /** Past this many combinations of results, a join no longer tells them apart, and every successor is possible. */
    private static final int MAX_JOIN_WIDTH = 192;

    /** Stand for the guard of a stage with a child that never ends, and for any guard. */
    private static final long NEVER_ENDS = Long.MIN_VALUE;

    private static final long ANY_GUARD = Long.MAX_VALUE;

    /** Stands for the guard of a stage with a child that a mid-run crash has stopped. */
    private static final long STOPPED = Long.MIN_VALUE + 1;

    /** The children that the states from a rule's start have started, and the classes that can take those states. */
    private record History(List<Shape> started, BitSet classes) {}

    private final Evaluator evaluator;
    private final RunGraph graph;

    private int[] slots = new int[64];
    private long[] guards = new long[slots.length];
    private int stackSize;

    /** In a rule with several {@link Shape#entryRanges}, the durations of the first child in the runs that are being followed. */
    private Rule.DurationRange entryRange = Rule.DurationRange.WHOLE.get(0);

    RuleEvaluator(Evaluator evaluator) {
        this.evaluator = evaluator;
        graph = evaluator.graph;
    }

    /** Discards what an abandoned evaluation has left. */
    void reset() {
        stackSize = 0;
    }

    void evaluateRule(Frame frame) {
        Shape.State state = frame.node.shape().initialState;
        Rule rule = Objects.requireNonNull(frame.node.rule());
        if (state == null) {
            if (!evaluator.isDetermined) {
                frame.addHypothesis(START, evaluator.getHypothesisBits(rule, rule.key), evaluator.sought != null);
            }
        } else if (state.isEnd()) {
            int label = RunGraph.createLabel(state.result(), 0);
            frame.addEnd(
                    label,
                    RunGraph.SEQUENCE,
                    Shape.NO_ID,
                    START,
                    START,
                    0,
                    state.tailMs(),
                    state.tailMs(),
                    state.tailMs());
        } else {
            List<Rule.DurationRange> ranges = frame.node.shape().entryRanges;
            int start = stackSize;
            for (int index = 0; index < ranges.size(); index++) {
                entryRange = ranges.size() > 1 ? ranges.get(index) : entryRange;
                push(START, 0);
                followState(
                        frame,
                        state,
                        evaluator.sought != null ? rule.initialState : null,
                        start,
                        evaluator.countsMissedFaults
                                ? new History(List.of(), evaluator.program.getAllClasses())
                                : null);
                stackSize = start;
            }
        }
    }

    /**
     * Continues the prefixes from {@code prefixStart} to the top of the stack.
     *
     * @param source the state of the lineage, if the keys of its hypotheses are needed
     * @param history null unless missed faults count
     */
    private void followState(
            Frame frame, Shape.State state, @Nullable State source, int prefixStart, @Nullable History history) {
        int stageStart = stackSize;
        int shapeId = evaluateStage(frame, state, prefixStart);
        int stageEnd = stackSize;
        int delayMs = shapeId == Shape.NO_ID ? 0 : state.offsetsMs()[0];
        for (int first = stageStart; first < stageEnd; first++) {
            long guard = guards[first];
            if (findGuard(stageStart, guard) != first) {
                continue;
            }
            if (frame.crashMode != CrashEvaluator.ALIVE && guard != NEVER_ENDS) {
                appendStage(frame, prefixStart, stageStart, stageEnd, guard, shapeId, delayMs, CrashEvaluator.STOP);
                if (guard == STOPPED) {
                    continue;
                }
            }
            History extended = history == null ? null : extendHistory(history, frame.node.shape(), state, guard);
            Shape.State successor = guard == NEVER_ENDS || guard == ANY_GUARD ? null : state.findSuccessor(guard);
            if (successor != null && successor.isEnd()) {
                // The last operation goes straight into the table.
                prepareEnd(frame, extended);
                appendStage(frame, prefixStart, stageStart, stageEnd, guard, shapeId, delayMs, successor);
                continue;
            }
            boolean isHypothesisKept = successor == null && !evaluator.isDetermined;
            if (successor == null && !isHypothesisKept && guard != ANY_GUARD) {
                continue;
            }
            appendStage(frame, prefixStart, stageStart, stageEnd, guard, shapeId, delayMs, state);
            if (isHypothesisKept) {
                prepareEnd(frame, extended);
                int hypothesisBits = getHypothesisBits(source, guard);
                for (int index = stageEnd; index < stackSize; index++) {
                    frame.addHypothesis(slots[index], hypothesisBits, evaluator.sought != null);
                }
            }
            if (stackSize > stageEnd && successor != null) {
                followState(frame, successor, findSuccessor(source, guard), stageEnd, extended);
            } else if (stackSize > stageEnd && guard == ANY_GUARD) {
                followAllSuccessors(frame, state, source, stageEnd, extended);
            }
            stackSize = stageEnd;
        }
        stackSize = stageStart;
    }

    private int getHypothesisBits(@Nullable State source, long guard) {
        SoughtHypotheses sought = evaluator.sought;
        if (sought == null || guard == NEVER_ENDS) {
            return sought == null ? RunGraph.HYPOTHESIS_BIT : 0;
        }
        Rule rule = Objects.requireNonNull(source).rule;
        return guard == ANY_GUARD
                ? sought.getLabelBits(rule)
                : sought.getLabelBits(rule, source.getHypothesisKey(guard));
    }

    private void followAllSuccessors(
            Frame frame, Shape.State state, @Nullable State source, int prefixStart, @Nullable History history) {
        for (int index = 0; index < state.guards().length; index++) {
            Shape.State successor = state.successors()[index];
            if (successor.isEnd()) {
                prepareEnd(frame, history);
                push(START, 0);
                appendStage(frame, prefixStart, stackSize - 1, stackSize, 0, Shape.NO_ID, 0, successor);
                stackSize--;
            } else {
                followState(frame, successor, findSuccessor(source, state.guards()[index]), prefixStart, history);
            }
        }
    }

    private static @Nullable State findSuccessor(@Nullable State source, long guard) {
        return source == null ? null : source.getSuccessor(guard);
    }

    private History extendHistory(History history, Shape rule, Shape.State state, long guard) {
        List<Shape> started = new ArrayList<>(history.started);
        Arrays.stream(state.childIndexes()).forEach(index -> started.add(rule.children[index]));
        return new History(started, evaluator.program.pathFaults.selectClasses(history.classes, rule, state, guard));
    }

    private void prepareEnd(Frame frame, @Nullable History history) {
        if (history != null) {
            frame.setSkippedChildren(
                    history.started, name -> evaluator.program.pathFaults.mayReachAttempt(name, history.classes));
        }
    }

    /** Appends the stage's slots with {@code guard} to each prefix. The results go into the table if {@code next} is an end, and else on the stack. */
    private void appendStage(
            Frame frame,
            int prefixStart,
            int stageStart,
            int stageEnd,
            long guard,
            int shapeId,
            int delayMs,
            Shape.State next) {
        int tailMs = next.tailMs();
        boolean isEntry =
                slots[prefixStart] == START && frame.node.shape().entryRanges.size() > 1;
        for (int index = stageStart; index < stageEnd; index++) {
            int right = slots[index];
            int rightMinMs = Math.max(graph.getMinMs(right), isEntry ? RunGraph.clampTime(entryRange.minMs()) : 0);
            int rightMaxMs = Math.min(graph.getMaxMs(right), isEntry ? RunGraph.clampTime(entryRange.maxMs()) : MAX_MS);
            if (rightMinMs > rightMaxMs) {
                continue;
            }
            for (int prefix = prefixStart; guards[index] == guard && prefix < stageStart; prefix++) {
                int left = slots[prefix];
                int label = frame.combineLabels(left, right);
                if (label < 0) {
                    continue;
                }
                int minMs = Math.min(MAX_MS, graph.getMinMs(left) + delayMs + rightMinMs + tailMs);
                int maxMs = Math.min(MAX_MS, graph.getMaxMs(left) + delayMs + rightMaxMs + tailMs);
                if (next.isEnd()) {
                    label = RunGraph.createLabel(next.result(), label);
                    frame.addEnd(label, RunGraph.SEQUENCE, shapeId, left, right, delayMs, tailMs, minMs, maxMs);
                } else {
                    int slot = findSlot(stageEnd, 0, label);
                    graph.addOperation(slot, RunGraph.SEQUENCE, shapeId, left, right, delayMs, 0, minMs, maxMs);
                }
            }
        }
    }

    /** Pushes the slots of the stage with their guards. Returns the shape of the child whose slots these are, if it is the only one. */
    private int evaluateStage(Frame frame, Shape.State state, int prefixStart) {
        int minStartMs = MAX_MS;
        int maxStartMs = 0;
        int commonUsage = frame.capacity;
        for (int index = prefixStart; index < stackSize; index++) {
            minStartMs = Math.min(minStartMs, graph.getMinMs(slots[index]));
            maxStartMs = Math.max(maxStartMs, graph.getMaxMs(slots[index]));
            commonUsage =
                    commonUsage == 0 ? 0 : frame.regions.findCommonUsage(commonUsage, graph.getUsage(slots[index]));
        }
        int stageStart = stackSize;
        int childCount = state.childIndexes().length;
        if (childCount != 1) {
            push(START, 0);
        }
        for (int position = 0; position < childCount; position++) {
            Node child = frame.node.children()[state.childIndexes()[position]];
            int offsetMs = state.offsetsMs()[position];
            int table = child.shape().kind == Shape.Kind.LATENCY_TEST
                    ? evaluateLatencyTest(child.shape())
                    : evaluator.evaluateChild(
                            frame,
                            child,
                            frame.tries,
                            frame.capacity - commonUsage,
                            Math.min(MAX_MS, minStartMs + offsetMs),
                            Math.min(MAX_MS, maxStartMs + offsetMs));
            if (offsetMs > 0 && frame.crashMode != CrashEvaluator.ALIVE) {
                table = evaluator.crashes.addStop(table);
            }
            if (childCount == 1) {
                for (int index = 0; index < graph.getSlotCount(table); index++) {
                    int slot = graph.getSlot(table, index);
                    push(slot, addGuardTerm(0, state.slotKeys()[0], graph.getResult(slot)));
                }
                return child.shape().id;
            }
            joinChild(frame, stageStart, table, child.shape().id, offsetMs, state.slotKeys()[position]);
        }
        return Shape.NO_ID;
    }

    private int evaluateLatencyTest(Shape test) {
        boolean isReached = entryRange.minMs() >= ((SpanKind.RunTest) test.spec.kind()).atLeast();
        return graph.createTable(
                new int[] {graph.createLeaf(isReached ? ResultTable.TRUE : ResultTable.FALSE, 0, 0)}, 1, -1);
    }

    /** Replaces the slots from {@code stageStart} with their combinations with those of {@code table}. */
    private void joinChild(Frame frame, int stageStart, int table, int shapeId, int offsetMs, long slotKey) {
        int stageEnd = stackSize;
        boolean isTooWide = stageEnd - stageStart > MAX_JOIN_WIDTH;
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            int right = graph.getSlot(table, index);
            for (int position = stageStart; position < stageEnd; position++) {
                int left = slots[position];
                int label = frame.combineParallelLabels(left, right);
                if (label >= 0) {
                    long guard = isTooWide && guards[position] > STOPPED ? ANY_GUARD : guards[position];
                    int slot = findSlot(stageEnd, addGuardTerm(guard, slotKey, graph.getResult(right)), label);
                    int minMs = Math.max(graph.getMinMs(left), Math.min(MAX_MS, offsetMs + graph.getMinMs(right)));
                    int maxMs = Math.max(graph.getMaxMs(left), Math.min(MAX_MS, offsetMs + graph.getMaxMs(right)));
                    graph.addOperation(slot, RunGraph.PARALLEL, shapeId, left, right, offsetMs, 0, minMs, maxMs);
                }
            }
        }
        int count = stackSize - stageEnd;
        System.arraycopy(slots, stageEnd, slots, stageStart, count);
        System.arraycopy(guards, stageEnd, guards, stageStart, count);
        stackSize = stageStart + count;
    }

    private long addGuardTerm(long guard, long slotKey, int result) {
        if (guard == NEVER_ENDS || result == Derivation.UNKNOWN) {
            return NEVER_ENDS;
        } else if (guard == STOPPED || result == ResultTable.CRASHED) {
            return STOPPED;
        }
        return guard == ANY_GUARD ? guard : guard + evaluator.program.getGuardTerm(slotKey, result);
    }

    /** Returns the first index from {@code start} that has {@code guard}, which must exist. */
    private int findGuard(int start, long guard) {
        int index = start;
        while (guards[index] != guard) {
            index++;
        }
        return index;
    }

    /** Returns the slot from {@code start} with {@code guard} and {@code label}, which it pushes if there is none. */
    private int findSlot(int start, long guard, int label) {
        for (int index = start; index < stackSize; index++) {
            if (guards[index] == guard && graph.getLabel(slots[index]) == label) {
                return slots[index];
            }
        }
        int slot = graph.createSlot(label);
        push(slot, guard);
        return slot;
    }

    private void push(int slot, long guard) {
        if (stackSize == slots.length) {
            slots = Arrays.copyOf(slots, 2 * stackSize);
            guards = Arrays.copyOf(guards, 2 * stackSize);
        }
        slots[stackSize] = slot;
        guards[stackSize++] = guard;
    }
}
