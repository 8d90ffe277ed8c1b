package org.ldfi.campaign.state;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignRecord.SearchLoss;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.EndPart;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.solver.SolverCodec;

/** Decides when one {@link Campaign} needs an end record, which parts belong to it, and whether this coordinator adopts it. */
record EndRecords(Campaign campaign, CampaignRecord.Builder record) {
    private static final String DISCARDED_SEARCH_NOTICE =
            "the search of this campaign did not fit the heap of a coordinator,"
                    + " which has discarded it; this result is whole, but a resume starts the search again";

    CampaignRecord createRecord() {
        CampaignRecord.Builder end = record.build().toBuilder()
                .clearSearchVersion()
                .clearForeignSearchVersion()
                .setCountedTaskIds(campaign.toRecord().getCountedTaskIds())
                .setTargetChecks(campaign.getTargetChecks().toRecord())
                .setRecordedBytes(campaign.getStoredBytes());
        if (end.getDiscardedSearchVersion() != 0) {
            end.setDiscoveries(campaign.getDiscoveries().toRecord());
        } else {
            end.getDiscoveriesBuilder()
                    .addAllDiscoveries(campaign.getDiscoveries().listGapDiscoveries());
        }
        return end.build();
    }

    /** Returns the size by which an ended campaign is retained, which is equal in every search version. */
    long getRetainedBytes() {
        return record.getRecordedBytes() > 0 ? record.getRecordedBytes() : campaign.getStoredBytes();
    }

    /** Returns whether the campaign counts as running, by a rule that every search version can follow. */
    boolean isOpen(Step step) {
        // Only a coordinator with the history sees a late result reopen an end that has been recorded.
        return step.hasEndRecords()
                ? campaign.isRunning() || (campaign.isEndPending() && record.getRecordedBytes() == 0)
                : campaign.isRunning() && !record.getMayHaveEnded();
    }

    void requireRecord(Step step) {
        record.setIsEndPending(step.hasEndRecords());
        // Another search version may have ended the campaign at an earlier index, and its record must stay valid.
        if (step.hasCurrentSearch()) {
            setChangeIndex(step.index());
        }
    }

    /** Makes the parts of earlier end records ineffective. */
    void setChangeIndex(long logIndex) {
        record.setChangeIndex(logIndex);
        campaign.getData().discardStagedPages();
    }

    void applyLeaderStart(Step step) {
        // The client for which the last leader was replaying may be gone.
        campaign.discardReplay();
        if (campaign.isEndPending()) {
            requireRecord(campaign.hasUnloggedLoss() ? step.withoutSearch() : step);
        }
    }

    /** Follows the stop that discards the search. The coordinators may differ until each has adopted the next end record. */
    void logSearchLoss(Step step) {
        record.setSearchLoss(SearchLoss.SEARCH_LOSS_LOGGED)
                .setDiscardedSearchVersion(step.searchVersion())
                .setIsEndPending(true);
        CampaignStatus.Builder status = record.getStatusBuilder();
        if (!Verdicts.isFinal(status.getSummary().getStopReason())
                && !status.getIsReconstructed()
                && !status.getNoticesList().contains(DISCARDED_SEARCH_NOTICE)) {
            status.addNotices(DISCARDED_SEARCH_NOTICE);
        }
        campaign.discardReplay();
        setChangeIndex(step.index());
    }

    boolean hasLoggedLoss() {
        return record.getSearchLoss() == SearchLoss.SEARCH_LOSS_LOGGED;
    }

    /** Returns the record that replaces the campaign's, if {@code part} completes one that this coordinator could not have derived. */
    @Nullable
    CampaignRecord applyPart(EndPart part, Step step) {
        if (part.getChangeIndex() < record.getChangeIndex()) {
            return null;
        }
        if (step.hasCurrentSearch() && !campaign.hasLostSearch()) {
            if (part.getIsLast()) {
                record.clearIsEndPending().setRecordedBytes(part.getRecord().getRecordedBytes());
                setChangeIndex(step.index());
            }
            return null;
        }
        if (part.getChangeIndex() > record.getChangeIndex()) {
            setChangeIndex(part.getChangeIndex());
        }
        part.getPagesList().forEach(campaign.getData()::stagePage);
        if (part.getIsLast() && !part.hasRecord()) {
            endWithoutRecord(step);
        }
        return part.hasRecord() ? adoptRecord(part.getRecord(), step) : null;
    }

    /** The embedded log says only that the campaign has ended. It no longer counts as running, and a resume searches again. */
    private void endWithoutRecord(Step step) {
        if (campaign.isRunning()) {
            campaign.endCampaign(StopReason.STOP_REASON_CANCELLED, "", step);
        }
        record.clearIsEndPending();
    }

    private CampaignRecord adoptRecord(CampaignRecord end, Step step) {
        // The other coordinators then still have the history: a resume continues it, and a late result may contradict
        // it.
        boolean keepsHistory = campaign.hasUnloggedLoss() && end.getDiscardedSearchVersion() == 0;
        campaign.getData().adoptStagedPages(keepsHistory);
        // A leader that adopts its own record still refers to the replaced campaign.
        record.clearIsEndPending();
        CampaignRecord.Builder adopted = end.toBuilder()
                .clearCountedTaskIds()
                .clearIsEndPending()
                .clearSearchLoss()
                .setChangeIndex(step.index());
        if (keepsHistory) {
            CampaignRecord.Builder own = campaign.toRecord();
            // This coordinator has also counted the results between the end and its record.
            BitSet countedTaskIds = SolverCodec.decodeBitSet(own.getCountedTaskIds());
            countedTaskIds.and(SolverCodec.decodeBitSet(end.getCountedTaskIds()));
            adopted.setSearchLoss(SearchLoss.SEARCH_LOSS_LOCAL)
                    .setForeignSearchVersion(step.searchVersion())
                    .setDiscoveries(own.getDiscoveries())
                    .setCountedTaskIds(SolverCodec.encodeBitSet(countedTaskIds))
                    .addAllFailureWitnesses(own.getFailureWitnessesList());
        }
        return adopted.build();
    }
}
