package org.ldfi.mesh.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.AttemptAddress;
import org.ldfi.model.Destination;

/** A service with its index in the mesh, its first replica's index among all instances, and its replicas' names and destinations. */
public record CompiledService(
        int index, String name, int firstInstanceIndex, List<String> instanceNames, List<Destination> destinations) {
    /** Returns the address, without a path, of an attempt that is sent over {@code link} to {@code replica}. */
    public AttemptAddress getAddress(int replica, @Nullable String link) {
        Destination destination = destinations.get(replica);
        return new AttemptAddress(null, instanceNames.get(replica), name, link, destination.zone(), destination.host());
    }
}
