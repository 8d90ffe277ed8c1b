package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.model.TargetException;
import org.ldfi.solver.SearchOptions;

/** The scope limit of a finding that no second worker has confirmed. */
class SingleWorkerScopeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verdictNamesTheWorkerThatAloneConfirmedAFinding(boolean isAlone) {
        SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);
        cluster.checker.comparesWithOracle = false;
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN);
        definition.getSearchOptionsBuilder().addInclude("crash:ratings.0");
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            if (isAlone && run.host().equals("worker-1")) {
                throw TargetException.ofInfrastructure("the command is missing");
            }
            return run.experiment().faults().size() > 0 ? Breakage.VIOLATION.answer(evidence) : evidence;
        };

        long id = cluster.submit(definition);
        cluster.simulator.runFor(60_000);

        assertThat(CampaignClient.decodeFindings(cluster.getStatus(id))).hasSize(1);
        assertThat(cluster.getStatus(id).getCoverage().getLimitsList())
                .extracting(limit -> limit.getKind() + " " + limit.getSubject())
                .isEqualTo(isAlone ? List.of("single-worker worker-0") : List.of());
    }
}
