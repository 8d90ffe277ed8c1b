package org.ldfi.report.compare;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.trace.TraceSource;

/**
 * Decides whether a pin or a baseline covers a finding of a campaign. Only what is shown to be covered is covered.
 * journal/acceptance-decision.md has the alternatives.
 */
public final class FindingJudge {
    /**
     * @param ownProfiles those that the finding's id selects
     * @param renamedProfiles from {@link CampaignProfiles#selectRenamedProfiles}
     * @param isPin whether the profiles are those of pins, and not of a baseline
     * @param isInScope selects the sets to compare; it accepts every subset of a set that it accepts
     */
    record Reference(
            List<FindingProfile> ownProfiles,
            List<FindingProfile> renamedProfiles,
            boolean isPin,
            Predicate<FaultSet> isInScope) {
        List<FindingProfile> listProfiles() {
            return Stream.concat(ownProfiles.stream(), renamedProfiles.stream()).toList();
        }
    }

    private final CampaignProfiles profiles;
    private final @Nullable CampaignProfiles baseline;
    private final boolean isEmulated;
    private final PinEvidence evidence;
    private final TargetRuns runs;
    /** The experiments that have exceeded a pin in this campaign. */
    private final Set<Experiment> recordedWitnesses = new HashSet<>();

    private @Nullable Map<String, Request> earlierRequests;

    /** @param source gives traces of the campaign's target, and {@code rerunner} its results */
    public FindingJudge(
            CampaignProfiles profiles, @Nullable CampaignProfiles baseline, TraceSource source, Rerunner rerunner) {
        this.profiles = profiles;
        this.baseline = baseline;
        isEmulated = source.isEmulated();
        evidence = PinEvidence.read(profiles.getDirectory());
        if (baseline != null) {
            evidence.inheritFrom(PinEvidence.read(baseline.getDirectory()));
        }
        runs = new TargetRuns(profiles, source, rerunner, evidence, this::getEarlierRequests);
    }

    public CampaignProfiles getProfiles() {
        return profiles;
    }

    /** Returns the requests of earlier samples by their digests. */
    private Map<String, Request> getEarlierRequests() {
        if (earlierRequests == null) {
            earlierRequests = new HashMap<>(evidence.requests());
            for (Request request : baseline == null
                    ? List.<Request>of()
                    : baseline.getOptions().requests()) {
                earlierRequests.put(SymptomText.computeRequestDigest(request), request);
            }
        }
        return earlierRequests;
    }

    /**
     * Decides {@code finding} against the profiles of pins.
     *
     * @param isFailing false if the finding is the baseline's, and its rerun gave no answer
     */
    public Decision comparePins(
            FindingRecord finding,
            List<FindingProfile> ownProfiles,
            List<FindingProfile> renamedProfiles,
            boolean isFailing) {
        PartKey part = profiles.getFacts().part();
        List<FindingProfile> own = selectFlow(ownProfiles, part);
        List<FindingProfile> renamed = selectFlow(renamedProfiles, part);
        if (own.isEmpty() && renamed.isEmpty() && !ownProfiles.isEmpty()) {
            return Decision.ofExcess("it now also fails the flow " + Objects.toString(part.flow(), "without a name"));
        }
        Decision decision = compareProfiles(finding, new Reference(own, renamed, isFailing, set -> true));
        List<FindingProfile> completions = decision.kind() == Decision.Kind.UNPROVEN
                ? own.stream().flatMap(known -> findCompletion(known).stream()).toList()
                : List.of();
        if (!completions.isEmpty()) {
            List<FindingProfile> completed =
                    Stream.concat(own.stream(), completions.stream()).toList();
            decision = compareProfiles(finding, new Reference(completed, renamed, isFailing, set -> true));
        }
        return recordWitnesses(finding, decision);
    }

    private Decision recordWitnesses(FindingRecord finding, Decision decision) {
        recordedWitnesses.addAll(decision.witnesses());
        if (!finding.runsOnRealServices()) {
            runs.collectAnswers(decision.witnesses());
        }
        decision.witnesses()
                .forEach(witness -> evidence.putWitness(
                        finding.id(),
                        witness,
                        runs.listReasons(witness).stream().findFirst().orElse("")));
        return decision;
    }

    /**
     * If only profiles of the request's failure stand for {@code finding}, which also exceeds a counter, they have no count. With their
     * seeds and requests, it must then have the counts of {@code counterProfiles}.
     */
    public Decision compareCounterPins(
            FindingRecord finding, List<FindingProfile> ownProfiles, List<FindingProfile> counterProfiles) {
        if (counterProfiles.isEmpty()
                || ownProfiles.stream().anyMatch(known -> known.id().equals(finding.id()))) {
            return Decision.COVERED;
        }
        SymptomComparer comparer = new SymptomComparer(finding, profiles, runs, true);
        PartKey part = profiles.getFacts().part();
        return recordWitnesses(
                finding,
                comparer.compareClauses(
                        selectFlow(ownProfiles, part),
                        selectFlow(counterProfiles, part),
                        evidence.listWitnesses(finding.id())));
    }

    private static List<FindingProfile> selectFlow(List<FindingProfile> candidates, PartKey part) {
        return candidates.stream().filter(known -> known.isOfFlow(part)).toList();
    }

    /** The sets that a complete campaign had before that of {@code partial} started were there when the user accepted the finding. */
    private Optional<FindingProfile> findCompletion(FindingProfile partial) {
        if (baseline != null
                && partial.startedAt() != null
                && !baseline.getResult().startedAt().isAfter(partial.startedAt())) {
            baseline.getResult().findings().stream()
                    .filter(earlier -> earlier.id().equals(partial.id()))
                    .map(baseline::createProfile)
                    .filter(earlier -> earlier.knownSize() == null
                            && earlier.isOfFlow(profiles.getFacts().part()))
                    .forEach(earlier -> evidence.completions().putIfAbsent(toCompletionKey(partial), earlier));
        }
        return Optional.ofNullable(evidence.completions().get(toCompletionKey(partial)));
    }

    private static String toCompletionKey(FindingProfile partial) {
        return partial.id() + " " + partial.startedAt();
    }

    /**
     * The profiles of the finding's own part and id decide. Without any, those of every other part must have its symptoms. A part has several
     * if the finding was accepted again, and one of them suffices for the requests that it has sampled.
     */
    Decision compareProfiles(FindingRecord finding, Reference reference) {
        List<FindingProfile> knownProfiles = reference.listProfiles();
        if (knownProfiles.isEmpty()) {
            return Decision.ofExcess("finding " + finding.id() + " is new");
        }
        runs.discardEmulatedRuns();
        SymptomComparer comparer = new SymptomComparer(finding, profiles, runs, reference.isPin());
        Map<FindingProfile, Decision> decisions = new LinkedHashMap<>();
        knownProfiles.forEach(known -> decisions.computeIfAbsent(known, comparer::compareSymptoms));
        List<FindingProfile> deciding = preferProfiles(
                preferProfiles(knownProfiles, known -> known.hasSamePart(profiles.createProfile(finding))),
                known -> known.id().equals(finding.id()));
        Decision decision = Decision.COVERED;
        for (List<FindingProfile> ofOnePart : groupByPart(deciding, profiles.createProfile(finding))) {
            Decision best = ofOnePart.stream()
                    .map(decisions::get)
                    .reduce((first, second) -> second.kind().compareTo(first.kind()) < 0 ? second : first)
                    .orElseThrow();
            decision = decision.combineWith(best);
            List<FindingProfile> covering = ofOnePart.stream()
                    .filter(known ->
                            Objects.requireNonNull(decisions.get(known)).kind() == best.kind())
                    .toList();
            for (FindingProfile known : ofOnePart) {
                if (!covering.contains(known)) {
                    decision = decision.combineWith(comparer.compareOverriddenRuns(known, covering));
                }
            }
        }
        // The sets are compared even after an excess, so that each uncovered one becomes a witness.
        Decision.Kind limit = decision.kind();
        Predicate<FindingProfile> hasSymptoms =
                known -> Objects.requireNonNull(decisions.get(known)).kind().compareTo(limit) <= 0;
        List<FindingProfile> matches =
                knownProfiles.stream().filter(hasSymptoms).toList();
        SetComparer sets = new SetComparer(finding, profiles, runs, reference, matches);
        decision = decision.combineWith(
                        sets.compareSets(deciding.stream().filter(hasSymptoms).toList()))
                .combineWith(SymptomComparer.toDecision(profiles.findNewRequest(finding, matches)));
        if (isEmulated) {
            decision = decision.combineWith(SymptomComparer.toDecision(profiles.getLinks()
                    .findChangedLink(profiles.createProfile(finding).sets(), matches)));
        }
        if (reference.isPin() && decision.isCovered()) {
            for (Experiment witness : evidence.listWitnesses(finding.id())) {
                Decision rerun = sets.compareWitness(witness);
                // A witness that still exceeds a counter in an accepted failure is for compareCounterPins to decide.
                boolean isDecided =
                        ExceededMaximum.findCounter(finding.cause().mechanism()).isEmpty()
                                || matches.stream().anyMatch(known -> known.id().equals(finding.id()));
                if (rerun.isCovered() && isDecided && sets.isInScope(witness)) {
                    evidence.removeWitness(finding.id(), witness);
                }
                decision = decision.combineWith(rerun);
            }
        }
        return decision;
    }

    /** Returns those of {@code candidates} that {@code isPreferred} accepts, or all if it accepts none. */
    private static List<FindingProfile> preferProfiles(
            List<FindingProfile> candidates, Predicate<FindingProfile> isPreferred) {
        List<FindingProfile> preferred = candidates.stream().filter(isPreferred).toList();
        return preferred.isEmpty() ? candidates : preferred;
    }

    /** A profile without a stored part belongs to the part of {@code own} if it has that sample. */
    private static Collection<List<FindingProfile>> groupByPart(
            List<FindingProfile> knownProfiles, FindingProfile own) {
        return knownProfiles.stream()
                .collect(Collectors.groupingBy(
                        known -> Optional.ofNullable(known.hasSamePart(own) ? own.part() : known.part()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    /** Stores the evidence that a repeated report, or the next night, needs for {@code pins}. */
    public void writeEvidence(Collection<Pin> pins) {
        List<FindingProfile> pinned =
                pins.stream().flatMap(pin -> pin.findings().stream()).toList();
        Set<String> digests = isEmulated
                ? Set.of()
                : pinned.stream()
                        .flatMap(known -> known.listRequestKeys().stream())
                        .map(RequestKeys::getDigest)
                        .collect(Collectors.toSet());
        if (!digests.isEmpty()) {
            evidence.requests().putAll(getEarlierRequests());
        }
        evidence.requests().keySet().retainAll(digests);
        evidence.completions()
                .keySet()
                .retainAll(pinned.stream().map(FindingJudge::toCompletionKey).collect(Collectors.toSet()));
        if (pinned.isEmpty()) {
            evidence.witnesses().clear();
        }
        List.copyOf(evidence.witnesses().keySet()).forEach(this::refreshWitnesses);
        evidence.write(profiles.getDirectory());
    }

    /** {@code ldfi accept} pins the witnesses, so each must have its result on this campaign's target, whatever the decision was. */
    private void refreshWitnesses(String findingId) {
        Coverage coverage = new Coverage(profiles.getResult(), profiles.getOptions());
        List<Experiment> inherited = evidence.listWitnesses(findingId).stream()
                .filter(witness -> !recordedWitnesses.contains(witness)
                        && coverage.findExclusion(witness.faults()).isEmpty())
                .toList();
        runs.collectAnswers(inherited);
        inherited.stream()
                .filter(runs::hasAnswer)
                .forEach(witness -> runs.listReasons(witness).stream()
                        .findFirst()
                        .ifPresentOrElse(
                                reason -> evidence.putWitness(findingId, witness, reason),
                                () -> evidence.removeWitness(findingId, witness)));
    }
}
