package org.ldfi.solver.inferred.learn;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Invocation;
import org.ldfi.model.Outcome;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Trace;

/** Reads the attempts, handlers and counter accesses of an invocation's evidence. It looks through any other spans, and ignores their content. */
final class TraceReader {
    private static final Trace LOST = new Trace("", 0, List.of(), List.of(), false);
    /** Calls that nest deeper count as malformed, which also bounds the recursion on spans that form a cycle. */
    static final int MAX_DEPTH = 100;

    private final Long2ObjectMap<List<Span>> childrenById = new Long2ObjectOpenHashMap<>();

    private int unvisitedCount;

    private boolean isComplete = true;

    private TraceReader(List<Span> spans) {

        unvisitedCount = spans.size();
        for (Span span : spans) {
            childrenById
                    .computeIfAbsent(span.parent(), key -> new ArrayList<>(2))
                    .add(span);
        }
    }

    static Trace readTrace(long seed, Script script, Evidence evidence) {
        TraceReader reader = new TraceReader(evidence.spans());

        List<Span> roots = reader.childrenById.getOrDefault(Span.NO_PARENT, List.of());
        if (roots.size() != 1) {
            return LOST;
        }
        Span root = roots.get(0);
        reader.unvisitedCount--;
        Trace trace = reader.readHandler(root, 0);
        boolean isComplete = reader.isComplete && reader.unvisitedCount == 0 && evidence.nondeterminism() == null;
        if (!script.forcesTests()) {
            Invocation invocation = script.invocation();
            Experiment experiment = new Experiment(seed, invocation.request(), invocation.faults());
            isComplete &= EvidenceChecker.checkEvidence(experiment, evidence)
                            .judgement()
                            .outcome()
                    != Outcome.MISSING_EVIDENCE;
        }

        return new Trace(trace.value(), trace.durationMs(), trace.attempts(), trace.accesses(), isComplete);
    }

    private Trace readHandler(Span handler, int depth) {
        List<Trace.Attempt> attempts = new ArrayList<>();
        List<Trace.CounterAccess> accesses = new ArrayList<>();
        Deque<Span> pending = new ArrayDeque<>(listChildren(handler));
        Set<String> names = new HashSet<>();
        while (!pending.isEmpty()) {
            Span span = pending.remove();
            Access.Operation operation = Access.Operation.fromSpanKind(span.kind());
            if (span.kind() instanceof SpanKind.Rpc rpc) {
                isComplete &= names.add(span.name());
                attempts.add(readAttempt(handler, span, rpc, depth));
            } else if (operation != null) {
                isComplete &= names.add(span.name());
                accesses.add(new Trace.CounterAccess(
                        span.name(), operation, span.result(), span.startMs() - handler.startMs()));
            } else {
                pending.addAll(listChildren(span));
            }
        }
        attempts.sort(Comparator.comparing(Trace.Attempt::name));
        accesses.sort(Comparator.comparing(Trace.CounterAccess::name));
        return new Trace(handler.result(), handler.endMs() - handler.startMs(), attempts, accesses, true);
    }

    private Trace.Attempt readAttempt(Span handler, Span span, SpanKind.Rpc rpc, int depth) {
        List<Span> children = listChildren(span);
        isComplete &= children.size() <= 1 && depth < MAX_DEPTH;
        Trace callee = children.isEmpty() || depth >= MAX_DEPTH ? null : readHandler(children.get(0), depth + 1);
        return new Trace.Attempt(
                span.name(),
                rpc.instance(),
                Objects.requireNonNullElse(rpc.input(), ""),
                rpc.endpoint(),
                span.result(),
                span.startMs() - handler.startMs(),
                span.endMs() - handler.startMs(),
                span.childCount() > 0,
                callee);
    }

    /** Hands out the children of each id once, so that repeated ids cannot cause an endless walk. */
    private List<Span> listChildren(Span span) {
        List<Span> children = Objects.requireNonNullElse(childrenById.remove(span.id()), List.of());
        unvisitedCount -= children.size();
        isComplete &= children.size() == span.childCount();
        return children;
    }
}
