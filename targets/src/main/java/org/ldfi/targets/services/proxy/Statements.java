package org.ldfi.targets.services.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ldfi.model.Credentials;
import org.ldfi.model.Exchange;

/** Reads the statement or key of a database command without its values. It tells the commands of one table apart in an acceptance. */
final class Statements {
    /** Well below the length of a sample, whose end depends on the lengths of the values. */
    private static final int MAX_LENGTH = 1000;

    /** A number, a parameter, or a keyword that is a value. */
    private static final Pattern VALUE = Pattern.compile("(?i)(?:-|\\$|\\b)[0-9][\\w.]*+|\\b(?:true|false|null)\\b");
    /** The number of rows or elements is data too. */
    private static final Pattern VALUE_LIST =
            Pattern.compile("(?is)(?<=\\bvalues)\\b.*|(?<=\\bin ?\\()(?! ?select\\b)[^)]++");

    /** The words with which a key without a colon starts, as {@code cartItems} in {@code cartItems_17}. A random token rarely has any. */
    private static final Pattern KEY_WORDS =
            Pattern.compile(TableNames.KEY_START + "((?:[-_./|]?+(?:[A-Z]?+[a-z]{2,}+){1,8}+(?=[-_./|\\s]|$)){1,8})");

    /** 16 bits tell two keys apart, and are too few to confirm a guess of one. */
    private static final int KEY_DIGEST_LENGTH = 4;

    private Statements() {}

    /** Returns the statement of a SQL command, the name and key of another command, or an empty string. */
    static String readStatement(MessageContent command, String operand) {
        String name = command.callName().substring(command.callName().lastIndexOf('.') + 1);
        if (name.equals("auth")) {
            return "";
        }
        if (operand.contains(":")) {
            return name + " " + maskKey(operand);
        }
        if (!TableNames.isSqlCommand(command)) {
            return operand.isEmpty() ? digestKey(name, command.detail()) : name + " " + operand;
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

    /**
     * Returns the command {@code name} with a digest of its key's first words, or an empty string. Without a colon, nothing separates a name
     * from a user or a token. The digest has only the letters g to v, so that no mask takes it for an id.
     */
    private static String digestKey(String name, String sample) {
        Matcher words = KEY_WORDS.matcher(sample);
        if (name.equals("receive") || !words.lookingAt()) {
            return "";
        }
        long digest = UUID.nameUUIDFromBytes(words.group(1).getBytes(UTF_8)).getLeastSignificantBits();
        return IntStream.range(0, KEY_DIGEST_LENGTH)
                .mapToObj(index -> Character.toString('g' + (int) (digest >>> (4 * index) & 0xf)))
                .collect(Collectors.joining("", name + Exchange.KEY_DIGEST_PREFIX, ")"));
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
