package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ldfi.lineage.graph.ContractViolationException;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.solver.Handover;
import org.ldfi.solver.ProofProgress;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Strategy;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.OpenQuestions.OpenQuestion;
import org.ldfi.solver.guarded.RoundRuns.Run;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.ProposedRun;

/**
 * The coordinator's half of the guarded search.
 *
 * <p>Each round publishes one lineage delta, gathers witnesses and runs them; {@link RoundState} lists its states. Beside
 * that, sizes are completed in order: prove that no set of the size reaches a hypothesis, enumerate its failing sets, and
 * audit it. No delta is published while a job is open, so all jobs of a batch see the same lineage. What they prove stays
 * true, because a derivation without hypotheses never changes. {@link JobPlanner} makes the choices that affect only time.
 */
public final class GuardedStrategy implements Strategy {
    /** Starts the promise that counts the digests under which the baseline's lineage was reused. */
    public static final String DIGESTS_PROMISE = "digests: ";

    private final SearchOptions options;
    private final StrategyContext context;
    private final LineageStore store;
    private final JobPlanner planner;
    private final ListingScope listingScope;
    private final FailureReporter reporter;
    private final FirstRuns firstRuns;
    private final OpenQuestions questions;
    private final Audits audits;
    private final ProbeRuns probes;

    /** By size, the sets that are left to decide, if a listing has named them all. */
    private final Map<Integer, UndeterminedSets> listingsBySize = new HashMap<>();

    /** The sizes whose derived failing sets have all been reported at the current lineage version. */
    private final BitSet reportedSizes = new BitSet();

    private final SlowRuns slowRuns = new SlowRuns();

    private RoundState state = RoundState.RUNNING;
    private RoundRuns runs;
    private RoundWitnesses witnesses = new RoundWitnesses(List.of(), 0);

    /** The listed witnesses that no job has packed yet. */
    private ListedWitnesses unpackedWitnesses = new ListedWitnesses();

    /** No set up to this size reaches a hypothesis, apart from sets that ran and supersets of failing sets. */
    private int determinedSize = -1;
    /** Every minimal failing set up to this size has been reported. */
    private int enumeratedSize = -1;
    /** The largest size that this round gathers witnesses for, and the largest that it has listed. */
    private int gatheredSize;

    private int listedSize;

    private int lastRound;

    /** Whether the last round had a probe, or none has been planned yet. */
    private boolean expectsProbes = true;

    public GuardedStrategy(SearchOptions options, StrategyContext context) {
        this.options = options;
        this.context = context;
        store = new LineageStore(options);
        planner = new JobPlanner(options, context, store);
        listingScope = new ListingScope(store);
        questions = new OpenQuestions(question -> listingScope.restrictListing(planner.openBatch(question)));
        audits = new Audits(options, context, questions, store);
        probes = new ProbeRuns(options, context);
        firstRuns = new FirstRuns(options, store, planner);
        reporter = new FailureReporter(options, context);
        runs = new RoundRuns(context, slowRuns, 1);
    }

    @Override
    public void start() {
        firstRuns.requestFirstRound(runs);
        if (store.hasUnpublishedResult()) {
            startRoundIfIdle();
        }
    }

    @Override
    public void acceptResult(
            Experiment experiment, Judgement judgement, ByteString observation, int round, long elapsedMs) {
        if (state == RoundState.STOPPED) {
            return;
        }
        planner.recordExperiment(elapsedMs);
        probes.reserveId(experiment.probeId());
        try {
            if (!store.addResult(experiment, context.getCountedIndex(experiment), judgement, observation)) {
                stopSearch(new Handover.PlainEvidence());
                return;
            }
        } catch (ContractViolationException exception) {
            fallBack(String.valueOf(exception.getMessage()));
            return;
        }
        slowRuns.removeRun(experiment);
        int version = store.getVersion();
        boolean isAwaited = runs.acceptResult(experiment);
        // A pack may simply be too large for the target to answer.
        boolean isTooLarge = judgement.outcome() == Outcome.MISSING_EVIDENCE
                && experiment.faults().size() > options.maxFaults();
        if (audits.removeRun(experiment) && judgement.outcome() != Outcome.PASS && !isTooLarge) {
            fallBack("the audit ran [" + experiment.faults() + "], which derives success, and it did not pass");
        } else if (isAwaited) {
            lastRound = Math.max(lastRound, round);
            startRoundIfIdle();
        }
        if (store.getVersion() == version) {
            renewConfirmations();
        }
    }

    @Override
    public void acceptRepeatedResult(Experiment experiment) {
        slowRuns.removeRun(experiment);
        renewConfirmations();
    }

    @Override
    public void acceptDelay(Experiment experiment) {
        int version = store.getVersion();
        slowRuns.addDelayedRun(experiment);
        if (runs.getAwaitedCount() > 0) {
            startRoundIfIdle();
        }
        if (store.getVersion() == version) {
            renewConfirmations();
        }
    }

    /** Lets further confirmations start if no further round follows, or if this one waits only for the solver and for slow runs. */
    private void renewConfirmations() {
        int openCount = context.countOpenRuns();
        if (determinedSize == options.maxFaults()) {
            context.limitConfirmations(planner.countLateConfirmations(enumeratedSize));
        } else if (openCount <= slowRuns.countRuns()) {
            context.limitConfirmations(planner.countIdleConfirmations(openCount));
        }
    }

    @Override
    public void acceptAnswer(long jobId, ByteString bytes) {
        JobAnswer answer = SolverCodec.parseMessage(JobAnswer.parser(), bytes);
        if (!answer.getContractViolation().isEmpty()) {
            fallBack(answer.getContractViolation());
            return;
        }
        OpenQuestion open = questions.findByJob(jobId);
        Question question = open.question();
        JobBatch batch = open.batch();
        if (planner.rejectsMethod(question, batch, answer, enumeratedSize + 1)) {
            questions.closeQuestions(
                    other -> other.equals(open) || (other.isOptional() && !(question instanceof Question.Enumerate)));
            if (question instanceof Question.Gather) {
                state = state.moveTo(RoundState.RUNNING);
                startGathering();
            }
            startRoundIfIdle();
            return;
        }
        store.addProbedKeys(answer.getProbedKeysList());
        probes.requestProbes(answer, runs);
        requestProposedRuns(question, answer);
        batch.acceptAnswer(jobId, answer);
        if (question instanceof Question.Forecast && (batch.hasManyNewAnswers() || batch.isFinished())) {
            reporter.reportLikelySets(batch, runs.getNumber() - 1);
        } else if (batch.hasManyNewAnswers() && question.size() > enumeratedSize) {
            reportSets(batch);
        }
        if (expectsProbes && question instanceof Question.Gather && batch.isSearchingSubproblems()) {
            // No probe is left, so the smaller sizes need not wait for this proof.
            expectsProbes = false;
            completeNextSize();
        }
        if (batch.isFinished()) {
            questions.closeQuestions(open::equals);
            finishQuestion(open);
            startRoundIfIdle();
        }
    }

    @Override
    public int getCompleteSize() {
        return state == RoundState.STOPPED ? -1 : Math.min(enumeratedSize, audits.getAuditedSize());
    }

    @Override
    public List<IntList> getRequestClasses() {
        return store.getPartition().getMembers();
    }

    @Override
    public long getPendingCandidateCount() {
        return runs.getCount() == 0 ? 0 : witnesses.getCount() * runs.getAwaitedCount() / runs.getCount();
    }

    @Override
    public Optional<ProofProgress> getProofProgress() {
        return questions.getProofProgress();
    }

    @Override
    public List<String> getPromises() {
        List<String> promises = new ArrayList<>(List.of("determinism", "structured"));
        if (store.getPartition().isAttributesTraced()) {
            promises.add("attributes_traced");
        } else if (!options.classBy().isEmpty()) {
            promises.add("class_by");
        }
        promises.addAll(store.getRulePromises());
        LineageReuse reuse = store.getReuse();
        if (reuse != null) {
            promises.add(DIGESTS_PROMISE + reuse.unchangedCount() + " of " + store.getDigestCount());
        }
        return promises;
    }

    private void startRoundIfIdle() {
        if (state != RoundState.RUNNING) {
            return;
        }
        runs.releaseDelayedRuns();
        if (runs.getAwaitedCount() > 0) {
            return;
        }
        questions.closeQuestions(OpenQuestion::isOptional);
        if (!questions.isEmpty() || enumeratedSize == options.maxFaults()) {
            return;
        }
        if (getRequestClasses().size() != store.getPublishedClassCount() && store.hasIncompleteRun()) {
            forgetIncompleteRunsOfOtherRequests();
        }
        context.publishDelta(store.drainDelta());
        questions.startVersion();
        reportedSizes.clear();
        runs = new RoundRuns(context, slowRuns, lastRound + 1);
        if (store.getVersion() == 1) {
            if (firstRuns.offerRemainingGuesses(runs) && runs.getAwaitedCount() > 0) {
                return;
            }
            runs.setFreeCount(Integer.MAX_VALUE);
        }
        expectsProbes = probes.startRound() && planner.shouldProbe();
        context.limitConfirmations(planner.countEarlyConfirmations());
        startGathering();
        if (planner.mayBeLastRound() && !planner.shouldList(determinedSize + 1) && determinedSize >= 0) {
            // If no witness is left, the verdict waits for the longest of these and not for their sum.
            enumerateLaterSizes(enumeratedSize + 1);
            questions.askOptionalQuestion(new Question.Prove(options.maxFaults()));
        }
    }

    private void startGathering() {
        witnesses = new RoundWitnesses(slowRuns.getBackgroundProposals(), options.maxFaults());
        unpackedWitnesses = new ListedWitnesses();
        listedSize = -1;
        gatheredSize = planner.chooseGatheredSize(enumeratedSize + 1, slowRuns.countRuns() > 0);
        if (determinedSize < 0 && (gatheredSize > 0 || planner.shouldList(0))) {
            // A request class that takes an unseen branch without any fault may reveal whole subtrees, so it goes
            // first.
            askForListing(0, List.of());
        } else if (determinedSize < gatheredSize) {
            planWitnesses();
        }
        completeNextSize();
    }

    private void planWitnesses() {
        if (determinedSize >= gatheredSize) {
            finishGathering();
        } else if (!planner.shouldList(determinedSize + 1)) {
            askForRuns(new Question.Gather(gatheredSize, unpackedWitnesses, witnesses.listHypothesisKeys()));
        } else if (planner.shouldPlan()) {
            askForRuns(new Question.Plan(gatheredSize, unpackedWitnesses, witnesses.listHypothesisKeys()));
        } else {
            continueListing();
        }
    }

    /** Lists the next size if that may complete it or save a round, and else packs what has been listed. */
    private void continueListing() {
        state = state.moveTo(RoundState.LISTING);
        int size = Math.max(listedSize, determinedSize) + 1;
        boolean isListable = planner.shouldList(size) && !probes.hasProbeInRound();
        if (isListable && questions.isOpen(GuardedStrategy::isFinalEnumeration)) {
            // The listing leaves out the supersets of its sets.
            return;
        }
        boolean isProof = size == determinedSize + 1;
        boolean mayProve = isProof && !witnesses.hasWitnessWithin(size);
        // With cheap experiments, the open runs make the proof of a further size cheaper at no cost.
        boolean provesNow = mayProve
                && (listedSize <= 0 || runs.getAwaitedCount() == 0)
                && size <= gatheredSize
                && planner.shouldProveNow(size, runs.getAwaitedCount());
        if (isListable
                && (provesNow
                        || planner.shouldListAhead(
                                size, isProof, witnesses.getRequiredCount(), runs.getAwaitedCount()))) {
            gatheredSize = Math.max(gatheredSize, size);
            if (!mayProve) {
                unpackedWitnesses.markWitnessed(witnesses.listHypothesisKeys());
            }
            askForListing(size, isProof ? List.of() : witnesses.listHypothesisKeys());
        } else if (unpackedWitnesses.size() > 0 && planner.shouldPack()) {
            askForRuns(new Question.Pack(gatheredSize, unpackedWitnesses));
        } else {
            finishGathering();
        }
    }

    private void askForListing(int size, List<Long> witnessedKeys) {
        state = state.moveTo(RoundState.LISTING);
        listedSize = size;
        questions.askQuestion(
                new Question.Listing(size, size == enumeratedSize + 1, listingsBySize.get(size), witnessedKeys));
    }

    private static boolean isFinalEnumeration(Question question) {
        return question instanceof Question.Enumerate enumeration && enumeration.isFinal();
    }

    private void askForRuns(Question question) {
        state = state.moveTo(RoundState.GATHERING);
        runs.setFreeCount(planner.startWave(runs.getAwaitedCount()));
        questions.askQuestion(question);
        unpackedWitnesses = new ListedWitnesses();
    }

    /** An incomplete run stands for its whole class, so after a split it no longer stands for the other half. */
    private void forgetIncompleteRunsOfOtherRequests() {
        determinedSize = -1;
        enumeratedSize = -1;
        listingsBySize.clear();
        if (reporter.hasReports()) {
            reporter.forgetReports();
            context.withdrawConclusions("a new attribute test split the request classes; their sets are derived again");
        }
    }

    private void completeNextSize() {
        int size = enumeratedSize + 1;
        if (size > options.maxFaults()
                || questions.isOpen(
                        question -> question.equals(new Question.Prove(size)) || isFinalEnumeration(question))) {
            return;
        }
        if (determinedSize >= size) {
            audits.repeatShortAudit(size, determinedSize);
            audits.openAudits(size, determinedSize);
            if (reportedSizes.get(size)) {
                markEnumerated(size);
            } else {
                questions.closeQuestions(
                        open -> open.isOptional() && open.question().size() <= size);
                questions.askQuestion(new Question.Enumerate(size, true, true, listingsBySize.get(size)));
            }
        } else if (size < gatheredSize && size > 0 && !planner.shouldList(size) && !expectsProbes) {
            questions.askQuestion(new Question.Prove(size));
        }
    }

    private void finishQuestion(OpenQuestion open) {
        Question question = open.question();
        JobBatch batch = open.batch();
        if (question instanceof Question.Enumerate enumeration) {
            finishEnumeration(enumeration, batch);
        } else if (question instanceof Question.Audit audit) {
            audits.finishAudit(audit, batch, determinedSize);
        } else if (question instanceof Question.Listing listing) {
            finishListing(listing, batch);
        } else if (question instanceof Question.Plan) {
            continueListing();
        } else if (question instanceof Question.Pack) {
            finishGathering();
        } else if (question instanceof Question.Gather) {
            if (witnesses.getCount() > 0) {
                planner.recordGathering(batch, probes.hasProbeInRound(), witnesses.getRequiredCount());
            }
            finishGathering();
            if (witnesses.getCount() == 0) {
                markDetermined(question.size());
            }
        } else if (question instanceof Question.Prove && batch.getCandidateCount() == 0) {
            markDetermined(question.size());
        } else if (question instanceof Question.Prove && !open.isOptional() && !reportedSizes.get(question.size())) {
            // A derived failure whose subsets pass is minimal whatever else is open, so it need not wait.
            questions.askQuestion(
                    new Question.Enumerate(question.size(), question.size() == enumeratedSize + 1, false, null));
        }
    }

    private void markDetermined(int size) {
        determinedSize = Math.max(determinedSize, size);
        if (determinedSize == options.maxFaults()) {
            renewConfirmations();
        }
        completeNextSize();
    }

    private void finishListing(Question.Listing listing, JobBatch batch) {
        int size = listing.size();
        planner.recordListing(batch);
        if (size > enumeratedSize) {
            reportSets(batch);
        }
        if (batch.getUndeterminedSets().isComplete()) {
            listingsBySize.put(size, batch.getUndeterminedSets());
        }
        if (listing.witnessedKeys().isEmpty() && size == determinedSize + 1) {
            listingScope.recordProof(batch);
            if (batch.getCandidateCount() == 0) {
                markDetermined(size);
            }
        }
        if (size == 0) {
            planWitnesses();
        } else {
            continueListing();
        }
    }

    private void finishGathering() {
        state = state.moveTo(RoundState.RUNNING);
        listingsBySize.forEach((size, listing) -> listing.sampleExperiments(options, context.getWorkerShare())
                .forEach(experiment ->
                        runs.addSpareRun(new Run(experiment, Purpose.CANDIDATE, options.maxFaults() + 1))));
        planner.recordWave(witnesses.getRequiredCount(), runs.fillWave());
        context.limitConfirmations(planner.countLateConfirmations(enumeratedSize));
        runs.releaseStragglers();
        boolean needsRuns = witnesses.getCount() > 0 && determinedSize < gatheredSize;
        boolean awaitsSlowRuns = needsRuns && runs.getAwaitedCount() == 0 && !store.hasUnpublishedResult();
        if (awaitsSlowRuns) {
            if (slowRuns.getBackgroundRuns().isEmpty()
                    && !witnesses.hasBackgroundRuns()
                    && !context.allowInheritedRunsAgain()) {
                fallBack("a fault set that has run cannot be derived from its own evidence");
                return;
            }
            runs.awaitFirstResult(slowRuns.getBackgroundRuns());
        }
        boolean isNearEnd = planner.isNearEnd(gatheredSize, witnesses.getRequiredCount());
        if (isNearEnd && awaitsSlowRuns) {
            audits.openProvisionalAudits(gatheredSize, determinedSize);
        } else if (isNearEnd
                && slowRuns.getPredictedCount() == 0
                && (planner.shouldPack() || gatheredSize == enumeratedSize + 1)) {
            // The audit runs on the workers that the last rounds leave idle, and not in a round of its own.
            audits.openAudits(gatheredSize, determinedSize);
        }
        if (needsRuns && runs.getAwaitedCount() > 0) {
            useIdleWorkers();
        }
    }

    private void finishEnumeration(Question.Enumerate question, JobBatch batch) {
        int size = question.size();
        if (size > enumeratedSize) {
            reportSets(batch);
            reportedSizes.set(size);
        }
        if (question.isFinal()) {
            markEnumerated(size);
            if (state == RoundState.LISTING && !questions.isOpen(Question.Listing.class::isInstance)) {
                continueListing();
            }
        } else if (question.isNextSize() && planner.shouldList(size + 1)) {
            // Where most single faults fail, their supersets would be most of the next listing.
            reporter.publishSmallerSets(size);
            if (size > enumeratedSize && state == RoundState.RUNNING && planner.shouldForecast(size + 1)) {
                questions.askOptionalQuestion(new Question.Forecast(size + 1));
            }
        }
    }

    private void markEnumerated(int size) {
        enumeratedSize = size;
        if (size == options.maxFaults()) {
            renewConfirmations();
        }
        listingsBySize.remove(size);
        reporter.publishSmallerSets(size);
        completeNextSize();
    }

    private void enumerateLaterSizes(int firstSize) {
        for (int size = firstSize; size <= gatheredSize && planner.shouldEnumerateLaterSizes(); size++) {
            questions.askOptionalQuestion(new Question.Enumerate(size, false, false, null));
        }
    }

    private void reportSets(JobBatch batch) {
        reporter.reportSets(batch, runs.getNumber() - 1);
    }

    /** Findings that are derived now are confirmed beside the last witnesses, and a proof may show that those are not needed. */
    private void useIdleWorkers() {
        boolean isListing = planner.shouldList(determinedSize + 1);
        boolean isNearEnd = planner.isNearEnd(gatheredSize, witnesses.getRequiredCount());
        boolean listsNextSize = expectsProbes
                || (!isListing && gatheredSize == enumeratedSize + 1)
                || (isListing
                        && enumeratedSize == determinedSize
                        && (isNearEnd || enumeratedSize + 1 < options.maxFaults()));
        if (planner.isRoundExpensive() && listsNextSize && enumeratedSize >= 0) {
            // No proof of the next size has been opened, so nothing else lists its failing sets in this round.
            questions.askOptionalQuestion(new Question.Enumerate(enumeratedSize + 1, true, false, null));
        }
        if (isNearEnd) {
            enumerateLaterSizes(enumeratedSize + 2);
            if (planner.shouldPack() && !isListing && witnesses.getRequiredCount() == 0) {
                questions.askOptionalQuestion(new Question.Prove(gatheredSize));
            }
        }
    }

    private void requestProposedRuns(Question question, JobAnswer answer) {
        if (question instanceof Question.Audit) {
            audits.addRuns(answer, question.size(), planner.getAuditPriority(question.size()), runs.getNumber());
            return;
        }
        if (question instanceof Question.Gather
                || question instanceof Question.Plan
                || question instanceof Question.Listing) {
            witnesses.addAnswer(answer, question instanceof Question.Listing);
        }
        List<Fault> faults = answer.getFaultIdsList().stream().map(Fault::parse).toList();
        for (ProposedRun proposed : answer.getRunsList()) {
            Experiment experiment = FailureReporter.decodeExperiment(proposed, faults, options);
            if (context.getJudgement(experiment) != null) {
                continue;
            }
            Run run = new Run(
                    experiment,
                    proposed.getPacked() ? Purpose.PACK : Purpose.CANDIDATE,
                    Math.min(proposed.getSize(), options.maxFaults() + 1));
            witnesses.recordRun(proposed);
            if (proposed.getIsDeferrable()) {
                runs.deferRun(run);
            } else if (proposed.getHypothesisKeysCount() == 0) {
                runs.offerProposal(run, proposed);
            } else if (unpackedWitnesses.addWitness(answer, proposed)) {
                if (question instanceof Question.Listing) {
                    witnesses.addListedWitness();
                }
                if (question instanceof Question.Listing && planner.shouldPack()) {
                    runs.addSpareProposal(run, proposed);
                } else {
                    runs.offerProposal(run, proposed);
                }
            }
        }
    }

    /** A contradiction does not show which promise is false, so none but determinism is kept. */
    private void fallBack(String reason) {
        stopSearch(new Handover.BrokenPromise(reason));
    }

    private void stopSearch(Handover handover) {
        state = state.moveTo(RoundState.STOPPED);
        context.requestHandover(handover);
    }
}
