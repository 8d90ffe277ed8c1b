package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.ExitCode;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.judge.TaskGroup;
import org.ldfi.targets.services.process.PortReservations;

/**
 * What a pass needs, in single experiments on the processes of {@code verdicts.py}. The requests have a plan, {@code a} or {@code b}, and
 * each experiment is for plan {@code b} unless it says otherwise.
 */
@Execution(ExecutionMode.CONCURRENT)
class PassEvidenceIT extends CampaignTestBase {
    private static final String ERROR = "error:store.get.item@1";
    private static final String KEYED_CHECK =
            "expect: {command: 'echo violated; test ! -e $LDFI_SCRATCH_DIRECTORY/$LDFI_RUN_ID'}\n";
    private static final String ONE_RUN = "repeats: 1\n";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lasting_deadlock               | VIOLATION        | a later request without faults fails: the response has status 500
            lasting_exception              | VIOLATION        | a later request without faults fails: the connection closed
            failing_next_request           | VIOLATION        | a later request without faults fails: the response has status 500
            late_outage                    | VIOLATION        | a later request without faults fails: the response has status 500
            late_untraced_call             | MISSING_EVIDENCE | without the request's trace context: backup.get.item
            untraced_fallback --start-call | MISSING_EVIDENCE | without the request's trace context: backup.get.item
            """)
    void whatFollowsAPassingResponseFailsTheSet(String role, Outcome expectedOutcome, String expectedReason)
            throws Exception {
        assertFailure(judgeFaults(formatFile(role, ONE_RUN), ERROR), expectedOutcome, expectedReason);
    }

    @ParameterizedTest
    @CsvSource({"untraced_fallback --start-call --fixed, 1", "retry_budget, 2", "rate_limit, 2"})
    void aFailureThatOtherRunsExplainLeavesAPass(String role, int repeatCount) throws Exception {
        Judgement judgement = judgeFaults(formatFile(role, KEYED_CHECK + "repeats: " + repeatCount), ERROR);

        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
    }

    @ParameterizedTest
    @CsvSource({"50, true", "4000, false"})
    void aCheckThatBeginsToPassWithoutACallIsNoFindingAndNeedsASettleTimeForAPass(int settleMs, boolean hasGap)
            throws Exception {
        String text = formatFile(
                "late_repair",
                ONE_RUN
                        + KEYED_CHECK.replace(
                                "_ID'", "_ID || { touch $LDFI_SCRATCH_DIRECTORY/$LDFI_RUN_ID.checked; exit 1; }'")
                        + "stateless: true\nsettle_ms: " + settleMs);
        try (TargetFactory factory =
                createFactory(hasGap ? text.replace("late_repair", "late_repair --after-check") : text)) {
            Judgement judgement = judgePlan(factory, "b", ERROR);

            assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
            assertThat(hasGap(judgement)).isEqualTo(hasGap);
        }
    }

    /** The first repeat fails at the start of the window of 2 s, and exits after its end. */
    @Test
    void aSlowCheckIsRepeatedAtTheEndOfTheWindow() throws Exception {
        String check = "expect: {command: 'test -z \"$LDFI_FAULTS\" && exit 0; cd $LDFI_SCRATCH_DIRECTORY;"
                + " mkdir $LDFI_RUN_ID.1 && exit 1; mkdir $LDFI_RUN_ID.2 || exit 0; sleep 2; exit 1'}";

        Judgement judgement =
                judgeFaults(formatFile("untraced_fallback --fixed", ONE_RUN + "stateless: true\n" + check), ERROR);

        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
        assertThat(hasGap(judgement)).isTrue();
    }

    @Test
    @ExpectedFailure
    void aCheckThatAwaitedTheEffectOfItsRequestLeavesNoGap() throws Exception {
        String check =
                "expect: {command: 'cd $LDFI_SCRATCH_DIRECTORY; test -e $LDFI_RUN_ID || { echo missing; touch $LDFI_RUN_ID.checked; exit 1; }'}";

        Judgement judgement = judgeFaults(formatFile("late_outbox", ONE_RUN + check), ERROR);

        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
        assertThat(hasGap(judgement)).isFalse();
    }

    @Test
    void theGapsOfCopiesThatDisturbedEachOtherDoNotOutlastTheirSearch() throws Exception {
        String check =
                KEYED_CHECK.replace("_ID'", "_ID || { touch $LDFI_SCRATCH_DIRECTORY/$LDFI_RUN_ID.checked; exit 1; }'");
        String text = formatFile("disturbed_copy --after-check", check).replace("copies: 1\n", "");
        try (TargetFactory factory = createFactory(text)) {
            FakeCampaignLog log = FakeCampaignLog.joinEmbedded(factory);
            judgePlan(factory, "b");
            judgePlan(factory, "a", ERROR);
            assertThat(log.openGapsByKey).isNotEmpty();

            judgePlan(factory, "b", ERROR);

            assertThat(log.restartReasons).anyMatch(reason -> reason.contains("disturbed each other"));
            assertThat(log.openGapsByKey).isEmpty();
        }
    }

    private static boolean hasGap(Judgement judgement) {
        return judgement.notes().remarks().stream().anyMatch(remark -> remark.kind() == RunNotes.Remark.Kind.GAP);
    }

    @Test
    void aHeartbeatThatIsSlowerThanAFrequentPollIsBackgroundTraffic() throws Exception {
        String text = formatFile("untraced_fallback --fixed --heartbeat", "repeats: 25")
                .replace("late_window_ms: 2000", "late_window_ms: 3000");

        Judgement judgement = judgeFaults(text, ERROR);

        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
    }

    @Test
    void withMayFailTheNextRequestMustStillPass() throws Exception {
        String text = formatFile("failing_next_request", ONE_RUN + "expect: {may_fail: true, command: 'true'}")
                .replace("late_window_ms: 2000", "late_window_ms: 0");

        assertFailure(judgeFaults(text, ERROR), Outcome.VIOLATION, "a later request without faults fails");
    }

    @Test
    void aCheckWithoutARunIdAlsoFailsALaterRequest() throws Exception {
        String text = formatFile("later_violation", ONE_RUN + KEYED_CHECK.replace("$LDFI_RUN_ID", "violation"));

        assertFailure(judgeFaults(text.replace("${run_id}", ""), ERROR), Outcome.VIOLATION, "violated");
    }

    /** The check fails once, in the third check of one run. Only the window of a run without faults repeats it so early. */
    @Test
    void oneTransientCheckFailureWithoutFaultsExcusesNoLaterOne() throws Exception {
        String prefix =
                "echo $LDFI_RUN_ID >> %s; test $(grep -c $LDFI_RUN_ID %1$s) = 3 && mkdir %1$s.failed && exit 1; "
                        .formatted(directory.resolve("checks"));
        String text = formatFile(
                "late_violation --slow",
                ONE_RUN + KEYED_CHECK.replace("echo violated", prefix + "echo violated") + "reset: 'true'");
        try (TargetFactory factory = createFactory(text.replace("late_window_ms: 2000", "late_window_ms: 4000"))) {
            judgePlan(factory, "b");

            assertFailure(judgePlan(factory, "b", ERROR), Outcome.VIOLATION, "violated");
        }
    }

    @Test
    void aLateCheckWithAnotherExitCodeIsMissingEvidence() throws Exception {
        String text = formatFile("late_violation", ONE_RUN + KEYED_CHECK.replace("_ID'", "_ID || exit 22'"));

        assertFailure(judgeFaults(text, ERROR), Outcome.MISSING_EVIDENCE, "exited with code 22");
    }

    @ParameterizedTest
    @CsvSource({"exit_on_reconnect, exited with code 1", "dropped_buffer, violated"})
    void aCrashIsWatchedWhileItLastsAndAfterItsEnd(String role, String expectedReason) throws Exception {
        assertFailure(
                judgeFaults(formatRedisFile(role, ONE_RUN + KEYED_CHECK), "crash:store.0"),
                Outcome.VIOLATION,
                expectedReason);
    }

    @Test
    void aCrashedRedisSavesNothingAtItsRestart() throws Exception {
        String text = formatRedisFile("required_key --own", ONE_RUN)
                .replace("--save \"\"", "--save 3600 1 --dir $LDFI_SCRATCH_DIRECTORY");

        assertFailure(judgeFaults(text, "crash:store.0"), Outcome.VIOLATION, "a later request without faults fails");
    }

    @Test
    void theStartOfTheSystemLoadsItsFixtureAgainAfterACrash() throws Exception {
        String start =
                "start: 'until redis-cli -u redis://$STORE_0_UPSTREAM_ADDRESS set required 1; do sleep 0.05; done'";

        Judgement judgement = judgeFaults(
                formatRedisFile("required_key", ONE_RUN + start).replace("late_window_ms: 2000", "late_window_ms: 0"),
                "crash:store.0");

        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
    }

    @Test
    void withoutACheckALateCommandMeetsTheCrash() throws Exception {
        try (TargetFactory factory = createFactory(formatRedisFile("late_command", ONE_RUN))) {
            assertThat(HttpTargetTestBase.listAttempts(factory.openTarget().run(createExperiment("b"))))
                    .containsExactly("store.0.tcp.incr@1=ok");

            assertFailure(judgePlan(factory, "b", "crash:store.0"), Outcome.VIOLATION, "exited with code 1");
        }
    }

    @Test
    void withoutARunIdTheLateWorkOfAPairIsChecked() throws Exception {
        Path file = writeServices(formatService("front", "fan_out", 1) + formatService("left", "late_refund", 1)
                + formatService("right", "late_refund", 1) + formatService("store", "leaf", 1)
                + ONE_RUN + "expect: {command: 'test $(cat $LDFI_SCRATCH_DIRECTORY/* 2>/dev/null | wc -l) -le 1'}");
        String[] faults = {"error:left.get.part.id=1@1/store.get.item@1", "error:right.get.part.id=1@1/store.get.item@1"
        };
        try (TargetFactory factory = createFactory(Files.readString(file).replace("${run_id}", "1"))) {
            for (String fault : faults) {
                assertThat(judgePlan(factory, "b", fault).outcome()).isEqualTo(Outcome.PASS);
            }

            assertFailure(judgePlan(factory, "b", faults), Outcome.VIOLATION, "the check command failed");
        }
    }

    @Test
    void theLateWorkOfAFirstRequestIsSeenForEachOfSeveralConcurrentSingleFaults() throws Exception {
        assertConcurrentViolations("cold_late_violation", ERROR);
    }

    @Test
    void theLateWorkOfAFirstRequestIsSeenForEachOfSeveralConcurrentPairs() throws Exception {
        assertConcurrentViolations("cold_late_violation --pair", ERROR, "error:backup.get.item@1");
    }

    private void assertConcurrentViolations(String role, String... faults) throws Exception {
        List<Outcome> outcomes = new CopyOnWriteArrayList<>();
        try (TargetFactory factory = createFactory(formatFile(role, ONE_RUN + KEYED_CHECK));
                TaskGroup tasks = new TaskGroup(ServicesFile.MAX_COPY_COUNT)) {
            for (String plan : List.of("a", "b", "c")) {
                tasks.submitTask(
                        () -> outcomes.add(judgePlan(factory, plan, faults).outcome()));
            }
            tasks.awaitTasks();
        }

        assertThat(outcomes).hasSize(3).containsOnly(Outcome.VIOLATION);
    }

    @Test
    void aServiceThatAnswersAlikeIsRestartedToo() throws Exception {
        String text = formatFile("changed_header", ONE_RUN).replace("late_window_ms: 2000", "late_window_ms: 0");

        assertFailure(judgeFaults(text, ERROR), Outcome.VIOLATION, "status 500");
    }

    @ParameterizedTest
    @CsvSource({"cold_plan, status 500", "late_violation, violated"})
    void thePassOfOneRequestDoesNotStandInForAnother(String role, String expectedReason) throws Exception {
        try (TargetFactory factory = createFactory(formatFile(role, ONE_RUN + KEYED_CHECK))) {
            assertThat(judgePlan(factory, "a", ERROR).outcome()).isEqualTo(Outcome.PASS);

            assertFailure(judgePlan(factory, "b", ERROR), Outcome.VIOLATION, expectedReason);
        }
    }

    @Test
    void aPinnedRequestDoesNotHideTheReplicasOfAnother() throws Exception {
        String text = formatFile("pinned_plan", "")
                .replace(formatService("store", "leaf", 1), formatService("store", "leaf", 5));
        try (TargetFactory factory = createFactory(text)) {
            judgePlan(factory, "a");

            assertThat(factory.openTarget().run(createExperiment("b")).notes().otherPoints())
                    .contains(Fault.parse("crash:store.4"));
        }
    }

    @Test
    void aFaultThatBreaksOnlyAnotherRequestFails() throws Exception {
        try (TargetFactory factory =
                createFactory(formatFile("poisoned_cache", ONE_RUN + "requests: [{plan: a}, {plan: b}]"))) {
            assertFailure(judgePlan(factory, "a", ERROR), Outcome.VIOLATION, "a later request without faults fails");
        }
    }

    @Test
    void anotherRequestThatKeepsItsToleratedErrorIsAFindingThatReplaysWithARequestsFile() throws Exception {
        Path file = writeServices("");
        String text = formatFile("poisoned_cache", ONE_RUN + "expect: {status: [200, 500]}");
        Files.writeString(file, text.replace("late_window_ms: 2000", "late_window_ms: 200"));
        Path requests =
                Files.writeString(directory.resolve("requests.jsonl"), "{\"plan\": \"a\"}\n{\"plan\": \"b\"}\n");
        Path output = directory.resolve("out");

        runLdfi(
                        "run",
                        "--services",
                        file,
                        "--requests",
                        requests,
                        "--max-faults=1",
                        "--fault-kinds=error",
                        "--workers=2",
                        "--output",
                        output)
                .assertExitCode(ExitCode.FINDINGS);

        runLdfi("replay", output, readResult("out").findings().get(0).id()).assertExitCode(ExitCode.OK);
    }

    @Test
    void aRareCallWithTheNameOfAUsualOneBecomesAnInjectionPoint() throws Exception {
        String store = formatService("store", "leaf", 1);
        String text = formatFile("rare_second_call", "")
                .replace(store, store.replace("replicas:", "routes: ['/item/*'], replicas:"));
        try (TargetFactory factory = createFactory(text.replace("late_window_ms: 2000", "late_window_ms: 0"))) {
            judgePlan(factory, "b", "error:store.get.item._@1");

            assertThat(factory.openTarget().run(createExperiment("b")).notes().otherPoints())
                    .contains(Fault.parse("error:store.get.item._@2"));
        }
    }

    @ParameterizedTest
    @CsvSource({"leaking_pool, a later request without faults fails", "overflowing_buffer, violated"})
    void aLastingFailureThatNeedsTheFaultInSeveralRequestsFailsTheSet(String role, String expectedReason)
            throws Exception {
        try (TargetFactory factory = createFactory(formatFile(role, KEYED_CHECK))) {
            assertFailure(judgePlan(factory, "b", ERROR), Outcome.VIOLATION, expectedReason);
            // The search confirms a finding by a second experiment.
            assertFailure(judgePlan(factory, "b", ERROR), Outcome.VIOLATION, expectedReason);
        }
    }

    /** The check of a run is repeated only in its window. It fails there once, while earlier runs may have left work in the system. */
    @Test
    void aFailureInASharedWindowThatDoesNotRecurIsFlaky() throws Exception {
        String check = "expect: {command: 'test -z \"$LDFI_FAULTS\" || mkdir %s/$LDFI_RUN_ID || ! mkdir %1$s/failed'}\n"
                .formatted(directory);

        assertThat(judgeFaults(formatFile("untraced_fallback --fixed", ONE_RUN + check + "stateless: true"), ERROR)
                        .reason())
                .startsWith("flaky")
                .contains("only some of its waits");
    }

    @Test
    void aPartialRestartAlsoClearsAScratchFileThatIsNamedLikeALog() throws Exception {
        String backup = formatVerdictService("backup", "backup");
        String text = formatFile("log_file_cache", ONE_RUN)
                .replace(backup, backup.replace("replicas:", "stateless: true, replicas:"));

        assertFailure(
                judgeFaults(text.replace("late_window_ms: 2000", "late_window_ms: 0"), ERROR),
                Outcome.VIOLATION,
                "status 500");
    }

    @Test
    void aPairThatFailsOneRunInTenIsFlaky() throws Exception {
        assertThat(judgeFaults(formatFile("rare_pair", ""), ERROR, "error:backup.get.item@1")
                        .reason())
                .startsWith("flaky");
    }

    @Test
    @ExpectedFailure(isIntermittent = true)
    void theCrashOfAReplicaThatARetryCalledOnlyOnceIsNotFlaky() throws Exception {
        String text = formatFile("skipped_replica", ONE_RUN)
                .replace("late_window_ms: 2000", "late_window_ms: 0")
                .replace(formatService("store", "leaf", 1), formatService("store", "leaf", 3));
        try (TargetFactory factory = createFactory(text)) {
            judgePlan(factory, "b", "error:store.get.item@1");

            Judgement judgement = judgePlan(factory, "b", "error:store.get.item@1", "crash:store.2");

            assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
        }
    }

    @Test
    void theCrashOfAReplicaThatOnlyAStrayFailoverCalledPasses() throws Exception {
        String text = formatFile("stray_failover", ONE_RUN)
                .replace("late_window_ms: 2000", "late_window_ms: 0")
                .replace(formatService("store", "leaf", 1), formatService("store", "leaf", 2))
                .replace(formatVerdictService("backup", "backup"), formatService("backup", "leaf", 1));
        try (TargetFactory factory = createFactory(text)) {
            judgePlan(factory, "b", "error:backup.get.item@1");

            Judgement judgement = judgePlan(factory, "b", "error:backup.get.item@1", "crash:store.1");

            assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(Outcome.PASS);
        }
    }

    @Test
    void theCrashOfAReplicaThatThisCopyDoesNotCallIsNoPass() throws Exception {
        String text = formatFile("retry_budget", ONE_RUN)
                .replace(formatService("store", "leaf", 1), formatService("store", "leaf", 2));

        assertThat(judgeFaults(text, "crash:store.1").reason()).contains("crash:store.1 did not fire");
    }

    @Test
    void anIdThatTheCheckPrintsIsNoPartOfTheReason() throws Exception {
        String check =
                "expect: {command: 'echo order $(echo $LDFI_RUN_ID | tr -d -) has 2 charges; test -z \"$LDFI_FAULTS\"'}";

        assertThat(judgeFaults(formatFile("retry_budget", check), ERROR).reason())
                .isEqualTo("order _ has 2 charges");
    }

    @Test
    void twoWorkersTakeTurnsOnServicesThatShareState() throws Exception {
        Path runsFile = directory.resolve("runs");
        String text = formatFile(
                        "untraced_fallback --fixed",
                        ONE_RUN
                                + "reset: 'mkdir %s || touch %1$s.overlaps; sleep 0.3; rm -rf %1$s'"
                                        .formatted(runsFile))
                .replace("late_window_ms: 2000", "late_window_ms: 0");
        List<Outcome> outcomes = new CopyOnWriteArrayList<>();
        try (TaskGroup workers = new TaskGroup(ServicesFile.MAX_COPY_COUNT)) {
            workers.submitTask(() -> outcomes.add(judgeFaults(text, ERROR).outcome()));
            workers.submitTask(() -> outcomes.add(judgeFaults(text, ERROR).outcome()));
            workers.awaitTasks();
        }

        assertThat(outcomes).containsExactly(Outcome.PASS, Outcome.PASS);
        assertThat(directory.resolve("runs.overlaps")).doesNotExist();
    }

    @Test
    void servicesThatAKilledWorkerLeftRunningAreStoppedAndRestarted() throws Exception {
        try (PortReservations ports = new PortReservations()) {
            int port = ports.reservePort().getPort();
            Process leftover = new ProcessBuilder(
                            "sh", "-c", "export LDFI_SCRATCH_DIRECTORY=" + directory + "; " + formatSystemStart(port))
                    .start();
            try {
                Awaitility.await()
                        .atMost(FakeServices.LONG_TIMEOUT)
                        .ignoreExceptions()
                        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
                Path pidFile = Files.writeString(directory.resolve("pid"), Long.toString(leftover.pid()));
                String text = formatFileWithSystemStart(
                        port, "test ! -e %s || { kill $(cat %1$s); rm %1$s; }".formatted(pidFile));

                assertFailure(judgeFaults(text, ERROR), Outcome.VIOLATION, "status 500");
            } finally {
                leftover.destroyForcibly();
            }
        }
    }

    @Test
    void theServicesOfAnotherCampaignAreNeitherStoppedNorTakenForExternal() throws Exception {
        Path stopFile = directory.resolve("stopped");
        try (PortReservations ports = new PortReservations()) {
            String text = formatFileWithSystemStart(ports.reservePort().getPort(), "touch " + stopFile);
            try (TargetFactory first = createFactory(text)) {
                judgePlan(first, "b");
                Files.deleteIfExists(stopFile);

                assertThatThrownBy(() -> judgeFaults(text, ERROR))
                        .hasMessageContaining("another campaign on this machine is running front.0");
                assertThat(stopFile).doesNotExist();
            }
        }
    }

    private String formatSystemStart(int port) {
        String front = formatVerdictService("front", "cold_plan");
        return "export PORT=" + port + " LDFI_INSTANCE=front.0; "
                + front.substring(front.indexOf('\'') + 1, front.lastIndexOf('\''));
    }

    /** Returns a services file in which the system's own {@code start} runs the entry service on {@code port}. */
    private String formatFileWithSystemStart(int port, String stop) throws IOException {
        return formatFile("cold_plan", ONE_RUN + "start: '" + formatSystemStart(port) + "'\nstop: '" + stop + "'")
                .replace(
                        formatVerdictService("front", "cold_plan"),
                        "  front: {instances: [{upstream: " + port + "}]}\n");
    }

    private String formatRedisFile(String role, String settings) throws IOException {
        return formatFile(role, settings)
                .replace(
                        formatService("store", "leaf", 1),
                        "  store: {start: 'exec redis-server --bind 127.0.0.1 --port $PORT --save \"\"', protocol: tcp}\n");
    }

    private static void assertFailure(Judgement judgement, Outcome expectedOutcome, String expectedReason) {
        assertThat(judgement.outcome()).as(judgement.reason()).isEqualTo(expectedOutcome);
        assertThat(judgement.reason()).contains(expectedReason).doesNotStartWith("flaky");
    }

    /** Returns a services file with one copy, whose entry service has {@code role}. */
    private String formatFile(String role, String settings) throws IOException {
        Path file = writeServices(formatVerdictService("front", role) + formatService("store", "leaf", 1)
                + formatVerdictService("backup", "backup") + "copies: 1\n" + settings);
        return Files.readString(file).replace("${run_id}", "${run_id}_${request.plan}");
    }

    private TargetFactory createFactory(String text) {
        return new TargetSpec.HttpServices(
                        "services.yaml", text, directory.resolve("system").toString())
                .createFactory();
    }

    private Judgement judgeFaults(String text, String... faults) throws TargetException {
        try (TargetFactory factory = createFactory(text)) {
            return judgePlan(factory, "b", faults);
        }
    }

    private static Judgement judgePlan(TargetFactory factory, String plan, String... faults) throws TargetException {
        Experiment experiment = createExperiment(plan, faults);
        return EvidenceChecker.checkEvidence(experiment, factory.openTarget().run(experiment))
                .judgement();
    }

    private static Experiment createExperiment(String plan, String... faults) {
        return new Experiment(1, new Request(Map.of("plan", plan)), FaultSet.parse(List.of(faults)));
    }
}
