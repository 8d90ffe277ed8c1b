package org.ldfi.targets.services.proxy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiFunction;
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

    /** The content of a string up to its quote {@code %s}, in a session with and without backslash escapes. */
    private static final String ESCAPED_CONTENT = "(?:[^%s\\\\]++|\\\\.?)*+";

    private static final String LITERAL_CONTENT = "[^%s]*+";

    private static final Syntax POSTGRES_STANDARD = new Syntax(compilePostgresToken(LITERAL_CONTENT), false);
    /** With {@code standard_conforming_strings = off}. */
    private static final Syntax POSTGRES_ESCAPED = new Syntax(compilePostgresToken(ESCAPED_CONTENT), true);

    private static final Syntax MYSQL_ESCAPED = new Syntax(compileMysqlToken(ESCAPED_CONTENT), true);
    /** With the mode NO_BACKSLASH_ESCAPES. */
    private static final Syntax MYSQL_LITERAL = new Syntax(compileMysqlToken(LITERAL_CONTENT), false);

    private static final Pattern ESCAPED_QUOTE = Pattern.compile("\\\\['\"]");

    /**
     * An executable comment with an earlier end for some servers: those that skip it for its version, or find a further comment in it. An
     * unpaired quote there is no start of a string.
     */
    private static final Pattern AMBIGUOUS_COMMENT =
            Pattern.compile("(?is)/\\*(?:M!|![0-9]|!(?=.*?(?:--|#|/\\*))).*?\\*/.");

    private SqlQuoting() {}

    /** In {@code token}, the group {@code content} is that of a string, and {@code end} is its closing quote. */
    private record Syntax(Pattern token, boolean hasEscapes) {}

    /** A comment, a quoted name or an escape string; or else a standard string, a dollar quote, or a backslash outside of them. */
    private static Pattern compilePostgresToken(String content) {
        return compileToken(
                NESTED_COMMENT + "|--[^\n\r]*+(?:\r(?!\n))?|\"[^\"]*+\"|\\be'(?:[^'\\\\]++|\\\\.|'')*+'?"
                        + "|'(?<content>" + content.formatted("'") + ")(?<end>')?"
                        + "|(?<![\\w$\\P{ASCII}])(?<tag>\\$(?:[a-z_\\P{ASCII}][\\w\\P{ASCII}]*+)?\\$)(?<body>.*?)(?:(?-i:\\k<tag>)|\\z)|\\\\");
    }

    /**
     * A comment, a name, a string, or a backslash outside of them; or else what shows whether FROM belongs to a query. Where only a name can
     * stand, double quotes are those of the mode ANSI_QUOTES.
     */
    private static Pattern compileMysqlToken(String content) {
        // The server executes a comment that starts with "!" or "M!", so a string in it may contain "*/".
        String executableComment = "/\\*M?!(?:[^'\"`*]++|\\*(?!/)|`[^`]*+`?|'" + content.formatted("'") + "'?|\""
                + content.formatted("\"") + "\"?)*+(?:\\*/|\\z)";
        return compileToken(executableComment + "|/\\*.*?\\*/|(?:--(?=[ \\p{Cntrl}])|#)[^\n]*+|-(?=-)|`[^`]*+`"
                + "|(?:\\.|\\b(?:into|update|join)\\s)\"\\w++\"|\\b(?<from>from\\s)\"(?<operand>\\w++)\"|\"\\w++\"(?=\\.)"
                + "|(?<quote>['\"])(?<content>(?<=')" + content.formatted("'") + "|" + content.formatted("\"")
                + ")(?<end>\\k<quote>)?|[\\\\()]|(?<![@$.])\\bselect\\b(?!\\$)");
    }

    private static Pattern compileToken(String expression) {
        return Pattern.compile(expression, Pattern.DOTALL | Pattern.CASE_INSENSITIVE);
    }

    static String normalizePostgres(String text) {
        return normalizeText(text, POSTGRES_STANDARD, POSTGRES_ESCAPED, SqlQuoting::rewritePostgres);
    }

    static String normalizeMysql(String text) {
        return normalizeText(text, MYSQL_ESCAPED, MYSQL_LITERAL, SqlQuoting::rewriteMysql);
    }

    /**
     * A setting of the session decides whether a backslash escapes a quote. In the wrong syntax, strings and code change places, which leaves a
     * backslash outside a string, a string without an end, or a word right after one. If that excludes neither syntax or both, the text from their first difference on is one string.
     */
    private static String normalizeText(
            String text, Syntax defaultSyntax, Syntax otherSyntax, BiFunction<String, Syntax, String> rewriter) {
        int ambiguousIndex =
                ESCAPED_QUOTE.matcher(text).find() ? findFirstDifference(text, defaultSyntax, otherSyntax) : -1;
        if (ambiguousIndex < 0) {
            return rewriter.apply(text, defaultSyntax);
        }
        boolean isDefaultValid = isValidText(text, defaultSyntax);
        if (isDefaultValid != isValidText(text, otherSyntax)) {
            return rewriter.apply(text, isDefaultValid ? defaultSyntax : otherSyntax);
        }
        return rewriter.apply(text.substring(0, ambiguousIndex), defaultSyntax)
                + quoteString(text.substring(ambiguousIndex), false);
    }

    /** Returns the index of the first token that ends elsewhere in {@code second} than in {@code first}, or -1. */
    private static int findFirstDifference(String text, Syntax first, Syntax second) {
        Matcher firstToken = first.token().matcher(text);
        Matcher secondToken = second.token().matcher(text);
        while (firstToken.find() && secondToken.find()) {
            if (firstToken.end() != secondToken.end()) {
                return firstToken.start();
            }
        }
        return -1;
    }

    private static boolean isValidText(String text, Syntax syntax) {
        boolean isWhole = isWholeText(text);
        Matcher token = syntax.token().matcher(text);
        while (token.find()) {
            boolean lacksEnd = isWhole && token.start("content") >= 0 && token.start("end") < 0;
            boolean precedesWord = token.start("end") >= 0
                    && token.end() < text.length()
                    && Character.isLetterOrDigit(text.charAt(token.end()));
            if (lacksEnd || precedesWord || token.group().equals("\\")) {
                return false;
            }
        }
        return true;
    }

    /** The end of a longer text may be missing from its sample. */
    static boolean isWholeText(String text) {
        return text.length() < MessageContent.SAMPLE_LENGTH / 2;
    }

    private static String rewritePostgres(String text, Syntax syntax) {
        Matcher token = syntax.token().matcher(text);
        return token.replaceAll(match -> {
            String body = token.group("body");
            String replacement = body == null ? rewriteToken(token, syntax) : quoteString(body, false);
            // A carriage return ends a line comment too.
            return Matcher.quoteReplacement(
                    replacement.startsWith("--") ? replacement.replace('\r', '\n') : replacement);
        });
    }

    private static String rewriteMysql(String text, Syntax syntax) {
        int endIndex = syntax.token()
                .matcher(text)
                .results()
                .filter(match -> AMBIGUOUS_COMMENT.matcher(match.group()).lookingAt())
                .mapToInt(MatchResult::start)
                .findFirst()
                .orElse(text.length());
        Matcher token = syntax.token().matcher(text.substring(0, endIndex));
        // Whether each open parenthesis holds a query. In another one, as that of TRIM, FROM precedes a value.
        Deque<Boolean> isQueryByDepth = new ArrayDeque<>();
        return token.replaceAll(match -> {
            String replacement = rewriteToken(token, syntax);
            if (replacement.equals("(")) {
                isQueryByDepth.push(false);
            } else if (replacement.equals(")")) {
                isQueryByDepth.poll();
            } else if (replacement.equalsIgnoreCase("select")) {
                isQueryByDepth.poll();
                isQueryByDepth.push(true);
            } else if (replacement.equals("-")) {
                // Two hyphens without a following space are operators.
                replacement = "- ";
            } else if (replacement.startsWith("#")) {
                replacement = "--" + replacement.substring(1);
            } else if (token.group("operand") != null && Boolean.FALSE.equals(isQueryByDepth.peek())) {
                replacement = token.group("from") + quoteString(token.group("operand"), false);
            }
            return Matcher.quoteReplacement(replacement);
        });
    }

    private static String rewriteToken(Matcher token, Syntax syntax) {
        String content = token.group("content");
        return content == null ? removeDelimiters(token.group()) : quoteString(content, syntax.hasEscapes());
    }

    /** Returns {@code token} without what a reader would take for the start of a string or the end of a comment. */
    private static String removeDelimiters(String token) {
        String text = token;
        if (token.startsWith("\"") || token.startsWith("`")) {
            text = token.replaceAll("'|--|/\\*", "_");
        } else if (token.startsWith("/*")) {
            text = token.replaceAll("(?s)\\*/(?=.)", "  ");
        }
        return text;
    }

    private static String quoteString(String content, boolean hasEscapes) {
        StringBuilder string = new StringBuilder("'");
        for (int index = 0; index < content.length(); index++) {
            char character = content.charAt(index);
            if (character == '\\' && hasEscapes && index + 1 < content.length()) {
                string.append(character).append(content.charAt(++index));
            } else {
                string.append(character == '\\' || character == '\'' ? "\\" : "")
                        .append(character);
            }
        }
        return string.append('\'').toString();
    }
}
