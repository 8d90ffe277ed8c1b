package org.ldfi.targets.services.proxy;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One instance, such as {@code billing.0}, and the address on which it really listens.
 *
 * @param tls null unless the instance serves HTTP over TLS
 */
public record Route(
        CallNaming naming,
        String instance,
        InetSocketAddress upstream,
        Protocol protocol,
        @Nullable TlsIdentity tls) {
    /** Creates the route of an instance that serves HTTP without TLS. */
    public Route(CallNaming naming, String instance, InetSocketAddress upstream) {
        this(naming, instance, upstream, Protocol.HTTP, null);
    }
}
