package org.ldfi.lineage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Outcome;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * Follows a failing result down to its origin. A wrong guess about an unknown result only changes how sets are grouped,
 * never which sets fail. journal/cause-grouping.md has the alternatives.
 */
final class FailureTracer {
    private static final Set<String> NORMAL_RESULTS = Set.of(Results.OK, Results.PASS, Results.TRUE, Results.FALSE);
    /** Results that a caller does not handle as failures, but that can fail a run. */
    private static final Set<String> IMPAIRED_RESULTS = Set.of("degraded", "invalid");

    /** The name of the root's child that holds the telemetry steps of a mesh. */
    static final String TELEMETRY_SPAN = "(telemetry)";

    private final Set<TraceNode> faultedSpans;
    private final List<TraceNode> path = new ArrayList<>();
    private final List<String> endpoints = new ArrayList<>();
    private TraceNode node;
    private String service = "";
    private String step = FailurePath.ROOT_STEP;
    /** The id of the first compensation that the path passed by, which releases before 0.3.0 took for the cause. */
    private @Nullable String compensationId;

    /** A failure among {@code faultedSpans} takes precedence over its siblings. */
    FailureTracer(TraceNode root, Set<TraceNode> faultedSpans) {
        this.faultedSpans = faultedSpans;
        node = root;
        path.add(root);
    }

    FailurePath tracePath() {
        Cause cause = leaveRoot();
        while (cause == null) {
            cause = followResult();
        }
        cause = compensationId == null ? cause : cause.withFormerId(compensationId);
        // All the calls that share a counter have one cause.
        cause = cause.mechanism().equals(FailurePath.LIMIT_REACHED) ? cause : cause.refineEndpoint(formatEndpoint());
        return new FailurePath(List.copyOf(path), RootVerdict.refineCause(cause, path));
    }

    /**
     * The cause of a failed telemetry step names the root's result and all endpoints on its path, so that two steps which fail in one
     * collector have two findings.
     */
    private String formatEndpoint() {
        if (endpoints.isEmpty()) {
            return "";
        }
        return path.get(1).getName().equals(TELEMETRY_SPAN)
                ? path.get(0).getResult() + "/" + String.join("/", endpoints)
                : endpoints.get(endpoints.size() - 1);
    }

    /** Returns the innermost failed attempt on the first path that has one, although no failure reached {@code root}. */
    static @Nullable Cause traceHandledFailure(TraceNode root, Set<TraceNode> faultedSpans) {
        Cause cause = traceHandledFailure(root, root, "", faultedSpans::contains);
        return cause == null ? traceHandledFailure(root, root, "", span -> true) : cause;
    }

    private static @Nullable Cause traceHandledFailure(
            TraceNode root, TraceNode span, String caller, Predicate<TraceNode> isCandidate) {
        String callee = span.getKind() instanceof SpanKind.Rpc rpc ? SpanNames.getServiceName(rpc.instance()) : caller;
        for (TraceNode child : span.getChildren()) {
            Cause cause = traceHandledFailure(root, child, callee, isCandidate);
            if (cause != null) {
                // The innermost attempt around the failed one names its endpoint.
                return span.getKind() instanceof SpanKind.Rpc rpc && "".equals(cause.endpoint())
                        ? cause.refineEndpoint(SpanNames.getEndpointName(span.getName(), rpc))
                        : cause;
            }
        }
        return span.getKind() instanceof SpanKind.Rpc && isFailure(span.getResult()) && isCandidate.test(span)
                ? new Cause(
                        Outcome.VIOLATION, findCaller(root, span, caller), maskIds(span), FailurePath.ATTEMPT_FAILED)
                : null;
    }

    /**
     * Returns the service that sent {@code attempt}, which is under a handler of {@code enclosingService}. The root of real services
     * stands for the handlers of all steps, and only the service of the first step has the empty name.
     */
    private static String findCaller(TraceNode root, TraceNode attempt, String enclosingService) {
        String instance = InjectionPoints.findRootCaller(attempt);
        if (instance == null || !root.getName().startsWith(FailurePath.ENTRY_PREFIX)) {
            return enclosingService;
        }
        String caller = SpanNames.getServiceName(instance);
        return root.getName().equals(FailurePath.ENTRY_PREFIX + caller) ? enclosingService : caller;
    }

    /** Descends one level from the root, or returns the cause if it is a final check or the root itself. */
    private @Nullable Cause leaveRoot() {
        List<TraceNode> children = node.getChildren();
        String result = node.getResult();
        TraceNode check = result.startsWith(Results.ENTRY_PREFIX)
                ? null
                : findLast(children, child -> isFinalTest(child) && containsCounterKey(result, child));
        if (check == null) {
            TraceNode source = findFailedChild(children);
            if (source == null) {
                source = findFirst(children, child -> IMPAIRED_RESULTS.contains(child.getResult()));
            }
            if (source != null) {
                return enterChild(source);
            }
            check = result.startsWith(Results.ENTRY_PREFIX) ? null : findLast(children, FailureTracer::isFinalTest);
        }
        if (check != null) {
            path.add(check);
            return RootVerdict.FinalTest.of(check).toCause();
        }
        return createCause(step, result);
    }

    /** Descends one level, or returns the cause if the result of the current node originates in it. */
    private @Nullable Cause followResult() {
        List<TraceNode> children = SpanNames.listChildrenThroughAttempts(node);
        String result = node.getResult();
        if (node.getKind() instanceof SpanKind.Rpc rpc) {
            if (children.isEmpty() || (isFailure(result) && !hasFailedHandler(node))) {
                return createCallCause();
            }
            service = SpanNames.getServiceName(rpc.instance());
            endpoints.add(SpanNames.getEndpointName(node.getName(), rpc));
            // A derived handler span does not keep its name.
            step = "handler";
            node = children.get(0);
            path.add(node);
            return null;
        }
        if (node.getKind() instanceof SpanKind.Deadline
                && result.equals(Results.TIMEOUT)
                && (children.isEmpty() || children.get(0).getEndMs() > node.getEndMs())) {
            return createCause(step, FailurePath.DEADLINE_EXCEEDED);
        }
        TraceNode source = isFailure(result)
                ? findFailedChild(children)
                : findFirst(children, child -> child.getResult().equals(result));
        source = source == null ? null : skipCompensation(source, children);
        boolean isUnanswered =
                source == null || (source.getKind() instanceof SpanKind.Rpc && !hasFailedHandler(source));
        if (isFailure(result) && isUnanswered && !children.isEmpty()) {
            // A retry budget or circuit breaker ended the call. All the calls that share its counter have one cause.
            TraceNode last = children.get(children.size() - 1);
            if (last.getKind() instanceof SpanKind.CounterTest test
                    && last.getResult().equals(Results.TRUE)) {
                path.add(last);
                return createCause(test.key(), FailurePath.LIMIT_REACHED);
            }
        }
        return source != null ? enterChild(source) : createCause(step, FailurePath.RETURNED + result);
    }

    /** Returns the cause of the current node, a failed attempt. Each refinement leaves the id of an earlier release. */
    private Cause createCallCause() {
        String caller = findCaller(path.get(0), node, service);
        TraceNode delay = findDelayingCall(node);
        Cause cause = createCause(SpanNames.getCallName(node.getName()), FailurePath.NO_ATTEMPT_SUCCEEDED);
        return cause.refine(
                        service,
                        SpanNames.maskUrlIds(node.getName()),
                        delay == null
                                ? cause.mechanism()
                                : FailurePath.WAITED_FOR + SpanNames.maskUrlIds(delay.getName()))
                .refine(
                        caller,
                        maskIds(node),
                        delay == null ? cause.mechanism() : FailurePath.WAITED_FOR + maskIds(delay));
    }

    /**
     * Returns the failure that {@code source} compensated for, or else {@code source}. A step that runs after a failure, and
     * fails although its own work succeeded, only passes that failure on.
     */
    private TraceNode skipCompensation(TraceNode source, List<TraceNode> siblings) {
        if (source.getStage() == 0
                || !(source.getKind() instanceof SpanKind.Internal)
                || !isFailure(source.getResult())) {
            return source;
        }
        TraceNode failure = findFailedChild(siblings.stream()
                .filter(sibling -> sibling.getStage() < source.getStage())
                .toList());
        List<TraceNode> children = failure == null ? List.of() : SpanNames.listChildrenThroughAttempts(source);
        if (failure == null
                || findLast(children, child -> child.getResult().equals(Results.OK)) == null
                || findLast(children, child -> IMPAIRED_RESULTS.contains(child.getResult())) != null
                || findFailedChild(children) != null) {
            return source;
        }
        if (compensationId == null) {
            String name = SpanNames.isGeneratedName(source.getName()) ? step : source.getName();
            compensationId =
                    createCause(name, FailurePath.RETURNED + source.getResult()).computeId();
        }
        return skipCompensation(failure, siblings);
    }

    private @Nullable Cause enterChild(TraceNode child) {
        node = child;
        path.add(child);
        if (child.getKind() instanceof SpanKind.Internal && !SpanNames.isGeneratedName(child.getName())) {
            step = child.getName();
        }
        return null;
    }

    private Cause createCause(String subject, String mechanism) {
        // Release 0.1.0 used the root's own name, which gives the former id.
        String formerSubject = service.isEmpty() && subject.equals(FailurePath.ROOT_STEP)
                ? path.get(0).getName()
                : subject;
        return new Cause(Outcome.VIOLATION, service, formerSubject, mechanism).refine(service, subject, mechanism);
    }

    /** Prefers the failure of a call that a fault has hit. */
    private @Nullable TraceNode findFailedChild(List<TraceNode> children) {
        if (faultedSpans.isEmpty()) {
            return findFailedChild(children, child -> true);
        }
        List<TraceNode> faulted =
                children.stream().filter(faultedSpans::contains).toList();
        TraceNode failure = findFailedChild(
                children,
                child -> faultedSpans.contains(child) || faulted.stream().anyMatch(other -> isSameCall(child, other)));
        return failure == null ? findFailedChild(children, child -> !precedesFaults(child, faulted)) : failure;
    }

    /**
     * Returns whether {@code child} ended before its {@code faulted} siblings began, so that it has the result of the run without faults.
     * The times of real services race, and decide nothing.
     */
    private boolean precedesFaults(TraceNode child, List<TraceNode> faulted) {
        return !faulted.isEmpty()
                && !path.get(0).getName().startsWith(FailurePath.ENTRY_PREFIX)
                && child.getEndMs() > 0
                && !faultedSpans.contains(child)
                && faulted.stream().allMatch(other -> child.getEndMs() <= other.getStartMs());
    }

    /**
     * Returns the first unrecovered failure of the last stage that has one. Among the attempts of one call it prefers the
     * first whose handler failed, because later attempts fail through the state and time that the first one used up.
     */
    private static @Nullable TraceNode findFailedChild(List<TraceNode> children, Predicate<TraceNode> isCandidate) {
        Predicate<TraceNode> isUnrecovered = child -> isFailure(child.getResult())
                && isCandidate.test(child)
                && findFirst(children, other -> isSameCall(child, other) && !isFailure(other.getResult())) == null;
        TraceNode last = findLast(children, isUnrecovered);
        if (last == null) {
            return null;
        }
        TraceNode first =
                findFirst(children, child -> child.getStage() == last.getStage() && isUnrecovered.test(child));
        TraceNode failure = first == null ? last : first;
        TraceNode attempt = findFirst(children, child -> isSameCall(failure, child) && hasFailedHandler(child));
        if (attempt != null) {
            return attempt;
        }
        if (findDelayingCall(failure) == null) {
            return failure;
        }
        // A call is blamed on its timeouts only if no attempt was lost in another way.
        attempt = findFirst(children, child -> isSameCall(failure, child) && findDelayingCall(child) == null);
        return attempt == null ? failure : attempt;
    }

    /**
     * If the attempt {@code rpc} timed out only because its handler, which succeeded, was still waiting for a call that
     * failed, returns the innermost such call. Otherwise returns null.
     */
    private static @Nullable TraceNode findDelayingCall(TraceNode rpc) {
        if (!(rpc.getKind() instanceof SpanKind.Rpc kind)
                || !rpc.getResult().equals(Results.TIMEOUT)
                || rpc.getChildren().isEmpty()) {
            return null;
        }
        TraceNode handler = rpc.getChildren().get(0);
        boolean hasTimes = rpc.getEndMs() > 0;
        boolean isLate = !hasTimes || handler.getEndMs() + kind.latencyMs() > rpc.getEndMs();
        TraceNode delay = isLate && !isFailure(handler.getResult()) ? findSlowestFailedCall(handler, hasTimes) : null;
        TraceNode inner = delay == null ? null : findDelayingCall(delay);
        return inner == null ? delay : inner;
    }

    /** Without times, only a timeout is known to be slow. */
    private static @Nullable TraceNode findSlowestFailedCall(TraceNode span, boolean hasTimes) {
        List<TraceNode> children = new ArrayList<>(span.getChildren());
        children.sort(Comparator.comparingLong(child -> child.getStartMs() - child.getEndMs()));
        for (TraceNode child : children) {
            boolean isFailedCall = child.getKind() instanceof SpanKind.Rpc
                    && (hasTimes
                            ? isFailure(child.getResult())
                            : child.getResult().equals(Results.TIMEOUT));
            TraceNode call = isFailedCall ? child : findSlowestFailedCall(child, hasTimes);
            if (call != null) {
                return call;
            }
        }
        return null;
    }

    private static String maskIds(TraceNode rpc) {
        return SpanNames.maskIds(rpc.getName(), (SpanKind.Rpc) rpc.getKind());
    }

    private static boolean isSameCall(TraceNode left, TraceNode right) {
        return left.getKind() instanceof SpanKind.Rpc
                && right.getKind() instanceof SpanKind.Rpc
                && SpanNames.getCallName(left.getName()).equals(SpanNames.getCallName(right.getName()));
    }

    private static boolean hasFailedHandler(TraceNode rpc) {
        List<TraceNode> children = rpc.getChildren();
        return !children.isEmpty()
                && isFailure(children.get(0).getResult())
                && !children.get(0).getResult().equals(Results.INSTANCE_CRASHED)
                && !InjectionPoints.isTruncated(children.get(0));
    }

    /** Every result is a failure, except the mesh format's successes and HTTP status codes below 400. */
    static boolean isFailure(String result) {
        boolean isSuccessStatus = result.length() == 3
                && result.charAt(0) >= '1'
                && result.charAt(0) <= '3'
                && Character.isDigit(result.charAt(1))
                && Character.isDigit(result.charAt(2));
        return !isSuccessStatus && !NORMAL_RESULTS.contains(result) && !IMPAIRED_RESULTS.contains(result);
    }

    static boolean isFinalTest(TraceNode node) {
        return node.getKind() instanceof SpanKind.CounterTest test && test.isFinal();
    }

    static boolean containsCounterKey(String rootResult, TraceNode node) {
        return node.getKind() instanceof SpanKind.CounterTest
                && RootVerdict.FinalTest.of(node).isNamed(rootResult);
    }

    private static @Nullable TraceNode findFirst(List<TraceNode> nodes, Predicate<TraceNode> predicate) {
        for (TraceNode candidate : nodes) {
            if (predicate.test(candidate)) {
                return candidate;
            }
        }
        return null;
    }

    private static @Nullable TraceNode findLast(List<TraceNode> nodes, Predicate<TraceNode> predicate) {
        for (int index = nodes.size() - 1; index >= 0; index--) {
            if (predicate.test(nodes.get(index))) {
                return nodes.get(index);
            }
        }
        return null;
    }
}
