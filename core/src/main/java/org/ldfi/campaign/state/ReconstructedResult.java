package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.campaign.proto.CampaignRecordOrBuilder;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummaryOrBuilder;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.DeltaEnvelope;
import org.ldfi.solver.Finding;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.solver.inferred.ModelCauses;

/**
 * What the runs of another search version show without its solver. A search repeats a failed run to confirm a finding, so
 * each cause with a repeated failure is a finding, and its smallest such run is the representative.
 *
 * <p>A complete whole-run search has run every minimal failing set. The result is then <em>complete</em>, unless a run may
 * have stood for other requests, which only its trace shows.
 */
final class ReconstructedResult {
    private static final String NOTICE = "an earlier release ended this campaign and saved no snapshot of it; its"
            + " findings are restored from its experiments, but its lineage and its other failing sets are not;"
            + " resume it to search again";

    private static final String LOST_SEARCH_NOTICE = "a coordinator has discarded the search of this campaign; its"
            + " findings are restored from its experiments, but its lineage and its other failing sets are not;"
            + " resume it to search again";

    private final Map<Request, Integer> requestIndexes = new HashMap<>();
    private final List<CountedExperiment> failures;
    private final List<Finding> findings;
    private final Search search;
    private final ModelCauses modelCauses;
    private final RequestGroups requestGroups;
    private final boolean hasRunEverySet;
    private final boolean isComplete;

    /** The part of a judgement that no strategy refines. */
    private record Signature(String reason, long evidenceDigest) {
        static Signature of(Judgement judgement) {
            // In real time, only the cause repeats.
            return judgement.isRealTime()
                    ? new Signature(getCause(judgement).computeId(), 0)
                    : new Signature(judgement.reason(), judgement.evidenceDigest());
        }
    }

    /**
     * The history of {@code data} holds the results after the experiments of {@code search} that {@code record} counts as inherited.
     *
     * @param unnamedCount the tasks that may have a result without an answer, which is not in that history
     */
    ReconstructedResult(Search search, CampaignData data, CampaignRecordOrBuilder record, int unnamedCount) {
        int inheritedCount = record.getInheritedExperimentCount();
        CampaignSummaryOrBuilder summary = record.getStatusOrBuilder().getSummaryOrBuilder();
        this.search = search;
        this.modelCauses = new ModelCauses(search.getOptions().requests());
        if (!data.hasStructuredEvidence()) {
            data.streamAnswers().forEachOrdered(modelCauses::addAnswer);
        }
        this.requestGroups = new RequestGroups(search.getOptions());
        List<Request> requests = search.getOptions().requests();
        for (int index = 0; index < requests.size(); index++) {
            requestIndexes.putIfAbsent(requests.get(index), index);
        }
        Predicate<Experiment> isInScope = search.getOptions().createScopePredicate();
        List<CountedExperiment> failedRuns = search.streamExperiments(0)
                .filter(run -> run.judgement().cause() != null && isInScope.test(run.experiment()))
                .sorted(Comparator.comparing(
                                (CountedExperiment run) -> run.experiment().faults())
                        .thenComparingLong(run -> run.experiment().seed())
                        .thenComparingInt(this::getRequestIndex))
                .toList();
        hasRunEverySet = inheritedCount == 0 && hasRunEverySet(summary);
        failures = hasRunEverySet ? selectMinimalRuns(failedRuns) : failedRuns;
        Map<Signature, Integer> repeatCounts = new HashMap<>();
        data.streamJudgements()
                .filter(judgement -> judgement.cause() != null)
                .forEach(judgement -> repeatCounts.merge(Signature.of(judgement), 1, Integer::sum));
        search.streamExperiments(inheritedCount)
                .map(CountedExperiment::judgement)
                .filter(judgement -> judgement.cause() != null)
                .forEach(judgement -> repeatCounts.merge(Signature.of(judgement), -1, Integer::sum));
        Map<Long, Long> unansweredCountsByKey = data.countUnansweredRuns();
        findings = selectFindings(
                repeatCounts,
                unansweredCountsByKey.containsKey(0L)
                        ? createExitPredicate(
                                new UnnamedRepeats(
                                        search.streamExperiments(0).toList(),
                                        inheritedCount,
                                        data.streamJudgements(),
                                        unnamedCount),
                                record.getCompleteSizeIndexesCount() - 1)
                        : run -> unansweredCountsByKey.getOrDefault(FailureWitnesses.computeKey(run.experiment()), 0L)
                                > 1);
        isComplete = hasRunEverySet
                && findings.size()
                        == failures.stream()
                                .map(run -> getFindingCause(run).computeId())
                                .distinct()
                                .count();
    }

    /**
     * Returns whether a search that was complete up to {@code completeSize} may have confirmed an exit. It has done so for each
     * minimal one of that size. A set is known to be minimal only if no subset has exited, and no smaller set can be predicted to fail.
     */
    private Predicate<CountedExperiment> createExitPredicate(UnnamedRepeats repeats, int completeSize) {
        int maxSize = failures.stream()
                .filter(run -> !ExitCauses.isUnanswered(run.judgement()))
                .mapToInt(run -> run.experiment().faults().size())
                .reduce(completeSize, Math::min);
        FailingSetDiagram failedSets = createDiagram(failures);
        Map<String, List<CountedExperiment>> confirmedRunsById = failures.stream()
                .filter(run -> ExitCauses.isUnanswered(run.judgement())
                        && run.experiment().faults().size() <= maxSize
                        && failedSets.findSubsets(run.experiment().faults()).stream()
                                .allMatch(set ->
                                        set.faults().equals(run.experiment().faults())))
                .collect(Collectors.groupingBy(run -> getFindingCause(run).computeId()));
        confirmedRunsById.values().forEach(repeats::assignRepeat);
        return run -> confirmedRunsById.containsKey(getFindingCause(run).computeId()) || repeats.mayHaveRepeat(run);
    }

    /**
     * A repeat confirms the smallest run with its signature. All runs without an answer have one signature, so {@code isExitRepeated}
     * decides for them. No run without a digest is a finding if a subset of its faults has failed.
     */
    private List<Finding> selectFindings(
            Map<Signature, Integer> repeatCounts, Predicate<CountedExperiment> isExitRepeated) {
        Set<CountedExperiment> minimalRuns = Set.copyOf(hasRunEverySet ? failures : selectMinimalRuns(failures));
        Map<String, List<CountedExperiment>> runsById = failures.stream()
                .collect(Collectors.groupingBy(run -> getFindingCause(run).computeId()));
        List<Finding> selected = new ArrayList<>();
        for (CountedExperiment run : failures) {
            String id = getFindingCause(run).computeId();
            Signature signature = Signature.of(run.judgement());
            boolean isUnanswered = ExitCauses.isUnanswered(run.judgement());
            boolean isRepeated = isUnanswered ? isExitRepeated.test(run) : repeatCounts.getOrDefault(signature, 0) > 0;
            if (runsById.containsKey(id)
                    && isRepeated
                    && (run.judgement().evidenceDigest() != 0 || minimalRuns.contains(run))) {
                repeatCounts.merge(signature, -1, Integer::sum);
                selected.add(createFinding(run, Objects.requireNonNull(runsById.remove(id))));
            }
        }
        selected.sort(
                Comparator.comparing((Finding finding) -> finding.experiment().faults())
                        .thenComparing(Finding::id));
        return selected;
    }

    /** Only a solver job or a probe lets a search predict a set. Real services never share a run between requests. */
    private boolean hasRunEverySet(CampaignSummaryOrBuilder summary) {
        return summary.getStopReason() == StopReason.STOP_REASON_COMPLETE
                && summary.getSolverJobCount() == 0
                && search.streamExperiments(0).noneMatch(run -> run.experiment().isProbe())
                && search.streamExperiments(0)
                        .anyMatch(run -> run.experiment().faults().size() > 0)
                && (requestGroups.getGroupCount() == 1
                        || search.streamExperiments(0)
                                .allMatch(run -> run.judgement().isRealTime()));
    }

    private List<CountedExperiment> selectMinimalRuns(List<CountedExperiment> failedRuns) {
        FailingSetDiagram failedSets = createDiagram(failedRuns);
        return failedRuns.stream()
                .filter(run -> failedSets.findSubsets(run.experiment().faults()).stream()
                        .noneMatch(set -> set.matchesRequest(run.experiment().seed(), getRequestIndex(run))
                                && !set.faults().equals(run.experiment().faults())))
                .toList();
    }

    private FailingSetDiagram createDiagram(List<CountedExperiment> runs) {
        DiagramBuilder sets = new DiagramBuilder();
        for (CountedExperiment run : runs) {
            sets.addSet(
                    new SetLabel(
                            run.experiment().seed(),
                            getRequests(run),
                            getFindingCause(run).computeId(),
                            false),
                    run.experiment().faults());
        }
        return sets.build();
    }

    List<Finding> getFindings() {
        return findings;
    }

    boolean hasFindings() {
        return !findings.isEmpty();
    }

    /** Returns whether the findings allow a verdict up to {@code size}: there is one, or no such run has failed. */
    boolean allowsVerdict(int size) {
        return hasFindings()
                || failures.stream().allMatch(run -> run.experiment().faults().size() > size);
    }

    void fillStatus(CampaignStatus.Builder status, boolean isSearchLost) {
        // The other notices of the search describe a strategy that has not run.
        List<String> notices = new ArrayList<>(status.getNoticesList());
        notices.removeAll(search.getNotices());
        status.setIsReconstructed(!isComplete)
                .clearPromises()
                .clearNotices()
                .addAllNotices(isComplete ? List.of() : List.of(isSearchLost ? LOST_SEARCH_NOTICE : NOTICE))
                .addAllNotices(search.getRunNotices())
                .addAllNotices(notices);
        findings.forEach(
                finding -> status.addFindings(SolverCodec.encodeFinding(finding).toByteString()));
        status.getSummaryBuilder()
                .setConfirmedFindingCount(findings.size())
                .setFailingSetCount(getFailingSets().countSets())
                .setLineageVersion(listDeltas().size());
        if (isComplete) {
            status.addPromises("determinism")
                    .addAllPromises(search.getOptions().classBy().isEmpty() ? List.of() : List.of("class_by"))
                    .getSummaryBuilder()
                    .setSearchMode(SearchOptions.Mode.WHOLE_RUN.name())
                    .setRequestClassCount(requestGroups.getGroupCount());
        }
    }

    /** Returns the minimal failing sets of a complete result, and otherwise the representatives of the findings. */
    FailingSetDiagram getFailingSets() {
        Set<Experiment> representatives =
                findings.stream().map(Finding::experiment).collect(Collectors.toSet());
        return createDiagram(failures.stream()
                .filter(run -> isComplete || representatives.contains(run.experiment()))
                .toList());
    }

    /** Returns the lineage, which for a complete result says that the search has no lineage graph. */
    List<ByteString> listDeltas() {
        return isComplete ? List.of(DeltaEnvelope.encodeSwitch(SearchOptions.Mode.WHOLE_RUN)) : List.of();
    }

    private Finding createFinding(CountedExperiment representative, List<CountedExperiment> runs) {
        BitSet affectedRequests = new BitSet();
        runs.forEach(run -> affectedRequests.or(getRequests(run)));
        long setCount = runs.stream()
                .filter(run ->
                        run.experiment().seed() == representative.experiment().seed()
                                && getRequestIndex(run) == getRequestIndex(representative))
                .count();
        Cause cause = getFindingCause(representative);
        return new Finding(
                cause.computeId(),
                cause,
                representative.experiment(),
                getRequestIndex(representative),
                representative.judgement(),
                hasRunEverySet ? setCount : 1,
                affectedRequests.cardinality());
    }

    private BitSet getRequests(CountedExperiment run) {
        return requestGroups.expandRequest(getRequestIndex(run));
    }

    private int getRequestIndex(CountedExperiment run) {
        return Objects.requireNonNull(requestIndexes.get(run.experiment().request()));
    }

    private Cause getFindingCause(CountedExperiment run) {
        return modelCauses.refineCause(
                run.experiment(),
                ExitCauses.addFaults(getCause(run.judgement()), run.experiment().faults()));
    }

    private static Cause getCause(Judgement failure) {
        return Objects.requireNonNull(failure.cause());
    }
}
