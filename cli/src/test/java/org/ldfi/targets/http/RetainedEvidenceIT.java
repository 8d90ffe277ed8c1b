package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** Failures and calls that only one run has shown, on the processes of {@code evidence.py}. */
@Execution(ExecutionMode.CONCURRENT)
class RetainedEvidenceIT extends CampaignTestBase {
    private static final String REDIS =
            ": {start: 'exec redis-server --bind 127.0.0.1 --port $PORT --save \"\"', protocol: tcp}\n";

    @Test
    void onlyAResendExplainsTheFailedCheckThatAStoppedProcessHasLogged() throws Exception {
        String services = formatFront("resent_command") + "  store" + REDIS;
        String check = "expect: {command: 'test ! -e $LDFI_SCRATCH_DIRECTORY/pending'}";
        FakeCampaignLog log = new FakeCampaignLog();

        assertPass(judgeFaults(log, 2000, services + check, "crash:store.0"));

        assertThat(judgeFaults(truncateAtFailedCheck(log), 0, services, "crash:store.0")
                        .reason())
                .startsWith("flaky");
        assertPass(judgeFaults(truncateAtFailedCheck(log), 2000, services + check, "crash:store.0"));
        assertPass(judgeFaults(log, 0, services, "crash:store.0"));
    }

    private static FakeCampaignLog truncateAtFailedCheck(FakeCampaignLog log) {
        FakeCampaignLog truncatedLog = new FakeCampaignLog();
        for (String text : log.listDiscoveries(0)) {
            truncatedLog.addDiscovery(text);
            if (text.contains(Discovery.FailedCheck.class.getSimpleName())) {
                break;
            }
        }
        return truncatedLog;
    }

    /** As on a worker that has not watched the request without faults yet. */
    @Test
    void aRequestThatFailsAfterIdleTimeWithoutFaultsExcusesNoExit() throws Exception {
        String services = formatFront("idle_failure") + formatService("store", "leaf", 1);

        Judgement judgement = judgeFaults(new FakeCampaignLog(), 4000, services, "error:store.get.item@1");

        assertThat(judgement.outcome()).isNotEqualTo(Outcome.PASS);
        assertThat(judgement.reason()).contains("exited with code 1");
        assertPass(judgeFaults(new FakeCampaignLog(), 4000, services, "error:store.get.item@1"));
    }

    private static void assertPass(Judgement judgement) {
        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
        assertThat(judgement.notes().remarks())
                .noneMatch(remark -> remark.text().startsWith(RunNotes.GAP_PREFIX));
    }

    private String formatFront(String arguments) {
        return formatVerdictService("front", arguments).replace("verdicts.py", "evidence.py");
    }

    private Judgement judgeFaults(FakeCampaignLog log, int windowMs, String services, String... faults)
            throws IOException, TargetException {
        String text = Files.readString(writeServices(services + "\ncopies: 1\nrepeats: 1"))
                .replace("late_window_ms: 2000", "late_window_ms: " + windowMs);
        Experiment experiment = HttpTargetTestBase.createExperiment(faults);
        try (TargetFactory factory = new TargetSpec.HttpServices(
                        "services.yaml", text, directory.resolve("system").toString())
                .createFactory()) {
            factory.joinCampaign(log);
            return EvidenceChecker.checkEvidence(
                            experiment, factory.openTarget().run(experiment))
                    .judgement();
        }
    }
}
