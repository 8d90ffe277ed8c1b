package org.ldfi.targets.services.run;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.MessageMasks;
import org.ldfi.targets.services.process.ActiveClock;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.services.profile.OutdatedRunException;
import org.ldfi.targets.services.profile.SystemProfile;
import org.ldfi.targets.services.run.StepClient.Response;
import org.ldfi.targets.time.TimeSource;

/** Runs and repeats {@code expect.command}, and keeps what runs without faults have shown about it. Thread-safe. */
public final class CheckRunner {
    public static final ScopeLimit GLOBAL_CHECK_LIMIT = new ScopeLimit(
            "global-check",
            "",
            "what only expect.command would see after an omitted 'reset' or the restart of a crashed instance, since it reads the state of other runs");

    private static final String REPAIR_TEST_NAME = "repeats of the check during late_window_ms";

    private static final Pattern READING_CALL = Pattern.compile("[^.]+\\.(?:get|head|options)(?:\\..*)?");
    private static final Pattern SEGMENT_WITH_DIGIT = Pattern.compile("[^.=]*[0-9][^.]*");

    private final OutcomeCheck outcomeCheck;
    private final Supplier<SystemProfile> profileSupplier;

    /** For the experiments whose check passes only after some time, for a known reason: the longest such time. */
    private final Map<Experiment, Long> repairNanosByExperiment = new ConcurrentHashMap<>();

    /** The last passing response to each request without faults. */
    private final Map<Experiment, Response> faultFreeResponses = new ConcurrentHashMap<>();

    /** The pending gaps of the checks that have failed for a whole window. The attempts of this process judge those failures. */
    private final Set<UUID> judgedGapIds = ConcurrentHashMap.newKeySet();

    /** The calls, without their numbers, that have come during the checks of runs without faults. */
    private final Set<String> faultFreeCalls = ConcurrentHashMap.newKeySet();

    private volatile boolean usesTcpProxy;

    /** Whether the command sends anything through a proxy, which must not pass for late work; null until that is measured. */
    private volatile @Nullable Boolean usesProxy;

    /**
     * What the command needs to check one run.
     *
     * @param startNanos the value of {@link TimeSource#getNanos} when the request began
     * @param resetCount the executions of {@code reset} up to the run
     * @param executions receives the traffic during each execution of the command
     */
    public record Check(
            Sandbox sandbox,
            Experiment experiment,
            String runId,
            Response response,
            boolean isFirstRequest,
            long startNanos,
            int resetCount,
            List<Traffic> executions) {
        Check(
                Sandbox sandbox,
                Experiment experiment,
                String runId,
                Response response,
                boolean isFirstRequest,
                long startNanos) {
            this(
                    sandbox,
                    experiment,
                    runId,
                    response,
                    isFirstRequest,
                    startNanos,
                    sandbox.getResets().getResetCount(),
                    new ArrayList<>());
        }

        /** Returns the time since the request began. */
        public Duration getAge() {
            return sandbox.getTime().measureTimeSince(startNanos);
        }

        /** Returns the calls that may be late work. Only one that came equally often in each of several executions is known to be the command's own. */
        public List<String> listUnattributedCalls() {
            return executions.stream()
                    .flatMap(traffic -> traffic.callCountsByName().keySet().stream())
                    .distinct()
                    .filter(name ->
                            mayBeLateWork(traffic -> traffic.callCountsByName().getOrDefault(name, 0)))
                    .toList();
        }

        /** As {@link #listUnattributedCalls}, for the commands to TCP services. */
        public boolean hasUnattributedCommand() {
            return mayBeLateWork(Traffic::commandCount);
        }

        private boolean mayBeLateWork(ToLongFunction<Traffic> counter) {
            LongSummaryStatistics counts =
                    executions.stream().mapToLong(counter).summaryStatistics();
            return counts.getMax() > (executions.size() == 1 ? 0 : counts.getMin());
        }
    }

    /** The calls without trace context, and the TCP commands, that have arrived during one execution of the command. */
    public record Traffic(Map<String, Integer> callCountsByName, long commandCount) {}

    CheckRunner(OutcomeCheck outcomeCheck, Supplier<SystemProfile> profileSupplier) {
        this.profileSupplier = profileSupplier;
        this.outcomeCheck = outcomeCheck;
    }

    /** Returns whether the command reaches a plain TCP service through its proxy, directly or through another service. */
    boolean usesTcpProxy() {
        return usesTcpProxy;
    }

    public boolean usesProxy() {
        return Boolean.TRUE.equals(usesProxy);
    }

    /**
     * Returns how {@code check} fails, or null. If it is cumulative, its failure after earlier requests counts only if the response
     * causes it, which shows in that the same state passes with a response to no faults.
     */
    public @Nullable Failure runCheck(Check check) throws IOException, InterruptedException {
        if (outcomeCheck.expectation().command() == null) {
            return null;
        }
        Experiment faultFree = check.experiment().withoutFaults();
        Failure failure = runCommand(check, !Boolean.FALSE.equals(usesProxy));
        if (failure == null && check.isFirstRequest() && check.experiment().equals(faultFree)) {
            faultFreeResponses.put(faultFree, check.response());
            if (usesProxy == null) {
                usesTcpProxy = sendsCommands(check);
                usesProxy = usesTcpProxy || makesCalls(check);
            }
        }
        Response control = faultFreeResponses.get(faultFree);
        if (failure == null
                || check.isFirstRequest()
                || control == null
                || !profileSupplier.get().hasCumulativeCheck(faultFree)) {
            return failure;
        }
        return runCommand(
                                new Check(
                                        check.sandbox(), faultFree, check.runId(), control, false, check.startNanos()),
                                true)
                        == null
                ? failure
                : null;
    }

    /**
     * As {@link #runCheck}, after later requests, unless {@code reset} has run since. They may have completed what a successful response only announced, so that the state
     * now passes with the response to no faults. Only a change of the status to 202 tells that from the commit of a declined request; otherwise it is a gap.
     */
    public @Nullable Failure repeatCheck(ExperimentAttempt attempt, Check check)
            throws IOException, InterruptedException {
        if (check.resetCount() != check.sandbox().getResets().getResetCount()) {
            return null;
        }
        Failure failure = runCheck(check);
        if (failure != null && mayRelyOnReset(check)) {
            return null;
        }
        Experiment faultFree = check.experiment().withoutFaults();
        Response response = check.response();
        Response control = faultFreeResponses.get(faultFree);
        if (failure == null
                || failure.result() == null
                || control == null
                || faultFree.equals(check.experiment())
                || response.status() / 100 != 2
                || isSameResponse(response, control)
                || runCommand(
                                new Check(
                                        check.sandbox(), faultFree, check.runId(), control, false, check.startNanos()),
                                true)
                        != null) {
            return failure;
        }
        // A check that also passes for an unused run id shows no completed work.
        Check unusedCheck =
                new Check(check.sandbox(), faultFree, UUID.randomUUID().toString(), control, false, check.startNanos());
        if (response.status() != HttpURLConnection.HTTP_ACCEPTED
                || control.status() == response.status()
                || runCommand(unusedCheck, true) == null) {
            attempt.openGap(GapKind.CHECK_AFTER_LATER_REQUESTS.createGap(
                    check.experiment().faults().toString(),
                    "after a run of ["
                            + check.experiment().faults()
                            + "], expect.command failed once later requests had been served ("
                            + failure.reason()
                            + "), but passes with the response to a run without faults",
                    "If those requests completed its work, let the check accept that state; otherwise it is a defect"));
        }
        return null;
    }

    /**
     * Returns whether the failed {@code result} violates its check also under the faults of {@code attempt}, which allow its response. After a
     * failed response, nothing has shown yet that the check reads only its own run.
     */
    public boolean hasViolation(ExperimentAttempt attempt, RunResult result) throws IOException, InterruptedException {
        Failure failure = Objects.requireNonNull(result.run().failure());
        Check check = result.check();
        Response response = check.response();
        Check faultedCheck =
                new Check(check.sandbox(), attempt.experiment(), check.runId(), response, false, check.startNanos());
        return Results.CHECK_FAILED.equals(failure.result())
                && outcomeCheck.checkStatus(response, true) == null
                && outcomeCheck.checkBody(response) == null
                && (check.experiment().equals(attempt.experiment()) || runCheck(faultedCheck) != null)
                && !(failure.isFinal() && failsForUnusedId(faultedCheck, response));
    }

    private static boolean isSameResponse(Response response, Response other) {
        return response.status() == other.status()
                && MessageMasks.maskBody(response.body()).equals(MessageMasks.maskBody(other.body()));
    }

    /** Returns whether {@code check}, which has failed, may have counted other requests since the latest {@code reset}. */
    public boolean mayRelyOnReset(Check check) throws IOException, InterruptedException {
        return check.resetCount() > 0 && failsForUnusedId(check, check.response());
    }

    /** Returns whether {@code check}, of a run without faults, also fails with the id of no run and a response that has passed. */
    public boolean failsByState(Check check) throws IOException, InterruptedException {
        return failsForUnusedId(
                check, faultFreeResponses.getOrDefault(check.experiment().withoutFaults(), check.response()));
    }

    /** Returns whether {@code check} also fails with the id of no run, and with {@code response}. */
    public boolean failsForUnusedId(Check check, Response response) throws IOException, InterruptedException {
        return runCommand(
                        new Check(
                                check.sandbox(),
                                check.experiment(),
                                UUID.randomUUID().toString(),
                                response,
                                false,
                                check.startNanos()),
                        true)
                != null;
    }

    /** A rare poll may have arrived during the one execution of {@code check} so far, but not during a second one too. */
    private boolean sendsCommands(Check check) throws IOException, InterruptedException {
        if (check.executions().get(0).commandCount() > 0) {
            runCommand(check, true);
        }
        return check.executions().stream().allMatch(traffic -> traffic.commandCount() > 0);
    }

    private boolean makesCalls(Check check) throws IOException, InterruptedException {
        check.sandbox().pollIdleCalls();
        runCommand(check, false);
        return !check.sandbox().pollIdleCalls().isEmpty();
    }

    private @Nullable Failure runCommand(Check check, boolean pausesIdleWatch)
            throws IOException, InterruptedException {
        if (pausesIdleWatch) {
            check.sandbox().getProxies().pollUntracedCalls();
            check.sandbox().beginRun();
        }
        long earlierCommandCount = check.sandbox().getRegistry().getOutsideCommandCount();
        try {
            return outcomeCheck.runCommand(
                    check.sandbox().getProcesses(), check.experiment(), check.runId(), check.response());
        } finally {
            if (pausesIdleWatch) {
                check.sandbox().endRun();
                Map<String, Integer> counts = check.sandbox().getProxies().pollUntracedCalls();
                check.executions()
                        .add(new Traffic(
                                counts, check.sandbox().getRegistry().getOutsideCommandCount() - earlierCommandCount));
                if (check.experiment().faults().size() == 0) {
                    counts.keySet().stream().map(CheckRunner::removeNumbers).forEach(faultFreeCalls::add);
                }
            }
        }
    }

    private static String removeNumbers(String callName) {
        return SEGMENT_WITH_DIGIT.matcher(callName).replaceAll("");
    }

    /**
     * Opens a gap for each write that has come during only some executions of {@code check}, and in no check of a run without faults. The
     * window has passed without it, so it is either the check's own call, or work of the request that waited for the check.
     */
    public void openTriggeredCallGaps(ExperimentAttempt attempt, Check check) throws IOException, InterruptedException {
        if (check.executions().size() == 1) {
            runCheck(check);
        }
        attempt.environment().untraced.removeBackgroundCalls(check.listUnattributedCalls()).stream()
                .filter(name -> !READING_CALL.matcher(name).matches() && !faultFreeCalls.contains(removeNumbers(name)))
                .forEach(name -> attempt.openGap(GapKind.CALL_DURING_CHECK.createGap(
                        name,
                        "after runs of [" + attempt.experiment().faults() + "], the call " + name
                                + " came without trace context while expect.command ran, and got no faults",
                        "Pass the trace context on to it or, if the check makes it, send it to NAME_UPSTREAM_URL")));
    }

    /**
     * Repeats a failed {@code check} during the window, since work that makes no call may not have ended. Returns null if it begins to
     * pass and keeps passing, and otherwise its {@code failure}. Once the attempt has a failure that counts, it is not repeated.
     */
    @Nullable
    Failure awaitRepair(ExperimentAttempt attempt, Check check, Failure failure)
            throws TargetException, IOException, InterruptedException {
        if (attempt.environment().failures.countUnexplainedFailures(attempt.experiment()) > 0) {
            return failure;
        }
        Set<UUID> gapIds = new HashSet<>();
        try {
            Failure lastingFailure = repeatFailedCheck(attempt, check, failure, gapIds);
            if (lastingFailure == null) {
                attempt.environment().gaps.closeByTest(opened -> gapIds.contains(opened.id()), REPAIR_TEST_NAME);
            } else {
                judgedGapIds.addAll(gapIds);
            }
            return lastingFailure;
        } catch (OutdatedRunException e) {
            attempt.environment()
                    .gaps
                    .closeByTest(opened -> gapIds.contains(opened.id()), ExperimentAttempt.REPEAT_TEST_NAME);
            throw e;
        }
    }

    /** Repeats {@code check} while it has a {@code failure}, for at most the window. Returns its last failure, or null. It logs nothing. */
    public @Nullable Failure awaitPass(ExperimentAttempt attempt, Check check, @Nullable Failure failure)
            throws TargetException, IOException, InterruptedException {
        ActiveClock clock = attempt.environment().clock;
        long endNanos = clock.getNanos()
                + attempt.environment().file.timing().lateWindow().toNanos();
        Failure lastFailure = failure;
        while (lastFailure != null && endNanos - clock.getNanos() > 0) {
            attempt.awaitTime(ExperimentAttempt.POLL_INTERVAL);
            lastFailure = runCheck(check);
        }
        return lastFailure;
    }

    /** Adds the ids of the pending gaps that it opens to {@code gapIds}. They keep a stop of this process from losing the failure. */
    private @Nullable Failure repeatFailedCheck(
            ExperimentAttempt attempt, Check check, Failure failure, Set<UUID> gapIds)
            throws TargetException, IOException, InterruptedException {
        ActiveClock clock = attempt.environment().clock;
        long startNanos = clock.getNanos();
        long endNanos =
                startNanos + attempt.environment().file.timing().lateWindow().toNanos();
        // A slow check may have read the state when it began, so the last one begins at the end of the window.
        for (long intervalNanos = ExperimentAttempt.POLL_INTERVAL.toNanos(), checkStartNanos = startNanos;
                endNanos - checkStartNanos > 0;
                intervalNanos += intervalNanos / 2) {
            // The check also fails if a signal has stopped the services.
            attempt.environment().pool.checkOpen();
            long failureNanos = clock.getNanos() - startNanos;
            if (check.experiment().faults().size() > 0 && !isUsualDelay(attempt, failureNanos)) {
                gapIds.add(attempt.environment()
                        .gaps
                        .openPendingGap(
                                GapKind.INTERRUPTED_CHECK,
                                check.experiment(),
                                failure.reason(),
                                TimeUnit.NANOSECONDS.toSeconds(failureNanos)));
            }
            attempt.awaitTime(Duration.ofNanos(Math.max(0, Math.min(intervalNanos, endNanos - clock.getNanos()))));
            checkStartNanos = clock.getNanos();
            if (runCheck(check) == null) {
                if (!keepsPassing(check)) {
                    return failure;
                }
                recordRepair(attempt, check, clock.getNanos() - startNanos);
                return null;
            }
        }
        return failure;
    }

    /**
     * A check that begins to pass may see finished work, or may no longer see a violation, as when a queue has drained. Only a resend after the
     * end of the faults, or a similar delay without any fault, speaks for the first. Otherwise no run can tell, and there is no verdict.
     */
    private void recordRepair(ExperimentAttempt attempt, Check check, long delayNanos) {
        ServiceEnvironment environment = attempt.environment();
        if (!check.sandbox().getRegistry().pollIdleCommands().isEmpty()) {
            environment.settleTimes.requireHold(attempt.experiment());
        }
        environment.settleTimes.pollLateCalls(check.sandbox().getRegistry());
        FaultSet faults = attempt.experiment().faults();
        if (faults.size() == 0 || environment.settleTimes.needsHold(attempt.experiment())) {
            repairNanosByExperiment.merge(attempt.experiment(), delayNanos, Math::max);
        } else if (!isUsualDelay(attempt, delayNanos)) {
            attempt.openGap(
                    GapKind.VANISHED_VIOLATION.createGap(
                            faults.toString(),
                            "expect.command failed after a run of [" + faults + "], and passed later without any call",
                            "If it awaits work in the background, raise settle_ms above the time of that work; if it saw a violation that has vanished, make it read state that lasts"));
        }
    }

    /** Closes the pending gaps that the pass of {@code attempt} explains: its own, and those whose check failed for about as long as a repaired one. */
    public void closeExplainedGaps(ExperimentAttempt attempt) {
        attempt.environment()
                .gaps
                .closeByTest(
                        opened -> opened.isPendingFor(attempt.experiment()) && judgedGapIds.contains(opened.id()),
                        "control runs on a new system");
        attempt.environment()
                .gaps
                .closeByTest(
                        opened -> opened.isPendingFor(attempt.experiment())
                                && GapKind.INTERRUPTED_CHECK.isKindOf(opened.gap())
                                && isUsualDelay(
                                        attempt,
                                        TimeUnit.SECONDS.toNanos(Objects.requireNonNull(opened.pendingFailure())
                                                .failureSeconds())),
                        REPAIR_TEST_NAME);
    }

    private boolean isUsualDelay(ExperimentAttempt attempt, long delayNanos) {
        return Stream.of(attempt.experiment().withoutFaults(), attempt.experiment())
                .map(repairNanosByExperiment::get)
                .anyMatch(usualDelayNanos ->
                        usualDelayNanos != null && RepeatPolicy.isSimilarDelay(delayNanos, usualDelayNanos));
    }

    private boolean keepsPassing(Check check) throws IOException, InterruptedException {
        for (int passCount = 1; passCount < RepeatPolicy.MAJORITY_RUN_COUNT; passCount++) {
            if (runCheck(check) != null) {
                return false;
            }
        }
        return true;
    }
}
