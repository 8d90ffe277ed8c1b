package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Cause;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Outcome;
import org.ldfi.model.Probe;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.guarded.LineageInspector;
import org.ldfi.solver.guarded.WarmScripts;
import org.ldfi.solver.inferred.proto.Delta;
import org.ldfi.solver.inferred.proto.Summary;

/** The worker's half of a search. It is thread-safe, so that the worker threads of a process share one lineage. */
public final class SearchWorker {
    /** The result of a probe that the worker does not know, or built from another plan than that of its task. */
    static final Judgement UNKNOWN_PROBE = new Judgement(
            Outcome.MISSING_EVIDENCE,
            "a worker does not have the plan of the probe",
            0,
            new Cause(Outcome.MISSING_EVIDENCE, "", "probe", "unknown plan"),
            null);

    private final SearchOptions options;
    private volatile StrategyWorker strategy;
    private volatile int lineageVersion;
    /** The version from which {@link #strategy} is in use. */
    private int strategyVersion;

    public SearchWorker(SearchOptions options) {
        this.options = options;
        this.strategy = Strategies.createWorker(options.mode(), options);
    }

    /** Returns the number of merged deltas. A task needs at least its {@link Task#lineageVersion}. */
    public int getLineageVersion() {
        return lineageVersion;
    }

    /** Merges the deltas from {@code fromVersion} on, skipping those already merged. A gap is an error. */
    public synchronized void mergeDeltas(int fromVersion, List<ByteString> deltas) {
        requireVersion(fromVersion);
        int version = lineageVersion;
        for (ByteString delta : deltas.subList(Math.min(version - fromVersion, deltas.size()), deltas.size())) {
            if (!delta.equals(DeltaEnvelope.OMITTED)) {
                DeltaEnvelope.decodeSwitch(delta)
                        .ifPresentOrElse(
                                this::switchStrategy, () -> strategy.mergeDelta(DeltaEnvelope.unwrapDelta(delta)));
            }
            version++;
            lineageVersion = version;
        }
    }

    /** Merges the script of {@code task}, which {@link Search#getSharedDelta} omits, unless its strategy is replaced. */
    public synchronized void mergeScript(Task task, ByteString delta) {
        requireVersion(task.lineageVersion());
        if (strategyVersion <= task.lineageVersion()) {
            strategy.mergeDelta(DeltaEnvelope.unwrapDelta(delta));
        }
    }

    private void switchStrategy(SearchOptions.Mode mode) {
        strategy = Strategies.createWorker(mode, options);
        strategyVersion = lineageVersion + 1;
    }

    /** Runs {@code experiment}, which may stand for a probe, on {@code target}. */
    public TargetAnswer callTarget(Experiment experiment, Target target) throws TargetException {
        return callTarget(experiment, Purpose.CANDIDATE, target);
    }

    /** As {@link #callTarget(Experiment, Target)}, for a task with {@code purpose}. */
    public TargetAnswer callTarget(Experiment experiment, Purpose purpose, Target target) throws TargetException {
        if (!experiment.isProbe()) {
            Experiment run = options.filter().addGivenFaults(experiment);
            Evidence evidence = experiment.faults().size() > options.maxFaults()
                    ? target.runExploratory(run)
                    : purpose == Purpose.PACK ? target.runTentative(run) : target.run(run);
            target.checkFaultKinds(options.filter().kinds());
            return new TargetAnswer.WholeRun(evidence, target.offersProbes() && !options.avoidsProbes());
        }
        Probe probe = strategy.createProbe(experiment);
        long planDigest = strategy.getPlanDigest();
        Experiment wholeRun = probe.findWholeRun();
        if (wholeRun != null) {
            // A prediction is audited against the runs that findings come from, not against the target's imitation of
            // them.
            return new TargetAnswer.Probed(probe, planDigest, List.of(target.run(wholeRun)));
        }
        return new TargetAnswer.Probed(
                probe,
                planDigest,
                probe.sessions().isEmpty() ? List.of() : target.runProbe(probe).orElse(List.of()));
    }

    /** Checks the target's answer to {@code task} and reduces it to a result. A probe that was answered passes. */
    public TaskResult.Ran reduceAnswer(Task.Run task, TargetAnswer answer, long elapsedMs) {
        requireVersion(task.lineageVersion());
        if (answer instanceof TargetAnswer.WholeRun run) {
            return reduceEvidence(task, run.evidence(), run.offersProbes(), elapsedMs);
        }
        TargetAnswer.Probed probed = (TargetAnswer.Probed) answer;
        List<Evidence> traces = probed.traces();
        if (probed.probe().sessions().isEmpty()) {
            return new TaskResult.Ran(task.id(), UNKNOWN_PROBE, ByteString.EMPTY, elapsedMs);
        }
        if (traces.isEmpty() || traces.size() != probed.probe().sessions().size()) {
            return reduceTargetFailure(task.id(), "the probe has " + traces.size() + " traces", elapsedMs);
        }
        String nondeterminism = traces.stream()
                .map(Evidence::nondeterminism)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        Judgement judgement =
                new Judgement(Outcome.PASS, "", 0, null, traces.get(0).version(), nondeterminism, null);
        return new TaskResult.Ran(
                task.id(),
                judgement,
                strategy.reduceProbe(task.experiment(), probed.probe(), traces),
                elapsedMs,
                null,
                probed.planDigest(),
                judgeWholeRun(probed));
    }

    private TaskResult.@Nullable WholeRun judgeWholeRun(TargetAnswer.Probed probed) {
        Experiment experiment = probed.probe().findWholeRun();
        if (experiment == null || experiment.faults().size() > options.maxFaults()) {
            return null;
        }
        Evidence evidence = probed.traces().get(0);
        CheckedEvidence checked = EvidenceChecker.checkEvidence(experiment, evidence);
        Set<Fault> points = ScopeCheck.collectPoints(options, evidence, checked.root());
        return new TaskResult.WholeRun(
                experiment, addUnreachedFaults(checked.judgement(), experiment.faults(), points));
    }

    private TaskResult.Ran reduceEvidence(Task.Run task, Evidence evidence, boolean offersProbes, long elapsedMs) {
        CheckedEvidence checked =
                EvidenceChecker.checkEvidence(options.filter().addGivenFaults(task.experiment()), evidence);
        TraceNode root = checked.getCompleteRoot();
        ByteString observation = root == null
                ? strategy.reduceIncompleteEvidence(task.experiment(), evidence)
                : strategy.reduceTrace(task.experiment(), evidence, root, offersProbes);
        TargetProfile profile = task.experiment().equals(options.createProfileRun())
                ? TargetProfile.of(evidence, checked, offersProbes, options.filter())
                : null;
        Judgement judgement = checked.judgement();
        if (judgement.outcome() != Outcome.PASS) {
            return new TaskResult.Ran(task.id(), judgement, observation, elapsedMs, profile, 0, null);
        }
        Set<Fault> points = ScopeCheck.collectPoints(options, evidence, checked.root());
        return new TaskResult.Ran(
                task.id(),
                addUnreachedFaults(judgement, task.experiment().faults(), points),
                observation,
                elapsedMs,
                profile,
                0,
                null,
                points.isEmpty());
    }

    /** No size rests on a pack, and a target in real time checks its own runs. */
    private Judgement addUnreachedFaults(Judgement judgement, FaultSet faults, Set<Fault> reachedPoints) {
        return judgement.outcome() != Outcome.PASS || judgement.isRealTime() || faults.size() > options.maxFaults()
                ? judgement
                : judgement.withUnreachedFaults(new FaultSet(faults.faults().stream()
                        .filter(fault -> !reachedPoints.contains(fault))
                        .toList()));
    }

    /** Returns the {@code missing-evidence} result of a task whose target repeatedly failed with {@code message}. */
    public static TaskResult.Ran reduceTargetFailure(long taskId, String message, long elapsedMs) {
        return new TaskResult.Ran(taskId, EvidenceChecker.judgeTargetFailure(message), ByteString.EMPTY, elapsedMs);
    }

    /**
     * Returns the result of a pack that passed a limit, which teaches nothing.
     *
     * @throws LimitExceededException {@code exception}, if the set is small enough for its outcome to be a finding
     */
    public TaskResult.Ran discardOversizeRun(Task.Run task, LimitExceededException exception, long elapsedMs) {
        if (!task.experiment().isProbe() && task.experiment().faults().size() <= options.maxFaults()) {
            throw exception;
        }
        return reduceTargetFailure(task.id(), "the pack exceeds a limit of the target", elapsedMs);
    }

    /** Returns a view of a campaign's stored deltas, or nothing unless it ended with the guarded search. */
    public static Optional<LineageInspector> inspectLineage(SearchOptions options, List<ByteString> deltas) {
        return unwrapLastDeltas(SearchOptions.Mode.GUARDED, options, deltas)
                .map(unwrapped -> new LineageInspector(options, unwrapped));
    }

    /** Returns the probe plans of a stored campaign, for {@link SearchOptions#warmProbes}. */
    public static List<ByteString> extractProbePlans(
            SearchOptions options, List<ByteString> deltas, IntUnaryOperator requestMapper) {
        return WarmScripts.extractPlans(
                unwrapLastDeltas(SearchOptions.Mode.GUARDED, options, deltas).orElse(List.of()), requestMapper);
    }

    /** Returns the deltas of a campaign's last strategy, or nothing unless that has {@code expectedMode}. */
    private static Optional<List<ByteString>> unwrapLastDeltas(
            SearchOptions.Mode expectedMode, SearchOptions options, List<ByteString> deltas) {
        SearchOptions.Mode mode = options.mode();
        List<ByteString> unwrapped = new ArrayList<>();
        for (ByteString delta : deltas) {
            Optional<SearchOptions.Mode> nextMode = DeltaEnvelope.decodeSwitch(delta);
            if (nextMode.isPresent()) {
                mode = nextMode.get();
                unwrapped.clear();
            } else {
                unwrapped.add(DeltaEnvelope.unwrapDelta(delta));
            }
        }
        return mode == expectedMode ? Optional.of(unwrapped) : Optional.empty();
    }

    /** Returns what a campaign's stored deltas say of its inferred lineage: one summary for each seed that it finished. */
    public static List<Summary> listSummaries(SearchOptions options, List<ByteString> deltas) {
        return unwrapLastDeltas(SearchOptions.Mode.INFERRED, options, deltas).orElse(List.of()).stream()
                .map(delta -> SolverCodec.parseMessage(Delta.parser(), delta))
                .filter(Delta::hasSummary)
                .map(Delta::getSummary)
                .toList();
    }

    public TaskResult.Solved solveJob(Task.Solve task) {
        requireVersion(task.lineageVersion());
        return new TaskResult.Solved(task.id(), strategy.solveJob(task.job()));
    }

    private void requireVersion(int requiredVersion) {
        if (lineageVersion < requiredVersion) {
            throw new IllegalStateException("lineage version " + requiredVersion + " is required, but only "
                    + lineageVersion + " deltas are merged");
        }
    }
}
