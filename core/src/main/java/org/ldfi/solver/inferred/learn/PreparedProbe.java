package org.ldfi.solver.inferred.learn;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import org.ldfi.model.Evidence;
import org.ldfi.model.Probe;

/** The queries of one probe. */
public final class PreparedProbe {
    private final long seed;
    private final List<Round.Entry> entries;

    PreparedProbe(long seed, List<Round.Entry> entries) {
        this.seed = seed;
        this.entries = entries;
    }

    public Probe createProbe() {
        return new Probe(
                seed,
                entries.stream()
                        .map(entry -> entry.query().script().toSession())
                        .toList());
    }

    /** Returns the observation of {@code traces}, which has the evidence of each query. */
    public ByteString reduceTraces(List<Evidence> traces) {
        ObservationCodec codec = new ObservationCodec();
        Int2IntOpenHashMap reportCounts = new Int2IntOpenHashMap();
        for (int index = 0; index < entries.size(); index++) {
            Round.Entry entry = entries.get(index);
            if (reportCounts.get(entry.group()) < entry.maxReportCount()) {
                Query.Report report = entry.query()
                        .check()
                        .apply(TraceReader.readTrace(seed, entry.query().script(), traces.get(index)));
                if (report != null) {
                    codec.addReport(index, report);
                    reportCounts.addTo(entry.group(), 1);
                }
            }
        }
        return codec.finishObservation().build().toByteString();
    }
}
