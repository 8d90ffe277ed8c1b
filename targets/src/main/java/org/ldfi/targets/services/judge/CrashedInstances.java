package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.profile.SystemProfile;
import org.ldfi.targets.services.run.CheckRunner;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the crashes of a run by new processes, which have lost their memory. */
final class CrashedInstances {
    private static final Logger LOGGER = LoggerFactory.getLogger(CrashedInstances.class);

    private final QuiescenceCheck watch;
    private final Lease lease;
    private boolean hasAwaitedWindow;
    /** If the check of the run has failed after the restart: when, since its request began. */
    private @Nullable Duration violationAge;

    CrashedInstances(QuiescenceCheck watch, Lease lease) {
        this.watch = watch;
        this.lease = lease;
    }

    /** Returns whether a window follows the restarts of {@code watch}. With single faults only, that cost is linear in the injection points. */
    static boolean needsWindow(QuiescenceCheck watch) {
        return watch.mode() == RunMode.UNREPAIRED
                && watch.getFaults().size() == 1
                && watch.getFaults().faults().get(0).kind().isCrash()
                && !watch.attempt().environment().file.timing().lateWindow().isZero();
    }

    /** Returns the instances that {@code run} has crashed and that can restart alone. */
    List<Instance> listInstances(Observation run) {
        Set<String> names = run.findDownInstances();
        return lease.sandbox().getDeployment().instances().stream()
                .filter(instance -> names.contains(instance.name())
                        || names.contains(instance.service().name()))
                .filter(instance -> lease.sandbox().getProcesses().isRunning(instance))
                .filter(instance -> !watch.attempt().environment().getProfile().hasFailingRestart(instance.name()))
                .toList();
    }

    /** Returns how the start of {@code instances} fails, or null. With {@code isCrash}, their old processes get no shutdown. */
    @Nullable
    Failure restartInstances(List<Instance> instances, boolean isCrash)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        try {
            lease.sandbox().restartAlone(instances, isCrash);
            lease.sandbox().getProcesses().repeatFinishedStart();
        } catch (InputException e) {
            watch.attempt().checkCurrent();
            LOGGER.debug("{}", e.getMessage());
            lease.sandbox().markUnhealthy();
            // A start also fails if another process exits meanwhile.
            String exit = lease.sandbox().reportProcessFailure();
            if (exit != null && instances.stream().noneMatch(instance -> exit.contains("'" + instance.name() + "'"))) {
                return Failure.ofExit(exit);
            }
            return Failure.ofExit(instances.stream().map(Instance::name).collect(Collectors.joining(", "))
                    + " does not start again after its crash");
        }
        watch.attempt().environment().warmUp(watch.attempt(), lease);
        return null;
    }

    /**
     * Returns the failed request that follows the restart, or null. A failure of the check of {@code result} awaits {@link #confirmViolation}. The
     * calls of the recovery belong to no request, and are disregarded.
     */
    @Nullable
    Observation findFailureAfterRestart(SandboxDriver driver, RunResult result)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (checksBeforeRequests()) {
            recordViolation(result);
        }
        Observation laterRun = driver.findFailureAfterRestart();
        if (laterRun == null && !checksBeforeRequests()) {
            recordViolation(result);
        }
        return laterRun;
    }

    /** As {@link #findFailureAfterRestart}, at the end of the window that has followed it. */
    @Nullable
    Observation findFailureAfterWindow(SandboxDriver driver, RunResult result)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        hasAwaitedWindow = true;
        if (!checksBeforeRequests()) {
            recordViolation(result);
        }
        return driver.findFailureAfterRestart();
    }

    private void recordViolation(RunResult result) throws IOException, InterruptedException {
        Duration age = result.check().getAge();
        violationAge = violationAge == null && repeatCheck(result) != null ? age : violationAge;
    }

    /** Returns how the check of {@code result} fails now that its crashed instances have restarted, or null. */
    private @Nullable Failure repeatCheck(RunResult result) throws IOException, InterruptedException {
        ServiceEnvironment environment = watch.attempt().environment();
        Experiment experiment = watch.attempt().experiment();
        SystemProfile profile = environment.getProfile();
        if (!environment.file.usesRunId()
                || profile.hasLatestOnlyCheck(experiment)
                || profile.hasGlobalCheck(experiment)
                || profile.mayHaveExpiredCheck(
                        experiment, hasAwaitedWindow ? environment.file.timing().lateWindow() : Duration.ZERO)
                || profile.hasExpiredCheck(experiment, result.check().getAge())) {
            return null;
        }
        Failure failure = environment.executor.checks.runCheck(result.check());
        return failure == null || failure.result() == null ? null : failure;
    }

    /** Returns whether the check must precede the requests that follow a restart, since {@code reset} runs before those. */
    private boolean checksBeforeRequests() {
        return watch.attempt().environment().file.commands().reset() != null;
    }

    /**
     * Returns the run whose check keeps failing after the crash of {@code instances}, although it passes after their clean restart; or null.
     * A test double that keeps its records in memory loses them in both.
     */
    @Nullable
    Observation confirmViolation(List<Instance> instances)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        CheckRunner checks = watch.attempt().environment().executor.checks;
        RunResult control = violationAge == null ? null : runAndRestart(instances, false);
        RunResult result =
                control == null || checks.runCheck(control.check()) != null ? null : runAndRestart(instances, true);
        if (result == null) {
            return null;
        }
        Failure failure = checks.runCheck(result.check());
        return failure == null
                        || failure.result() == null
                        || checks.awaitPass(watch.attempt(), result.check(), failure) == null
                ? null
                : result.run().withFailure(failure);
    }

    /** Returns the run of the watch on a new system once {@code instances} have restarted after it, or null if anything fails. */
    private @Nullable RunResult runAndRestart(List<Instance> instances, boolean isCrash)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        lease.sandbox().closeHungConnections();
        ScenarioExecutor executor = new ScenarioExecutor(watch.attempt(), watch.baseline(), lease);
        boolean hasPassed =
                executor.executeScenario(watch.createIsolatedRun(watch.mode())).findFailure() == null
                        && restartInstances(instances, isCrash) == null
                        && (checksBeforeRequests() || executor.getDriver().findFailureAfterRestart() == null);
        if (!hasPassed) {
            return null;
        }
        RunResult result = executor.getCheckedRun();
        watch.attempt()
                .awaitTime(Objects.requireNonNull(violationAge)
                        .minus(result.check().getAge()));
        return result;
    }

    /** Returns whether one of {@code instances} does not start again after a run without faults either, as with a command that needs an empty scratch directory. */
    boolean learnFailingRestart(List<Instance> instances)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ServiceEnvironment environment = watch.attempt().environment();
        new ScenarioExecutor(watch.attempt(), watch.baseline(), lease)
                .executeScenario(watch.createIsolatedRun(RunMode.PROBING).removeAllFaults());
        for (Instance instance : instances) {
            if (restartInstances(List.of(instance), false) != null) {
                environment.addFact(new ProfileFact.FailingRestart(instance.name()));
                environment.gaps.addLimit(new ScopeLimit(
                        "failing-restart",
                        instance.name(),
                        "the memory that " + instance.name()
                                + " loses in a crash, since a 'start' command fails unless the whole system restarts"));
                return true;
            }
        }
        return false;
    }
}
