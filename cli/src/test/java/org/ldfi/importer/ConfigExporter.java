package org.ldfi.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;

/** Writes the replicas, timeouts and retries of a mesh as Deployments and VirtualServices, with one route for each caller and policy. */
final class ConfigExporter {
    private static final String OUTLIER_RULE = """
            ---
            kind: DestinationRule
            spec:
              host: %s
              workloadSelector: {matchLabels: {app: %s}}
              trafficPolicy:
                connectionPool: {http: {maxRetries: %d}}
                outlierDetection: {consecutive5xxErrors: %d, maxEjectionPercent: 100}
            """;
    private static final String BREAKER_PROPERTIES = """
            ---
            spring.application.name: %s
            resilience4j.circuitbreaker.instances.%s: {slidingWindowSize: %d, failureRateThreshold: 100}
            """;

    private ConfigExporter() {}

    /** {@code exportsLimits} adds DestinationRules with the retry budgets, and with the circuit breakers as outlier detection. That cannot express a threshold below the number of replicas, which goes into Resilience4j properties. */
    static Path exportResources(Mesh mesh, boolean exportsLimits, Path file) throws IOException {
        Map<String, Set<String>> routesByService = new TreeMap<>();
        Map<String, Integer> budgetsByService = new TreeMap<>();
        Map<String, Map<String, Integer>> thresholdsByCaller = new TreeMap<>();
        StringBuilder text = new StringBuilder();
        for (Mesh.Service service : mesh.services()) {
            text.append("---\n{kind: Deployment, metadata: {name: %s}, spec: {replicas: %d}}\n"
                    .formatted(service.name(), service.replicas()));
            List<Action.Call> calls = service.endpoints().stream()
                    .flatMap(endpoint -> RoundTrip.listCallSteps(endpoint.steps()).stream())
                    .map(step -> (Action.Call) step.action())
                    .toList();
            Map<String, Integer> thresholdsByCallee =
                    thresholdsByCaller.computeIfAbsent(service.name(), key -> new TreeMap<>());
            for (Action.Call call : calls) {
                routesByService
                        .computeIfAbsent(call.service(), key -> new TreeSet<>())
                        .add(formatRoute(service.name(), call));
                if (exportsLimits && call.retryBudget() != null) {
                    budgetsByService.merge(call.service(), call.retryBudget().limit(), Math::min);
                }
                if (exportsLimits && call.circuitBreaker() != null) {
                    thresholdsByCallee.merge(
                            call.service(), call.circuitBreaker().limit(), Math::min);
                }
            }
        }
        routesByService.forEach((service, routes) -> text.append(
                "---\nkind: VirtualService\nspec:\n  hosts: [" + service + "]\n  http:\n" + String.join("", routes)));
        budgetsByService.forEach((service, limit) -> text.append(
                "---\n{kind: DestinationRule, spec: {host: %s, trafficPolicy: {connectionPool: {http: {maxRetries: %d}}}}}\n"
                        .formatted(service, limit)));
        Map<String, Integer> replicaCounts =
                mesh.services().stream().collect(Collectors.toMap(Mesh.Service::name, Mesh.Service::replicas));
        thresholdsByCaller.forEach((caller, thresholds) -> thresholds.forEach((callee, threshold) -> text.append(
                threshold < replicaCounts.get(callee)
                        ? BREAKER_PROPERTIES.formatted(caller, callee, threshold)
                        : OUTLIER_RULE.formatted(
                                callee,
                                caller,
                                budgetsByService.getOrDefault(callee, 0),
                                threshold / replicaCounts.get(callee)))));
        return Files.writeString(file, text);
    }

    /** Istio has no hedging, no condition for timeouts alone, and no backoff below 1 ms. */
    private static String formatRoute(String caller, Action.Call call) {
        String match =
                "    - {match: [{sourceLabels: {app: %s}, uri: {prefix: /%s}}], ".formatted(caller, call.endpoint());
        List<String> conditions = new ArrayList<>();
        if (call.retryOn().contains(Result.UNAVAILABLE)) {
            conditions.add(call.retryOn().contains(Result.TIMEOUT) ? "gateway-error" : "connect-failure");
        }
        if (call.retryOn().contains(Result.ERROR)) {
            conditions.add("500");
        }
        if (call.attempts() == 1 || call.hedgeDelayMs() != null || conditions.isEmpty()) {
            return match + "timeout: " + call.timeoutMs() + "ms, retries: {attempts: 0}}\n";
        }
        return match
                + "retries: {attempts: %d, perTryTimeout: %dms, retryOn: '%s', backoff: %dms, retryIgnorePreviousHosts: %b}}\n"
                        .formatted(
                                call.attempts() - 1,
                                call.timeoutMs(),
                                String.join(",", conditions),
                                Math.max(1, call.backoffMs()),
                                call.failover());
    }
}
