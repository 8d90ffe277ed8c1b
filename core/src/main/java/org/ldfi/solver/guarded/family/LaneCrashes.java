package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.solver.guarded.family.CrashPoints.Instance;
import org.ldfi.solver.guarded.family.LaneRun.Step;

/**
 * The mid-run crash of the instance that runs one span, or that serves one attempt. Its {@linkplain CrashCompiler counter} gives the crash time
 * of each lane. After that time the span starts no child and never ends, as at a hypothesis.
 */
final class LaneCrashes {
    private final LaneEvaluator evaluator;
    private final Instance instance;
    private final LaneTimes start;
    private int lastTestMs = -1;

    /** @param start that of the span, from the start of the root */
    LaneCrashes(LaneEvaluator evaluator, Instance instance, LaneTimes start) {
        this.evaluator = evaluator;
        this.instance = instance;
        this.start = start;
    }

    /** Returns the crash for a child span on the same instance. */
    LaneCrashes enterChild(LaneTimes childStart) {
        return new LaneCrashes(evaluator, instance, childStart);
    }

    /** Returns a hash of what such a child depends on, besides its attempts. */
    long hashInputs(FaultTrie faults) {
        return HashCommon.murmurHash3(instance.variable() + 1L + faults.hashChildren(-1L));
    }

    /** Returns the lanes in which the instance has crashed strictly before {@code time}, which counts from the span's start. */
    LaneMask findCrashedLanes(LaneTimes time) {
        lastTestMs = Math.max(lastTestMs, time.maxMs());
        return evaluator.counters.findTrueLanes(instance.test().shape().subject, start.add(time));
    }

    /** Returns the lanes that start the child of {@code step}, and in which it does not end by the crash time. */
    LaneMask findTruncatedLanes(Step step) {
        return findCrashedLanes(step.start().add(step.run().duration))
                .unite(step.run().getLanes(Derivation.UNKNOWN))
                .intersect(step.lanes());
    }

    boolean hasPoint(FaultTrie faults, int stepId) {
        Shape point = instance.pointsByStep().get(stepId);
        return point != null && !faults.getChild(point.subject).isEmpty();
    }

    /** Returns {@code steps} with the crash of {@code lanes} at {@code time}. */
    Step addCrash(@Nullable Step steps, LaneMask lanes, LaneTimes time) {
        LaneRun addition = evaluator.deriveChild(instance.addition(), FaultTrie.EMPTY, start, time);
        return new Step(instance.addition().shape(), 0, lanes, time, addition, steps);
    }

    /** Completes the {@code run} of the span, which has {@code shape}. */
    void finishRun(Shape shape, LaneRun run) {
        boolean mayAbandonWork = shape.kind == Shape.Kind.DEADLINE || shape.kind == Shape.Kind.RACE;
        for (Step step = run.steps; step != null && mayAbandonWork; step = step.previous()) {
            run.inexactTraces = run.inexactTraces.unite(findTruncatedLanes(step));
        }
        run.inexactTraces = run.inexactTraces.subtract(run.truncatedHandlers);
        if (lastTestMs >= 0) {
            long[] threshold =
                    evaluator.counters.createThresholdSet(instance.test().shape().subject);
            run.thresholds = LaneRun.uniteWords(run.thresholds, threshold);
            run.lastTestMs = Math.max(run.lastTestMs, lastTestMs);
        }
    }
}
