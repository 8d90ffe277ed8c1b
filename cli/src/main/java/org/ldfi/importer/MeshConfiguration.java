package org.ldfi.importer;

import static org.ldfi.importer.ConfigFiles.findText;
import static org.ldfi.importer.ConfigFiles.formatLocation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.meshfile.YamlNode;

/** Replaces observed and assumed values of a drafted mesh by configured ones. */
final class MeshConfiguration {
    /** Those that the import reads, and those that cannot change how a call fails. */
    private static final String[] KNOWN_KINDS = StringUtils.split(
            "Deployment StatefulSet HorizontalPodAutoscaler Node VirtualService DestinationRule Service ServiceAccount Namespace Secret");

    private MeshConfiguration() {}

    /** Returns the {@linkplain IstioSettings#describeCallerRoutes settings of the routes that name their caller}. */
    static Map<String, String> applyDocuments(
            Map<String, Object> mesh, List<YamlNode> documents, Collection<String> omissions) {
        Map<String, Map<String, Object>> services = getChildren(mesh, "services");
        KubernetesSettings.applyWorkloads(documents, services, omissions);
        ZonePlacement.addDefaultZone(mesh);
        IstioSettings istio = new IstioSettings(documents, services, omissions);
        List<CallPolicy.Source> sources = new ArrayList<>(listSources(documents, services, omissions));
        sources.add(istio);
        services.forEach((caller, service) -> {
            Stream<Map<String, Object>> steps = getChildren(service, "endpoints").values().stream()
                    .flatMap(endpoint -> {
                        Map<String, Map<String, Object>> stepsByName = new LinkedHashMap<>();
                        MeshOverrides.collectSteps(endpoint.getOrDefault("steps", List.of()), stepsByName);
                        return stepsByName.values().stream();
                    });
            steps.filter(step -> step.containsKey("call")).forEach(step -> {
                String[] target = StringUtils.split(String.valueOf(step.get("call")), '.');
                sources.forEach(source -> source.findPolicy(caller, new EndpointId(target[0], target[1]))
                        .ifPresent(policy -> policy.applyPolicy(step, omissions)));
            });
        });
        return istio.describeCallerRoutes();
    }

    /** Returns the sources before the sidecar, in the order in which a request passes them. */
    private static List<CallPolicy.Source> listSources(
            List<YamlNode> documents, Map<String, Map<String, Object>> services, Collection<String> omissions) {
        Set<String> endpointNames = services.values().stream()
                .flatMap(service -> getChildren(service, "endpoints").keySet().stream())
                .collect(Collectors.toSet());
        List<CallPolicy.Source> applications = new ArrayList<>();
        List<CallPolicy.Source> channels = new ArrayList<>();
        List<CallPolicy.Source> proxies = new ArrayList<>();
        for (YamlNode document : documents) {
            if (Resilience4jSettings.hasSettings(document)) {
                applications.add(new Resilience4jSettings(document, services.keySet(), omissions));
            } else if (GrpcSettings.isServiceConfig(document)) {
                channels.add(new GrpcSettings(document, endpointNames, omissions));
            } else if (EnvoySettings.isBootstrap(document)) {
                proxies.add(new EnvoySettings(document, services.keySet(), omissions));
            } else if (findText(document, "kind").isEmpty()) {
                omissions.add(formatLocation(document)
                        + ": this is no configuration of Kubernetes, Istio, Envoy, gRPC or Resilience4j");
            } else if (!ConfigFiles.hasKind(document, KNOWN_KINDS)) {
                omissions.add("the resources of the kind '"
                        + MeshNames.formatName(findText(document, "kind").orElseThrow()) + "' are not imported");
            }
        }
        return Stream.of(applications, channels, proxies).flatMap(List::stream).toList();
    }

    @SuppressWarnings("unchecked")
    static Map<String, Map<String, Object>> getChildren(Map<String, Object> parent, String key) {
        return (Map<String, Map<String, Object>>) Objects.requireNonNull(parent.get(key));
    }
}
