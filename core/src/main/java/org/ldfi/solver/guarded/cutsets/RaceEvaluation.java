package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.RaceTally;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.State;
import org.ldfi.model.SpanKind;

/** The span of one race, given those of its branches. */
final class RaceEvaluation {
    private final SpanEvaluator evaluator;
    private final Budget budget;
    private final ResultTable resultTable;
    private final State race;
    private final SpanKind.Race kind;
    private final Site site;
    private final List<Entrant> entrants = new ArrayList<>();

    /**
     * A branch, in the order of the offsets.
     *
     * @param timedSpan the same span with its duration, which also covers its results when it is abandoned
     * @param start the condition for it to start
     */
    private record Entrant(SpanKind.Race.Branch declaration, Span span, Span timedSpan, Cuts start) {}

    RaceEvaluation(SpanEvaluator evaluator, State race, SpanKind.Race kind, Site site) {
        this.evaluator = evaluator;
        this.race = race;
        this.kind = kind;
        this.site = site;
        budget = evaluator.budget;
        resultTable = evaluator.scenario.getGraph().getResults();
    }

    Span evaluate() {
        RaceTally.sortBranches(kind).forEach(this::addEntrant);
        Int2ObjectMap<Cuts> results = new Int2ObjectArrayMap<>(4);
        Cuts failure = requireAtLeast(
                entrants.size() - kind.minSuccess() + 1,
                entrants.stream().map(entrant -> findFailure(entrant.span)).toList());
        String failureResult = kind.failureResult();
        if (failureResult != null) {
            Span.addResult(results, resultTable.getId(failureResult), failure);
        }
        Cuts abandonment = Cuts.IMPOSSIBLE;
        for (int index = 0; index < entrants.size(); index++) {
            Entrant entrant = entrants.get(index);
            // A race waits for every branch unless it starts more of them than it needs.
            abandonment = index < kind.minSuccess() ? abandonment : abandonment.union(entrant.start.toCondition(0));
            entrant.span.results().forEach((result, condition) -> {
                if (result == Derivation.UNKNOWN) {
                    results.put(Derivation.UNKNOWN, Cuts.FREE);
                } else if (isSuccess(result)) {
                    Span.addResult(results, result, budget.intersect(entrant.start, condition));
                } else if (RaceTally.isFailureSource(kind, entrant.declaration)) {
                    Span.addResult(results, result, budget.intersect(failure, condition));
                }
            });
        }
        List<Span.Branch> branches = new ArrayList<>();
        for (Entrant entrant : entrants) {
            Cuts start = entrant.declaration.offsetMs() == 0 ? null : entrant.start.toCondition(0);
            branches.add(new Span.Branch(entrant.span, start, abandonment));
        }
        List<Span.Edge> edges = new ArrayList<>();
        results.forEach((result, condition) ->
                edges.add(new Span.Edge(Span.Edge.ANY_RESULT, condition, Stage.createEnd(result, 0))));
        Span timed = evaluator.findTimedRule(race.rule, site);
        return new Span(
                results,
                timed == null ? computeDuration() : timed.duration(),
                new Span.Flow(race.rule, List.of(new Span.Join(0, branches, edges)), 1));
    }

    private void addEntrant(SpanKind.Race.Branch branch) {
        List<Cuts> misses = new ArrayList<>();
        for (Entrant earlier : entrants) {
            long limitMs = branch.offsetMs() - earlier.declaration.offsetMs();
            if (limitMs > 0) {
                misses.add(findFailure(earlier.timedSpan).union(evaluator.findLateness(earlier.timedSpan, limitMs)));
            }
        }
        Cuts start = requireAtLeast(misses.size() - kind.minSuccess() + 1, misses);
        State state = race.getSuccessor(RaceTally.getGuard(branch.name()));
        if (state == null) {
            Span unknown = new Span(
                    Int2ObjectMaps.singleton(Derivation.UNKNOWN, Cuts.FREE),
                    evaluator.durations.createConstant(0),
                    new Span.Leaf(null));
            entrants.add(new Entrant(branch, unknown, unknown, start));
        } else {
            entrants.add(new Entrant(
                    branch,
                    evaluator.evaluateChild(state.children[0], site),
                    evaluator.evaluateTimedChild(state.children[0], site),
                    start));
        }
    }

    /**
     * Of the first {@code minSuccess + n} branches, n path faults leave {@code minSuccess} alone. Unless shared faults make one of those
     * fail, the race ends no later than they do.
     */
    private Delay[] computeDuration() {
        Durations durations = evaluator.durations;
        Delay[] all = entrants.stream().map(this::getEnd).reduce(durations::joinSpans).orElseThrow();
        List<Durations.Alternative> alternatives = new ArrayList<>();
        for (int count = 0; count < all.length; count++) {
            Cuts failure = Cuts.FREE;
            if (kind.minSuccess() + count <= entrants.size()) {
                List<Entrant> first = entrants.subList(0, kind.minSuccess() + count);
                Delay end = first.stream().map(this::getEnd).reduce(durations::joinSpans).orElseThrow()[0];
                alternatives.add(new Durations.Alternative(end, count, Cuts.FREE, Cuts.FREE));
                failure = first.stream()
                        .map(entrant -> findFailure(entrant.span).filter(cut -> cut.pathFaultCount() == 0))
                        .reduce(Cuts.IMPOSSIBLE, Cuts::union);
            }
            alternatives.add(new Durations.Alternative(all[count], count, failure, Cuts.FREE));
        }
        return durations.unionAlternatives(alternatives);
    }

    private Delay[] getEnd(Entrant entrant) {
        return Durations.addTime(entrant.span.duration(), entrant.declaration.offsetMs());
    }

    /** Returns the condition for at least {@code minCount} of {@code conditions}, which are those of different spans. */
    private Cuts requireAtLeast(int minCount, List<Cuts> conditions) {
        Cuts[] conditionsByCount = new Cuts[Math.max(0, minCount) + 1];
        Arrays.fill(conditionsByCount, Cuts.IMPOSSIBLE);
        conditionsByCount[0] = Cuts.FREE;
        for (Cuts condition : conditions) {
            for (int count = minCount; count > 0; count--) {
                conditionsByCount[count] =
                        conditionsByCount[count].union(budget.combine(conditionsByCount[count - 1], condition));
            }
        }
        return conditionsByCount[conditionsByCount.length - 1];
    }

    private Cuts findFailure(Span span) {
        Cuts failure = Cuts.IMPOSSIBLE;
        for (Int2ObjectMap.Entry<Cuts> entry : span.results().int2ObjectEntrySet()) {
            failure = isSuccess(entry.getIntKey()) || entry.getIntKey() == Derivation.UNKNOWN ? failure : failure.union(entry.getValue());
        }
        return failure;
    }

    private boolean isSuccess(int result) {
        return result != Derivation.UNKNOWN && kind.successes().contains(resultTable.getName(result));
    }
}
