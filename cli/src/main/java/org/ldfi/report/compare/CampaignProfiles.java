package org.ldfi.report.compare;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.CommandTables;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.DiagnosisFile;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.ExperimentRecord;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

/** Computes the {@link FindingProfile}s of a campaign, and compares them with known ones. It reads the directory at its first use. */
public final class CampaignProfiles {
    private static final int MAX_SET_COUNT = 8;
    private static final int MAX_RUN_COUNT = 16;
    private static final int MAX_FAULTED_SET_COUNT = 10_000;

    private final CampaignDirectory directory;
    private final CampaignResult result;
    private final Map<String, FindingSets> setsById = new HashMap<>();
    private final Map<String, List<Symptoms.Run>> runsById = new HashMap<>();
    private final Map<FindingRecord, FindingProfile> profilesByFinding = new HashMap<>();
    private List<String> requestDigests = List.of();
    private String sampleDigest = "";
    private @Nullable DiagnosisFile diagnoses;

    public CampaignProfiles(CampaignDirectory directory) {
        this.directory = directory;
        this.result = directory.readResult();
    }

    /** @param finding one of the campaign's, or one that its comparison carries */
    public FindingProfile createProfile(FindingRecord finding) {
        return profilesByFinding.computeIfAbsent(finding, this::computeProfile);
    }

    private FindingProfile computeProfile(FindingRecord finding) {
        if (diagnoses == null) {
            requestDigests = getRequests().stream()
                    .map(SymptomText::computeRequestDigest)
                    .toList();
            sampleDigest = UUID.nameUUIDFromBytes(
                            (new TreeSet<>(result.scope().seeds()) + " " + new TreeSet<>(requestDigests))
                                    .getBytes(StandardCharsets.UTF_8))
                    .toString();
            splitSets(
                    directory.readFailingSets().withoutRequests(),
                    result.findings().stream().map(FindingRecord::id).toList());
            collectRuns();
            diagnoses = DiagnosisFile.read(directory);
        }
        FindingSets sets = setsById.get(finding.id());
        int knownSize = Math.max(
                finding.faults().size() - 1,
                sets == null
                        ? 0
                        : Objects.requireNonNullElse(result.completeUpTo(), 0)
                                + result.scope().given().size());
        Symptoms.Run example = Symptoms.Run.of(finding.faults(), finding.request(), finding.reason());
        Cause cause = finding.cause();
        Optional<Diagnosis> diagnosis = diagnoses.findDiagnosis(finding);
        return new FindingProfile(
                finding.id(),
                cause.refine(cause.service(), CommandTables.removeTables(cause), cause.mechanism())
                        .computeId(),
                result.scope().search(),
                sampleDigest,
                finding.seed(),
                sets != null && result.stopReason() == StopReason.COMPLETE ? null : knownSize,
                new Symptoms(
                        example,
                        runsById.getOrDefault(finding.id(), List.of(example)),
                        diagnosis
                                .map(Diagnosis::root)
                                .map(root -> Symptoms.Calls.of(root, finding.request()))
                                .orElse(null),
                        diagnosis
                                .filter(any -> finding.runsOnRealServices())
                                .map(found -> createFaultedCalls(finding, found))
                                .orElse(FaultedCalls.UNKNOWN)),
                sets == null ? FindingSets.of(finding.faults()) : sets);
    }

    private FaultedCalls createFaultedCalls(FindingRecord finding, Diagnosis diagnosis) {
        FindingSets ownSets = FindingSets.of(directory
                .readFailingSets()
                .filterLabels(label -> label.findingId().equals(finding.id())
                        && label.matchesRequest(finding.seed(), finding.requestIndex())));
        Set<String> unaffectedRequests =
                new TreeSet<>(result.stopReason() == StopReason.COMPLETE ? requestDigests : List.of());
        collectAffectedRequests(finding).stream().mapToObj(requestDigests::get).forEach(unaffectedRequests::remove);
        return FaultedCalls.of(
                finding, diagnosis, ownSets.listSmallestSets(MAX_FAULTED_SET_COUNT), List.copyOf(unaffectedRequests));
    }

    /** Returns the indexes of the requests that a set of {@code finding} fails. */
    private BitSet collectAffectedRequests(FindingRecord finding) {
        BitSet indexes = new BitSet();
        directory
                .readFailingSets()
                .filterLabels(label -> label.findingId().equals(finding.id()))
                .countSets((label, size, count) -> indexes.or(label.requests()));
        return indexes;
    }

    /** Returns a clause on a request that {@code finding} affects, and that each known profile lists as unaffected. */
    private Optional<String> findNewRequest(FindingRecord finding, List<FindingProfile> knownProfiles) {
        List<List<String>> digestLists = knownProfiles.stream()
                .map(known -> known.symptoms().faultedCalls().unaffectedRequests())
                .toList();
        if (digestLists.stream().anyMatch(List::isEmpty)) {
            return Optional.empty();
        }
        return collectAffectedRequests(finding).stream()
                .filter(index -> digestLists.stream().allMatch(digests -> digests.contains(requestDigests.get(index))))
                .mapToObj(index -> "it now also fails the request "
                        + SymptomText.maskCredentials(getRequests().get(index)))
                .findFirst();
    }

    /** Halves the ids in each step, since one pass over the whole diagram for each finding would take quadratic time. */
    private void splitSets(FailingSetDiagram sets, List<String> ids) {
        Set<String> selectedIds = Set.copyOf(ids);
        FailingSetDiagram selected = sets.filterLabels(label -> selectedIds.contains(label.findingId()));
        if (ids.size() > 1) {
            splitSets(selected, ids.subList(0, ids.size() / 2));
            splitSets(selected, ids.subList(ids.size() / 2, ids.size()));
        } else if (selected.countSets() > 0) {
            setsById.put(ids.get(0), FindingSets.of(selected));
        }
    }

    private void collectRuns() {
        Map<FaultSet, List<ExperimentRecord>> failuresBySet = new TreeMap<>();
        setsById.values()
                .forEach(sets ->
                        sets.listSmallestSets(MAX_SET_COUNT).forEach(set -> failuresBySet.put(set, new ArrayList<>())));
        directory.forEachExperiment(experiment -> {
            List<ExperimentRecord> failures = failuresBySet.get(experiment.faults());
            if (failures != null && experiment.outcome() != Outcome.PASS && failures.size() < MAX_RUN_COUNT) {
                failures.add(experiment);
            }
        });
        failuresBySet.values().removeIf(List::isEmpty);
        failuresBySet.forEach((faults, failures) -> directory.readFailingSets().findSubsets(faults).stream()
                .filter(set -> set.faults().equals(faults))
                .forEach(set -> failures.forEach(failure -> addRun(set, failure))));
    }

    private void addRun(FailingSet set, ExperimentRecord failure) {
        int requestIndex = getRequests().indexOf(failure.request());
        if (requestIndex >= 0 && set.matchesRequest(failure.seed(), requestIndex)) {
            List<Symptoms.Run> runs = runsById.computeIfAbsent(set.findingId(), id -> new ArrayList<>());
            Symptoms.Run run = Symptoms.Run.of(set.faults(), failure.request(), failure.reason());
            if (runs.size() < MAX_RUN_COUNT && !runs.contains(run)) {
                runs.add(run);
            }
        }
    }

    private List<Request> getRequests() {
        return directory.readManifest().options().requests();
    }

    /** Returns those of {@code candidates} that may hold the defect of {@code finding} under another id. */
    public List<FindingProfile> selectRenamedProfiles(FindingRecord finding, List<FindingProfile> candidates) {
        return candidates.stream()
                .filter(candidate ->
                        candidate.knownSize() == null && createProfile(finding).mayShareDefect(candidate))
                .filter(candidate -> coversSmallestSet(
                                candidate.sets(), createProfile(finding).sets())
                        || coversSmallestSet(createProfile(finding).sets(), candidate.sets()))
                .toList();
    }

    private static boolean coversSmallestSet(FindingSets covering, FindingSets sets) {
        return sets.listSmallestSets(1).stream()
                .anyMatch(set -> FindingSets.of(set)
                        .findUncoveredSet(covering, any -> true)
                        .isEmpty());
    }

    /**
     * Returns a clause on how {@code finding} exceeds the known profiles. There is none if each of its sets that {@code isInScope}
     * accepts contains a set of a profile with the same symptoms. Another seed or request may reach the same cause through other
     * calls, so its sets exceed {@code ownProfiles} only if they are smaller than all known ones.
     *
     * @param ownProfiles those that the id of {@code finding} selects
     * @param renamedProfiles from {@link #selectRenamedProfiles}
     */
    public Optional<String> findExcess(
            FindingRecord finding,
            List<FindingProfile> ownProfiles,
            List<FindingProfile> renamedProfiles,
            Predicate<FaultSet> isInScope) {
        List<FindingProfile> knownProfiles =
                Stream.concat(ownProfiles.stream(), renamedProfiles.stream()).toList();
        if (knownProfiles.isEmpty()) {
            return Optional.of("finding " + finding.id() + " is new");
        }
        FindingProfile profile = createProfile(finding);
        Function<FindingProfile, Optional<String>> symptomCheck =
                known -> profile.symptoms().findNewSymptom(known.symptoms(), finding.runsOnRealServices());
        List<FindingProfile> matches = knownProfiles.stream()
                .filter(known -> symptomCheck.apply(known).isEmpty())
                .toList();
        if (matches.isEmpty()) {
            return symptomCheck.apply(knownProfiles.get(0));
        }
        int maxSize = matches.stream()
                .mapToInt(known -> Objects.requireNonNullElse(known.knownSize(), Integer.MAX_VALUE))
                .max()
                .orElseThrow();
        Predicate<FaultSet> isCompared = isInScope.and(set -> set.size() <= maxSize);
        FindingSets knownSets =
                FindingSets.uniteSets(matches.stream().map(FindingProfile::sets).toList());
        int minSize = knownSets.listSmallestSets(1).stream()
                .mapToInt(FaultSet::size)
                .min()
                .orElse(Integer.MAX_VALUE);
        boolean isEverySetCompared = ownProfiles.isEmpty()
                || matches.stream().anyMatch(known -> known.sampleDigest().equals(profile.sampleDigest()));
        return profile.sets()
                .findUncoveredSet(knownSets, isCompared.and(set -> isEverySetCompared || set.size() < minSize))
                .or(() -> {
                    if (finding.runsOnRealServices()) {
                        return selectSetsOfKnownRequests(finding, matches).findUncoveredAttempts(knownSets, isCompared);
                    }
                    return isEverySetCompared
                            ? Optional.empty()
                            : profile.sets()
                                    .findUncoveredSet(knownSets, isCompared)
                                    .flatMap(any -> selectSetsOfKnownRequests(finding, matches)
                                            .findUncoveredSet(knownSets, isCompared));
                })
                .map(set -> set.size() == 0 ? "it now fails without a fault" : "it now also fails under " + set)
                .or(() -> findNewRequest(finding, matches));
    }

    /** Returns the sets of {@code finding} for the seed and request of each known profile's own run. */
    private FindingSets selectSetsOfKnownRequests(FindingRecord finding, List<FindingProfile> knownProfiles) {
        Predicate<SetLabel> isKnown = label -> false;
        for (FindingProfile known : knownProfiles) {
            int requestIndex = requestDigests.indexOf(known.symptoms().example().requestDigest());
            isKnown = isKnown.or(label -> requestIndex >= 0 && label.matchesRequest(known.seed(), requestIndex));
        }
        return FindingSets.of(directory
                .readFailingSets()
                .filterLabels(isKnown.and(label -> label.findingId().equals(finding.id()))));
    }
}
