package org.ldfi.report.compare;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.compare.PinEvidence.TracedRun;
import org.ldfi.report.diagnosis.Diagnoses;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.trace.Trace;
import org.ldfi.report.trace.TraceSource;

/** The results of single experiments on a campaign's target. They come from the campaign, from stored evidence, or from reruns. */
final class TargetRuns {
    private final CampaignProfiles profiles;
    private final TraceSource source;
    private final Rerunner rerunner;
    private final Supplier<Map<String, Request>> earlierRequests;
    private final List<Rerun> reruns;
    private final List<TracedRun> tracedRuns;
    private final Set<Experiment> attemptedExperiments = new HashSet<>();

    /** @param earlierRequests gives the requests of earlier samples by their digests */
    TargetRuns(
            CampaignProfiles profiles,
            TraceSource source,
            Rerunner rerunner,
            PinEvidence evidence,
            Supplier<Map<String, Request>> earlierRequests) {
        this.profiles = profiles;
        this.source = source;
        this.rerunner = rerunner;
        this.earlierRequests = earlierRequests;
        reruns = source.isEmulated() ? new ArrayList<>() : evidence.reruns();
        tracedRuns = source.isEmulated() ? new ArrayList<>() : evidence.tracedRuns();
    }

    /** Returns the requests that {@code key} may name, or none if no known sample has it. */
    List<Request> resolveRequests(String key) {
        return profiles.getRequestKeys().resolveKey(key, earlierRequests);
    }

    /** Runs those of {@code experiments} that have no answer yet. After a budget or a cancellation, only a mesh runs. */
    void collectAnswers(List<Experiment> experiments) {
        rerunExperiments(experiments.stream()
                .filter(experiment -> !hasAnswer(experiment) && attemptedExperiments.add(experiment))
                .toList());
    }

    /** Runs {@code experiment} again if it has failed only once. */
    void repeatFailure(Experiment experiment) {
        if (listReasons(experiment).size() == 1) {
            rerunExperiments(List.of(experiment));
        }
    }

    private void rerunExperiments(List<Experiment> experiments) {
        if (!experiments.isEmpty() && mayRun()) {
            reruns.addAll(
                    source.isEmulated() ? runEmulated(source, experiments) : rerunner.rerunExperiments(experiments));
        }
    }

    /** A mesh is deterministic, so unlike a {@link Rerunner} this runs each experiment once, and no control. */
    static List<Rerun> runEmulated(TraceSource source, List<Experiment> experiments) {
        return source
                .mapTraces(
                        experiments,
                        trace -> Optional.ofNullable(trace.judgement())
                                .map(judgement -> Rerun.of(trace.experiment(), judgement, true)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean mayRun() {
        return source.isEmulated() || profiles.isComplete();
    }

    private Stream<Rerun> streamReruns(Experiment experiment) {
        return reruns.stream().filter(rerun -> rerun.isAnswerFor(experiment));
    }

    boolean hasAnswer(Experiment experiment) {
        return profiles.getCountingRuns().findReason(experiment).isPresent()
                || streamReruns(experiment).findAny().isPresent();
    }

    /** Returns whether the request of {@code experiment} cannot be sent, or fails even without its faults. */
    boolean hasFailedRequest(Experiment experiment) {
        return experiment.faults().size() > 0 && streamReruns(experiment).anyMatch(Rerun::hasFailedRequest);
    }

    /** Returns whether a rerun of {@code experiment} has passed although it reached each fault. */
    boolean hasSurvivedFaults(Experiment experiment) {
        return streamReruns(experiment).anyMatch(rerun -> rerun.cause() == null && rerun.allFaultsInjected());
    }

    /** Returns the evidence digest of a failed run of {@code experiment}, which runs unless the campaign has one. */
    Optional<String> collectDigest(Experiment experiment) {
        return profiles.getCountingRuns().findDigest(experiment).or(() -> {
            collectAnswers(List.of(experiment));
            return streamFailures(experiment).map(Rerun::evidenceDigest).findFirst();
        });
    }

    /** Returns the masked reason of each failed run of {@code experiment}. */
    List<String> listReasons(Experiment experiment) {
        return Stream.concat(
                        profiles.getCountingRuns().findReason(experiment).stream(),
                        streamFailures(experiment).map(Rerun::reason))
                .map(reason -> profiles.getCountingRuns().maskReason(experiment, reason))
                .toList();
    }

    private Stream<Rerun> streamFailures(Experiment experiment) {
        return reruns.stream()
                .filter(rerun -> rerun.cause() != null && rerun.experiment().equals(experiment));
    }

    /** Returns whether the faults of {@code experiment} are a minimal set of {@code finding}, or nothing if a run gave no answer. */
    Optional<Boolean> checkMinimalSet(FindingRecord finding, Experiment experiment) {
        collectAnswers(List.of(experiment));
        if (streamFailures(experiment).noneMatch(rerun -> isRunOf(finding, rerun.findingId()))) {
            return hasAnswer(experiment) ? Optional.of(false) : Optional.empty();
        }
        List<Experiment> subsets = listProperSubsets(experiment);
        collectAnswers(subsets);
        if (subsets.stream().anyMatch(subset -> !listReasons(subset).isEmpty())) {
            return Optional.of(false);
        }
        return subsets.stream().allMatch(this::hasAnswer) ? Optional.of(true) : Optional.empty();
    }

    /** Each subset keeps the given faults. A {@link Rerunner} has checked the request without faults already. */
    private List<Experiment> listProperSubsets(Experiment experiment) {
        FaultSet optional = profiles.getOptions().filter().removeGivenFaults(experiment.faults());
        List<Experiment> subsets = new ArrayList<>(List.of(experiment));
        for (Fault fault : optional.faults()) {
            subsets.addAll(
                    subsets.stream().map(subset -> subset.withoutFault(fault)).toList());
        }
        return subsets.stream()
                .skip(1)
                .filter(subset -> subset.faults().size() > 0 || source.isEmulated())
                .toList();
    }

    /** A mesh gives every result again, and the runs of one finding are of no use for the next. */
    void discardEmulatedRuns() {
        if (source.isEmulated()) {
            reruns.clear();
            tracedRuns.clear();
            attemptedExperiments.clear();
        }
    }

    /** A single run lacks the model from which the inferred search took its cause, and gives a former id. */
    private static boolean isRunOf(FindingRecord finding, String runId) {
        return finding.id().equals(runId) || finding.cause().listFormerIds().contains(runId);
    }

    /** Returns the trace's failed calls if {@code experiment} shows {@code finding}, or nothing if this machine gets no trace. */
    Optional<TracedRun> traceExperiment(FindingRecord finding, Experiment experiment) {
        Optional<TracedRun> stored = tracedRuns.stream()
                .filter(run ->
                        run.findingId().equals(finding.id()) && run.experiment().equals(experiment))
                .findFirst();
        if (stored.isPresent() || !mayRun()) {
            return stored;
        }
        Trace trace = source.fetcher().apply(experiment);
        Optional<TracedRun> run = Optional.ofNullable(trace.judgement())
                .map(judgement -> new TracedRun(finding.id(), experiment, collectCalls(finding, trace, judgement)));
        run.ifPresent(tracedRuns::add);
        return run;
    }

    private Symptoms.@Nullable Calls collectCalls(FindingRecord finding, Trace trace, Judgement judgement) {
        Experiment experiment = trace.experiment();
        if (judgement.cause() == null || !isRunOf(finding, judgement.cause().computeId())) {
            return null;
        }
        FindingRecord record = new FindingRecord(
                finding.id(),
                finding.kind(),
                judgement.reason(),
                finding.cause(),
                experiment.faults(),
                experiment.seed(),
                experiment.request(),
                0,
                1,
                1,
                0,
                StoreJson.formatDigest(judgement.evidenceDigest()),
                "");
        Diagnosis.Node root = Diagnoses.build(record, trace, source.fetcher().apply(experiment.withoutFaults()))
                .root();
        return root == null ? null : Symptoms.Calls.of(root, experiment.request());
    }
}
