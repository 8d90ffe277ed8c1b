package org.ldfi.targets.http.proxy;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The values that requests take from the environment. Services may copy them into paths, bodies and logs, so every text
 * from a service passes {@link #maskSecrets} before it is stored or printed. Like the environment, they belong to the process.
 */
public final class Secrets {
    /** A shorter value, such as a region, also occurs inside other words, so it is masked only as a whole word. */
    private static final int MIN_DISTINCT_LENGTH = 8;

    /** The longest text first, so that a value is masked whole if another is a part of it. */
    private static final ConcurrentSkipListMap<String, Secret> SECRETS_BY_TEXT = new ConcurrentSkipListMap<>(
            Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder()));

    /** The value of a JSON member or of a form or query parameter that is named like a credential, or a JSON Web Token. */
    private static final Pattern CREDENTIAL = Pattern.compile(
            "(?i)((?:token|secret|passw(?:or)?d|authorization|credential|api[-_]?key|session[-_]?(?:id|key)?|cookie|jwt|signature)s?"
                    + "(?:\"\\s*+:\\s*+\"|=))(?:(?<=\")(?:[^\"\\\\]++|\\\\.)++|(?<==)[^&;\\s\"]++)|\\beyJ[\\w-]++\\.[\\w.-]*+");

    private record Secret(Pattern pattern, String placeholder) {}

    private Secrets() {}

    /** Masks {@code value} from now on, and each long word of it, such as the token in {@code Bearer TOKEN}. */
    public static void addSecret(String variableName, String value) {
        Stream<String> words = Stream.of(value.split("\\s+")).filter(word -> word.length() >= MIN_DISTINCT_LENGTH);
        Stream.concat(Stream.of(value.strip()), words)
                .filter(text -> !text.isEmpty())
                .forEach(text -> SECRETS_BY_TEXT.computeIfAbsent(
                        text, key -> new Secret(compilePattern(text), "${env." + variableName + "}")));
    }

    /** Returns {@code text} with {@code ${env.NAME}} in the position of each value, also if it is escaped for a URL or JSON. */
    public static String maskSecrets(String text) {
        String masked = text;
        for (Secret secret : SECRETS_BY_TEXT.values()) {
            masked = secret.pattern().matcher(masked).replaceAll(Matcher.quoteReplacement(secret.placeholder()));
        }
        return masked;
    }

    /** Hides what looks like a credential in a message's target or body, such as the token that a login returns. */
    public static String maskCredentials(String text) {
        return CREDENTIAL.matcher(text).replaceAll("$1***");
    }

    /** Returns the masked end of {@code text}: from {@code startIndex}, or from the end of a value that covers that index. */
    public static String maskSecretsFrom(String text, int startIndex) {
        int cutIndex = SECRETS_BY_TEXT.values().stream()
                .flatMap(secret -> secret.pattern().matcher(text).results())
                .filter(match -> match.start() < startIndex)
                .mapToInt(MatchResult::end)
                .reduce(Math.min(startIndex, text.length()), Math::max);
        return maskSecrets(text.substring(cutIndex));
    }

    /** Returns the most bytes that one value can take in a text, so that an excerpt can be read with that margin. */
    public static int getMaxEncodedLength() {
        // The longest form of one char is that of three percent-encoded bytes.
        return SECRETS_BY_TEXT.isEmpty() ? 0 : SECRETS_BY_TEXT.firstKey().length() * "%00%00%00".length();
    }

    private static Pattern compilePattern(String value) {
        String expression = value.codePoints()
                .mapToObj(codePoint -> formatEncodings(Character.toString(codePoint)))
                .collect(Collectors.joining());
        return Pattern.compile(
                value.length() < MIN_DISTINCT_LENGTH ? "(?<!\\p{Alnum})" + expression + "(?!\\p{Alnum})" : expression);
    }

    /** No encoder escapes an ASCII letter or digit, and matching those literally keeps the stack of the matcher small. */
    private static String formatEncodings(String character) {
        if (character.matches("\\p{Alnum}")) {
            return character;
        }
        byte[] bytes = character.getBytes(StandardCharsets.UTF_8);
        String jsonEscape = character.chars().mapToObj("\\\\u%04x"::formatted).collect(Collectors.joining());
        return "(?:(?i:" + HexFormat.of().withPrefix("%").formatHex(bytes) + "|" + jsonEscape + ")|\\\\?"
                + Pattern.quote(character) + "|"
                + Pattern.quote(character.equals(" ") ? "+" : new String(bytes, StandardCharsets.ISO_8859_1)) + ")";
    }
}
