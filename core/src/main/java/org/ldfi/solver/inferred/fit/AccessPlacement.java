package org.ldfi.solver.inferred.fit;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.inferred.model.Decision;
import org.ldfi.solver.inferred.model.Trace;

/**
 * Finds the position of each counter access in a shape. It is the first point at which the results so far decide whether and when
 * the access is made, so that as many decisions as possible can read it.
 */
final class AccessPlacement {
    private final List<Row> rows;
    /** For each access without a position: what each row shows of it. */
    private final SortedMap<String, Trace.@Nullable CounterAccess[]> unplaced = new TreeMap<>();

    AccessPlacement(List<Row> rows) {
        this.rows = rows;
        for (int row = 0; row < rows.size(); row++) {
            for (Trace.CounterAccess access : rows.get(row).trace().accesses()) {
                unplaced.computeIfAbsent(access.name(), key -> new Trace.CounterAccess[rows.size()])[row] = access;
            }
        }
    }

    int countUnplaced() {
        return unplaced.size();
    }

    /**
     * Returns the name of the access to put at the point {@code replay}, or null.
     *
     * @param active the rows that reach the point
     * @param laterAttempts the names of the attempts that wait for the point
     */
    @Nullable
    String takeAccess(Replay replay, BitSet active, Set<String> laterAttempts) {
        return takeEarliest(unplaced.entrySet().stream()
                .filter(entry -> isInTime(entry.getValue(), replay, active, laterAttempts)
                        && isDecided(entry.getValue(), replay, active))
                .toList());
    }

    /** Returns the name of an access that fits no point, or null. */
    @Nullable
    String takeRemainingAccess() {
        return takeEarliest(List.copyOf(unplaced.entrySet()));
    }

    private @Nullable String takeEarliest(List<Map.Entry<String, Trace.@Nullable CounterAccess[]>> candidates) {
        if (candidates.isEmpty()) {
            return null;
        }
        String name = candidates.stream()
                .filter(entry ->
                        candidates.stream().noneMatch(other -> isEverEarlier(other.getValue(), entry.getValue())))
                .findFirst()
                .orElse(candidates.get(0))
                .getKey();
        unplaced.remove(name);
        return name;
    }

    private static boolean isEverEarlier(
            Trace.@Nullable CounterAccess[] accessByRow, Trace.@Nullable CounterAccess[] otherByRow) {
        for (int row = 0; row < accessByRow.length; row++) {
            Trace.CounterAccess access = accessByRow[row];
            Trace.CounterAccess other = otherByRow[row];
            if (access != null && other != null && access.timeMs() < other.timeMs()) {
                return true;
            }
        }
        return false;
    }

    private boolean isInTime(
            Trace.@Nullable CounterAccess[] accessByRow, Replay replay, BitSet active, Set<String> laterAttempts) {
        for (int row = 0; row < accessByRow.length; row++) {
            Trace.CounterAccess access = accessByRow[row];
            if (access != null
                    && (!active.get(row)
                            || access.timeMs() < replay.timesMs()[row]
                            || rows.get(row).trace().attempts().stream()
                                    .anyMatch(attempt -> attempt.startMs() < access.timeMs()
                                            && laterAttempts.contains(attempt.name())))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isDecided(Trace.@Nullable CounterAccess[] accessByRow, Replay replay, BitSet active) {
        List<RuleLearner.Sample> samples = active.stream()
                .mapToObj(row -> {
                    Trace.CounterAccess access = accessByRow[row];
                    return new RuleLearner.Sample(
                            replay.features()[row],
                            access == null
                                    ? Decision.Action.SKIP
                                    : new Decision.Action(access.name(), access.timeMs() - replay.timesMs()[row]));
                })
                .toList();
        return new RuleLearner(samples, replay.visible().stream().toArray()).getConflictCount() == 0;
    }
}
