package org.ldfi.targets.services.proxy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds a non-empty value in a text, also after up to three levels of escaping for a URL or JSON, and with the escapes of HTML, SQL, a shell or C. */
final class EncodedValuePattern {
    private static final Map<String, String> ESCAPE_LETTERS =
            Map.of("\b", "b", "\f", "f", "\n", "n", "\r", "r", "\t", "t");
    /** A shorter value, such as a region, also occurs inside other words, so it is matched only as a whole word. */
    static final int MIN_DISTINCT_LENGTH = 8;

    /** The start of an escape for a URL, after up to three levels of escaping. */
    private static final String PERCENT_SIGN = "%(?:25){0,2}";

    /** Three levels of escaping for JSON give seven backslashes, which may then be escaped for a URL. */
    private static final String BACKSLASHES = "(?:\\\\|" + PERCENT_SIGN + "5[Cc]){0,7}";

    /** Any character reference of HTML or XML, since one character can have several names. JSON may escape its ampersand. */
    private static final String ENTITY = "(?:&|u0026)(?:amp;){0,2}#?\\p{Alnum}{1,8};";

    private static final int MAX_ESCAPE_LENGTH = 8 * "%25255C".length();

    /** One or two characters that end a line, each also escaped, and the indentation of the next line. */
    private static final String LINE_BREAK = "(?:(?:[\\r\\n]|" + PERCENT_SIGN + "0[AaDd]|(?:\\\\|" + PERCENT_SIGN
            + "5[Cc]){1,7}[rn]){1,2}[ \\t]{0,32})?+";

    /** Encoders of Base64 and hexadecimal write longer lines than this. */
    private static final int MIN_LINE_LENGTH = 32;

    /** An escape such as {@code %22} ends in a letter or digit, which is no part of the next word. */
    private static final String WORD_START = "(?:(?<!\\p{Alnum})|(?<=" + PERCENT_SIGN + "\\p{XDigit}{2})|(?<=(?:\\\\|"
            + PERCENT_SIGN + "5[Cc])(?:[bfnrt]|u\\p{XDigit}{4}|x\\p{XDigit}{2})))";

    /**
     * The matcher recurses for each character, so a long value is matched in segments. If possible, a segment does not end in a
     * character that can be part of an escape, since the matcher cannot backtrack into an earlier segment.
     */
    private static final Pattern SEGMENT = Pattern.compile("(?s).{32,128}?(?<![\\\\%25&'\"])|.{1,128}");

    record Match(int startIndex, int endIndex) {}

    private final List<Pattern> segments;

    EncodedValuePattern(String value) {
        this(value, false);
    }

    /** @param allowsLineBreaks whether a line break may precede each character of {@code value} but the first */
    EncodedValuePattern(String value, boolean allowsLineBreaks) {
        String separator = allowsLineBreaks ? LINE_BREAK : "";
        boolean isWord = value.length() < MIN_DISTINCT_LENGTH;
        segments = SEGMENT.matcher(value)
                .results()
                .map(segment -> (segment.start() == 0 ? "" : separator)
                        + segment.group()
                                .codePoints()
                                .mapToObj(codePoint -> formatEncodings(Character.toString(codePoint)))
                                .collect(Collectors.joining(
                                        separator, isWord ? WORD_START : "", isWord ? "(?!\\p{Alnum})" : "")))
                .map(Pattern::compile)
                .toList();
    }

    /** Returns the most bytes that {@code value} can take in a text. */
    static int getMaxEncodedLength(String value) {
        int lineBreakCount = value.length() / MIN_LINE_LENGTH + 1;
        return value.length() + (value.replaceAll("\\p{Alnum}", "").length() + 3 * lineBreakCount) * MAX_ESCAPE_LENGTH;
    }

    /** Returns the occurrences in {@code text} that do not overlap, from the first to the last. */
    List<Match> listMatches(String text) {
        List<Match> matches = new ArrayList<>();
        Matcher first = segments.get(0).matcher(text);
        int index = 0;
        while (first.find(index)) {
            int endIndex = first.end();
            for (int segmentIndex = 1; segmentIndex < segments.size() && endIndex >= 0; segmentIndex++) {
                Matcher next = segments.get(segmentIndex).matcher(text).region(endIndex, text.length());
                endIndex = next.lookingAt() ? next.end() : -1;
            }
            if (endIndex >= 0) {
                matches.add(new Match(first.start(), endIndex));
            }
            index = Math.max(first.start() + 1, endIndex);
        }
        return matches;
    }

    String replaceAll(String text, String replacement) {
        StringBuilder result = new StringBuilder();
        int index = 0;
        for (Match match : listMatches(text)) {
            result.append(text, index, match.startIndex()).append(replacement);
            index = match.endIndex();
        }
        return result.append(text, index, text.length()).toString();
    }

    /** No encoder escapes an ASCII letter or digit. */
    private static String formatEncodings(String character) {
        if (character.matches("\\p{Alnum}")) {
            return character;
        }
        byte[] bytes = character.getBytes(StandardCharsets.UTF_8);
        String jsonEscape = character.chars().mapToObj("u%04x"::formatted).collect(Collectors.joining(BACKSLASHES));
        String otherForm = character.equals(" ")
                ? "\\+|" + PERCENT_SIGN + "2[Bb]"
                : ESCAPE_LETTERS.getOrDefault(character, Pattern.quote(new String(bytes, StandardCharsets.ISO_8859_1)));
        // The group is atomic, since two of its alternatives are equal for an ASCII character.
        String encodings = BACKSLASHES + "(?:(?i:"
                + HexFormat.of().withPrefix(PERCENT_SIGN).formatHex(bytes) + "|"
                + jsonEscape + "|" + formatByteEscapes(bytes) + ")|" + ENTITY + "|(?>" + otherForm + "|"
                + Pattern.quote(character) + "))";
        // SQL and CSV double a quote. A shell writes it as three quotes, of which the second is escaped or quoted.
        return switch (character) {
            case "'" -> "(?:" + encodings + "|\"'\"){1,3}?";
            case "\"" -> "(?:" + encodings + "){1,2}?";
            default -> encodings;
        };
    }

    /** Returns the pattern of the hexadecimal and the octal escapes of {@code bytes}, without their first backslash. */
    private static String formatByteEscapes(byte[] bytes) {
        return IntStream.range(0, bytes.length)
                .mapToObj(index -> "(?:x%1$02x|%1$03o)".formatted(Byte.toUnsignedInt(bytes[index])))
                .collect(Collectors.joining(BACKSLASHES));
    }
}
