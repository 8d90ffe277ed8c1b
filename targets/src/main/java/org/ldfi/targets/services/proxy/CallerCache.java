package org.ldfi.targets.services.proxy;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs a {@link CallerLookup} outside the event loop, and keeps its results for each connection. Thread-safe. */
final class CallerCache {
    /** Its thread ends when it is idle, so it needs no shutdown. */
    private final Executor executor = new ThreadPoolExecutor(
            0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new DefaultThreadFactory("caller-lookup", true));

    private final CallerLookup lookup;
    private final Map<Channel, Map<String, CompletableFuture<Optional<Boolean>>>> resultsByConnection =
            Collections.synchronizedMap(new WeakHashMap<>());

    CallerCache(CallerLookup lookup) {
        this.lookup = lookup;
    }

    /** Returns whether one of {@code instances} is known to have opened {@code caller}. A callback of the result must await no lookup. */
    CompletableFuture<Boolean> lookUpCallers(Collection<String> instances, Channel caller) {
        return instances.stream()
                .map(instance -> lookUpCaller(instance, caller).thenApply(isCaller -> isCaller.orElse(false)))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (left, right) -> left.thenCombine(right, Boolean::logicalOr));
    }

    /**
     * Returns whether {@code instance} has opened the connection or stream {@code caller}; empty if that is unknown. Any other thread
     * than the event loop does a new lookup itself.
     */
    CompletableFuture<Optional<Boolean>> lookUpCaller(String instance, Channel caller) {
        Channel connection = caller instanceof Http2StreamChannel ? caller.parent() : caller;
        CompletableFuture<Optional<Boolean>> result = new CompletableFuture<>();
        CompletableFuture<Optional<Boolean>> cachedResult = resultsByConnection
                .computeIfAbsent(connection, key -> new ConcurrentHashMap<>())
                .putIfAbsent(instance, result);
        long startNanos = System.nanoTime();
        return cachedResult != null
                ? cachedResult
                : result.completeAsync(
                        () -> isAbandoned(connection, startNanos) ? Optional.empty() : callLookup(instance, connection),
                        connection.eventLoop().inEventLoop() ? executor : Runnable::run);
    }

    /** Returns the instance that has opened the connection {@code caller}, or an empty string. */
    CompletableFuture<String> findCaller(Channel caller) {
        return CompletableFuture.supplyAsync(
                () -> caller.isActive()
                                && caller.remoteAddress() instanceof InetSocketAddress source
                                && caller.localAddress() instanceof InetSocketAddress destination
                        ? lookup.findCaller(source.getPort(), destination.getPort())
                        : "",
                executor);
    }

    private Optional<Boolean> callLookup(String instance, Channel connection) {
        return (connection.remoteAddress() instanceof InetSocketAddress source
                        && connection.localAddress() instanceof InetSocketAddress destination)
                ? Optional.ofNullable(lookup.isCaller(instance, source.getPort(), destination.getPort()))
                : Optional.empty();
    }

    /** The search for a closed socket takes longest, so a backlog of callers that have timed out would keep growing. */
    private static boolean isAbandoned(Channel connection, long startNanos) {
        return StallMonitor.isOverdue(startNanos) && ((DuplexChannel) connection).isInputShutdown();
    }

    /** Returns whether the caller has closed its socket, which no lookup can then find. */
    static boolean isClosed(Channel caller) {
        return !caller.isActive() || (caller instanceof DuplexChannel duplex && duplex.isInputShutdown());
    }

    void clearResults() {
        resultsByConnection.clear();
    }
}
