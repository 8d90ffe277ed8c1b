package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.StatusRequest;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.model.TargetException;
import org.ldfi.solver.SearchOptions;

/**
 * One seeded run. The seed picks the cluster, the campaigns and the fault rates. After the faults, everything is healed,
 * and every campaign must end with the oracle's answer.
 */
final class RandomScenario {
    private static final long HEALED_TIMEOUT_MS = 3_600_000;

    final SimulatedCluster cluster;
    /** Whether the client cancels each campaign within seconds, so that results arrive after its end. */
    boolean cancelsCampaigns;

    private final Simulator simulator;
    private final Random random;
    private final List<CompletableFuture<SubmitReply>> submissions = new ArrayList<>();
    private final RandomFaults faults;

    RandomScenario(long seed) {
        simulator = new Simulator(seed);
        random = simulator.random;
        int workerCount = 1 + random.nextInt(6);
        cluster = new SimulatedCluster(
                simulator,
                simulator.drawElement(List.of(1, 3, 3, 3, 5)),
                CoordinatorOptions.DEFAULT
                        .withMinWorkers(1 + random.nextInt(workerCount), workerCount % 2 == 0)
                        // The blobs of these small meshes would rarely travel as chunks.
                        .withMaxInlineBytes(
                                simulator.drawElement(List.of(0, 200, CoordinatorOptions.DEFAULT.maxInlineBytes()))));
        faults = new RandomFaults(cluster);
        for (int index = cluster.consensus.nodes.size() > 1 ? random.nextInt(3) : 0; index > 0; index--) {
            cluster.consensus.addStandby();
        }
        cluster.consensus.voters.replaceAfterMs = simulator.drawElement(List.of(2_000, 8_000, 30_000));
        int maxTaskMs = simulator.drawElement(List.of(3, 30, 300, 1_000));
        for (int index = 0; index < workerCount; index++) {
            cluster.addWorker(1 + random.nextInt(3)).taskTimeMs =
                    () -> random.nextInt(faults.isInjecting() && simulator.drawBoolean(0.01) ? 30_000 : maxTaskMs);
        }
        cluster.network.lossProbability = drawRate(0.1);
        cluster.network.duplicationProbability = drawRate(0.2);
        cluster.network.longDelayProbability = drawRate(0.05);
        cluster.chunkPath.faultProbability = drawRate(0.4);
        cluster.consensus.appendFaultProbability = drawRate(0.1);
        cluster.consensus.reportsBlockers = simulator.drawBoolean(0.5);
    }

    void run() {
        int faultPhaseMs = 10_000 + random.nextInt(90_000);
        int campaignCount = 1 + random.nextInt(3);
        for (int index = 0; index < campaignCount; index++) {
            SubmitRequest request = createSubmission("campaign-" + index);
            simulator.schedule(random.nextInt(faultPhaseMs / 2), () -> submitCampaign(request));
        }
        faults.scheduleFault(simulator.drawElement(List.of(500, 2_000, 8_000)));
        simulator.runFor(faultPhaseMs);
        faults.healCluster();
        simulator.runUntil(
                () -> submissions.stream().allMatch(CompletableFuture::isDone)
                        && cluster.checker.getState().getRunningCampaigns().isEmpty(),
                HEALED_TIMEOUT_MS);
        // Late copies arrive, and the followers catch up.
        simulator.runFor(5_000);
        faults.finishRun();
        cluster.checker.checkFinalState();
        assertThat(cluster.checker.getState().getCampaigns()).hasSize(campaignCount);
        for (CompletableFuture<SubmitReply> submission : submissions) {
            CampaignSummary summary =
                    cluster.getStatus(submission.join().getCampaignId()).getSummary();
            if (!cancelsCampaigns || summary.getStopReason() != StopReason.STOP_REASON_CANCELLED) {
                assertThat(summary.getStopReason())
                        .as(summary.getStopMessage())
                        .isEqualTo(StopReason.STOP_REASON_COMPLETE);
            }
        }
    }

    private double drawRate(double maxRate) {
        return simulator.drawBoolean(0.3) ? 0 : maxRate * random.nextDouble() * random.nextDouble();
    }

    private SubmitRequest createSubmission(String name) {
        CampaignDefinition.Builder definition = cluster.defineCampaign(
                        name,
                        HostileMeshGenerator.generateMesh(random.nextInt(1_000_000)),
                        simulator.drawElement(List.of(1, 2, 2)),
                        simulator.drawBoolean(0.7) ? SearchOptions.Mode.GUARDED : SearchOptions.Mode.WHOLE_RUN)
                .setExperimentDelayMs(simulator.drawElement(List.of(0, 0, 100, 700)));
        if (simulator.drawBoolean(0.03)) {
            definition.putLabels("padding", "x".repeat(2_500_000));
        }
        boolean isSelfContained = simulator.drawBoolean(0.4);
        definition.getTargetBuilder().setIsSelfContained(isSelfContained);
        SimulatedTarget target = cluster.getTarget(name);
        double failureProbability = drawRate(0.2);
        target.behaviour = (run, evidence) -> {
            Breakage breakage = faults.findBreakage(run.host());
            if (faults.isInjecting() && !isSelfContained && breakage != null) {
                simulator.probes.add(Probe.BROKEN_MACHINE);
                // If every member answered wrongly before any run had passed, that would rightly be the target's
                // answer.
                return (hasPassed(name) ? breakage : Breakage.NO_ANSWER).answer(evidence);
            }
            if (faults.isInjecting() && simulator.drawBoolean(failureProbability)) {
                // A third failure of one experiment would rightly be a result that the oracle does not have.
                throw target.findRuns(run.experiment()).size() <= 2 && simulator.drawBoolean(0.5)
                        ? new TargetException("the target exited")
                        : TargetException.ofInfrastructure("the target did not start");
            }
            return evidence;
        };
        if (simulator.drawBoolean(0.6)) {
            target.runsSessionsInOrder = simulator.drawBoolean(0.5);
            target.probeBehaviour = (host, trace) -> {
                Breakage breakage = faults.findBreakage(host);
                if (!faults.isInjecting() || isSelfContained || breakage == null) {
                    return trace;
                }
                simulator.probes.add(Probe.PROBE_ON_BROKEN_MACHINE);
                return (hasPassed(name) ? breakage : Breakage.NO_ANSWER).answer(trace);
            };
        }
        return SubmitRequest.newBuilder().setDefinition(definition).build();
    }

    private boolean hasPassed(String name) {
        return cluster.checker.getState().getCampaigns().stream()
                .anyMatch(
                        campaign -> campaign.getDefinition().getSubmissionKey().equals(name)
                                && campaign.getTargetChecks().hasPassed());
    }

    private void submitCampaign(SubmitRequest request) {
        CompletableFuture<SubmitReply> submission =
                cluster.client.callUntilAnswered(coordinator -> coordinator.submitCampaign(request));
        submissions.add(submission);
        Futures.observeOutcome(submission, (reply, failure) -> scheduleStatus(reply.getCampaignId()));
        if (cancelsCampaigns) {
            Futures.observeOutcome(submission, (reply, failure) -> scheduleCancellation(reply.getCampaignId()));
        }
    }

    private void scheduleCancellation(long campaignId) {
        CancelRequest request =
                CancelRequest.newBuilder().setCampaignId(campaignId).build();
        simulator.schedule(
                random.nextInt(3_000),
                () -> cluster.client.callUntilAnswered(coordinator -> coordinator.cancelCampaign(request)));
    }

    /** Asks any coordinator, so that deposed leaders are asked too. */
    private void scheduleStatus(long campaignId) {
        simulator.schedule(random.nextInt(1_000), () -> {
            Campaign campaign = cluster.getCampaign(campaignId);
            long experimentCount = campaign.getStatus(0).getSummary().getExperimentCount();
            StatusRequest request = StatusRequest.newBuilder()
                    .setCampaignId(campaignId)
                    .setWaitMs(random.nextInt(2) * 300L)
                    .build();
            SimulatedCoordinator node = simulator.drawElement(cluster.consensus.nodes);
            Coordinator coordinator = node.getCoordinator();
            Futures.observeOutcome(
                    cluster.network.call(
                            cluster.clientProcess, node.getProcess(), () -> coordinator.getStatus(request)),
                    (status, failure) -> {
                        if (failure == null) {
                            cluster.checker.onStatus(status, experimentCount);
                        }
                    });
            if (campaign.isRunning()) {
                scheduleStatus(campaignId);
            }
        });
    }
}
