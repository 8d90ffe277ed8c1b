package org.ldfi.cli;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.report.store.CampaignResult.UnconfirmedFailure;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Collects the stored failures of a campaign that no finding accounts for, with one entry for each cause. */
final class UnconfirmedFailures {
    private final SearchOptions options;
    private final FailingSetDiagram failingSets;
    private final Set<Cause> confirmedCauses = new HashSet<>();
    /** The key is the cause or, for a run that has none yet, the reason. */
    private final Map<Object, UnconfirmedFailure> failuresByKey = new LinkedHashMap<>();

    UnconfirmedFailures(CampaignStatus status, SearchOptions options, FailingSetDiagram failingSets) {
        this.options = options;
        this.failingSets = failingSets;
        CampaignClient.decodeFindings(status).forEach(finding -> confirmedCauses.add(finding.cause()));
        status.getUnansweredFailuresList()
                .forEach(run -> addFailure(
                        run.getReason(), SolverCodec.decodeExperiment(run.getExperiment()), run.getReason()));
    }

    void addExperiment(CountedExperiment counted) {
        Judgement judgement = counted.judgement();
        Cause cause = judgement.cause();
        if (judgement.outcome() != Outcome.PASS && !confirmedCauses.contains(cause)) {
            addFailure(cause == null ? judgement.reason() : cause, counted.experiment(), judgement.reason());
        }
    }

    /** Returns the smallest fault set first. */
    List<UnconfirmedFailure> listFailures() {
        return failuresByKey.values().stream()
                .sorted(Comparator.comparing(UnconfirmedFailure::faults))
                .toList();
    }

    /** A probe, or a run with more than {@code maxFaults} faults, may fail in a system without a bug in scope. */
    private void addFailure(Object key, Experiment experiment, String reason) {
        if (!experiment.isProbe()
                && experiment.faults().size() <= options.maxFaults()
                && !hasFailingSubset(experiment)) {
            failuresByKey.merge(
                    key,
                    new UnconfirmedFailure(
                            options.filter().addGivenFaults(experiment).faults(),
                            experiment.seed(),
                            experiment.request(),
                            reason,
                            1),
                    UnconfirmedFailures::mergeFailures);
        }
    }

    private boolean hasFailingSubset(Experiment experiment) {
        return failingSets.findSubsets(experiment.faults()).stream()
                .filter(set -> set.seed() == experiment.seed())
                .flatMapToInt(set -> set.requests().stream())
                .anyMatch(index -> options.requests().get(index).equals(experiment.request()));
    }

    private static UnconfirmedFailure mergeFailures(UnconfirmedFailure first, UnconfirmedFailure second) {
        UnconfirmedFailure smaller = first.faults().compareTo(second.faults()) <= 0 ? first : second;
        return new UnconfirmedFailure(
                smaller.faults(),
                smaller.seed(),
                smaller.request(),
                smaller.reason(),
                first.experimentCount() + second.experimentCount());
    }
}
