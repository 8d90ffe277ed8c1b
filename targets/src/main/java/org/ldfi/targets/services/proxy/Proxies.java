package org.ldfi.targets.services.proxy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;

/** The proxies in front of the instances of one copy. They report each call to its {@link RunRegistry}. */
public interface Proxies extends AutoCloseable {
    /** Starts the proxy of one instance, and returns its address. Port 0 selects a free port. */
    InetSocketAddress startProxy(InetSocketAddress address, Route route) throws IOException;

    /** Returns the address of a second proxy of {@code instance}, which no crash closes, for the client's own requests. */
    InetSocketAddress getClientAddress(String instance) throws IOException;

    /**
     * Says whether the process of {@code instance} listens. While it does not, its old connections are closed and new
     * ones wait. A refusal would put clients that connect eagerly, as gRPC's do, into a backoff that outlasts the start.
     */
    void setListening(String instance, boolean isListening);

    /**
     * Closes the connections to each instance to which a caller keeps one between requests. Returns whether there were any. No run may have faults.
     *
     * @param restartableInstances other clients may use the remaining instances, so those are spared unless a fault has closed their connections
     */
    boolean closeStandingConnections(Set<String> restartableInstances);

    /** Returns how many calls without trace context each name has had since the last poll, also if no run was active. */
    Map<String, Integer> pollUntracedCalls();

    /** Returns whether a stall of the proxies may have delayed an event of {@code run}. A stall between events delays none. */
    boolean hasDelayedEvent(Run run);

    @Override
    void close();
}
