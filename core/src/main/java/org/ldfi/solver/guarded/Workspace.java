package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Deriver;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.model.Fault;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.BoundEvaluator;
import org.ldfi.solver.guarded.bounds.Choices;
import org.ldfi.solver.guarded.bounds.ConditionAnalysis;
import org.ldfi.solver.guarded.bounds.TestConditions;
import org.ldfi.solver.guarded.bounds.TestResult;
import org.ldfi.solver.guarded.family.FamilySearch;
import org.ldfi.solver.guarded.family.Program;
import org.ldfi.solver.guarded.proto.Job;

/** What one job needs to evaluate fault sets in one domain. Request classes are named by their index in the domain. */
final class Workspace {
    /** What is known about the injected faults for one class. */
    enum Status {
        PASS,
        /** It derives failure, or ran and gave incomplete evidence. */
        FAIL,
        UNDETERMINED
    }

    /** About 10 CPU seconds for the bounds of one rule. The work counts each combination, and so limits their memory too. */
    private static final long MAX_RULE_WORK = 50_000_000;

    final SearchOptions options;
    final Lineage.Domain domain;
    final LineageGraph graph;
    final GraphCache cache;
    final Scenario scenario;
    final SiteTree sites;
    final BoundEvaluator evaluator;
    final IncompleteRuns incompleteRuns;
    final SubsetStatuses subsets;
    final MidRunCrashAssumptions midRunCrashes;
    final RequestGroups requestGroups;
    final boolean allowsBounds;
    /** The current node leaves the sets with more path faults to another node. */
    int maxPathFaultCount = Integer.MAX_VALUE;

    private final Deriver deriver;
    private final Deriver predictor;

    private final List<long[]> attributesByClass = new ArrayList<>();
    private @Nullable FamilySearch familySearch;

    Workspace(
            SearchOptions options,
            RequestGroups requestGroups,
            Lineage.Domain domain,
            GraphCache cache,
            boolean allowsBounds) {
        this.cache = cache;
        this.allowsBounds = allowsBounds;
        this.requestGroups = requestGroups;
        this.options = options;
        this.domain = domain;
        graph = domain.graph();
        scenario = new Scenario(graph, options.filter());
        sites = scenario.getSites();
        evaluator = new BoundEvaluator(scenario, options.requests(), cache::getBounds);
        midRunCrashes = new MidRunCrashAssumptions(scenario);
        subsets = new SubsetStatuses(this);
        deriver = new Deriver(scenario, Deriver.AtHypothesis.STOP, cache.derivedRuns);
        predictor = new Deriver(scenario, Deriver.AtHypothesis.GUESS, cache.predictedRuns);
        for (int classIndex = 0; classIndex < domain.classes().size(); classIndex++) {
            attributesByClass.add(scenario.evaluateAttributes(options.requests().get(getRequestIndex(classIndex))));
        }
        incompleteRuns = new IncompleteRuns(this);
        incompleteRuns.loadRuns();
    }

    /** Returns a workspace for the same domain, with no decision and no goal. */
    Workspace createSibling(boolean siblingUsesBounds) {
        return new Workspace(options, requestGroups, domain, cache, siblingUsesBounds);
    }

    /**
     * Visits the rules whose bounds all jobs share. Each job of a batch starts at another rule, so that the jobs in one
     * process divide the work of filling the cache.
     */
    void visitSharedRules(Job job, BiConsumer<Rule, Site> visitor) {
        if (!sites.isUniform()) {
            return;
        }
        selectClasses(getAllClasses());
        List<Rule> rules = graph.getRules();
        Site site = sites.createSecondRoot();
        long offset =
                (long) rules.size() * job.getRules().getIndex() / job.getRules().getCount();
        for (int index = rules.size() - 1; index >= 0; index--) {
            Rule rule = rules.get((int) ((offset + index) % rules.size()));
            if (scenario.hashDecisions(rule, site, 0) == 0) {
                runSharedWork(() -> visitor.accept(rule, site));
            }
        }
    }

    /**
     * Runs the work on one rule whose result all jobs share.
     *
     * @throws BoundsTooLargeException if it exceeds {@link #MAX_RULE_WORK}
     */
    void runSharedWork(Runnable work) {
        WorkMeter meter = scenario.getMeter();
        if (!meter.runUncounted(() -> evaluator.runWithinLimit(MAX_RULE_WORK, work))) {
            throw new BoundsTooLargeException("the work of one rule exceeds " + MAX_RULE_WORK);
        }
    }

    /** Returns whether the family search covers the sets of {@code size} faults. */
    boolean supportsFamilies(int size) {
        return Program.isSupported(graph, size);
    }

    /** Runs a search with the bounds. Returns false if it has passed {@code job}'s trial, so that the family search should replace it. */
    boolean runTrial(Job job, Runnable search) {
        boolean isLimited = job.getMaxTrialWork() > 0 && supportsFamilies(job.getSize());
        // The trial is that of the whole batch, which waits for its slowest job. One of several parts gets half of it.
        long maxWork = job.getMaxTrialWork() / (job.getRules().getCount() > 1 ? 2 : 1);
        return scenario.getMeter().runWithinLimit(isLimited ? maxWork : Long.MAX_VALUE, search);
    }

    Program getProgram() {
        return cache.getProgram(
                domain.index(),
                () -> new Program(
                        graph,
                        domain.exports(),
                        options.filter(),
                        options.maxCrashes(),
                        getAllClasses().stream()
                                .mapToObj(each -> options.requests().get(getRequestIndex(each)))
                                .toList()));
    }

    /** Returns this workspace's search, whose evaluations last from job to job. */
    FamilySearch getFamilySearch() {
        if (familySearch == null) {
            familySearch = new FamilySearch(getProgram(), scenario.getMeter());
        }
        return familySearch;
    }

    /** Returns the classes whose first request is in {@code requests}. */
    BitSet listClasses(BitSet requests) {
        BitSet classes = new BitSet();
        for (int classIndex = 0; classIndex < attributesByClass.size(); classIndex++) {
            classes.set(classIndex, requests.get(getRequestIndex(classIndex)));
        }
        return classes;
    }

    /** Returns false if the searches of {@code job} enumerate fault sets instead. */
    boolean usesBounds(Job job) {
        return allowsBounds && !job.getEnumerates();
    }

    /** Returns the request that stands for a class in experiments. */
    int getRequestIndex(int classIndex) {
        return domain.classes().get(classIndex).nextSetBit(0);
    }

    BitSet listRequests(BitSet classes) {
        BitSet requests = new BitSet();
        classes.stream().mapToObj(domain.classes()::get).forEach(requests::or);
        return requests;
    }

    int findClass(int requestIndex) {
        int classIndex = 0;
        while (!domain.classes().get(classIndex).get(requestIndex)) {
            classIndex++;
        }
        return classIndex;
    }

    BitSet getAllClasses() {
        BitSet classes = new BitSet();
        classes.set(0, attributesByClass.size());
        return classes;
    }

    boolean hasAttribute(int classIndex, int variable) {
        return Bits.get(attributesByClass.get(classIndex), variable);
    }

    /**
     * Returns the first of {@code classes} that agrees with the most true attribute assumptions, and then with the most false ones. The bounds
     * assume that a test is false wherever its result does not matter, so a true one is needed.
     */
    int chooseClass(BitSet classes, List<TestResult> assumptions) {
        long[] trueTests = graph.createVariableSet();
        long[] falseTests = graph.createVariableSet();
        for (TestResult assumption : assumptions) {
            if (assumption.test() instanceof Child.AttributeTest test) {
                Bits.set(assumption.result() ? trueTests : falseTests, test.variable, true);
            }
        }
        int bestClass = -1;
        int bestScore = Integer.MIN_VALUE;
        for (int classIndex = classes.nextSetBit(0); classIndex >= 0; classIndex = classes.nextSetBit(classIndex + 1)) {
            long[] attributes = attributesByClass.get(classIndex);
            int score = (assumptions.size() + 1) * Bits.countCommon(attributes, trueTests)
                    - Bits.countCommon(attributes, falseTests);
            if (score > bestScore) {
                bestClass = classIndex;
                bestScore = score;
            }
        }
        return bestClass;
    }

    /** Makes the bounds cover each of {@code classes}. */
    void selectClasses(BitSet classes) {
        scenario.setAttributes(classes.stream().mapToObj(attributesByClass::get).toList());
    }

    /** Returns the bounds of the whole run with at most {@code budget} further faults. */
    Bound[] boundRoot(int budget) {
        return evaluator.boundRule(graph.getRoot(), sites.getRoot(), 0, budget);
    }

    IntList listUndecidedSharedFaults() {
        return IntArrayList.toList(IntStream.range(0, graph.getVariables().size())
                .filter(variable ->
                        graph.getVariables().get(variable) instanceof Fault && scenario.isUndecided(variable)));
    }

    int countInjectedPathFaults() {
        return (int) scenario.getInjectedFaults()
                .intStream()
                .filter(fault -> fault < 0)
                .count();
    }

    /** Returns the most path faults that a set of the current node holds. */
    int getPathFaultLimit(int budget) {
        return Math.min(maxPathFaultCount, countInjectedPathFaults() + budget);
    }

    /** Returns whether tests may be forced or given conditions. A hypothesis in an opaque span may hide additions. */
    boolean canConstrainTests() {
        return !graph.hasOpaqueRule() && !graph.getCounterTests().isEmpty();
    }

    /** Returns the conditions for the sets with at most {@code pathFaultCount} path faults, or null if there are none. */
    @Nullable
    TestConditions getConditions(int pathFaultCount) {
        if (!canConstrainTests()) {
            return null;
        }
        return cache.getConditionAnalysis(() -> {
                    Workspace sibling = createSibling(true);
                    sibling.selectClasses(getAllClasses());
                    return new ConditionAnalysis(sibling.scenario, sibling.evaluator, options.maxFaults());
                })
                .getConditions(pathFaultCount);
    }

    /** Takes back every decision of a search. */
    void clearDecisions() {
        scenario.replaceInjected(IntList.of());
        scenario.truncateExclusions(0);
        List.copyOf(scenario.getTrackedCounters()).forEach(counter -> scenario.setTracked(counter, false));
        scenario.getForcedTests().setAssumptions(null);
        while (!scenario.getForcedTests().getFinalDecisions().isEmpty()) {
            scenario.getForcedTests().popFinalDecision();
        }
        midRunCrashes.replaceRequirements(List.of());
        maxPathFaultCount = Integer.MAX_VALUE;
    }

    Derivation deriveRun(int classIndex) {
        scenario.setAttributes(List.of(attributesByClass.get(classIndex)));
        deriver.selectHistory(classIndex);
        return deriver.deriveRun();
    }

    /** Returns whether the last derived run belongs to the search's current branch. */
    boolean agreesWithAssumedMidRunCrashes() {
        return midRunCrashes.agreesWith(deriver.getCrashedVariables());
    }

    /** Derives the run with a guess at each hypothesis, to learn which hypotheses it would probably reach. */
    Derivation predictRun(int classIndex) {
        scenario.setAttributes(List.of(attributesByClass.get(classIndex)));
        Derivation predicted = predictor.deriveRun();
        if (predicted.undetermined && graph.hasOpaqueRule()) {
            // A guess in an opaque span can support itself through a counter, although the real run needs none.
            Derivation derived = deriver.deriveRun();
            return derived.undetermined ? predicted : derived;
        }
        return predicted;
    }

    /** Predicts the run of {@code handler} for the first class, with no fault and no true counter test. */
    Derivation predictHandler(Rule handler) {
        scenario.setAttributes(List.of(attributesByClass.get(0)));
        return predictor.deriveHandler(handler);
    }

    Status getStatus(int classIndex, Derivation run) {
        if (run.isPass()) {
            return Status.PASS;
        }
        return !run.undetermined || incompleteRuns.contains(classIndex, scenario.getInjectedFaults())
                ? Status.FAIL
                : Status.UNDETERMINED;
    }

    /**
     * Returns whether a mid-run crash may truncate a child that an opaque span has abandoned. The run then cannot show that
     * child's duration, which only a run without the mid-run crash can teach.
     */
    boolean mayHideOpaqueChild(IntList faults) {
        return graph.hasOpaqueRule() && faults.intStream().anyMatch(SiteTree::isMidRunCrash);
    }

    /** Returns whether {@code rule} is the root, or runs after its first stage. Those stages usually deliver the evidence. */
    boolean followsRequest(Rule rule) {
        Rule root = graph.getRoot();
        if (rule == root || root.initialState == null) {
            return true;
        }
        Rule parent = rule.parents.get(0);
        // The rules that the first stage starts are linked, and so numbered, before all others.
        return parent == root ? rule.index > root.initialState.children.length : followsRequest(parent);
    }

    boolean isCrash(int fault) {
        return fault < 0
                ? SiteTree.isMidRunCrash(fault)
                : graph.findCrashCounter(fault) != null
                        || (graph.getVariables().get(fault) instanceof Fault value
                                && value.kind().isCrash());
    }

    int countCrashes(IntList faults) {
        return (int) faults.intStream().filter(this::isCrash).count();
    }

    boolean isInScope(IntList faults, int maxSize) {
        return faults.size() <= maxSize && countCrashes(faults) <= options.maxCrashes();
    }

    /** Returns the undecided faults that can change {@code run} at or below {@code top}, in the order of the run. */
    IntList listReachedFaults(Derivation run, Site top) {
        return ReachedFaults.listAll(scenario, run, top);
    }

    /** Estimates the number of sets of up to {@code budget} faults. */
    double estimateSetCount(int budget) {
        int faultCount = cache.getReachedFaultCount(() -> {
            Workspace fresh = createSibling(false);
            return fresh.listReachedFaults(fresh.deriveRun(0), fresh.sites.getRoot())
                    .size();
        });
        double setCount = 1;
        for (int size = 1; size <= budget; size++) {
            setCount *= Math.max(1.0, (double) faultCount / size);
        }
        return setCount;
    }

    /** Returns the choices of a counterexample's witness. */
    Choices resolveChoices(Bound counterexample) {
        return Choices.resolve(counterexample.getWitness(), sites.getRoot(), sites, false);
    }

    long getWorkCount() {
        return scenario.getMeter().getCount();
    }
}
