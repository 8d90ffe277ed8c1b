package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;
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
    /** The first branching divides the tree into at most this many parts, and the second divides those further. */
    private static final int FIRST_LEVEL_PARTS = 64;

    private static final int ALARMS_PER_WIDENING = Integer.getInteger("widen", 3);
    /** Each tracked counter multiplies the size of the bounds; past this many plus the budget, branching is cheaper. */
    private static final int MAX_TRACKED_COUNTERS = 2;

    private final Workspace workspace;
    private final Scenario scenario;
    private final Goal goal;
    private final Part part;
    private final long workLimit;
    private int firstBranchCount;
    private int secondBranchCount;

    private BranchAndBound(Workspace workspace, Goal goal, Job job) {
        this.workspace = workspace;
        this.scenario = workspace.scenario;
        this.goal = goal;
        part = job.getBranches();
        workLimit = workspace.getWorkCount() + job.getWorkLimit();
    }

    /** Searches the job's part of the tree, and returns false if it stopped at the job's work limit. */
    static boolean search(Workspace workspace, Goal goal, Job job) {
        BranchAndBound search = new BranchAndBound(workspace, goal, job);
        workspace.scenario.replaceInjected(IntList.of());
        return search.visitSet(workspace.getAllClasses(), job.getSize());
    }

    private boolean visitSet(BitSet classes, int budget) {
        int depth = scenario.getInjectedFaults().size();
        boolean isOwned = depth > 1 || part.getIndex() < (depth == 0 ? 1 : FIRST_LEVEL_PARTS);
        BitSet passing = new BitSet();
        for (int classIndex = classes.nextSetBit(0); classIndex >= 0; classIndex = classes.nextSetBit(classIndex + 1)) {
            Derivation run = workspace.deriveRun(classIndex);
            Workspace.Status status = workspace.getStatus(classIndex, run);
            if (status == Workspace.Status.PASS) {
                passing.set(classIndex);
            } else if (isOwned) {
                goal.acceptSet(classIndex, run, status);
            }
        }
        return budget == 0 || passing.isEmpty() || visitSupersets(passing, budget);
    }

    private boolean visitSupersets(BitSet classes, int budget) {
        IntList excluded = new IntArrayList();
        List<Counter> tracked = new ArrayList<>();
        if (workspace.countCrashes(scenario.getInjectedFaults()) >= workspace.options.maxCrashes()) {
            IntStream.range(0, workspace.graph.getVariables().size())
                    .filter(fault -> workspace.isCrash(fault) && scenario.isUndecided(fault))
                    .forEach(fault -> excludeFault(fault, excluded));
        }
        boolean finished = clearAlarms(classes, budget, excluded, tracked);
        excluded.forEach(fault -> scenario.setExcluded(fault, false));
        tracked.forEach(counter -> scenario.setTracked(counter, false));
        return finished;
    }

    private boolean clearAlarms(BitSet classes, int budget, IntList excluded, List<Counter> tracked) {
        int dropAlarmCount = 0;
        while (!goal.isSatisfied()) {
            workspace.selectClasses(classes);
            Bound alarm = goal.findAlarm(budget);
            if (alarm == null) {
                break;
            } else if (alarm.getCost() > 0) {
                // Shared faults come first: there are few, and the bounds are nearly exact once they are decided.
                IntList faults = alarm.getSharedCount() > 0
                        ? IntList.of(Bits.listIndexes(alarm.getSharedFaults()))
                        : chooseDrops(alarm, classes, budget == 1 ? dropAlarmCount++ / ALARMS_PER_WIDENING : 0);
                if (!visitBranches(faults, classes, budget, excluded)) {
                    return false;
                }
                continue;
            }
            // The injected set passes, so the bounds are too coarse.
            Refinement refinement =
                    new Refinement(workspace, classes, resolveChoices(alarm).assumptions());
            Counter counter =
                    scenario.getTrackedCount() >= MAX_TRACKED_COUNTERS + budget ? null : refinement.chooseCounter();
            if (counter != null) {
                scenario.setTracked(counter, true);
                tracked.add(counter);
            } else if (classes.cardinality() > 1) {
                return refinement.splitClasses().stream().allMatch(half -> visitSupersets(half, budget));
            } else {
                IntList reached = workspace.listReachedFaults(
                        workspace.deriveRun(classes.nextSetBit(0)), workspace.sites.getRoot());
                return visitBranches(reached, classes, budget, excluded);
            }
        }
        return true;
    }

    /**
     * Returns the drops of the alarm's first site. A derivation costs far less than new bounds, so after repeated alarms
     * for the last fault it adds what the run reaches below the site's ancestor {@code levelCount} levels up.
     */
    private IntList chooseDrops(Bound alarm, BitSet classes, int levelCount) {
        Site site = workspace.sites.getSite(resolveChoices(alarm).drops().getInt(0));
        IntList drops = IntArrayList.of(site.getFault(Site.RESPONSE), site.getFault(Site.REQUEST));
        drops.removeIf((int drop) -> !scenario.isUndecided(drop));
        if (levelCount == 0) {
            return drops;
        }
        for (int level = 0; level < levelCount && site != workspace.sites.getRoot(); level++) {
            site = site.getParent();
        }
        IntList reached = workspace.listReachedFaults(workspace.deriveRun(classes.nextSetBit(0)), site);
        reached.removeAll(drops);
        drops.addAll(reached);
        return drops;
    }

    private Choices resolveChoices(Bound alarm) {
        return Choices.resolve(alarm.getWitness(), workspace.sites.getRoot(), workspace.sites);
    }

    private boolean visitBranches(IntList faults, BitSet classes, int budget, IntList excluded) {
        for (int index = 0; index < faults.size() && !goal.isSatisfied(); index++) {
            int fault = faults.getInt(index);
            if (workspace.getWorkCount() > workLimit) {
                return false;
            }
            if (claimBranch()) {
                scenario.setInjected(fault, true);
                boolean finished = visitSet(classes, budget - 1);
                scenario.setInjected(fault, false);
                if (!finished) {
                    return false;
                }
            }
            excludeFault(fault, excluded);
        }
        return true;
    }

    /** Counts the next branch, and returns whether it belongs to this job's part. */
    private boolean claimBranch() {
        int depth = scenario.getInjectedFaults().size();
        if (depth == 0) {
            secondBranchCount = firstBranchCount;
            return firstBranchCount++ % Math.min(part.getCount(), FIRST_LEVEL_PARTS)
                    == part.getIndex() % FIRST_LEVEL_PARTS;
        }
        return depth > 1
                || secondBranchCount++ % Math.max(1, part.getCount() / FIRST_LEVEL_PARTS)
                        == part.getIndex() / FIRST_LEVEL_PARTS;
    }

    private void excludeFault(int fault, IntList excluded) {
        scenario.setExcluded(fault, true);
        excluded.add(fault);
    }
}
