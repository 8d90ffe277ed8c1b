package org.ldfi.campaign.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.DelayedTask;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Target;
import org.ldfi.solver.FailingSetCodec;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.proto.TaskResultMessage;

class SearchGuardTest {
    private static final Target TARGET = new Emulator(Meshes.EXAMPLE)::run;
    private static final SearchOptions OPTIONS = new OptionsBuilder(Meshes.EXAMPLE.requests(), 1)
            .setWorkerCount(4)
            .setAuditCount(2)
            .build();

    private final Set<String> failedMethods = new HashSet<>();

    /** The indexes of the calls into the strategy of an intact search, by their stack traces. */
    private final Map<List<StackTraceElement>, List<Integer>> callIndexesByStack = new LinkedHashMap<>();

    @Test
    void aFailureOfAnyCallIntoASearchEndsOnlyItsCampaign() throws Exception {
        ReplicaDriver intact = runScenario(Integer.MAX_VALUE);
        assertThat(intact.getCampaign(1).getStatus(0).getSummary().getStopReason())
                .isEqualTo(StopReason.STOP_REASON_COMPLETE);

        List<Integer> callIndexes = selectCallIndexes();
        List<Object> expectedAnswer = describeAnswer(intact.getCampaign(1));
        for (int callIndex : callIndexes) {
            ReplicaDriver driver = runScenario(callIndex);
            CampaignStatus failed = driver.getCampaign(1).getStatus(0).build();

            assertThat(failed.getSummary().getStopMessage()).contains("the search failed", "injected failure");
            assertThat(failed.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_INTERNAL_ERROR);
            assertThat(ReplicaDriver.readSection(driver.getCampaign(1), ExportSection.EXPORT_SECTION_EXPERIMENTS))
                    .hasSize((int) failed.getSummary().getExperimentCount());
            assertThat(describeAnswer(driver.getCampaign(2))).isEqualTo(expectedAnswer);
            assertThat(describeState(driver.replicas.get(1))).isEqualTo(describeState(driver.replicas.get(0)));

            driver.restartReplica(1);
            driver.finishCampaign(driver.submitCampaign("failing", OPTIONS, TARGET, 0));
            assertThat(describeAnswer(driver.replicas.get(1).getCampaign(1))).isEqualTo(expectedAnswer);
        }
        assertThat(failedMethods)
                .contains(
                        "acceptResult",
                        "acceptAnswer",
                        "acceptDelay",
                        "getCompleteSize",
                        "getPromises",
                        "getRequestClasses");
    }

    @Test
    void aCampaignWhoseHistoryFailsTooKeepsItsExperimentsAndFindings() throws IOException {
        ReplicaDriver driver = new ReplicaDriver(2);
        long campaignId = driver.submitCampaign("failing", OPTIONS, TARGET, 0);
        while (driver.getCampaign(campaignId).getStatus(0).getFindingsCount() == 0) {
            driver.advanceCampaign(campaignId);
        }
        driver.stopCampaign(campaignId, StopReason.STOP_REASON_CANCELLED);
        CampaignStatus cancelled = driver.getCampaign(campaignId).getStatus(0).build();
        // The payload is not in the zlib format.
        TaskResultMessage damaged = TaskResultMessage.newBuilder()
                .setAnswer(ByteString.copyFromUtf8("?"))
                .build();
        driver.replicas.forEach(
                replica -> replica.getCampaign(campaignId).getData().addResult(damaged, true));

        driver.applyCommand(Command.newBuilder().setReplayCampaignId(campaignId));
        driver.restartReplica(1);
        driver.submitCampaign("failing", OPTIONS, TARGET, 0);

        CampaignStatus failed = driver.getCampaign(campaignId).getStatus(0).build();
        assertThat(failed.getSummary().getStopReason()).isEqualTo(StopReason.STOP_REASON_INTERNAL_ERROR);
        assertThat(failed.getSummary().getExperimentCount())
                .isEqualTo(cancelled.getSummary().getExperimentCount());
        assertThat(failed.getFindingsCount()).isEqualTo(cancelled.getFindingsCount());
        assertThat(describeState(driver.replicas.get(1))).isEqualTo(describeState(driver.replicas.get(0)));

        driver.finishCampaign(driver.submitCampaign("failing", OPTIONS, TARGET, 0));
        assertThat(driver.getCampaign(campaignId).getStatus(0).getSummary().getStopReason())
                .isEqualTo(StopReason.STOP_REASON_COMPLETE);
    }

    /** Returns the first and the last call of each call path. */
    private List<Integer> selectCallIndexes() {
        return callIndexesByStack.values().stream()
                .flatMap(indexes -> Stream.of(indexes.get(0), indexes.get(indexes.size() - 1)))
                .distinct()
                .toList();
    }

    /** Runs two campaigns in turns. The call {@code callIndex} into the strategy of the first fails on each replica. */
    private ReplicaDriver runScenario(int callIndex) throws ReflectiveOperationException {
        ReplicaDriver driver = new ReplicaDriver(2);
        long failingId = driver.submitCampaign("failing", OPTIONS, TARGET, 1_000);
        for (CampaignStateMachine replica : driver.replicas) {
            int[] callCount = {0};
            StrategyInterceptor.interceptStrategy(replica.getCampaign(failingId), method -> {
                if (callIndex == Integer.MAX_VALUE && replica.equals(driver.replicas.get(0))) {
                    callIndexesByStack
                            .computeIfAbsent(List.of(new Throwable().getStackTrace()), stack -> new ArrayList<>())
                            .add(callCount[0]);
                }
                if (callCount[0]++ == callIndex) {
                    failedMethods.add(method);
                    throw new IllegalStateException("injected failure");
                }
            });
        }
        long otherId = driver.submitCampaign("other", OPTIONS, TARGET, 0);
        driver.applyCommand(
                Command.newBuilder().setDelayedTask(DelayedTask.newBuilder().setCampaignId(failingId)));
        if (driver.getCampaign(failingId).isRunning()) {
            driver.submitCampaign("failing", OPTIONS, TARGET, 0);
        }
        while (driver.advanceCampaign(failingId)) {
            driver.advanceCampaign(otherId);
        }
        driver.finishCampaign(otherId);
        return driver;
    }

    private static List<Object> describeAnswer(Campaign campaign) {
        CampaignStatus.Builder status = campaign.getStatus(0);
        return List.of(
                status.getSummary().getVerdict(),
                status.getFindingsList(),
                FailingSetCodec.decodeItems(
                                ReplicaDriver.readSection(campaign, ExportSection.EXPORT_SECTION_FAILING_SETS))
                        .streamSets()
                        .map(set -> set.faults() + " " + set.findingId())
                        .toList());
    }

    private static List<Object> describeState(CampaignStateMachine replica) {
        List<Object> parts = new ArrayList<>();
        for (Campaign campaign : replica.getCampaigns()) {
            parts.add(campaign.toRecord().build());
            Campaign.EXPORT_SECTIONS.forEach(section -> parts.add(ReplicaDriver.readSection(campaign, section)));
        }
        return parts;
    }
}
