package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.ldfi.importer.RequestLine.Protocol;

/**
 * A call step, with what the traces show of its requests.
 *
 * @param caller a service
 * @param lines never empty
 * @param hosts the host names of the requests, in lower case. A logical name stands for the host only if the span has no host name
 * @param ipAddresses those that requests have in place of a host name
 * @param hasSharedAddress whether there is one such address, and several instances have answered at it
 * @param errorStatuses the HTTP statuses from 500 and the gRPC statuses with which the callee has failed
 * @param finalAttemptsByResult for each failure with which a call has ended, the fewest attempts of such a call
 */
record TracedCall(
        String caller,
        EndpointId callee,
        List<RequestLine> lines,
        Set<String> hosts,
        Set<String> ipAddresses,
        boolean hasSharedAddress,
        Set<String> ports,
        Set<String> errorStatuses,
        Map<String, Integer> finalAttemptsByResult) {
    /** Returns {@code UNKNOWN} unless all lines that show a protocol have the same. */
    Protocol getProtocol() {
        List<Protocol> protocols = lines.stream()
                .map(RequestLine::protocol)
                .filter(protocol -> protocol != Protocol.UNKNOWN)
                .distinct()
                .toList();
        return protocols.size() == 1 ? protocols.get(0) : Protocol.UNKNOWN;
    }

    /** Returns the statuses that the result {@code error} stands for: that of a failed handler, and each traced one. */
    Stream<String> listErrorStatuses() {
        return Stream.concat(Stream.of(getProtocol() == Protocol.GRPC ? "INTERNAL" : "500"), errorStatuses.stream());
    }
}
