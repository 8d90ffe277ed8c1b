package org.ldfi.lineage;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;

/**
 * The checks of one span against its kind and the experiment. Times are not checked here: they are promises of a
 * structured target, and a broken promise weakens the reasoning without failing the run.
 */
final class SpanChecks {
    private final Experiment experiment;
    private final boolean attributesTraced;
    private final Set<String> crashedInstances = new HashSet<>();

    SpanChecks(Experiment experiment, Evidence evidence) {
        this.experiment = experiment;
        this.attributesTraced = evidence.attributesTraced();
        for (Fault fault : experiment.faults().faults()) {
            if (fault.kind() == FaultKind.CRASH) {
                crashedInstances.add(fault.subject());
            }
        }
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
        SpanKind kind = node.span.kind();
        if (kind instanceof SpanKind.Internal) {
            return null;
        }
        if (kind instanceof SpanKind.Rpc rpc) {
            return findRpcProblem(node, rpc);
        }
        if (kind instanceof SpanKind.Deadline) {
            return childCount == 1 ? null : "a deadline span without exactly one child";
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
        String result = node.getResult();
        boolean isRequestDropped = node.scope.hasFault(FaultKind.DROP_REQUEST);
        boolean isCrashed = crashedInstances.contains(rpc.instance());
        if ((isRequestDropped || node.scope.hasFault(FaultKind.DROP_RESPONSE)) && !result.equals(Results.TIMEOUT)) {
            return "a dropped message with a result other than timeout";
        }
        if (node.children.isEmpty()) {
            if (!isRequestDropped && !isCrashed) {
                return "no handler under a delivered request";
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
        return result.equals(handler.getResult()) || isNetworkResult(result)
                ? null
                : "an rpc result that differs from its handler's";
    }

    private static boolean isNetworkResult(String result) {
        return result.equals(Results.TIMEOUT) || result.equals(Results.UNAVAILABLE);
    }
}
