package org.ldfi.importer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Selects the attributes of requests that are categories: those with few values, each of which many traces have. Others may be personal. */
final class RequestAttributes {
    static final int MAX_VALUE_COUNT = 16;
    static final int MIN_TRACE_COUNT = 5;
    private static final int MAX_ATTRIBUTE_COUNT = 200;

    private final Map<String, Map<String, Long>> valueCountsByKey = new HashMap<>();

    /** Counts the attributes of one trace. Call it for every trace before {@link #selectAttributes}. */
    void addTrace(List<CallTree.Handler> handlers) {
        findAttributes(handlers).forEach((key, value) -> {
            if (valueCountsByKey.size() < MAX_ATTRIBUTE_COUNT || valueCountsByKey.containsKey(key)) {
                Map<String, Long> counts = valueCountsByKey.computeIfAbsent(key, newKey -> new HashMap<>());
                if (counts.size() <= MAX_VALUE_COUNT) {
                    counts.merge(value, 1L, Long::sum);
                }
            }
        });
    }

    Map<String, String> selectAttributes(List<CallTree.Handler> handlers) {
        Map<String, String> attributes = findAttributes(handlers);
        attributes.entrySet().removeIf(entry -> {
            Map<String, Long> counts = valueCountsByKey.getOrDefault(entry.getKey(), Map.of());
            // The empty value stands for those that look like ids or free text.
            return counts.size() > MAX_VALUE_COUNT
                    || counts.containsKey("")
                    || counts.getOrDefault(entry.getValue(), 0L) < MIN_TRACE_COUNT;
        });
        return attributes;
    }

    /** Takes the attributes of the span that received the request. Those of later spans may describe results. */
    private static Map<String, String> findAttributes(List<CallTree.Handler> handlers) {
        Map<String, String> attributes = new TreeMap<>();
        handlers.stream()
                .filter(CallTree.Handler::isRoot)
                .findFirst()
                .or(() -> handlers.stream().findFirst())
                .ifPresent(entry -> entry.span().tags().forEach((key, value) -> {
                    if (key.startsWith(SpanSummaries.ATTRIBUTE_PREFIX)) {
                        attributes.put(key.substring(SpanSummaries.ATTRIBUTE_PREFIX.length()), value);
                    }
                }));
        return attributes;
    }
}
