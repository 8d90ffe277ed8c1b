package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * What a set of traces shows.
 *
 * @param replicaCounts for each service whose spans name their instance, the most instances that were active at one time
 * @param omissions what the profile lacks, in sentences without a final period
 */
record TraceProfile(
        SortedMap<EndpointId, EndpointProfile> endpoints,
        Map<String, Integer> replicaCounts,
        long traceCount,
        long spanCount,
        List<String> omissions) {}
