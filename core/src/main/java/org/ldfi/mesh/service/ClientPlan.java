package org.ldfi.mesh.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Expectation;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshPruner;
import org.ldfi.mesh.Step;
import org.ldfi.model.SpanExports;
import org.ldfi.model.SpanKind;

/** The compiled client: the entry step, the telemetry steps and the final counter checks. */
record ClientPlan(
        Plan entry,
        @Nullable TelemetryPlan telemetry,
        List<CounterCheck> checks,
        List<CallPlan> calls,
        List<String> criticalServices,
        SpanExports exports) {
    /** The check passes if {@code test} is true for a minimum, and if it is false for a maximum. */
    record CounterCheck(String spanName, Counter.Test test, boolean isMinimum) {}

    static ClientPlan compile(Mesh mesh, Function<String, Counter> counters) {
        PlanCompiler compiler = new PlanCompiler(counters);
        Plan entry = compiler.compileStep(mesh.entry(), "(entry)", null);
        List<Plan> steps = new ArrayList<>();
        List<String> failureLabels = new ArrayList<>();
        Set<String> telemetryServices = MeshPruner.collectTelemetryServices(mesh);
        Map<String, List<String>> servicesByStep = new HashMap<>();
        for (Step step : mesh.telemetry().getSteps()) {
            boolean isExport = steps.size() < mesh.telemetry().exports().size();
            Plan plan = compiler.compileStep(step, PlanCompiler.getDefaultName(steps.size()), null);
            if (isExport) {
                servicesByStep.put(
                        plan.header.name(),
                        mesh.telemetry().exports().get(steps.size()).services().stream()
                                .filter(telemetryServices::contains)
                                .toList());
            }
            steps.add(plan);
            failureLabels.add((isExport ? "export " : "report ") + plan.header.name());
        }
        servicesByStep.values().removeIf(List::isEmpty);
        List<CounterCheck> checks = new ArrayList<>();
        for (Expectation.CounterBound bound : mesh.expectation().counters()) {
            Counter counter = counters.apply(bound.counter());
            Integer max = bound.max();
            if (bound.min() > 0) {
                checks.add(new CounterCheck(
                        SpanKind.CounterTest.MINIMUM_PREFIX + bound.counter(),
                        counter.createTest(bound.min(), true),
                        true));
            }
            if (max != null) {
                checks.add(new CounterCheck(
                        SpanKind.CounterTest.MAXIMUM_PREFIX + bound.counter(),
                        counter.createTest(max + 1, true),
                        false));
            }
        }
        TelemetryPlan telemetry =
                steps.isEmpty() ? null : new TelemetryPlan("(telemetry)", steps, failureLabels, 0, steps.size());
        return new ClientPlan(
                entry,
                telemetry,
                List.copyOf(checks),
                compiler.getCalls(),
                mesh.listCriticalServices(),
                new SpanExports(Map.copyOf(servicesByStep)));
    }
}
