package org.ldfi.targets.http.proxy;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the name of a command from the start of a whole message, on one connection to Redis, memcached, MongoDB, PostgreSQL or MySQL.
 * Handshakes and heartbeats have no name: they depend on connection pools and timers, and not on the request.
 */
final class CommandNames {
    /** The name of every command of an unknown or encrypted protocol. */
    static final String UNKNOWN = "";

    /** How many bytes of a command the methods need. */
    static final int SAMPLE_LENGTH = 512;

    private static final int MAX_STATEMENT_COUNT = 10_000;
    private static final Set<String> SESSION_COMMANDS = Set.of(
            "ping",
            "hello",
            "ismaster",
            "auth",
            "select",
            "client",
            "info",
            "command",
            "cluster",
            "readonly",
            "buildinfo",
            "quit",
            "version",
            "stats",
            "saslstart",
            "saslcontinue",
            "endsessions");
    private static final Set<String> SESSION_STATEMENTS = Set.of("set", "show", "discard", "deallocate", "use");

    /** A RESP array; a line of memcached's text protocol; an OP_MSG or an OP_QUERY up to its document's first key. */
    private static final Pattern COMMAND = compile("(?:\\*[0-9]+\r\n\\$[0-9]+\r\n"
            + "|.{12}\\xdd\\x07\0\0.{10}"
            + "|.{12}\\xd4\\x07\0\0.{4}[^\0]*\0.{13}"
            + "|(?=[a-z_]+\\s))([a-z_]+)");

    /** The first keyword of an SQL statement, after any comments. */
    private static final String KEYWORD = "(?:[\\s(]|/\\*.*?\\*/|--[^\n]*\n)*+([a-z]*)";

    /** The types of the messages after which a client of PostgreSQL awaits a reply: Query, Sync and Flush. */
    private static final String POSTGRES_COMMAND_ENDS = "QSH";

    private static final Pattern POSTGRES_QUERY = compile("(?-i:Q).{4}" + KEYWORD);
    private static final Pattern POSTGRES_PARSE = compile("(?-i:P).{4}([^\0]*)\0" + KEYWORD);
    private static final Pattern POSTGRES_BIND = compile("(?-i:B).{4}[^\0]*\0([^\0]*)\0");

    /** COM_QUERY, with or without an empty list of attributes. */
    private static final Pattern MYSQL_QUERY = compile("...\0\3(?:\0\1)?" + KEYWORD);

    /** COM_STMT_EXECUTE. */
    private static final Pattern MYSQL_EXECUTE = compile("...\0\\x17");

    /** A statement after a semicolon. */
    private static final Pattern LATER_STATEMENT = compile(";\\s*+([a-z]+)[\\s;\0]");
    /** Four or more letters that are no part of a hexadecimal or mixed id. */
    private static final Pattern WORD = compile("(?<![a-z0-9])(?![a-f]++(?![a-z]))[a-z]{4,}+(?![0-9])");

    private final Map<String, String> keywordsByStatement = new HashMap<>();
    /** Whether a message since the last of {@link #POSTGRES_COMMAND_ENDS} has named the command that they form together. */
    private boolean isPostgresCommandNamed;

    /** Returns the lower-case name of the command that begins with the message {@code sample}, or null if none does. */
    @Nullable
    String readCommand(CommandFramer.Dialect dialect, String sample) {
        if (dialect == CommandFramer.Dialect.POSTGRES) {
            String name = skipSessionStatements(readPostgresKeyword(sample), sample);
            boolean wasNamed = isPostgresCommandNamed;
            isPostgresCommandNamed = (wasNamed || name != null) && POSTGRES_COMMAND_ENDS.indexOf(sample.charAt(0)) < 0;
            return wasNamed ? null : name;
        }
        if (dialect == CommandFramer.Dialect.MYSQL) {
            return MYSQL_EXECUTE.matcher(sample).lookingAt()
                    ? "execute"
                    : skipSessionStatements(findName(MYSQL_QUERY, sample), sample);
        }
        String name = Objects.requireNonNullElse(findName(COMMAND, sample), UNKNOWN);
        return SESSION_COMMANDS.contains(name) ? null : name;
    }

    /** A query that starts with session statements is named by its first other statement. */
    private static @Nullable String skipSessionStatements(@Nullable String keyword, String sample) {
        if (keyword == null || !SESSION_STATEMENTS.contains(keyword)) {
            return keyword;
        }
        return LATER_STATEMENT
                .matcher(sample)
                .results()
                .map(match -> match.group(1).toLowerCase(Locale.ROOT))
                .filter(laterKeyword -> !SESSION_STATEMENTS.contains(laterKeyword))
                .findFirst()
                .orElse(null);
    }

    /** Returns the words of {@code sample}, which are equal for two polls that differ in times, counters and ids. */
    static String extractWords(String sample) {
        return WORD.matcher(sample).results().map(MatchResult::group).collect(Collectors.joining(" "));
    }

    /** A statement keeps its name once the client has prepared it and only binds it. */
    private @Nullable String readPostgresKeyword(String sample) {
        Matcher parse = POSTGRES_PARSE.matcher(sample);
        if (parse.lookingAt()) {
            String keyword = parse.group(2).toLowerCase(Locale.ROOT);
            if (keywordsByStatement.size() < MAX_STATEMENT_COUNT) {
                keywordsByStatement.put(parse.group(1), keyword);
            }
            return keyword;
        }
        Matcher bind = POSTGRES_BIND.matcher(sample);
        return bind.lookingAt()
                ? keywordsByStatement.getOrDefault(bind.group(1), UNKNOWN)
                : findName(POSTGRES_QUERY, sample);
    }

    private static @Nullable String findName(Pattern pattern, String sample) {
        Matcher matcher = pattern.matcher(sample);
        return matcher.lookingAt() ? matcher.group(1).toLowerCase(Locale.ROOT) : null;
    }

    private static Pattern compile(String expression) {
        return Pattern.compile(expression, Pattern.DOTALL | Pattern.CASE_INSENSITIVE);
    }
}
