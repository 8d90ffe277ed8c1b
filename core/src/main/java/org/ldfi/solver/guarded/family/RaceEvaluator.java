package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.MAX_MS;
import static org.ldfi.solver.guarded.family.RunGraph.START;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.State;
import org.ldfi.solver.guarded.family.Program.Node;

/** Applies the rule of {@link org.ldfi.lineage.graph.RaceTally} to ranges of times, for the combinations of the slots of the branches. */
final class RaceEvaluator {
    /** Past this many combinations, those with the same results are merged. */
    private static final int MAX_SEPARATE_COUNT = 48;

    /** @param rank the index of its result among the race's successes */
    private record Success(int rank, int offsetMs, int minEndMs, int maxEndMs) {}

    /**
     * The runs of the branches that have started.
     *
     * @param failureResult that of the race if too few branches succeed, as far as these show
     */
    private record Combination(int slot, List<Success> successes, int failureResult) {}

    private final Evaluator evaluator;
    private final RunGraph graph;

    RaceEvaluator(Evaluator evaluator) {
        this.evaluator = evaluator;
        graph = evaluator.graph;
    }

    void evaluateRace(Frame frame) {
        Shape.Race race = Objects.requireNonNull(frame.node.shape().race);
        List<Combination> open = List.of(new Combination(START, List.of(), race.failureResult()));
        for (int index = 0; index < race.branches().size() && !open.isEmpty(); index++) {
            Shape.Branch branch = race.branches().get(index);
            List<Combination> starting = new ArrayList<>();
            for (Combination combination : open) {
                if (countEarlySuccesses(combination, branch.offsetMs(), false) >= race.minSuccess()) {
                    addSuccesses(frame, race, combination, index, branch.offsetMs());
                }
                if (countEarlySuccesses(combination, branch.offsetMs(), true) < race.minSuccess()) {
                    starting.add(combination);
                    if (branch.offsetMs() > 0 && frame.crashMode != CrashEvaluator.ALIVE) {
                        addEnd(
                                frame,
                                List.of(),
                                combination.slot,
                                ResultTable.CRASHED,
                                branch.offsetMs(),
                                branch.offsetMs());
                    }
                }
            }
            open = starting.isEmpty() ? starting : startBranch(frame, race, branch, starting);
            open = open.size() > MAX_SEPARATE_COUNT ? mergeCombinations(open, branch.offsetMs()) : open;
        }
        for (Combination combination : open) {
            if (combination.successes.size() >= race.minSuccess()) {
                addSuccesses(frame, race, combination, race.branches().size(), MAX_MS);
            } else {
                int slot = combination.slot;
                addEnd(
                        frame,
                        race.branches(),
                        slot,
                        combination.failureResult,
                        graph.getMinMs(slot),
                        graph.getMaxMs(slot));
            }
        }
    }

    /** Counts the successes that keep a branch from starting at {@code offsetMs}: those that certainly do, or those that may. */
    private static int countEarlySuccesses(Combination combination, int offsetMs, boolean isCertain) {
        if (offsetMs == 0 || offsetMs == MAX_MS) {
            return offsetMs == 0 || isCertain ? 0 : combination.successes.size();
        }
        int count = 0;
        for (Success success : combination.successes) {
            count += success.offsetMs < offsetMs && (isCertain ? success.maxEndMs : success.minEndMs) <= offsetMs
                    ? 1
                    : 0;
        }
        return count;
    }

    private List<Combination> startBranch(
            Frame frame, Shape.Race race, Shape.Branch branch, List<Combination> starting) {
        List<Combination> started = new ArrayList<>();
        int offsetMs = branch.offsetMs();
        if (branch.childIndex() < 0) {
            State source = Objects.requireNonNull(Objects.requireNonNull(frame.node.rule()).initialState);
            long key = source.getHypothesisKey(branch.guard());
            if (!evaluator.isDetermined) {
                int bits = evaluator.getHypothesisBits(source.rule, key);
                for (Combination previous : starting) {
                    int slot = graph.createSlot(frame.combineLabels(START, previous.slot) | bits);
                    graph.addOperation(
                            slot, RunGraph.DETACHED, Shape.NO_ID, START, previous.slot, 0, 0, MAX_MS, MAX_MS);
                    started.add(new Combination(slot, previous.successes, Derivation.UNKNOWN));
                }
            }
            return started;
        }
        int commonUsage = frame.capacity;
        for (Combination previous : starting) {
            commonUsage = frame.regions.findCommonUsage(commonUsage, graph.getUsage(previous.slot));
        }
        Node child = frame.node.children()[branch.childIndex()];
        int table =
                evaluator.evaluateChild(frame, child, frame.tries, frame.capacity - commonUsage, offsetMs, offsetMs);
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            int right = graph.getSlot(table, index);
            for (Combination previous : starting) {
                int label = frame.combineParallelLabels(previous.slot, right);
                if (label >= 0) {
                    started.add(addBranch(race, branch, child.shape(), previous, right, label));
                }
            }
        }
        return started;
    }

    private Combination addBranch(
            Shape.Race race, Shape.Branch branch, Shape child, Combination previous, int right, int label) {
        int offsetMs = branch.offsetMs();
        int result = graph.getResult(right);
        int minEndMs = Math.min(MAX_MS, offsetMs + graph.getMinMs(right));
        int maxEndMs = Math.min(MAX_MS, offsetMs + graph.getMaxMs(right));
        int slot = graph.createSlot(label);
        int minMs = Math.max(graph.getMinMs(previous.slot), minEndMs);
        int maxMs = Math.max(graph.getMaxMs(previous.slot), maxEndMs);
        graph.addOperation(slot, RunGraph.PARALLEL, child.id, previous.slot, right, offsetMs, 0, minMs, maxMs);
        List<Success> successes = previous.successes;
        if (result != Derivation.UNKNOWN && race.successes().contains(result)) {
            successes = new ArrayList<>(successes);
            successes.add(new Success(race.successes().indexOf(result), offsetMs, minEndMs, maxEndMs));
        }
        boolean decidesFailure = previous.failureResult != Derivation.UNKNOWN
                && (result == Derivation.UNKNOWN
                        || result == ResultTable.CRASHED
                        || (branch.isFailureSource() && previous.failureResult != ResultTable.CRASHED));
        return new Combination(slot, successes, decidesFailure ? result : previous.failureResult);
    }

    /** Merges the combinations whose successes differ only in their ends, and in offsets that precede all further branches. */
    private List<Combination> mergeCombinations(List<Combination> combinations, int lastOffsetMs) {
        Long2ObjectLinkedOpenHashMap<List<Combination>> groups = new Long2ObjectLinkedOpenHashMap<>();
        for (Combination combination : combinations) {
            long key = Keys.combine(graph.getLabel(combination.slot), combination.failureResult);
            for (Success success : combination.successes) {
                key += Keys.combine(success.rank, success.offsetMs == lastOffsetMs ? 1 : 0);
            }
            groups.computeIfAbsent(key, absent -> new ArrayList<>()).add(combination);
        }
        List<Combination> merged = new ArrayList<>();
        for (List<Combination> group : groups.values()) {
            int slot = graph.createSlot(graph.getLabel(group.get(0).slot));
            List<Success> hull = sortSuccesses(group.get(0), lastOffsetMs);
            for (Combination member : group) {
                int minMs = graph.getMinMs(member.slot);
                graph.addOperation(
                        slot,
                        RunGraph.PARALLEL,
                        Shape.NO_ID,
                        member.slot,
                        START,
                        0,
                        0,
                        minMs,
                        graph.getMaxMs(member.slot));
                List<Success> sorted = sortSuccesses(member, lastOffsetMs);
                for (int index = 0; index < hull.size(); index++) {
                    Success known = hull.get(index);
                    Success added = sorted.get(index);
                    hull.set(
                            index,
                            new Success(
                                    known.rank,
                                    known.offsetMs,
                                    Math.min(known.minEndMs, added.minEndMs),
                                    Math.max(known.maxEndMs, added.maxEndMs)));
                }
            }
            merged.add(new Combination(slot, hull, group.get(0).failureResult));
        }
        return merged;
    }

    private static List<Success> sortSuccesses(Combination combination, int lastOffsetMs) {
        List<Success> sorted = new ArrayList<>(combination.successes);
        sorted.sort(Comparator.comparingInt(Success::rank)
                .thenComparing(success -> success.offsetMs == lastOffsetMs)
                .thenComparingInt(Success::maxEndMs));
        return sorted;
    }

    /** Adds the runs that succeed by {@code latestMs}, with the first {@code startedCount} branches. */
    private void addSuccesses(Frame frame, Shape.Race race, Combination combination, int startedCount, int latestMs) {
        // The race had not ended before its last branch started.
        int minMs = Math.max(
                findEndMs(race, combination, Success::minEndMs),
                race.branches().get(startedCount - 1).offsetMs());
        int maxMs = Math.min(findEndMs(race, combination, Success::maxEndMs), latestMs);
        for (int rank = 0; minMs <= maxMs && rank < race.successes().size(); rank++) {
            if (mayBeWorst(combination.successes, rank, race.minSuccess(), minMs, maxMs)) {
                addEnd(
                        frame,
                        race.branches().subList(0, startedCount),
                        combination.slot,
                        race.successes().get(rank),
                        minMs,
                        maxMs);
            }
        }
    }

    private static int findEndMs(Shape.Race race, Combination combination, ToIntFunction<Success> getEndMs) {
        int[] endsMs = new int[combination.successes.size()];
        Arrays.setAll(endsMs, index -> getEndMs.applyAsInt(combination.successes.get(index)));
        Arrays.sort(endsMs);
        return endsMs[race.minSuccess() - 1];
    }

    /** Returns whether {@code rank} may be the worst among the successes that have ended when the race does. */
    private static boolean mayBeWorst(List<Success> successes, int rank, int minSuccess, int minMs, int maxMs) {
        boolean hasRank = false;
        int count = 0;
        for (Success success : successes) {
            if (success.rank > rank && success.maxEndMs <= minMs && success.maxEndMs < MAX_MS) {
                return false;
            } else if (success.rank <= rank && success.minEndMs <= maxMs) {
                hasRank |= success.rank == rank;
                count++;
            }
        }
        return hasRank && count >= minSuccess;
    }

    private void addEnd(Frame frame, List<Shape.Branch> started, int slot, int result, int minMs, int maxMs) {
        if (evaluator.countsMissedFaults) {
            List<Shape> children = started.stream()
                    .filter(branch -> branch.childIndex() >= 0)
                    .map(branch -> frame.node.shape().children[branch.childIndex()])
                    .toList();
            frame.setSkippedChildren(children, name -> true);
        }
        frame.addEnd(
                RunGraph.createLabel(result, graph.getLabel(slot)),
                RunGraph.DETACHED,
                Shape.NO_ID,
                START,
                slot,
                0,
                0,
                minMs,
                maxMs);
    }
}
