package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.RetryBudgets;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.judge.SeriesRunner.Series;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.ScenarioExecutor;

/** Sends the further requests by which {@link RetryBudgets} tells a spent budget from a defect. */
final class RetryBudgetCheck {
    private final ServiceEnvironment environment;
    private final QuiescenceCheck watch;
    private final ExperimentAttempt attempt;
    private final Lease lease;
    private final ScenarioExecutor executor;
    private final SandboxDriver driver;
    private final SeriesRunner runner;

    RetryBudgetCheck(QuiescenceCheck watch, Lease lease, ScenarioExecutor executor) {
        this.watch = watch;
        this.attempt = watch.attempt();
        this.environment = attempt.environment();
        this.lease = lease;
        this.executor = executor;
        this.driver = executor.getDriver();
        this.runner = new SeriesRunner(watch, lease, executor);
    }

    /** Returns null if a spent retry budget explains why the last run of {@code series} has failed while an instance was down. */
    QuiescenceResult.@Nullable Failed findFailureBeyondBudget(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        List<Observation> survey = runner.sendSurvey();
        Observation lastRun = survey.get(survey.size() - 1);
        int passCount = Math.min(series.results().size() - 1, RetryBudgets.countLeadingPasses(survey));
        Set<String> downNames = series.getLastRun().findDownInstances();
        boolean meetsEveryRequest = watch.baseline().runs().stream()
                .allMatch(run -> run.streamCalls()
                        .anyMatch(
                                call -> downNames.contains(call.instance()) || downNames.contains(call.getService())));
        RetryBudgets.Evidence evidence = RetryBudgets.classifySurvey(passCount, survey, meetsEveryRequest);
        boolean isBudget = evidence == RetryBudgets.Evidence.SPENT_BUDGET;
        // Requests renew some budgets, and time renews others.
        for (Duration idleTime : List.of(Duration.ZERO, driver.getRecoveryTimeout())) {
            if (!isBudget
                    && evidence == RetryBudgets.Evidence.AMBIGUOUS
                    && lease.sandbox().isHealthy()) {
                attempt.awaitTime(idleTime);
                List<Observation> nextSeries = runner.sendSeriesAfterRefill(series);
                lastRun = nextSeries.get(nextSeries.size() - 1);
                isBudget = RetryBudgets.isRefilled(survey, nextSeries);
            }
        }
        if (lastRun.failure() != null && lastRun.failure().isExit()) {
            return new QuiescenceResult.Failed(lastRun, true, null);
        }
        boolean hasRecurred = survey.stream().anyMatch(run -> run.failure() != null);
        Call retry = RetryBudgets.findOmittedRetry(series.getLastRun(), series.listRuns())
                .orElse(null);
        if (!isBudget && retry != null && RetryBudgets.hasSpentBudget(sendRetriedRequests(retry), passCount)) {
            // The budget does not exclude a defect, which would also fail slow requests.
            isBudget = passesAtSlowRate();
        }
        return isBudget ? null : new QuiescenceResult.Failed(series.getLastRun(), hasRecurred, null);
    }

    private boolean passesAtSlowRate()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (!attempt.canRepeatUnderFaults()) {
            return false;
        }
        executor.executeScenario(watch.createSetup(true, driver.hasRestartableState()));
        return driver.executeRun(watch.getFaults(), RunMode.PACED).failure() == null;
    }

    /**
     * Sends requests to a new system in which the first attempt of {@code call} always gets an error. They spend a budget at the highest rate.
     * At a lower one, its failures look like a period if time renews it.
     */
    private List<Observation> sendRetriedRequests(Call call)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        lease.sandbox().closeHungConnections();
        executor.executeScenario(watch.createSetup(true, driver.hasRestartableState()));
        FaultSet faults =
                FaultSet.EMPTY.with(new Fault(FaultKind.ERROR, call.path().replaceFirst("[0-9]+$", "1")));
        List<Observation> runs = new ArrayList<>();
        while (runs.size() < RetryBudgets.SURVEY_RUN_COUNT && lease.sandbox().isHealthy()) {
            runs.add(environment
                    .executeRun(attempt, lease, faults, RunMode.CHECK_IGNORED)
                    .run());
        }
        lease.sandbox().markUnhealthy();
        return runs;
    }
}
