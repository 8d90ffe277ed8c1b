package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.GapMessage;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.model.Evidence;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;

/** The verification of a target's answers, which precedes the end of its campaign. */
class VerificationTest extends DeployedTargetTestBase {
    private final CampaignDefinition.Builder definition = definePassingCampaign();
    private final SimulatedTarget target = cluster.getTarget("example");
    private final List<String> verifiedHosts = new ArrayList<>();

    @Test
    void eachWorkerWithResultsVerifiesThemBeforeAPass() {
        target.verifier = (host, campaign) -> verifiedHosts.add(host);

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS);

        assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
        assertThat(verifiedHosts)
                .doesNotHaveDuplicates()
                .containsAll(target.runs.stream()
                        .filter(run -> run.experiment().faults().size() > 0)
                        .map(SimulatedTarget.Run::host)
                        .toList());
        assertThat(cluster.getStatus(1).getCoverage().getLimitsList()).isEmpty();
    }

    @Test
    void refutedAnswersStartTheSearchAgain() {
        target.behaviour = (run, evidence) -> createRealTimeEvidence(evidence);
        target.verifier = (host, campaign) -> {
            if (campaign.listDiscoveries(0).isEmpty()) {
                cluster.checker.clearCountedTasks();
            }
            target.behaviour = (run, evidence) -> createRealTimeEvidence(
                    run.experiment().faults().size() > 0 ? Breakage.VIOLATION.answer(evidence) : evidence);
            campaign.restartSearch("one copy", "the copies disturbed each other");
        };

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(definition), TIMEOUT_MS);

        assertThat(summary.getVerdict()).as(summary.toString()).isEqualTo(Verdict.VERDICT_BUGS_FOUND);
        assertThat(summary.getRetractedVerdict())
                .isEqualTo(CampaignSummary.getDefaultInstance().getRetractedVerdict());
    }

    @Test
    void failedVerificationOpensAGap() {
        target.verifier = (host, campaign) -> {
            throw TargetException.ofInfrastructure("the services do not start");
        };

        CampaignSummary summary = cluster.awaitEnd(cluster.submit(definition), 10 * TIMEOUT_MS);

        assertThat(summary.getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(summary.getCompleteUpTo()).isZero();
        assertThat(cluster.getStatus(1).getCoverage().getOpenGapsList())
                .extracting(GapMessage::getKind)
                .containsExactly("unverified-copies");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spentDurationKeepsItsCompleteSizeOnlyAfterAVerification(boolean hasVerificationTime) {
        target.verifier = (host, campaign) -> verifiedHosts.add(host);
        definition.getSearchOptionsBuilder().clearInclude().setMaxFaults(3);
        long id = cluster.submit(definition.setExperimentDelayMs(1_000));
        while (cluster.getStatus(id).getSummary().getCompleteUpTo() == 0) {
            cluster.simulator.runFor(1_000);
        }

        cluster.resume(definition.setMaxDurationMs(1).setVerificationTimeMs(hasVerificationTime ? 10 * TIMEOUT_MS : 0));

        CampaignSummary summary = cluster.awaitEnd(id, TIMEOUT_MS);
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_MAX_DURATION);
        assertThat(summary.getCompleteUpTo()).isEqualTo(hasVerificationTime ? 1 : 0);
    }

    @Test
    void aRestartedWorkerVerifiesTheResultsOfItsEarlierStart() {
        target.verifier = (host, campaign) -> verifiedHosts.add(host);
        long id = cluster.submit(definition.setExperimentDelayMs(10_000));
        while (cluster.getStatus(id).getSummary().getExperimentCount() == 0) {
            cluster.simulator.runFor(100);
        }

        cluster.getWorker("worker-0").restart();
        cluster.getWorker("worker-1").restart();

        assertThat(cluster.awaitEnd(id, 10 * TIMEOUT_MS).getVerdict()).isEqualTo(Verdict.VERDICT_NO_BUG);
        assertThat(verifiedHosts).isNotEmpty();
        assertThat(cluster.getStatus(id).getCoverage().getLimitsList()).isEmpty();
    }

    @Test
    void theUnverifiedResultsOfALostWorkerOpenAGap() {
        target.verifier = (host, campaign) -> verifiedHosts.add(host);
        long id = cluster.submit(definition.setExperimentDelayMs(10_000));
        while (cluster.getStatus(id).getSummary().getExperimentCount() == 0) {
            cluster.simulator.runFor(100);
        }

        cluster.getWorker("worker-0").shutdown();
        cluster.getWorker("worker-1").shutdown();
        cluster.addWorker(1);
        cluster.addWorker(1);

        assertThat(cluster.awaitEnd(id, 10 * TIMEOUT_MS).getVerdict()).isEqualTo(Verdict.VERDICT_INCOMPLETE);
        assertThat(cluster.getStatus(id).getCoverage().getOpenGapsList())
                .extracting(GapMessage::getKind)
                .containsExactly("unverified-copies");
    }

    /** A restart discards only such answers. */
    private static Evidence createRealTimeEvidence(Evidence evidence) {
        return new Evidence(
                evidence.passed(), evidence.reason(), null, false, false, evidence.spans(), null, RunNotes.NONE);
    }
}
