package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.RuleCache;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.guarded.Workspace.Status;

/** Derives and caches the statuses of the subsets of a workspace's injected faults. */
final class SubsetStatuses {
    private static final int BYTES_PER_STATUS = 100;

    /** Up to this many faults, all subsets are visited, because most of their statuses are cached. */
    private static final int MAX_ENUMERATED_SIZE = 10;

    private final Workspace workspace;
    private final Scenario scenario;
    private final RuleCache<@Nullable Status[]> cache;

    /** A workspace without the search's exclusions, which would hide reached faults. */
    private @Nullable Workspace undecidedWorkspace;

    SubsetStatuses(Workspace workspace) {
        this.workspace = workspace;
        scenario = workspace.scenario;
        cache = new RuleCache<>(
                BYTES_PER_STATUS + Integer.BYTES * workspace.domain.classes().size());
    }

    /** Returns whether the status of some proper subset of the injected faults is accepted. */
    boolean hasSubset(int classIndex, Predicate<Status> isAccepted) {
        IntList faults = new IntArrayList(scenario.getInjectedFaults());
        if (faults.size() > MAX_ENUMERATED_SIZE) {
            return hasReachedSubset(classIndex, faults, isAccepted);
        }
        boolean found = false;
        for (int members = 0; members < (1 << faults.size()) - 1 && !found; members++) {
            IntList subset = new IntArrayList();
            for (int index = 0; index < faults.size(); index++) {
                if ((members >> index & 1) != 0) {
                    subset.add(faults.getInt(index));
                }
            }
            found = isAccepted.test(getSubsetStatus(classIndex, subset));
        }
        if (!faults.equals(scenario.getInjectedFaults())) {
            scenario.replaceInjected(faults);
        }
        return found;
    }

    /**
     * Extends each subset only by the faults that its run reaches, since any other subset derives the same run as one of those.
     * Subsets past the campaign's largest size decide nothing.
     */
    private boolean hasReachedSubset(int classIndex, IntList faults, Predicate<Status> isAccepted) {
        if (undecidedWorkspace == null) {
            undecidedWorkspace = workspace.createSibling(false);
        }
        Workspace sibling = undecidedWorkspace;
        IntSet members = new IntOpenHashSet(sibling.sites.toNumbers(new FaultSet(
                faults.intStream().mapToObj(workspace.sites::toFault).toList())));
        Set<IntSet> subsets = Set.of(IntSet.of());
        for (int size = 0; size < faults.size() && size <= workspace.options.maxFaults(); size++) {
            Set<IntSet> extensions = new LinkedHashSet<>();
            for (IntSet subset : subsets) {
                scenario.getMeter().addWork(JobPlanner.WORK_PER_SET);
                sibling.scenario.replaceInjected(new IntArrayList(subset));
                Derivation run = sibling.deriveRun(classIndex);
                if (isAccepted.test(sibling.getStatus(classIndex, run))) {
                    return true;
                }
                for (int fault : sibling.listReachedFaults(run, sibling.sites.getRoot())) {
                    if (members.contains(fault)) {
                        IntSet extension = new IntOpenHashSet(subset);
                        extension.add(fault);
                        extensions.add(extension);
                    }
                }
            }
            subsets = extensions;
        }
        return false;
    }

    /** Returns those of {@code classes} for which no subset of the injected faults, with one fault fewer, is cached as failing. */
    BitSet removeKnownSupersets(BitSet classes) {
        IntList faults = scenario.getInjectedFaults();
        BitSet remaining = (BitSet) classes.clone();
        for (int index = 0; index + 1 < faults.size(); index++) {
            @Nullable
            Status[] statusesByClass = cache.get(
                    workspace.graph.getRoot(), hashFaults(faults) - hashFaults(faults.subList(index, index + 1)));
            for (int classIndex = 0; statusesByClass != null && classIndex < statusesByClass.length; classIndex++) {
                if (statusesByClass[classIndex] == Status.FAIL) {
                    remaining.clear(classIndex);
                }
            }
        }
        return remaining;
    }

    private static long hashFaults(IntList faults) {
        long key = 0;
        for (int index = 0; index < faults.size(); index++) {
            key += Keys.combine(faults.getInt(index), 2);
        }
        return key;
    }

    /** Many sets share a subset, so its status is cached. It may leave {@code faults} injected. */
    private Status getSubsetStatus(int classIndex, IntList faults) {
        long key = hashFaults(faults);
        @Nullable Status[] statusesByClass = cache.get(workspace.graph.getRoot(), key);
        if (statusesByClass == null) {
            statusesByClass = new Status[workspace.domain.classes().size()];
            cache.put(workspace.graph.getRoot(), key, statusesByClass);
        }
        Status status = statusesByClass[classIndex];
        if (status == null) {
            scenario.replaceInjected(faults);
            status = workspace.getStatus(classIndex, workspace.deriveRun(classIndex));
            statusesByClass[classIndex] = status;
        }
        return status;
    }
}
