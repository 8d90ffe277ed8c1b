package org.ldfi.cluster.client;

import io.grpc.Channel;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.proto.DiscoveryGrpc;
import org.ldfi.cluster.proto.Leadership;
import org.ldfi.cluster.proto.WatchRequest;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.model.InputException;

/**
 * Sends each call to the leader, once. It keeps a stream open to every coordinator, on which a new leader announces
 * itself, so failover needs neither a timeout on the old leader nor a new TLS handshake.
 *
 * <p>It serves one epoch. Campaign and task ids may mean something else after a recovery, so calls fail from then on.
 */
final class LeaderChannel implements AutoCloseable {
    private static final long LEADER_TIMEOUT_MS = 2000;
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Executor RECONNECT_EXECUTOR =
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);
    private static final Comparator<Leadership> LEADERSHIP_ORDER =
            Comparator.comparingLong(Leadership::getEpochNumber).thenComparingLong(Leadership::getTerm);

    private final CoordinatorChannels channels;
    private final CompletableFuture<Void> epochChange = new CompletableFuture<>();
    private final CompletableFuture<Void> firstContact = new CompletableFuture<>();
    private final Map<String, Leadership> claims = new HashMap<>();
    private final Map<String, String> connectionErrors = new ConcurrentHashMap<>();
    private CompletableFuture<Leader> nextLeader = new CompletableFuture<>();
    private @Nullable Leader leader;
    private long epochId;

    private record Leader(
            Leadership claim, String name, ClientInterceptor epochHeader, Set<CompletableFuture<?>> pendingReplies) {}

    LeaderChannel(CoordinatorChannels channels) {
        this.channels = channels;
        channels.getNames().forEach(this::watchLeadership);
    }

    CompletableFuture<Void> getEpochChange() {
        return epochChange;
    }

    CompletableFuture<Void> getFirstContact() {
        return firstContact;
    }

    synchronized Optional<String> findLeaderName() {
        return Optional.ofNullable(leader).map(Leader::name);
    }

    /** Orders {@code names}, stably: the followers that answer, then the leader, then the nodes that do not. */
    synchronized List<String> rankServers(List<String> names) {
        String leaderName = leader == null ? "" : leader.name();
        Set<String> unreachableNames = Set.copyOf(connectionErrors.keySet());
        return names.stream()
                .sorted(Comparator.<String, Boolean>comparing(unreachableNames::contains)
                        .thenComparing(leaderName::equals))
                .toList();
    }

    <Q, R> CompletableFuture<R> callLeader(MethodDescriptor<Q, R> method, Q request) {
        return callLeader(method, request, channels::getChannel);
    }

    /** Sends the call on the channel that {@code channelsByName} gives for the leader. */
    <Q, R> CompletableFuture<R> callLeader(
            MethodDescriptor<Q, R> method, Q request, Function<String, Channel> channelsByName) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        Futures.observeOutcome(findLeader(), (found, failure) -> {
            if (epochChange.isDone()) {
                reply.completeExceptionally(new InputException("the cluster was recovered or restored, so campaign ids"
                        + " may have changed; list the campaigns or submit again"));
            } else if (failure != null) {
                reply.completeExceptionally(new UnavailableException(describeMissingLeader()));
            } else if (!reply.isDone()) {
                sendCall(found, channelsByName.apply(found.name()), method, request, reply);
            }
        });
        return reply;
    }

    @SuppressWarnings("CollectionUndefinedEquality") // Futures are meant to be compared by reference.
    private static <Q, R> void sendCall(
            Leader to, Channel channel, MethodDescriptor<Q, R> method, Q request, CompletableFuture<R> reply) {
        to.pendingReplies().add(reply);
        CompletableFuture<R> call =
                Rpc.startCall(ClientInterceptors.intercept(channel, to.epochHeader()), method, request, CALL_TIMEOUT);
        Futures.forwardOutcome(call, reply);
        Futures.observeOutcome(reply, (value, failure) -> {
            to.pendingReplies().remove(reply);
            if (failure != null) {
                call.cancel(false);
            }
        });
    }

    private synchronized CompletableFuture<Leader> findLeader() {
        if (leader != null) {
            return CompletableFuture.completedFuture(leader);
        }
        if (nextLeader.isDone()) {
            nextLeader = new CompletableFuture<>();
        }
        return nextLeader.orTimeout(LEADER_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private String describeMissingLeader() {
        return connectionErrors.size() == channels.getNames().size()
                ? "no coordinator is reachable: " + connectionErrors
                : "no coordinator leads; see 'ldfi cluster status'";
    }

    private void watchLeadership(String name) {
        ManagedChannel channel = channels.getChannel(name);
        if (channel.isShutdown()) {
            return;
        }
        channel.resetConnectBackoff();
        DiscoveryGrpc.newStub(channel).watchLeadership(WatchRequest.getDefaultInstance(), new StreamObserver<>() {
            @Override
            public void onNext(Leadership claim) {
                connectionErrors.remove(name);
                updateClaim(name, claim);
            }

            @Override
            public void onError(Throwable failure) {
                Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                connectionErrors.put(name, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
                onCompleted();
            }

            @Override
            public void onCompleted() {
                updateClaim(name, Leadership.getDefaultInstance());
                RECONNECT_EXECUTOR.execute(() -> watchLeadership(name));
            }
        });
    }

    private void updateClaim(String name, Leadership claim) {
        Leader previous;
        Leader current;
        CompletableFuture<Leader> waiting;
        boolean isOtherEpoch;
        boolean hasAllClaims;
        synchronized (this) {
            claims.put(name, claim);
            hasAllClaims = claims.size() == channels.getNames().size();
            previous = leader;
            current = selectLeader();
            leader = current;
            waiting = nextLeader;
            isOtherEpoch = current != null && current.claim().getEpochId() != epochId;
        }
        if (isOtherEpoch) {
            epochChange.complete(null);
        }
        if (previous != null && !previous.equals(current)) {
            previous.pendingReplies().forEach(reply -> reply.completeExceptionally(new NotLeaderException()));
        }
        if (current != null) {
            waiting.complete(current);
        }
        if (current != null || hasAllClaims) {
            firstContact.complete(null);
        }
    }

    private @Nullable Leader selectLeader() {
        Map.Entry<String, Leadership> latest = claims.entrySet().stream()
                .filter(entry -> entry.getValue().getTerm() > 0)
                .max(Map.Entry.comparingByValue(LEADERSHIP_ORDER))
                .orElse(null);
        if (latest == null) {
            return null;
        }
        if (leader != null && leader.claim().equals(latest.getValue())) {
            return leader;
        }
        if (epochId == 0) {
            epochId = latest.getValue().getEpochId();
        }
        Metadata headers = new Metadata();
        headers.put(Rpc.EPOCH_HEADER, Long.toString(epochId));
        headers.put(ReleaseCheck.FORMAT_HEADER, ReleaseCheck.FORMAT_VERSION);
        return new Leader(
                latest.getValue(),
                latest.getKey(),
                MetadataUtils.newAttachHeadersInterceptor(headers),
                ConcurrentHashMap.newKeySet());
    }

    @Override
    public void close() {
        channels.close();
    }
}
