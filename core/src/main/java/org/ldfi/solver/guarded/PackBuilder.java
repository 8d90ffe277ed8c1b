package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.solver.guarded.HandlerRuns.Attempt;
import org.ldfi.solver.guarded.HandlerRuns.HandlerRun;
import org.ldfi.solver.guarded.Packer.Pack;

/**
 * Adds witnesses to one pack at a time. A witness joins only if the lineage predicts that the pack then reaches the witness's hypotheses and still
 * reaches its own. A wrong prediction costs a round, never an answer.
 */
final class PackBuilder {
    /** Retries of nested calls multiply, so a pack may have only this many times the spans of the fault-free run. */
    static final int MAX_SPAN_GROWTH = 5;

    /** The runs of its handlers in which one witness is tried for one pack. */
    private static final int MAX_TRIED_SITES = 2;

    private record Route(Rule handler, String attemptName) {}

    private final Workspace workspace;
    private final HandlerRuns handlerRuns;
    private final Random random;
    private final float maxSpanCount;
    private final int maxChainLength;

    /** The claims of the witnesses that no pack has yet. */
    private final LongSet openKeys = new LongOpenHashSet();

    /** The routes that no run has shown, and that a pack is predicted to show. */
    private final Set<Route> plannedRoutes = new HashSet<>();

    /** The hypotheses, the predicted run and the most hypotheses of the selected pack. */
    private final ReachedHypotheses reached;

    private Derivation packRun;
    private int packLimit;
    private long maxDurationMs;
    private int rejectionCount;

    /** @param maxChainLength the most borrowed attempts that are dropped after one witness */
    PackBuilder(Workspace workspace, HandlerRuns handlerRuns, Random random, int maxChainLength) {
        this.workspace = workspace;
        this.handlerRuns = handlerRuns;
        this.random = random;
        this.maxChainLength = maxChainLength;
        reached = new ReachedHypotheses(workspace.graph);
        workspace.scenario.replaceInjected(IntList.of());
        packRun = workspace.predictRun(0);
        maxSpanCount = MAX_SPAN_GROWTH * packRun.spanCount;
    }

    void addOpenClaims(Candidate candidate) {
        openKeys.addAll(candidate.claims());
    }

    boolean isOpen(Candidate candidate) {
        return hasOpenClaim(candidate, key -> true);
    }

    /** Returns the predictions that have been rejected since {@link #selectPack}. */
    int getRejectionCount() {
        return rejectionCount;
    }

    long getDurationMs() {
        return packRun.measureExtentMs();
    }

    /** Returns a pack with {@code seed} alone, for the class in whose run the most of {@code others} can join it. */
    Pack openPack(MovableWitness seed, IntList otherClasses, List<MovableWitness> others, long durationLimitMs) {
        Candidate candidate = seed.candidate();
        int bestClass = candidate.classIndex();
        workspace.scenario.replaceInjected(candidate.faults());
        long bestCount = otherClasses.isEmpty() ? 0 : countJoinable(bestClass, others);
        for (int classIndex : otherClasses) {
            long count = countJoinable(classIndex, others);
            if (count > bestCount
                    && getDurationMs() <= Math.max(durationLimitMs, seed.durationMs())
                    && candidate.claims().longStream().allMatch(reached::contains)) {
                bestClass = classIndex;
                bestCount = count;
            }
        }
        Pack pack = new Pack(candidate, bestClass);
        openKeys.removeAll(candidate.claims());
        selectPack(pack, durationLimitMs);
        dropBorrowedAttempts(pack, candidate.target().key(), false);
        return pack;
    }

    private long countJoinable(int classIndex, List<MovableWitness> witnesses) {
        packRun = workspace.predictRun(classIndex);
        reached.replaceRun(packRun);
        return witnesses.stream()
                .filter(witness -> matchesRun(witness, classIndex))
                .count();
    }

    /** Returns whether the selected run, which is one of {@code classIndex}, has the attributes that {@code witness} needs in some run of its handlers. */
    boolean matchesRun(MovableWitness witness, int classIndex) {
        return witness.attributes().matchesClass(classIndex)
                || (witness.localAttributes().matchesClass(classIndex)
                        && witness.handlers().stream().anyMatch(reached::reachesHandler));
    }

    /** Injects the faults of {@code pack}, which the other methods require. A pack that exceeds {@code durationLimitMs} may keep its duration. */
    void selectPack(Pack pack, long durationLimitMs) {
        workspace.scenario.replaceInjected(pack.faults);
        packRun = workspace.predictRun(pack.classIndex);
        reached.replaceRun(packRun);
        maxDurationMs = Math.max(durationLimitMs, getDurationMs());
        rejectionCount = 0;
        packLimit = Integer.MAX_VALUE;
        for (long key : reached.listKeys()) {
            packLimit = Math.min(packLimit, workspace.incompleteRuns.getPackLimit(key));
            claimIfOpen(pack, key);
        }
    }

    /**
     * Tries the witness's local faults in a run of its handlers that the pack has, and all its faults.
     *
     * @param movesWitness whether to try other runs than its own. They exist less surely, since some follow from guesses.
     */
    boolean joinPack(Pack pack, MovableWitness witness, boolean movesWitness) {
        Candidate candidate = witness.candidate();
        List<IntList> variants = new ArrayList<>();
        if (reached.reachesHandler(candidate.anchor())
                && (witness.attributes().matchesClass(pack.classIndex) || !matchesRun(witness, pack.classIndex))) {
            variants.add(candidate.faults());
        }
        boolean isLocal = witness.localFaults().size() == candidate.faults().size();
        if (movesWitness || !isLocal) {
            variants.addAll(
                    isLocal ? variants.size() : 0,
                    chooseDestinations(witness).stream()
                            .map(destination -> witness.moveFaults(destination.site(), workspace.sites))
                            .toList());
        }
        boolean joins = variants.stream()
                .distinct()
                .anyMatch(faults -> addFaults(pack, faults, run -> hasOpenClaim(candidate, reached::contains)));
        if (joins) {
            pack.size = Math.min(pack.size, candidate.faults().size());
            dropBorrowedAttempts(pack, candidate.target().key(), false);
        }
        return joins;
    }

    /** Prefers the runs that no fault has changed. */
    private List<HandlerRun> chooseDestinations(MovableWitness witness) {
        List<Rule> handlers = new ArrayList<>(witness.handlers());
        handlers.removeIf(handler -> !reached.reachesHandler(handler));
        Collections.shuffle(handlers, random);
        List<HandlerRun> runs = new ArrayList<>();
        handlers.stream()
                .limit(MAX_TRIED_SITES)
                .forEach(handler -> runs.addAll(handlerRuns.listRuns(packRun, handler)));
        Collections.shuffle(runs, random);
        runs.sort(Comparator.comparing(run -> run.site().hasInjectedFault()));
        return runs.subList(0, Math.min(MAX_TRIED_SITES, runs.size()));
    }

    /** Uses the room that the witnesses have left in {@code pack} for the chains that may follow its claims. */
    void finishPack(Pack pack, long durationLimitMs) {
        selectPack(pack, durationLimitMs);
        pack.claims.longStream().sorted().boxed().toList().forEach(key -> dropBorrowedAttempts(pack, key, true));
    }

    /**
     * Each route of a chain of retries and fallbacks would take a round of its own. Other call paths show the names of the chain, so one run
     * can drop an attempt after another while that starts a further one.
     *
     * @param guessesRetries whether to drop an attempt also if no call path has shown what follows
     */
    private void dropBorrowedAttempts(Pack pack, long key, boolean guessesRetries) {
        Set<String> triedNames = new HashSet<>();
        HandlerRun target = maxChainLength == 0 ? null : handlerRuns.findHypothesis(packRun, key);
        while (target != null) {
            List<Attempt> attempts = handlerRuns.listBorrowedAttempts(target);
            for (Attempt attempt : attempts) {
                plannedRoutes.add(new Route(target.handler(), attempt.getName()));
            }
            attempts.removeIf(
                    attempt -> attempt.result() == ResultTable.TIMEOUT || triedNames.contains(attempt.getName()));
            if (attempts.isEmpty() || triedNames.size() == maxChainLength) {
                return;
            }
            Attempt attempt = attempts.get(0);
            triedNames.add(attempt.getName());
            int fault = workspace
                    .sites
                    .getChild(target.site(), attempt.rpc().nameId)
                    .getFault(Site.RESPONSE);
            if (addFaults(
                    pack,
                    IntList.of(fault),
                    run -> (guessesRetries && attempt.mayBeRetried()) || hasUnplannedRoute(run, key))) {
                target = handlerRuns.findHypothesis(packRun, key);
            }
        }
    }

    private boolean hasUnplannedRoute(Derivation run, long key) {
        HandlerRun target = handlerRuns.findHypothesis(run, key);
        return target != null
                && handlerRuns.listBorrowedAttempts(target).stream()
                        .anyMatch(attempt -> !plannedRoutes.contains(new Route(target.handler(), attempt.getName())));
    }

    /** Adds {@code faults} if the pack then keeps its limits and claims, and {@code isGain} accepts its run, whose hypotheses {@link #reached} holds. */
    private boolean addFaults(Pack pack, IntList faults, Predicate<Derivation> isGain) {
        IntList union = WitnessPath.unionFaults(pack.faults, faults);
        IntList added = union.subList(pack.faults.size(), union.size());
        if (added.isEmpty() || !added.intStream().allMatch(workspace.scenario::isUndecided)) {
            return false;
        }
        added.forEach(fault -> workspace.scenario.setInjected(fault, true));
        Derivation run = workspace.predictRun(pack.classIndex);
        boolean fits =
                run.spanCount <= maxSpanCount && run.measureExtentMs() <= maxDurationMs && acceptRun(pack, run, isGain);
        if (fits) {
            pack.faults = union;
        } else {
            rejectionCount++;
            added.forEach(fault -> workspace.scenario.setInjected(fault, false));
        }
        return fits;
    }

    private boolean acceptRun(Pack pack, Derivation run, Predicate<Derivation> isGain) {
        int limit = packLimit;
        boolean keepsClaims = true;
        LongList changedKeys = reached.replaceRun(run);
        for (LongIterator keys = changedKeys.iterator(); keys.hasNext(); ) {
            long key = keys.nextLong();
            if (reached.contains(key)) {
                limit = Math.min(limit, workspace.incompleteRuns.getPackLimit(key));
            } else {
                keepsClaims &= !pack.claims.contains(key);
            }
        }
        boolean fits = keepsClaims && reached.size() <= limit && isGain.test(run);
        if (fits) {
            packRun = run;
            packLimit = limit;
            changedKeys.longStream().filter(reached::contains).forEach(key -> claimIfOpen(pack, key));
        } else {
            reached.replaceRun(packRun);
        }
        return fits;
    }

    private void claimIfOpen(Pack pack, long key) {
        if (openKeys.remove(key)) {
            pack.claims.add(key);
        }
    }

    private boolean hasOpenClaim(Candidate candidate, LongPredicate isSelected) {
        for (int index = 0; index < candidate.claims().size(); index++) {
            long key = candidate.claims().getLong(index);
            if (openKeys.contains(key) && isSelected.test(key)) {
                return true;
            }
        }
        return false;
    }
}
