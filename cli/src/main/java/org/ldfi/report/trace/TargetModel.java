package org.ldfi.report.trace;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a mesh file or a services file says about the services of one flow.
 *
 * @param flow null unless the mesh has named flows
 * @param entryService the service that receives the request
 */
public record TargetModel(
        @Nullable String flow,
        @Nullable String flowOwner,
        @Nullable String entryService,
        Map<String, Service> servicesByName) {
    public static final TargetModel UNKNOWN = new TargetModel(null, null, null, Map.of());

    /** @param counters those that its steps increment */
    public record Service(@Nullable String owner, int replicaCount, boolean isCritical, Set<String> counters) {
        private static final Service UNKNOWN = new Service(null, 0, false, Set.of());
    }

    public Service getService(String name) {
        return servicesByName.getOrDefault(name, Service.UNKNOWN);
    }

    public List<String> listCountingServices(String counter) {
        return servicesByName.keySet().stream()
                .filter(name -> getService(name).counters().contains(counter))
                .sorted()
                .toList();
    }
}
