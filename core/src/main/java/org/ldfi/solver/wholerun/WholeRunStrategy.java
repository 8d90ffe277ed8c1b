package org.ldfi.solver.wholerun;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.solver.Handover;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Strategy;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.finder.Finder;
import org.ldfi.solver.proto.WholeRunDelta;
import org.ldfi.solver.proto.WholeRunObservation;
import org.ldfi.solver.wholerun.RequestClass.Result;

/**
 * Completes sizes with the {@link SizeEnumerator}. While that has far to go on plain evidence, the {@link Finder} runs beside
 * it, and reports failing sets of any size.
 */
public final class WholeRunStrategy implements Strategy {
    /** The finder needs about this many runs to be of use, so it does not delay a size that has fewer left. */
    private static final int MIN_PENDING_SET_COUNT = 300;
    /** With more sets of k faults than this, the finder also runs beside the smaller sizes. */
    private static final double MIN_FINAL_SET_COUNT = 20_000;
    /** The enumerator's runs for each of the finder's: a fifth of all runs while findings arrive. */
    private static final double PRODUCTIVE_RUN_RATIO = 0.25;
    /** After that they are two thirds, and ever more, so that a long search is barely delayed. */
    private static final double UNPRODUCTIVE_RUN_RATIO = 2;

    private final SearchOptions options;
    private final StrategyContext context;
    private final boolean endsWithFinder;
    private final ClauseTable clauses;
    private final RunShare runs;
    private final SizeEnumerator enumerator;
    private final Finder finder;
    private final Set<Long> publishedKeys = new HashSet<>();

    /**
     * Creates the strategy.
     *
     * @param trustsAttributes whether to rely on the target's {@code attributes_traced}
     * @param endsWithFinder whether to hand over as soon as the finder stops giving findings
     */
    public WholeRunStrategy(
            SearchOptions options, StrategyContext context, boolean trustsAttributes, boolean endsWithFinder) {
        this.endsWithFinder = endsWithFinder;
        this.options = options;
        this.context = context;
        RequestGroups groups = new RequestGroups(options);
        clauses = new ClauseTable(context);
        runs = new RunShare(context);
        enumerator = new SizeEnumerator(
                options,
                new ReachCheck(options, context, groups, clauses),
                groups,
                clauses,
                runs,
                this::reportFailingSet,
                trustsAttributes);
        finder = new Finder(options, context, groups, this::reportFailingSet);
    }

    @Override
    public void start() {
        enumerator.start();
        runs.releaseAllRuns();
    }

    @Override
    public void acceptResult(
            Experiment experiment, Judgement judgement, ByteString observation, int round, long elapsedMs) {
        WholeRunObservation parsed = SolverCodec.parseMessage(WholeRunObservation.parser(), observation);
        if (parsed.hasFinder() && experiment.faults().size() == 0 && judgement.outcome() == Outcome.PASS) {
            publishKeys(parsed.getFinder().getNewAttemptKeysList());
            finder.addRequest(experiment, clauses.listPoints(parsed));
        }
        if (experiment.faults().size() <= options.maxFaults()) {
            enumerator.acceptResult(experiment, new Result(judgement, parsed), round);
        }
        if (finder.acceptResult(experiment, judgement, parsed.getFinder(), round)) {
            double exhaustion = finder.getExhaustion();
            runs.releaseRuns(exhaustion < 1 ? PRODUCTIVE_RUN_RATIO : UNPRODUCTIVE_RUN_RATIO * exhaustion);
        }
        if (needsFinder() && (finder.getExhaustion() < 1 || !endsWithFinder)) {
            finder.startTrials();
        }
        if (finder.hasOpenRun()) {
            return;
        }
        if (endsWithFinder) {
            context.requestHandover(new Handover.IdleFinder());
        } else {
            runs.releaseAllRuns();
        }
    }

    @Override
    public void acceptAnswer(long jobId, ByteString answer) {
        throw new IllegalStateException("the whole-run search requested no job, but job " + jobId + " has an answer");
    }

    @Override
    public int getCompleteSize() {
        // The successor starts from the smallest size, and progress must not fall.
        return endsWithFinder ? -1 : enumerator.getCompleteSize();
    }

    @Override
    public List<IntList> getRequestClasses() {
        return enumerator.getRequestClasses();
    }

    @Override
    public long getPendingCandidateCount() {
        return enumerator.getPendingCandidateCount();
    }

    @Override
    public List<String> getPromises() {
        return enumerator.getPromises();
    }

    private boolean needsFinder() {
        int pointCount = finder.getMaxPointCount();
        if (pointCount == 0) {
            return false;
        }
        double finalSetCount = 1;
        for (int size = 1; size <= options.maxFaults(); size++) {
            finalSetCount *= (pointCount - size + 1.0) / size;
        }
        return (finalSetCount > MIN_FINAL_SET_COUNT && enumerator.getCompleteSize() < options.maxFaults() - 1)
                || getPendingCandidateCount() > MIN_PENDING_SET_COUNT;
    }

    private void publishKeys(List<Long> keys) {
        List<Long> newKeys = keys.stream().filter(publishedKeys::add).toList();
        if (!newKeys.isEmpty()) {
            context.publishDelta(WholeRunDelta.newBuilder()
                    .addAllFaultFreeKeys(newKeys)
                    .build()
                    .toByteString());
        }
    }

    private void reportFailingSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round) {
        finder.addKnownSet(faults, cause);
        context.reportFailingSet(seed, requests, faults, cause, round);
    }
}
