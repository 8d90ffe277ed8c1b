package org.ldfi.targets.services.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.History;
import org.ldfi.targets.services.history.History.Event;
import org.ldfi.targets.services.history.History.EventKind;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.run.CheckRunner.Check;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** Performs scenarios in one leased sandbox, and records their histories. It judges nothing. Each continues from the state that the previous one left. */
public final class ScenarioExecutor {
    private final ServiceEnvironment environment;
    private final ExperimentAttempt attempt;
    private final Baseline baseline;
    private final Lease lease;
    private final SandboxDriver driver;
    private final List<Event> events = new ArrayList<>();

    private @Nullable RunResult checkedRun;
    private @Nullable Observation previousOutcome;

    public ScenarioExecutor(ExperimentAttempt attempt, Baseline baseline, Lease lease) {
        this.environment = attempt.environment();
        this.attempt = attempt;
        this.baseline = baseline;
        this.lease = lease;
        this.driver = new SandboxDriver(attempt, baseline, lease);
    }

    public SandboxDriver getDriver() {
        return driver;
    }

    /** Returns the latest run other than a recovering one. There must be one. */
    public RunResult getCheckedRun() {
        return Objects.requireNonNull(checkedRun);
    }

    /** Returns the outcome of the latest {@link Step.SendAndVerify}. The next one is compared with it, to learn the names of calls. */
    public @Nullable Observation getPreviousOutcome() {
        return previousOutcome;
    }

    /** Replaces that outcome, since further steps have shown a failure. */
    public void setPreviousOutcome(Observation outcome) {
        previousOutcome = outcome;
    }

    public History executeSteps(Step... steps)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return executeScenario(Scenario.of(steps));
    }

    public History executeScenario(Scenario scenario)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        events.clear();
        for (Step step : scenario.steps()) {
            if (!executeStep(step)) {
                return new History(List.copyOf(events), events.get(events.size() - 1));
            }
        }
        return new History(List.copyOf(events), null);
    }

    /** Returns false if the last event is a failure that ends the scenario. */
    private boolean executeStep(Step step)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (step instanceof Step.Send send) {
            return addEvent(EventKind.RUN, driver.getRequestCount(), sendRequest(send.faults(), send.mode()));
        } else if (step instanceof Step.SendAndVerify send) {
            return addEvent(EventKind.RUN, driver.getRequestCount(), sendAndVerify(send.faults()));
        } else if (step instanceof Step.SendLater send) {
            return addEvent(
                    EventKind.LATER_REQUEST,
                    driver.getRequestCount(),
                    driver.findLastingFailure(send.mode(), awaitsReconnection(send.mode())));
        } else if (step instanceof Step.SendOthers send) {
            return sendOtherRequests(send.mode());
        } else if (step instanceof Step.AwaitRecovery) {
            return addEvent(
                    EventKind.LATER_REQUEST,
                    driver.getRequestCount(),
                    driver.findUnrecoveredRequest(RunMode.JUDGED, 1));
        } else if (step instanceof Step.Inspect inspect) {
            return addInspection(findUntracedFailure(inspect.includesIdleCalls()));
        } else if (step instanceof Step.RepeatCheck repeat) {
            return addInspection(repeatCheck(repeat.delay()));
        } else if (step instanceof Step.Repeat repeat) {
            return repeatStep(repeat.step(), count -> count < repeat.count());
        } else if (step instanceof Step.RepeatUntil repeat) {
            return repeatStep(repeat.step(), count -> driver.getRequestCount() < repeat.requestCount());
        } else if (step instanceof Step.TolerateFailure tolerated) {
            executeStep(tolerated.step());
        } else if (step instanceof Step.Restart restart) {
            driver.restartInstances(restart.isWholeSystem());
        } else if (step instanceof Step.RestartInPhase restart) {
            driver.restartInPhase(restart.phase(), restart.isWholeSystem());
        } else if (step instanceof Step.Wait wait) {
            attempt.awaitTime(wait.duration());
        } else if (step instanceof Step.DiscardIdleMessages) {
            lease.sandbox().discardIdleMessages();
        } else {
            throw new AssertionError(step);
        }
        return true;
    }

    private boolean repeatStep(Step step, IntPredicate needsRepeat)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int count = 0; needsRepeat.test(count); count++) {
            if (!executeStep(step)) {
                return false;
            }
        }
        return true;
    }

    /** Records {@code run} unless it is null. Returns false if it has failed. */
    private boolean addEvent(EventKind kind, int earlierRequestCount, @Nullable Observation run) {
        if (run != null) {
            events.add(new Event(kind, attempt.experiment().request(), earlierRequestCount, run));
        }
        return run == null || run.failure() == null;
    }

    private boolean addInspection(@Nullable Failure failure) throws TargetException {
        attempt.checkCurrent();
        return failure == null
                || addEvent(
                        EventKind.INSPECTION,
                        driver.getRequestCount(),
                        getCheckedRun().run().withFailure(failure));
    }

    private Observation sendRequest(FaultSet faults, RunMode mode)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation run = driver.executeRun(faults, mode);
        if (mode != RunMode.RECOVERING) {
            checkedRun = driver.getLatestResult();
        }
        return run;
    }

    private Observation sendAndVerify(FaultSet faults)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation run = sendRequest(faults, RunMode.JUDGED);
        environment.names.separateRacingCalls(run.entry(), run.hasStall());
        if (previousOutcome != null) {
            environment.names.learnMasks(previousOutcome, run);
        }
        attempt.checkCurrent();
        Observation laterRun = run.failure() == null && driver.hasRestartableState()
                ? driver.findFailingRequest(RunMode.RECOVERING, awaitsReconnection(RunMode.RECOVERING))
                : null;
        previousOutcome = laterRun == null ? run : run.withLaterFailure(laterRun);
        return previousOutcome;
    }

    private boolean sendOtherRequests(RunMode mode)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        driver.clearLatestRun();
        OtherRequests.FailedRequest other = driver.hasRestartableState()
                ? new OtherRequests(environment)
                        .findFailedRequest(attempt, baseline, lease, mode, awaitsReconnection(mode), Set.of())
                : null;
        if (other != null) {
            events.add(new Event(EventKind.LATER_REQUEST, other.request(), driver.getRequestCount(), other.run()));
        }
        return other == null;
    }

    /** Only a recovering request directly follows a run. The others follow idle time, in which a connection may have expired. */
    private boolean awaitsReconnection(RunMode mode) {
        return driver.closesConnections()
                || (mode != RunMode.RECOVERING && environment.getProfile().hasIdleFailure());
    }

    private @Nullable Failure findUntracedFailure(boolean includesIdleCalls)
            throws ExclusiveLeaseRequiredException, IOException, InterruptedException {
        return environment.executor.findUntracedFailure(
                lease, null, includesIdleCalls ? lease.sandbox().pollIdleCalls() : Set.of());
    }

    /** Returns how {@code check} fails after later requests, which may have committed what its run left; or null. */
    public @Nullable Failure repeatCheckAfterRequests(Check check)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (!environment.file.usesRunId() || environment.getProfile().hasLatestOnlyCheck(check.experiment())) {
            return null;
        }
        Failure failure = environment.executor.checks.repeatCheck(attempt, check);
        attempt.checkCurrent();
        if (failure == null) {
            return null;
        }
        environment.executor.crashRecovery.requireRestarts(lease.sandbox(), failure);
        // An exit may be why the check has failed.
        return Objects.requireNonNullElse(findUntracedFailure(false), failure);
    }

    private @Nullable Failure repeatCheck(Duration delay)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        attempt.awaitTime(delay.minus(getCheckedRun().check().getAge()));
        Failure failure = environment.executor.checks.runCheck(getCheckedRun().check());
        // An exit may be why the check has failed.
        Failure exit = findUntracedFailure(false);
        return exit == null ? failure : exit;
    }
}
