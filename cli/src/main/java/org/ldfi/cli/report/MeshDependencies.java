package org.ldfi.cli.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.lineage.SpanNames;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Step;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSelector;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;
import org.ldfi.report.dependency.FlowDependencies;
import org.ldfi.report.dependency.FlowDependencies.Amplification;
import org.ldfi.report.dependency.FlowDependencies.Dependency;
import org.ldfi.report.dependency.FlowDependencies.Loss;
import org.ldfi.report.text.Formats;
import org.ldfi.report.trace.TargetModel;
import org.ldfi.solver.SearchOptions;

/** Measures the dependencies of a mesh's flow: it runs every single fault on one request of each group of equivalent ones. */
final class MeshDependencies {
    /** @param loss what the run's outcome would mean after a fault-free {@code ok} */
    private record Run(Loss loss, Map<String, Integer> attemptCountsByService) {}

    /** A fault-free run, and the faults to run on its request. */
    private record Baseline(Experiment experiment, Run run, int spanCount, List<Fault> faults) {
        boolean hasFailed() {
            return run.loss() == Loss.FAILS;
        }

        Baseline withFaults(List<Fault> newFaults) {
            return new Baseline(experiment, run, spanCount, newFaults);
        }
    }

    private static final class Tally {
        final Map<Loss, Set<String>> faultsByLoss = new TreeMap<>();
        final Map<Loss, Set<Request>> requestsByLoss = new HashMap<>();
        Amplification amplification = new Amplification(0, 0, null);
    }

    /** The groups whose fault-free runs are in memory together. */
    private static final int BATCH_SIZE = 64;

    private final Mesh mesh;
    private final List<Long> seeds;
    private final Emulator emulator;

    /** Gives the outcome of a run if the telemetry can change it through a bound or a counter, and is null otherwise. */
    private final @Nullable Emulator outcomeEmulator;

    /** The mesh of {@code outcomeEmulator}, or else of {@code emulator}. */
    private final Mesh outcomeMesh;

    private final Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    private final Set<SpanKind.AttributeTest> tests = new LinkedHashSet<>();
    /** By the first request of each group. */
    private final Map<Request, Integer> groupSizes = new LinkedHashMap<>();

    private final Map<String, Tally> talliesByService = new TreeMap<>();

    private MeshDependencies(Mesh mesh, SearchOptions options) {
        this.mesh = mesh;
        this.seeds = options.seeds();
        // A failed export loses the spans that are counted here, and is no failure of the request.
        this.emulator = new Emulator(mesh.withoutTelemetry());
        boolean hasTotals = !mesh.expectation().counters().isEmpty()
                || !mesh.expectation().maxAttempts().isEmpty();
        boolean needsTelemetry = hasTotals && !mesh.telemetry().getSteps().isEmpty();
        outcomeMesh = needsTelemetry ? ignoreTelemetryFailures(mesh) : mesh.withoutTelemetry();
        outcomeEmulator = needsTelemetry ? new Emulator(outcomeMesh) : null;
        kinds.addAll(mesh.getOfferedKinds().defaults());
        kinds.add(FaultKind.PARTITION);
        mesh.getOfferedKinds().kinds().stream()
                .filter(kind -> kind.getSelector() == FaultSelector.SERVICE)
                .forEach(kinds::add);
        mesh.visitSteps(step -> {
            if (step.when() instanceof Condition.AttributeIn condition) {
                tests.add(new SpanKind.AttributeTest(condition.attribute(), condition.values()));
            }
        });
        options.requests().stream()
                .collect(Collectors.groupingBy(
                        request -> tests.stream()
                                .map(test -> test.matches(request))
                                .toList(),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .forEach(group -> groupSizes.put(group.get(0), group.size()));
    }

    private static Mesh ignoreTelemetryFailures(Mesh mesh) {
        Map<Result, Result> resultMap =
                Arrays.stream(Result.values()).collect(Collectors.toMap(result -> result, result -> Result.OK));
        List<Mesh.Export> exports = mesh.telemetry().getSteps().stream()
                .map(step -> new Step(
                        step.name(),
                        step.action(),
                        step.when(),
                        step.deadlineMs(),
                        step.fallback(),
                        step.fallbackOn(),
                        resultMap))
                .map(step -> new Mesh.Export(List.of(), step))
                .toList();
        return new Mesh(
                mesh.networkLatencyMs(),
                mesh.entry(),
                mesh.expectation(),
                mesh.requests(),
                mesh.services(),
                new Mesh.Telemetry(exports, null),
                mesh.version(),
                mesh.zones(),
                mesh.serviceDelayMs(),
                mesh.flow());
    }

    /**
     * Returns nothing if the runs would have more than about {@code maxSpanCount} spans.
     *
     * @throws InputException if a run exceeds a limit of the emulator
     */
    static Optional<FlowDependencies> measureDependencies(Mesh mesh, SearchOptions options, long maxSpanCount) {
        MeshDependencies measurement = new MeshDependencies(mesh, options);
        List<Baseline> baselines = new ArrayList<>();
        long spanCount = 0;
        for (Request request : measurement.groupSizes.keySet()) {
            for (Baseline baseline : measurement.runBaselines(request)) {
                spanCount += (long) baseline.spanCount() * (baseline.faults().size() + 1);
                if (spanCount > maxSpanCount) {
                    return Optional.empty();
                }
                baselines.add(baseline);
            }
        }
        return Optional.of(measurement.measureFlow(baselines, ""));
    }

    /**
     * Measures the {@code minGroupCount} largest groups of requests, and each further group that reaches a new fault, meets a new condition, or is the first
     * that a service-wide fault fails or degrades. Service-wide faults run on all of these groups, and any other fault on the first that reaches it.
     *
     * @throws InputException if a run exceeds a limit of the emulator
     */
    static FlowDependencies sampleDependencies(Mesh mesh, SearchOptions options, int minGroupCount) {
        MeshDependencies measurement = new MeshDependencies(mesh, options);
        return measurement.measureFlow(
                measurement.selectBaselines(minGroupCount),
                "They are a sample of the campaign's "
                        + Formats.formatCount(options.requests().size(), "request")
                        + ", and the others are not tested. Each fault that is not service-wide ran on one of them. "
                        + "'ldfi dependencies --all-requests' runs every fault on every request.");
    }

    private List<Baseline> selectBaselines(int minGroupCount) {
        List<Request> requests = groupSizes.keySet().stream()
                .sorted(Comparator.comparing(groupSizes::get).reversed())
                .toList();
        List<Baseline> selected = new ArrayList<>();
        Set<Fault> reachedFaults = new HashSet<>();
        // A run without faults does not show the conditional steps of a fallback.
        Set<SpanKind.AttributeTest> unmetTests = new HashSet<>(tests);
        // Nor does it show which combinations of conditions make a fault fail a request.
        List<Set<Request>> unsampledLosses = new ArrayList<>(LossSearch.findAffectedRequests(
                outcomeMesh.withRequests(requests),
                seeds,
                kinds.stream()
                        .filter(kind -> kind.getSelector() == FaultSelector.SERVICE)
                        .toList()));
        for (int start = 0; start < requests.size(); start += BATCH_SIZE) {
            List<List<Baseline>> groups =
                    requests.subList(start, Math.min(start + BATCH_SIZE, requests.size())).parallelStream()
                            .map(this::runBaselines)
                            .toList();
            for (List<Baseline> group : groups) {
                Request request = group.get(0).experiment().request();
                boolean meetsNewTest = unmetTests.removeIf(test -> test.matches(request));
                boolean showsNewLoss = unsampledLosses.removeIf(affected -> affected.contains(request));
                if (meetsNewTest
                        || showsNewLoss
                        || selected.size() < minGroupCount * seeds.size()
                        || group.stream()
                                .anyMatch(baseline ->
                                        baseline.hasFailed() || !reachedFaults.containsAll(baseline.faults()))) {
                    group.forEach(baseline -> selected.add(baseline.withFaults(baseline.faults().stream()
                            .filter(fault -> reachedFaults.add(fault) || isServiceWide(fault))
                            .toList())));
                }
            }
        }
        return selected;
    }

    /** Runs {@code request} without faults under each seed. */
    private List<Baseline> runBaselines(Request request) {
        return seeds.stream()
                .map(seed -> runBaseline(new Experiment(seed, request, FaultSet.EMPTY)))
                .toList();
    }

    private Baseline runBaseline(Experiment experiment) {
        Evidence evidence = runExperiment(emulator, experiment);
        Baseline baseline = new Baseline(
                experiment, summarizeRun(experiment, evidence), evidence.spans().size(), List.of());
        return baseline.hasFailed()
                ? baseline
                : baseline.withFaults(List.copyOf(InjectionPoints.collectPoints(
                        Objects.requireNonNull(EvidenceChecker.checkEvidence(experiment, evidence)
                                .root()),
                        kinds,
                        fault -> true)));
    }

    private FlowDependencies measureFlow(List<Baseline> baselines, String limitation) {
        Set<Request> requests = new HashSet<>();
        Set<Request> failingRequests = new HashSet<>();
        for (Baseline baseline : baselines) {
            requests.add(baseline.experiment().request());
            if (baseline.hasFailed()) {
                failingRequests.add(baseline.experiment().request());
                baseline.run()
                        .attemptCountsByService()
                        .keySet()
                        .forEach(service -> getTally(service).faultsByLoss.put(Loss.NOT_TESTED, Set.of()));
            } else {
                runFaults(baseline);
            }
        }
        String failureNotice = failingRequests.isEmpty()
                ? ""
                : " No fault ran on " + Formats.formatCount(countRequests(failingRequests), "request")
                        + ", whose run without faults fails.";
        TargetModel model = TargetModels.createModel(mesh);
        return FlowDependencies.of(
                model,
                countRequests(requests),
                (limitation + failureNotice).strip(),
                talliesByService.keySet().stream()
                        .map(service -> createDependency(service, model.getService(service)))
                        .toList());
    }

    private static boolean isServiceWide(Fault fault) {
        return fault.kind().getSelector() == FaultSelector.SERVICE;
    }

    private void runFaults(Baseline baseline) {
        Experiment experiment = baseline.experiment();
        addAttempts(baseline.run(), baseline.run(), "");
        baseline.faults().parallelStream()
                .map(fault -> {
                    Experiment faulted = new Experiment(experiment.seed(), experiment.request(), FaultSet.of(fault));
                    return Map.entry(fault, summarizeRun(faulted, runExperiment(emulator, faulted)));
                })
                .forEachOrdered(entry -> addRun(baseline, entry.getKey(), entry.getValue()));
    }

    private void addRun(Baseline baseline, Fault fault, Run run) {
        addAttempts(baseline.run(), run, fault.getId());
        if (isServiceWide(fault) && run.loss().compareTo(baseline.run().loss()) < 0) {
            Tally tally = getTally(fault.subject());
            tally.faultsByLoss
                    .computeIfAbsent(run.loss(), absent -> new TreeSet<>())
                    .add(fault.getId());
            tally.requestsByLoss
                    .computeIfAbsent(run.loss(), absent -> new LinkedHashSet<>())
                    .add(baseline.experiment().request());
        }
    }

    private void addAttempts(Run faultFreeRun, Run run, String faultId) {
        run.attemptCountsByService().forEach((service, count) -> {
            int faultFreeCount = faultFreeRun.attemptCountsByService().getOrDefault(service, 0);
            Tally tally = getTally(service);
            tally.amplification = BinaryOperator.maxBy(Amplification.ORDER)
                    .apply(
                            tally.amplification,
                            new Amplification(faultFreeCount, count, count > faultFreeCount ? faultId : null));
        });
    }

    private Dependency createDependency(String name, TargetModel.Service service) {
        Tally tally = getTally(name);
        Loss loss = tally.faultsByLoss.keySet().stream().findFirst().orElse(Loss.SPARES);
        return new Dependency(
                name,
                service.owner(),
                service.isCritical(),
                loss,
                List.copyOf(tally.faultsByLoss.getOrDefault(loss, Set.of())),
                countRequests(tally.requestsByLoss.getOrDefault(loss, Set.of())),
                tally.amplification.attemptCount() > 0 ? tally.amplification : null);
    }

    private int countRequests(Set<Request> firstRequests) {
        return firstRequests.stream().mapToInt(groupSizes::get).sum();
    }

    private Tally getTally(String service) {
        return talliesByService.computeIfAbsent(service, absent -> new Tally());
    }

    private static Evidence runExperiment(Emulator emulator, Experiment experiment) {
        try {
            return emulator.run(experiment);
        } catch (TargetException e) {
            throw new InputException("the run under " + experiment.faults() + " failed: " + e.getMessage(), e);
        }
    }

    /** The entry's own result counts, since the mesh may expect or excuse its failure. */
    private Run summarizeRun(Experiment experiment, Evidence evidence) {
        long rootId = evidence.spans().stream()
                .filter(span -> span.parent() == Span.NO_PARENT)
                .findFirst()
                .orElseThrow()
                .id();
        Map<String, Integer> attemptCounts = new HashMap<>();
        String entryResult = Result.OK.getLabel();
        for (Span span : evidence.spans()) {
            if (span.kind() instanceof SpanKind.Rpc rpc) {
                attemptCounts.merge(SpanNames.getServiceName(rpc.instance()), 1, Integer::sum);
            } else if (span.parent() == rootId
                    && span.name().equals(mesh.entry().name())) {
                entryResult = span.result();
            }
        }
        Loss loss = entryResult.equals(Result.DEGRADED.getLabel()) ? Loss.DEGRADES : Loss.FAILS;
        loss = entryResult.equals(Result.OK.getLabel()) ? Loss.SPARES : loss;
        Evidence outcome = outcomeEmulator == null ? evidence : runExperiment(outcomeEmulator, experiment);
        return new Run(Boolean.TRUE.equals(outcome.passed()) ? loss : Loss.FAILS, attemptCounts);
    }
}
