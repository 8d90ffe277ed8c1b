package org.ldfi.targets.services.proxy;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites the strings and comments of each SQL dialect in one form, so that no reader takes a value for a keyword. A string has single quotes and
 * backslash escapes, and a line comment starts with two hyphens. The end of a text may be cut off.
 */
final class SqlQuoting {
    /** A comment of PostgreSQL, with up to three levels of others in it. */
    private static final String NESTED_COMMENT =
            "/\\*(?:[^*/]++|\\*(?!/)|/(?!\\*)|".repeat(4) + "/\\*" + ")*+(?:\\*/|\\z)".repeat(4);

    /** A comment, a quoted name or an escape string; or else a standard string as group 1, or a dollar quote with its content as group 3. */
    private static final Pattern POSTGRES_TOKEN = Pattern.compile(
            NESTED_COMMENT + "|--[^\n]*+|\"[^\"]*+\"|\\be'(?:[^'\\\\]++|\\\\.|'')*+'?"
                    + "|'([^']*+)'?|(?<![\\w$])(\\$(?:[a-z_][\\w]*+)?\\$)(.*?)(?:(?-i:\\2)|\\z)",
            Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

    /**
     * A comment, a string in single quotes or a name; or else a comment after a number sign as group 1, or a string in double quotes as group 2. Where only a
     * name can stand, double quotes are those of the mode ANSI_QUOTES.
     */
    private static final Pattern MYSQL_TOKEN = Pattern.compile(
            "/\\*.*?\\*/|--\\s[^\n]*+|'(?:[^'\\\\]++|\\\\.)*+'?|`[^`]*+`"
                    + "|(?<=\\.|\\b(?:from|into|update|join)\\s)\"\\w++\"|\"\\w++\"(?=\\.)"
                    + "|#([^\n]*+)|\"((?:[^\"\\\\]++|\\\\.)*+)\"?",
            Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

    private SqlQuoting() {}

    static String normalizePostgres(String text) {
        return POSTGRES_TOKEN.matcher(text).replaceAll(token -> {
            String content = token.group(1) == null ? token.group(3) : token.group(1);
            return content == null
                    ? removeDelimiters(token.group())
                    : quoteString(content.replace("\\", "\\\\").replace("'", "\\'"));
        });
    }

    static String normalizeMysql(String text) {
        return MYSQL_TOKEN.matcher(text).replaceAll(SqlQuoting::replaceMysqlToken);
    }

    private static String replaceMysqlToken(MatchResult token) {
        if (token.group(1) != null) {
            return "--$1";
        }
        // A quote may have a backslash already, so each gets one only after the escapes are skipped.
        return token.group(2) == null
                ? removeDelimiters(token.group())
                : quoteString(token.group(2).replaceAll("(?s)\\G((?:[^'\\\\]++|\\\\.)*+)'", "$1\\\\'"));
    }

    /** Returns the replacement of {@code token}, without what a reader would take for the start of a string or the end of a comment. */
    private static String removeDelimiters(String token) {
        String text = token;
        if (token.startsWith("\"") || token.startsWith("`")) {
            text = token.replaceAll("'|--|/\\*", "_");
        } else if (token.startsWith("/*")) {
            text = token.replaceAll("(?s)\\*/(?=.)", "  ");
        }
        return Matcher.quoteReplacement(text);
    }

    private static String quoteString(String escapedContent) {
        return Matcher.quoteReplacement("'" + escapedContent + "'");
    }
}
