package org.ldfi.cluster.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.ForwardingWorkerService;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.MachineIds;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.LeaveReply;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.worker.WorkerOptions;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.LocalHost;
import org.ldfi.cluster.config.PidFile;
import org.ldfi.cluster.config.TargetRegistry;
import org.ldfi.cluster.embedded.LocalWorker;
import org.ldfi.cluster.embedded.RecordingWorkerService;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.cluster.tls.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker process. It listens on no port, unless it serves metrics.
 *
 * @param historyFile where to append the worker's calls and their replies
 */
public record WorkerNode(
        ClusterDirectory directory,
        String name,
        Path dataDirectory,
        int slotCount,
        @Nullable InetSocketAddress metricsAddress,
        @Nullable Path historyFile) {
    public static final String PID_LABEL = "pid";
    public static final String DATA_DIRECTORY_LABEL = "data_directory";

    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerNode.class);
    private static final long CHECK_INTERVAL_MS = 250;
    private static final long RESTART_DELAY_MS = 1_000;
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    /** Works until {@code stop} is counted down or the operator retires this worker. */
    public void run(CountDownLatch stop) throws IOException, InterruptedException {
        Files.createDirectories(dataDirectory);
        WorkerOptions options = new WorkerOptions(
                name,
                findMachineId(),
                slotCount,
                Map.of(
                        PID_LABEL,
                        Long.toString(ProcessHandle.current().pid()),
                        DATA_DIRECTORY_LABEL,
                        dataDirectory.toAbsolutePath().toString()));
        try (WorkerMetrics metrics = metricsAddress == null
                ? null
                : new WorkerMetrics(metricsAddress, directory.loadCredentials(Role.WORKER))) {
            boolean wasHeapExhausted = false;
            while (stop.getCount() > 0) {
                try {
                    if (wasHeapExhausted) {
                        // The tasks of the closed worker may still be releasing their memory.
                        Thread.sleep(RESTART_DELAY_MS);
                        LOGGER.warn("the heap was exhausted; discarding every task and starting again");
                        wasHeapExhausted = false;
                    }
                    if (!runEpochOrThrowHeapError(options, metrics, stop)) {
                        return;
                    }
                    LOGGER.warn("the cluster was recovered or restored; discarding every task and starting again");
                } catch (OutOfMemoryError error) {
                    // A task that fills the heap can fail any thread's allocation. This handler must not allocate.
                    wasHeapExhausted = true;
                }
            }
        }
    }

    private boolean runEpochOrThrowHeapError(
            WorkerOptions options, @Nullable WorkerMetrics metrics, CountDownLatch stop)
            throws IOException, InterruptedException {
        try {
            return runEpoch(options, metrics, stop);
        } catch (RuntimeException exception) {
            if (Futures.isOutOfMemory(exception)) {
                throw new OutOfMemoryError(exception.getMessage());
            }
            throw exception;
        }
    }

    /** Returns whether the worker stopped because the cluster began another epoch. */
    private boolean runEpoch(WorkerOptions options, @Nullable WorkerMetrics metrics, CountDownLatch stop)
            throws IOException, InterruptedException {
        try (RemoteCluster cluster = RemoteCluster.connect(directory, Role.WORKER)) {
            TargetRegistry registry = new TargetRegistry(directory);
            CommandAdvertiser advertiser =
                    new CommandAdvertiser(markDepartures(cluster.getWorkerService(), stop), registry);
            WorkerService service = metrics == null ? advertiser : metrics.wrapService(advertiser);
            try (RecordingWorkerService recorder =
                            historyFile == null ? null : new RecordingWorkerService(service, historyFile);
                    LocalWorker worker = new LocalWorker(
                            options, recorder == null ? service : recorder, SpecTargetProvider.forCluster(registry))) {
                LOGGER.info("{} started with {} slots", name, slotCount);
                CompletableFuture<Object> end =
                        CompletableFuture.anyOf(worker.getTermination(), cluster.getEpochChange());
                while (!stop.await(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                    advertiser.refreshNames();
                    if (end.isDone()) {
                        Rpc.awaitResult(end);
                        return cluster.getEpochChange().isDone();
                    }
                }
                return false;
            }
        }
    }

    /** A worker also leaves before it starts again within its process, which {@code stop} tells apart from a signal. */
    private WorkerService markDepartures(WorkerService service, CountDownLatch stop) {
        return new ForwardingWorkerService(service) {
            @Override
            public CompletableFuture<LeaveReply> leaveCluster(LeaveRequest request) {
                return super.leaveCluster(request.toBuilder()
                        .setIsDeparture(stop.getCount() == 0 && !new PidFile(directory, name).isStopping())
                        .build());
            }
        };
    }

    static String findMachineId() throws IOException {
        return MachineIds.formatId(
                LocalHost.findHostName(),
                Files.isReadable(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE).strip() : "");
    }
}
