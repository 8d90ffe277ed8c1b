package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.solver.ProofProgress;
import org.ldfi.solver.SetSummary;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.Subproblem;

/**
 * The jobs that together answer one question at one lineage version.
 *
 * <p>If its search for failing sets, or with the bounds, costs more than deriving every set would, it does that instead.
 */
final class JobBatch {
    static final long MIN_BOUNDS_WORK = 2_000_000;

    /** Where deriving every set costs much less than {@link #MIN_BOUNDS_WORK}, another search may cost this many times as much. */
    private static final int MAX_SMALL_WORK_FACTOR = 8;

    /** While workers are idle, a job of the family search gets down to this part of the work limit, so that its families spread sooner. */
    private static final double MIN_WORK_LIMIT_SHARE = 0.1;

    private static final int JOBS_PER_WORKER = 2;
    private static final long WORK_LIMIT_DIVISOR = 50;
    /** About 3 s of 200 workers. On a young lineage a listing ahead can cost ten times as much as the later proof; journal/work-meter.md. */
    private static final long MAX_AHEAD_LISTING_WORK = 2_000_000_000L;

    private static final long MIN_EARLY_REPORT_WORK = 200_000_000;
    private static final int MIN_EARLY_REPORT_JOBS = 256;

    /** The jobs of a batch with this many sets are long, and a budget that ends the campaign drops the sets that are not reported. */
    private static final long MIN_LARGE_BATCH_SETS = 100_000;

    private static final int MAX_UNREPORTED_ANSWERS = 256;
    private static final int MAX_UNREPORTED_LARGE_ANSWERS = 32;

    private final StrategyContext context;
    private final int workerCount;
    private final Job template;

    /** The unreported answers of a search that has been replaced. */
    private final List<JobAnswer> answers = new ArrayList<>();

    private final UndeterminedSets undeterminedSets = new UndeterminedSets();

    private final DeferredFamilies deferredFamilies = new DeferredFamilies();
    private int candidateCount;
    private long workCount;
    private long auditDigest;
    private double exhaustiveWork;
    private JobTree tree;

    /** What a search that has been replaced had decided. The progress does not fall below it. */
    private double replacedShare;

    private int answerCount;
    private long setCount;
    private SetSummary unreportedSets = new SetSummary();
    private boolean searchesSubproblems;

    /** Opens {@code partCount} jobs that divide the rules, or the samples of an audit. */
    JobBatch(StrategyContext context, int workerCount, Job template, int partCount) {
        this.context = context;
        this.workerCount = workerCount;
        this.template = template;
        tree = new JobTree(
                context,
                template.toBuilder()
                        .setWorkLimit(scaleWorkLimit(template.getWorkLimit(), partCount))
                        .build(),
                partCount);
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

    boolean hasJob(long jobId) {
        return tree.hasJob(jobId);
    }

    /** Returns whether the question is answered: a candidate was found, or every set was searched. */
    boolean isFinished() {
        return tree.getOpenCount() == 0;
    }

    boolean isSearchingSubproblems() {
        return searchesSubproblems && !isFinished();
    }

    /** Requires an open job. */
    ProofProgress getProgress() {
        Subproblem oldest = tree.getOldestSubproblem();
        return new ProofProgress(
                Math.max(replacedShare, tree.getDecidedShare()),
                answerCount,
                tree.countRemainingJobs(),
                oldest.getService(),
                oldest.getCounter());
    }

    double getExhaustiveWork() {
        return exhaustiveWork;
    }

    long getAuditDigest() {
        return auditDigest;
    }

    long getWorkCount() {
        return workCount;
    }

    UndeterminedSets getUndeterminedSets() {
        return undeterminedSets;
    }

    DeferredFamilies getDeferredFamilies() {
        return deferredFamilies;
    }

    /** See {@link JobTree#restrictListing}. */
    void restrictListing(DeferredFamilies families) {
        tree.restrictListing(families);
    }

    int getCandidateCount() {
        return candidateCount;
    }

    /**
     * Returns whether to report sets before the batch ends: so that a long proof shows its findings, or so that no log entry
     * has to report many answers. Otherwise reports are rare, which keeps the confirmations of displaced sets few.
     */
    boolean hasManyNewAnswers() {
        int unreportedCount = answers.size() + tree.getUnreportedCount();
        return unreportedCount
                        >= (setCount < MIN_LARGE_BATCH_SETS ? MAX_UNREPORTED_ANSWERS : MAX_UNREPORTED_LARGE_ANSWERS)
                || (answerCount >= MIN_EARLY_REPORT_JOBS
                        && workCount > MIN_EARLY_REPORT_WORK
                        && Integer.bitCount(answerCount) == 1);
    }

    /** Returns the derived sets that have arrived since the last call. */
    SetSummary drainSets() {
        SetSummary drained = unreportedSets;
        unreportedSets = new SetSummary();
        return drained;
    }

    /** Returns the answers that list failing sets and have arrived since the last call. */
    List<JobAnswer> drainAnswers() {
        tree.drainAnswers(answers);
        List<JobAnswer> drained = List.copyOf(answers);
        answers.clear();
        return drained;
    }

    /** Returns whether {@code answer} shows that the family search should replace this search with the bounds. */
    boolean failsTrial(JobAnswer answer) {
        return answer.getIsAbandoned()
                || (answer.getSupportsFamilies()
                        && searchesSubproblems
                        && template.getMaxTrialWork() > 0
                        && workCount > template.getMaxTrialWork());
    }

    void acceptAnswer(long jobId, JobAnswer answer) {
        if (answer.getOutdated()) {
            throw new IllegalStateException(
                    "a worker has merged past version " + template.getLineageVersion() + " of an open job");
        }
        tree.acceptAnswer(jobId, answer);
        undeterminedSets.addAnswer(answer);
        deferredFamilies.addAnswer(answer);
        answerCount++;
        auditDigest = answer.getAuditDigest();
        setCount += answer.getFailingSetCount();
        if (answer.hasFailingSets()) {
            context.readSets(answer.getFailingSets(), unreportedSets);
        }
        candidateCount += answer.getCandidateCount() + answer.getProbedKeysCount() / 2;
        // A candidate makes the lineage grow, which makes the subproblems obsolete. So they wait for the first jobs.
        searchesSubproblems |= isFinished();
        workCount += answer.getWorkCount();
        exhaustiveWork = Math.max(exhaustiveWork, answer.getExhaustiveWork());
        if ((candidateCount > 0 && getKind() == JobKind.PROVE) || isCostlyListingAhead()) {
            cancelJobs();
        } else if (candidateCount == 0 || template.getEnumerates()) {
            if (tree.hasPendingJob()
                    && !tree.template.getEnumerates()
                    && workCount > exhaustiveWork + Math.min(MIN_BOUNDS_WORK, MAX_SMALL_WORK_FACTOR * exhaustiveWork)) {
                deriveEverySet();
            }
            openPendingJobs();
        }
    }

    /** A listing that leaves out witnessed hypotheses proves nothing, so its round can go on with the witnesses that it has found so far. */
    private boolean isCostlyListingAhead() {
        return template.getListsSets()
                && template.getWitnessedKeysCount() > 0
                && !undeterminedSets.isComplete()
                && workCount > MAX_AHEAD_LISTING_WORK;
    }

    void cancelJobs() {
        tree.cancelJobs();
    }

    private void deriveEverySet() {
        replacedShare = tree.getDecidedShare();
        tree.cancelJobs();
        tree.drainAnswers(answers);
        tree = new JobTree(context, template.toBuilder().setEnumerates(true).build(), 1);
    }

    private void openPendingJobs() {
        int maxOpenCount = JOBS_PER_WORKER * workerCount;
        // Longer jobs keep the log of a long search small, and leave workers idle for only a small share of its time.
        long workLimit = template.getWorkLimit() + workCount / (WORK_LIMIT_DIVISOR * workerCount);
        while (searchesSubproblems && tree.hasPendingJob() && tree.getOpenCount() < maxOpenCount) {
            tree.openPendingJob(scaleWorkLimit(workLimit, tree.getOpenCount() + 1), maxOpenCount - tree.getOpenCount());
        }
    }

    private long scaleWorkLimit(long workLimit, int openCount) {
        double share = Math.max(MIN_WORK_LIMIT_SHARE, Math.pow((double) openCount / workerCount, 2));
        return template.getKnowsSmallerSets() && share < 1 ? (long) Math.ceil(share * workLimit) : workLimit;
    }
}
