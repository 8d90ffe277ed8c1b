package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Assumptions;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.CounterUse;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ForcedTests;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.Choices;
import org.ldfi.solver.guarded.bounds.TestResult;

/** Compares a spurious counterexample with the derived runs of the injected faults, to choose a {@link Refinement}. */
final class RefinementChooser {
    /** The cost of tracking a second counter, in sets times spans, and the factor for each further one. */
    private static final double SECOND_COUNTER_COST = 2e5;

    private static final double FURTHER_COUNTER_FACTOR = 10;
    private static final int MAX_HIDDEN_FAULTS = 100;
    private static final int MAX_SAMPLED_CLASSES = 24;

    private final Workspace workspace;
    private final ForcedTests forcedTests;
    private final BitSet classes;
    private final int budget;

    /** The tests that are true somewhere in the run of some sampled class. */
    private final Set<Child.CounterTest> trueTests = new HashSet<>();

    RefinementChooser(Workspace workspace, BitSet classes, int budget) {
        this.workspace = workspace;
        this.classes = classes;
        this.budget = budget;
        forcedTests = workspace.scenario.getForcedTests();
        int[] classIndexes = classes.stream().toArray();
        int sampleCount = Math.min(MAX_SAMPLED_CLASSES, classIndexes.length);
        for (int index = 0; index < sampleCount; index++) {
            workspace
                    .deriveRun(classIndexes[index * classIndexes.length / sampleCount])
                    .collectTrueTests(trueTests);
        }
    }

    Refinement chooseRefinement(Bound counterexample, CounterexampleFinder finder, boolean allowsAssumptions) {
        for (Assumptions step : Assumptions.listSteps(forcedTests.getAssumptions())) {
            if (step.tests().stream().anyMatch(trueTests::contains)) {
                // The injected set violates the step and passes, so the search goes on as it was before that step.
                return new Refinement.Divide(List.of(new Refinement.Case(classes, step.parent())));
            }
        }
        List<TestResult> choices = workspace.resolveChoices(counterexample).assumptions();
        Refinement byFinalTest =
                allowsAssumptions && forcedTests.getWatchedCounter() == null ? refineFinalTest(choices) : null;
        if (byFinalTest != null) {
            return byFinalTest;
        }
        if (allowsAssumptions && workspace.canConstrainTests() && findTestToForce(choices) != null) {
            if (hasStricterConditionsWithSharedFault()) {
                return new Refinement.SeparatePathFaults();
            }

            return divideByTests(collectTests(counterexample, finder::findCounterexample, 0));
        }
        Counter counter = isTrackingCheaper() ? chooseCounter(choices) : null;
        if (counter != null) {
            return new Refinement.TrackCounter(counter);
        }
        return classes.cardinality() > 1 ? divideByClasses(workspace, classes, choices) : new Refinement.Enumerate();
    }

    /**
     * Assumes false the tests with which one counter meets the goal alone, or returns null if there is none. Each such
     * counter then gets a search of its own, so that their spurious counterexamples do not multiply.
     */
    Refinement.@Nullable Divide separateCounters(CounterexampleFinder finder) {
        Assumptions parent = forcedTests.getAssumptions();
        Supplier<@Nullable Bound> counterOnlyRuns = () -> finder.findCounterOnlyRun(trueTests);
        List<Child.CounterTest> tests = new ArrayList<>(collectTests(counterOnlyRuns.get(), counterOnlyRuns, 1));
        if (budget > 1) {
            forcedTests.setAssumptions(new Assumptions(parent, List.copyOf(tests), null));
            int excludedCount = workspace.scenario.getExcludedFaults().size();
            Supplier<@Nullable Bound> runs = () -> findSingleFaultRunWithTest(finder);
            tests.addAll(collectTests(runs.get(), runs, 1));
            workspace.scenario.truncateExclusions(excludedCount);
        }
        Set<Counter> closed = new HashSet<>();
        for (int index = 0; budget > 1 && index < tests.size(); index++) {
            if (closed.add(tests.get(index).counter)) {
                forcedTests.setAssumptions(new Assumptions(parent, List.copyOf(tests), tests.get(index).counter));
                tests.addAll(collectTests(counterOnlyRuns.get(), counterOnlyRuns, 1));
            }
        }
        forcedTests.setAssumptions(parent);
        return tests.isEmpty() ? null : divideByTests(List.copyOf(tests));
    }

    /** Excludes the faults that meet the goal alone, since their runs would hide the others. */
    private @Nullable Bound findSingleFaultRunWithTest(CounterexampleFinder finder) {
        for (int count = 0; count < MAX_HIDDEN_FAULTS; count++) {
            Bound run = finder.findSingleFaultRun();
            if (run == null || run.getCost() == 0) {
                return run;
            }
            Choices choices = workspace.resolveChoices(run);
            if (findTestToForce(choices.assumptions()) != null && choices.countReachedCounters() == 1) {
                return run;
            }
            WitnessPath.unionFaults(choices.pathFaults(), choices.sharedFaults())
                    .intStream()
                    .filter(workspace.scenario::isUndecided)
                    .forEach(workspace.scenario::excludeFault);
        }
        return null;
    }

    /**
     * Assumes false the tests of the cheapest counterexamples that need one counter and fewer faults than the budget, or
     * returns null if there is none. The spare faults would otherwise combine each such counterexample with all others.
     */
    Refinement.@Nullable Divide separateCounters(Bound counterexample, CounterexampleFinder finder) {
        List<Child.CounterTest> tests =
                collectTests(counterexample, finder::findCounterexample, counterexample.getCost());
        return tests.isEmpty() ? null : divideByTests(tests);
    }

    private boolean hasStricterConditionsWithSharedFault() {
        int limit = workspace.getPathFaultLimit(budget);
        return limit == workspace.countInjectedPathFaults() + budget
                && workspace.getConditions(limit) != workspace.getConditions(limit - 1)
                && !workspace.listUndecidedSharedFaults().isEmpty();
    }

    /** Forces tests until no counterexample within {@code maxCost} rests on one, and returns those that are needed. */
    private List<Child.CounterTest> collectTests(
            @Nullable Bound first, Supplier<@Nullable Bound> counterexamples, int maxCost) {
        Assumptions parent = forcedTests.getAssumptions();
        List<Child.CounterTest> tests = new ArrayList<>();
        Bound bound = first;
        for (; bound != null && bound.getCost() <= maxCost; bound = counterexamples.get()) {
            Choices choices = workspace.resolveChoices(bound);
            Child.CounterTest test = findTestToForce(choices.assumptions());
            if (test == null || (bound.getCost() > 0 && choices.countReachedCounters() > 1)) {
                break;
            }
            tests.add(test);
            forcedTests.setAssumptions(new Assumptions(parent, List.copyOf(tests), null));
        }
        // A witness may hold true tests that it does not need, and harmless sets would violate those.
        boolean isRefuted = bound == null || bound.getCost() > maxCost;
        for (Child.CounterTest test : isRefuted && tests.size() > 1
                ? List.copyOf(tests.subList(0, tests.size() - 1))
                : List.<Child.CounterTest>of()) {
            tests.remove(test);
            forcedTests.setAssumptions(new Assumptions(parent, List.copyOf(tests), null));
            Bound restored = counterexamples.get();
            if (restored != null && restored.getCost() <= maxCost) {
                tests.add(test);
            }
        }
        forcedTests.setAssumptions(parent);
        return List.copyOf(tests);
    }

    private Refinement.Divide divideByTests(List<Child.CounterTest> tests) {
        Assumptions step = new Assumptions(forcedTests.getAssumptions(), tests, null);
        return new Refinement.Divide(Stream.concat(step.listObligations().stream(), Stream.of(step))
                .map(assumptions -> new Refinement.Case(classes, assumptions))
                .toList());
    }

    /**
     * Returns a true test of {@code choices} whose counter has the fewest tests, since few sets will violate it. A final
     * test sees later additions too, so the argument of {@link Assumptions} does not hold for it.
     */
    private Child.@Nullable CounterTest findTestToForce(List<TestResult> choices) {
        Child.CounterTest best = null;
        for (TestResult choice : choices) {
            if (choice.result()
                    && choice.test() instanceof Child.CounterTest test
                    && isForceable(test)
                    && (best == null || test.counter.getTestCount() < best.counter.getTestCount())) {
                best = test;
            }
        }
        return best;
    }

    private boolean isForceable(Child.CounterTest test) {
        return !test.isFinal && test.atLeast > 0 && !trueTests.contains(test);
    }

    /** Decides a final test whose result differs from the derived one, and then tracks its counter. Returns null if neither applies. */
    private @Nullable Refinement refineFinalTest(List<TestResult> choices) {
        Refinement refinement = null;
        for (TestResult choice : choices) {
            if (choice.test() instanceof Child.CounterTest test
                    && test.isFinal
                    && test.owner == workspace.graph.getRoot()
                    && choice.result() != trueTests.contains(test)
                    && !workspace.scenario.isOn(test.counter.variable)) {
                if (forcedTests.findFinalDecision(test) != null) {
                    return new Refinement.TrackCounter(test.counter);
                }
                refinement = new Refinement.DecideFinalTest(test, !choice.result());
            }
        }
        return refinement;
    }

    /** Returns the results of the counter tests in the derived run of the class that best fits {@code choices}. */
    private Set<TestResult> collectFacts(List<TestResult> choices) {
        Set<TestResult> facts = new LinkedHashSet<>();
        Derivation run = workspace.deriveRun(workspace.chooseClass(classes, choices));
        for (CounterUse use : CounterUse.listUses(run, workspace.scenario, workspace.graph.getCounters())) {
            if (use.child() instanceof Child.CounterTest) {
                facts.add(new TestResult(use.site(), use.child(), use.result()));
            }
        }
        return facts;
    }

    /** Compares one more tracked counter with deriving every superset. */
    private boolean isTrackingCheaper() {
        int trackedCount = workspace.scenario.getTrackedCount();
        return trackedCount == 0
                || SECOND_COUNTER_COST * Math.pow(FURTHER_COUNTER_FACTOR, trackedCount - 1.0)
                        < workspace.estimateSetCount(budget) * workspace.deriveRun(classes.nextSetBit(0)).spanCount;
    }

    /** Returns a counter to track, or null if the classes should be split or nothing is left to track. */
    private @Nullable Counter chooseCounter(List<TestResult> choices) {
        Set<TestResult> facts = collectFacts(choices);
        // A witness takes a test as true only if it needs to, but it takes every other test as false.
        Stream<TestResult> unsupported = choices.stream().filter(choice -> choice.result() && !facts.contains(choice));
        Stream<TestResult> contradicted = choices.stream()
                .filter(choice -> facts.contains(new TestResult(choice.site(), choice.test(), !choice.result())));
        Stream<TestResult> remaining = classes.cardinality() > 1 || forcedTests.getWatchedCounter() != null
                ? Stream.empty()
                : Stream.concat(choices.stream(), facts.stream());
        return Stream.of(unsupported, contradicted, remaining)
                .flatMap(Function.identity())
                .map(TestResult::test)
                .filter(Child.CounterTest.class::isInstance)
                .map(test -> ((Child.CounterTest) test).counter)
                .filter(counter -> !workspace.scenario.isOn(counter.variable))
                .findFirst()
                .orElse(null);
    }

    static Refinement.Divide divideByClasses(Workspace workspace, BitSet classes, List<TestResult> choices) {
        Assumptions assumptions = workspace.scenario.getForcedTests().getAssumptions();
        return new Refinement.Divide(ClassSplits.splitClasses(workspace, classes, choices).stream()
                .map(half -> new Refinement.Case(half, assumptions))
                .toList());
    }
}
