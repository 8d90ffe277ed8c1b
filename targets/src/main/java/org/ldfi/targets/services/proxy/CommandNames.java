package org.ldfi.targets.services.proxy;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns the messages of one connection to a plain TCP service into commands. Every message that awaits a reply is one, apart
 * from those that open, test or close the connection. Of these, pings and session settings are <em>pool commands</em>, which may depend
 * on pools and timers, and not on the request.
 */
final class CommandNames {
    /** The name of every command that has no other. */
    static final String UNKNOWN = "";

    private static final String PING = "ping";
    private static final String SETUP = "setup";
    private static final Set<String> LOGIN_COMMANDS = Set.of("auth", "saslstart", "saslcontinue");
    private static final int MAX_STATEMENT_COUNT = 1000;
    /** The commands that test or close a connection. */
    private static final Set<String> POOL_COMMANDS =
            Set.of("ping", "hello", "ismaster", "version", "quit", "endsessions");
    /** The commands that belong to the handshake if no other command precedes them. */
    private static final Set<String> SESSION_COMMANDS = Set.of(
            "auth",
            "select",
            "client",
            "info",
            "command",
            "cluster",
            "readonly",
            "buildinfo",
            "stats",
            "saslstart",
            "saslcontinue");

    /** A RESP array; a line of memcached's text protocol; an OP_MSG or an OP_QUERY up to its document's first key. */
    private static final Pattern COMMAND = Pattern.compile(
            "(?:\\*[0-9]+\r\n\\$[0-9]+\r\n"
                    + "|.{12}\\xdd\\x07\0\0.{4}\0.{5}"
                    + "|.{12}\\xd4\\x07\0\0.{4}[^\0]*\0.{13}"
                    + "|(?=[a-z_]+\\s))([a-z_]+(?:\\.[a-z_]+)?)",
            Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

    /** An OP_MSG whose first section is a document sequence under 64 KiB. Group 1 is its length. */
    private static final Pattern MONGO_SEQUENCE = Pattern.compile(".{12}\\xdd\\x07\0\0.{4}\1(..)\0\0", Pattern.DOTALL);

    private static final Pattern TLS_CLIENT_HELLO = Pattern.compile("\\x16.{4}\1\0..\3\3", Pattern.DOTALL);

    /** The type and length of a PostgreSQL message, or the length, sequence number and code of a MySQL command. */
    private static final int SQL_HEADER_BYTES = 5;

    private static final int MYSQL_ID_BYTES = 4;
    private static final int MYSQL_LAST_SEQUENCE_NUMBER = 0xff;
    private static final char COM_STMT_PREPARE = 0x16;
    /** COM_STMT_PREPARE_OK, with the id of the statement. */
    private static final Pattern MYSQL_PREPARED = Pattern.compile("...\1\0(.{4})", Pattern.DOTALL);

    private static final char TLS_HANDSHAKE = 22;
    private static final char TLS_APPLICATION_DATA = 23;

    /** The least recently used statement comes first. */
    private final Map<String, String> statementsById = new LinkedHashMap<>(16, 0.75f, true);
    /** The statement that was sent or bound last. */
    private String statement = "";
    /** What the PostgreSQL messages since the last command have prepared or bound. */
    private @Nullable String pendingContent;

    private @Nullable Command poolCommand;
    private boolean hasCommand;
    private boolean hasExecuteSinceFlush;
    private boolean awaitsWrappedSequenceNumber;
    private int handshakeRecordCount;

    /**
     * One command.
     *
     * @param name in lower case
     * @param sample its start, with the text of its prepared statement
     */
    record Command(String name, String sample) {}

    /** Returns the command that the message {@code sample} completes, or null if it completes none. */
    @Nullable
    Command readCommand(CommandFramer.Dialect dialect, String sample) {
        poolCommand = null;
        Command command = switch (dialect) {
            case POSTGRES -> readPostgresCommand(sample);
            case MYSQL -> readMysqlCommand(sample);
            case TLS -> readTlsRecord(sample);
            case BINARY_MEMCACHED -> readNamedCommand(BinaryMemcachedFramer.formatCommand(sample));
            case MONGO -> readNamedCommand(removeLeadingSequences(sample));
            default -> readNamedCommand(sample);
        };
        hasCommand |= command != null;
        return command;
    }

    /** Returns the pool command that the latest message has completed, or null. */
    @Nullable
    Command getPoolCommand() {
        return poolCommand;
    }

    /** Reads the first {@code packet} of the reply to the MySQL message {@code command}. */
    void readMysqlReply(String command, String packet) {
        Matcher prepared = MYSQL_PREPARED.matcher(packet);
        if (command.charAt(SQL_HEADER_BYTES - 1) == COM_STMT_PREPARE && prepared.lookingAt()) {
            storeStatement(prepared.group(1), SqlQuoting.normalizeMysql(command.substring(SQL_HEADER_BYTES)));
        }
    }

    /** Returns the message {@code sample} as a command if it is one only after another command, such as INFO; or else null. */
    static @Nullable Command parseSessionCommand(String sample) {
        String name = parseName(sample);
        return SESSION_COMMANDS.contains(name) ? new Command(name, sample) : null;
    }

    private static String parseName(String sample) {
        Matcher matcher = COMMAND.matcher(sample);
        return matcher.lookingAt() ? matcher.group(1).toLowerCase(Locale.ROOT) : UNKNOWN;
    }

    /** Returns the MongoDB message {@code sample} without the document sequences before its body, which holds the command. */
    private static String removeLeadingSequences(String sample) {
        StringBuilder message = new StringBuilder(sample);
        Matcher sequence = MONGO_SEQUENCE.matcher(message);
        while (sequence.reset().lookingAt()) {
            int lengthIndex = sequence.start(1);
            int length = message.charAt(lengthIndex) | message.charAt(lengthIndex + 1) << Byte.SIZE;
            if (lengthIndex + length >= message.length()) {
                return sample;
            }
            message.delete(lengthIndex - 1, lengthIndex + length);
        }
        return message.toString();
    }

    private @Nullable Command readNamedCommand(String sample) {
        String name = parseName(sample);
        if (name.equals(PING) || name.equals("version")) {
            poolCommand = new Command(PING, sample);
        } else if (!hasCommand && SESSION_COMMANDS.contains(name) && !LOGIN_COMMANDS.contains(name)) {
            poolCommand = new Command(SETUP, sample);
        }
        return POOL_COMMANDS.contains(name) || (!hasCommand && SESSION_COMMANDS.contains(name))
                ? null
                : new Command(name, sample);
    }

    private @Nullable Command readPostgresCommand(String sample) {
        String body = sample.substring(SQL_HEADER_BYTES);
        // The terminators stand in for those of a truncated message.
        String[] fields = (body + "\0\0").split("\0", 3);
        return switch (sample.charAt(0)) {
            // The start, a password, Terminate; and Describe, Close and CopyData, which a later message completes.
            case '\0', 'p', 'X', 'D', 'C', 'd' -> null;
            case 'Q' -> {
                statement = SqlQuoting.normalizePostgres(fields[0]);
                yield readStatement(statement, statement);
            }
            case 'P' -> {
                statement = SqlQuoting.normalizePostgres(fields[1]);
                pendingContent = statement;
                storeStatement(fields[0], statement);
                yield null;
            }
            case 'B' -> {
                statement = statementsById.getOrDefault(fields[1], "execute");
                pendingContent = statement + "\0" + fields[2];
                yield null;
            }
            case 'E' -> {
                hasExecuteSinceFlush = true;
                yield takePendingCommand(new Command("fetch", statement));
            }
            case 'S', 'H' -> {
                // A Sync by itself commits the implicit transaction.
                boolean isLoneSync = sample.charAt(0) == 'S' && !hasExecuteSinceFlush && hasCommand;
                hasExecuteSinceFlush = false;
                yield takePendingCommand(isLoneSync ? new Command("sync", statement) : null);
            }
            case 'c', 'f' -> new Command("copydone", statement);
            case 'F' -> new Command("call", body);
            default -> new Command(UNKNOWN, sample);
        };
    }

    private @Nullable Command takePendingCommand(@Nullable Command defaultCommand) {
        String content = pendingContent;
        pendingContent = null;
        return content == null ? defaultCommand : readStatement(statement, content);
    }

    private @Nullable Command readMysqlCommand(String sample) {
        boolean isEmpty = sample.length() < SQL_HEADER_BYTES;
        boolean isCommand = sample.charAt(3) == 0 && !awaitsWrappedSequenceNumber && !isEmpty;
        awaitsWrappedSequenceNumber = sample.charAt(3) == MYSQL_LAST_SEQUENCE_NUMBER && !isEmpty;
        if (!isCommand) {
            // The packet belongs to the login, or to the file of LOAD DATA LOCAL, which an empty packet ends.
            return isEmpty && hasCommand ? new Command("loaddone", "") : null;
        }
        String body = sample.substring(SQL_HEADER_BYTES);
        int idLength = Math.min(body.length(), MYSQL_ID_BYTES);
        String content =
                statementsById.getOrDefault(body.substring(0, idLength), statement) + "\0" + body.substring(idLength);
        return switch (sample.charAt(SQL_HEADER_BYTES - 1)) {
            // COM_QUIT; and COM_STMT_SEND_LONG_DATA and COM_STMT_CLOSE, which have no reply.
            case 0x01, 0x18, 0x19 -> null;
            case 0x0e -> {
                poolCommand = new Command(PING, "");
                yield null;
            }
            // COM_INIT_DB, COM_CHANGE_USER, COM_SET_OPTION and COM_RESET_CONNECTION.
            case 0x02, 0x11, 0x1b, 0x1f -> {
                if (hasCommand) {
                    yield new Command("session", "");
                }
                poolCommand = new Command(SETUP, "");
                yield null;
            }
            case 0x03 -> {
                String text = SqlQuoting.normalizeMysql(MysqlQueries.readText(body));
                yield readStatement(text, text);
            }
            case COM_STMT_PREPARE -> {
                statement = SqlQuoting.normalizeMysql(body);
                yield new Command("prepare", statement);
            }
            // COM_STMT_EXECUTE, and MariaDB's COM_STMT_BULK_EXECUTE.
            case 0x17, 0xfa -> new Command("execute", content);
            case 0x1a -> new Command("reset", content);
            case 0x1c -> new Command("fetch", content);
            default -> new Command(UNKNOWN, sample);
        };
    }

    /** In TLS 1.3, the only record of type handshake is ClientHello, and Finished has the type of application data. */
    private @Nullable Command readTlsRecord(String sample) {
        if (handshakeRecordCount == 1 && TLS_CLIENT_HELLO.matcher(sample).lookingAt()) {
            // It answers a HelloRetryRequest.
            return null;
        }
        boolean isData = sample.charAt(0) == TLS_APPLICATION_DATA;
        if (sample.charAt(0) == TLS_HANDSHAKE || (isData && handshakeRecordCount == 1)) {
            handshakeRecordCount++;
            return null;
        }
        return isData ? new Command(UNKNOWN, sample) : null;
    }

    private @Nullable Command readStatement(String text, String content) {
        boolean isWhole = SqlQuoting.isWholeText(text);
        if (isWhole && (SqlStatements.isEmpty(text) || (!hasCommand && SqlStatements.isSessionSetup(text)))) {
            poolCommand = new Command(SqlStatements.isEmpty(text) ? PING : SETUP, content);
            return null;
        }
        return new Command(
                SqlStatements.readKeyword(isWhole ? text : text.substring(0, text.lastIndexOf(' ') + 1)), content);
    }

    private void storeStatement(String id, String text) {
        if (statementsById.size() >= MAX_STATEMENT_COUNT) {
            statementsById.remove(statementsById.keySet().iterator().next());
        }
        statementsById.put(id, text);
    }
}
