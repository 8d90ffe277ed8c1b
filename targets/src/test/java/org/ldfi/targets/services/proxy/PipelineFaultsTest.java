package org.ldfi.targets.services.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandCoverageTest.formatMysql;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatPostgres;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;
import static org.ldfi.targets.services.proxy.Sockets.expectText;
import static org.ldfi.targets.services.proxy.Sockets.passText;
import static org.ldfi.targets.services.proxy.Sockets.writeText;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.targets.coverage.GapKind;

/** A fault in a pipelined command spares the replies to the commands before it, and no others. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineFaultsTest {
    private static final String GET = formatResp("GET", "k");
    private static final String INCR = formatResp("INCR", "n");
    private static final int REPLY_TIMEOUT_MS = 10_000;
    private static final int SILENCE_MS = 200;
    private static final int MONGO_MORE_TO_COME = 2;
    private static final Map<String, String> MYSQL_PAYLOADS = Map.of(
            "query", "\3SELECT x FROM t",
            "execute", "\27\1\0\0\0\0\1\0\0\0",
            "fetch", "\34\1\0\0\0\0\2\0\0",
            "count", "\1",
            "column", "\3def",
            "eof", "\376\0\0\2\0",
            "okAsEof", "\376\0\0\2\0\0\0",
            "ok", "\0\0\0\2\0\0\0",
            "binaryRow", "\0\0\1x",
            "emptyRow", "\0");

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
    void earlierBinaryMemcachedReplyArrives() throws IOException {
        List<String> commands = List.of(
                ProtocolVariantsTest.formatMemcached(0x0d, "", "a", ""),
                ProtocolVariantsTest.formatMemcached(0x04, "", "b", ""));

        assertEarlierRepliesArrive(
                "reset:db.0.tcp.delete@1",
                commands,
                commands.stream()
                        .map(command -> command.replace('\200', '\201'))
                        .toList());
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

    @ParameterizedTest
    @ValueSource(strings = {"drop-request", "drop-response", "reset", "crash-during"})
    void earlierRepliesToQuietMemcachedCommandsArrive(String kind) throws IOException {
        assertEarlierRepliesArrive(
                kind + ":db.0.tcp.mg@5",
                List.of("mg a v k q\r\nmg miss v k q\r\nmg b v q O7\r\nmg miss v q O8\r\n", "mg c v k q\r\n"),
                List.of("VA 1 ka\r\nx\r\nVA 1 O7\r\ny\r\n", "VA 1 kc\r\nz\r\n"));
    }

    @ParameterizedTest
    @CsvSource({"mg b k q, HD kb", "mg a k q, HD ka", "mg a k, EN ka", "mg b q, HD", "mg b, EN"})
    void quietMemcachedMissDoesNotPostponeTheFault(String command, String reply) throws IOException {
        assertEarlierRepliesArrive(
                "drop-response:db.0.tcp.mg@2", List.of("mg a k q\r\n", command + "\r\n"), List.of("", reply + "\r\n"));
    }

    @ParameterizedTest
    @CsvSource({"mg a v q, true", "mg a v k q, false", "md a q, false", "delete a noreply, false"})
    void faultAfterAQuietMemcachedReadWithoutAnIdIsAGap(String command, boolean hasGap) throws IOException {
        assertEarlierRepliesArrive(
                "reset:db.0.tcp.incr@1", List.of(command + "\r\n", "incr n 1\r\n"), List.of("", "1\r\n"));

        assertAttributionGap(hasGap);
    }

    @ParameterizedTest
    @CsvSource({"SERVER_ERROR out of memory, true", "MN, false"})
    void faultAfterAQuietMemcachedWriteIsAGapIfSuchAWriteHasFailed(String reply, boolean hasGap) throws IOException {
        passText(caller, handler, "md a q\r\nmn\r\n");
        passText(handler, caller, reply + "\r\n");

        assertEarlierRepliesArrive(
                "reset:db.0.tcp.incr@1", List.of("md a q\r\n", "incr n 1\r\n"), List.of("", "1\r\n"));

        assertAttributionGap(hasGap);
    }

    @Test
    void quietMemcachedReadOfAnEarlierPipelineIsNoGap() throws IOException {
        fixture.beginRun("reset:db.0.tcp.incr@1");
        passText(caller, handler, "mg a v q\r\nmn\r\n");
        passText(handler, caller, "VA 1\r\nx\r\nMN\r\n");
        passText(caller, handler, "incr n 1\r\n");

        assertAttributionGap(false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop-request", "drop-response", "reset", "crash-during"})
    void earlierMongoReplyArrives(String kind) throws IOException {
        assertEarlierRepliesArrive(
                kind + ":db.0.tcp.update@1",
                List.of(formatMongo(MONGO_MORE_TO_COME, "insert") + formatMongo(0, "find"), formatMongo(0, "update")),
                List.of(formatMongo(0, "cursor"), formatMongo(0, "n")));
    }

    /** The command with the request id 2 has no reply, as a write with {@code w: 0}. */
    @ParameterizedTest
    @ValueSource(strings = {"drop-request", "drop-response", "reset", "crash-during"})
    void earlierCompressedMongoReplyArrives(String kind) throws IOException {
        assertEarlierRepliesArrive(
                kind + ":db.0.tcp@3",
                List.of(
                        formatCompressedMongo(1, 0, formatMongo(0, "find"))
                                + formatCompressedMongo(2, 0, formatMongo(MONGO_MORE_TO_COME, "insert")),
                        formatCompressedMongo(3, 0, formatMongo(0, "update"))),
                List.of(
                        formatCompressedMongo(8, 1, formatMongo(0, "cursor")),
                        formatCompressedMongo(9, 3, formatMongo(0, "n"))));
    }

    /** The sequence numbers of a reply wrap after 255. */
    @ParameterizedTest
    @CsvSource({"drop-request, 5", "drop-response, 5", "reset, 1", "crash-during, 300", "drop-response, 256"})
    void earlierMysqlReplyArrives(String kind, int packetCount) throws IOException {
        List<String> payloads = new ArrayList<>(Collections.nCopies(packetCount - 1, "\1x"));
        payloads.add(MYSQL_PAYLOADS.get("eof"));

        assertEarlierMysqlReplyArrives(kind, "query", payloads);
    }

    /** The packet at which the sequence numbers wrap starts with 0. It is a row, or the OK that ends several results. */
    @ParameterizedTest
    @CsvSource({
        "execute, count column eof 300*binaryRow eof",
        "execute, count column 600*binaryRow okAsEof",
        "execute, count eof 300*binaryRow eof",
        "fetch, 300*binaryRow eof",
        "query, count column eof 300*emptyRow eof",
        "execute, count column eof 251*binaryRow eof ok",
        "execute, count column 252*binaryRow okAsEof ok",
        "query, 256*ok"
    })
    void mysqlRowIsToldFromAnOkPacket(String command, String reply) throws IOException {
        List<String> payloads = new ArrayList<>();
        for (String term : reply.split(" ", -1)) {
            String[] factors = (term.contains("*") ? term : "1*" + term).split("\\*", 2);
            payloads.addAll(Collections.nCopies(Integer.parseInt(factors[0]), MYSQL_PAYLOADS.get(factors[1])));
        }

        assertEarlierMysqlReplyArrives("reset", command, payloads);
    }

    @Test
    void earlierMysqlReplyWithOver255ColumnsArrives() throws IOException {
        mysqlRowIsToldFromAnOkPacket("query", "count 300*column eof eof");

        assertAttributionGap(false);
    }

    @Test
    void mysqlReplyThatMayEndAtItsWrappingPacketIsAGap() throws IOException {
        mysqlRowIsToldFromAnOkPacket("query", "256*ok");

        assertAttributionGap(true);
    }

    private void assertAttributionGap(boolean hasGap) {
        assertThat(fixture.traffic.listGaps(List.of()))
                .hasSize(hasGap ? 1 : 0)
                .allMatch(GapKind.UNATTRIBUTED_REPLY::isKindOf);
    }

    private void assertEarlierMysqlReplyArrives(String kind, String command, List<String> payloads) throws IOException {
        String ok = MYSQL_PAYLOADS.get("ok");
        passText(handler, caller, formatMysql(0, "\n8.0\0"));
        passText(caller, handler, formatMysql(1, "\0\2\0\0user"));
        passText(handler, caller, formatMysql(2, ok));
        String reply = IntStream.range(0, payloads.size())
                .mapToObj(index -> formatMysql(index + 1, payloads.get(index)))
                .collect(Collectors.joining());
        String closeStatement = formatMysql(0, "\31\1\0\0\0");

        assertEarlierRepliesArrive(
                kind + ":db.0.tcp.delete@1",
                List.of(
                        closeStatement + formatMysql(0, MYSQL_PAYLOADS.get(command)),
                        formatMysql(0, "\3DELETE FROM t")),
                List.of(reply, formatMysql(1, ok)));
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

    /** Returns {@code message} as an OP_COMPRESSED with the compressor {@code noop}. */
    private static String formatCompressedMongo(int requestId, int responseTo, String message) {
        String body = message.substring(16);
        return IntStream.of(body.length() + 25, requestId, responseTo, 2012, 2013, body.length())
                .mapToObj(field -> "" + (char) (field & 0xff) + (char) (field >> 8) + "\0\0")
                .collect(Collectors.joining("", "", "\0" + body));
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
