package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.solver.guarded.family.Program.Node;

/** The inputs and the growing table of the span that the {@link Evaluator} is in. There is one frame for each depth, and it is reused. */
final class Frame {
    private static final int HYPOTHESIS_BITS = RunGraph.HYPOTHESIS_BIT | RunGraph.DEFERRED_BIT;
    static final int LABEL_BITS = RunGraph.USAGE_MASK | HYPOTHESIS_BITS | RunGraph.LOSS_MASK;

    final RunGraph graph;

    /** For the handler of an attempt, the faults of each region below that attempt. */
    final FaultTrie[] handlerTries = new FaultTrie[Regions.MAX_FAULT_COUNT];

    Node node;
    Regions regions;

    /** The faults of each region, relative to the enclosing handler. */
    FaultTrie[] tries = handlerTries;

    int capacity;

    final WindowRanges windows = new WindowRanges();

    int lastTestMs;

    /** The variable of the instance that runs the children if it has a region of points, and otherwise a constant of {@link CrashEvaluator}. */
    int crashMode = CrashEvaluator.ALIVE;

    /** If it is set, the faults of each region that the next {@link #addEnd} leaves unreached. */
    FaultTrie @Nullable [] missedFaults;

    private final ActiveFaults sharedFaults;
    private int[] ends = new int[8];
    private int endCount;
    private @Nullable Frame inner;

    Frame(RunGraph graph, ActiveFaults sharedFaults, Node node, Regions regions) {
        this.sharedFaults = sharedFaults;
        this.graph = graph;
        this.node = node;
        this.regions = regions;
    }

    /** Returns the frame for the children of this one. */
    Frame getInner() {
        if (inner == null) {
            inner = new Frame(graph, sharedFaults, node, regions);
        }
        return inner;
    }

    void startTable(Node newNode, Regions newRegions, FaultTrie[] newTries, int newCapacity) {
        node = newNode;
        regions = newRegions;
        tries = newTries;
        capacity = newCapacity;
        lastTestMs = -1;
        missedFaults = null;
        endCount = 0;
    }

    /** Returns the label, without a result, of the runs in which those of {@code right} follow those of {@code left}, or -1 if no set has their faults. */
    int combineLabels(int left, int right) {
        return combineLabels(
                left,
                right,
                (graph.getLabel(left) & RunGraph.LOSS_MASK) + (graph.getLabel(right) & RunGraph.LOSS_MASK));
    }

    int combineParallelLabels(int left, int right) {
        return combineLabels(
                left,
                right,
                Math.max(graph.getLabel(left) & RunGraph.LOSS_MASK, graph.getLabel(right) & RunGraph.LOSS_MASK));
    }

    private int combineLabels(int left, int right, int lossBits) {
        int leftBits = graph.getLabel(left) & LABEL_BITS;
        int rightBits = graph.getLabel(right) & LABEL_BITS;
        int usage = (leftBits & RunGraph.USAGE_MASK) + (rightBits & RunGraph.USAGE_MASK);
        long leftFaults = graph.getNeededFaults(left);
        if (leftFaults != 0 && !sharedFaults.mayHaveFaults(leftFaults | graph.getNeededFaults(right))) {
            return -1;
        }
        return regions.fitsCapacity(usage, capacity) && lossBits <= sharedFaults.maxLossBits
                ? usage | lossBits | ((leftBits | rightBits) & HYPOTHESIS_BITS)
                : -1;
    }

    /** Returns a slot with the runs of {@code additions} that needs the shared fault with {@code effect} on this attempt, if only one can have it. */
    int requireFault(int additions, int effect) {
        long fault = sharedFaults.findNeededFault(node.faults(), effect);
        if (fault == 0) {
            return additions;
        }
        int slot = graph.createSlot(0);
        graph.addOperation(slot, RunGraph.SEQUENCE, Shape.NO_ID, additions, RunGraph.START, 0, 0, 0, 0);
        graph.setNeededFaults(slot, fault);
        return slot;
    }

    /**
     * Adds the runs in which {@code prefix} leads to a hypothesis, or holds one.
     *
     * @param endsAtOnce false if they never end
     */
    void addHypothesis(int prefix, int hypothesisBits, boolean endsAtOnce) {
        addEnd(
                RunGraph.createLabel(Derivation.UNKNOWN, (graph.getLabel(prefix) & LABEL_BITS) | hypothesisBits),
                endsAtOnce ? RunGraph.SEQUENCE : RunGraph.DETACHED,
                Shape.NO_ID,
                endsAtOnce ? prefix : RunGraph.START,
                endsAtOnce ? RunGraph.START : prefix,
                0,
                0,
                endsAtOnce ? graph.getMinMs(prefix) : RunGraph.MAX_MS,
                endsAtOnce ? graph.getMaxMs(prefix) : RunGraph.MAX_MS);
    }

    /** Adds an operation to the slot of the table with {@code label}. The arguments are those of {@link RunGraph#addOperation}. */
    void addEnd(int label, int kind, int shapeId, int left, int right, int delayMs, int tailMs, int minMs, int maxMs) {
        boolean outlivesSpan = (label & RunGraph.LOSS_MASK) != 0 && RunGraph.toOperator(kind) != RunGraph.SEQUENCE;
        int end = findEnd(outlivesSpan ? LossCounts.keepEarlyLosses(graph, label, right, minMs - delayMs) : label);
        graph.addOperation(end, kind, shapeId, left, right, delayMs, tailMs, minMs, maxMs);
        FaultTrie[] missed = missedFaults;
        for (int chosen = 1; missed != null && chosen < 1 << regions.count; chosen++) {
            FaultTrie[] selected = new FaultTrie[regions.count];
            int usage = label & RunGraph.USAGE_MASK;
            boolean isPossible = true;
            for (int region = 0; region < regions.count; region++) {
                boolean isChosen = (chosen >> region & 1) != 0;
                selected[region] = isChosen ? missed[region] : FaultTrie.EMPTY;
                usage += isChosen ? regions.getUnit(region) : 0;
                isPossible &= !isChosen || !missed[region].isEmpty();
            }
            if (isPossible && regions.fitsCapacity(usage, capacity)) {
                int slot = findEnd((label & ~RunGraph.USAGE_MASK) | usage);
                graph.addOperation(
                        slot,
                        graph.withMissedFaults(kind, selected),
                        shapeId,
                        left,
                        right,
                        delayMs,
                        tailMs,
                        minMs,
                        maxMs);
            }
        }
    }

    /**
     * Sets the {@link #missedFaults} to those of the attempts that none of {@code started} makes.
     *
     * @param isReachable by name, false if the classes of these runs never make the attempt. No set is reported for such a class.
     */
    void setSkippedChildren(Iterable<Shape> started, IntPredicate isReachable) {
        FaultTrie[] missed = new FaultTrie[regions.count];
        for (int region = 0; region < regions.count; region++) {
            FaultTrie trie = tries[region];
            FaultTrie[] children = trie.children.clone();
            for (int index = 0; index < children.length; index++) {
                boolean isMissed = node.shape().hasName(trie.names[index]) && isReachable.test(trie.names[index]);
                for (Shape child : started) {
                    isMissed = isMissed && !child.hasName(trie.names[index]);
                }
                children[index] = isMissed ? children[index] : FaultTrie.EMPTY;
            }
            missed[region] = trie.replaceContents(0, children);
        }
        missedFaults = missed;
    }

    int finishTable(Program program) {
        for (int index = 0; index < endCount; index++) {
            int slot = ends[index];
            boolean isSole = true;
            for (int other = 0; other < endCount; other++) {
                isSole &= graph.getUsage(ends[other]) != graph.getUsage(slot)
                        || program.isFailure(graph.getResult(ends[other])) == program.isFailure(graph.getResult(slot));
            }
            if (node.shape().kind == Shape.Kind.RPC && program.isFailure(graph.getResult(slot))) {
                graph.setFlag(slot, RunGraph.FAILED_ATTEMPT);
            }
            if (node.shape().kind == Shape.Kind.RPC && isHitBySharedFault(slot)) {
                graph.setFlag(slot, RunGraph.SHARED_FAULT);
            }
            if (isSole) {
                graph.setFlag(slot, RunGraph.SOLE_OUTCOME);
            }
        }
        return graph.createTable(ends, endCount, lastTestMs);
    }

    private boolean isHitBySharedFault(int attempt) {
        int operation = graph.getFirstOperation(attempt);
        while (operation != RunGraph.START
                && (graph.getShapeId(operation) != Shape.NO_ID || graph.getFaultBit(operation) != 0)) {
            operation = graph.getNextOperation(operation);
        }
        return operation != RunGraph.START;
    }

    private int findEnd(int label) {
        for (int index = 0; index < endCount; index++) {
            if (graph.getLabel(ends[index]) == label) {
                return ends[index];
            }
        }
        if (endCount == ends.length) {
            ends = Arrays.copyOf(ends, 2 * endCount);
        }
        ends[endCount] = graph.createSlot(label);
        return ends[endCount++];
    }
}
