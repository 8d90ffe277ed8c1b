package org.ldfi.lineage;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The digests that stand for credentials in some names of calls. Releases before 0.4.0 stored those names with the plain values.
 *
 * @param constantParameters the parameters that have a constant digest, where releases before 0.6.0 had that of their value
 */
public record NameDigests(Set<String> digests, Set<String> constantParameters) {
    public static final String PREFIX = "digest-";

    private static final Pattern DIGEST = Pattern.compile(PREFIX + "[0-9a-j]{10}");
    private static final Pattern SEGMENT = Pattern.compile("[\\w=%-]+");

    /** Captures the name of a credential that has few possible values, and then its digests or its plain value. */
    private static final Pattern GUESSABLE_VALUE = Pattern.compile(
            "((?i:passw(?:or)?d|card[-_]?number|cvv)2?(?:[\\]_\"':= ]|%(?:25)?\\p{XDigit}{2}){1,8}?)((?:[./?]*+"
                    + DIGEST + ")++|(?<==)\\p{Alnum}[\\w%-]*+)");

    private static final String CONSTANT_WITH_DIGITS = PREFIX + "0000000000";
    private static final String CONSTANT_WITHOUT_DIGITS = PREFIX + "aaaaaaaaaa";

    /** Captures the name and the value of a query parameter. */
    private static final Pattern PARAMETER = Pattern.compile("([\\w-]++)=([\\w%-]++)");

    public static NameDigests collectDigests(Stream<String> texts) {
        String text = texts.collect(Collectors.joining(" "));
        return new NameDigests(
                DIGEST.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet()),
                PARAMETER
                        .matcher(text)
                        .results()
                        .filter(parameter -> hasConstantDigest(parameter.group(2)))
                        .map(parameter -> parameter.group(1))
                        .collect(Collectors.toSet()));
    }

    public static boolean hasConstantDigest(String text) {
        return text.contains(CONSTANT_WITH_DIGITS) || text.contains(CONSTANT_WITHOUT_DIGITS);
    }

    /** Returns the digest that says of {@code value} only whether it has a digit. */
    public static String getConstantDigest(String value) {
        return value.chars().anyMatch(Character::isDigit) ? CONSTANT_WITH_DIGITS : CONSTANT_WITHOUT_DIGITS;
    }

    /** Returns the unkeyed digest of {@code value}. */
    public static String computeDigest(String value) {
        return computeDigest(value, UnaryOperator.identity());
    }

    /**
     * Digests what {@code keyFunction} returns for the bytes of {@code value}. A finding's id leaves out the values that have digits, so
     * the digest has digits only if {@code value} has.
     */
    public static String computeDigest(String value, UnaryOperator<byte[]> keyFunction) {
        long hash = UUID.nameUUIDFromBytes(keyFunction.apply(value.getBytes(StandardCharsets.UTF_8)))
                        .getMostSignificantBits()
                >>> Integer.SIZE;
        String digits = String.format(Locale.ROOT, "%010d", hash);
        return PREFIX
                + (value.chars().anyMatch(Character::isDigit)
                        ? digits
                        : digits.chars()
                                .mapToObj(digit -> Character.toString(digit - '0' + 'a'))
                                .collect(Collectors.joining()));
    }

    /** Gives each segment of a password, card number or CVV in {@code text} a constant digest, since an unkeyed one would confirm a guess. */
    public static String hideGuessableValues(String text) {
        return GUESSABLE_VALUE
                .matcher(text)
                .replaceAll(match -> "$1"
                        + SEGMENT.matcher(match.group(2)).replaceAll(segment -> getConstantDigest(segment.group())));
    }

    /** Replaces each value in {@code text} that has one of the {@link #digests} by it. A value ends a segment of a name. */
    public String replaceValues(String text) {
        boolean hasConstant = digests.contains(CONSTANT_WITH_DIGITS) || digests.contains(CONSTANT_WITHOUT_DIGITS);
        if (digests.isEmpty()) {
            return text;
        }
        String digested = SEGMENT.matcher(hasConstant ? hideGuessableValues(text) : text)
                .replaceAll(segment -> Matcher.quoteReplacement(replaceSuffix(segment.group())));
        return PARAMETER
                .matcher(digested)
                .replaceAll(parameter ->
                        constantParameters.contains(parameter.group(1)) && !digests.contains(parameter.group(2))
                                ? "$1=" + getConstantDigest(parameter.group(2))
                                : "$0");
    }

    private String replaceSuffix(String segment) {
        for (int index = 0; index < segment.length(); index++) {
            String digest = computeDigest(segment.substring(index));
            if (digests.contains(digest)) {
                return segment.substring(0, index) + digest;
            }
        }
        return segment;
    }
}
