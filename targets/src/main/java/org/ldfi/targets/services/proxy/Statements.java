package org.ldfi.targets.services.proxy;

import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ldfi.model.Credentials;

/** Reads the statement or key of a database command without its values. It tells the commands of one table apart in an acceptance. */
final class Statements {
    /** Well below the length of a sample, whose end depends on the lengths of the values. */
    private static final int MAX_LENGTH = 1000;

    /** A number, a parameter, or a keyword that is a value. */
    private static final Pattern VALUE = Pattern.compile("(?i)(?:-|\\$|\\b)[0-9][\\w.]*+|\\b(?:true|false|null)\\b");
    /** The number of rows or elements is data too. */
    private static final Pattern VALUE_LIST =
            Pattern.compile("(?is)(?<=\\bvalues)\\b.*|(?<=\\bin ?\\()(?! ?select\\b)[^)]++");

    private Statements() {}

    /** Returns the statement of a SQL command, the name and key of another command, or an empty string. */
    static String readStatement(MessageContent command, String operand) {
        String name = command.callName().substring(command.callName().lastIndexOf('.') + 1);
        if (operand.contains(":")) {
            return name.equals("auth") ? "" : name + " " + maskKey(operand);
        }
        if (!TableNames.isSqlCommand(command)) {
            return operand.isEmpty() ? "" : name + " " + operand;
        }
        String statement = TableNames.SQL_LITERAL_OR_COMMENT
                .matcher(command.detail().split("\0", 2)[0])
                .replaceAll(match -> match.group().startsWith("'") ? "?" : " ");
        statement = VALUE.matcher(statement)
                .replaceAll("?")
                .replaceAll("\\?+", "?")
                .strip()
                .replaceAll("\\s+", " ");
        statement = VALUE_LIST.matcher(statement).replaceAll("?");
        return statement.substring(0, Math.min(statement.length(), MAX_LENGTH));
    }

    /** Masks the segments that are no names, and the one after a name such as {@code session}. */
    private static String maskKey(String key) {
        String[] segments = key.split(":", -1);
        return IntStream.range(0, segments.length)
                .mapToObj(index -> TableNames.KEY_NAME.matcher(segments[index]).matches()
                                && (index == 0 || !Credentials.isCredentialName(segments[index - 1]))
                        ? segments[index]
                        : "_")
                .collect(Collectors.joining(":"));
    }
}
