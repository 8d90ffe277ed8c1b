package org.ldfi.cluster.client;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.ClientService;
import org.ldfi.campaign.WorkerService;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.tls.Role;

/**
 * A connection to the cluster of a cluster directory. A call is attempted once, on the current leader, and fails with
 * {@link org.ldfi.campaign.UnavailableException} if there is none within two seconds.
 */
public final class RemoteCluster implements AutoCloseable {
    private final CoordinatorChannels channels;
    private final LeaderChannel leaderChannel;
    private final Supplier<CoordinatorChannels> channelOpener;
    private @Nullable CoordinatorChannels bulkChannels;

    private RemoteCluster(Supplier<CoordinatorChannels> channelOpener) {
        this.channelOpener = channelOpener;
        this.channels = channelOpener.get();
        this.leaderChannel = new LeaderChannel(channels);
    }

    /** Connects in the background, with the client role. */
    public static RemoteCluster connect(Path directory) {
        return connect(new ClusterDirectory(directory), Role.CLIENT);
    }

    public static RemoteCluster connect(ClusterDirectory directory, Role role) {
        return new RemoteCluster(() -> CoordinatorChannels.open(directory, role));
    }

    public ClientService getClient() {
        return new RemoteClientService(leaderChannel);
    }

    public synchronized WorkerService getWorkerService() {
        if (bulkChannels == null) {
            bulkChannels = channelOpener.get();
        }
        return new RemoteWorkerService(leaderChannel, bulkChannels);
    }

    public CoordinatorChannels getChannels() {
        return channels;
    }

    /** Returns the coordinator that is connected and claims to lead. Its claim does not wait for the entries that it applies. */
    public Optional<String> findLeaderName() {
        return leaderChannel.findLeaderName();
    }

    /** Completes when a leader is known, or when every coordinator has answered or its connection has failed. */
    public CompletableFuture<Void> getFirstContact() {
        return leaderChannel.getFirstContact();
    }

    /** Completes when a leader of another epoch appears. Calls on this connection fail from then on. */
    public CompletableFuture<Void> getEpochChange() {
        return leaderChannel.getEpochChange();
    }

    @Override
    public synchronized void close() {
        leaderChannel.close();
        if (bulkChannels != null) {
            bulkChannels.close();
        }
    }
}
