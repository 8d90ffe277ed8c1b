package org.ldfi.targets.services.proxy;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Learns where the messages of an idle system hold random base64 ids, whose letters would otherwise count as words. One token does not
 * show which part of it is random, so that takes two. Thread-safe.
 */
public final class RandomIds {
    private static final int MIN_ID_LENGTH = 16;
    private static final int MAX_FIELD_COUNT = 10_000;
    /** Random base64 has about 0.65 runs of one character class per character, and a camel-case name about 0.3. */
    private static final double MIN_RUNS_PER_CHARACTER = 0.4;

    private static final Pattern TOKEN = Pattern.compile("[\\w+/-]{" + MIN_ID_LENGTH + ",}+");
    private static final Pattern CHARACTER_RUN = Pattern.compile("[a-z]+|[A-Z]+|[0-9]+|.");
    private static final Pattern MIXED_CASE = Pattern.compile("(?=.*[a-z]).*[A-Z].*");
    private static final Pattern DELIMITED_WORD =
            Pattern.compile("(?<![^_+/-])(?:[A-Z]?[a-z]{3,}|[A-Z]{4,})(?![^_+/-])");

    private final Map<Field, String> lastTokensByField = new HashMap<>();
    private final Map<Field, Affixes> affixesByField = new HashMap<>();

    /** The tokens with one index and length in the messages named {@code callName}. */
    private record Field(String callName, int tokenIndex, int length) {}

    /** The constant text around an id, such as {@code lock_}. */
    private record Affixes(String prefix, String suffix) {
        String extractId(String token) {
            return token.substring(prefix.length(), token.length() - suffix.length());
        }

        String encodeId(String token) {
            return token.startsWith(prefix) && token.endsWith(suffix)
                    ? prefix + Integer.toUnsignedString(extractId(token).hashCode()) + suffix
                    : token;
        }
    }

    /**
     * Returns {@code sample} with each known id replaced by its decimal hash code.
     *
     * @param isIdle whether the system has served no request since its start, so that {@code sample} may show further ids
     */
    synchronized String encodeIds(String callName, String sample, boolean isIdle) {
        StringBuilder result = new StringBuilder();
        Matcher matcher = TOKEN.matcher(sample);
        for (int tokenIndex = 0; matcher.find(); tokenIndex++) {
            String token = matcher.group();
            if (!MIXED_CASE.matcher(token).matches()) {
                continue;
            }
            Field field = new Field(callName, tokenIndex, token.length());
            if (isIdle && !affixesByField.containsKey(field)) {
                learnField(field, token);
            }
            Affixes affixes = affixesByField.get(field);
            matcher.appendReplacement(result, affixes == null ? token : affixes.encodeId(token));
        }
        return matcher.appendTail(result).toString();
    }

    private void learnField(Field field, String token) {
        String previous = lastTokensByField.size() < MAX_FIELD_COUNT
                ? lastTokensByField.put(field, token)
                : lastTokensByField.replace(field, token);
        if (previous == null || previous.equals(token)) {
            return;
        }
        Affixes affixes = new Affixes(
                token.substring(0, measureCommonPrefix(previous, token)),
                token.substring(token.length() - measureCommonSuffix(previous, token)));
        if (isRandom(affixes.extractId(previous)) && isRandom(affixes.extractId(token))) {
            affixesByField.put(field, affixes);
        }
    }

    /** Two ids may start alike by chance, so the prefix ends at a delimiter. */
    static int measureCommonPrefix(CharSequence first, CharSequence second) {
        int length = 0;
        for (int index = 0;
                index < Math.min(first.length(), second.length()) && first.charAt(index) == second.charAt(index);
                index++) {
            if (!Character.isLetterOrDigit(first.charAt(index))) {
                length = index + 1;
            }
        }
        return length;
    }

    static int measureCommonSuffix(String first, String second) {
        return measureCommonPrefix(new StringBuilder(first).reverse(), new StringBuilder(second).reverse());
    }

    /** Returns whether {@code id} is long, and changes its character class more often than a name does. */
    public static boolean isRandom(String id) {
        return id.length() >= MIN_ID_LENGTH
                && !DELIMITED_WORD.matcher(id).find()
                && CHARACTER_RUN.matcher(id).results().count() >= MIN_RUNS_PER_CHARACTER * id.length();
    }
}
