package org.ldfi.report.compare;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.solver.SearchOptions;

/**
 * Collects the evidence on experiments outside a campaign's scope. Each runs again. If that run misses a fault, the defect may have
 * moved to another fault set, so a search of its seed, request and size follows.
 */
final class RerunTable {
    /** Part of the refusal of real services to send a request that lacks an attribute. A cluster reports only that text. */
    private static final String MISSING_ATTRIBUTE_TEXT = "the request template uses the attribute";

    private final List<Rerun> reruns;
    /** The failed reruns that a release before 0.4.0 has stored. They run again if the target is available. */
    private final List<Rerun> failuresWithoutCause;

    private final Coverage coverage;
    private final SearchOptions options;
    private final boolean isComplete;
    private final Set<String> acceptedIds;

    /** Starts with the reruns that {@code current} has stored. */
    RerunTable(CampaignDirectory current, Coverage coverage) {
        this.coverage = coverage;
        options = current.readManifest().options();
        isComplete = current.readResult().stopReason() == StopReason.COMPLETE;
        reruns =
                new ArrayList<>(Comparison.read(current).map(Comparison::reruns).orElse(List.of()));
        failuresWithoutCause = reruns.stream()
                .filter(rerun -> rerun.cause() == null && !rerun.findingId().isEmpty())
                .toList();
        reruns.removeAll(failuresWithoutCause);
        acceptedIds = StoredAcceptances.read(current).stream()
                .filter(acceptance -> !acceptance.isExpired(LocalDate.now(ZoneOffset.UTC)))
                .map(Acceptance::id)
                .collect(Collectors.toSet());
    }

    void collectEvidence(List<Experiment> experiments, Rerunner rerunner) {
        List<Experiment> uncovered =
                experiments.stream().filter(this::needsRerun).toList();
        addReruns(
                uncovered.stream()
                        .filter(experiment -> !hasObsoleteRequest(experiment)
                                && findReruns(experiment).stream().allMatch(Rerun::isProblem)),
                rerunner::rerunExperiments);
        addReruns(
                uncovered.stream()
                        .filter(experiment -> hasObsoleteRequest(experiment) || hasMissedFault(experiment))
                        .filter(experiment -> !isSearched(experiment))
                        .map(this::replaceObsoleteRequest),
                rerunner::searchScopes);
    }

    private void addReruns(Stream<Experiment> experiments, Function<List<Experiment>, List<Rerun>> runner) {
        List<Experiment> distinct = experiments.distinct().toList();
        for (Rerun rerun : distinct.isEmpty() ? List.<Rerun>of() : runner.apply(distinct)) {
            reruns.removeIf(earlier -> earlier.isProblem() && rerun.isAnswerFor(earlier.experiment()));
            reruns.add(rerun);
        }
    }

    /** No rerun follows a budget or a cancellation, and none has a fault that the campaign's options exclude. */
    boolean needsRerun(Experiment experiment) {
        return isComplete
                && coverage.findGap(experiment).isPresent()
                && coverage.findExclusion(experiment.faults()).isEmpty();
    }

    List<Rerun> getReruns() {
        return reruns;
    }

    List<Rerun> findReruns(Experiment experiment) {
        return reruns.stream().filter(rerun -> rerun.isAnswerFor(experiment)).toList();
    }

    /** Returns whether the only rerun of {@code finding} is a failure with its id that an earlier release has stored. */
    boolean hasStoredFailure(FindingRecord finding) {
        return findReruns(finding.toExperiment()).isEmpty()
                && failuresWithoutCause.stream()
                        .anyMatch(rerun -> rerun.findingId().equals(finding.id()));
    }

    /** Returns whether {@code experiment} passed without reaching all its faults. */
    boolean hasMissedFault(Experiment experiment) {
        return findReruns(experiment).stream()
                .anyMatch(rerun -> rerun.cause() == null && !rerun.isProblem() && !rerun.allFaultsInjected());
    }

    /** A request that fails without faults may be obsolete or newly broken, so only the user can declare it obsolete. */
    boolean hasObsoleteRequest(Experiment experiment) {
        return !options.requests().contains(experiment.request())
                && (acceptedIds.contains(Acceptance.computeRequestId(experiment.request()))
                        || findReruns(experiment).stream()
                                .anyMatch(rerun ->
                                        rerun.isProblem() && rerun.reason().contains(MISSING_ATTRIBUTE_TEXT)));
    }

    /** Returns whether a complete search covers {@code experiment}, with the nearest sampled request in place of an obsolete one. */
    boolean isSearched(Experiment experiment) {
        Experiment scope = replaceObsoleteRequest(experiment);
        return coverage.findGap(scope).isEmpty() || findReruns(scope).stream().anyMatch(Rerun::searchComplete);
    }

    private Experiment replaceObsoleteRequest(Experiment experiment) {
        return hasObsoleteRequest(experiment)
                ? new Experiment(
                        experiment.seed(), WarmStart.findNearest(experiment.request(), options), experiment.faults())
                : experiment;
    }
}
