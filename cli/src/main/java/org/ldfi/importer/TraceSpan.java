package org.ldfi.importer;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;

/**
 * A span of any trace format. Absent text is empty.
 *
 * @param id unique within the trace, except that in Zipkin a call's client and server may share one
 * @param startUs 0 if it is unknown
 * @param endUs 0 if it is unknown
 * @param instance the process or host that recorded the span
 * @param tags the attributes; the callee that a client names is under {@code peer.service}
 * @param pathHash in a summary, the hash of the whole path. It is no tag, since spans with different ids share their tags
 */
record TraceSpan(
        String traceId,
        String id,
        String parentId,
        Kind kind,
        String service,
        String instance,
        String name,
        long startUs,
        long endUs,
        Map<String, String> tags,
        int pathHash) {
    /** Marks a failed span unless it is {@code false}. It may hold a message. */
    static final String ERROR_TAG = "error";

    /** The zone of the instance, which the readers copy from the resource. */
    static final String ZONE_TAG = "cloud.availability_zone";

    /** The type and message of the span's last exception, which the readers copy from its events. */
    static final String EXCEPTION_TAG = "exception.event";

    /** Marks a record of Zipkin, which may be only a part of its span. */
    static final String PART_TAG = "span.part";

    /** The tags of a call to a database, which many libraries set without the span's kind or the database's type. */
    private static final String[] DATABASE_KEYS = {
        "db.system.name",
        "db.system",
        "db.type",
        "db.query.text",
        "db.statement",
        "db.namespace",
        "db.name",
        "db.instance",
        "sql.query",
        "jdbc.query",
        "jdbc.query[0]"
    };
    /** These run in the process of their caller. */
    private static final Set<String> EMBEDDED_DATABASES = Set.of("derby", "h2", "h2database", "hsqldb", "sqlite");

    TraceSpan(
            String traceId,
            String id,
            String parentId,
            Kind kind,
            String service,
            String instance,
            String name,
            long startUs,
            long endUs,
            Map<String, String> tags) {
        this(traceId, id, parentId, kind, service, instance, name, startUs, endUs, tags, 0);
    }

    enum Kind {
        CLIENT,
        SERVER,
        PRODUCER,
        CONSUMER,
        INTERNAL;

        /** Any other name gives {@link #INTERNAL}. */
        static Kind fromName(String name) {
            return Arrays.stream(values())
                    .filter(kind -> kind.name().equalsIgnoreCase(name))
                    .findFirst()
                    .orElse(INTERNAL);
        }
    }

    /** Returns the first non-empty value of {@code keys}, or the empty string. */
    static String findValue(Map<String, String> tags, String... keys) {
        for (String key : keys) {
            String value = tags.getOrDefault(key, "");
            if (!value.isEmpty()) {
                return value;
            }
        }
        return "";
    }

    TraceSpan withParentId(String newParentId) {
        return new TraceSpan(traceId, id, newParentId, kind, service, instance, name, startUs, endUs, tags, pathHash);
    }

    TraceSpan withNames(String newService, String newName) {
        return new TraceSpan(
                traceId, id, parentId, kind, newService, instance, newName, startUs, endUs, tags, pathHash);
    }

    TraceSpan withEnd(long newEndUs, Map<String, String> newTags) {
        return new TraceSpan(
                traceId, id, parentId, kind, service, instance, name, startUs, newEndUs, newTags, pathHash);
    }

    boolean hasEnd() {
        return startUs > 0 && endUs >= startUs;
    }

    /** Returns 0 if the start or the end is unknown. */
    long getDurationUs() {
        return hasEnd() ? endUs - startUs : 0;
    }

    /** Spring Boot's Micrometer has tags without a namespace, among which {@code outcome} is always present. */
    boolean hasMicrometerTags() {
        return tags.containsKey("outcome");
    }

    String findHttpMethod() {
        String method = findTag("http.request.method", "http.method");
        return method.isEmpty() && hasMicrometerTags() ? findTag("method") : method;
    }

    /** Returns the text of the query, or the empty string. */
    String findStatement() {
        return findTag("db.query.text", "db.statement", "sql.query", "jdbc.query", "jdbc.query[0]");
    }

    String findTag(String... keys) {
        return findValue(tags, keys);
    }

    /** Returns {@code SERVICE/METHOD} or the empty string. Older conventions have the service in its own attribute. */
    String findRpcMethod() {
        String method = findTag("rpc.method_original", "rpc.method");
        String rpcService = method.isEmpty() ? "" : findTag("rpc.service");
        return method.contains("/") || rpcService.isEmpty() ? method : rpcService + "/" + method;
    }

    /** OpenTelemetry gives all services that set no name the same one, such as {@code unknown_service:java}. */
    boolean hasServiceName() {
        return !service.isBlank() && !service.startsWith("unknown_service");
    }

    boolean isQuery() {
        return kind != Kind.SERVER && !findTag(DATABASE_KEYS).isEmpty();
    }

    boolean isEmbeddedQuery() {
        return EMBEDDED_DATABASES.contains(findStoreType()) && findPeerTag().isEmpty();
    }

    /** Returns the type of the database or broker, such as {@code redis}, or the empty string. */
    String findStoreType() {
        return findTag("db.system.name", "db.system", "db.type", "messaging.system");
    }

    /** Returns the callee as the client names it, which may be a URL with credentials, or the empty string. */
    String findPeerTag() {
        return findTag(
                "service.peer.name", "peer.service", "server.address", "net.peer.name", "peer.hostname", "client.name");
    }

    /** Returns the queue or topic of a message, or the empty string. */
    String findDestination() {
        return findTag("messaging.destination.name", "messaging.destination", "messaging.source.name", "kafka.topic");
    }

    boolean isMessaging() {
        return kind == Kind.PRODUCER || kind == Kind.CONSUMER;
    }
}
