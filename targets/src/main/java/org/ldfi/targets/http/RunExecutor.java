package org.ldfi.targets.http;

import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Results;
import org.ldfi.targets.http.CopyPool.Lease;
import org.ldfi.targets.http.Observation.Failure;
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
    private static final long POLL_INTERVAL_MS = 20;

    private final ServicesFile file;
    private final HttpClient client;
    private final SettleTimes settleTimes;
    private final OutcomeCheck check;
    private final UntracedCalls untraced;
    private final CallNames names;
    private final Set<String> unnumberedCommands = new ConcurrentSkipListSet<>();
    private final Set<String> httpServices = ConcurrentHashMap.newKeySet();
    /** The last response to each request without faults. */
    private final Map<Experiment, Response> faultFreeResponses = new ConcurrentHashMap<>();

    /** Whether the check command reaches a plain TCP service through its proxy, directly or through another service. */
    private volatile boolean checkUsesTcpProxy;

    /** The run cannot be judged as it is, and must start again with an exclusive lease. */
    static final class DisturbedRunException extends Exception {
        private static final long serialVersionUID = 1L;
    }

    /** What the check command needs to run again. */
    record PassedCheck(SystemCopy copy, Experiment experiment, String runId, Response response, long endNanos) {}

    private record Exchange(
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

    Observation executeRun(Lease lease, Experiment experiment)
            throws DisturbedRunException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        if (!copy.isHealthy()
                || (!lease.isExclusive() && copy.getRegistry().requiresExclusiveRun(experiment.faults()))) {
            throw new DisturbedRunException();
        }
        boolean isFirstRequest = copy.beginRun();
        try {
            copy.getProcesses().runCommand("reset", file.commands().reset());
            Run run = copy.getRegistry().beginRun(new RunPlan(experiment.faults(), lease.isExclusive()));
            return completeRun(lease, experiment, run, true, isFirstRequest);
        } finally {
            copy.endRun();
        }
    }

    /** Sends the request of {@code run}, which has begun, and ends it. {@code checksState} runs the check command. */
    Observation completeRun(Lease lease, Experiment experiment, Run run, boolean checksState, boolean isFirstRequest)
            throws DisturbedRunException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        try {
            Exchange exchange = sendSteps(copy, experiment, run);
            // A client that resends its commands after the recovery of a TCP service would race with the check.
            copy.getRegistry().removeRunWithoutTcpRecovery(run);
            if (checkUsesTcpProxy) {
                copy.getRegistry().restoreTcpServices(run);
            }
            return judgeExchange(lease, experiment, run, exchange, checksState, isFirstRequest);
        } finally {
            copy.getRegistry().removeRun(run);
        }
    }

    /**
     * Performs a run that keeps its faults for {@code idleTime} after its end, and has no check. Returns the exit of a
     * process in that time, or else the call that {@code selector} takes from the run.
     */
    @Nullable
    LateCall watchRun(
            SystemCopy copy, Experiment experiment, Duration idleTime, Function<Run, @Nullable LateCall> selector)
            throws IOException, InterruptedException {
        copy.beginRun();
        try {
            copy.getProcesses().runCommand("reset", file.commands().reset());
            Run run = copy.getRegistry().beginRun(new RunPlan(experiment.faults(), true));
            try {
                if (sendSteps(copy, experiment, run).failure() != null) {
                    return null;
                }
                LateCall exit = awaitExit(copy, experiment, run, idleTime);
                return exit == null ? selector.apply(run) : exit;
            } finally {
                copy.getRegistry().removeRun(run);
            }
        } finally {
            copy.endRun();
        }
    }

    private static @Nullable LateCall awaitExit(SystemCopy copy, Experiment experiment, Run run, Duration idleTime)
            throws IOException, InterruptedException {
        for (long endNanos = System.nanoTime() + idleTime.toNanos(); endNanos - System.nanoTime() > 0; ) {
            if (copy.getProcesses().findProcessFailure() != null) {
                copy.markUnhealthy();
                return new LateCall(
                        run.getId(), experiment.faults(), "the exit of a process", "", run.getIdleTime(), true);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return null;
    }

    private Observation judgeExchange(
            Lease lease, Experiment experiment, Run run, Exchange exchange, boolean checksState, boolean isFirstRequest)
            throws DisturbedRunException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        long endNanos = System.nanoTime();
        copy.getTimes().addRun(exchange.durationNanos());
        checkProtocols(copy, exchange.record());
        RunRecord record = exchange.record();
        record.checkLimits();
        // After a stall, the proxy reads at once the commands that were sent one after another.
        if (!exchange.hasStall()) {
            record.getOverlapsByCommand()
                    .forEach((name, hasOverlap) -> names.recordOverlap(name, hasOverlap, isFirstRequest));
        }
        unnumberedCommands.addAll(record.getUnnumberedCommands());
        Failure failure = findFailure(lease, exchange);
        if (failure == null && checksState) {
            failure = runCheck(copy, experiment, run.getId(), exchange.getLastResponse(), isFirstRequest);
        }
        copy.setPassedCheck(
                failure == null
                        ? new PassedCheck(
                                copy,
                                experiment,
                                run.getId(),
                                exchange.getLastResponse(),
                                System.nanoTime() - run.getIdleTime().toNanos())
                        : null);
        return new Observation(
                createEntryCall(exchange),
                failure,
                experiment.faults(),
                record.getFiredFaults(),
                record.getUnexplainedTimeoutPath(),
                exchange.hasStall(),
                untraced.removeBackgroundCalls(record.getUntracedCalls()),
                copy.getLifetimes(),
                endNanos);
    }

    /** Runs the check command of an earlier run again, and returns whether it reports a violation. */
    boolean failsNow(PassedCheck passed) throws IOException, InterruptedException {
        passed.copy().beginRun();
        try {
            Failure failure = check.runCommand(
                    passed.copy().getProcesses(), passed.experiment(), passed.runId(), passed.response());
            return failure != null && failure.result() != null;
        } finally {
            passed.copy().endRun();
        }
    }

    /** Returns the names of the plain TCP commands of which some, in any run so far, offered no fault. */
    List<String> listUnnumberedCommands() {
        return List.copyOf(unnumberedCommands);
    }

    /** Another process may connect to a proxy by mistake, so a service that has spoken plain HTTP has no such problem. */
    private void checkProtocols(SystemCopy copy, RunRecord record) throws IOException {
        addHttpServices(record.getClientCalls());
        addHttpServices(record.getCalls());
        List<ProxyProblem> problems = new ArrayList<>(copy.getRegistry().getProblems());
        problems.addAll(copy.getRegistry().getAbortedHandshakes().endRun());
        for (ProxyProblem problem : problems) {
            String service = Call.getService(problem.instance());
            if (!httpServices.contains(service) || file.getService(service).tls() != null) {
                throw copy.createSetupError(problem.cause(), problem.remedy());
            }
        }
    }

    private void addHttpServices(List<CallRecord> calls) {
        for (CallRecord call : calls) {
            httpServices.add(Call.getService(call.instance()));
            addHttpServices(call.children());
        }
    }

    private Exchange sendSteps(SystemCopy copy, Experiment experiment, Run run)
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
            failure = check.checkStatus(response);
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
        // A failed response is final, so its run does not wait for late work.
        Duration settleTime = failure == null
                ? settleTimes.getSettleTime(experiment.faults())
                : file.timing().settleTime();
        run.awaitIdle(settleTime, timeout.minusNanos(durationNanos).plus(settleTime.multipliedBy(4)));
        if (failure != null) {
            settleTimes.ignoreRun(run.getId());
        }
        return new Exchange(
                responses,
                failure,
                run.getRecord(),
                durationNanos,
                hasClientStall || copy.getProxies().hasDelayedEvent(run));
    }

    private @Nullable Failure findFailure(Lease lease, Exchange exchange)
            throws DisturbedRunException, IOException, InterruptedException {
        SystemCopy copy = lease.copy();
        RunRecord record = exchange.record();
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
            return new Failure(
                    Results.PROCESS_EXITED, processFailure.lines().findFirst().orElseThrow(), "correct that service");
        }
        List<String> unclassifiedCalls = untraced.findUnclassifiedCalls(untracedCalls, UntracedCalls.SHORT_WATCH_TIME);
        if (!unclassifiedCalls.isEmpty()) {
            untraced.classifyCalls(copy, unclassifiedCalls, UntracedCalls.SHORT_WATCH_TIME);
            throw new DisturbedRunException();
        }
        if (exchange.failure() != null) {
            return exchange.failure();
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

    private Call createEntryCall(Exchange exchange) {
        String statuses = exchange.responses().stream()
                .map(response -> Integer.toString(response.status()))
                .collect(Collectors.joining(" "));
        String bodies = exchange.responses().stream()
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
                exchange.durationNanos(),
                exchange.durationNanos(),
                "",
                bodies,
                0,
                exchange.record().getCalls().stream().map(Call::of).toList());
    }
}
