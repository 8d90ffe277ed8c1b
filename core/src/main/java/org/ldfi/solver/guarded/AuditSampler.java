package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.ldfi.lineage.graph.Derivation;

/** Samples sets that derive success, so that their runs can be compared with their derivations. */
final class AuditSampler {
    /** Where fewer tries than one in this many give a new set, nearly all sets have been drawn. */
    private static final long TRIES_PER_SAMPLE = 4;

    /** The tries for this many sets are made even if none gives a set. */
    private static final int MIN_TRIED_SAMPLE_COUNT = 100;

    private AuditSampler() {}

    /** Adds up to {@code count} distinct sets of {@code size} faults, each reached by the run of those before it. */
    static void sampleSets(Workspace workspace, int size, int count, SplittableRandom random, AnswerBuilder answer) {
        Set<IncompleteRuns.Key> sampled = new HashSet<>();
        IntList faults = workspace.scenario.getInjectedFaults();
        int minCount = Math.min(count, MIN_TRIED_SAMPLE_COUNT);
        for (long tryCount = 0;
                tryCount < TRIES_PER_SAMPLE * Math.max(minCount, sampled.size()) && sampled.size() < count;
                tryCount++) {
            int classIndex = random.nextInt(workspace.domain.classes().size());
            workspace.scenario.replaceInjected(IntList.of());
            Derivation run = workspace.deriveRun(classIndex);
            while (run.isPass() && faults.size() < size) {
                IntList reached = workspace.listReachedFaults(run, workspace.sites.getRoot());
                if (workspace.countCrashes(faults) >= workspace.options.maxCrashes()) {
                    reached.removeIf(workspace::isCrash);
                }
                if (reached.isEmpty()) {
                    break;
                }
                workspace.scenario.setInjected(reached.getInt(random.nextInt(reached.size())), true);
                run = workspace.deriveRun(classIndex);
            }
            if (run.isPass() && sampled.add(new IncompleteRuns.Key(classIndex, new IntOpenHashSet(faults)))) {
                // Any member may stand for the class, which tests the promise of traced attributes too.
                int[] members =
                        workspace.domain.classes().get(classIndex).stream().toArray();
                answer.addRun(workspace, members[random.nextInt(members.length)], faults);
            }
        }
        answer.message.setCandidateCount(answer.message.getCandidateCount() + sampled.size());
    }
}
