package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * Checks the spans whose behaviour the protocol fixes and lineage does not learn. With the comparison of
 * alternatives in {@link TraceReducer}, this shows that a trace equals its own derivation.
 */
final class SemanticsCheck {
    private final Request request;
    private final Map<String, LongList> additionTimes = new HashMap<>();
    private final List<TraceNode> counterTests = new ArrayList<>();
    private final Set<Fault> faults;

    private SemanticsCheck(Experiment experiment) {
        request = experiment.request();
        faults = new HashSet<>(experiment.faults().faults());
    }

    /** @throws BrokenPromiseException if a span of {@code root} breaks the rule of its kind */
    static void checkTrace(Experiment experiment, TraceNode root) {
        SemanticsCheck check = new SemanticsCheck(experiment);
        require(root, root.getKind() instanceof SpanKind.Internal);
        check.checkSpan(root, "", null);
        check.counterTests.forEach(check::checkCounterTest);
    }

    private void checkSpan(TraceNode span, String pathPrefix, @Nullable String instance) {
        List<TraceNode> children = span.getChildren();
        SpanKind kind = span.getKind();
        String childPrefix = pathPrefix;
        String childInstance = instance;
        if (kind instanceof SpanKind.Rpc rpc) {
            String path = pathPrefix + span.getName();
            boolean dropped = faults.contains(new Fault(FaultKind.DROP_REQUEST, path))
                    || faults.contains(new Fault(FaultKind.DROP_RESPONSE, path))
                    || (instance != null
                            && faults.contains(
                                    new Fault(FaultKind.PARTITION, InjectionPoints.getLink(instance, rpc.instance()))));
            checkRpc(span, rpc, dropped);
            childInstance = rpc.instance();
            childPrefix = children.isEmpty() ? path : path + "/";
        } else if (kind instanceof SpanKind.Deadline deadline) {
            require(span, children.size() == 1 && children.get(0).getStartMs() == span.getStartMs());
            checkLimit(
                    span,
                    deadline.timeoutMs(),
                    children.get(0).getResult(),
                    children.get(0).getEndMs());
        } else if (kind instanceof SpanKind.Race race) {
 checkRace(span, race);
        } else if (kind instanceof SpanKind.CounterAdd add) {
            checkLeaf(span, Results.OK);
            additionTimes.computeIfAbsent(add.key(), key -> new LongArrayList()).add(span.getStartMs());
        } else if (kind instanceof SpanKind.CounterTest) {
            counterTests.add(span);
        } else if (kind instanceof SpanKind.AttributeTest test) {
            checkLeaf(span, String.valueOf(test.matches(request)));
        }
        for (TraceNode child : children) {
            checkSpan(child, childPrefix, childInstance);
        }
    }

    private void checkRpc(TraceNode span, SpanKind.Rpc rpc, boolean dropped) {
        List<TraceNode> children = span.getChildren();
        String result = Results.UNAVAILABLE;
        long answeredMs = span.getStartMs() + rpc.latencyMs();
        if (!children.isEmpty()) {
            TraceNode handler = children.get(0);
            require(span, children.size() == 1 && handler.getKind() instanceof SpanKind.Internal);
            require(span, handler.getStartMs() == answeredMs);
            result = handler.getResult();
            answeredMs = handler.getEndMs();
        }
        checkLimit(span, rpc.timeoutMs(), result, dropped ? Derivation.NEVER_MS : answeredMs + rpc.latencyMs());
    }

    private static void checkRace(TraceNode span, SpanKind.Race race) {
        Map<String, TraceNode> childrenByName = new HashMap<>();
        span.getChildren().forEach(child -> childrenByName.put(child.getName(), child));
        RaceTally tally = new RaceTally(race);
        for (SpanKind.Race.Branch branch : RaceTally.sortBranches(race)) {
            TraceNode child = childrenByName.get(branch.name());
            require(span, tally.isStarted(branch) == (child != null));
            if (child != null) {
                require(span, child.getStartMs() == span.getStartMs() + branch.offsetMs());
                tally.addBranch(branch, child.getResult(), child.getEndMs() - span.getStartMs());
            }
        }
        require(span, span.getEndMs() == span.getStartMs() + tally.computeEndMs());
        require(span, span.getResult().equals(tally.computeResult()));
    }

    private static void checkLimit(TraceNode span, long timeoutMs, String innerResult, long innerEndMs) {
        long limitMs = span.getStartMs() + timeoutMs;
        require(span, span.getEndMs() == Math.min(limitMs, innerEndMs));
        require(span, span.getResult().equals(innerEndMs > limitMs ? Results.TIMEOUT : innerResult));
    }

    private void checkCounterTest(TraceNode span) {
        SpanKind.CounterTest test = (SpanKind.CounterTest) span.getKind();
        long count = additionTimes
                .getOrDefault(test.key(), LongList.of())
                .longStream()
                .filter(timeMs -> test.isFinal() || timeMs < span.getStartMs())
                .count();
        checkLeaf(span, String.valueOf(count >= test.atLeast()));
    }

    private static void checkLeaf(TraceNode span, String expectedResult) {
        require(span, span.getChildren().isEmpty() && span.getStartMs() == span.getEndMs());
        require(span, span.getResult().equals(expectedResult));
    }

    private static void require(TraceNode span, boolean condition) {
        if (!condition) {
            throw new BrokenPromiseException("span '" + span.getName() + "' (" + span.getStartMs() + " to "
                    + span.getEndMs() + " ms, result '" + span.getResult() + "') breaks the rule of its kind");
        }
    }
}
