package org.ldfi.importer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.importer.CallTree.Attempt;
import org.ldfi.importer.TraceSpan.Kind;

/** Names the endpoints of handlers and attempts. An attempt that reached no traced handler gets the callee of equal attempts that did. */
final class CalleeResolver {
    private static final int MAX_LABEL_COUNT = 200_000;
    private static final int MAX_ENDPOINT_COUNT = 20_000;

    private final Map<String, String> namesByService = new HashMap<>();
    private final Map<String, String> namesByPeer = new HashMap<>();
    private final Map<List<String>, Map<EndpointId, Long>> calleeCountsByLabel = new HashMap<>();
    private final Set<EndpointId> endpoints = new HashSet<>();
    private final Set<String> servicesWithMergedEndpoints = new TreeSet<>();

    /** Learns the callees of {@code handler}, and returns its endpoint. Call it for every handler before {@link #findCallee}. */
    EndpointId addHandler(CallTree.Handler handler) {
        EndpointId endpoint = getEndpoint(handler.span());
        for (Attempt attempt : handler.attempts()) {
            TraceSpan client = attempt.client();
            if (client != null
                    && client.kind() != Kind.PRODUCER
                    && !attempt.callees().isEmpty()) {
                EndpointId callee = getEndpoint(attempt.callees().get(0));
                for (List<String> label : listLabels(handler.span(), client)) {
                    if (calleeCountsByLabel.size() < MAX_LABEL_COUNT || calleeCountsByLabel.containsKey(label)) {
                        calleeCountsByLabel
                                .computeIfAbsent(label, key -> new HashMap<>())
                                .merge(callee, 1L, Long::sum);
                    }
                }
            }
        }
        return endpoint;
    }

    /** Returns what identifies the callee of {@code client}, the most specific first. */
    private static List<List<String>> listLabels(TraceSpan handler, TraceSpan client) {
        String peer = client.findTag(SpanSummaries.PEER);
        List<String> requestLabel =
                List.of(client.service(), peer, client.name(), client.findTag(SpanSummaries.REQUEST));
        // Two callees may serve one path, as an origin and its fallback do.
        return peer.isEmpty()
                ? List.of(
                        List.of(
                                client.service(),
                                peer,
                                client.name(),
                                client.findTag(SpanSummaries.REQUEST),
                                client.findTag(SpanSummaries.ORIGIN)),
                        requestLabel)
                : List.of(requestLabel, List.of(client.service(), peer, client.name(), "", handler.name()));
    }

    EndpointId getEndpoint(TraceSpan handler) {
        return addEndpoint(getServiceName(handler), handler.name());
    }

    String getServiceName(TraceSpan span) {
        return namesByService.computeIfAbsent(span.service(), MeshNames::formatName);
    }

    EndpointId findCallee(TraceSpan handler, Attempt attempt) {
        TraceSpan client = attempt.client();
        if (client == null
                || (client.kind() != Kind.PRODUCER && !attempt.callees().isEmpty())) {
            return getEndpoint(attempt.callees().get(0));
        }
        for (List<String> label : listLabels(handler, client)) {
            Map<EndpointId, Long> counts = calleeCountsByLabel.get(label);
            if (counts != null) {
                return counts.entrySet().stream()
                        .max(Map.Entry.<EndpointId, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                        .orElseThrow()
                        .getKey();
            }
        }
        String caller = getServiceName(client);
        String defaultPeer = client.kind() == Kind.PRODUCER ? "broker" : caller;
        String peer = namesByPeer.computeIfAbsent(
                StringUtils.defaultIfEmpty(client.findTag(SpanSummaries.PEER), defaultPeer), MeshNames::formatHostName);
        // A database often has the name of the service that owns it.
        return addEndpoint(peer.equals(caller) ? peer + "-peer" : peer, client.name());
    }

    private EndpointId addEndpoint(String service, String name) {
        EndpointId endpoint = new EndpointId(service, name);
        if (endpoints.size() < MAX_ENDPOINT_COUNT || endpoints.contains(endpoint)) {
            endpoints.add(endpoint);
            return endpoint;
        }
        servicesWithMergedEndpoints.add(service);
        ServiceNames.checkCount(servicesWithMergedEndpoints.size(), "the traces");
        return new EndpointId(service, "other");
    }

    /** Describes the endpoints that had to be merged. */
    List<String> listOmissions() {
        return servicesWithMergedEndpoints.stream()
                .map(service -> service + ".other stands for several endpoints, since the traces have over "
                        + MAX_ENDPOINT_COUNT)
                .toList();
    }
}
