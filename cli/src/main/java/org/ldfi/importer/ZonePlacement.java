package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.MeshLimits;

/** Finds the zones of Kubernetes workloads from their scheduling constraints. It selects the most uneven placement that they allow. */
final class ZonePlacement {
    /** Stands for a required anti-affinity, which is stricter than any {@code maxSkew}: no zone gets a second pod. */
    private static final int ANTI_AFFINITY_SKEW = 0;

    /** Orders placements by the number of their zones. */
    static final Comparator<List<String>> SPREAD_ORDER = Comparator.<List<String>>comparingInt(
                    zones -> Set.copyOf(zones).size())
            .thenComparing(List::toString);

    private static final String PREFERRED = "preferredDuringSchedulingIgnoredDuringExecution";

    /** @param selectedZones absent for all zones */
    private record Constraints(Optional<Set<String>> selectedZones, Optional<Integer> maxSkew) {}

    private final Set<String> clusterZones = new TreeSet<>();
    private final List<Map<String, String>> nodes;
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
        nodes = resources.stream()
                .filter(resource -> resource.hasKind("Node"))
                .map(node -> node.readLabels("metadata", "labels"))
                .toList();
        nodes.stream().flatMap(NodeSelection::listZones).forEach(clusterZones::add);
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

    /** Returns the zone of each replica of the workloads that can run, or an empty list unless each has a binding constraint on zones. */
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
            List<String> placed = placeReplicas(sharedConstraints.get(0), (int) totalCount, origin);
            List<String> distinctZones = placed.stream().distinct().toList();
            if (sharedConstraints.get(0).maxSkew().get() != ANTI_AFFINITY_SKEW || distinctZones.equals(placed)) {
                return placed;
            }
            omissions.add(origin.formatLocation() + ": anti-affinity allows one replica in each of the "
                    + distinctZones.size() + " known zones, so the others stay pending");
            return distinctZones;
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
        if ((constraints.maxSkew().isPresent() || constraints.selectedZones().isPresent()) && zones.isEmpty()) {
            omissions.add(
                    origin.formatLocation()
                            + ": the workload is spread over zones or bound to nodes, but no trace or Node resource names a zone that it may run in");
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
            while (podCounts[index] - minCount
                    >= Math.max(1, constraints.maxSkew().orElse(replicaCount))) {
                index++;
            }
            podCounts[index]++;
            placement.add(zones.get(index));
        }
        return placement;
    }

    /** Returns the constraints of {@code workload} that hold for the pods of {@code group} together. A preference guarantees nothing. */
    private Constraints readConstraints(Workload workload, Set<Workload> group) {
        Constraints constraints = new Constraints(
                new NodeSelection(workload).findZones(nodes, clusterZones), findMaxSkew(workload, group));
        workload.findPodNode("affinity")
                .ifPresent(affinity -> Stream.of("nodeAffinity", "podAffinity", "podAntiAffinity")
                        .flatMap(key -> affinity.findNode(key).stream())
                        .forEach(rules -> rules.ignoreKeys(PREFERRED)));
        for (String key : List.of("affinity", "topologySpreadConstraints")) {
            workload.findPodNode(key).ifPresent(node -> node.reportUnreadKeys(key, omissions));
        }
        return constraints;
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
                .map(affinity -> affinity.listItems("podAntiAffinity", NodeSelection.REQUIRED))
                .orElse(List.of())) {
            List<String> namespaces = term.listTexts("namespaces");
            if (coversGroup(term, workload, group)
                    && (namespaces.isEmpty() || namespaces.contains(workload.namespace()))
                    && !term.hasUnreadKeys()) {
                skews.add(ANTI_AFFINITY_SKEW);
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
        if (selector == null
                || !workload.hasLabels(selector.readLabels("matchLabels"))
                || !NodeSelection.matchesExpressions(workload.podLabels(), selector.listItems("matchExpressions"))) {
            return false;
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
        return NodeSelection.ZONE_LABELS.contains(node.getText(key));
    }
}
