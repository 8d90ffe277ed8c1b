package org.ldfi.solver.inferred.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;
import org.ldfi.model.WordLists;

/**
 * Puts the rules of a decision into words, and folds the rules that differ only in the call that they test.
 *
 * @param ownCallName the call whose attempts are named by their numbers alone, if any
 * @param previousStep the attempt before the one that is decided, if any
 */
record ConditionText(
        HandlerModel model,
        @Nullable String ownCallName,
        @Nullable Step previousStep) {

    private static final String RETURNS = "returns ";
    private static final String DOES_NOT_RETURN = "does not return ";

    /** Returns one clause for each group of alternatives. The decision applies if any of them holds. */
    List<String> describeRules(List<List<Condition>> rules) {
        List<String> clauses = new ArrayList<>();
        Map<String, List<List<Condition>>> rulesByCallName = new LinkedHashMap<>();
        for (List<Condition> rule : rules) {
            findOnlyCall(rule)
                    .ifPresentOrElse(
                            name -> rulesByCallName
                                    .computeIfAbsent(name, absent -> new ArrayList<>())
                                    .add(rule),
                            () -> clauses.add(describeRule(rule)));
        }
        Map<String, List<String>> callNamesByText = new LinkedHashMap<>();
        rulesByCallName.forEach((name, callRules) -> callNamesByText
                .computeIfAbsent(
                        new ConditionText(model, name, previousStep).describeAlternatives(callRules),
                        absent -> new ArrayList<>())
                .add(name));
        callNamesByText.forEach((text, names) -> clauses.add(
                names.size() == 1
                        ? describeAlternatives(Objects.requireNonNull(rulesByCallName.get(names.get(0))))
                        : "for any of " + WordLists.foldNames(names) + ", " + text));
        return clauses;
    }

    private String describeAlternatives(List<List<Condition>> rules) {
        Map<Integer, List<Condition.Comparison>> comparisonsByFeature = new LinkedHashMap<>();
        List<String> alternatives = new ArrayList<>();
        for (List<Condition> rule : rules) {
            if (rule.size() == 1 && rule.get(0) instanceof Condition.Comparison comparison) {
                comparisonsByFeature
                        .computeIfAbsent(comparison.feature(), absent -> new ArrayList<>())
                        .add(comparison);
            } else {
                alternatives.add(rules.size() == 1 ? describeRule(rule) : "(" + describeRule(rule) + ")");
            }
        }
        comparisonsByFeature.forEach((feature, comparisons) ->
                alternatives.add(describeFeature(feature) + " " + describeComparisons(comparisons, "or")));
        return String.join(", or ", alternatives);
    }

    private String describeRule(List<Condition> rule) {
        Map<Integer, List<Condition.Comparison>> comparisonsByFeature = new LinkedHashMap<>();
        List<String> clauses = new ArrayList<>();
        for (Condition condition : rule) {
            if (condition instanceof Condition.Comparison comparison) {
                comparisonsByFeature
                        .computeIfAbsent(comparison.feature(), absent -> new ArrayList<>())
                        .add(comparison);
            } else {
                clauses.add(describeCount((Condition.Count) condition));
            }
        }
        Map<String, List<String>> subjectsByPredicate = new LinkedHashMap<>();
        comparisonsByFeature.forEach((feature, comparisons) -> subjectsByPredicate
                .computeIfAbsent(describeComparisons(comparisons, "and"), absent -> new ArrayList<>())
                .add(describeFeature(feature)));
        subjectsByPredicate.forEach((predicate, subjects) -> clauses.add(
                (subjects.size() == 1 ? "" : "each of ") + WordLists.foldNames(subjects) + " " + predicate));
        return clauses.isEmpty() ? "no earlier case applies" : String.join(", and ", clauses);
    }

    /** Returns the predicate for {@code comparisons} of one feature, such as {@code times out or returns error or invalid}. */
    private static String describeComparisons(List<Condition.Comparison> comparisons, String conjunction) {
        String verb = conjunction.equals("or") ? RETURNS : DOES_NOT_RETURN;
        Map<Boolean, List<String>> predicatesByVerb = comparisons.stream()
                .map(comparison -> describeValue(comparison.value(), comparison.isEqual()))
                .distinct()
                .sorted()
                .collect(Collectors.partitioningBy(predicate -> predicate.startsWith(verb)));
        List<String> predicates = new ArrayList<>(predicatesByVerb.getOrDefault(false, List.of()));
        List<String> results = predicatesByVerb.getOrDefault(true, List.of()).stream()
                .map(predicate -> predicate.substring(verb.length()))
                .toList();
        if (!results.isEmpty()) {
            predicates.add(verb + WordLists.joinWords(results, "or"));
        }
        return WordLists.joinWords(predicates, conjunction);
    }

    private String describeCount(Condition.Count count) {
        return (count.isReached() ? "at least " : "fewer than ") + count.threshold() + " of "
                + WordLists.foldNames(
                        count.counted().stream().map(this::describeFeature).toList())
                + (count.threshold() == 1 ? " ends with " : " end with ")
                + WordLists.joinWords(count.values(), "or");
    }

    private static String describeValue(String result, boolean isEqual) {

        return switch (result) {
            case Results.TIMEOUT -> isEqual ? "times out" : "does not time out";
            case Results.UNAVAILABLE -> isEqual ? "is refused" : "is not refused";
            case Values.ABSENT -> isEqual ? "is not made" : "is made";
            case Values.EXPIRED, Values.IN_TIME ->
                isEqual == result.equals(Values.EXPIRED) ? "misses the deadline" : "meets the deadline";
            default -> (isEqual ? RETURNS : DOES_NOT_RETURN) + result;
        };
    }

    private String describeFeature(int feature) {
        for (Step step : model.getSteps()) {
            if (step.feature() == feature) {
                if (step.equals(previousStep)) {
                    return "the attempt before it";
                }
                return step.callName().equals(ownCallName) ? "attempt " + getAttemptNumber(step) : step.name();
            }
        }
        for (Access access : model.getAccesses()) {
            if (access.feature() == feature) {
                return access.name();
            }
        }
        return model.getNodes().stream()
                .filter(node -> node.getFeature() == feature)
                .findFirst()
                .map(node -> node instanceof Node.Call call
                        ? (call.name().equals(ownCallName) ? "the call" : call.name())
                        : "[" + ModelText.describeOrder(node) + "]")
                .orElseThrow();
    }

    static String getAttemptNumber(Step step) {
        return step.name().substring(step.name().lastIndexOf('@') + 1);
    }

    /** Returns the name of the call that has all the features which {@code rule} reads, if there is one. */
    private Optional<String> findOnlyCall(List<Condition> rule) {
        List<Integer> features = rule.stream()
                .flatMap(condition -> condition.listFeatures().stream())
                .toList();
        return model.getNodes().stream()
                .filter(node -> node instanceof Node.Call
                        && !features.isEmpty()
                        && features.stream().allMatch(feature -> feature >= node.from() && feature < node.to()))
                .map(node -> ((Node.Call) node).name())
                .findFirst();
    }
}
