package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ldfi.ExpectedFailure;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.model.Evidence;
import org.ldfi.model.LimitExceededException;
import org.ldfi.solver.SearchOptions;

/** The README's known issues in which a broken worker decides a campaign. */
class CampaignKnownIssuesTest {
    private static final long TIMEOUT_MS = 600_000;

    private final SimulatedCluster cluster = SimulatedCluster.start(3, CoordinatorOptions.DEFAULT);
    private final SimulatedWorker healthyWorker = cluster.getWorker("worker-2");

    /** All simulated workers report one host name. */
    @Test
    @ExpectedFailure
    void brokenMachineWithTheHostNameOfAHealthyOneGivesNoFinding() {
        CampaignDefinition.Builder definition = defineCampaign();
        cluster.getTarget("example").behaviour = (run, evidence) ->
                run.experiment().faults().size() > 0 && !run.host().equals(healthyWorker.host)
                        ? Breakage.VIOLATION.answer(evidence)
                        : evidence;

        long id = cluster.submit(definition);
        cluster.awaitEnd(id, TIMEOUT_MS);

        assertThat(CampaignClient.decodeFindings(cluster.getStatus(id)))
                .map(finding -> finding.judgement().reason())
                .isEmpty();
    }

    @Test
    @ExpectedFailure
    void limitInTheFirstReportOfAnotherBuildEndsNoCampaign() {
        CampaignDefinition.Builder definition = defineCampaign();
        definition.getTargetBuilder().setVersion("v2");
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            if (!run.host().equals(healthyWorker.host)) {
                throw new LimitExceededException("the answer of v1 has too many spans");
            }
            return new Evidence(true, null, "v2", true, true, evidence.spans());
        };

        assertThat(cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS).getStopReason())
                .isEqualTo(StopReason.STOP_REASON_COMPLETE);
    }

    /** Returns a campaign that passes on the healthy worker, which stays a member but answers last. */
    private CampaignDefinition.Builder defineCampaign() {
        healthyWorker.getProcess().pause(3_000);
        cluster.checker.comparesWithOracle = false;
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN);
        definition.getSearchOptionsBuilder().addInclude("crash:ratings.0");
        return definition;
    }
}
