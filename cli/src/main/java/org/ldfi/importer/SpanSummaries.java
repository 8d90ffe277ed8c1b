package org.ldfi.importer;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.ldfi.importer.RequestLine.Protocol;
import org.ldfi.importer.TraceSpan.Kind;
import org.ldfi.model.Credentials;

/**
 * Reduces a span to what a mesh needs. The name of a summary is its operation, without ids, and its tags are those that this class names.
 * Not thread-safe.
 */
final class SpanSummaries {
    /** The callee that a client names. */
    static final String PEER = "peer";
    /** The host of the request, if {@link #PEER} is another, logical name. */
    static final String HOST = "host";
    /** Present if the request has an IP address of another machine as its host. */
    static final String IP_ADDRESS = "ip-address";
    /** A hash of the path without its ids, or of the RPC method. It is equal in a client, its retries and its server, and absent without either. */
    static final String REQUEST = "request";
    /** A hash of the host and port that a client calls. */
    static final String ORIGIN = "origin";
    /** Present if the client marks the attempt as a retry or a hedged attempt. */
    static final String RESENT = "resent";
    /** The name of a {@link SpanOutcome}. */
    static final String OUTCOME = "outcome";
    /** The encoded {@link RequestLine}. It is absent if the span describes no request. */
    static final String LINE = "line";
    /** A hash of the statement of a query, or of the destination of a message. */
    static final String STATEMENT = "statement";
    /** The status of a failed handler, as in {@link TracedCall#errorStatuses}. */
    static final String ERROR_STATUS = "error-status";
    /** Present if the name holds the value of an attribute. It is the name without that value. */
    static final String GENERIC_NAME = "generic-name";
    /** The port that a client calls. */
    static final String PORT = "port";
    /** Present if an Istio gateway has recorded the span. */
    static final String GATEWAY = "gateway";
    /** The namespace of the Istio sidecar that has recorded the span. */
    static final String SIDECAR_NAMESPACE = "sidecar-namespace";
    /** Starts the key of each attribute that may select a branch. */
    static final String ATTRIBUTE_PREFIX = "@";

    private static final int MAX_CACHE_SIZE = 20_000;
    private static final int MAX_TEXT_LENGTH = 500;
    private static final Set<String> SQL_VERBS =
            Set.of("select", "insert", "update", "delete", "merge", "call", "commit");
    /** A shorter segment that starts with a letter, such as {@code oauth20}, may be a part of a route. */
    private static final int MIN_TEXT_ID_LENGTH = 12;
    /** The spans in which Go, Node.js and go-redis record a phase of a call. */
    private static final Set<String> PHASE_NAMES = Set.of(
            "http.getconn",
            "http.dns",
            "http.connect",
            "http.tls",
            "http.headers",
            "http.send",
            "http.receive",
            "dns.lookup",
            "tcp.connect",
            "tls.connect",
            "redis.dial");

    private static final Pattern SIDECAR_NODE_ID = Pattern.compile("(?:sidecar|router)~[^~]*+~[^~]*\\.([\\w-]++)~.*");
    private static final Pattern ID =
            Pattern.compile("(?<![^/ ])(?!v\\d{1,2}(?![^/ ]))(?=[^/ ]*(?:@|\\d\\d|\\d\\p{Alpha}++\\d)|\\d)[^/ ]++");
    /** Captures the text up to the first segment of a path that is no prefix of an API. Later segments may be personal values. */
    private static final Pattern PATH_START =
            Pattern.compile("([^/]*+(?:/(?:api|v\\d{1,2})(?=/))*+(?:/[^/]*+)?).*", Pattern.DOTALL);

    private static final Pattern RPC_NAME = Pattern.compile("/?(?:\\w++\\.)++\\w++/\\w++");
    private static final Pattern ADDRESS =
            Pattern.compile("localhost|[\\d.]++|\\[?[\\p{XDigit}]*+:[\\p{XDigit}:.]*:[\\p{XDigit}.]*+]?");
    /** Captures an IP address, unless it is a loopback address, from a host with an optional scheme and port. */
    private static final Pattern REMOTE_ADDRESS = Pattern.compile(
            "(?:http://(?:[^@]*+@)?)?\\[?(?!127\\.|::1(?:]|$))(\\d++(?:\\.\\d++){3}|\\p{XDigit}*+:\\p{XDigit}*+:[\\p{XDigit}:.]*+)]?(?::\\d++)?");
    /** Matches the namespaces of the semantic conventions, and the words of personal values. */
    private static final Pattern EXCLUDED_KEY = Pattern.compile(
            "(?i)^(?:https?|url|net|network|server|client|peer|rpc|grpc|db|messaging|otel|span|thread|process|host|k8s|cloud|code|error|exception|sampler|internal|"
                    + "component|outcome|telemetry|mvc|istio|upstream|downstream|response|node|guid|lc|zone)(?:[._:]|$)"
                    + "|user|name|mail|phone|addr|login|account|birth|gender|city|street|zip|postal|(?:^|[._-])(?:ip|id|uid|key|pin|age)$|(?-i:Id)$");

    private static final Pattern ATTRIBUTE_KEY = Pattern.compile("[\\w.-]{1,64}");
    private static final Pattern ATTRIBUTE_VALUE = Pattern.compile("(?!.*\\d{3})[\\w-]{1,24}");

    /** The tags of a span that several steps need. {@code path} is that of {@code url}. */
    private record Request(String url, String path, String httpMethod, String rpcMethod, boolean isQuery) {}

    /** The values of the tags that the origin of a URL gives. */
    private record Origin(String address, String hash, String port) {}

    private final Map<String, Origin> originsByText = new HashMap<>();
    private final Map<String, String> normalizedServices = new HashMap<>();
    private final Map<String, String> namesByRoute = new HashMap<>();
    private final Map<String, String> namesBySpanName = new HashMap<>();
    private final Map<String, String> segmentsWithoutIds = new HashMap<>();
    private final Map<String, String> peersByAddress = new HashMap<>();
    private final Map<String, String> ipAddressesByHost = new HashMap<>();
    private final Map<String, String> attributeKeysByTag = new HashMap<>();

    TraceSpan summarizeSpan(TraceSpan span) {
        Map<String, String> tags = new HashMap<>();
        boolean isQuery = span.isQuery();
        Kind kind = isQuery && !span.isMessaging() ? Kind.CLIENT : span.kind();
        SpanOutcome outcome = SpanOutcome.classifySpan(span);
        tags.put(OUTCOME, outcome.name());
        if (outcome.isFailure() && !SpanOutcome.findStatus(span).matches("[1-4]..|OK|DEADLINE_EXCEEDED|CANCELL?ED|")) {
            tags.put(ERROR_STATUS, StringUtils.left(SpanOutcome.findStatus(span), MAX_TEXT_LENGTH));
        }
        addSidecarNamespace(span, tags);
        String url = StringUtils.left(
                span.findTag("url.full", "http.url", "url.path", "http.target", "http.path"), MAX_TEXT_LENGTH);
        int originLength = countOriginCharacters(url);
        String target = url.substring(originLength);
        Request request = new Request(url, removeQuery(target), span.findHttpMethod(), span.findRpcMethod(), isQuery);
        if (!(url.isEmpty() ? request.rpcMethod() : target).isEmpty()) {
            tags.put(REQUEST, Integer.toString(hashPath(url.isEmpty() ? request.rpcMethod() : request.path())));
        }
        addLine(span, kind, request, tags);
        if (kind == Kind.CLIENT && ((isQuery && span.isEmbeddedQuery()) || PHASE_NAMES.contains(span.name()))) {
            kind = Kind.INTERNAL;
        } else if (kind == Kind.CLIENT || kind == Kind.PRODUCER) {
            if (!List.of("", "0")
                    .contains(
                            span.findTag("http.request.resend_count", "http.resend_count", "previous-rpc-attempts"))) {
                tags.put(RESENT, "true");
            }
            addAddress(span, url.substring(0, originLength), tags);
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
                convertCached(
                        normalizedServices,
                        span.service(),
                        service -> Normalizer.normalize(service, Normalizer.Form.NFC)),
                span.instance(),
                findOperation(span, kind, request, tags),
                span.startUs(),
                span.endUs(),
                tags,
                request.path().hashCode());
    }

    /** Returns the length of the scheme and the authority, or 0 if {@code url} has none. */
    private static int countOriginCharacters(String url) {
        int colonIndex = url.indexOf(':');
        if (colonIndex < 1 || url.indexOf('/') != colonIndex + 1 || !url.startsWith("//", colonIndex + 1)) {
            return 0;
        }
        int length = colonIndex + "://".length();
        while (length < url.length() && "/?#".indexOf(url.charAt(length)) < 0) {
            length++;
        }
        return length;
    }

    private void addAddress(TraceSpan span, String originText, Map<String, String> tags) {
        Origin origin = convertCached(originsByText, originText, text -> {
            String authority = StringUtils.substringAfter(text, "://");
            return text.isEmpty()
                    ? new Origin("", "", "")
                    : new Origin(
                            "http://" + authority,
                            Integer.toString(authority.hashCode()),
                            StringUtils.defaultIfEmpty(StringUtils.substringAfterLast(authority, ':'), "80"));
        });
        String peer = findPeer(span, origin.address());
        tags.put(PEER, peer);
        String host = findHost(span, origin.address());
        if (!host.isEmpty() && !host.equals(peer)) {
            tags.put(HOST, host);
        }
        String ipAddress = convertCached(
                ipAddressesByHost,
                StringUtils.defaultIfEmpty(origin.address(), span.findTag("server.address", "net.peer.name")),
                text -> {
                    Matcher address = REMOTE_ADDRESS.matcher(text);
                    return address.matches() ? address.group(1) : "";
                });
        if (!ipAddress.isEmpty()) {
            tags.put(IP_ADDRESS, ipAddress);
        }
        if (!originText.isEmpty()) {
            tags.put(ORIGIN, origin.hash());
        }
        String port = originText.isEmpty() ? span.findTag("server.port", "net.peer.port") : origin.port();
        if (StringUtils.isNumeric(port)) {
            tags.put(PORT, port);
        }
    }

    private static void addSidecarNamespace(TraceSpan span, Map<String, String> tags) {
        String namespace = span.findTag("istio.namespace");
        if (namespace.isEmpty() && span.tags().containsKey("node_id")) {
            Matcher nodeId = SIDECAR_NODE_ID.matcher(StringUtils.left(span.findTag("node_id"), MAX_TEXT_LENGTH));
            namespace = nodeId.matches() ? nodeId.group(1) : "";
        }
        if (!namespace.isEmpty()) {
            tags.put(SIDECAR_NAMESPACE, namespace);
            if (span.findTag("node_id").startsWith("router~")) {
                tags.put(GATEWAY, "true");
            }
        }
    }

    private void addLine(TraceSpan span, Kind kind, Request request, Map<String, String> tags) {
        String url = request.url();
        String method = request.httpMethod().toUpperCase(Locale.ROOT);
        String rpcMethod = request.rpcMethod();
        if (rpcMethod.isEmpty()
                && method.isEmpty()
                && kind != Kind.INTERNAL
                && RPC_NAME.matcher(StringUtils.left(span.name(), MAX_TEXT_LENGTH))
                        .matches()) {
            rpcMethod = span.name();
        }
        boolean isServer = kind == Kind.SERVER;
        RequestLine line;
        if (!rpcMethod.isEmpty() && List.of("", "grpc").contains(span.findTag("rpc.system.name", "rpc.system"))) {
            line = new RequestLine(Protocol.GRPC, isServer, "POST", Strings.CS.prependIfMissing(rpcMethod, "/"), true);
        } else if (!url.isEmpty() || !method.isEmpty()) {
            String path = request.path();
            int literalLength = countLiteralCharacters(path);
            line = new RequestLine(
                    url.startsWith("https:") ? Protocol.HTTPS : Protocol.HTTP,
                    isServer,
                    method,
                    path.substring(0, literalLength),
                    !path.isEmpty() && literalLength == path.length() && url.length() < MAX_TEXT_LENGTH);
        } else if (request.isQuery()
                || span.isMessaging()
                || !span.findDestination().isEmpty()) {
            line = new RequestLine(Protocol.OTHER, isServer, "", "", false);
        } else if (!rpcMethod.isEmpty() || span.tags().containsKey("previous-rpc-attempts")) {
            line = RequestLine.UNKNOWN;
        } else {
            return;
        }
        tags.put(LINE, line.encodeLine());
    }

    private static String removeQuery(String path) {
        return StringUtils.substringBefore(StringUtils.substringBefore(path, '?'), '#');
    }

    /** Returns the length of {@code path} before its first id or placeholder. */
    private int countLiteralCharacters(String path) {
        int startIndex = 0;
        while (path.startsWith("/", startIndex) && startIndex + 1 < path.length()) {
            int slashIndex = path.indexOf('/', ++startIndex);
            int endIndex = slashIndex < 0 ? path.length() : slashIndex;
            char first = path.charAt(startIndex);
            if (Character.isDigit(first)
                    || first == '{'
                    || (endIndex - startIndex >= MIN_TEXT_ID_LENGTH && isId(path.substring(startIndex, endIndex)))) {
                return startIndex;
            }
            startIndex = endIndex;
        }
        return path.startsWith("/") ? path.length() : 0;
    }

    /** Omits each segment that looks like an id. */
    private int hashPath(String path) {
        int hash = 0;
        for (String segment : StringUtils.split(path, '/')) {
            hash = 31 * hash + (isId(segment) ? 1 : segment.hashCode());
        }
        return hash;
    }

    private boolean isId(String segment) {
        return Character.isDigit(segment.charAt(0))
                || convertCached(
                                segmentsWithoutIds,
                                segment,
                                text -> ID.matcher(text).replaceAll(""))
                        .isEmpty();
    }

    private String findOperation(TraceSpan span, Kind kind, Request request, Map<String, String> tags) {
        String rpcMethod = request.rpcMethod();
        if (!rpcMethod.isEmpty()) {
            return convertCached(namesByRoute, rpcMethod, MeshNames::formatName);
        }
        if (kind == Kind.PRODUCER || kind == Kind.CONSUMER) {
            String verb = kind == Kind.PRODUCER ? "send" : "process";
            String template = span.findTag("messaging.destination.template");
            String destination = span.findDestination();
            if (span.findTag(
                            "messaging.destination.temporary",
                            "messaging.destination.anonymous",
                            "messaging.temp_destination")
                    .equals("true")) {
                destination = "";
            }
            String name = convertSpanName(verb + " " + StringUtils.defaultIfEmpty(template, destination));
            if (template.isEmpty() && !destination.isEmpty()) {
                tags.put(GENERIC_NAME, verb);
                tags.put(STATEMENT, Integer.toString(name.hashCode()));
            }
            return name;
        }
        String method = request.httpMethod().toLowerCase(Locale.ROOT);
        if (method.isEmpty() && request.isQuery()) {
            return findQueryOperation(span, tags);
        }
        String route = span.findTag("http.route", "url.template");
        // The 'uri' of a client is a template only if its code uses one.
        if (route.isEmpty()
                && kind == Kind.SERVER
                && span.hasMicrometerTags()
                && span.findTag("uri").startsWith("/")) {
            route = span.findTag("uri");
        }
        if (!route.isEmpty()) {
            return convertCached(namesByRoute, method + " " + route, MeshNames::formatName);
        }
        // The name of a client's span may hold anything that it sends.
        if (!method.isEmpty() && (kind == Kind.CLIENT || span.name().isEmpty())) {
            return convertSpanName(method);
        }
        // A span of any kind may be named after the destination of its message.
        if (!span.findDestination().isEmpty()) {
            tags.put(GENERIC_NAME, "message");
        }
        return convertSpanName(span.name());
    }

    private String findQueryOperation(TraceSpan span, Map<String, String> tags) {
        String statement = span.findStatement();
        String identity = StringUtils.defaultIfEmpty(
                statement, span.findTag("db.query.summary", "db.collection.name", "db.sql.table"));
        if (!identity.isEmpty()) {
            tags.put(STATEMENT, Integer.toString(identity.hashCode()));
        }
        String operation = span.findTag("db.operation.name", "db.operation").toLowerCase(Locale.ROOT);
        if (operation.isEmpty()) {
            String verb = StringUtils.substringBefore(
                            span.findTag("db.query.text", "db.statement", "sql.query")
                                    .strip(),
                            ' ')
                    .toLowerCase(Locale.ROOT);
            return SQL_VERBS.contains(verb) ? verb : "query";
        }
        if (!SQL_VERBS.contains(operation)) {
            tags.put(GENERIC_NAME, "query");
        }
        return convertSpanName(operation);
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
        String peer = parseHost(StringUtils.defaultIfEmpty(span.findPeerTag(), origin));
        return peer.isEmpty()
                ? StringUtils.defaultIfEmpty(span.findStoreType(), span.isQuery() ? "database" : "")
                : peer;
    }

    /** Returns the host name of the request, or the empty string if the span has at most an IP address. */
    private String findHost(TraceSpan span, String origin) {
        for (String address : List.of(
                span.findTag("server.address"),
                span.findTag("net.peer.name"),
                origin,
                span.findTag("peer.hostname", "client.name"))) {
            String host = address.isEmpty() ? "" : parseHost(address);
            if (!host.isEmpty()) {
                return host;
            }
        }
        return "";
    }

    /** Returns the empty string if {@code text} has no host name. */
    private String parseHost(String text) {
        return convertCached(peersByAddress, text, address -> {
            String host = UrlPaths.removeCredentials(address).orElse("").replaceFirst("^([^:]*):\\d+$", "$1");
            return ADDRESS.matcher(host).matches() ? "" : host;
        });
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

    private static <T> T convertCached(Map<String, T> cache, String text, Function<String, T> converter) {
        if (cache.size() > MAX_CACHE_SIZE) {
            cache.clear();
        }
        String key = StringUtils.left(text, MAX_TEXT_LENGTH);
        T value = cache.get(key);
        return value != null ? value : cache.computeIfAbsent(key, converter);
    }
}
