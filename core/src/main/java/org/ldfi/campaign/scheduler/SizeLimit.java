package org.ldfi.campaign.scheduler;

import java.util.Collection;
import java.util.Comparator;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.state.Campaign;

/**
 * Ends the largest campaign when the running ones store more than the coordinators can hold. A search's heap and its
 * files both grow with the bytes that it stores, so that one limit protects both.
 */
final class SizeLimit {
    private final Term term;
    private final Proposer proposer;
    private boolean isStopping;

    SizeLimit(Term term, Proposer proposer) {
        this.term = term;
        this.proposer = proposer;
    }

    void checkCampaigns() {
        Collection<Campaign> campaigns = term.state.getRunningCampaigns();
        long totalBytes = campaigns.stream().mapToLong(Campaign::getStoredBytes).sum();
        if (isStopping || totalBytes <= term.options.maxRunningBytes()) {
            return;
        }
        Campaign largest = campaigns.stream()
                .max(Comparator.comparingLong(Campaign::getStoredBytes))
                .orElseThrow();
        StopProposal.Builder stop = StopProposal.newBuilder()
                .setCampaignId(largest.getId())
                .setReason(StopReason.STOP_REASON_LIMIT_EXCEEDED)
                .setMessage(
                        ("the running campaigns store %d KiB, and this one %d KiB; the limit is %d KiB, a quarter of"
                                        + " the coordinator's heap; raise that heap and resume, or narrow the campaign")
                                .formatted(
                                        totalBytes >> 10,
                                        largest.getStoredBytes() >> 10,
                                        term.options.maxRunningBytes() >> 10));
        isStopping = true;
        term.executeAfter(proposer.proposeNow(Command.newBuilder().setStop(stop)), failure -> isStopping = false);
    }
}
