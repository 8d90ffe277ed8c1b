package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * What a set of traces shows.
 *
 * @param replicaZones for each service whose spans name their instance, the sorted zones of the most instances that were active at
 *     one time; an unknown zone is empty
 * @param sidecarsByService for each service that an Istio proxy has traced, whether that is a sidecar and no gateway
 * @param omissions what the profile lacks, in sentences without a final period
 */
record TraceProfile(
        SortedMap<EndpointId, EndpointProfile> endpoints,
        Map<String, List<String>> replicaZones,
        Map<String, Boolean> sidecarsByService,
        long traceCount,
        long spanCount,
        List<String> omissions) {}
