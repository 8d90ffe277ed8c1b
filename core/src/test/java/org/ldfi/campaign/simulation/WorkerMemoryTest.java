package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CampaignUpdate;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.solver.SearchOptions;

class WorkerMemoryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(new Simulator(1), 3, CoordinatorOptions.DEFAULT);
    private final CampaignDefinition.Builder definition =
            cluster.defineCampaign("example", Meshes.EXAMPLE, 2, SearchOptions.Mode.WHOLE_RUN);
    private final SimulatedTarget target = cluster.getTarget("example");

    @Test
    void aNearlyFullHeapHalvesTheSlotsAndQuietPeriodsRestoreThem() {
        SimulatedWorker worker = cluster.addWorker(8);
        for (int expectedCount : new int[] {4, 2, 1, 1}) {
            worker.heap.collectGarbage(0.95);
            cluster.simulator.runFor(2_500);
            assertThat(countLiveSlots()).isEqualTo(expectedCount);
        }

        worker.heap.collectGarbage(0.5);
        cluster.simulator.runFor(200_000);
        assertThat(countLiveSlots()).isEqualTo(8);
    }

    @Test
    void aWorkerUnloadsIdleCampaignsBeforeItGivesUpASlot() {
        SimulatedWorker worker = cluster.addWorker(2);
        int[] heldCount = {0};
        worker.pollRequestListener = poll -> heldCount[0] = poll.getCampaignsCount();
        for (int index = 0; index < 4; index++) {
            cluster.submit(cluster.defineCampaign("slow-" + index, Meshes.EXAMPLE, 2, SearchOptions.Mode.WHOLE_RUN)
                    .setExperimentDelayMs(10_000));
        }
        cluster.simulator.runUntil(() -> heldCount[0] == 4, 60_000);

        for (int expectedCount : new int[] {2, 1}) {
            worker.heap.collectGarbage(0.9);
            cluster.simulator.runFor(2_500);
            assertThat(heldCount[0]).isEqualTo(2);
            assertThat(countLiveSlots()).isEqualTo(expectedCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"70, STOP_REASON_COMPLETE", "90, STOP_REASON_INTERNAL_ERROR"})
    void theLastSolverJobIsAbortedOnlyIfCollectionsTakeMostOfTheTime(int collectionPercent, StopReason expectedReason) {
        SimulatedWorker worker = cluster.addWorker(1);
        worker.taskTimeMs = () -> 12_000;
        long id = cluster.submit(cluster.defineCampaign("guarded", Meshes.EXAMPLE, 1, SearchOptions.Mode.GUARDED));

        while (cluster.getCampaign(id).isRunning() && cluster.simulator.getTimeMs() < 3_600_000) {
            worker.heap.collectionTimeMs += 10L * collectionPercent;
            worker.heap.collectGarbage(0.95);
            cluster.simulator.runFor(1_000);
        }

        CampaignSummary summary = cluster.getStatus(id).getSummary();
        assertThat(summary.getStopReason()).isEqualTo(expectedReason);
        if (expectedReason == StopReason.STOP_REASON_INTERNAL_ERROR) {
            assertThat(summary.getStopMessage()).contains("solver job", "the heap is nearly full", "more memory");
        }
    }

    @Test
    void aFullOldGenerationAbortsTheLastSolverJobBeforeItsWorkerCouldBeEvicted() {
        SimulatedWorker worker = cluster.addWorker(1);
        worker.taskTimeMs = () -> 2_000;
        long id = cluster.submit(cluster.defineCampaign("guarded", Meshes.EXAMPLE, 1, SearchOptions.Mode.GUARDED));

        while (cluster.getCampaign(id).isRunning() && cluster.simulator.getTimeMs() < 3_600_000) {
            worker.heap.collectGarbage(0.999);
            cluster.simulator.runFor(1_000);
        }

        assertThat(cluster.getStatus(id).getSummary().getStopMessage()).contains("solver job", "more memory");
    }

    @Test
    void tasksThatFitOnlyOneAtATimeComplete() {
        SimulatedWorker worker = cluster.addWorker(4);
        worker.taskTimeMs = () -> 200;
        int[] slotCount = {4};
        worker.pollRequestListener = poll -> slotCount[0] = poll.getSlotCount();
        target.behaviour = (run, evidence) -> {
            if (run.experiment().faults().size() > 0 && slotCount[0] > 1) {
                throw new OutOfMemoryError("Java heap space");
            }
            return evidence;
        };

        assertThat(cluster.awaitEnd(cluster.submit(definition), 600_000).getCompleteUpTo())
                .isEqualTo(2);
    }

    @Test
    void aTaskThatExhaustsSmallHeapsRunsOnALargerOne() {
        for (int index = 0; index < 12; index++) {
            cluster.addWorker(1);
        }
        SimulatedWorker large = cluster.addWorker(1);
        large.heap.maxHeapMib *= 2;
        cluster.simulator.runFor(2_000);
        target.behaviour = (run, evidence) -> {
            if (run.experiment().faults().size() == 2 && !run.host().equals(large.host)) {
                throw new OutOfMemoryError("Java heap space");
            }
            return evidence;
        };

        assertThat(cluster.awaitEnd(cluster.submit(definition), 60_000).getCompleteUpTo())
                .isEqualTo(2);
    }

    @Test
    void aTaskThatFitsNoHeapEndsTheCampaignWithTheRemedyAndCanBeResumed() {
        cluster.addWorker(2);
        cluster.addWorker(2);
        target.behaviour = (run, evidence) -> {
            if (run.experiment().faults().size() == 2) {
                throw new OutOfMemoryError("Java heap space");
            }
            return evidence;
        };
        long id = cluster.submit(definition);

        CampaignSummary summary = cluster.awaitEnd(id, 60_000);
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_INTERNAL_ERROR);
        assertThat(summary.getStopMessage()).contains("OutOfMemoryError", "more than 1024 MiB");

        target.behaviour = (run, evidence) -> evidence;
        cluster.resume(definition);
        assertThat(cluster.awaitEnd(id, 60_000).getCompleteUpTo()).isEqualTo(2);
    }

    @Test
    void aWorkerThatIsShortOfMemoryHoldsOneCampaignAtATime() {
        SimulatedWorker worker = cluster.addWorker(1);
        worker.taskTimeMs = () -> {
            worker.heap.collectGarbage(0.9);
            return 200;
        };
        worker.heap.collectGarbage(0.9);
        cluster.simulator.runFor(3_000);
        List<Integer> heldCounts = new ArrayList<>();
        worker.pollRequestListener = poll -> heldCounts.add(poll.getCampaignsCount());
        List<Long> leasedIds = new ArrayList<>();
        worker.pollListener = reply -> reply.getCampaignsList().stream()
                .filter(update -> update.getLeasesCount() > 0)
                .map(CampaignUpdate::getCampaignId)
                .filter(id -> leasedIds.isEmpty() || !id.equals(leasedIds.get(leasedIds.size() - 1)))
                .forEach(leasedIds::add);

        long firstId = cluster.submit(definition);
        long secondId =
                cluster.submit(cluster.defineCampaign("other", Meshes.EXAMPLE, 2, SearchOptions.Mode.WHOLE_RUN));

        long experimentCount = cluster.awaitEnd(firstId, 600_000).getExperimentCount();
        assertThat(cluster.awaitEnd(secondId, 600_000).getCompleteUpTo()).isEqualTo(2);
        assertThat(heldCounts).contains(1).allMatch(count -> count <= 1);
        assertThat((long) leasedIds.size()).as("switches between campaigns").isLessThan(experimentCount / 2);
    }

    @Test
    void aNearlyFullHeapHalvesTheCampaignsAndEachQuietMinuteRestoresOne() {
        SimulatedWorker worker = cluster.addWorker(1);
        worker.taskTimeMs = () -> 3_000;
        int[] heldCount = {0};
        worker.pollRequestListener = poll -> heldCount[0] = poll.getCampaignsCount();
        for (int index = 0; index < 6; index++) {
            cluster.submit(
                    cluster.defineCampaign("campaign-" + index, Meshes.EXAMPLE, 3, SearchOptions.Mode.WHOLE_RUN));
        }
        cluster.simulator.runUntil(() -> heldCount[0] == 6, 120_000);

        worker.heap.collectGarbage(0.9);
        cluster.simulator.runFor(50_000);
        assertThat(heldCount[0]).isEqualTo(3);
        cluster.simulator.runFor(60_000);
        assertThat(heldCount[0]).isEqualTo(4);
    }

    private int countLiveSlots() {
        return cluster.call(coordinator -> coordinator.getClusterStatus(ClusterStatusRequest.getDefaultInstance()))
                .getLiveSlotCount();
    }
}
