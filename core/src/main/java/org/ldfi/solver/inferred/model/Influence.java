package org.ldfi.solver.inferred.model;

import java.util.ArrayList;
import java.util.List;

/**
 * What a range of features means to a range of decisions. Values of the features with equal digests lead those decisions to
 * the same actions, whatever the other features are. The digest of a union of ranges is a function of the digests of its
 * parts, so digests can serve as the results and inputs of structured spans.
 */
final class Influence {
    /** Ranges of features. A decision has the number of its step's or access's feature, and the result has the feature count. */
    record Scope(int featureFrom, int featureTo, int decisionFrom, int decisionTo) {}

    /**
     * The part of one rule that reads the range. If that is all of it, it {@code isWhole}.
     *
     * @param conditions those that read nothing else
     * @param counts those that count features both inside and outside the range
     */
    private record PartialRule(
            int caseIndex, List<Condition> conditions, List<Condition.Count> counts, boolean isWhole) {}

    private final Scope scope;
    private final List<List<PartialRule>> rulesByDecision = new ArrayList<>();

    Influence(HandlerModel model, Scope scope) {
        this.scope = scope;
        for (Step step : model.getSteps()) {
            addDecision(step.decision(), step.feature());
        }
        model.getAccesses().forEach(access -> addDecision(access.decision(), access.feature()));
        addDecision(model.getResult(), model.getFeatureCount());
    }

    private void addDecision(Decision decision, int number) {
        if (number < scope.decisionFrom() || number >= scope.decisionTo()) {
            return;
        }
        List<PartialRule> rules = new ArrayList<>();
        for (int caseIndex = 0; caseIndex < decision.cases().size(); caseIndex++) {
            for (List<Condition> rule : decision.cases().get(caseIndex).rules()) {
                List<Condition> inside = new ArrayList<>();
                List<Condition.Count> straddling = new ArrayList<>();
                for (Condition condition : rule) {
                    if (condition.listFeatures().stream().allMatch(this::isInRange)) {
                        inside.add(condition);
                    } else if (condition instanceof Condition.Count count
                            && count.counted().stream().anyMatch(this::isInRange)) {
                        straddling.add(count);
                    }
                }
                if (!inside.isEmpty() || !straddling.isEmpty()) {
                    rules.add(new PartialRule(caseIndex, inside, straddling, inside.size() == rule.size()));
                }
            }
        }
        if (!rules.isEmpty()) {
            rulesByDecision.add(rules);
        }
    }

    private boolean isInRange(int feature) {
        return feature >= scope.featureFrom() && feature < scope.featureTo();
    }

    /** Digests, for each decision, the first case that is certain to hold, and the earlier rules that may still hold. */
    long computeDigest(String[] features) {
        long digest = 0;
        for (List<PartialRule> rules : rulesByDecision) {
            int certainCase = Integer.MAX_VALUE;
            for (PartialRule rule : rules) {
                if (rule.isWhole() && Decision.holdsFor(rule.conditions(), features)) {
                    certainCase = rule.caseIndex();
                    break;
                }
            }
            digest = Digests.mixLong(digest, certainCase);
            for (int index = 0; index < rules.size() && rules.get(index).caseIndex() < certainCase; index++) {
                PartialRule rule = rules.get(index);
                if (!rule.isWhole() && Decision.holdsFor(rule.conditions(), features)) {
                    digest = Digests.mixLong(digest, -1L - index);
                    for (Condition.Count count : rule.counts()) {
                        digest = Digests.mixLong(
                                digest,
                                Math.min(
                                        count.threshold(),
                                        count.countMatches(features, scope.featureFrom(), scope.featureTo())));
                    }
                }
            }
        }
        return digest;
    }
}
