package org.ldfi.solver.inferred.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.ClientResult;
import org.ldfi.lineage.RootVerdict;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Cause;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Invocation;
import org.ldfi.model.Outcome;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;

/** Follows a predicted failure down to its origin. It decides only how failing sets are grouped into findings. */
public final class Causes {
    private final Execution execution;
    private final HandlerModel model;
    /** The features of the calls, deadlines and counter tests that have their predicted results. All others are normal. */
    private final BitSet culprits = new BitSet();

    /** Finds a minimal set of culprits that gives the handler's result. */
    private Causes(Execution execution) {
        this.execution = execution;
        model = execution.site.getModel();
        model.getNodes().stream()
                .filter(node -> node instanceof Node.Call || node instanceof Node.Deadline)
                .forEach(node -> culprits.set(node.getFeature()));
        model.getAccesses().stream().filter(Access::isTest).forEach(test -> culprits.set(test.feature()));
        for (int feature = culprits.length() - 1; feature >= 0; feature = culprits.previousSetBit(feature - 1)) {
            culprits.clear(feature);
            culprits.set(feature, !evaluateResult().equals(execution.value));
        }
    }

    /** Returns the cause of the failing whole run {@code client}. */
    public static Cause findCause(Execution client) {
        if (!client.value.equals(Results.PASS)) {
            return ExceededMaximum.addCounter(
                    ClientResult.addResult(new Causes(client).followResult(), client.value + client.checkSuffix),
                    client.boundsSuffix);
        }
        if (client.finalTests.isEmpty()) {
            return new Cause(Outcome.VIOLATION, "", "final check", "returned " + client.getValue());
        }
        List<RootVerdict.FinalTest> tests = client.finalTests.stream()
                .map(test -> new RootVerdict.FinalTest(
                        test.operation().key(), test.operation().atLeast(), test.value()))
                .toList();
        return ExceededMaximum.addCounter(RootVerdict.findCheckCause(client.getValue(), tests), client.boundsSuffix);
    }

    private Cause followResult() {
        List<Node> nodes = model.getNodes().stream()
                .filter(node -> culprits.get(node.getFeature()))
                .toList();
        if (nodes.size() == 1 && nodes.get(0) instanceof Node.Call call) {
            Execution callee = findFailedCallee(call);
            return callee != null
                    ? new Causes(callee).followResult()
                    : findCounterCause().orElse(createCause(call.name(), "no attempt succeeded"));
        }
        if (nodes.isEmpty()) {
            return findCounterCause().orElse(createCause("handler", "returned " + execution.value));
        }
        return createCause(
                nodes.stream().map(this::getFirstCallName).sorted().collect(Collectors.joining(" and ")),
                nodes.stream().anyMatch(Node.Deadline.class::isInstance)
                        ? "deadline exceeded"
                        : "returned " + execution.value);
    }

    private Optional<Cause> findCounterCause() {
        return model.getAccesses().stream()
                .filter(test -> culprits.get(test.feature()))
                .findFirst()
                .map(test -> new Cause(
                        Outcome.VIOLATION, getService(), test.operation().key(), "counter limit reached"));
    }

    private Cause createCause(String subject, String mechanism) {
        Invocation.Callee callee = execution.site.getCallee();
        Handler handler = execution.site.getHandler();
        String endpoint = SpanNames.getEndpointName(
                callee == null ? "" : Invocation.getAttemptName(callee.path()),
                SpanKind.Rpc.ofPlain("", handler.getInput()).withEndpoint(handler.findEndpoint()));
        return new Cause(Outcome.VIOLATION, getService(), subject, mechanism).refineEndpoint(endpoint);
    }

    private String getService() {
        return execution.instance == null ? "" : SpanNames.getServiceName(execution.instance);
    }

    private @Nullable Execution findFailedCallee(Node.Call call) {
        String lastValue = execution.getRun(call).features()[call.getFeature()];
        Execution failed = null;
        for (Step step : call.steps()) {
            Execution.Attempt attempt = execution.attemptsByFeature[step.feature()];
            Execution callee = attempt == null ? null : attempt.callee;
            // Of equal results the first counts, because later attempts fail through the state that it used up.
            if (callee != null
                    && !callee.value.equals(getNormalValue(callee.site))
                    && (failed == null || (callee.value.equals(lastValue) && !failed.value.equals(lastValue)))) {
                failed = callee;
            }
        }
        return failed;
    }

    private String evaluateResult() {
        String[] features = new String[model.getFeatureCount()];
        Arrays.fill(features, Values.ABSENT);
        for (Node node : model.getNodes()) {
            if (node instanceof Node.Call call) {
                evaluateCall(call, features);
            } else if (node instanceof Node.Accesses group) {
                evaluateAccesses(group.accesses(), features);
            } else if (node instanceof Node.Deadline) {
                features[node.getFeature()] = Values.IN_TIME;
                if (culprits.get(node.getFeature())
                        && Values.EXPIRED.equals(execution.getRun(node).features()[node.getFeature()])) {
                    Arrays.fill(features, node.from(), node.to(), Values.EXPIRED);
                }
            }
        }
        return model.getResult().chooseAction(features).subject();
    }

    private void evaluateCall(Node.Call call, String[] features) {
        for (Step step : call.steps()) {
            Decision.Action action = step.decision().chooseAction(features);
            if (action.isSkip()) {
                return;
            }
            Execution.Attempt attempt =
                    culprits.get(call.getFeature()) ? execution.attemptsByFeature[step.feature()] : null;
            features[step.feature()] = attempt != null
                    ? attempt.value
                    : getNormalValue(execution.site.getChild(call.name(), action.subject()));
            features[call.getFeature()] = features[step.feature()];
            evaluateAccesses(step.accesses(), features);
        }
    }

    private void evaluateAccesses(List<Access> accesses, String[] features) {
        for (Access access : accesses) {
            if (access.isTest() && !access.decision().chooseAction(features).isSkip()) {
                Trace.CounterAccess made =
                        culprits.get(access.feature()) ? execution.accessesByFeature[access.feature()] : null;
                features[access.feature()] = made == null ? Results.FALSE : made.value();
            }
        }
    }

    private static String getNormalValue(Site site) {
        return Objects.requireNonNull(site.getHandler().findNormalValue());
    }

    private String getFirstCallName(Node node) {
        return model.getSteps().stream()
                .filter(step -> step.feature() >= node.from())
                .findFirst()
                .orElseThrow()
                .callName();
    }
}
