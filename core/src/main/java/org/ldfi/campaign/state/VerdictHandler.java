package org.ldfi.campaign.state;

import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.solver.ScopeCheck;
import org.ldfi.solver.Search;

/** Applies the leader's verdicts to one running {@link Campaign}. */
final class VerdictHandler {
    private final Campaign campaign;
    private final CampaignRecord.Builder record;
    private final CampaignSummary.Builder summary;
    private final Verifications verifications;

    VerdictHandler(Campaign campaign, CampaignRecord.Builder record) {
        this.campaign = campaign;
        this.record = record;
        this.summary = record.getStatusBuilder().getSummaryBuilder();
        this.verifications = campaign.getVerifications();
    }

    /** Publishes a verdict if the search was already complete up to its size at the barrier, and has stayed so. */
    void applyVerdict(VerdictProposal proposal, Membership membership, Step step) {
        int size = proposal.getCompleteUpTo();
        if (!step.hasCurrentSearch()) {
            if (!step.hasEndRecords() && campaign.getForeignReplay().inheritVerdict(proposal)) {
                campaign.endCampaign(StopReason.STOP_REASON_COMPLETE, "", step);
            }
            return;
        }
        if (size < 0
                || size > campaign.getUnpublishedSize()
                || !campaign.findUncheckedMembers(size, membership).isEmpty()
                || (summary.hasCompleteUpTo() && size <= summary.getCompleteUpTo())
                || record.getCompleteSizeIndexes(size) > proposal.getBarrierIndex()) {
            return;
        }
        if (size < summary.getMaxFaults()) {
            summary.setCompleteUpTo(size);
            ProgressSampler.addSample(record, campaign.getSearch(), campaign.getElapsedMs(step.timeMs()));
        } else if (record.getLastResultIndex() <= proposal.getBarrierIndex()) {
            issueFinalVerdict(campaign.getSearch(), membership, step);
        }
    }

    private void issueFinalVerdict(Search search, Membership membership, Step step) {
        if (search.hasEmptyScope()) {
            summary.setCompleteUpTo(0).setHasEmptyScope(true);
            campaign.endCampaign(
                    StopReason.STOP_REASON_UNTESTED, ScopeCheck.describeEmptyScope(search.getOptions()), step);
        } else {
            boolean isVerificationLate = verifications.isOverdue(membership, step.timeMs());
            summary.setCompleteUpTo(summary.getMaxFaults());
            campaign.endCampaign(
                    isVerificationLate ? StopReason.STOP_REASON_MAX_DURATION : StopReason.STOP_REASON_COMPLETE,
                    "",
                    step);
        }
    }
}
