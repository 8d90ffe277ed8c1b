package org.ldfi.targets.services.proxy;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The proxies of all instances. They share one event loop, so the events of a run have one order. */
public final class ProxyServer implements Proxies {
    private final EventLoopGroup eventLoops =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http-proxy", true), NioIoHandler.newFactory());
    private final StallMonitor stallMonitor;
    private final RunRegistry registry;
    private final Map<String, InstanceProxy> proxiesByInstance = new ConcurrentHashMap<>();
    private final Map<String, InstanceProxy> clientProxiesByInstance = new HashMap<>();
    /** A signal closes the proxies while other threads still start services and send requests. */
    private boolean isClosed;

    public ProxyServer(RunRegistry registry) {
        this.registry = registry;
        this.stallMonitor = new StallMonitor(eventLoops.next(), registry::hasRuns);
        registry.addBeginListener(stallMonitor::resumeTicks);
    }

    @Override
    public InetSocketAddress startProxy(InetSocketAddress address, Route route) throws IOException {
        InstanceProxy proxy = createProxy(route, address);
        proxiesByInstance.put(route.instance(), proxy);
        registry.getInstances().add(proxy);
        return proxy.getAddress();
    }

    @Override
    public synchronized InetSocketAddress getClientAddress(String instance) throws IOException {
        if (isClosed) {
            throw new IOException("the proxy of " + instance + " is closed");
        }
        InstanceProxy clientProxy = clientProxiesByInstance.get(instance);
        if (clientProxy == null) {
            InstanceProxy proxy = getProxy(instance);
            clientProxy = createProxy(
                    proxy.route, new InetSocketAddress(proxy.getAddress().getAddress(), 0));
            clientProxiesByInstance.put(instance, clientProxy);
        }
        return clientProxy.getAddress();
    }

    @Override
    public synchronized void setListening(String instance, boolean isListening) {
        if (!isClosed) {
            getProxy(instance).setReady(isListening);
        }
    }

    @Override
    public synchronized boolean closeStandingConnections(Set<String> restartableInstances) {
        List<InstanceProxy> proxies = proxiesByInstance.values().stream()
                .filter(proxy -> proxy.hasLostConnection || restartableInstances.contains(proxy.route.instance()))
                .filter(proxy -> proxy.standingConnections.hasOpenConnection())
                .toList();
        for (InstanceProxy proxy : proxies) {
            proxy.setCrashed(true).join();
            proxy.setCrashed(false).join();
        }
        return !proxies.isEmpty();
    }

    @Override
    public Map<String, Integer> pollUntracedCalls() {
        Map<String, Integer> countsByName = new HashMap<>();
        for (InstanceProxy proxy : proxiesByInstance.values()) {
            for (String name : Set.copyOf(proxy.untracedCountsByName.keySet())) {
                countsByName.merge(
                        name, Objects.requireNonNullElse(proxy.untracedCountsByName.remove(name), 0), Integer::sum);
            }
        }
        return countsByName;
    }

    /** Returns whether the proxies have been held up since {@code startNanos}, a value of {@link System#nanoTime}. */
    public boolean hasStalledSince(long startNanos) {
        return stallMonitor.hasStalled(startNanos, System.nanoTime());
    }

    @Override
    public boolean hasDelayedEvent(Run run) {
        return run.listEventNanos().stream().anyMatch(nanos -> stallMonitor.hasStalled(nanos, nanos));
    }

    private InstanceProxy createProxy(Route route, InetSocketAddress address) throws IOException {
        return new InstanceProxy(route, registry, eventLoops.next(), stallMonitor, address, ProxyServer::connectCaller);
    }

    private static void connectCaller(InstanceProxy instance, Channel caller) {
        TlsIdentity tls = instance.route.tls();
        if (tls != null && instance.route.protocol() == Protocol.HTTP) {
            new TlsBridge(instance, tls, caller).startHandshakes();
        } else {
            instance.connectUpstream(
                    caller, upstream -> new ProtocolDetector(instance, caller, upstream).startDetection());
        }
    }

    private InstanceProxy getProxy(String instance) {
        return Objects.requireNonNull(proxiesByInstance.get(instance), instance);
    }

    /** Closing it again has no effect. */
    @Override
    public synchronized void close() {
        isClosed = true;
        registry.getInstances().removeAll(proxiesByInstance.values());
        proxiesByInstance.values().forEach(InstanceProxy::close);
        proxiesByInstance.clear();
        clientProxiesByInstance.values().forEach(InstanceProxy::close);
        clientProxiesByInstance.clear();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
