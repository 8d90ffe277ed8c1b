package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.State;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.solver.PassingSets;
import org.ldfi.solver.guarded.proto.Job;

/** Samples sets that derive success, so that their runs can be compared with their derivations. */
final class AuditSampler {
    /** Where fewer tries than one in this many give a new set, nearly all sets have been drawn. */
    private static final long TRIES_PER_SAMPLE = 4;

    /** The tries for this many sets are made even if none gives a set. */
    private static final int MIN_TRIED_SAMPLE_COUNT = 100;

    /** Half of a job's sample tests the promises, up to this many sets. */
    private static final int MAX_PROMISE_SET_COUNT = 50;

    private static final int MAX_DRAW_COUNT = 8;

    private AuditSampler() {}

    /** Adds every passing set for each distinct request, and returns true; or adds nothing if they exceed {@code maxCount}. */
    static boolean listAllSets(Workspace workspace, int maxCount, AnswerBuilder answer) {
        if (maxCount == 0) {
            return false;
        }
        Map<Integer, List<FaultSet>> setsByRequestIndex = new LinkedHashMap<>();
        Map<Fault, Integer> faultNumbers = new HashMap<>();
        int remainingCount = maxCount;
        for (BitSet members : workspace.domain.classes()) {
            int classIndex = workspace.findClass(members.nextSetBit(0));
            Set<Request> seenRequests = new HashSet<>();
            int[] requestIndexes = members.stream()
                    .filter(index -> seenRequests.add(
                            workspace.options.requests().get(index).projectAttributes(workspace.options.classBy())))
                    .toArray();
            Optional<List<FaultSet>> sets = PassingSets.listSets(
                    workspace.options,
                    remainingCount / requestIndexes.length,
                    faults -> listReachedFaults(workspace, classIndex, faults, faultNumbers));
            if (sets.isEmpty()) {
                return false;
            }
            remainingCount -= sets.get().size() * requestIndexes.length;
            Arrays.stream(requestIndexes).forEach(index -> setsByRequestIndex.put(index, sets.get()));
        }
        setsByRequestIndex.forEach((requestIndex, sets) ->
                sets.forEach(faults -> answer.addRun(workspace, requestIndex, toNumbers(faults, faultNumbers))));
        return true;
    }

    /** Returns nothing unless {@code faults} derives success. It adds the reached faults to {@code faultNumbers}. */
    private static Optional<List<Fault>> listReachedFaults(
            Workspace workspace, int classIndex, FaultSet faults, Map<Fault, Integer> faultNumbers) {
        workspace.scenario.replaceInjected(toNumbers(faults, faultNumbers));
        Derivation run = workspace.deriveRun(classIndex);
        if (!run.isPass()) {
            return Optional.empty();
        }
        List<Fault> reachedFaults = new ArrayList<>();
        if (faults.size() < workspace.options.maxFaults()) {
            for (int number : workspace.listReachedFaults(run, workspace.sites.getRoot())) {
                Fault fault = workspace.sites.toFault(number);
                faultNumbers.put(fault, number);
                reachedFaults.add(fault);
            }
        }
        return Optional.of(reachedFaults);
    }

    private static IntList toNumbers(FaultSet faults, Map<Fault, Integer> faultNumbers) {
        return IntArrayList.toList(
                faults.faults().stream().mapToInt(fault -> Objects.requireNonNull(faultNumbers.get(fault))));
    }

    /** Adds up to {@code count} distinct sets of the job's size, each reached by the run of those before it. It leaves out those that the job's
     * {@code audited_version} derives, since the earlier audit's sample stands for them. */
    static void sampleSets(Workspace workspace, Job job, int count, SplittableRandom random, AnswerBuilder answer) {
        int size = job.getSize();
        // Another early audit is repeated only if its sample is short.
        int maxDrawCount = job.getIsProvisional() ? MAX_DRAW_COUNT : 1;
        Set<IncompleteRuns.Key> sampled = new HashSet<>();
        for (IncompleteRuns.Key set :
                PromiseAudit.chooseSets(workspace, size, Math.min(MAX_PROMISE_SET_COUNT, count / 2), random)) {
            sampled.add(set);
            IntList setFaults = new IntArrayList(set.faults());
            workspace.scenario.replaceInjected(setFaults);
            if (reachesUnauditedState(workspace.deriveRun(set.classIndex()), job.getAuditedVersion())) {
                addRun(workspace, set.classIndex(), setFaults, random, answer);
            }
        }
        IntList faults = workspace.scenario.getInjectedFaults();
        int minCount = Math.min(count, MIN_TRIED_SAMPLE_COUNT);
        for (long tryCount = 0;
                tryCount < TRIES_PER_SAMPLE * Math.max(minCount, sampled.size()) && sampled.size() < count;
                tryCount++) {
            int classIndex = random.nextInt(workspace.domain.classes().size());
            workspace.scenario.replaceInjected(IntList.of());
            Derivation run = workspace.deriveRun(classIndex);
            IntSet earlierFaults = new IntOpenHashSet();
            while (run.isPass() && faults.size() < size) {
                IntList reached = workspace.listReachedFaults(run, workspace.sites.getRoot());
                if (workspace.countCrashes(faults) >= workspace.options.maxCrashes()) {
                    reached.removeIf(workspace::isCrash);
                }
                if (reached.isEmpty()) {
                    break;
                }
                // Every other set follows its own retries and fallbacks.
                IntList newFaults = IntArrayList.toList(reached.intStream().filter(earlierFaults::add));
                IntList pool = tryCount % 2 == 0 || newFaults.isEmpty() ? reached : newFaults;
                run = injectRandomFault(workspace, classIndex, pool, maxDrawCount, random);
            }
            if (run.isPass()
                    && sampled.add(new IncompleteRuns.Key(classIndex, new IntOpenHashSet(faults)))
                    && reachesUnauditedState(run, job.getAuditedVersion())) {
                addRun(workspace, classIndex, faults, random, answer);
            }
        }
        answer.message.setCandidateCount(answer.message.getCandidateCount() + sampled.size());
    }

    private static boolean reachesUnauditedState(Derivation run, int auditedVersion) {
        return isUnaudited(run.finalState, auditedVersion)
                || Arrays.stream(run.steps)
                        .anyMatch(step -> isUnaudited(step.state(), auditedVersion)
                                || reachesUnauditedState(step.run(), auditedVersion));
    }

    private static boolean isUnaudited(@Nullable State state, int auditedVersion) {
        return state != null && state.lineageVersion > auditedVersion;
    }

    /** Returns the run with one more fault of {@code pool}. In an early audit many lead to a hypothesis, so it draws again after those. */
    private static Derivation injectRandomFault(
            Workspace workspace, int classIndex, IntList pool, int maxDrawCount, SplittableRandom random) {
        for (int drawCount = 1; ; drawCount++) {
            int fault = pool.getInt(random.nextInt(pool.size()));
            workspace.scenario.setInjected(fault, true);
            Derivation run = workspace.deriveRun(classIndex);
            if (!run.undetermined || drawCount == maxDrawCount) {
                return run;
            }
            workspace.scenario.setInjected(fault, false);
        }
    }

    /** Any member may stand for the class, which tests the promise of traced attributes too. */
    private static void addRun(
            Workspace workspace, int classIndex, IntList faults, SplittableRandom random, AnswerBuilder answer) {
        int[] members = workspace.domain.classes().get(classIndex).stream().toArray();
        answer.addRun(workspace, members[random.nextInt(members.length)], faults);
    }
}
