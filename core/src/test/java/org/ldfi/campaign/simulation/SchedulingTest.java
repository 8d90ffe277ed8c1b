package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.SubmissionKeys;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Lease;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.Task;

/** Times here are virtual, so they test the scheduling policy and not the machine. */
class SchedulingTest {
    private static final long DELAY_MS = 36_000;
    private static final int WORKER_COUNT = 20;
    /** The fault-free run, the single faults, and the confirmations. */
    private static final int ROUND_COUNT = 3;

    private final SimulatedCluster cluster = SimulatedCluster.start(WORKER_COUNT, CoordinatorOptions.DEFAULT);

    @Test
    void dependentRoundsFollowEachOtherWithinMilliseconds() {
        CampaignSummary summary = cluster.awaitEnd(submitFanOut("small", 4), 200_000);

        assertThat(summary.getElapsedMs()).isBetween(ROUND_COUNT * DELAY_MS, ROUND_COUNT * (DELAY_MS + 50));
        assertThat(summary.getDuplicateResultCount()).isZero();
    }

    @Test
    void aNewLeaderAdoptsTheLeasesThatWorkersStillHold() {
        long startMs = cluster.simulator.getTimeMs();
        long id = submitFanOut("small", 4);
        cluster.simulator.runFor(DELAY_MS + 20_000);
        SimulatedCoordinator leader = cluster.getLeader();
        int runCount = cluster.getTarget("small").runs.size();

        leader.getProcess().kill();
        cluster.simulator.runFor(10_000);
        leader.restart();

        assertThat(cluster.getTarget("small").runs).hasSize(runCount);
        cluster.awaitEnd(id, 100_000);
        assertThat(cluster.simulator.getTimeMs() - startMs).isLessThan(ROUND_COUNT * (DELAY_MS + 100));
    }

    @Test
    void theLeaseOfAKilledWorkerIsReissuedWithinTheSilenceTimeout() {
        submitFanOut("small", 4);
        List<SimulatedTarget.Run> runs = cluster.getTarget("small").runs;
        cluster.simulator.runUntil(() -> runs.size() == 1, 1_000);

        findWorker(runs.get(0).host()).getProcess().kill();

        cluster.simulator.runUntil(
                () -> runs.size() == 2,
                cluster.options.heartbeatIntervalMs() + cluster.options.silenceTimeoutMs() + 200);
    }

    @Test
    void aTaskThatHangsOnALiveWorkerIsCopiedToAnIdleOne() {
        cluster.workers.get(0).taskTimeMs = () -> 10_000_000;
        CampaignDefinition.Builder definition =
                cluster.defineCampaign("quick", Meshes.createFanOut(20), 1, SearchOptions.Mode.WHOLE_RUN);

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(definition), 3_000);

        assertThat(summary.getElapsedMs()).isGreaterThan(1_000);
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
    }

    @Test
    void aSmallCampaignWaitsForALargeOneOnlyInItsFirstRound() {
        submitFanOut("large", 200);
        cluster.simulator.runFor(DELAY_MS + 1_000);

        CampaignSummary summary = cluster.awaitEnd(submitFanOut("small", 2), 500_000);

        assertThat(summary.getElapsedMs()).isLessThan((ROUND_COUNT + 1) * DELAY_MS);
    }

    @Test
    void campaignsShareWorkerTimeEquallyWhateverTheirExperimentsCost() {
        long slowId = cluster.submit(defineFanOut("slow", 30, 2).setExperimentDelayMs(2_000));
        long quickId = cluster.submit(defineFanOut("quick", 30, 2).setExperimentDelayMs(200));

        cluster.simulator.runFor(60_000);

        long slowTimeMs = cluster.getStatus(slowId).getSummary().getExperimentTimeMs();
        long quickTimeMs = cluster.getStatus(quickId).getSummary().getExperimentTimeMs();
        assertThat((double) slowTimeMs / quickTimeMs).isBetween(0.8, 1.25);
        assertThat(slowTimeMs + quickTimeMs).isGreaterThan(WORKER_COUNT * 60_000 * 8 / 10);
    }

    @Test
    void ofEqualCampaignsTheOlderOnesFinishMuchEarlier() {
        List<Long> ids = IntStream.range(0, 4)
                .mapToObj(index -> submitFanOut("equal-" + index, 45))
                .toList();

        List<Long> elapsedMs = ids.stream()
                .map(id -> cluster.awaitEnd(id, 100 * DELAY_MS).getElapsedMs())
                .toList();

        assertThat(elapsedMs).isSorted();
        assertThat(elapsedMs.get(0)).isLessThan(elapsedMs.get(3) * 2 / 3);
    }

    @Test
    void aCampaignWaitsOneTurnForAnOlderOneThatNeverEnds() {
        cluster.submit(defineFanOut("endless", 60, 2).setExperimentDelayMs(DELAY_MS));
        cluster.simulator.runFor(20 * DELAY_MS);

        CampaignSummary summary = cluster.awaitEnd(submitFanOut("medium", 30), 40 * DELAY_MS);

        assertThat(summary.getExperimentTimeMs()).isGreaterThan(2_400_000);
        assertThat(summary.getElapsedMs())
                .isLessThan(300_000 + summary.getExperimentTimeMs() / WORKER_COUNT + 5 * DELAY_MS);
    }

    @Test
    void theFirstPartOfACampaignStaysAheadOfTheOthersAfterItsTurn() {
        List<Long> ids = IntStream.range(0, 2)
                .mapToObj(index -> cluster.submit(defineFanOut("part-" + index, 60, 2)
                        .setSubmissionKey(SubmissionKeys.formatPartKey("night", index))
                        .setExperimentDelayMs(DELAY_MS)))
                .toList();

        cluster.simulator.runFor(30 * DELAY_MS);

        assertThat(cluster.getStatus(ids.get(0)).getSummary().getExperimentCount())
                .isGreaterThan(4 * cluster.getStatus(ids.get(1)).getSummary().getExperimentCount());
    }

    @Test
    void noSlotIsReservedForAShortPartOfTheSameCampaign() {
        long largeId = cluster.submit(defineFanOut("large", 200, 1)
                .setSubmissionKey(SubmissionKeys.formatPartKey("night", 0))
                .setExperimentDelayMs(DELAY_MS));
        cluster.simulator.runFor(DELAY_MS / 2);
        cluster.submit(defineFanOut("small", 2, 1)
                .setSubmissionKey(SubmissionKeys.formatPartKey("night", 1))
                .setExperimentDelayMs(10 * DELAY_MS));

        cluster.simulator.runFor(2 * DELAY_MS);

        assertThat(cluster.getStatus(largeId).getSummary().getExperimentCount()).isEqualTo(WORKER_COUNT);
    }

    @Test
    void solverJobsRunBesideExperimentsThatOccupyEverySlot() {
        submitFanOut("large", 200);
        cluster.simulator.runFor(DELAY_MS + 1_000);
        long id = cluster.submit(cluster.defineCampaign("guarded", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED)
                .setExperimentDelayMs(DELAY_MS));
        for (int second = 0; cluster.getCampaign(id).isRunning() && second < 1_000; second++) {
            cluster.simulator.runFor(1_000);
            assertThat(cluster.getStatus(id).getSummary().getOpenSolverJobCount() == 0 || haveJobsEndedSoon(id))
                    .isTrue();
        }

        assertThat(cluster.getStatus(id).getSummary().getCompleteUpTo()).isEqualTo(2);
    }

    @Test
    void cheapExperimentsAreLeasedAndCommittedInBatches() {
        CampaignSummary summary = cluster.awaitEnd(cluster.submit(defineFanOut("cheap", 30, 2)), 2_000);

        assertThat(summary.getExperimentCount()).isGreaterThan(4_000);
        assertThat(cluster.consensus.committed.size()).isLessThan((int) summary.getExperimentCount() / 20);
    }

    @Test
    void aSolverJobThatKillsItsWorkersEndsTheCampaignBeforeItHasKilledAll() {
        AtomicLong fatalJobId = new AtomicLong(-1);
        for (SimulatedWorker worker : cluster.workers) {
            worker.pollListener = reply -> reply.getCampaignsList().stream()
                    .flatMap(update -> update.getLeasesList().stream())
                    .map(Lease::getTask)
                    .filter(task -> task.hasJob()
                            && (fatalJobId.compareAndSet(-1, task.getId()) || fatalJobId.get() == task.getId()))
                    .forEach(task -> worker.getProcess().kill());
        }

        CampaignSummary summary = cluster.awaitEnd(
                cluster.submit(cluster.defineCampaign("fatal", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED)), 60_000);

        assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(summary.getStopMessage()).contains("10 workers died while running solver job");
        assertThat(cluster.workers).anyMatch(worker -> worker.getProcess().isAlive());
    }

    @Test
    void workersThatLeaveDuringOneSolverJobDoNotEndTheCampaign() {
        AtomicLong jobId = new AtomicLong(-1);
        List<SimulatedWorker> departed = new ArrayList<>();
        for (SimulatedWorker worker : cluster.workers) {
            worker.pollListener = reply -> reply.getCampaignsList().stream()
                    .flatMap(update -> update.getLeasesList().stream())
                    .map(Lease::getTask)
                    .filter(task -> task.hasJob()
                            && departed.size() < 10
                            && (jobId.compareAndSet(-1, task.getId()) || jobId.get() == task.getId()))
                    .forEach(task -> {
                        departed.add(worker);
                        worker.taskTimeMs = () -> 1_000_000;
                        cluster.simulator.schedule(100, worker::shutdown);
                    });
            worker.taskTimeMs = () -> departed.size() < 10 ? 1 : 20_000;
        }

        CampaignSummary summary = cluster.awaitEnd(
                cluster.submit(cluster.defineCampaign("long", Meshes.EXAMPLE, 1, SearchOptions.Mode.GUARDED)),
                1_000_000);

        assertThat(departed).hasSize(10);
        assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
    }

    @Test
    void solverJobsOfLaterRoundsGoToTheWorkersThatRanEarlierOnes() {
        List<String> jobHosts = new ArrayList<>();
        for (SimulatedWorker worker : cluster.workers) {
            worker.pollListener = reply -> reply.getCampaignsList().stream()
                    .flatMap(update -> update.getLeasesList().stream())
                    .filter(lease -> lease.getTask().hasJob())
                    .forEach(lease -> jobHosts.add(worker.host));
        }
        CampaignDefinition.Builder definition =
                cluster.defineCampaign("guarded", Meshes.EXAMPLE, 2, SearchOptions.Mode.GUARDED);

        cluster.awaitEnd(cluster.submit(definition.setExperimentDelayMs(DELAY_MS)), 100 * DELAY_MS);

        assertThat(Set.copyOf(jobHosts)).hasSizeLessThan(jobHosts.size() / 2);
    }

    /** The last job of a size opens the confirmations of its sets, which precede the jobs of the next size. */
    @Test
    void solverJobBehindExperimentsGoesToTheWorkerThatRanEarlierOnes() {
        SimulatedCluster large = SimulatedCluster.start(100, CoordinatorOptions.DEFAULT);
        Set<String> jobHosts = new HashSet<>();
        AtomicLong maxOpenCount = new AtomicLong();
        long id = large.submit(large.defineCampaign("guarded", Meshes.EXAMPLE, 3, SearchOptions.Mode.GUARDED));
        for (SimulatedWorker worker : large.workers) {
            worker.pollListener = reply -> reply.getCampaignsList().stream()
                    .flatMap(update -> update.getLeasesList().stream())
                    .filter(lease -> lease.getTask().hasJob())
                    .forEach(lease -> {
                        jobHosts.add(worker.host);
                        maxOpenCount.accumulateAndGet(
                                large.getCampaign(id).getSearch().getOpenTasks().stream()
                                        .filter(Task.Solve.class::isInstance)
                                        .count(),
                                Math::max);
                    });
        }

        large.awaitEnd(id, 60_000);

        assertThat(jobHosts).hasSizeLessThanOrEqualTo(maxOpenCount.intValue());
    }

    private boolean haveJobsEndedSoon(long id) {
        cluster.simulator.runFor(1_000);
        return cluster.getStatus(id).getSummary().getOpenSolverJobCount() == 0;
    }

    private long submitFanOut(String name, int callCount) {
        return cluster.submit(defineFanOut(name, callCount, 1).setExperimentDelayMs(DELAY_MS));
    }

    private CampaignDefinition.Builder defineFanOut(String name, int callCount, int maxFaults) {
        return cluster.defineCampaign(name, Meshes.createFanOut(callCount), maxFaults, SearchOptions.Mode.WHOLE_RUN);
    }

    private SimulatedWorker findWorker(String host) {
        return cluster.workers.stream()
                .filter(worker -> worker.host.equals(host))
                .findFirst()
                .orElseThrow();
    }
}
