package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.guarded.family.FamilySearch;
import org.ldfi.solver.guarded.family.SoughtHypotheses;
import org.ldfi.solver.guarded.proto.FamilyList;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.Subproblem;

/** Solves a {@link Question.Listing} with the {@link FamilySearch}. It finds witnesses, and lists no sets. */
final class FamilyWitnesses implements FamilySearch.Listener {
    /** A set with a witness is also derived for a sample of this many request classes. */
    private static final int MAX_OTHER_CLASSES = 16;

    private final Workspace workspace;
    private final SplittableRandom random;
    private final Job job;
    private final CandidateSet candidates;
    private final JobAnswer.Builder answer;
    private final SoughtHypotheses sought;
    private final LongSet reportedKeys = new LongOpenHashSet();

    private FamilyWitnesses(Workspace workspace, Job job, CandidateSet candidates, JobAnswer.Builder answer) {
        this.workspace = workspace;
        this.job = job;
        random = new SplittableRandom(job.getRandomSeed());
        this.candidates = candidates;
        this.answer = answer;
        sought =
                new SoughtHypotheses(workspace.getProgram(), job.getSubproblem().getHypotheses());
        for (long key : job.getWitnessedKeysList()) {
            sought.markWitnessed(key);
            candidates.markWitnessed(key);
        }
    }

    /** Adds the witnesses of the job's families to {@code candidates}, and returns what it leaves to other jobs. */
    static List<Subproblem> findWitnesses(
            Workspace workspace,
            Job job,
            FailingSetDiagram smallerSets,
            CandidateSet candidates,
            JobAnswer.Builder answer) {
        answer.setHasSmallerUndeterminedSet(true);
        if (!job.hasSubproblem()) {
            return listRootSubproblems(workspace, job);
        }
        FamilyWitnesses listener = new FamilyWitnesses(workspace, job, candidates, answer);
        List<Subproblem> remaining =
                FamilySolver.searchFamilies(workspace, job, smallerSets, listener.sought, listener);
        if (workspace.options.filter().hasMidRunCrash()) {
            answer.setOmitsDeferredFamilies(true);
        } else {
            FamilyList deferred = workspace.getFamilySearch().encodeDeferredFamilies();
            if (!deferred.getBody().isEmpty()) {
                answer.addDeferredFamilies(deferred.toBuilder().setDomainIndex(workspace.domain.index()));
            }
        }
        return remaining;
    }

    private static List<Subproblem> listRootSubproblems(Workspace workspace, Job job) {
        return HypothesisGroups.findGroup(workspace, job).stream()
                .map(group -> FamilySolver.createSubproblem(
                                workspace.domain.index(),
                                workspace.getFamilySearch().listRoots(job.getSize()))
                        .toBuilder()
                        .setHypotheses(group)
                        .build())
                .toList();
    }

    @Override
    public void acceptProduct(List<List<Fault>> factors, BitSet classes, Cause cause) {
        throw new IllegalStateException("a search for witnesses reports no failing set");
    }

    @Override
    public void deriveSet(FaultSet faults, BitSet classes) {
        workspace.scenario.replaceInjected(workspace.sites.toNumbers(faults));
        int witnessCount = candidates.getCandidates().size();
        classes.stream().forEach(this::checkClass);
        if (job.hasPacking() && candidates.getCandidates().size() > witnessCount) {
            // Other classes may reach the same hypothesis and then further ones, which would each take a round.
            int classCount = workspace.domain.classes().size();
            for (int index = random.nextInt(1 + classCount / MAX_OTHER_CLASSES);
                    index < classCount;
                    index += 1 + classCount / MAX_OTHER_CLASSES) {
                if (!classes.get(index)) {
                    checkClass(index);
                }
            }
        }
    }

    private void checkClass(int classIndex) {
        Derivation run = workspace.deriveRun(classIndex);
        if (workspace.getStatus(classIndex, run) != Workspace.Status.UNDETERMINED) {
            return;
        }
        List<Derivation.Hypothesis> hypotheses = run.listHypotheses();
        if (job.hasPacking()) {
            hypotheses.addAll(workspace.predictRun(classIndex).listHypotheses());
        }
        if (hypotheses.stream().anyMatch(hypothesis -> candidates.needsWitness(hypothesis.key()))
                && candidates.isWorthRunning(classIndex, hypotheses)) {
            candidates.addInjected(classIndex, hypotheses);
        }
        for (Derivation.Hypothesis hypothesis : hypotheses) {
            if (candidates.needsWitness(hypothesis.key())) {
                continue;
            }
            sought.markWitnessed(hypothesis.rule(), hypothesis.key());
            if (reportedKeys.add(hypothesis.key())) {
                answer.addWitnessedHypothesesBuilder().setKey(hypothesis.key());
            }
        }
    }
}
