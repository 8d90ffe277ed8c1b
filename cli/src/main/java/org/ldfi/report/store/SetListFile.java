package org.ldfi.report.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

/**
 * The format of {@code failing-sets.jsonl}. Many sets fail the same thousands of requests, so a line names a numbered
 * group of requests, and only the group's first line lists its indexes.
 */
final class SetListFile {
    /** A list up to this size is written unasked: it takes under a second, and CI systems keep it as an artifact. */
    private static final long MAX_DEFAULT_BYTE_COUNT = 25_000_000;
    /** Typical sizes: a line with three faults at a call depth of four, and an index of four digits with its comma. */
    private static final int BYTES_PER_LINE = 250;

    private static final int BYTES_PER_REQUEST_INDEX = 5;

    private SetListFile() {}

    record Line(
            long seed,
            FaultSet faults,
            String finding,
            boolean predicted,
            int requestGroup,
            int @Nullable [] requestIndexes) {}

    static boolean isSmall(FailingSetDiagram sets) {
        Set<BitSet> groups = new HashSet<>();
        sets.countSets((label, size, count) -> groups.add(label.requests()));
        long indexCount = groups.stream().mapToLong(BitSet::cardinality).sum();
        return sets.countSets() <= (MAX_DEFAULT_BYTE_COUNT - indexCount * BYTES_PER_REQUEST_INDEX) / BYTES_PER_LINE;
    }

    static void write(Path file, FailingSetDiagram sets) {
        Map<BitSet, Integer> groupByRequests = new HashMap<>();
        Stream<Line> lines = sets.streamSets().map(set -> {
            Integer group = groupByRequests.putIfAbsent(set.requests(), groupByRequests.size());
            return new Line(
                    set.seed(),
                    set.faults(),
                    set.findingId(),
                    set.predicted(),
                    group == null ? groupByRequests.size() - 1 : group,
                    group == null ? set.requests().stream().toArray() : null);
        });
        VersionedJson.writeLines(file, lines);
    }

    static FailingSetDiagram read(Path file) {
        DiagramBuilder sets = new DiagramBuilder();
        List<BitSet> groups = new ArrayList<>();
        VersionedJson.readLines(file, Line.class, line -> {
            if (line.requestIndexes() != null) {
                BitSet requests = new BitSet();
                Arrays.stream(line.requestIndexes()).forEach(requests::set);
                groups.add(requests);
            }
            if (line.requestGroup() < 0 || line.requestGroup() >= groups.size()) {
                throw new InputException(file + ": the file is damaged: unknown request_group " + line.requestGroup());
            }
            sets.addSet(
                    new SetLabel(line.seed(), groups.get(line.requestGroup()), line.finding(), line.predicted()),
                    line.faults());
        });
        return sets.build();
    }
}
