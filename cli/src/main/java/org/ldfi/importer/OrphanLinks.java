package org.ldfi.importer;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.ldfi.importer.TraceSpan.Kind;

/**
 * Links a server's span to its client if its parent is missing, as behind a proxy that replaces the parent's id and exports no span. The
 * client is the latest childless one of another service that has asked for the same path, and was still waiting.
 */
final class OrphanLinks {
    private static final int MAX_CANDIDATE_COUNT = 16;

    private record Client(TraceSpan span, TraceSpan root) {}

    private OrphanLinks() {}

    /** {@code spans} are the {@linkplain SpanSummaries summaries} of one trace. */
    static TraceTree buildTree(List<TraceSpan> spans) {
        TraceTree tree = new TraceTree(spans);
        if (tree.getRoots().size() < 2) {
            return tree;
        }
        Map<String, NavigableMap<Long, Client>> clientsByRequest = collectChildlessClients(tree);
        IdentityHashMap<TraceSpan, TraceSpan> replacements = new IdentityHashMap<>();
        for (TraceSpan orphan : tree.getRoots().stream()
                .sorted(Comparator.comparingLong(TraceSpan::startUs))
                .toList()) {
            NavigableMap<Long, Client> clients = clientsByRequest.get(orphan.findTag(SpanSummaries.REQUEST));
            if (clients != null
                    && orphan.kind() == Kind.SERVER
                    && !orphan.parentId().isEmpty()) {
                clients.headMap(orphan.startUs(), true).descendingMap().values().stream()
                        .limit(MAX_CANDIDATE_COUNT)
                        // The order of the roots rules out a cycle.
                        .filter(client -> client.root().startUs() < orphan.startUs()
                                && client.span().endUs() >= orphan.startUs()
                                && !client.span().service().equals(orphan.service()))
                        .findFirst()
                        .ifPresent(client -> {
                            clients.remove(client.span().startUs());
                            replacements.put(
                                    orphan, orphan.withParentId(client.span().id()));
                        });
            }
        }
        return replacements.isEmpty()
                ? tree
                : new TraceTree(spans.stream()
                        .map(span -> replacements.getOrDefault(span, span))
                        .toList());
    }

    /** Returns them by their request, and then by their start. */
    private static Map<String, NavigableMap<Long, Client>> collectChildlessClients(TraceTree tree) {
        Map<String, NavigableMap<Long, Client>> clientsByRequest = new HashMap<>();
        for (TraceSpan root : tree.getRoots()) {
            Deque<TraceSpan> pending = new ArrayDeque<>(List.of(root));
            while (!pending.isEmpty()) {
                TraceSpan span = pending.remove();
                pending.addAll(tree.getChildren(span));
                String request = span.findTag(SpanSummaries.REQUEST);
                if (span.kind() == Kind.CLIENT && tree.getChildren(span).isEmpty() && !request.isEmpty()) {
                    clientsByRequest
                            .computeIfAbsent(request, key -> new TreeMap<>())
                            .put(span.startUs(), new Client(span, root));
                }
            }
        }
        return clientsByRequest;
    }
}
