package org.ldfi.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;

class SearchTest {
    private static final List<Request> REQUESTS = List.of(new Request(Map.of("device", "tv")), Request.EMPTY);
    private static final Cause CAUSE = new Cause(Outcome.VIOLATION, "gateway", "charge", "no attempt succeeded");
    private static final Judgement PASS = new Judgement(Outcome.PASS, "", 1, null, "v1");
    private static final Judgement FAILURE = new Judgement(Outcome.VIOLATION, "error", 2, CAUSE, "v1");

    private ScriptedStrategy strategy =
            new ScriptedStrategy(new OptionsBuilder(REQUESTS, 2).build(), Search.UNLIMITED_EXPERIMENTS);
    private Search search = strategy.getSearch();

    @Test
    void countsAnExperimentOnceHoweverOftenItIsRequestedOrDelivered() {
        requestSets("a", "a");
        assertThat(getOpenRuns()).hasSize(1);
        Task.Run run = getOpenRuns().get(0);

        assertThat(applyJudgement(run, PASS)).isEqualTo(Search.Effect.APPLIED);
        assertThat(applyJudgement(run, PASS)).isEqualTo(Search.Effect.IGNORED);
        requestSets("a");

        assertThat(search.getOpenTasks()).isEmpty();
        assertThat(strategy.acceptedExperiments).containsExactly(run.experiment());
        assertThat(search.streamExperiments(0))
                .containsExactly(new CountedExperiment(run.experiment(), PASS, Purpose.CANDIDATE, 1));
    }

    @Test
    void ignoresAResultOfAnUnknownTaskOrOfTheWrongKind() {
        requestSets("a");
        long runId = getOpenRuns().get(0).id();

        for (long taskId : List.of(-1L, runId - 1, runId + 1, Long.MAX_VALUE)) {
            assertThat(search.applyResult(new TaskResult.Ran(taskId, PASS, ByteString.EMPTY, 0)))
                    .isEqualTo(Search.Effect.IGNORED);
        }
        assertThat(search.applyResult(new TaskResult.Solved(runId, ByteString.EMPTY)))
                .isEqualTo(Search.Effect.IGNORED);
        assertThat(search.getOpenTasks()).hasSize(1);
    }

    @Test
    void aDisagreeingCopyRetractsACompleteAnswer() {
        requestSets("a");
        Task.Run run = getOpenRuns().get(0);
        applyJudgement(run, PASS);
        strategy.completeSize = 2;
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);

        assertThat(applyJudgement(run, new Judgement(Outcome.PASS, "", 99, null, "v1")))
                .isEqualTo(Search.Effect.CONTRADICTED);

        assertThat(search.getStatus()).isEqualTo(Search.Status.NONDETERMINISTIC);
        assertThat(search.getCompleteSize()).isEqualTo(-1);
        assertThat(search.getNotices()).singleElement().asString().contains("crash:a");
        assertThat(search.findJudgement(run.experiment())).isEqualTo(PASS);
    }

    @Test
    void aChangedTargetVersionStopsTheSearch() {
        requestSets("a", "b");
        applyJudgement(getOpenRuns().get(0), PASS);
        applyJudgement(getOpenRuns().get(0), new Judgement(Outcome.PASS, "", 1, null, "v2"));

        assertThat(search.getStatus()).isEqualTo(Search.Status.NONDETERMINISTIC);
        assertThat(search.getNondeterminism()).contains("'v1' to 'v2'");
    }

    @Test
    void aTargetThatReportsNondeterminismStopsTheSearch() {
        requestSets("a");
        applyJudgement(
                getOpenRuns().get(0), new Judgement(Outcome.MISSING_EVIDENCE, "", 1, CAUSE, null, "two bodies", null));

        assertThat(search.getNondeterminism()).contains("two bodies");
        assertThat(strategy.acceptedExperiments).isEmpty();
    }

    @Test
    void aRealTimeFailureThatPassesItsConfirmationIsFlakyAndTheSearchGoesOn() {
        requestSets("a b", "c");
        Cause otherCause = CAUSE.refine("gateway", "pay", "other");
        for (Task.Run run : getOpenRuns()) {
            applyJudgement(
                    run,
                    createRealTimeJudgement(run.experiment().faults().size() == 1 ? CAUSE : otherCause, RunNotes.NONE));
        }
        reportSets("c");
        strategy.performAction(context -> context.reportFailingSet(
                1, createAllRequests(), createExperiment("a b").faults(), otherCause, 1));
        strategy.completeSize = 2;

        for (Task.Run run : getOpenRuns()) {
            applyJudgement(
                    run, createRealTimeJudgement(run.experiment().faults().size() == 1 ? CAUSE : null, RunNotes.NONE));
        }

        assertThat(search.getStatus()).isEqualTo(Search.Status.FLAKY);
        assertThat(search.getCompleteSize()).isEqualTo(1);
        assertThat(search.streamFailingSets().map(set -> set.faults().toString()))
                .containsExactly("crash:c");
        assertThat(search.getNotices()).singleElement().asString().startsWith("flaky: the fault set [crash:a crash:b]");
    }

    @Test
    void aFlakyAnswerConfirmsNoFinding() {
        requestSets("c");
        getOpenRuns().forEach(run -> applyJudgement(run, createRealTimeJudgement(CAUSE, RunNotes.NONE)));
        reportSets("c");
        strategy.completeSize = 2;

        RunNotes flakyNotes = new RunNotes(List.of(), List.of(), "it passed in some runs");
        getOpenRuns().forEach(run -> applyJudgement(run, createRealTimeJudgement(CAUSE, flakyNotes)));

        assertThat(search.getStatus()).isEqualTo(Search.Status.FLAKY);
        assertThat(search.getFindings()).isEmpty();
    }

    @Test
    void aServiceIsListedAsUntestedUntilItGetsAFault() {
        RunNotes notes = new RunNotes(
                List.of(new RunNotes.Remark("a", "not called"), new RunNotes.Remark("b", "not called")),
                List.of(),
                null);
        requestSets("");
        applyJudgement(getOpenRuns().get(0), createRealTimeJudgement(null, notes));
        assertThat(search.getNotices()).containsExactly("not tested: a, b (not called)");

        requestSets("a.0");
        applyJudgement(getOpenRuns().get(0), createRealTimeJudgement(null, RunNotes.NONE));
        assertThat(search.getNotices()).containsExactly("not tested: b (not called)");
    }

    @Test
    void aFailedRunThatNoReportedSetExplainsKeepsItsSizeIncomplete() {
        requestSets("a b");
        failOpenRuns();
        strategy.completeSize = 2;
        strategy.performAction(context -> {});

        assertThat(search.getStatus()).isEqualTo(Search.Status.RUNNING);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.WHOLE_RUN);
        assertThat(search.getNotices())
                .singleElement()
                .asString()
                .contains("[crash:a crash:b]", "failed, but the lineage predicts a pass");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a"})
    void aRealTimeFailureFromBeforeARestartEndsAsFlakyIfItDoesNotRepeat(String instances) {
        CountedExperiment failed = new CountedExperiment(
                createExperiment(instances), createRealTimeJudgement(CAUSE, RunNotes.NONE), Purpose.CANDIDATE, 1);
        search = new Search(
                new OptionsBuilder(REQUESTS, 2)
                        .setMode(SearchOptions.Mode.WHOLE_RUN)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS,
                Stream.of(failed));

        while (!search.getOpenTasks().isEmpty()) {
            applyJudgement(getOpenRuns().get(0), createRealTimeJudgement(null, RunNotes.NONE));
        }

        assertThat(search.getStatus()).isEqualTo(Search.Status.FLAKY);
        assertThat(search.getCompleteSize())
                .isEqualTo(failed.experiment().faults().size() - 1);
    }

    @Test
    void aRealTimePassOfAnotherSearchVersionRunsAgain() {
        CountedExperiment passed = new CountedExperiment(
                createExperiment(""), createRealTimeJudgement(null, RunNotes.NONE), Purpose.CANDIDATE, 1);
        search = new Search(
                new OptionsBuilder(REQUESTS.subList(0, 1), 0)
                        .setMode(SearchOptions.Mode.WHOLE_RUN)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS,
                Stream.of(passed));

        assertThat(getOpenRuns()).extracting(Task.Run::experiment).containsExactly(passed.experiment());
    }

    private static Judgement createRealTimeJudgement(@Nullable Cause cause, RunNotes notes) {
        return new Judgement(cause == null ? Outcome.PASS : Outcome.VIOLATION, "", 0, cause, null, null, notes);
    }

    @Test
    void aPredictedSetNeedsTwoRunsOfWhichOneIsInAFreshTarget() {
        reportSets("a");
        strategy.completeSize = 2;
        List<Task.Run> runs = getOpenRuns();
        assertThat(runs).extracting(Task.Run::freshTarget).containsExactly(false, true);

        applyJudgement(runs.get(1), FAILURE);
        applyJudgement(runs.get(1), FAILURE);
        assertThat(search.getFindings()).isEmpty();
        assertThat(search.streamFailingSets()).isEmpty();
        assertThat(search.getCompleteSize()).isZero();

        applyJudgement(runs.get(0), FAILURE);
        assertThat(search.getFindings()).extracting(Finding::judgement).containsExactly(FAILURE);
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getExperimentCount()).isEqualTo(1);
        assertThat(search.getProgress().roundCount()).isEqualTo(2);
    }

    @Test
    void aSetThatAlreadyRanNeedsOneMoreRunAndAnEqualDigest() {
        requestSets("a");
        failOpenRuns();
        reportSets("a");
        assertThat(getOpenRuns()).extracting(Task.Run::freshTarget).containsExactly(true);

        applyJudgement(getOpenRuns().get(0), new Judgement(Outcome.VIOLATION, "error", 3, CAUSE, "v1"));

        assertThat(search.getFindings()).isEmpty();
        assertThat(search.getStatus()).isEqualTo(Search.Status.NONDETERMINISTIC);
    }

    @Test
    void theFindingDoesNotDependOnTheOrderOfReports() {
        Random random = new Random(1);
        List<String> sets = new ArrayList<>(List.of("c", "b", "a d", "a e", "d e"));
        for (int trial = 0; trial < 30; trial++) {
            startSearch(new OptionsBuilder(REQUESTS, 2), Search.UNLIMITED_EXPERIMENTS);
            Collections.shuffle(sets, random);
            for (String set : sets) {
                reportSets(set);
                if (random.nextBoolean()) {
                    failOpenRuns();
                }
            }
            failOpenRuns();

            assertThat(Finding.countSets(search.getFindings(), search.getFailingSets()))
                    .containsExactly(
                            new Finding("0c391858c086", CAUSE, createExperiment("b"), 0, FAILURE, 5, REQUESTS.size()));
        }
    }

    @Test
    void runsTheSmallestSetsUpToTheConfirmCountAndLabelsTheRestPredicted() {
        startSearch(new OptionsBuilder(REQUESTS, 2).setConfirmCount(2), Search.UNLIMITED_EXPERIMENTS);
        reportSets("c", "a-b x", "b", "a x");
        failOpenRuns();

        assertThat(search.streamFailingSets(1, 1).map(set -> set.faults() + " " + set.predicted()))
                .containsExactly("crash:a crash:x true", "crash:a-b crash:x true", "crash:b false", "crash:c false");
    }

    @Test
    void aRefutedPredictionIsNeverReportedAndStartsTheWholeRunSearch() {
        reportSets("a");
        strategy.completeSize = 2;
        List<Task.Run> runs = getOpenRuns();
        applyJudgement(runs.get(0), PASS);

        assertThat(search.getFindings()).isEmpty();
        assertThat(search.getCompleteSize()).isEqualTo(-1);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.WHOLE_RUN);
        assertThat(search.getNotices()).singleElement().asString().contains("did not fail as its lineage predicted");
        assertThat(getOpenRuns()).extracting(run -> run.experiment().faults()).containsExactly(FaultSet.EMPTY);
    }

    @Test
    void aPredictedSetThatLosesItsEvidenceMovesToTheFindingOfItsRun() {
        Cause exportCause = new Cause(Outcome.MISSING_EVIDENCE, "", "export", "no attempt succeeded");
        reportSets("a", "b");
        getOpenRuns()
                .forEach(run -> applyJudgement(run, new Judgement(exportCause.kind(), "lost", 5, exportCause, "v1")));
        failOpenRuns();

        assertThat(search.getFindings()).extracting(Finding::cause).containsExactly(exportCause, CAUSE);
        assertThat(Finding.countSets(search.getFindings(), search.getFailingSets()))
                .extracting(Finding::faultSetCount)
                .containsExactly(1L, 1L);
        assertThat(search.getNotices()).isEmpty();
    }

    @Test
    void aLateResultOfACancelledRunIsCountedAndRunsAgainForItsObservation() {
        requestSets("");
        Task.Run cancelled = getOpenRuns().get(0);
        strategy.performAction(context -> context.requestHandover(new Handover.FailedModel("opaque")));
        applyJudgement(cancelled, PASS);

        assertThat(search.getExperimentCount()).isEqualTo(1);
        assertThat(search.getCompleteSize()).isEqualTo(-1);
        assertThat(getOpenRuns()).extracting(Task.Run::experiment).containsExactly(cancelled.experiment());
    }

    @Test
    void aConfirmedFindingSurvivesAWithdrawalUntilItsSizeIsSearchedAgain() {
        reportSets("a b");
        failOpenRuns();
        strategy.performAction(context -> context.withdrawConclusions("broken promise"));
        assertThat(search.getFindings()).hasSize(1);

        strategy.completeSize = 2;

        assertThat(search.getFindings()).isEmpty();
    }

    @Test
    void theBudgetGoesToUrgentRunsAndALargerOneResumes() {
        startSearch(new OptionsBuilder(REQUESTS, 2).setWorkerCount(1), 3);
        requestSets("a", "b", "c", "d", "e");
        reportSets("z");
        failOpenRuns();

        assertThat(search.getStatus()).isEqualTo(Search.Status.BUDGET_EXHAUSTED);
        assertThat(search.getExperimentCount()).isEqualTo(3);
        assertThat(search.getFindings()).hasSize(1);

        search.setMaxExperiments(100);
        failOpenRuns();
        assertThat(search.getExperimentCount()).isEqualTo(6);
    }

    private void startSearch(OptionsBuilder options, long maxExperiments) {
        strategy = new ScriptedStrategy(options.build(), maxExperiments);
        search = strategy.getSearch();
    }

    private void requestSets(String... sets) {
        strategy.performAction(context -> List.of(sets)
                .forEach(set -> context.requestExperiment(createExperiment(set), Purpose.CANDIDATE, 0, 1)));
    }

    private void reportSets(String... sets) {
        strategy.performAction(context -> List.of(sets)
                .forEach(set -> context.reportFailingSet(
                        1, createAllRequests(), createExperiment(set).faults(), CAUSE, 1)));
    }

    private void failOpenRuns() {
        while (!search.getOpenTasks().isEmpty()) {
            applyJudgement(getOpenRuns().get(0), FAILURE);
        }
    }

    private List<Task.Run> getOpenRuns() {
        return search.getOpenTasks().stream().map(Task.Run.class::cast).toList();
    }

    private Search.Effect applyJudgement(Task.Run run, Judgement judgement) {
        return search.applyResult(new TaskResult.Ran(run.id(), judgement, ByteString.EMPTY, 0));
    }

    private static BitSet createAllRequests() {
        return BitSet.valueOf(new long[] {0b11});
    }

    /** Crashes the instances in {@code instances}, which are separated by spaces. */
    private static Experiment createExperiment(String instances) {
        List<String> ids = Pattern.compile(" ")
                .splitAsStream(instances)
                .filter(name -> !name.isEmpty())
                .map(name -> "crash:" + name)
                .toList();
        return new Experiment(1, REQUESTS.get(0), FaultSet.parse(ids));
    }
}
