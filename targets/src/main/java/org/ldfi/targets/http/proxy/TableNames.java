package org.ldfi.targets.http.proxy;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads what a database command acts on. That enters the ids of findings, so it must not depend on the command's values. */
final class TableNames {
    /** The prefix of the first key for Redis and memcached, as in {@code cart:17}; and MongoDB's collection. */
    private static final List<Pattern> NOSQL_PATTERNS = List.of(
            Pattern.compile("(?:\\*[0-9]+\r\n\\S+\r\n\\w+\r\n\\S+\r\n|[a-z]+ )([A-Za-z_-]{2,}):"),
            Pattern.compile("(?s).{12}\\xdd\\x07\0\0.{9}\\x02\\w+\0.{4}([\\w.-]+)\0"));

    private static final Pattern SQL_COMMAND =
            Pattern.compile(".*\\.tcp\\.(?:select|insert|update|delete|merge|replace|with|prepare|execute|fetch)");
    private static final Pattern SQL_LITERAL_OR_COMMENT =
            Pattern.compile("(?s)'(?:[^'\\\\]++|\\\\.)*+'?|/\\*.*?(?:\\*/|$)|--[^\n]*+");
    /** The expressions of standard SQL in which {@code FROM} precedes an operand. */
    private static final Pattern SQL_OPERAND_PREFIX =
            Pattern.compile("(?i)\\b(?:(?:extract|substring|trim|overlay)\\s*+\\([^()]*?|distinct\\s++)\\bfrom\\b");
    /** The first table of a statement, without its schema, which may be that of a tenant. */
    private static final Pattern SQL_TABLE =
            Pattern.compile("(?i)\\b(?:from|into|update)\\s+(?:[\\w\"`-]++\\.)*+[\"`]?(\\w+)");
    /** A part of a name that may be generated, such as the month of a partition. */
    private static final Pattern VALUE = Pattern.compile("[A-Za-z]*+[0-9][A-Za-z0-9]*+");

    private TableNames() {}

    /** Returns the table, collection or key prefix of {@code command}, or an empty string. */
    static String readTable(MessageContent command) {
        String sample = command.detail();
        String table = SQL_COMMAND.matcher(command.callName()).matches() ? readSqlTable(sample) : "";
        for (Pattern pattern : NOSQL_PATTERNS) {
            Matcher match = pattern.matcher(sample);
            table = match.lookingAt() && !command.callName().endsWith(".receive") ? match.group(1) : table;
        }
        return command.callName().contains(".tcp.")
                ? VALUE.matcher(Secrets.maskSecrets(table)).replaceAll("_")
                : "";
    }

    /** A null character precedes the parameters in {@code sample}. */
    private static String readSqlTable(String sample) {
        String statement =
                SQL_LITERAL_OR_COMMENT.matcher(sample.split("\0", 2)[0]).replaceAll("?");
        Matcher table = SQL_TABLE.matcher(SQL_OPERAND_PREFIX.matcher(statement).replaceAll("?"));
        return table.find() ? table.group(1) : "";
    }
}
