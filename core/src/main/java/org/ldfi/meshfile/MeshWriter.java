package org.ldfi.meshfile;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.CampaignScope;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Expectation;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Rule;
import org.ldfi.mesh.Step;
import org.ldfi.model.Request;

/** Converts a mesh to maps, lists and scalars in the file format, without the keys that have their default values. */
final class MeshWriter {
    private final Map<String, Object> entries = new LinkedHashMap<>();

    private MeshWriter() {}

    private MeshWriter put(String key, @Nullable Object value) {
        if (value != null) {
            entries.put(key, value);
        }
        return this;
    }

    private <T> MeshWriter putUnlessDefault(String key, @Nullable T value, @Nullable T defaultValue) {
        return value == null || value.equals(defaultValue) ? this : put(key, value);
    }

    private <T> MeshWriter putOptional(String key, @Nullable T value, Function<T, Object> converter) {
        return value == null ? this : put(key, converter.apply(value));
    }

    private <T> MeshWriter putList(String key, List<T> values, Function<T, Object> converter) {
        return values.isEmpty() ? this : put(key, convertList(values, converter));
    }

    /** Returns a new list even for no values, because the YAML library writes an alias for a repeated object. */
    private static <T> List<Object> convertList(List<T> values, Function<T, Object> converter) {
        return values.stream().map(converter).collect(Collectors.toList());
    }

    private MeshWriter putStrings(String key, List<String> values) {
        return putList(key, values, value -> value);
    }

    static Map<String, Object> toTree(MeshDocument document) {
        Mesh mesh = document.flows().get(0);
        MeshWriter services = new MeshWriter();
        mesh.services().forEach(service -> services.put(service.name(), convertService(service)));
        MeshWriter root = new MeshWriter()
                .put("version", mesh.version())
                .putUnlessDefault("network_latency_ms", mesh.networkLatencyMs(), Mesh.DEFAULT_NETWORK_LATENCY_MS)
                .putUnlessDefault("service_delay_ms", mesh.serviceDelayMs(), Mesh.DEFAULT_SERVICE_DELAY_MS)
                .putStrings("zones", mesh.zones());
        MeshWriter flows = new MeshWriter();
        for (Mesh flowMesh : document.flows()) {
            Mesh.Flow flow = flowMesh.flow();
            if (flow == null) {
                root.putEntry(flowMesh);
            } else {
                flows.put(
                        flow.name(),
                        new MeshWriter()
                                .put("owner", flow.owner())
                                .putEntry(flowMesh)
                                .putRequests(flowMesh)
                                .entries);
            }
        }
        MeshWriter scopes = new MeshWriter();
        document.scopes().forEach(scope -> scopes.put(scope.name(), convertScope(scope)));
        root.putUnlessDefault("flows", flows.entries, Map.of())
                .putUnlessDefault("scopes", scopes.entries, Map.of())
                .putUnlessDefault("telemetry", convertTelemetry(mesh.telemetry()), Map.of())
                .put("services", services.entries);
        return (mesh.flow() == null ? root.putRequests(mesh) : root).entries;
    }

    private MeshWriter putEntry(Mesh mesh) {
        return put("entry", convertStep(mesh.entry()))
                .putUnlessDefault("expect", convertExpectation(mesh.expectation()), Map.of())
                .putOptional(
                        "critical", mesh.expectation().criticalServices(), names -> convertList(names, name -> name));
    }

    private MeshWriter putRequests(Mesh mesh) {
        List<Request> requests = mesh.requests().equals(List.of(Request.EMPTY)) ? List.of() : mesh.requests();
        return putList("requests", requests, request -> new LinkedHashMap<>(request.attributes()));
    }

    private static Object convertScope(CampaignScope scope) {
        return new MeshWriter()
                .putStrings("flows", scope.flows())
                .put("given", scope.given())
                .putStrings("fault_kinds", scope.faultKinds())
                .putStrings("include", scope.include())
                .putStrings("exclude", scope.exclude())
                .put("max_faults", scope.maxFaults())
                .put("max_crashes", scope.maxCrashes())
                .entries;
    }

    private static Object convertExpectation(Expectation expectation) {
        MeshWriter counters = new MeshWriter();
        for (Expectation.CounterBound bound : expectation.counters()) {
            counters.put(
                    bound.counter(),
                    new MeshWriter().putUnlessDefault("min", bound.min(), 0).put("max", bound.max()).entries);
        }
        return new MeshWriter()
                .putResults("results", expectation.results(), Expectation.DEFAULT.results())
                .putUnlessDefault("counters", counters.entries, Map.of())
                .put("max_latency_ms", expectation.maxLatencyMs())
                .putUnlessDefault("max_attempts", new LinkedHashMap<>(expectation.maxAttempts()), Map.of())
                .entries;
    }

    private static Object convertTelemetry(Mesh.Telemetry telemetry) {
        return new MeshWriter()
                .putList(
                        "exports",
                        telemetry.exports(),
                        export -> new MeshWriter()
                                .put("services", convertList(export.services(), name -> name))
                                .put("step", convertStep(export.step()))
                                .entries)
                .putOptional("report", telemetry.report(), MeshWriter::convertStep)
                .entries;
    }

    private static Object convertService(Mesh.Service service) {
        MeshWriter endpoints = new MeshWriter();
        for (Mesh.Endpoint endpoint : service.endpoints()) {
            MeshWriter writer = new MeshWriter()
                    .putUnlessDefault("latency_ms", endpoint.latencyMs(), Mesh.Endpoint.DEFAULT_LATENCY_MS)
                    .putList("steps", endpoint.steps(), MeshWriter::convertStep)
                    .putList("rules", endpoint.rules(), MeshWriter::convertRule);
            endpoints.put(endpoint.name(), writer.entries);
        }
        return new MeshWriter()
                .put("owner", service.owner())
                .putUnlessDefault("replicas", service.replicas(), 1)
                .putUnlessDefault("critical", service.isCritical(), false)
                .putStrings("zones", service.zones())
                .putStrings("hosts", service.hosts())
                .put("endpoints", endpoints.entries)
                .entries;
    }

    private static Object convertStep(Step step) {
        MeshWriter writer = new MeshWriter();
        if (step.action() instanceof Action.Call call) {
            writer.put("call", call.getTarget())
                    .putUnlessDefault("name", step.name(), call.getTarget())
                    .putCall(call);
        } else if (step.action() instanceof Action.Parallel parallel) {
            writer.put("name", step.name())
                    .put("parallel", convertList(parallel.branches(), MeshWriter::convertStep))
                    .putUnlessDefault(
                            "min_success",
                            parallel.minSuccess(),
                            parallel.branches().size())
                    .putUnlessDefault("race", parallel.isRace(), false)
                    .putList("rules", parallel.rules(), MeshWriter::convertRule);
        } else if (step.action() instanceof Action.Increment increment) {
            writer.put("increment", increment.counter()).put("name", step.name());
        }
        MeshWriter resultMap = new MeshWriter();
        step.resultMap().forEach((from, to) -> resultMap.put(from.getLabel(), to.getLabel()));
        return writer.putOptional("when", step.when(), MeshWriter::convertCondition)
                .put("deadline_ms", step.deadlineMs())
                .putOptional("fallback", step.fallback(), MeshWriter::convertStep)
                .putResults("fallback_on", step.fallbackOn(), Result.FAILURES)
                .putUnlessDefault("map", resultMap.entries, Map.of())
                .entries;
    }

    private void putCall(Action.Call call) {
        putUnlessDefault("attempts", call.attempts(), 1)
                .putUnlessDefault("timeout_ms", call.timeoutMs(), Action.Call.DEFAULT_TIMEOUT_MS)
                .putUnlessDefault("backoff_ms", call.backoffMs(), 0)
                .putUnlessDefault(
                        "backoff_multiplier", call.backoffGrowth().multiplier().doubleValue(), 1.0)
                .putUnlessDefault("max_backoff_ms", call.backoffGrowth().maxMs(), MeshLimits.MAX_NUMBER)
                .putResults("retry_on", call.retryOn(), Result.FAILURES)
                .putUnlessDefault("failover", call.failover(), true)
                .put("replica", call.replica())
                .put("hedge_delay_ms", call.hedgeDelayMs())
                .putOptional(
                        "bulkhead",
                        call.bulkhead(),
                        bulkhead -> new MeshWriter()
                                .put("name", bulkhead.name())
                                .put("max_concurrent_calls", bulkhead.maxConcurrentCalls())
                                .entries)
                .putOptional("retry_budget", call.retryBudget(), limit -> convertLimit(limit, "limit"))
                .putOptional("circuit_breaker", call.circuitBreaker(), limit -> convertLimit(limit, "threshold"));
    }

    private static Object convertLimit(Action.CounterLimit limit, String limitKey) {
        return new MeshWriter().put("counter", limit.counter()).put(limitKey, limit.limit()).entries;
    }

    private static Object convertCondition(Condition condition) {
        if (condition instanceof Condition.AttributeIn test) {
            return new MeshWriter()
                    .put("attribute", test.attribute())
                    .put("in", convertList(test.values(), value -> value))
                    .entries;
        }
        Condition.CounterComparison test = (Condition.CounterComparison) condition;
        return new MeshWriter()
                .put("counter", test.counter())
                .put(test.isBelow() ? "below" : "at_least", test.threshold())
                .entries;
    }

    private static Object convertRule(Rule rule) {
        MeshWriter conditions = new MeshWriter();
        rule.conditions().forEach((name, results) -> conditions.putResults(name, results, null));
        return new MeshWriter()
                .put("if", conditions.entries)
                .put("result", rule.result().getLabel())
                .entries;
    }

    private MeshWriter putResults(String key, Set<Result> results, @Nullable Set<Result> defaultResults) {
        return results.equals(defaultResults) ? this : put(key, convertList(List.copyOf(results), Result::getLabel));
    }
}
