package org.ldfi.targets.http;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ldfi.targets.http.proxy.Secrets;

/** Hides the credentials in the names of calls. Each gets a digest, since a common mask would give different calls one name. */
final class CredentialDigests {
    private static final String PREFIX = "digest-";

    /** What becomes one segment of a name. */
    private static final Pattern SEGMENT = Pattern.compile("[^./?&]+");

    private CredentialDigests() {}

    /** Returns {@code target} with a digest for each segment of each credential, so that its name keeps its number of segments. */
    static String replaceCredentials(String target) {
        return Secrets.maskCredentials(target, value -> SEGMENT.matcher(VaryingText.maskText(value))
                .replaceAll(segment -> computeDigest(ServiceNaming.maskUnsafeCharacters(segment.group()))));
    }

    /** Returns whether {@code name} is {@code plainName}, which a release before 0.4.0 may have stored, with some digests. */
    static boolean matchesPlainName(String name, String plainName) {
        String[] segments = name.split("\\.", -1);
        String[] plainSegments = plainName.split("\\.", -1);
        return segments.length == plainSegments.length
                && IntStream.range(0, segments.length)
                        .allMatch(index -> matchesPlainSegment(segments[index], plainSegments[index]));
    }

    static boolean isDigest(String text) {
        return text.startsWith(PREFIX);
    }

    private static boolean matchesPlainSegment(String segment, String plainSegment) {
        int index = segment.lastIndexOf(PREFIX);
        return segment.equals(plainSegment)
                || (index >= 0
                        && plainSegment.regionMatches(0, segment, 0, index)
                        && segment.substring(index).equals(computeDigest(plainSegment.substring(index))));
    }

    /**
     * A finding's id leaves out the values that have digits, so the digest has digits only if {@code value} has. A saved token in a
     * parameter that is named like a credential is replaced twice, so a digest stays as it is.
     */
    private static String computeDigest(String value) {
        if (value.equals(VaryingText.MASK) || isDigest(value)) {
            return value;
        }
        long hash = UUID.nameUUIDFromBytes(value.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits() >>> Integer.SIZE;
        String digits = String.format(Locale.ROOT, "%010d", hash);
        return PREFIX
                + (value.chars().anyMatch(Character::isDigit)
                        ? digits
                        : digits.chars()
                                .mapToObj(digit -> Character.toString(digit - '0' + 'a'))
                                .collect(Collectors.joining()));
    }
}
