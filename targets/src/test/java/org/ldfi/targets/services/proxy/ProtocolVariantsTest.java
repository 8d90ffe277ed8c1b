package org.ldfi.targets.services.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandNamesTest.MYSQL_GREETING;
import static org.ldfi.targets.services.proxy.CommandNamesTest.POSTGRES_STARTUP;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatMongo;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatPostgres;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Request;

/** Optional parts of the database protocols change neither the names nor the tables of commands. */
class ProtocolVariantsTest {
    private static final String MYSQL_LOGIN = "\4\0\0\1\205\242\0\10";
    /** A string, a null and a 32-bit integer. */
    private static final String MYSQL_ATTRIBUTES =
            "\3\1" + "\2" + "\1" + "\376\0\13traceparent" + "\376\0\1a" + "\3\0\1b" + "\5" + "00-ab" + "from";

    @Test
    void mysqlQueryAttributesAreSkipped() {
        String queries = formatMysqlQuery(MYSQL_ATTRIBUTES + "SELECT 1 FROM orders")
                + formatMysqlQuery(MYSQL_ATTRIBUTES + "COMMIT");

        assertThat(readCommands(MYSQL_GREETING, MYSQL_LOGIN + queries)).containsExactly("select orders", "commit");
    }

    @Test
    void redisModuleCommandsHaveTheirWholeNames() {
        assertThat(readCommands("", formatResp("JSON.GET", "cart:1") + formatResp("JSON.SET", "user:1", "$", "1")))
                .containsExactly("json.get cart", "json.set user");
    }

    @Test
    void mongoBodyMayFollowADocumentSequence() {
        String sequence = "\1" + "\23\0\0\0" + "documents\0" + "\5\0\0\0\0";
        String body = "\0" + "\30\0\0\0" + "\2insert\0\7\0\0\0orders\0\0";

        assertThat(readCommands("", formatMongo("\335\7\0\0" + "\0\0\0\0" + sequence + body)))
                .containsExactly("insert orders");
    }

    @Test
    void backslashIsAnEscapeOnlyInAPostgresEscapeString() {
        String queries = formatPostgres('Q', "SELECT 'c:\\' FROM files\0")
                + formatPostgres('Q', "SELECT E'it\\'s from ann', /* ' */ '\\' FROM notes\0");

        assertThat(readCommands("", POSTGRES_STARTUP + queries)).containsExactly("select files", "select notes");
    }

    @Test
    void respAttributeIsNoReply() {
        PushFramer framer = new PushFramer(false, new AtomicBoolean());
        framer.recordCallerMessage(formatResp("GET", "a"));
        framer.recordCallerMessage(formatResp("GET", "b"));
        String attribute = "|1\r\n+ttl\r\n:5\r\n";
        ByteBuf reply = Unpooled.copiedBuffer(attribute + "*2\r\n" + attribute + ":1\r\n:2\r\n", ISO_8859_1);

        while (framer.readMessage(reply)) {
            framer.takePush();
        }

        assertThat(framer.getPendingReplyCount()).isEqualTo(1);
    }

    @Test
    void tlsHandshakeWithASecondClientHelloHasNoCommand() {
        String clientHello = "\26\3\3\0\6" + "\1\0\0\2\3\3";
        String data = "\27\3\3\0\2dd";

        assertThat(readCommands("", clientHello + "\24\3\3\0\1\1" + clientHello + data + data))
                .hasSize(1);
    }

    @Test
    void binaryMemcachedCommandsHaveTheNamesOfTextCommands() {
        String commands = formatMemcached(0x21, "", "PLAIN", "secret")
                + formatMemcached(0x01, "\0".repeat(8), "cart:1", "x")
                + formatMemcached(0x0d, "", "user:1", "")
                + formatMemcached(0x0a, "", "", "");

        assertThat(readCommands("", commands)).containsExactly("set cart", "get user", "noop");
    }

    @Test
    void mutatedMessagesGiveAtMostOneCommand() {
        Random random = new Random(1);
        for (int count = 0; count < 3000; count++) {
            StringBuilder body = new StringBuilder(MYSQL_ATTRIBUTES);
            body.setCharAt(random.nextInt(body.length()), (char) random.nextInt(256));
            body.setLength(random.nextInt(body.length() + 1));
            StringBuilder memcached =
                    new StringBuilder(formatMemcached(random.nextInt(0x25), "", "k", body.toString()));
            memcached.setCharAt(3 + random.nextInt(2), (char) random.nextInt(256));
            String mongo = formatMongo("\335\7\0\0\0\0\0\0\1" + (char) random.nextInt(40) + "\0\0\0" + body);

            assertThat(List.of(
                            readCommands(MYSQL_GREETING, MYSQL_LOGIN + formatMysqlQuery(body.toString())),
                            readCommands("", memcached.toString()),
                            readCommands("", mongo)))
                    .allMatch(commands -> commands.size() <= 1);
        }
    }

    static String formatMemcached(int opcode, String extras, String key, String value) {
        String body = extras + key + value;
        return "\200" + (char) opcode + "\0" + (char) key.length() + (char) extras.length() + "\0".repeat(6)
                + (char) body.length() + "\0".repeat(12) + body;
    }

    private static String formatMysqlQuery(String body) {
        return (char) (body.length() + 1) + "\0\0\0\3" + body;
    }

    /** Returns the name and the table of each command in {@code stream}. */
    private static List<String> readCommands(String greeting, String stream) {
        CommandFramer framer = new CommandFramer();
        CommandNames names = new CommandNames();
        framer.readGreeting(Unpooled.copiedBuffer(greeting, ISO_8859_1));
        ByteBuf bytes = Unpooled.copiedBuffer(stream, ISO_8859_1);
        List<String> commands = new ArrayList<>();
        while (framer.readMessage(bytes)) {
            CommandNames.Command command = names.readCommand(framer.getDialect(), framer.takeSample());
            if (command != null) {
                MessageContent content = MessageContent.ofValues("db.0.tcp." + command.name(), command.sample());
                commands.add((command.name() + " "
                                + Message.ofCommand(content, "", false).getTable(Request.EMPTY))
                        .strip());
            }
        }
        return commands;
    }
}
