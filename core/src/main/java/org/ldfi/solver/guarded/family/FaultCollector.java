package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.ldfi.lineage.graph.Keys;

/** Collects a superset of the faults of one region that the runs of some slots reach, as far as their durations allow. */
final class FaultCollector {
    /** Past this many visits, durations are ignored, so that each slot has at most one more. */
    private static final int MAX_TIMED_VISIT_COUNT = 20000;

    private final Program program;
    private final RunGraph graph;
    private final Regions regions;
    private final int region;
    private final boolean isExact;
    private int visitCount;
    private final Long2ObjectOpenHashMap<FaultTrie> memo = new Long2ObjectOpenHashMap<>();

    /** @param isExact if false, a handler whose faults cannot change the outcome is not entered, and all its faults count as reached */
    FaultCollector(Program program, RunGraph graph, Regions regions, int region, boolean isExact) {
        this.program = program;
        this.graph = graph;
        this.regions = regions;
        this.region = region;
        this.isExact = isExact;
    }

    /** Requires slots of the root. */
    FaultTrie collectFaults(IntList roots) {
        FaultTrie faults = FaultTrie.EMPTY;
        for (int index = 0; index < roots.size(); index++) {
            faults = faults.unite(visitSlot(roots.getInt(index), regions.faults[region], 0, MAX_MS), memo);
        }
        return restrictToRegion(faults);
    }

    /** Returns the faults of the runs of {@code lead} that take at least {@code minMs}. */
    FaultTrie collectSlowFaults(GoalTracer.Lead lead, int minMs) {
        FaultTrie trie = regions.faults[region];
        for (int index = 0; index < lead.path().size(); index++) {
            trie = trie.getChild(lead.path().getInt(index));
        }
        Shape shape = lead.shape();
        return restrictToRegion(FaultTrie.ofPath(
                lead.path(),
                shape == null
                        ? visitSlot(lead.slot(), trie, minMs, MAX_MS)
                        : visitChild(shape, lead.slot(), trie, minMs, MAX_MS)));
    }

    /** Returns the faults of the runs of {@code roots} that may make {@code minCount} additions to the counter that {@code bounds} has selected. */
    FaultTrie collectAddingFaults(IntList roots, CounterBounds bounds, int minCount) {
        FaultTrie faults = FaultTrie.EMPTY;
        for (int root : roots) {
            faults = faults.unite(visitAdditions(bounds, root, regions.faults[region], minCount), memo);
        }
        return restrictToRegion(faults);
    }

    /** Two paths can share a slot although their faults differ at attempts that its handler never makes. */
    private FaultTrie restrictToRegion(FaultTrie faults) {
        return faults.intersect(regions.faults[region]);
    }

    private FaultTrie visitAdditions(CounterBounds bounds, int slot, FaultTrie trie, int minCount) {
        if (!regions.usesRegion(graph.getUsage(slot), region)
                || bounds.getMaxCount(bounds.summarizeSlot(slot)) < minCount) {
            return FaultTrie.EMPTY;
        } else if (minCount <= bounds.getMinCount(bounds.summarizeSlot(slot))) {
            return visitSlot(slot, trie, 0, MAX_MS);
        }
        long key = Keys.combine(~slot, minCount);
        FaultTrie collected = memo.get(key);
        if (collected == null) {
            collected = FaultTrie.EMPTY;
            for (int operation = graph.getFirstOperation(slot);
                    operation != START;
                    operation = graph.getNextOperation(operation)) {
                int leftCount = bounds.getMaxCount(bounds.summarizeSlot(graph.getLeft(operation)));
                int rightCount = bounds.getMaxCount(bounds.summarizeRight(operation));
                if ((long) leftCount + rightCount >= minCount) {
                    collected = collected
                            .unite(visitAdditions(bounds, graph.getLeft(operation), trie, minCount - rightCount), memo)
                            .unite(visitRightAdditions(bounds, operation, trie, minCount - leftCount), memo);
                }
            }
            memo.put(key, collected);
        }
        return collected;
    }

    private FaultTrie visitRightAdditions(CounterBounds bounds, int operation, FaultTrie trie, int minCount) {
        int right = graph.getRight(operation);
        int shapeId = graph.getShapeId(operation);
        if (!regions.usesRegion(graph.getUsage(right), region)) {
            return FaultTrie.EMPTY;
        } else if (shapeId == Shape.NO_ID || program.shapes[shapeId].kind != Shape.Kind.RPC) {
            return visitAdditions(bounds, right, trie, minCount);
        }
        int name = program.shapes[shapeId].subject;
        FaultTrie collected = FaultTrie.EMPTY;
        int bits = 0;
        for (int inner = graph.getFirstOperation(right); inner != START; inner = graph.getNextOperation(inner)) {
            if (bounds.getMaxCount(bounds.summarizeRight(inner)) >= minCount) {
                bits |= graph.getFaultRegion(inner) == region ? graph.getFaultBit(inner) : 0;
                collected = collected.unite(
                        visitAdditions(bounds, graph.getRight(inner), trie.getChild(name), minCount), memo);
            }
        }
        return FaultTrie.ofChild(name, collected.withBits(bits));
    }

    private FaultTrie visitChild(Shape shape, int slot, FaultTrie trie, int minMs, int maxMs) {
        if (!regions.usesRegion(graph.getUsage(slot), region)) {
            return FaultTrie.EMPTY;
        } else if (shape.kind != Shape.Kind.RPC) {
            return visitSlot(slot, trie, minMs, maxMs);
        }
        FaultTrie below = trie.getChild(shape.subject);
        FaultTrie collected = FaultTrie.EMPTY;
        FaultTrie missed = FaultTrie.EMPTY;
        int bits = 0;
        for (int operation = graph.getFirstOperation(slot);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            if (mayTake(operation, minMs, maxMs)) {
                bits |= graph.getFaultRegion(operation) == region ? graph.getFaultBit(operation) : 0;
                missed = missed.unite(graph.getMissedFaults(operation, region));
                collected = collected.unite(visitRight(operation, below, minMs, maxMs, below.names.length > 1), memo);
            }
        }
        return FaultTrie.ofChild(shape.subject, collected.withBits(bits)).unite(missed);
    }

    private FaultTrie visitSlot(int slot, FaultTrie trie, int minMs, int maxMs) {
        if (!regions.usesRegion(graph.getUsage(slot), region)) {
            return FaultTrie.EMPTY;
        }
        boolean isTimed = visitCount++ < MAX_TIMED_VISIT_COUNT;
        int fromMs = isTimed ? Math.max(minMs, graph.getMinMs(slot)) : graph.getMinMs(slot);
        int toMs = isTimed ? Math.min(maxMs, graph.getMaxMs(slot)) : graph.getMaxMs(slot);
        long key = Keys.combine(slot, (long) fromMs << 32 | Integer.toUnsignedLong(toMs));
        FaultTrie collected = memo.get(key);
        if (collected == null) {
            collected = FaultTrie.EMPTY;
            for (int operation = graph.getFirstOperation(slot);
                    operation != START;
                    operation = graph.getNextOperation(operation)) {
                if (mayTake(operation, fromMs, toMs)) {
                    collected = collected
                            .unite(visitLeft(operation, trie, fromMs, toMs), memo)
                            .unite(visitRight(operation, trie, fromMs, toMs, false), memo)
                            .unite(graph.getMissedFaults(operation, region));
                }
            }
            memo.put(key, collected);
        }
        return collected;
    }

    private boolean mayTake(int operation, int minMs, int maxMs) {
        return graph.getOperationMaxMs(operation) >= minMs && graph.getOperationMinMs(operation) <= maxMs;
    }

    private FaultTrie visitLeft(int operation, FaultTrie trie, int minMs, int maxMs) {
        int left = graph.getLeft(operation);
        int right = graph.getRight(operation);
        int delayMs = graph.getDelayMs(operation) + graph.getTailMs(operation);
        if (graph.getOperator(operation) == RunGraph.PARALLEL) {
            return visitSlot(left, trie, delayMs + graph.getMaxMs(right) >= minMs ? 0 : minMs, maxMs);
        }
        return visitSlot(
                left,
                trie,
                minMs - delayMs - graph.getMaxMs(right),
                subtractTime(maxMs, delayMs + graph.getMinMs(right)));
    }

    private FaultTrie visitRight(int operation, FaultTrie trie, int minMs, int maxMs, boolean maySkip) {
        int left = graph.getLeft(operation);
        int right = graph.getRight(operation);
        int delayMs = graph.getDelayMs(operation) + graph.getTailMs(operation);
        int fromMs = 0;
        int toMs = MAX_MS;
        if (graph.getOperator(operation) == RunGraph.SEQUENCE) {
            fromMs = minMs - delayMs - graph.getMaxMs(left);
            toMs = subtractTime(Math.min(maxMs, graph.getOperationMaxMs(operation)), delayMs + graph.getMinMs(left));
        } else if (graph.getOperator(operation) == RunGraph.PARALLEL) {
            fromMs = graph.getMaxMs(left) >= minMs ? 0 : minMs - delayMs;
            toMs = subtractTime(maxMs, delayMs);
        } else if (graph.getOperator(operation) == RunGraph.LATE) {
            fromMs = Math.min(MAX_MS, graph.getLimitMs(operation) + 1);
        }
        if (graph.getShapeId(operation) == Shape.NO_ID) {
            return visitSlot(right, trie, fromMs, toMs);
        }
        boolean isSkipped = maySkip
                && !isExact
                && regions.usesRegion(graph.getUsage(right), region)
                && graph.hasFlag(right, RunGraph.SOLE_OUTCOME)
                && fromMs <= graph.getMinMs(right)
                && toMs >= graph.getMaxMs(right);
        return isSkipped
                ? trie.withBits(0)
                : visitChild(program.shapes[graph.getShapeId(operation)], right, trie, fromMs, toMs);
    }

    private static int subtractTime(int maxMs, int durationMs) {
        return maxMs == MAX_MS ? MAX_MS : maxMs - durationMs;
    }
}
