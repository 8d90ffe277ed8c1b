package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the zones of the nodes that the {@code nodeSelector} and the node affinity of a workload allow. */
final class NodeSelection {
    static final List<String> ZONE_LABELS =
            List.of("topology.kubernetes.io/zone", "failure-domain.beta.kubernetes.io/zone");
    static final String REQUIRED = "requiredDuringSchedulingIgnoredDuringExecution";

    /** Every zone is taken to have nodes with each value of these labels. */
    private static final Pattern PLATFORM_LABEL = Pattern.compile("(?:beta\\.)?kubernetes\\.io/(?:os|arch)");

    private final Map<String, String> selector;
    private final List<List<ConfigNode>> terms;

    NodeSelection(Workload workload) {
        selector =
                workload.findPodNode("nodeSelector").map(ConfigNode::readLabels).orElseGet(TreeMap::new);
        selector.keySet().removeIf(PLATFORM_LABEL.asMatchPredicate());
        terms = workload.findPodNode("affinity").stream()
                .flatMap(affinity -> affinity.listItems("nodeAffinity", REQUIRED, "nodeSelectorTerms").stream())
                .map(term -> term.listItems("matchExpressions").stream()
                        .filter(expression -> !PLATFORM_LABEL
                                .matcher(expression.getText("key"))
                                .matches())
                        .toList())
                .toList();
    }

    private Stream<String> listKeys() {
        return Stream.concat(
                selector.keySet().stream(),
                terms.stream().flatMap(List::stream).map(expression -> expression.getText("key")));
    }

    /** Returns whether it tests other labels than the zone, which only Node resources show. */
    boolean selectsPool() {
        return !listKeys().allMatch(ZONE_LABELS::contains);
    }

    /**
     * Returns the allowed zones, unless it allows any node.
     *
     * @param nodes the labels of each Node resource
     * @param clusterZones all known zones
     */
    Optional<Set<String>> findZones(List<Map<String, String>> nodes, Set<String> clusterZones) {
        if (selector.isEmpty() && (terms.isEmpty() || terms.contains(List.<ConfigNode>of()))) {
            return Optional.empty();
        }
        Stream<String> namedZones = Stream.concat(
                ZONE_LABELS.stream().map(selector::get).filter(Objects::nonNull),
                terms.stream()
                        .flatMap(List::stream)
                        .filter(expression -> ZONE_LABELS.contains(expression.getText("key")))
                        .flatMap(expression -> expression.listTexts("values").stream()));
        Stream<Map<String, String>> candidates = selectsPool()
                ? nodes.stream()
                : Stream.concat(namedZones, clusterZones.stream())
                        .map(zone -> Map.of(ZONE_LABELS.get(0), zone, ZONE_LABELS.get(1), zone));
        return Optional.of(candidates
                .filter(this::allowsNode)
                .flatMap(NodeSelection::listZones)
                .collect(Collectors.toCollection(TreeSet::new)));
    }

    static Stream<String> listZones(Map<String, String> nodeLabels) {
        return ZONE_LABELS.stream()
                .map(nodeLabels::get)
                .filter(Objects::nonNull)
                .map(MeshNames::formatName);
    }

    /** A node must satisfy the {@code nodeSelector}, and all expressions of one term. */
    private boolean allowsNode(Map<String, String> labels) {
        return labels.entrySet().containsAll(selector.entrySet())
                && (terms.isEmpty() || terms.stream().anyMatch(term -> matchesExpressions(labels, term)));
    }

    /** {@code expressions} are the {@code matchExpressions} of a selector of nodes or pods. */
    static boolean matchesExpressions(Map<String, String> labels, List<ConfigNode> expressions) {
        return expressions.stream().allMatch(expression -> {
            String value = labels.get(expression.getText("key"));
            boolean isListed = expression.listTexts("values").stream().anyMatch(text -> text.equals(value));
            return switch (expression.getText("operator")) {
                case "In" -> isListed;
                case "NotIn" -> !isListed;
                case "Exists" -> value != null;
                case "DoesNotExist" -> value == null;
                default -> false;
            };
        });
    }
}
