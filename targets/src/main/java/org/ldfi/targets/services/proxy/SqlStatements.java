package org.ldfi.targets.services.proxy;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names SQL text by its keywords. It parses no SQL, so any text that it does not recognize counts as work. */
final class SqlStatements {
    /** White space and comments. MySQL executes the content of a comment that starts with an exclamation mark. */
    private static final String SPACE = "(?:[\\s(;]|/\\*M?![0-9]*|/\\*.*?\\*/|(?:--|#)[^\n]*+)*+";

    private static final Pattern EMPTY_TEXT = compile(SPACE);
    /** The first keyword of a statement, after the prefix with which MariaDB sets variables for it. */
    private static final Pattern KEYWORD =
            compile("(?:^|;)" + SPACE + "(?:set\\s+statement\\s.*?\\sfor\\s" + SPACE + ")?([a-z]+|.)");

    private static final Set<String> SESSION_KEYWORDS = Set.of("set", "show", "discard", "deallocate", "use");
    /** What drivers ask a server when they connect. */
    private static final Pattern SERVER_QUERY = compile(SPACE
            + "select\\s+(?:@@(?!.*\\sfrom\\s)[^;(]*|(?:pg_catalog\\.)?(?:version|current_schema|database)\\(\\));?");
    /** Assignments that do work, or that begin it. */
    private static final Pattern WORK_ASSIGNMENT =
            compile("\\bset\\s+(?:@[^@]|(?:local|global|persist|password|statement|transaction)\\b)");

    private SqlStatements() {}

    /** Returns the first keyword that starts no session statement, or else the first one; in lower case. */
    static String readKeyword(String text) {
        List<String> keywords = KEYWORD.matcher(text)
                .results()
                .map(match -> match.group(1).toLowerCase(Locale.ROOT))
                .toList();
        return Stream.concat(
                        keywords.stream().filter(keyword -> !SESSION_KEYWORDS.contains(keyword)), keywords.stream())
                .findFirst()
                .filter(keyword -> keyword.length() > 1)
                .orElse(CommandNames.UNKNOWN);
    }

    /** Returns whether {@code text} has no statement. Pools test their connections with such a query. */
    static boolean isEmpty(String text) {
        return EMPTY_TEXT.matcher(text).matches();
    }

    /** Returns whether all of {@code text} only reads or changes the settings of its session. */
    static boolean isSessionSetup(String text) {
        return SERVER_QUERY.matcher(text).matches()
                || (SESSION_KEYWORDS.contains(readKeyword(text))
                        && !WORK_ASSIGNMENT.matcher(text).find());
    }

    private static Pattern compile(String expression) {
        return Pattern.compile(expression, Pattern.DOTALL | Pattern.CASE_INSENSITIVE);
    }
}
