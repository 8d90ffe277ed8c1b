package org.ldfi.targets.http.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.http.proxy.CommandCoverageTest.formatMysql;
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
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void earlierMemcachedReplyArrives() throws IOException {
        fixture.beginRun("reset:db.0.tcp.incr@1");

        passText(caller, handler, "get k\r\nincr n 1\r\n");
        writeText(handler, "END\r\n1\r\n");

        assertReceivedText("END\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop-request", "drop-response", "reset", "crash-during"})
    void earlierMemcachedValuesArrive(String kind) throws IOException {
        assertEarlierRepliesArrive(
                kind + ":db.0.tcp.incr@1",
                List.of("set a 0 0 1 noreply\r\nx\r\nget a b\r\nmd c q\r\nmg d v\r\nstats\r\n", "incr n 1\r\n"),
                List.of(
                        "VALUE a 0 5\r\nEND\r\n\r\nVALUE b 0 1\r\ny\r\nEND\r\nVA 1\r\nz\r\nSTAT pid 1\r\nEND\r\n",
                        "1\r\n"));
    }

    @Test
    @ExpectedFailure
    void earlierReplyToAQuietMemcachedCommandArrives() throws IOException {
        assertEarlierRepliesArrive(
                "reset:db.0.tcp.mg@2",
                List.of("mg a v q\r\n", "mg b v q\r\n"),
                List.of("VA 1\r\nx\r\n", "VA 1\r\ny\r\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop-request", "drop-response", "reset", "crash-during"})
    void earlierMongoReplyArrives(String kind) throws IOException {
        int moreToCome = 2;
        assertEarlierRepliesArrive(
                kind + ":db.0.tcp.update@1",
                List.of(formatMongo(moreToCome, "insert") + formatMongo(0, "find"), formatMongo(0, "update")),
                List.of(formatMongo(0, "cursor"), formatMongo(0, "n")));
    }

    /** The sequence numbers of a reply wrap after 255. */
    @ParameterizedTest
    @CsvSource({"drop-request, 5", "drop-response, 5", "reset, 1", "crash-during, 300", "drop-response, 256"})
    void earlierMysqlReplyArrives(String kind, int packetCount) throws IOException {
        assertEarlierMysqlReplyArrives(kind, packetCount, "\1x");
    }

    @Test
    @ExpectedFailure
    void earlierMysqlReplyWithOver255BinaryRowsArrives() throws IOException {
        assertEarlierMysqlReplyArrives("reset", 300, "\0\0\1x");
    }

    private void assertEarlierMysqlReplyArrives(String kind, int packetCount, String row) throws IOException {
        String ok = "\0\0\0\2\0\0\0";
        passText(handler, caller, formatMysql(0, "\n8.0\0"));
        passText(caller, handler, formatMysql(1, "\0\2\0\0user"));
        passText(handler, caller, formatMysql(2, ok));
        String rows = IntStream.range(1, packetCount)
                .mapToObj(number -> formatMysql(number, row))
                .collect(Collectors.joining());
        String closeStatement = formatMysql(0, "\31\1\0\0\0");

        assertEarlierRepliesArrive(
                kind + ":db.0.tcp.delete@1",
                List.of(closeStatement + formatMysql(0, "\3SELECT x FROM t"), formatMysql(0, "\3DELETE FROM t")),
                List.of(rows + formatMysql(packetCount, "\376\0\0\2\0"), formatMysql(1, ok)));
    }

    /** {@code commands} and {@code replies} each hold the earlier ones, and then the one with {@code fault}. */
    private void assertEarlierRepliesArrive(String fault, List<String> commands, List<String> replies)
            throws IOException {
        int executedCount = fault.startsWith("drop-request") ? 1 : 2;
        fixture.beginRun(fault);

        writeText(caller, String.join("", commands));
        expectText(handler, String.join("", commands.subList(0, executedCount)));
        writeText(handler, String.join("", replies.subList(0, executedCount)));

        assertReceivedText(replies.get(0));
    }

    /** Returns an OP_MSG whose document has one {@code key}, with the value null. */
    private static String formatMongo(int flags, String key) {
        String document = (char) (key.length() + 7) + "\0\0\0\n" + key + "\0\0";
        return (char) (document.length() + 21) + "\0".repeat(11) + "\335\7\0\0" + (char) flags + "\0\0\0\0" + document;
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
