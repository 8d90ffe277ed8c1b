package org.ldfi.importer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.model.InputException;

/** Compares a mesh with traces and configuration. */
public final class MeshChecker {
    /**
     * @param differences each starts with its service or endpoint
     * @param untracedEndpoints the endpoints with steps that no trace has, which are not checked
     */
    public record Result(
            List<String> differences,
            List<String> unexercisedFallbacks,
            List<String> untracedEndpoints,
            long traceCount) {}

    private final List<String> differences = new ArrayList<>();

    private final ValueComparison values;

    private MeshChecker(String meshText, boolean hasConfiguration) {
        values = new ValueComparison(meshText, hasConfiguration, differences);
    }

    /** @throws InputException if a file is unreadable or malformed */
    public static Result checkMesh(Path meshFile, List<Path> traceSources, List<Path> configSources) {
        String meshText = MeshFile.readText(meshFile);
        // All flows have the same services.
        Mesh mesh = MeshFile.parseInputDocument(meshText, meshFile.toString())
                .flows()
                .get(0);
        List<YamlNode> documents = ConfigFiles.readDocuments(configSources);
        TraceProfile traces = TraceProfiler.readProfile(traceSources);
        Map<String, Object> draft = MeshDrafter.buildMesh(traces, new HashSet<>());
        Map<String, String> settingsByRoute = MeshConfiguration.applyDocuments(draft, documents, new HashSet<>());
        Map<String, Map<String, Object>> draftedServices = MeshConfiguration.getChildren(draft, "services");
        MeshChecker checker = new MeshChecker(meshText, !configSources.isEmpty());
        checker.checkOmittedRoutes(meshText.replace("\r", ""), settingsByRoute);
        List<String> fallbacks = new ArrayList<>();
        List<String> untracedEndpoints = new ArrayList<>();
        Set<EndpointId> knownEndpoints = new HashSet<>();
        for (Mesh.Service service : mesh.services()) {
            Map<String, Object> draftedService = draftedServices.getOrDefault(service.name(), Map.of());
            checker.values.compareService(mesh, service, draftedService);
            Map<String, Map<String, Object>> draftedEndpoints =
                    draftedService.isEmpty() ? Map.of() : MeshConfiguration.getChildren(draftedService, "endpoints");
            for (Mesh.Endpoint endpoint : service.endpoints()) {
                EndpointId id = new EndpointId(service.name(), endpoint.name());
                knownEndpoints.add(id);
                EndpointProfile profile = traces.endpoints().getOrDefault(id, new EndpointProfile());
                if (profile.occurrencesByShape.isEmpty() && !endpoint.steps().isEmpty()) {
                    untracedEndpoints.add(id.toString());
                }
                EndpointReplay replay = new EndpointReplay(endpoint, profile);
                checker.checkEndpoint(id, endpoint, replay, draftedEndpoints.getOrDefault(id.name(), Map.of()));
                replay.listUnexercisedFallbacks().forEach(name -> fallbacks.add(id + ": " + name));
            }
        }
        MeshDrafter.findEntries(traces).stream()
                .filter(entry -> !knownEndpoints.contains(entry))
                .forEach(entry ->
                        checker.differences.add(entry + ": traces start here, and the mesh has no such endpoint"));
        return new Result(checker.differences, fallbacks, untracedEndpoints, traces.traceCount());
    }

    /** Only the comments of the mesh hold the earlier settings of a route that no step expresses. */
    private void checkOmittedRoutes(String meshText, Map<String, String> settingsByRoute) {
        settingsByRoute.forEach((route, settings) -> {
            String earlierSettings =
                    StringUtils.substringBetween(meshText, MeshImporter.OMISSION_PREFIX + route, ".\n");
            if (earlierSettings != null && !earlierSettings.equals(settings)) {
                differences.add(route + settings + ", and had " + earlierSettings + " at the import");
            }
        });
    }

    private void checkEndpoint(
            EndpointId id, Mesh.Endpoint endpoint, EndpointReplay replay, Map<String, Object> draftedEndpoint) {
        Map<String, Map<String, Object>> draftedSteps = new LinkedHashMap<>();
        MeshOverrides.collectSteps(draftedEndpoint.getOrDefault("steps", List.of()), draftedSteps);
        endpoint.steps()
                .forEach(root -> root.visitSteps(step -> {
                    if (step.action() instanceof Action.Call call) {
                        values.compareCall(
                                MeshComments.formatSubject(id.toString(), String.valueOf(step.name())),
                                step,
                                call,
                                draftedSteps.getOrDefault(step.name(), Map.of()));
                    }
                }));
        replay.listDifferences(
                        step -> draftedSteps.getOrDefault(step.name(), Map.of()).get("attempts")
                                        instanceof SourcedValue attempts
                                && attempts.isConfigured())
                .forEach(difference -> differences.add(id + ": " + difference));
    }
}
