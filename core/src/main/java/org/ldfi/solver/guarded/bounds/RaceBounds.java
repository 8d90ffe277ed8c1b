package org.ldfi.solver.guarded.bounds;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.lineage.graph.RaceTally;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.model.SpanKind;

/**
 * The bounds of a race, given those of its branches. As in a derivation, a branch at a hypothesis never ends, and the
 * others may still decide the race.
 */
final class RaceBounds {
    private static final Bound[] START = {Bound.create(0, 0, null)};
    /** The time of a race's hypothesis for the enclosing spans: so late that each of their timeouts may fire. */
    private static final long LATEST_HYPOTHESIS_MS = 1L << 50;

    private final SpanKind.Race kind;
    private final ResultTable results;
    private final WorkMeter meter;
    private final int budget;
    private final List<Branch> branches = new ArrayList<>();

    /** {@code terms} are tagged with result ids, and count from the race's start. */
    private record Branch(SpanKind.Race.Branch declaration, Bound[] terms) {}

    /**
     * What the joined branches have shown, packed into a bound's tag.
     *
     * @param endedCount the successes at or before the race's end, up to the number needed
     * @param earlierCount the successes strictly before its end; in a race that fails, 1 if some branch never ends
     * @param result the worst of the counted successes; in a race that fails, its result
     */
    private record Tally(int endedCount, int earlierCount, int result) {
        private static final int FIELD_BITS = 20;
        private static final long FIELD_MASK = (1L << FIELD_BITS) - 1;

        static Tally ofTag(long tag) {
            return new Tally(
                    (int) (tag & FIELD_MASK), (int) (tag >> FIELD_BITS & FIELD_MASK), (int) (tag >> (2 * FIELD_BITS)));
        }

        long toTag() {
            return endedCount | (long) earlierCount << FIELD_BITS | (long) result << (2 * FIELD_BITS);
        }
    }

    RaceBounds(SpanKind.Race kind, ResultTable results, WorkMeter meter, int budget) {
        this.kind = kind;
        this.results = results;
        this.meter = meter;
        this.budget = budget;
    }

    /** Adds the branches in order of offset. */
    void addBranch(SpanKind.Race.Branch declaration, Bound[] terms) {
        branches.add(new Branch(declaration, terms));
    }

    /** Bounds the ways in which the branches so far let one with {@code offsetMs} start. The durations are 0. */
    Bound[] boundStart(long offsetMs) {
        Bound[] joined = START;
        for (Branch branch : branches) {
            if (branch.declaration().offsetMs() < offsetMs) {
                BoundSet next = createSet(joined, branch);
                for (Bound term : branch.terms()) {
                    int addedCount = getRank(term) >= 0 && term.maxMs <= offsetMs ? 1 : 0;
                    for (Bound bound : joined) {
                        if (bound.tag + addedCount < kind.minSuccess()) {
                            next.addParallel(
                                    bound.tag + addedCount,
                                    bound,
                                    addedCount == 0 && getRank(term) >= 0
                                            ? term.abandonAfter(offsetMs)
                                            : term.abandon());
                        }
                    }
                }
                joined = next.toArray();
            }
        }
        return joined;
    }

    void addOutcomes(BoundSet outcomes) {
        for (Branch branch : branches) {
            for (Bound term : branch.terms()) {
                if (getRank(term) >= 0) {
                    addDecidedBy(branch, term, outcomes);
                }
            }
        }
        addUndecided(outcomes);
    }

    /** Adds the runs that end when {@code decisive} does. Of several branches that end then, it has the last offset. */
    private void addDecidedBy(Branch decisive, Bound end, BoundSet outcomes) {
        Bound first = end.abandon();
        first.tag = new Tally(1, 0, (int) end.tag).toTag();
        Bound[] joined = {first};
        for (Branch branch : branches) {
            if (!branch.declaration().equals(decisive.declaration())) {
                long offsetMs = branch.declaration().offsetMs();
                boolean isLater = offsetMs > decisive.declaration().offsetMs();
                BoundSet next = createSet(joined, branch);
                for (Bound bound : joined) {
                    if (isLater && offsetMs >= end.minMs) {
                        next.add(bound);
                    }
                    if (!isLater || offsetMs < end.maxMs) {
                        for (Bound term : branch.terms()) {
                            addStarted(next, bound, term, end);
                        }
                    }
                }
                joined = next.toArray();
            }
        }
        for (Bound bound : joined) {
            Tally tally = Tally.ofTag(bound.tag);
            if (tally.endedCount() == kind.minSuccess()) {
                outcomes.add(bound.cutOff(tally.result(), end.minMs, end.maxMs));
            }
        }
    }

    /** Adds {@code term} as ending after, at and before {@code end}, wherever the two ranges allow it. */
    private void addStarted(BoundSet next, Bound bound, Bound term, Bound end) {
        Bound started = term.abandon();
        int rank = getRank(term);
        if (rank < 0 || term.maxMs > end.minMs) {
            next.addParallel(bound.tag, bound, rank < 0 ? started : term.abandonAfter(end.minMs));
        }
        if (rank >= 0) {
            Tally tally = Tally.ofTag(bound.tag);
            int endedCount = Math.min(kind.minSuccess(), tally.endedCount() + 1);
            int worst = rank > getRank(tally.result()) ? (int) term.tag : tally.result();
            if (term.minMs <= end.maxMs && term.maxMs >= end.minMs) {
                next.addParallel(new Tally(endedCount, tally.earlierCount(), worst).toTag(), bound, started);
            }
            if (term.minMs < end.maxMs && tally.earlierCount() + 1 < kind.minSuccess()) {
                next.addParallel(new Tally(endedCount, tally.earlierCount() + 1, worst).toTag(), bound, started);
            }
        }
    }

    /** Adds the runs with too few successes, in which every branch starts. */
    private void addUndecided(BoundSet outcomes) {
        String failureResult = kind.failureResult();
        Bound[] joined = {
            Bound.create(new Tally(0, 0, failureResult == null ? 0 : results.getId(failureResult)).toTag(), 0, null)
        };
        for (Branch branch : branches) {
            BoundSet next = createSet(joined, branch);
            boolean isSource = RaceTally.isFailureSource(kind, branch.declaration());
            for (Bound term : branch.terms()) {
                for (Bound bound : joined) {
                    Tally tally = Tally.ofTag(bound.tag);
                    int endedCount = tally.endedCount() + (getRank(term) >= 0 ? 1 : 0);
                    if (term.isUndetermined()) {
                        next.addParallel(new Tally(endedCount, 1, tally.result()).toTag(), bound, term.abandon());
                    } else if (endedCount < kind.minSuccess()) {
                        int result = isSource ? (int) term.tag : tally.result();
                        next.addParallel(new Tally(endedCount, tally.earlierCount(), result).toTag(), bound, term);
                    }
                }
            }
            joined = next.toArray();
        }
        for (Bound bound : joined) {
            Tally tally = Tally.ofTag(bound.tag);
            outcomes.add(
                    tally.earlierCount() > 0
                            ? bound.copy(Bound.UNKNOWN, 0, LATEST_HYPOTHESIS_MS)
                            : bound.copy(tally.result(), bound.minMs, bound.maxMs));
        }
    }

    private BoundSet createSet(Bound[] joined, Branch branch) {
        meter.addWork((long) joined.length * branch.terms().length);
        return new BoundSet(budget, meter);
    }

    /** Returns the index of the term's result among the successes, or -1. */
    private int getRank(Bound term) {
        return term.isUndetermined() ? -1 : getRank((int) term.tag);
    }

    private int getRank(int result) {
        return kind.successes().indexOf(results.getName(result));
    }
}
