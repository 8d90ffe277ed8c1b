package org.ldfi.solver.guarded;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.lineage.graph.proto.ReusableLineage;

/**
 * The baseline's lineage, divided by the digests that the target reports now.
 *
 * @param validFacts the facts whose services are all unchanged
 * @param guessIndexes the experiments of the warm start that showed the other facts, those with the most facts first
 * @param unchangedCount the number of digests that equal the baseline's
 */
record LineageReuse(ReusableLineage validFacts, List<Integer> guessIndexes, int unchangedCount) {
    static LineageReuse divideFacts(ReusableLineage baseline, Map<String, String> serviceDigests) {
        // A campaign that a release before 0.7.0 defined holds each callee's latency among the facts of its callers.
        boolean hasLatencies = baseline.getRoutesList().stream().allMatch(ReusableLineage.Route::hasLatencyMs);
        Set<String> unchangedServices = serviceDigests.entrySet().stream()
                .filter(digest -> hasLatencies)
                .filter(baseline.getServiceDigestsMap().entrySet()::contains)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        Predicate<ReusableLineage.Source> isValid = source -> unchangedServices.containsAll(source.getServicesList());
        List<ReusableLineage.Alternative> alternatives = baseline.getAlternativesList().stream()
                .filter(alternative -> isValid.test(alternative.getSource()))
                .toList();
        Set<Long> actionKeys = alternatives.stream()
                .map(ReusableLineage.Alternative::getActionKey)
                .collect(Collectors.toSet());
        ReusableLineage validFacts = ReusableLineage.newBuilder()
                .addAllAlternatives(alternatives)
                .addAllActions(baseline.getActionsList().stream()
                        .filter(action -> actionKeys.contains(action.getKey()))
                        .toList())
                .addAllRoutes(baseline.getRoutesList().stream()
                        .filter(route -> isValid.test(route.getSource()))
                        .toList())
                .build();
        Map<Integer, Long> factCountsByGuess = Stream.concat(
                        baseline.getAlternativesList().stream().map(ReusableLineage.Alternative::getSource),
                        baseline.getRoutesList().stream().map(ReusableLineage.Route::getSource))
                .filter(source -> source.getGuessIndex() >= 0 && !isValid.test(source))
                .collect(Collectors.groupingBy(
                        ReusableLineage.Source::getGuessIndex, TreeMap::new, Collectors.counting()));
        List<Integer> guessIndexes = factCountsByGuess.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
        return new LineageReuse(validFacts, guessIndexes, unchangedServices.size());
    }
}
