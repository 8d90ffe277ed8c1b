package org.ldfi.solver;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.solver.diagram.FailingSetDiagram;

/**
 * The coordinator's half of a search: a deterministic fold over task results. Two instances that get the same sequence
 * of {@link #applyResult} and {@link #setMaxExperiments} calls have the same state. It is not thread-safe, and its
 * views and streams are valid until the next such call.
 */
public final class Search {
    /** What {@link #applyResult} did. */
    public enum Effect {
        /** The first result of a task. */
        APPLIED,
        /** A copy that agrees, an answer to a closed job, or a result for no known task. The state is unchanged. */
        IGNORED,
        /** The result disagrees with an earlier one, so the status is now {@link Status#NONDETERMINISTIC}. */
        CONTRADICTED
    }

    /** Whether open tasks should still be dispatched. A late result can change any status. */
    public enum Status {
        RUNNING,
        /** The answer is complete up to {@link SearchOptions#maxFaults}, and its findings are confirmed. */
        COMPLETE,
        /** No task is open, and the next experiment would exceed the budget. */
        BUDGET_EXHAUSTED,
        /** The search has ended, but a set whose outcome kept varying leaves its size incomplete. */
        FLAKY,
        /** The target gave two answers to one experiment, or changed its version. This status is final. */
        NONDETERMINISTIC
    }

    public static final long UNLIMITED_EXPERIMENTS = Long.MAX_VALUE;

    /** A search with more experiments than this has fallen back to whole-run, where a warm start gains nothing. */
    private static final int MAX_INHERITED_GUESS_COUNT = 50_000;

    private final SearchOptions options;
    private final FaultSetTable faultSets = new FaultSetTable();
    private final ExperimentTable experiments = new ExperimentTable(faultSets);
    private final DeterminismCheck determinismCheck = new DeterminismCheck(experiments);
    private final NoteTable notes = new NoteTable();
    private final TaskTable tasks;
    private final Conclusions conclusions;
    private final StrategyHost host;
    private final ScopeCheck scopeCheck;

    private int roundCount;
    private FailingSetDiagram decodedSets = FailingSetDiagram.NO_SETS;
    private int decodedItemCount;

    /** Starts a search, which opens its first tasks. At most {@code maxExperiments} distinct experiments open. */
    public Search(SearchOptions options, long maxExperiments) {
        this(options, maxExperiments, Stream.empty());
    }

    /** Starts a search of a mesh that continues from the experiments of another {@link SearchVersion}. */
    public Search(SearchOptions options, long maxExperiments, Stream<CountedExperiment> inherited) {
        this(options, maxExperiments, inherited, Stream.empty(), true);
    }

    /**
     * Starts a search that continues from the experiments of another {@link SearchVersion}. They stay counted. Those whose
     * traces are needed and are not among {@code inheritedRuns} run again, which the budget is not charged for.
     *
     * @param inheritedRuns the {@link InheritedRuns} of {@code inherited}, in the order in which they were applied
     * @param isMesh whether the target is known to be a mesh; otherwise a pass without a target version runs again too
     */
    public Search(
            SearchOptions options,
            long maxExperiments,
            Stream<CountedExperiment> inherited,
            Stream<TaskResult.Ran> inheritedRuns,
            boolean isMesh) {
        this(options, maxExperiments, inherited, inheritedRuns, isMesh, Strategies::createStrategy);
    }

    Search(
            SearchOptions options,
            long maxExperiments,
            Stream<CountedExperiment> inherited,
            Strategies.Factory factory) {
        this(options, maxExperiments, inherited, Stream.empty(), true, factory);
    }

    private Search(
            SearchOptions options,
            long maxExperiments,
            Stream<CountedExperiment> inherited,
            Stream<TaskResult.Ran> inheritedRuns,
            boolean isMesh,
            Strategies.Factory factory) {
        this.options = options;

        this.tasks = new TaskTable(maxExperiments, options.workerCount());
        this.conclusions = new Conclusions(options, experiments, notes, this::getRequestClasses);
        this.host = new StrategyHost(options, experiments, tasks, notes, conclusions, determinismCheck, isMesh);
        this.scopeCheck = new ScopeCheck(options, host, run -> experiments.findJudgement(run) != null);
        inherited.forEachOrdered(this::inheritResult);
        if (getExperimentCount() > 0) {
            conclusions.addNotice("another version of ldfi ran the first " + getExperimentCount()
                    + " experiments, or their search exhausted a coordinator's heap;"
                    + " the search started again, and repeated those whose traces it needed");
        }
        Stream<Experiment> guesses = streamExperiments(0)
                .limit(MAX_INHERITED_GUESS_COUNT)
                .map(CountedExperiment::experiment)
                .filter(experiment -> !experiment.isProbe());
        // The warm lineage holds indexes into the warm start.
        SearchOptions warmOptions = options.withWarmStart(
                Stream.concat(options.warmStart().stream(), guesses).toList(), List.of(), options.warmLineage());
        host.startFirstStrategy(choice -> factory.createStrategy(choice, warmOptions, null, host), inheritedRuns);
        finishStep();
    }

    /** Applies a result. Copies, late results and any order of open tasks are allowed. */
    public Effect applyResult(TaskResult result) {
        Effect effect = result instanceof TaskResult.Ran ran
                ? applyRun(checkPlan(ran))
                : applyAnswer((TaskResult.Solved) result);
        if (effect == Effect.APPLIED) {
            finishStep();
        }
        return effect;
    }

    /** Counts a result of another {@link SearchVersion}. The strategy does not learn of it. */
    public Effect inheritResult(CountedExperiment counted) {
        return inheritResult(counted, 0);
    }

    /** As above. The first {@code earlierCount} experiments are of a still earlier version, so only their outcomes must repeat. */
    public Effect inheritResult(CountedExperiment counted, int earlierCount) {
        int row = experiments.internExperiment(counted.experiment(), counted.purpose(), counted.round());
        boolean isConsistent = determinismCheck.checkResult(
                row, counted.judgement(), experiments.getCountedIndex(row) >= earlierCount);
        boolean isNew = !experiments.isCounted(row);
        notes.addResult(counted.experiment(), counted.purpose(), counted.judgement());
        if (isNew) {
            experiments.inheritResult(row, counted.judgement());
            tasks.chargeRow(row);
            roundCount = Math.max(roundCount, counted.round());
        }
        if (!isConsistent) {
            return Effect.CONTRADICTED;
        }
        return isNew ? Effect.APPLIED : Effect.IGNORED;
    }

    /** Changes the budget. A larger one resumes a search whose status is {@link Status#BUDGET_EXHAUSTED}; a smaller one closes runs. */
    public void setMaxExperiments(long maxExperiments) {
        tasks.setMaxExperiments(maxExperiments, experiments::isCounted);
        finishStep();
    }

    /** Sets what {@link StrategyContext#getWorkerShare} returns. Like the budget, it is an input of the fold. */
    public void setWorkerShare(int workerCount) {
        host.setWorkerShare(workerCount);
    }

    /**
     * Makes {@link #applyResult} throw {@link org.ldfi.model.LimitExceededException} once its further calls have selected sets
     * of more than {@code byteCount} bytes. It is no input of the fold, because a search that has thrown must be discarded.
     */
    public void limitHeapGrowth(long byteCount) {
        conclusions.getSelectionBudget().setFreeBytes(byteCount);
    }

    /** Returns the heap of the requested runs and the selected sets. The rest grows with the requests and the results. */
    public long estimatePendingBytes() {
        // The run of a selected set is part of that set's size.
        return SelectionBudget.SET_BYTES
                * Math.max(conclusions.getTable().countHeldSamples(), tasks.countRequestedRuns());
    }

    /** Tells the strategy that the task {@code taskId} is late, if it is an open experiment. It is an input of the fold. */
    public void markDelayed(long taskId) {
        if (getStatus() == Status.RUNNING && findOpenTask(taskId) instanceof Task.Run run) {
            host.deliverDelay(run.experiment());
            finishStep();
        }
    }

    /** Sets or removes the only listener, which at once receives every task that is already open. */
    public void setTaskListener(@Nullable TaskListener listener) {
        tasks.setListener(listener);
    }

    /** Returns a view of the open tasks in {@link Task#DISPATCH_ORDER}. */
    public Collection<Task> getOpenTasks() {
        return tasks.getOpenTasks();
    }

    public @Nullable Task findOpenTask(long taskId) {
        return tasks.findOpenTask(taskId);
    }

    /** Returns the round of the experiment {@code taskId}. */
    public int getRound(long taskId) {
        return tasks.getRound(taskId);
    }

    /** Returns the number of deltas. */
    public int getLineageVersion() {
        return host.getDeltas().size();
    }

    /** Returns the deltas that take a worker from {@code fromVersion} to {@code toVersion}. */
    public List<ByteString> getDeltas(int fromVersion, int toVersion) {
        return List.copyOf(host.getDeltas().subList(fromVersion, toVersion));
    }

    /** Returns the delta {@code index} as every worker gets it, which is empty for the script of one probe. */
    public ByteString getSharedDelta(int index) {
        return host.getSharedDelta(index);
    }

    /** Returns the index of the delta that only the probe {@code experiment} needs, or -1. */
    public int findScriptIndex(Experiment experiment) {
        return host.findScriptIndex(experiment);
    }

    public Status getStatus() {
        if (getNondeterminism() != null) {
            return Status.NONDETERMINISTIC;
        }
        if (getSearchedSize() == options.maxFaults()) {
            return getCompleteSize() == options.maxFaults() ? Status.COMPLETE : Status.FLAKY;
        }

        return tasks.isBudgetExhausted() ? Status.BUDGET_EXHAUSTED : Status.RUNNING;
    }

    /**
     * Returns the largest size up to which every minimal failing set is known and its finding confirmed, or -1. It
     * decreases when the target is found to break a promise.
     */
    public int getCompleteSize() {
        return Math.min(getSearchedSize(), notes.getSmallestFlakySize() - 1);
    }

    /** Returns the coverage gaps that the notes of the counted runs show. The campaign applies them to its verdict. */
    public List<CoverageGap> listGaps() {
        return notes.listGaps();
    }

    private int getSearchedSize() {
        if (getNondeterminism() != null) {
            return -1;
        }
        return Math.min(
                scopeCheck.isDecided() ? options.maxFaults() : 0,
                Math.min(
                        host.getStrategy().getCompleteSize(),
                        conclusions.getTable().getConfirmedSize()));
    }

    /** Returns whether the search is complete only because no fault-free run reaches an injection point in scope. */
    public boolean hasEmptyScope() {
        return scopeCheck.isEmpty();
    }

    /** Returns the description of the first disagreement between results, or null. */
    public @Nullable String getNondeterminism() {
        return determinismCheck.getDisagreement();
    }

    public SearchOptions getOptions() {
        return options;
    }

    /** Returns the reasoning in use, which differs from that of the options after a fall-back. */
    public SearchOptions.Mode getMode() {
        return host.getMode();
    }

    public long getExperimentCount() {
        return experiments.getExperimentCount();
    }

    public Optional<ProofProgress> getProofProgress() {
        return host.getStrategy().getProofProgress();
    }

    public SearchProgress getProgress() {
        return new SearchProgress(
                getCompleteSize(),
                Math.min(getSearchedSize() + 1, options.maxFaults()),
                host.getStrategy().getPendingCandidateCount(),
                getExperimentCount(),
                roundCount,
                getRequestClasses().size(),
                getFindings().size(),
                conclusions.getLog().getNodeCount(),
                getOpenTasks().size());
    }

    /** Returns the confirmed findings, ordered by their representative sets. {@link Finding#countSets} counts their sets. */
    public List<Finding> getFindings() {
        return conclusions.listFindings(getCompleteSize());
    }

    /** Returns the messages for the user about contract violations and weaker reasoning, oldest first. */
    public List<String> getNotices() {
        return Stream.of(
                        conclusions.getNotices().stream(),
                        Stream.ofNullable(getNondeterminism()),
                        notes.listNotices().stream(),
                        host.getStrategy().getNotices(tasks.isBudgetExhausted()).stream())
                .flatMap(stream -> stream)
                .toList();
    }

    /** Returns those of {@link #getNotices} that the notes of the counted runs give, whatever the strategy. */
    public List<String> getRunNotices() {
        return notes.listNotices();
    }

    /** Returns the target's promises on which the conclusions rest. */
    public List<String> getPromises() {
        return host.getStrategy().getPromises();
    }

    /** Returns the classes of equivalent requests, as ascending indexes into {@link SearchOptions#requests}. */
    public List<IntList> getRequestClasses() {
        return host.getStrategy().getRequestClasses();
    }

    /** Returns the counted result of {@code experiment}, or null. */
    public @Nullable Judgement findJudgement(Experiment experiment) {
        return experiments.findJudgement(experiment);
    }

    /** Streams the counted experiments in the order of their first results, skipping the first {@code fromIndex}. */
    public Stream<CountedExperiment> streamExperiments(int fromIndex) {
        return IntStream.range(fromIndex, experiments.getExperimentCount()).mapToObj(experiments::getCountedExperiment);
    }

    /** Returns the append-only items from which {@link FailingSetCodec#decodeItems} builds the answer, skipping {@code fromIndex}. */
    public List<ByteString> getFailingSetItems(int fromIndex) {
        List<ByteString> items = conclusions.getLog().getItems();
        return List.copyOf(items.subList(fromIndex, items.size()));
    }

    /** Returns the minimal failing sets of the confirmed findings. That costs their whole diagram, so it is not for a coordinator. */
    public FailingSetDiagram getFailingSets() {
        List<ByteString> items = conclusions.getLog().getItems();
        if (items.size() != decodedItemCount) {
            decodedSets = FailingSetCodec.decodeItems(items);
            decodedItemCount = items.size();
        }
        return decodedSets;
    }

    /** Streams the minimal failing sets of all seeds and requests, in the order of their printed lines. */
    public Stream<FailingSet> streamFailingSets() {
        return getFailingSets().streamSets();
    }

    /** Streams the minimal failing sets of one seed and request, as {@code ldfi fault-sets} prints them. */
    public Stream<FailingSet> streamFailingSets(long seed, int requestIndex) {
        return getFailingSets()
                .filterLabels(label -> label.matchesRequest(seed, requestIndex))
                .streamSets();
    }

    private Effect applyAnswer(TaskResult.Solved solved) {
        if (getNondeterminism() != null || !(tasks.findOpenTask(solved.taskId()) instanceof Task.Solve)) {
            return Effect.IGNORED;
        }
        tasks.closeTask(solved.taskId());
        host.deliverAnswer(solved);
        return Effect.APPLIED;
    }

    /** A worker with another plan has run another probe than its task stands for, so its pass shows nothing. */
    private TaskResult.Ran checkPlan(TaskResult.Ran ran) {
        return tasks.findOpenTask(ran.taskId()) instanceof Task.Run run
                        && run.planDigest() != ran.planDigest()
                        && ran.judgement().outcome() == Outcome.PASS
                ? new TaskResult.Ran(ran.taskId(), SearchWorker.UNKNOWN_PROBE, ByteString.EMPTY, ran.elapsedMs())
                : ran;
    }

    private Effect applyRun(TaskResult.Ran ran) {
        long taskId = ran.taskId();
        if (!tasks.isIssuedRun(taskId)) {
            return Effect.IGNORED;
        }
        int row = tasks.getRow(taskId);
        Judgement judgement = ran.judgement();
        Task task = tasks.closeTask(taskId);
        if (!determinismCheck.checkResult(row, judgement, false)
                || (ran.wholeRun() != null && !determinismCheck.checkWholeRun(ran.wholeRun()))) {
            if (!experiments.isCounted(row)) {
                experiments.recordResult(row, judgement, false);
            }
            return Effect.CONTRADICTED;
        }
        String flakiness = determinismCheck.findFlakiness(row, judgement);
        boolean becameFlaky = flakiness != null && notes.addFlakySet(experiments.getExperiment(row), flakiness);
        if (becameFlaky) {
            conclusions.removeFlakySets();
        }
        if (!tasks.markFinished(taskId)) {
            return becameFlaky ? Effect.APPLIED : Effect.IGNORED;
        }
        if (judgement.isRealTime()) {
            notes.addResult(experiments.getExperiment(row), experiments.getPurpose(row), judgement);
        }
        experiments.recordResult(row, judgement, tasks.isFreshRun(taskId));
        roundCount = Math.max(roundCount, tasks.getRound(taskId));
        if (!scopeCheck.isDecided()) {
            scopeCheck.acceptResult(experiments.getExperiment(row), ran);
        }
        if (getNondeterminism() == null) {
            conclusions.acceptResult(row);
            // A cancelled run is counted, but its observation is for a strategy that has been replaced.
            if (task instanceof Task.Run run) {
                host.deliverResult(run, ran);
            }
        }
        return Effect.APPLIED;
    }

    private void finishStep() {
        if (getNondeterminism() == null) {
            host.finishStep();
            if (!scopeCheck.isDecided() && host.getStrategy().getCompleteSize() >= options.maxFaults()) {
                scopeCheck.requestRuns(getRequestClasses(), roundCount + 1);
            }
            tasks.openAffordableRuns();
            conclusions.logConfirmedIds();
        }
    }
}
