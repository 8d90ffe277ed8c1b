package org.ldfi.mesh;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Destination;
import org.ldfi.model.FaultKind;
import org.ldfi.model.OfferedKinds;
import org.ldfi.model.Request;

/**
 * A mesh with one flow. The reader of mesh files checks its invariants: resolvable references, unique names, an acyclic call graph
 * and {@link MeshLimits}.
 *
 * @param entry the client's call step
 * @param requests the sampled requests; never empty
 * @param version the format version, which decides the routing and the kinds of fault
 * @param zones the zones of the services that have no list of their own
 * @param serviceDelayMs how late a response is under {@code service-delay}
 * @param flow null if the file has a top-level entry
 */
public record Mesh(
        int networkLatencyMs,
        Step entry,
        Expectation expectation,
        List<Request> requests,
        List<Service> services,
        Telemetry telemetry,
        int version,
        List<String> zones,
        int serviceDelayMs,
        @Nullable Flow flow) {
    public static final int LATEST_VERSION = 2;
    public static final int DEFAULT_SERVICE_DELAY_MS = 10_000;
    public static final int DEFAULT_NETWORK_LATENCY_MS = 1;

    public Mesh {
        requests = List.copyOf(requests);
        services = List.copyOf(services);
        zones = List.copyOf(zones);
    }

    /** Creates a mesh of version 1. */
    public Mesh(
            int networkLatencyMs,
            Step entry,
            Expectation expectation,
            List<Request> requests,
            List<Service> services,
            Telemetry telemetry) {
        this(
                networkLatencyMs,
                entry,
                expectation,
                requests,
                services,
                telemetry,
                1,
                List.of(),
                DEFAULT_SERVICE_DELAY_MS,
                null);
    }

    public Mesh withRequests(List<Request> newRequests) {
        return new Mesh(
                networkLatencyMs,
                entry,
                expectation,
                newRequests,
                services,
                telemetry,
                version,
                zones,
                serviceDelayMs,
                flow);
    }

    Mesh withServices(List<Service> newServices) {
        return new Mesh(
                networkLatencyMs,
                entry,
                expectation,
                requests,
                newServices,
                telemetry,
                version,
                zones,
                serviceDelayMs,
                flow);
    }

    public Mesh withoutTelemetry() {
        return new Mesh(
                networkLatencyMs,
                entry,
                expectation,
                requests,
                services,
                Telemetry.NONE,
                version,
                zones,
                serviceDelayMs,
                flow);
    }

    public Mesh withServiceDelayMs(int newDelayMs) {
        return new Mesh(
                networkLatencyMs, entry, expectation, requests, services, telemetry, version, zones, newDelayMs, flow);
    }

    /** Returns what the evidence declares about the replica of {@code service} with {@code replicaIndex}. */
    public Destination getDestination(Service service, int replicaIndex) {
        return version == 1
                ? Destination.NONE
                : new Destination(
                        selectCyclically(service.zones().isEmpty() ? zones : service.zones(), replicaIndex),
                        selectCyclically(service.hosts(), replicaIndex),
                        serviceDelayMs);
    }

    private static @Nullable String selectCyclically(List<String> names, int index) {
        return names.isEmpty() ? null : names.get(index % names.size());
    }

    /** Returns the sorted names of the services without which this flow may fail. */
    public List<String> listCriticalServices() {
        List<String> names = expectation.criticalServices();
        return names != null
                ? names
                : services.stream()
                        .filter(Service::isCritical)
                        .map(Service::name)
                        .sorted()
                        .toList();
    }

    public OfferedKinds getOfferedKinds() {
        if (version == 1) {
            return OfferedKinds.EMULATED;
        }
        List<FaultKind> defaults = new ArrayList<>(FaultKind.DEFAULTS);
        if (!zones.isEmpty()
                || services.stream().anyMatch(service -> !service.zones().isEmpty())) {
            defaults.add(FaultKind.ZONE_OUTAGE);
        }
        if (services.stream().anyMatch(service -> !service.hosts().isEmpty())) {
            defaults.add(FaultKind.HOST_OUTAGE);
        }
        Set<FaultKind> kinds =
                EnumSet.of(FaultKind.ERROR, FaultKind.HANG, FaultKind.SERVICE_ERROR, FaultKind.SERVICE_DELAY);
        kinds.addAll(FaultKind.EMULATED);
        kinds.addAll(defaults);
        return new OfferedKinds("this mesh", List.copyOf(kinds), List.copyOf(defaults));
    }

    /** Returns the seeds of a campaign that names none. */
    public List<Long> getDefaultSeeds() {
        return version == 1 ? List.of(1L) : List.of(0L, 1L);
    }

    public boolean hasBulkhead() {
        List<Action> actions = new ArrayList<>();
        visitSteps(step -> actions.add(step.action()));
        return actions.stream().anyMatch(action -> action instanceof Action.Call call && call.bulkhead() != null);
    }

    /** Visits every step of the client and of each endpoint once, nested steps included. */
    public void visitSteps(Consumer<Step> visitor) {
        entry.visitSteps(visitor);
        telemetry.getSteps().forEach(step -> step.visitSteps(visitor));
        for (Service service : services) {
            service.endpoints().forEach(endpoint -> endpoint.steps().forEach(step -> step.visitSteps(visitor)));
        }
    }

    /** The name and owner of one of a file's {@code flows}. */
    public record Flow(String name, @Nullable String owner) {}

    /**
     * A service, whose instances are named {@code NAME.0} to {@code NAME.(replicas - 1)}.
     *
     * @param zones repeated over the replicas; empty for the zones of the mesh
     * @param hosts repeated over the replicas; empty if they have no host
     */
    public record Service(
            String name,
            int replicas,
            List<Endpoint> endpoints,
            @Nullable String owner,
            boolean isCritical,
            List<String> zones,
            List<String> hosts) {
        public Service {
            endpoints = List.copyOf(endpoints);
            zones = List.copyOf(zones);
            hosts = List.copyOf(hosts);
        }

        public Service(String name, int replicas, List<Endpoint> endpoints) {
            this(name, replicas, endpoints, null, false, List.of(), List.of());
        }

        Service withEndpoints(List<Endpoint> newEndpoints) {
            return new Service(name, replicas, newEndpoints, owner, isCritical, zones, hosts);
        }
    }

    /** A handler, which waits {@code latencyMs}, runs its steps in order and then applies its rules. */
    public record Endpoint(String name, int latencyMs, List<Step> steps, List<Rule> rules) {
        public static final int DEFAULT_LATENCY_MS = 1;

        public Endpoint {
            steps = List.copyOf(steps);
            rules = List.copyOf(rules);
        }
    }

    /** The steps that the client starts when {@code entry} ends. */
    public record Telemetry(List<Export> exports, @Nullable Step report) {
        public static final Telemetry NONE = new Telemetry(List.of(), null);

        public Telemetry {
            exports = List.copyOf(exports);
        }

        /** Returns the export steps, followed by the report step. */
        public List<Step> getSteps() {
            List<Step> steps = new ArrayList<>();
            exports.forEach(export -> steps.add(export.step()));
            if (report != null) {
                steps.add(report);
            }
            return steps;
        }
    }

    /** If {@code step} fails, the spans that {@code services} recorded are lost. */
    public record Export(List<String> services, Step step) {
        public Export {
            services = List.copyOf(services);
        }
    }
}
