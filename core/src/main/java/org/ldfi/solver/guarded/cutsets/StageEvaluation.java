package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;

/** One walk over the stages of a rule: forward for the conditions of its results, and backward for its duration. */
final class StageEvaluation {
    private final SpanEvaluator evaluator;
    private final Budget budget;
    private final ResultTable resultTable;
    private final Rule rule;
    private final Site site;
    private final List<Stage> stages;
    private final @Nullable Span[] spansByChild;

    /** By stage index, the condition for reaching it. */
    private final Cuts[] reaches;

    private final Int2ObjectMap<Cuts> results = new Int2ObjectArrayMap<>(4);
    private final List<Span.Join> joins = new ArrayList<>();

    StageEvaluation(SpanEvaluator evaluator, Rule rule, Site site) {
        this.evaluator = evaluator;
        this.rule = rule;
        this.site = site;
        budget = evaluator.budget;
        resultTable = evaluator.scenario.getGraph().getResults();
        stages = evaluator.getStages(rule);
        spansByChild = new Span[rule.children.size()];
        reaches = new Cuts[stages.size()];
        Arrays.fill(reaches, Cuts.IMPOSSIBLE);
    }

    Span evaluate() {
        Stage entry = stages.get(stages.size() - 1);
        enterStage(entry, Cuts.FREE);
        for (int index = entry.index; index >= 0; index--) {
            if (reaches[index].isPossible()) {
                visitStage(stages.get(index));
            }
        }
        Span timed = evaluator.findTimedRule(rule, site);
        Delay[] duration = timed == null ? computeDuration(entry) : timed.duration();
        return new Span(results, duration, new Span.Flow(rule, joins, stages.size()));
    }

    private boolean enterStage(Stage stage, Cuts condition) {
        if (stage.isEnd()) {
            Span.addResult(results, stage.result, condition);
        } else {
            reaches[stage.index] = reaches[stage.index].union(condition);
        }
        return condition.isPossible();
    }

    private void visitStage(Stage stage) {
        List<Span.Branch> branches = stage.children.stream()
                .map(child -> new Span.Branch(getSpan(child), null, Cuts.IMPOSSIBLE))
                .toList();
        List<Span.Edge> edges = branches.size() == 1 ? followChild(stage) : joinChildren(stage);
        // Only the runs up to a hypothesis matter, so the faults that lead to it need not be followed.
        edges.replaceAll(edge -> edge.target() == Stage.HYPOTHESIS && edge.condition().isPossible()
                ? new Span.Edge(edge.childResult(), Cuts.FREE, edge.target())
                : edge);
        edges.removeIf(edge -> !enterStage(edge.target(), budget.combine(reaches[stage.index], edge.condition())));
        joins.add(new Span.Join(stage.index, branches, edges));
    }

    private List<Span.Edge> followChild(Stage stage) {
        Child child = stage.children.get(0);
        List<Span.Edge> edges = new ArrayList<>();
        for (Int2ObjectMap.Entry<Cuts> entry : getSpan(child).results().int2ObjectEntrySet()) {
            int result = entry.getIntKey();
            Stage target = result == Derivation.UNKNOWN
                    ? Stage.HYPOTHESIS
                    : stage.getSuccessor(resultTable.getGuardTerm(child, result));
            edges.add(new Span.Edge(result, entry.getValue(), target));
        }
        return edges;
    }

    private List<Span.Edge> joinChildren(Stage stage) {
        Long2ObjectMap<Cuts> conditionsByGuard = new Long2ObjectLinkedOpenHashMap<>();
        conditionsByGuard.put(0, Cuts.FREE);
        Cuts unknown = Cuts.IMPOSSIBLE;
        for (Child child : stage.children) {
            Long2ObjectMap<Cuts> extended = new Long2ObjectLinkedOpenHashMap<>();
            for (Int2ObjectMap.Entry<Cuts> entry : getSpan(child).results().int2ObjectEntrySet()) {
                if (entry.getIntKey() == Derivation.UNKNOWN) {
                    unknown = unknown.union(entry.getValue());
                    continue;
                }
                long term = resultTable.getGuardTerm(child, entry.getIntKey());
                budget.meter().addWork(conditionsByGuard.size());
                for (Long2ObjectMap.Entry<Cuts> earlier : conditionsByGuard.long2ObjectEntrySet()) {
                    Cuts condition = budget.combine(earlier.getValue(), entry.getValue());
                    if (condition.isPossible()) {
                        extended.merge(earlier.getLongKey() + term, condition, Cuts::union);
                    }
                }
            }
            conditionsByGuard = extended;
        }
        Map<Stage, Cuts> conditionsByTarget = new LinkedHashMap<>(Map.of(Stage.HYPOTHESIS, unknown));
        for (Long2ObjectMap.Entry<Cuts> entry : conditionsByGuard.long2ObjectEntrySet()) {
            conditionsByTarget.merge(stage.getSuccessor(entry.getLongKey()), entry.getValue(), Cuts::union);
        }
        List<Span.Edge> edges = new ArrayList<>();
        conditionsByTarget.forEach((target, condition) -> edges.add(new Span.Edge(Span.Edge.ANY_RESULT, condition, target)));
        return edges;
    }

    /** A delay is charged at the last stage that causes it, where the fewest faults can be its cause. */
    private Delay[] computeDuration(Stage entry) {
        Durations durations = evaluator.durations;
        Delay[][] remainders = new Delay[stages.size()][];
        for (int position = joins.size() - 1; position >= 0; position--) {
            Span.Join join = joins.get(position);
            Delay[] stageDuration = stages.get(join.index()).children.stream()
                    .map(child -> Durations.addTime(getSpan(child).duration(), child.spec.offsetMs()))
                    .reduce(durations::joinSpans)
                    .orElseGet(() -> durations.createConstant(0));
            Map<Stage, Cuts> conditionsByTarget = new LinkedHashMap<>();
            join.edges().forEach(edge -> conditionsByTarget.merge(edge.target(), edge.condition(), Cuts::union));
            List<Durations.Alternative> alternatives = new ArrayList<>();
            conditionsByTarget.forEach((target, condition) -> addAlternatives(
                    stageDuration, condition, getRemainder(target, remainders), reaches[join.index()], alternatives));
            remainders[join.index()] = durations.unionAlternatives(alternatives);
        }
        return getRemainder(entry, remainders);
    }

    private Delay[] getRemainder(Stage stage, Delay[][] remainders) {
        return stage.isEnd() ? evaluator.durations.createConstant(stage.tailMs) : remainders[stage.index];
    }

    private static void addAlternatives(
            Delay[] stage, Cuts condition, Delay[] remainder, Cuts reach, List<Durations.Alternative> alternatives) {
        for (int stageCount = 0; stageCount < stage.length; stageCount++) {
            int maxCount = stageCount;
            Cuts affordable = condition.filter(cut -> cut.pathFaultCount() <= maxCount);
            for (int count = stageCount; count < stage.length && affordable.isPossible(); count++) {
                Delay delay = stage[stageCount].add(remainder[count - stageCount]);
                alternatives.add(new Durations.Alternative(delay, count, affordable, reach));
            }
        }
    }

    private Span getSpan(Child child) {
        Span span = spansByChild[child.index];
        if (span == null) {
            span = evaluator.evaluateChild(child, site);
            spansByChild[child.index] = span;
        }
        return span;
    }
}
