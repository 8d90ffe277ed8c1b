package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.Program.Node;

/** Evaluates the spans that have a timeout: attempts, with their faults, and deadlines. */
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
            addTimedRuns(frame, graph.getSlot(table, index), NO_REGION);
        }
    }

    void evaluateAttempt(Frame frame) {
        Regions regions = frame.regions;
        int requestRegion = NO_REGION;
        int responseRegion = NO_REGION;
        for (int region = 0; region < regions.count; region++) {
            FaultTrie trie = regions.usesRegion(frame.capacity, region)
                    ? frame.tries[region].getChild(frame.node.shape().subject)
                    : FaultTrie.EMPTY;
            frame.handlerTries[region] = trie;
            requestRegion = (trie.bits & FaultTrie.REQUEST) == 0 ? requestRegion : region;
            responseRegion = (trie.bits & FaultTrie.RESPONSE) == 0 ? responseRegion : region;
        }
        int blocking = evaluator.sharedFaults.getState(frame.node.blockingFaults());
        if (blocking != ActiveFaults.ABSENT) {
            setMissedFaults(frame, trie -> trie);
            addLeaf(frame, ResultTable.TIMEOUT, frame.node.shape().timeoutMs, 0, NO_REGION);
            if (blocking == ActiveFaults.CERTAIN) {
                return;
            }
        }
        if (requestRegion != NO_REGION) {
            setMissedFaults(frame, trie -> trie.withBits(trie.bits & FaultTrie.RESPONSE));
            addLeaf(frame, ResultTable.TIMEOUT, frame.node.shape().timeoutMs, FaultTrie.REQUEST, requestRegion);
            if (regions.isCertain(requestRegion) && requestRegion != responseRegion) {
                return;
            }
        }
        evaluateArrival(frame, responseRegion);
    }

    /** Adds the runs in which the request reaches its instance. */
    private void evaluateArrival(Frame frame, int responseRegion) {
        Shape shape = frame.node.shape();
        boolean mayDeliver = responseRegion == NO_REGION || !frame.regions.isCertain(responseRegion);
        int refusing = evaluator.sharedFaults.getState(frame.node.refusingFaults());
        if (refusing != ActiveFaults.ABSENT) {
            setMissedFaults(frame, trie -> trie.withBits(0));
            int roundTripMs = RunGraph.clampTime(2L * shape.latencyMs);
            if (mayDeliver && roundTripMs <= shape.timeoutMs) {
                addLeaf(frame, ResultTable.UNAVAILABLE, roundTripMs, 0, NO_REGION);
            }
            if (mayDeliver && (roundTripMs > shape.timeoutMs || roundTripMs == MAX_MS)) {
                addLeaf(frame, ResultTable.TIMEOUT, shape.timeoutMs, 0, NO_REGION);
            }
            if (responseRegion != NO_REGION) {
                addLeaf(frame, ResultTable.TIMEOUT, shape.timeoutMs, FaultTrie.RESPONSE, responseRegion);
            }
            if (refusing == ActiveFaults.CERTAIN) {
                return;
            }
        }
        Node handler = frame.node.children()[0];
        int table = evaluator.evaluateChild(
                frame, handler, frame.handlerTries, frame.capacity, shape.latencyMs, shape.latencyMs);
        if (evaluator.countsMissedFaults) {
            setMissedFaults(frame, trie -> removeAttempts(trie, handler.shape()));
        }
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            int slot = graph.getSlot(table, index);
            if (mayDeliver) {
                addTimedRuns(frame, slot, NO_REGION);
            }
            if (responseRegion != NO_REGION
                    && frame.regions.fitsCapacity(
                            graph.getUsage(slot) + frame.regions.getUnit(responseRegion), frame.capacity)) {
                addTimedRuns(frame, slot, responseRegion);
            }
        }
    }

    /** Adds the runs around {@code operand} that end in time, and those that do not. Its response is lost if there is a {@code responseRegion}. */
    private void addTimedRuns(Frame frame, int operand, int responseRegion) {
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
        boolean mayBeInTime = minMs <= timeoutMs && graph.getResult(operand) != Derivation.UNKNOWN;
        if (mayBeInTime && isLost) {
            frame.addEnd(
                    timeoutLabel,
                    fault | RunGraph.DETACHED,
                    shapeId,
                    START,
                    operand,
                    latencyMs,
                    0,
                    timeoutMs,
                    timeoutMs);
        } else if (mayBeInTime) {
            int label = graph.getLabel(operand);
            frame.addEnd(
                    label,
                    RunGraph.SEQUENCE,
                    shapeId,
                    START,
                    operand,
                    latencyMs,
                    latencyMs,
                    minMs,
                    Math.min(maxMs, timeoutMs));
        }
        if (maxMs > timeoutMs || maxMs == MAX_MS) {
            frame.addEnd(
                    timeoutLabel, fault | RunGraph.LATE, shapeId, START, operand, latencyMs, 0, timeoutMs, timeoutMs);
        }
    }

    /** Adds the runs of an attempt without a handler. */
    private static void addLeaf(Frame frame, int result, int durationMs, int faultBit, int region) {
        int label = RunGraph.createLabel(result, region == NO_REGION ? 0 : frame.regions.getUnit(region));
        int kind = region == NO_REGION ? RunGraph.DETACHED : RunGraph.withFault(RunGraph.DETACHED, faultBit, region);
        frame.addEnd(label, kind, Shape.NO_ID, START, START, 0, 0, durationMs, durationMs);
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
