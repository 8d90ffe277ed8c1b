package org.ldfi.lineage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.TraceNode;

/** Keeps the evidence of the latest experiments, to name the first span in which a repetition differs. A campaign keeps only digests. Thread-safe. */
public final class RecentRuns {
    private static final int MAX_SPAN_COUNT = 100_000;

    private final Map<Experiment, Evidence> evidenceByExperiment = new LinkedHashMap<>(16, 0.75f, true);
    private int spanCount;

    /** The start or the end of a span. {@code details} are printed only if nothing else differs. */
    private record Event(String text, String details) {}

    private record OpenSpan(TraceNode span, String path, Iterator<TraceNode> children) {}

    /** Returns how the spans of {@code evidence} differ from those of an earlier run of {@code experiment}. */
    public Optional<String> addRun(Experiment experiment, Evidence evidence) {
        Evidence earlier = putIfAbsent(experiment, evidence);
        return earlier == null ? Optional.empty() : findDifference(experiment, earlier, evidence);
    }

    /** Describes the first span in which two runs of {@code experiment} differ. */
    public static Optional<String> findDifference(Experiment experiment, Evidence earlier, Evidence evidence) {
        if (earlier.spans().equals(evidence.spans())) {
            return Optional.empty();
        }
        List<Event> firstEvents = listEvents(new SpanTree(experiment, earlier).getRoot());
        List<Event> secondEvents = listEvents(new SpanTree(experiment, evidence).getRoot());
        // Both lists end with the end of the root, so neither is a proper prefix of the other.
        for (int index = 0; index < Math.min(firstEvents.size(), secondEvents.size()); index++) {
            Event first = firstEvents.get(index);
            Event second = secondEvents.get(index);
            if (!first.equals(second)) {
                boolean needsDetails = first.text().equals(second.text());
                return Optional.of("in one run " + first.text() + (needsDetails ? first.details() : "")
                        + ", and in another " + second.text() + (needsDetails ? second.details() : ""));
            }
        }
        return Optional.empty();
    }

    private synchronized @Nullable Evidence putIfAbsent(Experiment experiment, Evidence evidence) {
        Evidence earlier = evidenceByExperiment.putIfAbsent(experiment, evidence);
        if (earlier == null) {
            spanCount += evidence.spans().size() + 1;
            Iterator<Evidence> oldestFirst = evidenceByExperiment.values().iterator();
            while (spanCount > MAX_SPAN_COUNT && evidenceByExperiment.size() > 1) {
                spanCount -= oldestFirst.next().spans().size() + 1;
                oldestFirst.remove();
            }
        }
        return earlier;
    }

    /** Returns the events depth first, so that a cause precedes its effects. They do not depend on the ids or the order of the spans. */
    private static List<Event> listEvents(@Nullable TraceNode root) {
        if (root == null) {
            return List.of(new Event("the root span is missing", ""));
        }
        List<Event> events = new ArrayList<>();
        Deque<OpenSpan> stack = new ArrayDeque<>(List.of(openSpan(root, root.getName(), events)));
        while (!stack.isEmpty()) {
            OpenSpan open = stack.element();
            if (open.children().hasNext()) {
                TraceNode child = open.children().next();
                stack.push(openSpan(child, open.path() + "/" + child.getName(), events));
            } else {
                stack.pop();
                events.add(new Event(
                        open.path() + " ended at " + open.span().getEndMs() + " ms with '"
                                + open.span().getResult() + "'",
                        ""));
            }
        }
        return events;
    }

    private static OpenSpan openSpan(TraceNode span, String path, List<Event> events) {
        events.add(new Event(
                path + " started at " + span.getStartMs() + " ms",
                " as " + span.getKind() + " in stage " + span.getStage()
                        + (span.getGroup() == null ? "" : " and group " + span.getGroup())));
        return new OpenSpan(span, path, span.getChildren().iterator());
    }
}
