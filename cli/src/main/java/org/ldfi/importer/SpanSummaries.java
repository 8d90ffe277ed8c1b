package org.ldfi.importer;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.importer.TraceSpan.Kind;
import org.ldfi.model.Credentials;

/**
 * Reduces a span to what a mesh needs. The name of a summary is its operation, without ids, and its tags are those that this class names.
 * Not thread-safe.
 */
final class SpanSummaries {
    /** The callee that a client names. */
    static final String PEER = "peer";
    /** A hash of the path without its ids, or of the RPC method. It is equal in a client, its retries and its server, and absent without either. */
    static final String REQUEST = "request";
    /** A hash of the host and port that a client calls. */
    static final String ORIGIN = "origin";
    /** Present if the client marks the attempt as a retry or a hedged attempt. */
    static final String RESENT = "resent";
    /** The name of a {@link SpanOutcome}. */
    static final String OUTCOME = "outcome";
    /** Starts the key of each attribute that may select a branch. */
    static final String ATTRIBUTE_PREFIX = "@";

    private static final int MAX_CACHE_SIZE = 20_000;
    private static final int MAX_TEXT_LENGTH = 500;
    private static final Set<String> SQL_VERBS =
            Set.of("select", "insert", "update", "delete", "merge", "call", "commit");
    private static final Pattern URL_ORIGIN = Pattern.compile("\\w++://([^/?#]*+)");
    private static final Pattern ID =
            Pattern.compile("(?<![^/ ])(?!v\\d{1,2}(?![^/ ]))(?=[^/ ]*(?:@|\\d\\d|\\d\\p{Alpha}++\\d)|\\d)[^/ ]++");
    /** Captures the text up to the first segment of a path that is no prefix of an API. Later segments may be personal values. */
    private static final Pattern PATH_START =
            Pattern.compile("([^/]*+(?:/(?:api|v\\d{1,2})(?=/))*+(?:/[^/]*+)?).*", Pattern.DOTALL);

    private static final Pattern RPC_NAME = Pattern.compile("/?(?:\\w++\\.)++\\w++/\\w++");
    private static final Pattern ADDRESS =
            Pattern.compile("localhost|[\\d.]++|\\[?[\\p{XDigit}]*+:[\\p{XDigit}:.]*:[\\p{XDigit}.]*+]?");
    /** Matches the namespaces of the semantic conventions, and the words of personal values. */
    private static final Pattern EXCLUDED_KEY = Pattern.compile(
            "(?i)^(?:https?|url|net|network|server|client|peer|rpc|grpc|db|messaging|otel|span|thread|process|host|k8s|cloud|code|error|exception|sampler|internal|"
                    + "component|telemetry|mvc|istio|upstream|downstream|response|node|guid|lc|zone)(?:[._:]|$)"
                    + "|user|name|mail|phone|addr|login|account|birth|gender|city|street|zip|postal|(?:^|[._-])(?:ip|id|uid|key|pin|age)$|(?-i:Id)$");

    private static final Pattern ATTRIBUTE_KEY = Pattern.compile("[\\w.-]{1,64}");
    private static final Pattern ATTRIBUTE_VALUE = Pattern.compile("(?!.*\\d{3})[\\w-]{1,24}");

    private final Map<String, String> namesByRoute = new HashMap<>();
    private final Map<String, String> namesBySpanName = new HashMap<>();
    private final Map<String, String> segmentsWithoutIds = new HashMap<>();
    private final Map<String, String> peersByAddress = new HashMap<>();
    private final Map<String, String> attributeKeysByTag = new HashMap<>();

    TraceSpan summarizeSpan(TraceSpan span) {
        Map<String, String> tags = new HashMap<>();
        Kind kind = span.isQuery() && !span.isMessaging() ? Kind.CLIENT : span.kind();
        tags.put(OUTCOME, SpanOutcome.classifySpan(span).name());
        String url = StringUtils.left(
                span.findTag("url.full", "http.url", "url.path", "http.target", "http.path"), MAX_TEXT_LENGTH);
        Matcher origin = URL_ORIGIN.matcher(url);
        boolean hasOrigin = origin.lookingAt();
        String request = url.isEmpty() ? span.findRpcMethod() : url.substring(hasOrigin ? origin.end() : 0);
        if (!request.isEmpty()) {
            tags.put(REQUEST, Integer.toString(hashPath(request)));
        }
        if (kind == Kind.CLIENT && span.isEmbeddedQuery()) {
            kind = Kind.INTERNAL;
        } else if (kind == Kind.CLIENT || kind == Kind.PRODUCER) {
            if (!List.of("", "0")
                    .contains(
                            span.findTag("http.request.resend_count", "http.resend_count", "previous-rpc-attempts"))) {
                tags.put(RESENT, "true");
            }
            tags.put(PEER, findPeer(span, hasOrigin ? "http://" + origin.group(1) : ""));
            if (hasOrigin) {
                tags.put(ORIGIN, Integer.toString(origin.group(1).hashCode()));
            }
        } else {
            String zone = span.findTag(TraceSpan.ZONE_TAG);
            if (!zone.isEmpty()) {
                tags.put(TraceSpan.ZONE_TAG, convertCached(namesByRoute, zone, MeshNames::formatName));
            }
            span.tags().forEach((tag, value) -> {
                String key = convertCached(attributeKeysByTag, tag, SpanSummaries::convertAttributeKey);
                if (!key.isEmpty()) {
                    tags.put(key, ATTRIBUTE_VALUE.matcher(value).matches() ? value : "");
                }
            });
        }
        return new TraceSpan(
                span.traceId(),
                span.id(),
                span.parentId(),
                kind,
                span.service(),
                span.instance(),
                findOperation(span, kind),
                span.startUs(),
                span.endUs(),
                tags);
    }

    /** Omits the query, and each segment that looks like an id. */
    private int hashPath(String path) {
        int hash = 0;
        int endIndex = StringUtils.indexOfAny(path, '?', '#');
        for (String segment : StringUtils.split(endIndex < 0 ? path : path.substring(0, endIndex), '/')) {
            boolean isId = (Character.isDigit(segment.charAt(0))
                    || convertCached(
                                    segmentsWithoutIds,
                                    segment,
                                    text -> ID.matcher(text).replaceAll(""))
                            .isEmpty());
            hash = 31 * hash + (isId ? 1 : segment.hashCode());
        }
        return hash;
    }

    private String findOperation(TraceSpan span, Kind kind) {
        String rpcMethod = span.findRpcMethod();
        if (!rpcMethod.isEmpty()) {
            return convertCached(namesByRoute, rpcMethod, MeshNames::formatName);
        }
        if (kind == Kind.PRODUCER || kind == Kind.CONSUMER) {
            String destination = span.findTag(
                    "messaging.destination.template",
                    "messaging.destination.name",
                    "messaging.destination",
                    "kafka.topic");
            return convertSpanName((kind == Kind.PRODUCER ? "send " : "process ") + destination);
        }
        String method = span.findTag("http.request.method", "http.method").toLowerCase(Locale.ROOT);
        if (method.isEmpty() && span.isQuery()) {
            String operation = span.findTag("db.operation.name", "db.operation");
            String verb = StringUtils.substringBefore(
                            span.findTag("db.query.text", "db.statement", "sql.query")
                                    .strip(),
                            ' ')
                    .toLowerCase(Locale.ROOT);
            return convertSpanName(
                    operation.isEmpty()
                            ? (SQL_VERBS.contains(verb) ? verb : "query")
                            : operation.toLowerCase(Locale.ROOT));
        }
        String route = span.findTag("http.route", "url.template");
        if (!route.isEmpty()) {
            return convertCached(namesByRoute, method + " " + route, MeshNames::formatName);
        }
        // The name of a client's span may hold anything that it sends.
        return convertSpanName(
                method.isEmpty() || (kind != Kind.CLIENT && !span.name().isEmpty()) ? span.name() : method);
    }

    private String convertSpanName(String spanName) {
        return convertCached(namesBySpanName, spanName, name -> {
            if (RPC_NAME.matcher(name).matches()) {
                return MeshNames.formatName(name);
            }
            String path = PATH_START
                    .matcher(name.replaceFirst("\\w+://[^/]*", "").replaceFirst("(?s)[?#=:'\"].*", ""))
                    .replaceFirst("$1");
            return MeshNames.formatName(ID.matcher(path).replaceAll("id").toLowerCase(Locale.ROOT));
        });
    }

    /** Returns the empty string if {@code span} names its callee only by an address. */
    private String findPeer(TraceSpan span, String origin) {
        String peer = convertCached(peersByAddress, StringUtils.defaultIfEmpty(span.findPeerTag(), origin), address -> {
            String host = UrlPaths.removeCredentials(address).orElse("").replaceFirst("^([^:]*):\\d+$", "$1");
            return ADDRESS.matcher(host).matches() ? "" : host;
        });
        return peer.isEmpty()
                ? StringUtils.defaultIfEmpty(span.findStoreType(), span.isQuery() ? "database" : "")
                : peer;
    }

    /** Returns the empty string for a tag whose values must not be copied. */
    private static String convertAttributeKey(String tag) {
        boolean isCredential =
                !Credentials.replaceValues(tag + "=x", value -> "").endsWith("x");
        return !ATTRIBUTE_KEY.matcher(tag).matches()
                        || isCredential
                        || EXCLUDED_KEY.matcher(tag).find()
                ? ""
                : ATTRIBUTE_PREFIX + tag;
    }

    private static String convertCached(Map<String, String> cache, String text, UnaryOperator<String> converter) {
        if (cache.size() > MAX_CACHE_SIZE) {
            cache.clear();
        }
        return cache.computeIfAbsent(StringUtils.left(text, MAX_TEXT_LENGTH), converter);
    }
}
