package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.MeshLimits;

/** Finds the zones of Kubernetes workloads from their scheduling constraints. It selects the most uneven placement that they allow. */
final class ZonePlacement {
    /** Orders placements by the number of their zones. */
    static final Comparator<List<String>> SPREAD_ORDER = Comparator.<List<String>>comparingInt(
                    zones -> Set.copyOf(zones).size())
            .thenComparing(List::toString);

    private static final List<String> ZONE_LABELS =
            List.of("topology.kubernetes.io/zone", "failure-domain.beta.kubernetes.io/zone");
    private static final String REQUIRED = "requiredDuringSchedulingIgnoredDuringExecution";
    private static final String PREFERRED = "preferredDuringSchedulingIgnoredDuringExecution";

    /** @param selectedZones empty for all zones */
    private record Constraints(Optional<Set<String>> selectedZones, Optional<Integer> maxSkew) {}

    private final Set<String> clusterZones = new TreeSet<>();
    private final List<Workload> workloads;
    private final Collection<String> omissions;

    /** The cluster has the zones of its Nodes, and those that the traces show in {@code services}. */
    ZonePlacement(
            List<ConfigNode> resources,
            List<Workload> workloads,
            Map<String, Map<String, Object>> services,
            Collection<String> omissions) {
        this.workloads = workloads;
        this.omissions = omissions;
        resources.stream()
                .filter(resource -> resource.hasKind("Node"))
                .flatMap(node ->
                        ZONE_LABELS.stream().flatMap(label -> node.findText("metadata", "labels", label).stream()))
                .forEach(zone -> clusterZones.add(MeshNames.formatName(zone)));
        clusterZones.addAll(collectZones(services));
    }

    /** An override may have replaced any value of {@code services}. */
    private static SortedSet<String> collectZones(@Nullable Object services) {
        SortedSet<String> zones = new TreeSet<>();
        if (unwrapValue(services) instanceof Map<?, ?> servicesByName) {
            for (Object service : servicesByName.values()) {
                if (unwrapValue(service) instanceof Map<?, ?> keys
                        && unwrapValue(keys.get("zones")) instanceof List<?> names) {
                    names.forEach(name -> zones.add(name.toString()));
                }
            }
        }
        return zones;
    }

    private static @Nullable Object unwrapValue(@Nullable Object value) {
        return value instanceof SourcedValue sourced ? sourced.value() : value;
    }

    /** Puts the services without zones into one zone, since no zone outage would select them otherwise. */
    static void addDefaultZone(Map<String, Object> mesh) {
        SortedSet<String> zones = collectZones(mesh.get("services"));
        if (!zones.isEmpty()) {
            mesh.putIfAbsent("zones", SourcedValue.ofAssumed(List.of(zones.first())));
        }
        if (mesh.containsKey("zones")) {
            MeshConfiguration.getChildren(mesh, "scopes")
                    .put("zone-loss", new TreeMap<>(Map.of("given", "zone-outage:*", "max_faults", 1)));
        }
    }

    /** Returns the zone of each replica of the workloads, or an empty list unless each has a binding constraint on zones. */
    List<String> listZones(Map<Workload, Integer> countsByWorkload) {
        Set<Workload> group = countsByWorkload.keySet();
        long totalCount =
                countsByWorkload.values().stream().mapToLong(Integer::longValue).sum();
        if (totalCount > MeshLimits.MAX_REPLICAS) {
            return List.of();
        }
        ConfigNode origin = group.iterator().next().getOrigin();
        List<Constraints> sharedConstraints = group.stream()
                .map(workload -> readConstraints(workload, group))
                .distinct()
                .toList();
        if (sharedConstraints.size() == 1 && sharedConstraints.get(0).maxSkew().isPresent()) {
            return placeReplicas(sharedConstraints.get(0), (int) totalCount, origin);
        }
        List<String> zones = new ArrayList<>();
        countsByWorkload.forEach((workload, count) ->
                zones.addAll(placeReplicas(readConstraints(workload, Set.of(workload)), count, workload.getOrigin())));
        if (!zones.isEmpty() && zones.size() < totalCount) {
            omissions.add(origin.formatLocation()
                    + ": only some workloads of this service are bound to zones, so their placement is not imported");
            return List.of();
        }
        return zones;
    }

    private List<String> placeReplicas(Constraints constraints, int replicaCount, ConfigNode origin) {
        List<String> zones = List.copyOf(constraints.selectedZones().orElse(clusterZones));
        if (constraints.maxSkew().isPresent() && zones.isEmpty()) {
            omissions.add(origin.formatLocation()
                    + ": the workload is spread over zones, but no trace or Node resource names one");
        }
        if (zones.isEmpty()
                || (constraints.maxSkew().isEmpty()
                        && constraints.selectedZones().isEmpty())) {
            return List.of();
        }
        int[] podCounts = new int[zones.size()];
        List<String> placement = new ArrayList<>();
        while (placement.size() < replicaCount) {
            int minCount = Arrays.stream(podCounts).min().orElseThrow();
            int index = 0;
            while (podCounts[index] - minCount >= constraints.maxSkew().orElse(replicaCount)) {
                index++;
            }
            podCounts[index]++;
            placement.add(zones.get(index));
        }
        return placement;
    }

    /** Returns the constraints of {@code workload} that hold for the pods of {@code group} together. A preference guarantees nothing. */
    private Constraints readConstraints(Workload workload, Set<Workload> group) {
        Constraints constraints = new Constraints(findSelectedZones(workload), findMaxSkew(workload, group));
        workload.findPodNode("affinity")
                .ifPresent(affinity -> Stream.of("nodeAffinity", "podAffinity", "podAntiAffinity")
                        .flatMap(key -> affinity.findNode(key).stream())
                        .forEach(rules -> rules.ignoreKeys(PREFERRED)));
        for (String key : List.of("affinity", "nodeSelector", "topologySpreadConstraints")) {
            workload.findPodNode(key).ifPresent(node -> node.reportUnreadKeys(key, omissions));
        }
        return constraints;
    }

    /** A node must satisfy the {@code nodeSelector}, and all expressions of one term. */
    private Optional<Set<String>> findSelectedZones(Workload workload) {
        Optional<Set<String>> selectorZones = workload.findPodNode("nodeSelector").stream()
                .flatMap(selector -> ZONE_LABELS.stream().flatMap(label -> selector.findText(label).stream()))
                .findFirst()
                .map(zone -> Set.of(MeshNames.formatName(zone)));
        List<Optional<Set<String>>> termZones = workload.findPodNode("affinity").stream()
                .flatMap(affinity -> affinity.listItems("nodeAffinity", REQUIRED, "nodeSelectorTerms").stream())
                .map(this::findTermZones)
                .toList();
        if (selectorZones.isPresent() || termZones.isEmpty() || termZones.contains(Optional.<Set<String>>empty())) {
            return selectorZones;
        }
        return Optional.of(termZones.stream()
                .flatMap(zones -> zones.orElseThrow().stream())
                .collect(Collectors.toCollection(TreeSet::new)));
    }

    private Optional<Set<String>> findTermZones(ConfigNode term) {
        List<Set<String>> allowedZones = new ArrayList<>();
        Set<String> excludedZones = new HashSet<>();
        for (ConfigNode expression : term.listItems("matchExpressions")) {
            Set<String> zones = expression.listTexts("values").stream()
                    .map(MeshNames::formatName)
                    .collect(Collectors.toSet());
            String operator = hasZoneLabel(expression, "key") ? expression.getText("operator") : "";
            switch (operator) {
                case "In" -> allowedZones.add(zones);
                case "NotIn" -> excludedZones.addAll(zones);
                default -> expression.markUnread();
            }
        }
        if (allowedZones.isEmpty() && excludedZones.isEmpty()) {
            return Optional.empty();
        }
        Set<String> zones = new TreeSet<>(allowedZones.isEmpty() ? clusterZones : allowedZones.get(0));
        allowedZones.forEach(zones::retainAll);
        zones.removeAll(excludedZones);
        return Optional.of(zones);
    }

    private Optional<Integer> findMaxSkew(Workload workload, Set<Workload> group) {
        List<Integer> skews = new ArrayList<>();
        for (ConfigNode constraint : workload.findPodNode("topologySpreadConstraints")
                .map(ConfigNode::listItems)
                .orElse(List.of())) {
            int skew = constraint.findInteger(1, Integer.MAX_VALUE, "maxSkew").orElse(1);
            // The pods of another workload can even out the zones.
            if (!constraint.getText("whenUnsatisfiable").equals("ScheduleAnyway")
                    && coversGroup(constraint, workload, group)
                    && workloads.stream()
                            .noneMatch(other -> other.mayBeInNamespace(workload.namespace())
                                    && constraint.hasNode("labelSelector")
                                    && group.stream()
                                            .noneMatch(member -> member.name().equals(other.name()))
                                    && isSelected(/* workload= */ other, constraint, /* owner= */ workload))) {
                skews.add(skew);
            } else if (group.size() == 1) {
                constraint.markUnread();
            }
        }
        for (ConfigNode term : workload.findPodNode("affinity")
                .map(affinity -> affinity.listItems("podAntiAffinity", REQUIRED))
                .orElse(List.of())) {
            List<String> namespaces = term.listTexts("namespaces");
            if (coversGroup(term, workload, group)
                    && (namespaces.isEmpty() || namespaces.contains(workload.namespace()))
                    && !term.hasUnreadKeys()) {
                skews.add(1);
            } else if (group.size() == 1) {
                term.markUnread();
            }
        }
        return skews.stream().min(Integer::compare);
    }

    private boolean coversGroup(ConfigNode constraint, Workload workload, Set<Workload> group) {
        if (!hasZoneLabel(constraint, "topologyKey")) {
            return false;
        }
        // Kubernetes requires labels, so this is a fragment, which shows nothing about selectors.
        if (workload.podLabels().isEmpty() && !constraint.hasNode("labelSelector")) {
            omissions.add(constraint.formatLocation()
                    + ": the pods have no labels, so this constraint is assumed to select them");
            return true;
        }
        return group.stream().allMatch(member -> isSelected(member, constraint, workload));
    }

    /** Returns whether a constraint of {@code owner} selects the pods of {@code workload}. Without a selector, it selects none. */
    private static boolean isSelected(Workload workload, ConfigNode constraint, Workload owner) {
        ConfigNode selector = constraint.findNode("labelSelector").orElse(null);
        if (selector == null || !workload.hasLabels(selector.readLabels("matchLabels"))) {
            return false;
        }
        for (ConfigNode expression : selector.listItems("matchExpressions")) {
            String value = workload.podLabels().get(expression.getText("key"));
            boolean isListed = expression.listTexts("values").stream().anyMatch(text -> text.equals(value));
            boolean isMatch = switch (expression.getText("operator")) {
                case "In" -> isListed;
                case "NotIn" -> !isListed;
                case "Exists" -> value != null;
                case "DoesNotExist" -> value == null;
                default -> false;
            };
            if (!isMatch) {
                return false;
            }
        }
        return constraint.listTexts("matchLabelKeys").stream()
                .allMatch(key -> key.endsWith("-hash")
                        ? workload.name().equals(owner.name())
                        : !owner.podLabels().containsKey(key)
                                || Objects.equals(
                                        owner.podLabels().get(key),
                                        workload.podLabels().get(key)));
    }

    private static boolean hasZoneLabel(ConfigNode node, String key) {
        return ZONE_LABELS.contains(node.getText(key));
    }
}
