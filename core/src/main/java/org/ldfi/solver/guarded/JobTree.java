package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.Part;
import org.ldfi.solver.guarded.proto.Subproblem;

/**
 * The jobs of one search, with one method. A job that reaches its work limit returns the rest of its search as
 * subproblems, so that large searches spread over all workers.
 */
final class JobTree {
    static final int JOB_PRIORITY = -1;

    private static final int MAX_SPLIT_FACTOR = 32;

    final Job template;

    private final StrategyContext context;
    private final Long2ObjectMap<Job> openJobs = new Long2ObjectLinkedOpenHashMap<>();

    /** The jobs that are not open yet. The newest comes first, which keeps their number small. */
    private final Deque<Job> pendingJobs = new ArrayDeque<>();

    private final List<JobAnswer> answers = new ArrayList<>();
    private final LongSet witnessedKeys;
    private @Nullable DeferredFamilies deferredFamilies;

    /** Opens {@code partCount} jobs that divide the rules, the rechecked sets, or the samples of an audit, for each part of the domains. */
    JobTree(StrategyContext context, Job template, int partCount) {
        this.context = context;
        this.template = template;
        witnessedKeys = new LongLinkedOpenHashSet(template.getWitnessedKeysList());
        for (int index = 0; index < partCount; index++) {
            Part part = Parts.createPart(index, partCount);
            openRootJobs(template.toBuilder()
                    // Each job that rechecks sets must propose witnesses for all rules.
                    .setRules(template.getRechecks() ? Parts.createPart(0, 1) : part)
                    .clearRecheckedLists()
                    .addAllRecheckedLists(IntStream.range(0, template.getRecheckedListsCount())
                            .filter(listIndex -> Parts.contains(part, listIndex))
                            .mapToObj(template::getRecheckedLists)
                            .toList())
                    .setSampleCount((template.getSampleCount() + index) / partCount)
                    .setRandomSeed(Keys.combine(template.getRandomSeed(), index))
                    .build());
        }
    }

    private void openRootJobs(Job job) {
        if (!job.hasDomains()) {
            openJob(job);
        }
        int count = job.getDomains().getCount();
        for (int index = 0; index < count; index++) {
            openJob(job.toBuilder().setDomains(Parts.createPart(index, count)).build());
        }
    }

    boolean hasJob(long jobId) {
        return openJobs.containsKey(jobId);
    }

    int getOpenCount() {
        return openJobs.size();
    }

    boolean hasPendingJob() {
        return !pendingJobs.isEmpty();
    }

    double getDecidedShare() {
        double openShare = Stream.concat(openJobs.values().stream(), pendingJobs.stream())
                .mapToDouble(JobTree::getShare)
                .sum();
        return Math.max(0, 1 - openShare);
    }

    int countRemainingJobs() {
        return openJobs.size() + pendingJobs.size();
    }

    /** Requires an open job. */
    Subproblem getOldestSubproblem() {
        return openJobs.values().iterator().next().getSubproblem();
    }

    int getUnreportedCount() {
        return answers.size();
    }

    /** Moves the answers that list failing sets to {@code destination}. */
    void drainAnswers(List<JobAnswer> destination) {
        destination.addAll(answers);
        answers.clear();
    }

    void acceptAnswer(long jobId, JobAnswer answer) {
        Job job = openJobs.remove(jobId);
        answer.getWitnessedHypothesesList().forEach(hypothesis -> witnessedKeys.add(hypothesis.getKey()));
        if (answer.getFailingSetCount() > 0) {
            answers.add(answer.toBuilder().clearSubproblems().build());
        }

        // Subproblems can overlap, so their shares are scaled down until they add up to at most that of the job.
        List<Subproblem> subproblems = listSubproblems(job, answer);
        double totalShare =
                subproblems.stream().mapToDouble(Subproblem::getShare).sum();
        double factor = Math.min(1, getShare(job) / totalShare);
        for (Subproblem subproblem : subproblems) {
            pendingJobs.push(job.toBuilder()
                    .clearWitnessedKeys()
                    .setSubproblem(subproblem.toBuilder().setShare(factor * subproblem.getShare()))
                    .build());
        }
    }

    /** Makes the search for hypotheses start from {@code families}. Call it before the first answer. */
    void restrictListing(DeferredFamilies families) {
        deferredFamilies = families;
    }

    private List<Subproblem> listSubproblems(Job job, JobAnswer answer) {
        List<Subproblem> subproblems = new ArrayList<>();
        for (Subproblem subproblem : answer.getSubproblemsList()) {
            int domainIndex = subproblem.getDomainIndex();
            if (job.getSubproblem().hasHypotheses()) {
                subproblems.add(subproblem.toBuilder()
                        .setHypotheses(job.getSubproblem().getHypotheses())
                        .build());
            } else if (deferredFamilies != null && subproblem.hasHypotheses()) {
                deferredFamilies
                        .listFamilies(domainIndex)
                        .forEach(list -> subproblems.add(subproblem.toBuilder()
                                .clearFamilies()
                                .setDeferredFamilies(list)
                                .build()));
            } else {
                subproblems.add(subproblem);
            }
        }
        return subproblems;
    }

    /** Opens the next pending job, and divides it as far as the pending jobs are fewer than {@code freeCount}. */
    void openPendingJob(long workLimit, int freeCount) {
        Job pending = pendingJobs.pop();
        Job job = pending.toBuilder()
                .setWorkLimit(workLimit)
                .addAllWitnessedKeys(witnessedKeys)
                .build();
        int partCount = Math.min(MAX_SPLIT_FACTOR, freeCount / (1 + pendingJobs.size()));
        SubproblemCodec.splitBranches(job.getSubproblem(), partCount)
                .forEach(part -> openJob(job.toBuilder().setSubproblem(part).build()));
    }

    void cancelJobs() {
        openJobs.keySet().forEach(context::cancelJob);
        openJobs.clear();
        pendingJobs.clear();
    }

    private static double getShare(Job job) {
        return job.hasSubproblem()
                ? job.getSubproblem().getShare()
                : 1.0 / job.getRules().getCount() / Math.max(1, job.getDomains().getCount());
    }

    private void openJob(Job job) {
        openJobs.put(context.requestJob(job.toByteString(), JOB_PRIORITY), job);
    }
}
