package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;

/** Relates the traced services to the workloads, Services and Namespaces of Kubernetes. */
final class KubernetesCluster {
    static final List<String> NAME_LABELS = List.of("service.istio.io/canonical-name", "app.kubernetes.io/name", "app");

    private static final String INJECTION_KEY = "sidecar.istio.io/inject";
    private static final Pattern OPAQUE_PROTOCOL =
            Pattern.compile("(?i)(?:tcp|tls|https|udp|mongo|mysql|redis)(?:-.*)?");

    private final Set<String> serviceNames;
    private final List<Workload> workloads;
    private final List<Workload> rollouts;
    private final Map<String, List<Workload>> namedWorkloadsByService = new HashMap<>();
    private final Map<String, List<Workload>> selectedWorkloadsByService = new HashMap<>();
    /** The Service resources, by the traced service that they lead to. */
    private final Map<String, List<ConfigNode>> resourcesByService = new HashMap<>();

    private final Map<String, String> servicesByHost = new HashMap<>();
    private final Map<String, List<ConfigNode>> serviceResourcesByName;
    private final Map<String, List<ConfigNode>> namespacesByName;
    /** The hosts of ServiceEntries and VirtualServices. */
    private final Set<String> routedHosts;

    KubernetesCluster(List<ConfigNode> resources, Set<String> serviceNames, Collection<String> omissions) {
        this.serviceNames = serviceNames;
        workloads = Workload.listWorkloads(resources, "Deployment", "StatefulSet");
        rollouts = Workload.listWorkloads(resources, "Rollout");
        workloads.forEach(workload -> findService(workload)
                .ifPresent(service -> namedWorkloadsByService
                        .computeIfAbsent(service, key -> new ArrayList<>())
                        .add(workload)));
        namespacesByName = groupByName(resources, "Namespace");
        routedHosts = resources.stream()
                .filter(resource -> resource.hasKind("ServiceEntry") || resource.hasKind("VirtualService"))
                .flatMap(resource -> resource.listTexts("spec", "hosts").stream())
                .map(host -> host.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        serviceResourcesByName = groupByName(resources, "Service");
        serviceResourcesByName.forEach(
                (name, documents) -> addService(MeshNames.formatName(name), documents, omissions));
        workloads.stream()
                .filter(workload -> findService(workload).isEmpty()
                        && selectedWorkloadsByService.values().stream()
                                .noneMatch(selected -> selected.contains(workload)))
                .forEach(workload -> omissions.add(workload.getOrigin().formatLocation()
                        + ": no name or label of this workload is that of a traced service"));
    }

    private static Map<String, List<ConfigNode>> groupByName(List<ConfigNode> resources, String kind) {
        return resources.stream()
                .filter(resource -> resource.hasKind(kind))
                .collect(Collectors.groupingBy(resource -> resource.getText("metadata", "name")));
    }

    private Optional<String> findService(Workload workload) {
        return workload.listServiceNames().filter(serviceNames::contains).findFirst();
    }

    /** A Service with another name than a traced service leads to that of its pods. */
    private void addService(String name, List<ConfigNode> documents, Collection<String> omissions) {
        List<Workload> selected = workloads.stream()
                .filter(workload -> isSelected(workload, documents))
                .toList();
        List<String> services = serviceNames.contains(name)
                ? List.of(name)
                : selected.stream()
                        .flatMap(workload -> findService(workload).stream())
                        .distinct()
                        .toList();
        if (services.size() != 1) {
            return;
        }
        servicesByHost.put(name, services.get(0));
        resourcesByService
                .computeIfAbsent(services.get(0), key -> new ArrayList<>())
                .addAll(documents);
        if (serviceNames.contains(name) && !selected.isEmpty()) {
            selectedWorkloadsByService.put(name, selected);
        }
        documents.stream()
                .flatMap(document -> document.findNode("spec").stream())
                .forEach(spec -> {
                    spec.ignoreKeys(
                            "selector", "ports", "type", "clusterIP", "clusterIPs", "ipFamilies", "ipFamilyPolicy");
                    spec.reportUnreadKeys("Service", omissions);
                });
    }

    private static boolean isSelected(Workload workload, List<ConfigNode> serviceDocuments) {
        return Match.ofCases(serviceDocuments.stream()
                        .filter(document -> workload.mayBeInNamespace(Workload.getNamespace(document)))
                        .map(document -> document.readLabels("spec", "selector"))
                        .filter(selector -> !selector.isEmpty())
                        .map(selector -> Match.of(workload.hasLabels(selector))))
                == Match.YES;
    }

    List<Workload> getWorkloads() {
        return workloads;
    }

    /** Returns whether the selector of a Service decides {@link #listServingWorkloads}. */
    boolean hasSelector(String service) {
        return selectedWorkloadsByService.containsKey(service);
    }

    List<Workload> listServingWorkloads(String service) {
        return selectedWorkloadsByService.getOrDefault(
                service, namedWorkloadsByService.getOrDefault(service, List.of()));
    }

    /** A worker that no Service selects may make calls too. */
    private List<Workload> listCallingWorkloads(String service) {
        return Stream.concat(
                        namedWorkloadsByService.getOrDefault(service, List.of()).stream(),
                        listServingWorkloads(service).stream())
                .distinct()
                .toList();
    }

    /** Returns the traced service at {@code host}, or else the name that it would have. */
    String resolveHost(String host) {
        String name = MeshNames.formatHostName(host);
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        return serviceNames.contains(name) ? name : servicesByHost.getOrDefault(lowerCaseName, lowerCaseName);
    }

    /** Returns the Services of {@code service} that {@code hosts} name, or else those with its own name, or else all. */
    private List<ConfigNode> listServices(String service, Set<String> hosts) {
        List<ConfigNode> resources = resourcesByService.getOrDefault(service, List.of());
        if (resources.isEmpty()) {
            // No Service has the name of a callee that only peer.service names.
            return listNamedServices(
                    hosts.stream().filter(host -> !isExternal(host)).collect(Collectors.toSet()));
        }
        // The host of one pod has the name of its Service in the second label.
        return Stream.<Predicate<String>>of(
                        name -> hosts.stream().anyMatch(host -> host.equals(name) || host.startsWith(name + ".")),
                        name -> hosts.stream().anyMatch(host -> (host + ".").contains("." + name + ".")),
                        service::equals)
                .map(filter -> resources.stream()
                        .filter(resource -> filter.test(resource.getText("metadata", "name")))
                        .toList())
                .filter(selected -> !selected.isEmpty())
                .findFirst()
                .orElse(resources);
    }

    /** Istio completes no host that has a dot, so one that a rule names is external, unless a Service may have it. */
    private boolean isExternal(String host) {
        return routedHosts.contains(host)
                && host.matches("[^.]+\\.[^.]+")
                && ServiceHost.parse(host).stream()
                        .noneMatch(parsed -> serviceResourcesByName.getOrDefault(parsed.name(), List.of()).stream()
                                .anyMatch(resource -> parsed.mayBeInNamespace(Workload.getNamespace(resource))))
                && routedHosts.stream().noneMatch(other -> other.startsWith(host + ".svc"));
    }

    /** The traces may be from a copy of the manifests in a namespace that they do not declare. */
    private List<ConfigNode> listNamedServices(Set<String> hosts) {
        return hosts.stream()
                .flatMap(host -> ServiceHost.parse(host).stream())
                .flatMap(host -> serviceResourcesByName.getOrDefault(host.name(), List.of()).stream()
                        .filter(resource ->
                                host.mayBeInNamespace(Workload.getNamespace(resource)) || !isDeclared(host)))
                .toList();
    }

    /** Returns the namespaces with a Service called {@code name}. An ExternalName is only an alias of another host. */
    private Stream<String> listServiceNamespaces(String name) {
        return serviceResourcesByName.getOrDefault(name, List.of()).stream()
                .filter(resource -> !resource.getText("spec", "type").equals("ExternalName"))
                .map(Workload::getNamespace)
                .filter(namespace -> !namespace.isEmpty());
    }

    private boolean isDeclared(ServiceHost host) {
        return listServiceNamespaces(host.name()).anyMatch(host.namespace()::equals);
    }

    /** Returns whether the manifests have the pods of {@code service} only in other namespaces than a Service that {@code hosts} name. */
    boolean hasUnknownPods(String service, Set<String> hosts) {
        return hosts.stream()
                .flatMap(host -> ServiceHost.parse(host).stream())
                .anyMatch(host -> isDeclared(host) && matchNamespace(service, host.namespace()) == Match.NO);
    }

    /** Returns the labels that the pods behind {@code hosts} may have to have, with {@code labels} among them. */
    Stream<Map<String, String>> listSelectors(String service, Set<String> hosts, Map<String, String> labels) {
        List<Map<String, String>> selectors = listServices(service, hosts).stream()
                .map(resource -> resource.readLabels("spec", "selector"))
                .filter(selector ->
                        listServingWorkloads(service).stream().anyMatch(workload -> workload.hasLabels(selector)))
                .toList();
        selectors.forEach(selector -> selector.putAll(labels));
        return selectors.isEmpty() ? Stream.of(labels) : selectors.stream();
    }

    /** Returns a Service behind {@code hosts} that selects pods of {@code service} by a further label, which a controller sets on some. */
    Optional<ConfigNode> findPartialSelector(String service, Set<String> hosts) {
        List<Workload> labelled = listServingWorkloads(service).stream()
                .filter(workload -> !workload.podLabels().isEmpty())
                .toList();
        List<ConfigNode> named = listNamedServices(hosts);
        return (named.isEmpty() ? listServices(service, hosts) : named)
                .stream()
                        .filter(resource -> {
                            Map<String, String> selector = resource.readLabels("spec", "selector");
                            return workloads.stream().noneMatch(workload -> workload.hasLabels(selector))
                                    && labelled.stream()
                                            .anyMatch(workload -> workload.mayGainLabels(selector)
                                                    && (resource.getText("metadata", "name")
                                                                    .contains(workload.name())
                                                            || !Collections.disjoint(
                                                                    selector.entrySet(),
                                                                    workload.podLabels()
                                                                            .entrySet())));
                        })
                        .min(Comparator.comparing(ConfigNode::formatLocation));
    }

    /** Returns the Argo Rollouts that run the pods of {@code service}, and keep all their replicas behind {@code serviceResource}. */
    List<Workload> listRollouts(String service, ConfigNode serviceResource) {
        String name = serviceResource.getText("metadata", "name");
        Map<String, String> selector = serviceResource.readLabels("spec", "selector");
        selector.remove("rollouts-pod-template-hash");
        return rollouts.stream()
                .filter(rollout -> listServingWorkloads(service).stream()
                        .allMatch(workload -> workload.hasLabels(selector)
                                && workload.name().equals(rollout.getOrigin().getText("spec", "workloadRef", "name"))))
                .filter(rollout -> rollout.mayBeInNamespace(Workload.getNamespace(serviceResource)))
                .filter(rollout -> rollout.findNode("spec", "strategy")
                        .filter(strategy -> strategy.getText("blueGreen", "activeService")
                                        .equals(name)
                                || (strategy.getText("canary", "stableService").equals(name)
                                        && !strategy.findBoolean("canary", "dynamicStableScale")
                                                .orElse(false)))
                        .isPresent())
                .toList();
    }

    /**
     * Returns whether a request of {@code call} to {@code calledHosts} addresses {@code host}, which a rule in {@code ruleNamespace} names.
     * A client may record the name of the traced service in place of a host, and a name that no Service has may be an alias.
     */
    Match matchCalledHost(TracedCall call, Set<String> calledHosts, String host, String ruleNamespace) {
        if (calledHosts.isEmpty()) {
            return Match.YES;
        }
        return Match.ofCases(calledHosts.stream().map(requestedHost -> {
            String calledHost = findAliasTarget(call.caller(), requestedHost, host, ruleNamespace)
                    .orElse(requestedHost);
            // Within a cluster, a name with two labels is that of a Service and its namespace.
            String firstLabel = MeshNames.formatName(calledHost.split("\\.", 2)[0]);
            String name = calledHost.matches("[^.]+\\.[^.]+") && !calledHost.equalsIgnoreCase(host)
                    ? firstLabel
                    : MeshNames.formatHostName(calledHost);
            if (name.equalsIgnoreCase(MeshNames.formatHostName(host))) {
                return matchHostNamespace(call, calledHost, host, ruleNamespace);
            }
            if (servicesByHost.containsKey(name)) {
                return Match.NO;
            }
            return name.equalsIgnoreCase(call.callee().service()) ? Match.YES : Match.MAYBE;
        }));
    }

    /** Returns the host for which {@code requestedHost} is an ExternalName, if {@code host} has its name in another namespace. */
    private Optional<String> findAliasTarget(String caller, String requestedHost, String host, String ruleNamespace) {
        Optional<ServiceHost> ruleHost = ServiceHost.parse(ServiceHost.addNamespace(host, ruleNamespace));
        return ServiceHost.parse(requestedHost)
                .flatMap(requested -> serviceResourcesByName.getOrDefault(requested.name(), List.of()).stream()
                        .filter(resource -> {
                            String namespace = Workload.getNamespace(resource);
                            boolean isRequested = requested.namespace().isEmpty()
                                    ? matchNamespace(caller, namespace) == Match.YES
                                    : requested.namespace().equals(namespace);
                            return isRequested
                                    && ruleHost.filter(other -> other.name().equals(requested.name())
                                                    && !other.mayBeInNamespace(namespace))
                                            .isPresent();
                        })
                        .flatMap(resource -> resource.findText("spec", "externalName").stream())
                        .min(Comparator.naturalOrder()));
    }

    /** Compares two hosts with one name. Only a declared Service excludes the rules of another namespace. */
    private Match matchHostNamespace(TracedCall call, String calledHost, String host, String ruleNamespace) {
        String namespace = ServiceHost.parse(ServiceHost.addNamespace(host, ruleNamespace))
                .map(ServiceHost::namespace)
                .orElse("");
        ServiceHost called = ServiceHost.parse(calledHost).orElse(null);
        if (called == null || namespace.isEmpty() || called.namespace().equals(namespace)) {
            return Match.YES;
        } else if (!called.namespace().isEmpty()) {
            return isDeclared(called) ? Match.NO : Match.MAYBE;
        }
        // A short name may also be from peer.service, and mean a callee elsewhere.
        return listServiceNamespaces(called.name())
                .filter(other -> !other.equals(namespace) && matchNamespace(call.caller(), other) == Match.YES)
                .map(local -> matchNamespace(call.callee().service(), local) == Match.NO ? Match.MAYBE : Match.NO)
                .findFirst()
                .orElse(Match.YES);
    }

    /** Returns the Services and workloads of {@code service}. */
    Stream<ConfigNode> listResources(String service) {
        return Stream.concat(
                listServingWorkloads(service).stream().map(Workload::getOrigin),
                resourcesByService.getOrDefault(service, List.of()).stream());
    }

    /** A proxy sends each attempt of a call to a headless Service to the address that the caller has chosen. */
    boolean isHeadless(String service, Set<String> hosts) {
        return listServices(service, hosts).stream()
                .anyMatch(resource -> resource.getText("spec", "clusterIP").equals("None"));
    }

    /** Returns whether the name of {@code service} resolves to the address of a Service, and not to those of its pods. */
    boolean hasVirtualAddress(String service, Set<String> hosts) {
        return !listServices(service, hosts).isEmpty() && !isHeadless(service, hosts);
    }

    /** Returns whether {@code call} has an IP address that is not known to be its Service's. Few manifests declare that address. */
    boolean mayAddressPod(TracedCall call) {
        List<String> declaredAddresses = listServices(call.callee().service(), call.hosts()).stream()
                .flatMap(resource -> Stream.concat(
                        Stream.of(resource.getText("spec", "clusterIP")),
                        resource.listTexts("spec", "clusterIPs").stream()))
                .filter(address -> !address.isEmpty())
                .toList();
        return !declaredAddresses.containsAll(call.ipAddresses())
                && !(declaredAddresses.isEmpty() && call.hasSharedAddress());
    }

    /** Returns whether Istio parses HTTP on the port of {@code call}. It detects the protocol of a port that declares none. */
    Match matchHttpPort(TracedCall call) {
        List<ConfigNode> ports = listServices(call.callee().service(), call.hosts()).stream()
                .flatMap(resource -> resource.listItems("spec", "ports").stream())
                .toList();
        List<ConfigNode> tracedPorts = ports.stream()
                .filter(port -> call.ports().contains(port.getText("port")))
                .toList();
        return ports.isEmpty()
                ? Match.YES
                : Match.ofCases((tracedPorts.isEmpty() ? ports : tracedPorts)
                        .stream()
                                .map(port -> Match.of(!OPAQUE_PROTOCOL
                                        .matcher(port.findText("appProtocol").orElse(port.getText("name")))
                                        .matches())));
    }

    Match matchNamespace(String service, String namespace) {
        return Match.ofCases(listCallingWorkloads(service).stream()
                .map(workload -> workload.namespace().isEmpty()
                        ? Match.MAYBE
                        : Match.of(workload.namespace().equals(namespace))));
    }

    /** Without its pods' labels, a service is only known to have its own name, and not that of another. */
    Match matchLabels(String service, Map<String, String> labels) {
        List<Workload> labelled = listCallingWorkloads(service).stream()
                .filter(workload -> !workload.podLabels().isEmpty())
                .toList();
        if (!labelled.isEmpty()) {
            return Match.ofCases(labelled.stream().map(workload -> Match.of(workload.hasLabels(labels))));
        }
        Match result = Match.YES;
        for (Map.Entry<String, String> label : labels.entrySet()) {
            String name = MeshNames.formatName(label.getValue());
            result = Match.ofAll(
                    result,
                    NAME_LABELS.contains(label.getKey()) && serviceNames.contains(name)
                            ? Match.of(name.equals(service))
                            : Match.MAYBE);
        }
        return result;
    }

    /** Returns whether the calls of {@code service} pass an Istio sidecar, unless no resource shows that. */
    Optional<Match> findSidecar(String service) {
        List<Optional<Match>> cases =
                listCallingWorkloads(service).stream().map(this::findSidecar).toList();
        return cases.stream().allMatch(Optional::isEmpty)
                ? Optional.empty()
                : Optional.of(Match.ofCases(cases.stream().map(match -> match.orElse(Match.YES))));
    }

    /** Returns whether an annotation may keep a sidecar of {@code service} from intercepting a call. */
    boolean hasOutboundExceptions(String service) {
        return listCallingWorkloads(service).stream().anyMatch(KubernetesCluster::hasOutboundExceptions);
    }

    /** An empty list of included ranges turns the interception off, and included ports only add to those ranges. */
    private static boolean hasOutboundExceptions(Workload workload) {
        return readAnnotations(workload).entrySet().stream()
                .anyMatch(entry -> entry.getKey().equals("traffic.sidecar.istio.io/includeOutboundIPRanges")
                        ? !entry.getValue().equals("*")
                        : entry.getKey().startsWith("traffic.sidecar.istio.io/excludeOutbound")
                                && !entry.getValue().isEmpty());
    }

    private static Map<String, String> readAnnotations(Workload workload) {
        Map<String, String> annotations = new HashMap<>();
        workload.layers()
                .forEach(layer -> layer.readLabels("spec", "template", "metadata", "annotations")
                        .forEach(annotations::putIfAbsent));
        return annotations;
    }

    private Optional<Match> findSidecar(Workload workload) {
        Map<String, String> annotations = readAnnotations(workload);
        List<Map<String, String>> namespaces = namespacesByName.getOrDefault(workload.namespace(), List.of()).stream()
                .map(resource -> resource.readLabels("metadata", "labels"))
                .toList();
        boolean isInjected = workload.listContainers()
                .anyMatch(container -> container.getText("name").equals("istio-proxy"));
        if (annotations.getOrDefault("inject.istio.io/templates", "").contains("gateway")) {
            return Optional.of(Match.NO);
        }
        String setting =
                workload.podLabels().getOrDefault(INJECTION_KEY, annotations.getOrDefault(INJECTION_KEY, "true"));
        if (!isInjected
                && (!Strings.CI.equalsAny(setting, "true", "yes", "y", "on", "")
                        || workload.findPodNode("hostNetwork")
                                .flatMap(ConfigNode::findBoolean)
                                .orElse(false)
                        || namespaces.stream().anyMatch(labels -> "disabled".equals(labels.get("istio-injection"))))) {
            return Optional.of(Match.NO);
        }
        if (hasOutboundExceptions(workload)
                || workload.podLabels()
                        .getOrDefault("istio.io/dataplane-mode", "")
                        .equals("ambient")) {
            return Optional.of(Match.MAYBE);
        }
        if (isInjected
                || workload.podLabels().containsKey(INJECTION_KEY)
                || workload.podLabels().containsKey("istio.io/rev")) {
            return Optional.of(Match.YES);
        }
        // A Namespace may get its label outside its manifest.
        return namespaces.isEmpty()
                ? Optional.empty()
                : Optional.of(Match.ofCases(namespaces.stream()
                        .map(labels ->
                                "enabled".equals(labels.get("istio-injection")) || labels.containsKey("istio.io/rev")
                                        ? Match.YES
                                        : Match.MAYBE)));
    }
}
