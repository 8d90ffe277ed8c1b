package org.ldfi.targets.services.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The proxy of one instance. Each connection of a caller has its own connection to the instance, which opens and closes
 * with it. The event loop confines all mutable state except {@code lastTransition}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the results.
final class InstanceProxy {
    /**
     * The time for callers to notice that their pooled connections have closed. Without it, a race would decide whether
     * the first call of a run meets a closed connection or a refusal.
     */
    private static final long CLOSE_NOTICE_MS = 20;

    /** Marks a connection that a fault has reset, so that the callers on its other streams are not taken to have given up. */
    static final AttributeKey<Boolean> IS_RESET = AttributeKey.valueOf("isReset");

    final Route route;
    final RunRegistry registry;
    final EventLoop eventLoop;

    final StandingConnections standingConnections;
    /** Whether a caller has opened a WebSocket or another tunnel, whose messages carry no trace id. */
    volatile boolean hasWebSocket;
    /** Whether callers have sent commands in the protocol of a database that the proxy knows. */
    volatile boolean isDatabase;

    /** Whether a fault has closed a connection to this instance. */
    volatile boolean hasLostConnection;

    /** How many open calls have preceded all requests, and may yet prove to be standing. */
    final AtomicInteger undecidedCallCount = new AtomicInteger();
    /** See {@link ProxyServer#pollUntracedCalls}. */
    final Map<String, Integer> untracedCountsByName = new ConcurrentHashMap<>();

    final Map<String, PollReply> repliesByPoll = new HashMap<>();

    private final Listener listener;
    private final Consumer<Channel> connector;
    private final StallMonitor stallMonitor;
    private final Set<ConnectionFaults> untracedConnections = new HashSet<>();
    private final Set<Channel> callers = new HashSet<>();
    /** The HTTP/2 connections whose last bytes must arrive although the instance crashes. */
    private final Set<Channel> cutCallers = new HashSet<>();

    private CompletableFuture<Void> lastTransition = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> disconnection = CompletableFuture.allOf();
    private final List<Channel> parkedCallers = new ArrayList<>();
    private volatile boolean isReady = true;
    private volatile boolean isCrashed;
    private boolean isClosed;

    /** The latest reply to a poll. {@code run} is the run whose id it holds, or null. */
    record PollReply(
            MessageContent content, String sample, @Nullable Run run) {}

    /** {@code connector} relays each accepted connection once the instance is ready. */
    InstanceProxy(
            Route route,
            RunRegistry registry,
            EventLoop eventLoop,
            StallMonitor stallMonitor,
            InetSocketAddress address,
            BiConsumer<InstanceProxy, Channel> connector)
            throws IOException {
        this.connector = caller -> connector.accept(this, caller);
        this.route = route;
        this.registry = registry;
        this.standingConnections = new StandingConnections(route.naming().getStandingConnectionCount());
        this.eventLoop = eventLoop;
        this.stallMonitor = stallMonitor;
        this.listener = Listener.start(eventLoop, address, this::acceptCaller);
    }

    InetSocketAddress getAddress() {
        return listener.getAddress();
    }

    /** Returns whether nothing more may reach the callers, whose connections are about to close. */
    boolean isDown() {
        return isCrashed || !isReady;
    }

    /** Closes all connections and parks new ones, or connects those that are parked. */
    void setReady(boolean value) {
        eventLoop
                .submit(() -> {
                    isReady = value;
                    repliesByPoll.clear();
                    List<Channel> affected = List.copyOf(value ? parkedCallers : callers);
                    parkedCallers.clear();
                    affected.forEach(value ? connector : Channels::closeAbruptly);
                })
                .syncUninterruptibly();
    }

    void addConnection(ConnectionFaults connection, Future<?> endFuture) {
        untracedConnections.add(connection);
        endFuture.addListener(ended -> untracedConnections.remove(connection));
    }

    /** Returns the connections of callers, if any of them carries messages without a trace id. Must not run on the event loop. */
    List<Channel> listUntracedCallers() {
        return eventLoop
                .submit(() -> untracedConnections.isEmpty() ? List.<Channel>of() : List.copyOf(callers))
                .syncUninterruptibly()
                .getNow();
    }

    /** Looks up whether one of {@code candidates} has opened {@code caller}. A long wait of another caller counts as a stall. */
    CompletableFuture<Void> lookUpCallers(Set<String> candidates, Channel caller) {
        long startNanos = System.nanoTime();
        return registry.getCallerCache().lookUpCallers(candidates, caller).thenAccept(isCrashedCaller -> {
            if (!isCrashedCaller) {
                stallMonitor.recordDelay(startNanos);
            }
        });
    }

    /** Ends the sessions and subscriptions that crashed instances have with this one. Runs on the event loop. */
    CompletableFuture<Void> disconnectCrashedCallers() {
        disconnection = CompletableFuture.allOf(List.copyOf(untracedConnections).stream()
                .filter(connection -> connection.isStanding() && !isDown())
                .map(connection -> {
                    CompletableFuture<Void> lookups = connection.lookUpCaller();
                    return lookups.thenRunAsync(
                            connection::disconnectCrashedCaller, lookups.isDone() ? Runnable::run : eventLoop);
                })
                .toArray(CompletableFuture<?>[]::new));
        return disconnection;
    }

    /** Returns the future of the latest {@link #disconnectCrashedCallers}. A command that preceded it could meet a crashed caller's lock. */
    CompletableFuture<Void> getDisconnection() {
        return disconnection;
    }

    boolean isCrashed() {
        return isCrashed;
    }

    CompletableFuture<Void> setCrashed(boolean value) {
        isCrashed = value;
        hasLostConnection = true;
        return applyState();
    }

    boolean hasOpaqueConnection() {
        return route.protocol() == Protocol.TCP && !isDatabase && standingConnections.hasOpenConnection();
    }

    /** Ends the connection of {@code caller}, which has no whole response, by a reset or by a crash for {@code run}. */
    void endConnection(Run run, Injection.Action action, Channel caller) {
        Channel connection = caller instanceof Http2StreamChannel ? caller.parent() : caller;
        if (action == Injection.Action.RESET_CONNECTION) {
            connection.attr(IS_RESET).set(true);
            connection.flush();
            Channels.reset(connection, 0);
            return;
        }
        run.recordCrash(route.instance());
        // The lock keeps the run from being removed between the test and the crash, which would then never be undone.
        synchronized (registry) {
            if (run.equals(registry.getExclusiveRun())) {
                if (caller instanceof Http2StreamChannel) {
                    cutCallers.add(connection);
                    run.addConnectionCloser(() -> Channels.closeAbruptly(connection));
                }
                registry.getIsolation().addCrashedInstance(route.instance());
                setCrashed(true);
                return;
            }
        }
        Channels.reset(caller, Http2Error.INTERNAL_ERROR.code());
    }

    /** Opens or closes the listener after the earlier transitions. The result completes when callers see the state. */
    synchronized CompletableFuture<Void> applyState() {
        if (!isClosed) {
            lastTransition = lastTransition.thenComposeAsync(
                    unused -> isCrashed ? listener.close().thenCompose(this::closeCallers) : openListener(), eventLoop);
        }
        return lastTransition;
    }

    void close() {
        CompletableFuture<Void> transition;
        synchronized (this) {
            isClosed = true;
            transition = lastTransition;
        }
        transition.join();
        // A connection that is accepted while the event loop shuts down could not be registered with it.
        eventLoop.submit(listener::stopAccepting).syncUninterruptibly();
        listener.releasePort();
    }

    private CompletableFuture<Void> openListener() {
        try {
            listener.open();
        } catch (IOException e) {
            recordPortProblem("cannot be opened again: " + e.getMessage());
        }
        return CompletableFuture.completedFuture(null);
    }

    /** The listener is closed first, so that a caller that reconnects at once is refused. */
    private CompletableFuture<Void> closeCallers(boolean isRefusing) {
        if (!isRefusing) {
            recordPortProblem("still accepts connections after it was closed");
        }
        CompletableFuture<Void> noticed = new CompletableFuture<>();
        long delayMs = callers.isEmpty() ? 0 : CLOSE_NOTICE_MS;
        for (Channel caller : List.copyOf(callers)) {
            if (cutCallers.contains(caller)) {
                Channels.closeAfterDelivery(caller);
            } else {
                Channels.closeAbruptly(caller);
            }
        }
        cutCallers.clear();
        registry.getInstances().forEach(InstanceProxy::disconnectCrashedCallers);
        eventLoop.schedule(() -> noticed.complete(null), delayMs, TimeUnit.MILLISECONDS);
        return noticed;
    }

    private void recordPortProblem(String state) {
        registry.recordProblem(new ProxyProblem(
                route.instance(),
                "the port of the proxy of " + route.instance() + ", " + getAddress() + ", " + state,
                "stop the process that has taken the port"));
    }

    private void acceptCaller(Channel caller) {
        callers.add(caller);
        caller.closeFuture().addListener(closed -> callers.remove(caller));
        caller.pipeline().addLast(new PendingBytes());
        if (isReady) {
            connector.accept(caller);
        } else {
            parkedCallers.add(caller);
        }
    }

    /** Connects to the instance on behalf of {@code caller}, which is reset if that fails. */
    void connectUpstream(Channel caller, Consumer<Channel> onConnected) {
        ChannelFuture connection = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                // The first read of a reply is its sample, which must not depend on the sizes of earlier replies.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        route.protocol() == Protocol.TCP
                                ? new FixedRecvByteBufAllocator(MessageContent.REPLY_READ_LENGTH)
                                : null)
                .handler(new PendingBytes())
                .connect(route.upstream());
        connection.addListener(result -> {
            if (!result.isSuccess()) {
                if (!isDown()) {
                    registry.recordUnreachable(route.instance());
                }
                Channels.reset(caller, 0);
            } else if (caller.isActive()) {
                onConnected.accept(connection.channel());
            } else {
                connection.channel().close();
            }
        });
    }

    void recordUntracedCall(String callName) {
        if (untracedCountsByName.size() < Run.MAX_ATTEMPT_COUNT
                && !route.naming().getTraffic().isStanding(callName)) {
            untracedCountsByName.merge(callName, 1, Integer::sum);
        }
    }
}
