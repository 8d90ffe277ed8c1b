package org.ldfi.targets.http;

import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.CopyPool.Lease;
import org.ldfi.targets.http.Observation.Failure;
import org.ldfi.targets.http.Recheck.LateFailure;
import org.ldfi.targets.http.StepClient.Response;
import org.ldfi.targets.http.proxy.CallRecord;
import org.ldfi.targets.http.proxy.LateCall;
import org.ldfi.targets.http.proxy.ProxyProblem;
import org.ldfi.targets.http.proxy.Run;
import org.ldfi.targets.http.proxy.RunPlan;
import org.ldfi.targets.http.proxy.RunRecord;
import tools.jackson.core.JsonPointer;

/** Performs one run: it resets the system, sends the request, waits for all work to end and checks the outcome. */
final class RunExecutor {
    private static final int MAX_LISTED_CALL_COUNT = 5;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A caller that closes a dropped call at all does so at once after its timeout. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(200);

    private static final Pattern ATTEMPT_NUMBER = Pattern.compile("@[0-9]+");

    private final ServicesFile file;
    private final HttpClient client;
    private final SettleTimes settleTimes;
    private final OutcomeCheck check;
    private final UntracedCalls untraced;
    private final CallNames names;
    private final Set<String> httpServices = ConcurrentHashMap.newKeySet();
    /** The calls, without attempt numbers, whose callers have left a dropped attempt open for a whole window. */
    private final Set<String> unclosedCalls = ConcurrentHashMap.newKeySet();

    /** The last response to each request without faults. */
    private final Map<Experiment, Response> faultFreeResponses = new ConcurrentHashMap<>();

    /** Whether the check command reaches a plain TCP service through its proxy, directly or through another service. */
    private volatile boolean checkUsesTcpProxy;

    /** The run cannot be judged as it is, and must start again with an exclusive lease. */
    static final class DisturbedRunException extends Exception {
        private static final long serialVersionUID = 1L;
    }

    /** What the check command needs to run again. */
    record PassedCheck(
            SystemCopy copy, Experiment experiment, String runId, Response response, boolean isFirstRequest) {}

    /**
     * What followed a run while its faults lasted.
     *
     * @param lateEvent the first call, or the exit of a process
     * @param exit set if {@code lateEvent} is an exit
     */
    record HeldRun(@Nullable LateCall lateEvent, @Nullable Failure exit, List<String> untracedCalls) {}

    /** Waits for some time, which may be negative. */
    interface Sleeper {
        void sleep(Duration time) throws TargetException, InterruptedException;
    }

    private record Transcript(
            List<Response> responses,
            @Nullable Failure failure,
            RunRecord record,
            long durationNanos,
            boolean hasStall) {
        Response getLastResponse() {
            return responses.get(responses.size() - 1);
        }
    }

    RunExecutor(
            ServicesFile file, HttpClient client, SettleTimes settleTimes, UntracedCalls untraced, CallNames names) {
        this.names = names;
        this.untraced = untraced;
        this.file = file;
        this.client = client;
        this.settleTimes = settleTimes;
        this.check = new OutcomeCheck(file.expectation(), file.steps().get(0).timeout());
    }

    /** With {@code isExploratory}, no answer relies on the run having no late work. */
    Observation executeRun(Lease lease, Experiment experiment, boolean isExploratory)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        // In a shared run a crashed instance resets the run's requests, which is close enough for an exploratory one.
        if (!copy.isHealthy()
                || (!lease.isExclusive()
                        && copy.getRegistry()
                                .requiresExclusiveRun(isExploratory ? FaultSet.EMPTY : experiment.faults()))) {
            throw new DisturbedRunException();
        }
        boolean isFirstRequest = copy.beginRun();
        try {
            Run run = beginRun(lease, experiment);
            Transcript transcript;
            Observation observation;
            try {
                if (isExploratory) {
                    settleTimes.ignoreRun(run.getId());
                }
                transcript = sendSteps(copy, experiment, run);
                // A client that resends its commands after the recovery of a TCP service would race with the check.
                copy.getRegistry().removeRunWithoutTcpRecovery(run);
                if (checkUsesTcpProxy) {
                    copy.getRegistry().restoreTcpServices(run);
                }
                observation = judgeTranscript(lease, experiment, run, transcript, isFirstRequest);
            } finally {
                copy.getRegistry().removeRun(run);
            }
            PassedCheck passed =
                    new PassedCheck(copy, experiment, run.getId(), transcript.getLastResponse(), isFirstRequest);
            List<PassedCheck> checks = observation.failure() == null ? List.of(passed) : List.of();
            LateFailure late = new Recheck(
                            this,
                            checks,
                            settleTimes.getWaits(experiment.faults()).recheckTime())
                    .awaitFailure(time -> TimeUnit.NANOSECONDS.sleep(time.toNanos()));
            copy.setPassedCheck(observation.failure() == null && late == null ? passed : null);
            return late == null ? observation : observation.withFailure(late.failure());
        } finally {
            copy.endRun();
        }
    }

    private Run beginRun(Lease lease, Experiment experiment) throws IOException, InterruptedException {
        lease.copy().getProcesses().runCommand("reset", file.commands().reset());
        return lease.copy().getRegistry().beginRun(new RunPlan(experiment.faults(), lease.isExclusive()));
    }

    /** Performs a run without a check, and keeps its faults until the window for late work has passed or has shown some. */
    HeldRun holdFaults(Lease lease, Experiment experiment, Sleeper sleeper)
            throws TargetException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        copy.beginRun();
        try {
            Run run = beginRun(lease, experiment);
            try {
                return awaitLateEvent(
                        copy, experiment, run, sendSteps(copy, experiment, run).record(), sleeper);
            } finally {
                copy.getRegistry().removeRun(run);
            }
        } finally {
            copy.endRun();
        }
    }

    private HeldRun awaitLateEvent(SystemCopy copy, Experiment experiment, Run run, RunRecord judged, Sleeper sleeper)
            throws TargetException, IOException, InterruptedException {
        Set<String> judgedPaths =
                streamCalls(judged.getCalls()).map(CallRecord::path).collect(Collectors.toSet());
        long idleStartNanos = System.nanoTime() - run.getIdleTime().toNanos();
        while (true) {
            sleeper.sleep(POLL_INTERVAL);
            Duration delay = Collections.min(
                    List.of(file.timing().lateWindow(), Duration.ofNanos(System.nanoTime() - idleStartNanos)));
            RunRecord record = run.getRecord();
            List<String> untracedCalls = List.copyOf(record.getUntracedCalls());
            String processFailure = copy.getProcesses().findProcessFailure();
            if (processFailure != null) {
                copy.markUnhealthy();
                return new HeldRun(
                        new LateCall(run.getId(), experiment.faults(), "the exit of a process", "", delay, true),
                        describeExit(processFailure),
                        untracedCalls);
            }
            LateCall event = streamCalls(record.getCalls())
                    .filter(call -> !judgedPaths.contains(call.path()))
                    .map(call -> new LateCall(
                            run.getId(), experiment.faults(), call.callName(), call.instance(), delay, true))
                    .findFirst()
                    .orElse(null);
            if (event != null || delay.equals(file.timing().lateWindow())) {
                return new HeldRun(event, null, untracedCalls);
            }
        }
    }

    private static Stream<CallRecord> streamCalls(List<CallRecord> calls) {
        return calls.stream().flatMap(call -> Stream.concat(Stream.of(call), streamCalls(call.children())));
    }

    private static Failure describeExit(String processFailure) {
        return new Failure(
                Results.PROCESS_EXITED, processFailure.lines().findFirst().orElseThrow(), "correct that service");
    }

    private Observation judgeTranscript(
            Lease lease, Experiment experiment, Run run, Transcript transcript, boolean isFirstRequest)
            throws DisturbedRunException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        long endNanos = System.nanoTime() - run.getIdleTime().toNanos();
        copy.getTimes().addRun(transcript.durationNanos());
        checkProtocols(copy, transcript.record());
        RunRecord record = transcript.record();
        record.checkLimits();
        Failure failure = findFailure(lease, transcript);
        if (failure == null || failure.equals(transcript.failure())) {
            // Accepting a failed response must not also accept the state that it leaves.
            Failure checkFailure =
                    runCheck(copy, experiment, run.getId(), transcript.getLastResponse(), isFirstRequest);
            failure = failure == null ? checkFailure : failure.withCheck(checkFailure);
        }
        return new Observation(
                createEntryCall(transcript),
                EvidenceBuilder.describeSteps(transcript.record().getClientCalls(), transcript.responses()),
                failure,
                experiment.faults(),
                record.getFiredFaults(),
                record.getUnexplainedTimeoutPath(),
                transcript.hasStall(),
                untraced.removeBackgroundCalls(record.getUntracedCalls()),
                copy.getLifetimes(),
                endNanos);
    }

    /** Runs the check command of an earlier run again. */
    @Nullable
    Failure repeatCheck(PassedCheck passed) throws IOException, InterruptedException {
        passed.copy().beginRun();
        try {
            return runCheck(
                    passed.copy(), passed.experiment(), passed.runId(), passed.response(), passed.isFirstRequest());
        } finally {
            passed.copy().endRun();
        }
    }

    /** Another process may connect to a proxy by mistake, so a service that has spoken plain HTTP has no such problem. */
    private void checkProtocols(SystemCopy copy, RunRecord record) throws IOException {
        Stream.concat(record.getClientCalls().stream(), streamCalls(record.getCalls()))
                .forEach(call -> httpServices.add(Call.getService(call.instance())));
        List<ProxyProblem> problems = new ArrayList<>(copy.getRegistry().getProblems());
        problems.addAll(copy.getRegistry().getAbortedHandshakes().endRun());
        for (ProxyProblem problem : problems) {
            String service = Call.getService(problem.instance());
            if (!httpServices.contains(service) || file.getService(service).tls() != null) {
                throw copy.createSetupError(problem.cause(), problem.remedy());
            }
        }
    }

    private Transcript sendSteps(SystemCopy copy, Experiment experiment, Run run)
            throws IOException, InterruptedException {
        StepClient stepClient = new StepClient(client, experiment, run.getId());
        List<Response> responses = new ArrayList<>();
        long startNanos = System.nanoTime();
        Duration timeout = Duration.ZERO;
        Failure failure = null;
        boolean hasClientStall = false;
        for (RequestTemplate step : file.steps()) {
            String url = copy.getDeployment().getFirstInstance(step.service()).getUrl();
            Response response = stepClient.sendStep(step, url, run.beginStep());
            responses.add(response);
            // The entry service may close a connection whose request comes late.
            hasClientStall |= run.endStep() && response.isConnectionClosed();
            timeout = timeout.plus(step.timeout());
            failure = check.checkStatus(response, experiment.faults().size() > 0);
            // After an accepted error, such as 503, a client has nothing to go on with.
            if (failure != null || response.status() >= 400) {
                break;
            }
            JsonPointer absentField = stepClient.saveFields(step, response);
            if (absentField != null) {
                failure = new Failure(
                        Results.FAIL, "the response has no JSON value at " + absentField, OutcomeCheck.REMEDY);
                break;
            }
        }
        Response last = responses.get(responses.size() - 1);
        failure = failure == null ? check.checkBody(last) : failure;
        failure = failure == null
                ? null
                : failure.withStep(responses.size(), file.steps().size());
        long durationNanos = System.nanoTime() - startNanos;
        // A failed response is final, so its run waits for late work only if the check may see it.
        Duration settleTime = failure == null || file.expectation().command() != null
                ? settleTimes.getWaits(experiment.faults()).settleTime()
                : file.timing().settleTime();
        awaitWork(run, settleTime, timeout.minusNanos(durationNanos).plus(settleTime.multipliedBy(4)), failure == null);
        if (failure != null) {
            settleTimes.ignoreRun(run.getId());
        }
        return new Transcript(
                responses,
                failure,
                run.getRecord(),
                durationNanos,
                hasClientStall || copy.getProxies().hasDelayedEvent(run));
    }

    /**
     * Waits until {@code run} has been idle for {@code settleTime}. Some callers give up on a dropped call without closing it, as
     * clients with one shared connection do. Others are still waiting, and will retry. Only a wait for the whole window tells
     * them apart, so each call gets that wait once.
     */
    private void awaitWork(Run run, Duration settleTime, Duration timeout, boolean hasPassed)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!run.awaitIdle(settleTime, CLOSE_TIMEOUT)) {
            RunRecord record = run.getRecord();
            List<String> waitingCalls = record.getWaitingPaths().stream()
                    .map(path -> ATTEMPT_NUMBER.matcher(path).replaceAll(""))
                    .toList();
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            boolean awaitsOnlyCallers = record.getUnfinishedPath() == null
                    && !waitingCalls.isEmpty()
                    && run.getIdleTime().compareTo(settleTime) >= 0;
            if (awaitsOnlyCallers
                    && (unclosedCalls.containsAll(waitingCalls)
                            || (!hasPassed && file.expectation().command() == null))) {
                return;
            }
            boolean awaitsWindow = hasPassed
                    && !waitingCalls.isEmpty()
                    && elapsed.compareTo(file.timing().lateWindow()) < 0;
            if (elapsed.compareTo(timeout) >= 0 && !awaitsWindow) {
                if (awaitsOnlyCallers && run.getIdleTime().compareTo(elapsed) >= 0 && hasPassed) {
                    unclosedCalls.addAll(waitingCalls);
                }
                return;
            }
        }
    }

    private @Nullable Failure findFailure(Lease lease, Transcript transcript)
            throws DisturbedRunException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        RunRecord record = transcript.record();
        String processFailure = copy.getProcesses().findProcessFailure();
        if (processFailure == null && record.getUnreachableInstance() != null) {
            processFailure = record.getUnreachableInstance() + " refused the proxy's connection";
        }
        if (processFailure != null || record.getUnfinishedPath() != null) {
            copy.markUnhealthy();
        }
        List<String> untracedCalls = untraced.removeBackgroundCalls(record.getUntracedCalls());
        if (!lease.isExclusive() && (processFailure != null || !untracedCalls.isEmpty())) {
            // Any of the concurrent runs may be the cause.
            throw new DisturbedRunException();
        }
        if (processFailure != null) {
            return describeExit(processFailure);
        }
        List<String> unclassifiedCalls = untraced.findUnclassifiedCalls(untracedCalls, UntracedCalls.SHORT_WATCH_TIME);
        if (!unclassifiedCalls.isEmpty()) {
            untraced.classifyCalls(copy, unclassifiedCalls, UntracedCalls.SHORT_WATCH_TIME);
            throw new DisturbedRunException();
        }
        if (transcript.failure() != null) {
            return transcript.failure();
        }
        if (!untracedCalls.isEmpty()) {
            return new Failure(
                    null,
                    "a call arrived without the request's trace context: "
                            + untracedCalls.stream()
                                    .limit(MAX_LISTED_CALL_COUNT)
                                    .collect(Collectors.joining(", ")),
                    "pass the W3C or B3 trace headers on, or list the path under 'ignore'");
        }
        return record.getUnfinishedPath() == null
                ? null
                : new Failure(
                        null,
                        "the handler of " + record.getUnfinishedPath() + " had not ended at the request's timeout",
                        "raise the request's timeout_ms");
    }

    /**
     * Runs the check command. If it may read what earlier requests left behind, a failure after such requests counts
     * only if the response causes it, which shows in that the same state passes with a response to no faults.
     */
    private @Nullable Failure runCheck(
            SystemCopy copy, Experiment experiment, String runId, Response response, boolean isFirstRequest)
            throws IOException, InterruptedException {
        long commandCount = copy.getRegistry().getOutsideCommandCount();
        Failure failure = check.runCommand(copy.getProcesses(), experiment, runId, response);
        if (isFirstRequest
                && experiment.faults().size() == 0
                && copy.getRegistry().getOutsideCommandCount() > commandCount) {
            checkUsesTcpProxy = true;
        }
        if (!file.hasUnkeyedCheck()) {
            return failure;
        }
        Experiment faultFree = BaselineRecorder.removeFaults(experiment);
        if (failure == null && experiment.equals(faultFree)) {
            faultFreeResponses.put(faultFree, response);
        }
        Response control = faultFreeResponses.get(faultFree);
        return failure == null
                        || isFirstRequest
                        || control == null
                        || check.runCommand(copy.getProcesses(), faultFree, runId, control) == null
                ? failure
                : null;
    }

    private Call createEntryCall(Transcript transcript) {
        String statuses = transcript.responses().stream()
                .map(response -> Integer.toString(response.status()))
                .collect(Collectors.joining(" "));
        String bodies = transcript.responses().stream()
                .map(response -> MessageMasks.maskBody(response.body()))
                .collect(Collectors.joining("\n"));
        return new Call(
                "",
                "request",
                file.getService(file.steps().get(0).service()).formatInstanceName(0),
                null,
                statuses,
                statuses,
                0,
                transcript.durationNanos(),
                transcript.durationNanos(),
                "",
                bodies,
                0,
                transcript.record().getCalls().stream().map(Call::of).toList());
    }
}
