package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.GapMessage;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.StateHeader;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Submission;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.campaign.state.LossyUpgrades;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Evidence;
import org.ldfi.model.GapClosure;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.solver.Finding;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SolverCodec;

/** A finding that one search version has published is in every later status and result, also under another version. */
class UpgradedFindingsTest {
    private static final long TIMEOUT_MS = 600_000;
    private static final long MAX_DURATION_MS = 10 * TIMEOUT_MS;

    private final SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);
    private int formatVersion = CampaignStateMachine.FORMAT_VERSION;

    @ParameterizedTest
    @CsvSource({
        "GUARDED, false, STOP_REASON_CANCELLED",
        "GUARDED, false, STOP_REASON_MAX_DURATION",
        "WHOLE_RUN, false, STOP_REASON_CANCELLED",
        "INFERRED, false, STOP_REASON_CANCELLED",
        "WHOLE_RUN, true, STOP_REASON_MAX_DURATION"
    })
    void aStopAfterAnUpgradeAtAnyEntryKeepsThePublishedFindings(
            SearchOptions.Mode mode, boolean isRealTime, StopReason reason) {
        cluster.awaitEnd(cluster.submit(defineCampaign(mode, isRealTime)), TIMEOUT_MS);

        assertEveryUpgradeKeepsFindings(reason);
    }

    @Test
    void aFindingOfATargetThatExitsIsKept() {
        runCampaignWithExit();

        assertEveryUpgradeKeepsFindings(StopReason.STOP_REASON_CANCELLED);
    }

    /** The failed attempts of earlier formats name only a task of the earlier search. */
    @Test
    @ExpectedFailure
    void aFindingOfATargetThatExitsIsKeptFromALogOfFormat6() {
        runCampaignWithExit();
        formatVersion = 6;

        assertEveryUpgradeKeepsFindings(StopReason.STOP_REASON_CANCELLED);
    }

    @Test
    void everyUpgradeFromFormat6ThatWouldLoseAResultIsIdentified() {
        runCampaignWithExit();
        formatVersion = 6;
        CampaignStateMachine original = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        int lossyCount = 0;

        for (int index = 0; index < cluster.consensus.committed.size(); index++) {
            applyCommittedEntry(original, index, UnaryOperator.identity());
            if (!original.getRunningCampaigns().isEmpty()) {
                CampaignStateMachine upgraded = replayAsOtherVersion(index + 1);
                List<Long> campaignIds = LossyUpgrades.findCampaignsWithUnnamedResults(upgraded);
                applyCommand(upgraded, SearchVersion.CURRENT, 0, Command.newBuilder());
                boolean isLossy = !listFindingIds(upgraded).containsAll(listFindingIds(original))
                        || getStatus(upgraded).getSummary().getExperimentCount()
                                < getStatus(original).getSummary().getExperimentCount();

                assertThat(campaignIds).as("upgrade after entry " + index).hasSize(isLossy ? 1 : 0);
                lossyCount += isLossy ? 1 : 0;
            }
        }

        assertThat(lossyCount).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"5000, 10000, true", "5000, 10001, false", "0, 1000, false"})
    void onlyALogThatEndsSoonAfterASnapshotMayBeOfACleanStop(long snapshotTimeMs, long delayMs, boolean expected) {
        CampaignStateMachine state = new CampaignStateMachine(ArchiveStore.IN_MEMORY);

        applyCommand(state, SearchVersion.CURRENT, snapshotTimeMs + delayMs, Command.newBuilder());

        assertThat(LossyUpgrades.mayHaveStoppedCleanly(state, snapshotTimeMs)).isEqualTo(expected);
    }

    @Test
    void aPackThatExitsBecomesNoFinding() {
        runCampaignWithExit(3, SearchOptions.Mode.GUARDED);

        assertEveryUpgradeKeepsFindings(StopReason.STOP_REASON_CANCELLED);
    }

    @Test
    void anExitThatAwaitsItsConfirmationDoesNotReplaceAConfirmedOne() {
        runCampaignWithSlowAndQuickExit();

        assertEveryUpgradeKeepsFindings(StopReason.STOP_REASON_CANCELLED);
    }

    /** The history of an earlier format does not say which of the exits was repeated. */
    @Test
    void anExitIsKeptFromASnapshotOfFormat6() throws IOException {
        runCampaignWithSlowAndQuickExit();
        List<String> finalIds = listFindingIds(cluster.checker.getState());
        CampaignStateMachine original = new CampaignStateMachine(ArchiveStore.IN_MEMORY);

        for (int index = 0; index < cluster.consensus.committed.size(); index++) {
            applyCommittedEntry(original, index, UpgradedFindingsTest::clearRunsOfFailures);
            if (!original.getRunningCampaigns().isEmpty()) {
                CampaignStateMachine upgraded = restoreAsOtherVersion(original);
                applyCommand(upgraded, SearchVersion.CURRENT, 0, Command.newBuilder());
                assertThat(listFindingIds(upgraded))
                        .as("upgrade after entry " + index)
                        .containsAll(listFindingIds(original))
                        .isSubsetOf(finalIds);
            }
        }
    }

    /** The exit of the complete size needs the only repeat, so the larger one cannot have been confirmed. */
    @Test
    void anExitThatNoRepeatIsLeftForIsNotListedFromASnapshotOfFormat6() throws IOException {
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.createFanOut(3), 2, SearchOptions.Mode.WHOLE_RUN);
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            List<String> faultIds = run.experiment().faults().getIds();
            boolean isPair = faultIds.containsAll(List.of("crash:leaf1.0", "crash:leaf2.0"));
            if (isPair && getStatus(cluster.checker.getState()).getSummary().getCompleteUpTo() < 1) {
                throw TargetException.ofInfrastructure("not ready");
            }
            return isPair || faultIds.contains("crash:leaf0.0") ? Breakage.NO_ANSWER.answer(evidence) : evidence;
        };
        cluster.awaitEnd(cluster.submit(definition.setExperimentDelayMs(100)), TIMEOUT_MS);
        assertThat(CampaignClient.decodeFindings(getStatus(cluster.checker.getState())))
                .filteredOn(finding -> ExitCauses.isExit(finding.cause()))
                .hasSize(2);

        assertEverySnapshotOfFormat6GivesThePublishedFindings();
    }

    /** The snapshot does not show which of two exits its only repeat belongs to. */
    @Test
    @ExpectedFailure
    void anUnconfirmedExitIsNeverListedFromASnapshotOfFormat6() throws IOException {
        runCampaignWithSlowAndQuickExit();

        assertEverySnapshotOfFormat6GivesThePublishedFindings();
    }

    private void assertEverySnapshotOfFormat6GivesThePublishedFindings() throws IOException {
        CampaignStateMachine original = new CampaignStateMachine(ArchiveStore.IN_MEMORY);

        for (int index = 0; index < cluster.consensus.committed.size(); index++) {
            applyCommittedEntry(original, index, UpgradedFindingsTest::clearRunsOfFailures);
            if (!original.getRunningCampaigns().isEmpty()) {
                CampaignStateMachine upgraded = restoreAsOtherVersion(original);
                applyCommand(upgraded, SearchVersion.CURRENT, 0, Command.newBuilder());
                assertThat(listFindingIds(upgraded))
                        .as("upgrade after entry " + index)
                        .containsExactlyInAnyOrderElementsOf(listFindingIds(original));
            }
        }
    }

    @Test
    void anExitInASnapshotIsKeptIfItsConfirmationIsInALogOfFormat6() throws IOException {
        runCampaignWithExit();
        CampaignStateMachine original = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        int index = 0;
        while (original.getRunningCampaigns().isEmpty()
                || original.getCampaign(1)
                        .getSearch()
                        .streamExperiments(0)
                        .noneMatch(run -> ExitCauses.isUnanswered(run.judgement()))) {
            applyCommittedEntry(original, index++, UpgradedFindingsTest::clearRunsOfFailures);
        }
        CampaignStateMachine upgraded = restoreAsOtherVersion(original);

        for (;
                CampaignClient.decodeFindings(getStatus(original)).stream()
                        .noneMatch(finding -> ExitCauses.isExit(finding.cause()));
                index++) {
            applyCommittedEntry(original, index, UpgradedFindingsTest::clearRunsOfFailures);
            applyCommittedEntry(
                    upgraded,
                    index,
                    entry -> entry.setSearchVersion(SearchVersion.CURRENT - 1).setFormatVersion(6));
        }
        applyCommand(upgraded, SearchVersion.CURRENT, 0, Command.newBuilder());

        assertThat(listFindingIds(upgraded)).containsAll(listFindingIds(original));
    }

    private static LogEntry.Builder clearRunsOfFailures(LogEntry.Builder entry) {
        entry.getCommandsBuilderList().stream()
                .filter(Command.Builder::hasReports)
                .flatMap(command -> command.getReportsBuilder().getReportsBuilderList().stream())
                .filter(TaskReport.Builder::hasFailure)
                .forEach(TaskReport.Builder::clearRun);
        return entry;
    }

    private static CampaignStateMachine restoreAsOtherVersion(CampaignStateMachine state) throws IOException {
        ByteArrayOutputStream saved = new ByteArrayOutputStream();
        try (LogStateMachine.Snapshot snapshot = state.takeSnapshot()) {
            snapshot.writeTo(saved);
        }
        InputStream input = new ByteArrayInputStream(saved.toByteArray());
        ByteArrayOutputStream edited = new ByteArrayOutputStream();
        StateHeader.parseDelimitedFrom(input).writeDelimitedTo(edited);
        CampaignRecord.parseDelimitedFrom(input).toBuilder()
                .setSearchVersion(SearchVersion.CURRENT - 1)
                .build()
                .writeDelimitedTo(edited);
        input.transferTo(edited);
        CampaignStateMachine restored = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        restored.restoreSnapshot(new ByteArrayInputStream(edited.toByteArray()));
        return restored;
    }

    /** The smaller set exits only after the larger one has been confirmed. */
    private void runCampaignWithSlowAndQuickExit() {
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.createFanOut(2), 1, SearchOptions.Mode.WHOLE_RUN);
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            List<String> faultIds = run.experiment().faults().getIds();
            if (faultIds.contains("crash:leaf0.0")
                    && listFindingIds(cluster.checker.getState()).size() < 2) {
                throw TargetException.ofInfrastructure("not ready");
            }
            return faultIds.stream().anyMatch(id -> id.startsWith("crash:leaf"))
                    ? Breakage.NO_ANSWER.answer(evidence)
                    : evidence;
        };
        cluster.awaitEnd(cluster.submit(definition.setExperimentDelayMs(100)), TIMEOUT_MS);
    }

    private void runCampaignWithExit() {
        runCampaignWithExit(1, SearchOptions.Mode.WHOLE_RUN);
    }

    private void runCampaignWithExit(int maxFaults, SearchOptions.Mode mode) {
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, maxFaults, mode);
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) ->
                run.experiment().faults().getIds().contains("crash:ratings.0")
                        ? Breakage.NO_ANSWER.answer(evidence)
                        : evidence;
        cluster.awaitEnd(cluster.submit(definition.setExperimentDelayMs(100)), TIMEOUT_MS);
    }

    private void assertEveryUpgradeKeepsFindings(StopReason reason) {
        List<String> finalIds = listFindingIds(cluster.checker.getState());
        assertThat(finalIds).hasSizeGreaterThan(1);

        CampaignStateMachine original = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        for (int index = 0; index < cluster.consensus.committed.size(); index++) {
            applyCommittedEntry(original, index, UnaryOperator.identity());
            if (!original.getRunningCampaigns().isEmpty()) {
                CampaignStateMachine upgraded = replayAsOtherVersion(index + 1);
                applyCommand(upgraded, SearchVersion.CURRENT, 0, Command.newBuilder());
                assertThat(listFindingIds(upgraded)).containsAll(listFindingIds(original));

                applyCommand(upgraded, SearchVersion.CURRENT, MAX_DURATION_MS, createStop(reason));

                assertThat(getStatus(upgraded).getSummary().getStopReason()).isEqualTo(reason);
                assertThat(listFindingIds(upgraded))
                        .as("upgrade after entry " + index)
                        .containsAll(listFindingIds(original))
                        .isSubsetOf(finalIds)
                        .hasSize(getStatus(upgraded).getSummary().getConfirmedFindingCount());
            }
        }
    }

    @Test
    void anEndedCampaignKeepsItsFindingsThroughAResumeAndTwoUpgrades() {
        CampaignDefinition.Builder definition = defineCampaign(SearchOptions.Mode.GUARDED, false);
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getStatus(0).getFindingsCount() > 0, TIMEOUT_MS);
        CampaignStatus cancelled = cluster.call(coordinator -> coordinator.cancelCampaign(
                CancelRequest.newBuilder().setCampaignId(id).build()));
        assertThat(cancelled.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_CANCELLED);
        CampaignStateMachine upgraded = replayAsOtherVersion(cluster.consensus.committed.size());
        SubmitRequest.Builder resume =
                SubmitRequest.newBuilder().setDefinition(definition).setResume(true);

        applyCommand(
                upgraded,
                SearchVersion.CURRENT + 1,
                0,
                Command.newBuilder().setSubmission(Submission.newBuilder().setRequest(resume)));
        assertThat(upgraded.getRunningCampaigns()).hasSize(1);
        applyCommand(upgraded, SearchVersion.CURRENT, 0, createStop(StopReason.STOP_REASON_CANCELLED));

        assertThat(CampaignClient.decodeFindings(getStatus(upgraded)))
                .containsExactlyInAnyOrderElementsOf(CampaignClient.decodeFindings(cancelled));
    }

    /** The run that has shown the gap stays counted, and need not run again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUpgradeKeepsTheOpenAndTheClosedGaps(boolean hasEnded) {
        CampaignDefinition.Builder definition = defineCampaign(SearchOptions.Mode.GUARDED, false);
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getStatus(0).getFindingsCount() > 0, TIMEOUT_MS);
        CampaignContext context = cluster.getTarget("example").campaignsByHost.get("worker-0");
        CoverageGap closed = new CoverageGap("unused-counter", "closed", "", "");
        context.openGap("open", new CoverageGap("unused-counter", "open", "", ""));
        context.closeGap("closed", closed, new GapClosure.Refutation());
        context.openGap("reopened", closed);
        cluster.simulator.runFor(100);
        if (hasEnded) {
            cluster.call(coordinator -> coordinator.cancelCampaign(
                    CancelRequest.newBuilder().setCampaignId(id).build()));
        }
        CampaignStateMachine upgraded = replayAsOtherVersion(cluster.consensus.committed.size());

        applyCommand(
                upgraded,
                SearchVersion.CURRENT,
                0,
                Command.newBuilder()
                        .setSubmission(Submission.newBuilder()
                                .setRequest(SubmitRequest.newBuilder()
                                        .setDefinition(definition)
                                        .setResume(true))));

        assertThat(upgraded.getRunningCampaigns()).hasSize(1);
        assertThat(getStatus(upgraded).getCoverage().getOpenGapsList())
                .extracting(GapMessage::getSubject)
                .containsExactly("open");
    }

    /** The second version repeats every run of the first, with another digest. */
    @Test
    void theRunsOfTwoEarlierVersionsNeedOnlyEqualOutcomes() {
        long id = cluster.submit(defineCampaign(SearchOptions.Mode.GUARDED, false));
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getStatus(0).getFindingsCount() > 0, TIMEOUT_MS);
        CampaignStateMachine upgraded = replayAsOtherVersion(cluster.consensus.committed.size());

        for (CommittedEntry committed : cluster.consensus.committed) {
            SolverCodec.parseMessage(LogEntry.parser(), committed.data()).toBuilder().getCommandsBuilderList().stream()
                    .filter(Command.Builder::hasReports)
                    .forEach(command -> {
                        command.getReportsBuilder().getReportsBuilderList().stream()
                                .filter(report -> report.getResult().hasRan())
                                .map(report -> report.getResultBuilder()
                                        .getRanBuilder()
                                        .getJudgementBuilder())
                                .forEach(judgement -> judgement.setEvidenceDigest(judgement.getEvidenceDigest() + 1));
                        applyCommand(upgraded, SearchVersion.CURRENT + 1, 0, command);
                    });
        }
        applyCommand(upgraded, SearchVersion.CURRENT, 0, Command.newBuilder());

        assertThat(getStatus(upgraded).getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_NONE);
        assertThat(listFindingIds(upgraded)).containsAll(listFindingIds(cluster.checker.getState()));
    }

    @Test
    void anUpgradeDoesNotRestoreFindingsThatADiscoveryHasWithdrawn() {
        long id = cluster.submit(defineCampaign(SearchOptions.Mode.WHOLE_RUN, true));
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getStatus(0).getFindingsCount() > 0, TIMEOUT_MS);

        cluster.checker.clearCountedTasks();
        cluster.getTarget("example").campaignsByHost.get("worker-0").restartSearch("rare", "a call is rare");

        for (boolean hasFindings : List.of(false, true)) {
            cluster.simulator.runUntil(
                    () -> listFindingIds(cluster.checker.getState()).isEmpty() != hasFindings, TIMEOUT_MS);
            CampaignStateMachine upgraded = replayAsOtherVersion(cluster.consensus.committed.size());
            applyCommand(upgraded, SearchVersion.CURRENT, 0, Command.newBuilder());
            assertThat(listFindingIds(upgraded))
                    .containsExactlyInAnyOrderElementsOf(listFindingIds(cluster.checker.getState()));
        }
    }

    private CampaignDefinition.Builder defineCampaign(SearchOptions.Mode mode, boolean isRealTime) {
        CampaignDefinition.Builder definition = cluster.defineCampaign("example", Meshes.EXAMPLE, 2, mode);
        if (mode == SearchOptions.Mode.INFERRED) {
            cluster.checker.comparesWithOracle = false;
            cluster.getTarget("example").delegate = new PlainEmulator(Meshes.EXAMPLE, 0);
            cluster.getTarget("example").probeBehaviour = (host, trace) -> trace;
        }
        if (isRealTime) {
            cluster.checker.comparesWithOracle = false;
            cluster.getTarget("example").behaviour = (run, evidence) -> new Evidence(
                    evidence.passed(), evidence.reason(), null, false, false, evidence.spans(), null, RunNotes.NONE);
        }
        return definition.setExperimentDelayMs(100).setMaxDurationMs(MAX_DURATION_MS);
    }

    private CampaignStateMachine replayAsOtherVersion(int entryCount) {
        CampaignStateMachine state = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        for (int index = 0; index < entryCount; index++) {
            applyCommittedEntry(
                    state,
                    index,
                    entry -> entry.setSearchVersion(SearchVersion.CURRENT - 1).setFormatVersion(formatVersion));
        }
        return state;
    }

    private void applyCommittedEntry(CampaignStateMachine state, int index, UnaryOperator<LogEntry.Builder> editEntry) {
        CommittedEntry committed = cluster.consensus.committed.get(index);
        LogEntry entry = SolverCodec.parseMessage(LogEntry.parser(), committed.data());
        state.applyEntry(
                index + 1, committed.term(), editEntry.apply(entry.toBuilder()).build());
    }

    private static void applyCommand(
            CampaignStateMachine state, long searchVersion, long delayMs, Command.Builder command) {
        state.applyEntry(
                state.getAppliedIndex() + 1,
                0,
                LogEntry.newBuilder()
                        .setFormatVersion(CampaignStateMachine.FORMAT_VERSION)
                        .setSearchVersion(searchVersion)
                        .setTimeMs(state.getTimeMs() + delayMs)
                        .addCommands(command)
                        .build());
    }

    private static Command.Builder createStop(StopReason reason) {
        return Command.newBuilder()
                .setStop(StopProposal.newBuilder().setCampaignId(1).setReason(reason));
    }

    private static CampaignStatus getStatus(CampaignStateMachine state) {
        return state.getCampaign(1).getStatus(state.getTimeMs()).build();
    }

    private static List<String> listFindingIds(CampaignStateMachine state) {
        return CampaignClient.decodeFindings(getStatus(state)).stream()
                .map(Finding::id)
                .toList();
    }
}
