package org.ldfi.importer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Result;

/** The requests of one endpoint to one callee, by which configuration selects its routes and retries. Its size is bounded. */
final class TracedRequests {
    private static final int MAX_VALUE_COUNT = 64;

    private final Set<String> encodedLines = new HashSet<>();
    private final TreeSet<String> hosts = new TreeSet<>();
    private final Map<String, Integer> finalAttemptsByResult = new HashMap<>();
    private final TreeSet<String> ports = new TreeSet<>();
    private final TreeSet<String> errorStatuses = new TreeSet<>();
    private final TreeSet<String> ipAddresses = new TreeSet<>();
    /** The instances that have answered at {@code ipAddresses}. */
    private final TreeSet<String> addressedInstances = new TreeSet<>();
    /** Stands for all lines once there are too many. */
    private @Nullable String commonPrefix;

    /** {@code isError} is whether the attempt has the result {@code error} in a mesh. */
    void addAttempt(CallTree.Attempt attempt, boolean isError) {
        String line = attempt.getSpan().findTag(SpanSummaries.LINE);
        if (!attempt.getSpan().tags().containsKey(SpanSummaries.REQUEST)
                && !attempt.callees().isEmpty()) {
            line = StringUtils.defaultIfEmpty(attempt.callees().get(0).findTag(SpanSummaries.LINE), line);
        }
        if (commonPrefix != null) {
            commonPrefix = StringUtils.getCommonPrefix(commonPrefix, line);
        } else if (!line.isEmpty() && encodedLines.add(line) && encodedLines.size() > MAX_VALUE_COUNT) {
            commonPrefix = StringUtils.getCommonPrefix(encodedLines.toArray(String[]::new));
        }
        addValue(
                hosts,
                attempt.getSpan()
                        .findTag(SpanSummaries.HOST, SpanSummaries.PEER)
                        .toLowerCase(Locale.ROOT));
        addValue(ports, attempt.getSpan().findTag(SpanSummaries.PORT));
        String ipAddress = attempt.getSpan().findTag(SpanSummaries.IP_ADDRESS);
        addValue(ipAddresses, ipAddress);
        if (!ipAddress.isEmpty() && !attempt.callees().isEmpty()) {
            addValue(addressedInstances, attempt.callees().get(0).instance());
        }
        if (isError) {
            addValue(errorStatuses, attempt.getSpan().findTag(SpanSummaries.ERROR_STATUS));
        }
    }

    /** Records that a call has ended with {@code result} after {@code attemptCount} attempts. */
    void addFinalFailure(Result result, int attemptCount) {
        finalAttemptsByResult.merge(result.getLabel(), attemptCount, Math::min);
    }

    private static void addValue(NavigableSet<String> values, String value) {
        if (!value.isEmpty() && values.add(value) && values.size() > MAX_VALUE_COUNT) {
            values.pollLast();
        }
    }

    TracedCall createCall(String caller, EndpointId callee) {
        List<RequestLine> lines = commonPrefix != null || encodedLines.isEmpty()
                ? List.of(RequestLine.decodeLine(Objects.toString(commonPrefix, "")))
                : encodedLines.stream().sorted().map(RequestLine::decodeLine).toList();
        boolean hasSharedAddress = ipAddresses.size() == 1 && addressedInstances.size() > 1;
        return new TracedCall(
                caller,
                callee,
                lines,
                hosts,
                ipAddresses,
                hasSharedAddress,
                ports,
                errorStatuses,
                finalAttemptsByResult);
    }
}
