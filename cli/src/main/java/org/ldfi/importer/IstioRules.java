package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;

/** Selects the VirtualServices or the DestinationRules that may apply to a call. */
final class IstioRules {
    private static final String ROOT_NAMESPACE = "istio-system";
    /** Captures the namespace of a host in the cluster, or of a wildcard for such hosts. */
    private static final Pattern CLUSTER_HOST =
            Pattern.compile("[^.]+\\.([^.]+)\\.svc(?:\\..*)?|\\*(?:\\.svc(?:\\..*)?|(?:\\.cluster)?\\.local)?");

    /**
     * @param resources those that may apply, by their precedence
     * @param isCertain whether one of them does
     */
    record Selection(List<ConfigNode> resources, boolean isCertain) {}

    /** @param rank lower for a rule that takes precedence */
    private record Candidate(ConfigNode resource, String hostName, Match match, int rank) {}

    private record Rule(ConfigNode resource, String host) {}

    private final KubernetesCluster cluster;
    private final List<ConfigNode> resources;
    private final Map<String, List<Rule>> rulesByService = new HashMap<>();
    private final List<Rule> wildcardRules = new ArrayList<>();

    IstioRules(List<ConfigNode> resources, Function<ConfigNode, List<String>> hostReader, KubernetesCluster cluster) {
        this.cluster = cluster;
        this.resources = resources;
        for (ConfigNode resource : resources) {
            for (String host : hostReader.apply(resource)) {
                (host.startsWith("*")
                                ? wildcardRules
                                : rulesByService.computeIfAbsent(cluster.resolveHost(host), key -> new ArrayList<>()))
                        .add(new Rule(resource, host));
            }
        }
    }

    List<ConfigNode> getResources() {
        return resources;
    }

    /** Returns the rules among those that {@code filter} accepts, for a request of {@code call} to one of {@code services} at {@code hosts}. */
    Selection selectRules(TracedCall call, Set<String> hosts, List<String> services, Predicate<ConfigNode> filter) {
        List<Rule> exactRules = services.stream()
                .map(rulesByService::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(List.of());
        Map<Integer, List<Candidate>> candidatesByRank = Stream.concat(exactRules.stream(), wildcardRules.stream())
                .filter(rule -> filter.test(rule.resource()))
                .map(rule -> createCandidate(rule, call, hosts))
                .filter(candidate -> candidate.match() != Match.NO)
                .collect(Collectors.groupingBy(Candidate::rank, TreeMap::new, Collectors.toList()));
        Set<ConfigNode> selected = new LinkedHashSet<>();
        for (List<Candidate> candidates : candidatesByRank.values()) {
            candidates.stream()
                    .filter(candidate -> candidates.stream()
                            .noneMatch(other -> other.match() == Match.YES
                                    && other.hostName().equalsIgnoreCase(candidate.hostName())
                                    && isOlder(other.resource(), candidate.resource())))
                    .forEach(candidate -> selected.add(candidate.resource()));
            if (candidates.stream().anyMatch(candidate -> candidate.match() == Match.YES)) {
                return new Selection(List.copyOf(selected), true);
            }
        }
        return new Selection(List.copyOf(selected), false);
    }

    /** Of two rules for one host in one namespace, Istio uses the older. Only exported resources have their age. */
    private static boolean isOlder(ConfigNode first, ConfigNode second) {
        String time = first.getText("metadata", "creationTimestamp");
        return !time.isEmpty()
                && time.compareTo(second.getText("metadata", "creationTimestamp")) < 0
                && Workload.getNamespace(first).equals(Workload.getNamespace(second));
    }

    /** A rule in the caller's namespace takes precedence, then one with a more specific host, and then one with a selector. */
    private Candidate createCandidate(Rule rule, TracedCall call, Set<String> hosts) {
        ConfigNode resource = rule.resource();
        String namespace = Workload.getNamespace(resource);
        Match isLocal = namespace.isEmpty() ? Match.MAYBE : cluster.matchNamespace(call.caller(), namespace);
        Map<String, String> selector = resource.readLabels("spec", "workloadSelector", "matchLabels");
        List<String> exports = resource.listTexts("spec", "exportTo");
        Match isExported = exports.isEmpty()
                ? Match.YES
                : exports.stream()
                        .map(target -> target.equals("*")
                                ? Match.YES
                                : target.equals(".") ? isLocal : cluster.matchNamespace(call.caller(), target))
                        .max(Comparator.naturalOrder())
                        .orElseThrow();
        // Istio looks for a DestinationRule only in the namespaces of the caller and the callee, and in its own.
        boolean isElsewhere = isLocal == Match.NO
                && resource.hasKind("DestinationRule")
                && (!selector.isEmpty()
                        || (!namespace.equals(ROOT_NAMESPACE)
                                && cluster.matchNamespace(call.callee().service(), namespace) == Match.NO));
        Match match = Match.ofAll(
                matchHost(rule.host(), namespace, call),
                rule.host().startsWith("*") ? Match.YES : cluster.matchCalledHost(call, hosts, rule.host(), namespace),
                cluster.matchLabels(call.caller(), selector),
                isExported,
                isElsewhere ? Match.MAYBE : Match.YES);
        int hostRank =
                rule.host().startsWith("*") ? Math.max(1, 1000 - rule.host().length()) : 0;
        return new Candidate(
                resource,
                MeshNames.formatHostName(rule.host()),
                match,
                (isLocal == Match.NO ? 10_000 : 0) + 2 * hostRank + (selector.isEmpty() ? 1 : 0));
    }

    /** A tool such as Kustomize may deploy a manifest to another namespace, so an exact host in another one may still match. */
    private Match matchHost(String host, String resourceNamespace, TracedCall call) {
        String service = call.callee().service();
        Matcher clusterHost = CLUSTER_HOST.matcher(host);
        String namespace = clusterHost.matches()
                ? Objects.toString(clusterHost.group(1), "")
                : host.contains(".") ? "" : resourceNamespace;
        Match isInNamespace = namespace.isEmpty() ? Match.YES : cluster.matchNamespace(service, namespace);
        if (!host.startsWith("*")) {
            return isInNamespace == Match.NO ? Match.MAYBE : Match.YES;
        } else if (!clusterHost.matches()) {
            return Match.of(call.hosts().stream().anyMatch(name -> Strings.CI.endsWith(name, host.substring(1))));
        }
        boolean isExternal = cluster.listResources(service).findAny().isEmpty()
                && !call.hosts().isEmpty()
                && call.hosts().stream()
                        .allMatch(name -> name.contains(".")
                                && !name.contains(".svc")
                                && !Strings.CI.startsWith(name, service + "."));
        if (isExternal) {
            return host.equals("*") ? Match.MAYBE : Match.NO;
        }
        return isInNamespace == Match.MAYBE
                        && call.hosts().stream().anyMatch(name -> name.contains("." + namespace + ".svc"))
                ? Match.YES
                : isInNamespace;
    }
}
