package org.ldfi.targets.services.judge;

import java.util.List;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.scenario.Scenario;
import org.ldfi.targets.services.scenario.Step;

/**
 * A passing run that must be repeated and followed by the window for late work.
 *
 * @param passes the runs of the attempt that have passed in {@code phase}
 * @param mode {@link RunMode#HELD} or {@link RunMode#DELAYED} if a window in which the faults last precedes that window.
 *     A {@link RecoveryCheck} decides itself whether a window follows
 */
record QuiescenceCheck(
        ExperimentAttempt attempt, Baseline baseline, int phase, List<Observation> passes, RunMode mode) {
    FaultSet getFaults() {
        return attempt.experiment().faults();
    }

    boolean hasQuickPass() {
        return passes.stream().anyMatch(RepeatPolicy::isQuick);
    }

    QuiescenceCheck deferCheck() {
        return new QuiescenceCheck(attempt.deferCheck(), baseline, phase, passes, mode);
    }

    QuiescenceCheck withMode(RunMode newMode) {
        return new QuiescenceCheck(attempt, baseline, phase, passes, newMode);
    }

    /** Returns this watch without its faults. */
    QuiescenceCheck createControl() {
        return new QuiescenceCheck(
                ExperimentAttempt.beginAttempt(
                        attempt.environment(), attempt.experiment().withoutFaults()),
                baseline,
                phase,
                List.of(phase == 0 ? baseline.getFirstRun() : baseline.getLastRun()),
                mode);
    }

    /** Returns whether {@code run} has all the faults that fired in one of the passes. Callers may avoid an instance that has long been down. */
    boolean hasFiredFaults(Observation run) {
        return mode == RunMode.DELAYED
                || passes.stream()
                        .anyMatch(pass -> run.firedFaults()
                                .faults()
                                .containsAll(pass.firedFaults().faults()));
    }

    /** Returns the steps that precede the run of this watch, if that is the first of its batch. */
    Scenario createSetup(boolean isWholeSystem, boolean hasRestartableState) {
        Scenario setup = Scenario.of(new Step.RestartInPhase(phase, isWholeSystem || mode == RunMode.REPEATED));
        if ((mode == RunMode.DELAYED || mode == RunMode.REPEATED) && !hasRestartableState) {
            // Such a process may be new or used, and a new one may not yet track the health of its callees.
            setup = setup.appendSteps(new Step.TolerateFailure(new Step.Send(FaultSet.EMPTY, RunMode.PROBING)));
        }
        return setup.appendSteps(new Step.DiscardIdleMessages());
    }

    /** Returns the scenario with one run of this watch in {@code runMode}, after a restart of the whole system. */
    Scenario createIsolatedRun(RunMode runMode) {
        return Scenario.ofSingleRun(phase, true, getFaults(), runMode);
    }
}
