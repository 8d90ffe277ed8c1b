package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.importer.TraceSpan.Kind;

/** Merges the records of one span: its copies in overlapping downloads, and the parts in which Zipkin may report it. */
final class SpanParts {
    private static final Comparator<TraceSpan> START_ORDER = Comparator.comparingLong(TraceSpan::startUs)
            .thenComparing(TraceSpan::id)
            .thenComparing(TraceSpan::kind)
            .thenComparing(TraceSpan::service);
    /** The most complete record comes first. */
    private static final Comparator<TraceSpan> PART_ORDER = Comparator.<TraceSpan, Boolean>comparing(
                    span -> !span.hasServiceName())
            .thenComparing(span -> span.kind() == Kind.INTERNAL)
            .thenComparing(span -> !span.hasEnd())
            .thenComparing(START_ORDER)
            .thenComparingLong(TraceSpan::endUs)
            .thenComparing(span -> span.name() + span.parentId() + span.instance() + new TreeMap<>(span.tags()));
    /** Bounds the time for an id that very many spans have. */
    private static final int MAX_CANDIDATE_COUNT = 16;

    private SpanParts() {}

    /** Returns each span of one trace once, by its start. The order of {@code records} does not matter. */
    static List<TraceSpan> mergeRecords(List<TraceSpan> records) {
        Set<String> ids = new HashSet<>(2 * records.size());
        List<TraceSpan> spans = new ArrayList<>(records);
        if (!records.stream().allMatch(span -> ids.add(span.id()))) {
            spans.clear();
            records.stream()
                    .collect(Collectors.groupingBy(TraceSpan::id))
                    .forEach((id, parts) -> spans.addAll(id.isEmpty() ? parts : mergeParts(parts)));
        }
        spans.sort(START_ORDER);
        return spans;
    }

    private static List<TraceSpan> mergeParts(List<TraceSpan> parts) {
        List<TraceSpan> spans = new ArrayList<>();
        for (TraceSpan part : parts.stream().sorted(PART_ORDER).toList()) {
            IntStream.range(Math.max(0, spans.size() - MAX_CANDIDATE_COUNT), spans.size())
                    .filter(index -> isPartOf(part, spans.get(index)))
                    .max()
                    .ifPresentOrElse(index -> spans.set(index, addPart(spans.get(index), part)), () -> spans.add(part));
        }
        return spans;
    }

    /** In Zipkin, a client shares its id with its server, and with each further server that a proxy retries on. */
    private static boolean isPartOf(TraceSpan part, TraceSpan span) {
        return (!part.hasServiceName() || part.service().equals(span.service()))
                && (part.kind() == Kind.INTERNAL || part.kind() == span.kind())
                && (!part.hasEnd()
                        || !span.hasEnd()
                        || part.startUs() == span.startUs()
                        || (part.startUs() < span.endUs()
                                && span.startUs() < part.endUs()
                                && (part.instance().isEmpty() || part.instance().equals(span.instance()))));
    }

    private static TraceSpan addPart(TraceSpan span, TraceSpan part) {
        Map<String, String> tags = new HashMap<>(part.tags());
        tags.putAll(span.tags());
        TraceSpan timed = span.hasEnd() || (!part.hasEnd() && span.startUs() > 0) ? span : part;
        long startUs = timed.startUs();
        long endUs = timed.endUs();
        // One part may have the start, and another the duration.
        TraceSpan withDuration = span.startUs() == 0 && span.endUs() > 0 ? span : part;
        if (!timed.hasEnd() && withDuration.startUs() == 0 && withDuration.endUs() > 0) {
            endUs = startUs + withDuration.endUs();
        }
        return new TraceSpan(
                span.traceId(),
                span.id(),
                StringUtils.defaultIfEmpty(span.parentId(), part.parentId()),
                span.kind(),
                span.service(),
                StringUtils.defaultIfEmpty(span.instance(), part.instance()),
                StringUtils.defaultIfEmpty(span.name(), part.name()),
                startUs,
                endUs,
                tags,
                span.pathHash());
    }
}
