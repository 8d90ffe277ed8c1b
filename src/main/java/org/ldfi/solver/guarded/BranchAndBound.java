package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.Choices;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.Part;

/**
 * Visits every fault set of bounded size that meets a goal and has only passing subsets, each at most once for each
 * request class.
 *
 * <p>While the bounds raise an alarm, the search picks a fault from the alarm, searches the sets that hold it, and
 * excludes it. Any choice is sound, because a node is left only when the bounds show that nothing remains, or when
 * every fault that its run reaches has been tried.
 */
final class BranchAndBound {
    private static final int MIN_BRANCHES_TO_SPLIT = 6;

    private static final int MAX_UNRANKED_FAULTS = 8;
    private static final int WORK_PER_DERIVATION = 100;
    private static final int DERIVATIONS_PER_DEATH = 20;
    /** The cost of tracking a second counter, in sets times spans, and the factor for each further one. */
    private static final double SECOND_COUNTER_COST = 2e5;

    private static final double FURTHER_COUNTER_FACTOR = 10;

    private final Workspace workspace;
    private final Scenario scenario;
    private final Goal goal;
    private final List<Part> parts;
    private final long workLimit;
    private final IntArrayList excluded = new IntArrayList();
    private final int[] ordinals;
    private final int[] claimedCounts;
    private int depth;

    /** The one counter that the last finished node had to track, if any. */
    private @Nullable Counter decisiveCounter;

    private BranchAndBound(Workspace workspace, Goal goal, Job job) {
        this.workspace = workspace;
        this.scenario = workspace.scenario;
        this.goal = goal;
        parts = job.getBranchesList();
        // An assumed death and the fault that causes it are two branches.
        ordinals = new int[2 * job.getSize() + 2];
        claimedCounts = new int[2 * job.getSize() + 1];
        workLimit = workspace.usesBounds ? workspace.getWorkCount() + job.getWorkLimit() : Long.MAX_VALUE;
    }

    /** Searches the job's part of the tree, and returns false if it stopped at the job's work limit. */
    static boolean search(Workspace workspace, Goal goal, Job job) {
        return search(workspace, goal, job, workspace.getAllClasses());
    }

    static boolean search(Workspace workspace, Goal goal, Job job, BitSet classes) {
        BranchAndBound search = new BranchAndBound(workspace, goal, job);
        workspace.scenario.replaceInjected(IntList.of());
        boolean finished = search.visitSet(classes, job.getSize());
        if (!finished) {
            workspace.splitDepth = search.chooseSplitDepth();
        }
        return finished;
    }

    private boolean visitSet(BitSet classes, int budget) {
        boolean isOwned = parts.stream().skip(depth).allMatch(part -> part.getIndex() == 0);
        BitSet passing = new BitSet();
        for (int classIndex = classes.nextSetBit(0); classIndex >= 0; classIndex = classes.nextSetBit(classIndex + 1)) {
            Derivation run = workspace.deriveRun(classIndex);
            Workspace.Status status = workspace.getStatus(classIndex, run);
            if (status == Workspace.Status.PASS) {
                passing.set(classIndex);
            } else if (isOwned && (run.undetermined || workspace.agreesWithAssumedDeaths())) {
                goal.acceptSet(classIndex, run, status);
            }
        }
        if (budget == 0 && !passing.isEmpty()) {
            goal.acceptProof(IntList.of());
        }
        return budget == 0 || passing.isEmpty() || visitSupersets(passing, budget);
    }

    private boolean visitSupersets(BitSet classes, int budget) {
        int inheritedCount = excluded.size();
        List<Counter> tracked = new ArrayList<>();
        if (workspace.countCrashes(scenario.getInjectedFaults()) >= workspace.options.maxCrashes()) {
            IntStream.range(0, workspace.graph.getVariables().size())
                    .filter(fault -> workspace.isCrash(fault) && scenario.isUndecided(fault))
                    .forEach(fault -> excludeFault(fault));
        }
        // The deaths of one instance are so few that deriving them costs less than bounds that track it.
        boolean usesBounds = workspace.usesBounds && workspace.deaths.countMissingFaults() < budget;
        boolean finished = visitBranches(goal.listRequiredBranches(), classes, budget)
                && (usesBounds ? clearAlarms(classes, budget, tracked) : visitAllBranches(classes, budget));
        goal.acceptProof(excluded);
        while (excluded.size() > inheritedCount) {
            scenario.setExcluded(excluded.popInt(), false);
        }
        tracked.forEach(counter -> scenario.setTracked(counter, false));
        return finished;
    }

    private boolean clearAlarms(BitSet classes, int budget, List<Counter> tracked) {
        // What earlier branches have cost or shown may guide only the branches that no other job has to count alike.
        boolean isUndivided = depth >= parts.size();
        boolean mayWiden = budget == 1 && isUndivided;
        long alarmWork = 0;
        boolean isFirstAlarm = true;
        while (!goal.isSatisfied()) {
            workspace.selectClasses(classes);
            long workBefore = workspace.getWorkCount();
            Bound alarm = goal.findAlarm(budget);
            alarmWork += mayWiden && !isFirstAlarm ? workspace.getWorkCount() - workBefore : 0;
            isFirstAlarm = alarm != null && alarm.getCost() == 0;
            if (alarm == null) {
                decisiveCounter = tracked.size() == 1 ? tracked.get(0) : null;
                break;
            } else if (alarm.getCost() > 0) {
                // Shared faults come first: there are few, and the bounds are nearly exact once they are decided.
                long spareCount = alarmWork / ((long) WORK_PER_DERIVATION * classes.cardinality());
                IntList faults = alarm.getSharedCount() > 0
                        ? chooseSharedFaults(alarm, spareCount)
                        : chooseDrops(alarm, classes, spareCount);
                if (!visitBranches(faults, classes, budget)) {
                    return false;
                }
                // The next branches probably need the same counter, and tracking it here may rule them all out.
                if (decisiveCounter != null && isUndivided && scenario.getTrackedCount() == 0) {
                    scenario.setTracked(decisiveCounter, true);
                    tracked.add(decisiveCounter);
                }
                continue;
            }
            // The injected set passes, so the bounds are too coarse.
            Refinement refinement =
                    new Refinement(workspace, classes, resolveChoices(alarm).assumptions());
            Counter counter = isTrackingCheaper(classes, budget) ? refinement.chooseCounter() : null;
            if (counter != null) {
                scenario.setTracked(counter, true);
                tracked.add(counter);
            } else if (classes.cardinality() > 1) {
                return refinement.splitClasses().stream().allMatch(half -> visitSupersets(half, budget));
            } else {
                return visitAllBranches(classes, budget);
            }
        }
        return true;
    }

    /** Compares one more tracked counter with deriving every superset. */
    private boolean isTrackingCheaper(BitSet classes, int budget) {
        if (scenario.getTrackedCount() == 0) {
            return true;
        }
        Derivation run = workspace.deriveRun(classes.nextSetBit(0));
        return SECOND_COUNTER_COST * Math.pow(FURTHER_COUNTER_FACTOR, scenario.getTrackedCount() - 1.0)
                < workspace.estimateSetCount(budget) * run.spanCount;
    }

    private IntList listReachedFaults(BitSet classes, Site top) {
        return workspace.listReachedFaults(workspace.deriveRun(classes.nextSetBit(0)), top);
    }

    /**
     * Excluding the faults that the witness names first often silences the alarm before all of its faults are tried.
     * Once the alarms have cost as much as {@code spareCount} derivations, up to that many deaths are tried together.
     */
    private IntList chooseSharedFaults(Bound alarm, long spareCount) {
        IntList faults = IntList.of(Bits.listIndexes(alarm.getSharedFaults()));
        if (faults.size() <= MAX_UNRANKED_FAULTS) {
            return faults;
        }
        IntList named = resolveChoices(alarm).sharedFaults();
        named.removeIf((int fault) -> !Bits.get(alarm.getSharedFaults(), fault));
        IntList deaths = IntArrayList.toList(faults.intStream()
                .filter(variable -> workspace.graph.findDeathCounter(variable) != null)
                .limit(spareCount / DERIVATIONS_PER_DEATH));
        return named.isEmpty() ? faults : Route.unionFaults(named, deaths);
    }

    /**
     * Returns the drops of the alarm's first site. If the alarms for the last fault have already cost as much as
     * {@code spareCount} derivations, it adds that many faults from around the site, which spares further alarms.
     */
    private IntList chooseDrops(Bound alarm, BitSet classes, long spareCount) {
        IntList named = resolveChoices(alarm).drops();
        int first = named.intStream()
                .filter(drop -> !SiteTree.isMidRunCrash(drop))
                .findFirst()
                .orElse(named.getInt(0));
        Site site = workspace.sites.getSite(first);
        IntList drops = SiteTree.isMidRunCrash(first)
                ? IntArrayList.of(first)
                : IntArrayList.of(site.getFault(Site.RESPONSE), site.getFault(Site.REQUEST));
        drops.removeIf((int drop) -> !scenario.isUndecided(drop));
        IntList nearby = IntList.of();
        while (site != workspace.sites.getRoot() && nearby.size() < spareCount / 4) {
            site = site.getParent();
            IntList reached = listReachedFaults(classes, site);
            if (reached.size() > spareCount) {
                break;
            }
            nearby = reached;
        }
        return Route.unionFaults(drops, nearby);
    }

    private Choices resolveChoices(Bound alarm) {
        return Choices.resolve(alarm.getWitness(), workspace.sites.getRoot(), workspace.sites, false);
    }

    /** A superset whose run differs from the injected set's holds a fault that this run reaches. */
    private boolean visitAllBranches(BitSet classes, int budget) {
        IntSet reached = new IntLinkedOpenHashSet();
        for (int classIndex : classes.stream().toArray()) {
            Derivation run = workspace.deriveRun(classIndex);
            reached.addAll(
                    workspace.deaths.countMissingFaults() < budget
                            ? workspace.listReachedFaults(run, workspace.sites.getRoot())
                            : ReachedFaults.listDeaths(scenario, run, workspace.deaths.getRequired()));
        }
        boolean lacksOnlyDeath = budget == 1 && workspace.deaths.countMissingFaults() == 1 && scenario.getMidRunCrashCount() == 0;
        if (workspace.usesBounds && lacksOnlyDeath && reached.size() > DERIVATIONS_PER_DEATH) {
            // A busy instance has so many deaths that the bounds are worth a try.
            workspace.selectClasses(classes);
            if (goal.findAlarm(budget) == null) {
                return true;
            }
        }
        return visitBranches(new IntArrayList(reached), classes, budget);
    }

    private boolean visitBranches(IntList faults, BitSet classes, int budget) {
        for (int index = 0; index < faults.size() && !goal.isSatisfied(); index++) {
            int fault = faults.getInt(index);
            boolean finished = workspace.getWorkCount() <= workLimit;
            if (finished && isAffordable(fault, budget) && claimBranch()) {
                depth++;
                finished = visitBranch(fault, classes, budget);
                depth--;
            }
            if (!finished) {
                claimedCounts[depth] += (faults.size() - index - 1)
                        / (depth < parts.size() ? parts.get(depth).getCount() : 1);
                return false;
            }
            excludeFault(fault);
        }
        return true;
    }

    /** Returns whether {@code fault} leaves enough faults and crashes for the assumed deaths. */
    private boolean isAffordable(int fault, int budget) {
        int missingCount = workspace.deaths.countMissingFaults();
        int neededCount = SiteTree.isMidRunCrash(fault) ? Math.max(1, missingCount) : missingCount + 1;
        return neededCount <= budget
                && (!workspace.isCrash(fault)
                        || workspace.countCrashes(scenario.getInjectedFaults()) + neededCount
                                <= workspace.options.maxCrashes());
    }

    /** Searches the sets that hold {@code fault} or, for the variable of an instance, those that kill it. */
    private boolean visitBranch(int fault, BitSet classes, int budget) {
        Counter deaths = workspace.graph.findDeathCounter(fault);
        if (deaths != null) {
            workspace.deaths.setRequired(deaths, true);
            boolean finished = visitSupersets(classes, budget);
            workspace.deaths.setRequired(deaths, false);
            return finished;
        }
        scenario.setInjected(fault, true);
        List<Counter> tracked = budget > 1 ? workspace.deaths.trackInstances(fault) : List.of();
        boolean finished = visitSet(classes, budget - 1);
        tracked.forEach(counter -> scenario.setTracked(counter, false));
        scenario.setInjected(fault, false);
        return finished;
    }

    /** Counts the next branch, and returns whether it belongs to this job's part. */
    private boolean claimBranch() {
        int ordinal = ordinals[depth]++;
        // Jobs that share this branch skip different ones before it, so the count below starts from a common value.
        ordinals[depth + 1] = ordinal;
        boolean isClaimed = depth >= parts.size() || Parts.contains(parts.get(depth), ordinal);
        claimedCounts[depth] += isClaimed ? 1 : 0;
        return isClaimed;
    }

    /** Returns the least depth at which this job has had many branches or has many left, or else its greatest depth. */
    private int chooseSplitDepth() {
        int splitDepth = 0;
        while (claimedCounts[splitDepth] < MIN_BRANCHES_TO_SPLIT && claimedCounts[splitDepth + 1] > 0) {
            splitDepth++;
        }
        return splitDepth;
    }

    private void excludeFault(int fault) {
        scenario.setExcluded(fault, true);
        excluded.add(fault);
    }
}
