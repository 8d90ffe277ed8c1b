package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.importer.RequestLine.Protocol;
import org.ldfi.mesh.MeshLimits;

/** Reads call policies from the static routes and clusters of one Envoy bootstrap file. They apply to the calls of its service. */
final class EnvoySettings implements CallPolicy.Source {
    private static final long DEFAULT_TIMEOUT_MS = 15_000;
    private static final int DEFAULT_RETRY_COUNT = 1;

    private record VirtualHost(ConfigNode node, ConfigNode manager, List<ConfigNode> routes) {}

    private final Set<String> serviceNames;
    private final Collection<String> omissions;
    private final Optional<String> owner;
    private final Map<String, ConfigNode> clustersByName = new HashMap<>();
    private final Map<String, Optional<String>> servicesByCluster = new HashMap<>();
    private final List<VirtualHost> virtualHosts = new ArrayList<>();
    /** The values that a call has used, with the name of each. */
    private final Map<ConfigNode, String> usedSections = new LinkedHashMap<>();

    EnvoySettings(ConfigNode bootstrap, Set<String> serviceNames, Collection<String> omissions) {
        this.serviceNames = serviceNames;
        this.omissions = omissions;
        List<ConfigNode> managers = bootstrap.listItems("static_resources", "listeners").stream()
                .flatMap(listener -> Stream.concat(
                        listener.listItems("filter_chains").stream(),
                        listener.findNode("default_filter_chain").stream()))
                .flatMap(chain -> chain.listItems("filters").stream())
                .flatMap(filter -> filter.findNode("typed_config").or(() -> filter.findNode("config")).stream())
                .toList();
        Stream<String> tracedNames = managers.stream()
                .flatMap(manager -> manager.findText("tracing", "provider", "typed_config", "service_name").stream());
        owner = ConfigFiles.findOwner(
                bootstrap, Stream.concat(tracedNames, bootstrap.findText("node", "cluster").stream()), serviceNames);
        if (owner.isEmpty()) {
            omissions.add(ConfigFiles.describeMissingOwner(bootstrap));
        }
        bootstrap.ignoreKeys(
                "node", "admin", "static_resources", "tracing", "stats_config", "stats_sinks", "stats_flush_interval");
        usedSections.put(bootstrap, "bootstrap");
        bootstrap
                .listItems("static_resources", "clusters")
                .forEach(cluster -> clustersByName.put(cluster.getText("name"), cluster));
        managers.forEach(this::addManager);
    }

    static boolean isBootstrap(ConfigNode document) {
        return document.hasNode("static_resources");
    }

    /** Returns the service whose calls pass this proxy. */
    Optional<String> findOwner() {
        return owner;
    }

    private void addManager(ConfigNode manager) {
        usedSections.put(manager, "filter");
        manager.ignoreKeys(
                "@type",
                "stat_prefix",
                "codec_type",
                "tracing",
                "access_log",
                "generate_request_id",
                "use_remote_address");
        for (ConfigNode filter : manager.listItems("http_filters")) {
            filter.findNode("typed_config").ifPresent(config -> config.ignoreKeys("@type", "start_child_span"));
            if (!filter.getText("name").endsWith("router")) {
                filter.markUnread();
            }
        }
        manager.findNode("route_config").ifPresent(config -> {
            config.ignoreKeys("name", "virtual_hosts", "request_headers_to_add", "response_headers_to_add");
            config.listItems("virtual_hosts")
                    .forEach(host -> virtualHosts.add(new VirtualHost(host, manager, host.listItems("routes"))));
        });
    }

    /** Returns the clusters of {@code route} that get requests. One that is not in the file has no settings. */
    private static List<String> listClusterNames(ConfigNode route) {
        return Stream.concat(
                        route.findText("route", "cluster").stream(),
                        route.listItems("route", "weighted_clusters", "clusters").stream()
                                .filter(cluster -> cluster.findCount("weight").orElse(1) > 0)
                                .map(cluster -> cluster.getText("name")))
                .toList();
    }

    private static Stream<String> listAddresses(ConfigNode cluster) {
        return cluster.listItems("load_assignment", "endpoints").stream()
                .flatMap(locality -> locality.listItems("lb_endpoints").stream())
                .flatMap(endpoint -> endpoint.findText("endpoint", "address", "socket_address", "address").stream());
    }

    /** Only {@code STRICT_DNS} and service discovery give several hosts for one address. */
    private static boolean hasOneHost(ConfigNode cluster) {
        String type = cluster.findText("type").orElse("STATIC").toUpperCase(Locale.ROOT);
        return type.matches("LOGICAL_DNS|ORIGINAL_DST")
                || (type.equals("STATIC") && listAddresses(cluster).count() == 1);
    }

    private Optional<String> findService(String clusterName) {
        return servicesByCluster.computeIfAbsent(clusterName, this::resolveCluster);
    }

    private Optional<String> resolveCluster(String clusterName) {
        Stream<String> hosts =
                Stream.ofNullable(clustersByName.get(clusterName)).flatMap(EnvoySettings::listAddresses);
        return Stream.concat(Stream.of(clusterName), hosts)
                .map(MeshNames::formatHostName)
                .filter(serviceNames::contains)
                .findFirst();
    }

    /** A cluster that names no traced service may lead to the callee too, if its virtual host does. */
    private List<String> listClusterNames(ConfigNode route, VirtualHost host, TracedCall call) {
        Optional<String> service = Optional.of(call.callee().service());
        return listClusterNames(route).stream()
                .filter(name -> findService(name).equals(service)
                        || (findService(name).isEmpty()
                                && (isNamedBy(host, call)
                                        || host.routes().stream()
                                                .flatMap(other -> listClusterNames(other).stream())
                                                .map(this::findService)
                                                .anyMatch(service::equals))))
                .toList();
    }

    private static boolean isNamedBy(VirtualHost host, TracedCall call) {
        return host.node().listTexts("domains").stream()
                .anyMatch(domain -> call.hosts()
                        .contains(StringUtils.substringBefore(domain, ':').toLowerCase(Locale.ROOT)));
    }

    @Override
    public List<CallPolicy> listPolicies(TracedCall call) {
        if (call.getProtocol() == Protocol.OTHER) {
            return List.of();
        }
        List<VirtualHost> namedHosts =
                virtualHosts.stream().filter(host -> isNamedBy(host, call)).toList();
        // If no route to the callee matches, another proxy has changed the request, and each of them may apply.
        return Stream.<Supplier<List<CallPolicy>>>of(
                        () -> listPolicies(namedHosts, call, call.lines()),
                        () -> listPolicies(virtualHosts, call, call.lines()),
                        () -> listPolicies(virtualHosts, call, List.of(RequestLine.UNKNOWN)))
                .map(Supplier::get)
                .filter(policies -> !policies.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private List<CallPolicy> listPolicies(List<VirtualHost> hosts, TracedCall call, List<RequestLine> lines) {
        List<CallPolicy> policies = new ArrayList<>();
        for (VirtualHost host : hosts) {
            boolean mayRewrite = host.routes().stream()
                    .anyMatch(route ->
                            route.hasNode("route", "prefix_rewrite") || route.hasNode("route", "regex_rewrite"));
            lines.stream()
                    .map(line -> mayRewrite ? line.toLineBeforeRewrite() : line)
                    .flatMap(line -> Match.selectFirstMatches(host.routes(), route -> matchRoute(route, line)).stream())
                    .distinct()
                    .forEach(route -> listClusterNames(route, host, call)
                            .forEach(name -> policies.add(readRoute(route, host, name, call))));
        }
        return policies;
    }

    private static Match matchRoute(ConfigNode route, RequestLine line) {
        ConfigNode match = route.findNode("match").orElse(null);
        if (match == null) {
            return Match.YES;
        }
        TextMatcher path =
                TextMatcher.ofPath(line, !match.findBoolean("case_sensitive").orElse(true));
        match.findNode("safe_regex").ifPresent(regex -> regex.ignoreKeys("google_re2"));
        Match result = match.findText("prefix")
                .map(path::matchPrefix)
                .or(() -> match.findText("path").map(path::matchExactly))
                .or(() -> match.findText("safe_regex", "regex").map(path::matchRegex))
                .or(() -> match.findText("path_separated_prefix")
                        .map(prefix ->
                                Collections.max(List.of(path.matchExactly(prefix), path.matchPrefix(prefix + "/")))))
                .orElse(Match.YES);
        if (match.hasNode("grpc")) {
            result = Match.ofAll(result, line.protocol() == Protocol.GRPC ? Match.YES : Match.MAYBE);
        }
        for (ConfigNode header : match.listItems("headers")) {
            result = Match.ofAll(result, matchHeader(header, line));
        }
        return Match.ofAll(result, match.hasUnreadKeys() ? Match.MAYBE : Match.YES);
    }

    private static Match matchHeader(ConfigNode header, RequestLine line) {
        if (!header.getText("name").equals(":method")) {
            header.markUnread();
            return Match.MAYBE;
        }
        TextMatcher method = TextMatcher.ofMethod(line);
        Match result = header.findNode("string_match")
                .map(method::matchCondition)
                .or(() -> header.findText("exact_match").map(method::matchExactly))
                .orElse(Match.MAYBE);
        return header.hasUnreadKeys() ? Match.MAYBE : result;
    }

    /** A route's policy replaces that of its virtual host as a whole. */
    private CallPolicy readRoute(ConfigNode route, VirtualHost host, String clusterName, TracedCall call) {
        ConfigNode action = route.findNode("route").orElseThrow();
        Optional<ConfigNode> cluster = Optional.ofNullable(clustersByName.get(clusterName));
        markUsed(route, host.node(), cluster);
        CallPolicy policy = new CallPolicy(action);
        long streamTimeoutMs = Stream.of(
                        action.findNode("max_stream_duration", "max_stream_duration"),
                        host.manager().findNode("common_http_protocol_options", "max_stream_duration"))
                .flatMap(Optional::stream)
                .findFirst()
                .flatMap(ConfigNode::findDurationMs)
                .orElse(CallPolicy.NO_TIMEOUT_MS);
        policy.totalTimeoutMs = Math.min(
                streamTimeoutMs,
                action.hasNode("timeout")
                        ? action.findDurationMs("timeout").orElse(CallPolicy.NO_TIMEOUT_MS)
                        : DEFAULT_TIMEOUT_MS);
        action.findNode("retry_policy")
                .or(() -> host.node().findNode("retry_policy"))
                .ifPresent(retries -> readRetries(retries, call, policy));
        boolean isHashed =
                cluster.flatMap(node -> node.findText("lb_policy")).orElse("").matches("RING_HASH|MAGLEV");
        if ((isHashed && policy.hasFailover == null)
                || cluster.filter(EnvoySettings::hasOneHost).isPresent()) {
            policy.hasFailover = false;
        }
        boolean isHedged = action.findNode("hedge_policy")
                .or(() -> host.node().findNode("hedge_policy"))
                .flatMap(hedging -> hedging.findBoolean("hedge_on_per_try_timeout"))
                .orElse(false);
        if (isHedged && policy.attemptCount > 1 && policy.attemptTimeoutMs != CallPolicy.NO_TIMEOUT_MS) {
            policy.hedgeDelayMs = policy.attemptTimeoutMs;
            policy.attemptTimeoutMs = CallPolicy.NO_TIMEOUT_MS;
        }
        addLimits(policy, cluster.orElse(action), call);
        return policy;
    }

    private void markUsed(ConfigNode route, ConfigNode virtualHost, Optional<ConfigNode> cluster) {
        usedSections.put(route, "route");
        route.ignoreKeys("name", "decorator", "tracing", "request_headers_to_add", "response_headers_to_add");
        route.findNode("route")
                .ifPresent(action -> action.ignoreKeys(
                        "prefix_rewrite", "regex_rewrite", "host_rewrite_literal", "auto_host_rewrite"));
        usedSections.put(virtualHost, "virtual host");
        virtualHost.ignoreKeys("name", "routes", "request_headers_to_add", "response_headers_to_add");
        cluster.ifPresent(node -> {
            usedSections.put(node, "cluster");
            node.ignoreKeys("type", "load_assignment", "dns_lookup_family", "transport_socket");
        });
    }

    private void readRetries(ConfigNode retries, TracedCall call, CallPolicy policy) {
        String conditions = retries.getText("retry_on");
        if (conditions.contains("retriable-status-codes")) {
            conditions += "," + String.join(",", retries.listTexts("retriable_status_codes"));
        }
        if (!conditions.isEmpty()) {
            policy.attemptCount = 1
                    + retries.findInteger(0, MeshLimits.MAX_ATTEMPTS - 1, "num_retries")
                            .orElse(DEFAULT_RETRY_COUNT);
        }
        policy.retriedResults = EnvoyRetries.listRetriedResults(conditions, call);
        // The traces do not show whether a request has the headers that its retry needs.
        retries.findNode("retriable_request_headers").ifPresent(headers -> {
            policy.retriedResults = List.of();
            headers.markUnread();
        });
        EnvoyRetries.reportUnusedRetries(policy, omissions);
        policy.attemptTimeoutMs = retries.findDurationMs("per_try_timeout").orElse(CallPolicy.NO_TIMEOUT_MS);
        EnvoyRetries.setBackoff(policy, retries.findDurationMs("retry_back_off", "base_interval"));
        policy.maxBackoffMs =
                retries.findDurationMs("retry_back_off", "max_interval").orElse(policy.maxBackoffMs);
        // Without this predicate, the load balancer may select the failed host again.
        for (ConfigNode predicate : retries.listItems("retry_host_predicate")) {
            if (predicate.getText("name").endsWith("previous_hosts")) {
                policy.hasFailover = true;
                predicate.ignoreKeys("typed_config");
            } else {
                predicate.markUnread();
            }
        }
    }

    private void addLimits(CallPolicy policy, ConfigNode cluster, TracedCall call) {
        ConfigNode thresholds = cluster.listItems("circuit_breakers", "thresholds").stream()
                .filter(item -> item.findText("priority").orElse("DEFAULT").equalsIgnoreCase("DEFAULT"))
                .findFirst()
                .orElse(cluster);
        thresholds
                .findCount("max_requests")
                .ifPresent(count -> policy.addLimit(CallLimit.BULKHEAD, call, count, thresholds));
        if (policy.attemptCount > 1) {
            Optional<Integer> retryCount = thresholds.hasNode("retry_budget")
                    ? thresholds.findCount("retry_budget", "min_retry_concurrency")
                    : thresholds.findCount("max_retries");
            policy.addLimit(
                    CallLimit.RETRY_BUDGET,
                    call,
                    retryCount.orElse(EnvoyRetries.DEFAULT_CONCURRENT_RETRY_COUNT),
                    thresholds);
            omissions.add(CallLimit.describeConcurrentBudget(thresholds));
        }
    }

    @Override
    public void reportUnusedSettings() {
        usedSections.forEach((node, name) -> node.reportUnreadKeys(name, omissions));
        virtualHosts.stream()
                .flatMap(host -> host.routes().stream())
                .filter(route -> route.hasNode("route") && !usedSections.containsKey(route))
                .forEach(route -> omissions.add(route.formatLocation()
                        + (listClusterNames(route).stream()
                                        .anyMatch(name -> findService(name).isPresent())
                                ? ": no traced call takes this route"
                                : ": the cluster of this route is no traced service")));
    }
}
