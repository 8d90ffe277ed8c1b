package org.ldfi.lineage;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The digests that stand for credentials in some names of calls. Releases before 0.4.0 stored those names with the plain values. */
public record NameDigests(Set<String> digests) {
    public static final String PREFIX = "digest-";

    private static final Pattern DIGEST = Pattern.compile(PREFIX + "[0-9a-j]{10}");
    private static final Pattern SEGMENT = Pattern.compile("[\\w=%-]+");

    public static NameDigests collectDigests(Stream<String> texts) {
        return new NameDigests(texts.flatMap(text -> DIGEST.matcher(text).results())
                .map(MatchResult::group)
                .collect(Collectors.toSet()));
    }

    /** A finding's id leaves out the values that have digits, so the digest has digits only if {@code value} has. */
    public static String computeDigest(String value) {
        long hash =
                UUID.nameUUIDFromBytes(value.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits()
                        >>> Integer.SIZE;
        String digits = String.format(Locale.ROOT, "%010d", hash);
        return PREFIX
                + (value.chars().anyMatch(Character::isDigit)
                        ? digits
                        : digits.chars()
                                .mapToObj(digit -> Character.toString(digit - '0' + 'a'))
                                .collect(Collectors.joining()));
    }

    /** Replaces each value in {@code text} that has one of the {@link #digests} by it. A value ends a segment of a name. */
    public String replaceValues(String text) {
        return digests.isEmpty()
                ? text
                : SEGMENT.matcher(text).replaceAll(segment -> Matcher.quoteReplacement(replaceSuffix(segment.group())));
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
