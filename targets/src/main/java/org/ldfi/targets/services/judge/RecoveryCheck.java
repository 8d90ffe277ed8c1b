package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.checker.RetryBudgets;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.FailureKind;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.judge.SeriesRunner.Series;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.run.CheckRunner.Check;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.ScenarioExecutor;

/**
 * Sends the requests of one watch under its faults, and tests the recovery after the last: requests without faults are judged strictly, and the
 * checks of the earlier runs are repeated after them. A failure counts unless a control without faults, at the same pace, shows it too.
 * journal/recovery-after-faults.md has the reasons.
 */
final class RecoveryCheck {
    static final String SEVERAL_REQUESTS_NOTICE =
            "some fault sets fail only once their faults have hit several requests to the same processes";

    /** A budget or a state that time renews lasts for a slightly varying number of requests. */
    private static final double MAX_COUNT_RATIO = 1.25;

    private final ServiceEnvironment environment;
    private final QuiescenceCheck watch;
    private final ExperimentAttempt attempt;
    private final Lease lease;
    private final Set<UUID> gapIds;
    private final ScenarioExecutor executor;
    private final SandboxDriver driver;
    private final SeriesRunner runner;
    private boolean isIsolated;
    /** Whether idle time has preceded the failure, so that its control must last as long. */
    private boolean hasAwaitedFailure;

    /**
     * The {@code run} of a series with a failure that came in it or after it.
     *
     * @param laterRunCount how many runs of the series followed it
     * @param checkTime if its repeated check has failed: when, since the start of the series
     * @param laterPollCount if that check belongs to a request without faults after the series: how many such requests followed it
     */
    private record FailedRun(
            Observation run,
            int laterRunCount,
            @Nullable Duration checkTime,
            @Nullable Integer laterPollCount) {
        FailedRun(Observation run) {
            this(run, 0, null, null);
        }

        Failure getFailure() {
            return Objects.requireNonNull(run.failure());
        }

        /** The reason of a check may name its run. State that expires explains only the checks of runs that are about as old. */
        boolean isExplainedBy(FailedRun control) {
            Failure failure = checkTime == null
                    ? getFailure()
                    : Objects.requireNonNullElse(getFailure().laterFailure(), getFailure());
            return (failure.kind() == FailureKind.CHECK && control.getFailure().kind() == FailureKind.CHECK)
                    ? control.laterRunCount <= MAX_COUNT_RATIO * laterRunCount + 1
                    : getFailure().isSameAs(control.getFailure());
        }
    }

    /** {@code gapIds} receives the id of each pending gap that is opened. */
    RecoveryCheck(QuiescenceCheck watch, Lease lease, Set<UUID> gapIds) {
        this.watch = watch;
        this.attempt = watch.attempt();
        this.environment = attempt.environment();
        this.lease = lease;
        this.gapIds = gapIds;
        this.executor = new ScenarioExecutor(attempt, watch.baseline(), lease);
        this.driver = executor.getDriver();
        this.runner = new SeriesRunner(watch, lease, executor);
    }

    static boolean accepts(RunMode mode) {
        return mode.repeatsRequest() || mode.keepsHungConnections() || mode == RunMode.FOLLOWED;
    }

    /** Returns whether the runs with faults had a new system to themselves. Only then has a failure had its control. */
    boolean isIsolated() {
        return isIsolated;
    }

    /** With {@code isWholeSystem}, the instances that are declared stateless restart too. */
    QuiescenceResult performWatch(boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        QuiescenceResult result = null;
        try {
            attempt.checkCurrent();
            result = judgeSeries(isWholeSystem);
            return result;
        } finally {
            lease.sandbox().closeHungConnections();
            // No window follows repeated requests, and their late work must not meet another run.
            if (watch.mode() == RunMode.REPEATED || !(result instanceof QuiescenceResult.Passed)) {
                lease.sandbox().markUnhealthy();
            }
        }
    }

    private QuiescenceResult judgeSeries(boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Series series = runner.sendSeries(isWholeSystem, null);
        isIsolated = driver.isIsolated();
        hasAwaitedFailure = false;
        Observation lastRun = series.getLastRun();
        if (lastRun.failure() == null
                && watch.mode() != RunMode.REPEATED
                && series.listRuns().stream().noneMatch(watch::hasFiredFaults)) {
            return new QuiescenceResult.Deviated();
        }
        if (lastRun.failure() != null && series.results().size() == 1 && watch.mode() != RunMode.REPEATED) {
            // The passes of the experiment contradict this failure, unless late work has caused it.
            return new QuiescenceResult.Failed(
                    lastRun, !lastRun.isFinalFailure() || lastRun.failure().isUntraced(), null);
        }
        CrashedInstances crashed = new CrashedInstances(watch, lease);
        List<Instance> restarted = watch.mode() == RunMode.UNREPAIRED ? crashed.listInstances(lastRun) : List.of();
        Failure startFailure = restarted.isEmpty() ? null : crashed.restartInstances(restarted, true);
        if (startFailure != null) {
            return crashed.learnFailingRestart(restarted)
                    ? judgeSeries(true)
                    : new QuiescenceResult.Failed(lastRun.withFailure(startFailure), true, null);
        }
        FailedRun failure;
        if (!restarted.isEmpty()) {
            failure = findFailureAfterRestart(series, crashed);
        } else {
            failure = lastRun.failure() == null || isHarmlessIfTransient(series)
                    ? findFailureAfter(series)
                    : new FailedRun(lastRun);
        }
        failure = failure == null ? findLostFallback(series) : failure;
        if (failure == null && lastRun.failure() == null) {
            Observation violation = crashed.confirmViolation(restarted);
            isIsolated |= violation != null;
            return violation == null ? acceptSeries(series) : new QuiescenceResult.Failed(violation, true, null);
        }
        if (failure != null && !isIsolated) {
            return new QuiescenceResult.Failed(failure.run(), true, null);
        }
        return compareWithControl(series, failure);
    }

    /** Without {@code failure}, only the last run of {@code series} has failed, and the system has recovered from it. */
    private QuiescenceResult compareWithControl(Series series, @Nullable FailedRun failure)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        FailedRun seen = Objects.requireNonNullElseGet(failure, () -> new FailedRun(series.getLastRun()));
        Experiment faultFree = attempt.experiment().withoutFaults();
        gapIds.add(environment.gaps.openPendingGap(
                GapKind.INTERRUPTED_WINDOW,
                attempt.experiment(),
                seen.getFailure().reason(),
                0));
        Duration checkAge = findCheckAge(series, seen);
        int requestCount = driver.getRequestCount();
        FailedRun control = findControlFailure(series, seen);
        if (control != null && seen.isExplainedBy(control) && mayHaveLostState(series, seen, requestCount, checkAge)) {
            environment.failures.addFailure(faultFree, control.getFailure(), "no fault was injected");
            int requestLimit = driver.getRequestCount() * 3 / 4;
            if (watch.mode() != RunMode.BURST
                    || seen.checkTime() != null
                    || series.results().size() == 1
                    || requestLimit >= environment.getProfile().getRequestLimit(faultFree)) {
                return acceptSeries(series);
            }
            environment.addFact(new ProfileFact.RequestLimit(faultFree, requestLimit));
            return judgeSeries(true);
        }
        // The checks of the control may have been quicker, and so have met younger state.
        if (checkAge != null && new ControlRuns(attempt, executor).learnCheckExpiry(watch.phase(), checkAge)) {
            return acceptSeries(series);
        }
        if (failure != null) {
            if (watch.mode() == RunMode.BURST) {
                environment.notices.add(SEVERAL_REQUESTS_NOTICE);
            }
            return new QuiescenceResult.Failed(failure.run(), true, null);
        }
        if (DelayedRuns.hasOnlyInstanceFaults(watch.getFaults())) {
            QuiescenceResult.Failed result =
                    new RetryBudgetCheck(watch, lease, executor).findFailureBeyondBudget(series);
            if (result != null) {
                return result;
            }
        } else if (!failsAlike(series, runner.sendSeries(true, null))) {
            // The failure comes at random, and so needs no earlier request.
            return new QuiescenceResult.Failed(seen.run(), false, null);
        }
        environment.failures.addFailure(
                attempt.experiment(),
                seen.getFailure(),
                "only after its faults had hit consecutive requests, as under a spent retry budget");
        return acceptSeries(series);
    }

    /**
     * A control may write more records than {@code series}, and so evict its own. That explains the repeated check of {@code seen} only if it needs
     * a record, or if the check of a single run with faults also fails within {@code requestCount} requests and {@code checkAge}.
     */
    private boolean mayHaveLostState(Series series, FailedRun seen, int requestCount, @Nullable Duration checkAge)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (checkAge == null || seen.checkTime() == null || series.results().size() == 1) {
            return true;
        }
        Check check = series.getResult(seen.laterRunCount()).check();
        if (environment.executor.checks.failsForUnusedId(check, check.response())) {
            return true;
        }
        lease.sandbox().closeHungConnections();
        executor.executeScenario(watch.createSetup(true, driver.hasRestartableState()));
        if (driver.executeRun(watch.getFaults(), watch.mode() == RunMode.REPEATED ? RunMode.DELAYED : watch.mode())
                        .failure()
                != null) {
            return true;
        }
        RunResult result = driver.getLatestResult();
        // A run with several records may fail its check only while some of them are evicted.
        while (driver.getRequestCount() < requestCount) {
            if (driver.findUnrecoveredRequest(RunMode.JUDGED, 1) != null || repeatCheck(result) != null) {
                return true;
            }
        }
        attempt.awaitTime(checkAge.minus(result.check().getAge()));
        return repeatCheck(result) != null;
    }

    /** If only a deferred check of {@code seen} has just failed, returns when it first did since its request began; otherwise null. */
    private @Nullable Duration findCheckAge(Series series, FailedRun seen) {
        if (seen.getFailure().kind() != FailureKind.CHECK
                || seen.getFailure().isFinal()
                || (seen.checkTime() == null && watch.mode() != RunMode.REPEATED)) {
            return null;
        }
        Duration age = series.getResult(seen.laterRunCount()).check().getAge();
        // The first check of a repeated request has had a window to pass.
        return seen.checkTime() == null ? age.minus(environment.file.timing().lateWindow()) : age;
    }

    private QuiescenceResult acceptSeries(Series series) {
        if (watch.mode().repeatsRequest()) {
            environment.addFact(new ProfileFact.BurstLength(series.results().size()));
            environment.gaps.addLimit(new ScopeLimit(
                    "consecutive-faults",
                    "",
                    "what a fault causes only after many consecutive requests, such as the exhaustion of a large pool: each met at least "
                            + environment.getProfile().getMinBurstLength()));
        }
        return new QuiescenceResult.Passed(watch.passes().get(0));
    }

    private static boolean failsAlike(Series first, Series second) {
        IntSummaryStatistics counts =
                IntStream.of(first.results().size(), second.results().size()).summaryStatistics();
        return second.getLastRun().isFinalFailure()
                && counts.getMin() > 1
                && counts.getMax() <= MAX_COUNT_RATIO * counts.getMin() + 1;
    }

    /**
     * Returns whether the failure of the last run of {@code series} is no finding if the system recovers. While an instance is down, that holds
     * only for an omitted retry or fallback. A request without faults needs no retry, so its failure shows that more is omitted, as by an open breaker.
     */
    private boolean isHarmlessIfTransient(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation failedRun = series.getLastRun();
        List<Observation> earlierRuns =
                series.listRuns().subList(0, series.results().size() - 1);
        return !earlierRuns.isEmpty()
                && failedRun.isFinalFailure()
                && lease.sandbox().isHealthy()
                && (!DelayedRuns.hasOnlyInstanceFaults(watch.getFaults())
                        || (RetryBudgets.hasOmittedCall(failedRun, earlierRuns, watch.baseline())
                                && driver.findImmediateFailure(1) == null));
    }

    private @Nullable FailedRun findFailureAfter(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation cause = series.listRuns().stream()
                .max(Comparator.comparingInt(run -> run.firedFaults().size()))
                .orElseThrow();
        Observation laterRun;
        if (watch.mode().repeatsRequest()) {
            laterRun = driver.findUnrecoveredRequest(RunMode.JUDGED, runner.countRequiredPasses(series));
            cause = cause.withoutDelays();
        } else {
            laterRun = driver.findFailingRequest(RunMode.RECOVERING, driver.closesConnections());
        }
        if (laterRun != null) {
            return new FailedRun(cause.withLaterFailure(laterRun));
        }
        FailedRun failure = repeatChecks(series);
        failure = failure == null ? repeatLaterCheck(series, cause) : failure;
        if (failure == null && watch.mode() == RunMode.FOLLOWED) {
            return awaitWindow(series, cause);
        }
        if (failure == null) {
            laterRun = watch.mode().repeatsRequest() ? awaitUsualCalls(series) : driver.findLastingFallback(1);
        }
        return laterRun == null ? failure : new FailedRun(cause.withLaterFailure(laterRun));
    }

    /** {@code crashed} has just restarted the instances that the one run of {@code series} had crashed. */
    private @Nullable FailedRun findFailureAfterRestart(Series series, CrashedInstances crashed)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        RunResult result = series.getResult(0);
        Observation laterRun = crashed.findFailureAfterRestart(driver, result);
        // Many requests may evict the records that a check reads after the window, so they then follow it.
        boolean hasCheck = environment.file.expectation().command() != null;
        if (laterRun == null && !hasCheck) {
            laterRun = driver.findLastingFallback(runner.countPassesAfterRestart());
        }
        if (laterRun == null && CrashedInstances.needsWindow(watch)) {
            FailedRun failure = awaitWindow(series, result.run());
            if (failure != null) {
                return failure;
            }
            laterRun = crashed.findFailureAfterWindow(driver, result);
        }
        if (laterRun == null && hasCheck) {
            laterRun = driver.findLastingFallback(runner.countPassesAfterRestart());
        }
        return laterRun == null ? null : new FailedRun(result.run().withLaterFailure(laterRun));
    }

    /** Leaves the system idle after the requests that test its recovery. Returns {@code cause} with an exit or their violation, or null. */
    private @Nullable FailedRun awaitWindow(Series series, Observation cause)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Duration window = environment.file.timing().lateWindow();
        hasAwaitedFailure = true;
        attempt.awaitTime(window);
        Failure exit = environment.executor.findUntracedFailure(lease, null, List.of());
        if (exit != null) {
            return new FailedRun(cause.withFailure(exit));
        }
        return environment.getProfile().hasGlobalCheck(attempt.experiment())
                        || environment.getProfile().mayHaveExpiredCheck(attempt.experiment(), window)
                ? null
                : repeatLaterCheck(series, cause);
    }

    /** Repeats the check of the first request that has passed after {@code series}. Returns {@code cause} with its failure, or null. */
    private @Nullable FailedRun repeatLaterCheck(Series series, Observation cause)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        List<RunResult> polls = driver.listPolledResults();
        Duration checkTime = environment.time.measureTimeSince(series.startNanos());
        Failure failure = polls.isEmpty() ? null : repeatCheck(polls.get(0));
        return failure == null
                ? null
                : new FailedRun(
                        cause.withLaterFailure(polls.get(0).run().withFailure(failure)),
                        0,
                        checkTime,
                        polls.size() - 1);
    }

    /** The requests so far may have passed by the fallback of an open breaker. Returns one that fails by the time that it has closed, or null. */
    private @Nullable Observation awaitUsualCalls(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Duration timeout = Collections.min(List.of(
                driver.getRecoveryTimeout(),
                environment.file.timing().lateWindow().multipliedBy(2)));
        Duration elapsed = Duration.ZERO;
        while (omitsUsualCall() && elapsed.compareTo(timeout) < 0 && runner.countRequiredPasses(series) > 0) {
            hasAwaitedFailure = true;
            Duration interval = Collections.min(List.of(elapsed.dividedBy(2).plusSeconds(1), timeout.minus(elapsed)));
            attempt.awaitTime(interval);
            elapsed = elapsed.plus(interval);
            Observation failedRun = driver.findUnrecoveredRequest(RunMode.JUDGED, 1);
            if (failedRun != null) {
                return failedRun;
            }
        }
        // A half-open breaker closes only after several successes.
        return elapsed.isZero() || omitsUsualCall()
                ? null
                : driver.findUnrecoveredRequest(RunMode.JUDGED, runner.countRequiredPasses(series));
    }

    /** Returns whether the latest request lacks a call that each run of the baseline has. */
    private boolean omitsUsualCall() {
        Set<String> callNames = collectCallNames(watch.baseline().getFirstRun());
        watch.baseline().runs().forEach(run -> callNames.retainAll(collectCallNames(run)));
        return !collectCallNames(driver.getLatestResult().run()).containsAll(callNames);
    }

    private static Set<String> collectCallNames(Observation run) {
        return run.streamCalls().map(Call::callName).collect(Collectors.toCollection(HashSet::new));
    }

    /** A retry budget is renewed, whereas a fallback to another service may have leaked its connections. Returns the run that shows the latter, or null. */
    private @Nullable FailedRun findLostFallback(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation failedRun = series.getLastRun();
        if (failedRun.failure() == null
                || !DelayedRuns.hasOnlyInstanceFaults(watch.getFaults())
                || RetryBudgets.hasOmittedRetry(failedRun, series.listRuns())
                || passesUnderFaults()) {
            return null;
        }
        attempt.awaitTime(driver.getRecoveryTimeout());
        return lease.sandbox().isHealthy() && passesUnderFaults() ? null : new FailedRun(failedRun);
    }

    /** Sends one more request like those of the series. A fallback may serve only an instance that health checks have marked down. */
    private boolean passesUnderFaults()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation run = watch.mode() == RunMode.REPEATED
                ? driver.executeRun(watch.getFaults(), RunMode.DELAYED)
                : driver.continueBurst(watch.getFaults());
        return run.failure() == null;
    }

    /** Sends as many requests as {@code pacingSeries} and its test have had, and lasts until the failure of {@code seen} began. A failure must recur. */
    private @Nullable FailedRun findControlFailure(Series pacingSeries, FailedRun seen)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        int requestCount = driver.getRequestCount();
        Duration failureTime = hasAwaitedFailure
                        || (driver.hasChangedFailure() && seen.getFailure().kind() == FailureKind.LATER_REQUEST)
                ? environment.time.measureTimeSince(pacingSeries.startNanos())
                : seen.checkTime();
        for (int count = 1; ; count++) {
            FailedRun control = runControl(pacingSeries, requestCount, failureTime, seen);
            if (control == null || count >= ControlRuns.countRequiredFailures(control.run())) {
                return control;
            }
        }
    }

    private @Nullable FailedRun runControl(
            Series pacingSeries, int requestCount, @Nullable Duration failureTime, FailedRun seen)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Series control = runner.sendSeries(true, pacingSeries);
        Observation failedRun = control.getLastRun().failure() == null
                ? driver.findImmediateFailure(requestCount - driver.getRequestCount())
                : control.getLastRun();
        if (failedRun == null && failureTime != null) {
            runner.awaitTime(control, failureTime);
            if (seen.checkTime() != null) {
                return seen.laterPollCount() == null ? repeatChecks(control) : repeatPollCheck(seen.laterPollCount());
            }
            failedRun = driver.findImmediateFailure(1);
        }
        return failedRun == null ? null : new FailedRun(failedRun);
    }

    /** The requests without faults may have committed what a run has left. The latest run comes first, since the state of others may have expired. */
    private @Nullable FailedRun repeatChecks(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Duration checkTime = environment.time.measureTimeSince(series.startNanos());
        for (int laterRunCount = 0; laterRunCount < series.results().size(); laterRunCount++) {
            RunResult result = series.getResult(laterRunCount);
            Failure failure = repeatCheck(result);
            if (failure != null) {
                return new FailedRun(result.run().withFailure(failure), laterRunCount, checkTime, null);
            }
        }
        return null;
    }

    /** Repeats the check of the control's request that {@code laterPollCount} requests have followed. They may have evicted its record. */
    private @Nullable FailedRun repeatPollCheck(int laterPollCount)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        List<RunResult> polls = driver.listPolledResults();
        if (polls.isEmpty()) {
            return null;
        }
        RunResult result = polls.get(Math.max(0, polls.size() - 1 - laterPollCount));
        Failure failure = repeatCheck(result);
        return failure == null ? null : new FailedRun(result.run().withFailure(failure));
    }

    private @Nullable Failure repeatCheck(RunResult result)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return result.run().failure() != null
                        || attempt.hasExpiredCheck(watch.mode(), result.check().getAge())
                ? null
                : executor.repeatCheckAfterRequests(result.check());
    }
}
