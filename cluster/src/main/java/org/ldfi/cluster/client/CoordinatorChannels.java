package org.ldfi.cluster.client;

import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.proto.DiscoveryGrpc;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.NodeStateRequest;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.cluster.rpc.Transport;
import org.ldfi.cluster.tls.Credentials;
import org.ldfi.cluster.tls.Role;

/** One channel to each of some coordinators. */
public final class CoordinatorChannels implements AutoCloseable {
    private final Map<String, ManagedChannel> channels = new LinkedHashMap<>();

    public CoordinatorChannels(Collection<CoordinatorAddress> addresses, Credentials credentials) {
        addresses.forEach(address -> channels.put(address.name(), Transport.openChannel(address, credentials)));
    }

    /** Opens a channel to every coordinator and standby of {@code directory}. */
    public static CoordinatorChannels open(ClusterDirectory directory, Role role) {
        return new CoordinatorChannels(directory.readConfig().listNodes(), directory.loadCredentials(role));
    }

    private CoordinatorChannels() {}

    /** Returns those of the channels that lead to {@code names}. The result shares them, and must not be closed. */
    public CoordinatorChannels selectChannels(Collection<String> names) {
        CoordinatorChannels selection = new CoordinatorChannels();
        selection.channels.putAll(channels);
        selection.channels.keySet().retainAll(names);
        return selection;
    }

    /** Returns the names that have no state in {@code answers}. */
    public List<String> listMissingNames(List<NodeState> answers) {
        List<String> answeredNames = answers.stream().map(NodeState::getName).toList();
        return getNames().stream().filter(name -> !answeredNames.contains(name)).toList();
    }

    public Set<String> getNames() {
        return channels.keySet();
    }

    public ManagedChannel getChannel(String name) {
        return Objects.requireNonNull(channels.get(name), name);
    }

    /** Returns a channel that connects at once if it has to. gRPC's own backoff grows to two minutes. */
    ManagedChannel wakeChannel(String name) {
        ManagedChannel channel = getChannel(name);
        channel.resetConnectBackoff();
        return channel;
    }

    public CompletableFuture<NodeState> fetchState(String name, NodeStateRequest request, Duration timeout) {
        return Rpc.startCall(wakeChannel(name), DiscoveryGrpc.getGetNodeStateMethod(), request, timeout)
                .thenApply(state -> {
                    if (!state.getName().equals(name)) {
                        throw new UnavailableException("the address of " + name + " reaches " + state.getName());
                    }
                    return state;
                });
    }

    /** Returns the states of the coordinators that answer within {@code timeout}. The future does not fail. */
    public CompletableFuture<List<NodeState>> fetchStates(NodeStateRequest request, Duration timeout) {
        List<CompletableFuture<Optional<NodeState>>> replies = getNames().stream()
                .map(name -> fetchState(name, request, timeout).handle((state, failure) -> Optional.ofNullable(state)))
                .toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                .thenApply(unused ->
                        replies.stream().flatMap(reply -> reply.join().stream()).toList());
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
