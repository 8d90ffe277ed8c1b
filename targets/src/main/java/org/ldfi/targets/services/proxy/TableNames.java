package org.ldfi.targets.services.proxy;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ldfi.model.Request;

/** Reads what a database command acts on. That enters the ids of findings, so it must not depend on the command's values. */
final class TableNames {
    /** What precedes the first key of a Redis or memcached command. In {@code select id::text}, the colon starts a cast. */
    static final String KEY_START = "(?:\\*[0-9]+\r\n\\S+\r\n[\\w.]+\r\n\\S+\r\n|(?!select )[a-z]+ )";

    /** The first key, if it has a colon. */
    private static final Pattern KEY = Pattern.compile(KEY_START + "([^\\s:]++:\\S*+)");

    private static final Pattern MONGO_COLLECTION =
            Pattern.compile("(?s).{12}\\xdd\\x07\0\0.{9}\\x02\\w+\0.{4}([\\w.-]+)\0");

    /** A segment of a key that is no id, as the first of {@code cart:17}. */
    static final Pattern KEY_NAME = Pattern.compile("[A-Za-z_-]{2,}");

    private static final Pattern SQL_COMMAND =
            Pattern.compile(".*\\.tcp\\.(?:select|insert|update|delete|merge|replace|with|prepare|execute|fetch)");
    /** The forms that {@link SqlQuoting} leaves. */
    static final Pattern SQL_LITERAL_OR_COMMENT =
            Pattern.compile("(?s)'(?:[^'\\\\]++|\\\\.)*+'?|/\\*.*?(?:\\*/|$)|--[^\n]*+");
    /** An operator whose {@code FROM} precedes no table. */
    private static final Pattern SQL_DISTINCT_FROM = Pattern.compile("(?i)\\bdistinct\\s++from\\b");
    /** A parenthesis, or a clause with its table. The schema is left out, because it may be that of a tenant. */
    private static final Pattern SQL_TOKEN = Pattern.compile(
            "(?i)(?<function>\\b(?:extract|substring|trim|overlay)\\s*+)?\\(|\\)"
                    + "|\\b(?:from|into|update)\\b\\s*+(?:(?:only|low_priority|ignore)\\s++)*+(?:(?:[\\w\"`-]++\\.)*+[\"`]?(?<table>\\w+))?");
    /** A part of a name that may be generated, such as the month of a partition. */
    private static final Pattern VALUE = Pattern.compile("[A-Za-z]*+[0-9][A-Za-z0-9]*+");

    private TableNames() {}

    static boolean isSqlCommand(MessageContent command) {
        return SQL_COMMAND.matcher(command.callName()).matches();
    }

    /** Returns the table, collection or key of {@code command}, or an empty string. Only a key has a colon. */
    static String readOperand(MessageContent command) {
        String sample = command.detail();
        String operand = isSqlCommand(command) ? readSqlTable(sample) : "";
        for (Pattern pattern : List.of(KEY, MONGO_COLLECTION)) {
            Matcher match = pattern.matcher(sample);
            operand = match.lookingAt() && !command.callName().endsWith(".receive") ? match.group(1) : operand;
        }
        return command.callName().contains(".tcp.") ? operand : "";
    }

    /** Returns the table, collection or key prefix in {@code operand} of a command that serves {@code request}, or an empty string. */
    static String formatTable(String operand, Request request) {
        String table = operand.contains(":") ? readKeyPrefix(operand, request) : operand;
        return VALUE.matcher(table).replaceAll("_");
    }

    /**
     * Returns {@code _:cart} for {@code alice:cart} if {@code alice} is an attribute's value. Without a later name, as in
     * {@code cart:17}, that value stays, because it may select the table.
     */
    private static String readKeyPrefix(String key, Request request) {
        String[] segments = key.split(":", -1);
        int index = 0;
        while (index < segments.length - 1 && isAttributeValue(segments[index], request)) {
            index++;
        }
        if (index > 0 && KEY_NAME.matcher(segments[index]).matches() && !isAttributeValue(segments[index], request)) {
            return "_:" + segments[index];
        }
        return KEY_NAME.matcher(segments[0]).matches() ? segments[0] : "";
    }

    /** A number does not count, because a generated id may equal an attribute in only some runs. */
    private static boolean isAttributeValue(String segment, Request request) {
        return !segment.matches("[0-9]*")
                && request.attributes().values().stream().anyMatch(segment::equalsIgnoreCase);
    }

    /**
     * Returns the first table of the outer statement, after that of an earlier subquery; either may be common to many statements. A null
     * character precedes the parameters in {@code sample}.
     */
    private static String readSqlTable(String sample) {
        String statement =
                SQL_LITERAL_OR_COMMENT.matcher(sample.split("\0", 2)[0]).replaceAll("?");
        Matcher token = SQL_TOKEN.matcher(SQL_DISTINCT_FROM.matcher(statement).replaceAll("?"));
        // In the arguments of these functions, FROM precedes an operand.
        BitSet functionDepths = new BitSet();
        int depth = 0;
        boolean hasDerivedTable = false;
        String firstTable = "";
        while (token.find()) {
            String table = token.group("table");
            if (token.group().endsWith("(")) {
                depth++;
                functionDepths.set(depth, token.group("function") != null);
            } else if (token.group().equals(")")) {
                depth = Math.max(0, depth - 1);
            } else if (table == null) {
                hasDerivedTable |= depth == 0;
            } else if (!functionDepths.get(depth)) {
                if (depth == 0 || hasDerivedTable) {
                    return firstTable.isEmpty() ? table : firstTable + "+" + table;
                }
                firstTable = firstTable.isEmpty() ? table : firstTable;
            }
        }
        return firstTable;
    }
}
