package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Random;

/**
 * Estimates the sets of one class that a search without bounds derives, by Knuth's random descents. That search extends no failing set, so on a
 * fragile target it derives far fewer than all combinations.
 */
final class SetCountSampler {
    /** Fewer combinations are cheap whatever the estimate, and more reached faults make the samples costly. */
    private static final double MIN_SAMPLED_SET_COUNT = 1000;

    private static final double MAX_REACHED_FAULT_COUNT = 300;
    private static final int DESCENT_COUNT = 4;
    private static final int MAX_SAMPLED_FAULT_COUNT = 24;

    private SetCountSampler() {}

    static double estimateDerivedSets(Workspace workspace, int size) {
        double combinationCount = workspace.estimateSetCount(size);
        if (combinationCount < MIN_SAMPLED_SET_COUNT || workspace.estimateSetCount(1) > MAX_REACHED_FAULT_COUNT) {
            return combinationCount;
        }
        return workspace.cache.getDerivedSetCount(size, () -> {
            Workspace fresh = workspace.createSibling(false);
            Random random = new Random(size);
            double sum = 0;
            for (int descent = 0; descent < DESCENT_COUNT; descent++) {
                sum += sampleDescent(fresh, size, random);
            }
            return Math.min(combinationCount, sum / DESCENT_COUNT);
        });
    }

    /** A set that reaches a hypothesis counts as passing, so that the estimate holds for later rounds too. */
    private static double sampleDescent(Workspace workspace, int size, Random random) {
        int classIndex = random.nextInt(workspace.domain.classes().size());
        IntList faults = new IntArrayList();
        IntSet failing = new IntOpenHashSet();
        double setCount = 1;
        double passingCount = 1;
        while (faults.size() < size && passingCount > 0) {
            workspace.scenario.replaceInjected(faults);
            IntList reached = workspace.listReachedFaults(workspace.predictRun(classIndex), workspace.sites.getRoot());
            reached.removeAll(failing);
            IntList sample =
                    IntLists.shuffle(reached, random).subList(0, Math.min(reached.size(), MAX_SAMPLED_FAULT_COUNT));
            IntList passing =
                    IntArrayList.toList(sample.intStream().filter(fault -> mayPass(workspace, classIndex, fault)));
            sample.intStream().filter(fault -> !passing.contains(fault)).forEach(failing::add);
            // Each set has one descent for each order of its faults.
            double extendedCount = passingCount * reached.size() / (faults.size() + 1);
            setCount += extendedCount;
            passingCount = passing.isEmpty() ? 0 : extendedCount * passing.size() / sample.size();
            faults.addAll(passing.subList(0, Math.min(1, passing.size())));
        }
        return setCount;
    }

    private static boolean mayPass(Workspace workspace, int classIndex, int fault) {
        workspace.scenario.setInjected(fault, true);
        Workspace.Status status = workspace.getStatus(classIndex, workspace.deriveRun(classIndex));
        workspace.scenario.setInjected(fault, false);
        return status != Workspace.Status.FAIL;
    }
}
