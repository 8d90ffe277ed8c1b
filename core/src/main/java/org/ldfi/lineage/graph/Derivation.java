package org.ldfi.lineage.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.LimitExceededException;

/** The run of one span as lineage derives it. It is immutable, and its times count from the span's start. */
public final class Derivation {
    /** The result of a span that waits for an unobserved alternative. */
    public static final int UNKNOWN = -1;
    /** A time after every event. */
    public static final long NEVER_MS = Long.MAX_VALUE / 4;

    /** Derivations share subtrees, so nested retries can describe a run that is exponentially larger than the heap. */
    private static final int MAX_HYPOTHESIS_COUNT = 10_000_000;

    private static final int MIN_READS_FOR_FLAT_ADDITIONS = 8;

    public static final Step[] NO_STEPS = {};
    private static final Counter[] NO_COUNTERS = {};

    static final Derivation TRUE = createLeaf(ResultTable.TRUE, 0);
    static final Derivation FALSE = createLeaf(ResultTable.FALSE, 0);

    /**
     * A child and its run.
     *
     * @param state the state that started the child, or null for a handler or an operand
     */
    public record Step(Child child, @Nullable State state, long startMs, Derivation run) {}

    /**
     * A combination of child results that nobody has observed.
     *
     * @param key as in {@link State#getHypothesisKey}
     */
    public record Hypothesis(long key, Rule rule, long timeMs) {}

    public final int result;
    public final long durationMs;
    public final Step[] steps;
    /** This span's own first hypothesis. */
    public final @Nullable Hypothesis hypothesis;
    /** The last state of a span that follows a rule. */
    public final @Nullable State finalState;
    /** Whether a hypothesis is reached in this span or below it. */
    public final boolean undetermined;

    /** The number of spans. An attempt that leads to a hypothesis counts twice, because it may be retried. */
    public final float spanCount;

    /** What an attempt adds to the {@link AttemptMeasures} as it starts. */
    final Child.CounterAdd[] ownAdditions;

    /** When the last span at or below this one ends, abandoned work included. */
    final long extentMs;

    /** Filters of the counters that are added to, tested, and tested as false, in this span or below it. */
    final long addFilter;

    final long testFilter;
    final long falseFilter;

    /** The counters that are tested as true in this span or below it. */
    final Counter[] trueCounters;

    /** The latest time of an addition that a false test in this span or below it would see. */
    final long lastVisibleMs;

    // Threads may race for these two. A lost update only repeats work, and a record is safe to publish through a race.
    private int readCount;
    private @Nullable Additions additions;

    Derivation(int result, long durationMs, Step[] steps, @Nullable Hypothesis hypothesis, @Nullable State finalState) {
        this(result, durationMs, steps, hypothesis, finalState, Child.CounterAdd.NONE);
    }

    private Derivation(
            int result,
            long durationMs,
            Step[] steps,
            @Nullable Hypothesis hypothesis,
            @Nullable State finalState,
            Child.CounterAdd[] ownAdditions) {
        this.ownAdditions = ownAdditions;
        this.result = result;
        this.durationMs = durationMs;
        this.steps = steps;
        this.hypothesis = hypothesis;
        this.finalState = finalState;
        boolean anyHypothesis = hypothesis != null;
        float count = 1;
        long lastEndMs = durationMs;
        long adds = 0;
        for (Child.CounterAdd addition : ownAdditions) {
            adds |= addition.counter.getFilterBit();
        }
        long tests = 0;
        long falseTests = 0;
        long visibleMs = -1;
        Counter[] reached = NO_COUNTERS;
        for (Step step : steps) {
            anyHypothesis |= step.run.undetermined;
            count += step.run.spanCount * (hypothesis != null && step.child instanceof Child.Rpc ? 2 : 1);
            // A refused request may arrive after its attempt has timed out.
            long latencyMs = step.child instanceof Child.Rpc rpc ? rpc.kind.latencyMs() : 0;
            lastEndMs = Math.max(lastEndMs, step.startMs + Math.max(latencyMs, step.run.extentMs));
            adds |= step.run.addFilter;
            tests |= step.run.testFilter;
            if (step.run.testFilter != 0) {
                falseTests |= step.run.falseFilter;
                visibleMs = Math.max(visibleMs, step.startMs + step.run.lastVisibleMs);
                reached = unionCounters(reached, step.run.trueCounters);
            }
            if (step.child instanceof Child.CounterAdd add) {
                adds |= add.counter.getFilterBit();
            } else if (step.child instanceof Child.CounterTest test) {
                tests |= test.counter.getFilterBit();
                if (step.run.result == ResultTable.TRUE) {
                    reached = unionCounters(reached, new Counter[] {test.counter});
                } else {
                    falseTests |= test.counter.getFilterBit();
                    visibleMs = Math.max(visibleMs, test.isFinal ? NEVER_MS : step.startMs - 1);
                }
            }
        }
        undetermined = anyHypothesis;
        spanCount = count;
        extentMs = Math.min(NEVER_MS, lastEndMs);
        addFilter = adds;
        testFilter = tests;
        falseFilter = falseTests;
        trueCounters = reached;
        lastVisibleMs = Math.min(NEVER_MS, visibleMs);
    }

    private static Counter[] unionCounters(Counter[] left, Counter[] right) {
        Counter[] union = left.length == 0 ? right : left;
        for (int index = 0; union != right && index < right.length; index++) {
            if (!Arrays.asList(union).contains(right[index])) {
                union = Arrays.copyOf(union, union.length + 1);
                union[union.length - 1] = right[index];
            }
        }
        return union;
    }

    Derivation withOwnAdditions(Child.CounterAdd[] newAdditions) {
        return newAdditions.length == 0
                ? this
                : new Derivation(result, durationMs, steps, hypothesis, finalState, newAdditions);
    }

    static Derivation createLeaf(int result, long durationMs) {
        return new Derivation(result, durationMs, NO_STEPS, null, null);
    }

    /** Returns the additions if they have been requested often enough to repay their copy, and otherwise null. */
    @Nullable
    Additions findFlatAdditions() {
        Additions flat = additions;
        if (flat == null && ++readCount >= MIN_READS_FOR_FLAT_ADDITIONS) {
            flat = Additions.of(this);
            additions = flat;
        }
        return flat;
    }

    /** Returns whether the span ends, so that it is neither a truncated span nor waiting for a hypothesis. */
    public boolean isEnded() {
        return result != UNKNOWN && result != ResultTable.CRASHED;
    }

    /** Returns when the last span at or below this one ends. A span that never ends counts up to its last known step. */
    public long measureExtentMs() {
        if (extentMs < NEVER_MS) {
            return extentMs;
        }
        long lastEndMs = isEnded() ? durationMs : 0;
        for (Step step : steps) {
            lastEndMs = Math.max(lastEndMs, step.startMs + step.run.measureExtentMs());
        }
        return lastEndMs;
    }

    /** Returns whether this root derives success from observed alternatives alone. */
    public boolean isPass() {
        return !undetermined && result == ResultTable.PASS;
    }

    /** Returns every hypothesis at or below this span, with its time counted from this span's start. */
    public List<Hypothesis> listHypotheses() {
        List<Hypothesis> hypotheses = new ArrayList<>();
        collectHypotheses(0, hypotheses);
        return hypotheses;
    }

    /** Returns whether a counter test at or below this span can see an addition that is made at {@code timeMs}. */
    public boolean hasCounterTestAfter(long timeMs) {
        return testFilter != 0
                && Arrays.stream(steps)
                        .anyMatch(step -> step.child instanceof Child.CounterTest test
                                ? test.isFinal || step.startMs > timeMs
                                : step.run.hasCounterTestAfter(timeMs - step.startMs));
    }

    /** Adds to {@code tests} those that are true at or below this span. */
    public void collectTrueTests(Set<Child.CounterTest> tests) {
        for (Step step : steps) {
            if (step.child instanceof Child.CounterTest test && step.run.result == ResultTable.TRUE) {
                tests.add(test);
            } else if (step.run.trueCounters.length > 0) {
                step.run.collectTrueTests(tests);
            }
        }
    }

    private void collectHypotheses(long startMs, List<Hypothesis> hypotheses) {
        for (Step step : steps) {
            if (step.run.undetermined) {
                step.run.collectHypotheses(startMs + step.startMs, hypotheses);
            }
        }
        if (hypothesis != null) {
            if (hypotheses.size() == MAX_HYPOTHESIS_COUNT) {
                throw new LimitExceededException("a derived run exceeds the limit of " + MAX_HYPOTHESIS_COUNT
                        + " unobserved alternatives, because nested retries multiply the number of attempts");
            }
            hypotheses.add(new Hypothesis(hypothesis.key, hypothesis.rule, startMs + hypothesis.timeMs));
        }
    }
}
