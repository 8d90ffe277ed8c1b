package org.ldfi.targets.services.run;

import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RetryBudgets;
import org.ldfi.targets.services.config.RequestTemplate;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.FailureKind;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ActiveClock;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.process.ServiceHost;
import org.ldfi.targets.services.profile.BackgroundCommands;
import org.ldfi.targets.services.profile.SettleTimes;
import org.ldfi.targets.services.profile.SystemProfile;
import org.ldfi.targets.services.profile.UntracedCalls;
import org.ldfi.targets.services.proxy.CallRecord;
import org.ldfi.targets.services.proxy.LateCall;
import org.ldfi.targets.services.proxy.ProxyProblem;
import org.ldfi.targets.services.proxy.Run;
import org.ldfi.targets.services.proxy.RunPlan;
import org.ldfi.targets.services.proxy.RunRecord;
import org.ldfi.targets.services.proxy.RunRegistry;
import org.ldfi.targets.services.run.CheckRunner.Check;
import org.ldfi.targets.services.run.CrashRecovery.RecoveryKey;
import org.ldfi.targets.services.run.StepClient.Response;
import org.ldfi.targets.time.TimeSource;
import tools.jackson.core.JsonPointer;

/** Performs one run: it resets the system, sends the request, waits for all work to end and checks the outcome. */
public final class RunExecutor {

    private static final int MAX_LISTED_CALL_COUNT = 5;

    public final CheckRunner checks;
    public final RunSettler settler;
    public final CrashRecovery crashRecovery = new CrashRecovery();

    private final ServicesFile file;
    private final HttpClient client;
    private final TimeSource time;
    private final Set<Sandbox> copiesWithFailureAfterPause = ConcurrentHashMap.newKeySet();
    private final SettleTimes settleTimes;
    private final OutcomeCheck check;

    private final UntracedCalls untraced;
    private final BackgroundCommands backgroundCommands;
    private final Set<String> httpServices = ConcurrentHashMap.newKeySet();

    /** The statuses that steps have had without faults, each as a list of the experiment, the step's number and the status. */
    private final Set<List<Object>> faultFreeStatuses = ConcurrentHashMap.newKeySet();

    /** The experiments whose check has failed while their faults lasted, and passed afterwards. Their requests are repeated without it. */
    private final Set<Experiment> experimentsWithDeferredChecks = ConcurrentHashMap.newKeySet();

    /** The requests of one run. If it {@code hasFailedCheck}, the last has failed its check while the faults lasted. */
    private record Repeats(List<Transcript> transcripts, boolean hasFailedCheck) {}

    RunExecutor(
            ServicesFile file,
            ServiceHost host,
            SettleTimes settleTimes,
            UntracedCalls untraced,
            BackgroundCommands backgroundCommands,
            Supplier<SystemProfile> profileSupplier) {
        this.backgroundCommands = backgroundCommands;
        this.untraced = untraced;
        this.file = file;
        this.client = host.getClient();
        this.time = host.getTime();
        this.settleTimes = settleTimes;
        this.settler = new RunSettler(file, time);
        this.check = new OutcomeCheck(file.expectation(), file.steps().get(0).timeout());
        this.checks = new CheckRunner(check, profileSupplier);
    }

    /** Runs the request of {@code attempt} under {@code faults}. */
    RunResult executeRun(ExperimentAttempt attempt, Lease lease, FaultSet faults, RunMode mode)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Sandbox sandbox = lease.sandbox();
        RunRegistry registry = sandbox.getRegistry();
        // In a shared run a crashed instance resets the run's requests, which is close enough for an exploratory one.
        if (!sandbox.isHealthy()
                || (!lease.isExclusive()
                        && registry.requiresExclusiveRun(mode == RunMode.EXPLORATORY ? FaultSet.EMPTY : faults))) {
            throw new ExclusiveLeaseRequiredException();
        }
        awaitRecoveryFromPause(attempt, sandbox);
        Experiment experiment = attempt.experiment().withFaults(faults);
        Run run = null;
        Transcript transcript;
        Repeats repeats = new Repeats(List.of(), false);
        Failure failure;
        Check runCheck;
        Failure checkFailure = null;
        List<Instance> resendingInstances = List.of();
        boolean isFirstRequest = sandbox.beginRun();
        try {
            try {
                sandbox.runReset(attempt.resetInterval());
                settleTimes.pollStaleCall(registry);
                run = registry.beginRun(createPlan(attempt, lease, experiment));
                prepareRequest(attempt, sandbox, run, mode);
                transcript = sendSteps(sandbox, experiment, run, mode, attempt.environment().clock, 1);
                recordCalls(attempt, experiment, mode, run, transcript);
                if (mode.repeatsDelayedRequest()) {
                    repeats = repeatSteps(attempt, sandbox, experiment, transcript, mode);
                    transcript = repeats.transcripts().get(repeats.transcripts().size() - 1);
                } else if (mode == RunMode.HELD && transcript.failure() == null) {
                    holdFaults(attempt, sandbox, run, transcript.record());
                }
            } finally {
                sandbox.endRun();
            }
            // A client that resends its commands after the recovery of a TCP service would race with the check.
            registry.removeRunWithoutTcpRecovery(run);
            if (CrashRecovery.removeExitedProcesses(sandbox) || checks.usesTcpProxy()) {
                boolean awaitsReconnection =
                        !registry.getIsolation().listDisconnectedInstances().isEmpty();
                resendingInstances = endFaults(sandbox, run, new RecoveryKey(experiment, false));
                if (awaitsReconnection) {
                    registry.awaitReconnection();
                }
            }
            sandbox.getTimes().addRun(transcript.durationNanos());
            failure = inspectRun(lease, run, transcript, faults);
            // A check may allow a status only under certain faults.
            runCheck = new Check(
                    sandbox,
                    mode == RunMode.RECOVERING ? attempt.experiment() : experiment,
                    transcript.runId(),
                    transcript.getLastResponse(),
                    isFirstRequest,
                    transcript.startTimeNanos());
            if (hasFirstCheck(attempt, faults, mode, runCheck) && needsCheck(failure, transcript, faults)) {
                checkFailure = runFirstCheck(runCheck, mode);
            }
            Failure exit = checkFailure == null ? null : findUntracedFailure(lease, null, List.of());
            if (exit != null) {
                // An exit during the check may be why it has failed.
                failure = exit;
                checkFailure = null;
            }
            List<Instance> lateSenders = endFaults(sandbox, run, new RecoveryKey(experiment, checkFailure != null));
            if (checkFailure != null && resendingInstances.isEmpty()) {
                resendingInstances = lateSenders;
            }
        } finally {
            if (run != null) {
                registry.removeRun(run);
            }
        }
        List<RunResult> results = repeats.transcripts().stream()
                .map(repeat -> createResult(sandbox, experiment, repeat))
                .toList();
        RunResult violation = failure == null && mode == RunMode.REPEATED ? checkRepeats(attempt, results) : null;
        if (violation != null) {
            return violation;
        } else if (failure == null && repeats.hasFailedCheck()) {
            experimentsWithDeferredChecks.add(experiment);
            throw new ExclusiveLeaseRequiredException();
        } else if (failure != null) {
            failure = failure.withCheck(checkFailure);
        } else if (checkFailure != null) {
            failure = mode == RunMode.PROBING || mode == RunMode.EXPLORATORY
                    ? checkFailure
                    : checks.awaitRepair(attempt, runCheck, checkFailure);
        }
        if (failure == null ? !resendingInstances.isEmpty() : faults.size() == 0) {
            crashRecovery.requireRestarts(sandbox, failure);
            resendingInstances.stream().map(CrashRecovery::describeGap).forEach(attempt.environment().gaps::openGap);
        }
        return new RunResult(
                createObservation(transcript, faults, failure),
                runCheck,
                Objects.equals(failure, transcript.failure()),
                results.subList(0, Math.max(0, results.size() - 1)));
    }

    private RunPlan createPlan(ExperimentAttempt attempt, Lease lease, Experiment experiment) {
        return new RunPlan(
                experiment.faults(),
                lease.isExclusive(),
                backgroundCommands.getCausedCounts(experiment),
                attempt.cache().extraMessages.getCounts(experiment));
    }

    private void recordCalls(
            ExperimentAttempt attempt, Experiment experiment, RunMode mode, Run run, Transcript transcript) {
        recordBaselineCalls(attempt, experiment, mode, transcript);
        if (transcript.failure() == null) {
            attempt.cache()
                    .extraMessages
                    .addRun(experiment, transcript.record().getFiredFaults(), run.countExemptMessages());
        }
    }

    private void prepareRequest(ExperimentAttempt attempt, Sandbox sandbox, Run run, RunMode mode)
            throws TargetException, InterruptedException {
        if (mode.keepsHungConnections()) {
            // The check may use the same connection to a database as the request.
            sandbox.keepHungConnections(run, !checks.usesTcpProxy());
        } else if (mode == RunMode.DELAYED || mode.repeatsDelayedRequest()) {
            attempt.awaitTime(file.timing().lateWindow());
        }
    }

    private RunResult createResult(Sandbox sandbox, Experiment experiment, Transcript repeat) {
        Check repeatCheck = new Check(
                sandbox, experiment, repeat.runId(), repeat.getLastResponse(), false, repeat.startTimeNanos());
        return new RunResult(
                createObservation(repeat, experiment.faults(), repeat.failure()), repeatCheck, true, List.of());
    }

    /** Returns how the ended {@code run} fails before its check, or null. */
    private @Nullable Failure inspectRun(Lease lease, Run run, Transcript transcript, FaultSet faults)
            throws ExclusiveLeaseRequiredException, IOException, InterruptedException {
        checkProtocols(lease.sandbox(), transcript.record());
        transcript.record().checkLimits();
        Failure failure = findFailure(lease, transcript, run.getRecord().getUntracedCalls());
        String staleCall = settleTimes.pollStaleCall(lease.sandbox().getRegistry());
        return failure == null && staleCall != null && faults.size() > 0
                ? describeStaleCall(lease, staleCall)
                : failure;
    }

    /** Returns the failure of a run during which {@code callName} arrived with the trace context of an earlier request. */
    private static Failure describeStaleCall(Lease lease, String callName) throws ExclusiveLeaseRequiredException {
        if (!lease.isExclusive()) {
            throw new ExclusiveLeaseRequiredException();
        }
        return Failure.ofUntracedCalls(
                List.of(callName), " (it had that of an earlier request)", "pass each request's own trace context on");
    }

    /** Repeats the request of {@code first} while the faults of its run last. Unless {@code mode} is a survey, the first failure ends that. */
    private Repeats repeatSteps(
            ExperimentAttempt attempt, Sandbox sandbox, Experiment experiment, Transcript first, RunMode mode)
            throws TargetException, IOException, InterruptedException {
        boolean isSurvey = mode == RunMode.SURVEYED;
        ActiveClock clock = attempt.environment().clock;
        long endNanos = clock.getNanos() + RepeatPolicy.TIME_LIMIT.toNanos();
        // A check that sees only the latest request cannot wait. It is unaffected by the faults unless it uses a proxy.
        boolean checksEachRequest = mode == RunMode.REPEATED
                && checksOnlyLast(attempt)
                && !checks.usesProxy()
                && !experimentsWithDeferredChecks.contains(experiment);
        List<Transcript> transcripts = new ArrayList<>(List.of(first));
        for (int count = 1;
                count < (isSurvey ? RetryBudgets.SURVEY_RUN_COUNT : RepeatPolicy.DETECTION_PASS_COUNT)
                        && (isSurvey || transcripts.get(count - 1).failure() == null)
                        && endNanos - clock.getNanos() > 0;
                count++) {
            attempt.checkCurrent();
            if (mode == RunMode.PACED) {
                attempt.awaitTime(RetryBudgets.PACED_INTERVAL);
            } else if (checksEachRequest) {
                long checkStartNanos = clock.getNanos();
                Check repeatCheck = createResult(sandbox, experiment, transcripts.get(count - 1))
                        .check();
                if (checks.runCheck(repeatCheck) != null && !checks.mayRelyOnReset(repeatCheck)) {
                    return new Repeats(transcripts, true);
                }
                endNanos += clock.getNanos() - checkStartNanos;
            }
            Run repeat = sandbox.getRegistry().beginRun(new RunPlan(experiment.faults(), false));
            try {
                transcripts.add(sendSteps(sandbox, experiment, repeat, mode, clock, count + 1));
            } finally {
                sandbox.getRegistry().removeRun(repeat);
            }
        }
        return new Repeats(transcripts, false);
    }

    /** Returns whether the check of a repeated request says nothing once further ones have followed it. */
    private boolean checksOnlyLast(ExperimentAttempt attempt) {
        SystemProfile profile = attempt.environment().getProfile();
        return !file.usesRunId()
                || profile.hasLatestOnlyCheck(attempt.experiment())
                || profile.mayHaveExpiredCheck(
                        attempt.experiment(), file.timing().lateWindow().plus(RepeatPolicy.TIME_LIMIT));
    }

    /** Returns the first of {@code repeats} whose check fails, or null. The checks follow all requests, since they may need a crashed instance. */
    private @Nullable RunResult checkRepeats(ExperimentAttempt attempt, List<RunResult> repeats)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (RunResult repeat :
                repeats.subList(checksOnlyLast(attempt) ? Math.max(0, repeats.size() - 1) : 0, repeats.size())) {
            Failure failure =
                    attempt.hasExpiredCheck(RunMode.REPEATED, repeat.check().getAge())
                            ? null
                            : checks.runCheck(repeat.check());
            failure = failure == null || checks.mayRelyOnReset(repeat.check())
                    ? null
                    : checks.awaitPass(attempt, repeat.check(), failure);
            if (failure != null) {
                crashRecovery.requireRestarts(repeat.check().sandbox(), failure);
                return new RunResult(repeat.run().withFailure(failure), repeat.check(), false, List.of());
            }
        }
        return null;
    }

    private static boolean hasFirstCheck(ExperimentAttempt attempt, FaultSet faults, RunMode mode, Check runCheck) {
        return !mode.repeatsDelayedRequest()
                && !(mode == RunMode.HELD && attempt.hasExpiredCheck(mode, runCheck.getAge()))
                && !(attempt.defersCheck() && faults.equals(attempt.experiment().faults()));
    }

    private @Nullable Failure runFirstCheck(Check runCheck, RunMode mode)
            throws ExclusiveLeaseRequiredException, IOException, InterruptedException {
        if (mode != RunMode.CHECK_IGNORED) {
            return crashRecovery.runCheck(checks, runCheck);
        }
        checks.runCheck(runCheck);
        return null;
    }

    /** Accepting a failed response or a lost trace context must not also accept the state that it leaves. */
    private static boolean needsCheck(@Nullable Failure failure, Transcript transcript, FaultSet faults) {
        return failure == null
                || failure.equals(transcript.failure())
                || (faults.size() > 0 && failure.isUntraced() && !failure.isExit());
    }

    /** The request may have filled a cache, so its calls count even if a discovery or an interruption ends its run. */
    private void recordBaselineCalls(
            ExperimentAttempt attempt, Experiment experiment, RunMode mode, Transcript transcript) {
        if (mode == RunMode.JUDGED && attempt.cache().isRecordingBaseline(experiment)) {
            attempt.environment()
                    .firstStartCalls
                    .addRun(experiment, createObservation(transcript, FaultSet.EMPTY, transcript.failure()));
        }
    }

    private Observation createObservation(Transcript transcript, FaultSet faults, @Nullable Failure failure) {
        RunRecord record = transcript.record();
        return new Observation(
                transcript.createEntryCall(file),
                UnreachedClientSteps.appendSteps(
                        EvidenceBuilder.describeSteps(record.getClientCalls(), transcript.responses()),
                        file.steps(),
                        transcript.responses()),
                failure,
                faults,
                record.getFiredFaults(),
                record.getUnexplainedTimeoutPath(),
                transcript.hasStall(),
                untraced.removeBackgroundCalls(record.getUntracedCalls()),
                transcript.requestCount());
    }

    /** Ends the faults that outlast {@code run}. Returns the crashed instances that may now resend what the proxies have blocked. */
    private List<Instance> endFaults(Sandbox sandbox, Run run, RecoveryKey key)
            throws IOException, InterruptedException {
        sandbox.getRegistry().restoreTcpServices(run);
        boolean hasBlockedBytes = sandbox.getRegistry().getIsolation().hasBlockedBytes(run);
        List<Instance> resumed = crashRecovery.recoverInstances(sandbox, key);
        return hasBlockedBytes ? resumed : List.of();
    }

    /** Keeps the faults of {@code run} until the window has passed or a process has exited. A further call ends the {@code attempt}. */
    private void holdFaults(ExperimentAttempt attempt, Sandbox sandbox, Run run, RunRecord judged)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Set<String> judgedPaths =
                streamCalls(judged.getCalls()).map(CallRecord::path).collect(Collectors.toSet());
        Duration window = file.timing().lateWindow();
        Duration settleTime = settleTimes.getSettleTime(attempt.experiment());
        ActiveClock clock = attempt.environment().clock;
        long idleStartNanos = clock.getNanos() - run.getIdleTime().toNanos();
        for (Duration delay = run.getIdleTime();
                delay.compareTo(window) < 0 && sandbox.getProcesses().findProcessFailure() == null; ) {
            attempt.awaitTime(ExperimentAttempt.POLL_INTERVAL);
            CrashRecovery.removeExitedProcesses(sandbox);
            delay = Collections.min(List.of(window, Duration.ofNanos(clock.getNanos() - idleStartNanos)));
            CallRecord call = streamCalls(run.getRecord().getCalls())
                    .filter(other -> !judgedPaths.contains(other.path()) && !settleTimes.isEndless(other.callName()))
                    .findFirst()
                    .orElse(null);
            if (call != null) {
                LateCall lateCall = new LateCall(
                        run.getId(), attempt.experiment().faults(), call.callName(), call.instance(), delay);
                // A message that is named after its instance carries no trace id, and may be a poll.
                if (call.callName().startsWith(call.instance() + ".")) {
                    sandbox.getRegistry().removeRun(run);
                    sandbox.endRun();
                    try {
                        // A job of each full minute meets most default windows, although its period is longer.
                        backgroundCommands.watchIdleCopy(sandbox, lateCall, window.multipliedBy(2));
                    } finally {
                        sandbox.beginRun();
                    }
                    attempt.checkCurrent();
                }
                settleTimes.extendSettleTime(
                        new SettleTimes.EndedRun(attempt.experiment(), settleTime, true, clock.getPausedNanos()),
                        lateCall);
                attempt.checkCurrent();
                throw new ExclusiveLeaseRequiredException();
            }
        }
    }

    private static Stream<CallRecord> streamCalls(List<CallRecord> calls) {
        return calls.stream().flatMap(call -> Stream.concat(Stream.of(call), streamCalls(call.children())));
    }

    /** Another process may connect to a proxy by mistake, so a service that has spoken plain HTTP has no such problem. */
    private void checkProtocols(Sandbox sandbox, RunRecord record) throws IOException {
        Stream.concat(record.getClientCalls().stream(), streamCalls(record.getCalls()))
                .forEach(call -> httpServices.add(Call.getService(call.instance())));
        List<ProxyProblem> problems = new ArrayList<>(sandbox.getRegistry().getProblems());
        problems.addAll(sandbox.getRegistry().getAbortedHandshakes().endRun());
        for (ProxyProblem problem : problems) {
            String service = Call.getService(problem.instance());
            if (!httpServices.contains(service) || file.getService(service).tls() != null) {
                throw sandbox.createSetupError(problem.cause(), problem.remedy());
            }
        }
    }

    private Transcript sendSteps(
            Sandbox sandbox, Experiment experiment, Run run, RunMode mode, ActiveClock clock, int requestCount)
            throws IOException, InterruptedException {
        StepClient stepClient = new StepClient(client, experiment, run.getId());
        List<Response> responses = new ArrayList<>();
        long pausedNanos = clock.getPausedNanos();
        long startNanos = clock.getNanos();
        long startTimeNanos = time.getNanos();
        Duration timeout = Duration.ZERO;
        Failure failure = null;
        boolean hasClientStall = false;
        boolean involvesFaults = experiment.faults().size() > 0 || mode == RunMode.RECOVERING;
        for (RequestTemplate step : file.steps()) {
            String url = sandbox.getStepUrl(step.service(), experiment.faults());
            Response response = stepClient.sendStep(step, url, run.beginStep());
            responses.add(response);
            // The entry service may close a connection whose request comes late.
            hasClientStall |= run.endStep() && response.isConnectionClosed();
            timeout = timeout.plus(step.timeout());
            failure = check.checkStatus(response, experiment.faults().size() > 0);
            List<Object> statusKey = List.of(experiment.withoutFaults(), responses.size(), response.status());
            if (failure == null && !involvesFaults) {
                faultFreeStatuses.add(statusKey);
            }
            // After an error that only faults cause, such as 503, a client has nothing to go on with.
            if (failure != null || (response.status() >= 400 && !faultFreeStatuses.contains(statusKey))) {
                break;
            }
            JsonPointer absentField = stepClient.saveFields(step, response);
            if (absentField != null) {
                failure = new Failure(
                        FailureKind.WRONG_RESPONSE,
                        Results.FAIL,
                        "the response has no JSON value at " + absentField,
                        OutcomeCheck.REMEDY);
                break;
            }
        }
        Response last = responses.get(responses.size() - 1);
        failure = failure == null ? check.checkBody(last) : failure;
        failure = failure == null
                ? null
                : failure.withStep(responses.size(), file.steps().size());
        long durationNanos = clock.getNanos() - startNanos;
        // A failed response is final, so its run waits for late work only if the check may see it.
        boolean awaitsLateWork = failure == null || file.expectation().command() != null;
        Duration settleTime = awaitsLateWork
                ? settleTimes.getSettleTime(experiment)
                : file.timing().settleTime();
        Duration workTimeout = timeout.minusNanos(durationNanos).plus(settleTime.multipliedBy(4));
        boolean isSettled = settler.awaitWork(run, settleTime, workTimeout, failure == null);
        if (clock.getPausedNanos() > pausedNanos) {
            // The settle time may have passed in the pause, while a call waited in a proxy's socket.
            time.sleep(settleTime);
            isSettled = settler.awaitWork(run, settleTime, workTimeout, failure == null);
        }
        if (awaitsLateWork && mode != RunMode.EXPLORATORY && mode != RunMode.HELD && !mode.repeatsDelayedRequest()) {
            settleTimes.addRun(run.getId(), new SettleTimes.EndedRun(experiment, settleTime, isSettled, pausedNanos));
        }
        if (!isSettled && !involvesFaults && failure == null) {
            backgroundCommands.recordUnsettledRun(run.getRecord().getCalls());
        }
        boolean hasFailedAfterPause = failure != null && followsPause(sandbox, clock);
        if (hasFailedAfterPause) {
            copiesWithFailureAfterPause.add(sandbox);
        }
        return new Transcript(
                run.getId(),
                responses,
                failure,
                run.getRecord(),
                startTimeNanos,
                durationNanos,
                hasClientStall
                        || clock.getPausedNanos() > pausedNanos
                        || hasFailedAfterPause
                        || sandbox.getProxies().hasDelayedEvent(run),
                requestCount);
    }

    /** Without this wait, all repeats of a run that has failed after a pause would follow that pause too, and be void. */
    private void awaitRecoveryFromPause(ExperimentAttempt attempt, Sandbox sandbox)
            throws TargetException, InterruptedException {
        if (copiesWithFailureAfterPause.remove(sandbox) && followsPause(sandbox, attempt.environment().clock)) {
            attempt.awaitTime(file.timing().lateWindow());
        }
    }

    /** Health checks fail while the proxies are paused. They take up to a window to recover, and a window for late work may precede the request. */
    public boolean followsPause(Sandbox sandbox, ActiveClock clock) {
        return clock.hasPausedWithin(Collections.min(
                List.of(sandbox.getAge(), file.timing().lateWindow().multipliedBy(2))));
    }

    /**
     * Returns the exit of a process of the copy, or else a failure for those {@code untracedCalls} that a request has caused, or null.
     *
     * @throws ExclusiveLeaseRequiredException if a concurrent run may be the cause, or if the copy had to restart to classify a call
     */
    public @Nullable Failure findUntracedFailure(
            Lease lease, @Nullable String unreachableInstance, Collection<String> untracedCalls)
            throws ExclusiveLeaseRequiredException, IOException, InterruptedException {
        Sandbox sandbox = lease.sandbox();
        String processFailure = sandbox.reportProcessFailure();
        if (processFailure == null && unreachableInstance != null) {
            processFailure = unreachableInstance + " refused the proxy's connection";
        }
        Failure exit = processFailure == null ? null : Failure.ofExit(processFailure);
        if (exit != null) {
            sandbox.markUnhealthy();
            crashRecovery.requireRestarts(sandbox, exit);
        }
        if (!lease.isExclusive()
                && (processFailure != null
                        || !untraced.removeBackgroundCalls(untracedCalls).isEmpty())) {
            throw new ExclusiveLeaseRequiredException(
                    null, sandbox.getRegistry().hasServedFaults() ? exit : null);
        }
        if (exit != null) {
            return exit;
        }
        List<String> causedCalls = untraced.findCausedCalls(sandbox, untracedCalls);
        return causedCalls.isEmpty()
                ? null
                : Failure.ofUntracedCalls(
                        causedCalls.stream()
                                .sorted()
                                .limit(MAX_LISTED_CALL_COUNT)
                                .toList(),
                        "",
                        "pass the W3C or B3 trace headers on, or list the path under 'ignore'");
    }

    private @Nullable Failure findFailure(Lease lease, Transcript transcript, Collection<String> untracedCalls)
            throws ExclusiveLeaseRequiredException, IOException, InterruptedException {
        RunRecord record = transcript.record();
        if (record.getUnfinishedPath() != null) {
            lease.sandbox().markUnhealthy();
        }
        Failure untracedFailure = findUntracedFailure(lease, record.getUnreachableInstance(), untracedCalls);
        if (untracedFailure != null && (untracedFailure.isExit() || transcript.failure() == null)) {
            return untracedFailure;
        }
        if (transcript.failure() != null) {
            return transcript.failure();
        }
        return record.getUnfinishedPath() == null
                ? null
                : new Failure(
                        FailureKind.UNFINISHED_HANDLER,
                        null,
                        "the handler of " + record.getUnfinishedPath() + " had not ended at the request's timeout",
                        "raise the request's timeout_ms");
    }
}
