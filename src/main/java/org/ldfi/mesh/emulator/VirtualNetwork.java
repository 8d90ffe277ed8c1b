package org.ldfi.mesh.emulator;

import org.ldfi.mesh.MeshLimits;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.service.Client;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.mesh.service.Network;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.mesh.service.ResponseMessage;
import org.ldfi.mesh.service.ServiceHost;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Span;
import org.ldfi.model.TargetException;

/** The network layer of one run. */
final class VirtualNetwork implements Network {
    private final EventQueue events = new EventQueue();
    private final SpanCollector spans = new SpanCollector();
    private final int latencyMs;
    private final Counters counters;
    private final FaultTable faults;
    private final ServiceHost host;
    private int nextSpanId;

    VirtualNetwork(CompiledMesh mesh, Experiment experiment) {
        latencyMs = mesh.getNetworkLatencyMs();
        counters = new Counters(mesh.getCounterCount());
        faults = new FaultTable(experiment.faults());
        host = new ServiceHost(
                mesh,
                experiment.seed(),
                experiment.request(),
                experiment.faults().hasMidRunCrash(),
                this);
    }

    Evidence runToCompletion() throws TargetException {
        Client client = Client.start(host);
        events.runCurrentEvents();
        while (events.findNextTimeMs() != EventQueue.NEVER) {
            if (nextSpanId > MeshLimits.MAX_SPANS_PER_RUN) {
                throw new TargetException("the run exceeded the limit of " + MeshLimits.MAX_SPANS_PER_RUN
                        + " spans, because nested retries multiply the number of attempts");
            }
            events.advanceTo(events.findNextTimeMs());
            events.runCurrentEvents();
        }
        host.recordTombstones();
        Client.Report report = client.finishRun(counters::getTotal);
        return new Evidence(
                report.isOutcomeLost() ? null : report.failureReason() == null,
                report.isOutcomeLost() ? null : report.failureReason(),
                null,
                true,
                true,
                spans.exportSpans(report.lostServices()));
    }

    @Override
    public long getTimeMs() {
        return events.getTimeMs();
    }

    @Override
    public Timer schedule(long delayMs, Runnable action) {
        return events.schedule(delayMs, action);
    }

    @Override
    public long reserveTimerOrder() {
        return events.reserveTimerOrder();
    }

    @Override
    public void scheduleInOrder(long timerOrder, Runnable action) {
        events.scheduleInOrder(timerOrder, action);
    }

    @Override
    public void reportCrash(String instanceName) {
        faults.recordDeath(instanceName, getTimeMs());
    }

    @Override
    public void sendRequest(RequestMessage request) {
        faults.registerAttempt(request);
        if (faults.isRequestDropped(request)) {
            spans.markUnhandled(request.attemptId());
        } else {
            events.schedule(latencyMs, () -> deliverRequest(request));
        }
    }

    private void deliverRequest(RequestMessage request) {
        if (faults.isRefused(request, getTimeMs())) {
            spans.markUnhandled(request.attemptId());
            sendResponse(new ResponseMessage(request.attemptId(), Result.UNAVAILABLE));
        } else {
            host.receiveRequest(request, faults.getCrashPoints(request.attemptId()));
        }
    }

    @Override
    public void sendResponse(ResponseMessage response) {
        if (!faults.isResponseDropped(response.attemptId())) {
            events.schedule(latencyMs, () -> host.receiveResponse(response));
        }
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
        return nextSpanId++;
    }

    @Override
    public void recordSpan(int serviceIndex, Span span) {
        spans.addSpan(serviceIndex, span);
    }
}
