package org.ldfi.importer;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives a step the pessimistic value of each key, if the sources leave open which of several policies it has. */
final class PolicyAlternatives {
    private final List<Map<String, Object>> variants = new ArrayList<>();
    private final ConfigNode origin;

    private PolicyAlternatives(ConfigNode origin) {
        this.origin = origin;
    }

    static void applyPolicies(Map<String, Object> step, List<CallPolicy> policies, Collection<String> omissions) {
        if (policies.isEmpty()) {
            return;
        }
        PolicyAlternatives alternatives = new PolicyAlternatives(policies.get(0).origin);
        for (CallPolicy policy : policies) {
            Map<String, Object> variant = new LinkedHashMap<>(step);
            policy.applyPolicy(variant, omissions);
            alternatives.variants.add(variant);
        }
        step.clear();
        alternatives.variants.forEach(variant -> variant.forEach(step::putIfAbsent));
        List<String> differingKeys =
                step.keySet().stream().filter(alternatives::differsIn).toList();
        if (differingKeys.isEmpty()) {
            return;
        }
        differingKeys.forEach(key -> step.compute(key, (sameKey, value) -> alternatives.selectValue(key)));
        if (differingKeys.contains("retry_on")
                && !step.containsKey("hedge_delay_ms")
                && StepValues.listTexts(step, "retry_on").isEmpty()) {
            step.put("attempts", SourcedValue.ofConfigured(1, alternatives.origin, true));
        }
        if (StepValues.getNumber(step, "attempts") == 1) {
            step.keySet().removeAll(StepValues.RETRY_KEYS);
        }
        omissions.add("the sources do not decide which settings of "
                + policies.stream()
                        .map(policy -> policy.origin.formatLocation())
                        .distinct()
                        .collect(Collectors.joining(", "))
                + " a call of " + step.get("call") + " has, so it gets the pessimistic value of each key");
    }

    private boolean differsIn(String key) {
        return variants.stream()
                        .map(variant -> StepValues.findValue(variant, key)
                                .map(sourced -> sourced.value().toString()))
                        .distinct()
                        .count()
                > 1;
    }

    /** Returns null to remove the key. */
    private @Nullable SourcedValue selectValue(String key) {
        List<Object> values = variants.stream()
                .flatMap(variant -> StepValues.findValue(variant, key).stream())
                .map(SourcedValue::value)
                .toList();
        Comparator<Object> numberOrder = Comparator.comparing(value -> new BigDecimal(value.toString()));
        Object value = switch (key) {
            case "attempts", "timeout_ms", "deadline_ms" -> Collections.min(values, numberOrder);
            case "backoff_ms", "backoff_multiplier", "max_backoff_ms" -> Collections.max(values, numberOrder);
            case "hedge_delay_ms" -> values.size() < variants.size() ? null : Collections.max(values, numberOrder);
            case "failover" -> false;
            case "retry_on" ->
                StepValues.listTexts(variants.get(0), key).stream()
                        .filter(result -> variants.stream()
                                .allMatch(variant ->
                                        StepValues.listTexts(variant, key).contains(result)))
                        .toList();
            default -> selectLowestLimit(CallLimit.valueOf(key.toUpperCase(Locale.ROOT)));
        };
        return value == null ? null : SourcedValue.ofConfigured(value, origin, true);
    }

    private Object selectLowestLimit(CallLimit limit) {
        Map<String, Object> variant = Collections.min(
                variants, Comparator.comparing(step -> limit.findCount(step).orElse(Integer.MAX_VALUE)));
        return StepValues.findValue(variant, limit.stepKey).orElseThrow().value();
    }
}
