package org.ldfi.importer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.lang3.Strings;

/** Decides the names of {@linkplain SpanSummaries summaries} that depend on the other traces. Not thread-safe. */
final class SpanNames {
    private record Source(String service, String genericName) {}

    /** For each source, some traces with each name. */
    private final Map<Source, Map<String, Set<String>>> traceIdsBySource = new HashMap<>();
    /** The services whose sidecars have recorded spans, by their name without the namespace. */
    private final Map<String, Set<String>> qualifiedServicesByName = new HashMap<>();

    private final Map<String, String> namesByQualifiedService = new HashMap<>();
    private final Set<String> gateways = new HashSet<>();
    private final Set<String> knownEndpointNames;

    /** {@code knownEndpointNames} are in a mesh already, so they need no further traces. */
    SpanNames(Set<String> knownEndpointNames) {
        this.knownEndpointNames = knownEndpointNames;
    }

    /** Call it for every span before {@link #renameSpans}. */
    void addSpan(TraceSpan summary) {
        String genericName = summary.findTag(SpanSummaries.GENERIC_NAME);
        if (!genericName.isEmpty()) {
            Map<String, Set<String>> traceIdsByName = traceIdsBySource.computeIfAbsent(
                    new Source(summary.service(), genericName), key -> new HashMap<>());
            if (traceIdsByName.size() <= RequestAttributes.MAX_VALUE_COUNT) {
                Set<String> traceIds = traceIdsByName.computeIfAbsent(summary.name(), key -> new HashSet<>());
                if (traceIds.size() < RequestAttributes.MIN_TRACE_COUNT) {
                    traceIds.add(summary.traceId());
                }
            }
        }
        if (summary.tags().containsKey(SpanSummaries.GATEWAY)) {
            gateways.add(summary.service());
        }
        String namespace = summary.findTag(SpanSummaries.SIDECAR_NAMESPACE);
        if (!namespace.isEmpty() && !namesByQualifiedService.containsKey(summary.service())) {
            String name = Strings.CS.removeEnd(summary.service(), "." + namespace);
            namesByQualifiedService.put(summary.service(), name);
            qualifiedServicesByName
                    .computeIfAbsent(name, key -> new HashSet<>())
                    .add(summary.service());
        }
    }

    List<TraceSpan> renameSpans(List<TraceSpan> summaries) {
        return traceIdsBySource.isEmpty() && namesByQualifiedService.isEmpty()
                ? summaries
                : summaries.stream()
                        .map(span -> span.withNames(getServiceName(span.service()), getOperationName(span)))
                        .toList();
    }

    /** Istio names a service {@code APP.NAMESPACE}. The namespace stays only if two of them have that app. */
    private String getServiceName(String service) {
        String name = namesByQualifiedService.getOrDefault(service, service);
        return qualifiedServicesByName.getOrDefault(name, Set.of()).size() == 1 ? name : service;
    }

    /** A name from an attribute, such as the destination of a message, has the limits of other attributes, since it may be personal. */
    private String getOperationName(TraceSpan span) {
        String genericName = span.findTag(SpanSummaries.GENERIC_NAME);
        Map<String, Set<String>> traceIdsByName = traceIdsBySource.get(new Source(span.service(), genericName));
        return traceIdsByName == null
                        || knownEndpointNames.contains(span.name())
                        || (traceIdsByName.size() <= RequestAttributes.MAX_VALUE_COUNT
                                && traceIdsByName
                                                .getOrDefault(span.name(), Set.of())
                                                .size()
                                        >= RequestAttributes.MIN_TRACE_COUNT)
                ? span.name()
                : genericName;
    }

    /** Returns, for the name in the mesh of each service that an Istio proxy has traced, whether that is a sidecar and no gateway. */
    Map<String, Boolean> listSidecars() {
        return namesByQualifiedService.keySet().stream()
                .collect(Collectors.toMap(
                        service -> MeshNames.formatName(getServiceName(service)),
                        service -> !gateways.contains(service),
                        Boolean::logicalAnd));
    }
}
