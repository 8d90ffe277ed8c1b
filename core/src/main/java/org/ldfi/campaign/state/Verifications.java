package org.ldfi.campaign.state;

import java.util.List;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.model.CoverageGap;
import org.ldfi.solver.Search;

/**
 * Tracks the workers with counted results that their targets have yet to {@linkplain TargetProvider.Factory#verifyAnswers verify}. A
 * verification needs the whole target, so it runs after the search, and the end of the campaign waits for it.
 */
public final class Verifications {
    /** The task id of a lease that asks for a verification. */
    public static final long TASK_ID = -3;

    private static final CoverageGap GAP = new CoverageGap(
            "unverified-copies",
            "",
            "the campaign ended before the check that copies of the services share no state."
                    + " So no size is complete, and a finding may come from runs that disturbed each other",
            "Allow more time, or set 'copies' in the services file");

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
        return hasUnverifiedResults(worker) && !campaign.getTargetChecks().isUnableToRun(worker);
    }

    /** Returns whether the end of the running campaign must wait for a verification. */
    public boolean isPending(Membership membership, long timeMs) {
        return isDue(timeMs)
                && !campaign.isOverTime(timeMs - record.getVerificationTimeMs())
                && membership.streamMembers().anyMatch(this::needsVerification);
    }

    void applyReport(TaskReport report, WorkerIdentity worker, Disposition disposition) {
        if (report.getTaskId() == TASK_ID && !report.hasFailure()) {
            List<WorkerIdentity> otherWorkers = record.getUnverifiedWorkersList().stream()
                    .filter(other -> !other.getWorkerId().equals(worker.getWorkerId()))
                    .toList();
            record.clearUnverifiedWorkers().addAllUnverifiedWorkers(otherWorkers);
        } else if (report.getNeedsVerification()
                && disposition == Disposition.DISPOSITION_COUNTED
                && !record.getUnverifiedWorkersList().contains(worker)) {
            record.addUnverifiedWorkers(worker).setIsVerificationOptional(report.getIsVerificationOptional());
        }
    }

    /** Returns whether the duration has ended before a verification that a member could have made. */
    boolean isOverdue(Membership membership, long timeMs) {
        return campaign.isOverTime(timeMs) && membership.streamMembers().anyMatch(this::hasUnverifiedResults);
    }

    /** Any start of a worker verifies the results of its earlier starts. */
    private boolean hasUnverifiedResults(WorkerIdentity worker) {
        return record.getUnverifiedWorkersList().stream()
                .anyMatch(other -> other.getWorkerId().equals(worker.getWorkerId()));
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
    }
}
