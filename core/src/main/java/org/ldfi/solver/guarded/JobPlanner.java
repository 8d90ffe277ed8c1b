package org.ldfi.solver.guarded;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.Packing;

/**
 * Decides how a round gathers its witnesses, and turns each {@link Question} into jobs. Its choices affect time and cost, never
 * the answer. journal/rounds-without-probes.md has the measurements behind its constants.
 */
final class JobPlanner {
    /** The work of deriving one set, in the units of {@link org.ldfi.lineage.graph.WorkMeter}. */
    static final long WORK_PER_SET = 60;

    /** The packs of one round, if the workers are no reason to use more. Fewer packs collide more and add rounds. */
    private static final int PACKS_PER_ROUND = 128;
    /**
     * With few workers, a round of slow packs is one wave of them, because what it teaches makes many of the remaining witnesses needless.
     * It has at least this many packs, and one for so many states; journal/company-night.md.
     */
    private static final int MIN_SLOW_PACK_COUNT = 16;

    private static final int STATES_PER_SLOW_PACK = 3000;

    /** A job packs only its own witnesses, so with fewer packs than these for each seed it leaves them half empty. */
    private static final int MIN_SLOW_PACKS_PER_PART = 8;

    /** Below this cost of an experiment, packing takes more solver time than it saves. */
    private static final double MIN_PACKED_EXPERIMENT_MS = 1;
    /** From this cost on, a round takes longer than its planning. */
    private static final double MIN_SLOW_EXPERIMENT_MS = 2000;
    /** Outside a wave each run costs time, so few witnesses share few packs. */
    private static final int MIN_WITNESSES_PER_PACK = 3;
    /** The rest of a wave is left for confirmations and for workers that fail. */
    private static final double WAVE_SHARE = 0.96;

    /** A round waits for its probes, so those of a tenth of the workers must find idle ones at once; journal/churn.md. */
    private static final double PROBE_WAVE_SHARE = 0.85;

    private static final int MIN_WAVE_SIZE = 4;

    /** A costly proof waits for more runs than these, for at most so many rounds. */
    private static final int FEW_RUN_COUNT = 8;

    private static final int MAX_POSTPONED_COUNT = 3;

    /** Of a wave with few witnesses, a plan leaves this share to the listings that follow it. */
    private static final double LISTED_SHARE = 0.25;

    /** Other runs, such as confirmations, take at most this share of a wave from the lineage. */
    static final double MAX_DISPLACED_SHARE = 0.6;

    /** With more planned witnesses than these, most searches would be stopped by their hypotheses. */
    private static final int SEARCH_DEFERRAL_COUNT = 160;

    private static final int SLOW_SEARCH_DEFERRAL_COUNT = 1500;

    /** Each part repeats the bounds of the whole graph, and packs only its own witnesses. */
    private static final int FEW_RULE_PARTS = 8;

    /** If the last wave was too small for its packs, denser ones save more than a quick plan does; journal/packs-by-attributes.md. */
    private static final int DENSE_RULE_PARTS = 4;

    private static final int MANY_RULE_PARTS = 23;
    private static final int STATES_PER_PART = 1000;
    private static final int LARGE_STATE_COUNT = 100_000;

    /** Keeps the work limit of a small graph above the cost of starting a job. */
    private static final int MIN_STATE_COUNT = 5000;

    private static final long WORK_PER_STATE = 60;

    /** A search that a slow round leaves unfinished finds its witness a round later, so it gets this many work limits. */
    private static final int SLOW_WORK_FACTOR = 4;

    /** About 8 CPU seconds: what the searches with the bounds may spend on one question, if the family search can replace them. */
    private static final long MAX_TRIAL_WORK = 40_000_000;

    private static final int PROBED_TRIAL_DIVISOR = 4;

    /** In a wave without probes, the trial takes about a second of its jobs, and the listings that would replace it several times as long. */
    private static final int WAVE_TRIAL_MULTIPLIER = 2;

    /** In a wave, the work of a finished search includes that of its many parts' plans and packs. */
    private static final double WAVE_TRIAL_FACTOR = 1.5;

    /** Where the plans alone cost this share of the trial, the searches would fail it, and a wave would have waited for that. */
    private static final double PLAN_TRIAL_FACTOR = 0.25;

    /** About half a CPU second for each of {@link #FEW_RULE_PARTS}. */
    private static final long MIN_COSTLY_GATHER_WORK = 20_000_000;

    /** Past either, gathering for all sizes at once holds up the smaller ones for too long. */
    private static final long MAX_JOINT_GATHER_WORK = 200_000_000;

    private static final int MAX_JOINT_GATHER_COUNT = 12;

    /** Packs hold so many witnesses that this many for each worker are observed in about one round. */
    private static final int WITNESSES_PER_WORKER = 3;

    /** About a round of 32 cores. A listing that costs more waits until the planned witnesses have run, since each round would repeat it. */
    private static final long MAX_REPEATED_LISTING_WORK = 2_000_000_000L;

    /** How much more a listing costs than that of the size before. */
    private static final long LISTING_GROWTH = 20;

    private final SearchOptions options;
    private final StrategyContext context;
    private final LineageStore store;
    private long experimentCount;
    private long totalElapsedMs;
    private long batchCount;

    /** The work of the rounds that have searched for the same size without probes, and their number. */
    private long gatherWork;

    private int gatherCount;
    private int lastGatheredSize;

    /** Up to this size, listings replace the searches with the bounds. */
    private int maxListedSize = -1;

    /** Whether the family search applies. Without it a listing derives every set. */
    private boolean supportsFamilies;

    /** By size, the work of the costliest listing. */
    private final Map<Integer, Long> listingWorks = new HashMap<>();

    private int postponedCount;
    private boolean gathersBySize;
    /** Whether the bounds are quick enough to list the failing sets of a size before the smaller ones are complete. */
    private boolean enumeratesLaterSizes = true;

    /** The free runs of the current wave, or {@link Integer#MAX_VALUE} if a round is not one wave. */
    private int waveSize = Integer.MAX_VALUE;

    /** Of the last round: the planned witnesses in the campaign's scope, and the deferred runs that did not fit. */
    private long lastRequiredCount;

    private int lastDeferredCount;

    /** The most work of a {@link Question.Gather} so far. */
    private long maxGatherWork;

    JobPlanner(SearchOptions options, StrategyContext context, LineageStore store) {
        this.options = options;
        this.context = context;
        this.store = store;
    }

    void recordExperiment(long elapsedMs) {
        experimentCount++;
        totalElapsedMs += elapsedMs;
    }

    void recordWave(long requiredCount, int deferredCount) {
        lastRequiredCount = requiredCount;
        lastDeferredCount = deferredCount;
    }

    /** Returns whether {@code answer} shows that the bounds do not suit {@code question}. Later rounds then use another method. */
    boolean rejectsMethod(Question question, JobBatch batch, JobAnswer answer, int nextSize) {
        if (question instanceof Question.Audit) {
            return false;
        }
        supportsFamilies = answer.getSupportsFamilies();
        boolean failsTrial = batch.failsTrial(answer);
        if (question instanceof Question.Enumerate) {
            enumeratesLaterSizes &= !failsTrial;
            return failsTrial;
        }
        boolean isTooWide =
                answer.getHasWidenedGuards() && question instanceof Question.Gather && question.size() > nextSize;
        gathersBySize |= isTooWide;
        // The bounds cannot tell which of a widened join's guards real faults reach.
        if (failsTrial || (isTooWide && supportsFamilies)) {
            maxListedSize = options.maxFaults();
        }
        return isTooWide || failsTrial;
    }

    boolean shouldEnumerateLaterSizes() {
        return enumeratesLaterSizes;
    }

    /** Records a finished {@link Question.Gather} that has found witnesses or probes. */
    void recordGathering(JobBatch batch, boolean hasProbes, long requiredCount) {
        maxGatherWork = Math.max(maxGatherWork, batch.getWorkCount());
        double waveFactor = requiredCount > SLOW_SEARCH_DEFERRAL_COUNT ? PLAN_TRIAL_FACTOR : WAVE_TRIAL_FACTOR;
        if (supportsFamilies
                && !hasProbes
                && batch.getWorkCount() > batch.getTemplate().getMaxTrialWork() * (isWave() ? waveFactor : 1)) {
            maxListedSize = options.maxFaults();
        }
        // The trial limits the searches of each round, which is all that matters beside slow experiments.
        if (hasProbes || (isRoundExpensive() && !shouldProbe())) {
            return;
        }
        if (batch.getSize() != lastGatheredSize) {
            lastGatheredSize = batch.getSize();
            gatherWork = 0;
            gatherCount = 0;
        }
        gatherWork += batch.getWorkCount();
        gatherCount++;
        boolean isCostly = gatherWork > MAX_JOINT_GATHER_WORK;
        // Each size would repeat the chain of rounds, which only cheap experiments allow.
        gathersBySize |= !isRoundExpensive() && (isCostly || gatherCount > MAX_JOINT_GATHER_COUNT);
        // Few counter tests are enough to keep the bounds from ever proving their hypotheses.
        if (isCostly && supportsFamilies) {
            maxListedSize = options.maxFaults();
        }
        // Each round predicts more rounds, so the bounds may cost less and less of what deriving every set would.
        if (!isRoundExpensive() && gatherWork > JobBatch.MIN_BOUNDS_WORK + batch.getExhaustiveWork() / gatherCount) {
            maxListedSize = Math.max(maxListedSize, batch.getSize());
        }
    }

    /** A round has up to about as many hypotheses as the lineage has states; idle workers run those for free. */
    boolean shouldPack() {
        return switch (options.packing()) {
            case ON -> true;
            case OFF -> false;
            case AUTO ->
                (store.offersProbes() || totalElapsedMs >= MIN_PACKED_EXPERIMENT_MS * experimentCount)
                        && store.getStateCount() > options.workerCount();
        };
    }

    boolean shouldProbe() {
        return store.offersProbes() && shouldPack();
    }

    /** Returns whether a round costs far more than the solver, so that idle workers should be spent to save one. */
    boolean isRoundExpensive() {
        return totalElapsedMs >= MIN_SLOW_EXPERIMENT_MS * experimentCount;
    }

    /** Returns the size to gather witnesses for. One round serves all sizes, unless that holds up the smaller ones. Without packs, that pays only beside slow runs. */
    int chooseGatheredSize(int nextSize, boolean hasSlowRuns) {
        return (shouldPack() || hasSlowRuns) && !gathersBySize ? options.maxFaults() : nextSize;
    }

    boolean shouldList(int size) {
        return size <= maxListedSize;
    }

    void recordListing(JobBatch batch) {
        listingWorks.merge(batch.getSize(), batch.getWorkCount(), Math::max);
    }

    /** Returns whether a listing that may complete {@code size} starts beside {@code awaitedCount} runs, whose results would make it cheaper. */
    boolean shouldProveNow(int size, int awaitedCount) {
        boolean isPostponed =
                isListingCostly(size, true) && awaitedCount > FEW_RUN_COUNT && postponedCount < MAX_POSTPONED_COUNT;
        postponedCount = isPostponed ? postponedCount + 1 : 0;
        return !isPostponed;
    }

    /** @param isProof whether all smaller sizes are determined, so that later rounds repeat only the {@link DeferredFamilies} */
    private boolean isListingCostly(int size, boolean isProof) {
        boolean isRepeated = !isProof || !supportsFamilies || options.filter().hasMidRunCrash();
        return isRepeated
                && listingWorks.getOrDefault(size, LISTING_GROWTH * listingWorks.getOrDefault(size - 1, 0L))
                        > MAX_REPEATED_LISTING_WORK;
    }

    /** Returns whether a round that lists its witnesses first plans those that need no search. */
    boolean shouldPlan() {
        return shouldPack() && (supportsFamilies || isRoundExpensive());
    }

    /**
     * Returns whether a round with {@code witnessCount} witnesses so far lists more, although that cannot complete a size. It saves the
     * rounds in which few witnesses are left. While many are, their hypotheses hide most others.
     */
    boolean shouldListAhead(int size, boolean isProof, long witnessCount, int awaitedCount) {
        return isRoundExpensive()
                && !isListingCostly(size, isProof)
                && shouldPack()
                && witnessCount <= (long) WITNESSES_PER_WORKER * context.getWorkerShare()
                && countWaveRuns(awaitedCount) > awaitedCount;
    }

    /** Returns whether a round that gathers {@code witnessCount} witnesses for {@code size} is among the last, and leaves workers idle. */
    boolean isNearEnd(int size, long witnessCount) {
        return isRoundExpensive() && size == options.maxFaults() && witnessCount < context.getWorkerShare() / 2;
    }

    /** Returns whether the round before had so few witnesses that this one may have none. */
    boolean mayBeLastRound() {
        return isWave() && !shouldProbe() && !gathersBySize && lastRequiredCount < context.getWorkerShare() / 4;
    }

    /** Returns whether idle workers would confirm the findings of {@code size} before the size below is complete. */
    boolean shouldForecast(int size) {
        return isWave()
                && supportsFamilies
                && size <= options.maxFaults()
                && lastRequiredCount < context.getWorkerShare()
                && context.countWaitingConfirmations() < context.getWorkerShare() / 2;
    }

    /** Returns the confirmations that may start before a round's runs are planned. Each holds a worker that they may need. */
    int countEarlyConfirmations() {
        int share = context.getWorkerShare();
        if (!isWave()) {
            return Integer.MAX_VALUE;
        }
        return lastRequiredCount < share / 2 ? share / 2 - context.countOpenRuns() : share - (int) (WAVE_SHARE * share);
    }

    /**
     * Returns those that may start once the runs are planned. Further ones would start as the wave ends, and delay the next. After the last wave,
     * a smaller set of their finding would probably replace them while they wait.
     */
    int countLateConfirmations(int enumeratedSize) {
        return isWave() && enumeratedSize < options.maxFaults()
                ? context.getWorkerShare() - context.countOpenRuns()
                : Integer.MAX_VALUE;
    }

    /** Returns those that may start while a round waits for the solver, which may end at any time, and for {@code slowCount} slow runs. */
    int countIdleConfirmations(int slowCount) {
        return isWave() ? Math.max(1, (context.getWorkerShare() - slowCount) / 2) : Integer.MAX_VALUE;
    }

    /** Returns whether the last round of packs was one wave of the workers, and the next would be. */
    private boolean isWave() {
        return waveSize < Integer.MAX_VALUE && countWaveRuns(0) < Integer.MAX_VALUE;
    }

    /** The jobs of a long proof occupy every worker, and must not delay a smaller size. In a wave, the lineage goes first. */
    int getAuditPriority(int size) {
        return waveSize < Integer.MAX_VALUE || size == options.maxFaults()
                ? options.maxFaults() + 2
                : JobTree.JOB_PRIORITY - 1;
    }

    /**
     * Returns the most further runs of a round that has {@code awaitedCount} open ones. If one wave of the workers is enough for a
     * round of packs, a second wave is better spent on the next round.
     */
    int startWave(int awaitedCount) {
        int runCount = countWaveRuns(awaitedCount);
        waveSize = runCount == Integer.MAX_VALUE ? runCount : Math.max(MIN_WAVE_SIZE, runCount - awaitedCount);
        return waveSize;
    }

    private int countWaveRuns(int awaitedCount) {
        int share = context.getWorkerShare();
        int otherCount = Math.min(context.countOpenRuns() - awaitedCount, (int) (MAX_DISPLACED_SHARE * share));
        return shouldPack() && isRoundExpensive() && share >= PACKS_PER_ROUND
                ? (int) ((shouldProbe() ? PROBE_WAVE_SHARE : WAVE_SHARE) * share) - otherCount
                : Integer.MAX_VALUE;
    }

    /** A second wave of an earlier campaign's experiments would show less than one that is planned from the first. */
    int getFirstWaveSize() {
        return options.workerCount() >= PACKS_PER_ROUND && options.packing() != SearchOptions.Packing.OFF
                ? (int) (WAVE_SHARE * options.workerCount())
                : Integer.MAX_VALUE;
    }

    JobBatch openBatch(Question question) {
        Job.Builder template = Job.newBuilder()
                .setSize(question.size())
                .setWorkLimit((MIN_STATE_COUNT + Math.min(LARGE_STATE_COUNT, store.getStateCount())) * WORK_PER_STATE)
                .setWorkPerSet(WORK_PER_SET)
                .setPredictsDurations(isRoundExpensive())
                .setLineageVersion(store.getVersion())
                .setRandomSeed(Keys.combine(options.seeds().get(0), batchCount++));
        if (isRoundExpensive() && options.seeds().size() > 1) {
            template.setDomains(Parts.createPart(0, Math.min(options.seeds().size(), options.workerCount())));
        }
        if (question instanceof Question.Enumerate enumeration) {
            return openEnumeration(enumeration, template.setKind(JobKind.ENUMERATE));
        }
        if (question instanceof Question.Forecast) {
            template.setKind(JobKind.ENUMERATE).setKnowsSmallerSets(true);
            return new JobBatch(context, options.workerCount(), template.build(), 1);
        }
        int partCount = countRuleParts();
        if (question instanceof Question.Audit audit) {
            Optional.ofNullable(audit.auditedDigest()).ifPresent(template::setAuditedDigest);
            template.setIsProvisional(audit.isProvisional()).setAuditedVersion(audit.auditedVersion());
            // Smaller sizes get a smaller audit, since each is a verdict too.
            template.setKind(JobKind.AUDIT)
                    .setMaxListedCount(audit.extension().maxListedCount())
                    .setSampleCount(
                            question.size() == options.maxFaults()
                                    ? Math.max(
                                            options.auditCount(),
                                            audit.extension().sampleCount())
                                    : (options.auditCount() + 9) / 10);
        } else if (question instanceof Question.Prove) {
            partCount = question.size() <= 1 ? 1 : partCount;
            limitSearches(template.setKind(JobKind.PROVE));
        } else if (question instanceof Question.Listing listing) {
            template.setKind(JobKind.GATHER)
                    .setEnumerates(true)
                    .setListsSets(true)
                    .addAllWitnessedKeys(listing.witnessedKeys())
                    .setKnowsSmallerSets(listing.isNextSize() && listing.size() > 0 && listing.previous() == null);
            if (shouldPack()) {
                template.setPacking(Packing.getDefaultInstance());
            }
            partCount =
                    listing.previous() == null ? 1 : listing.previous().addRechecks(template, options.workerCount());
        } else if (question instanceof Question.Plan plan) {
            Packing.Builder packing = planPacking(partCount, plan.witnesses());
            if (waveSize < Integer.MAX_VALUE && lastRequiredCount < SLOW_SEARCH_DEFERRAL_COUNT) {
                packing.setPackCount((int) ((1 - LISTED_SHARE) * packing.getPackCount()));
            }
            template.setKind(JobKind.GATHER)
                    .setPlansOnly(true)
                    .setPacking(packing)
                    .setUsesProbes(shouldProbe())
                    .addAllWitnessedKeys(plan.witnessedKeys());
        } else if (question instanceof Question.Pack pack) {
            partCount = Math.min(
                    partCount,
                    1 + Math.min(waveSize / MIN_WAVE_SIZE, pack.witnesses().size() / PACKS_PER_ROUND));
            template.setKind(JobKind.GATHER)
                    .setPlansOnly(true)
                    .setPacking(planPacking(partCount, pack.witnesses()).setPacksOnly(true));
        } else if (question instanceof Question.Gather gather) {
            limitSearches(template.setKind(JobKind.GATHER).addAllWitnessedKeys(gather.witnessedKeys()));
            if (shouldPack()) {
                template.setPacking(planPacking(partCount, gather.witnesses())).setUsesProbes(shouldProbe());
            }
        }
        return new JobBatch(context, options.workerCount(), template.build(), partCount);
    }

    private JobBatch openEnumeration(Question.Enumerate question, Job.Builder template) {
        int partCount =
                question.listing() == null ? 1 : question.listing().addRechecks(template, options.workerCount());
        template.setKnowsSmallerSets(question.isNextSize() && question.size() > 0 && question.listing() == null)
                .setIsDetermined(question.isFinal())
                .setMaxTrialWork(question.isNextSize() ? 0 : MAX_TRIAL_WORK);
        return new JobBatch(context, options.workerCount(), template.build(), partCount);
    }

    /** Without probes, most hypotheses behind counters are out of reach, and the bounds may be too slow to show it. */
    private void limitSearches(Job.Builder template) {
        // What probes miss is rarely within easy reach of the bounds, and no experiment runs beside that search.
        template.setMaxTrialWork(
                shouldProbe()
                        ? MAX_TRIAL_WORK / PROBED_TRIAL_DIVISOR
                        : MAX_TRIAL_WORK * (isWave() ? WAVE_TRIAL_MULTIPLIER : 1));
        if (!shouldProbe()) {
            template.setWorkLimit(template.getWorkLimit()
                    * (isRoundExpensive() && template.getKind() == JobKind.GATHER ? SLOW_WORK_FACTOR : 1));
        }
    }

    private int countRuleParts() {
        // A wave waits for its plan. Further parts repeat some work, which pays if the plan is costly or is mostly
        // searches.
        boolean delaysWave = isWave()
                && !shouldProbe()
                && (maxGatherWork > MIN_COSTLY_GATHER_WORK || lastRequiredCount < SLOW_SEARCH_DEFERRAL_COUNT / 2);
        int maxCount = gathersBySize || delaysWave || store.getStateCount() > LARGE_STATE_COUNT
                ? MANY_RULE_PARTS
                : FEW_RULE_PARTS;
        if (isWave() && lastDeferredCount > context.getWorkerShare() / 4) {
            maxCount = DENSE_RULE_PARTS;
        }
        if (waveSize == Integer.MAX_VALUE && isRoundExpensive() && shouldPack()) {
            maxCount = Math.min(maxCount, Math.max(1, countSlowPacks() / MIN_SLOW_PACKS_PER_PART));
        }
        int partCount =
                Math.min(Math.min(options.workerCount(), maxCount), 1 + store.getStateCount() / STATES_PER_PART);
        return delaysWave
                ? Math.min(
                        partCount,
                        1 + waveSize / MIN_WAVE_SIZE / options.seeds().size())
                : partCount;
    }

    /** Returns the most packs of each seed in a round that is not planned as one wave. */
    private int countSlowPacks() {
        int count = Math.max(context.getWorkerShare(), store.getStateCount() / STATES_PER_SLOW_PACK);
        return Math.max(
                1, Math.max(MIN_SLOW_PACK_COUNT, count) / options.seeds().size());
    }

    private Packing.Builder planPacking(int partCount, ListedWitnesses witnesses) {
        boolean fillsOneWave = waveSize < Integer.MAX_VALUE;
        boolean savesRounds = fillsOneWave && options.packing() == SearchOptions.Packing.AUTO;
        int maxCount = isRoundExpensive() ? countSlowPacks() : Integer.MAX_VALUE;
        // With a smaller share, the packs wait for workers and not for the slowest of them.
        boolean isSlowInjection =
                isRoundExpensive() && !shouldProbe() && context.getWorkerShare() >= MIN_SLOW_PACK_COUNT;
        int spreadCount = savesRounds
                ? waveSize
                        - Math.min(lastDeferredCount + context.countWaitingConfirmations(), (int)
                                (MAX_DISPLACED_SHARE * waveSize))
                : Math.min(PACKS_PER_ROUND, isSlowInjection ? maxCount : maxCount / 2);

        // Each job packs for each seed.
        int divisor = fillsOneWave ? partCount * options.seeds().size() : partCount;
        return witnesses
                .createPacking()
                .setPackCount(spreadCount / divisor)
                .setMinWitnessCount(savesRounds ? 1 : MIN_WITNESSES_PER_PACK)
                .setMaxPackCount(Math.max(1, (fillsOneWave ? waveSize : maxCount) / divisor))
                .setSpeculates(fillsOneWave || isSlowInjection)
                .setSearchDeferralCount(
                        (isRoundExpensive() ? SLOW_SEARCH_DEFERRAL_COUNT : SEARCH_DEFERRAL_COUNT) / partCount);
    }
}
