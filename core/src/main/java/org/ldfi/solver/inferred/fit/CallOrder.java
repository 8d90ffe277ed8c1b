package org.ldfi.solver.inferred.fit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Invocation;
import org.ldfi.solver.inferred.model.Trace;

/** Finds which calls wait for which, and decomposes that order into sequences and parallel groups. */
final class CallOrder {
    private static final long ABSENT = Long.MIN_VALUE;

    private final List<Shape.Call> calls;
    /** For each row and call: the start of its first attempt, and the end of its last. */
    private final List<long[]> startsMs = new ArrayList<>();

    private final List<long[]> endsMs = new ArrayList<>();
    private final List<String[]> lastValues = new ArrayList<>();

    CallOrder(List<Shape.Call> calls, List<Row> rows) {
        this.calls = calls;
        for (Row row : rows) {
            long[] starts = new long[calls.size()];
            long[] ends = new long[calls.size()];
            String[] values = new String[calls.size()];
            Arrays.fill(starts, ABSENT);
            for (int call = 0; call < starts.length; call++) {
                for (String name : calls.get(call).attemptNames()) {
                    Trace.Attempt attempt = row.trace().findAttempt(name);
                    if (attempt != null) {
                        starts[call] = starts[call] == ABSENT ? attempt.startMs() : starts[call];
                        ends[call] = attempt.endMs();
                        values[call] = attempt.value();
                    }
                }
            }
            startsMs.add(starts);
            endsMs.add(ends);
            lastValues.add(values);
        }
    }

    /** Returns the calls of {@code rows}. Without {@code joinsAttempts} each attempt is a call, as a loop over calls needs. */
    static List<Shape.Call> listCalls(List<Row> rows, boolean joinsAttempts) {
        Comparator<String> byNumber = Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
        Map<String, List<String>> namesByCall = new TreeMap<>();
        rows.stream()
                .flatMap(row -> row.trace().attempts().stream())
                .map(Trace.Attempt::name)
                .distinct()
                .sorted(byNumber)
                .forEach(name -> namesByCall
                        .computeIfAbsent(joinsAttempts ? Invocation.getCallName(name) : name, key -> new ArrayList<>())
                        .add(name));
        return namesByCall.values().stream()
                .map(names -> new Shape.Call(Invocation.getCallName(names.get(0)), names))
                .toList();
    }

    /**
     * Returns the shape, or null if the order has none.
     *
     * @param maxDurationMs a call that takes longer may have missed a deadline, so it is not required to precede anything
     * @param needsWait whether a call precedes another only if it was once the last to end before it
     */
    @Nullable
    Shape findShape(long maxDurationMs, boolean needsWait) {
        BitSet[] violated = createSets();
        BitSet[] predecessors = findPredecessors(maxDurationMs, violated);
        if (needsWait) {
            predecessors = keepAwaited(predecessors, violated);
        }
        return decomposeOrder(predecessors);
    }

    /**
     * Returns the shape in which a call that the first row lacks, such as a fallback, waits only for what brings it about; or null.
     * That needs fewer rows than {@link #findShape}, for which every other call must once have ended later.
     */
    @Nullable
    Shape findFallbackShape() {
        BitSet[] violated = createSets();
        BitSet[] predecessors = findPredecessors(Long.MAX_VALUE, violated);
        int size = calls.size();
        int[] waitCounts = countWaits(predecessors);
        BitSet fallbacks = new BitSet();
        IntStream.range(0, size).filter(call -> startsMs.get(0)[call] == ABSENT).forEach(fallbacks::set);
        IntStream.range(0, size)
                .filter(call -> !fallbacks.get(call))
                .forEach(call -> predecessors[call].andNot(fallbacks));
        double[][] shares = new double[size][];
        fallbacks.stream().forEach(call -> shares[call] = measureDeviations(call));
        BitSet[] candidates =
                Arrays.stream(predecessors).map(each -> (BitSet) each.clone()).toArray(BitSet[]::new);
        fallbacks.stream().forEach(call -> {
            int last = candidates[call].stream()
                    .boxed()
                    .max(Comparator.comparingDouble(
                            other -> (1 + waitCounts[call * size + other]) * (0.1 + shares[call][other])))
                    .orElse(-1);
            predecessors[call].clear();
            // The fallback of a group waits for all its members, which deviate more often before it than before another
            // fallback.
            candidates[call].stream()
                    .filter(other -> other == last
                            || (shares[call][last] < 1
                                    && startsTogether(other, last)
                                    && fallbacks.stream()
                                            .noneMatch(rival -> candidates[rival].get(other)
                                                    && !candidates[rival].get(call)
                                                    && shares[rival][other] > shares[call][other])))
                    .forEach(predecessors[call]::set);
        });
        // What waits for a call also waits for its chain of fallbacks.
        for (int pass = fallbacks.cardinality(); pass > 0; pass--) {
            fallbacks.stream()
                    .forEach(fallback -> IntStream.range(0, size)
                            .filter(call -> !fallbacks.get(call)
                                    && !violated[call].get(fallback)
                                    && predecessors[call].intersects(predecessors[fallback]))
                            .forEach(call -> predecessors[call].set(fallback)));
        }
        return decomposeOrder(predecessors);
    }

    private boolean startsTogether(int call, int other) {
        return startsMs.stream().allMatch(starts -> starts[call] == starts[other]);
    }

    /** Returns, for each call, the share of the rows with {@code fallback} in which it has another result than in the first row. */
    private double[] measureDeviations(int fallback) {
        return IntStream.range(0, calls.size())
                .mapToDouble(call -> lastValues.stream()
                        .filter(values -> values[fallback] != null)
                        .mapToInt(values -> values[call] == null
                                        || values[call].equals(lastValues.get(0)[call])
                                ? 0
                                : 1)
                        .average()
                        .orElse(0))
                .toArray();
    }

    private @Nullable Shape decomposeOrder(BitSet[] predecessors) {
        for (int middle = 0; middle < predecessors.length; middle++) {
            for (BitSet earlier : predecessors) {
                if (earlier.get(middle)) {
                    earlier.or(predecessors[middle]);
                }
            }
        }
        BitSet all = new BitSet();
        all.set(0, calls.size());
        return decomposeCalls(all, predecessors);
    }

    private BitSet[] findPredecessors(long maxDurationMs, BitSet[] violated) {
        BitSet[] supported = createSets();
        for (int row = 0; row < startsMs.size(); row++) {
            long[] starts = startsMs.get(row);
            long[] ends = endsMs.get(row);
            for (int earlier = 0; earlier < starts.length; earlier++) {
                for (int later = 0; starts[earlier] != ABSENT && later < starts.length; later++) {
                    if (later == earlier || starts[later] == ABSENT) {
                        continue;
                    }
                    if (ends[earlier] <= starts[later]) {
                        supported[later].set(earlier);
                    } else if (ends[earlier] <= maxDurationMs || starts[later] <= starts[earlier]) {
                        violated[later].set(earlier);
                    }
                }
            }
        }
        for (int call = 0; call < supported.length; call++) {
            supported[call].andNot(violated[call]);
        }
        return supported;
    }

    /** A short call may always end before another starts, although that one does not wait for it. Two calls that are rarely made
     * together may follow each other by chance, so a wait is left out if, with more frequent ones, it implies a violated order. */
    private BitSet[] keepAwaited(BitSet[] predecessors, BitSet[] violated) {
        int size = calls.size();
        int[] waitCounts = countWaits(predecessors);
        BitSet[] awaited = createSets();
        IntStream.range(0, waitCounts.length)
                .filter(pair -> waitCounts[pair] > 0)
                .boxed()
                .sorted(Comparator.comparingInt(pair -> -waitCounts[pair]))
                .forEach(pair -> {
                    BitSet earlier = (BitSet) awaited[pair % size].clone();
                    earlier.set(pair % size);
                    int[] later = IntStream.range(0, size)
                            .filter(call -> call == pair / size || awaited[call].get(pair / size))
                            .toArray();
                    if (Arrays.stream(later).noneMatch(call -> violated[call].intersects(earlier))) {
                        Arrays.stream(later).forEach(call -> awaited[call].or(earlier));
                    }
                });
        return awaited;
    }

    /** Counts, at {@code call * calls.size() + other}, the rows in which {@code other} was the last to end before {@code call}. */
    private int[] countWaits(BitSet[] predecessors) {
        int[] waitCounts = new int[calls.size() * calls.size()];
        for (int row = 0; row < startsMs.size(); row++) {
            long[] starts = startsMs.get(row);
            long[] ends = endsMs.get(row);
            for (int call = 0; call < starts.length; call++) {
                int last = -1;
                boolean isTied = false;
                BitSet candidates = predecessors[call];
                for (int other = candidates.nextSetBit(0);
                        starts[call] != ABSENT && other >= 0;
                        other = candidates.nextSetBit(other + 1)) {
                    if (starts[other] != ABSENT
                            && ends[other] <= starts[call]
                            && (last < 0 || ends[other] >= ends[last])) {
                        isTied = last >= 0 && ends[other] == ends[last];
                        last = other;
                    }
                }
                if (last >= 0 && !isTied) {
                    waitCounts[call * calls.size() + last]++;
                }
            }
        }
        return waitCounts;
    }

    private @Nullable Shape decomposeCalls(BitSet members, BitSet[] predecessors) {
        if (members.cardinality() == 1) {
            return calls.get(members.nextSetBit(0));
        }
        BiPredicate<Integer, Integer> isOrdered =
                (left, right) -> predecessors[left].get(right) || predecessors[right].get(left);
        List<BitSet> parts = findComponents(members, isOrdered);
        boolean isParallel = parts.size() > 1;
        if (!isParallel) {
            parts = findComponents(members, isOrdered.negate());
            parts.sort(Comparator.comparingInt(part -> predecessors[part.nextSetBit(0)].cardinality()));
        }
        if (parts.size() == 1) {
            return null;
        }
        List<Shape> children = new ArrayList<>();
        for (BitSet part : parts) {
            Shape child = decomposeCalls(part, predecessors);
            if (child == null) {
                return null;
            }
            children.add(child);
        }
        return new Shape.Group(children, isParallel);
    }

    private static List<BitSet> findComponents(BitSet members, BiPredicate<Integer, Integer> isLinked) {
        List<BitSet> components = new ArrayList<>();
        BitSet remaining = (BitSet) members.clone();
        while (!remaining.isEmpty()) {
            BitSet component = new BitSet();
            BitSet frontier = new BitSet();
            frontier.set(remaining.nextSetBit(0));
            while (!frontier.isEmpty()) {
                int call = frontier.nextSetBit(0);
                component.set(call);
                remaining.clear(call);
                frontier.clear(call);
                remaining.stream().filter(other -> isLinked.test(call, other)).forEach(frontier::set);
            }
            components.add(component);
        }
        return components;
    }

    private BitSet[] createSets() {
        BitSet[] sets = new BitSet[calls.size()];
        Arrays.setAll(sets, index -> new BitSet());
        return sets;
    }
}
