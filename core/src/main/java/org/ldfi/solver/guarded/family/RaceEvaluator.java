package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.RaceTally;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.guarded.family.Runs.Operator;
import org.ldfi.solver.guarded.family.Runs.Span;

/** The rule of {@link RaceTally}, applied to ranges of durations. It is exact if each range is one value. */
final class RaceEvaluator {
    /** The combinations of a race are exponential in its branches. A step allocates up to two nodes, so these take about 100 MB. */
    private static final int MAX_STEP_COUNT = 400_000;

    private final ResultTable results;
    private final Evaluator evaluator;

    /** @param rank the index of the result among the race's successes, or -1 */
    private record Started(SpanKind.Race.Branch branch, int result, int rank, Runs runs) {
        long getMinEndMs() {
            return Runs.addTimes(branch.offsetMs(), runs.minMs);
        }

        long getMaxEndMs() {
            return Runs.addTimes(branch.offsetMs(), runs.maxMs);
        }
    }

    RaceEvaluator(ResultTable results, Evaluator evaluator) {
        this.results = results;
        this.evaluator = evaluator;
    }

    /** Adds the runs of a race to {@code ends}. */
    void evaluateRace(SpanKind.Race kind, Function<SpanKind.Race.Branch, RunTable> evaluateBranch, RunTable ends) {
        new Enumeration(kind, evaluateBranch, ends).startBranch(0, 0);
    }

    /** Visits each combination of the started branches' results. */
    private final class Enumeration {
        private final SpanKind.Race kind;
        private final List<SpanKind.Race.Branch> branches;
        private final Function<SpanKind.Race.Branch, RunTable> evaluateBranch;
        private final @Nullable RunTable[] tables;
        private final RunTable ends;
        private final RunTable combinations = new RunTable(4);
        private final List<Started> started = new ArrayList<>();
        private int stepCount;

        Enumeration(SpanKind.Race kind, Function<SpanKind.Race.Branch, RunTable> evaluateBranch, RunTable ends) {
            this.kind = kind;
            this.evaluateBranch = evaluateBranch;
            this.ends = ends;
            branches = RaceTally.sortBranches(kind);
            tables = new RunTable[branches.size()];
        }

        void startBranch(int position, int mask) {
            if (position == branches.size()) {
                finishRace(Derivation.NEVER_MS);
                return;
            }
            SpanKind.Race.Branch branch = branches.get(position);
            if (position > 0 && branch.offsetMs() > branches.get(position - 1).offsetMs()) {
                if (findDecidingMs(false) <= branch.offsetMs()) {
                    finishRace(branch.offsetMs());
                }
                if (findDecidingMs(true) <= branch.offsetMs()) {
                    return;
                }
            }
            RunTable table = tables[position];
            if (table == null) {
                table = evaluateBranch.apply(branch);
                tables[position] = table;
            }
            for (int entry = 0; entry < table.size; entry++) {
                countStep();
                int result = table.getResult(entry);
                if (evaluator.fitsRegions(mask + table.runs[entry].mask)) {
                    int rank =
                            result == Derivation.UNKNOWN ? -1 : kind.successes().indexOf(results.getName(result));
                    started.add(new Started(branch, result, rank, table.runs[entry]));
                    startBranch(position + 1, mask + table.runs[entry].mask);
                    started.remove(started.size() - 1);
                }
            }
        }

        /** Returns the earliest or latest time at which enough of the started branches have succeeded. */
        private long findDecidingMs(boolean isLatest) {
            long[] endsMs = new long[started.size()];
            int count = 0;
            for (Started each : started) {
                if (each.rank >= 0) {
                    endsMs[count++] = isLatest ? each.getMaxEndMs() : each.getMinEndMs();
                }
            }
            Arrays.sort(endsMs, 0, count);
            return count < kind.minSuccess() ? Derivation.NEVER_MS : endsMs[kind.minSuccess() - 1];
        }

        /** Adds the runs in which exactly the branches {@link #started} start, and the race ends by {@code lastMs}. */
        private void finishRace(long lastMs) {
            long earliestMs = findDecidingMs(false);
            if (earliestMs == Derivation.NEVER_MS) {
                finishFailedRace();
                return;
            }
            long lastOffsetMs = started.get(started.size() - 1).branch.offsetMs();
            long latestMs = Math.min(lastMs, findDecidingMs(true));
            for (Started winner : started) {
                // The last branch starts only if those with smaller offsets have not ended the race by then.
                boolean mayEndAtStart = winner.branch.offsetMs() == lastOffsetMs;
                long fromMs =
                        Math.max(Math.max(earliestMs, winner.getMinEndMs()), lastOffsetMs + (mayEndAtStart ? 0 : 1));
                long toMs = Math.min(latestMs, winner.getMaxEndMs());
                if (winner.rank >= 0 && fromMs <= toMs) {
                    finishWonRace(winner, fromMs, toMs);
                }
            }
        }

        private void finishWonRace(Started winner, long fromMs, long toMs) {
            long offsetMs = winner.branch.offsetMs();
            Runs joined = Span.selectRuns(null, 0, winner.runs, fromMs - offsetMs, toMs - offsetMs)
                    .addDelays(offsetMs, 0);
            int certainRank = winner.rank;
            for (Started other : started) {
                countStep();
                if (!other.branch.equals(winner.branch)) {
                    certainRank = other.getMaxEndMs() <= fromMs ? Math.max(certainRank, other.rank) : certainRank;
                    long otherOffsetMs = other.branch.offsetMs();
                    long minMs = other.rank >= 0 && kind.minSuccess() == 1 ? fromMs - otherOffsetMs : 0;
                    joined = minMs > other.runs.maxMs
                            ? null
                            : evaluator.composeRuns(
                                    Operator.PARALLEL,
                                    joined,
                                    Span.selectRuns(null, 0, other.runs, minMs, Derivation.NEVER_MS)
                                            .detachOperand(otherOffsetMs, 0));
                    if (joined == null) {
                        return;
                    }
                }
            }
            for (int rank = certainRank; rank < kind.successes().size(); rank++) {
                if (rank == certainRank || mayEndWithRank(rank, toMs)) {
                    addEnd(results.getId(kind.successes().get(rank)), joined);
                }
            }
        }

        private boolean mayEndWithRank(int rank, long lastMs) {
            for (Started other : started) {
                if (other.rank == rank && other.getMinEndMs() <= lastMs) {
                    return true;
                }
            }
            return false;
        }

        private void finishFailedRace() {
            int result = kind.failureResult() == null ? Derivation.UNKNOWN : results.getId(kind.failureResult());
            Runs joined = null;
            for (Started each : started) {
                countStep();
                result = RaceTally.isFailureSource(kind, each.branch) ? each.result : result;
                joined = evaluator.composeRuns(
                        Operator.PARALLEL,
                        joined,
                        Span.wrapRuns(null, 0, each.runs).addDelays(each.branch.offsetMs(), 0));
                if (joined == null) {
                    return;
                }
            }
            if (joined != null) {
                addEnd(joined.minMs >= Derivation.NEVER_MS ? Derivation.UNKNOWN : result, joined);
            }
        }

        /** Counts one step against the limits of this race and of the whole evaluation. */
        private void countStep() {
            RunTable firstBranch = Objects.requireNonNull(tables[0]);
            evaluator.checkWidth(RunTable.of(0, firstBranch.runs[0]));
            if (++stepCount > MAX_STEP_COUNT) {
                throw new Evaluator.TooWideException(combinations.size > 0 ? combinations : firstBranch);
            }
        }

        private void addEnd(int result, Runs runs) {
            ends.addRuns(result, runs);
            combinations.appendRuns(result, runs);
            if (Integer.bitCount(combinations.size) == 1) {
                evaluator.checkWidth(combinations);
            }
        }
    }
}
