package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.ldfi.targets.services.FakeServices.LONG_TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.services.FakeServices.Call;
import org.ldfi.targets.services.process.LoggedProcess;

/** The request, the expectation and the commands of a services file, and its set-up problems. */
class HttpSetupIT extends HttpTargetTestBase {
    @Test
    void stepsShareOneRunAndItsSavedFieldsAndTheCheckGetsTheFaults() throws Exception {
        List<String> paths = new CopyOnWriteArrayList<>();
        services.addService("entry", "", call -> {
            paths.add(call.uri().getPath());
            services.forwardCall(call, "a/x");
            return 200;
        });
        services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactoryWithRequest(
                """
                [{service: entry, method: POST, path: /orders, body: '{"order": {"id": 7}}', save: {id: /order/id}},
                 {service: entry, path: '/orders/${saved.id}'}]""", "expect: {command: 'echo got $LDFI_FAULTS; test -z \"$LDFI_FAULTS\"'}");

        Evidence evidence = runExperiment(factory, "error:a.post.x@2");

        assertThat(paths).startsWith("/orders", "/orders/7");
        assertThat(listAttempts(evidence)).containsExactly("a.post.x@1=200", "a.post.x@2=503");
        assertThat(evidence.reason()).isEqualTo("got error:a.post.x@2");
    }

    @Test
    void instanceThatIsReallyDownIsASetupProblem() throws Exception {
        services.addService("entry", "", call -> {
            services.forwardCall(call, "a/x");
            return 200;
        });
        var instance = services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactory("path: /", "start_timeout_ms: 1000");
        assertThat(runExperiment(factory).passed()).isTrue();
        instance.stop(0);
        assertThatThrownBy(() -> runExperiment(factory, "error:a.post.x@1"))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("a.0 was not ready");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {status: [200, 201]}                                    | PASS      |
            {status: 200}                                           | VIOLATION | the response has status 201
            {command: 'grep -q hello && [ $LDFI_STATUS -lt 202 ]'}  | PASS      |
            {command: 'echo no $LDFI_RUN_ID; [ $LDFI_STATUS = 200 ]'} | VIOLATION | no _
            {command: 'echo broken; exit $((2 * LDFI_STATUS - 400))'} | MISSING_EVIDENCE | the check command exited with code 2: broken
            """)
    void expectationDecidesTheOutcome(String expectation, Outcome expectedOutcome, String expectedReason)
            throws Exception {
        services.addService("entry", "", call -> services.forwardCall(call, "a/x") == 200 ? 200 : 201);
        services.addService("a", "", call -> 200);
        Evidence evidence =
                runExperiment(services.createFactory("path: /, body: hello", "expect: " + expectation), "crash:a.0");
        assertThat(judgeEvidence(evidence, "crash:a.0")).isEqualTo(expectedOutcome);
        assertThat(evidence.reason()).isEqualTo(expectedReason);
    }

    @Test
    void aBodyWithoutTheExpectedTextIsASetupProblemIfNoFaultIsInjected() throws Exception {
        services.addService("entry", "", call -> 200);
        assertThatThrownBy(() ->
                        runExperiment(services.createFactory("path: /, body: hello", "expect: {body_contains: bye}")))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("the response does not contain 'bye'");
    }

    @Test
    void everyRequestToTheEntryServiceHasItsOwnConnection() throws Exception {
        List<Integer> clientPorts = new CopyOnWriteArrayList<>();
        services.addService("entry", "", call -> 200).createContext("/port", exchange -> {
            clientPorts.add(exchange.getRemoteAddress().getPort());
            exchange.sendResponseHeaders(200, 1);
            exchange.getResponseBody().write(0);
            exchange.close();
        });
        runExperiment(services.createFactory("path: /port", ""));
        assertThat(clientPorts).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    }

    @Test
    void attributesAreEscapedForTheirPosition() throws Exception {
        List<Call> calls = new CopyOnWriteArrayList<>();
        services.addService("entry", "", call -> calls.add(call) ? 200 : 500);
        TargetFactory factory = services.createFactory(
                "path: '/${request.v}?s=${seed}', headers: {content-type: application/json}, body: '\"${request.v}\"'",
                "");
        factory.openTarget().run(new Experiment(7, new Request(Map.of("v", "a b/\"$1&")), FaultSet.EMPTY));
        assertThat(calls.get(0).uri()).hasToString("/a%20b%2F%22%241%26?s=7");
        assertThat(calls.get(0).body()).isEqualTo("\"a b/\\\"$1&\"");
        assertThatThrownBy(() -> runExperiment(factory))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("test.yaml:4", "'v'");
    }

    @Test
    void commandsRunInOrderAndAFailedStartShowsItsOutput() throws IOException, TargetException {
        services.addService("entry", "", call -> 200);
        try (TargetFactory factory =
                services.createFactory("path: /", "reset: echo reset >> log\nstop: echo stop >> log")) {
            runExperiment(factory);
        }
        assertThat(Files.readAllLines(directory.resolve("log")))
                .startsWith("reset", "reset")
                .endsWith("reset", "stop")
                .containsOnlyOnce("stop");
        assertThatThrownBy(
                        () -> runExperiment(services.createFactory("path: /", "  a: {start: 'echo no key; exit 7'}")))
                .isInstanceOf(InputException.class)
                .hasMessage("test.yaml: the command of 'a.0' exited with code 7\nno key");
    }

    @Test
    void processThatAlreadyListensOnAnInstancesPortIsNotTestedInItsPlace() throws IOException {
        services.addService("entry", ", start: sleep 600", call -> 200);
        assertThatThrownBy(() -> runExperiment(services.createFactory("path: /", "")))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("cannot start entry.0, because another process listens");
    }

    @Test
    @Timeout(120)
    void endlessBodyCountsAsReadyAndIsRefusedAsAResponse() throws IOException {
        services.addService("entry", ", ready: /endless", call -> 200).createContext("/endless", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            while (true) {
                exchange.getResponseBody().write(new byte[1 << 16]);
            }
        });
        assertThatThrownBy(() -> runExperiment(services.createFactory("path: /endless", "")))
                .isInstanceOf(LimitExceededException.class)
                .hasMessageContaining("response exceeds the limit");
    }

    @Test
    void endlessOutputOfAServiceIsTruncated() throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder("sh", "-c", "head -c 70000000 /dev/zero; while sleep 0.1; do echo later; done");
        try (LoggedProcess process = LoggedProcess.start("service", builder, directory)) {
            await().atMost(LONG_TIMEOUT)
                    .until(() -> process.readLogEnd().endsWith("later") && process.readLog().length < 10_000_000);
        }
    }
}
