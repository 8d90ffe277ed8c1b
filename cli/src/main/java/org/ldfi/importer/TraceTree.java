package org.ldfi.importer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.importer.TraceSpan.Kind;

/** The parent links of one trace. Spans may be missing, repeated or in a cycle, as they are in real traces. */
final class TraceTree {
    private record SpanKey(String id, String service) {}

    private final List<TraceSpan> spans;
    private final Map<String, TraceSpan> clientsById = new HashMap<>();
    /** Where a client and a server share an id, this has the server. */
    private final Map<String, TraceSpan> spansById;

    /** This map and the others are empty unless some spans share an id. */
    private final Map<SpanKey, TraceSpan> spansByKey = new HashMap<>();
    /** The servers that share an id and a service, as after a proxy's retry, by their start. */
    private final Map<SpanKey, NavigableMap<Long, TraceSpan>> repeatedServersByKey = new HashMap<>();

    private final IdentityHashMap<TraceSpan, List<TraceSpan>> childrenByParent = new IdentityHashMap<>();
    private final List<TraceSpan> roots = new ArrayList<>();

    TraceTree(List<TraceSpan> spans) {
        this.spans = spans;
        spansById = new HashMap<>(2 * spans.size());
        spans.forEach(span -> spansById.merge(span.id(), span, TraceTree::preferServer));
        if (spansById.size() < spans.size()) {
            spans.forEach(this::indexSharedId);
        }
        for (TraceSpan span : spans) {
            TraceSpan parent = findParent(span);
            (parent == null ? roots : childrenByParent.computeIfAbsent(parent, key -> new ArrayList<>())).add(span);
        }
    }

    private void indexSharedId(TraceSpan span) {
        SpanKey key = new SpanKey(span.id(), span.service());
        TraceSpan first = spansByKey.merge(key, span, TraceTree::preferServer);
        if (span.kind() == Kind.SERVER && first.startUs() != span.startUs()) {
            repeatedServersByKey.computeIfAbsent(key, newKey -> new TreeMap<>()).put(span.startUs(), span);
        } else if (span.kind() == Kind.CLIENT) {
            clientsById.put(span.id(), span);
        }
    }

    private static TraceSpan preferServer(TraceSpan first, TraceSpan second) {
        return first.kind() != Kind.SERVER && second.kind() == Kind.SERVER ? second : first;
    }

    List<TraceSpan> getRoots() {
        return roots;
    }

    List<TraceSpan> getSpans() {
        return spans;
    }

    @Nullable
    TraceSpan findParent(TraceSpan span) {
        if (span.kind() == Kind.SERVER && clientsById.containsKey(span.id())) {
            return clientsById.get(span.id());
        }
        if (span.parentId().isEmpty()) {
            return null;
        }
        if (spansByKey.isEmpty()) {
            return spansById.get(span.parentId());
        }
        SpanKey key = new SpanKey(span.parentId(), span.service());
        Map.Entry<Long, TraceSpan> laterServer = repeatedServersByKey.containsKey(key)
                ? repeatedServersByKey.get(key).floorEntry(span.startUs())
                : null;
        return laterServer != null
                ? laterServer.getValue()
                : spansByKey.getOrDefault(key, spansById.get(span.parentId()));
    }

    List<TraceSpan> getChildren(TraceSpan span) {
        return childrenByParent.getOrDefault(span, List.of());
    }

    /** Returns the topmost server span of the largest subtree, or that subtree's root if it has no server span. */
    TraceSpan findEntry() {
        List<TraceSpan> subtree = roots.stream()
                .map(this::listBreadthFirst)
                .max(Comparator.comparingInt(List::size))
                .orElse(spans);
        return subtree.stream()
                .filter(span -> span.kind() == Kind.SERVER)
                .findFirst()
                .orElse(subtree.get(0));
    }

    /** Each span has one parent, so no cycle is reachable from a root. */
    private List<TraceSpan> listBreadthFirst(TraceSpan root) {
        List<TraceSpan> visited = new ArrayList<>();
        Queue<TraceSpan> queue = new ArrayDeque<>(List.of(root));
        while (!queue.isEmpty()) {
            TraceSpan span = queue.remove();
            visited.add(span);
            queue.addAll(getChildren(span));
        }
        return visited;
    }
}
