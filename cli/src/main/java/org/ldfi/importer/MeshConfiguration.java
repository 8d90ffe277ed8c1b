package org.ldfi.importer;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.ldfi.meshfile.YamlNode;

/** Replaces observed and assumed values of a drafted mesh by configured ones. */
final class MeshConfiguration {
    private MeshConfiguration() {}

    static void applyDocuments(Map<String, Object> mesh, List<YamlNode> documents, Collection<String> omissions) {
        documents.stream()
                .filter(document -> ConfigFiles.findText(document, "kind").isEmpty())
                .forEach(document -> omissions.add(ConfigFiles.formatLocation(document)
                        + ": this is no resource of Kubernetes or Istio, and other configuration is not imported"));
        Map<String, Map<String, Object>> services = getChildren(mesh, "services");
        KubernetesSettings.applyWorkloads(documents, services, omissions);
        IstioSettings istio = new IstioSettings(documents, services.keySet(), omissions);
        for (Map<String, Object> service : services.values()) {
            for (Map<String, Object> endpoint :
                    getChildren(service, "endpoints").values()) {
                Map<String, Map<String, Object>> stepsByName = new LinkedHashMap<>();
                MeshOverrides.collectSteps(endpoint.getOrDefault("steps", List.of()), stepsByName);
                stepsByName.values().stream()
                        .filter(step -> step.containsKey("call"))
                        .forEach(istio::applyRoute);
            }
        }
    }

    @SuppressWarnings("unchecked")
    static Map<String, Map<String, Object>> getChildren(Map<String, Object> parent, String key) {
        return (Map<String, Map<String, Object>>) Objects.requireNonNull(parent.get(key));
    }
}
