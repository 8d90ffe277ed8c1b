package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.state.Discoveries;
import org.ldfi.model.Experiment;

/** Only one machine at a time runs a target that may share state between machines. */
class MachineTurnsTest extends DeployedTargetTestBase {
    /** The worker is silent after both pauses, and evicted only after the second. */
    @ParameterizedTest
    @ValueSource(longs = {3_800, 12_000})
    void aPausedWorkerNeverSharesItsTurnWithAnotherMachine(long pauseMs) {
        long id = submitCampaignWithSharedState(definePassingCampaign());
        List<SimulatedTarget.Run> runs = cluster.getTarget("example").runs;

        cluster.getWorker(runs.get(runs.size() - 1).host()).getProcess().pause(pauseMs);
        cluster.simulator.runFor(pauseMs + 3_000);

        assertThat(cluster.getStatus(id).getLeasedTaskCount()).isEqualTo(1);
    }

    @Test
    void campaignsOnOneTargetWithSharedStateNeverRunOnTwoMachinesAtOnce() {
        long firstId = submitCampaignWithSharedState(definePassingCampaign());
        long secondId = cluster.submit(
                definePassingCampaign().setSubmissionKey("second").setExperimentDelayMs(30_000));
        Map<String, Long> endTimesMsByHost = new HashMap<>();
        List<Experiment> overlappingExperiments = new ArrayList<>();
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            long nowMs = cluster.simulator.getTimeMs();
            endTimesMsByHost.put(run.host(), nowMs);
            if (Collections.max(endTimesMsByHost.values()) > nowMs) {
                overlappingExperiments.add(run.experiment());
            }
            // Control runs have no delay.
            endTimesMsByHost.put(run.host(), nowMs + (run.experiment().faults().size() > 0 ? 30_000 : 0));
            return evidence;
        };

        assertThat(List.of(firstId, secondId))
                .map(id -> cluster.awaitEnd(id, 10 * TIMEOUT_MS).getVerdict())
                .containsOnly(Verdict.VERDICT_NO_BUG);
        assertThat(endTimesMsByHost).hasSize(2);
        assertThat(overlappingExperiments).isEmpty();
    }

    @Test
    void theMachineWithTheTurnYieldsItForTheConfirmationOfItsFailure() {
        CampaignDefinition.Builder definition = definePassingCampaign();
        definition.getSearchOptionsBuilder().clearInclude();
        List<String> faultedHosts = new ArrayList<>();
        cluster.getTarget("example").behaviour = (run, evidence) -> {
            if (run.experiment().faults().size() == 0) {
                return evidence;
            }
            faultedHosts.add(run.host());
            return Breakage.VIOLATION.answer(evidence);
        };
        submitCampaignWithSharedState(definition);
        cluster.simulator.runUntil(() -> !faultedHosts.isEmpty(), 10 * TIMEOUT_MS);
        // The experiments of two workers overlap, so their machine is never idle.
        cluster.simulator.runFor(15_000);
        cluster.addWorker(1).machine = cluster.getWorker(faultedHosts.get(0)).machine;
        cluster.getWorker("worker-2").restart();

        cluster.simulator.runUntil(() -> faultedHosts.size() >= 8, 10 * TIMEOUT_MS);

        assertThat(faultedHosts.stream()
                        .map(host -> cluster.getWorker(host).machine)
                        .distinct())
                .hasSize(2);
    }

    /** The pause is too short to make the worker silent. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMachineKeepsTheTurnUntilItLearnsOfACancellationOrARestart(boolean isCancelled) {
        SimulatedWorker worker = startTurnBesideSecondCampaign();
        worker.getProcess().pause(1_000);

        if (isCancelled) {
            cancelFirstCampaign();
        } else {
            sendReport(TaskReport.newBuilder()
                    .setCampaignId(1)
                    .setTaskId(Discoveries.TASK_ID)
                    .addDiscoveries(Discovery.newBuilder().setText("text").setRestartReason("a call has changed")));
        }
        cluster.simulator.runFor(800);

        assertThat(cluster.getTarget("example").runs).isEmpty();
        assertThat(cluster.awaitEnd(2, 10 * TIMEOUT_MS).getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @Test
    void aMachineKeepsTheTurnUntilItHasStoppedTheServicesOfACancelledCampaign() {
        SimulatedWorker worker = startTurnBesideSecondCampaign();
        // Closing the target takes this long.
        worker.taskTimeMs = () -> 20_000;

        cancelFirstCampaign();
        cluster.simulator.runFor(19_000);

        assertThat(cluster.getTarget("example").runs).allMatch(run -> run.host().equals(worker.host));
        worker.taskTimeMs = () -> 1;
        assertThat(cluster.awaitEnd(2, 10 * TIMEOUT_MS).getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @Test
    void aWorkerThatShutsDownKeepsTheTurnForTheEvictionTimeout() {
        startTurnBesideSecondCampaign().shutdown();

        cluster.simulator.runFor(6_000);

        assertThat(cluster.getTarget("example").runs).isEmpty();
        cluster.simulator.runFor(6_000);
        assertThat(cluster.getTarget("example").runs).isNotEmpty();
    }

    @Test
    void idleWorkersStopTheirServicesOnceMachinesMustTakeTurns() {
        submitCampaignWithSharedState(definePassingCampaign());

        assertThat(cluster.getTarget("example").closedFactoryHosts).containsExactlyInAnyOrder("worker-0", "worker-1");
    }

    /** Returns the worker that runs an experiment of campaign 1 while campaign 2 waits, and clears the recorded runs. */
    private SimulatedWorker startTurnBesideSecondCampaign() {
        CampaignDefinition.Builder definition = definePassingCampaign();
        submitCampaignWithSharedState(definition);
        reportSharedState(cluster.submit(definition.setSubmissionKey("second")));
        List<SimulatedTarget.Run> runs = cluster.getTarget("example").runs;
        SimulatedWorker worker = cluster.getWorker(runs.get(runs.size() - 1).host());
        runs.clear();
        return worker;
    }

    private void cancelFirstCampaign() {
        cluster.call(coordinator -> coordinator.cancelCampaign(
                CancelRequest.newBuilder().setCampaignId(1).build()));
    }

    private long submitCampaignWithSharedState(CampaignDefinition.Builder definition) {
        cluster.getWorker("worker-1").machine = "other";
        cluster.getWorker("worker-1").restart();
        cluster.simulator.runFor(1_000);
        long id = cluster.submit(definition.setExperimentDelayMs(30_000));
        reportSharedState(id);
        cluster.simulator.runFor(3_000);
        return id;
    }

    private void reportSharedState(long campaignId) {
        sendReport(TaskReport.newBuilder()
                .setCampaignId(campaignId)
                .setTaskId(Discoveries.TASK_ID)
                .addDiscoveries(Discovery.newBuilder().setNeedsOneMachine(true)));
    }
}
