package org.ldfi.cluster.node;

import io.grpc.Server;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.raft.Blockers;
import org.ldfi.cluster.raft.Member;
import org.ldfi.cluster.rpc.Transport;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.tls.Credentials;
import org.ldfi.cluster.tls.Role;
import org.ldfi.model.InputException;
import org.ldfi.targets.services.process.PortReservations;

/**
 * A coordinator process.
 *
 * @param bindHost the address to listen on; null means the coordinator's host in the connection file
 */
public record CoordinatorNode(
        ClusterDirectory directory,
        String name,
        Path dataDirectory,
        @Nullable String bindHost,
        Member.UpgradeCheck upgradeCheck) {
    static final int FAILURE_EXIT_CODE = 4;

    /** Serves until {@code stop} is counted down. */
    public void run(CountDownLatch stop) throws IOException, InterruptedException {
        ClusterConfig config = directory.readConfig();
        try (LogStore store = new LogStore(dataDirectory, config)) {
            store.startVerification();
            runOnStore(config, store, stop);
        }
    }

    private void runOnStore(ClusterConfig config, LogStore store, CountDownLatch stop)
            throws IOException, InterruptedException {
        CoordinatorAddress address = config.getCoordinator(name);
        String host = bindHost == null ? address.host() : bindHost;
        Credentials credentials = directory.loadCredentials(Role.COORDINATOR);
        List<CoordinatorAddress> peerAddresses = config.listNodes().stream()
                .filter(peer -> !peer.equals(address))
                .toList();
        try (CoordinatorChannels peers = new CoordinatorChannels(peerAddresses, credentials);
                MetricsServer metrics =
                        new MetricsServer(new InetSocketAddress(host, address.metricsPort()), credentials)) {
            new DataDirectoryRecord(directory, name).recordStart(dataDirectory);
            checkRaftPort(new InetSocketAddress(host, address.raftPort()));
            Member member = new Member(config, address, host, credentials, store, peers, upgradeCheck);
            TrafficMetrics traffic = new TrafficMetrics(metrics.getRegistry());
            Lifecycle lifecycle = new Lifecycle(directory, member, traffic::recordLogBytes);
            Server server = startServer(member, lifecycle, metrics.getRegistry(), traffic);
            try {
                new CoordinatorGauges(lifecycle, metrics.getRegistry()).registerAll();
                metrics.start(new CampaignGauges(lifecycle, metrics.getRegistry())::updateSamples, () -> {
                    // A coordinator is healthy without its peers, so that a supervisor does not restart it for them.
                    NodeState state = lifecycle.getState().toBuilder()
                            .clearUnreachablePeers()
                            .build();
                    return state.getPhase() == Phase.PHASE_STANDBY
                            ? Optional.empty()
                            : Blockers.findBlocker(state, state.getMembership()).map(Blocker::getReason);
                });
                lifecycle.run(stop);
            } finally {
                server.shutdownNow().awaitTermination();
            }
        }
    }

    /** Ratis binds its port only after the rejoin, which for a standby may be months later. */
    private static void checkRaftPort(InetSocketAddress address) {
        try {
            PortReservations.checkBindable(address);
        } catch (IOException e) {
            throw new InputException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
    }

    private static Server startServer(
            Member member, Lifecycle lifecycle, MeterRegistry registry, TrafficMetrics traffic) {
        var endpoints = new CampaignEndpoints(
                () -> lifecycle.findCoordinator().orElseThrow(NotLeaderException::new), new ReportMetrics(registry));
        var address = new InetSocketAddress(member.bindHost(), member.address().port());
        try {
            return Transport.createServerBuilder(address, member.credentials())
                    .addStreamTracerFactory(traffic)
                    .addService(endpoints.createWorkService())
                    .addService(endpoints.createCampaignsService())
                    .addService(lifecycle.getDiscovery())
                    .addService(new AdminEndpoint(lifecycle))
                    .intercept(new AccessControl(() -> lifecycle
                            .findActive()
                            .map(active -> Epochs.getId(active.admission().epoch()))
                            .orElse(0L)))
                    .build()
                    .start();
        } catch (IOException e) {
            throw new InputException("cannot listen on " + address + ": " + e.getCause(), e);
        }
    }
}
