package org.ldfi.targets.services.proxy;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.Credentials;

/**
 * The values that requests take from the environment, and the credentials that they save. Services may copy them into paths, bodies and
 * logs, so every text from a service or a command passes {@link #maskCredentials} before it is stored or printed. They belong to the process.
 */
public final class Secrets {
    /** The longest text first, so that a value is masked whole if another is a part of it. */
    private static final ConcurrentSkipListMap<String, Secret> SECRETS_BY_TEXT = new ConcurrentSkipListMap<>(
            Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder()));

    private static final EncodedFragments FRAGMENTS = new EncodedFragments();

    /** Each run may save a new token. This many outlast the runs that are active or watched for late work. */
    private static final int MAX_SAVED_TOKEN_COUNT = 4096;

    /** Each saved token, the oldest first, with its parts that no encoder changes. Guarded by itself. */
    private static final Map<String, List<String>> LITERALS_BY_SAVED_TOKEN = new LinkedHashMap<>();

    /** Excludes sentences and JSON documents. A cookie has at most 4,096 bytes. */
    private static final Pattern TOKEN =
            Pattern.compile("[^\\s\",]{" + EncodedValuePattern.MIN_DISTINCT_LENGTH + ",4096}");

    private static final Pattern QUOTED_VALUE = Pattern.compile("(?s)(\\\\*+[\"']|).*?(\\1|)\\z");

    private record Secret(EncodedValuePattern pattern, String placeholder) {}

    private Secrets() {}

    /** Masks {@code value} from now on, and each long word of it, such as the token in {@code Bearer TOKEN}. */
    public static void addSecret(String variableName, String value) {
        Stream<String> words =
                Stream.of(value.split("\\s+")).filter(word -> word.length() >= EncodedValuePattern.MIN_DISTINCT_LENGTH);
        Stream.concat(Stream.of(value.strip()), words)
                .filter(text -> !text.isEmpty())
                .forEach(text -> {
                    putSecret(text, "${env." + variableName + "}", false);
                    streamTransformedTexts(text)
                            .forEach(form -> putSecret(form, "${encoded.env." + variableName + "}", true));
                    decodeBase64(text).ifPresent(form -> putSecret(form, "${decoded.env." + variableName + "}", false));
                });
    }

    private static synchronized void putSecret(String text, String placeholder, boolean isEncoded) {
        if (!SECRETS_BY_TEXT.containsKey(text)) {
            SECRETS_BY_TEXT.put(text, new Secret(new EncodedValuePattern(text, isEncoded), placeholder));
            if (isEncoded) {
                FRAGMENTS.addForm(text, placeholder);
            }
        }
    }

    /** Returns the text that {@code text} encodes, as the value for a {@code bytes} field of gRPC or for Basic authentication does. */
    private static Optional<String> decodeBase64(String text) {
        try {
            byte[] bytes = Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
            return Optional.of(StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString())
                    .filter(decoded -> decoded.length() >= EncodedValuePattern.MIN_DISTINCT_LENGTH);
        } catch (IllegalArgumentException | CharacterCodingException e) {
            return Optional.empty();
        }
    }

    /** Streams {@code text} in hexadecimal and in both alphabets of Base64. The forms of a short one would also occur by chance. */
    private static Stream<String> streamTransformedTexts(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (bytes.length < EncodedValuePattern.MIN_DISTINCT_LENGTH) {
            return Stream.empty();
        }
        return Stream.concat(
                Stream.of(
                        HexFormat.of().formatHex(bytes),
                        HexFormat.of().withUpperCase().formatHex(bytes)),
                Stream.of(Base64.getEncoder(), Base64.getUrlEncoder())
                        .flatMap(encoder ->
                                IntStream.range(0, 3).mapToObj(offset -> encodeAtOffset(bytes, offset, encoder))));
    }

    /** Returns the characters that depend only on {@code bytes}, if they start at {@code offset} in a longer text such as {@code user:password}. */
    private static String encodeAtOffset(byte[] bytes, int offset, Base64.Encoder encoder) {
        byte[] shifted = new byte[offset + bytes.length];
        System.arraycopy(bytes, 0, shifted, offset, bytes.length);
        return encoder.encodeToString(shifted).substring((4 * offset + 2) / 3, 4 * shifted.length / 3);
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
        return Credentials.replaceValues(replaceSavedTokens(maskSecrets(text), replacer), replacer);
    }

    /** Returns {@code text} with {@code replacement} for each value from the environment and each saved token. Call it before a text is split. */
    static String replaceKnownValues(String text, String replacement) {
        return replaceSavedTokens(replaceSecrets(text, placeholder -> replacement), token -> replacement);
    }

    private static String replaceSecrets(String text, UnaryOperator<String> placeholderMapper) {
        String masked = text;
        for (Secret secret : SECRETS_BY_TEXT.values()) {
            masked = secret.pattern().replaceAll(masked, placeholderMapper.apply(secret.placeholder()));
        }
        return FRAGMENTS.replaceAll(masked, placeholderMapper);
    }

    private static String replaceSavedTokens(String text, UnaryOperator<String> replacer) {
        String masked = text;
        for (String token : listCandidateTokens(masked)) {
            masked = new EncodedValuePattern(token).replaceAll(masked, replacer.apply(token));
        }
        return masked;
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
        return replaceSecrets(text, UnaryOperator.identity());
    }

    /** Returns the masked end of {@code text}: from {@code startIndex}, or from the end of a value that covers that index. */
    public static String maskSecretsFrom(String text, int startIndex) {
        int cutIndex = Stream.concat(
                        SECRETS_BY_TEXT.values().stream()
                                .flatMap(secret -> secret.pattern().listMatches(text).stream()),
                        FRAGMENTS.listFragments(text).stream()
                                .map(fragment ->
                                        new EncodedValuePattern.Match(fragment.startIndex(), fragment.endIndex())))
                .filter(match -> match.startIndex() < startIndex)
                .mapToInt(EncodedValuePattern.Match::endIndex)
                .reduce(Math.min(startIndex, text.length()), Math::max);
        return maskSecrets(text.substring(cutIndex));
    }

    /** Returns the most bytes that one value can take in a text, so that an excerpt can be read with that margin. */
    public static int getMaxEncodedLength() {
        return SECRETS_BY_TEXT.keySet().stream()
                .mapToInt(EncodedValuePattern::getMaxEncodedLength)
                .max()
                .orElse(0);
    }
}
