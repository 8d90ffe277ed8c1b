package org.ldfi.importer;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.importer.RequestLine.Protocol;

/** Reads call policies from gRPC service configs, as gRFC A6 defines them. As in grpc-go, the case of a key does not matter. */
final class GrpcSettings implements CallPolicy.Source {
    /** Clients treat a larger {@code maxAttempts} as this value. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    /**
     * @param owner the service that the path of the file names
     * @param methodsByName by {@code /SERVICE/METHOD}, {@code /SERVICE/} or, for the default, {@code //}, in lower case
     */
    private record Config(ConfigNode node, Optional<String> owner, Map<String, ConfigNode> methodsByName) {
        Optional<ConfigNode> findMethod(RequestLine line) {
            String path = line.path().toLowerCase(Locale.ROOT);
            return Stream.of(
                            path,
                            StringUtils.substringBeforeLast(path, "/") + "/",
                            line.protocol() == Protocol.GRPC ? "//" : "")
                    .map(methodsByName::get)
                    .filter(Objects::nonNull)
                    .findFirst();
        }
    }

    private final List<Config> configs = new ArrayList<>();
    private final Set<ConfigNode> usedMethods = new HashSet<>();
    private final KubernetesCluster cluster;
    private final Collection<String> omissions;

    GrpcSettings(
            List<ConfigNode> documents,
            KubernetesCluster cluster,
            Set<String> serviceNames,
            Collection<String> omissions) {
        this.cluster = cluster;
        this.omissions = omissions;
        for (ConfigNode document : documents) {
            Config config = new Config(
                    document.withoutCase(),
                    ConfigFiles.findOwner(document, Stream.empty(), serviceNames),
                    new HashMap<>());
            configs.add(config);
            for (ConfigNode method : config.node().listItems("methodConfig")) {
                readPolicy(config.node(), method, List.of());
                method.listItems("name")
                        .forEach(name -> config.methodsByName()
                                .putIfAbsent(
                                        ("/" + name.getText("service") + "/" + name.getText("method"))
                                                .toLowerCase(Locale.ROOT),
                                        method));
            }
        }
    }

    static boolean isServiceConfig(ConfigNode document) {
        return document.withoutCase().hasNode("methodConfig");
    }

    /** A channel has one config. Of several for a method, the caller has those that its name is in the path of. */
    @Override
    public List<CallPolicy> listPolicies(TracedCall call) {
        List<RequestLine> lines =
                call.lines().stream().filter(RequestLine::isComplete).toList();
        boolean hasOwnConfig =
                configs.stream().anyMatch(config -> config.owner().equals(Optional.of(call.caller())));
        Predicate<Config> isForeign = config -> config.owner()
                .filter(owner ->
                        !List.of(call.caller(), call.callee().service()).contains(owner))
                .isPresent();
        List<Config> candidates = configs.stream()
                .filter(config -> !hasOwnConfig || !isForeign.test(config))
                .filter(config ->
                        lines.stream().anyMatch(line -> config.findMethod(line).isPresent()))
                .toList();
        List<Config> ownConfigs = candidates.stream()
                .filter(config -> config.owner().equals(Optional.of(call.caller())))
                .toList();
        List<CallPolicy> policies = new ArrayList<>();
        for (Config config : ownConfigs.isEmpty() ? candidates : ownConfigs) {
            lines.stream()
                    .flatMap(line -> config.findMethod(line).stream())
                    .distinct()
                    .forEach(method -> {
                        usedMethods.add(method);
                        CallPolicy policy = readPolicy(
                                config.node(), method, call.listErrorStatuses().toList());
                        if (policy.hasFailover != null
                                && cluster.hasVirtualAddress(call.callee().service(), call.hosts())) {
                            policy.hasFailover = null;
                            omissions.add(method.formatLocation() + ": the Service of "
                                    + call.callee().service()
                                    + " has one address, so 'round_robin' is assumed to give no failover");
                        }
                        config.node()
                                .findNode("retryThrottling")
                                .ifPresent(throttling -> addThrottling(throttling, call, policy));
                        policies.add(policy);
                        // The default entry of another service's config does not show that this caller uses it.
                        if (isForeign.test(config)
                                && method.equals(config.methodsByName().get("//"))) {
                            policies.add(new CallPolicy(method));
                        }
                    });
        }
        return policies;
    }

    /** Each failure takes a token, and a retry needs more than half of them. */
    private void addThrottling(ConfigNode throttling, TracedCall call, CallPolicy policy) {
        int tokenCount = throttling.findInteger(1, 1000, "maxTokens").orElse(1);
        policy.addLimit(CallLimit.RETRY_BUDGET, call, (tokenCount - 1) / 2, throttling);
        throttling.ignoreKeys("tokenRatio");
        omissions.add(throttling.formatLocation() + ": 'retryThrottling' starts each request with all its tokens");
    }

    private CallPolicy readPolicy(ConfigNode config, ConfigNode method, List<String> errorStatuses) {
        CallPolicy policy = new CallPolicy(method);
        policy.totalTimeoutMs = method.findDurationMs("timeout").orElse(CallPolicy.NO_TIMEOUT_MS);
        ConfigNode retries = method.findNode("retryPolicy").orElse(null);
        ConfigNode hedging = method.findNode("hedgingPolicy").orElse(null);
        if (retries != null && hedging != null) {
            throw method.getYaml().createError("a 'methodConfig' cannot have both 'retryPolicy' and 'hedgingPolicy'");
        } else if (retries != null) {
            policy.attemptCount = readAttemptCount(retries);
            policy.retriedResults = listResults(retries.listTexts("retryableStatusCodes"), errorStatuses);
            policy.backoffMs = retries.findDurationMs("initialBackoff").orElse(0L);
            policy.maxBackoffMs = retries.findDurationMs("maxBackoff").orElse(policy.maxBackoffMs);
            policy.backoffMultiplier = retries.findNode("backoffMultiplier")
                    .map(ConfigNode::readDecimal)
                    .orElse(BigDecimal.ONE);
            Stream.of("maxAttempts", "initialBackoff", "maxBackoff", "backoffMultiplier", "retryableStatusCodes")
                    .filter(key -> !retries.hasNode(key))
                    .forEach(key -> omissions.add(retries.formatLocation()
                            + ": this 'retryPolicy' lacks the required key '" + key + "', so a client may ignore it"));
        } else if (hedging != null) {
            policy.attemptCount = readAttemptCount(hedging);
            policy.retriedResults = listResults(hedging.listTexts("nonFatalStatusCodes"), errorStatuses);
            policy.hedgeDelayMs = hedging.findDurationMs("hedgingDelay").orElse(0L);
        }
        // The first policy of the list replaces the older key.
        boolean isRoundRobin = config.getText("loadBalancingPolicy").equalsIgnoreCase("round_robin");
        if (config.listItems("loadBalancingConfig").stream()
                .findFirst()
                .map(item -> item.hasNode("round_robin"))
                .orElse(isRoundRobin)) {
            policy.hasFailover = true;
        }
        return policy;
    }

    /** The specification requires {@code maxAttempts}, but the configs of Google's APIs may omit it. */
    private static int readAttemptCount(ConfigNode policy) {
        return Math.min(
                MAX_ATTEMPT_COUNT,
                policy.findInteger(1, Integer.MAX_VALUE, "maxAttempts").orElse(1));
    }

    /** The deadline covers all attempts, so no retry follows a {@code timeout}. */
    private static List<String> listResults(List<String> statusCodes, List<String> errorStatuses) {
        List<String> statuses =
                statusCodes.stream().map(SpanOutcome::formatGrpcStatus).toList();
        return Stream.of(
                        statuses.containsAll(errorStatuses) ? "error" : "",
                        statuses.contains("UNAVAILABLE") ? "unavailable" : "")
                .filter(result -> !result.isEmpty())
                .toList();
    }

    @Override
    public void reportUnusedSettings() {
        for (Config config : configs) {
            for (ConfigNode method : config.node().listItems("methodConfig")) {
                if (usedMethods.contains(method)) {
                    method.reportUnreadKeys("method", omissions);
                } else {
                    omissions.add(method.formatLocation() + ": this 'methodConfig' applies to no traced gRPC call");
                }
            }
            config.node().ignoreKeys("methodConfig");
            config.node().reportUnreadKeys("service config", omissions);
        }
    }
}
