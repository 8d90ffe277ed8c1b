package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.checker.Decision;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RunClassifier;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.run.CrashRecovery;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.OutcomeCheck;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.Scenario;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.ldfi.targets.services.scenario.Step;

/**
 * Follows a failed response or check by the window for late work. An exit, a failed check or a failed later request in that window is another
 * defect, which the acceptance of the first must not cover. A failure that has skipped the check gets such a window for the check alone.
 */
record FailedResponseWatch(
        ServiceEnvironment environment, LateWorkWatch lateWork, ExperimentAttempt attempt, Baseline baseline) {
    /** Ends a watch whose runs keep being void. */
    private static final int MAX_VOID_COUNT = 2 * RepeatPolicy.MAJORITY_RUN_COUNT;

    /** One window on a new system. Returns its run with the failure that it has shown, or null. */
    private interface Window {
        @Nullable
        Observation findFailure(Lease lease, boolean isWholeSystem)
                throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException;
    }

    /** Returns {@code decision}, or the further failure that follows its failed response or check in {@code repeats} windows. */
    Decision refineDecision(Decision decision) throws TargetException, IOException, InterruptedException {
        int phase = decision.sample().phase();
        List<Object> key = List.of(attempt.cache().version, attempt.settleVersion(), attempt.experiment());
        Failure failure = decision.isFailure() ? decision.sample().run().failure() : null;
        Failure earlierFailure = lateWork.soleFailuresByAttempt.remove(key);
        if (failure != null && failure.equals(earlierFailure)) {
            return decision;
        }
        Decision further = !needsWatch(decision, Results.FAIL, OutcomeCheck.NO_RESPONSE)
                ? null
                : repeatWindow(phase, (lease, isWholeSystem) -> findFurtherFailure(lease, phase, isWholeSystem));
        Decision combined = combineFailures(Objects.requireNonNullElse(further, decision), RunMode.JUDGED);
        if (failure != null && combined.equals(decision)) {
            lateWork.soleFailuresByAttempt.put(key, failure);
        }
        return combined;
    }

    /** A failed check and a failure that skips the check hide each other. Returns {@code decision}, from a run of {@code mode}, with both. */
    Decision combineFailures(Decision decision, RunMode mode)
            throws TargetException, IOException, InterruptedException {
        Decision checked = addSkippedCheck(decision, mode);
        if (!needsWatch(checked, Results.CHECK_FAILED)) {
            return checked;
        }
        int phase = checked.sample().phase();
        Decision further =
                repeatWindow(phase, (lease, isWholeSystem) -> findFailureAfterCheck(lease, phase, mode, isWholeSystem));
        return further == null
                ? checked
                : appendCheck(
                        further.sample(),
                        Objects.requireNonNull(checked.sample().run().failure()));
    }

    /** If the failure of {@code decision}, in a run of {@code mode}, came before the last check, adds the violation that this check reports. */
    private Decision addSkippedCheck(Decision decision, RunMode mode)
            throws TargetException, IOException, InterruptedException {
        Sample sample = decision.sample();
        Failure failure = sample.run().failure();
        if (decision.flakiness() != null
                || failure == null
                || !failure.skipsCheck()
                || (mode == RunMode.HELD
                        && attempt.hasExpiredCheck(
                                mode, environment.file.timing().lateWindow().multipliedBy(2)))
                || environment.file.expectation().command() == null) {
            return decision;
        }
        Decision violation = repeatWindow(
                sample.phase(), (lease, isWholeSystem) -> findViolation(lease, sample.phase(), mode, isWholeSystem));
        Failure checkFailure =
                violation == null ? null : violation.sample().run().failure();
        // A later request may have failed by the same violation.
        if (checkFailure == null || failure.isSameAs(checkFailure)) {
            return decision;
        }
        // The reason of a later request may hold its own check. The window after the violation repeats that request
        // without it.
        if (!failure.isUntraced() && failure.firstReason() == null) {
            return Objects.requireNonNull(violation);
        }
        return appendCheck(sample, checkFailure);
    }

    private static Decision appendCheck(Sample sample, Failure checkFailure) {
        Failure combined = Objects.requireNonNull(sample.run().failure()).withLaterCheck(checkFailure);
        return new Decision(
                new Sample(sample.phase(), sample.run().withFailure(combined), sample.discardReason()), null);
    }

    /** Returns the failure that {@code window} shows {@code repeats} times, or null. */
    private @Nullable Decision repeatWindow(int phase, Window window)
            throws TargetException, IOException, InterruptedException {
        // Stateless instances restart only to rule out that a failure is the late work of another experiment.
        if (environment.file.services().stream().anyMatch(ServicesFile.Service::isStateless)
                && performWatch(window, false) == null) {
            return null;
        }
        Experiment faultFree = attempt.experiment().withoutFaults();
        RunClassifier classifier = new RunClassifier(Set.of());
        List<Sample> samples = new ArrayList<>();
        while (samples.size() < environment.file.repeatCount() + MAX_VOID_COUNT) {
            Observation run = performWatch(window, true);
            if (run == null) {
                break;
            }
            if (!environment.settleTimes.hasPassed(faultFree)) {
                // That watch shows what also fails without faults. Another worker, or the replayed campaign, has
                // performed it.
                lateWork.watchBaseline(ExperimentAttempt.beginAttempt(environment, faultFree), baseline);
                continue;
            }
            samples.add(classifier.classifyRun(phase, run, true));
            List<Sample> failures = samples.stream().filter(Sample::isCounted).toList();
            if (failures.size() >= environment.file.repeatCount()) {
                return RepeatPolicy.chooseSample(failures);
            }
        }
        if (samples.stream().anyMatch(Sample::isCounted)) {
            // Copies that share state also make the outcome vary.
            environment.reduceToOneCopy();
            attempt.checkCurrent();
        }
        samples.stream()
                .filter(Sample::isCounted)
                .findFirst()
                .ifPresent(sample -> attempt.openGap(GapKind.INTERMITTENT_FAILURE.createGap(
                        attempt.experiment().faults().toString(),
                        "only some failed runs under ["
                                + attempt.experiment().faults() + "] were followed by a further failure: "
                                + Objects.requireNonNull(sample.run().failure()).reason(),
                        "Correct the failure of that set, and run the campaign again")));
        return null;
    }

    private @Nullable Observation performWatch(Window window, boolean isWholeSystem)
            throws TargetException, IOException, InterruptedException {
        return environment
                .withLease(
                        LeaseKind.EXCLUSIVE,
                        attempt.getPriority(),
                        lease -> Optional.ofNullable(window.findFailure(lease, isWholeSystem)))
                .orElse(null);
    }

    /** A hung handler allows no later request. Without state and without a check, a failed response leaves nothing to find. */
    private boolean needsWatch(Decision decision, String... watchedResults) {
        Observation run = decision.sample().run();
        Failure failure = run.failure();
        return decision.flakiness() == null
                && failure != null
                && Arrays.asList(watchedResults).contains(failure.result())
                && !run.hasHung()
                && !environment.file.timing().lateWindow().isZero()
                && (!environment.file.isStateless()
                        || environment.file.expectation().command() != null);
    }

    /** Runs the experiment on a new system, and returns that run with the failure that shows at the end of its window, or null. */
    private @Nullable Observation findFurtherFailure(Lease lease, int phase, boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ScenarioExecutor executor = new ScenarioExecutor(attempt, baseline, lease);
        Observation run = executor.executeScenario(Scenario.ofSingleRun(
                        phase, isWholeSystem, attempt.experiment().faults(), RunMode.JUDGED))
                .getLastRun();
        if (!executor.getCheckedRun().hasPassedCheck() || !lease.sandbox().isHealthy()) {
            return null;
        }
        Duration window = environment.file.timing().lateWindow();
        attempt.awaitTime(window);
        Scenario scenario = environment.getProfile().mayHaveExpiredCheck(attempt.experiment(), window)
                ? Scenario.of(new Step.Inspect(false))
                : Scenario.of(new Step.Inspect(false), new Step.RepeatCheck(Duration.ZERO));
        Observation failedRun = executor.executeScenario(
                        scenario.appendSteps(new Step.SendLater(RunMode.JUDGED), new Step.SendOthers(RunMode.JUDGED)))
                .attributeFailure(run);
        if (failedRun == null) {
            failedRun = new FurtherFailures(attempt, executor, lease).findFailureAfterBurst(run);
        }
        return failedRun == null ? null : addResponse(failedRun, run);
    }

    /** Runs the experiment on a new system, and returns that run with the exit, untraced call or failed later response of its window, or null. */
    private @Nullable Observation findFailureAfterCheck(Lease lease, int phase, RunMode mode, boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ScenarioExecutor executor = new ScenarioExecutor(attempt, baseline, lease);
        Observation run = executor.executeSteps(
                        new Step.RestartInPhase(phase, isWholeSystem),
                        new Step.DiscardIdleMessages(),
                        createFailingStep(mode))
                .getLastRun();
        if (mode == RunMode.REPEATED) {
            // The late work of these requests must not meet another run.
            lease.sandbox().markUnhealthy();
        }
        if (run.failure() != null && run.failure().isUntraced()) {
            return run;
        }
        if (!lease.sandbox().isHealthy()) {
            return null;
        }
        Observation failedRun = executor.executeSteps(
                        new Step.Wait(environment.file.timing().lateWindow()),
                        // As within a run, a failed response takes precedence over a call without trace context.
                        new Step.Inspect(!run.isFinalFailure()),
                        new Step.SendLater(RunMode.CHECK_IGNORED))
                .attributeFailure(run);
        FurtherFailures further = new FurtherFailures(attempt, executor, lease);
        failedRun = failedRun == null ? further.findOtherViolation(run) : failedRun;
        if (failedRun == null) {
            failedRun = executor.executeSteps(new Step.SendOthers(RunMode.CHECK_IGNORED))
                    .attributeFailure(run);
        }
        return failedRun == null && mode == RunMode.JUDGED ? further.findFailureAfterBurst(run) : failedRun;
    }

    /** The experiment is known to fail, so a judged run need not await the repair of its check. */
    private Step createFailingStep(RunMode mode) {
        return new Step.Send(
                attempt.experiment().faults(),
                mode == RunMode.JUDGED || mode == RunMode.FOLLOWED || mode.keepsHungConnections()
                        ? RunMode.PROBING
                        : mode);
    }

    /** Runs the experiment on a new system, and its check after the window, whatever fails before. The check may need an instance that exits. */
    private @Nullable Observation findViolation(Lease lease, int phase, RunMode mode, boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ScenarioExecutor executor = new ScenarioExecutor(attempt, baseline, lease);
        Observation run = executor.executeSteps(new Step.RestartInPhase(phase, isWholeSystem), createFailingStep(mode))
                .getLastRun();
        Set<String> restartedNames = new HashSet<>();
        for (Duration elapsed = Duration.ZERO; ; elapsed = elapsed.plus(ExperimentAttempt.POLL_INTERVAL)) {
            CrashRecovery.restartExitedInstances(lease.sandbox(), restartedNames);
            if (elapsed.compareTo(environment.file.timing().lateWindow()) >= 0
                    || environment.getProfile().mayHaveExpiredCheck(attempt.experiment(), elapsed)) {
                break;
            }
            attempt.awaitTime(ExperimentAttempt.POLL_INTERVAL);
        }
        Failure failure = environment.executor.crashRecovery.runCheck(
                environment.executor.checks, executor.getCheckedRun().check());
        // The first failure, or its untraced calls, must not meet the next experiment.
        lease.sandbox().markUnhealthy();
        attempt.checkCurrent();
        return failure == null || failure.result() == null ? null : run.withFailure(failure);
    }

    /** Adds the failure of {@code responseRun}, if it has one, to that of {@code run}. */
    private static Observation addResponse(Observation run, Observation responseRun) {
        Failure failure = Objects.requireNonNull(run.failure());
        Failure response = responseRun.failure();
        return response == null ? run : run.withFailure(failure.withResponse(response));
    }
}
