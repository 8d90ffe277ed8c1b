package org.ldfi.importer;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.ldfi.mesh.MeshLimits;

/**
 * The {@code trafficPolicy} of a DestinationRule for one subset and port.
 *
 * @param layers each replaces the sections that it has in those after it
 */
record IstioTrafficPolicy(List<ConfigNode> layers) {
    private static final int DEFAULT_CONSECUTIVE_ERROR_COUNT = 5;
    private static final int DEFAULT_MAX_EJECTION_PERCENT = 10;

    /** The traces do not show the port, so each of the {@code portLevelSettings} may replace its policy. */
    static List<IstioTrafficPolicy> listAlternatives(
            Optional<ConfigNode> subsetPolicy, Optional<ConfigNode> hostPolicy) {
        return listPortPolicies(subsetPolicy).stream()
                .flatMap(subset -> listPortPolicies(hostPolicy).stream()
                        .map(host -> new IstioTrafficPolicy(
                                Stream.concat(subset.stream(), host.stream()).toList())))
                .toList();
    }

    private static List<Optional<ConfigNode>> listPortPolicies(Optional<ConfigNode> policy) {
        return Stream.concat(
                        Stream.of(policy),
                        policy.stream()
                                .flatMap(node -> node.listItems("portLevelSettings").stream())
                                .map(Optional::of))
                .toList();
    }

    private Optional<ConfigNode> findSection(String key) {
        return layers.stream().flatMap(layer -> layer.findNode(key).stream()).findFirst();
    }

    boolean isHashed() {
        return findSection("loadBalancer")
                .filter(balancer -> balancer.hasNode("consistentHash"))
                .isPresent();
    }

    /** Returns whether each attempt goes to the address that the caller has chosen. */
    boolean isPassthrough() {
        return findSection("loadBalancer")
                .filter(balancer -> balancer.getText("simple").equals("PASSTHROUGH"))
                .isPresent();
    }

    /** Istio has no limit by default, and 0 selects the default. */
    void addLimits(CallPolicy policy, TracedCall call, long replicaCount, Collection<String> omissions) {
        for (ConfigNode layer : layers) {
            layer.ignoreKeys("tls", "port");
            layer.findNode("loadBalancer").ifPresent(balancer -> balancer.ignoreKeys("consistentHash", "simple"));
        }
        if (layers.isEmpty()) {
            return;
        }
        ConfigNode origin = layers.get(0);
        findSection("retryBudget")
                .map(budget -> budget.findCount("minRetryConcurrency")
                        .filter(count -> count > 0)
                        .orElse(EnvoyRetries.DEFAULT_CONCURRENT_RETRY_COUNT))
                .or(() -> findPoolLimit("http", "maxRetries"))
                .filter(count -> policy.attemptCount > 1)
                .ifPresent(count -> {
                    policy.addLimit(CallLimit.RETRY_BUDGET, call, count, origin);
                    omissions.add(CallLimit.describeConcurrentBudget(origin));
                });
        findMaxCallCount(omissions).ifPresent(count -> policy.addLimit(CallLimit.BULKHEAD, call, count, origin));
        findSection("outlierDetection").ifPresent(detection -> {
            Optional<Integer> failureCount = countEjectingFailures(detection, replicaCount);
            failureCount.ifPresent(count -> policy.addLimit(CallLimit.CIRCUIT_BREAKER, call, count, detection));
            omissions.add(
                    detection.formatLocation()
                            + (failureCount.isPresent()
                                    ? ": 'outlierDetection' became a 'circuit_breaker' that opens after the fewest failures that eject every replica"
                                    : ": this 'outlierDetection' refuses no call, and its choice of the replica is not imported"));
        });
    }

    /** Under HTTP/1.1, which is the pessimistic case, a connection carries one call, and the others wait in the queue. */
    private Optional<Integer> findMaxCallCount(Collection<String> omissions) {
        Optional<Integer> connectionCount = findPoolLimit("tcp", "maxConnections");
        Optional<Integer> pendingCount = findPoolLimit("http", "http1MaxPendingRequests");
        if (connectionCount.isPresent() || pendingCount.isPresent()) {
            omissions.add(
                    layers.get(0).formatLocation() + ": a call never waits for a connection of the 'connectionPool'");
        }
        return Stream.of(
                        findPoolLimit("http", "http2MaxRequests"),
                        connectionCount.flatMap(
                                count -> pendingCount.map(pending -> Math.min(MeshLimits.MAX_NUMBER, count + pending))))
                .flatMap(Optional::stream)
                .min(Integer::compare);
    }

    private Optional<Integer> findPoolLimit(String protocol, String key) {
        return findSection("connectionPool")
                .flatMap(pool -> pool.findCount(protocol, key))
                .filter(count -> count > 0);
    }

    /**
     * Returns the fewest failed attempts that eject every replica. Only then does the sidecar refuse a call. Envoy before 1.28 ejects a
     * further host while fewer than {@code maxEjectionPercent} are ejected, which is the pessimistic rule.
     */
    private static Optional<Integer> countEjectingFailures(ConfigNode detection, long replicaCount) {
        int maxPercent = detection
                .findCount("maxEjectionPercent")
                .filter(percent -> percent > 0)
                .orElse(DEFAULT_MAX_EJECTION_PERCENT);
        boolean isSplit =
                detection.findBoolean("splitExternalLocalOriginErrors").orElse(false);
        // Below minHealthPercent, the sidecar uses the ejected hosts again.
        boolean ejectsAll = detection.findCount("minHealthPercent").orElse(0) == 0
                && 100 * (replicaCount - 1) < maxPercent * replicaCount;
        return Stream.of(
                        detection.findCount("consecutive5xxErrors").orElse(DEFAULT_CONSECUTIVE_ERROR_COUNT),
                        detection.findCount("consecutiveGatewayErrors").orElse(0),
                        detection.findCount("consecutiveErrors").orElse(0),
                        isSplit
                                ? detection
                                        .findCount("consecutiveLocalOriginFailures")
                                        .orElse(DEFAULT_CONSECUTIVE_ERROR_COUNT)
                                : 0)
                .filter(count -> count > 0 && ejectsAll)
                .min(Integer::compare)
                .map(count -> (int) Math.min(MeshLimits.MAX_NUMBER, count * replicaCount));
    }
}
