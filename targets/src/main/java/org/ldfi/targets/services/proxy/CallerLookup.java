package org.ldfi.targets.services.proxy;

import org.jspecify.annotations.Nullable;

/** Tells from the operating system who has opened a connection to a proxy. A trace context also travels through queues. */
public interface CallerLookup {
    /** Returns whether {@code instance} has opened the connection; null if that is unknown. The first lookup of a connection may be slow. */
    @Nullable
    Boolean isCaller(String instance, int callerPort, int proxyPort);

    /** Returns the instance that has opened the connection, whether or not it has a proxy; an empty string if that is unknown. */
    default String findCaller(int callerPort, int proxyPort) {
        return "";
    }
}
