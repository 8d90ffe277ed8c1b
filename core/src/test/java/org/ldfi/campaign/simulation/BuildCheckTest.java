package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.GapMessage;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Evidence;
import org.ldfi.model.GapClosure;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.solver.SearchOptions;

/** No verdict or finding rests on a build that the workers no longer have, or that only some of them have. */
class BuildCheckTest {
    private static final long TIMEOUT_MS = 120_000;
    private static final CoverageGap GAP = new CoverageGap("unused-counter", "charges", "no run increments it", "");

    private final SimulatedCluster cluster = SimulatedCluster.start(3, CoordinatorOptions.DEFAULT.withMinWorkers(3));
    private final CampaignDefinition.Builder definition =
            cluster.defineDeployedCampaign("shop", Meshes.createFanOut(6), 1, SearchOptions.Mode.WHOLE_RUN);
    private final SimulatedTarget target = cluster.getTarget("shop");
    private final Map<String, String> versionsByHost = new HashMap<>();

    BuildCheckTest() {
        cluster.checker.comparesWithOracle = false;
        definition.setExperimentDelayMs(100).getSearchOptionsBuilder().addInclude("*leaf*");
        target.behaviour = this::createPass;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResumeGivesNoVerdictWhileNoWorkerCanStartTheTarget(boolean hasEnded) {
        long id = submitWithheldCampaign();
        if (hasEnded) {
            cluster.call(coordinator -> coordinator.cancelCampaign(
                    CancelRequest.newBuilder().setCampaignId(id).build()));
        }
        target.behaviour = (run, evidence) -> Breakage.NO_ANSWER.answer(evidence);

        cluster.resume(definition);
        setMinWorkers(3);
        cluster.simulator.runFor(TIMEOUT_MS);

        CampaignStatus status = cluster.getStatus(id);
        assertThat(status.getSummary().getVerdict()).isEqualTo(Verdict.VERDICT_NONE);
        assertThat(status.getStall().getReason()).contains("the target exited");
        assertThat(status.getNoticesList())
                .filteredOn(notice -> notice.contains("was left out"))
                .hasSize(3);
        target.behaviour = this::createPass;
        assertThat(cluster.awaitEnd(id, TIMEOUT_MS).getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
    }

    @ParameterizedTest
    @CsvSource({
        "true, v2, STOP_REASON_MIXED_VERSIONS",
        "false, v2, STOP_REASON_MIXED_VERSIONS",
        "true, v1, STOP_REASON_COMPLETE",
        "false, v1, STOP_REASON_COMPLETE"
    })
    void aRestartOrAResumeRepeatsTheChecks(boolean restartsWorkers, String version, StopReason expectedReason) {
        long id = submitWithheldCampaign();
        cluster.workers.forEach(worker -> versionsByHost.put(worker.host, version));

        if (restartsWorkers) {
            cluster.workers.forEach(SimulatedWorker::restart);
        } else {
            cluster.resume(definition);
        }
        setMinWorkers(3);

        assertThat(cluster.awaitEnd(id, TIMEOUT_MS).getStopReason()).isEqualTo(expectedReason);
    }

    @Test
    void anInstanceThatStartedBeforeTheResumeChecksNoWorker() {
        definition.setExperimentDelayMs(5_000).getSearchOptionsBuilder().setAuditCount(0);
        long id = cluster.submit(definition);
        cluster.simulator.runUntil(() -> cluster.getCampaign(id).getSearch().getExperimentCount() > 3, TIMEOUT_MS);
        target.behaviour =
                (run, evidence) -> new Evidence(true, null, run.isFresh() ? "v2" : "v1", true, true, evidence.spans());

        cluster.resume(definition);

        assertThat(cluster.awaitEnd(id, TIMEOUT_MS).getStopReason()).isEqualTo(StopReason.STOP_REASON_MIXED_VERSIONS);
    }

    @Test
    void oneFailedStartDoesNotHideAStaleBuild() {
        definition.getSearchOptionsBuilder().setMaxFaults(0).setMaxCrashes(0);
        versionsByHost.put("worker-2", "v0");
        target.behaviour = (run, evidence) -> {
            if (run.host().equals("worker-2")
                    && target.runs.stream().filter(run::equals).count() == 1) {
                throw TargetException.ofInfrastructure("no port is free");
            }
            return createPass(run, evidence);
        };

        assertThat(cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS).getStopReason())
                .isEqualTo(StopReason.STOP_REASON_MIXED_VERSIONS);
    }

    @Test
    void aSlowWorkerDoesNotHideItsStaleBuild() {
        versionsByHost.put("worker-2", "v0");
        cluster.getWorker("worker-2").taskTimeMs = () -> 30_000;

        assertThat(cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS).getStopReason())
                .isEqualTo(StopReason.STOP_REASON_MIXED_VERSIONS);
    }

    @ParameterizedTest
    @ValueSource(longs = {36_000, 600_000})
    void theFirstExperimentOfAnotherCampaignDoesNotHideAStaleBuild(long experimentMs) {
        SimulatedWorker stale = cluster.getWorker("worker-2");
        versionsByHost.put(stale.host, "v0");
        List<SimulatedWorker> others = cluster.workers.subList(0, 2);
        others.forEach(worker -> worker.getProcess().kill());
        cluster.simulator.runFor(10_000);
        stale.taskTimeMs = () -> experimentMs;
        cluster.submit(cluster.defineCampaign("slow", Meshes.createFanOut(1), 0, SearchOptions.Mode.WHOLE_RUN));
        cluster.getTarget("slow").behaviour = (run, evidence) -> {
            if (!run.host().equals(stale.host)) {
                throw TargetException.ofInfrastructure("the command is missing");
            }
            return evidence;
        };
        cluster.simulator.runFor(100);
        stale.taskTimeMs = () -> 1;
        others.forEach(SimulatedWorker::restart);

        assertThat(cluster.awaitEnd(cluster.submit(definition), experimentMs + TIMEOUT_MS)
                        .getStopReason())
                .isEqualTo(StopReason.STOP_REASON_MIXED_VERSIONS);
    }

    /** The stale worker runs first, so its discoveries would take the keys of equal ones. */
    @ParameterizedTest
    @CsvSource({"v0, false", "v0, true", "'', false"})
    void theDiscoveriesOfAWorkerThatIsLeftOutChangeNothing(String staleVersion, boolean isDeployedLater) {
        definition.getTargetBuilder().setVersion("v1");
        cluster.workers.forEach(worker -> versionsByHost.put(worker.host, staleVersion));
        target.behaviour = (run, evidence) -> {
            Evidence pass = createPass(run, evidence);
            CampaignContext campaign = target.campaignsByHost.get(run.host());
            campaign.setTargetVersion(versionsByHost.get(run.host()));
            campaign.openGap("unused", GAP);
            if (!"v1".equals(pass.version())) {
                campaign.closeGap("used", GAP, new GapClosure.Refutation());
                campaign.addLimit(new ScopeLimit("stale", "", "a limit of the stale build"));
                campaign.addFailure("failure", run.experiment(), "a failure of the stale build");
            }
            return pass;
        };
        long id = cluster.submit(definition);
        cluster.simulator.runFor(5_000);

        if (isDeployedLater) {
            versionsByHost.put("worker-0", "v1");
        } else {
            versionsByHost.put(cluster.addWorker(1).host, "v1");
        }

        assertThat(cluster.awaitEnd(id, TIMEOUT_MS).getStopReason()).isEqualTo(StopReason.STOP_REASON_UNTESTED);
        CampaignStatus status = cluster.getStatus(id);
        assertThat(status.getCoverage().getOpenGapsList())
                .map(GapMessage::getSubject)
                .containsExactly("charges");
        assertThat(status.getCoverage().getLimitsList()).isEmpty();
        assertThat(status.getUnansweredFailuresList()).isEmpty();
    }

    /** With a {@code min_workers} of 3, the cluster is healthy without the correct machine. */
    @ParameterizedTest
    @CsvSource({"4, 600000, true", "3, 60000, true", "4, 60000, false"})
    void aBrokenMachineDoesNotConfirmItsFailureWhileAnotherIsMissing(int minWorkers, long outageMs, boolean hasJoined) {
        setMinWorkers(minWorkers);
        if (hasJoined) {
            startCorrectWorker().getProcess().kill();
        }
        target.behaviour = (run, evidence) -> run.experiment().faults().size() > 0
                        && cluster.getWorker(run.host()).machine.isEmpty()
                ? Breakage.VIOLATION.answer(evidence)
                : createPass(run, evidence);
        long id = cluster.submit(definition);

        cluster.simulator.runFor(outageMs);
        startCorrectWorker();

        assertThat(cluster.awaitEnd(id, TIMEOUT_MS).getStopReason()).isEqualTo(StopReason.STOP_REASON_NONDETERMINISTIC);
        assertThat(cluster.getStatus(id).getFindingsList()).isEmpty();
    }

    @Test
    void aHealthyClusterConfirmsFailuresWithoutAMachineThatStaysMissing() {
        startCorrectWorker().getProcess().kill();
        definition.getSearchOptionsBuilder().clearInclude();

        assertThat(cluster.awaitEnd(cluster.submit(definition), 330_000).getVerdict())
                .isEqualTo(Verdict.VERDICT_BUGS_FOUND);
    }

    private SimulatedWorker startCorrectWorker() {
        SimulatedWorker worker = cluster.workers.size() > 3 ? cluster.workers.get(3) : cluster.addWorker(1);
        worker.machine = "other";
        worker.restart();
        cluster.simulator.runFor(1_000);
        return worker;
    }

    /** Returns a campaign whose search is complete, and whose three workers are checked. */
    private long submitWithheldCampaign() {
        setMinWorkers(4);
        long id = cluster.submit(definition);
        cluster.simulator.runFor(20_000);
        assertThat(cluster.getCampaign(id).getUnpublishedSize()).isEqualTo(1);
        return id;
    }

    private void setMinWorkers(int count) {
        cluster.call(coordinator -> coordinator.changeMembership(
                MembershipRequest.newBuilder().setSetMinWorkers(count).build()));
    }

    private Evidence createPass(SimulatedTarget.Run run, Evidence evidence) {
        String version = versionsByHost.getOrDefault(run.host(), "v1");
        return new Evidence(true, null, version.isEmpty() ? null : version, true, true, evidence.spans());
    }
}
