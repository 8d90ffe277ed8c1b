package org.ldfi.campaign.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Target;
import org.ldfi.solver.SearchOptions;

class ResumedBudgetTest {
    private static final Target TARGET = new Emulator(Meshes.EXAMPLE)::run;

    @ParameterizedTest
    @EnumSource(names = {"GUARDED", "WHOLE_RUN"})
    void aSmallerBudgetAlsoLimitsTheRunsThatAreAlreadyOpen(SearchOptions.Mode mode) throws Exception {
        SearchOptions options =
                new OptionsBuilder(Meshes.EXAMPLE.requests(), 3).setMode(mode).build();
        ReplicaDriver reference = new ReplicaDriver(1);
        reference.finishCampaign(reference.submitCampaign("key", options, TARGET, 0));
        CampaignSummary complete = getSummary(reference);
        SplittableRandom random = new SplittableRandom(1);

        for (int trial = 0; trial < 10; trial++) {
            ReplicaDriver driver = new ReplicaDriver(1);
            long campaignId = driver.submitCampaign("key", options, TARGET, 0);
            long cancelledCount = random.nextLong(1, complete.getExperimentCount() - 5);
            while (getSummary(driver).getExperimentCount() < cancelledCount) {
                driver.advanceCampaign(campaignId);
            }
            driver.stopCampaign(campaignId, StopReason.STOP_REASON_CANCELLED);
            long budget = Math.max(1, cancelledCount + random.nextInt(-3, 4));

            driver.finishCampaign(driver.submitCampaign("key", options, TARGET, budget));

            assertThat(getSummary(driver).getStopReason()).isEqualTo(StopReason.STOP_REASON_MAX_EXPERIMENTS);
            assertThat(getSummary(driver).getExperimentCount()).isEqualTo(Math.max(budget, cancelledCount));

            driver.restartReplica(0);
            driver.finishCampaign(driver.submitCampaign("key", options, TARGET, 0));
            assertThat(getSummary(driver).getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
            assertThat(getSummary(driver).getConfirmedFindingCount()).isEqualTo(complete.getConfirmedFindingCount());
        }
    }

    private static CampaignSummary getSummary(ReplicaDriver driver) {
        return driver.getCampaign(1).getStatus(0).getSummary();
    }
}
