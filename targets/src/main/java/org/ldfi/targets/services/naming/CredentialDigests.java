package org.ldfi.targets.services.naming;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.lineage.NameDigests;
import org.ldfi.model.Credentials;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.DigestKey;
import org.ldfi.targets.services.history.MessageMasks;
import org.ldfi.targets.services.history.VaryingText;
import org.ldfi.targets.services.proxy.Secrets;

/**
 * Hides the credentials in the names of calls. Each gets a digest, since a common mask would give different calls one name. Without a key, that
 * of a short one would confirm a guess, so it is constant unless it must tell calls apart.
 */
public final class CredentialDigests {
    /** What becomes one segment of a name. */
    private static final Pattern SEGMENT = Pattern.compile("[^./?&]+");

    /** Enumerating the random values of this length takes at least 2^64 guesses. */
    private static final int MIN_UNGUESSABLE_LENGTH = 16;

    private CredentialDigests() {}

    /** Returns whether the name of {@code call} has the digest of a short credential, or of a body or header that holds one. */
    public static boolean confirmsGuess(Call call) {
        String name = call.callName();
        return listGuessableValues(call.request()).stream()
                        .flatMap(value -> SEGMENT.matcher(value).results())
                        .map(segment -> NameDigests.computeDigest(VaryingText.maskUnsafeCharacters(segment.group())))
                        .anyMatch(name::contains)
                || (!listGuessableValues(call.getRequestBody()).isEmpty()
                        && name.contains(MessageMasks.computeDigest(call.getRequestBody())))
                || (call.message() != null
                        && call.message().headers().stream()
                                .filter(header ->
                                        Credentials.isCredentialName(header.getKey()) && isGuessable(header.getValue()))
                                .anyMatch(header -> name.contains(MessageMasks.computeDigest(header.getValue()))));
    }

    /** Returns whether {@code calls}, which have one name, succeed with several values for its constant digests, as in {@code token=BTC}. */
    static boolean selectsData(List<Call> calls) {
        return NameDigests.hasConstantDigest(calls.get(0).callName())
                && calls.stream()
                                .filter(call -> call.result().startsWith("2"))
                                .map(call -> listGuessableValues(call.request().split(" ", 2)[0]))
                                .distinct()
                                .count()
                        > 1;
    }

    /** Returns the credentials in {@code text} whose digests would confirm a guess. */
    private static List<String> listGuessableValues(String text) {
        List<String> values = new ArrayList<>();
        Secrets.maskCredentials(text, value -> {
            values.add(value);
            return value;
        });
        return values.stream().filter(CredentialDigests::isGuessable).toList();
    }

    private static boolean isGuessable(String value) {
        return DigestKey.CURRENT.isEmpty() && value.length() < MIN_UNGUESSABLE_LENGTH;
    }

    static String replaceCredentials(String target) {
        return replaceCredentials(target, false);
    }

    /**
     * Returns {@code target} with a digest for each segment of each credential, so that its name keeps its number of segments.
     *
     * @param separatesValues whether guessable values get different digests too
     */
    static String replaceCredentials(String target, boolean separatesValues) {
        return NameDigests.hideGuessableValues(Secrets.maskCredentials(
                target,
                value -> SEGMENT.matcher(VaryingText.maskText(value))
                        .replaceAll(segment -> computeDigest(
                                VaryingText.maskUnsafeCharacters(segment.group()),
                                isGuessable(value) && !separatesValues))));
    }

    /** Returns whether {@code name} is {@code plainName}, which a release before 0.4.0 may have stored, with some digests. */
    static boolean matchesPlainName(String name, String plainName) {
        // A value may also occur where it is no credential.
        NameDigests digests = NameDigests.collectDigests(Stream.of(name));
        return digests.replaceValues(plainName).equals(digests.replaceValues(name));
    }

    static boolean isDigest(String text) {
        return text.startsWith(NameDigests.PREFIX);
    }

    /**
     * A saved token in a parameter that is named like a credential is replaced twice, so a digest stays as it is. So does
     * the padding of random Base64 that happens to contain such a name.
     */
    private static String computeDigest(String value, boolean isConstant) {
        if (value.equals(VaryingText.MASK) || value.equals("=") || isDigest(value)) {
            return value;
        }
        return isConstant
                ? NameDigests.getConstantDigest(value)
                : NameDigests.computeDigest(value, DigestKey.CURRENT::applyKey);
    }
}
