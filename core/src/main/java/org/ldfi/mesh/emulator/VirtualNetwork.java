package org.ldfi.mesh.emulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.service.CallSite;
import org.ldfi.mesh.service.Client;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.mesh.service.Network;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.mesh.service.ResponseMessage;
import org.ldfi.mesh.service.RunTotals;
import org.ldfi.mesh.service.ServiceHost;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultEffect;
import org.ldfi.model.Invocation;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Probe;
import org.ldfi.model.Promises;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Span;
import org.ldfi.model.SpanExports;
import org.ldfi.model.Stub;
import org.ldfi.model.TargetException;

/** The network layer of one run. It owns the time, the faults and the counters, wherever the instances run. */
public final class VirtualNetwork extends EventQueue implements Network {
    private final SpanCollector spans = new SpanCollector();
    private final int latencyMs;
    private final int serviceDelayMs;
    private final int[] attemptCountsByService;
    private final Int2ObjectMap<RequestMessage> unansweredRequests = new Int2ObjectOpenHashMap<>();
    private final Counters counters;
    private final FaultTable faults;
    private final ServiceHost localHost;
    private final Hosts hosts;
    private final SpanExports exports;
    private @Nullable StubTable stubs;
    private @Nullable Client client;
    private boolean isWholeRun = true;
    private int localSpanCount;
    private int remoteSpanCount;

    /** Creates the receivers of a network's messages. */
    @FunctionalInterface
    public interface HostsFactory {
        /** {@code localHost} runs the client, and may run instances too. */
        Hosts createHosts(VirtualNetwork network, ServiceHost localHost);
    }

    private VirtualNetwork(CompiledMesh mesh, Experiment experiment, HostsFactory hostsFactory) {
        latencyMs = mesh.getNetworkLatencyMs();
        exports = mesh.getSpanExports();
        counters = new Counters(mesh.getCounterCount());
        serviceDelayMs = mesh.getMesh().serviceDelayMs();
        attemptCountsByService = new int[mesh.getMesh().services().size()];
        faults = new FaultTable(experiment.faults(), mesh.getOfferedKinds());
        localHost = new ServiceHost(
                mesh,
                experiment.seed(),
                experiment.request(),
                experiment.faults().hasMidRunCrash(),
                this);
        hosts = hostsFactory.createHosts(this, localHost);
    }

    public static Evidence runExperiment(CompiledMesh mesh, Experiment experiment, HostsFactory hostsFactory)
            throws TargetException {
        try {
            return new VirtualNetwork(mesh, experiment, hostsFactory).runToCompletion(null);
        } catch (SpanLimitException exception) {
            throw new LimitExceededException(
                    "the run of [" + experiment.faults() + "] exceeds " + exception.getMessage());
        }
    }

    /** Returns the evidence of {@code session}. */
    static Evidence runSession(CompiledMesh mesh, long seed, Probe.Session session) throws TargetException {
        Invocation invocation = session.invocation();
        Experiment experiment = new Experiment(seed, invocation.request(), invocation.faults());
        VirtualNetwork network =
                new VirtualNetwork(mesh, experiment, (unused, host) -> new Emulator.InProcessHosts(host));
        network.stubs = new StubTable(invocation);
        network.isWholeRun = invocation.mode() == Invocation.Mode.WHOLE_RUN;
        network.localHost.forceTests(session.trueTests());
        Invocation.Callee callee = invocation.callee();
        return network.runToCompletion(callee == null ? null : mesh.getCallSite(callee.path()));
    }

    /** Runs the handler of {@code isolatedSite}, or the client if that is null. */
    private Evidence runToCompletion(@Nullable CallSite isolatedSite) throws TargetException {
        if (isolatedSite == null) {
            client = Client.start(localHost);
        } else {
            localHost.startIsolatedHandler(isolatedSite);
        }
        for (long timeMs = 0; timeMs != NEVER; ) {
            advanceTo(timeMs);
            long remoteTimeMs;
            do {
                runCurrentEvents();
                remoteTimeMs = hosts.runCurrentTime();
            } while (localHost.getBulkheads().decideNextCall());
            timeMs = Math.min(remoteTimeMs, findNextTimeMs());
        }
        return collectEvidence();
    }

    /** Returns the evidence, after all work has ended. */
    private Evidence collectEvidence() throws TargetException {
        localHost.recordTruncatedSpans();
        Client.Report report = client == null
                ? null
                : client.finishRun(
                        isWholeRun
                                ? new RunTotals(
                                        counters::getTotal,
                                        index -> attemptCountsByService[index],
                                        faults.getNonPathFaults())
                                : null);
        if (report == null || !isWholeRun) {
            return new Evidence(null, null, null, true, true, spans.exportSpans(new BitSet()));
        }
        hosts.collectSpans();
        return new Evidence(
                        report.isOutcomeLost() ? null : report.failureReason() == null,
                        report.isOutcomeLost() ? null : report.failureReason(),
                        null,
                        true,
                        true,
                        spans.exportSpans(report.lostServices()))
                .withPromises(Promises.ofRules(RulePromises.ALL).withExports(exports));
    }

    @Override
    public void sendRequest(RequestMessage request) {
        faults.registerAttempt(request);
        Stub stub = stubs == null ? null : stubs.registerAttempt(request);
        attemptCountsByService[request.site().getService().index()]++;
        if (faults.hasEffect(FaultEffect.REQUEST_LOST, request)) {
            return;
        }
        unansweredRequests.put(request.attemptId(), request);
        if (stub == null) {
            schedule(latencyMs, () -> deliverRequest(request));
        } else if (stub.action() != Stub.Action.DROP) {
            String label = stub.result();
            Result result = label == null ? Result.UNAVAILABLE : Result.valueOf(label.toUpperCase(Locale.ROOT));
            schedule(latencyMs + stub.delayMs(), () -> sendResponse(new ResponseMessage(request.attemptId(), result)));
        }
    }

    private void deliverRequest(RequestMessage request) {
        if (faults.isRefused(request, getTimeMs())) {
            transferResponse(new ResponseMessage(request.attemptId(), Result.UNAVAILABLE), false);
        } else if (faults.hasEffect(FaultEffect.ERROR_RESPONSE, request)) {
            transferResponse(new ResponseMessage(request.attemptId(), Result.ERROR), false);
        } else {
            hosts.deliverRequest(request, faults.getCrashPoints(request.attemptId()));
        }
    }

    @Override
    public void sendResponse(ResponseMessage response) {
        transferResponse(response, true);
    }

    private void transferResponse(ResponseMessage response, boolean isFromHandler) {
        // An isolated handler has no request.
        RequestMessage request = unansweredRequests.remove(response.attemptId());
        if (request != null && !faults.hasEffect(FaultEffect.RESPONSE_LOST, request)) {
            long delayMs =
                    isFromHandler && faults.hasEffect(FaultEffect.RESPONSE_DELAYED, request) ? serviceDelayMs : 0;
            schedule(
                    latencyMs + delayMs + (stubs == null ? 0 : stubs.getResponseDelayMs(request.attemptId())),
                    () -> hosts.deliverResponse(response));
        }
    }

    @Override
    public void reportCrash(String instanceName) {
        faults.recordMidRunCrash(instanceName, getTimeMs());
    }

    @Override
    public void incrementCounter(int counterIndex) {
        counters.increment(counterIndex, getTimeMs());
    }

    @Override
    public int getCounter(int counterIndex) {
        return counters.getValueBefore(counterIndex, getTimeMs());
    }

    @Override
    public int allocateSpanId() {
        SpanLimitException.checkSpanCount(localSpanCount + 1 + remoteSpanCount);
        return localSpanCount++;
    }

    /** Counts spans that another process has started toward the run's limit. */
    public void addRemoteSpans(int spanCount) {
        remoteSpanCount += spanCount;
        SpanLimitException.checkSpanCount(localSpanCount + remoteSpanCount);
    }

    /** Returns the number of ids that {@link #allocateSpanId} has returned. Remote spans take the ids that follow. */
    public int getLocalSpanCount() {
        return localSpanCount;
    }

    @Override
    public void recordSpan(int serviceIndex, Span span) {
        spans.addSpan(serviceIndex, span);
    }
}
