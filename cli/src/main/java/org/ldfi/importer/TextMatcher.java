package org.ldfi.importer;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.commons.lang3.Strings;

/**
 * The conditions of a proxy on a path or method, of which a trace may show only the start.
 *
 * @param text the known part
 * @param isComplete whether that is all of it
 */
record TextMatcher(String text, boolean isComplete, boolean ignoresCase) {
    /** Proxies match in linear time, and Java may backtrack for ever. */
    private static final int MAX_REGEX_STEP_COUNT = 100_000;

    static TextMatcher ofPath(RequestLine line, boolean ignoresCase) {
        return new TextMatcher(line.path(), line.isComplete(), ignoresCase);
    }

    static TextMatcher ofMethod(RequestLine line) {
        return new TextMatcher(line.method(), !line.method().isEmpty(), false);
    }

    /** {@code condition} is a {@code StringMatch} of Istio, or a {@code StringMatcher} of Envoy. */
    Match matchCondition(ConfigNode condition) {
        return condition
                .findText("exact")
                .map(this::matchExactly)
                .or(() -> condition.findText("prefix").map(this::matchPrefix))
                .or(() -> condition
                        .findText("regex")
                        .or(() -> condition.findText("safe_regex", "regex"))
                        .map(this::matchRegex))
                .orElse(Match.MAYBE);
    }

    Match matchPrefix(String prefix) {
        return prefix.equals("/") || getStrings().startsWith(text, prefix) ? Match.YES : matchUnknownEnd(prefix);
    }

    Match matchExactly(String value) {
        return isComplete ? Match.of(getStrings().equals(text, value)) : matchUnknownEnd(value);
    }

    private Match matchUnknownEnd(String value) {
        return !isComplete && getStrings().startsWith(value, text) ? Match.MAYBE : Match.NO;
    }

    private Strings getStrings() {
        return ignoresCase ? Strings.CI : Strings.CS;
    }

    Match matchRegex(String regex) {
        try {
            Matcher matcher = Pattern.compile(regex).matcher(new BoundedText(text));
            boolean isMatch = matcher.matches();
            if (isComplete || (!isMatch && !matcher.hitEnd())) {
                return Match.of(isMatch);
            }
            return isMatch && regex.matches("(?:[^|]*[^|\\\\])?\\.\\*\\$?") ? Match.YES : Match.MAYBE;
        } catch (PatternSyntaxException | IllegalStateException e) {
            return Match.MAYBE;
        }
    }

    private static final class BoundedText implements CharSequence {
        private final String text;
        private int stepCount;

        BoundedText(String text) {
            this.text = text;
        }

        @Override
        @SuppressWarnings("checkstyle:VerbFirst")
        public char charAt(int index) {
            if (++stepCount > MAX_REGEX_STEP_COUNT) {
                throw new IllegalStateException("the match exceeds " + MAX_REGEX_STEP_COUNT + " steps");
            }
            return text.charAt(index);
        }

        @Override
        @SuppressWarnings("checkstyle:VerbFirst")
        public int length() {
            return text.length();
        }

        @Override
        @SuppressWarnings("checkstyle:VerbFirst")
        public CharSequence subSequence(int startIndex, int endIndex) {
            return text.subSequence(startIndex, endIndex);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
