package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.oracle.ExhaustiveSearch;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.inferred.InferredCase;

/** No search is complete if one of its runs lacks the attempt that its fault was chosen for. */
class UnreachedFaultTest {
    /** Under seeds 149 and 327, only an audit run of the inferred search contradicts the whole-run search that follows it. */
    private static final long[] SEEDS = LongStream.concat(
                    LongStream.of(149, 327),
                    LongStream.range(0, Integer.getInteger("differential.unreachedSeedCount", 16)))
            .toArray();

    private static final Target RETRYING_TARGET = new Emulator(MeshFile.parse("""
            version: 1
            entry: {call: bank.pay, attempts: 2}
            services:
              bank: {replicas: 2, endpoints: {pay: {}}}
            """, "test mesh"));

    enum Defect {
        /** A passing run loses its failed attempts to some services, and {@code child_count} omits them. */
        LOST_SPANS,
        /** After some runs, the target skips its calls to some services, as a circuit breaker in a global variable does. */
        RETAINED_STATE
    }

    @ParameterizedTest
    @EnumSource
    void randomTargetsGetNoVerdictThatTheirOwnRunsRefute(Defect defect) {
        for (SearchOptions.Mode mode : SearchOptions.Mode.values()) {
            int refutedCount = 0;
            for (long seed : SEEDS) {
                DefectiveTarget target = new DefectiveTarget(createHonestTarget(mode, seed), defect, seed);
                Search search = runSearch(target, createOptions(mode, 1 + (int) (seed % 2)), seed);

                Optional<Experiment> refutation =
                        target.findRefutation(search.getOptions().maxFaults());
                refutedCount += refutation.isPresent() ? 1 : 0;
                assertThat(refutation.isPresent() && search.getStatus() == Search.Status.COMPLETE)
                        .as("%s with seed %d is complete in spite of %s", mode, seed, refutation)
                        .isFalse();
            }
            assertThat(refutedCount).as("refuted cases of %s", mode).isPositive();
        }
    }

    @ParameterizedTest
    @EnumSource
    void sameTargetsWithoutADefectGetAVerdict(SearchOptions.Mode mode) {
        for (long seed : SEEDS) {
            Search search = runSearch(createHonestTarget(mode, seed), createOptions(mode, 1 + (int) (seed % 2)), seed);

            assertThat(search.getStatus()).as("the status with seed %d", seed).isEqualTo(Search.Status.COMPLETE);
        }
    }

    @Test
    void messageNamesTheFaultAndBothCauses() {
        Search search = runSearch(createLossyTarget(), createOptions(SearchOptions.Mode.GUARDED, 1), 1);

        assertThat(search.getNondeterminism())
                .containsPattern("no attempt for its fault \\S+bank")
                .contains("lost spans", "keeps state");
    }

    @Test
    void exhaustiveSearchRefusesARunThatLacksItsAttempt() {
        ExhaustiveSearch search = new ExhaustiveSearch(
                UnreachedFaultTest::createLossyTarget, EvidenceChecker::judgeRun, FaultFilter.DEFAULT, 1, 1, 1);

        assertThatThrownBy(() -> search.findFailingSets(1, Request.EMPTY))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("no attempt for its fault");
    }

    @Test
    void passOfAnEarlierReleaseRunsAgainBeforeItCounts() throws TargetException {
        Target target = createLossyTarget();
        SearchOptions options = createOptions(SearchOptions.Mode.WHOLE_RUN, 1);
        List<CountedExperiment> inherited = new ArrayList<>();
        for (CountedExperiment counted :
                runSearch(RETRYING_TARGET, options, 1).streamExperiments(0).toList()) {
            Experiment experiment = counted.experiment();
            Judgement checked = EvidenceChecker.checkEvidence(experiment, target.run(experiment))
                    .judgement();
            Judgement stored = new Judgement(checked.outcome(), checked.reason(), 0, checked.cause(), "1");
            inherited.add(new CountedExperiment(experiment, stored, counted.purpose(), counted.round()));
        }
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS, inherited.stream(), Stream.empty(), false);
        Target versionedTarget = experiment -> EvidenceEdits.withVersion(target.run(experiment), "1");

        new SimulatedCampaign(search, () -> versionedTarget, 1).runToEnd(unused -> {});

        assertThat(search.getNondeterminism()).contains("no attempt for its fault");
    }

    private static Target createLossyTarget() {
        return experiment -> removeAttempts(RETRYING_TARGET.run(experiment), UnreachedFaultTest::hasFailed);
    }

    private static Target createHonestTarget(SearchOptions.Mode mode, long seed) {
        return mode == SearchOptions.Mode.INFERRED
                ? InferredCase.generatePrograms(seed).target()
                : new Emulator(DifferentialCase.generateCase(seed).mesh());
    }

    private static SearchOptions createOptions(SearchOptions.Mode mode, int maxFaults) {
        return new OptionsBuilder(List.of(Request.EMPTY), maxFaults)
                .setMode(mode)
                .build();
    }

    private static Search runSearch(Target target, SearchOptions options, long seed) {
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        new SimulatedCampaign(search, () -> target, seed).runToEnd(unused -> {});
        return search;
    }

    private static boolean hasFailed(Span attempt) {
        return attempt.result().equals("timeout") || attempt.result().equals("unavailable");
    }

    /** Removes the selected attempts of a passing run with their descendants, and counts only the remaining children. */
    private static Evidence removeAttempts(Evidence evidence, Predicate<Span> isRemoved) {
        if (!Boolean.TRUE.equals(evidence.passed())) {
            return evidence;
        }
        Map<Long, Span> spansById = new HashMap<>();
        evidence.spans().forEach(span -> spansById.put(span.id(), span));
        List<Span> remaining = evidence.spans().stream()
                .filter(span -> Stream.iterate(span, each -> each != null, each -> spansById.get(each.parent()))
                        .noneMatch(each -> each.kind() instanceof SpanKind.Rpc && isRemoved.test(each)))
                .toList();
        Map<Long, Integer> childCounts = new HashMap<>();
        remaining.forEach(span -> childCounts.merge(span.parent(), 1, Integer::sum));
        return evidence.withSpans(remaining.stream()
                .map(span -> span.withPosition(span.id(), span.parent(), childCounts.getOrDefault(span.id(), 0)))
                .toList());
    }

    /** Records the points that each of its passing runs has reached. */
    private static final class DefectiveTarget implements Target {
        private final Map<Experiment, Set<Fault>> pointsByPass = new HashMap<>();
        private final Target honestTarget;
        private final Defect defect;
        private final long seed;
        private int runCount;

        DefectiveTarget(Target honestTarget, Defect defect, long seed) {
            this.honestTarget = honestTarget;
            this.defect = defect;
            this.seed = seed;
        }

        @Override
        public Evidence run(Experiment experiment) throws TargetException {
            boolean skipsCalls = defect == Defect.RETAINED_STATE && runCount++ > 1 + seed % 5;
            Evidence evidence = removeAttempts(
                    honestTarget.run(experiment),
                    attempt -> EvidenceEdits.isChosen(((SpanKind.Rpc) attempt.kind()).instance(), seed, 3)
                            && (defect == Defect.LOST_SPANS ? hasFailed(attempt) : skipsCalls));
            CheckedEvidence checked = EvidenceChecker.checkEvidence(experiment, evidence);
            if (checked.judgement().outcome() == Outcome.PASS) {
                pointsByPass.putIfAbsent(
                        experiment,
                        InjectionPoints.collectPoints(checked.getCompleteRoot(), FaultFilter.DEFAULT.toPredicate()));
            }
            return evidence;
        }

        @Override
        public boolean offersProbes() {
            return honestTarget.offersProbes();
        }

        @Override
        public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
            return honestTarget.runProbe(probe);
        }

        /** Returns a run that disagrees with one of a fault fewer on whether that fault is reached. */
        Optional<Experiment> findRefutation(int maxFaults) {
            return pointsByPass.keySet().stream()
                    .filter(run -> run.faults().size() <= maxFaults)
                    .filter(run -> run.faults().faults().stream().anyMatch(fault -> contradictsParent(run, fault)))
                    .findAny();
        }

        private boolean contradictsParent(Experiment run, Fault fault) {
            FaultSet parentFaults = run.faults().without(fault);
            Set<Fault> parentPoints = pointsByPass.get(new Experiment(run.seed(), run.request(), parentFaults));
            return parentPoints != null
                    && parentPoints.contains(fault) != pointsByPass.get(run).contains(fault);
        }
    }
}
