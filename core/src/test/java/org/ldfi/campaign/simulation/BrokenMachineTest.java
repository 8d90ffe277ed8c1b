package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.model.Evidence;
import org.ldfi.model.Outcome;
import org.ldfi.model.TargetException;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.CountedExperimentMessage;

/** The checker compares every verdict and finding of these tests with the oracle. */
class BrokenMachineTest {
    private static final Set<String> BROKEN_HOSTS = Set.of("worker-0", "worker-2", "worker-4");

    private final SimulatedCluster cluster = SimulatedCluster.start(6, CoordinatorOptions.DEFAULT);
    private final CampaignDefinition.Builder definition =
            cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.WHOLE_RUN);
    private final SimulatedTarget target = cluster.getTarget("example");

    @ParameterizedTest
    @CsvSource({"NO_ANSWER, 0", "NO_ANSWER, 20", "NO_OUTCOME, 0", "NO_OUTCOME, 20", "VIOLATION, 0", "VIOLATION, 20"})
    void halfOfTheMachinesMayBreakWithoutChangingTheAnswer(Breakage breakage, int healthyRunCount) {
        target.behaviour = (run, evidence) -> BROKEN_HOSTS.contains(run.host()) && target.runs.size() > healthyRunCount
                ? breakage.answer(evidence)
                : evidence;
        long id = cluster.submit(definition);

        assertThat(cluster.awaitEnd(id, 60_000).getCompleteUpTo()).isEqualTo(2);
        assertThat(cluster.getStatus(id).getNoticesList())
                .hasSize(BROKEN_HOSTS.size())
                .allMatch(notice -> BROKEN_HOSTS.stream().anyMatch(host -> notice.contains(host + " was left out")));
    }

    @ParameterizedTest
    @CsvSource({"NO_ANSWER", "NO_OUTCOME", "VIOLATION"})
    void anOutageOfEveryMachineStallsTheCampaignAndCountsAgainstNoFaultSet(Breakage breakage) {
        target.behaviour = (run, evidence) -> target.runs.size() > 20 ? breakage.answer(evidence) : evidence;
        long id = cluster.submit(definition);

        cluster.simulator.runFor(60_000);
        assertThat(cluster.getStatus(id).hasStall()).isTrue();

        target.behaviour = (run, evidence) -> evidence;
        assertThat(cluster.awaitEnd(id, 60_000).getCompleteUpTo()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 5", "false, 1", "false, 5"})
    void anOutageThatBeginsDuringAProbeTeachesNothing(boolean runsSessionsInOrder, int healthyTraceCount) {
        int[] traceCount = {0};
        target.runsSessionsInOrder = runsSessionsInOrder;
        target.probeBehaviour =
                (host, trace) -> ++traceCount[0] > healthyTraceCount ? Breakage.VIOLATION.answer(trace) : trace;
        target.behaviour =
                (run, evidence) -> traceCount[0] > healthyTraceCount ? Breakage.VIOLATION.answer(evidence) : evidence;
        long id = submitWithProbes();

        cluster.simulator.runFor(60_000);
        assertThat(cluster.getStatus(id).hasStall()).isTrue();

        target.probeBehaviour = (host, trace) -> trace;
        target.behaviour = (run, evidence) -> evidence;
        assertThat(cluster.awaitEnd(id, 60_000).getCompleteUpTo()).isEqualTo(2);
        assertThat(cluster.getStatus(id).getNoticesList()).allMatch(notice -> notice.contains("left out"));
    }

    @Test
    void aTargetThatFailedToStartIsLoadedAgain() {
        target.failsToStart = true;
        long id = cluster.submit(definition);
        cluster.simulator.runFor(30_000);
        assertThat(cluster.getStatus(id).getStall().getReason()).contains("already in use");

        target.failsToStart = false;

        assertThat(cluster.awaitEnd(id, 60_000).getCompleteUpTo()).isEqualTo(2);
    }

    @Test
    void aProbeCarriesItsOwnControlRun() {
        int[] traceCount = {0};
        deployVersions("", null);
        target.probeBehaviour = (host, trace) -> {
            traceCount[0]++;
            return new Evidence(trace.passed(), trace.reason(), "new", true, true, trace.spans());
        };

        awaitStatus(submitWithProbes());

        long failureCount = target.runs.stream()
                .filter(run -> target.replayExperiment(run.experiment()).outcome() != Outcome.PASS)
                .count();
        assertThat(traceCount[0]).isPositive();
        assertThat(target.runs.stream()
                        .filter(run -> run.experiment().faults().size() == 0)
                        .count())
                .isLessThanOrEqualTo(failureCount + target.requests.size() + cluster.workers.size());
    }

    @Test
    void aTargetThatNeverAnswersIsNoFindingAndTheSpentBudgetNamesIt() {
        target.behaviour = (run, evidence) -> Breakage.NO_ANSWER.answer(evidence);
        long id = cluster.submit(definition.setMaxDurationMs(20_000));

        assertThat(cluster.awaitEnd(id, 21_000).getStopMessage())
                .contains("with no faults, the target exited", "remedy");
        assertThat(cluster.getStatus(id).getFindingsList()).isEmpty();
    }

    @Test
    void aViolationWithNoFaultsOnEveryMachineIsAFinding() {
        cluster.checker.comparesWithOracle = false;
        target.behaviour = (run, evidence) -> Breakage.VIOLATION.answer(evidence);
        long id = cluster.submit(definition);

        assertThat(cluster.awaitEnd(id, 20_000).getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
        CampaignStatus status = cluster.getStatus(id);
        assertThat(CampaignClient.decodeFindings(status))
                .singleElement()
                .matches(finding -> finding.experiment().faults().size() == 0);
        assertThat(status.getNoticesList()).noneMatch(notice -> notice.contains("left out"));
    }

    @Test
    void aTimeoutDuringTheWorkersOwnStallNeverCountsAgainstTheTarget() {
        target.behaviour = (run, evidence) -> {
            if (run.experiment().faults().size() == 1
                    && target.findRuns(run.experiment()).size() <= 12) {
                cluster.getWorker(run.host()).getProcess().stall(2_500);
                throw new TargetException("the target gave no answer within 2000 ms");
            }
            return evidence;
        };

        assertThat(cluster.awaitEnd(cluster.submit(definition), 60_000).getCompleteUpTo())
                .isEqualTo(2);
    }

    /** With no fault to inject, one worker runs the only experiment, so only control runs show the other versions. */
    @ParameterizedTest
    @CsvSource({"0, old, 0", "5, old, 0", "0, old, 2", "3, , 0", "0, , 2"})
    void oneWorkerWithAnotherVersionPreventsTheVerdict(int staleIndex, String staleVersion, int maxFaults) {
        deployVersions("worker-" + staleIndex, staleVersion);
        definition.getSearchOptionsBuilder().setMaxFaults(maxFaults).setMaxCrashes(maxFaults);

        CampaignStatus status = awaitStatus(cluster.submit(definition));

        assertThat(status.getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(status.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_MIXED_VERSIONS);
        assertThat(status.getSummary().getStopMessage())
                .contains(
                        "worker-" + staleIndex,
                        staleVersion == null ? "no version" : "'old'",
                        "'new'",
                        "--target-version");
    }

    @Test
    void aChosenVersionLeavesOutTheOtherWorkersAndNamesThem() {
        deployVersions("worker-0", "old");
        definition.getTargetBuilder().setVersion("new");

        CampaignStatus status = awaitStatus(cluster.submit(definition));

        assertThat(status.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
        assertThat(status.getNoticesList()).singleElement().asString().contains("worker-0 was left out", "'old'");
    }

    @ParameterizedTest
    @CsvSource({"true, new, 20000", "true, '', 320000", "false, '', 320000"})
    void aWorkerThatHangsDelaysTheVerdictUntilATimeoutAndIsNamed(
            boolean reportsVersion, String chosenVersion, long timeoutMs) {
        if (reportsVersion) {
            deployVersions("", null);
        }
        definition.getTargetBuilder().setVersion(chosenVersion);
        cluster.workers.get(3).taskTimeMs = () -> 10_000_000;
        long id = cluster.submit(definition);

        assertThat(cluster.awaitEnd(id, timeoutMs).getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);

        assertThat(cluster.getStatus(id).getNoticesList())
                .singleElement()
                .asString()
                .contains("worker-3 was left out", "unknown");
    }

    @Test
    void anOverdueWorkerWithAnotherVersionContributesNoResultToTheVerdict() {
        deployVersions("worker-3", "old");
        cluster.workers.get(3).taskTimeMs = () -> 400_000;
        long id = cluster.submit(definition);
        cluster.awaitEnd(id, 320_000);
        CampaignStatus status = cluster.getStatus(id);

        cluster.simulator.runFor(600_000);

        assertThat(status.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
        assertThat(cluster.getStatus(id).getSummary()).isEqualTo(status.getSummary());
        assertThat(PromiseChecker.readSection(cluster.getCampaign(id), ExportSection.EXPORT_SECTION_EXPERIMENTS))
                .map(item -> SolverCodec.parseMessage(CountedExperimentMessage.parser(), item)
                        .getJudgement()
                        .getTargetVersion())
                .containsOnly("new");
    }

    @Test
    void noVerdictIsIssuedIfOnlyAnOverdueWorkerHasTheChosenVersion() {
        deployVersions("worker-3", "old");
        cluster.workers.get(3).taskTimeMs = () -> 10_000_000;
        definition.getTargetBuilder().setVersion("old");
        long id = cluster.submit(definition);

        cluster.simulator.runFor(120_000);

        assertThat(cluster.getCampaign(id).isRunning()).isTrue();
        assertThat(cluster.getStatus(id).getSummary().getExperimentCount()).isZero();
    }

    @Test
    void theControlRunsOfAConcludedCampaignPrecedeTheTasksOfAnother() {
        cluster.submit(cluster.defineCampaign("large", Meshes.createFanOut(200), 1, SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(2_000));
        cluster.simulator.runFor(3_000);
        definition.getSearchOptionsBuilder().setMaxFaults(0).setMaxCrashes(0);

        assertThat(awaitStatus(cluster.submit(definition)).getNoticesList()).isEmpty();
        assertThat(target.runs.stream().map(SimulatedTarget.Run::host).distinct())
                .hasSameSizeAs(cluster.workers);
    }

    @Test
    void aSelfContainedTargetGetsNoControlRuns() {
        definition.getTargetBuilder().setIsSelfContained(true);

        awaitStatus(cluster.submit(definition));

        assertThat(target.runs)
                .filteredOn(run -> run.experiment().faults().size() == 0)
                .hasSameSizeAs(target.requests);
    }

    private long submitWithProbes() {
        definition
                .getSearchOptionsBuilder()
                .setMode(SearchOptions.Mode.GUARDED.name())
                .setPacking(SearchOptions.Packing.ON.name());
        return cluster.submit(definition);
    }

    private CampaignStatus awaitStatus(long id) {
        cluster.awaitEnd(id, 20_000);
        return cluster.getStatus(id);
    }

    private void deployVersions(String staleHost, String staleVersion) {
        cluster.checker.comparesWithOracle = false;
        target.behaviour = (run, evidence) -> new Evidence(
                evidence.passed(),
                evidence.reason(),
                run.host().equals(staleHost) ? staleVersion : "new",
                true,
                true,
                evidence.spans());
    }
}
