package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.ldfi.targets.services.FakeServices.LONG_TIMEOUT;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.FakeServices.Call;
import org.ldfi.targets.services.checker.RunClassifier;
import org.ldfi.targets.services.config.ServicesReader;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.services.proxy.ProxyServer;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** Which runs count, which are repeated, and when an answer is withheld or invalidated. */
class HttpRepeatsIT extends HttpTargetTestBase {
    @Test
    void failureInAStallOfTheProxyIsVoid() throws Exception {
        assertThat(runWithStalls(RunClassifier.DELAYED_RUN_COUNT + 1).passed()).isTrue();
    }

    @Test
    void proxyThatAlwaysStallsGivesNeitherAPassNorAFinding() throws Exception {
        assertThat(runWithStalls(Integer.MAX_VALUE).notes().flakiness()).contains("stalled");
    }

    /** In the first {@code stallCount} runs with the crash, the proxy stalls and the entry service closes the connection. */
    private Evidence runWithStalls(int stallCount) throws Exception {
        AtomicReference<ServiceEnvironment> currentBed = new AtomicReference<>();
        AtomicInteger runCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            if (services.forwardCall(call, "a/x") == 200 || runCount.getAndIncrement() >= stallCount) {
                return 200;
            }
            Sandbox sandbox = currentBed.get().pool.listCopies().get(0);
            Socket blockedCall;
            // The event loop needs this monitor for each request.
            synchronized (sandbox.getRegistry()) {
                blockedCall = services.startCall(call, "b/y");
                await().atMost(LONG_TIMEOUT)
                        .until(() -> ((ProxyServer) sandbox.getProxies()).hasStalledSince(System.nanoTime()));
            }
            try (blockedCall) {
                throw new IOException("closing after the response byte "
                        + blockedCall.getInputStream().read());
            }
        });
        services.addService("a", "", call -> 200);
        services.addService("b", "", call -> 200);
        String text = services.formatServicesFile("{service: entry, method: POST, path: /}", "repeats: 1");
        try (ServiceEnvironment environment =
                new ServiceEnvironment(ServicesReader.parse(text, "test.yaml", directory))) {
            currentBed.set(environment);
            return new HttpTarget(environment).run(createExperiment("crash:a.0"));
        }
    }

    @Test
    void stateThatNoRestartCanClearWithholdsTheVerdictAndNamesItsService() throws Exception {
        AtomicBoolean isBreakerOpen = new AtomicBoolean();
        services.addService("entry", "", call -> services.forwardCall(call, "a/x"));
        services.addService("a", "", call -> {
            isBreakerOpen.set(isBreakerOpen.get() || services.forwardCall(call, "b/y") != 200);
            return 200;
        });
        services.addService("b", "", call -> 200);
        assertThat(runExperiment(services.createFactory("path: /", ""), "crash:b.0")
                        .nondeterminism())
                .contains("a no longer makes the call a.post.x@1/b.post.y@1", "'reset'");
    }

    @Test
    void faultOnARetryThatOnlyOneRunMadeNeedNotFire() throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            if (requestCount.incrementAndGet() == 2) {
                services.forwardCall(call, "a/x");
            }
            return services.forwardCall(call, "a/x");
        });
        services.addService("a", "", call -> 200);

        Evidence evidence = runExperiment(services.createFactory("path: /", ""), "error:a.post.x@2");

        assertThat(judgeEvidence(evidence, "error:a.post.x@2")).isEqualTo(Outcome.PASS);
    }

    @Test
    void controlRunSendsANewRequest() throws Exception {
        AtomicInteger status = new AtomicInteger(200);
        services.addService("entry", "", call -> status.get());
        TargetFactory factory = services.createFactory("path: /", "");
        assertThat(runExperiment(factory).passed()).isTrue();

        status.set(500);

        assertThatThrownBy(() -> runExperiment(factory)).hasMessageContaining("with no fault injected");
    }

    @Test
    void runWithATimeoutThatNoFaultExplainsIsRepeated() throws Exception {
        AtomicInteger runCount = new AtomicInteger();
        CountDownLatch slowCallArrived = new CountDownLatch(1);
        CountDownLatch callerGaveUp = new CountDownLatch(1);
        services.addService("entry", "", call -> {
            if (runCount.incrementAndGet() != 3) {
                return services.forwardCall(call, "a/x");
            }
            services.abandonCall(call, "a/slow", slowCallArrived);
            // After a later exchange, the proxy has seen the first connection close.
            services.forwardCall(call, "a/x");
            callerGaveUp.countDown();
            return 504;
        });
        services.addService("a", "", call -> {
            if (call.uri().getPath().equals("/slow")) {
                slowCallArrived.countDown();
                callerGaveUp.await();
            }
            return 200;
        });
        Evidence evidence = runExperiment(services.createFactory("path: /", ""));
        assertThat(callerGaveUp.getCount()).isZero();
        assertThat(evidence.nondeterminism()).isNull();
        assertThat(evidence.passed()).isTrue();
    }

    @Test
    void aPassIsGivenOnlyWithItsLateCallInAnEmbeddedCampaign() throws Exception {
        services.addService("entry", "", call -> {
            if (services.forwardCall(call, "a/x") != 200) {
                scheduleCall(call, "a/late");
            }
            return 200;
        });
        services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactory("path: /", "late_window_ms: 5000\nrepeats: 1");
        FakeCampaignLog.joinEmbedded(factory);

        assertThat(listAttempts(runExperiment(factory, "error:a.post.x@1")))
                .containsExactly("a.post.late@1=200", "a.post.x@1=503");
    }

    @Test
    void anInterruptedWindowGivesNoPassAndItsResumeRecordsTheLateCall() throws Exception {
        AtomicInteger failedCallCount = new AtomicInteger();
        AtomicBoolean hasLateCall = new AtomicBoolean();
        services.addService("entry", "", call -> {
            if (services.forwardCall(call, "a/x") != 200) {
                failedCallCount.incrementAndGet();
                if (hasLateCall.get()) {
                    scheduleCall(call, "a/late");
                }
            }
            return 200;
        });
        services.addService("a", "", call -> 200);
        FakeCampaignLog log = new FakeCampaignLog();
        log.isEmbedded = true;
        String settings = "stateless: true\nrepeats: 1\nbuild_id: echo 1\nlate_window_ms: ";
        try (TargetFactory interrupted = services.createFactory("path: /", settings + 600_000)) {
            interrupted.joinCampaign(log);
            Future<Evidence> answer = services.executor.submit(() -> runExperiment(interrupted, "error:a.post.x@1"));
            // The window follows the second run with the fault.
            await().atMost(LONG_TIMEOUT).until(() -> failedCallCount.get() >= 2 || answer.isDone());
            assertThatThrownBy(() -> answer.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

            interrupted.abortWork();

            assertThatThrownBy(answer::get).hasMessageContaining("the services have been stopped");
        }
        hasLateCall.set(true);
        TargetFactory resumed = services.createFactory("path: /", settings + 5000);
        resumed.markResumed();
        resumed.joinCampaign(log);

        assertThat(listAttempts(runExperiment(resumed, "error:a.post.x@1")))
                .containsExactly("a.post.late@1=200", "a.post.x@1=503");
    }

    @Test
    void aLateCallCountsAlthoughItsCallerLeftADroppedCallOpen() throws Exception {
        AtomicBoolean hasLateCall = new AtomicBoolean();
        services.addService("entry", "", call -> {
            try {
                return services.executor
                        .submit(() -> services.forwardCall(call, "a/x"))
                        .get(1, TimeUnit.SECONDS);
            } catch (TimeoutException e) {
                if (hasLateCall.get()) {
                    scheduleCall(call, "a/late");
                }
                return 200;
            }
        });
        services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactory("path: /, timeout_ms: 3000", "late_window_ms: 3000\nrepeats: 1");
        runExperiment(factory, "drop-request:a.post.x@1");
        hasLateCall.set(true);

        assertThat(listAttempts(runExperiment(factory, "drop-response:a.post.x@1")))
                .contains("a.post.late@1=200");
    }

    /** The entry service retries with the trace context of its first request. */
    private void addServicesWithStaleContext() throws IOException {
        AtomicReference<Call> firstCall = new AtomicReference<>();
        services.addService("entry", "", call -> {
            firstCall.compareAndSet(null, call);
            if (services.forwardCall(call, "a/x") != 200) {
                services.forwardCall(firstCall.get(), "a/x");
            }
            return 200;
        });
        services.addService("a", "", call -> 200);
    }

    @Test
    void aRetryWithTheContextOfAnEarlierRequestIsMissingEvidenceAlsoWithinItsWindow() throws Exception {
        addServicesWithStaleContext();

        Evidence evidence = runExperiment(
                services.createFactory("path: /", "late_window_ms: 3000\nrepeats: 1"), "error:a.post.x@1");

        assertThat(evidence.reason()).endsWith("a.post.x (it had that of an earlier request)");
    }

    @Test
    void aCallAfterTheWindowOfItsRunIsACoverageGap() throws Exception {
        addServicesWithStaleContext();
        TargetFactory factory = services.createFactory("path: /", "late_window_ms: 300\nrepeats: 1");
        runExperiment(factory);

        Evidence evidence = runExperiment(factory, "error:a.post.x@1");

        assertThat(judgeEvidence(evidence, "error:a.post.x@1")).isEqualTo(Outcome.MISSING_EVIDENCE);
        assertThat(evidence.notes().remarks())
                .anyMatch(remark -> remark.kind() == RunNotes.Remark.Kind.GAP
                        && remark.text().startsWith("the call a.post.x came after"));
    }

    @Test
    void aRequestThatTheCampaignLeavesOutGetsNoBaseline() throws Exception {
        services.addService("entry", "", call -> call.uri().getPath().equals("/phone") ? 200 : 404);
        TargetFactory factory = services.createFactory(
                "path: '/${request.device}'", "late_window_ms: 100\nrequests: [{device: phone}, {device: legacy}]");
        Request request = new Request(Map.of("device", "phone"));
        factory.setSampledRequests(List.of(request));

        assertThat(factory.openTarget()
                        .run(new Experiment(1, request, FaultSet.EMPTY))
                        .passed())
                .isTrue();
    }

    /** As after the rerun of an earlier finding whose request is obsolete. */
    @Test
    void anInvalidRequestDoesNotPreventTheAnswerForAnother() throws Exception {
        services.addService("entry", "", call -> call.uri().getPath().equals("/phone") ? 200 : 404);
        TargetFactory factory = services.createFactory(
                "path: '/${request.device}'", "late_window_ms: 100\nrequests: [{device: phone}]");
        Experiment obsolete = new Experiment(1, new Request(Map.of("device", "legacy")), FaultSet.EMPTY);
        assertThatThrownBy(() -> factory.openTarget().run(obsolete)).hasMessageContaining("status 404");

        assertThat(factory.openTarget()
                        .run(new Experiment(1, factory.getRequests().get(0), FaultSet.EMPTY))
                        .passed())
                .isTrue();
    }

    @Test
    void anUntracedCallDuringACheckWithoutAProxyIsMissingEvidence() throws Exception {
        assertThat(runWithUntracedCallDuringCheck("A_UPSTREAM_URL").reason()).endsWith("a.post.audit");
    }

    /** The call waits for the check, so no run can tell it from one that the check makes. */
    @Test
    void anUntracedCallThatWaitsForACheckThroughAProxyIsAGap() throws Exception {
        assertThat(listGaps(runWithUntracedCallDuringCheck("A_URL")))
                .singleElement()
                .asString()
                .contains("a.post.audit");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "! mkdir $LDFI_RUN_ID || curl -s -X DELETE $A_URL/orders/$$",
                "test -z \"$LDFI_FAULTS\" || curl -s -X POST $A_URL/query",
                "test -z \"$LDFI_FAULTS\" || ! mkdir $LDFI_RUN_ID || curl -s $A_URL/refunds"
            })
    void theOwnCallsOfACheckAreNoGap(String command) throws Exception {
        services.addService("entry", "", call -> Math.min(200, services.forwardCall(call, "a/x")));
        services.addService("a", "", call -> 200);

        assertThat(runWithCheck("curl -s $A_URL/state; " + command))
                .returns(true, Evidence::passed)
                .returns(List.of(), HttpRepeatsIT::listGaps);
    }

    private static List<String> listGaps(Evidence evidence) {
        return evidence.notes().remarks().stream()
                .filter(remark -> remark.kind() == RunNotes.Remark.Kind.GAP)
                .map(RunNotes.Remark::text)
                .toList();
    }

    /** A timer sends the call. A check that begins earlier lasts until the call has ended. */
    @Test
    void anUntracedCallDuringACheckThroughAProxyIsMissingEvidence() throws Exception {
        Path pendingFile = directory.resolve("pending");
        services.addService("entry", "", call -> {
            if (services.forwardCall(call, "a/x") != 200) {
                Files.createFile(pendingFile);
                CompletableFuture.delayedExecutor(700, TimeUnit.MILLISECONDS, services.executor)
                        .execute(new FutureTask<>(() -> {
                            services.forwardCall(Call.UNTRACED, "a/audit");
                            return Files.deleteIfExists(pendingFile);
                        }));
            }
            return 200;
        });
        services.addService("a", "", call -> 200);

        assertThat(runWithCheck("curl -s $A_URL/state; while test -e pending; do sleep 0.05; done")
                        .reason())
                .endsWith("a.post.audit");
    }

    @Test
    void aCallThatOnlyTheFirstCheckOfARunMakesIsNoLateWork() throws Exception {
        services.addService("entry", "", call -> Math.min(200, services.forwardCall(call, "a/x")));
        services.addService("a", "", call -> 200);

        assertThat(runWithCheck("curl -s $A_URL/state; ! mkdir $LDFI_RUN_ID || curl -s $A_URL/cleanup"))
                .returns(true, Evidence::passed)
                .returns(null, evidence -> evidence.notes().flakiness());
    }

    private Evidence runWithCheck(String check) throws Exception {
        return runExperiment(
                services.createFactory(
                        "path: /", "late_window_ms: 2000\nrepeats: 1\nexpect: {command: '" + check + "'}"),
                "error:a.post.x@1");
    }

    /** The first check of a run with faults lasts until the call has ended. */
    private Evidence runWithUntracedCallDuringCheck(String urlVariable) throws Exception {
        Path pendingFile = directory.resolve("pending");
        services.addService("entry", "", call -> {
            if (services.forwardCall(call, "a/x") != 200) {
                Files.createFile(pendingFile);
                services.executor.execute(new FutureTask<>(() -> {
                    await().atMost(LONG_TIMEOUT).until(() -> Files.size(pendingFile) > 0);
                    services.forwardCall(Call.UNTRACED, "a/audit");
                    return Files.deleteIfExists(pendingFile);
                }));
            }
            return 200;
        });
        services.addService("a", "", call -> 200);
        String check = "curl -s $" + urlVariable
                + "/state; test ! -e pending || echo >> pending; while test -e pending; do sleep 0.05; done";
        return runExperiment(
                services.createFactory(
                        "path: /", "late_window_ms: 200\nrepeats: 1\nexpect: {command: '" + check + "'}"),
                "error:a.post.x@1");
    }

    private void scheduleCall(Call parent, String target) {
        CompletableFuture.delayedExecutor(700, TimeUnit.MILLISECONDS, services.executor)
                .execute(new FutureTask<>(() -> services.forwardCall(parent, target)));
    }

    @Test
    void onlyARequiredSetWithoutItsCallInvalidatesAResumedSearch() throws Exception {
        services.addService("entry", "", call -> services.forwardCall(call, "a/x"));
        services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactory("path: /", "repeats: 1");
        FakeCampaignLog log = FakeCampaignLog.joinEmbedded(factory);
        factory.markResumed();
        Experiment experiment = createExperiment("error:a.post.x@2");

        Evidence evidence = factory.openTarget().runTentative(experiment);

        assertThat(evidence.notes().hasUnreachedFault()).isTrue();
        assertThat(log.restartReasons).isEmpty();
        factory.openTarget().run(experiment);
        assertThat(log.restartReasons).last().asString().contains("was reached before the interruption");
    }

    @Test
    void theGapThatAnIdleWorkerSeesOutlastsThatWorker() throws Exception {
        AtomicReference<FakeServices.Call> lastCall = new AtomicReference<>();
        services.addService("entry", "", call -> {
            lastCall.set(call);
            return 200;
        });
        services.addService("a", "", call -> 200);
        FakeCampaignLog log = new FakeCampaignLog();
        try (TargetFactory idleFactory = services.createFactory("path: /", "late_window_ms: 1")) {
            idleFactory.joinCampaign(log);
            runExperiment(idleFactory);

            services.forwardCall(lastCall.get(), "a/x");

            await().atMost(FakeServices.LONG_TIMEOUT).until(() -> !log.openGapsByKey.isEmpty());
        }
        TargetFactory otherFactory = services.createFactory("path: /", "late_window_ms: 1");
        otherFactory.joinCampaign(log);
        runExperiment(otherFactory);
        assertThat(log.openGapsByKey).containsOnlyKeys(List.of(List.of("call-after-window", "a.post.x")));
    }

    @Test
    void aCheckThatFailsWhileTheServicesAreStoppedIsNotLogged() throws Exception {
        services.addService("entry", "", call -> Math.min(200, services.forwardCall(call, "a/x")));
        services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactory(
                "path: /",
                "late_window_ms: 60000\nexpect: {command: 'test -z \"$LDFI_FAULTS\" ||"
                        + " { touch checking; until test -e stopped; do sleep 0.05; done; exit 1; }'}");
        FakeCampaignLog log = FakeCampaignLog.joinEmbedded(factory);
        Future<Evidence> answer = services.executor.submit(() -> runExperiment(factory, "error:a.post.x@1"));
        await().atMost(FakeServices.LONG_TIMEOUT).until(() -> Files.exists(directory.resolve("checking")));

        factory.abortWork();
        Files.createFile(directory.resolve("stopped"));

        assertThatThrownBy(answer::get).hasMessageContaining("the services have been stopped");
        assertThat(log.listDiscoveries(0)).noneMatch(text -> text.contains(GapKind.INTERRUPTED_CHECK.getLabel()));
    }

    @Test
    void callerWithoutATimeoutIsAViolationAndTheNextRunIsClean() throws Exception {
        services.addService("entry", "", call -> services.forwardCall(call, "a/x"));
        services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactory("path: /, timeout_ms: 2000", "repeats: 1");
        Evidence evidence = runExperiment(factory, "drop-request:a.post.x@1");
        assertThat(judgeEvidence(evidence, "drop-request:a.post.x@1")).isEqualTo(Outcome.VIOLATION);
        assertThat(evidence.reason()).isEqualTo("no response within 2000 ms");
        assertThat(judgeEvidence(runExperiment(factory))).isEqualTo(Outcome.PASS);
    }

    @Test
    void anExploratoryRunIsNotRepeatedAndNeedsNoFaultToFire() throws Exception {
        AtomicInteger failureCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            int status = services.forwardCall(call, "a/x");
            failureCount.addAndGet(status == 200 ? 0 : 1);
            return status == 200 ? services.forwardCall(call, "a/y") : 200;
        });
        services.addService("a", "", call -> 200);
        Evidence evidence = services.createFactory("path: /", "late_window_ms: 3600000")
                .openTarget()
                .runExploratory(createExperiment("error:a.post.x@1", "error:a.post.y@1"));
        assertThat(evidence.passed()).isTrue();
        assertThat(evidence.notes().flakiness()).isNull();
        assertThat(failureCount).hasValue(1);
        assertThat(evidence.notes().exchanges())
                .map(exchange ->
                        String.join(" ", exchange.caller(), exchange.method(), exchange.target(), exchange.result()))
                .containsExactly(" POST / 200", "entry POST /x 503");
    }
}
