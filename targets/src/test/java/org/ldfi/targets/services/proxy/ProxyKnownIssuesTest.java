package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.Sockets.passText;
import static org.ldfi.targets.services.proxy.Sockets.writeText;

import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Fault;
import org.ldfi.model.Request;

/** The documented known issues in which a message gets no fault, or the wrong one. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProxyKnownIssuesTest {
    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    private Socket caller;
    private Socket handler;

    @ParameterizedTest
    @ExpectedFailure
    @CsvSource(delimiter = '|', textBlock = """
            GET flags                | GET flags
            SET stock 1, SET stock 2 | SET stock 500
            GET orders=0             | GET orders=1
            """)
    void messageOfOneRunThatResemblesAPollIsAnAttempt(String idleCommands, String runCommand) throws Exception {
        assertThat(BackgroundCommandTest.listAttempts(fixture, idleCommands, runCommand))
                .as("attempts")
                .hasSize(1);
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

    @Test
    @ExpectedFailure
    void pingOfOneRunIsAnAttempt() throws Exception {
        assertThat(BackgroundCommandTest.listAttempts(fixture, "GET flags", "PING"))
                .hasSize(1);
    }

    @Test
    @ExpectedFailure
    void pollWithAnIdOfTwoLettersIsNoAttempt() throws Exception {
        assertThat(BackgroundCommandTest.listAttempts(
                        fixture, "SET k " + "qh vt mw kj xr nl ug po".replace(" ", ", SET k "), "SET k zy"))
                .isEmpty();
    }

    @Test
    @ExpectedFailure
    void opaquePushThatDirectlyFollowsAReplyIsAnAttempt() throws Exception {
        openConnection(Protocol.TCP);
        fixture.beginRun();

        passText(caller, handler, "follow orders\n");
        passText(handler, caller, "ok\norder placed\n");

        assertThat(fixture.endRun().getCalls()).hasSize(2);
    }

    /** A client that keeps its connection after a timeout takes such a reply for that of its next command. */
    @Test
    @ExpectedFailure
    void commandOffersAReplyAfterTheTimeoutOfItsCaller() throws Exception {
        openConnection(Protocol.TCP);
        fixture.beginRun();

        passText(caller, handler, "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n");
        passText(handler, caller, "$1\r\nv\r\n");

        assertThat(InjectionPoints.collectPoints(
                        fixture.checkEvidence(fixture.endRun()).root(), point -> true))
                .map(Fault::getId)
                .contains("drop-response:store.0.tcp.get@1", "delay-response:store.0.tcp.get@1");
    }

    /** A finding's id holds the name and the table of its call, without the attempt's number. */
    @Test
    @ExpectedFailure
    void differentQueriesOfOneTableHaveDifferentCauses() throws Exception {
        openConnection(Protocol.TCP);
        String ready = CommandNamesTest.formatPostgres('Z', "I");
        passText(caller, handler, CommandNamesTest.POSTGRES_STARTUP);
        passText(handler, caller, ready);
        fixture.beginRun();

        for (String column : List.of("status", "price")) {
            passText(caller, handler, CommandNamesTest.formatPostgres('Q', "SELECT " + column + " FROM orders\0"));
            passText(handler, caller, ready);
        }

        assertThat(fixture.endRun().getCalls())
                .hasSize(2)
                .map(call -> call.callName() + call.request().getTable(Request.EMPTY))
                .doesNotHaveDuplicates();
    }

    private void openConnection(Protocol protocol) throws IOException {
        ProxyFixture.Instance store = fixture.startInstance("store.0", protocol);
        caller = store.connectCaller();
        handler = store.acceptCaller();
    }
}
