package org.ldfi.simulation;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Mesh;
import org.ldfi.model.Destination;
import org.ldfi.model.NearestName;

/** The services, the client and the invariants of one run. Each run defines a new one, so it starts with new objects. */
public final class Simulation {
    private static final Pattern SERVICE_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]*");

    private static final Pattern LOCATION_NAME = Pattern.compile("[A-Za-z0-9_.-]+");

    final Map<String, Service> servicesByName = new LinkedHashMap<>();
    final Map<String, Integer> maximumsByCounter = new LinkedHashMap<>();

    @Nullable
    Handler client;

    private final Map<String, List<String>> zonesByService = new HashMap<>();
    private final Map<String, List<String>> hostsByService = new HashMap<>();
    private long serviceDelayMs = Mesh.DEFAULT_SERVICE_DELAY_MS;

    /** With {@code hasEqualReplicas}, what the search learns about one replica holds for all. */
    record Service(List<Handler> replicas, boolean hasEqualReplicas) {}

    Simulation() {}

    /** Adds a service whose replicas all run {@code handler}, and share what it captures. */
    public Simulation addService(String name, int replicaCount, Handler handler) {
        return addService(name, replicaCount, () -> handler, true);
    }

    /** Adds a service that has its own handler from {@code handlers} in each replica, for example with its own circuit breaker. */
    public Simulation addStatefulService(String name, int replicaCount, Supplier<Handler> handlers) {
        return addService(name, replicaCount, handlers, false);
    }

    private Simulation addService(String name, int replicaCount, Supplier<Handler> handlers, boolean hasEqualReplicas) {
        if (!SERVICE_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("the service name '" + name + "' does not match " + SERVICE_NAME);
        }
        if (replicaCount < 1) {
            throw new IllegalArgumentException(
                    "replicaCount of '" + name + "' is " + replicaCount + "; expected at least 1");
        }
        if (servicesByName.put(
                        name,
                        new Service(
                                Stream.generate(handlers).limit(replicaCount).toList(), hasEqualReplicas))
                != null) {
            throw new IllegalArgumentException("the service '" + name + "' is added twice");
        }
        return this;
    }

    /** Puts replica i of {@code service} into the zone {@code zones[i % zones.length]}, for the fault {@code zone-outage}. */
    public Simulation setZones(String service, String... zones) {
        return setLocations(zonesByService, service, List.of(zones));
    }

    /** As {@link #setZones}, for the fault {@code host-outage}. Services may share a host. */
    public Simulation setHosts(String service, String... hosts) {
        return setLocations(hostsByService, service, List.of(hosts));
    }

    private Simulation setLocations(Map<String, List<String>> locationsByService, String service, List<String> names) {
        if (!servicesByName.containsKey(service)) {
            throw new IllegalArgumentException("the service '" + service + "' has not been added"
                    + NearestName.formatHint(service, servicesByName.keySet()));
        }
        if (names.isEmpty() || !names.stream().allMatch(LOCATION_NAME.asMatchPredicate())) {
            throw new IllegalArgumentException("the zones or hosts of '" + service + "' are " + names
                    + "; expected one or more names that match " + LOCATION_NAME);
        }
        locationsByService.put(service, names);
        return this;
    }

    /** Sets how late a response is under the fault {@code service-delay}. The default is 10,000 ms. */
    public Simulation setServiceDelayMs(int delayMs) {
        if (delayMs < 1) {
            throw new IllegalArgumentException("delayMs is " + delayMs + "; expected at least 1");
        }
        serviceDelayMs = delayMs;
        return this;
    }

    Destination getDestination(String service, int replicaIndex) {
        return new Destination(
                findLocation(zonesByService.get(service), replicaIndex),
                findLocation(hostsByService.get(service), replicaIndex),
                serviceDelayMs);
    }

    private static @Nullable String findLocation(@Nullable List<String> names, int replicaIndex) {
        return names == null ? null : names.get(replicaIndex % names.size());
    }

    /** Sets the code that sends the request. The run fails if it throws, or if an assertion in any handler fails. */
    public Simulation setClient(Handler handler) {
        client = handler;
        return this;
    }

    /** Makes a run fail if it {@linkplain CallContext#incrementCounter increments} {@code counter} more than {@code maximum} times. Each maximum of a counter applies. */
    public Simulation assertAtMost(String counter, int maximum) {
        if (maximum < 0 || maximum == Integer.MAX_VALUE) {
            throw new IllegalArgumentException(
                    "the maximum of '" + counter + "' is " + maximum + "; expected 0 to " + (Integer.MAX_VALUE - 1));
        }
        maximumsByCounter.merge(counter, maximum, Math::min);
        return this;
    }
}
