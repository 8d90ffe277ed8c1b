package org.ldfi.lineage;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Destination;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultEffect;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;

/**
 * The checks of one span against its kind and the experiment. Times are not checked here: they are promises of a
 * structured target, and a contract violation weakens the reasoning without failing the run.
 */
final class SpanChecks {
    static final String ABSENT_HANDLER = "no handler under a delivered request";
    static final String UNEXPECTED_TRUNCATED_SPAN = "a crashed span that no fault explains";

    private final Experiment experiment;
    /** If true, {@link CrashChecks} decides on truncated spans and absent handlers. */
    private final boolean hasMidRunCrash;

    private final boolean attributesTraced;
    private final boolean hasStubs;

    private final boolean isStructured;

    /** {@link RpcScope} matches the other faults, without building paths. */
    private final FaultSet nonPathFaults;

    SpanChecks(Experiment experiment, Evidence evidence, boolean hasStubs) {
        this.hasStubs = hasStubs;
        this.experiment = experiment;
        this.attributesTraced = evidence.attributesTraced();
        isStructured = evidence.structured();
        nonPathFaults = experiment.faults().withoutPathFaults();
        hasMidRunCrash = experiment.faults().hasMidRunCrash();
    }

    /** Returns whether the request reaches an instance that was up at the start of the run. */
    boolean isDelivered(SpanNode node, SpanKind.Rpc rpc) {
        return !isRequestDropped(node, rpc)
                && !hasNonPathEffect(FaultEffect.REFUSED, node, rpc)
                && findInjectedResult(node, rpc) == null;
    }

    private boolean isRequestDropped(SpanNode node, SpanKind.Rpc rpc) {
        return node.scope.hasFault(FaultKind.DROP_REQUEST) || hasNonPathEffect(FaultEffect.REQUEST_LOST, node, rpc);
    }

    /** Returns the answer that a fault gives instead of the handler, or null. Only a plain span without the fields of version 2 has a status. */
    private @Nullable String findInjectedResult(SpanNode node, SpanKind.Rpc rpc) {
        String status = node.scope.findInjectedStatus();
        boolean hasStatuses = !isStructured && rpc.destination().equals(Destination.NONE);
        return (status != null && !hasStatuses) || hasNonPathEffect(FaultEffect.ERROR_RESPONSE, node, rpc)
                ? Results.ERROR
                : status;
    }

    private boolean hasNonPathEffect(FaultEffect effect, SpanNode node, SpanKind.Rpc rpc) {
        if (!nonPathFaults.hasEffect(effect)) {
            return false;
        }
        String caller = node.scope.getCallerInstance();
        return nonPathFaults.hasEffect(
                effect,
                InjectionPoints.createAddress(
                        null, caller.isEmpty() ? InjectionPoints.findRootCaller(node) : caller, rpc));
    }

    /** Returns what is wrong with {@code node}, or null. The scope of an rpc span is its own. */
    @Nullable
    String findProblem(SpanNode node) {
        int childCount = node.children.size();
        if (childCount != node.span.childCount()) {
            return childCount < node.span.childCount()
                    ? "fewer children than child_count"
                    : "more children than child_count";
        }
        if (!hasMidRunCrash && InjectionPoints.isTruncated(node)) {
            return UNEXPECTED_TRUNCATED_SPAN;
        }
        SpanKind kind = node.span.kind();
        if (kind instanceof SpanKind.Internal) {
            return null;
        }
        if (kind instanceof SpanKind.Rpc rpc) {
            return findRpcProblem(node, rpc);
        }
        if (kind instanceof SpanKind.Race race) {
            return findRaceProblem(node, race);
        }
        if (kind instanceof SpanKind.Deadline) {
            return childCount == 1 ? null : "a deadline span without exactly one child";
        }
        if (!isStructured && (kind instanceof SpanKind.Bulkhead || kind instanceof SpanKind.RunTest)) {
            return "a bulkhead or run_test span, but is not marked as structured";
        }
        if (kind instanceof SpanKind.Bulkhead) {
            return childCount == 1 || (childCount == 0 && node.getResult().equals(Results.UNAVAILABLE))
                    ? null
                    : "a bulkhead span that is neither a rejection nor has exactly one child";
        }
        if (childCount > 0) {
            return "children under a counter or attribute span";
        }
        if (attributesTraced
                && kind instanceof SpanKind.AttributeTest test
                && !node.getResult().equals(test.matches(experiment.request()) ? Results.TRUE : Results.FALSE)) {
            return "an attribute test whose result contradicts the request";
        }
        return null;
    }

    private @Nullable String findRpcProblem(SpanNode node, SpanKind.Rpc rpc) {
        if (hasStubs && node.children.isEmpty()) {
            return null;
        }
        String result = node.getResult();
        boolean isRequestDropped = isRequestDropped(node, rpc);
        boolean isCrashed = hasNonPathEffect(FaultEffect.REFUSED, node, rpc);
        String injectedStatus = findInjectedResult(node, rpc);
        if (injectedStatus != null && !isRequestDropped && !isCrashed) {
            return node.children.isEmpty() && (result.equals(injectedStatus) || isNetworkResult(result))
                    ? null
                    : "an attempt that was served in spite of its injected status";
        }
        if ((isRequestDropped || node.scope.hasFault(FaultKind.DROP_RESPONSE))
                && !result.equals(Results.TIMEOUT)
                && !InjectionPoints.isTruncated(node)) {
            return "a dropped message with a result other than timeout";
        }
        if (node.children.isEmpty()) {
            if (!isRequestDropped && !isCrashed && !hasMidRunCrash) {
                return ABSENT_HANDLER;
            }
            return isNetworkResult(result) ? null : "a response from a crashed instance";
        }
        if (isRequestDropped || isCrashed) {
            return isRequestDropped ? "a handler under a dropped request" : "a handler on a crashed instance";
        }
        SpanNode handler = node.children.get(0);
        if (node.children.size() > 1 || !(handler.getKind() instanceof SpanKind.Internal)) {
            return "an rpc span whose children are not one internal span";
        }
        if (!isNetworkResult(result)
                && node.getEndMs() - handler.getEndMs() < rpc.destination().serviceDelayMs()
                && hasNonPathEffect(FaultEffect.RESPONSE_DELAYED, node, rpc)) {
            return "a response that arrived before the end of its injected delay";
        }
        return result.equals(handler.getResult()) || isNetworkResult(result)
                ? null
                : "an rpc result that differs from its handler's";
    }

    private static @Nullable String findRaceProblem(SpanNode node, SpanKind.Race race) {
        if (race.minSuccess() < 1 || race.minSuccess() > race.branches().size()) {
            return "a race whose min_success is not from 1 to its branch count";
        }
        Set<String> unstartedNames = new HashSet<>();
        for (SpanKind.Race.Branch branch : race.branches()) {
            if (branch.offsetMs() < 0 || !unstartedNames.add(branch.name())) {
                return "a race with a negative offset or a repeated branch name";
            }
        }
        for (SpanNode child : node.children) {
            if (!unstartedNames.remove(child.getName())) {
                return "a child that its race does not declare";
            }
        }
        return null;
    }

    private static boolean isNetworkResult(String result) {
        return result.equals(Results.TIMEOUT) || result.equals(Results.UNAVAILABLE) || result.equals(Results.CRASHED);
    }
}
