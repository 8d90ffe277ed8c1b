package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ContractViolationException;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.lineage.graph.proto.ProbePlan;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.solver.Handover;
import org.ldfi.solver.ProofProgress;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Strategy;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.ProposedRun;

/**
 * The coordinator's half of the guarded search.
 *
 * <p>Each round publishes one lineage delta, gathers witnesses and runs them. Beside that, sizes are completed in
 * order: prove that no set of the size reaches a hypothesis, enumerate its failing sets, and audit it. No delta is
 * published while a job is open, so all jobs of a batch see the same lineage. What they prove stays true, because a
 * derivation without hypotheses never changes.
 */
public final class GuardedStrategy implements Strategy {
    /** The number of distinct requests in the first round, which reveal the attribute tests sooner. */
    private static final int FIRST_ROUND_REQUESTS = 8;

    private final SearchOptions options;
    private final StrategyContext context;
    private final LineageStore store;
    private final JobPlanner planner;
    private final FailureReporter reporter;
    private final List<JobBatch> batches = new ArrayList<>();
    /** The batches that the next round does not wait for. */
    private final List<JobBatch> optionalBatches = new ArrayList<>();

    private final Set<Experiment> awaitedRuns = new HashSet<>();
    private final LongSet roundHypothesisKeys = new LongOpenHashSet();
    private final Map<Experiment, Integer> auditSizesByRun = new HashMap<>();

    /** No set up to this size reaches a hypothesis, apart from sets that ran and supersets of failing sets. */
    private int determinedSize = -1;
    /** Every minimal failing set up to this size has been reported. */
    private int enumeratedSize = -1;
    /** The audits up to this size have been opened. */
    private int auditedSize;

    /** The sets of the size after {@link #enumeratedSize} that are left to decide, once a batch has listed them. */
    private @Nullable UndeterminedSets listing;

    private int gatheredSize;
    private int lastRound;
    private int publishedRound;
    private int publishedClassCount;
    private int roundRunCount;
    private long candidateCount;
    private int probeCount;
    private int roundProbeStart;

    /** Whether the last round had a probe, or none has been planned yet. */
    private boolean expectsProbes = true;

    private boolean stopped;

    public GuardedStrategy(SearchOptions options, StrategyContext context) {
        this.options = options;
        this.context = context;
        store = new LineageStore(options);
        planner = new JobPlanner(options, context, store);
        reporter = new FailureReporter(options, context);
    }

    @Override
    public void start() {
        int requestCount = options.packing() == SearchOptions.Packing.OFF ? 1 : FIRST_ROUND_REQUESTS;
        for (long seed : options.seeds()) {
            getRequestClasses().stream()
                    .limit(Math.min(requestCount, options.workerCount()))
                    .forEach(requests -> {
                        Request request = options.requests().get(requests.nextSetBit(0));
                        requestRun(new Experiment(seed, request, FaultSet.EMPTY), Purpose.CANDIDATE, 0);
                    });
        }
        for (Experiment guess : options.warmStart()) {
            boolean isPack = guess.faults().size() > options.maxFaults();
            if (!isPack || options.packing() != SearchOptions.Packing.OFF) {
                requestRun(
                        guess,
                        isPack ? Purpose.PACK : Purpose.CANDIDATE,
                        guess.faults().size());
            }
        }
    }

    @Override
    public void acceptResult(
            Experiment experiment, Judgement judgement, ByteString observation, int round, long elapsedMs) {
        if (stopped) {
            return;
        }
        planner.recordExperiment(elapsedMs);
        try {
            if (!store.addResult(experiment, context.getCountedIndex(experiment), judgement, observation)) {
                stopped = true;
                context.requestHandover(new Handover.PlainEvidence());
                return;
            }
        } catch (ContractViolationException exception) {
            fallBack(String.valueOf(exception.getMessage()));
            return;
        }
        if (auditSizesByRun.remove(experiment) != null && judgement.outcome() != Outcome.PASS) {
            fallBack("the audit ran [" + experiment.faults() + "], which derives success, and it did not pass");
        } else if (awaitedRuns.remove(experiment)) {
            lastRound = Math.max(lastRound, round);
            startRoundIfIdle();
        }
    }

    @Override
    public void acceptAnswer(long jobId, ByteString bytes) {
        JobAnswer answer = SolverCodec.parseMessage(JobAnswer.parser(), bytes);
        if (!answer.getContractViolation().isEmpty()) {
            fallBack(answer.getContractViolation());
            return;
        }
        JobBatch batch =
                batches.stream().filter(open -> open.hasJob(jobId)).findFirst().orElseThrow();
        if (answer.getHasWidenedGuards() && batch.getKind() == JobKind.GATHER && batch.getSize() > enumeratedSize + 1) {
            planner.requireGatheringBySize();
            batch.cancelJobs();
            batches.remove(batch);
            startRoundIfIdle();
            return;
        }
        planner.recordAnswer(answer);
        requestProbes(answer);
        requestProposedRuns(batch, answer);
        batch.acceptAnswer(jobId, answer);
        if (batch.hasManyNewAnswers() && batch.getSize() > enumeratedSize) {
            reporter.reportSets(batch, publishedRound);
        }
        if (expectsProbes && batch.getKind() == JobKind.GATHER && batch.isSearchingSubproblems()) {
            // No probe is left, so the smaller sizes need not wait for this proof.
            expectsProbes = false;
            completeNextSize();
        }
        if (batch.isFinished()) {
            batches.remove(batch);
            finishBatch(batch);
            startRoundIfIdle();
        }
    }

    @Override
    public int getCompleteSize() {
        int size = Math.min(enumeratedSize, auditedSize);
        for (JobBatch batch : batches) {
            size = batch.getKind() == JobKind.AUDIT ? Math.min(size, batch.getSize() - 1) : size;
        }
        for (int auditSize : auditSizesByRun.values()) {
            size = Math.min(size, auditSize - 1);
        }
        return stopped ? -1 : size;
    }

    @Override
    public List<BitSet> getRequestClasses() {
        return store.getPartition().getClasses();
    }

    @Override
    public long getPendingCandidateCount() {
        return roundRunCount == 0 ? 0 : candidateCount * awaitedRuns.size() / roundRunCount;
    }

    @Override
    public Optional<ProofProgress> getProofProgress() {
        return batches.stream()
                .filter(JobBatch::isSearchingSubproblems)
                .min(Comparator.comparingInt(JobBatch::getSize))
                .map(JobBatch::getProgress);
    }

    @Override
    public List<String> getPromises() {
        if (store.getPartition().isAttributesTraced()) {
            return List.of("determinism", "structured", "attributes_traced");
        }
        return options.classBy().isEmpty()
                ? List.of("determinism", "structured")
                : List.of("determinism", "structured", "class_by");
    }

    private void startRoundIfIdle() {
        if (awaitedRuns.isEmpty()) {
            optionalBatches.forEach(JobBatch::cancelJobs);
            batches.removeAll(optionalBatches);
            optionalBatches.clear();
        }
        if (stopped || !awaitedRuns.isEmpty() || !batches.isEmpty() || enumeratedSize == options.maxFaults()) {
            return;
        }
        if (getRequestClasses().size() != publishedClassCount && store.hasIncompleteRun()) {
            forgetIncompleteRunsOfOtherRequests();
        }
        context.publishDelta(store.drainDelta());
        publishedRound = lastRound;
        publishedClassCount = getRequestClasses().size();
        roundRunCount = 0;
        roundHypothesisKeys.clear();
        expectsProbes = planner.shouldProbe() && (probeCount == 0 || probeCount > roundProbeStart);
        roundProbeStart = probeCount;
        gatheredSize = planner.chooseGatheredSize(enumeratedSize + 1);
        if (determinedSize < gatheredSize) {
            openBatch(JobKind.GATHER, gatheredSize, false);
        }
        completeNextSize();
    }

    /** An incomplete run stands for its whole class, so after a split it no longer stands for the other half. */
    private void forgetIncompleteRunsOfOtherRequests() {
        determinedSize = -1;
        enumeratedSize = -1;
        listing = null;
        if (reporter.hasReports()) {
            reporter.forgetReports();
            context.withdrawConclusions("a new attribute test split the request classes; their sets are derived again");
        }
    }

    private void completeNextSize() {
        int size = enumeratedSize + 1;
        if (size > options.maxFaults()
                || batches.stream()
                        .anyMatch(open ->
                                (open.getKind() == JobKind.PROVE && open.getSize() == size) || open.isFinal())) {
            return;
        }
        if (determinedSize >= size) {
            openAudit(size);
            openBatch(JobKind.ENUMERATE, size, true);
        } else if (size < gatheredSize && (size == 0 || !expectsProbes)) {
            openBatch(JobKind.PROVE, size, false);
        }
    }

    private JobBatch openBatch(JobKind kind, int size, boolean isFinal) {
        boolean isNextSize = size == enumeratedSize + 1;
        JobBatch batch = planner.openBatch(kind, size, isFinal, isNextSize, isNextSize ? listing : null);
        batches.add(batch);
        return batch;
    }

    private void openAudit(int size) {
        while (auditedSize < size) {
            openBatch(JobKind.AUDIT, ++auditedSize, false);
        }
    }

    private void finishBatch(JobBatch batch) {
        if (batch.getTemplate().getListsSets() && batch.getSize() == enumeratedSize + 1) {
            reporter.reportSets(batch, publishedRound);
            listing = batch.getUndeterminedSets().isComplete() ? batch.getUndeterminedSets() : listing;
        }
        if (batch.getKind() == JobKind.ENUMERATE) {
            finishEnumeration(batch);
        } else if (batch.getKind() == JobKind.AUDIT) {
            return;
        } else if (batch.getTemplate().getPlansOnly()) {
            candidateCount = batch.getCandidateCount();
            planner.recordPlanning(batch);
        } else if (batch.getCandidateCount() == 0) {
            determinedSize = Math.max(determinedSize, batch.getSize());
            completeNextSize();
        } else if (batch.getKind() == JobKind.PROVE) {
            // A derived failure whose subsets pass is minimal whatever else is open, so it need not wait.
            if (!optionalBatches.contains(batch)) {
                openBatch(JobKind.ENUMERATE, batch.getSize(), false);
            }
        } else if (roundRunCount == 0 && !store.hasUnpublishedResult()) {
            fallBack("a fault set that has run cannot be derived from its own evidence");
        } else {
            candidateCount = batch.getCandidateCount();
            if (probeCount == roundProbeStart) {
                planner.recordGathering(batch);
            }
            useIdleWorkers();
        }
    }

    private void finishEnumeration(JobBatch batch) {
        planner.recordWinner(batch);
        if (batch.getSize() > enumeratedSize) {
            reporter.reportSets(batch, publishedRound);
        }
        if (batch.isFinal()) {
            enumeratedSize = batch.getSize();
            listing = null;
            completeNextSize();
        }
    }

    /**
     * The last rounds leave workers idle. The audit and the confirmations can run there, not in a round of their own,
     * and a proof may show that the witnesses still running are not needed.
     */
    private void useIdleWorkers() {
        if (planner.isRoundExpensive() && expectsProbes && enumeratedSize >= 0) {
            // No proof of the next size has been opened, so nothing else lists its failing sets in this round.
            optionalBatches.add(openBatch(JobKind.ENUMERATE, enumeratedSize + 1, false));
        }
        boolean hasRunWarmProbes = !options.warmProbes().isEmpty() && roundProbeStart > 0;
        if (!planner.isRoundExpensive()
                || gatheredSize < options.maxFaults()
                || (candidateCount >= options.workerCount() && !hasRunWarmProbes)) {
            return;
        }
        // The audits of the smaller sizes and the confirmations need workers too.
        if (options.workerCount() - roundRunCount > options.auditCount() * 3 / 2) {
            openAudit(gatheredSize);
        }
        for (int size = enumeratedSize + 2; size <= gatheredSize; size++) {
            optionalBatches.add(openBatch(JobKind.ENUMERATE, size, false));
        }
        if (planner.shouldPack()) {
            optionalBatches.add(openBatch(JobKind.PROVE, gatheredSize, false));
        }
    }

    private void requestProbes(JobAnswer answer) {
        store.addProbedKeys(answer.getProbedKeysList());
        for (ProbePlan plan : answer.getProbesList()) {
            ProbePlan numbered = plan.toBuilder().setProbeId(++probeCount).build();
            context.publishScript(
                    probeCount,
                    LineageDelta.newBuilder().setProbe(numbered).build().toByteString());
            Request request =
                    options.requests().get(plan.getHandlers(0).getScripts(0).getRequestIndex());
            requestRun(new Experiment(plan.getSeed(), request, FaultSet.EMPTY, probeCount), Purpose.PROBE, 0);
        }
    }

    private void requestProposedRuns(JobBatch batch, JobAnswer answer) {
        List<Fault> faults = answer.getFaultIdsList().stream().map(Fault::parse).toList();
        for (ProposedRun run : answer.getRunsList()) {
            Experiment experiment = new Experiment(
                    run.getSeed(),
                    options.requests().get(run.getRequestIndex()),
                    FailureReporter.decodeFaults(faults, run.getFaultsList()));
            if (batch.getKind() != JobKind.AUDIT) {
                if ((batch.getTemplate().getEnumerates() || roundRunCount < planner.getMaxRunsPerRound())
                        && context.getJudgement(experiment) == null
                        && (run.getHypothesisKeysCount() == 0
                                || roundHypothesisKeys.addAll(run.getHypothesisKeysList()))) {
                    requestRun(experiment, run.getPacked() ? Purpose.PACK : Purpose.CANDIDATE, run.getSize());
                }
            } else if (context.getJudgement(experiment) == null) {
                auditSizesByRun.merge(experiment, batch.getSize(), Math::min);
                // The jobs of a long proof occupy every worker, and must not delay the completion of a smaller size.
                int priority = batch.getSize() < options.maxFaults() ? JobTree.JOB_PRIORITY - 1 : batch.getSize();
                context.requestExperiment(experiment, Purpose.AUDIT, priority, publishedRound + 1);
            }
        }
    }

    private void requestRun(Experiment experiment, Purpose purpose, int priority) {
        if (context.getJudgement(experiment) == null && awaitedRuns.add(experiment)) {
            roundRunCount++;
            context.requestExperiment(experiment, purpose, priority, publishedRound + 1);
        }
    }

    /** A contradiction does not show which promise is false, so none but determinism is kept. */
    private void fallBack(String reason) {
        stopped = true;
        context.requestHandover(new Handover.BrokenPromise(reason));
    }
}
