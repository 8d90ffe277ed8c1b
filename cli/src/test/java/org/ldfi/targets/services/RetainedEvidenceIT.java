package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.profile.ProfileUpdate;

/** Failures and calls that only one run has shown, on the processes of {@code evidence.py}. */
@Execution(ExecutionMode.CONCURRENT)
class RetainedEvidenceIT extends CampaignTestBase {
    private static final String AWAIT_INTERRUPT = "{ touch waiting; sleep 60; }";
    private static final String REDIS =
            ": {start: 'exec redis-server --bind 127.0.0.1 --port $PORT --save \"\"', protocol: tcp}\n";

    private FakeCampaignLog latestLog;

    @Test
    void onlyAResendExplainsTheFailedCheckThatAStoppedProcessHasLogged() throws Exception {
        String services = formatFront("resent_command") + "  store" + REDIS;
        String check = "expect: {command: 'test ! -e $LDFI_SCRATCH_DIRECTORY/pending'}";
        FakeCampaignLog log = new FakeCampaignLog();

        assertPass(judgeFaults(log, 2000, services + check, "crash:store.0"));

        FakeCampaignLog unexplainedLog = truncateAtFailedCheck(log);
        judgeFaults(unexplainedLog, 0, services, "crash:store.0");
        assertThat(unexplainedLog.openGapsByKey.values()).singleElement().matches(GapKind.INTERRUPTED_CHECK::isKindOf);
        FakeCampaignLog explainedLog = truncateAtFailedCheck(log);
        assertPass(judgeFaults(explainedLog, 2000, services + check, "crash:store.0"));
        assertThat(explainedLog.listDiscoveries(0))
                .as("the closure of the gap that the stopped process left")
                .anyMatch(text -> text.contains(ProfileUpdate.ClosedGap.class.getSimpleName())
                        && text.contains("repeats of the check"));

        assertPass(judgeFaults(log, 0, services, "crash:store.0"));
    }

    private static FakeCampaignLog truncateAtFailedCheck(FakeCampaignLog log) {
        FakeCampaignLog truncatedLog = new FakeCampaignLog();
        for (String text : log.listDiscoveries(0)) {
            truncatedLog.addDiscovery(text);
            if (text.contains(GapKind.INTERRUPTED_CHECK.getLabel())) {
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

    @ParameterizedTest
    @CsvSource({"false, error:backup.get.item@1", "true, error:backup.get.item@1", "true, crash:backup.0"})
    void aNewProcessInjectsTheFaultOfACallThatOnlyFollowsFailedHealthChecks(boolean isStateless, String fault)
            throws Exception {
        Judgement judgement = judgeFallback("", "stateless: " + isStateless, "crash:store.0", fault);

        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.VIOLATION);
        assertThat(judgement.reason()).contains("status 500").doesNotStartWith("flaky");
    }

    @Test
    void aHandledFaultInACallThatOnlyFollowsFailedHealthChecksPasses() throws Exception {
        assertPass(judgeFallback("--fixed", "", "crash:store.0", "error:backup.get.item@1"));
    }

    @Test
    void aFaultThatTheDelayedRequestMissesIsNoPass() throws Exception {
        assertThat(judgeFallback("--twice", "", "crash:store.0", "error:backup.get.item@1")
                        .reason())
                .contains("did not fire");
    }

    @Test
    void aFallbackAfterFailedHealthChecksPassesItsRepeats() throws Exception {
        assertPass(judgeFallback("--fixed", "stateless: true\nrepeats: 2", "crash:store.0"));
    }

    @Test
    void aFailureInEveryFifthRequestAfterFailedHealthChecksIsNoPass() throws Exception {
        assertThat(judgeFallback("--rare", "stateless: true\nrepeats: 2", "crash:store.0")
                        .outcome())
                .isNotEqualTo(Outcome.PASS);
    }

    @Test
    void theHangOfAReplicaPassesAlthoughManyWatchedRunsChooseAnother() throws Exception {
        String services = formatFront("random_fallback") + formatService("store", "leaf", 1)
                + formatService("backup", "leaf", 2) + "stateless: true";
        try (TargetFactory factory = createFactory(new FakeCampaignLog(), 200, services)) {
            factory.openTarget().run(HttpTargetTestBase.createExperiment("error:store.get.item@1"));

            assertThat(factory.openTarget()
                            .run(HttpTargetTestBase.createExperiment("error:store.get.item@1", "hang:backup.1")))
                    .returns(true, Evidence::passed)
                    .returns(null, evidence -> evidence.notes().flakiness());
        }
    }

    @Test
    void theHangOfAReplicaPassesAlthoughADelayedRequestChoosesAnother() throws Exception {
        String services = formatFront("replicated_fallback") + formatService("store", "leaf", 1)
                + formatService("backup", "leaf", 2) + "stateless: true";

        assertPass(judgeFaults(new FakeCampaignLog(), 1500, services, "crash:store.0", "hang:backup.1"));
    }

    /** The two delayed requests without the hang both choose the first replica. */
    @Test
    void theHangOfAReplicaThatOnlyAnotherProcessHasSeenPasses() throws Exception {
        Files.writeString(directory.resolve("fallbacks"), "\n\n");

        theHangOfAReplicaPassesAlthoughADelayedRequestChoosesAnother();
    }

    private Judgement judgeFallback(String option, String settings, String... faults)
            throws IOException, TargetException {
        String services = formatFront("health_fallback " + option)
                + formatService("store", "leaf", 1)
                + formatService("backup", "leaf", 1);
        return judgeFaults(new FakeCampaignLog(), 2000, services + settings, faults);
    }

    /** The log drops equal texts. A second restart after the verdict would retract it. */
    @Test
    void workersThatDiscoverOneRareCallIndependentlyLogEqualRestarts() throws Exception {
        String services = formatVerdictService("front", "rare_second_call")
                + formatService("store", "leaf", 1).replace("replicas:", "routes: ['/item/*'], replicas:");
        List<List<String>> restartsByWorker = new ArrayList<>();
        for (FakeCampaignLog log : List.of(new FakeCampaignLog(), new FakeCampaignLog())) {
            judgeFaults(log, 0, services + "repeats: 2", "error:store.get.item._@1");
            restartsByWorker.add(log.listDiscoveries(0).stream()
                    .filter(text -> text.contains(ProfileUpdate.Invalidation.class.getSimpleName()))
                    .toList());
        }

        assertThat(restartsByWorker.get(0)).isNotEmpty().isEqualTo(restartsByWorker.get(1));
    }

    /**
     * The second check of a run follows later requests, and only a window has a third. The first and every fifth further check with
     * {@code checkNumber} fail, and only the first follows a recovery in which the crashed process resumed.
     */
    @ParameterizedTest
    @CsvSource({"0, 2", "2000, 3"})
    void aFailureAfterACrashedProcessHasResumedNeedsARefutation(int windowMs, int checkNumber) throws Exception {
        String services = (formatService("front", "front queue", 1) + formatService("worker", "worker queue", 1))
                        .replace("systems.py", "crashes.py")
                + "  cache" + REDIS;
        String check = "expect: {command: 'test -z \"$LDFI_FAULTS\" && exit 0; cd " + directory
                + "; echo >> $LDFI_RUN_ID; test $(wc -l < $LDFI_RUN_ID) = " + checkNumber
                + " || exit 0; echo >> checks; echo violated; test $(($(wc -l < checks) % 5)) != 1'}";

        Judgement judgement = judgeFaults(new FakeCampaignLog(), windowMs, services + check, "crash:worker.0");

        assertThat(judgement.outcome()).isNotEqualTo(Outcome.PASS);
        assertThat(judgement.reason()).contains("violated");
    }

    /** The nonce changes a call's name, so the baseline that has the first call is discarded. */
    @ParameterizedTest
    @CsvSource({
        "file_cache, true",
        "file_cache --nonce, true",
        "file_cache --poll, true",
        "file_cache --poll --scratch, false",
        "file_cache --nonce --update, true",
        "second_miss_cache, true",
        "second_miss_cache --scratch, false",
        "file_cache --scratch, false"
    })
    void aCallThatNoRestartRepeatsIsACoverageGap(String role, boolean hasGap) throws Exception {
        String services = formatFront(role) + formatService("store", "leaf", 1) + formatService("backup", "leaf", 1);

        FakeCampaignLog log = new FakeCampaignLog();
        judgeFaults(log, 0, services + "settle_ms: 5");

        assertThat(log.openGapsByKey.values())
                .hasSize(hasGap ? 1 : 0)
                .allMatch(gap -> gap.message().contains("calls to store"));
    }

    /** The interruption comes in the check of the run with {@code runNumber}. */
    @ParameterizedTest
    @CsvSource({
        "file_cache, 1, true",
        "file_cache, 3, true",
        "file_cache --scratch, 1, false",
        "file_cache --scratch, 3, false"
    })
    void theCallsOfTheFirstRequestOutlastAnInterruption(String role, int runNumber, boolean hasGap) throws Exception {
        String services = formatFront(role) + formatService("store", "leaf", 1) + "settle_ms: 5\n"
                + "expect: {command: 'cd " + directory
                + "; test -e waiting && exit 0; echo $LDFI_RUN_ID >> checks; test $(sort -u checks | wc -l) != "
                + runNumber + " || "
                + AWAIT_INTERRUPT + "'}";
        FakeCampaignLog log = new FakeCampaignLog();

        interruptExperiment(log, 0, services);

        // The name of a first call can hold a token.
        assertThat(log.listDiscoveries(0))
                .filteredOn(text -> text.contains(ProfileUpdate.UnmatchedCalls.class.getSimpleName()))
                .isNotEmpty()
                .noneMatch(text -> text.contains("item"));
        judgeFaults(log, 0, services);
        assertThat(log.openGapsByKey).hasSize(hasGap ? 1 : 0);
    }

    /** The second check of a stateless run is in its window. One fails, and the next check, in the repeat of that window, is interrupted. */
    @Test
    void aCheckThatFailsInASharedWindowOutlastsAnInterruption() throws Exception {
        String services = formatFront("health_fallback") + formatService("store", "leaf", 1) + "stateless: true\n"
                + "expect: {command: 'test -z \"$LDFI_FAULTS\" && exit 0; cd " + directory
                + "; test -e waiting && exit 0; test -e failed && " + AWAIT_INTERRUPT
                + "; mkdir $LDFI_RUN_ID 2>/dev/null && exit 0; touch failed; echo violated; exit 1'}";
        FakeCampaignLog log = new FakeCampaignLog();

        interruptExperiment(log, 1000, services, "error:store.get.item@1");

        judgeFaults(log, 1000, services, "error:store.get.item@1");
        assertThat(log.openGapsByKey.values())
                .singleElement()
                .matches(GapKind.INTERRUPTED_WINDOW::isKindOf)
                .matches(gap -> gap.message().contains("violated"));
    }

    @Test
    void anExitInASharedWindowOutlastsAnInterruption() throws Exception {
        String services = formatFront("rare_exit") + formatService("store", "leaf", 1) + "stateless: true\n"
                + "expect: {command: 'test -z \"$LDFI_FAULTS\" && exit 0; cd " + directory
                + "; test -e waiting && exit 0; mkdir $LDFI_RUN_ID || exec touch armed; test ! -e exited || "
                + AWAIT_INTERRUPT + "'}";
        FakeCampaignLog log = new FakeCampaignLog();

        interruptExperiment(log, 1000, services, "error:store.get.item@1");

        judgeFaults(log, 0, services, "error:store.get.item@1");
        assertThat(log.openGapsByKey.values()).singleElement().matches(GapKind.UNATTRIBUTED_EXIT::isKindOf);
    }

    @ParameterizedTest
    @CsvSource({"poisoned_cache, false", "poisoned_cache --conflict, true"})
    void anotherRequestIsLeftOutOnlyIfItFailsTwiceWithoutFaults(String role, boolean passes) throws Exception {
        String services = formatFront(role) + formatService("store", "leaf", 1)
                + "requests: [{action: browse}, {action: buy}]\nrepeats: 1\ncopies: 1";
        String text = Files.readString(writeServices(services))
                .replace("${run_id}", "${request.action}")
                .replace("late_window_ms: 2000", "late_window_ms: 200");
        try (TargetFactory factory = createFactory(text)) {
            Request browse = factory.getRequests().get(0);
            factory.openTarget().run(new Experiment(1, browse, FaultSet.EMPTY));
            assertThat(directory.resolve("failed")).exists();

            assertThat(factory.openTarget()
                            .run(new Experiment(1, browse, FaultSet.parse(List.of("error:store.get.item@1")))))
                    .returns(passes, Evidence::passed)
                    .returns(null, evidence -> evidence.notes().flakiness());
        }
    }

    private void interruptExperiment(FakeCampaignLog log, int windowMs, String services, String... faults) {
        FutureTask<Judgement> experiment = new FutureTask<>(() -> judgeFaults(log, windowMs, services, faults));
        Thread thread = new Thread(experiment);
        thread.start();
        Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .failFast(() -> assertThat(experiment.isDone() ? experiment.get() : null)
                        .as("the judgement of an experiment that ended before its interruption")
                        .isNull())
                .until(() -> Files.exists(directory.resolve("waiting")));
        thread.interrupt();
        assertThatThrownBy(experiment::get).hasCauseInstanceOf(TargetException.class);
    }

    @Test
    void theFailuresOfALocalCampaignWhoseServicesBrokeMakeItsResumeNotFlaky() throws Exception {
        String services = formatFront("full_disk") + formatService("store", "leaf", 1) + "stateless: true";
        FakeCampaignLog log = new FakeCampaignLog();
        log.isEmbedded = true;
        try (TargetFactory factory = createFactory(log, 0, services)) {
            assertThat(factory.openTarget()
                            .run(HttpTargetTestBase.createExperiment("error:store.get.item@1"))
                            .passed())
                    .isFalse();
            assertThatThrownBy(() -> factory.openTarget().run(HttpTargetTestBase.createExperiment()))
                    .hasMessageContaining("with no fault injected");
        }
        Files.createFile(directory.resolve("repaired"));

        assertPass(judgeFaults(log, 0, services, "error:store.get.item@1"));
    }

    private void assertPass(Judgement judgement) {
        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
        assertThat(judgement.notes().hasGap()).isFalse();
        assertThat(latestLog.openGapsByKey).isEmpty();
    }

    private String formatFront(String arguments) {
        return formatVerdictService("front", arguments).replace("verdicts.py", "evidence.py");
    }

    private Judgement judgeFaults(FakeCampaignLog log, int windowMs, String services, String... faults)
            throws IOException, TargetException {
        Experiment experiment = HttpTargetTestBase.createExperiment(faults);
        try (TargetFactory factory = createFactory(log, windowMs, services)) {
            return EvidenceChecker.checkEvidence(
                            experiment, factory.openTarget().run(experiment))
                    .judgement();
        }
    }

    private TargetFactory createFactory(FakeCampaignLog log, int windowMs, String services) throws IOException {
        String text = Files.readString(
                        writeServices(services + "\ncopies: 1" + (services.contains("repeats:") ? "" : "\nrepeats: 1")))
                .replace("late_window_ms: 2000", "late_window_ms: " + windowMs);
        TargetFactory factory = createFactory(text);
        factory.joinCampaign(log);
        latestLog = log;
        return factory;
    }

    private TargetFactory createFactory(String text) {
        return new TargetSpec.HttpServices(
                        "services.yaml", text, directory.resolve("system").toString())
                .createFactory();
    }
}
