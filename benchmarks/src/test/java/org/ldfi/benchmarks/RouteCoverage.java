package org.ldfi.benchmarks;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;

/**
 * Counts the runs in which a greedy planner observes the routes of a mesh under one seed. A route is the instance of one
 * attempt under one {@code input} of its caller. The planner only drops requests, and predicts runs with the emulator, so
 * the count is that of a campaign which knows every rule. Arguments: mesh files.
 */
public final class RouteCoverage {
    private static final long SEED = 1;

    private record Route(String callerInput, String attemptName) {}

    private final Emulator emulator;
    private final Set<Route> observedRoutes = new HashSet<>();
    private final Set<Route> droppedRoutes = new HashSet<>();
    private final Set<String> endpoints = new HashSet<>();
    private final Set<String> inputs = new HashSet<>();
    private FaultSet faults = FaultSet.EMPTY;

    /** The path of one attempt for each route in the run of {@link #faults}. */
    private Map<Route, String> attemptPaths = Map.of();

    private RouteCoverage(Mesh mesh) {
        emulator = new Emulator(mesh);
    }

    public static void main(String[] arguments) throws TargetException {
        for (String file : arguments) {
            Mesh mesh = MeshFile.read(Path.of(file));
            RouteCoverage coverage = new RouteCoverage(mesh);
            int runCount = 0;
            for (Request request : mesh.requests()) {
                while (coverage.planRun(request)) {
                    runCount++;
                }
            }
            System.out.printf(
                    "%s: %d endpoints, %d inputs, %d routes in %d runs%n",
                    file, coverage.endpoints.size(), coverage.inputs.size(), coverage.observedRoutes.size(), runCount);
        }
    }

    /** Returns whether the planned run observes a new route. */
    private boolean planRun(Request request) throws TargetException {
        faults = FaultSet.EMPTY;
        attemptPaths = traceRoutes(request, faults);
        Set<Route> triedRoutes = new HashSet<>();
        while (true) {
            List<Route> candidates = attemptPaths.keySet().stream()
                    .filter(route -> !droppedRoutes.contains(route) && triedRoutes.add(route))
                    .sorted(Comparator.<Route, String>comparing(attemptPaths::get)
                            .reversed())
                    .toList();
            if (candidates.isEmpty()) {
                break;
            }
            for (Route route : candidates) {
                tryDrop(request, route);
            }
        }
        boolean hasNewRoute = observedRoutes.addAll(attemptPaths.keySet());
        if (!hasNewRoute) {
            droppedRoutes.addAll(triedRoutes);
        }
        return hasNewRoute;
    }

    /** Adds the drop of {@code route} to the run if it then observes more new routes. */
    private void tryDrop(Request request, Route route) throws TargetException {
        String path = attemptPaths.get(route);
        if (path == null) {
            return;
        }
        FaultSet extendedFaults = faults.with(new Fault(FaultKind.DROP_REQUEST, path));
        Map<Route, String> extendedPaths = traceRoutes(request, extendedFaults);
        if (countNewRoutes(extendedPaths) > countNewRoutes(attemptPaths)) {
            faults = extendedFaults;
            attemptPaths = extendedPaths;
        } else if (extendedPaths.keySet().stream()
                .allMatch(other -> attemptPaths.containsKey(other) || observedRoutes.contains(other))) {
            droppedRoutes.add(route);
        }
    }

    private long countNewRoutes(Map<Route, String> paths) {
        return paths.keySet().stream()
                .filter(route -> !observedRoutes.contains(route))
                .count();
    }

    /** A run with incomplete evidence has no routes. */
    private Map<Route, String> traceRoutes(Request request, FaultSet runFaults) throws TargetException {
        Experiment experiment = new Experiment(SEED, request, runFaults);
        TraceNode root = EvidenceChecker.checkEvidence(experiment, emulator.run(experiment))
                .getCompleteRoot();
        Map<Route, String> paths = new HashMap<>();
        if (root != null) {
            collectRoutes(root, "", "", paths);
        }
        return paths;
    }

    private void collectRoutes(TraceNode span, String callerInput, String pathPrefix, Map<Route, String> paths) {
        for (TraceNode child : span.getChildren()) {
            if (child.getKind() instanceof SpanKind.Rpc rpc) {
                String path = pathPrefix + child.getName();
                paths.putIfAbsent(new Route(callerInput, child.getName()), path);
                endpoints.add(rpc.endpoint());
                inputs.add(rpc.input());
                collectRoutes(child, rpc.input(), path + "/", paths);
            } else {
                collectRoutes(child, callerInput, pathPrefix, paths);
            }
        }
    }
}
