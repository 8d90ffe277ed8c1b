package org.ldfi.importer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What the traces show of one endpoint. {@link TraceProfiler} fills it. Times are in microseconds. */
final class EndpointProfile {
    final Map<HandlerShape, Occurrences> occurrencesByShape = new LinkedHashMap<>();
    final Map<EndpointId, CallProfile> callsByCallee = new HashMap<>();
    /** The time that successful invocations spent outside their calls. */
    final LongSummaryStatistics ownTimesUs = new LongSummaryStatistics();
    /** The time of the successful calls that reached no traced handler. */
    final LongSummaryStatistics callTimesUs = new LongSummaryStatistics();

    /** The operations, each with its peer and its path without ids, that one invocation has called successfully on several paths. */
    final Set<String> iteratedOperations = new HashSet<>();

    /** How many traces began here, by their attributes. */
    final Map<Map<String, String>, Long> requestCounts = new LinkedHashMap<>();

    /** The invocations that have no parent. */
    long rootCount;
    /** The invocations whose parent is missing from the traces. */
    long orphanCount;
    /** The invocations that were left out, since the endpoint had too many shapes. */
    long omittedCount;

    boolean isCalled;
    /** Whether an invocation has the status of a success, so that one without a status shows none. */
    boolean hasSuccessStatus;
    /** Whether a call began after another of the same stage had ended, in an invocation without a failure. */
    boolean hasSequenceInBranch;
    /** Whether an invocation made more calls of one callee than its shape has. */
    boolean hasLoop;
    /** Whether an invocation may have made a call whose parent span is missing. */
    boolean hasDetachedAttempt;

    Occurrences getOccurrences(HandlerShape shape) {
        return Objects.requireNonNull(occurrencesByShape.get(shape));
    }

    /** The invocations with one shape. */
    static final class Occurrences {
        long count;
        /** How many had each value of each attribute of the request. */
        final Map<String, Map<String, Long>> valueCountsByAttribute = new HashMap<>();
    }

    /** The attempts of this endpoint at one callee. */
    static final class CallProfile {
        final TracedRequests requests = new TracedRequests();
        final LongSummaryStatistics successTimesUs = new LongSummaryStatistics();
        final LongSummaryStatistics timeoutTimesUs = new LongSummaryStatistics();
        /** The time from a first attempt's end to its retry. */
        final LongSummaryStatistics backoffTimesUs = new LongSummaryStatistics();
        /** The time from a first attempt's start to a second one that overlaps it. */
        final LongSummaryStatistics hedgeDelaysUs = new LongSummaryStatistics();
        /** Whether a retry has reached another instance, or has succeeded after a refusal. */
        boolean hasFailover;
    }
}
