package org.ldfi.benchmarks.coordination;

import static org.awaitility.Awaitility.await;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.ForwardingWorkerService;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.worker.WorkerOptions;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.embedded.LocalWorker;
import org.ldfi.cluster.tls.Role;

/** Workers in this JVM, each with its own connection to a running cluster, whose acknowledgements are timed. */
final class WorkerFleet implements AutoCloseable {
    private final List<RemoteCluster> connections = new ArrayList<>();
    private final List<LocalWorker> workers = new ArrayList<>();
    private final LongList latenciesUs = new LongArrayList();

    WorkerFleet(Path clusterDirectory, int workerCount, TargetProvider targets) {
        for (int index = 0; index < workerCount; index++) {
            RemoteCluster connection = RemoteCluster.connect(new ClusterDirectory(clusterDirectory), Role.WORKER);
            connections.add(connection);
            workers.add(new LocalWorker(
                    new WorkerOptions("benchmark-" + index, 1, Map.of()),
                    new TimedService(connection.getWorkerService()),
                    targets));
        }
    }

    void awaitWorkers(CampaignClient client) {
        await().atMost(Duration.ofMinutes(2))
                .until(() -> client.getClusterStatus().getLiveWorkerCount() >= workers.size());
    }

    /** Returns the sorted time from request to acknowledgement of each result since the last call. */
    synchronized long[] takeLatenciesUs() {
        long[] values = latenciesUs.toLongArray();
        latenciesUs.clear();
        Arrays.sort(values);
        return values;
    }

    @Override
    public void close() {
        workers.parallelStream().forEach(LocalWorker::close);
        connections.forEach(RemoteCluster::close);
    }

    private synchronized void recordLatency(long latencyUs, int resultCount) {
        for (int index = 0; index < resultCount; index++) {
            latenciesUs.add(latencyUs);
        }
    }

    private final class TimedService extends ForwardingWorkerService {

        TimedService(WorkerService delegate) {
            super(delegate);
        }

        @Override
        public CompletableFuture<ReportReply> reportResults(ReportRequest request) {
            long startNanos = System.nanoTime();
            CompletableFuture<ReportReply> call = super.reportResults(request);
            // A failed call counts with the time that it took, so that timeouts show in the percentiles.
            Futures.observeOutcome(
                    call,
                    (reply, failure) ->
                            recordLatency((System.nanoTime() - startNanos) / 1000, request.getReportsCount()));
            return call;
        }
    }
}
