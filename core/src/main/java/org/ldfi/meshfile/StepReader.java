package org.ldfi.meshfile;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Rule;
import org.ldfi.mesh.Step;

/** Reads the steps of one endpoint, or of the client, within which step names are unique. */
final class StepReader {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]+");
    private static final Pattern STEP_NAME = Pattern.compile("[A-Za-z0-9_.-]+");
    private static final Pattern MULTIPLIER = Pattern.compile("[1-9][0-9]{0,2}(\\.[0-9]{1,9})?");
    private static final List<String> RESULT_LABELS =
            Arrays.stream(Result.values()).map(Result::getLabel).toList();
    private static final List<String> ACTION_KEYS = List.of("call", "parallel", "increment");
    private static final List<String> COMMON_KEYS =
            List.of("name", "when", "deadline_ms", "fallback", "fallback_on", "map");
    private static final List<String> CALL_KEYS = List.of(
            "attempts",
            "timeout_ms",
            "backoff_ms",
            "retry_on",
            "failover",
            "replica",
            "retry_budget",
            "circuit_breaker",
            "hedge_delay_ms",
            "backoff_multiplier",
            "max_backoff_ms",
            "bulkhead");
    private static final List<String> PARALLEL_KEYS = List.of("min_success", "rules", "race");
    private static final String[] ALL_KEYS = Stream.of(ACTION_KEYS, COMMON_KEYS, CALL_KEYS, PARALLEL_KEYS)
            .flatMap(List::stream)
            .toArray(String[]::new);

    private final Map<String, Integer> replicasByEndpoint;
    private final CounterNames counters;
    private final FormatVersion version;
    private final Map<String, Integer> linesByStepName = new HashMap<>();
    private final List<CallGraph.Edge> calls = new ArrayList<>();
    private int stepCount;

    /** {@code replicasByEndpoint} has the replica count for each {@code SERVICE.ENDPOINT} of the mesh. */
    StepReader(Map<String, Integer> replicasByEndpoint, CounterNames counters, FormatVersion version) {
        this.version = version;
        this.counters = counters;
        this.replicasByEndpoint = replicasByEndpoint;
    }

    CallGraph.Caller getCaller() {
        return new CallGraph.Caller(stepCount, calls);
    }

    List<Step> readSteps(List<YamlNode> nodes) {
        return nodes.stream().map(this::readStep).toList();
    }

    Step readStep(YamlNode node) {
        String actionKey = readActionKey(node);
        String name = node.readOptional("name", StepReader::readDottedName);
        if (name == null && actionKey.equals("call")) {
            name = node.getValue("call").asString();
        }
        Integer firstLine = name == null ? null : linesByStepName.putIfAbsent(name, node.line());
        if (firstLine != null) {
            throw node.createError("duplicate step name '" + name + "', first used on line " + firstLine
                    + "; give one of the steps another 'name'");
        }
        stepCount++;
        Action action = switch (actionKey) {
            case "call" -> readCall(node, Objects.requireNonNull(name));
            case "parallel" -> readParallel(node);
            default -> new Action.Increment(counters.readIncrementedName(node.getValue("increment")));
        };
        return new Step(
                name,
                action,
                node.readOptional("when", this::readCondition),
                node.readOptional("deadline_ms", StepReader::readNumber),
                node.readOptional("fallback", this::readStep),
                node.readOrDefault("fallback_on", StepReader::readResults, Result.FAILURES),
                node.readOrDefault("map", StepReader::readResultMap, Map.of()));
    }

    private static String readActionKey(YamlNode node) {
        node.checkKeys(ALL_KEYS);
        List<String> actionKeys =
                ACTION_KEYS.stream().filter(node.asMapping()::containsKey).toList();
        if (actionKeys.size() != 1) {
            throw node.createError("a step needs exactly one of 'call', 'parallel' and 'increment', but has "
                    + (actionKeys.isEmpty() ? "none" : String.join(" and ", actionKeys)));
        }
        String actionKey = actionKeys.get(0);
        node.asMapping().forEach((key, entry) -> {
            String owner = CALL_KEYS.contains(key) ? "call" : PARALLEL_KEYS.contains(key) ? "parallel" : actionKey;
            if (!owner.equals(actionKey)) {
                throw entry.key().createError("key '" + key + "' applies only to a '" + owner + "' step");
            }
        });
        return actionKey;
    }

    private Action.Call readCall(YamlNode node, String stepName) {
        YamlNode targetNode = node.getValue("call");
        String target = targetNode.asString();
        Integer replicas = replicasByEndpoint.get(target);
        if (replicas == null) {
            throw targetNode.createUnknownError("endpoint", replicasByEndpoint.keySet());
        }
        calls.add(new CallGraph.Edge(stepName, targetNode));
        version.checkVersion2Keys(node, "backoff_multiplier", "max_backoff_ms", "bulkhead");
        if (node.findValue("hedge_delay_ms") != null) {
            rejectKeys(node, "'hedge_delay_ms'", List.of("backoff_ms", "retry_budget", "circuit_breaker"));
        }
        int separator = target.indexOf('.');
        return new Action.Call(
                target.substring(0, separator),
                target.substring(separator + 1),
                node.readInteger("attempts", 1, MeshLimits.MAX_ATTEMPTS, 1),
                node.readOrDefault("timeout_ms", StepReader::readNumber, Action.Call.DEFAULT_TIMEOUT_MS),
                node.readOrDefault("backoff_ms", StepReader::readNumber, 0),
                node.readOrDefault("retry_on", StepReader::readResults, Result.FAILURES),
                node.readOrDefault("failover", YamlNode::asBoolean, true),
                node.readOptional("replica", value -> value.asInteger(0, replicas - 1)),
                node.readOptional("retry_budget", value -> readCounterLimit(value, "limit")),
                node.readOptional("circuit_breaker", value -> readCounterLimit(value, "threshold")),
                node.readOptional("hedge_delay_ms", StepReader::readNumber),
                readBackoffGrowth(node),
                node.readOptional("bulkhead", StepReader::readBulkhead));
    }

    private static Action.BackoffGrowth readBackoffGrowth(YamlNode node) {
        if (node.readOrDefault("backoff_ms", StepReader::readNumber, 0) == 0) {
            rejectKeys(node, "a 'backoff_ms' that is absent or 0", List.of("backoff_multiplier", "max_backoff_ms"));
            return Action.BackoffGrowth.NONE;
        }
        return new Action.BackoffGrowth(
                node.readOrDefault("backoff_multiplier", StepReader::readMultiplier, BigDecimal.ONE),
                node.readOrDefault("max_backoff_ms", StepReader::readNumber, MeshLimits.MAX_NUMBER));
    }

    private static BigDecimal readMultiplier(YamlNode node) {
        if (!MULTIPLIER.matcher(node.asString()).matches()) {
            throw node.createError(
                    "'backoff_multiplier' must be a decimal number of at least 1 and below 1000, with at most 9 decimal places, but is "
                            + YamlNode.quote(node.asString()));
        }
        return new BigDecimal(node.asString());
    }

    private static Action.Bulkhead readBulkhead(YamlNode node) {
        node.checkKeys("name", "max_concurrent_calls");
        return new Action.Bulkhead(readName(node.getValue("name")), readNumber(node.getValue("max_concurrent_calls")));
    }

    private Action.Parallel readParallel(YamlNode node) {
        List<Step> branches = readSteps(node.readList("parallel"));
        boolean isRace = node.readOrDefault("race", YamlNode::asBoolean, false);
        if (isRace) {
            rejectKeys(node, "'race: true'", List.of("rules"));
            if (branches.isEmpty()) {
                throw node.createError("'race: true' needs at least one branch");
            }
        }
        int minSuccess = node.readInteger("min_success", isRace ? 1 : 0, branches.size(), branches.size());
        return new Action.Parallel(branches, minSuccess, readRules(node, branches), isRace);
    }

    static void rejectKeys(YamlNode node, String feature, List<String> keys) {
        node.asMapping().forEach((key, entry) -> {
            if (keys.contains(key)) {
                throw entry.key().createError("key '" + key + "' cannot be combined with " + feature);
            }
        });
    }

    private Action.CounterLimit readCounterLimit(YamlNode node, String limitKey) {
        node.checkKeys("counter", limitKey);
        return new Action.CounterLimit(
                counters.readIncrementedName(node.getValue("counter")), readNumber(node.getValue(limitKey)));
    }

    private Condition readCondition(YamlNode node) {
        node.checkKeys("attribute", "in", "counter", "at_least", "below");
        Set<String> keys = node.asMapping().keySet();
        if (keys.equals(Set.of("attribute", "in"))) {
            List<String> values =
                    node.readList("in").stream().map(YamlNode::asString).toList();
            return new Condition.AttributeIn(node.getValue("attribute").asString(), values);
        }
        boolean isBelow = keys.contains("below");
        String thresholdKey = isBelow ? "below" : "at_least";
        if (!keys.equals(Set.of("counter", thresholdKey))) {
            throw node.createError(
                    "'when' must have the keys {attribute, in}, {counter, at_least} or {counter, below}");
        }
        return new Condition.CounterComparison(
                counters.readTestedName(node.getValue("counter")), readNumber(node.getValue(thresholdKey)), isBelow);
    }

    /** Reads the {@code rules} of {@code owner}, which may name only its direct {@code children}. */
    static List<Rule> readRules(YamlNode owner, List<Step> children) {
        List<String> names =
                children.stream().map(Step::name).filter(Objects::nonNull).toList();
        List<Rule> rules = new ArrayList<>();
        for (YamlNode node : owner.readList("rules")) {
            node.checkKeys("if", "result");
            Map<String, Set<Result>> conditions = new HashMap<>();
            node.getValue("if").asMapping().forEach((name, entry) -> {
                if (!names.contains(name)) {
                    throw entry.key().createUnknownError("direct child step", names);
                }
                conditions.put(name, readResults(entry.value()));
            });
            YamlNode resultNode = node.getValue("result");
            Result result = readResult(resultNode);
            if (!result.isSuccess() && result != Result.ERROR) {
                throw resultNode.createError(
                        "a rule's result must be ok, degraded, invalid or error, but is " + result.getLabel());
            }
            rules.add(new Rule(conditions, result));
        }
        return rules;
    }

    private static Map<Result, Result> readResultMap(YamlNode node) {
        Map<Result, Result> resultMap = new EnumMap<>(Result.class);
        node.asMapping().values().forEach(entry -> resultMap.put(readResult(entry.key()), readResult(entry.value())));
        return resultMap;
    }

    static Set<Result> readResults(YamlNode node) {
        return Result.copySet(node.asList().stream().map(StepReader::readResult).toList());
    }

    private static Result readResult(YamlNode node) {
        int index = RESULT_LABELS.indexOf(node.asString());
        if (index < 0) {
            throw node.createUnknownError("result", RESULT_LABELS);
        }
        return Result.values()[index];
    }

    static int readNumber(YamlNode node) {
        return node.asInteger(0, MeshLimits.MAX_NUMBER);
    }

    /** Reads the name of a service, endpoint or counter. */
    static String readName(YamlNode node) {
        return readName(node, NAME);
    }

    /** Reads the name of a step, zone or host. */
    static String readDottedName(YamlNode node) {
        return readName(node, STEP_NAME);
    }

    private static String readName(YamlNode node, Pattern pattern) {
        String name = node.asString();
        if (name.length() > MeshLimits.MAX_NAME_LENGTH || !pattern.matcher(name).matches()) {
            throw node.createError("the name " + YamlNode.quote(name) + " must match " + pattern + " and have at most "
                    + MeshLimits.MAX_NAME_LENGTH + " characters");
        }
        return name;
    }
}
