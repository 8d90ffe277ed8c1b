package org.ldfi.targets.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.ldfi.mesh.emulator.EventQueue;
import org.ldfi.mesh.emulator.Hosts;
import org.ldfi.mesh.emulator.VirtualNetwork;
import org.ldfi.mesh.service.BulkheadCall;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.mesh.service.CrashPoints;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.mesh.service.ResponseMessage;
import org.ldfi.mesh.service.ServiceHost;
import org.ldfi.model.Experiment;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;
import org.ldfi.targets.external.EvidenceReader;
import org.ldfi.targets.external.MalformedAnswerException;
import org.ldfi.targets.socket.proto.AttemptRequest;
import org.ldfi.targets.socket.proto.BulkheadArrival;
import org.ldfi.targets.socket.proto.Finish;
import org.ldfi.targets.socket.proto.FinishReply;
import org.ldfi.targets.socket.proto.HostCommand;
import org.ldfi.targets.socket.proto.SpanBatch;
import org.ldfi.targets.socket.proto.StartRun;
import org.ldfi.targets.socket.proto.Step;
import org.ldfi.targets.socket.proto.StepReply;

/**
 * The network layer's side of one run on remote hosts. A message takes at least 1 ms, and counters and crashes are
 * visible only strictly later, so all hosts can run one virtual time concurrently, in one round trip.
 */
final class RemoteHosts implements Hosts {
    /** The high bits of a span id tell who allocated it: 0 for the client, and a host's index plus 1. */
    private static final int SPAN_INDEX_BITS = 21;

    private final CompiledMesh mesh;
    private final Experiment experiment;
    private final VirtualNetwork network;
    private final ServiceHost client;
    private final List<Host> hosts = new ArrayList<>();

    @FunctionalInterface
    private interface Exchange {
        void run(Host host) throws IOException, MalformedAnswerException;
    }

    RemoteHosts(
            CompiledMesh mesh,
            Experiment experiment,
            List<Connection> connections,
            VirtualNetwork network,
            ServiceHost client) {
        this.mesh = mesh;
        this.experiment = experiment;
        this.network = network;
        this.client = client;
        connections.forEach(connection -> hosts.add(new Host(connection, (hosts.size() + 1) << SPAN_INDEX_BITS)));
    }

    @Override
    public void deliverRequest(RequestMessage request, CrashPoints crashPoints) {
        int instanceIndex = request.site().getService().firstInstanceIndex() + request.replica();
        hosts.get(instanceIndex % hosts.size()).step.addRequests(Messages.encodeRequest(request, crashPoints));
    }

    @Override
    public void deliverResponse(ResponseMessage response) {
        int owner = response.attemptId() >> SPAN_INDEX_BITS;
        if (owner == 0) {
            client.receiveResponse(response);
        } else {
            hosts.get(owner - 1).step.addResponses(Messages.encodeResponse(response));
        }
    }

    @Override
    public long runCurrentTime() throws TargetException {
        List<Host> activeHosts = hosts.stream().filter(Host::hasWork).toList();
        runForEach(activeHosts, Host::sendStep);
        runForEach(activeHosts, Host::receiveStepReply);
        return hosts.stream().mapToLong(host -> host.nextTimeMs).min().orElseThrow();
    }

    @Override
    public void collectSpans() throws TargetException {
        int nextId = network.getLocalSpanCount();
        for (Host host : hosts) {
            host.firstDenseId = nextId;
            nextId += host.spanCount;
        }
        List<Host> startedHosts = hosts.stream().filter(host -> host.isStarted).toList();
        HostCommand finish =
                HostCommand.newBuilder().setFinish(Finish.getDefaultInstance()).build();
        runForEach(startedHosts, host -> host.connection.sendMessage(finish));
        runForEach(startedHosts, Host::receiveSpans);
    }

    private static void runForEach(List<Host> selectedHosts, Exchange exchange) throws TargetException {
        for (Host host : selectedHosts) {
            try {
                exchange.run(host);
            } catch (IOException | MalformedAnswerException exception) {
                throw TargetException.ofInfrastructure(
                        "mesh host " + host.connection + " failed: " + exception.getMessage());
            }
        }
    }

    private long toDenseId(long spanId) {
        int owner = (int) (spanId >> SPAN_INDEX_BITS);
        return owner == 0 ? spanId : spanId - hosts.get(owner - 1).firstSpanId + hosts.get(owner - 1).firstDenseId;
    }

    private record RemoteCall(Host host, int id, BulkheadArrival arrival) implements BulkheadCall {
        @Override
        public SpanKind.Bulkhead getBulkhead() {
            return new SpanKind.Bulkhead(arrival.getKey(), arrival.getMaxConcurrentCalls());
        }

        @Override
        public int getCallerAttemptId() {
            return arrival.getCallerAttemptId();
        }

        @Override
        public String getStepName() {
            return arrival.getStepName();
        }

        @Override
        public boolean isOpen() {
            return host.openCallIds.contains(id);
        }

        @Override
        public void applyDecision(boolean isAdmitted) {
            host.step.putBulkheadDecisions(id, isAdmitted);
        }
    }

    private final class Host {
        private final Connection connection;
        private final int firstSpanId;
        private final int[] sentCounterValues = new int[mesh.getCounterCount()];
        private final Step.Builder step = Step.newBuilder();
        private boolean isStarted;
        private long nextTimeMs = EventQueue.NEVER;
        private int spanCount;
        private int firstDenseId;
        private long lastStepTimeMs;
        private int bulkheadCallCount;
        private Set<Integer> openCallIds = Set.of();

        Host(Connection connection, int firstSpanId) {
            this.connection = connection;
            this.firstSpanId = firstSpanId;
        }

        boolean hasWork() {
            // A crash closes an instance's calls just after its time, when their host may have no event.
            boolean mayHaveClosedCalls = !openCallIds.isEmpty()
                    && lastStepTimeMs < network.getTimeMs()
                    && experiment.faults().hasMidRunCrash();
            return nextTimeMs == network.getTimeMs()
                    || mayHaveClosedCalls
                    || step.getRequestsCount() + step.getResponsesCount() + step.getBulkheadDecisionsCount() > 0;
        }

        void sendStep() throws IOException {
            if (!isStarted) {
                isStarted = true;
                step.setStart(StartRun.newBuilder()
                        .setSeed(experiment.seed())
                        .putAllAttributes(experiment.request().attributes())
                        .setHasMidRunCrash(experiment.faults().hasMidRunCrash())
                        .setFirstSpanId(firstSpanId));
            }
            for (int index = 0; index < sentCounterValues.length; index++) {
                if (sentCounterValues[index] != network.getCounter(index)) {
                    sentCounterValues[index] = network.getCounter(index);
                    step.putCounterValues(index, sentCounterValues[index]);
                }
            }
            connection.sendMessage(HostCommand.newBuilder()
                    .setStep(step.setTimeMs(network.getTimeMs()))
                    .build());
            step.clear();
            lastStepTimeMs = network.getTimeMs();
        }

        void receiveStepReply() throws IOException {
            StepReply reply = connection.receiveMessage(StepReply.parser());
            network.addRemoteSpans(reply.getSpanCount() - spanCount);
            spanCount = reply.getSpanCount();
            nextTimeMs = reply.getNextTimeMs();
            for (AttemptRequest encoded : reply.getRequestsList()) {
                RequestMessage request = Messages.decodeRequest(encoded, mesh);
                if (mesh.hasBulkhead()) {
                    client.getBulkheads().registerAttempt(request);
                }
                network.sendRequest(request);
            }
            openCallIds = Set.copyOf(reply.getOpenCallIdsList());
            reply.getBulkheadArrivalsList()
                    .forEach(arrival ->
                            client.getBulkheads().enqueueCall(new RemoteCall(this, bulkheadCallCount++, arrival)));
            reply.getResponsesList().forEach(response -> network.sendResponse(Messages.decodeResponse(response)));
            reply.getIncrementedCountersList().forEach(network::incrementCounter);
            reply.getCrashedInstancesList().forEach(network::reportCrash);
        }

        void receiveSpans() throws IOException, MalformedAnswerException {
            for (SpanBatch batch :
                    connection.receiveMessage(FinishReply.parser()).getBatchesList()) {
                List<Span> spans = EvidenceReader.parseAnswer(
                                ByteBuffer.wrap(batch.getEvidenceJson().toByteArray()))
                        .evidence()
                        .spans();
                for (int index = 0; index < spans.size(); index++) {
                    Span span = spans.get(index);
                    network.recordSpan(
                            batch.getServiceIndexes(index),
                            span.withPosition(toDenseId(span.id()), toDenseId(span.parent()), span.childCount()));
                }
            }
        }
    }
}
