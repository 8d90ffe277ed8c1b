package org.ldfi.mesh.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Mesh;
import org.ldfi.model.AttemptAddress;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSelector;
import org.ldfi.model.InputException;
import org.ldfi.model.Invocation;
import org.ldfi.model.OfferedKinds;
import org.ldfi.model.SpanExports;
import org.ldfi.model.SpanKind;

/** A valid mesh with its plans and its call tree precomputed. Thread-safe; the workers of a process should share it. */
public final class CompiledMesh {
    /** The service index of the client. */
    public static final int CLIENT = -1;

    private static final int MAX_CACHED_SEEDS = 64;

    private final Mesh mesh;
    private final Map<String, CompiledService> services = new HashMap<>();
    private final Map<String, Counter> counters = new HashMap<>();
    private final List<CallSite> callSites = new ArrayList<>();
    private final Map<String, CallSite> callSitesByPath = new HashMap<>();
    private final Map<Long, int[]> firstReplicasBySeed = new ConcurrentHashMap<>();
    private final ClientPlan clientPlan;
    private final boolean hasBulkhead;
    private final OfferedKinds offeredKinds;
    private final List<CallSite> clientCallSites;

    public CompiledMesh(Mesh mesh) {
        this.mesh = mesh;
        offeredKinds = mesh.getOfferedKinds();
        hasBulkhead = mesh.hasBulkhead();
        Map<String, CompiledEndpoint> endpoints = new HashMap<>();
        int instanceCount = 0;
        for (Mesh.Service service : mesh.services()) {
            List<String> instanceNames = IntStream.range(0, service.replicas())
                    .mapToObj(replica -> service.name() + "." + replica)
                    .toList();
            CompiledService compiled = new CompiledService(
                    services.size(),
                    service.name(),
                    instanceCount,
                    instanceNames,
                    IntStream.range(0, service.replicas())
                            .mapToObj(replica -> mesh.getDestination(service, replica))
                            .toList());
            instanceCount += service.replicas();
            services.put(service.name(), compiled);
            for (Mesh.Endpoint endpoint : service.endpoints()) {
                PlanCompiler compiler = new PlanCompiler(this::internCounter);
                SequencePlan handler = compiler.compileHandler(endpoint);
                endpoints.put(
                        service.name() + "." + endpoint.name(),
                        new CompiledEndpoint(compiled, handler, compiler.getCalls(), compiler.getTestedAttributes()));
            }
        }
        clientPlan = ClientPlan.compile(mesh, this::internCounter);
        clientCallSites = expandCalls("", null, clientPlan.calls(), endpoints);
    }

    private Counter internCounter(String name) {
        return counters.computeIfAbsent(name, key -> new Counter(counters.size(), new SpanKind.CounterAdd(key)));
    }

    private List<CallSite> expandCalls(
            String prefix,
            @Nullable CompiledService caller,
            List<CallPlan> calls,
            Map<String, CompiledEndpoint> endpoints) {
        List<CallSite> sites = new ArrayList<>(calls.size());
        for (CallPlan call : calls) {
            String callPath = prefix + call.getStepName();
            CompiledEndpoint endpoint =
                    Objects.requireNonNull(endpoints.get(call.getAction().getTarget()));
            List<CallSite> children = expandCalls(callPath + "/", endpoint.service(), endpoint.calls(), endpoints);
            String link = caller == null
                    ? null
                    : caller.name()
                            + FaultKind.LINK_SEPARATOR
                            + endpoint.service().name();
            CallSite site = new CallSite(callSites.size(), callPath, link, call, endpoint, children);
            callSites.add(site);
            callSitesByPath.put(callPath, site);
            sites.add(site);
        }
        return sites;
    }

    public Mesh getMesh() {
        return mesh;
    }

    public OfferedKinds getOfferedKinds() {
        return offeredKinds;
    }

    public int getNetworkLatencyMs() {
        return mesh.networkLatencyMs();
    }

    public List<String> listCounterNames() {
        return counters.keySet().stream().sorted().toList();
    }

    public int getCounterCount() {
        return counters.size();
    }

    public CallSite getCallSite(int index) {
        return callSites.get(index);
    }

    /** Returns the call site of the attempt {@code attemptPath}, which the mesh must have. */
    public CallSite getCallSite(String attemptPath) {
        return Objects.requireNonNull(callSitesByPath.get(Invocation.getCallPath(attemptPath)), attemptPath);
    }

    /**
     * Checks that the mesh has the subject of {@code fault}.
     *
     * @throws org.ldfi.model.InputException if it does not
     */
    public void checkFault(Fault fault) {
        new FaultValidator(fault).checkSubject(this);
    }

    /** Returns the sorted subjects of {@code selector} in this mesh. Paths are too many to list, so it returns none of those. */
    public List<String> listSubjects(FaultSelector selector) {
        Stream<AttemptAddress> addresses = selector == FaultSelector.LINK
                ? callSites.stream().map(site -> site.getService().getAddress(0, site.getLink()))
                : services.values().stream()
                        .flatMap(service -> IntStream.range(
                                        0, service.instanceNames().size())
                                .mapToObj(replica -> service.getAddress(replica, null)));
        return addresses
                .map(selector::findSubject)
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .toList();
    }

    public boolean hasBulkhead() {
        return hasBulkhead;
    }

    int getServiceIndex(String name) {
        return Objects.requireNonNull(services.get(name)).index();
    }

    public SpanExports getSpanExports() {
        return clientPlan.exports();
    }

    ClientPlan getClientPlan() {
        return clientPlan;
    }

    public List<CallSite> getClientCallSites() {
        return clientCallSites;
    }

    /** Returns the first replica of each call site. The caller must not modify the array. */
    int[] getFirstReplicas(long seed) {
        if (firstReplicasBySeed.size() > MAX_CACHED_SEEDS) {
            firstReplicasBySeed.clear();
        }
        return firstReplicasBySeed.computeIfAbsent(
                seed,
                key -> callSites.stream()
                        .mapToInt(site -> site.computeFirstReplica(key, mesh.version()))
                        .toArray());
    }

    /**
     * Returns the faults that {@code --given glob} names. A wildcard matches no fault on a path.
     *
     * @throws InputException if there is none
     */
    public List<Fault> matchGivenFaults(String glob) {
        if (!glob.contains("*")) {
            Fault fault = Fault.parse(glob);
            checkFault(fault);
            return List.of(fault);
        }
        List<Fault> faults = offeredKinds.kinds().stream()
                .flatMap(kind -> listSubjects(kind.getSelector()).stream().map(subject -> new Fault(kind, subject)))
                .filter(new FaultFilter(offeredKinds.kinds(), List.of(glob), List.of()).toPredicate())
                .toList();
        if (faults.isEmpty()) {
            throw new InputException(
                    "--given '" + glob + "' matches no fault on an instance, service, link, zone or host of the mesh");
        }
        return faults;
    }
}
