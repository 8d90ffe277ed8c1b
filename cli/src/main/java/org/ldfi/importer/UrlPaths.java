package org.ldfi.importer;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ldfi.model.Credentials;

/** Takes paths and hosts from URLs and route templates. It drops the query and the credentials, which may hold secrets. */
final class UrlPaths {
    private static final int MAX_URL_LENGTH = 2_000;
    private static final Pattern PLAIN_PATH = Pattern.compile("/(?:[\\w/.~:@,=+*-]|%\\p{XDigit}{2})*+");
    /** A parameter as {@code {id}}, {@code <int:id>}, {@code [id]} or {@code :id}. */
    private static final Pattern PARAMETER = Pattern.compile("[{<\\[][^/{<\\[]*[}>\\]]|(?<=/):\\w+");

    /** An {@code @} after an {@code =} outside a URL's authority may be inside a password, so such a text does not match. */
    private static final Pattern URL_HOST = Pattern.compile(
            "(?:[^=]*@|[\\w:+]+://(?:[^/?;]*@|/)?)?(?:tcp\\()?([\\w.-]++|\\[[\\p{XDigit}:.]++])(?::\\d++)?(?:[/?;,)][^@]*+)?");

    private static final Pattern HOST_PROPERTY =
            Pattern.compile("(?i)(?:^|[; ])(?:host|server|data source)=(?:tcp:)?([\\w.-]++)");

    private static final Pattern LONG_ID = Pattern.compile("(?=\\p{Alpha}*+\\d)\\p{Alnum}{12}");

    /** Without a scheme, a connection string has the form {@code user:password@host}, {@code user/password@host} or {@code token@host:port}. */
    private static final Pattern CONNECTION_STRING_SYNTAX = Pattern.compile("(?s)://|=|^[^:/]*+[:/].*@|^[^@]++@.*:");

    private UrlPaths() {}

    /**
     * Returns only the host of {@code peerName} if it is a URL or a connection string, and otherwise all of it. The result is empty if
     * the host cannot be told from the credentials.
     */
    static Optional<String> removeCredentials(String peerName) {
        if (!CONNECTION_STRING_SYNTAX.matcher(peerName).find()) {
            return Optional.of(peerName);
        }
        Matcher url = URL_HOST.matcher(peerName);
        if (url.matches()) {
            return Optional.of(url.group(1));
        }
        return HOST_PROPERTY.matcher(peerName).results().findFirst().map(property -> property.group(1));
    }

    /** Returns whether {@code path} has a long id, a JSON Web Token or a parameter that is named like a credential. */
    static boolean mayHoldToken(String path) {
        return LONG_ID.matcher(path).find()
                || !Credentials.replaceValues(path, value -> "").equals(path);
    }

    /** Returns the path of an absolute URL or a request target, unless it needs escaping. */
    static Optional<String> findPath(String url) {
        return Optional.of(url)
                .filter(text -> text.length() <= MAX_URL_LENGTH)
                .map(text -> text.replaceFirst("^https?://[^/?#]*/?", "/").replaceFirst("(?s)[?#].*", ""))
                .filter(PLAIN_PATH.asMatchPredicate());
    }

    /** Returns the glob for a route template, if it has a parameter. */
    static Optional<String> findGlob(String route) {
        return Optional.of(route)
                .filter(text -> text.length() <= MAX_URL_LENGTH
                        && PARAMETER.matcher(text).find())
                .flatMap(
                        text -> findPath(PARAMETER.matcher(text).replaceAll("*").replaceFirst("^/?", "/")));
    }
}
