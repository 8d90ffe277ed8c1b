package org.ldfi.report.diagnosis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Exchange;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.trace.RequestDistance;
import org.ldfi.report.trace.RunNode;
import org.ldfi.report.trace.Trace;
import org.ldfi.report.trace.TraceSource;

/** Builds diagnoses from one failing trace for each finding and one fault-free trace for each of their requests. */
public final class Diagnoses {
    private Diagnoses() {}

    /**
     * Returns a diagnosis for each finding, by finding id.
     *
     * @param faultFreeExperiments those that the campaign ran and that passed; a real target repeats only these
     * @param observer receives every trace that was fetched, from several threads
     */
    public static Map<String, Diagnosis> collectDiagnoses(
            List<FindingRecord> findings,
            List<Experiment> faultFreeExperiments,
            TraceSource source,
            Consumer<Trace> observer) {
        Map<String, Diagnosis> diagnosesById = new HashMap<>();
        Map<Experiment, FindingRecord> findingsByExperiment = new HashMap<>();
        Map<Experiment, Experiment> passingByFailing = new HashMap<>();
        for (FindingRecord finding : findings) {
            if (finding.evidenceDigest().equals(StoreJson.formatDigest(0))) {
                // Another attempt would only wait for the same timeout.
                diagnosesById.put(
                        finding.id(), Diagnosis.withoutTrace("The target gives no answer, so there is no trace."));
                continue;
            }
            findingsByExperiment.put(finding.toExperiment(), finding);
            Experiment passing = selectPassingExperiment(finding, faultFreeExperiments, source.isEmulated());
            if (passing != null) {
                passingByFailing.put(finding.toExperiment(), passing);
            }
        }
        Map<Experiment, Trace> passingTraces =
                source.mapTraces(passingByFailing.values().stream().distinct().toList(), Function.identity()).stream()
                        .collect(Collectors.toMap(Trace::experiment, Function.identity()));
        passingTraces.values().forEach(observer);
        source.mapTraces(findingsByExperiment.keySet(), failing -> {
                    observer.accept(failing);
                    FindingRecord finding = Objects.requireNonNull(findingsByExperiment.get(failing.experiment()));
                    Trace passing = passingTraces.get(passingByFailing.get(failing.experiment()));
                    Diagnosis diagnosis = build(finding, failing, passing);
                    RunNode root = failing.root();
                    return Map.entry(
                            finding.id(),
                            root == null
                                    ? diagnosis
                                    : diagnosis.withAssumptions(
                                            source.assumptions().apply(root)));
                })
                .forEach(entry -> diagnosesById.put(entry.getKey(), entry.getValue()));
        return diagnosesById;
    }

    /** Returns the diagnosis from the traces, or one without a tree if {@code failing} is not the finding's run. */
    public static Diagnosis build(FindingRecord finding, Trace failing, @Nullable Trace passing) {
        RunNode failingRoot = failing.root();
        if (failingRoot == null) {
            return Diagnosis.withoutTrace("The failing run's trace is unavailable: " + failing.problem() + ".");
        }
        if (!isRunOf(finding, failing)) {
            return Diagnosis.withoutTrace(
                    "A repeated run gave other evidence than the campaign's runs: the target has changed or is"
                            + " nondeterministic.");
        }
        List<String> limitations = new ArrayList<>();
        FaultSet tracedFaults = failingRoot.collectFaults();
        if (!tracedFaults.equals(finding.faults())) {
            limitations.add(describeUntracedFaults(finding, failing, tracedFaults));
        }
        if (failingRoot.span().getResult().equals(Results.PASS)) {
            limitations.add("The spans show a pass, but incomplete evidence counts as a failure.");
        }
        Trace reference = passing != null && passing.hasPassed() ? passing : null;
        if (reference == null && finding.faults().size() > 0) {
            limitations.add("No passing run is available for comparison.");
        }
        if (reference != null && !reference.experiment().request().equals(finding.request())) {
            limitations.add("The passing run is of the most similar request that the campaign ran without faults.");
        }
        Map<String, Exchange> exchangesByPath = new HashMap<>();
        Stream.of(reference, failing)
                .filter(Objects::nonNull)
                .flatMap(trace -> trace.exchanges().stream())
                .forEach(exchange -> exchangesByPath.put(exchange.attemptPath(), exchange));
        return new Diagnosis(
                reference == null ? null : reference.experiment(),
                DiagnosisBuilder.buildTree(
                        failingRoot,
                        reference == null ? null : reference.root(),
                        finding.faults(),
                        finding.cause(),
                        exchangesByPath),
                String.join(" ", limitations),
                failing.exchanges().stream()
                        .filter(exchange -> exchange.attemptPath().isEmpty())
                        .map(ExchangeText::describeClientStep)
                        .toList(),
                ExchangeText.describeCalls(failing.exchanges()),
                reference != null && reference.experiment().request().equals(finding.request())
                        ? ExchangeText.describeCalls(reference.exchanges())
                        : Map.of(),
                List.of());
    }

    /** Returns whether {@code trace} has the evidence with which the campaign confirmed {@code finding}. */
    public static boolean isRunOf(FindingRecord finding, Trace trace) {
        Judgement judgement = trace.judgement();
        return judgement != null
                && StoreJson.formatDigest(judgement.evidenceDigest()).equals(finding.evidenceDigest())
                && (judgement.notes() == null || judgement.reason().equals(finding.reason()));
    }

    /** The proxies of real services record no refused connection, so a crash without a span is expected there. */
    private static String describeUntracedFaults(FindingRecord finding, Trace failing, FaultSet tracedFaults) {
        List<Fault> untracedFaults = finding.faults().faults().stream()
                .filter(fault -> !tracedFaults.contains(fault))
                .toList();
        boolean isRealTime = Objects.requireNonNull(failing.judgement()).notes() != null;
        return isRealTime && untracedFaults.stream().allMatch(fault -> fault.kind() == FaultKind.CRASH)
                ? "The trace shows no attempt on "
                        + untracedFaults.stream().map(Fault::subject).collect(Collectors.joining(", "))
                        + ", because refused connections are not recorded."
                : "The evidence lacks the span at which one of the faults was injected.";
    }

    private static @Nullable Experiment selectPassingExperiment(
            FindingRecord finding, List<Experiment> faultFreeExperiments, boolean isEmulated) {
        if (finding.faults().size() == 0) {
            return null;
        }
        if (isEmulated) {
            return new Experiment(finding.seed(), finding.request(), FaultSet.EMPTY);
        }
        Request request = finding.request();
        return faultFreeExperiments.stream()
                .filter(experiment -> experiment.seed() == finding.seed())
                .min(Comparator.comparingInt(
                        experiment -> RequestDistance.countDifferences(request, experiment.request())))
                .orElse(null);
    }
}
