package org.ldfi.cluster.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.InputException;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.SearchOptions;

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
            long id = client.submit(createDefinition(mode).build()).getCampaignId();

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
            long id = client.submit(definition.setMaxExperiments(20).build()).getCampaignId();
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

    private static CampaignDefinition.Builder createDefinition(SearchOptions.Mode mode) {
        return Definitions.createDefinition("example", 3, MESH.requests(), mode);
    }

    private static CampaignSummary awaitEnd(CampaignClient client, long id) {
        return client.awaitEnd(id, Duration.ofSeconds(1), status -> {}).getSummary();
    }

    private static void assertExpectedSets(CampaignClient client, long id) throws IOException {
        List<String> lines = new ArrayList<>();
        client.exportFailingSets(id, set -> {
            if (set.requests().get(0)) {
                lines.add(set.faults().toString());
            }
        });
        assertThat(lines).isEqualTo(Files.readAllLines(Path.of("examples/expected/example.seed1.request0.k3.txt")));
    }
}
