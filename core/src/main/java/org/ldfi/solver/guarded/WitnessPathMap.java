package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.Costs;
import org.ldfi.solver.guarded.proto.Job;

/**
 * The cheapest witness paths to the hypotheses, counter additions and retries of a graph, found top-down from its bounds. All
 * jobs of a process share it, so a site of a witness path must be {@linkplain SiteTree#importSite imported}.
 */
final class WitnessPathMap {
    /**
     * A witness path to a hypothesis.
     *
     * @param partKey chooses the job that plans it. Witnesses with the same crash go to one job, since one run serves many.
     */
    record Proposal(Rule rule, long hypothesisKey, long partKey, WitnessPath witnessPath) {}

    /** {@code costs} are those of all the ways to start the rule. */
    private record Entry(Rule rule, long context, WitnessPath witnessPath, Costs costs) {}

    private final int size;
    private final boolean isComplete;
    private final List<Proposal> proposals = new ArrayList<>();
    private final Long2LongMap partKeys = new Long2LongOpenHashMap();
    private final Map<Rule, LongSet> hypothesisKeysByRule = new HashMap<>();
    private final Map<Counter, List<WitnessPath>> additionWitnessPaths = new HashMap<>();
    private final Map<Rule, List<WitnessPath>> retryWitnessPaths = new HashMap<>();
    private final Map<Rule, Long2ObjectMap<Entry>> entriesByContext = new HashMap<>();

    private final Set<Rule> widenedRules = new HashSet<>();

    private WitnessPathMap(Workspace workspace, int size) {
        this.size = size;
        isComplete = workspace.sites.isUniform() && !workspace.graph.hasOpaqueRule();
        workspace.selectClasses(workspace.getAllClasses());
        addEntry(
                new Entry(workspace.graph.getRoot(), 0, WitnessPath.createRoot(workspace.sites.getRoot()), Costs.FREE));
        List<Rule> rules = new ArrayList<>(workspace.graph.getRules());
        rules.sort(Comparator.comparingLong(Rule::getTopologicalRank));
        for (Rule rule : rules) {
            Long2ObjectMap<Entry> entries = entriesByContext.remove(rule);
            if (entries != null) {
                entries.values().forEach(entry -> workspace.runSharedWork(() -> visitRule(workspace, entry)));
            }
        }
        proposals.sort(Comparator.comparingInt(proposal -> proposal.witnessPath().cost));
        Stream.concat(additionWitnessPaths.values().stream(), retryWitnessPaths.values().stream())
                .forEach(
                        witnessPaths -> witnessPaths.sort(Comparator.comparingLong(witnessPath -> witnessPath.timeMs)));
    }

    /** Returns the map of what the job's number of faults may reach. The workspace's evaluator must have no goal. */
    static WitnessPathMap getWitnessPathMap(Workspace workspace, Job job) {
        workspace.scenario.replaceInjected(IntList.of());
        workspace.visitSharedRules(
                job, (rule, site) -> RuleSummary.summarizeRule(workspace, rule, site, 0, job.getSize()));
        return workspace.cache.getWitnessPathMap(
                job.getSize(), () -> new WitnessPathMap(workspace.createSibling(true), job.getSize()));
    }

    /** Returns the proposals, cheapest first. */
    List<Proposal> getProposals() {
        return proposals;
    }

    /** Returns whether a hypothesis with no proposal is out of reach. Otherwise only some runs of a rule are mapped. */
    boolean isComplete() {
        return isComplete;
    }

    /** Returns the rules in which one key stands for many hypotheses. */
    Set<Rule> getWidenedRules() {
        return widenedRules;
    }

    long getPartKey(long hypothesisKey) {
        return partKeys.getOrDefault(hypothesisKey, hypothesisKey);
    }

    LongSet getHypothesisKeys(Rule rule) {
        return hypothesisKeysByRule.getOrDefault(rule, LongSet.of());
    }

    /** Returns witness paths to additions to {@code counter}, earliest first. */
    List<WitnessPath> getAdditionWitnessPaths(Counter counter) {
        return additionWitnessPaths.getOrDefault(counter, List.of());
    }

    /** Returns witness paths to the other runs of the handler {@code rule}, earliest first. */
    List<WitnessPath> getRetryWitnessPaths(Rule rule) {
        return retryWitnessPaths.getOrDefault(rule, List.of());
    }

    private void visitRule(Workspace workspace, Entry entry) {
        Rule rule = entry.rule();
        RuleSummary summary =
                RuleSummary.summarizeRule(workspace, rule, entry.witnessPath().site, entry.context(), size);
        if (summary.hasWidenedGuards()) {
            widenedRules.add(rule);
        }
        for (RuleSummary.OpenHypothesis hypothesis : summary.hypotheses()) {
            if (entry.costs().combine(hypothesis.costs(), size).isPossible()) {
                Bound cheapest = hypothesis.cheapest();
                long partKey = cheapest.getSharedCount() == 1
                        ? Keys.combine(Bits.listIndexes(cheapest.getSharedFaults())[0], 0)
                        : hypothesis.key();
                partKeys.putIfAbsent(hypothesis.key(), partKey);
                proposals.add(new Proposal(
                        rule,
                        hypothesis.key(),
                        partKeys.get(hypothesis.key()),
                        entry.witnessPath().extend(hypothesis.cheapest(), null)));
                hypothesisKeysByRule
                        .computeIfAbsent(rule, absent -> new LongLinkedOpenHashSet(2))
                        .add(hypothesis.key());
            }
        }
        for (RuleSummary.Start start : summary.starts()) {
            Costs costs = entry.costs().combine(start.costs(), size);
            if (costs.isPossible()) {
                WitnessPath witnessPath = entry.witnessPath()
                        .extend(start.cheapest(), start.cheapest().getCost() > 0 ? null : rule);
                witnessPath =
                        witnessPath.enter(witnessPath.site, start.child().spec.offsetMs(), witnessPath.caller);
                enterChild(workspace.sites, start.child(), start.context(), witnessPath, costs);
            }
        }
    }

    private void enterChild(SiteTree sites, Child child, long context, WitnessPath witnessPath, Costs costs) {
        if (child instanceof Child.Internal internal) {
            addEntry(new Entry(internal.rule, context, witnessPath, costs));
        } else if (child instanceof Child.Rpc rpc) {
            Site site = sites.getChild(witnessPath.site, rpc.nameId);
            WitnessPath arrival = witnessPath.enter(site, rpc.kind.latencyMs(), witnessPath.caller);
            WitnessPath inside = arrival.enter(site, 0, new WitnessPath.HandlerWitnessPath(rpc, arrival));
            addEntry(new Entry(rpc.handler.rule, rpc.getHandlerContext(context), inside, costs));
        } else if (child instanceof Child.Deadline deadline) {
            enterChild(sites, deadline.operand, context, witnessPath, costs);
        } else if (child instanceof Child.CounterAdd add) {
            additionWitnessPaths
                    .computeIfAbsent(add.counter, counter -> new ArrayList<>())
                    .add(witnessPath);
        }
    }

    private void addEntry(Entry entry) {
        entriesByContext
                .computeIfAbsent(entry.rule(), absent -> new Long2ObjectArrayMap<>(1))
                .merge(entry.rule().contextual ? entry.context() : 0, entry, this::mergeEntries);
    }

    private Entry mergeEntries(Entry first, Entry second) {
        boolean isSecondCheaper = second.witnessPath().cost < first.witnessPath().cost;
        Entry cheaper = isSecondCheaper ? second : first;
        WitnessPath other = isSecondCheaper ? first.witnessPath() : second.witnessPath();
        if (other.site != cheaper.witnessPath().site) {
            List<WitnessPath> retries = retryWitnessPaths.computeIfAbsent(first.rule(), absent -> new ArrayList<>(1));
            if (retries.stream().noneMatch(retry -> retry.site == other.site)) {
                retries.add(other);
            }
        }
        return new Entry(
                first.rule(),
                cheaper.context(),
                cheaper.witnessPath(),
                first.costs().union(second.costs(), size));
    }
}
