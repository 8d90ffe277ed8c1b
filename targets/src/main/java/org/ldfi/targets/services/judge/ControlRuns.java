package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.History;
import org.ldfi.targets.services.history.History.Event;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.run.CheckRunner.Check;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.OtherRequests;
import org.ldfi.targets.services.scenario.Scenario;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.ldfi.targets.services.scenario.Step;

/** Tests whether something that the experiment of {@code attempt} has shown also happens without its faults. */
record ControlRuns(ExperimentAttempt attempt, ScenarioExecutor executor) {
    /** A failure without faults is disregarded in all later runs, so it must occur this often. */
    private static final int REQUIRED_FAILURE_COUNT = 2;

    /** Returns whether another request also fails after a run without faults in {@code phase}, and adds that to the profile. */
    boolean learnRequestConflict(int phase)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Scenario control = Scenario.of(
                new Step.RestartInPhase(phase, false),
                new Step.TolerateFailure(new Step.Send(FaultSet.EMPTY, RunMode.PROBING)),
                new Step.SendOthers(RunMode.RECOVERING));
        Map<Request, Integer> failureCountsByRequest = new HashMap<>();
        while (true) {
            Event failure = executor.executeScenario(control).failureEvent();
            if (failure == null) {
                return false;
            }
            if (failureCountsByRequest.merge(failure.request(), 1, Integer::sum) == REQUIRED_FAILURE_COUNT) {
                new OtherRequests(attempt.environment())
                        .addConflict(attempt.experiment().request(), failure.request());
                return true;
            }
        }
    }

    /**
     * Returns whether the check of a run without faults also fails after as many requests and as much time as {@code failedCheck} just has, and adds
     * that to the profile.
     */
    boolean learnLatestOnlyCheck(int phase, Check failedCheck)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ServiceEnvironment environment = attempt.environment();
        Step laterRequests = new Step.SendLater(RunMode.RECOVERING);
        Scenario control = createSingleRun(phase, RunMode.JUDGED)
                .removeAllFaults()
                .appendSteps(
                        new Step.TolerateFailure(laterRequests),
                        new Step.TolerateFailure(
                                new Step.RepeatUntil(executor.getDriver().getRequestCount(), laterRequests)),
                        new Step.TolerateFailure(new Step.SendOthers(RunMode.RECOVERING)),
                        new Step.RepeatCheck(failedCheck.getAge()));
        if (!hasFailingCheck(control)) {
            return false;
        }
        environment.addFact(new ProfileFact.LatestOnlyCheck(attempt.experiment().withoutFaults()));
        environment.notices.add(
                "expect.command also fails for a run without faults once later requests have been served, so it was not repeated after them");
        return true;
    }

    /** Returns whether the check of a run without faults in {@code phase} fails at {@code age} since its request began, and adds that to the profile. */
    boolean learnCheckExpiry(int phase, Duration age)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (!hasFailingCheck(
                createSingleRun(phase, RunMode.JUDGED).removeAllFaults().appendSteps(new Step.RepeatCheck(age)))) {
            return false;
        }
        attempt.environment()
                .addFact(new ProfileFact.CheckExpiry(attempt.experiment().withoutFaults(), age));
        attempt.environment()
                .notices
                .add(
                        "late work: expect.command also fails some time after a run without faults, so it was repeated only until then");
        return true;
    }

    /** Returns how many consecutive controls must fail before {@code failedRun}, the latest of them, excuses anything. A busy machine fails several. */
    static int countRequiredFailures(Observation failedRun) {
        return failedRun.mayBeDecidedByStall() || failedRun.hasDelaySymptom()
                ? RepeatPolicy.MAJORITY_RUN_COUNT
                : REQUIRED_FAILURE_COUNT;
    }

    /** Returns how {@code control} keeps failing, or null as soon as it passes. */
    @Nullable
    Failure findRecurringFailure(Scenario control)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int count = 1; ; count++) {
            Event failure = executor.executeScenario(control).failureEvent();
            if (failure == null || count >= countRequiredFailures(failure.run())) {
                return failure == null ? null : failure.getFailure();
            }
        }
    }

    private boolean hasFailingCheck(Scenario control)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int count = 0; count < REQUIRED_FAILURE_COUNT; count++) {
            Event failure = executor.executeScenario(control).failureEvent();
            if (failure == null
                    || failure.kind() != History.EventKind.INSPECTION
                    || failure.getFailure().isExit()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns whether this sandbox calls the instance of {@code crash} in the experiment without that fault. A refused connection leaves
     * no record, and the choice of a replica may depend on the ports of a sandbox.
     */
    boolean isCalledWithout(Fault crash)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int phase = 0; phase < executor.getDriver().countPhases(); phase++) {
            if (executor.executeScenario(createSingleRun(phase, RunMode.PROBING).removeFaults(crash::equals))
                    .getLastRun()
                    .streamCalls()
                    .anyMatch(call -> call.instance().equals(crash.subject()))) {
                return true;
            }
        }
        return false;
    }

    private Scenario createSingleRun(int phase, RunMode mode) {
        return Scenario.ofSingleRun(phase, false, attempt.experiment().faults(), mode);
    }
}
