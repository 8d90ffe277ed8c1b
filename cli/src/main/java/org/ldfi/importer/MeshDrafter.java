package org.ldfi.importer;

import static org.ldfi.importer.SourcedValue.ofAssumed;
import static org.ldfi.importer.SourcedValue.ofObserved;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.model.InputException;

/** Turns a {@link TraceProfile} into maps and lists in the format of a mesh file, whose values are {@link SourcedValue}s. */
final class MeshDrafter {
    /** Ends the name of the copy of an endpoint that has no steps. */
    static final String NESTED_SUFFIX = "--nested";

    private final TraceProfile traces;
    private final Collection<String> omissions;
    private final Map<String, Map<String, Object>> endpointsByService = new TreeMap<>();
    /** For each drafted endpoint, the attributes that it and its callees test. */
    private final Map<EndpointId, Set<String>> attributesByEndpoint = new HashMap<>();

    private final Set<EndpointId> callPath = new HashSet<>();

    private MeshDrafter(TraceProfile traces, Collection<String> omissions) {
        this.traces = traces;
        this.omissions = omissions;
    }

    /** Adds what the mesh cannot express to {@code omissions}. */
    static Map<String, Object> buildMesh(TraceProfile traces, Collection<String> omissions) {
        MeshDrafter drafter = new MeshDrafter(traces, omissions);
        Map<String, Object> flows = new LinkedHashMap<>();
        findEntries(traces).forEach(entry -> flows.put(formatFlowName(entry), drafter.buildFlow(entry)));
        Map<String, Object> services = new LinkedHashMap<>();
        drafter.endpointsByService.forEach((name, endpoints) -> {
            List<String> zones = traces.replicaZones().get(name);
            Map<String, Object> service = new LinkedHashMap<>();
            service.put("replicas", zones == null ? ofAssumed(1) : ofObserved(zones.size()));
            if (zones != null && !zones.contains("")) {
                service.put("zones", ofObserved(zones));
            }
            service.put("endpoints", endpoints);
            services.put(name, service);
        });
        traces.endpoints().keySet().stream()
                .filter(endpoint -> !drafter.attributesByEndpoint.containsKey(endpoint))
                .forEach(endpoint ->
                        omissions.add(endpoint + " is left out: no step calls it, and it starts no trace with a call"));
        Map<String, Object> scopes = new LinkedHashMap<>();
        scopes.put("instances", new TreeMap<>(Map.of("max_faults", 3)));
        scopes.put(
                "dependencies",
                new TreeMap<>(
                        Map.of("max_faults", 1, "fault_kinds", List.of("outage", "service-error", "service-delay"))));
        Map<String, Object> mesh = new LinkedHashMap<>();
        mesh.put("version", Mesh.LATEST_VERSION);
        mesh.put("flows", flows);
        mesh.put("scopes", scopes);
        mesh.put("services", services);
        return mesh;
    }

    /** Returns the traced endpoint that the {@code call} of a step stands for. */
    static EndpointId parseCallee(String target) {
        return new EndpointId(
                StringUtils.substringBefore(target, '.'),
                Strings.CS.removeEnd(StringUtils.substringAfter(target, '.'), NESTED_SUFFIX));
    }

    static String formatFlowName(EndpointId entry) {
        return entry.service() + "_" + entry.name();
    }

    /** An orphan is an entry only if nothing calls its endpoint. An endpoint without calls, such as a health check, is none. */
    static List<EndpointId> findEntries(TraceProfile traces) {
        List<EndpointId> entries = new ArrayList<>();
        traces.endpoints().forEach((endpoint, profile) -> {
            if (!profile.callsByCallee.isEmpty()
                    && (profile.rootCount > 0 || (profile.orphanCount > 0 && !profile.isCalled))) {
                entries.add(endpoint);
            }
        });
        if (entries.isEmpty()) {
            throw new InputException(
                    "no trace starts with a handler that calls another service; check that the services pass on the trace context");
        }
        return entries;
    }

    private Map<String, Object> buildFlow(EndpointId entry) {
        Set<String> attributes = buildEndpoint(entry);
        Map<String, Object> call = new LinkedHashMap<>();
        call.put("call", entry.toString());
        call.put("timeout_ms", ofAssumed(StepDrafter.UNKNOWN_TIMEOUT_MS));
        call.put("attempts", ofAssumed(1));
        Map<String, Object> flow = new LinkedHashMap<>(Map.of("entry", call));
        if (!attributes.isEmpty()) {
            Map<String, Object> requestsByText = new TreeMap<>();
            for (Map<String, String> request : getProfile(entry).requestCounts.keySet()) {
                Map<String, String> testedValues = new TreeMap<>(request);
                testedValues.keySet().retainAll(attributes);
                requestsByText.put(testedValues.toString(), ofObserved(testedValues));
            }
            flow.put("requests", new ArrayList<>(requestsByText.values()));
        }
        return flow;
    }

    /** Returns the attributes that {@code endpoint} and its callees test. */
    private Set<String> buildEndpoint(EndpointId endpoint) {
        Set<String> attributes = attributesByEndpoint.get(endpoint);
        if (attributes != null) {
            return attributes;
        }
        EndpointProfile profile = getProfile(endpoint);
        Set<String> testedAttributes = new TreeSet<>();
        callPath.add(endpoint);
        StepDrafter steps = new StepDrafter(
                profile,
                callee -> buildCallee(endpoint, callee, testedAttributes),
                omission -> omissions.add(endpoint + ": " + omission));
        addEndpoint(endpoint, profile, steps.buildSteps());
        callPath.remove(endpoint);
        if (profile.hasLoop) {
            omissions.add(endpoint + ": a loop is cut to " + HandlerAnalysis.MAX_REPEAT_COUNT + " calls");
        }
        if (profile.hasDetachedAttempt) {
            omissions.add(endpoint + ": calls whose parent span is missing are left out");
        }
        if (profile.hasSequenceInBranch) {
            omissions.add(
                    endpoint
                            + ": calls that follow one another within a parallel branch are further branches, so the handler ends earlier");
        }
        testedAttributes.addAll(steps.getTestedAttributes());
        attributesByEndpoint.put(endpoint, testedAttributes);
        return testedAttributes;
    }

    /** A mesh has no cycles, so the call that closes one goes to a copy of its callee without steps. */
    private EndpointId buildCallee(EndpointId caller, EndpointId callee, Set<String> testedAttributes) {
        if (!callPath.contains(callee) && callPath.size() < MeshLimits.MAX_CALL_DEPTH) {
            testedAttributes.addAll(buildEndpoint(callee));
            return callee;
        }
        EndpointId copy = new EndpointId(callee.service(), callee.name() + NESTED_SUFFIX);
        omissions.add(caller + ": its call of " + callee + " closes a cycle or is nested too deeply, so it goes to "
                + copy + ", which has no steps");
        addEndpoint(copy, getProfile(callee), List.of());
        return copy;
    }

    private void addEndpoint(EndpointId endpoint, EndpointProfile profile, List<Object> steps) {
        Map<String, Object> keys = new LinkedHashMap<>();
        long roundTripMs = 2L * Mesh.DEFAULT_NETWORK_LATENCY_MS;
        if (profile.ownTimesUs.getCount() > 0) {
            keys.put("latency_ms", ofObserved(StepDrafter.computeMeanMs(profile.ownTimesUs)));
        } else if (profile.callTimesUs.getCount() > 0) {
            keys.put(
                    "latency_ms",
                    ofObserved(Math.max(0, StepDrafter.computeMeanMs(profile.callTimesUs) - roundTripMs)));
        } else {
            keys.put("latency_ms", ofAssumed(Mesh.Endpoint.DEFAULT_LATENCY_MS));
        }
        if (!steps.isEmpty()) {
            keys.put("steps", steps);
        }
        endpointsByService
                .computeIfAbsent(endpoint.service(), key -> new TreeMap<>())
                .put(endpoint.name(), keys);
    }

    private EndpointProfile getProfile(EndpointId endpoint) {
        return traces.endpoints().getOrDefault(endpoint, new EndpointProfile());
    }
}
