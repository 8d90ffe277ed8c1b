package org.ldfi.solver.guarded.bounds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;

/**
 * The bounds of a handler whose instance may crash in mid-run. An answer with the tag {@link ResultTable#CRASHED} sends
 * no response.
 *
 * <p>The mid-run crash of an untracked instance is a shared fault, which may refuse or truncate each attempt. The mid-run crash of a
 * tracked one is an addition to a counter with the threshold 1, which each attempt tests.
 *
 * <p>A truncated handler is covered by a run in which it continues, but in which its additions may not happen.
 */
final class MidRunCrashBounds {
    private static final Witness CRASH_AT_END = new Witness.PathFault(Site.CRASH_AT_END);

    private final Scenario scenario;
    private final NetworkBounds network;

    MidRunCrashBounds(Scenario scenario, NetworkBounds network) {
        this.scenario = scenario;
        this.network = network;
    }

    /**
     * Returns the answers of the instance that {@code midRunCrashes} counts.
     *
     * @param whole the bounds of the handler if the instance lives
     * @param truncated its bounds with uncertain additions
     */
    Bound[] boundAnswers(
            Child.Rpc rpc, Counter midRunCrashes, Site site, Bound[] whole, Bound[] truncated, int budget) {
        BoundSet answers = new BoundSet(budget, scenario.getMeter());
        // Work that the handler has abandoned can be truncated although the handler ends.
        boolean abandonsWork = rpc.handler.rule.abandonsWork && truncated != whole;
        scenario.getMeter().addWork(2L * truncated.length);
        if (scenario.isOn(midRunCrashes.variable)) {
            addServed(answers, midRunCrashes, site, abandonsWork ? truncated : whole, budget);
            addInterrupted(answers, midRunCrashes, truncated, budget);
            return answers.toArray();
        }
        Bound midRunCrash = boundRefusal(midRunCrashes);
        answers.add(midRunCrash);
        Bound loss = midRunCrash.copy(0, 0, 0);
        loss.midRunCrashCount = 1;

        Arrays.stream(whole).forEach(answers::add);
        for (Bound run : truncated) {
            answers.addParallel(ResultTable.CRASHED, run, loss);
            if (abandonsWork) {
                answers.addParallel(run.tag, run, midRunCrash);
            }
        }
        return answers.toArray();
    }

    /** Returns the answer of the instance that {@code midRunCrashes} counts to a request that arrives after its crash. */
    Bound boundRefusal(Counter midRunCrashes) {
        if (scenario.isOn(midRunCrashes.variable)) {
            return createTest(midRunCrashes, true).copy(ResultTable.UNAVAILABLE, 0, 0);
        }
        Bound refusal = network.createSharedFault(ResultTable.UNAVAILABLE, 0, midRunCrashes.variable);
        // A planned witness cannot inject a mid-run crash, so it prefers any other fault with the same effect.
        refusal.witnessSize++;
        return refusal;
    }

    /**
     * Returns the bounds of a step at whose start the instance may crash, given the bounds of the step itself. The
     * handler then stops as it does at a hypothesis, 1 ms after the mid-run crash, so that the mid-run crash is visible to its test.
     *
     * @param midRunCrashes null in the runs in which the instance lives
     */
    Bound[] boundStep(@Nullable Counter midRunCrashes, Site step, Bound[] bounds) {
        boolean isInjected = step.isInjected(Site.CRASH_AT_START);
        boolean isTracked = midRunCrashes != null && scenario.isOn(midRunCrashes.variable);
        if (!isInjected && !(isTracked && step.isUndecided(Site.CRASH_AT_START))) {
            return bounds;
        }
        Bound stopped = createMidRunCrash(
                        midRunCrashes,
                        isInjected,
                        new Witness.Below(step.nameId, new Witness.PathFault(Site.CRASH_AT_START)))
                .copy(Bound.UNKNOWN, 0, 1);
        return Stream.concat(isInjected ? Stream.empty() : Arrays.stream(bounds), Stream.of(stopped))
                .toArray(Bound[]::new);
    }

    /**
     * Adds to {@code runs} those whose mid-run crashes come after {@code timeoutMs}, where {@link Bound#midRunCrashCount} must not
     * count them. Such a run lasts that long without those mid-run crashes, so it needs the path faults of some run that does.
     */
    static Bound[] addLateMidRunCrashes(Bound[] runs, long timeoutMs) {
        List<Bound> extended = null;
        for (Bound run : runs) {
            for (int earlyCount = 0; earlyCount < run.midRunCrashCount && run.maxMs >= timeoutMs; earlyCount++) {
                int pathFaultCount = Integer.MAX_VALUE;
                for (Bound other : runs) {
                    if (other.midRunCrashCount == earlyCount && other.maxMs >= timeoutMs) {
                        pathFaultCount = Math.min(pathFaultCount, other.pathFaultCount);
                    }
                }
                if (pathFaultCount < Integer.MAX_VALUE) {
                    Bound late = run.copy(ResultTable.CRASHED, timeoutMs + 1, timeoutMs + 1);
                    late.midRunCrashCount = earlyCount;
                    late.pathFaultCount = Math.max(run.pathFaultCount, pathFaultCount);
                    extended = extended == null ? new ArrayList<>(List.of(runs)) : extended;
                    extended.add(late);
                }
            }
        }
        return extended == null ? runs : extended.toArray(Bound[]::new);
    }

    /** Adds the runs in which the instance lives until the handler ends, or until it reaches a hypothesis. */
    private void addServed(BoundSet answers, Counter midRunCrashes, Site site, Bound[] runs, int budget) {
        Bound alive = createTest(midRunCrashes, false);
        boolean isInjected = site.isInjected(Site.CRASH_AT_END);
        BoundSet ended = new BoundSet(budget, scenario.getMeter());
        for (Bound run : runs) {
            if (run.isUndetermined()) {
                answers.addSequential(run.tag, alive, run);
            } else {
                ended.addSequential(run.tag, run, alive);
            }
        }
        for (Bound run : ended.toArray()) {
            if (!isInjected) {
                answers.add(run);
            }
            if (isInjected || site.isUndecided(Site.CRASH_AT_END)) {
                answers.addSequential(
                        ResultTable.CRASHED, run, createMidRunCrash(midRunCrashes, isInjected, CRASH_AT_END));
            }
        }
    }

    /** Adds the runs in which the instance crashes before the request arrives, or before the handler ends. */
    private void addInterrupted(BoundSet answers, Counter midRunCrashes, Bound[] truncated, int budget) {
        Bound alive = createTest(midRunCrashes, false);
        Bound dead = createTest(midRunCrashes, true);
        answers.add(boundRefusal(midRunCrashes));
        BoundSet stopped = new BoundSet(budget, scenario.getMeter());
        for (Bound run : truncated) {
            stopped.addSequential(0, run, dead);
        }
        for (Bound run : stopped.toArray()) {
            answers.addSequential(ResultTable.CRASHED, alive, run);
        }
    }

    private Bound createMidRunCrash(@Nullable Counter midRunCrashes, boolean isInjected, Witness fault) {
        Bound midRunCrash = Bound.create(0, 0, isInjected ? null : fault);
        midRunCrash.pathFaultCount = isInjected ? 0 : 1;
        midRunCrash.witnessSize = midRunCrash.pathFaultCount;
        midRunCrash.events = midRunCrashes != null && scenario.isOn(midRunCrashes.variable)
                ? CounterEvents.ofAddition(midRunCrashes)
                : null;
        return midRunCrash;
    }

    private static Bound createTest(Counter midRunCrashes, boolean isDead) {
        Bound test = Bound.create(0, 0, null);
        test.events = CounterEvents.ofTest(midRunCrashes, 1, 0, isDead);
        return test;
    }
}
