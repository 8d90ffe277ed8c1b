package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.CounterUse;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Site;
import org.ldfi.solver.guarded.bounds.TestResult;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Adds faults to a witness path until its counter tests give the assumed results: witness paths to earlier additions for a test that
 * should be true, and dropped requests above earlier additions for one that should be false. It is a bounded best-first
 * search over derived runs.
 */
final class CounterRepair {
    private static final int ADDITION_WITNESS_PATHS_PER_STEP = 4;
    private static final int MAX_REMOVALS_PER_STEP = 2;

    /** A step usually gains one addition, so a test that lacks more is left to the searches; journal/work-meter.md. */
    private static final int MAX_MISSING_ADDITIONS = 32;

    /**
     * A fault set whose run contradicts an assumption.
     *
     * @param distance estimates the faults that are still missing
     * @param timeMs the time of the first contradicting test; delaying it lets more additions pass it
     */
    private record Node(int distance, long timeMs, IntList faults, List<IntList> moves) {}

    private static final Comparator<Node> BEST_FIRST =
            Comparator.comparingInt(Node::distance).thenComparingLong(Node::timeMs);

    final int classIndex;

    private final Workspace workspace;
    private final Function<Counter, List<TimedPlan>> plannedAdditions;
    private final Job job;
    private final long hypothesisKey;
    private final Set<TestResult> assumptions;
    private final List<Counter> counters;

    /** The sites of the assumed counter tests, and those above them. */
    private final Set<Site> testedSites = new HashSet<>();

    private final long counterTestCount;
    private final PriorityQueue<Node> nodes = new PriorityQueue<>(BEST_FIRST);
    private final Set<IntSet> tried = new HashSet<>();
    private List<Derivation.Hypothesis> hypotheses = List.of();
    private boolean isInfeasible;

    CounterRepair(
            Workspace workspace,
            Function<Counter, List<TimedPlan>> plannedAdditions,
            Job job,
            long hypothesisKey,
            List<TestResult> assumptions) {
        this.workspace = workspace;
        this.plannedAdditions = plannedAdditions;
        this.job = job;
        this.hypothesisKey = hypothesisKey;
        this.assumptions = new HashSet<>(assumptions);
        classIndex = workspace.chooseClass(workspace.getAllClasses(), assumptions);
        counters = assumptions.stream()
                .filter(assumption -> assumption.test() instanceof Child.CounterTest)
                .map(assumption -> ((Child.CounterTest) assumption.test()).counter)
                .distinct()
                .toList();
        List<TestResult> tests = this.assumptions.stream()
                .filter(assumption -> assumption.test() instanceof Child.CounterTest)
                .toList();
        counterTestCount = tests.size();
        for (TestResult test : tests) {
            Site site = test.site();
            while (testedSites.add(site) && site != workspace.sites.getRoot()) {
                site = site.getParent();
            }
        }
        workspace.scenario.getMeter().addWork(assumptions.size());
    }

    /** Returns whether one of about {@code maxDerivationCount} supersets of {@code faults} reaches the hypothesis, and leaves it injected if so. */
    boolean injectWitness(IntList faults, int maxDerivationCount) {
        boolean reached = tryFaults(faults);
        while (!reached && hasUntriedMoves() && tried.size() < maxDerivationCount) {
            Node node = nodes.remove();
            reached = node.moves().stream().anyMatch(move -> tryFaults(WitnessPath.unionFaults(node.faults(), move)));
        }

        return reached;
    }

    /** Returns whether further derivations may succeed. */
    boolean hasUntriedMoves() {
        return !nodes.isEmpty() && !isInfeasible;
    }

    /** Returns the hypotheses that the injected witness is predicted to reach. */
    List<Derivation.Hypothesis> getHypotheses() {
        return hypotheses;
    }

    private boolean tryFaults(IntList faults) {
        workspace.scenario.replaceInjected(IntList.of());
        if (!faults.intStream().allMatch(workspace.scenario::isUndecided)
                || !(job.hasPacking() || workspace.isInScope(faults, job.getSize()))
                || !tried.add(new IntOpenHashSet(faults))) {
            return false;
        }
        workspace.scenario.replaceInjected(faults);
        Derivation run = workspace.predictRun(classIndex);
        hypotheses = run.listHypotheses();
        workspace.scenario.getMeter().addWork(faults.size() + hypotheses.size());
        if (hypotheses.stream().anyMatch(hypothesis -> hypothesis.key() == hypothesisKey)) {
            return true;
        }
        int agreedCount = 0;
        for (CounterUse use : CounterUse.listUses(run, workspace.scenario, counters, testedSites)) {
            if (assumptions.contains(new TestResult(use.site(), use.child(), !use.result()))) {
                addNode(faults, agreedCount, run, use);
                return false;
            }
            agreedCount += assumptions.contains(new TestResult(use.site(), use.child(), use.result())) ? 1 : 0;
        }
        // With every test as assumed, something other than the counters keeps the witness path from its hypothesis.
        isInfeasible |= agreedCount == counterTestCount;
        return false;
    }

    private void addNode(IntList faults, int agreedCount, Derivation run, CounterUse contradicting) {
        Child.CounterTest test = (Child.CounterTest) contradicting.child();
        long beforeMs = test.isFinal ? Derivation.NEVER_MS : contradicting.timeMs();
        List<CounterUse> uses =
                CounterUse.listUses(run, workspace.scenario, contradicting.result() ? counters : List.of(test.counter));
        List<CounterUse> additions = uses.stream()
                .filter(use -> use.child() instanceof Child.CounterAdd add
                        && add.counter == test.counter
                        && use.timeMs() < beforeMs)
                .toList();
        List<IntList> moves = new ArrayList<>();
        if (contradicting.result()) {
            // No dropped request removes the additions of the witness path's own handler.
            isInfeasible |= additions.stream()
                            .filter(addition -> addition.site() == contradicting.site())
                            .count()
                    >= test.atLeast;
            additions.stream()
                    .filter(addition -> !addition.site().contains(contradicting.site()))
                    .limit(Math.min(test.atLeast, MAX_REMOVALS_PER_STEP))
                    .flatMap(addition -> Stream.iterate(
                            addition.site(), site -> !site.contains(contradicting.site()), Site::getParent))
                    .forEach(site -> moves.add(IntList.of(site.getFault(Site.REQUEST))));
        } else if (test.atLeast - additions.size() <= MAX_MISSING_ADDITIONS) {
            plannedAdditions.apply(test.counter).stream()
                    .filter(addition -> addition.timeMs() < beforeMs)
                    .map(TimedPlan::faults)
                    .filter(move -> !faults.containsAll(move))
                    .limit(ADDITION_WITNESS_PATHS_PER_STEP)
                    .forEach(moves::add);
        }
        // An earlier true test would add to the counter once the additions before it are gone, so it counts too.
        long distance = contradicting.result()
                ? uses.stream()
                        .filter(use -> use.timeMs() < beforeMs
                                && use.site() != contradicting.site()
                                && (use.result() || use.child() instanceof Child.CounterAdd))
                        .count()
                : test.atLeast - additions.size();

        if (!moves.isEmpty()) {
            nodes.add(new Node((int) distance - test.atLeast * agreedCount, beforeMs, faults, moves));
        }
    }
}
