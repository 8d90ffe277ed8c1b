package org.ldfi.cluster.embedded;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.ClientService;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.MachineIds;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.worker.WorkerOptions;
import org.ldfi.files.DirectoryLock;
import org.ldfi.model.InputException;

/**
 * A coordinator and a worker in this process, durable in one directory. Opening the directory again, also after a kill,
 * continues its campaigns.
 */
public final class EmbeddedCluster implements AutoCloseable {
    private static final String WORKER_ID = "embedded";
    private static final String LOG_FILE = "log";

    /** In the order in which they are closed. */
    private final Deque<Closeable> resources;

    private final ClientService client;

    private EmbeddedCluster(Deque<Closeable> resources, ClientService client) {
        this.resources = resources;
        this.client = client;
    }

    /**
     * Opens or creates the state in {@code directory}, and runs up to {@code workerCount} tasks at once.
     *
     * @throws InputException if another process uses {@code directory}, or its log is corrupt
     */
    public static EmbeddedCluster open(Path directory, int workerCount, TargetProvider targetProvider) {
        WorkerOptions workerOptions = new WorkerOptions(WORKER_ID, MachineIds.EMBEDDED, workerCount, Map.of());
        return open(directory, coordinator -> new LocalWorker(workerOptions, coordinator, targetProvider));
    }

    /** Copies the log of {@code directory} to {@code copyDirectory}, and opens that without a worker. */
    public static EmbeddedCluster openCopy(Path directory, Path copyDirectory) throws IOException {
        Files.createDirectories(copyDirectory);
        Path logFile = directory.resolve(LOG_FILE);
        for (Path file : List.of(logFile, SyncMark.getPath(logFile))) {
            if (Files.exists(file)) {
                Files.copy(file, copyDirectory.resolve(file.getFileName()));
            }
        }
        return open(copyDirectory, null);
    }

    public static boolean hasLog(Path directory) {
        return Files.exists(directory.resolve(LOG_FILE));
    }

    private static EmbeddedCluster open(Path directory, @Nullable Function<Coordinator, LocalWorker> workerFactory) {
        Deque<Closeable> resources = new ArrayDeque<>();
        try {
            resources.push(DirectoryLock.acquire(directory));
            FileArchiveStore archiveStore = new FileArchiveStore(directory.resolve("archive"));
            resources.push(archiveStore::deleteBlobs);
            LocalLog log = new LocalLog(directory.resolve(LOG_FILE));
            ThreadEventLoop loop = new ThreadEventLoop("coordinator");
            Coordinator coordinator = new Coordinator(log, loop, loop, archiveStore, CoordinatorOptions.DEFAULT);
            resources.push(loop::close);
            resources.push(coordinator::stopLeading);
            resources.push(log);
            log.start(coordinator);
            // The client's next call fails, rather than waiting for a campaign that can no longer finish.
            Consumer<@Nullable Throwable> stopLog = failure -> {
                if (failure != null) {
                    log.recordFailure(new IllegalStateException(Futures.describeFailure(failure), failure));
                }
            };
            Futures.observeOutcome(loop.getFailure(), (failure, ignored) -> stopLog.accept(failure));
            if (workerFactory != null) {
                LocalWorker worker = workerFactory.apply(coordinator);
                resources.push(worker::close);
                Futures.observeOutcome(worker.getTermination(), (ignored, failure) -> stopLog.accept(failure));
            }
            return new EmbeddedCluster(resources, coordinator);
        } catch (IOException exception) {
            closeResources(resources);
            throw new UncheckedIOException("cannot open " + directory + ": " + exception, exception);
        } catch (RuntimeException exception) {
            closeResources(resources);
            throw exception;
        }
    }

    public ClientService getClient() {
        return client;
    }

    @Override
    public void close() {
        closeResources(resources);
    }

    private static void closeResources(Deque<Closeable> resources) {
        Closeable resource = resources.poll();
        if (resource == null) {
            return;
        }
        try {
            resource.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            closeResources(resources);
        }
    }
}
