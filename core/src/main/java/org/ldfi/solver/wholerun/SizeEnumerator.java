package org.ldfi.solver.wholerun;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.finder.FailingSetSink;
import org.ldfi.solver.proto.WholeRunObservation;
import org.ldfi.solver.wholerun.RequestClass.PendingCandidate;
import org.ldfi.solver.wholerun.RequestClass.Result;

/** Runs every candidate that no whole-run clause settles: one size at a time, for each class of requests. */
final class SizeEnumerator {
    private static final int MIN_WINDOW_SIZE = 4096;
    private static final int WINDOW_SIZE_PER_WORKER = 64;

    /** A split may create this many classes even if the window is full. */
    private static final int MIN_SPLIT_CLASS_COUNT = 64;

    /** A candidate whose results may now suffice to settle it. */
    private record Check(RequestClass requestClass, PendingCandidate candidate) {}

    private final SearchOptions options;
    private final ReachCheck reachCheck;
    private final RunShare runs;
    private final FailingSetSink failingSets;
    private final boolean trustsAttributes;
    private final int windowSize;
    private final RequestGroups groups;
    private final IntList allGroups;
    private final ClauseTable clauses;
    private final List<RequestClass> classes = new ArrayList<>();
    private final Map<Long, RequestClass[]> classesBySeedAndGroup = new HashMap<>();
    /** Results that the finder requested before they were needed here. The search delivers each only once. */
    private final Map<Experiment, Result> earlyResults = new HashMap<>();

    private final Deque<Check> checks = new ArrayDeque<>();
    /** The classes common to all seeds, or null after a split. Every progress report reads them. */
    private @Nullable List<IntList> commonClasses;

    private int currentSize;
    /** The classes before this index have generated all their candidates of the current size. */
    private int generatingClassIndex;

    private int pendingCount;
    private int lastRound;

    /** Without {@code trustsAttributes}, the target's {@code attributes_traced} is ignored. */
    SizeEnumerator(
            SearchOptions options,
            ReachCheck reachCheck,
            RequestGroups groups,
            ClauseTable clauses,
            RunShare runs,
            FailingSetSink failingSets,
            boolean trustsAttributes) {
        this.options = options;
        this.reachCheck = reachCheck;
        this.runs = runs;
        this.failingSets = failingSets;
        this.trustsAttributes = trustsAttributes;
        this.windowSize = Math.max(MIN_WINDOW_SIZE, WINDOW_SIZE_PER_WORKER * options.workerCount());
        this.groups = groups;
        this.clauses = clauses;
        this.allGroups = IntArrayList.toList(IntStream.range(0, groups.getGroupCount()));
    }

    void start() {
        for (long seed : options.seeds().stream().distinct().toList()) {
            CandidateGenerator generator = new CandidateGenerator(clauses, options.maxFaults(), options.maxCrashes());
            RequestClass requestClass = new RequestClass(seed, allGroups, generator);
            RequestClass[] classesByGroup = new RequestClass[groups.getGroupCount()];
            Arrays.fill(classesByGroup, requestClass);
            classesBySeedAndGroup.put(seed, classesByGroup);
            classes.add(requestClass);
            addCandidate(requestClass, new int[0]);
        }
        advanceSearch();
    }

    /** Receives the first result of any experiment of at most k faults. */
    void acceptResult(Experiment experiment, Result result, int round) {
        int group = groups.findGroup(experiment.request());
        RequestClass requestClass = findClass(experiment);
        PendingCandidate candidate = requestClass.pendingCandidates.get(experiment.faults());
        if (candidate == null) {
            earlyResults.put(experiment, result);
            FaultSet unreachedFaults = result.judgement().unreachedFaults();
            if (unreachedFaults != null) {
                reachCheck.addOtherRun(experiment, unreachedFaults);
            }
            return;
        }
        lastRound = Math.max(lastRound, round);
        candidate.resultsByGroup().put(group, result);
        if (group == requestClass.getFirstGroup() || hasAllResults(requestClass, candidate)) {
            checks.add(new Check(requestClass, candidate));
            advanceSearch();
        }
    }

    int getCompleteSize() {
        return currentSize - 1;
    }

    /** Two requests are in one class if they are under every seed. */
    List<IntList> getRequestClasses() {
        if (commonClasses == null) {
            commonClasses = computeCommonClasses();
        }
        return commonClasses;
    }

    private List<IntList> computeCommonClasses() {
        return RequestGroups.partitionIndexes(
                        allGroups,
                        group -> classesBySeedAndGroup.values().stream()
                                .map(classesByGroup -> classesByGroup[group].getFirstGroup())
                                .toList())
                .stream()
                .map(groups::listRequests)
                .toList();
    }

    /** The candidates that are not yet generated are estimated from the number of (parent, point) pairs. */
    long getPendingCandidateCount() {
        long pairCount = classes.stream()
                .mapToLong(each -> each.generator.getRemainingPairCount())
                .sum();
        return pendingCount + pairCount / Math.max(1, currentSize);
    }

    List<String> getPromises() {
        List<String> promises = new ArrayList<>(List.of("determinism"));
        if (classes.stream()
                .anyMatch(each -> !each.isUndivided && each.getGroups().size() > 1)) {
            promises.add("attributes_traced");
        }
        if (!options.classBy().isEmpty()) {
            promises.add("class_by");
        }
        return promises;
    }

    /** Settles what the results allow, refills the window, and starts the next size when nothing is pending. */
    private void advanceSearch() {
        while (currentSize <= options.maxFaults()) {
            if (!checks.isEmpty()) {
                Check check = checks.remove();
                checkCandidate(check.requestClass(), check.candidate());
            } else if (pendingCount < windowSize && generatingClassIndex < classes.size()) {
                RequestClass requestClass = classes.get(generatingClassIndex);
                int[] set = requestClass.generator.findNextCandidate();
                if (set == null) {
                    generatingClassIndex++;
                } else {
                    addCandidate(requestClass, set);
                }
            } else if (pendingCount == 0 && reachCheck.checkOtherRuns(currentSize, this::findClass)) {
                currentSize++;
                generatingClassIndex = 0;
                for (RequestClass requestClass : classes) {
                    requestClass.generator.advanceSize();
                    requestClass.round = lastRound + 1;
                }
            } else {
                return;
            }
        }
    }

    private void addCandidate(RequestClass requestClass, int[] set) {
        PendingCandidate candidate = new PendingCandidate(set, clauses.toFaultSet(set), new TreeMap<>());
        requestClass.pendingCandidates.put(candidate.faults(), candidate);
        pendingCount++;
        checks.add(new Check(requestClass, candidate));
    }

    /** Requests the results that {@code candidate} lacks, or else settles it for the groups that share its run. */
    private void checkCandidate(RequestClass requestClass, PendingCandidate candidate) {
        if (!requestClass.pendingCandidates.containsKey(candidate.faults())
                || !ensureResult(requestClass, candidate, requestClass.getFirstGroup(), requestClass.round)) {
            return;
        }
        Result result = getResult(candidate, requestClass.getFirstGroup());
        if (!reachCheck.checkCandidate(requestClass, candidate.faults(), result.judgement())) {
            return;
        }
        if (result.judgement().outcome() == Outcome.MISSING_EVIDENCE) {
            // The lost spans may hold an attribute test, so the run stands for no other request.
            IntList members = requestClass.getGroups();
            if (members.size() > windowSize) {
                splitClass(requestClass, group -> group < members.getInt(windowSize), List.of());
            }
            requestClass
                    .getGroups()
                    .forEach(group -> ensureResult(requestClass, candidate, group, requestClass.round + 1));
            if (!hasAllResults(requestClass, candidate)) {
                return;
            }
            splitClass(
                    requestClass,
                    group -> Optional.ofNullable(
                            getResult(candidate, group).judgement().cause()),
                    List.of());
        } else if (requestClass.getGroups().size() > 1) {
            splitByAttributes(requestClass, result.observation());
        }
        requestClass.isUndivided = false;
        settleCandidate(requestClass, candidate, result);
    }

    /** Returns whether {@code candidate} has a result for {@code group}; if not, one is or has been requested. */
    private boolean ensureResult(RequestClass requestClass, PendingCandidate candidate, int group, int round) {
        if (candidate.resultsByGroup().containsKey(group)) {
            return true;
        }
        Experiment experiment = new Experiment(requestClass.seed, groups.getFirstRequest(group), candidate.faults());
        Result early = earlyResults.remove(experiment);
        if (early != null) {
            candidate.resultsByGroup().put(group, early);
            return true;
        }
        // A result from before a fall-back has no usable observation, so it is reused only where none is needed.
        Judgement counted = runs.getJudgement(experiment);
        if (counted != null && !needsObservation(requestClass, counted)) {
            candidate.resultsByGroup().put(group, new Result(counted, WholeRunObservation.getDefaultInstance()));
            return true;
        }
        runs.requestRun(experiment, round);
        return false;
    }

    private boolean needsObservation(RequestClass requestClass, Judgement judgement) {
        return judgement.outcome() != Outcome.MISSING_EVIDENCE
                && (requestClass.getGroups().size() > 1 || isExtensible(judgement));
    }

    private boolean isExtensible(Judgement judgement) {
        return judgement.outcome() == Outcome.PASS && currentSize < options.maxFaults();
    }

    private void splitByAttributes(RequestClass requestClass, WholeRunObservation observation) {
        if (observation.getAttributesUntraced() || !trustsAttributes) {
            splitClass(requestClass, group -> group, List.of());
            return;
        }
        List<SpanKind.AttributeTest> newTests = observation.getAttributeTestsList().stream()
                .map(test -> new SpanKind.AttributeTest(test.getKey(), List.copyOf(test.getValuesList())))
                .filter(test -> !requestClass.agreedTests.contains(test))
                .toList();
        if (!newTests.isEmpty()) {
            splitClass(
                    requestClass,
                    group -> newTests.stream()
                            .map(test -> test.matches(groups.getFirstRequest(group)))
                            .toList(),
                    newTests);
        }
    }

    /**
     * Keeps the groups whose key equals the first group's, and moves those of each other key to a new class. The keys for which
     * the window has no room share one undivided class, which its own run splits again. So the classes grow with the runs.
     *
     * @param tests the attribute tests on which the groups of one key agree
     */
    private void splitClass(RequestClass requestClass, IntFunction<Object> getKey, List<SpanKind.AttributeTest> tests) {
        List<IntList> parts = RequestGroups.partitionIndexes(requestClass.getGroups(), getKey);
        int lastIndex = Math.min(parts.size() - 1, Math.max(MIN_SPLIT_CLASS_COUNT, windowSize - pendingCount));
        RequestClass[] classesByGroup = getClassesByGroup(requestClass.seed);
        for (int index = 1; index <= lastIndex; index++) {
            List<IntList> keyParts = parts.subList(index, index == lastIndex ? parts.size() : index + 1);
            IntList part = IntArrayList.toList(
                    keyParts.stream().flatMapToInt(IntList::intStream).sorted());
            RequestClass other = requestClass.splitOff(part);
            other.isUndivided = keyParts.size() > 1;
            if (!other.isUndivided) {
                other.agreedTests.addAll(tests);
            }
            other.hasInheritedRuns = currentSize > 0;
            classes.add(other);
            part.forEach(group -> classesByGroup[group] = other);
            pendingCount += other.pendingCandidates.size();
            other.pendingCandidates.values().forEach(candidate -> checks.add(new Check(other, candidate)));
        }
        requestClass.retainGroups(parts.get(0));
        requestClass.agreedTests.addAll(tests);

        if (parts.size() > 1) {
            commonClasses = null;
            // A candidate may have been waiting only for groups that have left.
            requestClass
                    .pendingCandidates
                    .values()
                    .forEach(candidate -> checks.add(new Check(requestClass, candidate)));
        }
    }

    private void settleCandidate(RequestClass requestClass, PendingCandidate candidate, Result result) {
        FaultSet faults = candidate.faults();
        requestClass.pendingCandidates.remove(faults);
        pendingCount--;
        Judgement judgement = result.judgement();
        if (judgement.cause() != null) {
            requestClass.generator.addFailingSet(candidate.set());
            failingSets.reportFailingSet(
                    requestClass.seed,
                    RequestGroups.toBitSet(groups.listRequests(requestClass.getGroups())),
                    faults,
                    judgement.cause(),
                    requestClass.round);
        } else if (isExtensible(judgement)) {
            ReferenceKey key = new ReferenceKey(requestClass.seed, faults);
            int clauseId = clauses.internClause(result.observation(), key, currentSize + 1 < options.maxFaults());
            requestClass.generator.addPassingSet(candidate.set(), clauseId);
        }
    }

    private RequestClass findClass(Experiment experiment) {
        return getClassesByGroup(experiment.seed())[groups.findGroup(experiment.request())];
    }

    private RequestClass[] getClassesByGroup(long seed) {
        return Objects.requireNonNull(classesBySeedAndGroup.get(seed));
    }

    private static Result getResult(PendingCandidate candidate, int group) {
        return Objects.requireNonNull(candidate.resultsByGroup().get(group));
    }

    private static boolean hasAllResults(RequestClass requestClass, PendingCandidate candidate) {
        return candidate.resultsByGroup().size() == requestClass.getGroups().size();
    }
}
