package org.ldfi.cluster.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.EntryGroup;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.RunNotes;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.OutcomeCode;
import org.ldfi.solver.proto.RunNotesMessage;
import org.ldfi.solver.proto.TaskMessage;

/** Opens logs whose task ids, answers and observations mean nothing to this build, as after a change of the search. */
@Timeout(120)
class LogUpgradeTest {
    private static final ByteString UNREADABLE = ByteString.copyFromUtf8("~ not a message ~");

    @TempDir
    Path directory;

    private final AtomicInteger runCount = new AtomicInteger();
    private boolean isRealTime;

    private record Ending(CampaignStatus status, List<Experiment> experiments, List<String> failingSets) {
        CampaignSummary getSummary() {
            return status.getSummary();
        }
    }

    @ParameterizedTest
    @EnumSource(SearchOptions.Mode.class)
    void aLogThatEndsAnywhereKeepsItsExperimentsAndGivesTheExpectedSets(SearchOptions.Mode mode) throws IOException {
        CampaignDefinition.Builder definition = createDefinition(mode);
        runCampaign("old", definition);
        List<LogEntry> entries = readEntries("old");
        List<String> expectedSets = Files.readAllLines(Path.of("examples/expected/example.seed1.request0.k3.txt"));

        for (int eighth = 1; eighth <= 8; eighth++) {
            String name = "cut-" + eighth;
            List<Experiment> logged =
                    writeOtherVersion(name, entries.subList(0, entries.size() * eighth / 8), report -> {});

            Ending ending = runCampaign(name, definition);

            assertThat(ending.getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
            assertThat(ending.failingSets()).isEqualTo(expectedSets);
            assertThat(ending.experiments()).doesNotHaveDuplicates().hasSize((int)
                    ending.getSummary().getExperimentCount());
            assertThat(ending.experiments().subList(0, logged.size())).isEqualTo(logged);
            assertThat(runCampaign(name, definition).failingSets()).isEqualTo(expectedSets);
            assertThat(runCount).as("runs after a second start").hasValue(0);
        }
    }

    @Test
    void campaignsThatAnotherVersionHasEndedDoNotCountAsRunning() throws IOException {
        CampaignDefinition.Builder definition = createDefinition(SearchOptions.Mode.GUARDED);
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory.resolve("old"), 2, target -> this::openTarget)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            for (int index = 0; index < 100; index++) {
                CampaignDefinition.Builder part = definition.clone().setSubmissionKey("part-" + index);
                part.getSearchOptionsBuilder().setMaxFaults(0);
                client.awaitEnd(
                        client.submitCampaign(part.build()).getCampaignId(), Duration.ofSeconds(1), status -> {});
            }
            client.awaitEnd(
                    client.submitCampaign(definition.build()).getCampaignId(), Duration.ofSeconds(1), status -> {});
        }
        writeOtherVersion("new", readEntries("old"), report -> {});
        Ending before = runCampaign("old", definition);

        Ending after = runCampaign("new", definition);

        assertThat(after.failingSets()).isEqualTo(before.failingSets());
        assertThat(after.experiments()).startsWith(before.experiments().toArray(Experiment[]::new));
    }

    /** The second upgrade inherits what the first has inherited. Each finding is confirmed again, by two runs. */
    @Test
    void twoUpgradesWithinOneEvidenceVersionRepeatOnlyConfirmations() throws IOException {
        CampaignDefinition.Builder definition = createDefinition(SearchOptions.Mode.GUARDED);
        // By default the search packs once experiments are slow, as on a busy machine, and then adds optional ones.
        definition.getSearchOptionsBuilder().setAuditCount(0).setPacking(SearchOptions.Packing.OFF.name());
        Ending before = runCampaign("0", definition);

        for (int upgradeCount = 1; upgradeCount <= 2; upgradeCount++) {
            String name = String.valueOf(upgradeCount);
            writeEntries(
                    name,
                    readEntries(String.valueOf(upgradeCount - 1)).stream()
                            .map(entry -> entry.toBuilder()
                                    .setSearchVersion(entry.getSearchVersion() + 1)
                                    .build())
                            .toList());

            Ending after = runCampaign(name, definition);

            assertThat(after.failingSets()).isEqualTo(before.failingSets());
            assertThat(after.experiments()).isEqualTo(before.experiments());
            assertThat(runCount).hasValue(2 * after.status().getFindingsCount());
            assertThat(runCampaign(name, definition).failingSets()).isEqualTo(before.failingSets());
        }
    }

    @Test
    void anInheritedResultThatCannotBeDecodedOnlyCostsTheLineage() throws IOException {
        CampaignDefinition.Builder definition = createDefinition(SearchOptions.Mode.GUARDED);
        Ending before = runCampaign("old", definition);
        writeOtherVersion("other", readEntries("old"), report -> report.setIsCompressed(true));
        writeEntries(
                "new",
                readEntries("other").stream()
                        .map(entry -> entry.toBuilder()
                                .setSearchVersion(SearchVersion.CURRENT + 1)
                                .build())
                        .toList());

        assertThat(runCampaign("new", definition).failingSets()).isEqualTo(before.failingSets());
    }

    @Test
    void aSpentBudgetStillPaysForRepeatingItsExperiments() throws IOException {
        CampaignDefinition.Builder definition =
                createDefinition(SearchOptions.Mode.WHOLE_RUN).setMaxExperiments(30);
        Ending before = runCampaign("old", definition);
        writeOtherVersion("new", readEntries("old"), report -> {});

        Ending after = runCampaign("new", definition);

        assertThat(after.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_MAX_EXPERIMENTS);
        assertThat(after.experiments()).hasSize(30).isEqualTo(before.experiments());
        assertThat(after.failingSets()).isNotEmpty().isEqualTo(before.failingSets());
        assertThat(after.status().getNoticesList()).anyMatch(notice -> notice.contains("ran the first 30 experiments"));
    }

    @Test
    void theWholeRunSearchDoesNotRepeatPassesOfTheLargestSize() throws IOException {
        CampaignDefinition.Builder definition = Definitions.createDefinition(
                "example", 1, Meshes.EXAMPLE.requests().subList(0, 1), SearchOptions.Mode.WHOLE_RUN);
        Ending before = runCampaign("old", definition);
        writeOtherVersion("new", readEntries("old"), report -> {});

        Ending after = runCampaign("new", definition);

        assertThat(after.failingSets()).isEqualTo(before.failingSets());
        assertThat(runCount).hasValueLessThan(before.experiments().size() / 2);
    }

    @Test
    void otherDigestsAreNoSignOfNondeterminism() throws IOException {
        assertThat(upgradeEditedLog(report -> report.getResultBuilder()
                                .getRanBuilder()
                                .getJudgementBuilder()
                                .setEvidenceDigest(7))
                        .getSummary()
                        .getStopReason())
                .isEqualTo(StopReason.STOP_REASON_COMPLETE);
    }

    @Test
    void aRepeatedExperimentWithAnotherOutcomeGivesNoVerdict() throws IOException {
        assertThat(upgradeEditedLog(report -> report.getResultBuilder()
                                .getRanBuilder()
                                .getJudgementBuilder()
                                .setOutcome(OutcomeCode.OUTCOME_PASS)
                                .clearCause())
                        .getSummary()
                        .getStopReason())
                .isEqualTo(StopReason.STOP_REASON_NONDETERMINISTIC);
    }

    /** Release 0.1.0 wrote no notes, so there the specification identifies real services. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void passesOnRealServicesAreNotInherited(boolean hasNotes) throws IOException {
        CampaignDefinition.Builder definition = createDefinition(SearchOptions.Mode.WHOLE_RUN);
        definition.getTargetBuilder().setIsSelfContained(hasNotes).setSpecification("{\"type\": \"http-services\"}");
        Ending before = runCampaign("old", definition);
        writeOtherVersion("new", readEntries("old"), report -> convertToPass(report, hasNotes));

        Ending after = runCampaign("new", definition);

        assertThat(after.failingSets()).isNotEmpty().isEqualTo(before.failingSets());
        assertThat(after.experiments()).doesNotHaveDuplicates();
        assertThat(after.status().getNoticesList())
                .singleElement()
                .asString()
                .contains("ran " + before.experiments().size() + " experiments; they are no longer counted");
    }

    /** The log of release 0.1.0 has neither a specification nor notes for them, as for a registered mesh. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void passesOnRegisteredServicesWithoutNotesHideNoFailure(int maxFaults) throws IOException {
        CampaignDefinition.Builder definition = createDefinition(SearchOptions.Mode.WHOLE_RUN);
        definition.getSearchOptionsBuilder().setMaxFaults(maxFaults);
        definition.getTargetBuilder().clearIsSelfContained();
        isRealTime = true;
        Ending before = runCampaign("old", definition);
        writeOtherVersion("new", readEntries("old"), report -> convertToPass(report, false));

        Ending after = runCampaign("new", definition);

        assertThat(after.getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
        assertThat(after.failingSets()).isNotEmpty().isEqualTo(before.failingSets());
        assertThat(after.experiments()).doesNotHaveDuplicates();
        assertThat(after.status().getNoticesList())
                .singleElement()
                .asString()
                .contains("ran the first " + before.experiments().size() + " experiments");
    }

    /** The target may be a mesh, or the services of release 0.1.0, whose proxy injected faults differently. */
    @Test
    void aRegisteredTargetWithoutAVersionKeepsItsExperimentsAndRepeatsAllOfThem() throws IOException {
        CampaignDefinition.Builder definition = Definitions.createDefinition(
                "example", 1, Meshes.EXAMPLE.requests().subList(0, 1), SearchOptions.Mode.WHOLE_RUN);
        definition.getTargetBuilder().clearIsSelfContained();
        Ending before = runCampaign("old", definition);
        writeOtherVersion("new", readEntries("old"), report -> {});

        Ending after = runCampaign("new", definition);

        assertThat(after.experiments()).isEqualTo(before.experiments());
        assertThat(after.failingSets()).isNotEmpty().isEqualTo(before.failingSets());
        assertThat(after.status().getNoticesList())
                .singleElement()
                .asString()
                .contains("ran the first " + before.experiments().size() + " experiments");
        assertThat(runCount).hasValueGreaterThanOrEqualTo(before.experiments().size());
    }

    @Test
    void theResultsOfAnotherCampaignAreNotInherited() throws IOException {
        assertThat(upgradeEditedLog(report -> report.setSubmissionKeyHash(7))
                        .status()
                        .getNoticesList())
                .isEmpty();
    }

    private static void convertToPass(TaskReport.Builder report, boolean hasNotes) {
        JudgementMessage.Builder judgement =
                report.clearControl().getResultBuilder().getRanBuilder().getJudgementBuilder();
        judgement
                .setOutcome(OutcomeCode.OUTCOME_PASS)
                .clearCause()
                .clearTargetVersion()
                .clearNotes();
        if (hasNotes) {
            judgement.setNotes(RunNotesMessage.getDefaultInstance());
        }
    }

    private Ending upgradeEditedLog(Consumer<TaskReport.Builder> editRun) throws IOException {
        CampaignDefinition.Builder definition = createDefinition(SearchOptions.Mode.GUARDED);
        runCampaign("old", definition);
        writeOtherVersion("new", readEntries("old"), editRun);
        return runCampaign("new", definition);
    }

    private static CampaignDefinition.Builder createDefinition(SearchOptions.Mode mode) {
        return Definitions.createDefinition("example", 3, Meshes.EXAMPLE.requests(), mode);
    }

    private Ending runCampaign(String name, CampaignDefinition.Builder definition) {
        runCount.set(0);
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory.resolve(name), 2, target -> this::openTarget)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            long id = client.submitOrResume(definition.build()).getCampaignId();
            CampaignStatus status = client.awaitEnd(id, Duration.ofSeconds(1), progress -> {});
            List<CountedExperiment> counted = new ArrayList<>();
            client.exportExperiments(id, counted::add);
            List<String> failingSets = new ArrayList<>();
            client.exportFailingSets(id).streamSets().forEach(set -> {
                if (set.requests().get(0)) {
                    failingSets.add(set.faults().toString());
                }
            });
            return new Ending(
                    status, counted.stream().map(CountedExperiment::experiment).toList(), failingSets);
        }
    }

    private Target openTarget() {
        return new Target() {
            private final Emulator emulator = new Emulator(Meshes.EXAMPLE);

            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                runCount.incrementAndGet();
                Evidence evidence = emulator.run(experiment);
                return isRealTime
                        ? new Evidence(
                                evidence.passed(),
                                evidence.reason(),
                                null,
                                evidence.structured(),
                                evidence.attributesTraced(),
                                evidence.spans(),
                                null,
                                RunNotes.NONE)
                        : evidence;
            }
        };
    }

    private List<LogEntry> readEntries(String name) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        LogFile.open(
                        directory.resolve(name).resolve("log"),
                        payload -> SolverCodec.parseMessage(EntryGroup.parser(), payload)
                                .getEntriesList()
                                .forEach(entry -> entries.add(SolverCodec.parseMessage(LogEntry.parser(), entry))))
                .close();
        return entries;
    }

    /** Returns the distinct experiments of the log that it writes. */
    private List<Experiment> writeOtherVersion(
            String name, List<LogEntry> entries, Consumer<TaskReport.Builder> editRun) throws IOException {
        List<Experiment> experiments = new ArrayList<>();
        List<LogEntry> edited = new ArrayList<>();
        for (LogEntry original : entries) {
            LogEntry.Builder entry = original.toBuilder().setSearchVersion(~original.getSearchVersion());
            List<TaskReport.Builder> reports = entry.getCommandsBuilderList().stream()
                    .filter(Command.Builder::hasReports)
                    .flatMap(command -> command.getReportsBuilder().getReportsBuilderList().stream())
                    .toList();
            for (TaskReport.Builder report : reports) {
                report.setTaskId(report.getTaskId() ^ 1).getResultBuilder().setTaskId(report.getTaskId());
                if (report.getResult().hasRan()) {
                    report.getResultBuilder().getRanBuilder().setObservation(UNREADABLE);
                    editRun.accept(report);
                    experiments.add(SolverCodec.decodeExperiment(
                            SolverCodec.parseMessage(TaskMessage.Run.parser(), report.getRun())
                                    .getExperiment()));
                } else {
                    report.getResultBuilder().setAnswer(UNREADABLE);
                }
            }
            edited.add(entry.build());
        }
        writeEntries(name, edited);
        return experiments.stream().distinct().toList();
    }

    private void writeEntries(String name, List<LogEntry> entries) throws IOException {
        EntryGroup.Builder group = EntryGroup.newBuilder().setTerm(1);
        entries.forEach(entry -> group.addEntries(entry.toByteString()));
        try (LogFile file =
                LogFile.open(Files.createDirectory(directory.resolve(name)).resolve("log"), payload -> {})) {
            file.appendRecord(group.build().toByteString());
        }
    }
}
