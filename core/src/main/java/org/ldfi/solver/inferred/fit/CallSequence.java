package org.ldfi.solver.inferred.fit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Invocation;
import org.ldfi.solver.inferred.model.Trace;

/**
 * Orders the attempts of a handler that makes one at a time, in an order that depends on results, as when two fallbacks make
 * the same call. The sequence may hold an attempt at several positions, of which a run uses at most one.
 */
final class CallSequence {
    /** Separates an attempt's name from its position. */
    private static final char POSITION_SEPARATOR = '\0';

    private final List<Row> rows;
    private final List<List<Trace.Attempt>> attemptsByRow;
    private List<String> names = List.of();

    private CallSequence(List<Row> rows, List<List<Trace.Attempt>> attemptsByRow) {
        this.rows = rows;
        this.attemptsByRow = attemptsByRow;
        // A long run shows more of the order than one that returned early.
        attemptsByRow.stream()
                .sorted(Comparator.comparingInt(attempts -> -attempts.size()))
                .forEach(attempts -> names = mergeSequences(
                        names, attempts.stream().map(Trace.Attempt::name).toList()));
    }

    /** Returns the sequence of {@code rows}, or null if some attempts overlap, or if no two are seen in both orders. */
    static @Nullable CallSequence findSequence(List<Row> rows) {
        List<List<Trace.Attempt>> attemptsByRow = new ArrayList<>();
        Set<List<String>> orderedPairs = new HashSet<>();
        boolean hasBothOrders = false;
        for (Row row : rows) {
            List<Trace.Attempt> attempts = new ArrayList<>(row.trace().attempts());
            attempts.sort(Comparator.comparingLong(Trace.Attempt::startMs).thenComparingLong(Trace.Attempt::endMs));
            for (int later = 1; later < attempts.size(); later++) {
                Trace.Attempt attempt = attempts.get(later);
                if (attempt.startMs() < attempts.get(later - 1).endMs()) {
                    return null;
                }
                for (Trace.Attempt earlier : attempts.subList(0, later)) {
                    orderedPairs.add(List.of(earlier.name(), attempt.name()));
                    hasBothOrders |= orderedPairs.contains(List.of(attempt.name(), earlier.name()));
                }
            }
            attemptsByRow.add(attempts);
        }
        return hasBothOrders ? new CallSequence(rows, attemptsByRow) : null;
    }

    /** Returns {@code label} without the position that {@link #fitShape} adds to the names in its rows. */
    static String removePosition(String label) {
        int separator = label.indexOf(POSITION_SEPARATOR);
        return separator < 0 ? label : label.substring(0, separator);
    }

    /** Gives each attempt the earliest position that it can have, which depends only on what the handler did before. */
    ShapeFit fitShape() {
        SortedMap<Integer, Shape> callsByPosition = new TreeMap<>();
        List<Row> labelledRows = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            List<Trace.Attempt> labelled = new ArrayList<>();
            int position = 0;
            for (Trace.Attempt attempt : attemptsByRow.get(index)) {
                position += 1 + names.subList(position, names.size()).indexOf(attempt.name());
                String label = attempt.name() + POSITION_SEPARATOR + position;
                labelled.add(attempt.withName(label));
                callsByPosition.put(position, new Shape.Call(Invocation.getCallName(attempt.name()), List.of(label)));
            }
            labelled.sort(Comparator.comparing(Trace.Attempt::name));
            Row row = rows.get(index);
            labelledRows.add(row.withTrace(row.trace().withAttempts(labelled)));
        }
        return new ShapeFit(
                new Shape.Group(List.copyOf(callsByPosition.values()), false), new AttemptTimes(labelledRows));
    }

    /** Returns a shortest common supersequence. */
    private static List<String> mergeSequences(List<String> left, List<String> right) {
        int[][] commonCounts = new int[left.size() + 1][right.size() + 1];
        for (int row = left.size() - 1; row >= 0; row--) {
            for (int column = right.size() - 1; column >= 0; column--) {
                commonCounts[row][column] = left.get(row).equals(right.get(column))
                        ? 1 + commonCounts[row + 1][column + 1]
                        : Math.max(commonCounts[row + 1][column], commonCounts[row][column + 1]);
            }
        }
        List<String> merged = new ArrayList<>();
        int row = 0;
        int column = 0;
        while (row < left.size() && column < right.size()) {
            if (left.get(row).equals(right.get(column))) {
                merged.add(left.get(row++));
                column++;
            } else {
                merged.add(
                        commonCounts[row + 1][column] >= commonCounts[row][column + 1]
                                ? left.get(row++)
                                : right.get(column++));
            }
        }
        merged.addAll(left.subList(row, left.size()));
        merged.addAll(right.subList(column, right.size()));
        return merged;
    }
}
