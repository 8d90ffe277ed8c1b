package org.ldfi.mesh.service;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Rule;
import org.ldfi.mesh.Step;
import org.ldfi.model.SpanKind;

/**
 * Compiles the steps of one endpoint, or of the client, and so decides the shape of the span tree. The search must
 * observe every reachable combination of child results at each span, so the shape keeps those combinations few.
 */
final class PlanCompiler {
    private static final String BRANCH_GROUP = "branches";
    private static final String CONDITION_NAME = "(when)";

    private final Function<String, Counter> counters;
    private final List<CallPlan> calls = new ArrayList<>();
    private final Set<String> testedAttributes = new HashSet<>();

    PlanCompiler(Function<String, Counter> counters) {
        this.counters = counters;
    }

    Set<String> getTestedAttributes() {
        return Set.copyOf(testedAttributes);
    }

    List<CallPlan> getCalls() {
        return List.copyOf(calls);
    }

    /** The steps that a rule names are the handler's children; the ranges between them are binary trees. */
    SequencePlan compileHandler(Mesh.Endpoint endpoint) {
        List<Step> steps = endpoint.steps();
        List<Plan> children = new ArrayList<>();
        int rangeStart = 0;
        for (int index = 0; index < steps.size(); index++) {
            if (isNamedByRule(steps.get(index), endpoint.rules())) {
                addRange(children, steps, rangeStart, index);
                addRange(children, steps, index, index + 1);
                rangeStart = index + 1;
            }
        }
        if (rangeStart == 0) {
            addHalves(children, steps, 0, steps.size());
        } else {
            addRange(children, steps, rangeStart, steps.size());
        }
        return new SequencePlan(
                Plan.Header.of("handler"), endpoint.latencyMs(), children, RuleTable.of(endpoint.rules(), children));
    }

    private void addHalves(List<Plan> plans, List<Step> steps, int from, int to) {
        int middle = (from + to + 1) / 2;
        addRange(plans, steps, from, middle);
        addRange(plans, steps, middle, to);
    }

    private void addRange(List<Plan> plans, List<Step> steps, int from, int to) {
        if (to - from == 1) {
            plans.add(compileStep(steps.get(from), getDefaultName(from), null));
        } else if (to > from) {
            List<Plan> halves = new ArrayList<>();
            addHalves(halves, steps, from, to);
            Plan.Header header = Plan.Header.of("(steps-" + from + "-" + (to - 1) + ")");
            plans.add(new SequencePlan(header, 0, halves, RuleTable.EMPTY));
        }
    }

    static String getDefaultName(int stepIndex) {
        return "(step-" + stepIndex + ")";
    }

    Plan compileStep(Step step, String defaultName, @Nullable String group) {
        String name = Objects.requireNonNullElse(step.name(), defaultName);
        Plan.Header header = new Plan.Header(name, group, step.resultMap());
        Condition when = step.when();
        Integer deadlineMs = step.deadlineMs();
        Step fallback = step.fallback();
        if (when == null && deadlineMs == null && fallback == null && isInlined(step.action())) {
            return compileBody(header, name, step.action());
        }
        Plan body = compileBody(Plan.Header.of("(body)"), name, step.action());
        if (step.action() instanceof Action.Call call && call.bulkhead() != null) {
            body = new BulkheadPlan(call.bulkhead(), name, body);
        }
        return new StepPlan(
                header,
                when == null ? null : compileCondition(when),
                deadlineMs == null ? body : new DeadlinePlan(deadlineMs, body),
                fallback == null ? null : compileStep(fallback, "(fallback)", null),
                step.fallbackOn());
    }

    /** Returns whether a step that has only a body and a result map is one span. */
    private static boolean isInlined(Action action) {
        return action instanceof Action.Call call
                ? call.hedgeDelayMs() == null && call.bulkhead() == null
                : action instanceof Action.Increment;
    }

    private Plan compileBody(Plan.Header header, String stepName, Action action) {
        if (action instanceof Action.Call call) {
            CallPlan plan = new CallPlan(header, stepName, call, calls.size(), counters);
            calls.add(plan);
            Integer hedgeDelayMs = call.hedgeDelayMs();
            return hedgeDelayMs == null
                    ? plan
                    : new RacePlan(header, plan.getAttempts(), hedgeDelayMs, call.retryOn(), 1, null);
        }
        if (action instanceof Action.Parallel parallel) {
            List<Plan> branches = new ArrayList<>();
            for (Step branch : parallel.branches()) {
                String group = parallel.isRace() || isNamedByRule(branch, parallel.rules()) ? null : BRANCH_GROUP;
                branches.add(compileStep(branch, getDefaultName(branches.size()), group));
            }
            return parallel.isRace()
                    ? new RacePlan(header, branches, 0, Result.FAILURES, parallel.minSuccess(), Result.ERROR)
                    : new JoinPlan(header, branches, parallel.minSuccess(), RuleTable.of(parallel.rules(), branches));
        }
        return new IncrementPlan(header, counters.apply(((Action.Increment) action).counter()));
    }

    private Predicate<Activity> compileCondition(Condition condition) {
        if (condition instanceof Condition.AttributeIn attributeIn) {
            testedAttributes.add(attributeIn.attribute());
            SpanKind.AttributeTest kind = new SpanKind.AttributeTest(attributeIn.attribute(), attributeIn.values());
            return activity -> activity.recordTest(
                    CONDITION_NAME,
                    kind,
                    activity.network.getTimeMs(),
                    kind.matches(activity.scope.host().getRequest()));
        }
        Condition.CounterComparison comparison = (Condition.CounterComparison) condition;
        Counter.Test test = counters.apply(comparison.counter()).createTest(comparison.threshold(), false);
        return activity -> activity.testCounter(CONDITION_NAME, test) != comparison.isBelow();
    }

    private static boolean isNamedByRule(Step step, List<Rule> rules) {
        String name = step.name();
        return name != null && rules.stream().anyMatch(rule -> rule.conditions().containsKey(name));
    }
}
