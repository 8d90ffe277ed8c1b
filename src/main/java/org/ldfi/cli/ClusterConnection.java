package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.cluster.client.RemoteCluster;

/** A client of the cluster whose connection file is in a directory. */
final class ClusterConnection implements AutoCloseable {
    /** How long a call waits for a leader. An election takes about a second. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);

    private final Path directory;
    private final RemoteCluster cluster;
    private final CampaignClient client;

    ClusterConnection(Path directory) {
        this.directory = directory;
        this.cluster = RemoteCluster.connect(directory);
        this.client = new CampaignClient(cluster.getClient(), LEADER_TIMEOUT);
    }

    CampaignClient getClient() {
        return client;
    }

    /** Shows a campaign's progress until it ends, however long the cluster is without a leader. */
    CampaignStatus awaitEnd(long campaignId, PrintWriter err) {
        try (ProgressDisplay display = ProgressDisplay.create(err)) {
            while (true) {
                try {
                    return client.awaitEnd(campaignId, ProgressDisplay.UPDATE_INTERVAL, display::update);
                } catch (UnavailableException e) {
                    if (cluster.getEpochChange().isDone()) {
                        throw e;
                    }
                    display.printMessage("Still waiting for the cluster in " + directory + ": " + e.getMessage());
                }
            }
        }
    }

    @Override
    public void close() {
        cluster.close();
    }
}
