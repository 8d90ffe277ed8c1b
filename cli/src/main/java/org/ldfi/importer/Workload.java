package org.ldfi.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * A Deployment, StatefulSet or Argo Rollout, as it may be deployed.
 *
 * @param layers its document, after a patch of it if it has one
 * @param namespace empty if it is unknown
 */
record Workload(List<ConfigNode> layers, String name, String namespace, Map<String, String> podLabels) {
    /** Returns each document of {@code kinds} as a workload, except that one without a selector is a patch if another of its name has one. */
    static List<Workload> listWorkloads(List<ConfigNode> resources, String... kinds) {
        List<Workload> workloads = new ArrayList<>();
        resources.stream()
                .filter(resource -> resource.hasKind(kinds))
                .collect(Collectors.groupingBy(
                        resource -> resource.getText("metadata", "name"), TreeMap::new, Collectors.toList()))
                .forEach((name, documents) -> {
                    List<ConfigNode> bases = documents.stream()
                            .filter(document -> document.hasNode("spec", "selector"))
                            .toList();
                    for (ConfigNode document : documents) {
                        if (bases.isEmpty() || bases.contains(document)) {
                            workloads.add(ofLayers(name, document));
                        } else {
                            bases.forEach(base -> workloads.add(ofLayers(name, document, base)));
                        }
                    }
                });
        return workloads;
    }

    private static Workload ofLayers(String name, ConfigNode... layers) {
        Map<String, String> podLabels = new TreeMap<>();
        String namespace = "";
        for (ConfigNode layer : layers) {
            layer.readLabels("spec", "template", "metadata", "labels").forEach(podLabels::putIfAbsent);
            namespace = StringUtils.defaultIfEmpty(namespace, getNamespace(layer));
        }
        return new Workload(List.of(layers), name, namespace, podLabels);
    }

    static String getNamespace(ConfigNode resource) {
        return resource.getText("metadata", "namespace");
    }

    ConfigNode getOrigin() {
        return layers.get(0);
    }

    boolean mayBeInNamespace(String otherNamespace) {
        return namespace.isEmpty() || otherNamespace.isEmpty() || namespace.equals(otherNamespace);
    }

    boolean hasLabels(Map<String, String> labels) {
        return podLabels.entrySet().containsAll(labels.entrySet());
    }

    /** Returns whether the template contradicts none of {@code labels}. */
    boolean mayGainLabels(Map<String, String> labels) {
        return labels.entrySet().stream()
                .allMatch(label ->
                        podLabels.getOrDefault(label.getKey(), label.getValue()).equals(label.getValue()));
    }

    Optional<ConfigNode> findNode(String... keys) {
        return layers.stream().flatMap(layer -> layer.findNode(keys).stream()).findFirst();
    }

    Optional<ConfigNode> findPodNode(String key) {
        return findNode("spec", "template", "spec", key);
    }

    /** Returns the containers of all layers. */
    Stream<ConfigNode> listContainers() {
        return layers.stream()
                .flatMap(layer -> Stream.of("containers", "initContainers")
                        .flatMap(key -> layer.listItems("spec", "template", "spec", key).stream()));
    }

    Stream<ConfigNode> listVariables() {
        return listContainers().flatMap(container -> container.listItems("env").stream());
    }

    /** Returns the names that its spans may have, the most likely first. */
    Stream<String> listServiceNames() {
        Stream<String> declaredNames = listVariables()
                .filter(variable -> variable.getText("name").equals("OTEL_SERVICE_NAME"))
                .flatMap(variable -> variable.findText("value").stream());
        Stream<String> labels =
                KubernetesCluster.NAME_LABELS.stream().map(podLabels::get).filter(Objects::nonNull);
        return Stream.of(declaredNames, Stream.of(name), labels)
                .flatMap(names -> names)
                .map(MeshNames::formatName);
    }
}
