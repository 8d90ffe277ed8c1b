package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;

/**
 * Counts the additions to one counter, with the faults that each count needs.
 *
 * <p>It uses no times, only the order of stages: a test sees the additions of earlier stages and of parallel branches, and in
 * abandoned work also all others. One pass sums the additions of each rule bottom-up, and a second hands those sums down to the tests.
 */
final class AdditionAnalysis {
    /** Receives the conditions for a test to be true. */
    interface Listener {
        /** @param abandoned a further condition, which holds only in a span that a caller has stopped waiting for */
        void acceptConditions(Child.CounterTest test, Cuts awaited, Cuts abandoned);
    }

    /**
     * @param earlier the additions that a span's tests can see outside it, if it is not abandoned
     * @param abandonment the condition for the span to be abandoned
     */
    private record Context(Cuts earlier, Cuts abandonment) {
        Context union(Context other) {
            return new Context(earlier.union(other.earlier), abandonment.union(other.abandonment));
        }
    }

    /** The additions of a rule's runs by their result, and before each of its joins. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared with equals.
    private record Summary(Int2ObjectMap<Cuts> results, Cuts[] prefixes) {}

    /** A caller that does react to a degraded result usually has a small callee, whose condition is kept. */
    private static final int MAX_DEGRADING_FAULTS = 4;

    private final int degradedResult;

    /** Only determined runs matter to a final test, and they would all seem to lack the additions after a hypothesis. */
    private final boolean followsHypotheses;

    private final Counter counter;
    private final Budget budget;
    private final Cuts addition;
    private final Map<Span.Flow, Summary> summaries = new HashMap<>();

    /** @param sign 1 to find the most additions, and -1 to find the fewest */
    AdditionAnalysis(Counter counter, int sign, Budget faults, ResultTable results) {
        followsHypotheses = sign > 0;
        degradedResult = results.getId("degraded");
        this.counter = counter;
        budget = new Budget(faults.sharedCount(), faults.pathFaultCount(), counter.getMaxThreshold(), faults.meter());
        addition = Cuts.of(new Cut(sign, 0, Cut.NO_GROUPS, null));
    }

    /** Returns the additions of all runs of {@code span}. */
    Cuts countAdditions(Span span) {
        return span.hasCounter(counter.variable) ? unionResults(countByResult(span)) : Cuts.FREE;
    }

    /** Gives {@code listener} each test that is not final and may be true. */
    void findConditions(Span root, Listener listener) {
        Cuts total = countAdditions(root);
        if (total.toCondition(counter.getMinTimedThreshold()).isPossible()) {
            new Descent(total, listener).visitRules(root);
        }
    }

    /** The top-down pass. */
    private final class Descent {
        private final Cuts total;
        private final Listener listener;
        private final Map<Span.Flow, Context> contexts = new HashMap<>();
        private final Queue<Span.Flow> pending =
                new PriorityQueue<>(Comparator.comparingLong(flow -> flow.rule.getTopologicalRank()));

        Descent(Cuts total, Listener listener) {
            this.total = total;
            this.listener = listener;
        }

        void visitRules(Span root) {
            enterSpan(root, new Context(Cuts.FREE, Cuts.IMPOSSIBLE));
            for (Span.Flow flow = pending.poll(); flow != null; flow = pending.poll()) {
                Context outer = Objects.requireNonNull(contexts.remove(flow));
                Summary summary = getSummary(flow);
                for (Span.Join join : flow.joins) {
                    visitJoin(join, outer, summary.prefixes[join.index()]);
                }
            }
        }

        private void visitJoin(Span.Join join, Context outer, Cuts prefix) {
            List<Span.Branch> branches = listBranches(join);
            if (branches.stream().noneMatch(branch -> hasTest(branch.span())) || !prefix.isPossible()) {
                return;
            }
            Cuts[] suffixes = new Cuts[branches.size() + 1];
            suffixes[branches.size()] = Cuts.FREE;
            for (int index = branches.size() - 1; index > 0; index--) {
                suffixes[index] = budget.combine(countBranch(branches.get(index)), suffixes[index + 1]);
            }
            Cuts earlier = budget.combine(outer.earlier, prefix);
            for (int index = 0; index < branches.size(); index++) {
                Span.Branch branch = branches.get(index);
                Cuts others = budget.combine(earlier, suffixes[index + 1]);
                others = branch.start() == null ? others : budget.intersect(others, branch.start());
                enterSpan(branch.span(), new Context(others, outer.abandonment.union(branch.abandonment())));
                earlier = index + 1 < branches.size() ? budget.combine(earlier, countBranch(branch)) : earlier;
            }
        }

        private void enterSpan(Span span, Context context) {
            if (!context.earlier.isPossible() || !hasTest(span)) {
                return;
            }
            if (span.body() instanceof Span.Timer timer) {
                enterSpan(timer.operand(), context.union(new Context(Cuts.IMPOSSIBLE, timer.lateness().summarize().toCondition(0))));
            } else if (span.body() instanceof Span.Flow flow) {
                if (!contexts.containsKey(flow)) {
                    pending.add(flow);
                }
                contexts.merge(flow, context, Context::union);
            } else if (((Span.Leaf) span.body()).child() instanceof Child.CounterTest test && !test.isFinal) {
                Cuts abandoned = budget.intersect(context.abandonment, total.toCondition(test.atLeast));
                listener.acceptConditions(
                        test,
                        context.earlier.toCondition(test.atLeast),
                        budget.intersect(abandoned, context.earlier.toCondition(0)));
            }
        }

        private boolean hasTest(Span span) {
            if (span.body() instanceof Span.Flow flow) {
                return (flow.rule.testFilter & counter.getFilterBit()) != 0 && span.hasCounter(counter.variable);
            }
            return span.body() instanceof Span.Timer timer
                    ? hasTest(timer.operand())
                    : ((Span.Leaf) span.body()).child() instanceof Child.CounterTest test && test.counter == counter;
        }
    }

    private List<Span.Branch> listBranches(Span.Join join) {
        List<Span.Branch> branches = new ArrayList<>(1);
        for (Span.Branch branch : join.branches()) {
            if (branch.span().hasCounter(counter.variable)) {
                branches.add(branch);
            }
        }
        return branches;
    }

    private Summary getSummary(Span.Flow flow) {
        Summary summary = summaries.get(flow);
        if (summary == null) {
            summary = summarizeRule(flow);
            summaries.put(flow, summary);
        }
        return summary;
    }

    private Summary summarizeRule(Span.Flow flow) {
        Summary summary = new Summary(new Int2ObjectArrayMap<>(4), new Cuts[flow.stageCount]);
        Arrays.fill(summary.prefixes, Cuts.IMPOSSIBLE);
        summary.prefixes[flow.stageCount - 1] = Cuts.FREE;
        for (Span.Join join : flow.joins) {
            List<Span.Branch> branches = listBranches(join);
            boolean followsResult = !branches.isEmpty()
                    && !join.edges().isEmpty()
                    && join.edges().get(0).childResult() != Span.Edge.ANY_RESULT;
            Int2ObjectMap<Cuts> childResults = followsResult ? countByResult(branches.get(0).span()) : null;
            Cuts joined = followsResult
                    ? Cuts.FREE
                    : branches.stream().map(this::countBranch).reduce(Cuts.FREE, budget::combine);
            for (Span.Edge edge : join.edges()) {
                if (!followsHypotheses && edge.target().isEnd() && edge.target().result == Derivation.UNKNOWN) {
                    continue;
                }
                Cuts stage = childResults == null
                        ? budget.intersect(joined, simplifyCondition(edge))
                        : childResults.getOrDefault(edge.childResult(), Cuts.IMPOSSIBLE);
                Cuts counted = budget.combine(summary.prefixes[join.index()], stage);
                if (edge.target().isEnd()) {
                    Span.addResult(summary.results, edge.target().result, counted);
                } else {
                    summary.prefixes[edge.target().index] = summary.prefixes[edge.target().index].union(counted);
                }
            }
        }
        return summary;
    }

    /**
     * Most faults can degrade a large span, and a caller rarely retries a degraded result. So that condition is left out, which keeps it
     * from multiplying the cuts of every counter.
     */
    private Cuts simplifyCondition(Span.Edge edge) {
        int result = edge.childResult() == Span.Edge.ANY_RESULT ? edge.target().result : edge.childResult();
        boolean isIgnored = result != Derivation.UNKNOWN
                && result == degradedResult
                && edge.condition().countFaults() > MAX_DEGRADING_FAULTS;
        return isIgnored ? Cuts.FREE : edge.condition().summarize();
    }

    private Cuts countBranch(Span.Branch branch) {
        Cuts additions = countAdditions(branch.span());
        return branch.start() == null ? additions : Cuts.FREE.union(budget.intersect(additions, branch.start()));
    }

    /** Requires a span that holds the counter. */
    private Int2ObjectMap<Cuts> countByResult(Span span) {
        if (span.body() instanceof Span.Flow flow) {
            return getSummary(flow).results;
        } else if (span.body() instanceof Span.Timer timer) {
            Int2ObjectMap<Cuts> results = new Int2ObjectArrayMap<>(countByResult(timer.operand()));
            // An operand that times out still makes its additions.
            Cuts all = unionResults(results);
            Span.addResult(results, ResultTable.TIMEOUT, budget.intersect(all, timer.lateness().summarize()));
            Span.addResult(results, ResultTable.TIMEOUT, budget.combine(all, timer.responseLoss()));
            timer.skippedResults().forEach((result, condition) -> Span.addResult(results, result, condition));
            return results;
        }
        boolean isAddition = ((Span.Leaf) span.body()).child() instanceof Child.CounterAdd;
        return isAddition ? Int2ObjectMaps.singleton(ResultTable.OK, addition) : span.results();
    }

    private static Cuts unionResults(Int2ObjectMap<Cuts> results) {
        Cuts union = Cuts.IMPOSSIBLE;
        for (Cuts counted : results.values()) {
            union = union.union(counted);
        }
        return union;
    }
}
