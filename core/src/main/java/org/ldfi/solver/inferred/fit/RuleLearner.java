package org.ldfi.solver.inferred.fit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.ldfi.model.Results;
import org.ldfi.solver.inferred.model.Condition;
import org.ldfi.solver.inferred.model.Decision;
import org.ldfi.solver.inferred.model.Decision.Action;
import org.ldfi.solver.inferred.model.Values;

/**
 * Learns a decision that agrees with its samples, and prefers short rules. How it generalizes affects only the number of
 * experiments, because every combination is tested against the result.
 */
final class RuleLearner {
    private static final int MAX_COUNTED_VALUE_COUNT = 3;
    /** With more rules than this, the search for redundant ones takes too long. */
    private static final int MAX_PRUNED_RULE_COUNT = 200;

    /** {@code features} is shared with the caller, who may later fill in the features of later steps. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Sample(String[] features, Action action) {}

    private record Candidate(Condition condition, BitSet samples) {}

    private final int[] usedFeatures;
    private final List<Sample> samples = new ArrayList<>();
    private final List<Candidate> candidates = new ArrayList<>();
    private int conflictCount;

    /** Of samples that agree on {@code usedFeatures} but not on the action, the first counts. Earlier features are preferred. */
    RuleLearner(List<Sample> allSamples, int[] usedFeatures) {
        this.usedFeatures = usedFeatures;
        Map<List<String>, Sample> distinct = new LinkedHashMap<>();
        for (Sample sample : allSamples) {
            String[] key = new String[usedFeatures.length];
            Arrays.setAll(key, index -> sample.features()[usedFeatures[index]]);
            Sample first = distinct.putIfAbsent(Arrays.asList(key), sample);
            conflictCount += first != null && !first.action().equals(sample.action()) ? 1 : 0;
        }
        samples.addAll(distinct.values());
    }

    /** Returns the number of samples that no decision over the used features can agree with. */
    int getConflictCount() {
        return conflictCount;
    }

    /** {@code groups} holds the features of calls that run together, whose results a rule may count. */
    Decision learnDecision(List<List<Integer>> groups) {
        Map<Action, BitSet> samplesByAction = new LinkedHashMap<>();
        for (int index = 0; index < samples.size(); index++) {
            samplesByAction
                    .computeIfAbsent(samples.get(index).action(), key -> new BitSet())
                    .set(index);
        }
        if (samplesByAction.size() > 1) {
            collectCandidates();
            Set<Integer> used = Arrays.stream(usedFeatures).boxed().collect(Collectors.toSet());
            groups.stream().filter(used::containsAll).forEach(this::collectCounts);
        }
        // The first sample is the normal execution. Its action stays the default, so that rules name what deviates.
        Action otherwise = samples.isEmpty() ? Action.SKIP : samples.get(0).action();
        samplesByAction.remove(otherwise);
        BitSet remaining = new BitSet();
        remaining.set(0, samples.size());
        List<Decision.Case> cases = new ArrayList<>();
        while (!samplesByAction.isEmpty()) {
            Decision.Case shortest = samplesByAction.entrySet().stream()
                    .map(entry -> new Decision.Case(entry.getKey(), coverSamples(entry.getValue(), remaining)))
                    .min(Comparator.comparingDouble(RuleLearner::scoreCase))
                    .orElseThrow();
            cases.add(shortest);
            remaining.andNot(samplesByAction.remove(shortest.action()));
        }
        return new Decision(List.copyOf(cases), otherwise);
    }

    /** An action that overrides the others needs no conditions to exclude them, so its rules are the shortest. */
    private static double scoreCase(Decision.Case candidate) {
        return candidate.rules().stream().mapToInt(List::size).sum();
    }

    private void collectCandidates() {
        for (int feature : usedFeatures) {
            Map<String, BitSet> samplesByValue = new TreeMap<>();
            for (int index = 0; index < samples.size(); index++) {
                samplesByValue
                        .computeIfAbsent(samples.get(index).features()[feature], key -> new BitSet())
                        .set(index);
            }
            if (samplesByValue.size() > 1) {
                samplesByValue.forEach((value, equal) -> addCandidates(
                        equal,
                        new Condition.Comparison(feature, value, true),
                        new Condition.Comparison(feature, value, false)));
            }
        }
    }

    /** Counts the calls that got no answer, and those together with the calls that got some of the abnormal results. */
    private void collectCounts(List<Integer> group) {
        Set<String> abnormal = new TreeSet<>();
        samples.forEach(sample -> group.forEach(feature -> abnormal.add(sample.features()[feature])));
        group.forEach(feature -> abnormal.remove(samples.get(0).features()[feature]));
        abnormal.removeAll(List.of(Values.ABSENT, Results.TIMEOUT, Results.UNAVAILABLE));
        List<String> others = abnormal.stream().limit(MAX_COUNTED_VALUE_COUNT).toList();
        for (int mask = 0; mask < 1 << others.size(); mask++) {
            List<String> values = new ArrayList<>(List.of(Results.TIMEOUT, Results.UNAVAILABLE));
            BitSet.valueOf(new long[] {mask}).stream().forEach(index -> values.add(others.get(index)));
            Condition.Count any = new Condition.Count(group, values, 1, true);
            int[] counts = samples.stream()
                    .mapToInt(sample -> any.countMatches(sample.features(), 0, Integer.MAX_VALUE))
                    .toArray();
            for (int threshold = Arrays.stream(counts).max().orElse(0); threshold > 0; threshold--) {
                BitSet reached = new BitSet();
                for (int index = 0; index < counts.length; index++) {
                    reached.set(index, counts[index] >= threshold);
                }
                addCandidates(
                        reached,
                        new Condition.Count(group, values, threshold, true),
                        new Condition.Count(group, values, threshold, false));
            }
        }
    }

    private void addCandidates(BitSet holding, Condition condition, Condition negation) {
        BitSet others = (BitSet) holding.clone();
        others.flip(0, samples.size());
        candidates.add(new Candidate(condition, holding));
        candidates.add(new Candidate(negation, others));
    }

    private List<List<Condition>> coverSamples(BitSet positives, BitSet remaining) {
        BitSet negatives = (BitSet) remaining.clone();
        negatives.andNot(positives);
        BitSet uncovered = (BitSet) positives.clone();
        List<List<Candidate>> rules = new ArrayList<>();
        while (!uncovered.isEmpty()) {
            List<Candidate> rule = growRule(uncovered, negatives);
            rules.add(rule);
            uncovered.andNot(intersectSamples(rule, positives));
        }
        for (int index = 0; index < rules.size() && rules.size() < MAX_PRUNED_RULE_COUNT; index++) {
            List<Candidate> rule = rules.remove(index);
            BitSet needed = intersectSamples(rule, positives);
            rules.forEach(other -> needed.andNot(intersectSamples(other, positives)));
            if (needed.isEmpty()) {
                index--;
            } else {
                rules.add(index, rule);
            }
        }
        return rules.stream()
                .map(rule -> rule.stream().map(Candidate::condition).toList())
                .toList();
    }

    /** Returns a conjunction that holds for the first of {@code uncovered}, for many others, and for no negative. */
    private List<Candidate> growRule(BitSet uncovered, BitSet allNegatives) {
        int seed = uncovered.nextSetBit(0);
        BitSet positives = (BitSet) uncovered.clone();
        BitSet negatives = (BitSet) allNegatives.clone();
        List<Candidate> rule = new ArrayList<>();
        while (!negatives.isEmpty()) {
            int negativeCount = negatives.cardinality();
            double baseline =
                    StrictMath.log(positives.cardinality() / (double) (positives.cardinality() + negativeCount));
            Candidate best = null;
            double bestGain = Double.NEGATIVE_INFINITY;
            for (Candidate candidate : candidates) {
                int keptNegatives =
                        candidate.samples().get(seed) ? countCommon(candidate.samples(), negatives) : negativeCount;
                if (keptNegatives < negativeCount) {
                    int keptPositives = countCommon(candidate.samples(), positives);
                    double gain = keptPositives
                            * (StrictMath.log(keptPositives / (double) (keptPositives + keptNegatives)) - baseline);
                    if (gain > bestGain) {
                        best = candidate;
                        bestGain = gain;
                    }
                }
            }
            // The seed differs from each negative in some feature, so a candidate exists.
            rule.add(Objects.requireNonNull(best));
            positives.and(best.samples());
            negatives.and(best.samples());
        }
        for (int index = rule.size() - 1; index >= 0; index--) {
            Candidate removed = rule.remove(index);
            if (!intersectSamples(rule, allNegatives).isEmpty()) {
                rule.add(index, removed);
            }
        }
        return rule;
    }

    private static BitSet intersectSamples(List<Candidate> rule, BitSet samples) {
        BitSet kept = (BitSet) samples.clone();
        rule.forEach(candidate -> kept.and(candidate.samples()));
        return kept;
    }

    private static int countCommon(BitSet left, BitSet right) {
        BitSet common = (BitSet) left.clone();
        common.and(right);
        return common.cardinality();
    }
}
