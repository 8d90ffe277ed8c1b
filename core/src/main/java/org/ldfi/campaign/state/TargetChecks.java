package org.ldfi.campaign.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TargetCheckRecord;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerCheck;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.ExperimentMessage;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.OutcomeCode;

/**
 * Decides whose reports a campaign accepts when its target is deployed on the workers' machines, where it may be
 * missing, broken or of another build.
 *
 * <p>A failure is accepted only together with a <em>control run</em> that passed on the same worker. If nothing has
 * passed on any member, the target itself fails without faults, and its answers are accepted.
 *
 * <p>A worker is <em>checked</em> once a run has passed on it, which shows its version. A check belongs to one start of
 * the worker, and to a target instance that started after the campaign's last resume. The final verdict needs a checked
 * member, and waits for the others unless they are <em>left out</em>.
 */
public final class TargetChecks {
    /** The task id of a lease that asks only for a control run. The search issues no negative id. */
    public static final long CONTROL_TASK_ID = -1;

    private static final int MAX_NOTICE_COUNT = 5;

    private final TargetCheckRecord.Builder record;
    private final CampaignSummary.Builder summary;
    private final Map<String, WorkerCheck> checksByWorkerId = new LinkedHashMap<>();

    private record ReportId(WorkerIdentity worker, long sequence) {}

    TargetChecks(TargetCheckRecord initialRecord, CampaignSummary.Builder summary) {
        this.record = initialRecord.toBuilder().clearWorkers();
        this.summary = summary;
        initialRecord.getWorkersList().forEach(check -> checksByWorkerId.put(check.getWorkerId(), check));
    }

    /** If no run has ever passed, a failure without faults is all that a worker can show. */
    public boolean isChecked(WorkerIdentity worker) {
        WorkerCheck check = findCheck(worker);
        return check != null && (check.getHasPassed() || (check.getHasAnswered() && !record.getHasPassed()));
    }

    public int getResumeCount() {
        return record.getResumeCount();
    }

    /** Returns whether any run of the campaign has passed, on any worker. */
    public boolean hasPassed() {
        return record.getHasPassed();
    }

    /** Returns an experiment that has passed or, without one, the first request with no faults. */
    public ExperimentMessage getControlExperiment(SearchOptions options) {
        return record.hasPassingExperiment()
                ? record.getPassingExperiment()
                : ExperimentMessage.newBuilder()
                        .setSeed(options.seeds().get(0))
                        .setRequest(SolverCodec.encodeRequest(options.requests().get(0)))
                        .build();
    }

    /** Returns the problem of a worker whose report was refused. */
    public String getProblem(String workerId) {
        return getCheck(workerId).getProblem();
    }

    /** Returns whether the worker has failed to run the target so often in a row, last in this start, that no result waits for it. */
    boolean isUnableToRun(WorkerIdentity worker) {
        WorkerCheck check = findCheck(worker);
        return check != null && check.getProblemCount() >= FailedAttempts.REQUIRED_FAILURE_COUNT;
    }

    /**
     * Returns the members whose check the final verdict awaits: all of them, until one is checked. Once {@code min_workers}
     * members are checked or left out, it awaits none that joined after {@code lastExperimentStartMs}: such a worker has
     * contributed no result, and its control run would outlast the search.
     */
    List<String> findUncheckedMembers(Membership membership, long lastExperimentStartMs) {
        boolean hasCheckedMember = membership.streamMembers().anyMatch(this::isChecked);
        List<String> uncheckedIds = membership
                .streamMembers()
                .filter(member -> !hasCheckedMember || !(isChecked(member) || isLeftOut(member)))
                .map(WorkerIdentity::getWorkerId)
                .toList();
        return membership.getMemberCount() - uncheckedIds.size() < membership.getMinWorkers()
                ? uncheckedIds
                : uncheckedIds.stream()
                        .filter(id -> !membership.hasChangedAfter(id, lastExperimentStartMs))
                        .toList();
    }

    public boolean isVersionChosen() {
        return record.getIsVersionChosen();
    }

    /** Forgets the checks before a campaign continues, because the machines may have changed since. */
    void resetChecks(Step step) {
        checksByWorkerId.clear();
        if (step.hasFullReports()) {
            record.setResumeCount(record.getResumeCount() + 1);
        }
    }

    /** Returns whether the campaign's build has made {@code discovery}. It pins the version, as a result does. */
    boolean acceptDiscovery(Discovery discovery, String workerId) {
        if (!isVersionPinned() && !discovery.getTargetVersion().isEmpty()) {
            pinVersion(discovery.getTargetVersion(), workerId);
        }
        return !discovery.hasTargetVersion() || discovery.getTargetVersion().equals(summary.getTargetVersion());
    }

    void setVersionChosen(boolean isChosen) {
        record.setIsVersionChosen(isChosen);
    }

    /**
     * Describes how {@code report} shows a second build that the version does not tell from the first, or returns null. No
     * worker can be left out for that, since nothing says which build is the expected one.
     */
    @Nullable
    String findMixedBuilds(TaskReport report, String workerId) {
        if (report.getFailure().getIsBuildChanged()) {
            // With an expected version, the worker's next report shows whether it is left out.
            return record.getHasPassed() && !isVersionChosen()
                    ? "on worker " + workerId + ", " + report.getFailure().getMessage()
                    : null;
        }
        JudgementMessage judgement = report.hasControl()
                ? report.getControl()
                : report.getResult().getRan().getJudgement();
        if (!(report.hasControl() || report.getResult().hasRan())
                || !isPass(judgement)
                || !judgement.getTargetVersion().equals(summary.getTargetVersion())) {
            return null;
        }
        return report.getBuildChecksumsMap().entrySet().stream()
                .filter(entry ->
                        !entry.getValue().equals(record.getBuildChecksumsOrDefault(entry.getKey(), entry.getValue())))
                .map(Map.Entry::getKey)
                .sorted()
                .findFirst()
                .map(name -> "on worker " + workerId + ", " + name + " differs from that of the earlier results"
                        + "; deploy one build on every worker, and start a new campaign")
                .orElse(null);
    }

    /** Returns whether a report that arrives after the campaign's end shows another build than the counted results. */
    boolean hasOtherBuild(TaskReport report, String workerId) {
        JudgementMessage judgement = report.hasControl()
                ? report.getControl()
                : report.getResult().getRan().getJudgement();
        return report.getResult().hasRan()
                && isVersionPinned()
                && ((isPass(judgement) && !judgement.getTargetVersion().equals(summary.getTargetVersion()))
                        || findMixedBuilds(report, workerId) != null);
    }

    /** Records what {@code report} shows about its worker, and returns why it is refused, or null if it is accepted. */
    @Nullable
    Disposition checkReport(TaskReport report, WorkerIdentity worker, Membership membership) {
        String workerId = worker.getWorkerId();
        ReportId reportId = new ReportId(worker, report.getSequence());
        if (isFailureOfWorkersTarget(report)) {
            recordProblem(
                    reportId,
                    WorkerCheck.newBuilder()
                            .setProblem(report.getFailure().getMessage())
                            .setIsFinal(report.getFailure().getIsOverdue()));
            return null;
        }
        JudgementMessage own = report.getResult().getRan().getJudgement();
        // A probe comes with a control run, because its pass only means that it was answered.
        boolean hasOwnPass = report.getResult().hasRan() && isPass(own) && !report.hasControl();
        if (!acceptVersion(own, hasOwnPass, reportId)
                || (report.hasControl()
                        && !acceptVersion(report.getControl(), isPass(report.getControl()), reportId))) {
            return Disposition.DISPOSITION_WRONG_VERSION;
        }
        if (hasOwnPass && !record.hasPassingExperiment()) {
            record.setPassingExperiment(TaskReports.parseRun(report).getExperiment());
        }
        if (hasOwnPass || (report.hasControl() && isPass(report.getControl()))) {
            record.setHasPassed(true).putAllBuildChecksums(report.getBuildChecksumsMap());
            summary.putAllBuildChecksums(report.getBuildChecksumsMap());
            if (report.getResumeCount() >= record.getResumeCount()) {
                checksByWorkerId.put(
                        workerId,
                        getCheck(workerId).toBuilder()
                                .setWorkerId(workerId)
                                .setIncarnation(worker.getIncarnation())
                                .setHasPassed(true)
                                .clearProblem()
                                .clearProblemCount()
                                .clearHasAnswered()
                                .clearIsFinal()
                                .build());
            }
            return null;
        }
        if (!report.hasControl()) {
            return null;
        }
        recordProblem(
                reportId,
                WorkerCheck.newBuilder()
                        .setProblem(
                                "its control run failed: " + report.getControl().getReason())
                        .setHasAnswered(true));
        boolean failsEverywhere = !record.getHasPassed()
                && membership.getMemberCount() >= membership.getMinWorkers()
                && membership
                        .streamMembers()
                        .allMatch(member -> isUnableToRun(member)
                                || getCheck(member.getWorkerId()).getHasAnswered());
        return failsEverywhere ? null : Disposition.DISPOSITION_CONTROL_FAILED;
    }

    /** Describes the report of {@code workerId} that was just refused for its version, with the remedy. */
    String describeMixedVersions(String workerId) {
        if (workerId.equals(record.getPinningWorkerId())) {
            return "the target has changed on worker " + workerId + ": " + getProblem(workerId)
                    + "; restore that version and resume, or start a new campaign";
        }
        return "the workers do not have one version of the target: on " + workerId + ", " + getProblem(workerId)
                + (record.getPinningWorkerId().isEmpty() ? "" : ", as " + record.getPinningWorkerId() + " reported")
                + "; deploy one build on every worker, or name the expected one with --target-version, and start a new campaign";
    }

    /** Names the workers whose last run had a problem, unless the target has never passed. */
    /** Returns whether a notice says that the worker was left out. */
    boolean hasProblem(String workerId) {
        WorkerCheck check = checksByWorkerId.get(workerId);
        return check != null && !check.getProblem().isEmpty();
    }

    List<String> listNotices() {
        List<String> notices = new ArrayList<>();
        if (record.getHasPassed() && summary.getStopReason() != StopReason.STOP_REASON_MIXED_VERSIONS) {
            checksByWorkerId.forEach((workerId, check) -> {
                if (!check.getProblem().isEmpty()) {
                    notices.add("worker " + workerId + " was left out: " + check.getProblem());
                }
            });
        }
        int omittedCount = notices.size() - MAX_NOTICE_COUNT;
        if (omittedCount > 1) {
            notices.subList(MAX_NOTICE_COUNT, notices.size()).clear();
            notices.add(omittedCount + " more workers were left out");
        }
        return notices;
    }

    TargetCheckRecord toRecord() {
        return record.clone().addAllWorkers(checksByWorkerId.values()).build();
    }

    /** Returns whether the worker could not start its target, or got no answer in a control run or a verification. */
    public static boolean isFailureOfWorkersTarget(TaskReport report) {
        FailureKind kind = report.getFailure().getKind();
        return kind == FailureKind.FAILURE_KIND_INFRASTRUCTURE
                || (report.getTaskId() < 0 && report.hasFailure() && kind != FailureKind.FAILURE_KIND_WORKER);
    }

    static boolean isPass(JudgementMessage judgement) {
        return judgement.getOutcome() == OutcomeCode.OUTCOME_PASS && !judgement.hasNondeterminism();
    }

    /** A pass without a version pins the absence of one. A failure may have lost its version with its report. */
    private boolean acceptVersion(JudgementMessage judgement, boolean hasPassed, ReportId reportId) {
        String version = judgement.getTargetVersion();
        if (version.isEmpty() && !hasPassed) {
            return true;
        }
        if (!isVersionPinned()) {
            pinVersion(version, reportId.worker().getWorkerId());
        } else if (!version.equals(summary.getTargetVersion())) {
            recordProblem(
                    reportId,
                    WorkerCheck.newBuilder()
                            .setProblem("the target reports " + describeVersion(version) + ", but the campaign has "
                                    + describeVersion(summary.getTargetVersion()))
                            .setIsFinal(true));
            return false;
        }
        return true;
    }

    private void pinVersion(String version, String workerId) {
        summary.setTargetVersion(version);
        record.setPinningWorkerId(workerId);
    }

    private boolean isLeftOut(WorkerIdentity worker) {
        WorkerCheck check = findCheck(worker);
        return check != null && (check.getIsFinal() || isUnableToRun(worker));
    }

    /** Returns the check of this start of {@code worker}. */
    private @Nullable WorkerCheck findCheck(WorkerIdentity worker) {
        WorkerCheck check = checksByWorkerId.get(worker.getWorkerId());
        return check != null && check.getIncarnation() == worker.getIncarnation() ? check : null;
    }

    private boolean isVersionPinned() {
        return !summary.getTargetVersion().isEmpty() || record.getHasPassed();
    }

    private WorkerCheck getCheck(String workerId) {
        return checksByWorkerId.getOrDefault(workerId, WorkerCheck.getDefaultInstance());
    }

    /** A worker repeats a report until it is acknowledged, so only a later sequence counts. Formats 1 and 3 have none. */
    private void recordProblem(ReportId reportId, WorkerCheck.Builder problem) {
        WorkerIdentity worker = reportId.worker();
        WorkerCheck previous = findCheck(worker);
        WorkerCheck.Builder check = getCheck(worker.getWorkerId()).toBuilder()
                .setWorkerId(worker.getWorkerId())
                .setIncarnation(worker.getIncarnation())
                .setHasPassed(previous != null && previous.getHasPassed() && !problem.getIsFinal())
                .setProblem(problem.getProblem())
                .setHasAnswered(problem.getHasAnswered())
                .setIsFinal(problem.getIsFinal());
        if (reportId.sequence() == 0
                || reportId.sequence() > check.getProblemSequence()
                || worker.getIncarnation() != check.getProblemIncarnation()) {
            check.setProblemCount(check.getProblemCount() + 1)
                    .setProblemIncarnation(worker.getIncarnation())
                    .setProblemSequence(reportId.sequence());
        }
        checksByWorkerId.put(worker.getWorkerId(), check.build());
    }

    private static String describeVersion(String version) {
        return version.isEmpty() ? "no version" : "version '" + version + "'";
    }
}
