package org.ldfi.solver.guarded;

import java.util.List;
import java.util.SplittableRandom;
import org.ldfi.lineage.graph.ContractViolationException;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.Subproblem;

/** Solves one job. */
final class JobSolver {
    /** Past this work, deriving every set is no alternative to the bounds. */
    private static final double MAX_EXHAUSTIVE_WORK = 1e8;

    private static final double MAX_WORK_WITHOUT_LARGE_WITNESSES = 1e5;
    private static final long MIN_BOUNDS_WORK = 100_000;

    private final Job job;
    private final FailingSetDiagram smallerSets;
    private final AnswerBuilder answer = new AnswerBuilder();
    private final SplittableRandom random;

    JobSolver(Job job, FailingSetDiagram smallerSets) {
        this.smallerSets = smallerSets;
        this.job = job;
        random = new SplittableRandom(job.getRandomSeed());
    }

    /** Solves the job for the domain of its subproblem or, if it has none, for each of its domains. */
    JobAnswer solveDomains(List<Lineage.Domain> domains, WorkspacePool workspaces) {

        try {
            domains.forEach(domain -> domain.graph().checkPromises());
            if (job.getKind() == JobKind.AUDIT) {
                answer.message.setAuditDigest(PromiseAudit.computeDigest(domains));
                if (job.hasAuditedDigest() && job.getAuditedDigest() == answer.message.getAuditDigest()) {
                    return answer.build();
                }
            }
            if (job.hasSubproblem()) {
                Workspace workspace = workspaces.acquireWorkspace(
                        domains.get(job.getSubproblem().getDomainIndex()));
                solveDomain(workspace, domains.size());
                // An abandoned search leaves its decisions and its unfinished evaluations in the workspace.
                if (!answer.message.getIsAbandoned()) {
                    workspaces.releaseWorkspace(workspace);
                }
            } else {
                domains.stream()
                        .filter(domain -> !job.hasDomains() || Parts.contains(job.getDomains(), domain.index()))
                        .forEach(domain -> solveDomain(workspaces.createWorkspace(domain), domains.size()));
            }
        } catch (ContractViolationException exception) {
            answer.message.setContractViolation(String.valueOf(exception.getMessage()));
        }
        return answer.build();
    }

    private void solveDomain(Workspace workspace, int domainCount) {
        long startCount = workspace.getWorkCount();
        if (!job.hasSubproblem()) {
            answer.message.setExhaustiveWork(answer.message.getExhaustiveWork() + estimateExhaustiveWork(workspace));
        }
        answer.message.setSupportsFamilies(workspace.supportsFamilies(job.getSize()));
        switch (job.getKind()) {
            case AUDIT -> {
                int count = (job.getSampleCount() + workspace.domain.index()) / domainCount;
                if (!AuditSampler.listAllSets(workspace, job.getMaxListedCount() / domainCount, answer)) {
                    AuditSampler.sampleSets(workspace, job, count, random, answer);
                }
            }
            case ENUMERATE -> {
                if (job.getSubproblem().getFamiliesCount() > 0 || FamilySolver.canSolve(workspace, job)) {
                    FamilySolver.enumerateSets(workspace, job, smallerSets, answer);
                } else if (!workspace.runTrial(job, () -> FailureGoal.enumerateSets(workspace, job, answer))) {
                    answer.message.setIsAbandoned(true);
                }
            }
            case GATHER, PROVE -> searchHypotheses(workspace);
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("the job has the unknown kind " + job.getKindValue());
        }
        answer.message.setWorkCount(answer.message.getWorkCount() + workspace.getWorkCount() - startCount);
    }

    /**
     * The searches for the rules of a small target can together cost more than deriving all its sets once, so they get
     * as much work as that would take, and no more.
     */
    private void searchHypotheses(Workspace workspace) {
        double exhaustiveWork = estimateExhaustiveWork(workspace);
        if (job.hasSubproblem()) {
            findWitnesses(
                    job.getSubproblem().hasRuleKey() || !workspace.usesBounds(job)
                            ? workspace
                            : workspace.createSibling(false));
        } else if (exhaustiveWork > MAX_EXHAUSTIVE_WORK || !workspace.usesBounds(job)) {
            findWitnesses(workspace);
        } else if (!workspace
                .scenario
                .getMeter()
                .runWithinLimit(MIN_BOUNDS_WORK + (long) exhaustiveWork, () -> findWitnesses(workspace))) {
            findWitnesses(workspace.createSibling(false));
        }
    }

    private double estimateExhaustiveWork(Workspace workspace) {
        return job.getWorkPerSet()
                * (double) workspace.domain.classes().size()
                * SetCountSampler.estimateDerivedSets(workspace, job.getSize());
    }

    private List<Subproblem> listWitnesses(Workspace workspace, CandidateSet candidates) {
        if (job.getSize() > 0 && workspace.supportsFamilies(job.getSize())) {
            return FamilyWitnesses.findWitnesses(workspace, job, smallerSets, candidates, answer.message);
        }
        answer.message.setOmitsDeferredFamilies(true);
        return ListingGoal.listSets(workspace, job, candidates, answer);
    }

    private void findWitnesses(Workspace workspace) {
        CandidateSet candidates = new CandidateSet(workspace, job.hasPacking());
        boolean isSmall = estimateExhaustiveWork(workspace) <= MAX_WORK_WITHOUT_LARGE_WITNESSES;
        List<Subproblem> subproblems = job.getListsSets()
                ? listWitnesses(workspace, candidates)
                : new WitnessSearch(workspace, job, candidates).findWitnesses(isSmall, answer.message);
        // Once the answer has content, the work limit must not start the search again.
        workspace.scenario.getMeter().setLimit(Long.MAX_VALUE);
        answer.message
                .addAllSubproblems(subproblems)
                .setCandidateCount(answer.message.getCandidateCount()
                        + candidates.getCandidates().size());
        if (job.getPlansOnly()) {
            candidates
                    .getCandidates()
                    .forEach(candidate -> candidate
                            .claims()
                            .longStream()
                            .filter(key -> !candidates.needsWitness(key))
                            .forEach(key -> answer.message
                                    .addWitnessedHypothesesBuilder()
                                    .setKey(key)));
        }
        if (job.getKind() == JobKind.GATHER && !answer.message.getIsAbandoned()) {
            Packer.proposeRuns(workspace, job, candidates.getCandidates(), answer);
        }
    }
}
