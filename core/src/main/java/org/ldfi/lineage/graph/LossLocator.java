package org.ldfi.lineage.graph;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.graph.proto.LostSpans;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/** Finds the parts of a run from which incomplete evidence lacks spans. */
final class LossLocator {
    private LossLocator() {}

    /**
     * Returns nothing if the client's own spans are lost.
     *
     * @param experiment with the given faults
     */
    static Optional<LostSpans> locateLoss(Experiment experiment, Evidence evidence) {
        return findAttempts(evidence.spans()).map(attempts -> {
            LostSpans.Builder lost = LostSpans.newBuilder().addAllAttempts(attempts);
            // Another target may read the request without a span, which only a run for each class exposes. A crash in
            // mid-run is state that outlives a stage.
            if (evidence.structured()
                    && evidence.promises().exports() != null
                    && !experiment.faults().hasMidRunCrash()) {
                RootSuffix.describeSuffix(EvidenceChecker.checkEvidence(experiment, evidence), attempts)
                        .ifPresent(lost::setSuffix);
            }
            return lost.build();
        });
    }

    /** Returns the client's attempts that lost spans below them. */
    private static Optional<Set<String>> findAttempts(List<Span> spans) {
        Map<Long, List<Span>> childrenByParent = spans.stream().collect(Collectors.groupingBy(Span::parent));
        List<Span> roots = childrenByParent.getOrDefault(Span.NO_PARENT, List.of());
        if (roots.size() != 1 || spans.stream().map(Span::id).distinct().count() != spans.size()) {
            return Optional.empty();
        }
        record Visit(Span span, @Nullable String attempt) {}
        Set<String> attempts = new TreeSet<>();
        Deque<Visit> visits = new ArrayDeque<>(List.of(new Visit(roots.get(0), null)));
        while (!visits.isEmpty()) {
            Visit visit = visits.pop();
            Span span = visit.span();
            String attempt =
                    visit.attempt() == null && span.kind() instanceof SpanKind.Rpc ? span.name() : visit.attempt();
            List<Span> children = childrenByParent.getOrDefault(span.id(), List.of());
            if (children.size() == span.childCount()) {
                children.forEach(child -> visits.push(new Visit(child, attempt)));
            } else if (attempt == null) {
                return Optional.empty();
            } else {
                attempts.add(attempt);
            }
        }
        return Optional.of(attempts);
    }
}
