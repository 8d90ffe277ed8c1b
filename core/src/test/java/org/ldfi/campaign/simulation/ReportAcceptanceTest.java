package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.GapMessage;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.campaign.state.Discoveries;
import org.ldfi.campaign.state.FailureWitnesses;
import org.ldfi.campaign.state.StrategyInterceptor;
import org.ldfi.campaign.state.TargetChecks;
import org.ldfi.lineage.graph.proto.ReusableLineage;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.proto.OutcomeCode;
import org.ldfi.solver.proto.RunNotesMessage;
import org.ldfi.solver.proto.TaskMessage;

/** Which reports may decide or retract the verdict on a target that is deployed on the workers' machines. */
class ReportAcceptanceTest extends DeployedTargetTestBase {
    private static final GapMessage LATE_CALL_GAP = GapMessage.newBuilder()
            .setKind("late-call")
            .setMessage("a late call")
            .build();

    @Test
    void aLateFailureOfAMemberRetractsTheVerdict() {
        awaitPass(definePassingCampaign());

        sendReport(toFailure(findCommittedReport(report -> report.getResult().hasRan())));

        assertThat(cluster.getStatus(1).getSummary().getRetractedVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateDiscoveryThatInvalidatesAResultRetractsTheVerdict(boolean isFailure) {
        CampaignDefinition.Builder definition = definePassingCampaign();
        deployVersion(definition, "v1");
        awaitPass(definition);

        sendDiscovery("v1", isFailure);

        CampaignSummary summary = cluster.getStatus(1).getSummary();
        assertThat(summary.getRetractedVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
        assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(summary.hasCompleteUpTo()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiscoveryOfAnotherBuildRestartsNoSearch(boolean isFailure) {
        CampaignDefinition.Builder definition = definePassingCampaign().setExperimentDelayMs(1_000);
        deployVersion(definition, "v2");
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getSearch().getExperimentCount() > 0, TIMEOUT_MS);
        Search search = cluster.getCampaign(id).getSearch();

        sendDiscovery("v1", isFailure);

        assertThat(cluster.getCampaign(id).getSearch()).isSameAs(search);
    }

    @Test
    void aDiscoveryOfARetiredWorkerRestartsNoSearch() {
        long id = cluster.submit(definePassingCampaign().setExperimentDelayMs(1_000));
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getSearch().getExperimentCount() > 0, TIMEOUT_MS);
        cluster.call(coordinator -> coordinator.changeMembership(
                MembershipRequest.newBuilder().setRetireWorkerId("worker-0").build()));
        Search search = cluster.getCampaign(id).getSearch();

        sendDiscovery("", true);

        assertThat(cluster.getCampaign(id).getSearch()).isSameAs(search);
    }

    @Test
    void aResultOfAnEarlierSearchDoesNotCountForTheTaskThatReusesItsId() {
        long id = cluster.submit(definePassingCampaign().setExperimentDelayMs(1_000));
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getSearch().getExperimentCount() > 0, TIMEOUT_MS);
        TaskReport.Builder earlierResult =
                findCommittedReport(report -> report.getResult().hasRan());

        sendDiscovery("", false);

        assertThat(sendReport(earlierResult)).isEqualTo(Disposition.DISPOSITION_DISCARDED);
        assertThat(cluster.getCampaign(id).getSearch().findOpenTask(earlierResult.getTaskId()))
                .isNotNull();
    }

    /** Sends the failure of a counted pass, or else a discovery that invalidates all results. */
    private void sendDiscovery(String targetVersion, boolean isFailure) {
        TaskReport.Builder pass =
                findCommittedReport(report -> report.getResult().hasRan());
        Discovery.Builder discovery = Discovery.newBuilder().setText("text").setTargetVersion(targetVersion);
        if (isFailure) {
            discovery.setFailedExperiment(SolverCodec.parseMessage(TaskMessage.Run.parser(), pass.getRun())
                    .getExperiment());
        } else {
            discovery.setRestartReason("a call is rare");
        }
        sendReport(TaskReport.newBuilder()
                .setCampaignId(1)
                .setTaskId(Discoveries.TASK_ID)
                .addDiscoveries(discovery));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGapThatNoResultCarriesPreventsTheVerdict(boolean restartsSearch) {
        long id = cluster.submit(definePassingCampaign().setExperimentDelayMs(1_000));
        TaskReport.Builder report = TaskReport.newBuilder()
                .setCampaignId(id)
                .setTaskId(Discoveries.TASK_ID)
                .addDiscoveries(Discovery.newBuilder().setText("gap").setGap(LATE_CALL_GAP));
        if (restartsSearch) {
            report.addDiscoveries(Discovery.newBuilder().setText("restart").setRestartReason("one copy"));
        }

        sendReport(report);

        cluster.awaitEnd(id, 10 * TIMEOUT_MS);
        assertThat(cluster.getStatus(id).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(cluster.getStatus(id).getCoverage().getOpenGapsList()).containsExactly(LATE_CALL_GAP);
    }

    /** If it did not, it could resume the campaign alone or, as the next leader, restore the verdict. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCoordinatorThatHasLostTheSearchSeesARetractionAtTheSameEntry(boolean isDiscovery)
            throws ReflectiveOperationException {
        CampaignDefinition.Builder definition = definePassingCampaign();
        deployVersion(definition, "v1");
        awaitPass(definition);
        if (isDiscovery) {
            sendDiscovery("v1", true);
        } else {
            TaskReport.Builder copy =
                    findCommittedReport(report -> report.getResult().hasRan());
            copy.getResultBuilder().getRanBuilder().getJudgementBuilder().setEvidenceDigest(7);
            sendReport(copy);
        }
        CampaignStateMachine intact = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        CampaignStateMachine exhausted = new CampaignStateMachine(ArchiveStore.IN_MEMORY, () -> {});
        boolean isRecorded = false;

        for (LogEntry entry : listEntries()) {
            boolean isSubmitted = !exhausted.getCampaigns().isEmpty();
            Stream.of(intact, exhausted)
                    .forEach(state -> state.applyEntry(state.getAppliedIndex() + 1, entry.getTerm(), entry));
            if (!isSubmitted && !exhausted.getCampaigns().isEmpty()) {
                StrategyInterceptor.interceptStrategy(exhausted.getCampaign(1), method -> {
                    throw new OutOfMemoryError("injected failure");
                });
            }
            isRecorded |= entry.getCommandsList().stream()
                    .anyMatch(command -> command.getEndPart().getIsLast());
            if (isRecorded) {
                assertThat(exhausted.getCampaign(1).getStatus(0).build())
                        .isEqualTo(intact.getCampaign(1).getStatus(0).build());
            }
        }

        assertThat(exhausted.getCampaign(1).hasLostSearch()).isTrue();
        assertThat(exhausted.getCampaign(1).getStatus(0).getSummary().getRetractedVerdict())
                .isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @Test
    void aLateGapRetractsTheVerdict() {
        awaitPass(definePassingCampaign());

        sendReport(TaskReport.newBuilder()
                .setCampaignId(1)
                .setTaskId(Discoveries.TASK_ID)
                .addDiscoveries(Discovery.newBuilder().setText("gap").setGap(LATE_CALL_GAP)));

        CampaignSummary summary = cluster.awaitEnd(1, TIMEOUT_MS);
        assertThat(summary.getRetractedVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
        assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_UNTESTED);
        assertThat(summary.getCompleteUpTo()).isZero();
        assertThat(cluster.getStatus(1).getCoverage().getOpenGapsList()).containsExactly(LATE_CALL_GAP);
    }

    @Test
    void aLateFailureOfARetiredWorkerIsRefused() {
        awaitPass(definePassingCampaign());
        cluster.call(coordinator -> coordinator.changeMembership(
                MembershipRequest.newBuilder().setRetireWorkerId("worker-0").build()));

        assertThat(sendReport(toFailure(
                        findCommittedReport(report -> report.getResult().hasRan()))))
                .isEqualTo(Disposition.DISPOSITION_DISCARDED);
        assertThat(cluster.getStatus(1).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateResultOfABuildWithoutTheExpectedVersionIsRefused(boolean isPass) {
        CampaignDefinition.Builder definition = definePassingCampaign();
        deployVersion(definition, "v1");
        awaitPass(definition);
        TaskReport.Builder pass =
                findCommittedReport(report -> report.getResult().hasRan());
        pass.getResultBuilder()
                .getRanBuilder()
                .getJudgementBuilder()
                .clearTargetVersion()
                .setEvidenceDigest(7);

        assertThat(sendReport(isPass ? pass : toFailure(pass))).isEqualTo(Disposition.DISPOSITION_WRONG_VERSION);
        assertThat(cluster.getStatus(1).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @Test
    void aLateProbeThatItsWorkerCouldNotRunRetractsNothing() {
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED);
        cluster.getTarget("example").probeBehaviour = (host, trace) -> trace;
        cluster.awaitEnd(cluster.submit(definition.setExperimentDelayMs(500)), 10 * TIMEOUT_MS);

        sendReport(toFailure(findCommittedProbe()));

        assertThat(cluster.getStatus(1).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOfAProbeIsADuplicateOnlyIfItAgrees(boolean hasEnded) {
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED);
        cluster.getTarget("example").probeBehaviour = (host, trace) -> trace;
        long id = cluster.submit(definition.setExperimentDelayMs(500));
        Search search = cluster.getCampaign(id).getSearch();
        cluster.simulator.runUntil(
                () -> search.streamExperiments(0)
                        .anyMatch(run -> run.experiment().isProbe()),
                TIMEOUT_MS);
        if (hasEnded) {
            cluster.awaitEnd(id, 10 * TIMEOUT_MS);
        }

        assertThat(sendReport(findCommittedProbe())).isEqualTo(Disposition.DISPOSITION_DUPLICATE);
        assertThat(sendReport(toFailure(findCommittedProbe()))).isEqualTo(Disposition.DISPOSITION_DISCARDED);
        assertThat(cluster.getCampaign(id).isRunning()).isEqualTo(!hasEnded);
    }

    @Test
    void nondeterminismInAControlRunEndsTheCampaign() {
        long id = cluster.submit(definePassingCampaign().setExperimentDelayMs(1_000));
        cluster.simulator.runUntil(
                () -> cluster.getCampaign(id).getTargetChecks().hasPassed(), TIMEOUT_MS);
        TaskReport.Builder control =
                findCommittedReport(report -> report.getResult().hasRan()).setTaskId(TargetChecks.CONTROL_TASK_ID);
        control.getResultBuilder()
                .setTaskId(TargetChecks.CONTROL_TASK_ID)
                .getRanBuilder()
                .getJudgementBuilder()
                .setNondeterminism("a cache differs");

        sendReport(control.setControl(control.getResult().getRan().getJudgement()));

        CampaignSummary summary = cluster.awaitEnd(id, TIMEOUT_MS);
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_NONDETERMINISTIC);
        assertThat(summary.getStopMessage()).contains("a cache differs");
    }

    @Test
    void aTargetThatExitsOnlyOnOneMachineGivesNoFinding() {
        cluster.addWorker(1);
        SimulatedWorker healthy = cluster.addWorker(1);
        healthy.machine = "other";
        healthy.taskTimeMs = () -> 500;
        healthy.restart();
        cluster.simulator.runFor(1_000);

        assertPassesIfOnlyOneWorkerIsHealthy(healthy);
    }

    @Test
    void aTargetThatExitsOnlyOnOneWorkerGivesNoFinding() {
        assertPassesIfOnlyOneWorkerIsHealthy(cluster.getWorker("worker-1"));
    }

    @Test
    void oneExitOfTheHealthyTargetDoesNotLetABrokenWorkerDecide() {
        CampaignDefinition.Builder definition = definePassingCampaign();
        AtomicBoolean hasExited = new AtomicBoolean();
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            if (run.host().equals("worker-1")) {
                return Breakage.VIOLATION.answer(evidence);
            }
            return hasExited.getAndSet(true) ? evidence : Breakage.NO_ANSWER.answer(evidence);
        };

        awaitPass(definition);
    }

    @Test
    void aFailureOfAWithdrawnTaskHasAWitness() {
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("fan-out", Meshes.createFanOut(3), 1, SearchOptions.Mode.GUARDED);
        Experiment guess = new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("crash:leaf0.0")));
        // The first round of a large cluster has the guesses whose evidence was incomplete.
        definition
                .getSearchOptionsBuilder()
                .setWorkerCount(200)
                .addWarmStart(SolverCodec.encodeExperiment(guess))
                .setWarmLineage(ReusableLineage.newBuilder()
                        .addIncompleteGuessIndexes(0)
                        .build()
                        .toByteString());
        cluster.checker.comparesWithOracle = false;
        // Plain evidence ends the guarded search, which withdraws the task of the guess.
        cluster.getTarget("fan-out").behaviour = (run, evidence) -> {
            if (run.experiment().equals(guess)) {
                throw TargetException.ofInfrastructure("no port is free");
            }
            return new Evidence(true, null, null, false, false, evidence.spans());
        };
        long id = cluster.submit(definition.setExperimentDelayMs(1_000));
        Search search = cluster.getCampaign(id).getSearch();
        Task.Run task = search.getOpenTasks().stream()
                .map(Task.Run.class::cast)
                .filter(run -> run.experiment().equals(guess))
                .findFirst()
                .orElseThrow();
        cluster.simulator.runUntil(() -> search.findOpenTask(task.id()) == null, TIMEOUT_MS);
        TaskReport.Builder report = findCommittedReport(pass -> pass.getResult().hasRan())
                .setTaskId(task.id())
                .setRun(SolverCodec.encodeRun(task).toByteString());

        assertThat(sendReport(toFailure(report))).isEqualTo(Disposition.DISPOSITION_COUNTED);
        assertThat(cluster.getCampaign(id).getWitnesses().findWitness(FailureWitnesses.computeKey(guess)))
                .isNotNull();
    }

    @Test
    void aCopyThatMakesASetFlakyIsAcknowledgedAsAConflict() {
        long id = cluster.submit(definePassingCampaign().setExperimentDelayMs(1_000));
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getSearch().getExperimentCount() > 0, TIMEOUT_MS);
        TaskReport.Builder copy =
                toFailure(findCommittedReport(report -> report.getResult().hasRan()));
        copy.getResultBuilder().getRanBuilder().getJudgementBuilder().setNotes(RunNotesMessage.getDefaultInstance());

        assertThat(sendReport(copy)).isEqualTo(Disposition.DISPOSITION_CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLimitInTheFirstReportOfAnotherBuildEndsNoCampaign(int minFaultCount) {
        CampaignDefinition.Builder definition = cluster.defineDeployedCampaign(
                        "example", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(100);
        definition.getTargetBuilder().setVersion("v2");
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            boolean isStale = run.host().equals("worker-2");
            if (isStale && run.experiment().faults().size() >= minFaultCount) {
                throw new LimitExceededException("the answer of v1 has too many spans");
            }
            return new Evidence(
                    evidence.passed(), evidence.reason(), isStale ? "v1" : "v2", true, true, evidence.spans());
        };
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(
                () -> cluster.getTarget("example").runs.stream()
                        .anyMatch(run -> run.experiment().faults().size() > 0),
                TIMEOUT_MS);

        cluster.addWorker(1);

        assertThat(cluster.awaitEnd(id, TIMEOUT_MS).getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
        assertThat(cluster.getStatus(id).getNoticesList()).anyMatch(notice -> notice.contains("worker-2 was left out"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLimitThatEveryWorkerExceedsEndsTheCampaign(int minFaultCount) {
        CampaignDefinition.Builder definition = definePassingCampaign();
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            if (run.experiment().faults().size() >= minFaultCount) {
                throw new LimitExceededException("the answer has too many spans");
            }
            return evidence;
        };

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS);

        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_LIMIT_EXCEEDED);
        assertThat(summary.getStopMessage()).isEqualTo("the answer has too many spans");
    }

    @Test
    void aLimitThatOnlyALeftOutWorkerExceedsEndsNoCampaign() {
        CampaignDefinition.Builder definition = definePassingCampaign().setExperimentDelayMs(1_000);
        definition.getTargetBuilder().setVersion("worker-1");
        cluster.getTarget("example").behaviour =
                (run, evidence) -> new Evidence(true, null, run.host(), true, true, evidence.spans());
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(
                () -> !cluster.getCampaign(id).getStatus(0).getNoticesList().isEmpty(), TIMEOUT_MS);
        TaskReport.Builder report = TaskReport.newBuilder()
                .setCampaignId(id)
                .setTaskId(cluster.getCampaign(id)
                        .getSearch()
                        .getOpenTasks()
                        .iterator()
                        .next()
                        .id());
        report.getFailureBuilder().setKind(FailureKind.FAILURE_KIND_LIMIT_EXCEEDED);
        report.getControlBuilder().setOutcome(OutcomeCode.OUTCOME_PASS).setTargetVersion("worker-0");

        sendReport(report);

        assertThat(cluster.awaitEnd(id, TIMEOUT_MS).getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @Test
    void copiesOfOneFailedAttemptDoNotLetAnotherWorkerConfirmItsOwnFailure() {
        CampaignDefinition.Builder definition = definePassingCampaign().setExperimentDelayMs(1_000);
        Set<String> failedHosts = new HashSet<>();
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            if (failedHosts.add(run.host())) {
                throw TargetException.ofInfrastructure("no port is free");
            }
            return evidence;
        };
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(
                () -> !cluster.getCampaign(id)
                        .getTargetChecks()
                        .getProblem("worker-0")
                        .isEmpty(),
                TIMEOUT_MS);

        for (int copy = 0; copy < 3; copy++) {
            sendReport(findCommittedReport(
                    report -> report.getFailure().getWorker().getWorkerId().equals("worker-0")));
        }

        WorkerIdentity witness =
                WorkerIdentity.newBuilder().setWorkerId("worker-1").build();
        assertThat(cluster.getCampaign(id)
                        .getWitnesses()
                        .mayConfirm(witness, witness, cluster.checker.getState().getMembership(), 0))
                .isFalse();
    }

    @Test
    void aFirstResultThatArrivesAfterACancellationIsDiscarded() {
        CampaignDefinition.Builder definition = definePassingCampaign();
        deployVersion(definition, "v1");
        awaitPass(definition);
        definition
                .setSubmissionKey("cancelled")
                .setExperimentDelayMs(TIMEOUT_MS)
                .getTargetBuilder()
                .clearVersion();
        long id = cluster.submit(definition);
        cluster.call(coordinator -> coordinator.cancelCampaign(
                CancelRequest.newBuilder().setCampaignId(id).build()));

        assertThat(sendReport(findCommittedReport(report -> report.getResult().hasRan())
                        .setCampaignId(id)))
                .isEqualTo(Disposition.DISPOSITION_DISCARDED);
    }

    @Test
    void aRepeatedKeyWithAnotherTargetVersionIsRefused() {
        CampaignDefinition.Builder definition = definePassingCampaign();
        deployVersion(definition, "v1");
        awaitPass(definition);
        assertThat(cluster.submit(definition)).isEqualTo(1);

        deployVersion(definition, "v2");

        assertThatThrownBy(() -> cluster.submit(definition)).hasMessageContaining("has the version 'v1'");
    }

    @Test
    void controlRunsGetASlotBesideBatchesOfCheapExperiments() {
        for (int index = 0; index < 4; index++) {
            cluster.addWorker(1);
        }
        cluster.checker.comparesWithOracle = false;
        long largeId =
                cluster.submit(cluster.defineCampaign("large", Meshes.createFanOut(30), 3, SearchOptions.Mode.WHOLE_RUN)
                        .setExperimentDelayMs(20));
        cluster.simulator.runFor(3_000);

        long id = cluster.submit(
                cluster.defineDeployedCampaign("short", Meshes.createFanOut(1), 0, SearchOptions.Mode.WHOLE_RUN));
        cluster.simulator.runFor(3_000);

        assertThat(cluster.getStatus(id).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
        assertThat(cluster.getCampaign(largeId).isRunning()).isTrue();
    }

    /** The pause is shorter than the eviction timeout, so the healthy worker stays a member. */
    private void assertPassesIfOnlyOneWorkerIsHealthy(SimulatedWorker healthy) {
        CampaignDefinition.Builder definition = definePassingCampaign();
        cluster.getTarget("example").behaviour = (run, evidence) ->
                run.host().equals(healthy.host) || run.experiment().faults().size() == 0
                        ? evidence
                        : Breakage.NO_ANSWER.answer(evidence);
        healthy.getProcess().pause(6_500);

        awaitPass(definition);
    }

    private void deployVersion(CampaignDefinition.Builder definition, String version) {
        definition.getTargetBuilder().setVersion(version);
        cluster.getTarget("example").behaviour =
                (run, evidence) -> new Evidence(true, null, version, true, true, evidence.spans());
    }

    private void awaitPass(CampaignDefinition.Builder definition) {
        assertThat(cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS).getVerdict())
                .isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    private TaskReport.Builder findCommittedProbe() {
        return findCommittedReport(report -> SolverCodec.parseMessage(TaskMessage.Run.parser(), report.getRun())
                        .getExperiment()
                        .getProbeId()
                > 0);
    }

    private TaskReport.Builder findCommittedReport(Predicate<TaskReport> predicate) {
        return listEntries().stream()
                .flatMap(entry -> entry.getCommandsList().stream())
                .flatMap(command -> command.getReports().getReportsList().stream())
                .filter(predicate.and(report -> report.getTaskId() != TargetChecks.CONTROL_TASK_ID))
                .findFirst()
                .orElseThrow()
                .toBuilder();
    }

    /** Turns {@code pass} into a failure, whose control run has the judgement of that pass. */
    private static TaskReport.Builder toFailure(TaskReport.Builder pass) {
        return pass.setControl(pass.getResult().getRan().getJudgement())
                .clearIsCompressed()
                .setResult(
                        SolverCodec.encodeResult(SearchWorker.reduceTargetFailure(pass.getTaskId(), "no answer", 0)));
    }
}
