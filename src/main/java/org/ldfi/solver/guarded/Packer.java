package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Joins witnesses into runs. A witness joins a pack only if the lineage predicts that the pack then reaches the
 * witness's hypotheses and still reaches its own. A wrong prediction costs a round, never an answer.
 */
final class Packer {
    /** One run. */
    static final class Pack {
        final int classIndex;
        /** The size of the first witness, which is the smallest. */
        final int size;

        final int rootStage;
        IntList faults;
        int witnessCount = 1;
        final LongSet claims = new LongOpenHashSet();

        Pack(Candidate candidate, int rootStage) {
            classIndex = candidate.classIndex();
            size = candidate.faults().size();
            faults = candidate.faults();
            this.rootStage = rootStage;
        }
    }

    /** Retries of nested calls multiply, so a pack may have only this many times the spans of the fault-free run. */
    private static final int MAX_SPAN_GROWTH = Integer.getInteger("growth", 8);

    private static final int MAX_TRIES = Integer.getInteger("tries", 24);
    private static final int MIN_WITNESSES_PER_PACK = Integer.getInteger("minw", 3);

    private final Workspace workspace;
    private final SplittableRandom random;
    private final float maxSpanCount;
    private final List<Pack> packs = new ArrayList<>();
    private final LongSet claimed = new LongOpenHashSet();

    private Packer(Workspace workspace, long randomSeed) {
        this.workspace = workspace;
        random = new SplittableRandom(randomSeed);
        workspace.scenario.replaceInjected(IntList.of());
        maxSpanCount = MAX_SPAN_GROWTH * workspace.predictRun(0).spanCount;
    }

    /** Spreads {@code candidates} over about {@code job.run_count} packs, or gives each its own if that is 0. */
    static List<Pack> packCandidates(Workspace workspace, Job job, List<Candidate> candidates) {
        if (job.getRunCount() == 0) {
            return candidates.stream().map(candidate -> new Pack(candidate, 0)).toList();
        }
        Packer packer = new Packer(workspace, job.getRandomSeed());
        int packCount = Math.min(job.getRunCount(), candidates.size() / MIN_WITNESSES_PER_PACK);
        candidates.stream()
                .sorted(Comparator.comparingInt(candidate -> candidate.faults().size()))
                .forEach(candidate -> packer.addCandidate(candidate, packCount));
        return packer.packs;
    }

    private void addCandidate(Candidate candidate, int packCount) {
        boolean runsAlone = candidate.claims().isEmpty()
                || candidate.claims().longStream().anyMatch(key -> workspace.incompleteRuns.getPackLimit(key) <= 1);
        if (!runsAlone && claimed.containsAll(candidate.claims())) {
            return;
        }
        workspace.scenario.replaceInjected(candidate.faults());
        Derivation run = workspace.predictRun(candidate.classIndex());
        int rootStage = runsAlone ? -1 : findRootStage(run);
        if (!runsAlone && packs.size() >= packCount && joinSomePack(candidate, rootStage)) {
            return;
        }
        Pack pack = new Pack(candidate, rootStage);
        packs.add(pack);
        claimHypotheses(pack, candidate);
    }

    /**
     * A later stage of the root usually delivers the evidence. Its witnesses are packed apart, so that a run that
     * loses its evidence does not take the other hypotheses with it.
     */
    private static int findRootStage(Derivation root) {
        for (Derivation.Step step : root.steps) {
            if (step.run().undetermined && Objects.requireNonNull(step.state()).action instanceof Action.Stage stage) {
                return stage.number();
            }
        }
        return Integer.MAX_VALUE;
    }

    private boolean joinSomePack(Candidate candidate, int rootStage) {
        int first = packs.isEmpty() ? 0 : random.nextInt(packs.size());
        int tryCount = 0;
        for (int index = 0; index < packs.size() && tryCount < MAX_TRIES; index++) {
            Pack pack = packs.get((first + index) % packs.size());
            if (pack.rootStage == rootStage) {
                tryCount++;
                if (joinPack(pack, candidate)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean joinPack(Pack pack, Candidate candidate) {
        IntList faults = new IntArrayList(pack.faults);
        candidate
                .faults()
                .intStream()
                .filter(fault -> !pack.faults.contains(fault))
                .forEach(faults::add);
        workspace.scenario.replaceInjected(faults);
        LongSet reached = new LongOpenHashSet();
        int packLimit = Integer.MAX_VALUE;
        Derivation run = workspace.predictRun(pack.classIndex);
        for (Derivation.Hypothesis hypothesis : run.listHypotheses()) {
            reached.add(hypothesis.key());
            packLimit = Math.min(packLimit, workspace.incompleteRuns.getPackLimit(hypothesis.key()));
        }
        boolean fits = run.spanCount <= maxSpanCount
                && reached.size() <= packLimit
                && candidate.claims().longStream().allMatch(key -> reached.contains(key) || claimed.contains(key))
                && reached.containsAll(pack.claims);
        if (fits) {
            pack.faults = faults;
            pack.witnessCount++;
            claimHypotheses(pack, candidate);
        }
        return fits;
    }

    private void claimHypotheses(Pack pack, Candidate candidate) {
        candidate.claims().longStream().filter(claimed::add).forEach(pack.claims::add);
    }
}
