package org.ldfi.cluster.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportRequest;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.worker.WorkerOptions;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.SearchOptions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class EmbeddedClusterTest {
    private static final Mesh MESH = Meshes.EXAMPLE;
    private static final TargetProvider PROVIDER = target -> () -> new Emulator(MESH);

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(SearchOptions.Mode.class)
    void aCampaignGivesTheExpectedSets(SearchOptions.Mode mode) throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, 4, PROVIDER)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            long id = client.submitCampaign(createDefinition(mode).build()).getCampaignId();

            CampaignSummary summary = awaitEnd(client, id);

            assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
            assertThat(summary.getCompleteUpTo()).isEqualTo(3);
            assertExpectedSets(client, id);
        }
    }

    @Test
    void aLargerBudgetResumesACampaignAfterARestartWithoutRunningAnythingAgain() throws IOException {
        CampaignDefinition.Builder definition = createDefinition(SearchOptions.Mode.WHOLE_RUN);
        List<CountedExperiment> before = new ArrayList<>();
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, 4, PROVIDER)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            long id = client.submitCampaign(definition.setMaxExperiments(20).build())
                    .getCampaignId();
            CampaignSummary summary = awaitEnd(client, id);
            assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
            assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_MAX_EXPERIMENTS);
            client.exportExperiments(id, before::add);
        }
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, 2, PROVIDER)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            SubmitReply reply =
                    client.submitOrResume(definition.clearMaxExperiments().build());
            CampaignSummary summary = awaitEnd(client, reply.getCampaignId());
            List<CountedExperiment> after = new ArrayList<>();
            client.exportExperiments(reply.getCampaignId(), after::add);

            assertThat(reply.getCreated()).isFalse();
            assertThat(summary.getDuplicateResultCount()).isZero();
            assertThat(before).hasSize(20).isEqualTo(after.subList(0, 20));
            assertExpectedSets(client, reply.getCampaignId());
        }
    }

    @Test
    void aDirectoryInUseIsRefused() {
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, 1, PROVIDER)) {
            assertThatThrownBy(() -> EmbeddedCluster.open(directory, 1, PROVIDER))
                    .isInstanceOf(InputException.class)
                    .hasMessageContaining("in use");
            assertThat(new CampaignClient(cluster.getClient()).listCampaigns()).isEmpty();
        }
    }

    @Test
    void cancellingACampaignInterruptsItsExperimentAndClosesItsTarget() throws InterruptedException {
        CountDownLatch started = new CountDownLatch(1);
        CountDownLatch closed = new CountDownLatch(1);
        Target hangingTarget = new Target() {
            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                started.countDown();
                try {
                    Thread.currentThread().join();
                } catch (InterruptedException exception) {
                    Thread.currentThread().interrupt();
                }
                throw TargetException.ofInfrastructure("interrupted");
            }

            @Override
            public void close() {
                closed.countDown();
            }
        };
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, 1, target -> () -> hangingTarget)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            long id = client.submitCampaign(
                            createDefinition(SearchOptions.Mode.GUARDED).build())
                    .getCampaignId();
            started.await();

            assertThat(client.cancelCampaign(id).getSummary().getExperimentCount())
                    .isZero();
            assertThat(closed.await(60, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void anExportOfManyPagesHasEveryExperimentOnce() {
        Emulator emulator = new Emulator(Meshes.createFanOut(20));
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, 4, target -> () -> emulator)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            long id = client.submitCampaign(Definitions.createDefinition(
                                    "large", 3, List.of(Request.EMPTY), SearchOptions.Mode.WHOLE_RUN)
                            .build())
                    .getCampaignId();
            CampaignSummary summary = awaitEnd(client, id);
            List<Experiment> experiments = new ArrayList<>();
            client.exportExperiments(id, counted -> experiments.add(counted.experiment()));
            ExportReply firstPage = cluster.getClient()
                    .exportPage(ExportRequest.newBuilder()
                            .setCampaignId(id)
                            .setSection(ExportSection.EXPORT_SECTION_EXPERIMENTS)
                            .build())
                    .join();

            assertThat(firstPage.getItemsCount()).isLessThan(experiments.size() / 2);
            assertThat(Set.copyOf(experiments).size())
                    .isEqualTo(experiments.size())
                    .isEqualTo((int) summary.getExperimentCount());
        }
    }

    @Test
    void theHistoryHasEachCountedExperimentAfterItWasSent() throws IOException {
        Path historyFile = directory.resolve("history.jsonl");
        List<List<String>> exported = new ArrayList<>();
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, 1, PROVIDER);
                RecordingWorkerService recorder =
                        new RecordingWorkerService((WorkerService) cluster.getClient(), historyFile);
                LocalWorker worker =
                        new LocalWorker(new WorkerOptions("recorded", "", 8, Map.of()), recorder, PROVIDER)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            await().until(() -> client.getClusterStatus().getLiveWorkerCount() == 2);
            long id = client.submitCampaign(
                            createDefinition(SearchOptions.Mode.WHOLE_RUN).build())
                    .getCampaignId();
            awaitEnd(client, id);
            client.exportExperiments(
                    id, counted -> exported.add(counted.experiment().faults().getIds()));
            assertThat(worker.getTermination()).isNotDone();
        }

        Set<Long> sentTaskIds = new HashSet<>();
        List<List<String>> counted = new ArrayList<>();
        for (String text : Files.readAllLines(historyFile)) {
            JsonNode line = JsonMapper.shared().readTree(text);
            if (line.get("event").asString().equals("sent")) {
                sentTaskIds.add(line.get("task_id").asLong());
            } else if (line.get("disposition").asString().equals("counted")) {
                assertThat(sentTaskIds).contains(line.get("task_id").asLong());
                counted.add(
                        line.get("faults").valueStream().map(JsonNode::asString).toList());
            }
        }
        assertThat(counted).isNotEmpty().isSubsetOf(exported);
    }

    private static CampaignDefinition.Builder createDefinition(SearchOptions.Mode mode) {
        return Definitions.createDefinition("example", 3, MESH.requests(), mode);
    }

    private static CampaignSummary awaitEnd(CampaignClient client, long id) {
        return client.awaitEnd(id, Duration.ofSeconds(1), status -> {}).getSummary();
    }

    private static void assertExpectedSets(CampaignClient client, long id) throws IOException {
        List<String> lines = new ArrayList<>();
        client.exportFailingSets(id).streamSets().forEach(set -> {
            if (set.requests().get(0)) {
                lines.add(set.faults().toString());
            }
        });
        assertThat(lines).isEqualTo(Files.readAllLines(Path.of("examples/expected/example.seed1.request0.k3.txt")));
    }
}
