package org.ldfi.campaign.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Finding;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

/**
 * What the runs of another search version show without its solver. A search repeats a failed run to confirm a finding, so
 * each cause with a repeated failure is a finding, and its smallest such run is the representative.
 */
final class ReconstructedResult {
    private static final String NOTICE = "an earlier release ended this campaign and saved no snapshot of it; its"
            + " findings are restored from its experiments, but its lineage and its other failing sets are not;"
            + " resume it to search again";

    private final Map<Request, Integer> requestIndexes = new HashMap<>();
    private final List<CountedExperiment> failures;
    private final List<Finding> findings;
    private final Search search;

    /** The part of a judgement that no strategy refines. */
    private record Signature(String reason, long evidenceDigest) {
        static Signature of(Judgement judgement) {
            // In real time, only the cause repeats.
            return judgement.isRealTime()
                    ? new Signature(getCause(judgement).computeId(), 0)
                    : new Signature(judgement.reason(), judgement.evidenceDigest());
        }
    }

    /** The history of {@code data} holds the results after the first {@code inheritedCount} experiments of {@code search}. */
    ReconstructedResult(Search search, CampaignData data, int inheritedCount) {
        this.search = search;
        List<Request> requests = search.getOptions().requests();
        for (int index = 0; index < requests.size(); index++) {
            requestIndexes.putIfAbsent(requests.get(index), index);
        }
        Predicate<Experiment> isInScope = search.getOptions().createScopePredicate();
        failures = search.streamExperiments(0)
                .filter(run -> run.judgement().cause() != null && isInScope.test(run.experiment()))
                .sorted(Comparator.comparing(
                                (CountedExperiment run) -> run.experiment().faults())
                        .thenComparingLong(run -> run.experiment().seed())
                        .thenComparingInt(this::getRequestIndex))
                .toList();
        Map<Signature, Integer> repeatCounts = new HashMap<>();
        data.streamJudgements()
                .filter(judgement -> judgement.cause() != null)
                .forEach(judgement -> repeatCounts.merge(Signature.of(judgement), 1, Integer::sum));
        search.streamExperiments(inheritedCount)
                .map(CountedExperiment::judgement)
                .filter(judgement -> judgement.cause() != null)
                .forEach(judgement -> repeatCounts.merge(Signature.of(judgement), -1, Integer::sum));
        findings =
                failures.stream()
                        .collect(Collectors.groupingBy(
                                run -> getFindingCause(run).computeId()))
                        .values()
                        .stream()
                        .flatMap(runs -> runs.stream()
                                .filter(run -> repeatCounts.getOrDefault(Signature.of(run.judgement()), 0) > 0)
                                .limit(1)
                                .map(representative -> createFinding(representative, runs)))
                        .sorted(Comparator.comparing((Finding finding) ->
                                        finding.experiment().faults())
                                .thenComparing(Finding::id))
                        .toList();
    }

    boolean hasFindings() {
        return !findings.isEmpty();
    }

    /** Returns whether the findings allow a verdict up to {@code size}: there is one, or no such run has failed. */
    boolean allowsVerdict(int size) {
        return hasFindings()
                || failures.stream().allMatch(run -> run.experiment().faults().size() > size);
    }

    void fillStatus(CampaignStatus.Builder status) {
        // The other notices of the search describe a strategy that has not run.
        List<String> notices = new ArrayList<>(status.getNoticesList());
        notices.removeAll(search.getNotices());
        status.setIsReconstructed(true)
                .clearPromises()
                .clearNotices()
                .addNotices(NOTICE)
                .addAllNotices(search.getRunNotices())
                .addAllNotices(notices);
        findings.forEach(
                finding -> status.addFindings(SolverCodec.encodeFinding(finding).toByteString()));
        status.getSummaryBuilder()
                .setConfirmedFindingCount(findings.size())
                .setFailingSetCount(findings.size())
                .clearLineageVersion();
    }

    /** Returns the representatives of the findings. */
    FailingSetDiagram getFailingSets() {
        DiagramBuilder sets = new DiagramBuilder();
        for (Finding finding : findings) {
            BitSet requests = new BitSet();
            requests.set(finding.requestIndex());
            sets.addSet(
                    new SetLabel(finding.experiment().seed(), requests, finding.id(), false),
                    finding.experiment().faults());
        }
        return sets.build();
    }

    private Finding createFinding(CountedExperiment representative, List<CountedExperiment> runs) {
        BitSet affectedRequests = new BitSet();
        runs.forEach(run -> affectedRequests.set(getRequestIndex(run)));
        Cause cause = getFindingCause(representative);
        return new Finding(
                cause.computeId(),
                cause,
                representative.experiment(),
                getRequestIndex(representative),
                representative.judgement(),
                1,
                affectedRequests);
    }

    private int getRequestIndex(CountedExperiment run) {
        return Objects.requireNonNull(requestIndexes.get(run.experiment().request()));
    }

    private static Cause getFindingCause(CountedExperiment run) {
        return ExitCauses.addFaults(getCause(run.judgement()), run.experiment().faults());
    }

    private static Cause getCause(Judgement failure) {
        return Objects.requireNonNull(failure.cause());
    }
}
