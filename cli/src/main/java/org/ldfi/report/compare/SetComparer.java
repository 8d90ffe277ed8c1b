package org.ldfi.report.compare;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.report.compare.FindingJudge.Reference;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.RequestDistance;

/**
 * Compares the sets of one finding with those of the profiles that have its symptoms. Each set must contain a known one. Another seed or
 * request may reach the same cause through other calls, so its sets count only if they are smaller than all known ones, or fail a known
 * request too.
 */
final class SetComparer {
    private static final int MAX_RERUN_SET_COUNT = 8;
    private static final int MAX_REAL_RERUN_SET_COUNT = 2;

    private final FindingRecord finding;
    private final CampaignProfiles profiles;
    private final TargetRuns runs;
    private final SymptomComparer symptomComparer;
    private final Reference reference;
    private final Coverage coverage;
    private final FindingSets knownSets;
    /** The finding's sets that no known profile has with the same fault ids. An unchanged target and sample give none. */
    private final FindingSets newSets;

    private final Function<Fault, String> keyFunction;
    private final List<String> knownReasons;

    SetComparer(
            FindingRecord finding,
            CampaignProfiles profiles,
            TargetRuns runs,
            Reference reference,
            List<FindingProfile> knownProfiles) {
        this.finding = finding;
        this.profiles = profiles;
        this.runs = runs;
        this.reference = reference;
        symptomComparer = new SymptomComparer(finding, profiles, runs, reference.isPin());
        coverage = new Coverage(profiles.getResult(), profiles.getOptions());
        knownSets = FindingSets.uniteSets(
                knownProfiles.stream().map(FindingProfile::sets).toList());
        newSets = profiles.createProfile(finding).sets().subtractSets(knownSets);
        keyFunction = profiles.getLinks().createKeyFunction(knownProfiles, finding.runsOnRealServices());
        knownReasons = knownProfiles.stream()
                .flatMap(known -> known.symptoms().listCountingRuns().stream())
                .map(Symptoms.Run::reason)
                .toList();
    }

    /** @param sources the profiles whose samples say which sets are compared */
    Decision compareSets(List<FindingProfile> sources) {
        if (newSets.isEmpty()) {
            return Decision.COVERED;
        }
        int minSize = sources.stream()
                .flatMap(source -> source.sets().findSmallestSet(coverage::canInject).stream())
                .mapToInt(coverage::countFaults)
                .min()
                .orElse(Integer.MAX_VALUE);
        return sources.stream()
                .map(source -> compareSets(source, minSize))
                .reduce(Decision.COVERED, Decision::combineWith);
    }

    private Decision compareSets(FindingProfile source, int minSize) {
        // Only a pin must be shown to cover the sets that its campaign has not reached.
        Predicate<FaultSet> isCompared =
                reference.isInScope().and(set -> reference.isPin() || source.isCompleteAt(set.size()));
        List<FaultSet> uncoveredSets = listUncoveredSets(newSets, isCompared);
        if (uncoveredSets.isEmpty() && knownReasons.isEmpty() && !finding.runsOnRealServices()) {
            return Decision.COVERED;
        }
        BitSet knownIndexes = collectIndexes(source.listRequestKeys());
        boolean isEverySetCompared = reference.ownProfiles().isEmpty()
                || source.sampleDigest().equals(profiles.createProfile(finding).sampleDigest());
        FindingSets setsOfKnownRequests = isEverySetCompared
                ? newSets
                : selectSets(source.listSeeds(), knownIndexes).subtractSets(knownSets);
        List<FaultSet> excessSets = Stream.concat(
                        uncoveredSets.stream().filter(set -> coverage.countFaults(set) < minSize),
                        listUncoveredSets(setsOfKnownRequests, isCompared).stream())
                .distinct()
                .toList();
        Optional<Decision> excess = (excessSets.isEmpty()
                        ? findUncoveredAttempts(source, isCompared).stream()
                        : excessSets.stream())
                .map(set -> decideUncoveredSet(
                        source, profiles.findExperiment(finding, set, source.listSeeds(), knownIndexes)))
                .reduce(Decision::combineWith);
        if (excess.isPresent()) {
            return excess.get();
        }
        Decision decision = compareCounts(source, setsOfKnownRequests, isCompared, knownIndexes);
        if (!isEverySetCompared && (reference.isPin() || profiles.getFacts().isEmulated())) {
            List<FaultSet> sets = new ArrayList<>(uncoveredSets);
            sets.addAll(listCountedSets(source, newSets, isCompared));
            for (FaultSet set : sets) {
                decision = decision.combineWith(findUnsampledExperiment(source, set)
                        .map(experiment -> compareUnsampledRun(source, experiment))
                        .orElse(Decision.COVERED));
            }
        }
        return decision;
    }

    /** Returns some smallest uncovered sets, with different keys. */
    private List<FaultSet> listUncoveredSets(FindingSets sets, Predicate<FaultSet> isCompared) {
        List<FaultSet> uncoveredSets = new ArrayList<>();
        Predicate<FaultSet> isUnlisted = isCompared;
        while (uncoveredSets.size() < getMaxRerunCount()) {
            Optional<FaultSet> next = sets.findUncoveredSet(knownSets, keyFunction, isUnlisted);
            if (next.isEmpty()) {
                break;
            }
            uncoveredSets.add(next.get());
            List<String> keys = listKeys(next.get());
            isUnlisted = isUnlisted.and(set -> !listKeys(set).containsAll(keys));
        }
        return uncoveredSets;
    }

    private List<String> listKeys(FaultSet set) {
        return set.faults().stream().map(keyFunction).toList();
    }

    private int getMaxRerunCount() {
        return finding.runsOnRealServices() ? MAX_REAL_RERUN_SET_COUNT : MAX_RERUN_SET_COUNT;
    }

    private BitSet collectIndexes(List<String> requestKeys) {
        BitSet indexes = new BitSet();
        requestKeys.forEach(key -> profiles.getRequestKeys().findIndexes(key).forEach(indexes::set));
        return indexes;
    }

    private FindingSets selectSets(List<Long> seeds, BitSet requestIndexes) {
        return profiles.selectSets(
                finding,
                label -> seeds.contains(label.seed()) && label.requests().intersects(requestIndexes));
    }

    private Optional<FaultSet> findUncoveredAttempts(FindingProfile source, Predicate<FaultSet> isCompared) {
        return finding.runsOnRealServices()
                ? selectSets(
                                List.of(source.seed()),
                                collectIndexes(
                                        List.of(source.symptoms().example().getRequestKey())))
                        .findUncoveredAttempts(knownSets, isCompared)
                : Optional.empty();
    }

    private static Decision decideUncoveredSet(FindingProfile source, Experiment experiment) {
        FaultSet set = experiment.faults();
        if (!source.isCompleteAt(set.size())) {
            return Decision.ofMissingProof(
                    "it also fails under " + set + ", and the pinned campaign did not search all sets of that size");
        }
        return Decision.ofExcess(
                set.size() == 0 ? "it now fails without a fault" : "it now also fails under " + set, experiment);
    }

    /** No known run has one of the new sets, so such a set of a known request must have the counts of some known run. */
    private Decision compareCounts(
            FindingProfile source, FindingSets sets, Predicate<FaultSet> isCompared, BitSet knownIndexes) {
        List<Experiment> experiments = listCountedSets(source, sets, isCompared).stream()
                .map(set -> profiles.findExperiment(finding, set, source.listSeeds(), knownIndexes))
                .toList();
        return symptomComparer.compareUnpinnedRuns(experiments, knownReasons);
    }

    private List<FaultSet> listCountedSets(FindingProfile source, FindingSets sets, Predicate<FaultSet> isCompared) {
        return knownReasons.isEmpty()
                ? List.of()
                : sets.listSmallestSets(getMaxRerunCount()).stream()
                        .filter(isCompared.and(set -> source.isCompleteAt(set.size())))
                        .toList();
    }

    /** Returns {@code set} on the known request and seed that the campaign lacks, and that is most similar to one which {@code set} fails. */
    private Optional<Experiment> findUnsampledExperiment(FindingProfile source, FaultSet set) {
        Experiment failure = profiles.findExperiment(finding, set, List.of(), new BitSet());
        long seed = source.listSeeds().contains(failure.seed()) ? failure.seed() : source.seed();
        boolean isSearchedSeed = profiles.getOptions().seeds().contains(seed)
                && profiles.getResult().findings().contains(finding);
        return source.listRequestKeys().stream()
                .filter(key -> !isSearchedSeed
                        || profiles.getRequestKeys().findIndexes(key).isEmpty())
                .flatMap(key -> runs.resolveRequests(key).stream())
                .min(Comparator.comparingInt(request -> RequestDistance.countDifferences(
                        profiles.getRequestKeys().toClass(failure.request()), request)))
                .map(request -> new Experiment(seed, request, set));
    }

    private Decision compareUnsampledRun(FindingProfile source, Experiment experiment) {
        boolean isCovered = isCovered(experiment.faults());
        if (isCovered && finding.runsOnRealServices()) {
            return Decision.COVERED;
        }
        return runs.checkMinimalSet(finding, experiment)
                .map(isMinimal -> !isMinimal
                        ? Decision.COVERED
                        : isCovered
                                ? symptomComparer.compareRuns(List.of(experiment), knownReasons)
                                : decideUncoveredSet(source, experiment))
                .orElseGet(() -> createMissingAnswer(experiment));
    }

    /** Decides an experiment that has exceeded the pin on an earlier night. It does so until it stops failing, or is pinned. */
    Decision compareWitness(Experiment witness) {
        boolean isCovered = isCovered(witness.faults());
        if ((isCovered && knownReasons.isEmpty()) || !isInScope(witness)) {
            return Decision.COVERED;
        }
        String clause = "it still fails the request " + SymptomText.maskCredentials(witness.request())
                + " of an earlier night under " + witness.faults();
        return runs.checkMinimalSet(finding, witness)
                .map(isMinimal -> isMinimal
                                && !(isCovered
                                        && symptomComparer
                                                .compareRuns(List.of(witness), knownReasons)
                                                .isCovered())
                        ? Decision.ofExcess(
                                clause + (isCovered ? ", with a count that no pinned run has" : ""), witness)
                        : Decision.COVERED)
                .orElseGet(() -> createMissingAnswer(witness));
    }

    boolean isInScope(Experiment experiment) {
        return coverage.findExclusion(experiment.faults()).isEmpty();
    }

    private boolean isCovered(FaultSet set) {
        return FindingSets.of(set)
                .findUncoveredSet(knownSets, keyFunction, any -> true)
                .isEmpty();
    }

    static Decision createMissingAnswer(Experiment experiment) {
        return Decision.ofMissingProof("no rerun gave an answer for " + experiment.faults());
    }
}
