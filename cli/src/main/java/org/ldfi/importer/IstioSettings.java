package org.ldfi.importer;

import static org.ldfi.importer.ConfigFiles.findDurationMs;
import static org.ldfi.importer.ConfigFiles.findInteger;
import static org.ldfi.importer.ConfigFiles.findNode;
import static org.ldfi.importer.ConfigFiles.findText;
import static org.ldfi.importer.ConfigFiles.formatLocation;
import static org.ldfi.importer.ConfigFiles.listItems;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.meshfile.YamlNode;

/** Reads call policies from Istio's VirtualServices and DestinationRules, with the defaults of Istio and Envoy. */
final class IstioSettings implements CallPolicy.Source {
    private static final int DEFAULT_RETRY_COUNT = 2;
    private static final String DEFAULT_RETRY_ON = "connect-failure,refused-stream,unavailable,cancelled";

    private static final int DEFAULT_CONSECUTIVE_ERROR_COUNT = 5;
    private static final int DEFAULT_MAX_EJECTION_PERCENT = 10;
    private static final String ANY_CALLER = "";

    private final Map<String, Map<String, Object>> services;
    private final Set<String> serviceNames;
    private final Collection<String> omissions;
    private final Map<String, List<YamlNode>> routesByService = new TreeMap<>();
    private final Map<List<String>, YamlNode> trafficPoliciesByCallerAndService = new HashMap<>();
    private final Map<CallerRoute, List<YamlNode>> routesByCaller = new HashMap<>();
    private final Set<YamlNode> appliedRoutes = Collections.newSetFromMap(new IdentityHashMap<>());

    /** What the routes that name a traced service in {@code sourceLabels} select. */
    private record CallerRoute(String caller, String host, String uri) {}

    IstioSettings(List<YamlNode> resources, Map<String, Map<String, Object>> services, Collection<String> omissions) {
        this.services = services;
        this.serviceNames = services.keySet();
        this.omissions = omissions;
        for (YamlNode resource : resources) {
            if (ConfigFiles.hasKind(resource, "VirtualService")) {
                addRoutes(resource);
            } else if (ConfigFiles.hasKind(resource, "DestinationRule")) {
                addTrafficPolicy(resource);
            }
        }
    }

    private void addTrafficPolicy(YamlNode resource) {
        String service =
                MeshNames.formatHostName(findText(resource, "spec", "host").orElse(""));
        if (!serviceNames.contains(service)) {
            omissions.add(formatLocation(resource) + ": this DestinationRule is for no traced service");
            return;
        }
        Optional<YamlNode> selector = findNode(resource, "spec", "workloadSelector", "matchLabels");
        Optional<String> caller = selector.isEmpty()
                ? Optional.of(ANY_CALLER)
                : findText(selector.get(), "app").map(MeshNames::formatName).filter(serviceNames::contains);
        if (caller.isEmpty()) {
            omissions.add(formatLocation(resource)
                    + ": the 'workloadSelector' of this DestinationRule has no traced service as its 'app'");
            return;
        }
        listItems(resource, "spec", "subsets").stream()
                .flatMap(subset -> findNode(subset, "trafficPolicy").stream())
                .forEach(node -> omissions.add(formatLocation(node) + ": a subset's 'trafficPolicy' is not imported"));
        findNode(resource, "spec", "trafficPolicy").ifPresent(trafficPolicy -> {
            trafficPoliciesByCallerAndService.put(List.of(caller.get(), service), trafficPolicy);
            ConfigFiles.reportKeys(
                    trafficPolicy,
                    omissions,
                    "outlierDetection.failurePercentageThreshold",
                    "portLevelSettings",
                    "connectionPool.tcp.connectTimeout");
        });
    }

    private void addRoutes(YamlNode resource) {
        List<String> gateways = listItems(resource, "spec", "gateways").stream()
                .map(YamlNode::asString)
                .toList();
        List<String> hostServices = listItems(resource, "spec", "hosts").stream()
                .map(host -> MeshNames.formatHostName(host.asString()))
                .filter(serviceNames::contains)
                .toList();
        listItems(resource, "spec", "hosts")
                .forEach(host -> addCallerRoutes(resource, MeshNames.formatHostName(host.asString())));
        if (hostServices.isEmpty() || !(gateways.isEmpty() || gateways.contains("mesh"))) {
            omissions.add(
                    formatLocation(resource) + ": this VirtualService is for a gateway, or for no traced service");
            return;
        }
        for (YamlNode route : listItems(resource, "spec", "http")) {
            hostServices.forEach(service -> routesByService
                    .computeIfAbsent(service, key -> new ArrayList<>())
                    .add(route));
            Stream.of("fault", "mirror", "mirrors", "delegate")
                    .filter(key -> route.findValue(key) != null)
                    .forEach(key ->
                            omissions.add(formatLocation(route) + ": the route's '" + key + "' is not imported"));
        }
    }

    private void addCallerRoutes(YamlNode resource, String host) {
        for (YamlNode route : listItems(resource, "spec", "http")) {
            for (YamlNode match : listItems(route, "match")) {
                findSourceService(match)
                        .ifPresent(caller -> routesByCaller
                                .computeIfAbsent(
                                        new CallerRoute(
                                                caller,
                                                host,
                                                findUri(match)
                                                        .map(MeshNames::formatName)
                                                        .orElse("")),
                                        key -> new ArrayList<>())
                                .add(route));
            }
        }
    }

    /**
     * Returns the settings of the routes that name a traced caller, by a text that starts with that caller. Call it after {@link #findPolicy}.
     * It adds those to the omissions that were merged or apply to no call, as for a fallback that no trace has exercised.
     */
    Map<String, String> describeCallerRoutes() {
        Map<String, String> settingsByRoute = new TreeMap<>();
        routesByCaller.forEach((key, routes) -> {
            String route = key.caller() + ": no step has exactly its route to " + key.host()
                    + (key.uri().isEmpty() ? "" : "." + key.uri()) + ", which has ";
            Set<String> settings = routes.stream()
                    .map(node -> readRoute(node, false).describeRetries())
                    .collect(Collectors.toCollection(TreeSet::new));
            settingsByRoute.put(route, String.join(" or ", settings));
            if (settings.size() > 1 || routes.stream().noneMatch(appliedRoutes::contains)) {
                omissions.add(route + settingsByRoute.get(route));
            }
        });
        return settingsByRoute;
    }

    @Override
    public Optional<CallPolicy> findPolicy(String caller, EndpointId callee) {
        String service = callee.service();
        Optional<YamlNode> trafficPolicy = Optional.ofNullable(trafficPoliciesByCallerAndService.getOrDefault(
                List.of(caller, service), trafficPoliciesByCallerAndService.get(List.of(ANY_CALLER, service))));
        boolean isHashed = trafficPolicy
                .flatMap(node -> findNode(node, "loadBalancer", "consistentHash"))
                .isPresent();
        List<YamlNode> routes = selectByUri(listMatchingRoutes(caller, service), callee.name());
        appliedRoutes.addAll(routes);
        List<CallPolicy> candidates =
                routes.stream().map(route -> readRoute(route, isHashed)).toList();
        Optional<CallPolicy> policy =
                CallPolicy.mergeRoutes(candidates, service, omissions).or(() -> trafficPolicy.map(CallPolicy::new));
        trafficPolicy.ifPresent(node -> addLimits(policy.orElseThrow(), node, caller, service));
        return policy;
    }

    /** Returns the routes that may match a request of {@code caller}, up to one that matches each of them. */
    private List<YamlNode> listMatchingRoutes(String caller, String service) {
        List<YamlNode> routes = new ArrayList<>();
        for (YamlNode route : routesByService.getOrDefault(service, List.of())) {
            List<YamlNode> matches = listItems(route, "match");
            if (matches.isEmpty()
                    || matches.stream()
                            .anyMatch(match ->
                                    findSourceService(match).orElse(caller).equals(caller))) {
                routes.add(route);
            }
            if (matches.stream()
                    .anyMatch(match -> findSourceService(match).equals(Optional.of(caller))
                            && match.asMapping().size() == 1
                            && match.getValue("sourceLabels").asMapping().size() == 1)) {
                break;
            }
        }
        return routes;
    }

    /** Returns the routes whose {@code uri} selects {@code endpointName} if one of them has no further condition, and otherwise all. */
    private List<YamlNode> selectByUri(List<YamlNode> routes, String endpointName) {
        List<YamlNode> selectedRoutes = new ArrayList<>();
        boolean isCovered = false;
        for (YamlNode route : routes) {
            List<YamlNode> matches = listItems(route, "match");
            List<YamlNode> uriMatches = matches.stream()
                    .filter(match -> matchesUri(match, endpointName))
                    .toList();
            boolean hasOnlyLiteralUris = !matches.isEmpty()
                    && matches.stream().allMatch(match -> findUri(match).isPresent());
            if (!uriMatches.isEmpty() || (!isCovered && !hasOnlyLiteralUris)) {
                selectedRoutes.add(route);
            }
            isCovered |= uriMatches.stream()
                    .anyMatch(match -> match.asMapping().size()
                            == (findSourceService(match).isPresent() ? 2 : 1));
        }
        return isCovered ? selectedRoutes : routes;
    }

    private static Optional<String> findUri(YamlNode match) {
        return findText(match, "uri", "prefix")
                .or(() -> findText(match, "uri", "exact"))
                .filter(uri -> uri.length() > 1);
    }

    private static boolean matchesUri(YamlNode match, String endpointName) {
        String path = endpointName.replaceFirst("^(?:get|head|post|put|patch|delete|options)-", "");
        boolean isPrefix = findNode(match, "uri", "prefix").isPresent();
        return findUri(match)
                .map(MeshNames::formatName)
                .filter(uri -> path.equals(uri) || (isPrefix && path.startsWith(uri + "-")))
                .isPresent();
    }

    private Optional<String> findSourceService(YamlNode match) {
        return findText(match, "sourceLabels", "app").map(MeshNames::formatName).filter(serviceNames::contains);
    }

    private static CallPolicy readRoute(YamlNode route, boolean isHashed) {
        CallPolicy policy = new CallPolicy(route);
        // A policy without 'attempts' disables the retries.
        policy.attemptCount = 1
                + findNode(route, "retries")
                        .map(retries -> retries.readInteger("attempts", 0, MeshLimits.MAX_ATTEMPTS - 1, 0))
                        .orElse(DEFAULT_RETRY_COUNT);
        policy.retriedResults = EnvoyRetries.listRetriedResults(
                findText(route, "retries", "retryOn").orElse(DEFAULT_RETRY_ON));
        policy.hasFailover = findNode(route, "retries", "retryIgnorePreviousHosts")
                .map(YamlNode::asBoolean)
                .orElse(!isHashed);
        policy.totalTimeoutMs = findDurationMs(route, "timeout").orElse(CallPolicy.NO_TIMEOUT_MS);
        policy.attemptTimeoutMs = findDurationMs(route, "retries", "perTryTimeout")
                .filter(timeoutMs -> policy.attemptCount > 1)
                .orElse(CallPolicy.NO_TIMEOUT_MS);
        EnvoyRetries.setBackoff(policy, findDurationMs(route, "retries", "backoff"));
        return policy;
    }

    /** Istio has no limit by default, and 0 selects the default. */
    private void addLimits(CallPolicy policy, YamlNode trafficPolicy, String caller, String service) {
        findNode(trafficPolicy, "retryBudget")
                .map(budget -> findInteger(budget, "minRetryConcurrency")
                        .filter(count -> count > 0)
                        .orElse(EnvoyRetries.DEFAULT_CONCURRENT_RETRY_COUNT))
                .or(() -> findInteger(trafficPolicy, "connectionPool", "http", "maxRetries"))
                .filter(count -> count > 0 && policy.attemptCount > 1)
                .ifPresent(count -> {
                    policy.addLimit(CallLimit.RETRY_BUDGET, caller, service, count, trafficPolicy);
                    omissions.add(CallLimit.describeConcurrentBudget(trafficPolicy));
                });
        findMaxCallCount(trafficPolicy)
                .ifPresent(count -> policy.addLimit(CallLimit.BULKHEAD, caller, service, count, trafficPolicy));
        findNode(trafficPolicy, "outlierDetection")
                .ifPresent(detection -> countEjectingFailures(detection, service)
                        .ifPresent(count ->
                                policy.addLimit(CallLimit.CIRCUIT_BREAKER, caller, service, count, detection)));
    }

    /** Under HTTP/1.1, which is the pessimistic case, a connection carries one call, and the others wait in the queue. */
    private Optional<Integer> findMaxCallCount(YamlNode trafficPolicy) {
        Optional<Integer> connectionCount = findPoolLimit(trafficPolicy, "tcp", "maxConnections");
        Optional<Integer> pendingCount = findPoolLimit(trafficPolicy, "http", "http1MaxPendingRequests");
        if (connectionCount.isPresent() || pendingCount.isPresent()) {
            omissions.add(
                    formatLocation(trafficPolicy) + ": a call never waits for a connection of the 'connectionPool'");
        }
        return Stream.of(
                        findPoolLimit(trafficPolicy, "http", "http2MaxRequests"),
                        connectionCount.flatMap(
                                count -> pendingCount.map(pending -> Math.min(MeshLimits.MAX_NUMBER, count + pending))))
                .flatMap(Optional::stream)
                .min(Integer::compare);
    }

    private static Optional<Integer> findPoolLimit(YamlNode trafficPolicy, String protocol, String key) {
        return findInteger(trafficPolicy, "connectionPool", protocol, key).filter(count -> count > 0);
    }

    /**
     * Returns the fewest failed attempts that eject every replica of {@code service}. Only then does the sidecar refuse a call. Envoy before
     * 1.28 ejects a further host while fewer than {@code maxEjectionPercent} are ejected, which is the pessimistic rule.
     */
    private Optional<Integer> countEjectingFailures(YamlNode detection, String service) {
        long replicaCount = CallPolicy.getNumber(services.getOrDefault(service, Map.of()), "replicas");
        int maxPercent = findInteger(detection, "maxEjectionPercent")
                .filter(percent -> percent > 0)
                .orElse(DEFAULT_MAX_EJECTION_PERCENT);
        boolean isSplit = findNode(detection, "splitExternalLocalOriginErrors")
                .map(YamlNode::asBoolean)
                .orElse(false);
        Optional<Integer> failureCount = Stream.of(
                        findInteger(detection, "consecutive5xxErrors").orElse(DEFAULT_CONSECUTIVE_ERROR_COUNT),
                        findInteger(detection, "consecutiveGatewayErrors").orElse(0),
                        findInteger(detection, "consecutiveErrors").orElse(0),
                        isSplit
                                ? findInteger(detection, "consecutiveLocalOriginFailures")
                                        .orElse(DEFAULT_CONSECUTIVE_ERROR_COUNT)
                                : 0)
                .filter(count -> count > 0)
                .min(Integer::compare)
                // Below minHealthPercent, the sidecar uses the ejected hosts again.
                .filter(count -> 100 * (replicaCount - 1) < maxPercent * replicaCount
                        && findInteger(detection, "minHealthPercent").orElse(0) == 0)
                .map(count -> (int) Math.min(MeshLimits.MAX_NUMBER, count * replicaCount));
        omissions.add(formatLocation(detection)
                + (failureCount.isPresent()
                        ? ": 'outlierDetection' became a 'circuit_breaker' that opens after the fewest failures that eject every replica"
                        : ": this 'outlierDetection' refuses no call, and its choice of the replica is not imported"));
        return failureCount;
    }
}
