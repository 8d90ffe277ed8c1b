package org.ldfi.solver.guarded.family;

import static org.ldfi.lineage.graph.AttemptFaults.ERROR_RESPONSE;
import static org.ldfi.lineage.graph.AttemptFaults.REFUSED;
import static org.ldfi.lineage.graph.AttemptFaults.REQUEST_LOST;
import static org.ldfi.lineage.graph.AttemptFaults.RESPONSE_DELAYED;
import static org.ldfi.lineage.graph.AttemptFaults.SERVICE_WIDE;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.solver.guarded.family.LaneRun.Outcome;
import org.ldfi.solver.guarded.family.LaneRun.Step;
import org.ldfi.solver.guarded.family.Program.Node;

/**
 * Derives the exact run of one fault set for all request classes at once, with one class in each lane. It resolves counter tests by
 * iteration, as the {@link org.ldfi.lineage.graph.Deriver} does. A span is derived again only if its faults or the inputs of its tests
 * are new. One thread uses an instance.
 */
final class LaneEvaluator {
    private static final int MAX_ITERATION_COUNT = 1000;

    /** A span has a chain of cached runs, each of which makes tests that the one before does not. */
    private static final int MAX_CHAIN_LENGTH = 4;

    /** About the size of a run with its steps and times. */
    private static final int INTS_PER_RUN = 64;

    /** In the units of {@link #getWork}: deriving a span, searching it for additions, tracing a cause, and a loop over some lanes. */
    private static final int WORK_PER_RUN = 20;

    private static final int WORK_PER_VISIT = 3;
    private static final int WORK_PER_TRACE = 1000;
    private static final int LANES_PER_WORK_UNIT = 64;

    final Program program;
    final LaneArrays arrays;
    final LaneCounters counters;

    private final int maxSize;
    private final ActiveFaults sharedFaults;
    private final LaneRules rules = new LaneRules(this);
    private final LaneAdditions.Merger merger;
    private final LaneCache<LaneRun> runsByInputs;

    /** By shape, the run of a leaf. That of a counter test is false in every lane. */
    private final @Nullable LaneRun[] leaves;

    /** The number of traces of causes so far. */
    long traceCount;

    private long runCount;

    /** @param maxSize the memory for caches, in ints */
    LaneEvaluator(Program program, int maxSize) {
        this.program = program;
        this.maxSize = maxSize;
        arrays = new LaneArrays(program.classCount);
        counters = new LaneCounters(program, arrays);
        sharedFaults = new ActiveFaults(program);
        merger = new LaneAdditions.Merger(program.shapesByCounter.length);
        runsByInputs = new LaneCache<>(maxSize / 16 / INTS_PER_RUN);
        leaves = new LaneRun[program.shapes.length];
    }

    /** Returns the work so far. A unit takes about as long as one int of a {@link RunGraph}. */
    long getWork() {
        return WORK_PER_RUN * runCount
                + WORK_PER_TRACE * traceCount
                + WORK_PER_VISIT * counters.visitCount
                + arrays.loopCount * arrays.laneCount / LANES_PER_WORK_UNIT;
    }

    /** Makes the fixed {@code pools} the shared faults of all further runs. The earlier runs become invalid. */
    void selectPools(List<Family.Factor> pools) {
        WorkMeter.checkInterrupt();
        if (arrays.getUsedSize() + counters.getUsedSize() > maxSize / 2) {
            runsByInputs.clear();
            arrays.clear();
            counters.clear();
        }
        sharedFaults.selectPools(pools, List.of());
    }

    /**
     * Returns the run of the root, which is valid for {@code lanes}.
     *
     * @throws LaneTimes.UnsupportedRunException if the lanes cannot represent the run
     */
    LaneRun deriveRun(FaultTrie pathFaults, LaneMask lanes) {
        for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
            LaneRun root = deriveSpan(program.root, pathFaults, LaneTimes.ZERO);
            counters.loadAdditions(root, lanes);
            if (counters.hashTests(root, LaneTimes.ZERO) == root.testsHash) {
                return root;
            }
        }
        throw new LaneTimes.UnsupportedRunException(
                "the counter tests have no fixed point after " + MAX_ITERATION_COUNT + " iterations");
    }

    /** Returns the run of {@code child}, which starts at {@code start} after a parent that starts at {@code parentStart}. */
    LaneRun deriveChild(Node child, FaultTrie faults, LaneTimes parentStart, LaneTimes start) {
        Shape shape = child.shape();
        boolean isTimed = counters.mayDependOnTime(shape);
        if (!shape.isLeaf()) {
            return deriveSpan(child, faults, isTimed ? parentStart.add(start) : LaneTimes.ZERO);
        }
        LaneRun leaf = leaves[shape.id];
        if (leaf == null) {
            leaf = createLeaf(shape);
            leaves[shape.id] = leaf;
        }
        LaneMask trueLanes = isTimed ? counters.findTrueLanes(shape.subject, parentStart.add(start)) : LaneMask.NONE;
        if (trueLanes.isEmpty()) {
            return leaf;
        }
        LaneRun test = LaneRun.ofTest(trueLanes);
        test.thresholds = leaf.thresholds;
        return test;
    }

    private LaneRun createLeaf(Shape shape) {
        if (shape.kind == Shape.Kind.ATTRIBUTE_TEST) {
            // The lanes past the last class repeat the first one.
            BitSet classes = (BitSet) program.trueClasses[shape.subject].clone();
            classes.set(program.classCount, arrays.laneCount, classes.get(0));
            return LaneRun.ofTest(LaneMask.ofClasses(classes, arrays.laneCount));
        } else if (shape.kind == Shape.Kind.COUNTER_ADD) {
            LaneRun addition = new LaneRun(new Outcome(ResultTable.OK, LaneMask.ALL, null), LaneTimes.ZERO, null);
            addition.additions = LaneAdditions.ofCounter(shape.counterIndex, program.shapesByCounter.length);
            return addition;
        }
        LaneRun test = LaneRun.ofTest(shape.subject == Shape.NO_ID ? LaneMask.ALL : LaneMask.NONE);
        test.thresholds = shape.subject == Shape.NO_ID ? LaneRun.NO_WORDS : counters.createThresholdSet(shape.subject);
        return test;
    }

    private LaneRun deriveSpan(Node node, FaultTrie faults, LaneTimes start) {
        Shape shape = node.shape();
        long key = HashCommon.murmurHash3(shape.hash + sharedFaults.hashFaults(node))
                + faults.hashChildren(shape.nameMask);
        for (int length = 1; ; length++) {
            LaneRun cached = runsByInputs.get(key);
            long testsHash = cached == null ? 0 : counters.hashTests(cached, start);
            if (cached != null && testsHash == cached.testsHash) {
                return cached;
            } else if (cached == null || length == MAX_CHAIN_LENGTH) {
                break;
            }
            key = HashCommon.murmurHash3(key + testsHash);
        }
        LaneRun run = switch (shape.kind) {
            case RULE -> rules.deriveRule(node, faults, start);
            case RACE -> rules.deriveRace(node, faults, start);
            case RPC -> deriveAttempt(node, faults.getChild(shape.subject), start);
            case DEADLINE -> limitChild(node, faults, start, null, 0);
            default -> throw new LaneTimes.UnsupportedRunException("the lanes have no " + shape.kind);
        };
        for (Step step = run.steps; step != null; step = step.previous()) {
            LaneRun child = step.run();
            run.hypotheses = run.hypotheses.unite(child.hypotheses.intersect(step.lanes()));
            if (child.thresholds.length > 0) {
                run.thresholds = LaneRun.uniteWords(run.thresholds, child.thresholds);
                run.lastTestMs =
                        RunGraph.clampTime(Math.max(run.lastTestMs, step.start().maxMs() + child.lastTestMs));
            }
        }
        merger.mergeSteps(run);
        run.testsHash = counters.hashTests(run, start);
        runsByInputs.put(key, run);
        runCount++;
        return run;
    }

    /** @param faults those of the attempt and below it */
    private LaneRun deriveAttempt(Node node, FaultTrie faults, LaneTimes start) {
        Shape shape = node.shape();
        int effects = sharedFaults.getEffects(node.faults(), ActiveFaults.CERTAIN, 0);
        Step additions = null;
        int childCount = (effects & SERVICE_WIDE) == 0 ? 1 + shape.additionCount : shape.children.length;
        for (int index = 1; index < childCount; index++) {
            LaneRun addition = deriveChild(node.children()[index], faults, start, LaneTimes.ZERO);
            additions = new Step(shape.children[index], 0, LaneMask.ALL, LaneTimes.ZERO, addition, additions);
        }
        boolean isResponseLost = (faults.bits & FaultTrie.RESPONSE) != 0;
        if ((faults.bits & FaultTrie.REQUEST) != 0 || (effects & REQUEST_LOST) != 0) {
            return createRun(ResultTable.TIMEOUT, shape.timeoutMs, additions);
        } else if ((faults.bits & FaultTrie.ERROR) != 0 || (effects & (REFUSED | ERROR_RESPONSE)) != 0) {
            int result = (effects & REFUSED) != 0 ? ResultTable.UNAVAILABLE : ResultTable.ERROR;
            return isResponseLost || 2 * shape.latencyMs > shape.timeoutMs
                    ? createRun(ResultTable.TIMEOUT, shape.timeoutMs, additions)
                    : createRun(result, 2 * shape.latencyMs, additions);
        }
        int delayMs = (effects & RESPONSE_DELAYED) == 0 ? 0 : shape.serviceDelayMs;
        return limitChild(node, faults, start, additions, isResponseLost ? RunGraph.MAX_MS : delayMs);
    }

    /** Derives an attempt or a deadline, whose result is that of its first child after {@code delayMs}, unless that is too late. */
    private LaneRun limitChild(Node node, FaultTrie faults, LaneTimes start, @Nullable Step additions, int delayMs) {
        Shape shape = node.shape();
        LaneTimes childStart = LaneTimes.ofConstant(shape.latencyMs);
        LaneRun child = deriveChild(node.children()[0], faults, start, childStart);
        Step steps = new Step(shape.children[0], 0, LaneMask.ALL, childStart, child, additions);
        if (delayMs == RunGraph.MAX_MS) {
            return createRun(ResultTable.TIMEOUT, shape.timeoutMs, steps);
        }
        LaneTimes answer = child.duration.addConstant(2 * shape.latencyMs + delayMs);
        LaneMask late = findLateLanes(answer, shape.timeoutMs).unite(child.getLanes(Derivation.UNKNOWN));
        if (late.isEmpty()) {
            return new LaneRun(child.outcomes, answer.limitRange(shape.timeoutMs), steps);
        }
        Outcome outcomes = new Outcome(ResultTable.TIMEOUT, late, null);
        for (Outcome outcome = child.outcomes; outcome != null; outcome = outcome.next()) {
            outcomes =
                    Outcome.addLanes(outcomes, outcome.result(), outcome.lanes().subtract(late));
        }
        return new LaneRun(
                Objects.requireNonNull(outcomes),
                answer.replaceLanes(late, LaneTimes.ofConstant(shape.timeoutMs)).limitRange(shape.timeoutMs),
                steps);
    }

    /** Returns the lanes in which {@code time} exceeds {@code limitMs}. */
    LaneMask findLateLanes(LaneTimes time, int limitMs) {
        return time.maxMs() <= limitMs ? LaneMask.NONE : arrays.findEarlier(LaneTimes.ofConstant(limitMs), time);
    }

    private static LaneRun createRun(int result, int durationMs, @Nullable Step steps) {
        return new LaneRun(new Outcome(result, LaneMask.ALL, null), LaneTimes.ofConstant(durationMs), steps);
    }
}
