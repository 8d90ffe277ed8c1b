package org.ldfi.solver.inferred.fit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.ldfi.solver.inferred.model.Decision;
import org.ldfi.solver.inferred.model.Decision.Action;
import org.ldfi.solver.inferred.model.Values;

/** Fits one decision, with its delays, to what each row did at that point. */
final class DecisionFit {
    /** What a row that no decision can agree with costs, in milliseconds of error. */
    static final double CONFLICT_ERROR = 50;
    /** More distinct delays than this are taken for a wrong order of calls, and not for the handler's choice. */
    private static final int MAX_ACTION_COUNT = 8;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Observation(String[] features, String subject, long delayMs) {}

    private final List<Observation> observations = new ArrayList<>();
    private final Map<String, Estimate> delaysBySubject = new LinkedHashMap<>();
    private int conflictCount;

    void addSkip(String[] features) {
        observations.add(new Observation(features, Values.ABSENT, 0));
    }

    void addAction(String[] features, String subject, long delayMs) {
        observations.add(new Observation(features, subject, delayMs));
        delaysBySubject.computeIfAbsent(subject, key -> new Estimate()).addSample(delayMs);
    }

    /** Returns the decision over the first set of features, of increasing size, that explains the rows. */
    Decision fitDecision(List<int[]> featureSets, List<List<Integer>> groups) {
        Map<String, Action> actions = new LinkedHashMap<>(Map.of(Values.ABSENT, Action.SKIP));
        delaysBySubject.forEach((subject, delay) -> actions.put(subject, new Action(subject, delay.getValueMs())));
        RuleLearner learner = findLearner(featureSets, each -> Objects.requireNonNull(actions.get(each.subject())));
        conflictCount = learner.getConflictCount();
        Function<Observation, Action> toExactAction = each -> new Action(each.subject(), each.delayMs());
        if (sumErrors() > 0
                && observations.stream().allMatch(each -> each.delayMs() >= 0)
                && observations.stream().map(toExactAction).distinct().count() <= actions.size() + MAX_ACTION_COUNT) {
            RuleLearner exact = findLearner(featureSets, toExactAction);
            learner = exact.getConflictCount() == 0 ? exact : learner;
        }
        return learner.learnDecision(groups);
    }

    private RuleLearner findLearner(List<int[]> featureSets, Function<Observation, Action> toAction) {
        List<RuleLearner.Sample> samples = observations.stream()
                .map(each -> new RuleLearner.Sample(each.features(), toAction.apply(each)))
                .toList();
        RuleLearner learner = new RuleLearner(samples, new int[0]);
        for (int index = 0; learner.getConflictCount() > 0 && index < featureSets.size(); index++) {
            learner = new RuleLearner(samples, featureSets.get(index));
        }
        return learner;
    }

    /** Returns how badly one delay for each subject, and the best rules, explain the rows. */
    double sumErrors() {
        return CONFLICT_ERROR * conflictCount
                + delaysBySubject.values().stream()
                        .mapToDouble(Estimate::sumErrors)
                        .sum();
    }

    long getDelayMs(String subject) {
        return Objects.requireNonNull(delaysBySubject.get(subject)).getValueMs();
    }
}
