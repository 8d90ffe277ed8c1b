package org.ldfi.targets.services.proxy;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.ldfi.targets.time.VirtualTime;

/** Proxies without sockets. The real {@link RunRegistry} names each call, decides its fault and records it. */
public final class SimulatedProxies implements Proxies {
    /** The status of a call that got no response. */
    public static final int NO_RESPONSE = 0;

    private static final Duration LATENCY = Duration.ofMillis(1);

    private final RunRegistry registry;
    private final VirtualTime time;
    private final Servers servers;
    private final Map<String, Route> routesByInstance = new HashMap<>();
    private final Map<String, Integer> untracedCountsByName = new HashMap<>();

    /** The processes behind the proxies. */
    public interface Servers {
        boolean isListening(String instance);

        /** Returns the status, or {@link #NO_RESPONSE} if the caller times out. {@code traceContext} is the {@code traceparent} header, or null. */
        int handleRequest(String instance, String target, String traceContext);
    }

    public SimulatedProxies(RunRegistry registry, VirtualTime time, Servers servers) {
        this.registry = registry;
        this.time = time;
        this.servers = servers;
    }

    /** Returns the status that the caller gets. It waits for {@code timeout} if a fault drops a message. */
    public int sendCall(String instance, String target, String traceContext, Duration timeout) {
        return sendCall(instance, target, traceContext, attempt -> {
            time.sleep(timeout);
            attempt.recordGaveUp();
        });
    }

    /** Returns no status if a fault drops a message. The caller then waits until the proxy closes its connection, which runs {@code closeListener}. */
    public OptionalInt sendCallWithoutTimeout(
            String instance, String target, String traceContext, Runnable closeListener) {
        List<Attempt> droppedAttempts = new ArrayList<>();
        int status = sendCall(instance, target, traceContext, droppedAttempts::add);
        droppedAttempts.forEach(attempt -> attempt.run.addHungConnectionCloser(closeListener));
        return droppedAttempts.isEmpty() ? OptionalInt.of(status) : OptionalInt.empty();
    }

    private int sendCall(String instance, String target, String traceContext, Consumer<Attempt> dropListener) {
        Run exclusiveRun = registry.getExclusiveRun();
        if (exclusiveRun != null
                && (exclusiveRun.plan.isCrashed(instance)
                        || exclusiveRun.listCrashedInstances().contains(instance))) {
            return NO_RESPONSE;
        }
        if (!servers.isListening(instance)) {
            registry.recordUnreachable(instance);
            return NO_RESPONSE;
        }
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target);
        if (traceContext != null) {
            request.headers().set("traceparent", traceContext);
        }
        Decision decision = registry.decideRequest(routesByInstance.get(instance), null, request, new byte[0]);
        if (decision.untracedName() != null) {
            untracedCountsByName.merge(decision.untracedName(), 1, Integer::sum);
        }
        Injection.Action action = decision.injection().action();
        int status = action.isForwarded()
                ? servers.handleRequest(instance, target, request.headers().get("traceparent"))
                : decision.injection().status();
        time.sleep(LATENCY);
        if (decision.attempt() != null) {
            endAttempt(decision.attempt(), status, dropListener);
        }
        return action == Injection.Action.FORWARD || action == Injection.Action.ANSWER ? status : NO_RESPONSE;
    }

    private void endAttempt(Attempt attempt, int status, Consumer<Attempt> dropListener) {
        Injection.Action action = attempt.injection.action();
        if (action.hasHandler || action == Injection.Action.ANSWER) {
            attempt.recordHandlerEnd(Integer.toString(status));
        }
        switch (status == NO_RESPONSE ? Injection.Action.DROP_RESPONSE : action) {
            case FORWARD, ANSWER -> attempt.recordDelivery();
            case RESET -> attempt.recordDisconnect();
            case CRASH -> attempt.run.recordCrash(attempt.position.instance());
            case DROP_REQUEST, DROP_RESPONSE -> dropListener.accept(attempt);
            default -> throw new UnsupportedOperationException("the action " + action + " is not simulated");
        }
    }

    @Override
    public InetSocketAddress startProxy(InetSocketAddress address, Route route) {
        routesByInstance.put(route.instance(), route);
        return address;
    }

    @Override
    public InetSocketAddress getClientAddress(String instance) {
        throw new UnsupportedOperationException("crashes of the entry service are not simulated");
    }

    @Override
    public void setListening(String instance, boolean isListening) {}

    @Override
    public boolean closeStandingConnections(Set<String> restartableInstances) {
        return false;
    }

    @Override
    public Map<String, Integer> pollUntracedCalls() {
        Map<String, Integer> countsByName = Map.copyOf(untracedCountsByName);
        untracedCountsByName.clear();
        return countsByName;
    }

    @Override
    public boolean hasDelayedEvent(Run run) {
        return false;
    }

    @Override
    public void close() {}
}
