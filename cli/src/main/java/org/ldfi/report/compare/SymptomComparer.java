package org.ldfi.report.compare;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.compare.PinEvidence.TracedRun;
import org.ldfi.report.compare.Symptoms.Run;
import org.ldfi.report.compare.Symptoms.StoredExperiment;
import org.ldfi.report.store.FindingRecord;

/**
 * Compares the symptoms of one finding with those of known profiles, on the experiments that these store. A deterministic target repeats
 * their results whatever the campaign's workers, sample or warm start.
 */
final class SymptomComparer {
    /** The sets among which the releases before 0.7.0 chose their runs. */
    private static final int FORMER_SET_COUNT = 8;

    private static final int MAX_REQUEST_COUNT = 4;

    private final FindingRecord finding;
    private final CampaignProfiles profiles;
    private final TargetRuns runs;
    private final Coverage coverage;
    private final Symptoms symptoms;
    private final boolean isPin;
    private final boolean isEveryRunCompared;

    /** @param isPin whether the exit code depends on the result */
    SymptomComparer(FindingRecord finding, CampaignProfiles profiles, TargetRuns runs, boolean isPin) {
        this.finding = finding;
        this.profiles = profiles;
        this.runs = runs;
        this.isPin = isPin;
        coverage = new Coverage(profiles.getResult(), profiles.getOptions());
        symptoms = profiles.createProfile(finding).symptoms();
        isEveryRunCompared = profiles.getFacts().isEmulated() || (isPin && !finding.runsOnRealServices());
    }

    Decision compareSymptoms(FindingProfile known) {
        Symptoms knownSymptoms = known.symptoms();
        return compareCounts(known)
                .combineWith(compareNewFailures(known))
                .combineWith(compareCalls(known))
                .combineWith(compareUntracedRuns(known))
                .combineWith(compareSelectedCalls(known))
                .combineWith(toDecision(symptoms.faultedCalls()
                        .findNewCall(
                                knownSymptoms.faultedCalls(),
                                symptoms.example().hasSameRequest(knownSymptoms.example()))));
    }

    static Decision toDecision(Optional<String> excess) {
        return excess.map(Decision::ofExcess).orElse(Decision.COVERED);
    }

    /** If reruns are costly and not every run is compared, a count that no known run has is the only reason to run anything. */
    private Decision compareCounts(FindingProfile known) {
        List<Run> knownRuns = known.symptoms().listCountingRuns();
        List<String> knownReasons = listReasons(known);
        Optional<String> unknownReason = symptoms.streamRuns()
                .map(Run::reason)
                .filter(reason -> findOtherCount(knownReasons, reason).isPresent())
                .findFirst();
        boolean needsAnswers = isEveryRunCompared || unknownReason.isPresent();
        List<Run> requiredRuns = !needsAnswers
                ? List.of()
                : finding.runsOnRealServices() ? knownRuns.stream().limit(1).toList() : knownRuns;
        runs.collectAnswers(requiredRuns.stream()
                .flatMap(run -> listExperiments(known, run).stream())
                .filter(this::isInScope)
                .toList());
        Decision decision = Decision.COVERED;
        for (Run run : knownRuns) {
            List<Experiment> experiments = listExperiments(known, run);
            List<Experiment> inScope =
                    experiments.stream().filter(this::isInScope).toList();
            boolean isUnanswered = !inScope.stream().allMatch(runs::hasAnswer);
            if (experiments.isEmpty() || inScope.stream().anyMatch(runs::hasFailedRequest)) {
                decision = decision.combineWith(unknownReason
                        .map(reason -> Decision.ofMissingProof("it fails with '" + reason
                                + "', and the request that failed with '" + run.reason() + "' cannot run again"))
                        .orElse(Decision.COVERED));
            } else if (!isUnanswered) {
                // A count of real services may vary, so that of any known run is no excess.
                decision = decision.combineWith(compareRuns(
                                inScope, finding.runsOnRealServices() ? knownReasons : List.of(run.reason())))
                        .combineWith(compareCandidates(known, run, inScope));
            } else if (requiredRuns.contains(run)) {
                decision = decision.combineWith(Decision.ofMissingProof(
                        "no rerun gave an answer for the run that failed with '" + run.reason() + "'"));
            }
        }
        return decision;
    }

    private List<String> listReasons(FindingProfile known) {
        return known.symptoms().listCountingRuns().stream()
                .map(run -> restoreReason(run.reason()))
                .toList();
    }

    /** The releases before 0.7.0 masked each word of a mesh's reason that equals an attribute of the request. */
    private String restoreReason(String knownReason) {
        List<String> reasons = symptoms.streamRuns().map(Run::reason).distinct().toList();
        if (!profiles.getFacts().isEmulated()
                || reasons.stream().anyMatch(reason -> SymptomText.hasSameTemplate(knownReason, reason))) {
            return knownReason;
        }
        return reasons.stream()
                .flatMap(reason -> SymptomText.restoreWords(knownReason, reason).stream())
                .findFirst()
                .orElse(knownReason);
    }

    /** An experiment that did not show the finding in the campaign of {@code known} must have the counts of some known run. */
    private Decision compareNewFailures(FindingProfile known) {
        List<String> knownReasons = listReasons(known);
        if (knownReasons.isEmpty() || !known.id().equals(finding.id())) {
            return Decision.COVERED;
        }
        return known.part() == null && !finding.runsOnRealServices()
                ? compareUnrecordedFailures(known, knownReasons)
                : compareUnpinnedRuns(profiles.getCountingRuns().listNewFailures(finding, known), knownReasons);
    }

    /** A profile from before 0.7.0 does not tell a request that passed from one that never ran, so another count of either is unproven. */
    private Decision compareUnrecordedFailures(FindingProfile known, List<String> knownReasons) {
        List<Experiment> experiments = profiles.getCountingRuns().listUnrecordedFailures(finding, known);
        runs.collectAnswers(isEveryRunCompared ? experiments : List.of());
        for (Experiment experiment : experiments) {
            Decision decision = compareUnpinnedRuns(List.of(experiment), knownReasons);
            if (decision.kind() == Decision.Kind.UNPROVEN) {
                return decision;
            }
            if (!decision.isCovered() && !hasCountOfItsSet(experiment, known)) {
                return Decision.ofMissingProof(
                        decision.clause() + ", for a request of which the pin from before 0.7.0 has no such run");
            }
        }
        return Decision.COVERED;
    }

    /**
     * Returns whether {@code known} has no run of the set of {@code experiment}, and all requests fail alike under it. One of them has
     * failed in the campaign of {@code known}, so this is the count that was accepted without a run.
     */
    private boolean hasCountOfItsSet(Experiment experiment, FindingProfile known) {
        String faults = FindingSets.toKey(experiment.faults());
        List<Experiment> failures = profiles.getCountingRuns().listFailuresOfSet(finding, experiment);
        if (known.symptoms().streamRuns().anyMatch(run -> run.faults().equals(faults))) {
            return false;
        }
        runs.collectAnswers(failures);
        return failures.stream().allMatch(failure -> runs.listReasons(failure).equals(runs.listReasons(experiment)));
    }

    /** Each of {@code experiments} must have the counts of one of {@code knownReasons}. */
    Decision compareUnpinnedRuns(List<Experiment> experiments, List<String> knownReasons) {
        runs.collectAnswers(isEveryRunCompared ? experiments : List.of());
        return experiments.stream()
                .map(experiment -> isEveryRunCompared && !runs.hasAnswer(experiment)
                        ? SetComparer.createMissingAnswer(experiment)
                        : compareRuns(List.of(experiment), knownReasons))
                .reduce(Decision.COVERED, Decision::combineWith);
    }

    /**
     * If several {@code candidates} may be {@code run}, one with a count that no known run has is unproven. A rerun counts only if the
     * candidates are requests that the mesh did not tell apart, since it may otherwise be an experiment that the pinned campaign never ran.
     */
    private Decision compareCandidates(FindingProfile known, Run run, List<Experiment> candidates) {
        if (candidates.size() < 2 || finding.runsOnRealServices()) {
            return Decision.COVERED;
        }
        boolean areRerunsCompared =
                run.experiment() != null && profiles.getFacts().isEmulated();
        List<String> knownReasons = listReasons(known);
        return candidates.stream()
                .filter(candidate -> hasSameSample(known) || known.listSeeds().contains(candidate.seed()))
                .filter(candidate -> areRerunsCompared
                        || profiles.getCountingRuns().findReason(candidate).isPresent())
                .flatMap(candidate -> runs.listReasons(candidate).stream())
                .flatMap(reason -> findOtherCount(knownReasons, reason).stream())
                .findFirst()
                .map(clause -> Decision.ofMissingProof(clause + ", in an experiment that may be the pinned one"))
                .orElse(Decision.COVERED);
    }

    /**
     * The runs of {@code failureProfiles} did not exceed the finding's counter. Each experiment of their seeds and requests that does now
     * must have a count of {@code counterProfiles}, and so must each of {@code witnesses}.
     */
    Decision compareClauses(
            List<FindingProfile> failureProfiles, List<FindingProfile> counterProfiles, List<Experiment> witnesses) {
        List<Experiment> experiments = Stream.concat(
                        witnesses.stream(),
                        failureProfiles.stream()
                                .flatMap(known -> Stream.concat(
                                        listExperiments(known, known.symptoms().example()).stream(),
                                        profiles.getCountingRuns().listSampledFailures(finding, known).stream())))
                .distinct()
                .filter(this::isInScope)
                .toList();
        runs.collectAnswers(isEveryRunCompared ? experiments : List.of());
        Stream<String> ownReasons = failureProfiles.stream().anyMatch(this::hasSameSample)
                ? symptoms.streamRuns().map(Run::reason)
                : Stream.empty();
        List<String> knownReasons = Stream.concat(failureProfiles.stream(), counterProfiles.stream())
                .flatMap(known -> listReasons(known).stream())
                .toList();
        return experiments.stream()
                .flatMap(experiment -> findOtherClause(knownReasons, runs.listReasons(experiment))
                        .map(clause -> Decision.ofExcess(clause, experiment))
                        .stream())
                .reduce(toDecision(findOtherClause(knownReasons, ownReasons.toList())), Decision::combineWith);
    }

    private boolean hasSameSample(FindingProfile known) {
        return known.sampleDigest().equals(profiles.createProfile(finding).sampleDigest());
    }

    /**
     * Compares the runs of {@code exceeded} whose seed and request this campaign has sampled, and none of {@code covering} has. Those
     * profiles excuse only the counts of their own samples.
     */
    Decision compareOverriddenRuns(FindingProfile exceeded, List<FindingProfile> covering) {
        List<String> coveredReasons = covering.stream()
                .flatMap(known -> known.symptoms().listCountingRuns().stream()
                        .filter(run -> !known.symptoms().witnessRuns().contains(run)))
                .map(run -> restoreReason(run.reason()))
                .toList();
        Decision decision = Decision.COVERED;
        for (Run run : exceeded.symptoms().listCountingRuns()) {
            List<Integer> indexes = profiles.getRequestKeys().findIndexes(run.getRequestKey());
            List<Experiment> experiments = listExperiments(exceeded, run).stream()
                    .filter(experiment -> !indexes.isEmpty()
                            && isInScope(experiment)
                            && profiles.getOptions().seeds().contains(experiment.seed())
                            && covering.stream()
                                    .noneMatch(known -> hasSampled(known, experiment.seed(), indexes.get(0))))
                    .toList();
            List<String> ownReasons = finding.runsOnRealServices() ? listReasons(exceeded) : List.of(run.reason());
            decision = decision.combineWith(compareRuns(
                    experiments,
                    Stream.concat(ownReasons.stream(), coveredReasons.stream()).toList()));
        }
        return decision;
    }

    private boolean hasSampled(FindingProfile known, long seed, int requestIndex) {
        return hasSameSample(known)
                || (known.listSeeds().contains(seed)
                        && known.listRequestKeys().stream()
                                .anyMatch(key -> profiles.getRequestKeys()
                                        .findIndexes(key)
                                        .contains(requestIndex)));
    }

    /** One of {@code candidates} is the known run, so they exceed it only if none has the counts of one of {@code storedReasons}. */
    Decision compareRuns(List<Experiment> candidates, List<String> storedReasons) {
        List<String> knownReasons =
                storedReasons.stream().distinct().map(this::restoreReason).toList();
        Decision decision = Decision.COVERED;
        for (Experiment candidate : candidates) {
            Optional<String> reason = runs.listReasons(candidate).stream()
                    .filter(text -> knownReasons.stream().anyMatch(known -> SymptomText.hasSameTemplate(known, text)))
                    .findFirst();
            if (reason.isPresent()) {
                decision = findOtherCount(knownReasons, reason.get())
                        .filter(clause -> isRepeatable(candidate, reason.get(), knownReasons))
                        .map(clause -> Decision.ofExcess(clause, candidate))
                        .orElse(Decision.COVERED);
                if (decision.isCovered()) {
                    return decision;
                }
            } else if (candidates.size() == 1 && !finding.runsOnRealServices()) {
                decision = findOtherClause(knownReasons, runs.listReasons(candidate))
                        .map(clause -> Decision.ofExcess(clause, candidate))
                        .orElse(Decision.COVERED);
            }
        }
        return decision;
    }

    /** A reason has one clause for each failed check. Returns a clause on one of {@code reasons} whose count no known clause has. */
    private static Optional<String> findOtherClause(List<String> knownReasons, List<String> reasons) {
        List<String> knownClauses = splitClauses(knownReasons).toList();
        return splitClauses(reasons)
                .flatMap(clause -> findOtherCount(knownClauses, clause).stream())
                .findFirst();
    }

    private static Stream<String> splitClauses(List<String> reasons) {
        return reasons.stream().flatMap(reason -> Stream.of(reason.split(", and ")));
    }

    /** On real services, a number that differs between two runs of {@code experiment} is masked. */
    private boolean isRepeatable(Experiment experiment, String reason, List<String> knownReasons) {
        if (!finding.runsOnRealServices()) {
            return true;
        }
        runs.repeatFailure(experiment);
        String stableReason = runs.listReasons(experiment).stream()
                .filter(other -> SymptomText.hasSameTemplate(reason, other))
                .reduce(reason, SymptomText::maskDifferences);
        return stableReason.equals(reason)
                || knownReasons.stream().noneMatch(known -> SymptomText.matchesCounts(stableReason, known));
    }

    /** Returns a clause if some of {@code knownReasons} have the template of {@code reason}, and none has its counts. */
    private static Optional<String> findOtherCount(List<String> knownReasons, String reason) {
        return knownReasons.stream().anyMatch(known -> SymptomText.matchesCounts(known, reason))
                ? Optional.empty()
                : knownReasons.stream()
                        .filter(known -> SymptomText.hasSameTemplate(known, reason))
                        .findFirst()
                        .map(known -> "it fails with '" + reason + "' instead of '" + known + "'");
    }

    private boolean isInScope(Experiment experiment) {
        return coverage.findExclusion(experiment.faults()).isEmpty();
    }

    /** Returns the experiments that {@code run} may stand for. The releases before 0.7.0 stored neither its seed nor its fault ids. */
    private List<Experiment> listExperiments(FindingProfile known, Run run) {
        StoredExperiment stored = run.experiment();
        List<FaultSet> sets = stored != null
                ? List.of(stored.faults())
                : known.sets().listSmallestSets(FORMER_SET_COUNT).stream()
                        .filter(set -> FindingSets.toKey(set).equals(run.faults()))
                        .toList();
        List<Long> seeds = stored != null
                ? List.of(stored.seed())
                : Stream.concat(Stream.of(known.seed()), profiles.getOptions().seeds().stream())
                        .distinct()
                        .toList();
        List<Request> requests = runs.resolveRequests(run.getRequestKey());
        return requests.stream()
                .limit(MAX_REQUEST_COUNT)
                .flatMap(request ->
                        seeds.stream().flatMap(seed -> sets.stream().map(set -> new Experiment(seed, request, set))))
                .toList();
    }

    /** If the known example does not show the finding any more, the two examples are compared as far as different experiments can be. */
    private Decision compareCalls(FindingProfile known) {
        Symptoms.Calls knownCalls = known.symptoms().calls();
        Run example = known.symptoms().example();
        Optional<String> excess = symptoms.findNewCall(known.symptoms(), finding.runsOnRealServices());
        if (knownCalls == null
                || finding.runsOnRealServices()
                || example.experiment() == null
                || (symptoms.calls() != null
                        && example.experiment().equals(symptoms.example().experiment()))
                || !(isEveryRunCompared || excess.isPresent())) {
            return toDecision(excess);
        }
        List<Experiment> experiments = listExperiments(known, example);
        if (!experiments.stream().allMatch(this::isInScope)) {
            return Decision.COVERED;
        }
        List<TracedRun> tracedRuns = experiments.stream()
                .flatMap(experiment -> runs.traceExperiment(finding, experiment).stream())
                .toList();
        if (tracedRuns.isEmpty()) {
            return excess.map(clause -> Decision.ofMissingProof(clause + ", and the known run has no new trace"))
                    .orElse(Decision.COVERED);
        }
        return tracedRuns.stream()
                .flatMap(run -> Stream.ofNullable(run.calls()))
                .map(calls -> toDecision(calls.findNewCall(knownCalls, call -> true)))
                .reduce((first, second) -> first.isCovered() ? first : second)
                .orElse(toDecision(excess));
    }

    /** An attribute in a faulted call is taken for data. It selects the call if the pinned request survives what fails another one. */
    private Decision compareSelectedCalls(FindingProfile known) {
        if (!isPin || !finding.runsOnRealServices() || !profiles.hasOnlyOtherAttributeValues(finding, known)) {
            return Decision.COVERED;
        }
        // Another request, or a further call, can give the same call another attempt number, so both fault sets run.
        List<Experiment> experiments = listExperiments(known, known.symptoms().example()).stream()
                .flatMap(pinned -> Stream.of(pinned, new Experiment(pinned.seed(), pinned.request(), finding.faults())))
                .distinct()
                .toList();
        runs.collectAnswers(experiments.stream().filter(this::isInScope).toList());
        return !experiments.isEmpty() && experiments.stream().allMatch(runs::hasSurvivedFaults)
                ? Decision.ofExcess("it now fails the request " + SymptomText.maskCredentials(finding.request())
                        + " under " + finding.faults() + ", which the pinned request survives")
                : Decision.COVERED;
    }

    /** A run whose evidence has changed is traced. The pin cannot tell whether a call that fails in it without a fault is new. */
    private Decision compareUntracedRuns(FindingProfile known) {
        Symptoms.Calls knownCalls = known.symptoms().calls();
        if (knownCalls == null) {
            return Decision.COVERED;
        }
        return known.symptoms().untracedRuns().stream()
                .flatMap(run -> runs.resolveRequests(run.experiment().requestKey()).stream()
                        .limit(1)
                        .map(request -> new Experiment(
                                run.experiment().seed(),
                                request,
                                run.experiment().faults()))
                        .filter(this::isInScope)
                        .filter(experiment -> runs.collectDigest(experiment)
                                .filter(digest -> !digest.equals(run.evidenceDigest()))
                                .isPresent()))
                .flatMap(experiment -> runs.traceExperiment(finding, experiment).stream())
                .flatMap(traced -> Stream.ofNullable(traced.calls())
                        .flatMap(calls -> calls.findNewServerError(knownCalls).stream())
                        .map(clause -> Decision.ofMissingProof(
                                "its run under " + traced.experiment().faults() + " has changed, and " + clause)))
                .findFirst()
                .orElse(Decision.COVERED);
    }
}
