package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.importer.IstioRoutes.Destination;
import org.ldfi.importer.RequestLine.Protocol;

/** Gives the policies that the sidecar of a caller may apply, from Istio's resources and defaults. */
final class IstioSettings implements CallPolicy.Source {
    /**
     * One way on which a sidecar may forward a call.
     *
     * @param route empty for Istio's default route
     * @param hasRetries false if the sidecar forwards only TCP, or no route is known
     */
    private record Forwarding(
            ConfigNode origin, Optional<ConfigNode> route, boolean hasRetries, Destination destination) {}

    /** A gateway has routes of its own, which are not imported. */
    private static final Pattern GATEWAY_NAME = Pattern.compile("istio-\\w*gateway.*");

    private final KubernetesCluster cluster;
    private final KubernetesSettings workloads;
    private final Map<String, Map<String, Object>> services;
    private final Collection<String> omissions;
    private final IstioRoutes routes;
    private final IstioRules destinationRules;
    private final Map<String, Match> sidecarsByCaller = new HashMap<>();
    private final Set<ConfigNode> usedRules = new HashSet<>();

    IstioSettings(
            List<ConfigNode> documents,
            KubernetesCluster cluster,
            KubernetesSettings workloads,
            Map<String, Map<String, Object>> services,
            Collection<String> omissions) {
        this.cluster = cluster;
        this.workloads = workloads;
        this.services = services;
        this.omissions = omissions;
        routes = new IstioRoutes(documents, cluster, services.keySet(), omissions);
        destinationRules = new IstioRules(
                documents.stream()
                        .filter(document -> document.hasKind("DestinationRule"))
                        .toList(),
                rule -> List.of(rule.getText("spec", "host")),
                cluster);
    }

    /**
     * Decides which callers have a sidecar. Call it first.
     *
     * @param tracedSidecars as {@link TraceProfile#sidecarsByService}
     */
    void detectSidecars(Collection<TracedCall> calls, Map<String, Boolean> tracedSidecars) {
        calls.stream().collect(Collectors.groupingBy(TracedCall::caller)).forEach((caller, callerCalls) -> {
            boolean hasRule = callerCalls.stream()
                    .anyMatch(call ->
                            !routes.selectVirtualServices(call).resources().isEmpty()
                                    || !selectRules(call, Set.of(), rule -> true)
                                            .resources()
                                            .isEmpty());
            Optional<Match> declared = cluster.findSidecar(caller);
            Match match = declared.orElse(Match.of(hasRule));
            if (!tracedSidecars.getOrDefault(
                    caller, !GATEWAY_NAME.matcher(caller).matches())) {
                match = Match.NO;
            } else if (tracedSidecars.containsKey(caller)) {
                match = declared.equals(Optional.of(Match.NO)) || cluster.hasOutboundExceptions(caller)
                        ? Match.MAYBE
                        : Match.YES;
            } else if (hasRule && declared.isEmpty()) {
                omissions.add(
                        "a caller whose pods and Namespace have no label for injection is assumed to have an Istio sidecar if a rule applies to one of its calls");
            } else if (hasRule && match == Match.NO) {
                omissions.add(caller + " has no Istio sidecar, so no rule applies to its calls");
            }
            sidecarsByCaller.put(caller, match == Match.MAYBE && !hasRule ? Match.NO : match);
        });
    }

    /** Returns the rules for a request to {@code hosts} or, without any, those for every host of the callee. */
    private IstioRules.Selection selectRules(TracedCall call, Set<String> hosts, Predicate<ConfigNode> filter) {
        // A callee that only peer.service names has the rules of its host.
        Stream<String> names = Stream.concat(hosts.stream(), call.hosts().stream())
                .map(cluster::resolveHost)
                .filter(name -> !services.containsKey(name));
        return destinationRules.selectRules(
                call,
                hosts,
                Stream.concat(Stream.of(call.callee().service()), names).toList(),
                filter);
    }

    private List<Forwarding> listForwardings(TracedCall call) {
        if (sidecarsByCaller.getOrDefault(call.caller(), Match.NO) == Match.NO) {
            return List.of();
        }
        String service = call.callee().service();
        Protocol protocol = call.getProtocol();
        Match hasHttpPort = cluster.matchHttpPort(call);
        boolean mayBeHttp = protocol != Protocol.OTHER && protocol != Protocol.HTTPS && hasHttpPort != Match.NO;
        IstioRules.Selection virtualServices =
                mayBeHttp ? routes.selectVirtualServices(call) : new IstioRules.Selection(List.of(), false);
        List<Forwarding> forwardings = new ArrayList<>();
        for (ConfigNode resource : virtualServices.resources()) {
            List<ConfigNode> selectedRoutes = routes.selectRoutes(resource, call);
            if (selectedRoutes.isEmpty()) {
                forwardings.add(new Forwarding(resource, Optional.empty(), false, Destination.DEFAULT));
            }
            selectedRoutes.forEach(route -> routes.listDestinations(route, Workload.getNamespace(resource), service)
                    .forEach(destination -> forwardings.add(
                            new Forwarding(route, Optional.of(route), !route.hasNode("delegate"), destination))));
            selectedRoutes.forEach(route -> route.findNode("delegate").ifPresent(ConfigNode::markUnread));
        }
        if (!virtualServices.isCertain()) {
            // Only a host in Istio's registry has the default route.
            Stream.of(
                            virtualServices.resources().stream(),
                            selectRules(call, Set.of(), rule -> true).resources().stream(),
                            cluster.listResources(service))
                    .flatMap(resources -> resources)
                    .findFirst()
                    .ifPresent(origin -> forwardings.add(new Forwarding(
                            origin, Optional.empty(), mayBeHttp && protocol != Protocol.UNKNOWN, Destination.DEFAULT)));
        }
        if (hasHttpPort == Match.MAYBE && !forwardings.isEmpty()) {
            forwardings.add(new Forwarding(forwardings.get(0).origin(), Optional.empty(), false, Destination.DEFAULT));
        }
        return forwardings;
    }

    /** Returns the definitions that the subset may have. Istio merges those of all rules for a host. */
    private List<ConfigNode> listSubsetNodes(TracedCall call, Destination destination) {
        String subset = destination.subset();
        Function<ConfigNode, Stream<ConfigNode>> finder = rule -> rule.listItems("spec", "subsets").stream()
                .filter(node -> node.getText("name").equals(subset));
        List<ConfigNode> rules = subset.isEmpty()
                ? List.of()
                : selectRules(
                                call,
                                destination.listHosts(call),
                                rule -> finder.apply(rule).findAny().isPresent())
                        .resources();
        usedRules.addAll(rules);
        return rules.stream().flatMap(finder).toList();
    }

    /** Returns the labels of each set of pods to which {@code call} and its retries may be confined. No labels stand for all pods. */
    List<Map<String, String>> listSubsetLabels(TracedCall call) {
        List<Destination> destinations =
                listForwardings(call).stream().map(Forwarding::destination).toList();
        List<Map<String, String>> subsets = (destinations.isEmpty() ? List.of(Destination.DEFAULT) : destinations)
                .stream()
                        .flatMap(destination -> listSelectors(call, destination))
                        .filter(labels -> workloads.hasReplicas(call.callee().service(), labels))
                        .toList();
        return subsets.isEmpty() ? List.of(Map.of()) : subsets;
    }

    private Stream<Map<String, String>> listSelectors(TracedCall call, Destination destination) {
        Stream<Map<String, String>> subsets = destination.subset().isEmpty()
                ? Stream.of(Map.of())
                : listSubsetNodes(call, destination).stream().map(node -> node.readLabels("labels"));
        return subsets.flatMap(
                labels -> cluster.listSelectors(call.callee().service(), destination.listHosts(call), labels));
    }

    /** The replicas of each service must be final. */
    @Override
    public List<CallPolicy> listPolicies(TracedCall call) {
        List<CallPolicy> policies = new ArrayList<>();
        for (Forwarding forwarding : listForwardings(call)) {
            List<ConfigNode> subsets = listSubsetNodes(call, forwarding.destination());
            boolean hasKnownReplicas = forwarding.destination().subset().isEmpty()
                    || (!subsets.isEmpty()
                            && subsets.stream()
                                    .allMatch(node ->
                                            workloads.hasReplicas(call.callee().service(), node.readLabels("labels"))));
            if (!hasKnownReplicas) {
                omissions.add(
                        forwarding.origin().formatLocation()
                                + ": no DestinationRule and workload give the replicas of this route's subset, so its retries do not fail over");
            }
            Set<String> hosts = forwarding.destination().listHosts(call);
            if (cluster.hasUnknownPods(call.callee().service(), hosts)) {
                hasKnownReplicas = false;
                omissions.add("no workload is in the namespace of " + String.join(" and ", new TreeSet<>(hosts))
                        + ", so the retries of " + call.caller() + " do not fail over");
            }
            for (IstioTrafficPolicy traffic : listTrafficPolicies(call, forwarding.destination(), subsets)) {
                for (CallPolicy policy : forwarding.hasRetries()
                        ? routes.readPolicies(forwarding.route(), forwarding.origin(), traffic.isHashed(), call)
                        : List.of(new CallPolicy(forwarding.origin()))) {
                    if (!hasKnownReplicas
                            || traffic.isPassthrough()
                            || cluster.isHeadless(call.callee().service(), hosts)) {
                        policy.hasFailover = false;
                    }
                    traffic.addLimits(
                            policy,
                            call,
                            StepValues.getNumber(
                                    services.getOrDefault(call.callee().service(), Map.of()), "replicas"),
                            omissions);
                    policies.add(policy);
                }
            }
        }
        if (!policies.isEmpty() && sidecarsByCaller.get(call.caller()) == Match.MAYBE) {
            omissions.add("the manifests do not show that each call of " + call.caller() + " passes an Istio sidecar");
            policies.add(new CallPolicy(policies.get(0).origin));
        } else if (!policies.isEmpty() && cluster.mayAddressPod(call)) {
            omissions.add(call.caller() + " calls " + call.callee().service()
                    + " at an IP address that may be that of a pod, to which Istio applies no route");
            policies.add(new CallPolicy(policies.get(0).origin));
        }
        return policies;
    }

    /** A rule without a {@code trafficPolicy} is merged with the others for its host, and hides those with a lower precedence. */
    private List<IstioTrafficPolicy> listTrafficPolicies(
            TracedCall call, Destination destination, List<ConfigNode> subsets) {
        IstioRules.Selection rules =
                selectRules(call, destination.listHosts(call), rule -> rule.hasNode("spec", "trafficPolicy"));
        IstioRules.Selection allRules = selectRules(call, destination.listHosts(call), rule -> true);
        usedRules.addAll(allRules.resources());
        usedRules.addAll(rules.resources());
        List<Optional<ConfigNode>> hostPolicies = new ArrayList<>(rules.resources().stream()
                .map(rule -> rule.findNode("spec", "trafficPolicy"))
                .toList());
        if (allRules.isCertain()
                && allRules.resources().stream()
                        .noneMatch(rule -> rules.resources().stream().anyMatch(other -> hasSameHost(rule, other)))) {
            hostPolicies.clear();
        }
        if (hostPolicies.isEmpty() || !rules.isCertain()) {
            hostPolicies.add(Optional.empty());
        }
        List<Optional<ConfigNode>> subsetPolicies = subsets.isEmpty()
                ? List.of(Optional.empty())
                : subsets.stream()
                        .map(subset -> subset.findNode("trafficPolicy"))
                        .toList();
        return subsetPolicies.stream()
                .flatMap(subset -> hostPolicies.stream()
                        .flatMap(host -> IstioTrafficPolicy.listAlternatives(subset, host).stream()))
                .toList();
    }

    private boolean hasSameHost(ConfigNode first, ConfigNode second) {
        return cluster.resolveHost(first.getText("spec", "host"))
                .equals(cluster.resolveHost(second.getText("spec", "host")));
    }

    @Override
    public void reportUnusedSettings() {
        routes.reportUnusedSettings();
        for (ConfigNode rule : destinationRules.getResources()) {
            if (usedRules.contains(rule)) {
                rule.listItems("spec", "subsets").forEach(subset -> subset.ignoreKeys("name", "labels"));
                rule.findNode("spec").ifPresent(spec -> spec.reportUnreadKeys("DestinationRule", omissions));
            } else {
                omissions.add(rule.formatLocation() + ": this DestinationRule applies to no traced call");
            }
        }
    }

    /** See {@link IstioRoutes#describeCallerRoutes}. */
    Map<String, String> describeCallerRoutes() {
        return routes.describeCallerRoutes();
    }
}
