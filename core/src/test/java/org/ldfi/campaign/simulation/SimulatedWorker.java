package org.ldfi.campaign.simulation;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.proto.LeaveReply;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.worker.Worker;
import org.ldfi.campaign.worker.WorkerOptions;

/** The real {@link Worker} on a simulated process, with its calls passed to the checker. */
final class SimulatedWorker {
    final String host;
    /** Takes effect at the next start. */
    String machine = "";

    final SimulatedHeap heap = new SimulatedHeap();
    /** How long each task or merge takes. */
    LongSupplier taskTimeMs = () -> 1;

    /** Sees each poll reply as the leader sends it. */
    Consumer<PollReply> pollListener = reply -> {};

    /** Sees each poll as the worker sends it. */
    Consumer<PollRequest> pollRequestListener = poll -> {};

    private final SimulatedCluster cluster;
    private final int slotCount;
    private SimulatedProcess process;
    private Worker worker;

    SimulatedWorker(SimulatedCluster cluster, String host, int slotCount) {
        this.cluster = cluster;
        this.host = host;
        this.slotCount = slotCount;
        start();
    }

    SimulatedProcess getProcess() {
        return process;
    }

    CompletableFuture<Void> getTermination() {
        return worker.getTermination();
    }

    void restart() {
        process.kill();
        start();
    }

    void shutdown() {
        SimulatedProcess stopping = process;
        Futures.observeOutcome(worker.shutdown(), (value, failure) -> stopping.kill());
    }

    private void start() {
        SimulatedProcess started = new SimulatedProcess(cluster.simulator, host);
        process = started;
        worker = new Worker(
                new WorkerOptions(host, machine, slotCount, Map.of()),
                new CheckedService(started),
                target -> cluster.getTarget(target.getName()).createFactory(host),
                started,
                action -> started.schedule(taskTimeMs.getAsLong(), action),
                heap);
        worker.start();
    }

    private final class CheckedService implements WorkerService {
        private final SimulatedProcess client;
        private final Connection connection;

        CheckedService(SimulatedProcess client) {
            this.client = client;
            this.connection = new Connection(cluster.consensus, client);
        }

        @Override
        public CompletableFuture<PollReply> pollLeader(PollRequest request) {
            pollRequestListener.accept(request);
            return connection.call(
                    coordinator -> coordinator.pollLeader(request).thenApply(reply -> {
                        cluster.checker.onPollReply(reply);
                        pollListener.accept(reply);
                        return reply;
                    }));
        }

        @Override
        public CompletableFuture<ReportReply> reportResults(ReportRequest request) {
            // The checker sees each acknowledgement when it is sent, even if it is then lost.
            return connection.call(
                    coordinator -> coordinator.reportResults(request).thenApply(reply -> {
                        cluster.checker.onAcknowledged(request, reply);
                        return reply;
                    }));
        }

        @Override
        public CompletableFuture<ChunkReply> fetchChunks(ChunkRequest request, int serverRank) {
            return cluster.chunkPath.fetchChunks(client, request, serverRank);
        }

        @Override
        public CompletableFuture<LeaveReply> leaveCluster(LeaveRequest request) {
            return connection.call(coordinator -> coordinator.leaveCluster(
                    request.toBuilder().setIsDeparture(true).build()));
        }
    }
}
