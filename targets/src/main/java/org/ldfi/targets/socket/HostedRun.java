package org.ldfi.targets.socket;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.ldfi.mesh.emulator.EventQueue;
import org.ldfi.mesh.emulator.SpanLimitException;
import org.ldfi.mesh.service.BulkheadCall;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.mesh.service.CrashPoints;
import org.ldfi.mesh.service.Network;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.mesh.service.ResponseMessage;
import org.ldfi.mesh.service.ServiceHost;
import org.ldfi.model.Evidence;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.targets.external.EvidenceWriter;
import org.ldfi.targets.socket.proto.AttemptRequest;
import org.ldfi.targets.socket.proto.FinishReply;
import org.ldfi.targets.socket.proto.StartRun;
import org.ldfi.targets.socket.proto.Step;
import org.ldfi.targets.socket.proto.StepReply;

/** One run on a host. Timers stay here; everything else that the services do goes into the reply to the current step. */
final class HostedRun extends EventQueue implements Network {
    /** Keeps each batch below the size limit of the evidence reader. */
    private static final int MAX_BATCH_SPANS = 1000;

    private final CompiledMesh mesh;
    private final ServiceHost services;
    private final int firstSpanId;
    private final int[] counterValues;
    private final List<Span> spans = new ArrayList<>();
    private final IntArrayList serviceIndexes = new IntArrayList();
    private final StepReply.Builder reply = StepReply.newBuilder();
    private final List<BulkheadCall> bulkheadCalls = new ArrayList<>();
    private int spanCount;

    HostedRun(CompiledMesh mesh, StartRun start) {
        this.mesh = mesh;
        firstSpanId = start.getFirstSpanId();
        counterValues = new int[mesh.getCounterCount()];
        services = new ServiceHost(
                mesh, start.getSeed(), new Request(start.getAttributesMap()), start.getHasMidRunCrash(), this);
    }

    StepReply runStep(Step step) {
        reply.clear();
        advanceTo(step.getTimeMs());
        step.getCounterValuesMap().forEach((index, value) -> counterValues[index] = value);
        try {
            step.getResponsesList().forEach(response -> services.receiveResponse(Messages.decodeResponse(response)));
            for (AttemptRequest request : step.getRequestsList()) {
                services.receiveRequest(Messages.decodeRequest(request, mesh), Messages.decodeCrashPoints(request));
            }
            step.getBulkheadDecisionsMap()
                    .forEach((id, isAdmitted) -> bulkheadCalls.get(id).applyDecision(isAdmitted));
            runCurrentEvents();
            reportBulkheadCalls();
        } catch (SpanLimitException exception) {
            // The span count in the reply makes the network layer end the run.
            reply.clear();
        }
        return reply.setNextTimeMs(findNextTimeMs()).setSpanCount(spanCount).build();
    }

    private void reportBulkheadCalls() {
        for (BulkheadCall call : services.getBulkheads().takeArrivedCalls()) {
            bulkheadCalls.add(call);
            reply.addBulkheadArrivalsBuilder()
                    .setCallerAttemptId(call.getCallerAttemptId())
                    .setStepName(call.getStepName())
                    .setKey(call.getBulkhead().key())
                    .setMaxConcurrentCalls(call.getBulkhead().maxConcurrentCalls());
        }
        IntStream.range(0, bulkheadCalls.size())
                .filter(id -> bulkheadCalls.get(id).isOpen())
                .forEach(reply::addOpenCallIds);
    }

    FinishReply finishRun() {
        services.recordTruncatedSpans();
        FinishReply.Builder finish = FinishReply.newBuilder();
        for (int start = 0; start < spans.size(); start += MAX_BATCH_SPANS) {
            int end = Math.min(spans.size(), start + MAX_BATCH_SPANS);
            Evidence batch = new Evidence(null, null, null, true, true, spans.subList(start, end));
            finish.addBatchesBuilder()
                    .setEvidenceJson(ByteString.copyFromUtf8(EvidenceWriter.toJson(0, batch)))
                    .addAllServiceIndexes(serviceIndexes.subList(start, end));
        }
        return finish.build();
    }

    @Override
    public void sendRequest(RequestMessage request) {
        reply.addRequests(Messages.encodeRequest(request, CrashPoints.NONE));
    }

    @Override
    public void sendResponse(ResponseMessage response) {
        reply.addResponses(Messages.encodeResponse(response));
    }

    @Override
    public void reportCrash(String instanceName) {
        reply.addCrashedInstances(instanceName);
    }

    @Override
    public void incrementCounter(int counterIndex) {
        reply.addIncrementedCounters(counterIndex);
    }

    @Override
    public int getCounter(int counterIndex) {
        return counterValues[counterIndex];
    }

    @Override
    public int allocateSpanId() {
        SpanLimitException.checkSpanCount(++spanCount);
        return firstSpanId + spanCount - 1;
    }

    @Override
    public void recordSpan(int serviceIndex, Span span) {
        spans.add(span);
        serviceIndexes.add(serviceIndex);
    }
}
