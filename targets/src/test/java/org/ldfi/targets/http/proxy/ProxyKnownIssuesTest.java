package org.ldfi.targets.http.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.http.proxy.CommandNamesTest.formatResp;
import static org.ldfi.targets.http.proxy.ProxyFixture.formatRequest;
import static org.ldfi.targets.http.proxy.ProxyFixture.readContext;
import static org.ldfi.targets.http.proxy.Sockets.expectEnd;
import static org.ldfi.targets.http.proxy.Sockets.passText;
import static org.ldfi.targets.http.proxy.Sockets.readHead;
import static org.ldfi.targets.http.proxy.Sockets.writeText;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;

/** The README's known issues in which a message gets no fault, or the wrong one. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProxyKnownIssuesTest {
    private static final String TRACE_HEADER = "x-b3-traceid";

    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    private Socket caller;
    private Socket handler;

    @Test
    @ExpectedFailure
    void crashedInstanceWithAnUnknownProcessSendsNoFurtherCommand() throws IOException {
        openConnection(Protocol.TCP);
        CrashedCallerTest.crashInstance(fixture);

        writeText(caller, formatResp("SET", "k", "v"));

        assertThat(handler.getInputStream().read())
                .as("first byte of the crashed instance's command")
                .isNegative();
    }

    @Test
    @ExpectedFailure
    void consumerOfACrashedProducerWithAnUnknownProcessMakesItsCall() throws IOException {
        openConnection(Protocol.HTTP);

        writeText(caller, formatRequest("/charge", CrashedCallerTest.crashInstance(fixture)));

        assertThat(handler.getInputStream().read())
                .as("first byte of the consumer's call")
                .isNotNegative();
    }

    @Test
    @ExpectedFailure
    void crashedInstanceThatPassesOnOnlyAShortTraceIdMakesNoFurtherCall() throws IOException {
        openConnection(Protocol.HTTP);
        ProxyFixture.Instance mailer = fixture.startInstance("mailer.0", Protocol.HTTP);
        fixture.beginRun("crash-during:store.a@1");
        writeText(
                caller,
                formatRequest("/a", Map.of(TRACE_HEADER, TraceContext.toKey(fixture.context.get(TRACE_HEADER)))));
        String traceId = readContext(handler).get(TRACE_HEADER);
        writeText(handler, ProxyFixture.OK);
        expectEnd(caller);

        writeText(mailer.connectCaller(), formatRequest("/send", Map.of(TRACE_HEADER, traceId)));

        assertThat(mailer.acceptCaller().getInputStream().read())
                .as("first byte of the crashed instance's call")
                .isNegative();
    }

    @ParameterizedTest
    @ExpectedFailure
    @ValueSource(strings = {"PING", "SELECT 1"})
    void pingOrSessionSettingOfARequestIsAnAttempt(String command) throws Exception {
        openConnection(Protocol.TCP);
        fixture.beginRun();

        passText(caller, handler, formatResp(command.split(" ")));
        passText(handler, caller, "+OK\r\n");

        assertThat(fixture.endRun().getCalls()).as("attempts").hasSize(1);
    }

    @ParameterizedTest
    @ExpectedFailure
    @CsvSource(delimiter = '|', textBlock = """
            GET flags                | GET flags
            SET stock 1, SET stock 2 | SET stock 500
            GET orders=0             | GET orders=1
            """)
    void messageOfARequestThatResemblesAPollIsAnAttempt(String idleCommands, String runCommand) throws Exception {
        assertThat(BackgroundCommandTest.listAttempts(fixture, idleCommands, runCommand))
                .as("attempts")
                .hasSize(1);
    }

    @Test
    @ExpectedFailure
    void eachPushInAnUnknownProtocolIsAnAttempt() throws Exception {
        openConnection(Protocol.TCP);
        passText(caller, handler, "follow orders\n");
        passText(handler, caller, "ok\n");
        fixture.beginRun();

        passText(handler, caller, "order placed\n");
        passText(handler, caller, "order paid\n");

        assertThat(fixture.endRun().getCalls())
                .map(CallRecord::path)
                .as("attempts")
                .hasSize(2);
    }

    /** Racing calls get separate names only if their recorded bodies differ. */
    @Test
    @ExpectedFailure
    void commandsThatDifferInANumberHaveDifferentBodies() throws Exception {
        openConnection(Protocol.TCP);
        fixture.beginRun();

        for (String key : List.of("account:1", "account:2")) {
            passText(caller, handler, formatResp("INCR", key));
            passText(handler, caller, ":1\r\n");
        }

        assertThat(fixture.endRun().getCalls())
                .map(call -> call.request().body().toStringUtf8())
                .doesNotHaveDuplicates();
    }

    @Test
    @ExpectedFailure
    void streamThatOnlyAFaultOpensLetsItsRunEnd() throws Exception {
        openConnection(Protocol.HTTP);
        Socket failedCaller = fixture.startInstance("cache.0", Protocol.HTTP).connectCaller();
        fixture.beginRun("error:cache.a@1");
        writeText(failedCaller, fixture.formatCall("/a"));
        readHead(failedCaller);

        writeText(caller, fixture.formatCall("/events"));
        readHead(handler);
        passText(handler, caller, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n");
        fixture.endStep();

        // Without a fault, the stream counts as a standing call after 2 s.
        assertThat(fixture.run.awaitIdle(Duration.ZERO, Duration.ofSeconds(4)))
                .as("the run has ended")
                .isTrue();
    }

    @Test
    @ExpectedFailure
    void callWithTheTraceContextOfAnEarlierRequestReachesItsService() throws Exception {
        openConnection(Protocol.HTTP);
        fixture.beginRun();
        String staleCall = fixture.formatCall("/charge");
        fixture.endRun();
        fixture.beginRun();

        writeText(caller, staleCall);

        assertThat(handler.getInputStream().read())
                .as("first byte of the call with a stale context")
                .isNotNegative();
    }

    private void openConnection(Protocol protocol) throws IOException {
        ProxyFixture.Instance store = fixture.startInstance("store.0", protocol);
        caller = store.connectCaller();
        handler = store.acceptCaller();
    }
}
