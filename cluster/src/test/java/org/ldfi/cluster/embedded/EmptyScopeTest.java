package org.ldfi.cluster.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;

/** The state machine, and no client, decides whether a campaign has an injection point. */
@Timeout(120)
class EmptyScopeTest {
    @AutoClose
    private EmbeddedCluster cluster;

    private CampaignClient client;

    @BeforeEach
    void openCluster(@TempDir Path directory) {
        cluster = EmbeddedCluster.open(directory, 1, target -> () -> new Emulator(Meshes.EXAMPLE));
        client = new CampaignClient(cluster.getClient());
    }

    @ParameterizedTest
    @EnumSource(SearchOptions.Mode.class)
    void aScopeThatNoRunReachesGetsNoVerdictDespiteAGuessInIt(SearchOptions.Mode mode) {
        CampaignDefinition.Builder definition = defineCampaign(mode, "crash:renamed.0");
        definition
                .getSearchOptionsBuilder()
                .addWarmStart(SolverCodec.encodeExperiment(new Experiment(
                        1, Meshes.EXAMPLE.requests().get(0), FaultSet.parse(List.of("crash:renamed.0")))));

        assertThatThrownBy(() -> runCampaign(definition))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("no injection points", "crash:renamed.0");
        assertThat(client.getStatus(1).getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(client.getStatus(1).getSummary().getCompleteUpTo()).isZero();
    }

    @ParameterizedTest
    @EnumSource(SearchOptions.Mode.class)
    void aScopeWithOneToleratedFaultPasses(SearchOptions.Mode mode) {
        assertThat(runCampaign(defineCampaign(mode, "crash:ratings.0"))
                        .getSummary()
                        .getVerdict())
                .isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    private static CampaignDefinition.Builder defineCampaign(SearchOptions.Mode mode, String include) {
        CampaignDefinition.Builder definition =
                Definitions.createDefinition("example", 2, Meshes.EXAMPLE.requests(), mode, 1);
        definition.getSearchOptionsBuilder().addInclude(include).setAuditCount(0);
        return definition;
    }

    private CampaignStatus runCampaign(CampaignDefinition.Builder definition) {
        return client.awaitEnd(
                client.submitCampaign(definition.build()).getCampaignId(), Duration.ofSeconds(1), status -> {});
    }
}
