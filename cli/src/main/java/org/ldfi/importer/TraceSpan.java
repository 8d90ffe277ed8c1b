package org.ldfi.importer;

import java.util.Arrays;
import java.util.Map;

/**
 * A span of any trace format. Absent text is empty.
 *
 * @param id unique within the trace, except that in Zipkin a call's client and server may share one
 * @param instance the process or host that recorded the span
 * @param tags the attributes; the callee that a client names is under {@code peer.service}
 */
record TraceSpan(
        String traceId,
        String id,
        String parentId,
        Kind kind,
        String service,
        String instance,
        Map<String, String> tags) {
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

    String findTag(String... keys) {
        return findValue(tags, keys);
    }

    /** Returns {@code SERVICE/METHOD} or the empty string. Older conventions have the service in its own attribute. */
    String findRpcMethod() {
        String method = findTag("rpc.method_original", "rpc.method");
        String rpcService = findTag("rpc.service");
        return method.isEmpty() || method.contains("/") || rpcService.isEmpty() ? method : rpcService + "/" + method;
    }

    /** OpenTelemetry gives all services that set no name the same one, such as {@code unknown_service:java}. */
    boolean hasServiceName() {
        return !service.isBlank() && !service.startsWith("unknown_service");
    }

    boolean isMessaging() {
        return kind == Kind.PRODUCER || kind == Kind.CONSUMER;
    }
}
