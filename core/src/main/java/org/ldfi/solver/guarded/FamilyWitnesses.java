package org.ldfi.solver.guarded;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.guarded.family.FamilySearch;
import org.ldfi.solver.guarded.family.WitnessedHypotheses;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.Subproblem;
import org.ldfi.solver.guarded.proto.WitnessedHypothesis;

/** Solves a {@link Question.Listing} with the {@link FamilySearch}. It finds witnesses, and lists no sets. */
final class FamilyWitnesses implements FamilySearch.Listener {
    /** A set with a witness is also derived for a sample of this many request classes. */
    private static final int MAX_OTHER_CLASSES = 250;

    private final Workspace workspace;
    private final SplittableRandom random;
    private final Job job;
    private final CandidateSet candidates;
    private final JobAnswer.Builder answer;
    private final WitnessedHypotheses witnessed;

    private FamilyWitnesses(Workspace workspace, Job job, CandidateSet candidates, JobAnswer.Builder answer) {
        this.workspace = workspace;
        this.job = job;
        random = new SplittableRandom(job.getRandomSeed());
        this.candidates = candidates;
        this.answer = answer;
        witnessed = new WitnessedHypotheses(workspace.graph);
        for (WitnessedHypothesis hypothesis : job.getWitnessedHypothesesList()) {
            if (hypothesis.getDomainIndex() == workspace.domain.index()) {
                witnessed.addHypothesis(workspace.graph.getRules().get(hypothesis.getRuleIndex()), hypothesis.getKey());
                candidates.markWitnessed(hypothesis.getKey());
            }
        }
    }

    /** Adds the witnesses of the job's families to {@code candidates}, and returns what it leaves to other jobs. */
    static List<Subproblem> findWitnesses(
            Workspace workspace,
            Job job,
            FailingSetDiagram smallerSets,
            CandidateSet candidates,
            JobAnswer.Builder answer) {
        FamilyWitnesses listener = new FamilyWitnesses(workspace, job, candidates, answer);
        answer.setHasSmallerUndeterminedSet(true);
        return FamilySolver.searchFamilies(workspace, job, smallerSets, listener.witnessed, listener);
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
                && !workspace.subsets.hasSubset(classIndex, status -> status == Workspace.Status.FAIL)
                && candidates.isWorthRunning(classIndex, hypotheses)) {
            candidates.addInjected(classIndex, hypotheses);
        }
        for (Derivation.Hypothesis hypothesis : hypotheses) {
            if (!candidates.needsWitness(hypothesis.key())
                    && witnessed.addHypothesis(hypothesis.rule(), hypothesis.key())) {
                answer.addWitnessedHypothesesBuilder()
                        .setDomainIndex(workspace.domain.index())
                        .setRuleIndex(hypothesis.rule().index)
                        .setKey(hypothesis.key());
            }
        }
    }
}
