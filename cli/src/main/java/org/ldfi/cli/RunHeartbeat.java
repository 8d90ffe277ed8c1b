package org.ldfi.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.thread.Threads;
import org.ldfi.model.InputException;

/** Tells the leader that a {@code run} still drives a campaign, so that no other client takes a gap between two parts for its end. */
final class RunHeartbeat implements AutoCloseable {
    private static final long INTERVAL_MS = 1_000;

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(Threads.createFactory("heartbeat"));
    private final CampaignClient client;
    private final String groupKey;

    @SuppressWarnings("FutureReturnValueIgnored") // close() ends the task.
    RunHeartbeat(CampaignClient client, String groupKey) {
        this.client = client.withCallLimit(() -> INTERVAL_MS);
        this.groupKey = groupKey;
        executor.scheduleWithFixedDelay(() -> sendHeartbeat(true), 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        Threads.interruptAndAwait(executor);
        sendHeartbeat(false);
    }

    private void sendHeartbeat(boolean isDriving) {
        try {
            client.sendHeartbeat(groupKey, isDriving);
        } catch (UnavailableException | InputException e) {
            // The driver's own calls report the failure, and the leader forgets a heartbeat that is not repeated.
        }
    }
}
