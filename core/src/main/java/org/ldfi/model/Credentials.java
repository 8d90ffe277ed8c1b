package org.ldfi.model;

import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds credentials by their names or their form. A text is an excerpt of a URL, a body or a log, which no JSON parser accepts. */
public final class Credentials {
    private static final String KEYWORD =
            "(?:passw(?:or)?d|token|secret|authorization|api[-_]?key|session|cookie|jwt|credential|signature|card[-_]?number|cvv)";

    private static final Pattern CREDENTIAL_NAME = Pattern.compile("(?i)" + KEYWORD + "(?:[-_/]?(?:id|key|value))?$");

    /** Matches a name with its separator, and then a value without delimiters as a group, or else nothing before a quote or bracket. */
    private static final Pattern CREDENTIAL = Pattern.compile("""
            (?i:%s(?:[\\w.\\[\\]-]|%%(?:25)?5[bd]){0,30}+) (?:
                \\\\*+["']\\s*+:\\s*+ (?: (?=[\\[{]|\\\\*+["']) | (?!(?:null|true|false)\\b)([^,\\s}\\]]++) )
              | (?:=|:\\s*+) (?=\\\\*+["'])
              | = ([^&;\\s"]++)
              | %%(?:25)?3[Dd] ((?:(?!%%26)[^&;\\s"])++)
              | :\\s*+(?:Bearer|Basic)\\s++ ([^\\s"']++) )
            | \\b(eyJ[\\w-]++\\.[\\w.-]*+)
            """.formatted(KEYWORD), Pattern.COMMENTS);

    private static final Pattern VARIABLE_REFERENCE = Pattern.compile("[\\\\\"']*+\\$\\{[\\w.]++}[\\\\\"']*+");

    private Credentials() {}

    /** Returns whether {@code name}, which may be a JSON pointer, names a credential itself, unlike {@code token_type}. */
    public static boolean isCredentialName(String name) {
        return CREDENTIAL_NAME.matcher(name).find();
    }

    /**
     * Replaces each JSON Web Token, and the value of each JSON member or parameter that is named like a credential. {@code replacer}
     * gets the value with its quotes or brackets. A reference such as {@code ${env.NAME}} stays.
     */
    public static String replaceValues(String text, UnaryOperator<String> replacer) {
        StringBuilder result = new StringBuilder();
        Matcher matcher = CREDENTIAL.matcher(text);
        int index = 0;
        while (matcher.find(index)) {
            int startIndex = matcher.end();
            for (int group = 1; group <= matcher.groupCount(); group++) {
                startIndex = matcher.start(group) < 0 ? startIndex : matcher.start(group);
            }
            int endIndex = startIndex < matcher.end() ? matcher.end() : findValueEnd(text, startIndex);
            String value = text.substring(startIndex, endIndex);
            result.append(text, index, startIndex)
                    .append(VARIABLE_REFERENCE.matcher(value).matches() ? value : replacer.apply(value));
            index = endIndex;
        }
        return result.append(text, index, text.length()).toString();
    }

    /** Returns the index after the string, array or object at {@code startIndex}, or the length of a text that is cut off in it. */
    private static int findValueEnd(String text, int startIndex) {
        int depth = 0;
        int index = startIndex;
        while (index < text.length()) {
            char character = text.charAt(index);
            index = character == '"' || character == '\'' ? findStringEnd(text, index) : index + 1;
            if (character == '[' || character == '{') {
                depth++;
            } else if (character == ']' || character == '}') {
                depth--;
            }
            if (depth == 0 && character != '\\') {
                break;
            }
        }
        return index;
    }

    /** JSON inside a JSON string has backslashes before its quotes, and each level doubles those of its content. */
    private static int findStringEnd(String text, int quoteIndex) {
        int escapeLength = countBackslashesBefore(text, quoteIndex);
        int index = quoteIndex + 1;
        for (; index < text.length() && text.charAt(index) != '\n'; index++) {
            if (text.charAt(index) == text.charAt(quoteIndex)
                    && countBackslashesBefore(text, index) % (2 * escapeLength + 2) == escapeLength) {
                return index + 1;
            }
        }
        return index;
    }

    private static int countBackslashesBefore(String text, int index) {
        int count = 0;
        while (count < index && text.charAt(index - count - 1) == '\\') {
            count++;
        }
        return count;
    }
}
