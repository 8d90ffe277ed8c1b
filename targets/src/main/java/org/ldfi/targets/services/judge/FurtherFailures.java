package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.run.CheckRunner;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.ldfi.targets.services.scenario.Step;

/** Looks for the defects behind a failing set that its one run and its window do not show. {@code executor} has just performed those, and a later request. */
record FurtherFailures(ExperimentAttempt attempt, ScenarioExecutor executor, Lease lease) {
    /** Returns {@code run} with the violation of the latest request, or null. A check of global state gives both runs the same reason, which is one defect. */
    @Nullable
    Observation findOtherViolation(Observation run) throws TargetException, IOException, InterruptedException {
        ServiceEnvironment environment = attempt.environment();
        if (!environment.file.usesRunId()
                || environment.getProfile().mayHaveExpiredCheck(attempt.experiment(), Duration.ZERO)) {
            return null;
        }
        CheckRunner checks = environment.executor.checks;
        RunResult later = executor.getDriver().getLatestResult();
        Failure failure = checks.runCheck(later.check());
        if (failure == null || !Results.CHECK_FAILED.equals(failure.result())) {
            return null;
        }
        Failure firstFailure = checks.runCheck(executor.getCheckedRun().check());
        Observation laterRun = later.run().withFailure(failure);
        return firstFailure == null
                        || maskReason(laterRun, run.withFailure(firstFailure))
                                .equals(maskReason(run.withFailure(firstFailure), laterRun))
                        || checks.awaitPass(attempt, later.check(), failure) == null
                ? null
                : run.withLaterFailure(laterRun);
    }

    private static String maskReason(Observation failedRun, Observation otherRun) {
        return Objects.requireNonNull(failedRun.maskVaryingIds(otherRun).failure())
                .reason();
    }

    /** Repeats the faults for up to one window, and returns {@code run} with the exit or the lasting outage that follows; or null. */
    @Nullable
    Observation findFailureAfterBurst(Observation run)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ServiceEnvironment environment = attempt.environment();
        SandboxDriver driver = executor.getDriver();
        FaultSet faults = attempt.experiment().faults();
        if (environment.file.repeatCount() == 1 || !driver.hasRestartableState()) {
            return null;
        }
        long endNanos = environment.clock.getNanos()
                + environment.file.timing().lateWindow().toNanos();
        for (int count = 1;
                count < RepeatPolicy.DETECTION_PASS_COUNT
                        && endNanos - environment.clock.getNanos() > 0
                        && lease.sandbox().isHealthy();
                count++) {
            Observation burstRun = driver.executeRun(faults, RunMode.PROBING);
            Failure failure = burstRun.failure();
            if (failure != null && failure.isUntraced()) {
                return failsWithoutFaults(
                                driver.getRequestCount(), lease.sandbox().getAge(), burstRun)
                        ? null
                        : run.withFailure(failure);
            }
        }
        int requestCount = driver.getRequestCount();
        Duration age = lease.sandbox().getAge();
        Observation laterRun =
                lease.sandbox().isHealthy() ? driver.findUnrecoveredRequest(RunMode.CHECK_IGNORED, 1) : null;
        return laterRun == null || driver.hasChangedFailure() || failsWithoutFaults(requestCount, age, laterRun)
                ? null
                : run.withoutDelays().withLaterFailure(laterRun);
    }

    /** Returns whether a new system fails as {@code failedRun} has once it has served {@code requestCount} requests and is {@code age} old, as under a quota. */
    private boolean failsWithoutFaults(int requestCount, Duration age, Observation failedRun)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Step request = new Step.Send(FaultSet.EMPTY, RunMode.CHECK_IGNORED);
        Failure failure = executor.executeSteps(new Step.Restart(true), new Step.RepeatUntil(requestCount, request))
                .findFailure();
        if (failure == null) {
            failure = executor.executeSteps(
                            new Step.Wait(age.minus(lease.sandbox().getAge())), request)
                    .findFailure();
        }
        return failure != null && Objects.requireNonNull(failedRun.failure()).isSameAs(failure);
    }
}
