package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.MeshLimits;

/** Sets the replicas, owners and zones of a drafted mesh from Kubernetes workloads. */
final class KubernetesSettings {
    /** The labels in which the versions of one component differ. */
    private static final Pattern VERSION_LABEL =
            Pattern.compile("(?i)(?:.*[/_-])?(?:version|revision|rev|track|canary|zone|chart)");

    private static final Pattern VERSION_SUFFIX = Pattern.compile("-(?:v\\d[^-]*|canary|stable)?$");

    /** The environment variables that override the files of Spring. */
    private static final Pattern SPRING_VARIABLE =
            Pattern.compile("RESILIENCE4J_.*|SPRING_(?:PROFILES_.*|CONFIG_.*|APPLICATION_JSON)");

    /**
     * The replicas that can serve a call.
     *
     * @param zones one for each replica, or none if no constraint binds them
     * @param isAssumed whether the documents allow more replicas or zones too
     */
    private record Replicas(long count, List<String> zones, ConfigNode origin, boolean isAssumed) {}

    private final KubernetesCluster cluster;
    private final ZonePlacement placement;
    private final List<ConfigNode> autoscalers;
    private final Collection<String> omissions;
    private final Map<String, Map<String, Object>> services;
    /** Those whose replicas {@link #applyPartialSelector} has set. */
    private final Set<String> partialServices = new HashSet<>();

    /** {@code services} maps each name to its keys. */
    KubernetesSettings(
            KubernetesCluster cluster,
            List<ConfigNode> resources,
            Map<String, Map<String, Object>> services,
            Collection<String> omissions) {
        this.cluster = cluster;
        this.services = services;
        this.omissions = omissions;
        placement = new ZonePlacement(resources, cluster.getWorkloads(), services, omissions);
        autoscalers = resources.stream()
                .filter(resource -> resource.hasKind("HorizontalPodAutoscaler"))
                .toList();
    }

    /** Returns whether {@code service} has running pods with {@code labels}. */
    boolean hasReplicas(String service, Map<String, String> labels) {
        return cluster.listServingWorkloads(service).stream()
                .anyMatch(workload -> workload.hasLabels(labels) && countReplicas(workload) > 0);
    }

    /** A service has one set of replicas, so it gets the smallest of those that {@code subsets}, which are labels of pods, select. */
    void applyWorkloads(String name, Collection<Map<String, String>> subsets) {
        List<Workload> workloads = cluster.listServingWorkloads(name);
        if (workloads.isEmpty()) {
            return;
        }
        Map<String, Object> service = Objects.requireNonNull(services.get(name));
        List<Replicas> alternatives = subsets.stream()
                .flatMap(labels ->
                        listAlternatives(
                                name,
                                workloads.stream()
                                        .filter(workload -> workload.hasLabels(labels))
                                        .toList())
                                .stream())
                .toList();
        Replicas replicas = selectPessimistic(alternatives)
                .orElse(new Replicas(0, List.of(), workloads.get(0).getOrigin(), false));
        if (replicas.count() < 1 || replicas.count() > MeshLimits.MAX_REPLICAS) {
            omissions.add(
                    replicas.origin().formatLocation() + ": a service cannot have " + replicas.count() + " replicas");
        } else {
            setReplicas(name, service, replicas);
        }
        workloads.stream()
                .flatMap(Workload::listVariables)
                .filter(variable ->
                        SPRING_VARIABLE.matcher(variable.getText("name")).matches())
                .forEach(variable -> omissions.add(variable.describeUnreadKey("container", variable.getText("name"))));
        workloads.stream()
                .flatMap(workload -> Stream.of("owner", "team")
                        .flatMap(label -> workload.findNode("metadata", "labels", label).stream())
                        .limit(1))
                .min(Comparator.comparing(ConfigNode::getText))
                .ifPresent(owner ->
                        service.put("owner", SourcedValue.ofConfigured(MeshNames.formatName(owner.getText()), owner)));
    }

    /** Leaves the callee of {@code call} one replica if its Service selects only some pods, unless those are all of a Rollout. Call it after {@link #applyWorkloads}. */
    void applyPartialSelector(TracedCall call) {
        String name = call.callee().service();
        cluster.findPartialSelector(name, call.hosts()).ifPresent(resource -> {
            Map<String, Object> service = Objects.requireNonNull(services.get(name));
            Optional<Workload> rollout = cluster.listRollouts(name, resource).stream()
                    .min(Comparator.comparingInt(this::countReplicas))
                    .filter(workload ->
                            countReplicas(workload) > 0 && countReplicas(workload) <= MeshLimits.MAX_REPLICAS);
            if (rollout.isEmpty()) {
                service.put("replicas", SourcedValue.ofConfigured(1, resource, true));
                omissions.add(resource.formatLocation()
                        + ": the Service selects a label that no pod template has, so it is assumed to select one pod");
            } else if (!partialServices.contains(name)
                    || countReplicas(rollout.get()) < StepValues.getNumber(service, "replicas")) {
                service.put(
                        "replicas",
                        SourcedValue.ofConfigured(
                                countReplicas(rollout.get()), rollout.get().getOrigin()));
            }
            partialServices.add(name);
            List<String> zones = StepValues.listTexts(service, "zones");
            if (!zones.isEmpty()) {
                service.put("zones", SourcedValue.ofConfigured(zones.subList(0, 1), resource, true));
            }
        });
    }

    private void setReplicas(String name, Map<String, Object> service, Replicas replicas) {
        service.put("replicas", SourcedValue.ofConfigured(replicas.count(), replicas.origin(), replicas.isAssumed()));
        List<String> tracedZones = StepValues.listTexts(service, "zones");
        if (!replicas.zones().isEmpty()) {
            service.put("zones", SourcedValue.ofConfigured(replicas.zones(), replicas.origin(), replicas.isAssumed()));
        } else if (tracedZones.size() > replicas.count()) {
            // The traces do not show which of their instances these replicas are.
            service.put("zones", SourcedValue.ofAssumed(tracedZones.subList(0, 1)));
        }
        if (replicas.isAssumed()) {
            omissions.add(
                    name
                            + " has several namespaces, patches, components or subsets that differ, so it gets the fewest replicas and zones of those");
        }
    }

    /** The versions of one component in one namespace add up. */
    private List<Replicas> listAlternatives(String service, List<Workload> workloads) {
        Set<String> namespaces = workloads.stream()
                .map(Workload::namespace)
                .filter(namespace -> !namespace.isEmpty())
                .collect(Collectors.toCollection(TreeSet::new));
        List<Replicas> alternatives = new ArrayList<>();
        for (String namespace : namespaces.isEmpty() ? Set.of("") : namespaces) {
            Map<String, List<Workload>> variantsByName = workloads.stream()
                    .filter(workload -> workload.mayBeInNamespace(namespace) && countReplicas(workload) > 0)
                    .collect(Collectors.groupingBy(Workload::name, TreeMap::new, Collectors.toList()));
            Collection<List<List<Workload>>> components = variantsByName.values().stream()
                    .collect(Collectors.groupingBy(
                            variants -> cluster.hasSelector(service) ? "" : formatComponent(variants),
                            TreeMap::new,
                            Collectors.toList()))
                    .values();
            components.forEach(component -> alternatives.add(sumReplicas(component)));
        }
        return alternatives;
    }

    /** Returns the name and the labels that all variants of a workload have, without its version. */
    private static String formatComponent(List<Workload> variants) {
        Map<String, String> labels = new TreeMap<>(variants.get(0).podLabels());
        variants.forEach(
                variant -> labels.entrySet().retainAll(variant.podLabels().entrySet()));
        String name = variants.get(0).name();
        for (String key : List.copyOf(labels.keySet())) {
            if (VERSION_LABEL.matcher(key).matches()) {
                name = Strings.CS.removeEnd(name, "-" + labels.remove(key));
            }
        }
        return VERSION_SUFFIX.matcher(name).replaceFirst("") + labels;
    }

    /** Each item of {@code component} has the documents of one workload, of which one is deployed. */
    private Replicas sumReplicas(List<List<Workload>> component) {
        Map<Workload, Integer> countsByWorkload = new LinkedHashMap<>();
        boolean isAssumed = false;
        for (List<Workload> variants : component) {
            int count = variants.stream().mapToInt(this::countReplicas).min().orElseThrow();
            Function<Workload, List<String>> zoneFinder = variant -> placement.listZones(Map.of(variant, count));
            countsByWorkload.put(
                    Collections.min(
                            variants,
                            Comparator.comparing(zoneFinder, ZonePlacement.SPREAD_ORDER)
                                    .thenComparing(this::countReplicas)),
                    count);
            isAssumed |= variants.stream()
                            .map(variant -> List.of(countReplicas(variant), zoneFinder.apply(variant)))
                            .distinct()
                            .count()
                    > 1;
        }
        List<String> zones = placement.listZones(countsByWorkload);
        return new Replicas(
                zones.isEmpty()
                        ? countsByWorkload.values().stream()
                                .mapToLong(Integer::longValue)
                                .sum()
                        : zones.size(),
                zones,
                countsByWorkload.keySet().iterator().next().getOrigin(),
                isAssumed);
    }

    private static Optional<Replicas> selectPessimistic(List<Replicas> alternatives) {
        return alternatives.stream()
                .min(Comparator.comparingLong(Replicas::count))
                .map(smallest -> new Replicas(
                        smallest.count(),
                        alternatives.stream()
                                .map(replicas -> replicas.zones().stream()
                                        .limit(smallest.count())
                                        .toList())
                                .min(ZonePlacement.SPREAD_ORDER)
                                .orElseThrow(),
                        smallest.origin(),
                        alternatives.stream()
                                .anyMatch(replicas -> replicas.isAssumed()
                                        || replicas.count() != smallest.count()
                                        || !replicas.zones().equals(smallest.zones()))));
    }

    /** Of the workloads of its name, an autoscaler belongs to those with its namespace, and then to those in its directory. */
    private static int rankTarget(Workload workload, ConfigNode autoscaler) {
        return (workload.namespace().equals(Workload.getNamespace(autoscaler)) ? 2 : 0)
                + (workload.layers().stream()
                                .anyMatch(layer -> layer.getDirectory().equals(autoscaler.getDirectory()))
                        ? 1
                        : 0);
    }

    /** An autoscaler may go down to its minimum. Both counts are 1 by default. */
    private int countReplicas(Workload workload) {
        int count = workload.findNode("spec", "replicas")
                .flatMap(node -> node.findInteger(0, Integer.MAX_VALUE))
                .orElse(1);
        return autoscalers.stream()
                .filter(autoscaler ->
                        autoscaler.getText("spec", "scaleTargetRef", "name").equals(workload.name())
                                && autoscaler
                                        .findText("spec", "scaleTargetRef", "kind")
                                        .map(workload.getOrigin()::hasKind)
                                        .orElse(true)
                                && workload.mayBeInNamespace(Workload.getNamespace(autoscaler))
                                && cluster.getWorkloads().stream()
                                        .noneMatch(other -> other.name().equals(workload.name())
                                                && rankTarget(other, autoscaler) > rankTarget(workload, autoscaler)))
                .mapToInt(autoscaler -> autoscaler
                        .findInteger(0, Integer.MAX_VALUE, "spec", "minReplicas")
                        .orElse(1))
                .min()
                .orElse(count);
    }
}
