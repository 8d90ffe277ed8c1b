package org.ldfi.report.compare;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.CommandTables;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.DiagnosisFile;
import org.ldfi.report.diagnosis.Diagnoses;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

/** Computes the {@link FindingProfile}s of a campaign. It reads the directory and the target's facts at their first use. */
public final class CampaignProfiles {
    private static final int MAX_REQUEST_COUNT = 64;
    private static final int MAX_FAULTED_SET_COUNT = 10_000;

    private final CampaignDirectory directory;
    private final CampaignResult result;
    private final Supplier<TargetFacts> factsReader;
    private final Map<String, FindingSets> setsById = new HashMap<>();
    private final Map<FindingRecord, FindingProfile> profilesByFinding = new HashMap<>();
    private @Nullable TargetFacts facts;
    private @Nullable Inputs inputs;

    /** What all profiles of the campaign share. */
    private record Inputs(
            RequestKeys requestKeys,
            String sampleDigest,
            List<Integer> storedIndexes,
            DiagnosisFile diagnoses,
            CallLinks links,
            CountingRuns countingRuns) {}

    public CampaignProfiles(CampaignDirectory directory, Supplier<TargetFacts> factsReader) {
        this.directory = directory;
        this.result = directory.readResult();
        this.factsReader = factsReader;
    }

    public CampaignDirectory getDirectory() {
        return directory;
    }

    public TargetFacts getFacts() {
        if (facts == null) {
            facts = factsReader.get();
        }
        return facts;
    }

    CampaignResult getResult() {
        return result;
    }

    SearchOptions getOptions() {
        return directory.readManifest().options();
    }

    boolean isComplete() {
        return result.stopReason() == StopReason.COMPLETE;
    }

    RequestKeys getRequestKeys() {
        return getInputs().requestKeys();
    }

    CallLinks getLinks() {
        return getInputs().links();
    }

    CountingRuns getCountingRuns() {
        return getInputs().countingRuns();
    }

    private Inputs getInputs() {
        if (inputs == null) {
            splitSets(
                    directory.readFailingSets().withoutRequests(),
                    result.findings().stream().map(FindingRecord::id).toList());
            RequestKeys keys = new RequestKeys(getOptions().requests(), getFacts());
            String sample = new TreeSet<>(result.scope().seeds()) + " " + new TreeSet<>(keys.getDigests());
            DiagnosisFile diagnoses = DiagnosisFile.read(directory);
            inputs = new Inputs(
                    keys,
                    UUID.nameUUIDFromBytes(sample.getBytes(StandardCharsets.UTF_8))
                            .toString(),
                    keys.selectIndexes(MAX_REQUEST_COUNT),
                    diagnoses,
                    new CallLinks(getFacts().isEmulated() ? getFacts().modelCalls() : diagnoses.calls()),
                    new CountingRuns(directory, getFacts(), keys));
        }
        return inputs;
    }

    /** Returns the profiles for a pin. On a mesh, further runs add counts, and the failed calls of a finding that has no diagnosis. */
    public List<FindingProfile> createPinnedProfiles(List<FindingRecord> findings) {
        TargetFacts.Emulator emulator = getFacts().emulator();
        return emulator == null || findings.isEmpty()
                ? findings.stream().map(this::createDigestedProfile).toList()
                : emulator.useSource(source -> findings.stream()
                        .map(finding -> createEmulatedProfile(finding, source))
                        .toList());
    }

    private FindingProfile createDigestedProfile(FindingRecord finding) {
        FindingProfile profile = createProfile(finding);
        return finding.runsOnRealServices()
                ? profile
                : profile.withContent(
                        profile.symptoms().withUntracedRuns(getCountingRuns().selectUntracedRuns(finding)),
                        profile.sets());
    }

    private FindingProfile createEmulatedProfile(FindingRecord finding, TraceSource source) {
        FindingProfile profile = createProfile(finding);
        Symptoms symptoms = profile.symptoms();
        Symptoms.Calls calls = symptoms.calls();
        if (calls == null) {
            calls = Diagnoses.collectDiagnoses(List.of(finding), List.of(), source, trace -> {}).values().stream()
                    .flatMap(diagnosis -> Stream.ofNullable(diagnosis.root()))
                    .map(root -> Symptoms.Calls.of(root, finding.request()))
                    .findFirst()
                    .orElse(null);
        }
        List<Symptoms.Run> runs = hasCountingRuns(finding, symptoms.example())
                ? getCountingRuns().collectEmulatedRuns(finding, getInputs().storedIndexes(), source)
                : List.of();
        return profile.withContent(
                createSymptoms(finding, symptoms.example(), runs, calls, symptoms.faultedCalls()), profile.sets());
    }

    private Symptoms createSymptoms(
            FindingRecord finding,
            Symptoms.Run example,
            List<Symptoms.Run> runs,
            Symptoms.@Nullable Calls calls,
            FaultedCalls faultedCalls) {
        List<String> partialKeys = hasCountingRuns(finding, example)
                ? getCountingRuns()
                        .selectPartialKeys(
                                finding,
                                listStoredKeys(),
                                Stream.concat(Stream.of(example), runs.stream())
                                        .distinct()
                                        .toList())
                : List.of();
        return new Symptoms(example, runs, calls, faultedCalls, partialKeys, List.of(), List.of());
    }

    private List<String> listStoredKeys() {
        return getInputs().storedIndexes().stream()
                .map(getOptions().requests()::get)
                .map(getRequestKeys()::computeKey)
                .distinct()
                .sorted()
                .toList();
    }

    private boolean hasCountingRuns(FindingRecord finding, Symptoms.Run example) {
        return setsById.containsKey(finding.id()) && SymptomText.hasCount(example.reason());
    }

    /** @param finding one of the campaign's, or one that its comparison carries */
    public FindingProfile createProfile(FindingRecord finding) {
        return profilesByFinding.computeIfAbsent(finding, this::computeProfile);
    }

    private FindingProfile computeProfile(FindingRecord finding) {
        Inputs shared = getInputs();
        boolean isSearched = setsById.containsKey(finding.id());
        FindingSets sets = setsById.getOrDefault(finding.id(), FindingSets.of(finding.faults()));
        int searchedSize = Objects.requireNonNullElse(result.completeUpTo(), 0)
                + result.scope().given().size();
        Integer knownSize = isSearched && isComplete()
                ? null
                : Math.max(finding.faults().size() - 1, isSearched ? searchedSize : 0);
        Symptoms.Run example = shared.countingRuns().createRun(finding.toExperiment(), finding.reason());
        Cause cause = finding.cause();
        Optional<Diagnosis> diagnosis = shared.diagnoses().findDiagnosis(finding);
        return new FindingProfile(
                finding.id(),
                cause.refine(cause.service(), CommandTables.removeTables(cause), cause.mechanism())
                        .computeId(),
                result.scope().search(),
                shared.sampleDigest(),
                finding.seed(),
                knownSize,
                createSymptoms(
                        finding,
                        example,
                        hasCountingRuns(finding, example)
                                ? shared.countingRuns().selectRuns(finding)
                                : List.of(),
                        diagnosis
                                .map(Diagnosis::root)
                                .map(root -> Symptoms.Calls.of(root, finding.request()))
                                .orElse(null),
                        diagnosis
                                .filter(any -> finding.runsOnRealServices())
                                .map(found -> createFaultedCalls(finding, found))
                                .orElse(FaultedCalls.UNKNOWN)),
                sets,
                getFacts().part(),
                isSearched ? result.scope().seeds() : List.of(),
                isSearched ? listStoredKeys() : List.of(),
                finding.runsOnRealServices() ? Map.of() : shared.links().selectLinks(sets),
                knownSize == null ? null : result.startedAt());
    }

    /** Returns the sets of {@code finding} with a label that {@code filter} accepts. It passes over the sets of all findings. */
    FindingSets selectSets(FindingRecord finding, Predicate<SetLabel> filter) {
        return FindingSets.of(directory
                .readFailingSets()
                .filterLabels(label -> label.findingId().equals(finding.id()) && filter.test(label)));
    }

    /** Returns an experiment in which {@code faults} is a minimal set of {@code finding}, if possible of one of {@code preferredIndexes}. */
    Experiment findExperiment(
            FindingRecord finding, FaultSet faults, List<Long> preferredSeeds, BitSet preferredIndexes) {
        List<FailingSet> sets = directory.readFailingSets().findSubsets(faults).stream()
                .filter(set -> set.faults().equals(faults) && set.findingId().equals(finding.id()))
                .toList();
        return Stream.concat(
                        sets.stream()
                                .filter(set -> preferredSeeds.contains(set.seed()))
                                .flatMap(set -> streamExperiments(set, preferredIndexes::get)),
                        sets.stream().flatMap(set -> streamExperiments(set, index -> true)))
                .findFirst()
                .orElse(finding.toExperiment());
    }

    private Stream<Experiment> streamExperiments(FailingSet set, IntPredicate indexFilter) {
        return set.requests().stream()
                .filter(indexFilter)
                .limit(1)
                .mapToObj(index ->
                        new Experiment(set.seed(), getOptions().requests().get(index), set.faults()));
    }

    private FaultedCalls createFaultedCalls(FindingRecord finding, Diagnosis diagnosis) {
        FindingSets ownSets =
                selectSets(finding, label -> label.matchesRequest(finding.seed(), finding.requestIndex()));
        Set<String> unaffectedRequests =
                new TreeSet<>(isComplete() ? getRequestKeys().getDigests() : Set.of());
        streamAffectedRequests(finding).map(SymptomText::computeRequestDigest).forEach(unaffectedRequests::remove);
        return FaultedCalls.of(
                finding, diagnosis, ownSets.listSmallestSets(MAX_FAULTED_SET_COUNT), List.copyOf(unaffectedRequests));
    }

    /** Returns whether a faulted call of {@code finding} holds an attribute, and the finding affects no request that {@code known} names. */
    boolean hasOnlyOtherAttributeValues(FindingRecord finding, FindingProfile known) {
        List<String> knownDigests =
                known.listRequestKeys().stream().map(RequestKeys::getDigest).toList();
        return getInputs()
                        .diagnoses()
                        .findDiagnosis(finding)
                        .filter(diagnosis -> FaultedCalls.hasAttribute(finding, diagnosis))
                        .isPresent()
                && Stream.concat(Stream.of(finding.request()), streamAffectedRequests(finding))
                        .map(SymptomText::computeRequestDigest)
                        .noneMatch(knownDigests::contains);
    }

    /** Streams the requests that a set of {@code finding} fails. */
    private Stream<Request> streamAffectedRequests(FindingRecord finding) {
        BitSet indexes = new BitSet();
        directory
                .readFailingSets()
                .filterLabels(label -> label.findingId().equals(finding.id()))
                .countSets((label, size, count) -> indexes.or(label.requests()));
        return indexes.stream().mapToObj(getOptions().requests()::get);
    }

    /** Returns a clause on a request that {@code finding} affects, and that each known profile lists as unaffected. */
    Optional<String> findNewRequest(FindingRecord finding, List<FindingProfile> knownProfiles) {
        List<List<String>> digestLists = knownProfiles.stream()
                .map(known -> known.symptoms().faultedCalls().unaffectedRequests())
                .toList();
        if (digestLists.stream().anyMatch(List::isEmpty)) {
            return Optional.empty();
        }
        return streamAffectedRequests(finding)
                .filter(request -> digestLists.stream()
                        .allMatch(digests -> digests.contains(SymptomText.computeRequestDigest(request))))
                .map(request -> "it now also fails the request " + SymptomText.maskCredentials(request))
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
                        .findUncoveredSet(covering, FindingSets::toKey, any -> true)
                        .isEmpty());
    }
}
