package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.meshfile.YamlTreeBuilder;

/** Selects the routes of VirtualServices that a call may take, and reads their retries and timeouts. */
final class IstioRoutes {
    private static final int DEFAULT_RETRY_COUNT = 2;
    private static final String DEFAULT_RETRY_ON = "connect-failure,refused-stream,unavailable,cancelled";

    /**
     * @param host empty for the one that the caller addresses
     * @param subset empty for all pods
     */
    record Destination(String host, String subset) {
        static final Destination DEFAULT = new Destination("", "");

        Set<String> listHosts(TracedCall call) {
            return host.isEmpty() ? call.hosts() : Set.of(host);
        }
    }

    /** What the routes that name a traced service in {@code sourceLabels} select. */
    private record CallerRoute(String caller, String host, String uri) {}

    private final KubernetesCluster cluster;
    private final IstioRules virtualServices;
    private final Set<String> serviceNames;
    private final Collection<String> omissions;
    /** The {@code defaultHttpRetryPolicy} of each mesh configuration. */
    private final List<ConfigNode> defaultRetries = new ArrayList<>();

    private final Set<ConfigNode> usedRoutes = new LinkedHashSet<>();

    IstioRoutes(
            List<ConfigNode> documents,
            KubernetesCluster cluster,
            Set<String> serviceNames,
            Collection<String> omissions) {
        this.cluster = cluster;
        this.serviceNames = serviceNames;
        this.omissions = omissions;
        virtualServices = new IstioRules(
                documents.stream()
                        .filter(document -> document.hasKind("VirtualService"))
                        .toList(),
                resource -> resource.listTexts("spec", "hosts"),
                cluster);
        documents.stream()
                .flatMap(document -> findMeshConfig(document).stream())
                .forEach(config -> {
                    config.findNode("defaultHttpRetryPolicy").ifPresent(defaultRetries::add);
                    config.ignoreKeys(
                            "defaultHttpRetryPolicy",
                            "accessLogFile",
                            "enableTracing",
                            "enablePrometheusMerge",
                            "defaultProviders",
                            "extensionProviders",
                            "trustDomain");
                    config.reportUnreadKeys("mesh configuration", omissions);
                });
    }

    /** Finds Istio's {@code MeshConfig} in an IstioOperator, in the values of its Helm chart, or in its ConfigMap. */
    static Optional<ConfigNode> findMeshConfig(ConfigNode document) {
        if (document.hasKind("ConfigMap")
                && document.getText("metadata", "name").startsWith("istio")) {
            return document.findNode("data", "mesh")
                    .map(ConfigNode::getYaml)
                    .flatMap(
                            // The padding keeps the line numbers of a block scalar.
                            text ->
                                    YamlTreeBuilder.parseAll(
                                                    "\n".repeat(text.line()) + text.asString(), text.sourceName())
                                            .stream()
                                            .findFirst()
                                            .map(ConfigNode::new));
        }
        return document.hasKind("IstioOperator")
                ? document.findNode("spec", "meshConfig").or(() -> document.findNode("spec", "values", "meshConfig"))
                : document.findNode("meshConfig");
    }

    private static boolean isForSidecars(ConfigNode node) {
        return node.listTexts("gateways").isEmpty()
                || node.listTexts("gateways").contains("mesh");
    }

    IstioRules.Selection selectVirtualServices(TracedCall call) {
        List<String> services = Stream.concat(
                        call.hosts().stream().map(cluster::resolveHost),
                        Stream.of(call.callee().service()))
                .toList();
        return virtualServices.selectRules(
                call,
                call.hosts(),
                services,
                resource -> resource.findNode("spec")
                        .filter(spec -> isForSidecars(spec) && spec.hasNode("http"))
                        .isPresent());
    }

    /** Returns the routes of {@code virtualService} that may forward a request of {@code call}. */
    List<ConfigNode> selectRoutes(ConfigNode virtualService, TracedCall call) {
        List<ConfigNode> routes = virtualService.listItems("spec", "http");
        boolean mayRewrite = routes.stream().anyMatch(route -> route.hasNode("rewrite"));
        List<ConfigNode> selected = call.lines().stream()
                .map(line -> mayRewrite ? line.toLineBeforeRewrite() : line)
                .flatMap(line ->
                        Match.selectFirstMatches(routes, route -> matchRoute(route, call.caller(), line)).stream())
                .distinct()
                .filter(route -> !route.hasNode("redirect") && !route.hasNode("directResponse"))
                .toList();
        if (selected.isEmpty()) {
            omissions.add(
                    virtualService.formatLocation() + ": no route of this VirtualService matches the traced calls of "
                            + call.callee() + ", so they get no retries");
        }
        return selected;
    }

    private Match matchRoute(ConfigNode route, String caller, RequestLine line) {
        return route.listItems("match").stream()
                .map(match -> matchRequest(match, caller, line))
                .max(Comparator.naturalOrder())
                .orElse(Match.YES);
    }

    private Match matchRequest(ConfigNode match, String caller, RequestLine line) {
        match.ignoreKeys("name", "statPrefix");
        TextMatcher path =
                TextMatcher.ofPath(line, match.findBoolean("ignoreUriCase").orElse(false));
        return Match.ofAll(
                match.findNode("uri").map(path::matchCondition).orElse(Match.YES),
                match.findNode("method")
                        .map(TextMatcher.ofMethod(line)::matchCondition)
                        .orElse(Match.YES),
                cluster.matchLabels(caller, match.readLabels("sourceLabels")),
                match.findText("sourceNamespace")
                        .map(namespace -> cluster.matchNamespace(caller, namespace))
                        .orElse(Match.YES),
                Match.of(isForSidecars(match)),
                match.hasUnreadKeys() ? Match.MAYBE : Match.YES);
    }

    /** Returns the destinations of {@code route} that may lead to {@code service}, which are all with a weight if none has its name. */
    List<Destination> listDestinations(ConfigNode route, String namespace, String service) {
        List<ConfigNode> items = route.listItems("route");
        List<Destination> destinations = new ArrayList<>();
        for (ConfigNode item : items) {
            item.ignoreKeys("headers");
            item.findNode("destination").ifPresent(node -> node.ignoreKeys("port"));
            Destination destination = new Destination(
                    ServiceHost.addNamespace(item.getText("destination", "host"), namespace),
                    item.getText("destination", "subset"));
            if (item.findCount("weight").orElse(0) > 0 || items.size() == 1) {
                destinations.add(destination);
            }
        }
        List<Destination> named = destinations.stream()
                .filter(destination -> cluster.resolveHost(destination.host()).equals(service))
                .toList();
        return named.isEmpty() ? (destinations.isEmpty() ? List.of(Destination.DEFAULT) : destinations) : named;
    }

    /** Returns the policies that {@code route} may have, or without one those of Istio's default route. {@code origin} stands for the latter. */
    List<CallPolicy> readPolicies(Optional<ConfigNode> route, ConfigNode origin, boolean isHashed, TracedCall call) {
        route.ifPresent(usedRoutes::add);
        Optional<ConfigNode> ownRetries = route.flatMap(node -> node.findNode("retries"));
        List<Optional<ConfigNode>> alternatives = ownRetries.isPresent() || defaultRetries.isEmpty()
                ? List.of(ownRetries)
                : defaultRetries.stream().map(Optional::of).toList();
        List<CallPolicy> policies = new ArrayList<>();
        for (Optional<ConfigNode> retries : alternatives) {
            CallPolicy policy = readRoute(route.or(() -> retries).orElse(origin), retries);
            policy.retriedResults = EnvoyRetries.listRetriedResults(
                    retries.flatMap(node -> node.findText("retryOn")).orElse(DEFAULT_RETRY_ON), call);
            policy.hasFailover = retries.flatMap(node -> node.findBoolean("retryIgnorePreviousHosts"))
                    .orElse(!isHashed);
            EnvoyRetries.reportUnusedRetries(policy, omissions);
            policies.add(policy);
        }
        return policies;
    }

    private static CallPolicy readRoute(ConfigNode route, Optional<ConfigNode> retries) {
        CallPolicy policy = new CallPolicy(route);
        // A policy without 'attempts' disables the retries.
        policy.attemptCount = 1
                + retries.map(node -> node.findInteger(0, MeshLimits.MAX_ATTEMPTS - 1, "attempts")
                                .orElse(0))
                        .orElse(DEFAULT_RETRY_COUNT);
        policy.totalTimeoutMs = route.findDurationMs("timeout").orElse(CallPolicy.NO_TIMEOUT_MS);
        policy.attemptTimeoutMs = retries.flatMap(node -> node.findDurationMs("perTryTimeout"))
                .filter(timeoutMs -> policy.attemptCount > 1)
                .orElse(CallPolicy.NO_TIMEOUT_MS);
        EnvoyRetries.setBackoff(policy, retries.flatMap(node -> node.findDurationMs("backoff")));
        return policy;
    }

    void reportUnusedSettings() {
        for (ConfigNode route : usedRoutes) {
            route.ignoreKeys("name", "headers", "rewrite", "corsPolicy");
            route.reportUnreadKeys("route", omissions);
        }
        defaultRetries.forEach(retries -> retries.reportUnreadKeys("default retry policy", omissions));
        for (ConfigNode resource : virtualServices.getResources()) {
            if (resource.listItems("spec", "http").stream().noneMatch(usedRoutes::contains)) {
                omissions.add(resource.formatLocation()
                        + ": this VirtualService is for a gateway, or for no traced HTTP call through a sidecar");
            } else {
                resource.findNode("spec").ifPresent(spec -> {
                    spec.ignoreKeys("http");
                    spec.reportUnreadKeys("VirtualService", omissions);
                });
            }
        }
    }

    /**
     * Returns the settings of the routes that name a traced caller, by a text that starts with that caller. Call it after {@link #readPolicies}.
     * It adds those to the omissions that were merged or apply to no call, as for a fallback that no trace has exercised.
     */
    Map<String, String> describeCallerRoutes() {
        Map<CallerRoute, List<ConfigNode>> routesByCaller = new HashMap<>();
        for (ConfigNode resource : virtualServices.getResources()) {
            for (ConfigNode route : resource.listItems("spec", "http")) {
                for (ConfigNode match : route.listItems("match")) {
                    String caller = MeshNames.formatName(match.getText("sourceLabels", "app"));
                    String uri = match.findText("uri", "prefix")
                            .or(() -> match.findText("uri", "exact"))
                            .filter(text -> text.length() > 1)
                            .map(MeshNames::formatName)
                            .orElse("");
                    resource.listTexts("spec", "hosts").stream()
                            .filter(host -> serviceNames.contains(caller))
                            .forEach(host -> routesByCaller
                                    .computeIfAbsent(
                                            new CallerRoute(caller, MeshNames.formatHostName(host), uri),
                                            key -> new ArrayList<>())
                                    .add(route));
                }
            }
        }
        Map<String, String> settingsByRoute = new TreeMap<>();
        routesByCaller.forEach((key, routes) -> {
            String route = key.caller() + ": no step has exactly its route to " + key.host()
                    + (key.uri().isEmpty() ? "" : "." + key.uri()) + ", which has ";
            Set<String> settings = routes.stream()
                    .map(node -> readRoute(node, node.findNode("retries")).describeRetries())
                    .collect(Collectors.toCollection(TreeSet::new));
            settingsByRoute.put(route, String.join(" or ", settings));
            if (settings.size() > 1 || routes.stream().noneMatch(usedRoutes::contains)) {
                omissions.add(route + settingsByRoute.get(route));
            }
        });
        return settingsByRoute;
    }
}
