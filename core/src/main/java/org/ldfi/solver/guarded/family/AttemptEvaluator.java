package org.ldfi.solver.guarded.family;

import static org.ldfi.lineage.graph.AttemptFaults.ERROR_RESPONSE;
import static org.ldfi.lineage.graph.AttemptFaults.REFUSED;
import static org.ldfi.lineage.graph.AttemptFaults.REQUEST_LOST;
import static org.ldfi.lineage.graph.AttemptFaults.RESPONSE_DELAYED;
import static org.ldfi.lineage.graph.AttemptFaults.SERVICE_WIDE;
import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.ldfi.lineage.graph.AttemptFaults;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.Program.Node;

/** Evaluates the spans that limit a call: attempts, with their faults, deadlines and bulkheads. */
final class AttemptEvaluator {
    private static final int NO_REGION = -1;

    private final Evaluator evaluator;
    private final RunGraph graph;

    AttemptEvaluator(Evaluator evaluator) {
        this.evaluator = evaluator;
        graph = evaluator.graph;
    }

    void evaluateDeadline(Frame frame) {
        int table = evaluator.evaluateChild(frame, frame.node.children()[0], frame.tries, frame.capacity, 0, 0);
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            addTimedRuns(frame, START, graph.getSlot(table, index), NO_REGION, 0);
        }
    }

    /** Ranges do not show which calls are open. So a call may always be admitted, and may be rejected once enough calls have arrived. */
    void evaluateBulkheadTest(Frame frame) {
        int arrival = appendAdditions(frame, START, 0, 1);
        addLeaf(frame, arrival, ResultTable.FALSE, 0, 0, 0);
        int table = evaluator.evaluateChild(frame, frame.node.children()[1], frame.tries, 0, 1, 1);
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            if (graph.getResult(graph.getSlot(table, index)) == ResultTable.TRUE) {
                addLeaf(frame, arrival, ResultTable.TRUE, 0, 0, 0);
            }
        }
    }

    void evaluateAttempt(Frame frame) {
        Shape shape = frame.node.shape();
        Regions regions = frame.regions;
        for (int region = 0; region < regions.count; region++) {
            frame.handlerTries[region] = regions.usesRegion(frame.capacity, region)
                    ? frame.tries[region].getChild(shape.subject)
                    : FaultTrie.EMPTY;
        }
        AttemptFaults faults = frame.node.faults();
        int possible = evaluator.sharedFaults.getEffects(faults, ActiveFaults.POSSIBLE, 0);
        int certain = possible == 0 ? 0 : evaluator.sharedFaults.getEffects(faults, ActiveFaults.CERTAIN, 0);
        if ((possible & ActiveFaults.CRASHES_IN_MID_RUN) != 0) {
            frame.crashMode = evaluator.sharedFaults.getCrashMode(frame.node);
        }
        int conditionalIndex = 1 + shape.additionCount;
        int additions = appendAdditions(frame, START, 1, conditionalIndex);
        if (conditionalIndex == shape.children.length || (possible & SERVICE_WIDE) == 0) {
            addAttempts(frame, additions, certain, possible);
            return;
        }
        if ((certain & SERVICE_WIDE) == 0) {
            addAttempts(
                    frame,
                    additions,
                    certain,
                    evaluator.sharedFaults.getEffects(faults, ActiveFaults.POSSIBLE, SERVICE_WIDE));
        }
        // A service-wide fault that lets the handler run delays its response.
        addAttempts(
                frame,
                appendAdditions(frame, additions, conditionalIndex, shape.children.length),
                certain | RESPONSE_DELAYED,
                possible);
    }

    /** Returns a slot without duration that follows {@code prefix} with the additions among the attempt's children. */
    private int appendAdditions(Frame frame, int prefix, int fromIndex, int toIndex) {
        int slot = prefix;
        for (int index = fromIndex; index < toIndex; index++) {
            Node addition = frame.node.children()[index];
            int added = graph.getSlot(evaluator.evaluateChild(frame, addition, frame.tries, 0, 0, 0), 0);
            int left = slot;
            slot = graph.createSlot(0);
            graph.addOperation(slot, RunGraph.SEQUENCE, addition.shape().id, left, added, 0, 0, 0, 0);
        }
        return slot;
    }

    /**
     * Adds the runs under shared faults that have the effects {@code certain} in each set, and {@code possible} in some. Each effect
     * masks those that follow it here.
     *
     * @param additions the left operand of each operation
     */
    private void addAttempts(Frame frame, int additions, int certain, int possible) {
        int timeoutMs = frame.node.shape().timeoutMs;
        if ((possible & REQUEST_LOST) != 0) {
            setMissedFaults(frame, trie -> trie);
            addLeaf(frame, frame.requireFault(additions, REQUEST_LOST), ResultTable.TIMEOUT, timeoutMs, 0, 0);
        }
        if ((certain & REQUEST_LOST) != 0) {
            return;
        }
        int requestRegion = findRegion(frame, FaultTrie.REQUEST);
        if (requestRegion != NO_REGION) {
            setMissedFaults(frame, trie -> trie.withBits(trie.bits & ~FaultTrie.REQUEST));
            addLeaf(
                    frame,
                    additions,
                    ResultTable.TIMEOUT,
                    timeoutMs,
                    frame.regions.getUnit(requestRegion),
                    RunGraph.withFault(0, FaultTrie.REQUEST, requestRegion));
        }
        if ((possible & REFUSED) != 0) {
            addAnswers(frame, frame.requireFault(additions, REFUSED), ResultTable.UNAVAILABLE, NO_REGION);
        }
        if ((certain & REFUSED) != 0) {
            return;
        }
        int accepted = frame.crashMode == CrashEvaluator.ALIVE ? additions : testArrival(frame, additions);
        if (accepted != MemoTable.ABSENT) {
            addAcceptedRuns(frame, accepted, certain, possible);
        }
    }

    /** Adds the runs in which the instance has crashed in mid-run when the request arrives. Returns the left operand of the others, if there are any. */
    private int testArrival(Frame frame, int additions) {
        int refused = evaluator.crashes.testArrival(frame, additions, true);
        if (refused != MemoTable.ABSENT) {
            addAnswers(frame, refused, ResultTable.UNAVAILABLE, NO_REGION);
        }
        return evaluator.crashes.testArrival(frame, additions, false);
    }

    /** Adds the runs in which the request arrives at an instance that is up. */
    private void addAcceptedRuns(Frame frame, int additions, int certain, int possible) {
        if ((possible & ERROR_RESPONSE) != 0) {
            addAnswers(frame, frame.requireFault(additions, ERROR_RESPONSE), ResultTable.ERROR, NO_REGION);
        }
        if ((certain & ERROR_RESPONSE) != 0) {
            return;
        }
        int errorRegion = findRegion(frame, FaultTrie.ERROR);
        if (errorRegion != NO_REGION) {
            addAnswers(frame, additions, ResultTable.ERROR, errorRegion);
        }
        if (allowsOnly(frame, FaultTrie.RESPONSE)) {
            addHandlerRuns(frame, additions, (certain & RESPONSE_DELAYED) == 0, (possible & RESPONSE_DELAYED) != 0);
        }
    }

    /** Adds the runs in which the instance answers with {@code result} and runs no handler, through a path fault if there is an {@code errorRegion}. */
    private void addAnswers(Frame frame, int additions, int result, int errorRegion) {
        Shape shape = frame.node.shape();
        boolean isPathFault = errorRegion != NO_REGION;
        setMissedFaults(frame, trie -> trie.withBits(isPathFault ? 0 : trie.bits & FaultTrie.ERROR));
        int usage = isPathFault ? frame.regions.getUnit(errorRegion) : 0;
        int fault = isPathFault ? RunGraph.withFault(0, FaultTrie.ERROR, errorRegion) : 0;
        int roundTripMs = RunGraph.clampTime(2L * shape.latencyMs);
        boolean mayDeliver = allowsOnly(frame, FaultTrie.ERROR);
        if (mayDeliver && roundTripMs <= shape.timeoutMs) {
            addLeaf(frame, additions, result, roundTripMs, usage, fault);
        }
        if (mayDeliver && (roundTripMs > shape.timeoutMs || roundTripMs == MAX_MS)) {
            addLeaf(frame, additions, ResultTable.TIMEOUT, shape.timeoutMs, usage, fault);
        }
        int responseRegion = findRegion(frame, FaultTrie.RESPONSE);
        if (responseRegion != NO_REGION && allowsOnly(frame, FaultTrie.ERROR | FaultTrie.RESPONSE)) {
            usage += frame.regions.getUnit(responseRegion);
            if (frame.regions.fitsCapacity(usage, frame.capacity)) {
                addLeaf(
                        frame,
                        additions,
                        ResultTable.TIMEOUT,
                        shape.timeoutMs,
                        usage,
                        RunGraph.withFault(0, FaultTrie.RESPONSE, responseRegion));
                if (isPathFault) {
                    // An operation names one fault, so the same runs are added for each.
                    addLeaf(frame, additions, ResultTable.TIMEOUT, shape.timeoutMs, usage, fault);
                }
            }
        }
    }

    private void addHandlerRuns(Frame frame, int additions, boolean mayBeUndelayed, boolean mayBeDelayed) {
        if (!mayBeUndelayed && !mayBeDelayed) {
            return;
        }
        Shape shape = frame.node.shape();
        Node handler = frame.node.children()[0];
        int table = evaluator.evaluateChild(
                frame, handler, frame.handlerTries, frame.capacity, shape.latencyMs, shape.latencyMs);
        if (evaluator.countsMissedFaults) {
            setMissedFaults(frame, trie -> removeAttempts(trie, handler.shape()));
        }
        boolean mayDeliver = allowsOnly(frame, 0);
        int responseRegion = findRegion(frame, FaultTrie.RESPONSE);
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            int slot = graph.getSlot(table, index);
            if (frame.crashMode != CrashEvaluator.ALIVE
                    && graph.getResult(slot) != Derivation.UNKNOWN
                    && !evaluator.crashes.addLostRuns(frame, additions, slot)) {
                continue;
            }
            if (mayDeliver && mayBeUndelayed) {
                addTimedRuns(frame, additions, slot, NO_REGION, 0);
            }
            if (mayDeliver && mayBeDelayed) {
                addTimedRuns(frame, additions, slot, NO_REGION, shape.serviceDelayMs);
            }
            if (responseRegion != NO_REGION
                    && frame.regions.fitsCapacity(
                            graph.getUsage(slot) + frame.regions.getUnit(responseRegion), frame.capacity)) {
                addTimedRuns(frame, additions, slot, responseRegion, 0);
            }
        }
    }

    /**
     * Adds the runs around {@code operand} that end in time, and those that do not. Its response is lost if there is a {@code responseRegion},
     * and otherwise takes {@code delayMs} longer.
     */
    private void addTimedRuns(Frame frame, int additions, int operand, int responseRegion, int delayMs) {
        Shape shape = frame.node.shape();
        int shapeId = shape.children[0].id;
        int latencyMs = shape.latencyMs;
        int timeoutMs = shape.timeoutMs;
        boolean isLost = responseRegion != NO_REGION;
        int fault = isLost ? RunGraph.withFault(0, FaultTrie.RESPONSE, responseRegion) : 0;
        int timeoutLabel = RunGraph.createLabel(
                ResultTable.TIMEOUT,
                frame.combineLabels(START, operand) + (isLost ? frame.regions.getUnit(responseRegion) : 0));
        int minMs = RunGraph.clampTime(graph.getMinMs(operand) + 2L * latencyMs);
        int maxMs = RunGraph.clampTime(graph.getMaxMs(operand) + 2L * latencyMs);
        boolean mayBeInTime =
                minMs <= timeoutMs && (evaluator.sought != null || graph.getResult(operand) != Derivation.UNKNOWN);
        int minAnswerMs = Math.min(MAX_MS, minMs + delayMs);
        int maxAnswerMs = Math.min(MAX_MS, maxMs + delayMs);
        if (mayBeInTime && (isLost || (delayMs > 0 && (maxAnswerMs > timeoutMs || maxAnswerMs == MAX_MS)))) {
            frame.addEnd(
                    timeoutLabel,
                    fault | RunGraph.DETACHED,
                    shapeId,
                    additions,
                    operand,
                    latencyMs,
                    0,
                    timeoutMs,
                    timeoutMs);
        }
        if (mayBeInTime && !isLost && minAnswerMs <= timeoutMs) {
            frame.addEnd(
                    graph.getLabel(operand),
                    RunGraph.SEQUENCE,
                    shapeId,
                    additions,
                    operand,
                    latencyMs,
                    Math.min(MAX_MS, latencyMs + delayMs),
                    minAnswerMs,
                    Math.min(maxAnswerMs, timeoutMs));
        }
        if (maxMs > timeoutMs || maxMs == MAX_MS) {
            frame.addEnd(
                    timeoutLabel,
                    fault | RunGraph.LATE,
                    shapeId,
                    additions,
                    operand,
                    latencyMs,
                    0,
                    timeoutMs,
                    timeoutMs);
        }
    }

    /** Adds the runs of an attempt without a handler. {@code fault} is 0, or a result of {@link RunGraph#withFault}. */
    private static void addLeaf(Frame frame, int additions, int result, int durationMs, int usage, int fault) {
        frame.addEnd(
                RunGraph.createLabel(result, usage),
                fault | RunGraph.DETACHED,
                Shape.NO_ID,
                additions,
                START,
                0,
                0,
                durationMs,
                durationMs);
    }

    /** Returns the region that has the attempt's own fault {@code bit}, or {@link #NO_REGION}. */
    private static int findRegion(Frame frame, int bit) {
        int region = frame.regions.count - 1;
        while (region != NO_REGION && (frame.handlerTries[region].bits & bit) == 0) {
            region--;
        }
        return region;
    }

    /** Returns false if every set has a path fault on this attempt that is not among {@code bits}. */
    private static boolean allowsOnly(Frame frame, int bits) {
        for (int region = 0; region < frame.regions.count; region++) {
            int ownBits = frame.handlerTries[region].bits;
            if (ownBits != 0 && (ownBits & bits) == 0 && frame.regions.isCertain(region)) {
                return false;
            }
        }
        return true;
    }

    /** Makes the part of the attempt's faults that {@code selector} returns the missed ones. */
    private void setMissedFaults(Frame frame, UnaryOperator<FaultTrie> selector) {
        if (evaluator.countsMissedFaults) {
            FaultTrie[] missed = new FaultTrie[frame.regions.count];
            Arrays.setAll(
                    missed,
                    region ->
                            FaultTrie.ofChild(frame.node.shape().subject, selector.apply(frame.handlerTries[region])));
            frame.missedFaults = missed;
        }
    }

    /** Returns the faults below an attempt that are at attempts which {@code handler} never makes. */
    private static FaultTrie removeAttempts(FaultTrie trie, Shape handler) {
        FaultTrie[] children = new FaultTrie[trie.names.length];
        Arrays.setAll(children, index -> handler.hasName(trie.names[index]) ? FaultTrie.EMPTY : trie.children[index]);
        return trie.replaceContents(0, children);
    }
}
