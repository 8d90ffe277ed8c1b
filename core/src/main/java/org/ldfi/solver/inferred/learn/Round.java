package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.ldfi.solver.inferred.learn.Query.Report;
import org.ldfi.solver.inferred.model.Digests;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Trace;

/** The queries that run between two plans, packed in order into probes of a limited number of spans. */
final class Round {
    /** For a batch all of whose reports are needed. */
    static final int ALL_REPORTS = Integer.MAX_VALUE;

    private final int firstProbeId;
    private final int maxSpanCount;
    private final List<Batch> batches = new ArrayList<>();
    private final List<List<Slice>> probes = new ArrayList<>();
    private long lastSpanCount;

    /** Queries that are built only when they run. {@code reports} collects the answers, by the index of the query. */
    private record Batch(
            IntFunction<Query> queries,
            int maxReportCount,
            SortedMap<Integer, Report> reports,
            Consumer<SortedMap<Integer, Report>> receiver) {}

    private record Slice(Batch batch, int from, int to) {}

    /** A query of a probe. Of the queries with one {@code group}, the probe reports at most {@code maxReportCount}. */
    record Entry(Query query, int group, int maxReportCount) {}

    Round(int firstProbeId, int maxSpanCount) {
        this.firstProbeId = firstProbeId;
        this.maxSpanCount = maxSpanCount;
    }

    void addRecording(Script script, int spanCount, Consumer<Trace> receiver) {
        addBatch(
                1,
                index -> Query.createRecording(script),
                index -> spanCount,
                ALL_REPORTS,
                reports ->
                        receiver.accept(Objects.requireNonNull(reports.get(0)).trace()));
    }

    /** Adds {@code size} queries. When the round has run, {@code receiver} gets their reports, in the order of these calls. */
    void addBatch(
            int size,
            IntFunction<Query> queries,
            IntUnaryOperator spanCounts,
            int maxReportCount,
            Consumer<SortedMap<Integer, Report>> receiver) {
        Batch batch = new Batch(queries, maxReportCount, new TreeMap<>(), receiver);
        batches.add(batch);
        for (int from = 0, to = 0; from < size; from = to) {
            if (probes.isEmpty() || lastSpanCount + spanCounts.applyAsInt(from) > maxSpanCount) {
                probes.add(new ArrayList<>());
                lastSpanCount = 0;
            }
            do {
                lastSpanCount += spanCounts.applyAsInt(to++);
            } while (to < size && lastSpanCount + spanCounts.applyAsInt(to) <= maxSpanCount);
            probes.get(probes.size() - 1).add(new Slice(batch, from, to));
        }
    }

    /** Runs {@code callback} after the receivers of the queries added so far, if the round has any. */
    void addCallback(Runnable callback) {
        addBatch(0, List.<Query>of()::get, index -> 0, 0, reports -> callback.run());
    }

    int getFirstProbeId() {
        return firstProbeId;
    }

    int getProbeCount() {
        return probes.size();
    }

    /** Returns the id of the probe that holds the query added last. */
    int getLastProbeId() {
        return firstProbeId + probes.size() - 1;
    }

    /** Returns a digest of how the queries are packed, and of the first query of each batch in each probe. */
    long computeDigest() {
        long digest = firstProbeId;
        for (List<Slice> slices : probes) {
            for (Slice slice : slices) {
                digest = Digests.mixLong(
                        Digests.mixLong(digest, slice.to()),
                        slice.batch().queries().apply(slice.from()).script().computeDigest());
            }
            digest = Digests.mixLong(digest, slices.size());
        }
        return digest;
    }

    boolean hasProbe(int probeId) {
        return probeId >= firstProbeId && probeId <= getLastProbeId();
    }

    List<Entry> listEntries(int probeId) {
        List<Entry> entries = new ArrayList<>();
        List<Slice> slices = probes.get(probeId - firstProbeId);
        for (int group = 0; group < slices.size(); group++) {
            Slice slice = slices.get(group);
            for (int index = slice.from(); index < slice.to(); index++) {
                entries.add(new Entry(
                        slice.batch().queries().apply(index),
                        group,
                        slice.batch().maxReportCount()));
            }
        }
        return entries;
    }

    void addReport(int probeId, int queryIndex, Report report) {
        int offset = queryIndex;
        for (Slice slice : probes.get(probeId - firstProbeId)) {
            if (offset < slice.to() - slice.from()) {
                slice.batch().reports().put(slice.from() + offset, report);
                return;
            }
            offset -= slice.to() - slice.from();
        }
    }

    void deliverReports() {
        batches.forEach(batch -> batch.receiver().accept(batch.reports()));
    }
}
