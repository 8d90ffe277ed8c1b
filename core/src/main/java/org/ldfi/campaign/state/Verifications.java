package org.ldfi.campaign.state;

import java.util.List;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.ScopeLimit;
import org.ldfi.solver.Search;

/**
 * Tracks the workers with counted results that their targets have yet to {@linkplain TargetProvider.Factory#verifyAnswers verify}. A
 * verification needs the whole target, so it runs after the search, and the end of the campaign waits for it.
 */
public final class Verifications {
    /** The task id of a lease that asks for a verification. */
    public static final long TASK_ID = -3;

    private static final String KIND = "unverified-copies";
    private static final CoverageGap GAP = new CoverageGap(
            KIND,
            "",
            "the campaign ended before the check that copies of the services share no state."
                    + " So no size is complete, and a finding may come from runs that disturbed each other",
            "Allow more time, or set 'copies' in the services file");
    private static final ScopeLimit LIMIT = new ScopeLimit(
            KIND, "", "state that copies of the services shared in a process that stopped before the search ended");

    private final Campaign campaign;
    private final CampaignRecord.Builder record;

    Verifications(Campaign campaign, CampaignRecord.Builder record) {
        this.campaign = campaign;
        this.record = record;
    }

    /** Returns whether only verifications may start at the cluster time {@code timeMs}. The campaign must be running. */
    public boolean isDue(long timeMs) {
        return record.getUnverifiedWorkersCount() > 0
                && (campaign.getSearch().getStatus() != Search.Status.RUNNING || campaign.isOverTime(timeMs));
    }

    /** Returns whether {@code worker} has unverified results, and can still run the target. */
    public boolean needsVerification(WorkerIdentity worker) {
        return !listStarts(worker).isEmpty() && !campaign.getTargetChecks().isUnableToRun(worker);
    }

    /** Returns whether the end of the running campaign must wait for a verification. */
    public boolean isPending(Membership membership, long timeMs) {
        return isDue(timeMs)
                && !campaign.isOverTime(timeMs - record.getVerificationTimeMs())
                && membership.streamMembers().anyMatch(this::needsVerification);
    }

    void applyReport(TaskReport report, WorkerIdentity worker, Disposition disposition) {
        if (report.getTaskId() == TASK_ID && !report.hasFailure()) {
            if (!report.getNeedsVerification()) {
                removeWorkers(List.of(worker));
            }
            removeLostWorkers(listStarts(worker));
        } else if (report.getNeedsVerification()
                && disposition == Disposition.DISPOSITION_COUNTED
                && !record.getUnverifiedWorkersList().contains(worker)) {
            record.addUnverifiedWorkers(worker).setIsVerificationOptional(report.getIsVerificationOptional());
        }
    }

    /** Returns the unverified workers that are no members any more. */
    public List<WorkerIdentity> listLostWorkers(Membership membership) {
        return record.getUnverifiedWorkersList().stream()
                .filter(worker -> membership.getState(worker.getWorkerId()) != WorkerState.WORKER_STATE_LIVE)
                .toList();
    }

    void removeLostWorkers(List<WorkerIdentity> workers) {
        if (!workers.isEmpty()) {
            record.setHasLostVerification(true);
            removeWorkers(workers);
        }
    }

    /** Returns the unverified starts of the process of {@code worker}. Only the latest one still has its answers. */
    private List<WorkerIdentity> listStarts(WorkerIdentity worker) {
        return record.getUnverifiedWorkersList().stream()
                .filter(other -> other.getWorkerId().equals(worker.getWorkerId()))
                .toList();
    }

    private void removeWorkers(List<WorkerIdentity> workers) {
        List<WorkerIdentity> others = record.getUnverifiedWorkersList().stream()
                .filter(worker -> !workers.contains(worker))
                .toList();
        record.clearUnverifiedWorkers().addAllUnverifiedWorkers(others);
    }

    /** States the missing verifications in the final {@code status}, if it has a conclusion that rests on them. */
    void fillStatus(CampaignStatus.Builder status) {
        if (record.getIsVerificationOptional()
                || (status.getSummary().getCompleteUpTo() == 0 && status.getFindingsCount() == 0)) {
            return;
        }
        if (record.getUnverifiedWorkersCount() > 0) {
            status.getCoverageBuilder().addOpenGaps(CoverageCodec.encodeGap(GAP));
        }
        if (record.getHasLostVerification()) {
            status.getCoverageBuilder().addLimits(CoverageCodec.encodeLimit(LIMIT));
        }
    }
}
