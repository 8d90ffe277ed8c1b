package org.ldfi.targets.services.run;

import java.time.Duration;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.process.LeaseQueue.Priority;
import org.ldfi.targets.services.profile.OutdatedRunException;
import org.ldfi.targets.services.profile.RunCache;
import org.ldfi.targets.services.profile.SystemProfile;

/**
 * One attempt to answer an experiment. It ends with an {@link OutdatedRunException} as soon as the names of calls change,
 * or late work shows that its runs ended too early. Thread-safe.
 *
 * @param defersCheck whether the runs of {@code experiment} leave {@code expect.command} to the end of their window
 * @param resetInterval how many consecutive requests share one execution of {@code reset}
 */
public record ExperimentAttempt(
        ServiceEnvironment environment,
        RunCache cache,
        Experiment experiment,
        int settleVersion,
        boolean defersCheck,
        int resetInterval) {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    /** The test that closes the pending gaps of runs that a discovery has made void. */
    public static final String REPEAT_TEST_NAME = "new runs after a discovery";

    public static ExperimentAttempt beginAttempt(ServiceEnvironment environment, Experiment experiment) {
        return new ExperimentAttempt(
                environment,
                environment.getCache(),
                experiment,
                environment.settleTimes.getVersion(experiment),
                false,
                1);
    }

    public ExperimentAttempt deferCheck() {
        return new ExperimentAttempt(environment, cache, experiment, settleVersion, true, resetInterval);
    }

    public ExperimentAttempt withResetInterval(int newInterval) {
        return new ExperimentAttempt(environment, cache, experiment, settleVersion, defersCheck, newInterval);
    }

    /** Returns this attempt for the requests that must meet what earlier ones have left, as far as they work without {@code reset}. */
    public ExperimentAttempt omitReset() {
        return withResetInterval(
                environment.getProfile().findResetInterval(experiment).orElse(1));
    }

    /** Logs {@code gap}, which another copy of the services may have caused. */
    public void openGap(CoverageGap gap) {
        environment.gaps.openGap(cache.version, gap);
    }

    /** Returns the priority of the leases that follow the first run. */
    public Priority getPriority() {
        return environment.failures.countUnexplainedFailures(experiment) > 0 ? Priority.FAILURE : Priority.REPEAT;
    }

    /** Returns whether a check would now also fail without faults, if its request began {@code age} ago and its run had {@code mode}. */
    public boolean hasExpiredCheck(RunMode mode, Duration age) {
        SystemProfile profile = environment.getProfile();
        return profile.hasExpiredCheck(experiment, age)
                || (mode == RunMode.HELD
                        && profile.mayHaveExpiredCheck(
                                experiment, environment.file.timing().lateWindow()));
    }

    /** Returns whether the request may be repeated while its faults last. {@code reset} cannot run between those requests. */
    public boolean canRepeatUnderFaults() {
        return environment.file.repeatCount() > 1
                && (environment.file.commands().reset() == null
                        || omitReset().resetInterval >= RepeatPolicy.DETECTION_PASS_COUNT);
    }

    public boolean isCurrent() {
        return environment.getCache().version == cache.version
                && environment.settleTimes.getVersion(experiment) == settleVersion;
    }

    public void checkCurrent() throws TargetException {
        environment.pool.checkOpen();
        if (!isCurrent()) {
            throw new OutdatedRunException();
        }
    }

    /** Waits for {@code duration}, unless this attempt becomes outdated or the services are stopped first. */
    public void awaitTime(Duration duration) throws TargetException, InterruptedException {
        for (long endNanos = environment.time.getNanos() + duration.toNanos();
                endNanos - environment.time.getNanos() > 0; ) {
            environment.time.sleep(
                    Duration.ofNanos(Math.min(endNanos - environment.time.getNanos(), POLL_INTERVAL.toNanos())));
            checkCurrent();
        }
    }
}
