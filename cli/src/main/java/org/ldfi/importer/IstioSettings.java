package org.ldfi.importer;

import static org.ldfi.importer.ConfigFiles.createValue;
import static org.ldfi.importer.ConfigFiles.findNode;
import static org.ldfi.importer.ConfigFiles.findText;
import static org.ldfi.importer.ConfigFiles.formatLocation;
import static org.ldfi.importer.ConfigFiles.listItems;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.meshfile.YamlNode;

/** Sets the timeouts and retries of drafted calls from Istio's VirtualServices, with the defaults of Istio and Envoy. */
final class IstioSettings {
    private static final int DEFAULT_RETRY_COUNT = 2;
    private static final String DEFAULT_RETRY_ON = "connect-failure,refused-stream,unavailable,cancelled";
    private static final long DEFAULT_BACKOFF_MS = 25;
    private static final int MAX_BACKOFF_FACTOR = 10;
    private static final Pattern DURATION_PART = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?)(ms|s|m|h)");

    private final Collection<String> omissions;
    private final Map<String, List<YamlNode>> routesByService = new TreeMap<>();
    private final Set<String> hashedServices = new TreeSet<>();

    IstioSettings(List<YamlNode> resources, Set<String> serviceNames, Collection<String> omissions) {
        this.omissions = omissions;
        for (YamlNode resource : resources) {
            if (ConfigFiles.hasKind(resource, "VirtualService")) {
                addRoutes(resource, serviceNames);
            } else if (ConfigFiles.hasKind(resource, "DestinationRule")) {
                findNode(resource, "spec", "trafficPolicy", "loadBalancer", "consistentHash")
                        .flatMap(node -> findText(resource, "spec", "host"))
                        .ifPresent(host -> hashedServices.add(MeshNames.formatHostName(host)));
                Stream.of("outlierDetection", "connectionPool", "retryBudget")
                        .forEach(key -> findNode(resource, "spec", "trafficPolicy", key)
                                .ifPresent(node -> omissions.add(formatLocation(node) + ": '" + key
                                        + "' depends on other requests, which a mesh lacks")));
            }
        }
    }

    private void addRoutes(YamlNode resource, Set<String> serviceNames) {
        List<String> gateways = listItems(resource, "spec", "gateways").stream()
                .map(YamlNode::asString)
                .toList();
        List<String> services = listItems(resource, "spec", "hosts").stream()
                .map(host -> MeshNames.formatHostName(host.asString()))
                .filter(serviceNames::contains)
                .toList();
        if (services.isEmpty() || !(gateways.isEmpty() || gateways.contains("mesh"))) {
            omissions.add(
                    formatLocation(resource) + ": this VirtualService is for a gateway, or for no traced service");
            return;
        }
        for (YamlNode route : listItems(resource, "spec", "http")) {
            services.forEach(service -> routesByService
                    .computeIfAbsent(service, key -> new ArrayList<>())
                    .add(route));
            Stream.of("fault", "mirror", "mirrors", "delegate")
                    .filter(key -> route.findValue(key) != null)
                    .forEach(key ->
                            omissions.add(formatLocation(route) + ": the route's '" + key + "' is not imported"));
        }
    }

    /** Applies the route of the callee to {@code step}, which has a {@code call}. Of several routes, that with the fewest retries counts. */
    void applyRoute(Map<String, Object> step) {
        String target = String.valueOf(step.get("call"));
        String service = target.substring(0, target.indexOf('.'));
        List<YamlNode> routes = routesByService.getOrDefault(service, List.of());
        YamlNode route = routes.stream()
                .reduce((first, second) -> countRetries(first) < countRetries(second) ? first : second)
                .orElse(null);
        if (route == null) {
            return;
        }
        if (routes.stream()
                        .map(other -> List.of(
                                countRetries(other),
                                listRetriedResults(other),
                                findMs(other, "timeout"),
                                findMs(other, "retries", "perTryTimeout")))
                        .distinct()
                        .count()
                > 1) {
            omissions.add("the routes of " + service
                    + " differ in their retries or timeouts; all its calls get those of " + formatLocation(route));
        }
        int attemptCount = countRetries(route) + 1;
        boolean hasOwnRetries = step.containsKey("retry_on");
        Optional<Long> routeTimeoutMs = findMs(route, "timeout");
        Optional<Long> attemptTimeoutMs = findMs(route, "retries", "perTryTimeout")
                .filter(timeoutMs -> attemptCount > 1)
                .or(() -> routeTimeoutMs);
        long callerTimeoutMs = getNumber(step, "timeout_ms");
        attemptTimeoutMs
                .filter(timeoutMs -> timeoutMs <= callerTimeoutMs)
                .ifPresent(timeoutMs -> step.put("timeout_ms", createValue(timeoutMs, route)));
        if (attemptCount > 1 && hasOwnRetries) {
            omissions.add("a caller of " + target + " retries it, and so does " + formatLocation(route)
                    + "; the mesh has only the larger number of attempts");
        }
        if (attemptCount == 1 || attemptCount < getNumber(step, "attempts")) {
            return;
        }
        long backoffMs = findMs(route, "retries", "backoff").orElse(DEFAULT_BACKOFF_MS);
        step.put("attempts", createValue(attemptCount, route));
        step.put("retry_on", createValue(listRetriedResults(route), route));
        step.put(
                "failover",
                createValue(
                        findNode(route, "retries", "retryIgnorePreviousHosts")
                                .map(YamlNode::asBoolean)
                                .orElse(!hashedServices.contains(service)),
                        route));
        // Envoy waits a random time up to these.
        step.put("backoff_ms", createValue(backoffMs, route));
        step.put("backoff_multiplier", createValue(2, route));
        step.put("max_backoff_ms", createValue(Math.min(MeshLimits.MAX_NUMBER, MAX_BACKOFF_FACTOR * backoffMs), route));
        // A caller's timeout that the route does not explain covers all attempts of the sidecar.
        long deadlineMs =
                Math.min(routeTimeoutMs.orElse(Long.MAX_VALUE), hasOwnRetries ? Long.MAX_VALUE : callerTimeoutMs);
        if (deadlineMs < StepDrafter.UNKNOWN_TIMEOUT_MS) {
            step.putIfAbsent(
                    "deadline_ms",
                    deadlineMs == callerTimeoutMs
                            ? SourcedValue.ofObserved(deadlineMs)
                            : createValue(deadlineMs, route));
        }
    }

    private static long getNumber(Map<String, Object> step, String key) {
        return step.get(key) instanceof SourcedValue sourced && sourced.value() instanceof Number number
                ? number.longValue()
                : 0;
    }

    /** A policy without {@code attempts} disables the retries. */
    private static int countRetries(YamlNode route) {
        return findNode(route, "retries")
                .map(retries -> retries.readInteger("attempts", 0, MeshLimits.MAX_ATTEMPTS - 1, 0))
                .orElse(DEFAULT_RETRY_COUNT);
    }

    /** A handler's {@code error} stands for the status 500, or gRPC's {@code INTERNAL}. */
    private static List<String> listRetriedResults(YamlNode route) {
        return Stream.of(findText(route, "retries", "retryOn")
                        .orElse(DEFAULT_RETRY_ON)
                        .split(","))
                .flatMap(condition -> switch (condition.strip()) {
                    case "5xx" -> Stream.of("error", "timeout", "unavailable");
                    case "gateway-error", "reset" -> Stream.of("timeout", "unavailable");
                    case "connect-failure" -> Stream.of("unavailable");
                    case "500", "internal" -> Stream.of("error");
                    default -> Stream.<String>empty();
                })
                .distinct()
                .sorted()
                .toList();
    }

    /** Reads a duration such as {@code 1.5s} or {@code 1m30s}. Zero disables a timeout. */
    private static Optional<Long> findMs(YamlNode route, String... keys) {
        return findNode(route, keys)
                .map(node -> {
                    if (node.asString().isEmpty()
                            || !DURATION_PART
                                    .matcher(node.asString())
                                    .replaceAll("")
                                    .isEmpty()) {
                        throw node.createError(
                                "'" + keys[keys.length - 1] + "' must be a duration such as 500ms or 2s");
                    }
                    return DURATION_PART
                            .matcher(node.asString())
                            .results()
                            .map(part -> new BigDecimal(part.group(1))
                                    .multiply(BigDecimal.valueOf(
                                            switch (part.group(2)) {
                                                case "h" -> 3_600_000;
                                                case "m" -> 60_000;
                                                case "s" -> 1000;
                                                default -> 1;
                                            })))
                            .reduce(BigDecimal.ZERO, BigDecimal::add)
                            .min(BigDecimal.valueOf(MeshLimits.MAX_NUMBER))
                            .setScale(0, RoundingMode.CEILING)
                            .longValue();
                })
                .filter(durationMs -> durationMs > 0);
    }
}
