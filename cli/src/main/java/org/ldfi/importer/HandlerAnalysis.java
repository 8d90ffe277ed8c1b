package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.importer.CallTree.Attempt;
import org.ldfi.importer.EndpointProfile.CallProfile;
import org.ldfi.mesh.Result;

/** Derives the shape of one invocation, and adds its times to the profile of its endpoint. It compares only times of the handler's own clock. */
final class HandlerAnalysis {
    /** Bounds the calls of one callee in a shape, apart from those with a failure. */
    static final int MAX_REPEAT_COUNT = 3;

    /** A span ends a little after its caller has gone on. */
    private static final long END_TOLERANCE_US = 200;

    /** Some libraries truncate the start of each span to a millisecond, and add the exact duration. */
    private static final long COARSE_CLOCK_US = 1000;
    /** A connection that fails after a longer time was not refused. */
    private static final long MAX_REFUSAL_US = 100_000;

    /** The attempts of one call. */
    private static final class Chain {
        final EndpointId callee;
        final long startUs;
        final List<Result> failures = new ArrayList<>();
        long endUs;
        int attemptCount;
        boolean hasSucceeded;
        String instance = "";
        /** Identifies the request among those to {@link #callee}. Empty if it is unknown. */
        final String request;

        Chain(EndpointId callee, long startUs, String request) {
            this.request = request;
            this.callee = callee;
            this.startUs = startUs;
        }
    }

    private final TraceSpan handler;
    private final EndpointProfile profile;
    private final List<Chain> chains = new ArrayList<>();
    private final Map<EndpointId, Chain> lastChainsByCallee = new HashMap<>();
    private final Map<EndpointId, Chain> failedChainsByCallee = new HashMap<>();

    private final SpanOutcome outcome;
    /** Whether the spans leave open how an attempt has failed, or whether another has repeated it. */
    private boolean isAmbiguous;

    /**
     * @param callees the callee of each attempt of {@code handler}
     * @param client the span of the handler's caller, or null
     */
    HandlerAnalysis(
            CallTree.Handler handler, @Nullable TraceSpan client, List<EndpointId> callees, EndpointProfile profile) {
        this.handler = handler.work();
        this.outcome = classifyHandler(handler.work(), client, profile);
        this.profile = profile;
        for (int index = 0; index < callees.size(); index++) {
            addAttempt(handler.attempts().get(index), callees.get(index));
        }
        // That attempt may be the retry or the fallback by which the handler has survived.
        isAmbiguous |= handler.hasDetachedAttempt()
                && outcome == SpanOutcome.OK
                && chains.stream().anyMatch(chain -> !chain.hasSucceeded);
        profile.hasDetachedAttempt |= handler.hasDetachedAttempt();
    }

    static SpanOutcome getOutcome(TraceSpan summary) {
        return SpanOutcome.valueOf(summary.findTag(SpanSummaries.OUTCOME));
    }

    /** Without a status, a handler has the failure that its caller was answered with. It has succeeded only if its library marks no success. */
    private static SpanOutcome classifyHandler(TraceSpan handler, @Nullable TraceSpan client, EndpointProfile profile) {
        SpanOutcome outcome = getOutcome(handler);
        if (outcome != SpanOutcome.UNMARKED && outcome != SpanOutcome.UNKNOWN) {
            return outcome;
        }
        if (client != null && (getOutcome(client).isFailure() || getOutcome(client) == SpanOutcome.REJECTED)) {
            return getOutcome(client) == SpanOutcome.ERROR && client.tags().containsKey(SpanSummaries.ERROR_STATUS)
                    ? SpanOutcome.ERROR
                    : SpanOutcome.UNKNOWN;
        }
        return outcome == SpanOutcome.UNMARKED && !profile.hasSuccessStatus ? SpanOutcome.OK : SpanOutcome.UNKNOWN;
    }

    private void addAttempt(Attempt attempt, EndpointId callee) {
        TraceSpan span = attempt.getSpan();
        CallProfile call = profile.callsByCallee.computeIfAbsent(callee, key -> new CallProfile());

        long endUs = span.startUs() + span.getDurationUs();
        // The callee's clock may be skewed, so its span shows no overlap with the end of the handler.
        if (attempt.client() == null && span.kind() != TraceSpan.Kind.CONSUMER && handler.hasEnd()) {
            endUs = Math.min(endUs, handler.endUs());
        }
        Result result = classifyAttempt(attempt);
        call.requests.addAttempt(attempt, result == Result.ERROR);
        isAmbiguous |= result != Result.OK && !span.hasEnd();
        String instance =
                attempt.callees().isEmpty() ? "" : attempt.callees().get(0).instance();
        String request = attempt.client() == null ? "" : identifyRequest(span);
        Chain chain = failedChainsByCallee.get(callee);
        // Another request to the same endpoint, such as a compensation, is no retry.
        if (chain != null && (request.isEmpty() || chain.request.isEmpty() || request.equals(chain.request))) {
            failedChainsByCallee.remove(callee);
        } else {
            chain = null;
        }
        Chain lastChain = lastChainsByCallee.get(callee);
        boolean isRetry = chain != null && chain.endUs <= span.startUs() + END_TOLERANCE_US;
        isAmbiguous |= isRetry
                && request.isEmpty()
                && attempt.callees().isEmpty()
                && outcome != SpanOutcome.OK
                && span.findTag(SpanSummaries.RESENT).isEmpty();
        // Only the client's mark tells a hedged attempt from another call in parallel.
        boolean isHedged = !isRetry
                && lastChain != null
                && lastChain.endUs > span.startUs()
                && !span.findTag(SpanSummaries.RESENT).isEmpty();
        chain = isHedged ? lastChain : isRetry ? chain : null;
        if (chain == null) {
            chain = new Chain(callee, span.startUs(), request);
            chains.add(chain);
        } else {
            if (chain.attemptCount == 1 && isHedged) {
                call.hedgeDelaysUs.accept(span.startUs() - chain.startUs);
            } else if (chain.attemptCount == 1) {
                call.backoffTimesUs.accept(Math.max(0, span.startUs() - chain.endUs));
            }
            call.hasFailover |= (chain.instance.isEmpty() || instance.isEmpty())
                    ? (chain.failures.contains(Result.UNAVAILABLE) && result == Result.OK)
                    : !instance.equals(chain.instance);
        }
        lastChainsByCallee.put(callee, chain);
        chain.attemptCount++;
        chain.instance = instance;
        if (result == Result.OK) {
            if (span.hasEnd()) {
                call.successTimesUs.accept(span.getDurationUs());
            }
            chain.endUs = chain.hasSucceeded ? Math.min(chain.endUs, endUs) : endUs;
            chain.hasSucceeded = true;
        } else if (!chain.hasSucceeded) {
            chain.endUs = Math.max(chain.endUs, endUs);
            chain.failures.add(result);
            failedChainsByCallee.put(callee, chain);
            if (result == Result.TIMEOUT && span.hasEnd() && !isAmbiguous) {
                call.timeoutTimesUs.accept(span.getDurationUs());
            }
        }
    }

    /** Adds the operations that {@code handler} has called successfully on several paths to {@link EndpointProfile#iteratedOperations}. */
    static void learnIterations(CallTree.Handler handler, EndpointProfile profile) {
        Map<String, Integer> pathHashesByOperation = new HashMap<>();
        for (Attempt attempt : handler.attempts()) {
            TraceSpan client = attempt.client();
            if (client != null && !getOutcome(client).isFailure()) {
                Integer earlierHash = pathHashesByOperation.put(formatOperation(client), client.pathHash());
                if (earlierHash != null && earlierHash != client.pathHash()) {
                    profile.iteratedOperations.add(formatOperation(client));
                }
            }
        }
    }

    private static String formatOperation(TraceSpan client) {
        return client.findTag(SpanSummaries.PEER) + " " + client.name() + " " + client.findTag(SpanSummaries.REQUEST);
    }

    /**
     * Returns the empty string if {@code client} describes no request. A retry may have a new id in its path, so ids count only if the
     * endpoint iterates over them.
     */
    private String identifyRequest(TraceSpan client) {
        String request = client.findTag(SpanSummaries.STATEMENT, SpanSummaries.REQUEST);
        return request.isEmpty() || !profile.iteratedOperations.contains(formatOperation(client))
                ? request
                : request + " " + client.pathHash();
    }

    /** In a mesh, a handler that answers with a failure gives {@code error}, whatever its status. */
    private Result classifyAttempt(Attempt attempt) {
        SpanOutcome attemptOutcome = getOutcome(attempt.getSpan());
        long durationUs = attempt.getSpan().getDurationUs();
        if (!attemptOutcome.isFailure()) {
            return Result.OK;
        }
        if (attemptOutcome == SpanOutcome.UNANSWERED || attemptOutcome == SpanOutcome.CANCELLED) {
            if (attempt.client() != null
                    && attempt.callees().stream().anyMatch(callee -> callee.getDurationUs() > durationUs)) {
                return Result.TIMEOUT;
            }
            isAmbiguous |= attemptOutcome == SpanOutcome.CANCELLED
                    || !attempt.callees().isEmpty()
                    || durationUs > MAX_REFUSAL_US;
            return attemptOutcome.toResult();
        }
        boolean isAnswered = attempt.callees().stream()
                .anyMatch(callee -> getOutcome(callee) == attemptOutcome && callee.getDurationUs() <= durationUs);
        return isAnswered ? Result.ERROR : attemptOutcome.toResult();
    }

    /** A handler without a duration shows no call that outlasts it. */
    private boolean isAwaited(Chain chain) {
        boolean isCoarse = handler.startUs() % COARSE_CLOCK_US == 0 && chain.startUs % COARSE_CLOCK_US == 0;
        return handler.getDurationUs() == 0
                || chain.endUs <= handler.endUs() + END_TOLERANCE_US + (isCoarse ? COARSE_CLOCK_US : 0);
    }

    private boolean hasFailedAfterRetry() {
        return (outcome.isFailure() || outcome == SpanOutcome.REJECTED)
                && chains.stream().allMatch(chain -> chain.hasSucceeded)
                && chains.stream().anyMatch(chain -> !chain.failures.isEmpty());
    }

    /** Without a failed call, the status of the handler decides nothing. */
    private SpanOutcome getShapeOutcome(List<Chain> failedChains) {
        if (isAmbiguous || hasFailedAfterRetry()) {
            return SpanOutcome.UNKNOWN;
        }
        return outcome == SpanOutcome.UNKNOWN && failedChains.isEmpty() ? SpanOutcome.OK : outcome;
    }

    HandlerShape createShape() {
        List<HandlerShape.Call> calls = new ArrayList<>();
        List<Chain> failedChains =
                chains.stream().filter(chain -> !chain.hasSucceeded).toList();
        Map<EndpointId, Integer> countsByCallee = new HashMap<>();
        int stage = -1;
        long stageEndUs = Long.MIN_VALUE;
        long waitTimeUs = 0;
        long firstEndUs = Long.MAX_VALUE;
        for (Chain chain : chains) {
            boolean isAwaited = isAwaited(chain);
            if (countsByCallee.merge(chain.callee, 1, Integer::sum) <= MAX_REPEAT_COUNT || !chain.failures.isEmpty()) {
                if (stageEndUs <= chain.startUs + Math.min(END_TOLERANCE_US, (chain.endUs - chain.startUs) / 2)) {
                    stage++;
                    firstEndUs = Long.MAX_VALUE;
                }
                profile.hasSequenceInBranch |= failedChains.isEmpty() && firstEndUs <= chain.startUs;
                firstEndUs = Math.min(firstEndUs, chain.endUs);
                calls.add(new HandlerShape.Call(
                        chain.callee,
                        List.copyOf(chain.failures),
                        chain.hasSucceeded,
                        stage,
                        isAwaited,
                        findFailedPredecessor(chain, failedChains)));
            } else {
                profile.hasLoop = true;
            }
            if (isAwaited) {
                waitTimeUs += Math.max(0, chain.endUs - Math.max(chain.startUs, stageEndUs));
                stageEndUs = Math.max(stageEndUs, chain.endUs);
            }
        }
        calls.sort(Comparator.comparingInt(HandlerShape.Call::stage).thenComparing(HandlerShape.Call::callee));
        SpanOutcome shapeOutcome = getShapeOutcome(failedChains);
        if (shapeOutcome != SpanOutcome.UNKNOWN) {
            failedChains.forEach(chain -> Objects.requireNonNull(profile.callsByCallee.get(chain.callee))
                    .requests
                    .addFinalFailure(chain.failures.get(chain.failures.size() - 1), chain.attemptCount));
        }
        if (shapeOutcome == SpanOutcome.OK && handler.hasEnd()) {
            profile.ownTimesUs.accept(Math.max(0, handler.getDurationUs() - waitTimeUs));
        }
        return new HandlerShape(shapeOutcome, calls, hasFailedAfterRetry());
    }

    private static @Nullable EndpointId findFailedPredecessor(Chain chain, List<Chain> failedChains) {
        return failedChains.stream()
                .filter(other -> other.startUs < chain.startUs && other.endUs <= chain.startUs + END_TOLERANCE_US)
                .max(Comparator.comparingLong(other -> other.endUs))
                .map(other -> other.callee)
                .orElse(null);
    }
}
