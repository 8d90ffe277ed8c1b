package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/**
 * What a set of traces shows.
 *
 * @param replicaZones for each service whose spans name their instance, the sorted zones of the most instances that were active at
 *     one time; an unknown zone is empty
 * @param sidecarServices the services whose Istio sidecars have recorded spans
 * @param omissions what the profile lacks, in sentences without a final period
 */
record TraceProfile(
        SortedMap<EndpointId, EndpointProfile> endpoints,
        Map<String, List<String>> replicaZones,
        Set<String> sidecarServices,
        long traceCount,
        long spanCount,
        List<String> omissions) {}
