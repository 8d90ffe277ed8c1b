package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.proto.ReusableLineage;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.RoundRuns.Run;

/** Chooses the runs that no job plans: those without a fault, and the guesses of a warm start. */
final class FirstRuns {
    /** The number of distinct requests in the first round, which reveal the attribute tests sooner. */
    private static final int FIRST_ROUND_REQUESTS = 8;

    private final SearchOptions options;
    private final LineageStore store;
    private final JobPlanner planner;

    FirstRuns(SearchOptions options, LineageStore store, JobPlanner planner) {
        this.options = options;
        this.store = store;
        this.planner = planner;
    }

    /** Before the first delta a result holds its whole trace, so the first round has only the guesses whose results have none. */
    void requestFirstRound(RoundRuns runs) {
        ByteString warmLineage = options.warmLineage();
        ReusableLineage baseline =
                warmLineage == null ? null : SolverCodec.parseMessage(ReusableLineage.parser(), warmLineage);
        for (long seed : options.seeds()) {
            store.getPartition().getMembers().stream()
                    .limit(countFirstRequests(baseline))
                    .map(requests -> new Experiment(seed, options.requests().get(requests.getInt(0)), FaultSet.EMPTY))
                    .forEach(experiment -> runs.requestRun(new Run(experiment, Purpose.CANDIDATE, 0)));
        }
        runs.setFreeCount(Math.min(options.workerCount(), planner.getFirstWaveSize()) - runs.getCount());
        if (baseline != null) {
            // These are needed whatever the digests are, and their results hold no trace.
            offerGuesses(runs, selectGuesses(baseline.getIncompleteGuessIndexesList()));
        }
    }

    private int countFirstRequests(@Nullable ReusableLineage baseline) {
        if (baseline != null) {
            // A reused lineage has its attribute tests. Without them each request runs anyway, and may prevent the
            // reuse.
            return baseline.getAttributesTraced() ? 1 : FIRST_ROUND_REQUESTS;
        }
        return options.packing() == SearchOptions.Packing.OFF
                ? 1
                : Math.min(FIRST_ROUND_REQUESTS, options.workerCount());
    }

    /** Runs the warm start's experiments whose lineage has not been reused. Returns whether they take the place of a planned round. */
    boolean offerRemainingGuesses(RoundRuns runs) {
        LineageReuse reuse = store.getReuse();
        int waveSize = planner.getFirstWaveSize();
        List<Experiment> guesses = reuse == null ? options.warmStart() : selectGuesses(reuse.guessIndexes());
        boolean replacesPlan = reuse != null || waveSize == Integer.MAX_VALUE;
        // All of them would take as many waves as a cold start. The first plan leaves room for the last, which show the
        // ends of the longest chains.
        int firstIndex = replacesPlan ? 0 : Math.max(0, guesses.size() - waveSize / 2);
        runs.setFreeCount(waveSize);
        offerGuesses(runs, guesses.subList(firstIndex, guesses.size()));
        return replacesPlan;
    }

    private List<Experiment> selectGuesses(List<Integer> indexes) {
        return indexes.stream().map(options.warmStart()::get).toList();
    }

    private void offerGuesses(RoundRuns runs, List<Experiment> experiments) {
        List<Experiment> guesses = new ArrayList<>(experiments);
        // The first packs show the most. A small set is a finding or a late witness, and its result is needed again.
        guesses.sort(Comparator.comparing(guess -> guess.faults().size() > options.maxFaults()));
        for (Experiment guess : guesses) {
            boolean isPack = guess.faults().size() > options.maxFaults();
            if (!isPack || options.packing() != SearchOptions.Packing.OFF) {
                runs.offerRun(new Run(
                        guess,
                        isPack ? Purpose.PACK : Purpose.CANDIDATE,
                        guess.faults().size()));
            }
        }
    }
}
