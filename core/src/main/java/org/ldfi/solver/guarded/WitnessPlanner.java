package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSelector;
import org.ldfi.solver.guarded.bounds.TestResult;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobKind;

/**
 * Finds witnesses for most hypotheses without a search: it tries the witness path that the bounds propose, and adds faults
 * until the counter tests on that witness path give the assumed results. {@link HypothesisGoal} handles what it misses.
 */
final class WitnessPlanner {
    private static final int MAX_MID_RUN_CRASH_RANKS = 8;
    private static final int MAX_REPEATED_ADDITIONS = 8;

    /** About one CPU second, after which a job repairs no more witnesses, and plans none of true counter tests. */
    private static final long MAX_COUNTER_WORK = 5_000_000;

    /** A job that only plans may spend this much on the witnesses of each of its packs, which is more than fit into it. */
    private static final long WORK_PER_PACK = 2_000_000;

    /** The derivations of one repair in each pass over the proposals. Few repairs succeed, and most of those within a few derivations. */
    private static final int[] DERIVATION_COUNTS = {1, 12, 60, 250};

    private final Workspace workspace;
    private final Job job;
    private final WitnessPathMap witnessPaths;

    private final WitnessPathResolver resolver;
    private final Map<Counter, List<TimedPlan>> additionsByCounter = new HashMap<>();

    /** The limit of each repair in the current pass. */
    private int maxDerivationCount;

    /** Whether that limit has stopped a repair of the current proposal. */
    private boolean hasStoppedRepair;

    private long maxWorkCount;

    WitnessPlanner(Workspace workspace, Job job, WitnessPathMap witnessPaths) {
        this.workspace = workspace;
        this.job = job;
        this.witnessPaths = witnessPaths;
        resolver = new WitnessPathResolver(workspace);
    }

    /** Jobs divide the searches by rule, so each first finds out which hypotheses of its rules the others have planned. */
    void markOtherWitnesses(CandidateSet candidates, Predicate<Rule> isSearched) {
        planWitnesses(
                candidates,
                proposal -> Parts.containsRule(job, proposal.rule())
                        && !Parts.containsHypothesis(job, proposal)
                        && isSearched.test(proposal.rule()));
    }

    void planWitnesses(CandidateSet candidates, Predicate<WitnessPathMap.Proposal> isSelected) {
        Map<Boolean, List<WitnessPathMap.Proposal>> proposalsByCheapness = witnessPaths.getProposals().stream()
                .filter(isSelected)
                .collect(Collectors.partitioningBy(
                        proposal -> proposal.witnessPath().isCheap()));
        maxWorkCount = job.getPlansOnly()
                ? workspace.getWorkCount()
                        + Math.max(
                                MAX_COUNTER_WORK,
                                WORK_PER_PACK * job.getPacking().getMaxPackCount())
                : Long.MAX_VALUE;
        List<WitnessPathMap.Proposal> pending =
                checkProposals(proposalsByCheapness.getOrDefault(true, List.of()), DERIVATION_COUNTS[0], candidates);
        maxWorkCount = workspace.getWorkCount() + MAX_COUNTER_WORK;
        // The proposals of true counter tests come last, because most are out of reach.
        pending.addAll(proposalsByCheapness.getOrDefault(false, List.of()));
        for (int pass = 1; pass < DERIVATION_COUNTS.length; pass++) {
            pending = checkProposals(pending, DERIVATION_COUNTS[pass], candidates);
        }
    }

    /** Returns those of {@code proposals} for which more than {@code derivationCount} derivations in a repair may find a witness. */
    private List<WitnessPathMap.Proposal> checkProposals(
            List<WitnessPathMap.Proposal> proposals, int derivationCount, CandidateSet candidates) {
        maxDerivationCount = derivationCount;
        List<WitnessPathMap.Proposal> pending = new ArrayList<>();
        for (WitnessPathMap.Proposal proposal : proposals) {
            if (workspace.getWorkCount() > maxWorkCount
                    || (job.getKind() == JobKind.PROVE
                            && !candidates.getCandidates().isEmpty())) {
                return new ArrayList<>();
            } else if (candidates.needsWitness(proposal.hypothesisKey())) {
                hasStoppedRepair = false;
                CounterRepair witness = injectWitness(proposal.hypothesisKey(), proposal.witnessPath());
                if (witness != null) {
                    addWitness(proposal, witness, candidates);
                } else if (hasStoppedRepair) {
                    pending.add(proposal);
                }
            }
        }
        return pending;
    }

    private void addWitness(WitnessPathMap.Proposal proposal, CounterRepair witness, CandidateSet candidates) {
        long key = proposal.hypothesisKey();
        List<Derivation.Hypothesis> hypotheses = witness.getHypotheses();
        if (!candidates.isWorthRunning(witness.classIndex, hypotheses)) {
            return;
        }
        if (Parts.containsHypothesis(job, proposal)) {
            hypotheses.sort(Comparator.comparing(hypothesis -> hypothesis.key() != key));
            hypotheses.removeIf(
                    hypothesis -> !Parts.contains(job.getRules(), witnessPaths.getPartKey(hypothesis.key())));
            candidates.addInjected(witness.classIndex, hypotheses, findAnchor(proposal.witnessPath()));
        } else {
            candidates.markWitnessed(key);
            // The other job may reach its work limit first, and the size must not count as determined then.
            candidates.recordBlocking(witness.classIndex);
        }
    }

    /** Returns the innermost handler that {@code witnessPath} enters before its first fault. */
    private Rule findAnchor(WitnessPath witnessPath) {
        WitnessPath.HandlerWitnessPath caller = witnessPath.caller;
        while (caller != null && caller.witnessPath().cost > 0) {
            caller = caller.witnessPath().caller;
        }
        return caller == null ? workspace.graph.getRoot() : caller.rpc().handler.rule;
    }

    /** Returns the repair that has reached the hypothesis {@code key} and left its faults injected, or null. */
    private @Nullable CounterRepair injectWitness(long key, WitnessPath witnessPath) {
        Set<IntList> tried = new HashSet<>();
        for (WitnessPathResolver.Variant variant : listVariants(witnessPath)) {
            WitnessPathResolver.Plan plan = resolver.resolveWitnessPath(witnessPath, variant);
            CounterRepair witness = tried.add(plan.faults())
                    ? tryFaults(key, plan.faults(), plan.assumptions(), this::listAdditions)
                    : null;
            if (witness != null) {
                return witness;
            }
        }
        WitnessPathResolver.Plan plan = resolver.resolveWitnessPath(witnessPath, WitnessPathResolver.Variant.DIRECT);
        boolean mayUseMidRunCrashes = workspace.options.filter().kinds().contains(FaultKind.CRASH_DURING)
                && !plan.refusals().isEmpty();
        for (int rank = 0; mayUseMidRunCrashes && rank < MAX_MID_RUN_CRASH_RANKS; rank++) {
            int classIndex = workspace.chooseClass(workspace.getAllClasses(), plan.assumptions());
            IntList faults = MidRunCrashPlanner.replaceCrashes(workspace, classIndex, plan, rank);
            CounterRepair witness =
                    tried.add(faults) ? tryFaults(key, faults, plan.assumptions(), this::listAdditions) : null;
            if (witness != null) {
                return witness;
            }
        }
        return tryInRetries(key, witnessPath);
    }

    /** A service-wide fault usually ends the request, so a witness with one shares its run with few others. */
    private List<WitnessPathResolver.Variant> listVariants(WitnessPath witnessPath) {
        List<WitnessPathResolver.Variant> variants = new ArrayList<>(List.of(WitnessPathResolver.Variant.values()));
        if (job.hasPacking()
                && resolver.resolveWitnessPath(witnessPath, WitnessPathResolver.Variant.SHARED)
                        .faults()
                        .intStream()
                        .anyMatch(fault -> fault >= 0
                                && workspace.sites.toFault(fault).kind().getSelector() == FaultSelector.SERVICE)) {
            Collections.reverse(variants);
        }
        return variants;
    }

    /**
     * A test may come too early to see enough additions. In the last retry of an enclosing call it comes later, and each
     * earlier attempt can repeat the additions. The enclosing calls are used from the innermost one outward.
     */
    private @Nullable CounterRepair tryInRetries(long key, WitnessPath witnessPath) {
        TimedPlan target = resolver.resolveTimedPlan(witnessPath);
        Map<Counter, List<TimedPlan>> additions = new HashMap<>();
        for (TestResult assumption : target.assumptions()) {
            if (assumption.result() && assumption.test() instanceof Child.CounterTest test) {
                additions.computeIfAbsent(test.counter, counter -> new ArrayList<>(listAdditions(counter)));
            }
        }
        CounterRepair witness = null;
        for (WitnessPath.HandlerWitnessPath caller = witnessPath.caller;
                caller != null && !additions.isEmpty() && witness == null;
                caller = caller.witnessPath().caller) {
            TimedPlan first = resolver.resolveTimedPlan(caller.witnessPath());
            List<TimedPlan> retries = witnessPaths.getRetryWitnessPaths(caller.rpc().handler.rule).stream()
                    .filter(retry -> retry.timeMs > first.timeMs())
                    .map(resolver::resolveTimedPlan)
                    .toList();
            if (!retries.isEmpty()) {
                additions.values().forEach(plans -> repeatAdditions(plans, first, retries));
                target = target.moveInto(first, retries.get(retries.size() - 1), workspace.sites);
                witness = tryFaults(
                        key,
                        target.faults(),
                        target.assumptions(),
                        counter -> Objects.requireNonNullElseGet(additions.get(counter), () -> listAdditions(counter)));
            }
        }
        return witness;
    }

    private void repeatAdditions(List<TimedPlan> additions, TimedPlan first, List<TimedPlan> retries) {
        List<TimedPlan> enclosed = additions.stream()
                .filter(addition -> first.site().contains(addition.site()))
                .limit(MAX_REPEATED_ADDITIONS)
                .toList();
        for (TimedPlan retry : retries) {
            enclosed.forEach(addition -> additions.add(addition.moveInto(first, retry, workspace.sites)));
        }
        additions.sort(Comparator.comparingLong(TimedPlan::timeMs));
    }

    /** Returns plans for the additions to {@code counter}, earliest first. */
    private List<TimedPlan> listAdditions(Counter counter) {
        return additionsByCounter.computeIfAbsent(
                counter,
                absent -> witnessPaths.getAdditionWitnessPaths(counter).stream()
                        .map(resolver::resolveTimedPlan)
                        .toList());
    }

    private @Nullable CounterRepair tryFaults(
            long key, IntList faults, List<TestResult> assumptions, Function<Counter, List<TimedPlan>> additions) {
        if (workspace.getWorkCount() > maxWorkCount) {
            return null;
        }
        CounterRepair repair = new CounterRepair(workspace, additions, job, key, assumptions);
        if (repair.injectWitness(faults, maxDerivationCount)) {
            return repair;
        }
        hasStoppedRepair |= repair.hasUntriedMoves();
        return null;
    }
}
