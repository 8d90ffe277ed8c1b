package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RetryBudgets;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.FailureKind;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.profile.ProfileFact;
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

    /** Allows a whole burst for a call with a timeout of 5 s. */
    private static final Duration BURST_TIME_LIMIT = Duration.ofMinutes(3);
    /** Exceeds the usual thresholds of breakers that count consecutive failures. */
    private static final int MIN_QUICK_BURST_LENGTH = 10;
    /** A budget or a state that time renews lasts for a slightly varying number of requests. */
    private static final double MAX_COUNT_RATIO = 1.25;

    private final ServiceEnvironment environment;
    private final QuiescenceCheck watch;
    private final ExperimentAttempt attempt;
    private final Lease lease;
    private final Set<UUID> gapIds;
    private final ScenarioExecutor executor;
    private final SandboxDriver driver;
    private boolean isIsolated;
    /** Whether idle time has preceded the failure, so that its control must last as long. */
    private boolean hasAwaitedFailure;

    /** Consecutive runs, of which only the last may have failed. The {@code endTimes} count from {@code startNanos}. */
    private record Series(List<RunResult> results, long startNanos, List<Duration> endTimes) {
        List<Observation> listRuns() {
            return results.stream().map(RunResult::run).toList();
        }

        Observation getLastRun() {
            return results.get(results.size() - 1).run();
        }
    }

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
    }

    static boolean accepts(RunMode mode) {
        return mode.repeatsRequest() || mode.keepsHungConnections();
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
        Series series = sendSeries(isWholeSystem, null);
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
            Observation failedRun =
                    crashed.findFailureAfterRestart(driver, series.results().get(0));
            failure = failedRun == null ? null : new FailedRun(failedRun);
            hasAwaitedFailure = crashed.hasAwaitedWindow();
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
        FailedRun control = findControlFailure(series, seen);
        if (control != null && seen.isExplainedBy(control)) {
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
            List<Observation> survey = sendSurvey();
            Observation lastRun = survey.get(survey.size() - 1);
            RetryBudgets.Evidence evidence =
                    RetryBudgets.classifySurvey(series.results().size() - 1, survey);
            boolean isBudget = evidence == RetryBudgets.Evidence.SPENT_BUDGET;
            if (evidence == RetryBudgets.Evidence.AMBIGUOUS && lease.sandbox().isHealthy()) {
                List<Observation> nextSeries = sendSeriesAfterRefill(series);
                lastRun = nextSeries.get(nextSeries.size() - 1);
                isBudget = RetryBudgets.isRefilled(survey, nextSeries);
            }
            if (lastRun.failure() != null && lastRun.failure().isExit()) {
                return new QuiescenceResult.Failed(lastRun, true, null);
            }
            if (!isBudget) {
                return new QuiescenceResult.Failed(
                        seen.run(), survey.stream().anyMatch(run -> run.failure() != null), null);
            }
        } else if (!failsAlike(series, sendSeries(true, null))) {
            // The failure comes at random, and so needs no earlier request.
            return new QuiescenceResult.Failed(seen.run(), false, null);
        }
        environment.failures.addFailure(
                attempt.experiment(),
                seen.getFailure(),
                "only after its faults had hit consecutive requests, as under a spent retry budget");
        return acceptSeries(series);
    }

    /** If only a deferred check of {@code seen} has just failed, returns when it first did since its request began; otherwise null. */
    private @Nullable Duration findCheckAge(Series series, FailedRun seen) {
        if (seen.getFailure().kind() != FailureKind.CHECK
                || seen.getFailure().isFinal()
                || (seen.checkTime() == null && watch.mode() != RunMode.REPEATED)) {
            return null;
        }
        Duration age = series.results()
                .get(series.results().size() - 1 - seen.laterRunCount())
                .check()
                .getAge();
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
                        || ((RetryBudgets.hasOmittedRetry(failedRun, earlierRuns)
                                        || RetryBudgets.hasOmittedFallback(failedRun, earlierRuns, watch.baseline()))
                                && driver.findImmediateFailure(1) == null));
    }

    /** Sends the requests with the faults of the watch. The control of {@code pacingSeries} sends as many without faults, and no sooner. */
    private Series sendSeries(boolean isWholeSystem, @Nullable Series pacingSeries)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        lease.sandbox().closeHungConnections();
        executor.executeScenario(watch.createSetup(isWholeSystem, driver.hasRestartableState()));
        return sendSeriesWithoutSetup(pacingSeries);
    }

    /** Sends requests without faults, and then another series like {@code series}. If the former keep failing, returns only that failure. */
    private List<Observation> sendSeriesAfterRefill(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        lease.sandbox().closeHungConnections();
        Observation failedRun = driver.findUnrecoveredRequest(RunMode.JUDGED, countRequiredPasses(series));
        return failedRun == null ? sendSeriesWithoutSetup(null).listRuns() : List.of(failedRun);
    }

    private Series sendSeriesWithoutSetup(@Nullable Series pacingSeries)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        FaultSet faults = pacingSeries == null ? watch.getFaults() : FaultSet.EMPTY;
        Series series = new Series(new ArrayList<>(), environment.time.getNanos(), new ArrayList<>());
        Observation run = driver.executeRun(faults, hasSeparateRepeats() ? RunMode.DELAYED : watch.mode());
        series.results().addAll(driver.getLatestResult().earlierResults());
        while (true) {
            series.results().add(driver.getLatestResult());
            if (pacingSeries != null
                    && series.endTimes().size() < pacingSeries.endTimes().size()) {
                awaitTime(series, pacingSeries.endTimes().get(series.endTimes().size()));
            }
            series.endTimes().add(environment.time.measureTimeSince(series.startNanos()));
            if (run.failure() != null || !hasSeparateRuns() || !needsRun(series, pacingSeries)) {
                return series;
            }
            run = driver.continueBurst(faults);
        }
    }

    /** Sends the requests with the faults of the watch to a new system, and goes on after they have begun to fail. */
    private List<Observation> sendSurvey()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (!hasSeparateRuns()) {
            executor.executeScenario(watch.createSetup(true, driver.hasRestartableState()));
            Observation lastRun = driver.executeRun(watch.getFaults(), RunMode.SURVEYED);
            return Stream.concat(
                            driver.getLatestResult().earlierResults().stream().map(RunResult::run), Stream.of(lastRun))
                    .toList();
        }
        Series series = sendSeries(true, null);
        List<Observation> runs = new ArrayList<>(series.listRuns());
        long startNanos = environment.time.getNanos();
        while (series.getLastRun().failure() != null
                && runs.size() < RetryBudgets.SURVEY_RUN_COUNT
                && environment.time.measureTimeSince(startNanos).compareTo(BURST_TIME_LIMIT) < 0
                && lease.sandbox().isHealthy()) {
            runs.add(driver.continueBurst(watch.getFaults()));
        }
        return runs;
    }

    private boolean hasSeparateRuns() {
        return watch.mode() == RunMode.BURST || hasSeparateRepeats();
    }

    /** {@code reset} may need the instance that is down, so the fault ends between the repeats. Most callers take longer to mark an instance up. */
    private boolean hasSeparateRepeats() {
        return watch.mode() == RunMode.REPEATED && !attempt.canRepeatUnderFaults();
    }

    private boolean needsRun(Series series, @Nullable Series pacingSeries) {
        return pacingSeries != null
                ? series.results().size() < pacingSeries.results().size()
                : series.results().size() < RepeatPolicy.DETECTION_PASS_COUNT
                        && driver.getRequestCount() + driver.countPhases()
                                < environment.getProfile().getRequestLimit(attempt.experiment())
                        && environment
                                        .time
                                        .measureTimeSince(series.startNanos())
                                        .compareTo(getTimeLimit(series))
                                < 0;
    }

    /** The repeats of a quick set have shown any leak, unless it needs hung connections. So a short window also shortens its burst. */
    private Duration getTimeLimit(Series series) {
        return watch.mode() == RunMode.BURST
                        && series.results().size() >= MIN_QUICK_BURST_LENGTH
                        && watch.passes().stream()
                                .allMatch(pass -> RepeatPolicy.isQuick(pass)
                                        && !environment.executor.settler.hasUnclosedCall(pass))
                ? environment.file.timing().lateWindow()
                : BURST_TIME_LIMIT;
    }

    private void awaitTime(Series series, Duration timeSinceStart) throws TargetException, InterruptedException {
        attempt.awaitTime(timeSinceStart.minus(environment.time.measureTimeSince(series.startNanos())));
    }

    private @Nullable FailedRun findFailureAfter(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation cause = series.listRuns().stream()
                .max(Comparator.comparingInt(run -> run.firedFaults().size()))
                .orElseThrow();
        Observation laterRun;
        if (watch.mode().repeatsRequest()) {
            laterRun = driver.findUnrecoveredRequest(RunMode.JUDGED, countRequiredPasses(series));
            cause = cause.withoutDelays();
        } else {
            laterRun = driver.findFailingRequest(RunMode.RECOVERING, driver.closesConnections());
        }
        if (laterRun != null) {
            return new FailedRun(cause.withLaterFailure(laterRun));
        }
        FailedRun failure = repeatChecks(series);
        List<RunResult> polls = driver.listPolledResults();
        RunResult laterPass = polls.isEmpty() ? null : polls.get(0);
        Duration checkTime = environment.time.measureTimeSince(series.startNanos());
        Failure laterFailure = failure == null && laterPass != null ? repeatCheck(laterPass) : null;
        if (laterPass != null && laterFailure != null) {
            return new FailedRun(
                    cause.withLaterFailure(laterPass.run().withFailure(laterFailure)), 0, checkTime, polls.size() - 1);
        }
        if (failure == null) {
            laterRun = watch.mode().repeatsRequest() ? awaitUsualCalls(series) : driver.findLastingFallback();
        }
        return laterRun == null ? failure : new FailedRun(cause.withLaterFailure(laterRun));
    }

    /** The requests so far may have passed by the fallback of an open breaker. Returns one that fails by the time that it has closed, or null. */
    private @Nullable Observation awaitUsualCalls(Series series)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Duration timeout = Collections.min(List.of(
                driver.getRecoveryTimeout(),
                environment.file.timing().lateWindow().multipliedBy(2)));
        Duration elapsed = Duration.ZERO;
        while (omitsUsualCall() && elapsed.compareTo(timeout) < 0 && countRequiredPasses(series) > 0) {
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
                : driver.findUnrecoveredRequest(RunMode.JUDGED, countRequiredPasses(series));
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

    /** {@code series} may have broken only one worker or connection of many, above all if it has ended at its first failure. */
    private int countRequiredPasses(Series series) {
        int passCount =
                series.getLastRun().failure() == null ? MIN_QUICK_BURST_LENGTH : RepeatPolicy.DETECTION_PASS_COUNT;
        return watch.mode().repeatsRequest()
                ? Math.min(
                        passCount,
                        environment.getProfile().getRequestLimit(attempt.experiment())
                                - driver.getRequestCount()
                                - series.getLastRun().requestCount()
                                + 1)
                : 1;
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
        Series control = sendSeries(true, pacingSeries);
        Observation failedRun = control.getLastRun().failure() == null
                ? driver.findImmediateFailure(requestCount - driver.getRequestCount())
                : control.getLastRun();
        if (failedRun == null && failureTime != null) {
            awaitTime(control, failureTime);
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
            RunResult result = series.results().get(series.results().size() - 1 - laterRunCount);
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
