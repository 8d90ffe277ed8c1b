package org.ldfi.campaign.worker;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.state.TargetChecks;
import org.ldfi.campaign.state.Verifications;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.BuildChangedException;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Judgement;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Outcome;
import org.ldfi.model.TargetException;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.TargetAnswer;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/**
 * Runs the experiments of one campaign, and makes sure that a failure is the fault set's and not this machine's. It is
 * thread-safe.
 *
 * <p>A failure during which the worker stalled is dropped. Any other is reported with a <em>control run</em>: a later
 * run of an experiment that is known to pass. {@link TargetChecks} accepts the failure only if that run passed here too.
 * A probe needs a control run as well, unless the lineage predicted all that it observed.
 */
final class ExperimentRunner {
    private static final long MIN_HARMFUL_STALL_MS = 100;
    /** A stall is harmless if the experiment took this many times longer. */
    private static final long HARMLESS_STALL_RATIO = 50;

    private final CampaignDefinition definition;
    private final TargetPool targets;
    private final EventLoop clock;
    private final StallMeter stalls;
    /** The latest pass on this worker, which shows its version; null once a control run has failed since. */
    private volatile @Nullable Judgement lastPass;

    /** Whether the search has started again or is being verified, so that an interruption is no failure of the target. */
    volatile boolean isAbandoned;

    /**
     * One call of the target, which gave {@code answer} or else failed as {@code failure} says.
     *
     * @param controlEvidence the evidence of a probe's {@link ControlSession}, if it had one
     * @param buildChecksums those of the build that ran
     */
    private record Run(
            @Nullable TargetAnswer answer,
            String failure,
            TargetPool.AcquiredTarget acquired,
            @Nullable Evidence controlEvidence,
            Map<String, String> buildChecksums) {
        boolean isFreshTarget() {
            return acquired.isFresh();
        }
    }

    ExperimentRunner(CampaignDefinition definition, TargetPool targets, EventLoop clock, StallMeter stalls) {
        this.definition = definition;
        this.targets = targets;
        this.clock = clock;
        this.stalls = stalls;
    }

    /** Returns the report of {@code task}. {@code control} is null if the target is self-contained. */
    TaskReport.Builder runExperiment(
            SearchWorker search, Task.Run task, boolean needsFreshTarget, @Nullable Experiment control) {
        try {
            try {
                return task.id() == Verifications.TASK_ID
                        ? verifyAnswers()
                        : runAndReport(search, task, needsFreshTarget, control);
            } catch (LimitExceededException exception) {
                return reportLimit(search, exception, control);
            }
        } catch (TargetException | InputException exception) {
            lastPass = null;
            if (!isAbandoned) {
                targets.discardFactory();
            }
            TaskReport.Builder report =
                    Reports.ofFailure(FailureKind.FAILURE_KIND_INFRASTRUCTURE, exception.getMessage(), false);
            report.getFailureBuilder().setIsBuildChanged(exception instanceof BuildChangedException);
            return report;
        }
    }

    private TaskReport.Builder verifyAnswers() throws TargetException {
        TargetPool.AcquiredTarget acquired = targets.acquireTarget(false);
        try {
            acquired.factory().verifyAnswers();
            return TaskReport.newBuilder();
        } finally {
            targets.releaseTarget(acquired, true);
        }
    }

    /** The control run shows whether the target that exceeded the limit is the expected build, and works. */
    private TaskReport.Builder reportLimit(
            SearchWorker search, LimitExceededException exception, @Nullable Experiment control)
            throws TargetException {
        TaskReport.Builder report =
                Reports.ofFailure(FailureKind.FAILURE_KIND_LIMIT_EXCEEDED, exception.getMessage(), false);
        if (control == null) {
            return report;
        }
        lastPass = null;
        Judgement judgement;
        try {
            judgement = judgeControl(
                    control, callTarget(search, control, Purpose.CANDIDATE, targets.acquireTarget(true), null));
        } catch (LimitExceededException controlException) {
            judgement = EvidenceChecker.judgeTargetFailure(String.valueOf(controlException.getMessage()));
        }
        return report.setControl(SolverCodec.encodeJudgement(judgement));
    }

    private TaskReport.Builder runAndReport(
            SearchWorker search, Task.Run task, boolean needsFreshTarget, @Nullable Experiment control)
            throws TargetException {
        long startMs = clock.getTimeMs();
        long startStallMs = stalls.getTotalMs();
        targets.loadFactory();
        if (targets.discoveries.listPendingDiscoveries().stream().anyMatch(Discovery::getNeedsOneMachine)) {
            return Reports.ofFailure(
                    FailureKind.FAILURE_KIND_WORKER, "another machine may be running the target", false);
        }
        Run run;
        try {
            run = callTarget(
                    search, task.experiment(), task.purpose(), targets.acquireTarget(needsFreshTarget), control);
        } catch (LimitExceededException exception) {
            return toReport(task, search.discardOversizeRun(task, exception, clock.getTimeMs() - startMs));
        }
        long elapsedMs = clock.getTimeMs() - startMs;
        long stallMs = stalls.getTotalMs() - startStallMs;
        TaskResult.Ran result = run.answer() == null
                ? null
                : search.reduceAnswer(
                        task,
                        run.answer(),
                        Math.max(
                                elapsedMs,
                                ExperimentPrice.computePriceMs(definition.getExperimentDelayMs(), run.answer())));
        TaskReport.Builder report = result == null
                ? describeRun(
                        task, Reports.ofFailure(FailureKind.FAILURE_KIND_TARGET, run.failure(), run.isFreshTarget()))
                : toReport(task, result);
        report.putAllBuildChecksums(run.buildChecksums())
                .setNeedsVerification(run.acquired().factory().needsVerification())
                .setIsVerificationOptional(run.acquired().factory().isVerificationOptional());
        Judgement judgement = result == null ? null : result.judgement();
        // A probe passes whatever the target did in it, so it shows nothing about this machine.
        if (control == null || (!task.experiment().isProbe() && recordIfPassed(judgement))) {
            return report;
        }
        if (stallMs >= Math.max(MIN_HARMFUL_STALL_MS, elapsedMs / HARMLESS_STALL_RATIO)) {
            return Reports.ofFailure(
                    FailureKind.FAILURE_KIND_WORKER,
                    "the worker stalled for " + stallMs + " ms during the experiment",
                    false);
        }
        if (judgement == null && !run.isFreshTarget()) {
            // This failure only asks for a repetition in a fresh target.
            return report;
        }
        Judgement controlJudgement =
                result != null && task.experiment().isProbe() ? findProbeControl(task, result, run, control) : null;
        if (controlJudgement == null) {
            lastPass = null;
            controlJudgement =
                    judgeControl(control, task.experiment().equals(control) ? run : runControl(search, control, run));
        }
        return report.setControl(SolverCodec.encodeJudgement(controlJudgement));
    }

    /**
     * After a run without an answer, running instances would hide a target that can no longer start. After an answered
     * failure, its instance may have exited, so only a fresh one shows that this machine is broken. An instance that is older than
     * a fresh one may have started before the breakage.
     */
    private Run runControl(SearchWorker search, Experiment control, Run failedRun) throws TargetException {
        TargetPool.AcquiredTarget acquired = failedRun.answer() != null && failedRun.isFreshTarget()
                ? targets.acquireSameTarget(failedRun.acquired().target())
                : targets.acquireTarget(failedRun.answer() == null);
        Run run = callTarget(search, control, Purpose.CANDIDATE, acquired, null);
        return run.answer() != null || run.isFreshTarget()
                ? run
                : callTarget(search, control, Purpose.CANDIDATE, targets.acquireTarget(true), null);
    }

    /** Returns the judgement to report as the control run of an answered probe, or null if it needs a separate one. */
    private @Nullable Judgement findProbeControl(Task.Run task, TaskResult.Ran result, Run run, Experiment control) {
        if (run.controlEvidence() == null) {
            boolean wasPredicted = result.judgement().outcome() == Outcome.PASS
                    && result.observation().isEmpty();
            return wasPredicted ? lastPass : null;
        }
        Judgement judgement = EvidenceChecker.checkEvidence(addGivenFaults(control), run.controlEvidence())
                .judgement();
        if (judgement.outcome() != Outcome.PASS) {
            // The session has the probe's seed, and the experiment is known to pass only with its own.
            return task.experiment().seed() == control.seed() ? judgement : null;
        }
        // The trace of a probe need not have a version.
        return judgement.targetVersion() == null ? lastPass : judgement;
    }

    private Judgement judgeControl(Experiment control, Run run) throws TargetException {
        if (!(run.answer() instanceof TargetAnswer.WholeRun answer)) {
            throw TargetException.ofInfrastructure(
                    (control.faults().size() == 0 ? "with no faults, " : "under faults that it has passed, ")
                            + run.failure());
        }
        Judgement judgement = EvidenceChecker.checkEvidence(addGivenFaults(control), answer.evidence())
                .judgement();
        recordIfPassed(judgement);
        return judgement;
    }

    /** Returns the run that the target makes for {@code control}, against which its evidence is checked. */
    private Experiment addGivenFaults(Experiment control) {
        return FaultFilter.DEFAULT
                .withGiven(FaultSet.parse(definition.getSearchOptions().getGivenList()))
                .addGivenFaults(control);
    }

    private boolean recordIfPassed(@Nullable Judgement judgement) {
        if (judgement == null || judgement.outcome() != Outcome.PASS) {
            return false;
        }
        lastPass = judgement;
        return true;
    }

    /** Releases {@code acquired}, and throws {@link TargetException} only for a failure of the harness. */
    private Run callTarget(
            SearchWorker search,
            Experiment experiment,
            Purpose purpose,
            TargetPool.AcquiredTarget acquired,
            @Nullable Experiment control)
            throws TargetException {
        boolean isReusable = false;
        try {
            ControlSession session =
                    new ControlSession(acquired.target(), control == null ? null : addGivenFaults(control));
            TargetAnswer answer = search.callTarget(experiment, purpose, session);
            Evidence evidence =
                    answer instanceof TargetAnswer.WholeRun wholeRun ? wholeRun.evidence() : session.getEvidence();
            String version = evidence == null ? null : evidence.version();
            // A failure may have lost its version with its report.
            Map<String, String> checksums = acquired.factory()
                    .checkBuild(version == null && evidence != null && Boolean.TRUE.equals(evidence.passed()));
            String expectedVersion = definition.getTarget().getVersion();
            isReusable = version == null || expectedVersion.isEmpty() || expectedVersion.equals(version);
            if (!isReusable) {
                // Only a new start can bring the expected version.
                targets.discardFactory();
            }
            return new Run(answer, "", acquired, session.getEvidence(), checksums);
        } catch (TargetException exception) {
            if (exception.isInfrastructureFailure()) {
                throw exception;
            }
            return new Run(
                    null,
                    String.valueOf(exception.getMessage()),
                    acquired,
                    null,
                    acquired.factory().checkBuild(false));
        } finally {
            targets.releaseTarget(acquired, isReusable);
        }
    }

    private TaskReport.Builder toReport(Task.Run task, TaskResult.Ran result) {
        boolean isControl = task.id() == TargetChecks.CONTROL_TASK_ID;
        return describeRun(
                task,
                ResultPayloads.encodeReport(
                        isControl
                                ? new TaskResult.Ran(
                                        task.id(), result.judgement(), ByteString.EMPTY, result.elapsedMs())
                                : result));
    }

    /** Another search version has other task ids, so it needs the experiment itself. */
    private TaskReport.Builder describeRun(Task.Run task, TaskReport.Builder report) {
        return report.setRun(SolverCodec.encodeRun(task).toByteString())
                .setSubmissionKeyHash(definition.getSubmissionKey().hashCode());
    }
}
