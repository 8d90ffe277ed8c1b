package org.ldfi.mesh;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Reduces a mesh to what its flow can call. */
public final class MeshPruner {
    private final Map<String, Mesh.Endpoint> endpointsByTarget = new HashMap<>();
    private final Set<String> calledTargets = new HashSet<>();

    private MeshPruner(Mesh mesh) {
        for (Mesh.Service service : mesh.services()) {
            service.endpoints().forEach(endpoint -> endpointsByTarget.put(formatTarget(service, endpoint), endpoint));
        }
        Deque<Step> pendingSteps = new ArrayDeque<>(mesh.telemetry().getSteps());
        pendingSteps.add(mesh.entry());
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
