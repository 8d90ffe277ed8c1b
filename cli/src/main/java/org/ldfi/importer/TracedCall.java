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
 * @param hosts the names under which the caller addresses the callee
 * @param requestHosts {@code hosts}, with the host of the request in place of a logical name where a span has both
 * @param errorStatuses the HTTP statuses from 500 and the gRPC statuses with which the callee has failed
 * @param finalAttemptsByResult for each failure with which a call has ended, the fewest attempts of such a call
 */
record TracedCall(
        String caller,
        EndpointId callee,
        List<RequestLine> lines,
        Set<String> hosts,
        Set<String> requestHosts,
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
