package org.ldfi.report.compare;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.diagram.SetLabel;

/** The runs of a campaign whose reason has a count or a status. It selects those that a finding's profile stores. */
final class CountingRuns {
    private static final int MAX_SET_COUNT = 64;
    private static final int MAX_EMULATED_RUN_COUNT = 64;
    private static final int MAX_RUN_COUNT = 16;
    private static final int MAX_UNTRACED_RUN_COUNT = 4;
    private static final Comparator<Experiment> EXPERIMENT_ORDER = Comparator.comparing(Experiment::faults)
            .thenComparingLong(Experiment::seed)
            .thenComparing(experiment -> experiment.request().attributes().toString());

    private final CampaignDirectory directory;
    private final TargetFacts target;
    private final RequestKeys requestKeys;
    private final Map<String, List<Experiment>> comparableExperimentsById = new HashMap<>();
    private @Nullable Map<Experiment, String> reasonsByExperiment;
    private @Nullable Map<Experiment, String> digestsByExperiment;

    CountingRuns(CampaignDirectory directory, TargetFacts target, RequestKeys requestKeys) {
        this.directory = directory;
        this.target = target;
        this.requestKeys = requestKeys;
    }

    Symptoms.Run createRun(Experiment experiment, String reason) {
        return Symptoms.Run.of(toStoredExperiment(experiment), maskReason(experiment, reason));
    }

    Symptoms.StoredExperiment toStoredExperiment(Experiment experiment) {
        return new Symptoms.StoredExperiment(
                experiment.seed(), requestKeys.computeKey(experiment.request()), experiment.faults());
    }

    /** The reasons of a mesh hold no attribute. */
    String maskReason(Experiment experiment, String reason) {
        return SymptomText.maskText(reason, target.isEmulated() ? Request.EMPTY : experiment.request());
    }

    /** Returns the reason with which {@code experiment} has failed in the campaign, if it has a digit. */
    Optional<String> findReason(Experiment experiment) {
        return Optional.ofNullable(getReasons().get(experiment));
    }

    private Map<Experiment, String> getReasons() {
        if (reasonsByExperiment == null) {
            Map<Experiment, String> reasons = new HashMap<>();
            directory.forEachExperiment(record -> {
                if (record.outcome() != Outcome.PASS && record.reason().chars().anyMatch(Character::isDigit)) {
                    reasons.put(record.toExperiment(), record.reason());
                }
            });
            reasonsByExperiment = reasons;
        }
        return reasonsByExperiment;
    }

    /** Returns the evidence digest with which {@code experiment} has failed in the campaign. */
    Optional<String> findDigest(Experiment experiment) {
        return Optional.ofNullable(getDigests().get(experiment));
    }

    private Map<Experiment, String> getDigests() {
        if (digestsByExperiment == null) {
            Map<Experiment, String> digests = new HashMap<>();
            directory.forEachExperiment(record -> {
                if (record.outcome() != Outcome.PASS) {
                    digests.put(record.toExperiment(), record.evidenceDigest());
                }
            });
            digestsByExperiment = digests;
        }
        return digestsByExperiment;
    }

    /** Selects among the runs of the other sets of {@code finding}. A request with a credential gets no digest, which would confirm a guess. */
    List<Symptoms.UntracedRun> selectUntracedRuns(FindingRecord finding) {
        List<Experiment> experiments = selectOwnRuns(finding, getDigests().keySet()).stream()
                .filter(run -> !run.faults().equals(finding.faults())
                        && SymptomText.maskCredentials(run.request())
                                .equals(run.request().attributes()))
                .toList();
        return selectDiverse(
                        experiments,
                        MAX_UNTRACED_RUN_COUNT,
                        run -> run.faults().faults().stream().map(Fault::kind).toList())
                .stream()
                .map(run -> new Symptoms.UntracedRun(
                        toStoredExperiment(run), findDigest(run).orElseThrow()))
                .toList();
    }

    /** Selects among the campaign's runs. */
    List<Symptoms.Run> selectRuns(FindingRecord finding) {
        Map<Experiment, String> reasons = getReasons();
        return selectDiverse(listOwnRuns(finding), MAX_RUN_COUNT, reasons::get).stream()
                .map(experiment -> createRun(experiment, reasons.getOrDefault(experiment, "")))
                .toList();
    }

    /** Runs sets of {@code finding} on a mesh, predicted ones too, for its own request and those with {@code requestIndexes}. */
    List<Symptoms.Run> collectEmulatedRuns(FindingRecord finding, List<Integer> requestIndexes, TraceSource source) {
        List<Experiment> experiments =
                selectDiverse(listOwnExperiments(finding, requestIndexes), MAX_EMULATED_RUN_COUNT, any -> "");
        return TargetRuns.runEmulated(source, experiments).stream()
                .filter(rerun -> rerun.cause() != null)
                .map(rerun -> createRun(rerun.experiment(), rerun.reason()))
                .toList();
    }

    /** Returns those of {@code keys} whose requests have more failing experiments of {@code finding} than {@code runs} has. */
    List<String> selectPartialKeys(FindingRecord finding, List<String> keys, List<Symptoms.Run> runs) {
        List<Request> requests = directory.readManifest().options().requests();
        long[] setCounts = new long[requests.size()];
        directory
                .readFailingSets()
                .filterLabels(label -> label.findingId().equals(finding.id()))
                .countSets(
                        (label, size, count) -> label.requests().stream().forEach(index -> setCounts[index] += count));
        return keys.stream()
                .filter(key -> {
                    Map<Request, Long> countsByClass = new HashMap<>();
                    requestKeys.findIndexes(key).stream()
                            .filter(index -> setCounts[index] > 0)
                            .forEach(index -> countsByClass.merge(
                                    requestKeys.toClass(requests.get(index)), setCounts[index], Math::max));
                    return countsByClass.values().stream()
                                    .mapToLong(Long::longValue)
                                    .sum()
                            > runs.stream()
                                    .filter(run -> run.getRequestKey().equals(key))
                                    .count();
                })
                .toList();
    }

    /**
     * Returns some experiments of {@code finding} that did not show it in the campaign of {@code known}, although that had their set,
     * seed and request. An unchanged target gives none.
     */
    List<Experiment> listNewFailures(FindingRecord finding, FindingProfile known) {
        Map<Integer, String> keysByIndex = new HashMap<>();
        for (String key : known.requestKeys()) {
            if (!known.symptoms().partialRequestKeys().contains(key)) {
                requestKeys.findIndexes(key).stream()
                        .limit(MAX_RUN_COUNT)
                        .forEach(index -> keysByIndex.put(index, key));
            }
        }
        BitSet indexes = new BitSet();
        keysByIndex.keySet().forEach(indexes::set);
        List<Request> requests = directory.readManifest().options().requests();
        List<Experiment> experiments = listSmallestSets(finding, indexes).stream()
                .filter(set -> known.seeds().contains(set.seed())
                        && known.isCompleteAt(set.faults().size())
                        && known.sets().containsSet(set.faults()))
                .flatMap(set -> set.requests().stream()
                        .filter(index -> !hasRunOfSubset(known, keysByIndex.getOrDefault(index, ""), set))
                        .mapToObj(index -> new Experiment(set.seed(), requests.get(index), set.faults())))
                .toList();
        return selectDiverse(experiments, MAX_RUN_COUNT, this::findReason);
    }

    /**
     * Returns some experiments of {@code finding} with a set of {@code known}, a profile from before 0.7.0, and a request for which that has
     * no run of such faults. The request may have passed in its campaign.
     */
    List<Experiment> listUnrecordedFailures(FindingRecord finding, FindingProfile known) {
        List<Request> requests = directory.readManifest().options().requests();
        Set<List<Object>> recorded = known.symptoms()
                .streamRuns()
                .flatMap(run -> requestKeys.findIndexes(run.getRequestKey()).stream()
                        .map(index -> List.<Object>of(run.faults(), requestKeys.toClass(requests.get(index)))))
                .collect(Collectors.toSet());
        List<Experiment> experiments = listComparableExperiments(finding).stream()
                .filter(experiment -> known.sets().containsSet(experiment.faults())
                        && !recorded.contains(List.of(
                                FindingSets.toKey(experiment.faults()), requestKeys.toClass(experiment.request()))))
                .toList();
        return selectDiverse(experiments, getRunLimit(), this::findReason);
    }

    /** Returns some experiments of {@code finding} whose seed and request the campaign of {@code known} had too. */
    List<Experiment> listSampledFailures(FindingRecord finding, FindingProfile known) {
        List<Integer> indexes = known.listRequestKeys().stream()
                .flatMap(key -> requestKeys.findIndexes(key).stream().limit(1))
                .toList();
        List<Request> requests = directory.readManifest().options().requests();
        Set<Request> sampled = indexes.stream().map(requests::get).collect(Collectors.toSet());
        return selectDiverse(
                listOwnExperiments(finding, indexes).stream()
                        .filter(experiment ->
                                known.listSeeds().contains(experiment.seed()) && sampled.contains(experiment.request()))
                        .toList(),
                getRunLimit(),
                this::findReason);
    }

    /** Returns some experiments of {@code finding} with the faults of {@code experiment}. */
    List<Experiment> listFailuresOfSet(FindingRecord finding, Experiment experiment) {
        return selectDiverse(
                listComparableExperiments(finding).stream()
                        .filter(other -> other.faults().equals(experiment.faults()))
                        .toList(),
                MAX_RUN_COUNT,
                this::findReason);
    }

    private List<Experiment> listComparableExperiments(FindingRecord finding) {
        return comparableExperimentsById.computeIfAbsent(
                finding.id(),
                id -> Stream.concat(
                                listOwnRuns(finding).stream(),
                                listOwnExperiments(finding, requestKeys.selectIndexes(getRunLimit())).stream())
                        .distinct()
                        .toList());
    }

    private int getRunLimit() {
        return target.isEmulated() ? MAX_EMULATED_RUN_COUNT : MAX_RUN_COUNT;
    }

    private static boolean hasRunOfSubset(FindingProfile known, String requestKey, FailingSet set) {
        return known.symptoms()
                .streamRuns()
                .flatMap(run -> Stream.ofNullable(run.experiment()))
                .anyMatch(stored -> stored.seed() == set.seed()
                        && stored.requestKey().equals(requestKey)
                        && stored.faults().faults().stream().allMatch(set.faults()::contains));
    }

    private List<Experiment> listOwnRuns(FindingRecord finding) {
        return selectOwnRuns(finding, getReasons().keySet());
    }

    private List<Experiment> selectOwnRuns(FindingRecord finding, Set<Experiment> runs) {
        Map<FaultSet, List<FailingSet>> setsByFaults =
                listSmallestSets(finding, null).stream().collect(Collectors.groupingBy(FailingSet::faults));
        List<Request> requests = directory.readManifest().options().requests();
        return runs.stream()
                .filter(run -> !run.isProbe()
                        && setsByFaults.getOrDefault(run.faults(), List.of()).stream()
                                .anyMatch(set -> set.seed() == run.seed()
                                        && set.requests().stream()
                                                .mapToObj(requests::get)
                                                .anyMatch(run.request()::equals)))
                .toList();
    }

    private List<Experiment> listOwnExperiments(FindingRecord finding, List<Integer> requestIndexes) {
        BitSet indexes = new BitSet();
        requestIndexes.forEach(indexes::set);
        indexes.set(finding.requestIndex());
        List<Request> requests = directory.readManifest().options().requests();
        return listSmallestSets(finding, indexes).stream()
                .flatMap(set -> set.requests().stream()
                        .mapToObj(index -> new Experiment(set.seed(), requests.get(index), set.faults())))
                .toList();
    }

    /** @param indexes those of the requests to keep; null for all */
    private List<FailingSet> listSmallestSets(FindingRecord finding, @Nullable BitSet indexes) {
        List<FailingSet> sets = new ArrayList<>();
        directory
                .readFailingSets()
                .filterLabels(label -> label.findingId().equals(finding.id()))
                .mapLabels(label -> {
                    BitSet requests = (BitSet) label.requests().clone();
                    if (indexes != null) {
                        requests.and(indexes);
                    }
                    return new SetLabel(label.seed(), requests, label.findingId(), false);
                })
                .visitSmallestSets(MAX_SET_COUNT, sets::add);
        return sets;
    }

    /** Returns up to {@code limit} experiments. It prefers one whose reason, request class or fault keys no selected one has. */
    private List<Experiment> selectDiverse(
            List<Experiment> experiments, int limit, Function<Experiment, Object> reasonFunction) {
        List<Experiment> sorted = experiments.stream().sorted(EXPERIMENT_ORDER).toList();
        Function<Experiment, Object> classFunction = experiment -> requestKeys.toClass(experiment.request());
        Function<Experiment, Object> keysFunction = experiment -> FindingSets.toKey(experiment.faults());
        List<Function<Experiment, Object>> features = List.of(
                reasonFunction,
                keysFunction,
                classFunction,
                experiment -> List.of(classFunction.apply(experiment), keysFunction.apply(experiment)),
                Experiment::request,
                experiment -> experiment);
        Set<Experiment> selected = new LinkedHashSet<>();
        for (int index = 0; index < features.size(); index++) {
            Function<Experiment, Object> feature = features.get(index);
            // No feature but the last takes more than half of the remaining entries.
            int end = index == features.size() - 1 ? limit : (selected.size() + limit + 1) / 2;
            Set<Object> values = selected.stream().map(feature).collect(Collectors.toCollection(HashSet::new));
            for (int next = 0; next < sorted.size() && selected.size() < end; next++) {
                if (values.add(feature.apply(sorted.get(next)))) {
                    selected.add(sorted.get(next));
                }
            }
        }
        return selected.stream().sorted(EXPERIMENT_ORDER).toList();
    }
}
