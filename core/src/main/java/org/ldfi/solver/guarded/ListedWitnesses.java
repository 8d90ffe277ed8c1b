package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.model.Fault;
import org.ldfi.model.Interner;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.Packing;
import org.ldfi.solver.guarded.proto.ProposedRun;

/** The witnesses that the jobs of one round's listings have found, with one for each hypothesis. */
final class ListedWitnesses {
    /** Each planning job gets all witnesses. More than these do not fit into the packs of one round. */
    private static final int MAX_COUNT = 20_000;

    private final Interner<String> faultIds = new Interner<>();
    private final LongSet hypothesisKeys = new LongOpenHashSet();
    private final List<ProposedRun> witnesses = new ArrayList<>();

    /** Keeps {@code run} if it reaches a hypothesis that no earlier witness does, and returns whether it does. */
    boolean addWitness(JobAnswer answer, ProposedRun run) {
        List<Long> newKeys = run.getHypothesisKeysList().stream()
                .filter(key -> hypothesisKeys.add(key.longValue()))
                .toList();
        if (!newKeys.isEmpty() && witnesses.size() < MAX_COUNT) {
            witnesses.add(run.toBuilder()
                    .clearHypothesisKeys()
                    .addAllHypothesisKeys(newKeys)
                    .clearFaults()
                    .addAllFaults(run.getFaultsList().stream()
                            .map(index -> faultIds.internValue(answer.getFaultIds(index)))
                            .toList())
                    .build());
        }
        return !newKeys.isEmpty();
    }

    /** Records hypotheses that other runs of the round reach. */
    void markWitnessed(List<Long> keys) {
        hypothesisKeys.addAll(keys);
    }

    int size() {
        return witnesses.size();
    }

    Packing.Builder createPacking() {
        return Packing.newBuilder().addAllWitnessFaultIds(faultIds.getValues()).addAllWitnesses(witnesses);
    }

    /** Adds the job's part of its witnesses to {@code candidates}, and marks the hypotheses of the other parts. */
    static void addCandidates(Workspace workspace, Job job, CandidateSet candidates) {
        Packing packing = job.getPacking();
        List<Fault> faults =
                packing.getWitnessFaultIdsList().stream().map(Fault::parse).toList();
        for (int index = 0; index < packing.getWitnessesCount(); index++) {
            ProposedRun witness = packing.getWitnesses(index);
            if (witness.getSeed() != workspace.domain.seed()
                    || workspace.domain.classes().stream()
                            .noneMatch(members -> members.get(witness.getRequestIndex()))) {
                continue;
            }
            LongSet keys = new LongOpenHashSet(witness.getHypothesisKeysList());
            if (Parts.contains(job.getRules(), index)) {
                int classIndex = workspace.findClass(witness.getRequestIndex());
                workspace.scenario.replaceInjected(
                        workspace.sites.toNumbers(FailureReporter.decodeFaults(faults, witness.getFaultsList())));
                List<Derivation.Hypothesis> hypotheses =
                        workspace.predictRun(classIndex).listHypotheses();
                hypotheses.removeIf(hypothesis -> !keys.contains(hypothesis.key()));
                candidates.addInjected(classIndex, hypotheses);
            } else {
                keys.forEach(candidates::markWitnessed);
            }
        }
    }
}
