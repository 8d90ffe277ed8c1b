package org.ldfi.cluster.embedded;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.worker.WorkerOptions;

/** One coordinator with a local log, and workers that claim to be on any machine. */
public final class InProcessCluster implements Closeable {
    private final LocalLog log;
    private final ThreadEventLoop loop = new ThreadEventLoop("coordinator");
    private final Coordinator coordinator;
    private final List<LocalWorker> workers = new ArrayList<>();

    /** Opens or creates the log in {@code directory}. */
    public InProcessCluster(Path directory) throws IOException {
        log = new LocalLog(Files.createDirectories(directory).resolve("log"));
        coordinator = new Coordinator(
                log, loop, loop, new FileArchiveStore(directory.resolve("archive")), CoordinatorOptions.DEFAULT);
        log.start(coordinator);
    }

    public void startWorker(String machine, TargetProvider targets) {
        workers.add(new LocalWorker(
                new WorkerOptions("worker-" + workers.size(), machine, 1, Map.of()), coordinator, targets));
    }

    public CampaignClient getClient() {
        return new CampaignClient(coordinator);
    }

    @Override
    public void close() throws IOException {
        workers.forEach(LocalWorker::close);
        log.close();
        coordinator.stopLeading();
        loop.close();
    }
}
