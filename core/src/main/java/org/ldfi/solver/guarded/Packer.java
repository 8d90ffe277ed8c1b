package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.model.Fault;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.Packing;
import org.ldfi.solver.guarded.proto.ProposedRun;

/** Divides witnesses among the runs of one job. {@link PackBuilder} decides whether a witness fits a run. */
final class Packer {
    /** One run. */
    static final class Pack {
        final int classIndex;
        final Candidate seed;
        final LongSet claims = new LongOpenHashSet();
        /** The size of the smallest witness. */
        int size;

        IntList faults;
        boolean exceedsShare;

        Pack(Candidate candidate, int classIndex) {
            this.classIndex = classIndex;
            seed = candidate;
            size = candidate.faults().size();
            faults = candidate.faults();
            claims.addAll(candidate.claims());
        }
    }

    /** The rejections after which a pack counts as full. */
    private static final int MAX_REJECTIONS = 150;

    /** Of those, the rejections of witnesses whose {@link RequiredAttributes} the pack's class lacks. */
    private static final int MAX_UNLIKELY_REJECTIONS = 20;

    /** A round waits for its slowest run, so a pack may take only this much longer than most witnesses do alone. */
    private static final long MIN_ADDED_MS = 2000;

    private static final double USUAL_SHARE = 0.9;

    private static final long MAX_ADDED_MS = ExperimentPrice.FULL_DELAY_MS / 2;

    /** Leaving out one witness in this many is taken to cost a round. The added time doubles while that is the larger cost. */
    private static final int WITNESSES_PER_LOST_ROUND = 8;

    /** In a wave, packs leave workers to other runs only while they have at most this many witnesses each. */
    private static final int SPARSE_WITNESS_COUNT = 4;

    /** The jobs of a wave need unequal numbers of packs, so each may propose this many times its share. */
    private static final int SHARE_EXTENSION_FACTOR = 3;

    /** Of this many random request classes, a new pack predicts the few whose attributes suit the most of a sample of the open witnesses. */
    private static final int SAMPLED_CLASS_COUNT = 1000;

    private static final int TRIED_CLASS_COUNT = 4;

    private static final int SAMPLED_WITNESS_COUNT = 200;

    private final Workspace workspace;
    private final Job job;
    private final Random random;
    private final HandlerRuns handlerRuns;
    private final PackBuilder builder;
    private final List<Pack> packs = new ArrayList<>();

    /** The witnesses in the order in which they start packs, and in that in which they join one. */
    private final List<MovableWitness> seeds = new ArrayList<>();

    private final List<MovableWitness> joiners = new ArrayList<>();

    /** Witnesses with more faults than this are not packed yet. */
    private int maxFaultCount;

    private long maxDurationMs;

    private Packer(Workspace workspace, Job job, HandlerRuns handlerRuns) {
        this.workspace = workspace;
        this.job = job;
        this.handlerRuns = handlerRuns;
        random = new Random(job.getRandomSeed());
        builder = new PackBuilder(
                workspace, handlerRuns, random, job.getPacking().getSpeculates() ? job.getSize() + 1 : 0);
    }

    /** Adds the runs of {@code candidates} to {@code answer}, packed as the job says. Those that do not fit wait for the next round. */
    static void proposeRuns(Workspace workspace, Job job, List<Candidate> candidates, AnswerBuilder answer) {
        HandlerRuns handlerRuns = new HandlerRuns(workspace);
        List<Candidate> packable = new ArrayList<>();
        int singleCount = answer.message.getProbesCount();
        for (Candidate candidate : candidates) {
            if (job.hasPacking() && !job.getListsSets() && !mustRunAlone(workspace, candidate)) {
                packable.add(candidate);
            } else {
                addRuns(workspace, job, handlerRuns, new Pack(candidate, candidate.classIndex()), answer);
                singleCount += mayLoseEvidence(workspace, candidate.claims()) ? 0 : 1;
            }
        }
        answer.message.setRequiredCount(answer.message.getRequiredCount()
                + (int) candidates.stream()
                        .filter(candidate -> candidate.faults().size() <= job.getSize())
                        .count());
        if (!packable.isEmpty()) {
            List<Pack> packs = new Packer(workspace, job, handlerRuns).packCandidates(packable, singleCount);
            packs.forEach(pack -> addRuns(workspace, job, handlerRuns, pack, answer));
        }
    }

    private static void addRuns(
            Workspace workspace, Job job, HandlerRuns handlerRuns, Pack pack, AnswerBuilder answer) {
        boolean mayLoseEvidence = mayLoseEvidence(workspace, pack.claims);
        // If a run with these claims has lost its evidence, the speculative faults may have been the cause.
        List<Fault> retries = job.getPacking().getSpeculates()
                        && pack.claims
                                .longStream()
                                .allMatch(key -> workspace.incompleteRuns.getPackLimit(key) == Integer.MAX_VALUE)
                ? RetrySpeculation.listFaults(workspace, handlerRuns, pack, job)
                : List.of();
        boolean isPacked = pack.faults.size() > pack.seed.faults().size()
                || !retries.isEmpty()
                || !workspace.isInScope(pack.faults, workspace.options.maxFaults());
        long durationMs = job.getPredictsDurations() ? predictDurationMs(workspace, pack) : 0;
        SplittableRandom random = new SplittableRandom(job.getRandomSeed() + answer.message.getRunsCount());
        for (int request : workspace.incompleteRuns.listRequestsToRun(pack.classIndex, pack.faults, random)) {
            ProposedRun.Builder run = answer.addRun(workspace, request, pack.faults)
                    .setSize(pack.size)
                    .setPacked(isPacked)
                    .setDurationMs(durationMs)
                    .setExceedsShare(pack.exceedsShare)
                    .setIsDeferrable(mayLoseEvidence);
            retries.forEach(fault -> run.addFaults(answer.encodeFault(fault)));
            if (durationMs > RoundRuns.MAX_STRAGGLER_DELAY_MS) {
                pack.claims.longStream().sorted().forEach(run::addClaimedKeys);
            }
            if (job.getEnumerates() && !mayLoseEvidence) {
                // The jobs of an enumeration meet the same hypotheses, and the coordinator keeps one run for each.
                pack.claims
                        .longStream()
                        .sorted()
                        .limit(job.hasPacking() ? Long.MAX_VALUE : 1)
                        .forEach(run::addHypothesisKeys);
            }
        }
    }

    private static long predictDurationMs(Workspace workspace, Pack pack) {
        workspace.scenario.replaceInjected(pack.faults);
        return workspace.predictRun(pack.classIndex).measureExtentMs();
    }

    /** Such a run settles only its own set, so every witness of its hypothesis is needed. */
    private static boolean mayLoseEvidence(Workspace workspace, LongCollection claims) {
        return claims.longStream().anyMatch(key -> workspace.incompleteRuns.getWitnessQuota(key) > 1);
    }

    private static boolean mustRunAlone(Workspace workspace, Candidate candidate) {
        return candidate.claims().isEmpty()
                || candidate.decidesOutcome()
                || mayLoseEvidence(workspace, candidate.claims())
                || workspace.mayHideOpaqueChild(candidate.faults())
                || candidate.claims().longStream().anyMatch(key -> workspace.incompleteRuns.getPackLimit(key) <= 1);
    }

    private List<Pack> packCandidates(List<Candidate> candidates, int singleCount) {
        orderWitnesses(candidates);
        Packing packing = job.getPacking();
        int maxCount = Math.max(Math.max(1, packing.getMaxPackCount() / 4), packing.getMaxPackCount() - singleCount);
        // A larger witness only saves a proof, so it gets what the others leave of the runs and of their retry budgets.
        maxFaultCount = job.getSize();
        long requiredCount = countOpen();
        int spreadCount = (int) Math.min(
                maxCount,
                Math.max(
                        Math.min(packing.getPackCount(), seeds.size() / packing.getMinWitnessCount()),
                        packing.getSpeculates() ? requiredCount / SPARSE_WITNESS_COUNT : 0));
        long usualMs = estimateUsualDurationMs();
        long addedMs = MIN_ADDED_MS;
        int extendedCount = packing.getSpeculates() ? SHARE_EXTENSION_FACTOR * maxCount : maxCount;
        // A wave that is spread over fewer packs has room, which costs less than time.
        boolean hasRoom = packing.getPackCount() < packing.getMaxPackCount() && spreadCount < maxCount;
        do {
            maxDurationMs = usualMs + addedMs;
            fillPacks(spreadCount, hasRoom ? extendedCount : maxCount);
            addedMs *= 2;
        } while (addedMs <= MAX_ADDED_MS
                && addedMs * requiredCount < ExperimentPrice.FULL_DELAY_MS * WITNESSES_PER_LOST_ROUND * countOpen());
        openFullPacks(extendedCount);
        packs.stream().skip(maxCount).forEach(pack -> pack.exceedsShare = true);
        maxFaultCount = Integer.MAX_VALUE;
        fillPacks(spreadCount, packing.getSpeculates() ? Math.max(1, packing.getPackCount() - singleCount) : maxCount);
        if (packing.getSpeculates()) {
            packs.forEach(pack -> builder.finishPack(pack, maxDurationMs));
        }
        return packs;
    }

    private void orderWitnesses(List<Candidate> candidates) {
        Map<Long, List<Rule>> handlersByBehavior = workspace.graph.getRules().stream()
                .filter(rule -> rule.getHandler() == rule)
                .collect(Collectors.groupingBy(Rule::getBehaviorKey));
        for (Candidate candidate : candidates) {
            builder.addOpenClaims(candidate);
            seeds.add(MovableWitness.locateWitness(workspace, handlerRuns, handlersByBehavior, candidate));
        }
        Collections.shuffle(seeds, random);
        joiners.addAll(seeds);
        // A handler near the entry runs once in a pack, so its hypotheses need the most packs.
        seeds.sort(
                Comparator.comparingInt(witness -> witness.candidate().faults().isEmpty()
                        ? -1
                        : witness.candidate().target().rule().getDepth()));
    }

    private long estimateUsualDurationMs() {
        long[] durationsMs = (countOpen() == 0 ? seeds.stream() : seeds.stream().filter(this::isOpen))
                .mapToLong(MovableWitness::durationMs)
                .sorted()
                .toArray();
        int lastIndex = durationsMs.length - 1;
        return Math.min(durationsMs[(int) (USUAL_SHARE * lastIndex)], durationsMs[lastIndex / 2] + MAX_ADDED_MS);
    }

    private boolean isOpen(MovableWitness witness) {
        return witness.candidate().faults().size() <= maxFaultCount && builder.isOpen(witness.candidate());
    }

    private long countOpen() {
        return seeds.stream().filter(this::isOpen).count();
    }

    /** Sparse packs are predicted better, so it first spreads the witnesses evenly over {@code spreadCount} packs. */
    private void fillPacks(int spreadCount, int maxCount) {
        while (packs.size() < spreadCount && openPack(countOpen() > spreadCount - packs.size())) {
            extendPack(packs.get(packs.size() - 1), countOpen() / (spreadCount - packs.size() + 1));
        }
        for (Pack pack : packs) {
            if (seeds.stream().anyMatch(this::isOpen)) {
                extendPack(pack, Long.MAX_VALUE);
            }
        }
        openFullPacks(maxCount);
    }

    private void openFullPacks(int maxCount) {
        while (packs.size() < maxCount && openPack(true)) {
            extendPack(packs.get(packs.size() - 1), Long.MAX_VALUE);
        }
    }

    /** Returns false if no witness is left. A witness that will run alone keeps its class, for which it is surest. */
    private boolean openPack(boolean needsJoiners) {
        MovableWitness seed = seeds.stream().filter(this::isOpen).findFirst().orElse(null);
        if (seed == null) {
            return false;
        }
        List<MovableWitness> sample = joiners.stream()
                .filter(this::isOpen)
                .limit(SAMPLED_WITNESS_COUNT)
                .toList();
        IntList classes = needsJoiners && job.getPacking().getSpeculates() ? chooseClasses(seed, sample) : IntList.of();
        return packs.add(builder.openPack(seed, classes, sample, maxDurationMs));
    }

    private IntList chooseClasses(MovableWitness seed, List<MovableWitness> others) {
        int classCount = workspace.domain.classes().size();
        Int2LongMap countsByClass = new Int2LongLinkedOpenHashMap();
        random.ints(Math.min(SAMPLED_CLASS_COUNT, 2L * classCount), 0, classCount)
                .filter(seed.attributes()::matchesClass)
                .forEach(classIndex -> countsByClass.computeIfAbsent(
                        classIndex,
                        absent -> others.stream()
                                .filter(witness -> witness.attributes().matchesClass(classIndex))
                                .count()));
        IntList classes = new IntArrayList(countsByClass.keySet());
        classes.sort(IntComparator.comparingLong(classIndex -> -countsByClass.get(classIndex)));
        return classes.subList(0, Math.min(TRIED_CLASS_COUNT, classes.size()));
    }

    private void extendPack(Pack pack, long maxJoinCount) {
        builder.selectPack(pack, maxDurationMs);
        // A round does not wait for a slow pack, so the quick witnesses are kept out of it.
        long minDurationMs =
                builder.getDurationMs() > maxDurationMs + RoundRuns.MAX_STRAGGLER_DELAY_MS ? maxDurationMs : 0;
        Predicate<MovableWitness> isEligible =
                witness -> witness.candidate().followsRequest() == pack.seed.followsRequest()
                        && witness.durationMs() >= minDurationMs;
        Predicate<MovableWitness> matchesRun = witness -> builder.matchesRun(witness, pack.classIndex);
        joinWitnesses(pack, isEligible.and(matchesRun), maxJoinCount, MAX_REJECTIONS);
        if (maxJoinCount == Long.MAX_VALUE) {
            joinWitnesses(
                    pack,
                    isEligible.and(matchesRun.negate()),
                    maxJoinCount,
                    Math.min(MAX_REJECTIONS, builder.getRejectionCount() + MAX_UNLIKELY_REJECTIONS));
        }
    }

    /** The next pack begins with the witnesses that this one has not tried. */
    private void joinWitnesses(
            Pack pack, Predicate<MovableWitness> isSelected, long maxJoinCount, int maxRejectionCount) {
        int joinCount = 0;
        int index = 0;
        for (;
                index < joiners.size() && joinCount < maxJoinCount && builder.getRejectionCount() < maxRejectionCount;
                index++) {
            MovableWitness witness = joiners.get(index);
            if (isOpen(witness)
                    && isSelected.test(witness)
                    && builder.joinPack(pack, witness, maxJoinCount == Long.MAX_VALUE)) {
                joinCount++;
            }
        }
        Collections.rotate(joiners, -index);
    }
}
