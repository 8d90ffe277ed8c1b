package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The times at which instances die in one derivation. A death is visible only strictly later, as an addition to a
 * counter is, so the same iteration finds both.
 */
final class DeathHistory {
    /** The run of a step at whose start the instance dies, before truncation. It follows no rule. */
    static final Derivation CRASHED_STEP = Derivation.createLeaf(Derivation.UNKNOWN, Derivation.NEVER_MS);

    private final Scenario scenario;
    private Int2LongMap deathTimesMs = new Int2LongOpenHashMap();
    private long[] deadInstances = {};

    DeathHistory(Scenario scenario) {
        this.scenario = scenario;
    }

    void clear() {
        deathTimesMs.clear();
    }

    /** Returns whether {@code rule} may call an instance that dies, in which case its run depends on when it starts. */
    boolean touches(Rule rule) {
        return !deathTimesMs.isEmpty() && Bits.countCommon(deadInstances, rule.variables) > 0;
    }

    long getDeathTimeMs(Child.Rpc rpc) {
        return deathTimesMs.isEmpty()
                ? Derivation.NEVER_MS
                : deathTimesMs.getOrDefault(rpc.instanceVariable, Derivation.NEVER_MS);
    }

    /** Replaces the history with that of {@code root}, and returns whether it has changed. */
    boolean updateFrom(Derivation root) {
        if (!scenario.hasMidRunCrash()) {
            return false;
        }
        Int2LongMap previous = deathTimesMs;
        deathTimesMs = new Int2LongOpenHashMap(2);
        collectDeaths(root, scenario.getSites().getRoot(), -1, 0);
        deadInstances = scenario.getGraph().createVariableSet();
        deathTimesMs.keySet().forEach(variable -> Bits.set(deadInstances, variable, true));
        return !deathTimesMs.equals(previous);
    }

    private void collectDeaths(Derivation run, Site site, int instanceVariable, long startMs) {
        for (Derivation.Step step : run.steps) {
            long stepStartMs = startMs + step.startMs();
            if (step.child() instanceof Child.Rpc rpc) {
                Site attempt = scenario.getSites().getChild(site, rpc.nameId);
                if (attempt.injectedHash != 0 && step.run().steps.length > 0) {
                    Derivation handler = step.run().steps[0].run();
                    long arrivalMs = stepStartMs + rpc.kind.latencyMs();
                    if (attempt.isInjected(Site.CRASH_AT_END) && handler.isEnded()) {
                        deathTimesMs.mergeLong(rpc.instanceVariable, arrivalMs + handler.durationMs, Math::min);
                    }
                    collectDeaths(handler, attempt, rpc.instanceVariable, arrivalMs);
                }
            } else if (step.child() instanceof Child.Internal internal && scenario.isCrashPoint(internal, site)) {
                deathTimesMs.mergeLong(instanceVariable, stepStartMs, Math::min);
            } else {
                collectDeaths(step.run(), site, instanceVariable, stepStartMs);
            }
        }
    }

    /**
     * Returns what remains of {@code run}, which was derived as if its instance lived, if the instance dies {@code
     * deathMs} after the span's start. The past does not depend on the death, so nothing before it changes.
     */
    static Derivation truncateRun(Child child, Derivation run, long deathMs) {
        List<Derivation.Step> steps = new ArrayList<>(run.steps.length);
        for (Derivation.Step step : run.steps) {
            if (child instanceof Child.Rpc) {
                // The request has left, and the handler is on its own instance.
                steps.add(step);
            } else if (step.startMs() <= deathMs) {
                Derivation truncated = truncateRun(step.child(), step.run(), deathMs - step.startMs());
                steps.add(new Derivation.Step(step.child(), step.state(), step.startMs(), truncated));
            }
        }
        Derivation.Step[] kept = steps.toArray(Derivation.Step[]::new);
        Derivation.Hypothesis hypothesis =
                run.hypothesis != null && run.hypothesis.timeMs() <= deathMs ? run.hypothesis : null;
        if (run.durationMs <= deathMs) {
            return new Derivation(run.result, run.durationMs, kept, hypothesis, run.finalState);
        }
        if (hypothesis == null
                && run != CRASHED_STEP
                && child instanceof Child.Internal internal
                && internal.rule.isOpaque()) {
            // Lineage holds no tombstone of an opaque span, so the set must run.
            hypothesis = new Derivation.Hypothesis(~internal.rule.key, internal.rule, deathMs);
        }
        return new Derivation(ResultTable.CRASHED, deathMs, kept, hypothesis, null);
    }
}
