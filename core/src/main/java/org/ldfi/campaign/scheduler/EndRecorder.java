package org.ldfi.campaign.scheduler;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.EndPart;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.state.Campaign;

/**
 * Logs the end record of each campaign that has ended: its final status and its export. Another search version cannot
 * derive them from the results, so no client learns of an end before its record is committed.
 */
final class EndRecorder {
    /** One part is in flight for each campaign, and gets no further page beyond this size. */
    private static final int PART_BYTES = 2 << 20;

    private final Term term;
    private final Proposer proposer;
    private final Runnable onRecorded;
    private final Set<Long> recordingCampaignIds = new HashSet<>();

    /** The position of a page in a campaign's export. */
    private record Cursor(int sectionIndex, long offset) {}

    EndRecorder(Term term, Proposer proposer, Runnable onRecorded) {
        this.term = term;
        this.proposer = proposer;
        this.onRecorded = onRecorded;
    }

    /** Starts the records that are missing, also those whose last attempt failed. */
    void recordEnds() {
        for (Campaign campaign : term.state.getCampaigns()) {
            if (campaign.hasUnloggedLoss() && recordingCampaignIds.add(campaign.getId())) {
                proposeLoss(campaign.getId());
            } else if (campaign.isEndPending() && recordingCampaignIds.add(campaign.getId())) {
                proposePart(campaign, campaign.getChangeIndex(), new Cursor(0, 0));
            }
        }
    }

    private void proposeLoss(long campaignId) {
        StopProposal.Builder stop = StopProposal.newBuilder()
                .setCampaignId(campaignId)
                .setReason(StopReason.STOP_REASON_LIMIT_EXCEEDED)
                .setDiscardsSearch(true)
                .setMessage(
                        "the search exhausted the heap of a coordinator; raise that heap and resume, narrow the campaign, or lower a large --confirm N");
        term.executeAfter(
                proposer.proposeCommand(Command.newBuilder().setStop(stop)),
                failure -> recordingCampaignIds.remove(campaignId));
    }

    private void proposePart(Campaign campaign, long changeIndex, Cursor start) {
        boolean hasContent = term.log.needsEndRecords();
        List<ExportSection> sections = hasContent ? Campaign.EXPORT_SECTIONS : List.of();
        EndPart.Builder part =
                EndPart.newBuilder().setCampaignId(campaign.getId()).setChangeIndex(changeIndex);
        Cursor next;
        try {
            next = addPages(campaign, sections, start, part);
        } catch (UncheckedIOException exception) {
            // The archive store has reported its damage, so this coordinator rebuilds it from the log.
            recordingCampaignIds.remove(campaign.getId());
            return;
        }
        part.setIsLast(next.sectionIndex() == sections.size());
        if (part.getIsLast() && hasContent) {
            part.setRecord(campaign.toEndRecord());
        }
        term.executeAfter(proposer.proposeCommand(Command.newBuilder().setEndPart(part)), failure -> {
            if (failure == null
                    && campaign.isEndPending()
                    && !campaign.hasUnloggedLoss()
                    && campaign.getChangeIndex() == changeIndex) {
                proposePart(campaign, changeIndex, next);
            } else {
                recordingCampaignIds.remove(campaign.getId());
                onRecorded.run();
            }
        });
    }

    private static Cursor addPages(
            Campaign campaign, List<ExportSection> sections, Cursor start, EndPart.Builder part) {
        Cursor cursor = start;
        for (long byteCount = 0; byteCount < PART_BYTES && cursor.sectionIndex() < sections.size(); ) {
            ExportSection section = sections.get(cursor.sectionIndex());
            ExportReply page = campaign.readPage(section, cursor.offset());
            part.addPagesBuilder()
                    .setSection(section)
                    .setOffset(cursor.offset())
                    .addAllItems(page.getItemsList());
            byteCount += page.getSerializedSize();
            cursor = page.getLast()
                    ? new Cursor(cursor.sectionIndex() + 1, 0)
                    : new Cursor(cursor.sectionIndex(), cursor.offset() + page.getItemsCount());
        }
        return cursor;
    }
}
