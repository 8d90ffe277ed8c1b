package org.ldfi.importer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.importer.TraceSpan.Kind;

/** Finds the handlers and their attempts among the {@linkplain SpanSummaries summaries} of one trace. */
final class CallTree {
    /**
     * A span that serves a request or starts a trace, with the attempts of its service below it, by their start.
     *
     * @param work {@code span}, with the end and the failure of its listener if that outlasts it
     * @param hasDetachedAttempt whether an attempt of its service that belongs to no handler starts during {@code span}
     */
    record Handler(
            TraceSpan span, TraceSpan work, List<Attempt> attempts, boolean isRoot, boolean hasDetachedAttempt) {}

    /**
     * @param client null if the caller's span is missing
     * @param callees the spans that served it: none if they are missing, and several for a message or for retries in an untraced proxy
     */
    record Attempt(@Nullable TraceSpan client, List<TraceSpan> callees) {
        /** Returns the span with the times of this attempt. Only that of a client is on the caller's clock. */
        TraceSpan getSpan() {
            return client == null ? callees.get(0) : client;
        }
    }

    private final TraceTree tree;
    private final List<Handler> handlers = new ArrayList<>();
    private final Deque<TraceSpan> pendingHandlers = new ArrayDeque<>();
    /** The start times of the attempts that no parent links to a handler. */
    private final Map<String, NavigableSet<Long>> detachedStartsByService = new HashMap<>();

    private CallTree(TraceTree tree) {
        this.tree = tree;
        if (tree.getRoots().size() > 1) {
            tree.getRoots().stream()
                    .filter(root -> isClient(root)
                            || (!isServer(root) && !root.parentId().isEmpty()))
                    .forEach(root -> findAttempts(List.of(root), root.service())
                            .forEach(attempt -> detachedStartsByService
                                    .computeIfAbsent(root.service(), service -> new TreeSet<>())
                                    .add(attempt.getSpan().startUs())));
        }
    }

    /** @param detachedCallers gets each service with an attempt below a lost span, which no handler has */
    static List<Handler> findHandlers(List<TraceSpan> spans, Consumer<String> detachedCallers) {
        CallTree calls = new CallTree(OrphanLinks.buildTree(spans));
        for (TraceSpan root : calls.tree.getRoots()) {
            if (!root.parentId().isEmpty()
                    && !isServer(root)
                    && !calls.findAttempts(List.of(root), root.service()).isEmpty()) {
                detachedCallers.accept(root.service());
            }
            List<TraceSpan> entries = isClient(root)
                    ? calls.findAttempts(List.of(root), root.service()).stream()
                            .flatMap(attempt -> attempt.callees().stream())
                            .toList()
                    : List.of(root);
            for (TraceSpan entry : entries) {
                // Below a lost span, only a server's span shows where its handler began.
                if (root.parentId().isEmpty() || isServer(entry)) {
                    calls.addHandler(entry, root.parentId().isEmpty());
                } else {
                    calls.findAttempts(List.of(entry), entry.service())
                            .forEach(attempt -> calls.pendingHandlers.addAll(attempt.callees()));
                }
            }
        }
        while (!calls.pendingHandlers.isEmpty()) {
            calls.addHandler(calls.pendingHandlers.remove(), false);
        }
        return calls.handlers;
    }

    private void addHandler(TraceSpan span, boolean isRoot) {
        List<Attempt> attempts = findAttempts(tree.getChildren(span), span.service());
        attempts.sort(Comparator.comparingLong(attempt -> attempt.getSpan().startUs()));
        attempts.forEach(attempt -> pendingHandlers.addAll(attempt.callees()));
        Long detachedStartUs = detachedStartsByService
                .getOrDefault(span.service(), Collections.emptyNavigableSet())
                .ceiling(span.startUs());
        TraceSpan work = span.kind() == Kind.CONSUMER ? addListener(span) : span;
        handlers.add(
                new Handler(span, work, attempts, isRoot, detachedStartUs != null && detachedStartUs < work.endUs()));
    }

    /** Brave ends the span of a consumer at once, and records the listener in a local child. */
    private TraceSpan addListener(TraceSpan consumer) {
        List<TraceSpan> listeners = tree.getChildren(consumer).stream()
                .filter(child -> child.kind() == Kind.INTERNAL
                        && child.service().equals(consumer.service())
                        && child.endUs() > consumer.endUs())
                .toList();
        if (listeners.isEmpty()) {
            return consumer;
        }
        TraceSpan outcomeSpan = listeners.stream()
                .filter(listener -> HandlerAnalysis.getOutcome(listener).isFailure())
                .findFirst()
                .orElse(consumer);
        return consumer.withEnd(
                listeners.stream().mapToLong(TraceSpan::endUs).max().orElseThrow(), outcomeSpan.tags());
    }

    /** A client's span with further ones below it, such as a call with its attempts, is no attempt itself, unless those are its phases. */
    private List<Attempt> findAttempts(List<TraceSpan> topSpans, String service) {
        List<Attempt> attempts = new ArrayList<>();
        Deque<TraceSpan> pending = new ArrayDeque<>(topSpans);
        while (!pending.isEmpty()) {
            TraceSpan span = pending.remove();
            List<TraceSpan> children = tree.getChildren(span);
            if (!span.service().equals(service) && !isClient(span)) {
                attempts.add(new Attempt(null, List.of(span)));
            } else if (isClient(span)
                    && children.stream().noneMatch(child -> isInnerCall(child, span) && !isPhase(child, span))) {
                List<TraceSpan> callees = new ArrayList<>();
                for (TraceSpan child : children) {
                    if (!isInnerCall(child, span)) {
                        (isServer(child) || !child.service().equals(span.service()) ? callees : pending).add(child);
                    }
                }
                attempts.add(new Attempt(span, callees));
            } else {
                pending.addAll(children);
            }
        }
        return attempts;
    }

    private static boolean isInnerCall(TraceSpan child, TraceSpan client) {
        return isClient(child) && child.service().equals(client.service());
    }

    /** A phase, such as a DNS lookup, describes no request, unlike its {@code client}, and reaches no other service. */
    private boolean isPhase(TraceSpan child, TraceSpan client) {
        return client.tags().containsKey(SpanSummaries.LINE)
                && !child.tags().containsKey(SpanSummaries.LINE)
                && tree.getChildren(child).stream()
                        .allMatch(span -> !isServer(span)
                                && span.service().equals(client.service())
                                && !span.tags().containsKey(SpanSummaries.LINE));
    }

    private static boolean isClient(TraceSpan span) {
        return span.kind() == Kind.CLIENT || span.kind() == Kind.PRODUCER;
    }

    private static boolean isServer(TraceSpan span) {
        return span.kind() == Kind.SERVER || span.kind() == Kind.CONSUMER;
    }
}
