package org.ldfi.targets.http.proxy;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.Credentials;

/**
 * The values that requests take from the environment, and the credentials that they save. Services may copy them into paths, bodies and
 * logs, so every text from a service or a command passes {@link #maskCredentials} before it is stored or printed. They belong to the process.
 */
public final class Secrets {
    /** A shorter value, such as a region, also occurs inside other words, so it is masked only as a whole word. */
    private static final int MIN_DISTINCT_LENGTH = 8;

    /** The longest text first, so that a value is masked whole if another is a part of it. */
    private static final ConcurrentSkipListMap<String, Secret> SECRETS_BY_TEXT = new ConcurrentSkipListMap<>(
            Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder()));

    /** Each run may save a new token. This many outlast the runs that are active or watched for late work. */
    private static final int MAX_SAVED_TOKEN_COUNT = 4096;

    /** Each saved token, the oldest first, with its parts that no encoder changes. Guarded by itself. */
    private static final Map<String, List<String>> LITERALS_BY_SAVED_TOKEN = new LinkedHashMap<>();

    /** Excludes sentences and JSON documents. A cookie has at most 4,096 bytes. */
    private static final Pattern TOKEN = Pattern.compile("[^\\s\",]{" + MIN_DISTINCT_LENGTH + ",4096}");

    private static final Pattern QUOTED_VALUE = Pattern.compile("(?s)(\\\\*+[\"']|).*?(\\1|)\\z");

    /** The start of an escape for a URL, after up to three levels of escaping. */
    private static final String PERCENT_SIGN = "%(?:25){0,2}";

    /** Three levels of escaping for JSON give seven backslashes, which may then be escaped for a URL. */
    private static final String BACKSLASHES = "(?:\\\\|" + PERCENT_SIGN + "5[Cc]){0,7}";

    private static final int MAX_ESCAPE_LENGTH = 8 * "%25255C".length();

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

    /** Masks {@code value} from now on, if the {@code name} under which a step saves it, or its JSON {@code pointer}, names a credential. */
    public static void addSavedValue(String name, String pointer, String value) {
        if ((Credentials.isCredentialName(name) || Credentials.isCredentialName(pointer))
                && TOKEN.matcher(value).matches()) {
            synchronized (LITERALS_BY_SAVED_TOKEN) {
                LITERALS_BY_SAVED_TOKEN.remove(value);
                LITERALS_BY_SAVED_TOKEN.put(value, List.of(value.split("\\P{Alnum}+")));
                if (LITERALS_BY_SAVED_TOKEN.size() > MAX_SAVED_TOKEN_COUNT) {
                    LITERALS_BY_SAVED_TOKEN.remove(
                            LITERALS_BY_SAVED_TOKEN.keySet().iterator().next());
                }
            }
        }
    }

    /** Returns {@code text} with {@code ${env.NAME}} for each value from the environment, and {@code ***} for each other credential. */
    public static String maskCredentials(String text) {
        return maskCredentials(text, value -> QUOTED_VALUE.matcher(value).replaceFirst("$1***$2"));
    }

    /** As {@link #maskCredentials(String)}, with what {@code replacer} returns for each saved token and each of the {@link Credentials}. */
    public static String maskCredentials(String text, UnaryOperator<String> replacer) {
        String masked = maskSecrets(text);
        for (String token : listCandidateTokens(masked)) {
            masked = compilePattern(token).matcher(masked).replaceAll(Matcher.quoteReplacement(replacer.apply(token)));
        }
        return Credentials.replaceValues(masked, replacer);
    }

    /** Returns the saved tokens that {@code text} may hold, the longest first. */
    private static List<String> listCandidateTokens(String text) {
        synchronized (LITERALS_BY_SAVED_TOKEN) {
            return LITERALS_BY_SAVED_TOKEN.entrySet().stream()
                    .filter(entry -> entry.getValue().stream().allMatch(text::contains))
                    .map(Map.Entry::getKey)
                    .sorted(Comparator.comparingInt(String::length).reversed())
                    .toList();
        }
    }

    /**
     * Returns {@code text} with {@code ${env.NAME}} in the position of each value, also if it is escaped for a URL or JSON. Different
     * texts stay different, so this is for those that are only compared.
     */
    public static String maskSecrets(String text) {
        String masked = text;
        for (Secret secret : SECRETS_BY_TEXT.values()) {
            masked = secret.pattern().matcher(masked).replaceAll(Matcher.quoteReplacement(secret.placeholder()));
        }
        return masked;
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
        return SECRETS_BY_TEXT.keySet().stream()
                .mapToInt(text ->
                        text.length() + text.replaceAll("\\p{Alnum}", "").length() * MAX_ESCAPE_LENGTH)
                .max()
                .orElse(0);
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
        String jsonEscape = character.chars().mapToObj("u%04x"::formatted).collect(Collectors.joining(BACKSLASHES));
        String otherForm = character.equals(" ")
                ? "\\+|" + PERCENT_SIGN + "2[Bb]"
                : Pattern.quote(new String(bytes, StandardCharsets.ISO_8859_1));
        // The group is atomic, since two of its alternatives are equal for an ASCII character.
        return BACKSLASHES + "(?:(?i:" + HexFormat.of().withPrefix(PERCENT_SIGN).formatHex(bytes) + "|" + jsonEscape
                + ")|(?>" + otherForm + "|" + Pattern.quote(character) + "))";
    }
}
