package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.ldfi.solver.ProofProgress;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.SetScope;

/**
 * The jobs that together answer one question at one lineage version.
 *
 * <p>It is a portfolio of searches. The first uses the bounds. If that takes long, an enumeration gets equal work beside it, and the
 * first of them to end cancels the other. With the perturbation analysis that enumeration covers only the sets with a shared fault.
 * If it ends first, the same two methods then compete for the sets of path faults.
 *
 * <p>Where the family search applies, it is the only one.
 */
final class JobBatch {
    static final long MIN_BOUNDS_WORK = 2_000_000;

    private static final int JOBS_PER_WORKER = 2;
    private static final long WORK_LIMIT_DIVISOR = 50;
    private static final long MIN_EARLY_REPORT_WORK = 200_000_000;
    private static final int MIN_EARLY_REPORT_JOBS = 256;

    /** Merging one answer takes a coordinator about 1 ms, and 15 ms once the batch has this many sets. An entry should take under a second. */
    private static final long MIN_COSTLY_MERGE_SETS = 100_000;

    private static final int MAX_UNREPORTED_ANSWERS = 256;
    private static final int MAX_UNREPORTED_COSTLY_ANSWERS = 32;

    /** The bounds work alone until they have cost this share of the estimate for the perturbation analysis. */
    private static final double EXCLUSIVE_WORK_SHARE = 0.1;

    private final StrategyContext context;
    private final int workerCount;
    private final Job template;
    private final int partCount;
    private final boolean isFinal;

    /** The competing searches. */
    private final List<JobTree> trees = new ArrayList<>();

    /** The answers of the completed searches. */
    private final List<JobAnswer> answers = new ArrayList<>();

    private final UndeterminedSets undeterminedSets = new UndeterminedSets();

    private int candidateCount;
    private long workCount;
    private double exhaustiveWork;
    private double perturbationWork;
    private int answerCount;
    private long setCount;
    private boolean searchesSubproblems;

    /** Opens {@code partCount} jobs that divide the rules, or the samples of an audit. */
    JobBatch(StrategyContext context, int workerCount, Job template, int partCount, boolean isFinal) {
        this.isFinal = isFinal;
        this.context = context;
        this.workerCount = workerCount;
        this.template = template;
        this.partCount = partCount;
        trees.add(new JobTree(context, template, partCount));
    }

    Job getTemplate() {
        return template;
    }

    JobKind getKind() {
        return template.getKind();
    }

    int getSize() {
        return template.getSize();
    }

    /** Returns whether this enumeration completes its size, because no set of that size reaches a hypothesis. */
    boolean isFinal() {
        return isFinal;
    }

    boolean hasJob(long jobId) {
        return trees.stream().anyMatch(tree -> tree.hasJob(jobId));
    }

    /** Returns whether the question is answered: a candidate was found, or every set was searched. */
    boolean isFinished() {
        return countOpenJobs() == 0;
    }

    boolean isSearchingSubproblems() {
        return searchesSubproblems && !isFinished();
    }

    /** Requires an open job. */
    ProofProgress getProgress() {
        return trees.stream()
                .filter(tree -> tree.getOpenCount() > 0)
                .findFirst()
                .orElseThrow()
                .getProgress();
    }

    double getExhaustiveWork() {
        return exhaustiveWork;
    }

    double getPerturbationWork() {
        return perturbationWork;
    }

    long getWorkCount() {
        return workCount;
    }

    UndeterminedSets getUndeterminedSets() {
        return undeterminedSets;
    }

    int getCandidateCount() {
        return candidateCount;
    }

    /**
     * Returns whether to report sets before the batch ends: so that a long proof shows its findings, or so that no log entry
     * has to merge many answers. Otherwise reports are rare, which keeps the confirmations of displaced sets few.
     */
    boolean hasManyNewAnswers() {
        int unreportedCount = answers.size()
                + trees.stream().mapToInt(JobTree::getUnreportedCount).sum();
        return unreportedCount
                        >= (setCount < MIN_COSTLY_MERGE_SETS ? MAX_UNREPORTED_ANSWERS : MAX_UNREPORTED_COSTLY_ANSWERS)
                || (answerCount >= MIN_EARLY_REPORT_JOBS
                        && workCount > MIN_EARLY_REPORT_WORK
                        && Integer.bitCount(answerCount) == 1);
    }

    /** Returns the answers that list failing sets and have arrived since the last call. */
    List<JobAnswer> drainAnswers() {
        trees.forEach(tree -> tree.drainAnswers(answers));
        List<JobAnswer> drained = List.copyOf(answers);
        answers.clear();
        return drained;
    }

    void acceptAnswer(long jobId, JobAnswer answer) {
        if (answer.getOutdated()) {
            throw new IllegalStateException(
                    "a worker has merged past version " + template.getLineageVersion() + " of an open job");
        }
        JobTree tree =
                trees.stream().filter(each -> each.hasJob(jobId)).findFirst().orElseThrow();
        tree.acceptAnswer(jobId, answer);
        undeterminedSets.addAnswer(answer);
        answerCount++;
        setCount += answer.getFailingSetCount();
        candidateCount += answer.getCandidateCount() + answer.getProbedKeysCount() / 2;
        // A candidate makes the lineage grow, which makes the subproblems obsolete. So they wait for the first jobs.
        searchesSubproblems |= isFinished();
        workCount += answer.getWorkCount();
        exhaustiveWork = Math.max(exhaustiveWork, answer.getExhaustiveWork());
        perturbationWork = Math.max(perturbationWork, answer.getPerturbationWork());

        if (candidateCount > 0 && getKind() == JobKind.PROVE) {
            cancelJobs();
        } else if (candidateCount == 0 || template.getEnumerates()) {
            if (tree.isComplete()) {
                finishSearch(tree);
            } else if (trees.size() == 1
                    && !tree.isSearchingFamilies()
                    && !tree.template.getEnumerates()
                    && tree.hasPendingJob()) {
                startEnumerationIfDue(tree);
            }
            openPendingJobs();
        }
    }

    void cancelJobs() {
        trees.forEach(JobTree::cancelJobs);
    }

    /** Requires that one search is running, with the bounds. */
    void startEnumeration() {
        SetScope scope = trees.get(0).template.getScope();
        Job enumeration = template.toBuilder()
                .setEnumerates(true)
                .setKnowsSmallerSets(false)
                .setScope(scope == SetScope.ALL_SETS ? SetScope.WITH_SHARED_FAULT : scope)
                .build();
        trees.add(new JobTree(context, enumeration, 1));
        searchesSubproblems = true;
    }

    private void finishSearch(JobTree finished) {
        cancelJobs();
        trees.clear();
        finished.drainAnswers(answers);
        if (finished.template.getScope() == SetScope.WITH_SHARED_FAULT) {
            trees.add(new JobTree(
                    context,
                    template.toBuilder().setScope(SetScope.ONLY_PATH_FAULTS).build(),
                    partCount));
            startEnumeration();
        }
    }

    private void startEnumerationIfDue(JobTree bounded) {
        if (bounded.getWorkCount() > template.getWorkLimit() + EXCLUSIVE_WORK_SHARE * perturbationWork) {
            startEnumeration();
        } else if (bounded.getWorkCount() > MIN_BOUNDS_WORK + exhaustiveWork) {
            // The ceiling: the bounds of a whole question may cost as much as deriving every set, and no more.
            bounded.cancelJobs();
            trees.set(
                    trees.indexOf(bounded),
                    new JobTree(
                            context,
                            bounded.template.toBuilder().setEnumerates(true).build(),
                            1));
        }
    }

    private void openPendingJobs() {
        int maxOpenCount = JOBS_PER_WORKER * workerCount;
        // Longer jobs keep the log of a long search small, and leave workers idle for only a small share of its time.
        long workLimit = template.getWorkLimit() + workCount / (WORK_LIMIT_DIVISOR * workerCount);
        while (searchesSubproblems && countOpenJobs() < maxOpenCount) {
            List<JobTree> ranked = trees.stream()
                    .sorted(Comparator.comparingLong(JobTree::estimateAssignedWork))
                    .toList();
            // The search that is ahead gets only idle workers. Its jobs may be far longer than those of the other.
            JobTree next = ranked.stream()
                    .limit(countOpenJobs() < workerCount ? ranked.size() : 1)
                    .filter(JobTree::hasPendingJob)
                    .findFirst()
                    .orElse(null);
            if (next == null) {
                return;
            }
            next.openPendingJob(workLimit, maxOpenCount - countOpenJobs());
        }
    }

    private int countOpenJobs() {
        return trees.stream().mapToInt(JobTree::getOpenCount).sum();
    }
}
