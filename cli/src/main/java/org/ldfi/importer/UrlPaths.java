package org.ldfi.importer;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes paths and hosts from URLs and route templates. It drops the query and the credentials, which may hold secrets. */
final class UrlPaths {
    private static final int MAX_URL_LENGTH = 2_000;
    private static final Pattern PLAIN_PATH = Pattern.compile("/(?:[\\w/.~:@,=+*-]|%\\p{XDigit}{2})*+");
    /** A parameter as {@code {id}}, {@code <int:id>}, {@code [id]} or {@code :id}. */
    private static final Pattern PARAMETER = Pattern.compile("[{<\\[][^/{<\\[]*[}>\\]]|(?<=/):\\w+");

    /** An {@code @} after an {@code =} may be inside a password, so such a text does not match. */
    private static final Pattern URL_HOST =
            Pattern.compile("(?:[^=]*@|[\\w:+]+://)?(?:tcp\\()?([\\w.-]++)(?::\\d++)?(?:[/?;,)][^@]*+)?");

    private static final Pattern HOST_PROPERTY =
            Pattern.compile("(?i)(?:^|[; ])(?:host|server|data source)=(?:tcp:)?([\\w.-]++)");

    private UrlPaths() {}

    /** Returns only the host of {@code peerName} if it is a URL or a connection string, and otherwise all of it. */
    static String removeCredentials(String peerName) {
        if (!peerName.contains("://")
                && !peerName.contains("=")
                && !(peerName.contains(":") && peerName.contains("@"))) {
            return peerName;
        }
        Matcher url = URL_HOST.matcher(peerName);
        if (url.matches()) {
            return url.group(1);
        }
        Matcher property = HOST_PROPERTY.matcher(peerName);
        return property.find() ? property.group(1) : "unknown-peer";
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
