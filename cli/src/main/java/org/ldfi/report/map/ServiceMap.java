package org.ldfi.report.map;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The services that the report's traces and the failing sets name. A fault is <em>at</em> a service if it crashes one of
 * its instances or affects a call to it.
 *
 * @param services sorted by name
 * @param unattributedFaultCount faults of failing sets whose callee no trace showed
 */
public record ServiceMap(List<Service> services, long failingSetCount, int unattributedFaultCount) {
    /**
     * @param depth the fewest calls from the client, or null if no trace showed a call to it
     * @param callees the services that it calls
     * @param toleratedFaultCount no minimal failing set of at most this size has a fault at the service; null if unknown
     * @param smallestSetSize the size of the smallest known minimal failing set with a fault at the service
     * @param failingSetCount the minimal failing sets with a fault at the service
     * @param findingIds the findings that have such a set
     * @param removedFindingIds the findings whose every minimal set has a fault at the service
     * @param originFindingIds the findings of the problems whose change is made in the service
     */
    public record Service(
            String name,
            @Nullable Integer depth,
            List<String> callees,
            @Nullable Integer toleratedFaultCount,
            @Nullable Integer smallestSetSize,
            long failingSetCount,
            List<String> findingIds,
            List<String> removedFindingIds,
            List<String> originFindingIds) {}
}
