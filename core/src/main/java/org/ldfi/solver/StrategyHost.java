package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;

/** Runs the current {@link Strategy} of a search, serves its requests, and replaces it after a {@link Handover}. */
final class StrategyHost implements StrategyContext {
    private final SearchOptions options;
    private final SearchPlanner planner;
    private final ExperimentTable experiments;
    private final TaskTable tasks;
    private final NoteTable notes;
    private final Conclusions conclusions;
    private final RunRequests requests;
    private final AuditBudget auditBudget;
    private final DeterminismCheck determinismCheck;
    private final boolean isMesh;
    private final List<ByteString> deltas = new ArrayList<>();

    private final BitSet scriptIndexes = new BitSet();
    private final Map<Integer, Integer> scriptIndexesByProbeId = new HashMap<>();

    /** The inherited rows whose observations the current strategy has, so that they need not run again. */
    private final BitSet learnedRows = new BitSet();

    private int workerShare;
    private SearchOptions.Mode mode;
    private @Nullable Strategy strategy;
    private @Nullable TargetProfile profile;
    private @Nullable Handover handover;

    StrategyHost(
            SearchOptions options,
            ExperimentTable experiments,
            TaskTable tasks,
            NoteTable notes,
            Conclusions conclusions,
            DeterminismCheck determinismCheck,
            boolean isMesh) {
        this.determinismCheck = determinismCheck;
        this.isMesh = isMesh;
        this.options = options;
        this.planner = new SearchPlanner(options);
        this.experiments = experiments;
        this.tasks = tasks;
        this.notes = notes;
        this.conclusions = conclusions;
        this.requests = new RunRequests(experiments, tasks, deltas::size);
        this.auditBudget = new AuditBudget(options.auditBudgetMs());
        this.mode = options.mode();
        this.workerShare = options.workerCount();
    }

    /** Starts the strategy that {@code factory} creates for the planner's first choice. A guarded one first gets {@code inheritedRuns}. */
    void startFirstStrategy(Function<SearchPlanner.Choice, Strategy> factory, Stream<TaskResult.Ran> inheritedRuns) {
        SearchPlanner.Choice choice = planner.chooseFirstSearch();
        setStrategy(choice.mode(), factory.apply(choice));
        if (mode == SearchOptions.Mode.GUARDED) {
            InheritedRuns.matchRuns(inheritedRuns, experiments, this::deliverInheritedRun);
        }
        getStrategy().start();
    }

    /** An incomplete run is a fact about its experiment, so the strategy gets it once, whether or not it runs again. */
    private void deliverInheritedRun(TaskResult.Ran run, int row) {
        learnedRows.set(row);
        if (handover == null && (!isIncomplete(row) || requests.markDelivered(row))) {
            auditBudget.recordExperiment(run.elapsedMs());
            getStrategy()
                    .acceptResult(
                            experiments.getExperiment(row), run.judgement(), run.observation(), 0, run.elapsedMs());
        }
    }

    private boolean isIncomplete(int row) {
        return experiments.getCountedOutcome(experiments.getCountedIndex(row)) == Outcome.MISSING_EVIDENCE;
    }

    @Override
    public boolean allowInheritedRunsAgain() {
        int[] completeRows =
                learnedRows.stream().filter(row -> !isIncomplete(row)).toArray();
        Arrays.stream(completeRows).forEach(learnedRows::clear);
        return completeRows.length > 0;
    }

    Strategy getStrategy() {
        return Objects.requireNonNull(strategy);
    }

    SearchOptions.Mode getMode() {
        return mode;
    }

    List<ByteString> getDeltas() {
        return deltas;
    }

    ByteString getSharedDelta(int index) {
        return scriptIndexes.get(index) ? DeltaEnvelope.OMITTED : deltas.get(index);
    }

    int findScriptIndex(Experiment experiment) {
        return scriptIndexesByProbeId.getOrDefault(experiment.probeId(), -1);
    }

    void setWorkerShare(int count) {
        workerShare = count;
    }

    /** Passes the result of the open task {@code run} to the strategy. */
    void deliverResult(Task.Run run, TaskResult.Ran result) {
        auditBudget.recordExperiment(result.elapsedMs());
        if (profile == null && run.experiment().equals(options.createProfileRun())) {
            profile = Objects.requireNonNullElse(result.profile(), TargetProfile.UNANSWERED);
        }
        if (handover != null) {
            return;
        }
        if (!requests.markDelivered(tasks.getRow(run.id()))) {
            getStrategy().acceptRepeatedResult(run.experiment());
        } else {
            getStrategy()
                    .acceptResult(
                            run.experiment(),
                            result.judgement(),
                            result.observation(),
                            tasks.getRound(run.id()),
                            result.elapsedMs());
        }
    }

    void deliverDelay(Experiment experiment) {
        if (handover == null) {
            getStrategy().acceptDelay(experiment);
        }
    }

    void deliverAnswer(TaskResult.Solved solved) {
        if (handover == null) {
            getStrategy().acceptAnswer(solved.taskId(), solved.answer());
        }
    }

    /** Does what the strategy's calls left for the end of the step, when all its reports are known. */
    void finishStep() {
        if (tasks.getOpenTasks().isEmpty() && tasks.countRequestedRuns() == 0) {
            requests.limitConfirmations(Integer.MAX_VALUE);
        }
        conclusions.requestConfirmations(requests);
        conclusions.findRefutation().ifPresent(this::requestHandover);
        if (handover == null) {
            conclusions
                    .takeUnexplainedFailures(getStrategy().getCompleteSize())
                    .forEach(this::reportUnexplainedFailure);
        }
        if (handover == null) {
            return;
        }
        Optional<SearchPlanner.Choice> successor = planner.chooseSuccessor(handover, profile);
        if (successor.isPresent()) {
            replaceStrategy(successor.get());
        } else {
            requestExperiment(options.createProfileRun(), Purpose.CANDIDATE, 0, 1);
        }
    }

    private void reportUnexplainedFailure(Experiment run) {
        if (mode == SearchOptions.Mode.WHOLE_RUN) {
            notes.addFlakySet(run, "it failed once, and neither it nor a subset failed when its size was searched");
        } else {
            requestHandover(new Handover.BrokenPromise(
                    DeterminismCheck.describeExperiment(run) + " failed, but the lineage predicts a pass"));
        }
    }

    private void replaceStrategy(SearchPlanner.Choice choice) {
        handover = null;
        if (choice.notice() != null) {
            conclusions.addNotice(choice.notice());
        }
        conclusions.withdrawSets();
        requests.cancelRequests();
        learnedRows.clear();
        setStrategy(choice.mode(), Strategies.createStrategy(choice, options, profile, this));
        getStrategy().start();
        conclusions.requestConfirmations(requests);
    }

    private void setStrategy(SearchOptions.Mode newMode, Strategy newStrategy) {
        // A worker starts with the mode of the options, and follows each switch.
        if (strategy != null || newMode != mode) {
            deltas.add(DeltaEnvelope.encodeSwitch(newMode));
        }
        scriptIndexesByProbeId.clear();
        mode = newMode;
        strategy = newStrategy;
        experiments.setCauseRefiner(newStrategy::refineCause);
    }

    @Override
    public void requestExperiment(Experiment experiment, Purpose purpose, int priority, int round) {
        requests.requestRun(
                experiments.internExperiment(experiment, purpose, round), experiment, purpose, priority, round, 0);
    }

    @Override
    public void requestProbe(Experiment probe, long planDigest, int round) {
        requests.requestRun(
                experiments.internExperiment(probe, Purpose.PROBE, round), probe, Purpose.PROBE, 0, round, planDigest);
    }

    @Override
    public @Nullable Judgement getJudgement(Experiment experiment) {
        int row = experiments.findRow(experiment);
        if (!experiments.isCounted(row)) {
            return null;
        }
        // Of the inherited results, a guarded search needs the lineage and a finding needs the current cause. On real
        // services, another version may also have injected the faults in another way. The pass of another target
        // counts only if it is known to have reached its faults.
        Judgement judgement = experiments.getJudgement(row);
        return experiments.hasResult(row)
                        || learnedRows.get(row)
                        || (mode == SearchOptions.Mode.WHOLE_RUN
                                && judgement.outcome() == Outcome.PASS
                                && !judgement.isRealTime()
                                && (isMesh
                                        || (judgement.targetVersion() != null && judgement.unreachedFaults() != null)))
                ? judgement
                : null;
    }

    @Override
    public Map<Experiment, FaultSet> collectUnreachedFaults() {
        return determinismCheck.collectUnreachedFaults();
    }

    @Override
    public int getCountedIndex(Experiment experiment) {
        return experiments.getCountedIndex(experiments.findRow(experiment));
    }

    @Override
    public long requestJob(ByteString job, int priority) {
        return tasks.openJob(priority, deltas.size(), job);
    }

    @Override
    public void cancelJob(long jobId) {
        tasks.closeTask(jobId);
    }

    @Override
    public void publishDelta(ByteString delta) {
        deltas.add(DeltaEnvelope.wrapDelta(delta));
    }

    @Override
    public void publishScript(int probeId, ByteString delta) {
        scriptIndexes.set(deltas.size());
        scriptIndexesByProbeId.put(probeId, deltas.size());
        publishDelta(delta);
    }

    @Override
    public int getWorkerShare() {
        return workerShare;
    }

    @Override
    public AuditExtension chooseAuditExtension() {
        return auditBudget.chooseExtension(
                workerShare, tasks.countRemainingExperiments() - countOpenRuns() - countWaitingConfirmations());
    }

    @Override
    public int countOpenRuns() {
        conclusions.requestConfirmations(requests);
        return tasks.countRequestedRuns();
    }

    @Override
    public void limitConfirmations(int runCount) {
        requests.limitConfirmations(runCount);
    }

    @Override
    public int countWaitingConfirmations() {
        return conclusions.getTable().countWaitingRuns();
    }

    @Override
    public void reportLikelySets(SetSummary sets, int round) {
        conclusions.getTable().addLikelySets(sets, round);
    }

    @Override
    public void reportFailingSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round) {
        if (requests.isEmpty()) {
            return;
        }
        Experiment experiment = new Experiment(seed, options.requests().get(requests.nextSetBit(0)), faults);
        Judgement judgement = experiments.findJudgement(experiment);
        if (judgement != null && judgement.hasUnreachedFault()) {
            // It may have run as a pack, and its size now relies on it.
            notes.addResult(experiment, Purpose.CANDIDATE, judgement);
        }
        if (!notes.isFlaky(experiment)) {
            conclusions.getTable().addSet(seed, requests, faults, cause, round);
        }
    }

    @Override
    public void readSets(ByteString diagram, SetSummary summary) {
        conclusions.getTable().readSets(diagram, summary);
    }

    @Override
    public void reportFailingSets(SetSummary sets, int round) {
        conclusions.getTable().addSets(sets, round);
    }

    @Override
    public void withdrawConclusions(String reason) {
        conclusions.addNotice(reason);
        conclusions.withdrawSets();
    }

    @Override
    public void reportNondeterminism(String description) {
        determinismCheck.recordDisagreement(description);
    }

    @Override
    public void clearFailingSets() {
        conclusions.withdrawSets();
    }

    @Override
    public void requestHandover(Handover requested) {
        if (handover == null) {
            handover = requested;
        }
    }
}
