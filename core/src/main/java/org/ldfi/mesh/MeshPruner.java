package org.ldfi.mesh;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reduces a mesh to what its flow can call. */
public final class MeshPruner {
    private final Map<String, Mesh.Endpoint> endpointsByTarget = new HashMap<>();
    private final Set<String> calledTargets = new HashSet<>();

    private MeshPruner(Mesh mesh) {
        this(
                mesh,
                Stream.concat(mesh.telemetry().getSteps().stream(), Stream.of(mesh.entry()))
                        .toList());
    }

    private MeshPruner(Mesh mesh, List<Step> clientSteps) {
        for (Mesh.Service service : mesh.services()) {
            service.endpoints().forEach(endpoint -> endpointsByTarget.put(formatTarget(service, endpoint), endpoint));
        }
        Deque<Step> pendingSteps = new ArrayDeque<>(clientSteps);
        while (!pendingSteps.isEmpty()) {
            pendingSteps.remove().visitSteps(step -> {
                if (step.action() instanceof Action.Call call && calledTargets.add(call.getTarget())) {
                    pendingSteps.addAll(Objects.requireNonNull(endpointsByTarget.get(call.getTarget()))
                            .steps());
                }
            });
        }
    }

    /** Returns a mesh with the same runs as {@code mesh}. A service that the flow names but never calls stays, without endpoints. */
    public static Mesh removeUncalledEndpoints(Mesh mesh) {
        Set<String> calledTargets = new MeshPruner(mesh).calledTargets;
        Set<String> namedServices =
                new HashSet<>(mesh.expectation().maxAttempts().keySet());
        namedServices.addAll(Objects.requireNonNullElse(mesh.expectation().criticalServices(), List.of()));
        mesh.telemetry().exports().forEach(export -> namedServices.addAll(export.services()));
        return mesh.withServices(mesh.services().stream()
                .map(service -> service.withEndpoints(service.endpoints().stream()
                        .filter(endpoint -> calledTargets.contains(formatTarget(service, endpoint)))
                        .toList()))
                .filter(service -> !service.endpoints().isEmpty() || namedServices.contains(service.name()))
                .toList());
    }

    /** Returns the names of the services that a telemetry step can call, directly or through others. */
    public static Set<String> collectTelemetryServices(Mesh mesh) {
        Set<String> calledTargets = new MeshPruner(mesh, mesh.telemetry().getSteps()).calledTargets;
        return mesh.services().stream()
                .filter(service -> service.endpoints().stream()
                        .anyMatch(endpoint -> calledTargets.contains(formatTarget(service, endpoint))))
                .map(Mesh.Service::name)
                .collect(Collectors.toSet());
    }

    /** Returns {@code SERVICE.ENDPOINT} for each endpoint that has steps, and that no flow of {@code document} can call. */
    static List<String> listUncalledEndpoints(MeshDocument document) {
        Set<String> calledTargets = new HashSet<>();
        document.flows().forEach(flow -> calledTargets.addAll(new MeshPruner(flow).calledTargets));
        return document.flows().get(0).services().stream()
                .flatMap(service -> service.endpoints().stream()
                        .filter(endpoint -> !endpoint.steps().isEmpty())
                        .map(endpoint -> formatTarget(service, endpoint)))
                .filter(target -> !calledTargets.contains(target))
                .toList();
    }

    private static String formatTarget(Mesh.Service service, Mesh.Endpoint endpoint) {
        return service.name() + "." + endpoint.name();
    }
}
