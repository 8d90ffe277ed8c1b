package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.BoundEvaluator;
import org.ldfi.solver.guarded.bounds.Choices;
import org.ldfi.solver.guarded.bounds.Witness;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.Part;

/**
 * Finds witnesses for most hypotheses without a search: the cheapest way to start a rule, joined with the cheapest way
 * to the hypothesis inside it. It may miss some, which {@link HypothesisGoal} then finds.
 */
final class WitnessPlanner {
    /** A way to start a rule. */
    private record Entry(
            Rule rule, Site site, long context, IntList faults, List<Witness.Assumption> assumptions, int cost) {}

    private record Proposal(long hypothesisKey, Entry entry) {}

    /** An assumed counter threshold takes further faults that the witness does not name. */
    private static final int ASSUMPTION_COST = 16;

    private final Workspace workspace;
    private final Job job;
    private final PriorityQueue<Entry> entries = new PriorityQueue<>(Comparator.comparingInt(Entry::cost));
    private final LongSet visited = new LongOpenHashSet();
    private final List<Proposal> proposals = new ArrayList<>();

    private WitnessPlanner(Workspace workspace, Job job) {
        this.workspace = workspace;
        this.job = job;
    }

    /**
     * Jobs divide the witnesses by hypothesis, so that the combinations of one large rule spread over all their packs.
     * They divide the searches by rule, so each job also checks the other witnesses of its own rules.
     */
    static void planWitnesses(Workspace workspace, Job job, CandidateSet candidates) {
        WitnessPlanner planner = new WitnessPlanner(workspace, job);
        planner.collectProposals();
        planner.proposals.sort(
                Comparator.comparingInt(proposal -> proposal.entry().faults().size()));
        for (Proposal proposal : planner.proposals) {
            if (candidates.needsWitness(proposal.hypothesisKey())) {
                planner.checkProposal(proposal, candidates);
            }
        }
    }

    static boolean contains(Part part, long key) {
        return Math.floorMod(key, part.getCount()) == part.getIndex();
    }

    private void collectProposals() {
        workspace.scenario.replaceInjected(IntList.of());
        workspace.selectClasses(workspace.getAllClasses());
        entries.add(new Entry(workspace.graph.getRoot(), workspace.sites.getRoot(), 0, IntList.of(), List.of(), 0));
        while (!entries.isEmpty()) {
            Entry entry = entries.poll();
            if (visited.add(getVisitKey(entry.rule(), entry.context()))) {
                inspectRule(entry);
            }
        }
    }

    private static long getVisitKey(Rule rule, long context) {
        return rule.contextual ? Keys.combine(rule.key, context) : rule.key;
    }

    private void inspectRule(Entry entry) {
        int[] cheapestCosts = new int[entry.rule().children.size()];
        Arrays.fill(cheapestCosts, Integer.MAX_VALUE);
        workspace.evaluator.inspectRule(
                entry.rule(), entry.site(), entry.context(), job.getSize(), new BoundEvaluator.Listener() {
                    @Override
                    public void onChild(Child child, long context, Bound[] prefix) {
                        Bound cheapest = findCheapest(prefix);
                        if (entry.rule().contextual || getCost(cheapest) < cheapestCosts[child.index]) {
                            cheapestCosts[child.index] = getCost(cheapest);
                            addEntries(child, context, extendEntry(entry, cheapest));
                        }
                    }

                    @Override
                    public void onHypothesis(long key, Bound[] bounds) {
                        if (contains(job.getRules(), key) || contains(job.getRules(), entry.rule().key)) {
                            Entry witness = extendEntry(entry, findCheapest(bounds));
                            if (isInScope(witness.faults())) {
                                proposals.add(new Proposal(key, witness));
                            }
                        }
                    }
                });
    }

    private void addEntries(Child child, long context, Entry way) {
        if (!isInScope(way.faults())) {
            return;
        }
        if (child instanceof Child.Internal internal) {
            entries.add(new Entry(internal.rule, way.site(), context, way.faults(), way.assumptions(), way.cost()));
        } else if (child instanceof Child.Rpc rpc) {
            Site site = workspace.sites.getChild(way.site(), rpc.nameId);
            entries.add(new Entry(
                    rpc.handler.rule,
                    site,
                    rpc.getHandlerContext(context),
                    way.faults(),
                    way.assumptions(),
                    way.cost()));
        } else if (child instanceof Child.Deadline deadline) {
            addEntries(deadline.operand, context, way);
        }
    }

    private boolean isInScope(IntList faults) {
        return faults.size() <= job.getSize() && workspace.countCrashes(faults) <= workspace.options.maxCrashes();
    }

    private Entry extendEntry(Entry entry, Bound bound) {
        if (bound.getWitness() == null) {
            return entry;
        }
        Choices choices = Choices.resolve(bound.getWitness(), entry.site(), workspace.sites);
        IntSet faults = new IntLinkedOpenHashSet(entry.faults());
        faults.addAll(choices.drops());
        if (bound.getSharedCount() == 1 && choices.sharedFaults().size() > 1) {
            // The spans named different faults, but the bound knows one that acts in all of them.
            faults.add(Bits.listIndexes(bound.getSharedFaults())[0]);
        } else {
            faults.addAll(choices.sharedFaults());
        }
        List<Witness.Assumption> assumptions = new ArrayList<>(entry.assumptions());
        choices.assumptions().stream()
                .filter(assumption -> assumption.test() instanceof Child.AttributeTest)
                .forEach(assumptions::add);
        int cost = entry.cost() + getCost(bound);
        return new Entry(entry.rule(), entry.site(), entry.context(), new IntArrayList(faults), assumptions, cost);
    }

    private static Bound findCheapest(Bound[] bounds) {
        return Collections.min(Arrays.asList(bounds), Comparator.comparingInt(WitnessPlanner::getCost));
    }

    /** A drop acts in one span, so it disturbs the other witnesses of a pack less than a crash does. */
    private static int getCost(Bound bound) {
        return 4 * bound.getDropCount() + 5 * bound.getSharedCount() + ASSUMPTION_COST * bound.getAssumedCount();
    }

    private void checkProposal(Proposal proposal, CandidateSet candidates) {
        workspace.scenario.replaceInjected(proposal.entry().faults());
        int classIndex = workspace.chooseClass(
                workspace.getAllClasses(), proposal.entry().assumptions());
        List<Derivation.Hypothesis> hypotheses =
                workspace.predictRun(classIndex).listHypotheses();
        if (hypotheses.stream().noneMatch(hypothesis -> hypothesis.key() == proposal.hypothesisKey())
                || !candidates.isWorthRunning(classIndex, hypotheses)) {
            return;
        }
        if (contains(job.getRules(), proposal.hypothesisKey())) {
            candidates.addInjected(
                    classIndex,
                    hypotheses.stream()
                            .filter(hypothesis -> contains(job.getRules(), hypothesis.key()))
                            .toList());
        } else {
            candidates.markWitnessed(proposal.hypothesisKey());
        }
    }
}
