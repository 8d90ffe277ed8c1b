package org.ldfi.targets.http.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.http.proxy.CommandNamesTest.formatPostgres;
import static org.ldfi.targets.http.proxy.CommandNamesTest.formatResp;
import static org.ldfi.targets.http.proxy.Sockets.expectText;
import static org.ldfi.targets.http.proxy.Sockets.passText;
import static org.ldfi.targets.http.proxy.Sockets.writeText;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;

/** A fault in a pipelined command spares the replies to the commands before it, and no others. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineFaultsTest {
    private static final String GET = formatResp("GET", "k");
    private static final String INCR = formatResp("INCR", "n");
    private static final int REPLY_TIMEOUT_MS = 10_000;
    private static final int SILENCE_MS = 200;

    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    private Socket caller;
    private Socket handler;

    @BeforeEach
    void openConnection() throws IOException {
        ProxyFixture.Instance database = fixture.startInstance("db.0", Protocol.TCP);
        caller = database.connectCaller();
        handler = database.acceptCaller();
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop-request", "drop-response", "reset", "crash-during"})
    void earlierRedisRepliesArrive(String kind) throws IOException {
        fixture.beginRun(kind + ":db.0.tcp.incr@1");
        boolean isExecuted = !kind.equals("drop-request");
        String earlierCommands = formatResp("PING") + GET;

        writeText(caller, earlierCommands + INCR);
        expectText(handler, earlierCommands + (isExecuted ? INCR : ""));
        writeText(handler, "+PONG\r\n$2\r\na");
        assertReceivedText("+PONG\r\n$2\r\na");
        writeText(handler, "b\r\n" + (isExecuted ? ":1\r\n" : ""));

        assertReceivedText("b\r\n");
    }

    @Test
    void earlierPostgresReplyArrives() throws IOException {
        String ready = formatPostgres('Z', "I");
        String reply = formatPostgres('C', "DELETE 1\0") + ready;
        passText(caller, handler, CommandNamesTest.POSTGRES_STARTUP);
        passText(handler, caller, ready);
        fixture.beginRun("drop-response:db.0.tcp.delete@2");

        passText(caller, handler, formatPostgres('Q', "DELETE FROM t\0").repeat(2));
        writeText(handler, reply.repeat(2));

        assertReceivedText(reply);
    }

    @Test
    void commandWithoutAReplyDoesNotPostponeTheFault() throws IOException {
        fixture.beginRun("drop-response:db.0.tcp.incr@1");

        passText(caller, handler, formatResp("CLIENT", "REPLY", "SKIP") + GET + INCR);
        writeText(handler, ":1\r\n");

        assertReceivedText("");
    }

    @Test
    void replyThatResemblesAPushDoesNotPostponeTheFault() throws IOException {
        fixture.beginRun("drop-response:db.0.tcp.incr@1");
        passText(caller, handler, formatResp("HGETALL", "k"));
        passText(handler, caller, formatResp("message", "hello"));

        passText(caller, handler, INCR);
        writeText(handler, ":1\r\n");

        assertReceivedText("");
    }

    @Test
    @ExpectedFailure
    void earlierMemcachedReplyArrives() throws IOException {
        fixture.beginRun("reset:db.0.tcp.incr@1");

        passText(caller, handler, "get k\r\nincr n 1\r\n");
        writeText(handler, "END\r\n1\r\n");

        assertReceivedText("END\r\n");
    }

    private void assertReceivedText(String expected) throws IOException {
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        try {
            caller.setSoTimeout(REPLY_TIMEOUT_MS);
            received.write(caller.getInputStream().readNBytes(expected.length()));
            caller.setSoTimeout(SILENCE_MS);
            caller.getInputStream().transferTo(received);
        } catch (SocketTimeoutException | SocketException e) {
            // The fault has silenced or reset the connection.
        }
        assertThat(received.toString(ISO_8859_1)).isEqualTo(expected);
    }
}
