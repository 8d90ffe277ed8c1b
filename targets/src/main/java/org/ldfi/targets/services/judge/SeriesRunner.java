package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RetryBudgets;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.ScenarioExecutor;

/** Sends the consecutive requests of a {@link RecoveryCheck}, with the faults of its watch or as their control. */
final class SeriesRunner {
    /** Allows a whole burst for a call with a timeout of 5 s. */
    private static final Duration BURST_TIME_LIMIT = Duration.ofMinutes(3);
    /** Exceeds the usual thresholds of breakers that count consecutive failures. */
    private static final int MIN_QUICK_BURST_LENGTH = 10;

    private final ServiceEnvironment environment;
    private final QuiescenceCheck watch;
    private final ExperimentAttempt attempt;
    private final Lease lease;
    private final ScenarioExecutor executor;
    private final SandboxDriver driver;

    /** Consecutive runs, of which only the last may have failed. The {@code endTimes} count from {@code startNanos}. */
    record Series(List<RunResult> results, long startNanos, List<Duration> endTimes) {
        List<Observation> listRuns() {
            return results.stream().map(RunResult::run).toList();
        }

        Observation getLastRun() {
            return getResult(0).run();
        }

        RunResult getResult(int laterRunCount) {
            return results.get(results.size() - 1 - laterRunCount);
        }
    }

    SeriesRunner(QuiescenceCheck watch, Lease lease, ScenarioExecutor executor) {
        this.watch = watch;
        this.attempt = watch.attempt();
        this.environment = attempt.environment();
        this.lease = lease;
        this.executor = executor;
        this.driver = executor.getDriver();
    }

    /** Sends the requests with the faults of the watch. The control of {@code pacingSeries} sends as many without faults, and no sooner. */
    Series sendSeries(boolean isWholeSystem, @Nullable Series pacingSeries)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        lease.sandbox().closeHungConnections();
        executor.executeScenario(watch.createSetup(isWholeSystem, driver.hasRestartableState()));
        return sendSeriesWithoutSetup(pacingSeries);
    }

    /** Sends requests without faults, and then another series like {@code series}. If the former keep failing, returns only that failure. */
    List<Observation> sendSeriesAfterRefill(Series series)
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
    List<Observation> sendSurvey()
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

    void awaitTime(Series series, Duration timeSinceStart) throws TargetException, InterruptedException {
        attempt.awaitTime(timeSinceStart.minus(environment.time.measureTimeSince(series.startNanos())));
    }

    /** A restart breaks only the connections of a pool that earlier requests have used, and the pool may hand out the others first. */
    int countPassesAfterRestart() {
        if (watch.getFaults().size() > 1 || environment.file.repeatCount() == 1) {
            return 1;
        }
        return Math.min(
                watch.hasQuickPass() ? RepeatPolicy.DETECTION_PASS_COUNT : MIN_QUICK_BURST_LENGTH,
                environment.getProfile().getRequestLimit(attempt.experiment()) - driver.getRequestCount());
    }

    /** {@code series} may have broken only one worker or connection of many, above all if it has ended at its first failure. */
    int countRequiredPasses(Series series) {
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
}
