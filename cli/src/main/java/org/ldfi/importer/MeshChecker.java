package org.ldfi.importer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.meshfile.MeshFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares a mesh with a new import of traces and configuration. */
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

    private final Result result;
    private final TraceProfile traces;
    private final ValueComparison values;
    /** The omissions of the mesh, and of the new import. */
    private final NavigableSet<String> omissions = new TreeSet<>();

    private final NavigableSet<String> newOmissions = new TreeSet<>();

    private MeshChecker(String meshText, TraceProfile traces, boolean hasConfiguration) {
        this.traces = traces;
        result = new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), traces.traceCount());
        values = new ValueComparison(meshText, hasConfiguration, result.differences());
        meshText.lines()
                .filter(line -> line.startsWith(MeshImporter.OMISSION_PREFIX))
                .forEach(line -> omissions.add(
                        Strings.CS.removeEnd(line.substring(MeshImporter.OMISSION_PREFIX.length()), ".")));
    }

    /** @throws InputException if a file is unreadable or malformed */
    public static Result checkMesh(Path meshFile, List<Path> traceSources, List<Path> configSources) {
        String meshText = MeshFile.readText(meshFile);
        MeshDocument document = MeshFile.parseInputDocument(meshText, meshFile.toString());
        // All flows have the same services.
        Mesh mesh = document.flows().get(0);
        List<ConfigNode> documents = ConfigFiles.readDocuments(configSources);
        TraceProfile traces = TraceProfiler.readProfile(
                traceSources,
                mesh.services().stream()
                        .flatMap(service -> service.endpoints().stream())
                        .map(Mesh.Endpoint::name)
                        .collect(Collectors.toSet()));
        MeshChecker checker = new MeshChecker(meshText, traces, !configSources.isEmpty());
        Map<String, Object> draft = MeshDrafter.buildMesh(traces, checker.newOmissions);
        Map<String, String> settingsByNotice =
                MeshConfiguration.applyDocuments(draft, traces, documents, checker.newOmissions);
        if (!configSources.isEmpty()) {
            checker.checkOmittedSettings(settingsByNotice);
        }
        checker.checkServices(mesh, draft);
        checker.checkFlows(document);
        return checker.result;
    }

    /** Only the comments of the mesh hold the earlier settings that no step expresses exactly. */
    private void checkOmittedSettings(Map<String, String> settingsByNotice) {
        settingsByNotice.forEach((notice, settings) -> findSettings(omissions, notice)
                .filter(earlierSettings -> !earlierSettings.equals(settings))
                .ifPresent(earlierSettings -> result.differences()
                        .add(notice + settings + ", and had " + earlierSettings + " at the import")));
    }

    private static Optional<String> findSettings(NavigableSet<String> omissions, String notice) {
        return Optional.ofNullable(omissions.ceiling(notice))
                .filter(omission -> omission.startsWith(notice))
                .map(omission -> omission.substring(notice.length()));
    }

    /** A sample of traces may have only orphans of an endpoint that the mesh calls. */
    private void checkFlows(MeshDocument document) {
        Set<String> entries = document.flows().stream()
                .map(flow -> ((Action.Call) flow.entry().action()).getTarget())
                .collect(Collectors.toSet());
        for (EndpointId entry : MeshDrafter.findEntries(traces)) {
            boolean isKnown = findEndpoint(document.flows().get(0), entry).isPresent();
            if (!entries.contains(entry.toString())
                    && (!isKnown || getProfile(entry).rootCount > 0)
                    && !omissions.contains(MeshImporter.describeRemovedFlow(MeshDrafter.formatFlowName(entry)))) {
                result.differences()
                        .add(
                                entry + ": traces start here, and the mesh has no such "
                                        + (isKnown ? "flow" : "endpoint")
                                        + (isKnown || result.untracedEndpoints().isEmpty()
                                                ? ""
                                                : "; if an earlier release or other code gave it another name, import the mesh again"));
            }
        }
    }

    private void checkServices(Mesh mesh, Map<String, Object> draft) {
        Mesh newMesh = MeshFile.parseDocument(MeshText.formatMesh(draft), "the new import")
                .flows()
                .get(0);
        JsonNode trees = JsonMapper.shared().readTree(MeshFile.formatJson(mesh)).path("services");
        JsonNode newTrees =
                JsonMapper.shared().readTree(MeshFile.formatJson(newMesh)).path("services");
        for (Mesh.Service service : mesh.services()) {
            String name = service.name();
            Map<String, Object> drafted =
                    MeshConfiguration.getChildren(draft, "services").getOrDefault(name, Map.of("endpoints", Map.of()));
            if (newTrees.has(name)) {
                long invocationCount = service.endpoints().stream()
                        .flatMap(endpoint ->
                                getProfile(new EndpointId(name, endpoint.name())).occurrencesByShape.values().stream())
                        .mapToLong(occurrences -> occurrences.count)
                        .sum();
                values.compareService(
                        new ValueComparison.Subject(name, trees.path(name), newTrees.path(name), drafted),
                        listZones(mesh, name),
                        listZones(newMesh, name),
                        invocationCount);
            }
            for (Mesh.Endpoint endpoint : service.endpoints()) {
                EndpointId id = new EndpointId(name, endpoint.name());
                Map<String, Map<String, Object>> draftedSteps = new LinkedHashMap<>();
                MeshOverrides.collectSteps(
                        MeshConfiguration.getChildren(drafted, "endpoints")
                                .getOrDefault(id.name(), Map.of())
                                .getOrDefault("steps", List.of()),
                        draftedSteps);
                compareCalls(
                        id,
                        trees.path(name).path("endpoints").path(id.name()),
                        newTrees.path(name).path("endpoints").path(id.name()),
                        draftedSteps);
                replayEndpoint(id, endpoint, findEndpoint(newMesh, id));
            }
        }
    }

    private void compareCalls(
            EndpointId id, JsonNode endpoint, JsonNode newEndpoint, Map<String, Map<String, Object>> draftedSteps) {
        Map<String, JsonNode> newCalls = new HashMap<>();
        collectCalls(newEndpoint.path("steps"), newCalls);
        Map<String, JsonNode> calls = new LinkedHashMap<>();
        collectCalls(endpoint.path("steps"), calls);
        calls.forEach((name, call) -> {
            JsonNode newCall = newCalls.get(name);
            if (newCall != null) {
                String subject = MeshComments.formatSubject(id.toString(), name);
                String notice = MeshConfiguration.formatNotice(subject, "retries");
                values.compareCall(
                        new ValueComparison.Subject(subject, call, newCall, draftedSteps.getOrDefault(name, Map.of())),
                        findSettings(omissions, notice).isPresent()
                                && findSettings(newOmissions, notice).isEmpty(),
                        findSettings(omissions, MeshConfiguration.formatNotice(subject, "timeout"))
                                .isPresent(),
                        getProfile(id)
                                .callsByCallee
                                .getOrDefault(
                                        MeshDrafter.parseCallee(
                                                newCall.path("call").asString()),
                                        new EndpointProfile.CallProfile()));
            }
        });
    }

    /** {@code node} is a step or a list of them. */
    private static void collectCalls(JsonNode node, Map<String, JsonNode> callsByName) {
        if (node.isArray()) {
            node.forEach(step -> collectCalls(step, callsByName));
        } else if (node.isObject()) {
            if (node.has("call")) {
                callsByName.put(node.path(node.has("name") ? "name" : "call").asString(), node);
            }
            List.of("parallel", "fallback").forEach(key -> collectCalls(node.path(key), callsByName));
        }
    }

    /** An endpoint that a new import leaves out has no flow and no caller in these traces. */
    private void replayEndpoint(EndpointId id, Mesh.Endpoint endpoint, Optional<Mesh.Endpoint> newEndpoint) {
        EndpointProfile profile = getProfile(id);
        if (profile.occurrencesByShape.isEmpty() && !endpoint.steps().isEmpty()) {
            result.untracedEndpoints().add(id.toString());
        }
        EndpointReplay replay = new EndpointReplay(
                endpoint, newEndpoint.orElse(new Mesh.Endpoint(id.name(), 0, List.of(), List.of())), profile);
        replay.getDifferences().forEach(difference -> result.differences().add(id + ": " + difference));
        replay.listUnexercisedFallbacks()
                .forEach(name -> result.unexercisedFallbacks().add(id + ": " + name));
    }

    private EndpointProfile getProfile(EndpointId id) {
        return traces.endpoints().getOrDefault(id, new EndpointProfile());
    }

    private static Optional<Mesh.Endpoint> findEndpoint(Mesh mesh, EndpointId id) {
        return mesh.services().stream()
                .filter(service -> service.name().equals(id.service()))
                .flatMap(service -> service.endpoints().stream())
                .filter(endpoint -> endpoint.name().equals(id.name()))
                .findFirst();
    }

    private static List<String> listZones(Mesh mesh, String serviceName) {
        return mesh.services().stream()
                .filter(service -> service.name().equals(serviceName))
                .flatMap(service -> IntStream.range(0, service.replicas())
                        .mapToObj(index -> mesh.getDestination(service, index).zone()))
                .filter(Objects::nonNull)
                .toList();
    }
}
