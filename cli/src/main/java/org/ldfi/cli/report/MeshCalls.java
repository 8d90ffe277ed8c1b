package org.ldfi.cli.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Step;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;
import org.ldfi.report.trace.CallSite;
import org.ldfi.targets.TargetSpec;

/** Lists the calls of a mesh from its steps, so that the reports also know those which only faults reach. */
final class MeshCalls {
    private final List<Request> requests;
    private final Map<String, List<Step>> stepsByEndpoint = new HashMap<>();
    private final Map<Condition.AttributeIn, Boolean> matchesByCondition = new HashMap<>();
    private final List<CallSite> calls = new ArrayList<>();

    private record CallStep(String name, Action.Call call, boolean isOptional) {}

    private MeshCalls(List<Request> requests) {
        this.requests = requests;
    }

    /** Returns the first attempt of each call path, without the steps whose condition no request meets; nothing if the target is not a mesh. */
    static List<CallSite> listCalls(TargetSpec spec, List<Request> requests) {
        if (spec instanceof TargetSpec.PlainMesh plain) {
            return listCalls(plain.mesh(), requests);
        }
        if (!(spec instanceof TargetSpec.MeshText text)) {
            return List.of();
        }
        Mesh mesh = text.parseMesh();
        MeshCalls lister = new MeshCalls(requests);
        for (Mesh.Service service : mesh.services()) {
            service.endpoints()
                    .forEach(endpoint ->
                            lister.stepsByEndpoint.put(service.name() + "." + endpoint.name(), endpoint.steps()));
        }
        lister.addCalls(mesh.entry(), "", "", false);
        mesh.telemetry().getSteps().forEach(step -> lister.addCalls(step, "", "", false));
        return lister.calls;
    }

    private void addCalls(Step outerStep, String pathPrefix, String callerInstance, boolean isBelowOptional) {
        // One recursion over steps and calls would take a stack as deep as the product of both depths.
        List<CallStep> steps = new ArrayList<>();
        collectSteps(outerStep, isBelowOptional, steps);
        for (CallStep step : steps) {
            Action.Call call = step.call();
            CallSite site = new CallSite(
                    pathPrefix + step.name() + "@1",
                    callerInstance,
                    call.service() + ".0",
                    call.getTarget(),
                    !step.isOptional());
            calls.add(site);
            stepsByEndpoint
                    .getOrDefault(call.getTarget(), List.of())
                    .forEach(inner -> addCalls(inner, site.path() + "/", site.instance(), step.isOptional()));
        }
    }

    private void collectSteps(Step step, boolean isBelowOptional, List<CallStep> steps) {
        if (step.when() instanceof Condition.AttributeIn condition
                && !matchesByCondition.computeIfAbsent(condition, this::matchesAnyRequest)) {
            return;
        }
        boolean isOptional = isBelowOptional
                || Result.FAILURES.stream()
                        .allMatch(failure ->
                                step.resultMap().getOrDefault(failure, failure).isSuccess());
        if (step.action() instanceof Action.Call call) {
            steps.add(new CallStep(Objects.requireNonNull(step.name()), call, isOptional));
        } else if (step.action() instanceof Action.Parallel parallel) {
            parallel.branches().forEach(branch -> collectSteps(branch, isOptional, steps));
        }
        Step fallback = step.fallback();
        if (fallback != null) {
            collectSteps(fallback, isOptional, steps);
        }
    }

    private boolean matchesAnyRequest(Condition.AttributeIn condition) {
        return requests.stream()
                .anyMatch(new SpanKind.AttributeTest(condition.attribute(), condition.values())::matches);
    }
}
