package org.ldfi.importer;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.importer.RequestLine.Protocol;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.mesh.Result;

/** Reads call policies from the Resilience4j properties of one Spring Boot service. An instance applies to the callee of its name. */
final class Resilience4jSettings implements CallPolicy.Source {
    static final String PREFIX = "resilience4j";

    private static final int DEFAULT_ATTEMPT_COUNT = 3;
    private static final long DEFAULT_BACKOFF_MS = 500;
    private static final BigDecimal DEFAULT_BACKOFF_MULTIPLIER = new BigDecimal("1.5");
    private static final long DEFAULT_TIMEOUT_MS = 1000;
    private static final int DEFAULT_WINDOW_SIZE = 100;
    private static final int DEFAULT_MIN_CALL_COUNT = 100;
    private static final BigDecimal DEFAULT_FAILURE_PERCENT = BigDecimal.valueOf(50);
    private static final int DEFAULT_CONCURRENT_CALL_COUNT = 25;
    private static final String TIME_LIMITER = "timelimiter";
    /** The retry comes last, since it depends on the time limiter. */
    private static final List<String> MODULES = List.of(TIME_LIMITER, "circuitbreaker", "bulkhead", "retry");

    private static final Pattern INSTANCE_PROPERTY =
            Pattern.compile("\\w+\\.(\\w+)\\.(?:instances|backends)\\.([^.]+).*");
    private static final Pattern INSTANCE_NAME = Pattern.compile("\\.(?:instances|backends|configs)\\.[^.]+");
    /** Matches the normalized names of the properties that may change how a call fails. */
    private static final Pattern RELEVANT_PROPERTY = Pattern.compile(
            "(?!.*(?:health|eventconsumer|writablestacktrace|metrics))(?:resilience4j|hystrix|spring\\.config\\.import|.*(?:ribbon|retr[yi]|timeout|circuitbreaker|loadbalancer)).*");

    /** A variable that only the environment defines. */
    private static final class UnresolvedValueException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnresolvedValueException(String location) {
            super(location + ": no property defines this variable, so the module's instance is not imported");
        }
    }

    private final SpringProperties properties;
    private final Collection<String> omissions;
    private final Map<String, List<Instance>> instancesByService = new HashMap<>();

    Resilience4jSettings(SpringProperties properties, Set<String> serviceNames, Collection<String> omissions) {

        this.properties = properties;
        this.omissions = omissions;

        Map<String, String> servicesByName = new HashMap<>();
        serviceNames.forEach(service -> servicesByName.put(SpringProperties.normalizeName(service), service));
        Set<String> instancePrefixes = new HashSet<>();
        properties.peekValues(PREFIX).forEach((name, value) -> {
            Matcher matcher = INSTANCE_PROPERTY.matcher(name);
            if (matcher.matches() && instancePrefixes.add(name.substring(0, matcher.end(2)))) {
                String prefix = name.substring(0, matcher.end(2));
                Instance instance = new Instance(matcher.group(1), prefix, value);
                String service = servicesByName.get(matcher.group(2));
                if (service == null || !MODULES.contains(instance.module)) {
                    omissions.add(value.formatLocation()
                            + (service == null
                                    ? ": no traced service has the name of this Resilience4j instance"
                                    : ": this module of Resilience4j is not imported"));
                    properties.ignoreProperties(prefix);
                } else {
                    instancesByService
                            .computeIfAbsent(service, key -> new ArrayList<>())
                            .add(instance);
                }
            }
        });
        instancesByService
                .values()
                .forEach(instances ->
                        instances.sort(Comparator.comparing(instance -> MODULES.indexOf(instance.module))));
        for (String module : MODULES) {
            findDefaultConfig(module)
                    .ifPresent(
                            origin -> omissions.add(
                                    origin.formatLocation()
                                            + ": the config 'default' also applies to the instances that only the code names, which are unknown"));
        }
    }

    private Optional<ConfigNode> findDefaultConfig(String module) {
        return properties.peekValues(PREFIX + "." + module + ".configs.default").values().stream()
                .findFirst();
    }

    /** Version 1 has other names for two keys, which version 2 ignores. The code may use a default time limiter for any call. */
    @Override
    public List<CallPolicy> listPolicies(TracedCall call) {

        List<Instance> instances = instancesByService.getOrDefault(call.callee().service(), List.of());
        List<CallPolicy> policies = new ArrayList<>();
        if (!instances.isEmpty()) {
            policies.addAll(List.of(readPolicy(instances, call, false), readPolicy(instances, call, true)));
            if (instances.stream().anyMatch(Instance::hasNamedConfig)) {
                policies.add(readPolicy(
                        instances.stream().map(Instance::inheritNamedConfig).toList(), call, false));
            }
        }
        findDefaultConfig(TIME_LIMITER)
                .filter(origin -> call.getProtocol() != Protocol.OTHER
                        && properties.peekValues(PREFIX + "." + TIME_LIMITER).keySet().stream()
                                .noneMatch(INSTANCE_PROPERTY.asMatchPredicate()))
                .ifPresent(origin -> {
                    Instance limiter =
                            new Instance(TIME_LIMITER, PREFIX + "." + TIME_LIMITER + ".configs.default", origin);
                    policies.add(readPolicy(
                            Stream.concat(Stream.of(limiter), instances.stream())
                                    .toList(),
                            call,
                            false));
                    if (instances.isEmpty()) {
                        policies.add(new CallPolicy(origin));
                    }
                });
        return policies;
    }

    private CallPolicy readPolicy(List<Instance> instances, TracedCall call, boolean isVersionOne) {
        CallPolicy policy = new CallPolicy(instances.get(instances.size() - 1).origin);
        policy.hasTracedAttempts = true;
        policy.finalAttemptsByResult = call.finalAttemptsByResult();
        for (Instance instance : instances) {
            try {
                addInstance(instance, call, isVersionOne, policy);
            } catch (UnresolvedValueException e) {
                omissions.add(String.valueOf(e.getMessage()));
            }
        }
        return policy;
    }

    private void addInstance(Instance instance, TracedCall call, boolean isVersionOne, CallPolicy policy) {
        switch (instance.module) {
            case "retry" -> readRetry(instance, call, isVersionOne, policy);
            case TIME_LIMITER -> {
                long timeoutMs =
                        instance.readValue("timeoutDuration", SpringProperties::readDurationMs, DEFAULT_TIMEOUT_MS);
                policy.attemptTimeoutMs = timeoutMs;
                // The aspect with the lower order encloses the other. By default, that is the retry.
                if (readAspectOrder("retry", Integer.MAX_VALUE - 4)
                        > readAspectOrder(TIME_LIMITER, Integer.MAX_VALUE - 1)) {
                    policy.totalTimeoutMs = timeoutMs;
                }
            }
            case "circuitbreaker" -> {
                policy.addLimit(
                        CallLimit.CIRCUIT_BREAKER, call, countOpeningFailures(instance, isVersionOne), instance.origin);
                omissions.add(
                        instance.origin.formatLocation()
                                + ": the circuit breaker starts each request closed, and opens after the fewest failures that can open it");
            }
            default -> {
                policy.addLimit(
                        CallLimit.BULKHEAD,
                        call,
                        instance.readCount("maxConcurrentCalls", DEFAULT_CONCURRENT_CALL_COUNT),
                        instance.origin);
                if (instance.readValue("maxWaitDuration", SpringProperties::readDurationMs, 0L) > 0) {
                    omissions.add(instance.origin.formatLocation()
                            + ": the bulkhead rejects a call without its 'maxWaitDuration'");
                }
            }
        }
    }

    private int readAspectOrder(String module, int defaultOrder) {
        return properties.listValues(PREFIX + "." + module + "." + module + "AspectOrder").stream()
                .findFirst()
                .flatMap(value -> resolveValue(value).findInteger(Integer.MIN_VALUE, Integer.MAX_VALUE))
                .orElse(defaultOrder);
    }

    private void readRetry(Instance instance, TracedCall call, boolean isVersionOne, CallPolicy policy) {
        int attemptCount = instance.readValue(
                isVersionOne && instance.hasValue("maxRetryAttempts") ? "maxRetryAttempts" : "maxAttempts",
                node -> node.getYaml().asInteger(1, MeshLimits.MAX_ATTEMPTS),
                DEFAULT_ATTEMPT_COUNT);
        policy.backoffMs = instance.readValue("waitDuration", SpringProperties::readDurationMs, DEFAULT_BACKOFF_MS);
        // Resilience4j ignores the growth without 'waitDuration', and its maximum without a multiplier.
        if (instance.hasValue("waitDuration")
                && instance.readValue(
                        "enableExponentialBackoff", node -> node.getYaml().asBoolean(), false)) {
            policy.backoffMultiplier = instance.readValue(
                    "exponentialBackoffMultiplier", ConfigNode::readDecimal, DEFAULT_BACKOFF_MULTIPLIER);
            if (instance.hasValue("exponentialBackoffMultiplier")) {
                policy.maxBackoffMs = instance.readValue(
                        "exponentialMaxWaitDuration", SpringProperties::readDurationMs, policy.maxBackoffMs);
            }
        }
        policy.retriedResults = listRetriedResults(instance, policy).stream()
                .map(Result::getLabel)
                .toList();
        policy.attemptCount = attemptCount;
        policy.excludesInternalErrors = !call.errorStatuses().contains("500")
                && !instance.hasValue("retryExceptionPredicate")
                && JavaExceptions.excludesInternalErrors(
                        properties.splitValues(instance.listValues("retryExceptions"), omissions));
    }

    private Set<Result> listRetriedResults(Instance instance, CallPolicy policy) {
        String location = instance.origin.formatLocation();
        List<String> retriedClasses = properties.splitValues(instance.listValues("retryExceptions"), omissions);
        Set<Result> results =
                JavaExceptions.listCertainResults(retriedClasses, policy.attemptTimeoutMs != CallPolicy.NO_TIMEOUT_MS);
        if (!retriedClasses.isEmpty()) {
            policy.hasAssumedResults = true;
            omissions.add(location
                    + ": the client's library decides which exception a failure throws; 'retryExceptions' is assumed to cover "
                    + results.stream().map(Result::getLabel).toList());
        }
        if (instance.hasValue("retryExceptionPredicate")) {
            policy.hasAssumedResults = true;
            omissions.add(location + ": 'retryExceptionPredicate' is assumed to accept no exception");
        } else if (retriedClasses.isEmpty()) {
            results.addAll(Result.FAILURES);
        }
        for (String className : properties.splitValues(instance.listValues("ignoreExceptions"), omissions)) {
            results.removeAll(JavaExceptions.findPossibleResults(className).orElseGet(() -> {
                if (JavaExceptions.areUnrelated(retriedClasses, className)) {
                    return Set.of();
                }
                omissions.add(location + ": any failure may throw the class " + className.replaceAll("[^\\w.$]", "?")
                        + " of 'ignoreExceptions', so only the traces show what is retried");
                policy.hasAssumedResults = true;
                return Result.FAILURES;
            }));
        }
        return results;
    }

    /** The failure rate counts once the window has its minimum of calls. */
    private static int countOpeningFailures(Instance instance, boolean isVersionOne) {
        int callCount = instance.readCount("minimumNumberOfCalls", DEFAULT_MIN_CALL_COUNT);
        if (!SpringProperties.normalizeName(instance.readValue("slidingWindowType", ConfigNode::getText, ""))
                .equals("timebased")) {
            callCount = Math.min(callCount, instance.readCount("slidingWindowSize", DEFAULT_WINDOW_SIZE));
        }
        if (isVersionOne) {
            callCount = instance.readCount("ringBufferSizeInClosedState", callCount);
        }
        return instance.readValue("failureRateThreshold", ConfigNode::readDecimal, DEFAULT_FAILURE_PERCENT)
                .min(BigDecimal.valueOf(100))
                .multiply(BigDecimal.valueOf(callCount))
                .divide(BigDecimal.valueOf(100), 0, RoundingMode.CEILING)
                .intValue();
    }

    private ConfigNode resolveValue(ConfigNode value) {
        return properties
                .resolveValue(value, omissions)
                .orElseThrow(() -> new UnresolvedValueException(value.formatLocation()));
    }

    @Override
    public void reportUnusedSettings() {
        properties.reportUnreadProperties(
                name -> RELEVANT_PROPERTY
                        .matcher(INSTANCE_NAME.matcher(name).replaceFirst(""))
                        .matches(),
                omissions);
    }

    /** An instance inherits from its chain of {@code baseConfig}s, which ends with the config {@code default}. */
    private final class Instance {
        final String module;
        final ConfigNode origin;
        private final String instancePrefix;
        private final Set<String> prefixes = new LinkedHashSet<>();

        Instance(String module, String instancePrefix, ConfigNode origin) {
            this(module, instancePrefix, origin, "default");
        }

        /** @param firstConfigName the config from which the instance inherits if it has no {@code baseConfig} */
        private Instance(String module, String instancePrefix, ConfigNode origin, String firstConfigName) {
            this.instancePrefix = instancePrefix;
            this.module = module;
            this.origin = origin;
            String configPrefix = PREFIX + "." + module + ".configs.";
            String prefix = instancePrefix;
            while (prefixes.add(prefix)) {
                // An empty mapping declares an instance.
                properties.listValues(prefix);
                Optional<ConfigNode> base = properties.listValues(prefix + ".baseConfig").stream()
                        .filter(value -> !value.isNull())
                        .findFirst();
                prefix = configPrefix
                        + base.map(value -> properties
                                        .resolveValue(value, omissions)
                                        .orElse(value)
                                        .getYaml()
                                        .asString())
                                .orElse(prefixes.size() == 1 ? firstConfigName : "default");
                if (base.isPresent() && properties.peekValues(prefix).isEmpty()) {
                    throw base.get().getYaml().createError("'baseConfig' names no entry of 'configs'");
                }
            }
        }

        private String getName() {
            return instancePrefix.substring(instancePrefix.lastIndexOf('.') + 1);
        }

        boolean hasNamedConfig() {
            return !properties
                    .peekValues(PREFIX + "." + module + ".configs." + getName())
                    .isEmpty();
        }

        /** From version 2.3 on, an instance without a {@code baseConfig} inherits from the config of its own name. */
        Instance inheritNamedConfig() {
            return new Instance(module, instancePrefix, origin, getName());
        }

        /** Marks the inherited values as read too. */
        List<ConfigNode> listValues(String key) {
            List<List<ConfigNode>> layers = prefixes.stream()
                    .map(prefix -> properties.listValues(prefix + "." + key))
                    .filter(values -> !values.isEmpty())
                    .toList();
            return layers.isEmpty() ? List.of() : layers.get(0);
        }

        boolean hasValue(String key) {
            return listValues(key).stream().anyMatch(value -> !value.isNull());
        }

        <T> T readValue(String key, Function<ConfigNode, T> reader, T defaultValue) {
            return listValues(key).stream()
                    .findFirst()
                    .map(Resilience4jSettings.this::resolveValue)
                    .filter(value -> !value.isNull())
                    .map(reader)
                    .orElse(defaultValue);
        }

        int readCount(String key, int defaultCount) {
            return readValue(key, node -> node.getYaml().asInteger(0, MeshLimits.MAX_NUMBER), defaultCount);
        }
    }
}
