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

    private final ActiveFaults sharedFaults;
    private final LaneRules rules = new LaneRules(this);
    private final LaneAdditions.Merger merger;
    private final LaneCache<LaneRun> runsByInputs;

    /** By shape, the run of a leaf. That of a counter test is false in every lane. */
    private final @Nullable LaneRun[] leaves;

    /** The number of traces of causes so far. */
    long traceCount;

    /** That of the span which is being derived, if its instance has a point among the faults. */
    @Nullable
    LaneCrashes crashes;

    private long runCount;

    /** @param maxSize the memory for caches, in ints */
    LaneEvaluator(Program program, int maxSize) {
        this.program = program;
        arrays = new LaneArrays(program.classCount, maxSize / 4);
        counters = new LaneCounters(program, arrays, maxSize / 16);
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

    /** Makes the fixed {@code pools} the shared faults of all further runs, and {@code points} their mid-run crashes. */
    void selectPools(List<Family.Factor> pools, List<Family.Factor> points) {
        WorkMeter.checkInterrupt();
        sharedFaults.selectPools(pools, points);
        crashes = null;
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
            return deriveSpan(child, faults, isTimed || crashes != null ? parentStart.add(start) : LaneTimes.ZERO);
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

    /** Covers the shape of {@code node}, and the shared faults that hit it. */
    long hashSharedInputs(Node node) {
        return HashCommon.murmurHash3(node.shape().hash + sharedFaults.hashFaults(node));
    }

    private LaneRun deriveSpan(Node node, FaultTrie faults, LaneTimes start) {
        Shape shape = node.shape();
        long key = hashSharedInputs(node) + faults.hashChildren(shape.nameMask);
        LaneCrashes outer = crashes;
        key += outer == null || shape.kind == Shape.Kind.RPC ? 0 : outer.hashInputs(faults);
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
        LaneCrashes own = shape.kind == Shape.Kind.RPC
                ? findCrashes(node, start)
                : outer == null ? null : outer.enterChild(start);
        crashes = own;
        LaneRun run = deriveSteps(node, faults, start);
        crashes = outer;
        for (Step step = run.steps; step != null; step = step.previous()) {
            LaneRun child = step.run();
            run.hypotheses = run.hypotheses.unite(child.hypotheses.intersect(step.lanes()));
            run.inexactTraces = run.inexactTraces.unite(child.inexactTraces.intersect(step.lanes()));
            if (child.thresholds.length > 0) {
                run.thresholds = LaneRun.uniteWords(run.thresholds, child.thresholds);
                run.lastTestMs =
                        RunGraph.clampTime(Math.max(run.lastTestMs, step.start().maxMs() + child.lastTestMs));
            }
        }
        if (own != null) {
            own.finishRun(shape, run);
        }
        merger.mergeSteps(run);
        run.testsHash = counters.hashTests(run, start);
        runsByInputs.put(key, run);
        runCount++;
        return run;
    }

    private @Nullable LaneCrashes findCrashes(Node attempt, LaneTimes start) {
        boolean hasPoint =
                attempt.instanceVariable() >= 0 && sharedFaults.getCrashMode(attempt) != CrashEvaluator.POOLED;
        return hasPoint
                ? new LaneCrashes(this, program.crashPoints.getInstance(attempt.instanceVariable()), start)
                : null;
    }

    private LaneRun deriveSteps(Node node, FaultTrie faults, LaneTimes start) {
        Shape shape = node.shape();
        if (crashes != null && shape.isStep() && crashes.hasPoint(faults, shape.subject)) {
            return createRun(Derivation.UNKNOWN, 0, crashes.addCrash(null, LaneMask.ALL, LaneTimes.ZERO));
        }
        return switch (shape.kind) {
            case RULE -> rules.deriveRule(node, faults, start);
            case RACE -> rules.deriveRace(node, faults, start);
            case RPC -> deriveAttempt(node, faults.getChild(shape.subject), start);
            case DEADLINE -> deriveDeadline(node, faults, start);
            default -> throw new LaneTimes.UnsupportedRunException("the lanes have no " + shape.kind);
        };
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
        }
        LaneTimes arrival = LaneTimes.ofConstant(shape.latencyMs);
        LaneMask refused = (effects & REFUSED) != 0
                ? LaneMask.ALL
                : crashes == null ? LaneMask.NONE : crashes.findCrashedLanes(arrival);
        boolean isAnswered = !isResponseLost && 2 * shape.latencyMs <= shape.timeoutMs;
        int answerMs = isAnswered ? 2 * shape.latencyMs : shape.timeoutMs;
        int refusal = isAnswered ? ResultTable.UNAVAILABLE : ResultTable.TIMEOUT;
        if (refused == LaneMask.ALL) {
            return createRun(refusal, answerMs, additions);
        }
        LaneRun accepted;
        if ((faults.bits & FaultTrie.ERROR) != 0 || (effects & ERROR_RESPONSE) != 0) {
            accepted = createRun(isAnswered ? ResultTable.ERROR : ResultTable.TIMEOUT, answerMs, additions);
        } else {
            LaneRun handler = deriveChild(node.children()[0], faults, start, arrival);
            int delayMs = (effects & RESPONSE_DELAYED) == 0 ? 0 : shape.serviceDelayMs;
            accepted = deriveResponse(
                    shape,
                    faults,
                    new Step(shape.children[0], 0, LaneMask.ALL.subtract(refused), arrival, handler, additions),
                    isResponseLost ? RunGraph.MAX_MS : delayMs);
        }
        return replaceLanes(accepted, refused, refusal, answerMs);
    }

    /** Derives an attempt whose first step is {@code handler}. */
    private LaneRun deriveResponse(Shape shape, FaultTrie faults, Step handler, int delayMs) {
        LaneCrashes own = crashes;
        if (own == null) {
            return limitChild(shape, handler, delayMs);
        }
        LaneMask truncated = own.findTruncatedLanes(handler);
        LaneRun run;
        if (own.hasPoint(faults, CrashPoints.HANDLER_END)) {
            Step crash = own.addCrash(
                    handler.previous(),
                    handler.lanes().subtract(truncated),
                    handler.start().add(handler.run().duration));
            run = createRun(
                    ResultTable.TIMEOUT,
                    shape.timeoutMs,
                    new Step(handler.shape(), 0, handler.lanes(), handler.start(), handler.run(), crash));
        } else {
            run = replaceLanes(limitChild(shape, handler, delayMs), truncated, ResultTable.TIMEOUT, shape.timeoutMs);
        }
        run.truncatedHandlers = truncated;
        return run;
    }

    private LaneRun deriveDeadline(Node node, FaultTrie faults, LaneTimes start) {
        LaneRun operand = deriveChild(node.children()[0], faults, start, LaneTimes.ZERO);
        return limitChild(
                node.shape(), new Step(node.shape().children[0], 0, LaneMask.ALL, LaneTimes.ZERO, operand, null), 0);
    }

    /** Derives an attempt or a deadline, whose result is that of the first of {@code steps} after {@code delayMs}, unless that is too late. */
    private LaneRun limitChild(Shape shape, Step steps, int delayMs) {
        LaneRun child = steps.run();
        if (delayMs == RunGraph.MAX_MS) {
            return createRun(ResultTable.TIMEOUT, shape.timeoutMs, steps);
        }
        LaneTimes answer = child.duration.addConstant(2 * shape.latencyMs + delayMs);
        LaneMask late = findLateLanes(answer, shape.timeoutMs).unite(child.getLanes(Derivation.UNKNOWN));
        if (late.isEmpty()) {
            return new LaneRun(child.outcomes, answer.limitRange(shape.timeoutMs), steps);
        }
        return new LaneRun(
                replaceOutcomes(child.outcomes, late, ResultTable.TIMEOUT),
                answer.replaceLanes(late, LaneTimes.ofConstant(shape.timeoutMs)).limitRange(shape.timeoutMs),
                steps);
    }

    /** Returns the attempt {@code run} with another result and duration in {@code lanes}. */
    private static LaneRun replaceLanes(LaneRun run, LaneMask lanes, int result, int durationMs) {
        if (lanes.isEmpty()) {
            return run;
        }
        LaneRun replaced = new LaneRun(
                replaceOutcomes(run.outcomes, lanes, result),
                run.duration.replaceLanes(lanes, LaneTimes.ofConstant(durationMs)),
                run.steps);
        replaced.truncatedHandlers = run.truncatedHandlers;
        return replaced;
    }

    private static Outcome replaceOutcomes(Outcome outcomes, LaneMask lanes, int result) {
        Outcome replaced = new Outcome(result, lanes, null);
        for (Outcome outcome = outcomes; outcome != null; outcome = outcome.next()) {
            replaced =
                    Outcome.addLanes(replaced, outcome.result(), outcome.lanes().subtract(lanes));
        }
        return Objects.requireNonNull(replaced);
    }

    /** Returns the lanes in which {@code time} exceeds {@code limitMs}. */
    LaneMask findLateLanes(LaneTimes time, int limitMs) {
        return time.maxMs() <= limitMs ? LaneMask.NONE : arrays.findEarlier(LaneTimes.ofConstant(limitMs), time);
    }

    private static LaneRun createRun(int result, int durationMs, @Nullable Step steps) {
        return new LaneRun(new Outcome(result, LaneMask.ALL, null), LaneTimes.ofConstant(durationMs), steps);
    }
}
