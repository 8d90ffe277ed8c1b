package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.EndPart;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.ListReply;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.SectionPage;
import org.ldfi.campaign.proto.StateHeader;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.campaign.state.LossyUpgrades;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.model.Evidence;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.solver.FailingSetCodec;
import org.ldfi.solver.Finding;
import org.ldfi.solver.RequestTable;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Replays a committed log as another search version would, which cannot interpret its tasks. */
class EndRecordTest {
    private static final int SEED_COUNT = 100;
    private static final long TIMEOUT_MS = 600_000;

    private final SimulatedCluster cluster = SimulatedCluster.start(1, CoordinatorOptions.DEFAULT);

    @Test
    void anotherSearchVersionHasTheSameStatusAndExportAfterRandomFaults() {
        LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(EndRecordTest::runScenario)
                .forEach(original -> {
                    CampaignStateMachine replayed = replayLog(original, entry -> {});

                    assertThat(describeCampaigns(replayed)).isEqualTo(describeCampaigns(original.checker.getState()));
                });
    }

    @Test
    void aLogWithoutEndRecordsGivesTheSameVerdictsAndFindingsAfterRandomFaults() {
        LongStream.range(0, SEED_COUNT).parallel().forEach(index -> {
            SimulatedCluster original = runScenario(2 * index);
            CampaignStateMachine replayed = replayLog(original, EndRecordTest::convertToFormat3);

            for (Campaign campaign : original.checker.getState().getCampaigns()) {
                assertThat(describeAnswer(replayed.getCampaign(campaign.getId())))
                        .as("seed " + 2 * index)
                        .isEqualTo(describeAnswer(campaign));
                if (!replayed.getCampaign(campaign.getId()).getStatus(0).getIsReconstructed()) {
                    assertThat(describeExport(replayed.getCampaign(campaign.getId())))
                            .as("seed " + 2 * index)
                            .isEqualTo(describeExport(campaign));
                }
            }
        });
    }

    @Test
    void aCancellationIsAcknowledgedOnlyOnceAnotherSearchVersionCanReplayIt() {
        CampaignStatus acknowledged = cancelAfterFirstFinding();

        CampaignStatus.Builder replayed =
                replayLog(cluster, entry -> {}).getCampaign(1).getStatus(0);

        assertThat(replayed.getSummary()).isEqualTo(acknowledged.getSummary());
        assertThat(replayed.getFindingsList()).isNotEmpty().isEqualTo(acknowledged.getFindingsList());
    }

    @Test
    void aListNeverShowsLessThanAnEarlierOneWhileAnEndIsRecorded() {
        long id = cluster.submit(defineCampaign("example", 2).setExperimentDelayMs(100));
        cluster.simulator.runUntil(
                () -> cluster.getCampaign(id).getStatus(0).getSummary().getCompleteUpTo() == 1, TIMEOUT_MS);
        List<CompletableFuture<ListReply>> replies = new ArrayList<>();
        // These reads meet the end before its record.
        cluster.simulator.runUntil(
                () -> {
                    if (cluster.getCampaign(id).isEndPending() && replies.size() < 100) {
                        replies.add(
                                cluster.getLeader().getCoordinator().listCampaigns(ListRequest.getDefaultInstance()));
                    }
                    return !cluster.getCampaign(id).isRunning()
                            && !cluster.getCampaign(id).isEndPending();
                },
                TIMEOUT_MS);
        cluster.simulator.runFor(1_000);

        assertThat(replies)
                .isNotEmpty()
                .allSatisfy(reply -> assertThat(reply.getNow(ListReply.getDefaultInstance())
                                .getCampaigns(0)
                                .getCompleteUpTo())
                        .isPositive());
    }

    @Test
    void anExportOfSeveralPartsIsAdoptedWhole() {
        CampaignDefinition.Builder definition = defineCampaign("example", 2);
        var requests = RequestTable.decodeRequests(definition.getSearchOptions().getRequestTable()).stream()
                .map(request -> {
                    var attributes = new TreeMap<>(request.attributes());
                    attributes.put("zzz", "x".repeat(50_000));
                    return new Request(attributes);
                });
        definition.getSearchOptionsBuilder().setRequestTable(RequestTable.encodeRequests(requests.iterator()));
        cluster.checker.comparesWithOracle = false;
        cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS);

        assertThat(cluster.getCampaign(1).getStoredBytes()).isGreaterThan(5 << 20);
        assertThat(describeCampaigns(replayLog(cluster, entry -> {})))
                .isEqualTo(describeCampaigns(cluster.checker.getState()));
    }

    @Test
    void anEndRecordSurvivesRepeatedPartsAndASnapshotAfterEach() throws IOException {
        cancelAfterFirstFinding();
        List<LogEntry> recordEntries = new ArrayList<>();
        CampaignStateMachine state = replayLog(cluster, entry -> {
            if (entry.getCommandsList().stream().anyMatch(Command::hasEndPart)) {
                recordEntries.add(entry.build());
                entry.clearCommands();
            }
        });
        LogEntry entry = recordEntries.get(0);
        EndPart whole = entry.getCommandsList().stream()
                .filter(Command::hasEndPart)
                .findFirst()
                .orElseThrow()
                .getEndPart();
        List<EndPart> parts = new ArrayList<>();
        for (SectionPage page : whole.getPagesList()) {
            parts.add(whole.toBuilder()
                    .clearIsLast()
                    .clearRecord()
                    .clearPages()
                    .addPages(page)
                    .build());
        }
        parts.add(whole.toBuilder().clearPages().build());

        for (EndPart part : parts) {
            Command command = Command.newBuilder().setEndPart(part).build();
            state.applyEntry(
                    state.getAppliedIndex() + 1,
                    entry.getTerm(),
                    entry.toBuilder()
                            .clearCommands()
                            .addCommands(command)
                            .addCommands(command)
                            .build());
            state = copyThroughSnapshot(state, record -> {});
        }

        assertThat(describeCampaigns(state)).isEqualTo(describeCampaigns(cluster.checker.getState()));
    }

    @Test
    void aLogWithoutEndRecordsKeepsMoreCampaignsThanMayRunAtOnce() {
        for (int index = 0; index < 104; index++) {
            long id = cluster.submit(defineCampaign("night-" + index, 0));
            cluster.simulator.runUntil(() -> !cluster.getCampaign(id).isRunning(), TIMEOUT_MS);
        }

        assertThat(replayLog(cluster, EndRecordTest::convertToFormat3).getCampaigns())
                .hasSize(104)
                .allMatch(campaign -> campaign.getStatus(0).getSummary().getVerdict() == Verdict.VERDICT_NO_BUG);
    }

    @Test
    void aVerdictWhoseOnlyFindingCameFromFailedAttemptsIsSearchedAgain() {
        CampaignDefinition.Builder definition = defineCampaign("example", 1);
        definition.getSearchOptionsBuilder().addInclude("crash:ratings.0");
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            if (run.experiment().faults().size() > 0) {
                throw new TargetException("the target exited");
            }
            return evidence;
        };
        assertThat(cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS).getVerdict())
                .isEqualTo(Verdict.VERDICT_BUGS_FOUND);

        assertThat(replayLog(cluster, EndRecordTest::convertToFormat3)
                        .getCampaign(1)
                        .isRunning())
                .isTrue();
    }

    @Test
    void aCancelledCampaignWithAFindingFromFailedAttemptsStaysCancelledUntilItIsResumed() {
        CampaignDefinition.Builder definition = defineCampaign("example", 2).setExperimentDelayMs(100);
        long id = cancelAfterExitFinding(definition);

        CampaignStatus.Builder replayed = replayLog(cluster, EndRecordTest::convertToFormat3)
                .getCampaign(id)
                .getStatus(0);
        assertThat(replayed.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_CANCELLED);
        assertThat(replayed.getSummary().hasCompleteUpTo()).isFalse();
        assertThat(replayed.getNoticesList()).anyMatch(notice -> notice.contains("findings may be missing"));

        // The verdict that the earlier release gave after a resume includes the missing finding.
        cluster.resume(definition);
        cluster.awaitEnd(id, TIMEOUT_MS);
        assertThat(replayLog(cluster, EndRecordTest::convertToFormat3).getRunningCampaigns())
                .hasSize(1);
    }

    @Test
    void anUpgradeThatLosesTheExitFindingOfACancelledCampaignIsDetected() {
        assertFormat3IsLossy(cancelAfterExitFinding(defineCampaign("example", 2).setExperimentDelayMs(100)));
    }

    @Test
    void anUpgradeThatLosesTheInferredFindingsOfACancelledCampaignIsDetected() {
        long id = cluster.submit(defineInferredCampaign().setExperimentDelayMs(100));
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getStatus(0).getFindingsCount() > 1, TIMEOUT_MS);
        assertThat(cancelCampaign(id).getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_CANCELLED);

        assertFormat3IsLossy(id);
    }

    @Test
    void aCancellationAfterAVerdictThatIsSearchedAgainHasNoEffect() {
        CampaignDefinition.Builder definition = defineCampaign("example", 1);
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) ->
                run.experiment().faults().getIds().contains("crash:ratings.0")
                        ? Breakage.NO_ANSWER.answer(evidence)
                        : evidence;
        long id = cluster.submit(definition);
        cluster.awaitEnd(id, TIMEOUT_MS);
        assertThat(cancelCampaign(id).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);

        assertThat(replayLog(cluster, EndRecordTest::convertToFormat3).getRunningCampaigns())
                .hasSize(1);
        assertFormat3IsLossy(id);
    }

    @Test
    void aLogWithoutEndRecordsKeepsTheNoticesOfAVerdict() {
        cluster.addWorker(1);
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN);
        RunNotes notes = new RunNotes(List.of(new RunNotes.Remark("", "a call has no trace context")), List.of(), null);
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) -> run.host().equals("worker-1")
                ? Breakage.VIOLATION.answer(evidence)
                : new Evidence(true, null, null, true, true, evidence.spans(), null, notes);
        cluster.awaitEnd(cluster.submit(definition.setExperimentDelayMs(100)), TIMEOUT_MS);

        assertThat(replayLog(cluster, EndRecordTest::convertToFormat3)
                        .getCampaign(1)
                        .getStatus(0)
                        .getNoticesList())
                .anyMatch(notice -> notice.contains("worker-1 was left out"))
                .anyMatch(notice -> notice.contains("a call has no trace context"))
                .noneMatch(notice -> notice.contains("the search started again"));
    }

    @Test
    void aVerdictWithFindingsOfTheInferredSearchIsSearchedAgain() {
        CampaignDefinition.Builder definition = defineInferredCampaign();
        assertThat(cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS).getVerdict())
                .isEqualTo(Verdict.VERDICT_BUGS_FOUND);

        assertThat(replayLog(cluster, EndRecordTest::convertToFormat3).getRunningCampaigns())
                .hasSize(1);
    }

    @Test
    void aVerdictOfAGuardedSearchWithProbesIsKeptWhereverTheLastSnapshotEnds() throws IOException {
        CampaignDefinition.Builder definition =
                cluster.defineCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED);
        cluster.getTarget("example").probeBehaviour = (host, trace) -> trace;
        cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS);
        List<CommittedEntry> entries = cluster.consensus.committed;

        CampaignStateMachine original = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        for (int index = 0; index < entries.size(); index++) {
            CommittedEntry entry = entries.get(index);
            original.applyEntry(index + 1, entry.term(), SolverCodec.parseMessage(LogEntry.parser(), entry.data()));
            if (!original.getRunningCampaigns().isEmpty()) {
                CampaignStateMachine upgraded = replayEntries(
                        copyThroughSnapshot(original, record -> record.setSearchVersion(~record.getSearchVersion())),
                        entries.subList(index + 1, entries.size()),
                        EndRecordTest::convertToFormat3);
                assertThat(describeAnswer(upgraded.getCampaign(1)))
                        .as("snapshot after entry " + index)
                        .isEqualTo(describeAnswer(cluster.getCampaign(1)));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"WHOLE_RUN, false", "GUARDED, false", "GUARDED, true"})
    void aVerdictOfTheWholeRunSearchKeepsEveryFailingSet(SearchOptions.Mode mode, boolean isRealTime) {
        CampaignDefinition.Builder definition = cluster.defineCampaign("example", Meshes.EXAMPLE, 3, mode);
        definition.getSearchOptionsBuilder().addSeeds(7);
        if (!isRealTime) {
            definition.getSearchOptionsBuilder().addClassBy("absent");
        }
        RunNotes notes = isRealTime ? new RunNotes(List.of(), List.of(), null) : null;
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").delegate = new PlainEmulator(Meshes.EXAMPLE, 0);
        cluster.getTarget("example").behaviour = (run, evidence) ->
                new Evidence(evidence.passed(), evidence.reason(), null, false, false, evidence.spans(), null, notes);
        assertThat(cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS).getVerdict())
                .isEqualTo(Verdict.VERDICT_BUGS_FOUND);

        Campaign replayed = replayLog(cluster, EndRecordTest::convertToFormat3).getCampaign(1);

        assertThat(describeExport(replayed)).isEqualTo(describeExport(cluster.getCampaign(1)));
        assertThat(SearchWorker.inspectLineage(
                        SolverCodec.decodeOptions(definition.getSearchOptions()),
                        PromiseChecker.readSection(replayed, ExportSection.EXPORT_SECTION_LINEAGE_DELTAS)))
                .isEmpty();
    }

    @Test
    void aResumeBeyondTheLimitOfRunningCampaignsIsRefused() {
        cancelAfterFirstFinding();
        for (int index = 0; index < 100; index++) {
            cluster.submit(defineCampaign("slow-" + index, 1).setExperimentDelayMs(TIMEOUT_MS));
        }

        assertThatThrownBy(() -> cluster.resume(defineCampaign("example", 2)))
                .hasMessageContaining("100 campaigns are running");

        cluster.resume(defineCampaign("slow-0", 1));
        cancelCampaign(2);
        cluster.resume(defineCampaign("example", 2));
        assertThat(cluster.checker.getState().getRunningCampaigns()).hasSize(100);
    }

    private CampaignStatus cancelAfterFirstFinding() {
        long id = cluster.submit(defineCampaign("example", 2).setExperimentDelayMs(100));
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getStatus(0).getFindingsCount() > 0, TIMEOUT_MS);
        return cancelCampaign(id);
    }

    private long cancelAfterExitFinding(CampaignDefinition.Builder definition) {
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").behaviour = (run, evidence) ->
                run.experiment().faults().getIds().contains("crash:ratings.0")
                        ? Breakage.NO_ANSWER.answer(evidence)
                        : evidence;
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(
                () -> CampaignClient.decodeFindings(
                                cluster.getCampaign(id).getStatus(0).build())
                        .stream()
                        .anyMatch(finding -> finding.judgement().reason().contains("exited")),
                TIMEOUT_MS);
        assertThat(cancelCampaign(id).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        return id;
    }

    private void assertFormat3IsLossy(long id) {
        assertThat(LossyUpgrades.findAffectedCampaigns(replayLog(cluster, EndRecordTest::convertToFormat3)))
                .containsExactly(id);
        assertThat(LossyUpgrades.findAffectedCampaigns(replayLog(cluster, entry -> {})))
                .isEmpty();
    }

    private CampaignStatus cancelCampaign(long id) {
        return cluster.call(coordinator -> coordinator.cancelCampaign(
                CancelRequest.newBuilder().setCampaignId(id).build()));
    }

    private CampaignDefinition.Builder defineCampaign(String name, int maxFaults) {
        return cluster.defineCampaign(name, Meshes.EXAMPLE, maxFaults, SearchOptions.Mode.WHOLE_RUN);
    }

    private CampaignDefinition.Builder defineInferredCampaign() {
        CampaignDefinition.Builder definition =
                cluster.defineCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.INFERRED);
        cluster.checker.comparesWithOracle = false;
        cluster.getTarget("example").delegate = new PlainEmulator(Meshes.EXAMPLE, 0);
        cluster.getTarget("example").probeBehaviour = (host, trace) -> trace;
        return definition;
    }

    /** The campaigns of an odd seed are cancelled. */
    private static SimulatedCluster runScenario(long seed) {
        RandomScenario scenario = new RandomScenario(seed);
        scenario.cancelsCampaigns = seed % 2 == 1;
        scenario.run();
        return scenario.cluster;
    }

    private static void convertToFormat3(LogEntry.Builder entry) {
        entry.setFormatVersion(3).getCommandsBuilderList().forEach(Command.Builder::clearEndPart);
    }

    private static CampaignStateMachine replayLog(SimulatedCluster original, Consumer<LogEntry.Builder> editEntry) {
        return replayEntries(new CampaignStateMachine(ArchiveStore.IN_MEMORY), original.consensus.committed, editEntry);
    }

    private static CampaignStateMachine replayEntries(
            CampaignStateMachine state, List<CommittedEntry> entries, Consumer<LogEntry.Builder> editEntry) {
        for (CommittedEntry committed : entries) {
            LogEntry.Builder entry = SolverCodec.parseMessage(LogEntry.parser(), committed.data()).toBuilder();
            editEntry.accept(entry.setSearchVersion(~entry.getSearchVersion()));
            if (entry.hasChunk()
                    && entry.getChunk().getIndex() == entry.getChunk().getCount() - 1) {
                // The last value of a field wins, so this suffix changes the entry that the chunks form.
                ByteString suffix = LogEntry.newBuilder()
                        .setSearchVersion(entry.getSearchVersion())
                        .setFormatVersion(entry.getFormatVersion())
                        .build()
                        .toByteString();
                entry.getChunkBuilder().setData(entry.getChunk().getData().concat(suffix));
            }
            state.applyEntry(state.getAppliedIndex() + 1, committed.term(), entry.build());
        }
        return state;
    }

    /** Applies {@code editRecord} to the first campaign of the snapshot. */
    private static CampaignStateMachine copyThroughSnapshot(
            CampaignStateMachine state, Consumer<CampaignRecord.Builder> editRecord) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (LogStateMachine.Snapshot snapshot = state.takeSnapshot()) {
            snapshot.writeTo(bytes);
        }
        ByteArrayInputStream input = new ByteArrayInputStream(bytes.toByteArray());
        bytes.reset();
        StateHeader.parseDelimitedFrom(input).writeDelimitedTo(bytes);
        CampaignRecord.Builder record = CampaignRecord.parseDelimitedFrom(input).toBuilder();
        editRecord.accept(record);
        record.build().writeDelimitedTo(bytes);
        input.transferTo(bytes);
        CampaignStateMachine copy = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        copy.restoreSnapshot(new ByteArrayInputStream(bytes.toByteArray()));
        return copy;
    }

    private static List<Object> describeCampaigns(CampaignStateMachine state) {
        List<Object> parts = new ArrayList<>();
        for (Campaign campaign : state.getCampaigns()) {
            CampaignStatus.Builder status = campaign.getStatus(0);
            // Copies that arrive after the end record are counted only by their own search version.
            status.getSummaryBuilder().clearDuplicateResultCount();
            parts.add(status.build());
            Campaign.EXPORT_SECTIONS.forEach(section -> parts.add(PromiseChecker.readSection(campaign, section)));
        }
        return parts;
    }

    private static List<Object> describeExport(Campaign campaign) {
        FailingSetDiagram sets = FailingSetCodec.decodeItems(
                PromiseChecker.readSection(campaign, ExportSection.EXPORT_SECTION_FAILING_SETS));
        CampaignStatus status = campaign.getStatus(0).build();
        return List.of(
                describeAnswer(campaign),
                status.getIsReconstructed(),
                status.getPromisesList(),
                status.getSummary().getSearchMode(),
                status.getSummary().getRequestClassCount(),
                Finding.countSets(CampaignClient.decodeFindings(status), sets),
                DiagramCodec.encodeDiagram(sets));
    }

    private static List<Object> describeAnswer(Campaign campaign) {
        CampaignStatus status = campaign.getStatus(0).build();
        return List.of(
                status.getSummary().getVerdict(),
                status.getSummary().getCompleteUpTo(),
                status.getSummary().getExperimentCount(),
                listFindingIds(campaign));
    }

    private static List<String> listFindingIds(Campaign campaign) {
        return CampaignClient.decodeFindings(campaign.getStatus(0).build()).stream()
                .map(Finding::id)
                .sorted()
                .toList();
    }
}
